use super::*;

const CHANGESETS_MAX: usize = 3;
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub id: u64,
    pub closure: Option<Arc<ClosureFiles>>,
    pub round: Option<u32>,
    pub setbacks: u32,
    pub guarded: bool,
    pub attempt: Option<Arc<Attempt>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    pub run: u64,
    pub setback: u32,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub id: JobId,
    pub participants: Vec<NodeId>,
    pub changesets: Vec<Changeset>,
    pub sealed: bool,
    pub checkpoints: u32,
    pub changesets_taken: u32,
}

impl Catalog {
    pub fn attempt(&self) -> Option<&Attempt> {
        self.run.as_ref()?.attempt.as_deref()
    }

    pub fn guard(&self) -> Option<Guard> {
        self.run.as_ref().filter(|run| run.guarded).map(|run| Guard { run: run.id, setback: run.setbacks })
    }

    pub fn next_round(&self) -> u32 {
        self.run.as_ref().and_then(|run| run.round).map_or(0, |round| round + 1)
    }

    pub fn elected(&mut self, term: u64) {
        if term > self.term {
            self.term = term;
            self.end_attempt("the coordinator changed");
        }
    }

    pub fn start_run(&mut self, rebuild: bool, at_ms: u64) -> u64 {
        if let Some(run) = &self.run {
            return run.id;
        }
        if !rebuild && !self.has_news() && !self.needs_recomputing() {
            return self.add_idle_report(at_ms);
        }
        let id =
            self.add_report(Report { version: self.next_version(), started_ms: at_ms, ..Report::default() });
        self.begin_run(id);
        self.go_back_to(self.extensible_version().or_else(|| self.terms_and_quads()).filter(|_| !rebuild));
        id
    }

    pub fn begin_run(&mut self, id: u64) {
        self.run = Some(Run { id, closure: None, round: None, setbacks: 0, guarded: false, attempt: None });
    }

    pub fn start_attempt(
        &mut self,
        term: u64,
        run: u64,
        placement: &Placement,
        afresh: bool,
        at_ms: u64,
    ) -> Result<JobId, Refused> {
        self.check_run(run)?;
        if term != self.term {
            return Err(Refused);
        }
        self.check_remains()?;
        self.end_attempt("a new attempt was started");
        let participants = Vec::from_iter(placement.nodes());
        if participants.iter().any(|node| !self.is_up(*node)) {
            return Err(Refused);
        }
        let id = self.new_job_id();
        if afresh || self.run_mut().closure.is_none() {
            if self.run_mut().closure.is_some() {
                self.note_lost_work("no node that was up had some segment of its checkpoint");
            }
            self.discard_checkpoint();
            let empty = ClosureFiles::empty(LayoutId(id.0), placement.homes.len(), self.rules.clone());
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

    pub fn next_changeset(&mut self, id: JobId, changeset: u32) -> Result<bool, Refused> {
        let (attempt, changeset) = (self.open_attempt(id)?, changeset as usize);
        require(changeset <= attempt.changesets.len())?;
        if changeset == attempt.changesets.len() && !attempt.sealed {
            let next = self.pending_changes();
            let attempt = self.attempt_mut();
            attempt.sealed = next.is_empty() || changeset + 1 == CHANGESETS_MAX;
            attempt.changesets.extend((!next.is_empty()).then_some(next));
        }
        Ok(self.open_attempt(id)?.changesets.len() > changeset)
    }

    pub fn give_up(&mut self, id: JobId, last_round: u32, reason: &str) {
        self.note_round(id, last_round);
        if self.open_attempt(id).is_ok() {
            self.end_attempt(reason);
        }
    }

    pub fn fail_run(&mut self, run: u64, reason: &str, at_ms: u64) -> Result<(), Refused> {
        self.check_run(run)?;
        self.end_run(reason, RunState::Failed(reason.to_owned()), at_ms);
        Ok(())
    }

    pub fn cancel_run(&mut self, run: u64, at_ms: u64) -> Result<(), Refused> {
        let report = self.reports.get(&run).ok_or(Refused)?;
        match report.state {
            RunState::Erasing | RunState::Published => {
                return Err(Refused);
            }
            RunState::Running if self.check_run(run).is_err() => {
                self.end_waiting_purge(RunState::Cancelled, at_ms)
            }
            RunState::Running => self.end_run("the run was cancelled", RunState::Cancelled, at_ms),
            RunState::Failed(_) | RunState::Runaway(_) | RunState::Cancelled => {}
        }
        Ok(())
    }

    pub fn stop_runaway(&mut self, attempt: JobId, reason: &str, at_ms: u64) -> Result<(), Refused> {
        self.open_attempt(attempt)?;
        self.end_run("the disks were about to fill", RunState::Runaway(reason.to_owned()), at_ms);
        Ok(())
    }

    pub fn end_run(&mut self, reason: &str, state: RunState, at_ms: u64) {
        self.end_attempt(reason);
        let report = self.report_mut();
        (report.state, report.ended_ms) = (state, Some(at_ms));
        if self.running_purge().is_some() {
            self.drop_purge();
        }
        let closure = self.run.take().and_then(|run| run.closure);
        self.drop_closure(closure);
    }

    pub fn end_attempt(&mut self, reason: &str) {
        if self.run.as_mut().and_then(|run| run.attempt.take()).is_some() {
            let report = self.report_mut().attempts.back_mut().expect("every attempt has a report");
            report.ended_by = Some(reason.to_owned());
        }
    }

    pub fn end_attempt_with(&mut self, node: NodeId, because_it: &str) {
        if self.attempt().is_some_and(|attempt| attempt.participants.contains(&node)) {
            self.end_attempt(&format!("{} {because_it}", self.name(node)));
        }
    }

    fn extensible_version(&self) -> Option<Arc<ClosureFiles>> {
        self.closures.get(&self.latest().version).filter(|closure| closure.rules == self.rules).cloned()
    }

    fn terms_and_quads(&self) -> Option<Arc<ClosureFiles>> {
        let latest = self.closures.get(&self.latest().version)?;
        let (rules, header) = (self.rules.clone(), Arc::default());
        (2 * latest.partitions.len() > self.partition_count(&self.usable_nodes()))
            .then(|| Arc::new(ClosureFiles { rules, header, fixpoint: false, ..ClosureFiles::clone(latest) }))
    }

    pub fn set_back_for_withdrawal(&mut self, id: &str) -> Result<(), Refused> {
        let Some(run) = &self.run else { return Ok(()) };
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

    pub fn set_back_for_rules(&mut self) -> Result<(), Refused> {
        if self.run.as_ref().and_then(|run| run.closure.as_ref()).is_some_and(|it| it.rules != self.rules) {
            self.set_back("the rules were changed")?;
            self.restart_as_rebuild();
        }
        Ok(())
    }

    fn set_back(&mut self, reason: &str) -> Result<(), Refused> {
        self.check_unguarded()?;
        self.note_setback();
        self.end_attempt(reason);
        self.note_lost_work(reason);
        Ok(())
    }

    pub fn note_lost_work(&mut self, reason: &str) {
        let ended_by = self.report_mut().attempts.back_mut().and_then(|attempt| attempt.ended_by.as_mut());
        if let Some(ended_by) = ended_by.filter(|it| !it.contains(reason)) {
            *ended_by += &format!("; then its work was given up, since {reason}");
        }
    }

    pub fn turn_to_rebuild(&mut self, id: JobId) -> Result<(), Refused> {
        if self.open_attempt(id)?.changesets.len() > 1 || self.next_round() > 0 {
            self.note_setback();
        }
        self.end_attempt("a rebuild is cheaper than the deletion, or is due after an upgrade");
        self.restart_as_rebuild();
        Ok(())
    }

    pub fn check_unguarded(&self) -> Result<(), Refused> {
        let can_resume = |run: &Run| run.round.is_some() && !self.is_unreachable(self.checkpointed());
        let has_work = |run: &Run| run.attempt.is_some() || can_resume(run);
        if self.run.as_ref().is_some_and(|run| run.guarded && has_work(run)) { Err(Refused) } else { Ok(()) }
    }

    fn note_setback(&mut self) {
        self.run_mut().setbacks += 1;
        self.run_mut().guarded = true;
    }

    pub fn lift_guard(&mut self, guard: Guard) {
        if self.guard() == Some(guard) {
            self.run_mut().guarded = false;
        }
    }

    pub fn discard_checkpoint(&mut self) {
        self.go_back_to(None);
    }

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

    fn pending_changes(&self) -> Changeset {
        let mut closure = self.checkpointed().clone();
        self.attempt()
            .iter()
            .flat_map(|it| &it.changesets)
            .for_each(|changeset| self.apply_changeset(changeset, &mut closure));
        self.changeset_for(&closure)
    }

    pub fn open_attempt(&self, id: JobId) -> Result<Arc<Attempt>, Refused> {
        let attempt = self.run.as_ref().and_then(|run| run.attempt.clone());
        attempt.filter(|attempt| attempt.id == id).ok_or(Refused)
    }

    pub fn checkpointed(&self) -> &ClosureFiles {
        self.run.as_ref().and_then(|run| run.closure.as_ref()).expect("an attempt has a closure")
    }

    fn check_run(&self, id: u64) -> Result<(), Refused> {
        if self.run.as_ref().is_some_and(|run| run.id == id) { Ok(()) } else { Err(Refused) }
    }

    pub fn run_mut(&mut self) -> &mut Run {
        self.run.as_mut().expect("a run is in progress")
    }

    pub fn attempt_mut(&mut self) -> &mut Attempt {
        Arc::make_mut(self.run_mut().attempt.as_mut().expect("an attempt is open"))
    }
}
