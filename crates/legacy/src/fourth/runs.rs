use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::Slot::{Live, Side};
use crate::fourth::refusal::require;
use crate::fourth::{
    AttemptReport, Catalog, Changeset, ClosureFiles, JobId, LayoutId, Loaded, Loading, NodeId, Placement,
    Refusal, Report, Rules, RunState, Slot,
};

const CHANGESETS_MAX: usize = 3;
pub const FIXPOINT: &str = "fixpoint";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub id: u64,
    pub closure: Option<Arc<ClosureFiles>>,
    pub round: Option<u32>,
    #[serde(default)]
    pub loading: Option<Arc<Loading>>,
    pub setbacks: u32,
    pub guarded: bool,
    pub attempt: Option<Arc<Attempt>>,
    #[serde(default)]
    pub earlier_rules: Option<EarlierRules>,
    #[serde(default)]
    pub rebuilds_datasets: bool,
    #[serde(default)]
    pub finished: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierRules {
    pub rules: Rules,
    #[serde(with = "crate::fourth::stored::shared_bytes")]
    pub header: Arc<[u8]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub id: JobId,
    pub participants: Vec<NodeId>,
    pub changesets: Vec<Changeset>,
    #[serde(default)]
    pub begun: Option<Loaded>,
    pub sealed: bool,
    pub checkpoints: u32,
    pub changesets_taken: u32,
    #[serde(default)]
    pub is_beside: bool,
}

impl Run {
    pub fn new(id: u64) -> Self {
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
        }
    }
}

impl Catalog {
    pub fn elected(&mut self, term: u64) {
        if term > self.term {
            self.term = term;
        }
    }

    pub fn start_run(&mut self, rebuild: bool, at_ms: u64) -> u64 {
        if let Some(run) = &self.main.run {
            return run.id;
        }
        if !rebuild && !self.has_news() && !self.needs_recomputing() {
            return self.add_idle_report(at_ms);
        }
        let id =
            self.add_report(Report { version: self.next_version(), started_ms: at_ms, ..Report::default() });
        let rebuild = rebuild || self.main.has_old_labels;
        self.main.run = Some(Run { rebuilds_datasets: rebuild, ..Run::new(id) });
        self.go_back_to(Live, self.start_from_version(Live).filter(|_| !rebuild));
        id
    }

    pub fn start_attempt(
        &mut self,
        run: u64,
        placement: &Placement,
        afresh: bool,
        at_ms: u64,
    ) -> Result<JobId, Refusal> {
        let slot = self.slot_of_run(run)?;
        self.run(slot).filter(|current| current.id == run).ok_or(Refusal::Superseded)?;
        self.check_may_attempt(slot)?;
        self.end_attempt(slot, "a new attempt was started");
        let participants = Vec::from_iter(placement.nodes());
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
            self.layouts.insert(empty.layout, Arc::new(placement.clone()));
            self.run_mut(slot).closure = Some(Arc::new(empty));
        }
        let layout = self.checkpointed(slot).layout;
        if slot == Live && self.is_in_use(layout) && *self.layouts[&layout] != *placement {
            self.end_attempt(Side, "the live run has moved its partitions");
        }
        self.place(layout, placement)?;

        let from_round = self.next_round(slot);
        let report =
            AttemptReport { id, started_ms: at_ms, from_round, last_round: from_round, ended_by: None };
        self.report_mut(slot).add_attempt(report);
        let begun = self.run_mut(slot).loading.clone();
        let attempt = Attempt {
            id,
            participants,
            changesets: vec![
                begun.as_ref().map_or_else(|| self.pending_changes(slot), |it| it.changeset.clone()),
            ],
            begun: begun.map(|it| it.loaded),
            sealed: slot == Side,
            checkpoints: 0,
            changesets_taken: 0,
            is_beside: self.side.is_some(),
        };
        self.run_mut(slot).attempt = Some(Arc::new(attempt));
        Ok(id)
    }

    pub fn next_changeset(&mut self, id: JobId, changeset: u32) -> Result<bool, Refusal> {
        let ((slot, attempt), changeset) = (self.open_attempt(id)?, changeset as usize);
        require(changeset <= attempt.changesets.len(), "changesets to be asked for in order")?;
        if changeset == attempt.changesets.len() && !attempt.sealed {
            let next = self.pending_changes(slot);
            let attempt = self.attempt_mut(slot);
            attempt.sealed = next.is_empty() || changeset + 1 == CHANGESETS_MAX;
            attempt.changesets.extend((!next.is_empty()).then_some(next));
        }
        Ok(self.open_attempt(id)?.1.changesets.len() > changeset)
    }

    pub fn give_up(&mut self, id: JobId, reason: &str) -> Result<(), Refusal> {
        let (slot, _) = self.open_attempt(id)?;
        self.end_attempt(slot, reason);
        Ok(())
    }

    pub fn fail_run(&mut self, run: u64, reason: &str, at_ms: u64) -> Result<(), Refusal> {
        self.end_run(self.slot_of_run(run)?, reason, RunState::Failed(reason.to_owned()), at_ms);
        Ok(())
    }

    pub fn cancel_run(&mut self, run: u64, at_ms: u64) -> Result<(), Refusal> {
        let (report, reason) = (self.report(run).ok_or(Refusal::UnknownRun(run))?, "the run was cancelled");
        match (&report.state, self.slot_of_run(run)) {
            (RunState::Erasing | RunState::Published, _) if self.reports.contains_key(&run) => {
                return Err(Refusal::Published { run, version: report.version });
            }
            (RunState::Running, Err(_)) if self.reports.contains_key(&run) => {
                self.end_waiting_purge(RunState::Cancelled, at_ms)
            }
            (RunState::Running, Err(_)) if self.dataset_of_run(run).is_some() => {
                self.end_run(Live, reason, RunState::Cancelled, at_ms)
            }
            (RunState::Running, Err(_)) => self.cancel_waiting_run(run, at_ms),

            (RunState::Running, Ok(slot)) => self.end_run(slot, reason, RunState::Cancelled, at_ms),
            _ => {}
        }
        Ok(())
    }

    pub fn stop_runaway(&mut self, attempt: JobId, reason: &str, at_ms: u64) -> Result<(), Refusal> {
        let (slot, _) = self.open_attempt(attempt)?;
        self.end_run(slot, "the disks were about to fill", RunState::Runaway(reason.to_owned()), at_ms);
        Ok(())
    }

    pub fn end_run(&mut self, slot: Slot, reason: &str, mut state: RunState, at_ms: u64) {
        if let Some(dataset) = self.dataset_in(slot).filter(|_| slot == Live) {
            if let RunState::Failed(why) | RunState::Runaway(why) = &mut state {
                *why = format!("in dataset {}, {why}", dataset.name);
            }
            self.end_run_in(slot, reason, state.clone(), at_ms);
        }
        if slot == Live {
            self.unstage_datasets(None, at_ms);
            self.main.next_draft = None;
            if self.running_purge().is_some() {
                self.drop_purge();
            }
        }
        self.end_run_in(slot, reason, state, at_ms);
    }

    pub fn end_run_in(&mut self, slot: Slot, reason: &str, state: RunState, at_ms: u64) {
        self.end_attempt(slot, reason);
        let report = self.report_mut(slot);
        (report.ended_ms, report.state) = ((state != RunState::Running).then_some(at_ms), state);
        let closure = self.take_run(slot).and_then(|run| run.closure);
        self.drop_closure(closure);
    }

    pub fn end_attempt(&mut self, slot: Slot, reason: &str) {
        if self.attempt(slot).is_some() {
            self.run_mut(slot).attempt = None;
            let report = self.report_mut(slot).attempts.back_mut().expect("every attempt has a report");
            report.ended_by = Some(reason.to_owned());
            if slot == Live && reason != FIXPOINT {
                self.reopen_live_run();
            }
        }
    }

    pub fn end_attempt_with(&mut self, node: NodeId, because_it: &str) {
        for slot in Slot::ALL {
            if self.attempt(slot).is_some_and(|attempt| attempt.participants.contains(&node)) {
                self.end_attempt(slot, &format!("{} {because_it}", self.name(node)));
            }
        }
    }

    fn terms_and_quads(&self, slot: Slot) -> Option<Arc<ClosureFiles>> {
        let base = self.start_from_version(slot)?;
        let (rules, header) = (self.rules_to_apply(slot), Arc::default());
        (2 * base.partitions.len() > self.partition_count(&self.usable_nodes()))
            .then(|| Arc::new(ClosureFiles { rules, header, fixpoint: false, ..ClosureFiles::clone(&base) }))
    }

    pub fn note_lost_work(&mut self, slot: Slot, reason: &str) {
        let ended_by =
            self.report_mut(slot).attempts.back_mut().and_then(|attempt| attempt.ended_by.as_mut());
        if let Some(ended_by) = ended_by.filter(|it| !it.contains(reason)) {
            *ended_by += &format!("; then its work was given up, since {reason}");
        }
    }

    pub fn turn_to_rebuild(&mut self, id: JobId) -> Result<(), Refusal> {
        let (slot, attempt) = self.open_attempt(id)?;
        if slot == Live && (attempt.changesets.len() > 1 || self.next_round(slot) > 0) {
            self.note_setback();
        }
        self.end_attempt(
            slot,
            "a rebuild is cheaper than the deletion, or is due after an upgrade or a change of rules",
        );
        self.restart_as_rebuild(slot);
        Ok(())
    }

    pub fn restart_as_rebuild(&mut self, slot: Slot) {
        let start = self.terms_and_quads(slot).filter(|_| !self.report_mut(slot).from_batches);
        self.go_back_to(slot, start);
    }

    pub fn go_back_to(&mut self, slot: Slot, mut start: Option<Arc<ClosureFiles>>) {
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
    }

    fn pending_changes(&self, slot: Slot) -> Changeset {
        let mut closure = self.checkpointed(slot).clone();
        self.attempt(slot)
            .iter()
            .flat_map(|it| &it.changesets)
            .for_each(|changeset| self.apply_changeset(slot, changeset, &mut closure));
        self.changes_lacking(slot, &closure)
    }
}
