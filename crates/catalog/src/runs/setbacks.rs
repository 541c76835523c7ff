//! Changes that undo the work of the live run, and the guard that keeps them from doing so for ever.

use serde::{Deserialize, Serialize};

use crate::Slot::Live;
use crate::{Catalog, Refusal, Rules, Run};

/// Names the guard that one setback has put on a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    /// The run.
    pub run: u64,
    /// Which of its setbacks, from 1.
    pub setback: u32,
}

impl Catalog {
    /// The guard on the run in progress.
    pub fn guard(&self) -> Option<Guard> {
        self.runs
            .main
            .run
            .as_ref()
            .filter(|run| run.guarded)
            .map(|run| Guard { run: run.id, setback: run.setbacks })
    }

    /// A batch may be withdrawn because the run has got out of hand. So the run does not carry on with what it has made of
    /// the batch, but goes back to where it began.
    pub(crate) fn set_back_for_withdrawal(&mut self, id: &str) -> Result<(), Refusal> {
        let was_guarded = self.check_unguarded();
        self.set_back_dataset("a batch was withdrawn")?;
        let Some(run) = &self.runs.main.run else { return Ok(()) };
        let is_held = run
            .closure
            .as_ref()
            .is_some_and(|closure| closure.batches.contains(self.inputs.batches()[id].sequence));
        let mut changesets = run.attempt.iter().flat_map(|attempt| &attempt.changesets);
        let is_loaded =
            changesets.any(|changeset| changeset.may_load(id, self.inputs.batches()[id].sequence));
        let is_begun = run
            .loading
            .as_ref()
            .is_some_and(|it| it.changeset.may_load(id, self.inputs.batches()[id].sequence));
        let is_lost = (is_held && run.round.is_some()) || is_begun;
        if is_lost || (is_held && run.attempt.is_some()) || is_loaded {
            was_guarded?;
            self.set_back("a batch was withdrawn");
        }
        if is_lost {
            self.restart();
        }
        Ok(())
    }

    fn restart(&mut self) {
        match self.report_mut(Live).rebuild {
            true => self.restart_as_rebuild(Live),
            false => self.go_back_to(Live, self.start_from_version(Live)),
        }
    }

    pub(crate) fn set_back_for_rules(&mut self) -> Result<(), Refusal> {
        let (was_guarded, reason) = (self.check_unguarded(), "the rules were changed");
        let has_others = |run: Option<&Run>, rules: &Rules| {
            run.and_then(|run| run.closure.as_ref()).is_some_and(|it| it.rules != *rules)
        };
        let is_outdated = has_others(self.runs.main.run.as_ref(), &self.runs.main.rules);
        if is_outdated || has_others(self.run(Live), &self.rules_to_apply(Live)) {
            self.set_back_dataset(reason)?;
        }
        if is_outdated {
            was_guarded?;
            self.set_back(reason);
            self.restart();
        }
        Ok(())
    }

    /// Takes the slot from the run of a dataset, which will begin again.
    fn set_back_dataset(&mut self, reason: &str) -> Result<(), Refusal> {
        if self
            .runs
            .main
            .dataset_run
            .as_ref()
            .is_some_and(|it| it.run.attempt.is_some() || it.run.round.is_some())
        {
            self.check_unguarded()?;
            self.note_setback();
        }
        self.abandon_dataset_run(reason);
        Ok(())
    }

    /// If every change could undo the run, a stream of them would keep it from ending.
    fn set_back(&mut self, reason: &str) {
        self.note_setback();
        self.end_attempt(Live, reason);
        self.note_lost_work(Live, reason);
    }

    /// Refuses while a guard is on a run that has work to lose.
    pub(crate) fn check_unguarded(&self) -> Result<(), Refusal> {
        let can_resume = |run: &Run| {
            run.round.is_some() && run.closure.as_ref().is_some_and(|it| !self.is_unreachable(it))
        };
        let has_work = |run: &Run| run.attempt.is_some() || can_resume(run);
        if self
            .runs
            .main
            .run
            .as_ref()
            .is_some_and(|run| run.guarded && (has_work(run) || self.run(Live).is_some_and(has_work)))
        {
            Err(Refusal::Guarded)
        } else {
            Ok(())
        }
    }

    pub(crate) fn note_setback(&mut self) {
        let run = self.runs.main.run.as_mut().expect("a run is in progress");
        (run.setbacks, run.guarded) = (run.setbacks + 1, true);
    }

    pub(crate) fn lift_guard(&mut self, guard: Guard) {
        if self.guard() == Some(guard) {
            self.runs.main.run.iter_mut().for_each(|run| run.guarded = false);
        }
    }
}
