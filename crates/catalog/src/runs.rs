//! Runs, their attempts and their changesets.
//!
//! Invariants: at most one attempt is open, and only it can record anything. It ends as soon as one of its
//! nodes restarts or falls silent. A new leader takes it over, and only that one is heeded. The run's checkpoint follows the current
//! rules, so any attempt may go on from it. Its first changeset takes back the withdrawn batches.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::refusal::require;
use crate::{
    AttemptReport, Catalog, Changeset, ClosureFiles, JobId, LayoutId, NodeId, Placement, Refusal, Report,
    RunState, planted,
};

/// The log is sealed with an attempt's third changeset, so a steady stream of batches cannot keep it going.
const CHANGESETS_MAX: usize = 3;

/// The run in progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Its number, from 1.
    pub id: u64,
    /// What the next attempt goes on from: at first the latest version. `None` if it must build from the batches.
    pub closure: Option<Arc<ClosureFiles>>,
    /// The last round that `closure` includes; `None` before the run's first checkpoint.
    pub round: Option<u32>,
    /// How often a deletion, a withdrawal or a change of rules has made it throw work away.
    pub setbacks: u32,
    /// Whether changes that would undo its work have to wait, because one has set it back already.
    pub guarded: bool,
    /// The open attempt.
    pub attempt: Option<Arc<Attempt>>,
}

/// Names the guard that one setback has put on a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    /// The run.
    pub run: u64,
    /// Which of its setbacks, from 1.
    pub setback: u32,
}

/// One try at finishing a run, on a fixed set of nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// Names it and its files.
    pub id: JobId,
    /// The homes of its partitions, in the order of their processes.
    pub participants: Vec<NodeId>,
    /// What it has been given. The first changeset is known from the start, and may be empty.
    pub changesets: Vec<Changeset>,
    /// Whether it has been given its last changeset.
    pub sealed: bool,
    /// How many checkpoints it has recorded.
    pub checkpoints: u32,
    /// How many changesets the last of them includes.
    pub changesets_taken: u32,
}

impl Catalog {
    /// The open attempt.
    pub fn attempt(&self) -> Option<&Attempt> {
        self.main.run.as_ref()?.attempt.as_deref()
    }

    /// The guard on the run in progress.
    pub fn guard(&self) -> Option<Guard> {
        self.main
            .run
            .as_ref()
            .filter(|run| run.guarded)
            .map(|run| Guard { run: run.id, setback: run.setbacks })
    }

    /// The first round of the run in progress that has no checkpoint.
    pub fn next_round(&self) -> u32 {
        self.main.run.as_ref().and_then(|run| run.round).map_or(0, |round| round + 1)
    }

    pub(crate) fn elected(&mut self, term: u64) {
        if term > self.term {
            self.term = term;
            if planted("superseded-publication") && self.attempt().is_some() {
                self.record_version(0, "", 0);
            }
        }
    }

    pub(crate) fn start_run(&mut self, rebuild: bool, at_ms: u64) -> u64 {
        if let Some(run) = &self.main.run {
            return run.id;
        }
        if !rebuild && !self.has_news() && !self.needs_recomputing() {
            return self.add_idle_report(at_ms);
        }
        let id =
            self.add_report(Report { version: self.next_version(), started_ms: at_ms, ..Report::default() });
        self.begin_run(id);
        let rebuild = rebuild || self.main.has_old_labels;
        self.go_back_to(self.extensible_version().or_else(|| self.terms_and_quads()).filter(|_| !rebuild));
        id
    }

    pub(crate) fn begin_run(&mut self, id: u64) {
        self.main.run =
            Some(Run { id, closure: None, round: None, setbacks: 0, guarded: false, attempt: None });
    }

    pub(crate) fn start_attempt(
        &mut self,
        run: u64,
        placement: &Placement,
        afresh: bool,
        at_ms: u64,
    ) -> Result<JobId, Refusal> {
        self.check_run(run)?;
        self.check_remains()?;
        self.end_attempt("a new attempt was started");
        let participants = Vec::from_iter(placement.nodes());
        if let Some(node) = participants.iter().find(|node| !self.is_up(**node)) {
            return Err(Refusal::NodeLost(*node));
        }
        let id = self.new_job_id();
        if afresh || self.run_mut().closure.is_none() {
            if self.run_mut().closure.is_some() {
                self.note_lost_work("no node that was up had some segment of its checkpoint");
            }
            self.discard_checkpoint();
            let empty = ClosureFiles::empty(LayoutId(id.0), placement.homes.len(), self.main.rules.clone());
            self.layouts.insert(empty.layout, Arc::new(placement.clone()));
            self.run_mut().closure = Some(Arc::new(empty));
        }
        let layout = self.checkpointed().layout;
        self.place(layout, placement)?;

        let from_round = self.next_round();
        let report =
            AttemptReport { id, started_ms: at_ms, from_round, last_round: from_round, ended_by: None };
        self.report_mut().add_attempt(report);
        let changesets = vec![self.pending_changes()];
        let attempt =
            Attempt { id, participants, changesets, sealed: false, checkpoints: 0, changesets_taken: 0 };
        self.run_mut().attempt = Some(Arc::new(attempt));
        Ok(id)
    }

    pub(crate) fn next_changeset(&mut self, id: JobId, changeset: u32) -> Result<bool, Refusal> {
        let (attempt, changeset) = (self.open_attempt(id)?, changeset as usize);
        require(changeset <= attempt.changesets.len(), "changesets to be asked for in order")?;
        if changeset == attempt.changesets.len() && !attempt.sealed {
            let next = if planted("omitted-batch") { Changeset::default() } else { self.pending_changes() };
            let attempt = self.attempt_mut();
            attempt.sealed = next.is_empty() || changeset + 1 == CHANGESETS_MAX;
            attempt.changesets.extend((!next.is_empty()).then_some(next));
        }
        Ok(self.open_attempt(id)?.changesets.len() > changeset)
    }

    pub(crate) fn give_up(&mut self, id: JobId, reason: &str) -> Result<(), Refusal> {
        self.open_attempt(id)?;
        self.end_attempt(reason);
        Ok(())
    }

    pub(crate) fn fail_run(&mut self, run: u64, reason: &str, at_ms: u64) -> Result<(), Refusal> {
        self.check_run(run)?;
        self.end_run(reason, RunState::Failed(reason.to_owned()), at_ms);
        Ok(())
    }

    pub(crate) fn cancel_run(&mut self, run: u64, at_ms: u64) -> Result<(), Refusal> {
        let report = self.reports.get(&run).ok_or(Refusal::UnknownRun(run))?;
        match report.state {
            RunState::Erasing | RunState::Published => {
                return Err(Refusal::Published { run, version: report.version });
            }
            RunState::Running if self.check_run(run).is_err() => {
                self.end_waiting_purge(RunState::Cancelled, at_ms)
            }
            RunState::Running if planted("cancelled-run-goes-on") => {
                self.end_attempt("the run was cancelled")
            }
            RunState::Running => self.end_run("the run was cancelled", RunState::Cancelled, at_ms),
            RunState::Failed(_) | RunState::Runaway(_) | RunState::Cancelled => {}
        }
        Ok(())
    }

    pub(crate) fn stop_runaway(&mut self, attempt: JobId, reason: &str, at_ms: u64) -> Result<(), Refusal> {
        self.open_attempt(attempt)?;
        self.end_run("the disks were about to fill", RunState::Runaway(reason.to_owned()), at_ms);
        Ok(())
    }

    pub(crate) fn end_run(&mut self, reason: &str, state: RunState, at_ms: u64) {
        self.end_attempt(reason);
        let report = self.report_mut();
        (report.state, report.ended_ms) = (state, Some(at_ms));
        if self.running_purge().is_some() {
            self.drop_purge();
        }
        let closure = self.main.run.take().and_then(|run| run.closure);
        self.drop_closure(closure);
    }

    pub(crate) fn end_attempt(&mut self, reason: &str) {
        if self.main.run.as_mut().and_then(|run| run.attempt.take()).is_some() {
            let report = self.report_mut().attempts.back_mut().expect("every attempt has a report");
            report.ended_by = Some(reason.to_owned());
        }
    }

    pub(crate) fn end_attempt_with(&mut self, node: NodeId, because_it: &str) {
        if self.attempt().is_some_and(|attempt| attempt.participants.contains(&node)) {
            self.end_attempt(&format!("{} {because_it}", self.name(node)));
        }
    }

    /// The closure of the latest version, unless it follows other rules.
    fn extensible_version(&self) -> Option<Arc<ClosureFiles>> {
        self.main
            .closures
            .get(&self.latest().version)
            .filter(|closure| closure.rules == self.main.rules)
            .cloned()
    }

    /// What a rebuild can start from in place of the batches: the latest version without a header. Not if the cluster has
    /// outgrown that version's partitions.
    fn terms_and_quads(&self) -> Option<Arc<ClosureFiles>> {
        let latest = self.main.closures.get(&self.latest().version)?;
        let (rules, header) = (self.main.rules.clone(), Arc::default());
        (2 * latest.partitions.len() > self.partition_count(&self.usable_nodes()))
            .then(|| Arc::new(ClosureFiles { rules, header, fixpoint: false, ..ClosureFiles::clone(latest) }))
    }

    /// A batch may be withdrawn because the run has got out of hand. So the run does not carry on with what it has made of
    /// the batch, but goes back to where it began.
    pub(crate) fn set_back_for_withdrawal(&mut self, id: &str) -> Result<(), Refusal> {
        let Some(run) = &self.main.run else { return Ok(()) };
        let is_held =
            run.closure.as_ref().is_some_and(|closure| closure.batches.contains(self.batches[id].sequence));
        let mut loaded = run
            .attempt
            .iter()
            .flat_map(|attempt| &attempt.changesets)
            .flat_map(|changeset| &changeset.batches);
        let is_lost = is_held && run.round.is_some();
        if is_lost || (is_held && run.attempt.is_some()) || loaded.any(|loaded| loaded == id) {
            self.set_back("a batch was withdrawn")?;
        }
        match is_lost {
            true if self.report_mut().rebuild => self.restart_as_rebuild(),
            true => self.go_back_to(self.extensible_version()),
            false => {}
        }
        Ok(())
    }

    pub(crate) fn set_back_for_rules(&mut self) -> Result<(), Refusal> {
        if self
            .main
            .run
            .as_ref()
            .and_then(|run| run.closure.as_ref())
            .is_some_and(|it| it.rules != self.main.rules)
        {
            self.set_back("the rules were changed")?;
            self.restart_as_rebuild();
        }
        Ok(())
    }

    /// If every change could undo the run, a stream of them would keep it from ending.
    fn set_back(&mut self, reason: &str) -> Result<(), Refusal> {
        self.check_unguarded()?;
        self.note_setback();
        self.end_attempt(reason);
        self.note_lost_work(reason);
        Ok(())
    }

    /// Adds a reason for going back to the report of the last attempt, which may have ended for another.
    pub(crate) fn note_lost_work(&mut self, reason: &str) {
        let ended_by = self.report_mut().attempts.back_mut().and_then(|attempt| attempt.ended_by.as_mut());
        if let Some(ended_by) = ended_by.filter(|it| !it.contains(reason)) {
            *ended_by += &format!("; then its work was given up, since {reason}");
        }
    }

    pub(crate) fn turn_to_rebuild(&mut self, id: JobId) -> Result<(), Refusal> {
        // To learn this from the run's first changeset throws no work away.
        if self.open_attempt(id)?.changesets.len() > 1 || self.next_round() > 0 {
            self.note_setback();
        }
        self.end_attempt("a rebuild is cheaper than the deletion, or is due after an upgrade");
        self.restart_as_rebuild();
        Ok(())
    }

    /// Refuses while a guard is on a run that has work to lose.
    pub(crate) fn check_unguarded(&self) -> Result<(), Refusal> {
        let can_resume = |run: &Run| run.round.is_some() && !self.is_unreachable(self.checkpointed());
        let has_work = |run: &Run| run.attempt.is_some() || can_resume(run);
        if self.main.run.as_ref().is_some_and(|run| run.guarded && has_work(run)) {
            Err(Refusal::Guarded)
        } else {
            Ok(())
        }
    }

    fn note_setback(&mut self) {
        self.run_mut().setbacks += 1;
        self.run_mut().guarded = true;
    }

    pub(crate) fn lift_guard(&mut self, guard: Guard) {
        if self.guard() == Some(guard) {
            self.run_mut().guarded = false;
        }
    }

    pub(crate) fn discard_checkpoint(&mut self) {
        self.go_back_to(None);
    }

    /// A run that has started from the batches, as a purge must, does so again.
    fn restart_as_rebuild(&mut self) {
        let start = self.terms_and_quads().filter(|_| !self.report_mut().from_batches);
        self.go_back_to(start);
    }

    fn go_back_to(&mut self, start: Option<Arc<ClosureFiles>>) {
        let report = self.report_mut();
        (report.rebuild, report.from_batches) =
            (start.as_ref().is_none_or(|it| !it.fixpoint), start.is_none());
        let closure = std::mem::replace(&mut self.run_mut().closure, start);
        self.run_mut().round = None;
        self.drop_closure(closure);
    }

    /// The changes that are neither in the checkpoint nor in a changeset of the open attempt.
    fn pending_changes(&self) -> Changeset {
        let mut closure = self.checkpointed().clone();
        self.attempt()
            .iter()
            .flat_map(|it| &it.changesets)
            .for_each(|changeset| self.apply_changeset(changeset, &mut closure));
        self.changeset_for(&closure)
    }

    pub(crate) fn open_attempt(&self, id: JobId) -> Result<Arc<Attempt>, Refusal> {
        let attempt = self.main.run.as_ref().and_then(|run| run.attempt.clone());
        attempt.filter(|attempt| attempt.id == id).ok_or(Refusal::Superseded)
    }

    pub(crate) fn checkpointed(&self) -> &ClosureFiles {
        self.main.run.as_ref().and_then(|run| run.closure.as_ref()).expect("an attempt has a closure")
    }

    fn check_run(&self, id: u64) -> Result<(), Refusal> {
        if self.main.run.as_ref().is_some_and(|run| run.id == id) { Ok(()) } else { Err(Refusal::NoRun) }
    }

    pub(crate) fn run_mut(&mut self) -> &mut Run {
        self.main.run.as_mut().expect("a run is in progress")
    }

    pub(crate) fn attempt_mut(&mut self) -> &mut Attempt {
        Arc::make_mut(self.run_mut().attempt.as_mut().expect("an attempt is open"))
    }
}
