//! What a run remembers of the attempts that it has lost, so that a new leader knows it too.
//!
//! An attempt that is ended for speed is a *move*. On machines that are all short of CPU, each move would bring the next. So moves
//! have a budget, and those that do not help take a bounded part of a run.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Catalog, JobId, Refusal, Slot, planted};

/// A run may always make so many moves, and another once it is so many times as old as all have cost. That doubles with each.
const FREE_MOVES: u32 = 2;
const AGE_OVER_COST: u64 = 4;
/// Portions get at most eight times smaller.
const HALVINGS_MAX: u32 = 3;
/// A smaller closure takes its input at once, whatever happens.
const SLICED_TRIPLES_MIN: u64 = 20_000;
/// They have their usual size again once an attempt has saved so many steps, and is not loading.
const STEPS_TO_FORGET: u32 = 8;

/// Of one run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LostAttempts {
    moves: u32,
    /// The time that those threw away, and the starts that they took.
    moved_ms: u64,
    /// How many failed before they had saved a step.
    fruitless: u32,
    /// How many of those have come since the last checkpoint.
    #[serde(default)]
    in_a_row: u32,
}

impl LostAttempts {
    /// Into how many portions each usual one is cut. A step that is longer than the time between failures would never end.
    pub fn slices(self) -> u64 {
        1 << self.fruitless.min(HALVINGS_MAX)
    }
}

impl Catalog {
    /// Whether the run in progress has the budget for another move.
    pub(crate) fn may_move(&self, slot: Slot, at_ms: u64) -> bool {
        self.run(slot).is_some_and(|run| {
            let age_ms = at_ms.saturating_sub(self.report(run.id).map_or(at_ms, |it| it.started_ms));
            run.lost.moves < FREE_MOVES
                || AGE_OVER_COST * run.lost.moved_ms.max(1) <= age_ms >> (run.lost.moves - FREE_MOVES).min(63)
                || planted("moves-without-a-budget")
        })
    }

    /// Whether the open attempt takes its input in slices, if it begins a closure, and how often it halves those that were begun.
    /// That stays the same until its first checkpoint.
    pub fn slice_halvings(&self, slot: Slot) -> Option<u32> {
        let lost = self.run(slot)?.lost;
        let batches = &self.attempt(slot).filter(|_| lost.fruitless > 0)?.changesets[0].batches;
        let loading: u64 = batches.iter().flat_map(|id| self.input(slot, id).1).map(|it| it.triples).sum();
        (loading.max(self.latest().triples) >= SLICED_TRIPLES_MIN).then_some(lost.in_a_row)
    }

    pub(crate) fn move_work(&mut self, id: JobId, reason: &str, cost: Duration) -> Result<(), Refusal> {
        let (slot, _) = self.open_attempt(id)?;
        let lost = &mut self.run_mut(slot).lost;
        (lost.moves, lost.moved_ms) = (lost.moves + 1, lost.moved_ms + cost.as_millis() as u64);
        self.end_attempt(slot, reason);
        Ok(())
    }

    /// Takes note that the open attempt has saved a step.
    pub(crate) fn count_checkpoint(&mut self, slot: Slot) {
        self.attempt_mut(slot).checkpoints += 1;
        self.run_mut(slot).lost.in_a_row = 0;
        if self.attempt_mut(slot).checkpoints >= STEPS_TO_FORGET && self.run_mut(slot).loading.is_none() {
            self.run_mut(slot).lost.fruitless = 0;
        }
    }

    /// Ends the open attempt because of its machines.
    pub(crate) fn lose_attempt(&mut self, slot: Slot, reason: &str) {
        let is_fruitless = self.attempt(slot).is_some_and(|attempt| attempt.checkpoints == 0);
        let lost = &mut self.run_mut(slot).lost;
        (lost.fruitless, lost.in_a_row) =
            (lost.fruitless + u32::from(is_fruitless), lost.in_a_row + u32::from(is_fruitless));
        self.end_attempt(slot, reason);
    }
}
