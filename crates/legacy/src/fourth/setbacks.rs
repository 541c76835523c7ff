use serde::{Deserialize, Serialize};

use crate::fourth::Slot::Live;
use crate::fourth::{Catalog, Refusal, Rules, Run};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    pub run: u64,
    pub setback: u32,
}

impl Catalog {
    pub fn guard(&self) -> Option<Guard> {
        self.main
            .run
            .as_ref()
            .filter(|run| run.guarded)
            .map(|run| Guard { run: run.id, setback: run.setbacks })
    }

    pub fn set_back_for_withdrawal(&mut self, id: &str) -> Result<(), Refusal> {
        let was_guarded = self.check_unguarded();
        self.set_back_dataset("a batch was withdrawn")?;
        let Some(run) = &self.main.run else { return Ok(()) };
        let is_held =
            run.closure.as_ref().is_some_and(|closure| closure.batches.contains(self.batches[id].sequence));
        let mut changesets = run.attempt.iter().flat_map(|attempt| &attempt.changesets);
        let is_loaded = changesets.any(|changeset| changeset.may_load(id, self.batches[id].sequence));
        let is_begun =
            run.loading.as_ref().is_some_and(|it| it.changeset.may_load(id, self.batches[id].sequence));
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

    pub fn set_back_for_rules(&mut self) -> Result<(), Refusal> {
        let (was_guarded, reason) = (self.check_unguarded(), "the rules were changed");
        let has_others = |run: Option<&Run>, rules: &Rules| {
            run.and_then(|run| run.closure.as_ref()).is_some_and(|it| it.rules != *rules)
        };
        let is_outdated = has_others(self.main.run.as_ref(), &self.main.rules);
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

    fn set_back_dataset(&mut self, reason: &str) -> Result<(), Refusal> {
        if self.main.dataset_run.as_ref().is_some_and(|it| it.run.attempt.is_some() || it.run.round.is_some())
        {
            self.check_unguarded()?;
            self.note_setback();
        }
        self.abandon_dataset_run(reason);
        Ok(())
    }

    fn set_back(&mut self, reason: &str) {
        self.note_setback();
        self.end_attempt(Live, reason);
        self.note_lost_work(Live, reason);
    }

    pub fn check_unguarded(&self) -> Result<(), Refusal> {
        let can_resume = |run: &Run| {
            run.round.is_some() && run.closure.as_ref().is_some_and(|it| !self.is_unreachable(it))
        };
        let has_work = |run: &Run| run.attempt.is_some() || can_resume(run);
        if self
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

    pub fn note_setback(&mut self) {
        let run = self.main.run.as_mut().expect("a run is in progress");
        (run.setbacks, run.guarded) = (run.setbacks + 1, true);
    }

    pub fn lift_guard(&mut self, guard: Guard) {
        if self.guard() == Some(guard) {
            self.main.run.iter_mut().for_each(|run| run.guarded = false);
        }
    }
}
