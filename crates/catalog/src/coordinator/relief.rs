//! When to give the partitions other owners, because a node has been relieved or has recovered.
//!
//! That copies nothing. It costs the step under way and a new start, and nobody knows for how long it will pay. So it is done
//! once staying has cost as much. Right after a checkpoint that is soon, and so most moves come at the end of a step.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::pace::{other_owners, slowest};
use crate::{Catalog, NodeId, Slot};

/// What a start is taken to cost, until a member has said.
const START_TIME: Duration = Duration::from_millis(100);
/// For less of a saving, what is done meanwhile counts as work that a move would lose.
const SAVING_WORTH_A_STEP: f64 = 1.0 / 3.0;
/// A node that has recovered may be short again soon, and the others lose little without it.
const LOST_BEFORE_RETURN_MIN: Duration = Duration::from_secs(2);

pub(super) struct Relief {
    /// The relieved nodes at the last look, and the part of the time that other owners would then save.
    relieved: Option<BTreeMap<NodeId, u8>>,
    saving: f64,
    /// Since other owners have been better.
    lost: Duration,
    /// Since the last checkpoint.
    done: Duration,
    start: Option<Duration>,
    checkpoints: u32,
    looked_at: Instant,
}

impl Relief {
    pub fn new(now: Instant) -> Self {
        let (relieved, saving, lost, done, start, checkpoints) = Default::default();
        Self { relieved, saving, lost, done, start, checkpoints, looked_at: now }
    }

    /// A member took so long to begin its first round.
    pub fn note_start(&mut self, time: Duration) {
        self.start = self.start.max(Some(time));
    }

    /// What a move would throw away now.
    pub fn price(&self) -> Duration {
        self.done + self.start.unwrap_or(START_TIME)
    }

    /// Whether a move may soon be due.
    pub fn is_pending(&self) -> bool {
        self.saving > 0.0
    }

    /// Why the work should move now, if it should.
    pub fn look(&mut self, catalog: &Catalog, slot: Slot, now: Instant) -> Option<String> {
        let (attempt, relieved) = (catalog.attempt(slot)?, catalog.members.relieved());
        let elapsed = now - std::mem::replace(&mut self.looked_at, now);
        self.lost += elapsed.mul_f64(self.saving);
        self.done += elapsed * u32::from(self.saving < SAVING_WORTH_A_STEP);
        if std::mem::replace(&mut self.checkpoints, attempt.checkpoints) < attempt.checkpoints {
            self.done = Duration::ZERO;
        }
        let before = self.relieved.replace(relieved.clone());
        if before.map_or(!relieved.is_empty(), |before| before != *relieved) {
            let speed = |id: &NodeId| (*id, f64::from(catalog.present_speed_percent(*id).max(1)));
            let speeds = attempt.participants.iter().map(speed).collect();
            let other = other_owners(catalog, slot, relieved.keys().copied().collect());
            let [present, other] = [&*attempt.keepers, &other].map(|it| slowest(catalog, it, &speeds));
            self.saving = (1.0 - other?.1 / present?.1).max(0.0);
            self.lost *= u32::from(self.is_pending());
        }
        match relieved.keys().find(|node| attempt.members.contains(node)) {
            _ if !self.is_pending() || self.lost < self.price() => None,
            Some(short) => Some(format!("{} is short of CPU, and is relieved", catalog.name(*short))),
            None => (self.lost >= LOST_BEFORE_RETURN_MIN).then(|| "a relieved node has recovered".to_owned()),
        }
    }
}
