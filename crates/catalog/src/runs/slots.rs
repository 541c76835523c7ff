//! Two runs can be in progress at once: the one that makes the next version, and one beside it that no live change waits for.
//!
//! Attempts, checkpoints and their coordination are the same in both slots. This module has all that differs: where the run is
//! kept, what it builds on, and what it is to take in. A command names a run or an attempt, and the slot follows from that.
//!
//! Invariant: of two open attempts, each has half of the memory.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Attempt, Catalog, Changeset, Chunk, ClosureFiles, JobId, LayoutId, Refusal, Rules, Run};

/// A place for one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slot {
    /// For the run that makes the next version, and the runs of datasets that it waits for.
    Live,
    /// For the runs of drafts, one after another.
    Side,
}

impl Slot {
    /// Both, in the order of their numbers.
    pub const ALL: [Self; 2] = [Self::Live, Self::Side];
}

impl Catalog {
    /// The run in progress.
    pub fn run(&self, slot: Slot) -> Option<&Run> {
        match slot {
            Slot::Live => {
                self.runs.main.dataset_run.as_ref().map(|it| &it.run).or(self.runs.main.run.as_ref())
            }
            Slot::Side => self.drafts.side().as_ref().map(|side| &side.run),
        }
    }

    /// Its open attempt.
    pub fn attempt(&self, slot: Slot) -> Option<&Attempt> {
        self.run(slot)?.attempt.as_deref()
    }

    /// The open attempts of both slots.
    pub fn attempts(&self) -> impl Iterator<Item = &Attempt> {
        Slot::ALL.into_iter().filter_map(|slot| self.attempt(slot))
    }

    /// Whether any attempt is open.
    pub fn is_reasoning(&self) -> bool {
        self.attempts().next().is_some()
    }

    /// The first round of the run in progress that has no checkpoint.
    pub fn next_round(&self, slot: Slot) -> u32 {
        self.run(slot).and_then(|run| run.round).map_or(0, |round| round + 1)
    }

    /// The slot of a run that is in progress.
    pub fn slot_of_run(&self, id: u64) -> Result<Slot, Refusal> {
        let has_it = |slot: &Slot| self.run(*slot).is_some_and(|run| run.id == id);
        let waits = self.runs.main.run.as_ref().filter(|run| run.id == id).map(|_| Slot::Live);
        Slot::ALL.into_iter().find(has_it).or(waits).ok_or(Refusal::NoRun)
    }

    /// An attempt that is open, and its slot.
    pub fn open_attempt(&self, id: JobId) -> Result<(Slot, Arc<Attempt>), Refusal> {
        let open = |slot| Some((slot, self.run(slot)?.attempt.clone().filter(|attempt| attempt.id == id)?));
        Slot::ALL.into_iter().find_map(open).ok_or(Refusal::Superseded)
    }

    /// What the next attempt of a run goes on from. The run must have had one.
    pub fn checkpointed(&self, slot: Slot) -> &ClosureFiles {
        self.run(slot).and_then(|run| run.closure.as_ref()).expect("an attempt has a closure")
    }

    /// Whether an open attempt works on a layout.
    pub(crate) fn is_in_use(&self, layout: LayoutId) -> bool {
        Slot::ALL.into_iter().any(|it| self.attempt(it).is_some() && self.checkpointed(it).layout == layout)
    }

    /// Refuses while a run has to wait before its next attempt.
    pub(crate) fn check_may_attempt(&self, slot: Slot) -> Result<(), Refusal> {
        // A purge rewrites its batches in the memory for reasoning.
        let has_no_memory =
            self.attempt(Slot::Live).is_some_and(|live| !live.is_beside) || self.purge_to_rewrite().is_some();
        match slot {
            Slot::Live if !self.datasets_to_check().is_empty() => Err(Refusal::Busy),
            Slot::Live => self.check_zones().and(self.check_remains()),
            Slot::Side if has_no_memory => Err(Refusal::Busy),
            Slot::Side => Ok(()),
        }
    }

    /// The closure that a run builds on, whatever its rules.
    pub(crate) fn start_from_version(&self, slot: Slot) -> Option<Arc<ClosureFiles>> {
        match slot {
            Slot::Live if self.runs.main.dataset_run.is_some() => self.start_of_running_dataset(),
            Slot::Live if self.running_purge().is_some() => None,
            Slot::Live => self.runs.main.closures.get(&self.latest().version).cloned(),
            Slot::Side => self.start_of_running_draft(),
        }
    }

    pub(crate) fn rules_to_apply(&self, slot: Slot) -> Rules {
        match slot {
            Slot::Live => self.rules_of_running_dataset().unwrap_or_else(|| self.runs.main.rules.clone()),
            Slot::Side => self.rules_of_running_draft(),
        }
    }

    /// The changeset that makes `closure` what the run is to compute.
    pub(crate) fn changes_lacking(&self, slot: Slot, closure: &ClosureFiles) -> Changeset {
        match slot {
            Slot::Live => self.without_held_back(closure, self.with_waiting_draft().changeset_for(closure)),
            Slot::Side => self.changeset_for_draft(closure),
        }
    }

    /// A batch that the run loads, with the sequence number that it has there.
    pub(crate) fn input_record(&self, slot: Slot, id: &str) -> (u64, &crate::Batch) {
        match (slot, self.waiting_draft()) {
            (Slot::Live, Some(draft)) => self.input_of_draft(draft, id),
            (Slot::Live, None) => (self.inputs.batches()[id].sequence, &*self.inputs.batches()[id]),
            (Slot::Side, _) => self.input_of_draft(self.running_draft().0, id),
        }
    }

    /// The sequence number and the chunks with which the run loads a batch.
    pub(crate) fn input(&self, slot: Slot, id: &str) -> (u64, &[Chunk]) {
        let (sequence, batch) = self.input_record(slot, id);
        let chunks = match slot {
            Slot::Side => batch.chunks_in(self.running_draft().0.base),
            Slot::Live if batch.is_in_draft() => &batch.chunks,
            Slot::Live => self.chunks_to_load(id),
        };
        let is_wanted = self.dataset_in(slot).is_none_or(|dataset| batch.may_reach(&dataset.graphs));
        (sequence, if is_wanted { chunks } else { &[] })
    }

    pub(crate) fn run_mut(&mut self, slot: Slot) -> &mut Run {
        let run = match slot {
            Slot::Live => {
                self.runs.main.dataset_run.as_mut().map(|it| &mut it.run).or(self.runs.main.run.as_mut())
            }
            Slot::Side => self.drafts.side_run_mut(),
        };
        run.expect("a run is in progress")
    }

    pub(crate) fn take_run(&mut self, slot: Slot) -> Option<Run> {
        match slot {
            Slot::Live => {
                self.runs.main.dataset_run.take().map(|it| it.run).or_else(|| self.runs.main.run.take())
            }
            Slot::Side => self.drafts.take_side_run(),
        }
    }

    pub(crate) fn attempt_mut(&mut self, slot: Slot) -> &mut Attempt {
        Arc::make_mut(self.run_mut(slot).attempt.as_mut().expect("an attempt is open"))
    }
}
