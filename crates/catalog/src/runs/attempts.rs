//! Runs, their attempts and their changesets.
//!
//! Invariants: a run has at most one open attempt, and only that can record anything. It ends as soon as one of its
//! nodes restarts or falls silent. A new leader takes it over, and only that one is heeded. The run's checkpoint follows the current
//! rules or is on its way to them, so any attempt may go on from it. Its first changeset takes back the withdrawn batches.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Slot::{Live, Side};
use crate::refusal::require;
use crate::{
    AttemptReport, Catalog, Changeset, ClosureFiles, JobId, LayoutId, Loaded, Loading, NodeId, Placement,
    Refusal, Report, Rules, RunState, Slot, planted,
};

/// What ends an attempt that has finished.
pub(crate) const FIXPOINT: &str = "fixpoint";

/// A run in progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Its number, from 1.
    pub id: u64,
    /// What the next attempt goes on from: at first the latest version. `None` if it must build from the batches.
    pub closure: Option<Arc<ClosureFiles>>,
    /// The last round that `closure` includes; `None` before the run's first checkpoint.
    pub round: Option<u32>,
    /// The changeset that `closure` has in part.
    #[serde(default)]
    pub loading: Option<Arc<Loading>>,
    /// How often a deletion, a withdrawal or a change of rules has made it throw work away.
    pub setbacks: u32,
    /// Whether changes that would undo its work have to wait, because one has set it back already.
    pub guarded: bool,
    /// The open attempt.
    pub attempt: Option<Arc<Attempt>>,
    /// If it extends a closure that follows other rules.
    #[serde(default)]
    pub earlier_rules: Option<EarlierRules>,
    /// Whether the datasets are to be built from the batches.
    #[serde(default)]
    pub(crate) rebuilds_datasets: bool,
    /// While its own closure is whole and it waits for datasets: the lines of the canonical form. That keeps the log sealed.
    #[serde(default)]
    pub(crate) finished: Option<u64>,
    /// Half as many have proved too few for its terms.
    #[serde(default)]
    pub(crate) partitions_min: usize,
    /// Whether it is a purge that must rebuild, since the holders have failed to clean the latest version.
    #[serde(default)]
    pub(crate) cannot_clean: bool,
    /// The attempts that it has lost to its machines.
    #[serde(default)]
    pub(crate) lost: super::moves::LostAttempts,
}

/// What the engine must know of a closure, to take it from its rules to others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierRules {
    /// The closure's rules.
    pub rules: Rules,
    /// The closure's header.
    #[serde(with = "crate::stored::shared_bytes")]
    pub header: Arc<[u8]>,
}

/// One try at finishing a run, on a fixed set of nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Names it and its files.
    pub id: JobId,
    /// For each partition, the nodes that sync its new segments. The first owns it.
    #[serde(default)]
    pub keepers: Arc<Placement>,
    /// All those nodes, in order.
    pub participants: Vec<NodeId>,
    /// Those of them that own a partition, in the order of their processes.
    #[serde(default)]
    pub members: Vec<NodeId>,
    /// What it has been given. The first changeset is known from the start, and may be empty.
    pub changesets: Vec<Changeset>,
    /// How much of the first changeset it found loaded.
    #[serde(default)]
    pub begun: Option<Loaded>,
    /// Whether it has been given its last changeset.
    pub sealed: bool,
    /// Once it takes only small batches: how many more triples those may have.
    #[serde(default)]
    pub(crate) room_triples: Option<u64>,
    /// How many checkpoints it has recorded.
    pub checkpoints: u32,
    /// How many changesets the last of them includes.
    pub changesets_taken: u32,
    /// Whether it leaves half of the memory for reasoning to an attempt in the other [`Slot`].
    #[serde(default)]
    pub is_beside: bool,
}

impl Attempt {
    /// Whether nothing is left to do, if `closure` is its last checkpoint.
    pub fn is_finished(&self, closure: &ClosureFiles) -> bool {
        self.sealed && self.changesets_taken as usize == self.changesets.len() && closure.fixpoint
    }
}

impl Run {
    pub(crate) fn new(id: u64) -> Self {
        Self {
            id,
            closure: None,
            round: None,
            loading: None,
            setbacks: 0,
            guarded: false,
            attempt: None,
            earlier_rules: None,
            rebuilds_datasets: false,
            finished: None,
            partitions_min: 0,
            cannot_clean: false,
            lost: Default::default(),
        }
    }
}

impl Catalog {
    pub(crate) fn elected(&mut self, term: u64) {
        if term > self.runs.term {
            self.runs.term = term;
            if planted("superseded-publication") && self.attempt(Live).is_some() {
                self.publish_checkpoint(0, 0);
            }
        }
    }

    pub(crate) fn start_run(&mut self, rebuild: bool, at_ms: u64) -> u64 {
        if let Some(run) = &self.runs.main.run {
            return run.id;
        }
        self.renew_rules();
        self.retry_failed_datasets(at_ms);
        if !rebuild && !self.has_news() && !self.needs_recomputing() {
            return self.add_idle_report(at_ms);
        }
        let id =
            self.add_report(Report { version: self.next_version(), started_ms: at_ms, ..Report::default() });
        let rebuild = rebuild || self.is_rebuild_due();
        self.runs.main.run = Some(Run { rebuilds_datasets: rebuild, ..Run::new(id) });
        self.go_back_to(Live, self.start_from_version(Live).filter(|_| !rebuild));
        id
    }

    pub(crate) fn start_attempt(
        &mut self,
        run: u64,
        (placement, keepers): (&Placement, &Placement),
        afresh: bool,
        at_ms: u64,
    ) -> Result<JobId, Refusal> {
        let slot = self.slot_of_run(run)?;
        self.run(slot).filter(|current| current.id == run).ok_or(Refusal::Superseded)?;
        self.check_may_attempt(slot)?;
        self.end_attempt(slot, "a new attempt was started");
        let participants = Vec::from_iter(keepers.nodes());
        if let Some(node) = participants.iter().find(|node| !self.is_up(**node)) {
            return Err(Refusal::NodeLost(*node));
        }
        let id = self.new_job_id();
        if afresh || self.run_mut(slot).closure.is_none() {
            if self.run_mut(slot).closure.is_some() {
                self.note_lost_work(slot, "no node that was up had some segment of its checkpoint");
            }
            self.go_back_to(slot, None);
            let rules = self.rules_to_apply(slot);
            let empty = ClosureFiles::empty(LayoutId(id.0), placement.homes.len(), rules);
            self.runs.layouts.insert(empty.layout, Arc::new(placement.clone()));
            self.run_mut(slot).closure = Some(Arc::new(empty));
        }
        let layout = self.checkpointed(slot).layout;
        self.place(layout, placement)?;
        require(keepers.homes.len() == placement.homes.len(), "keepers for each partition")?;
        self.check_machines_of(keepers)?;

        let from_round = self.next_round(slot);
        let report =
            AttemptReport { id, started_ms: at_ms, from_round, last_round: from_round, ended_by: None };
        self.report_mut(slot).add_attempt(report);
        let begun = self.run_mut(slot).loading.clone();
        let attempt = Attempt {
            id,
            keepers: Arc::new(keepers.clone()),
            participants,
            members: Vec::from_iter(BTreeSet::from_iter(keepers.homes.iter().map(|it| it[0]))),
            changesets: vec![
                begun.as_ref().map_or_else(|| self.pending_changes(slot), |it| it.changeset.clone()),
            ],
            begun: begun.map(|it| it.loaded),
            // The changes of a draft's run are settled when it begins.
            sealed: slot == Side,
            room_triples: None,
            checkpoints: 0,
            changesets_taken: 0,
            is_beside: self.drafts.side().is_some(),
        };
        self.run_mut(slot).attempt = Some(Arc::new(attempt));
        Ok(id)
    }

    pub(crate) fn next_changeset(&mut self, id: JobId, changeset: u32) -> Result<bool, Refusal> {
        let ((slot, attempt), changeset) = (self.open_attempt(id)?, changeset as usize);
        require(changeset <= attempt.changesets.len(), "changesets to be asked for in order")?;
        if changeset == attempt.changesets.len() && !attempt.sealed {
            let next =
                if planted("omitted-batch") { Changeset::default() } else { self.pending_changes(slot) };
            self.add_changeset(slot, next);
        }
        Ok(self.open_attempt(id)?.1.changesets.len() > changeset)
    }

    pub(crate) fn give_up(&mut self, id: JobId, reason: &str) -> Result<(), Refusal> {
        let (slot, _) = self.open_attempt(id)?;
        self.lose_attempt(slot, reason);
        Ok(())
    }

    pub(crate) fn fail_run(&mut self, run: u64, reason: &str, at_ms: u64) -> Result<(), Refusal> {
        self.end_failed_run(self.slot_of_run(run)?, reason, RunState::Failed(reason.to_owned()), at_ms);
        Ok(())
    }

    pub(crate) fn cancel_run(&mut self, run: u64, at_ms: u64) -> Result<(), Refusal> {
        if self.report(run).is_some_and(|it| it.state == RunState::Running) {
            self.note_cancelled_run(run, at_ms);
        }
        let (report, reason) = (self.report(run).ok_or(Refusal::UnknownRun(run))?, "the run was cancelled");
        match (&report.state, self.slot_of_run(run)) {
            (RunState::Erasing | RunState::Published, _) if self.runs.reports.contains_key(&run) => {
                return Err(Refusal::Published { run, version: report.version });
            }
            (RunState::Running, Err(_)) if self.runs.reports.contains_key(&run) => {
                self.end_waiting_purge(RunState::Cancelled, at_ms)
            }
            (RunState::Running, Err(_)) if self.dataset_of_run(run).is_some() => {
                self.end_run(Live, reason, RunState::Cancelled, at_ms)
            }
            (RunState::Running, Err(_)) => self.cancel_waiting_run(run, at_ms),
            (RunState::Running, Ok(slot)) if planted("cancelled-run-goes-on") => {
                self.end_attempt(slot, reason)
            }
            (RunState::Running, Ok(slot)) => self.end_run(slot, reason, RunState::Cancelled, at_ms),
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn stop_runaway(&mut self, attempt: JobId, reason: &str, at_ms: u64) -> Result<(), Refusal> {
        let (slot, _) = self.open_attempt(attempt)?;
        self.end_failed_run(
            slot,
            "the disks were about to fill",
            RunState::Runaway(reason.to_owned()),
            at_ms,
        );
        Ok(())
    }

    /// The run of a dataset ends together with the live run that waits for it.
    pub(crate) fn end_run(&mut self, slot: Slot, reason: &str, mut state: RunState, at_ms: u64) {
        if let Some(dataset) = self.dataset_in(slot).filter(|_| slot == Live) {
            if let RunState::Failed(why) | RunState::Runaway(why) = &mut state {
                *why = format!("in dataset {}, {why}", dataset.name);
            }
            self.end_dataset_run(reason, state.clone(), at_ms);
        }
        if slot == Live {
            self.unstage_datasets(None, at_ms);
            self.runs.main.next_draft = None;
            state = self.end_run_for_purge(state, at_ms);
        }
        self.end_run_in(slot, reason, state, at_ms);
    }

    /// Ends only the run that has the slot.
    pub(crate) fn end_run_in(&mut self, slot: Slot, reason: &str, state: RunState, at_ms: u64) {
        self.end_attempt(slot, reason);
        let report = self.report_mut(slot);
        (report.ended_ms, report.state) = ((state != RunState::Running).then_some(at_ms), state);
        let closure = self.take_run(slot).and_then(|run| run.closure);
        self.drop_closure(closure);
    }

    pub(crate) fn end_attempt(&mut self, slot: Slot, reason: &str) {
        if self.attempt(slot).is_some() {
            self.run_mut(slot).attempt = None;
            let report = self.report_mut(slot).attempts.back_mut().expect("every attempt has a report");
            report.ended_by = Some(reason.to_owned());
            if slot == Live && reason != FIXPOINT {
                self.reopen_live_run();
            }
        }
    }

    pub(crate) fn end_attempt_with(&mut self, node: NodeId, because_it: &str) {
        for slot in Slot::ALL {
            if self.attempt(slot).is_some_and(|attempt| attempt.participants.contains(&node)) {
                self.lose_attempt(slot, &format!("{} {because_it}", self.name(node)));
            }
        }
    }

    /// What a rebuild can start from in place of the batches: that version without a header. Not if the cluster has
    /// outgrown that version's partitions.
    fn terms_and_quads(&self, slot: Slot) -> Option<Arc<ClosureFiles>> {
        let base = self.start_from_version(slot)?;
        let (rules, header) = (self.rules_to_apply(slot), Arc::default());
        (2 * base.partitions.len() > self.partition_count(&self.usable_nodes()))
            .then(|| Arc::new(ClosureFiles { rules, header, fixpoint: false, ..ClosureFiles::clone(&base) }))
    }

    /// Adds a reason for going back to the report of the last attempt, which may have ended for another.
    pub(crate) fn note_lost_work(&mut self, slot: Slot, reason: &str) {
        let ended_by =
            self.report_mut(slot).attempts.back_mut().and_then(|attempt| attempt.ended_by.as_mut());
        if let Some(ended_by) = ended_by.filter(|it| !it.contains(reason)) {
            *ended_by += &format!("; then its work was given up, since {reason}");
        }
    }

    pub(crate) fn turn_to_rebuild(&mut self, id: JobId) -> Result<(), Refusal> {
        let (slot, attempt) = self.open_attempt(id)?;
        // To learn this from the run's first changeset throws no work away.
        if slot == Live && (attempt.changesets.len() > 1 || self.next_round(slot) > 0) {
            self.note_setback();
        }
        self.end_attempt(
            slot,
            "a rebuild is cheaper than the deletion, or is due after an upgrade or a change of rules",
        );
        self.restart_as_rebuild(slot);
        if slot == Live {
            self.note_retired();
            self.purge_again_if_retired();
        }
        Ok(())
    }

    /// A run that has started from the batches, as a purge must, does so again.
    pub(crate) fn restart_as_rebuild(&mut self, slot: Slot) {
        let start = self.terms_and_quads(slot).filter(|_| !self.report_mut(slot).from_batches);
        self.go_back_to(slot, start);
    }

    /// Throws away what the run has done. Without a `start` it builds from the batches.
    pub(crate) fn go_back_to(&mut self, slot: Slot, mut start: Option<Arc<ClosureFiles>>) {
        let rules = self.rules_to_apply(slot);
        self.run_mut(slot).earlier_rules =
            start.as_mut().filter(|it| it.rules != rules).map(|closure| EarlierRules {
                header: closure.header.clone(),
                rules: std::mem::replace(&mut Arc::make_mut(closure).rules, rules),
            });
        let report = self.report_mut(slot);
        (report.rebuild, report.from_batches) =
            (start.as_ref().is_none_or(|it| !it.fixpoint), start.is_none());
        let closure = std::mem::replace(&mut self.run_mut(slot).closure, start);
        self.run_mut(slot).round = None;
        self.run_mut(slot).loading = None;
        self.drop_closure(closure);
        if slot == Live && self.report_mut(slot).rebuild {
            self.give_up_stand_in();
        }
    }

    /// The changes that are neither in the checkpoint nor in a changeset of the open attempt.
    fn pending_changes(&self, slot: Slot) -> Changeset {
        let mut closure = self.checkpointed(slot).clone();
        self.attempt(slot)
            .iter()
            .flat_map(|it| &it.changesets)
            .for_each(|changeset| self.apply_changeset(slot, changeset, &mut closure));
        self.changes_lacking(slot, &closure)
    }
}
