use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::{Attempt, Catalog, Changeset, Chunk, ClosureFiles, JobId, LayoutId, Refusal, Rules, Run};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slot {
    Live,
    Side,
}

impl Slot {
    pub const ALL: [Self; 2] = [Self::Live, Self::Side];
}

impl Catalog {
    pub fn run(&self, slot: Slot) -> Option<&Run> {
        match slot {
            Slot::Live => self.main.dataset_run.as_ref().map(|it| &it.run).or(self.main.run.as_ref()),
            Slot::Side => self.side.as_ref().map(|side| &side.run),
        }
    }

    pub fn attempt(&self, slot: Slot) -> Option<&Attempt> {
        self.run(slot)?.attempt.as_deref()
    }

    pub fn attempts(&self) -> impl Iterator<Item = &Attempt> {
        Slot::ALL.into_iter().filter_map(|slot| self.attempt(slot))
    }

    pub fn next_round(&self, slot: Slot) -> u32 {
        self.run(slot).and_then(|run| run.round).map_or(0, |round| round + 1)
    }

    pub fn slot_of_run(&self, id: u64) -> Result<Slot, Refusal> {
        let has_it = |slot: &Slot| self.run(*slot).is_some_and(|run| run.id == id);
        let waits = self.main.run.as_ref().filter(|run| run.id == id).map(|_| Slot::Live);
        Slot::ALL.into_iter().find(has_it).or(waits).ok_or(Refusal::NoRun)
    }

    pub fn open_attempt(&self, id: JobId) -> Result<(Slot, Arc<Attempt>), Refusal> {
        let open = |slot| Some((slot, self.run(slot)?.attempt.clone().filter(|attempt| attempt.id == id)?));
        Slot::ALL.into_iter().find_map(open).ok_or(Refusal::Superseded)
    }

    pub fn checkpointed(&self, slot: Slot) -> &ClosureFiles {
        self.run(slot).and_then(|run| run.closure.as_ref()).expect("an attempt has a closure")
    }

    pub fn is_in_use(&self, layout: LayoutId) -> bool {
        Slot::ALL.into_iter().any(|it| self.attempt(it).is_some() && self.checkpointed(it).layout == layout)
    }

    pub fn check_may_attempt(&self, slot: Slot) -> Result<(), Refusal> {
        let has_no_memory =
            self.attempt(Slot::Live).is_some_and(|live| !live.is_beside) || self.purge_to_rewrite().is_some();
        match slot {
            Slot::Live => self.check_remains(),
            Slot::Side if has_no_memory => Err(Refusal::Busy),
            Slot::Side => Ok(()),
        }
    }

    pub fn start_from_version(&self, slot: Slot) -> Option<Arc<ClosureFiles>> {
        match slot {
            Slot::Live if self.main.dataset_run.is_some() => self.start_of_running_dataset(),
            Slot::Live => self.main.closures.get(&self.latest().version).cloned(),
            Slot::Side => self.start_of_running_draft(),
        }
    }

    pub fn rules_to_apply(&self, slot: Slot) -> Rules {
        match slot {
            Slot::Live => self.rules_of_running_dataset().unwrap_or_else(|| self.main.rules.clone()),
            Slot::Side => self.rules_of_running_draft().clone(),
        }
    }

    pub fn changes_lacking(&self, slot: Slot, closure: &ClosureFiles) -> Changeset {
        match slot {
            Slot::Live => self.without_held_back(closure, self.with_waiting_draft().changeset_for(closure)),
            Slot::Side => self.changeset_for_draft(closure),
        }
    }

    pub fn input(&self, slot: Slot, id: &str) -> (u64, &[Chunk]) {
        let (sequence, batch) = match (slot, self.waiting_draft()) {
            (Slot::Live, Some(draft)) => self.input_of_draft(draft, id),
            (Slot::Live, None) => (self.batches[id].sequence, &*self.batches[id]),
            (Slot::Side, _) => self.input_of_draft(self.running_draft().0, id),
        };
        let chunks =
            if slot == Slot::Side || batch.is_in_draft() { &batch.chunks } else { self.chunks_to_load(id) };
        let is_wanted = self.dataset_in(slot).is_none_or(|dataset| batch.may_reach(&dataset.graphs));
        (sequence, if is_wanted { chunks } else { &[] })
    }

    pub fn run_mut(&mut self, slot: Slot) -> &mut Run {
        let run = match slot {
            Slot::Live => self.main.dataset_run.as_mut().map(|it| &mut it.run).or(self.main.run.as_mut()),
            Slot::Side => self.side.as_mut().map(|side| &mut side.run),
        };
        run.expect("a run is in progress")
    }

    pub fn take_run(&mut self, slot: Slot) -> Option<Run> {
        match slot {
            Slot::Live => self.main.dataset_run.take().map(|it| it.run).or_else(|| self.main.run.take()),
            Slot::Side => self.side.take().map(|side| side.run),
        }
    }

    pub fn attempt_mut(&mut self, slot: Slot) -> &mut Attempt {
        Arc::make_mut(self.run_mut(slot).attempt.as_mut().expect("an attempt is open"))
    }
}
