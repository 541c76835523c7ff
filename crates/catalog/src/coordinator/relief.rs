//! When to give the partitions other owners, because a member has been relieved.
//!
//! That copies nothing. It costs the step under way and a new start, and nobody knows for how long it will pay. So it is done
//! once staying has cost as much. Right after a checkpoint that is soon, and so most moves come at the end of a step.
//!
//! A node that is relieved is lacking until the attempt ends. So a long run heeds only limits, which last. For all else it
//! has the time to go by its own rounds, as [`pace`](super::pace) does. See journal/epochs.md.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::pace::{other_owners, slowest};
use crate::{Catalog, NodeId, Slot};

/// What a start is taken to cost, until a member has said.
const START_TIME: Duration = Duration::from_millis(100);
/// For less of a saving, what is done meanwhile counts as work that a move would lose.
const SAVING_WORTH_A_STEP: f64 = 1.0 / 3.0;
/// A run is long once it is so old, or if it has so much to load for each worker.
const LONG_FROM_MS: u64 = 5_000;
const LONG_FROM_TRIPLES: u64 = 1_000_000;

/// The nodes to relieve in the run in progress.
pub(super) fn relieved(catalog: &Catalog, slot: Slot, at_ms: u64) -> BTreeSet<NodeId> {
    let is_brief = std::cell::LazyCell::new(|| {
        let report = catalog.run(slot).and_then(|run| catalog.report(run.id));
        report.is_some_and(|it| !it.rebuild && at_ms < it.started_ms + LONG_FROM_MS) && {
            let input = catalog.input_of(slot);
            let chunks = input.batches.iter().flat_map(|id| catalog.input(slot, id).1);
            let workers: u32 = catalog.members.nodes().values().map(|it| it.profile.workers).sum();
            input.sealed.is_empty()
                && chunks.map(|it| it.triples).sum::<u64>() < LONG_FROM_TRIPLES * u64::from(workers)
        }
    });
    catalog
        .members
        .relieved()
        .iter()
        .filter(|(_, it)| it.is_limit || *is_brief)
        .map(|(node, _)| *node)
        .collect()
}

pub(super) struct Relief {
    /// The relieved members at the last look, and the part of the time that other owners would save.
    short: Vec<NodeId>,
    saving: f64,
    /// Since those members have been short.
    lost: Duration,
    /// The time since the round of the last checkpoint, and how much of that was work.
    unsaved: Duration,
    done: Duration,
    /// The longest save since that checkpoint. The workers go on meanwhile.
    save: Duration,
    start: Option<Duration>,
    checkpoints: u32,
    looked_at: Instant,
}

impl Relief {
    pub fn new(now: Instant) -> Self {
        let (short, saving, lost, unsaved, done, save, start, checkpoints) = Default::default();
        Self { short, saving, lost, unsaved, done, save, start, checkpoints, looked_at: now }
    }

    /// A member took so long to begin its first round, and to save its latest.
    pub fn note_times(&mut self, start: Duration, save: Duration) {
        (self.start, self.save) = (self.start.max(Some(start)), self.save.max(save));
    }

    /// All the time that would have been in vain, if the attempt ended now.
    pub fn cost(&self) -> Duration {
        self.unsaved + self.start.unwrap_or(START_TIME)
    }

    /// The same, and what the next attempt's first round would lose by beginning with nothing in memory. That is taken to be as long as a start.
    pub fn cost_with_cold_round(&self) -> Duration {
        self.cost() + self.start.unwrap_or(START_TIME)
    }

    /// Whether a move may soon be due.
    pub fn is_pending(&self) -> bool {
        self.saving > 0.0
    }

    /// The member to relieve now, if there is one.
    pub fn look(&mut self, catalog: &Catalog, slot: Slot, now: Instant, at_ms: u64) -> Option<NodeId> {
        let (attempt, elapsed) = (catalog.attempt(slot)?, now - std::mem::replace(&mut self.looked_at, now));
        (self.lost, self.unsaved) = (self.lost + elapsed.mul_f64(self.saving), self.unsaved + elapsed);
        self.done += elapsed * u32::from(self.saving < SAVING_WORTH_A_STEP);
        if std::mem::replace(&mut self.checkpoints, attempt.checkpoints) < attempt.checkpoints {
            self.unsaved = std::mem::take(&mut self.save);
            self.done = self.unsaved.mul_f64(1.0 - self.saving);
        }
        let relieved = relieved(catalog, slot, at_ms);
        let short = Vec::from_iter(relieved.iter().copied().filter(|node| attempt.members.contains(node)));
        if short != self.short {
            (self.short, self.saving, self.lost) = (short, 0.0, Duration::ZERO);
            self.short.first()?;
            let speed = |id: &NodeId| (*id, f64::from(catalog.present_speed_percent(*id).max(1)));
            let (speeds, other) =
                (attempt.participants.iter().map(speed).collect(), other_owners(catalog, slot, relieved));
            let [present, other] = [&*attempt.keepers, &other].map(|it| slowest(catalog, it, &speeds));
            self.saving = (1.0 - other?.1 / present?.1).max(0.0);
        }
        self.short.first().copied().filter(|_| self.lost >= self.done + self.start.unwrap_or(START_TIME))
    }
}
