//! Weighs going on without a slow member against waiting for it.
//!
//! Ending the attempt loses the work that has no checkpoint, and nobody knows for how long the member will stay slow. So the others
//! wait for as long as that work took. Whichever way it turns out, that costs at most about twice as much as the better choice.
//! The member's segments would have to be copied too, which is most of the cost where they are large.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::DiskUse;
use crate::{Catalog, NodeId, Slot};

/// So little is not worth waiting for. Most of it went by while the member's slowness was being noticed.
const WORK_WORTH_KEEPING_MIN: Duration = Duration::from_secs(10);
/// A node's partitions go to at most so many others.
const HEIRS_MAX: usize = 8;

/// How the time since an attempt's last checkpoint but one was spent. The workers run ahead, so the last does not cover all that came before it.
pub(super) struct UnsavedWork {
    checkpoints: u32,
    looked_at: Instant,
    /// Before the last checkpoint, and since.
    spans: [Span; 2],
    /// For how long each node has been slow, in all of the attempt.
    held_up: BTreeMap<NodeId, Duration>,
}

#[derive(Clone, Copy, Default)]
struct Span {
    worked: Duration,
    held_up: Duration,
}

impl UnsavedWork {
    /// An earlier leader may have begun the attempt, so this counts all of its time that no recorded round explains.
    pub fn new(catalog: &Catalog, slot: Slot, now: Instant, at_ms: u64) -> Self {
        let report = catalog.run(slot).and_then(|run| catalog.report(run.id)).expect("an attempt has a run");
        let attempt = report.attempts.back().expect("every attempt has a report");
        let saved =
            report.rounds.iter().filter(|it| it.round >= attempt.from_round).map(|it| it.micros).sum();
        let age = Duration::from_millis(at_ms.saturating_sub(attempt.started_ms));
        let so_far = Span { worked: age.saturating_sub(Duration::from_micros(saved)), ..Span::default() };
        let checkpoints = catalog.attempt(slot).map_or(0, |attempt| attempt.checkpoints);
        Self { checkpoints, looked_at: now, spans: [Span::default(), so_far], held_up: BTreeMap::new() }
    }

    /// Accounts for the time since the last look, in which these nodes were `slow`.
    pub fn look(&mut self, checkpoints: u32, slow: &[NodeId], now: Instant) {
        slow.iter().for_each(|node| *self.held_up.entry(*node).or_default() += now - self.looked_at);
        let Span { worked, held_up } = &mut self.spans[1];
        *if slow.is_empty() { worked } else { held_up } += now - std::mem::replace(&mut self.looked_at, now);
        if std::mem::replace(&mut self.checkpoints, checkpoints) < checkpoints {
            self.spans = [self.spans[1], Span::default()];
        }
    }

    /// Whether waiting for a node has cost as much as ending the attempt would, with its `copying`.
    pub fn is_outweighed(&self, node: NodeId, copying: Duration) -> bool {
        let [before, since] = self.spans;
        copying <= self.held_up.get(&node).copied().unwrap_or_default()
            && before.worked + since.worked <= before.held_up + since.held_up + WORK_WORTH_KEEPING_MIN
    }
}

/// Whether the disk of each of the other members could take twice its share of what `leaving` holds of the run's closure.
/// If not, the next attempt might fill them, and the run would be stopped for good.
pub(super) fn others_have_room(
    catalog: &Catalog,
    slot: Slot,
    disks: &BTreeMap<NodeId, DiskUse>,
    leaving: NodeId,
) -> bool {
    let bytes = saved_bytes(catalog, slot, leaving).max(disks.get(&leaving).map_or(0, |disk| disk.run_bytes));
    let heirs = catalog.attempt(slot).map_or(1, |it| it.participants.len() - 1).clamp(1, HEIRS_MAX) as u64;
    disks.iter().all(|(member, disk)| *member == leaving || disk.room_bytes >= 2 * (bytes / heirs))
}

/// How much of the run's checkpoint a node holds.
pub(super) fn saved_bytes(catalog: &Catalog, slot: Slot, node: NodeId) -> u64 {
    let segments =
        catalog.checkpointed(slot).partitions.iter().flatten().map(|id| &catalog.files.recorded()[id]);
    segments.filter(|it| it.holders.contains(&node)).map(|it| it.bytes).sum()
}

#[test]
fn a_slow_member_is_waited_for_as_long_as_copying_its_segments_would_take() {
    let (start, copying) = (Instant::now(), crate::policy::repair_time(11_000_000_000));
    let (spans, held_up, [slow, other]) = (Default::default(), BTreeMap::new(), [0, 1].map(NodeId));
    let mut unsaved = UnsavedWork { checkpoints: 0, looked_at: start, spans, held_up };
    unsaved.look(0, &[slow], start + Duration::from_secs(60));
    assert!(unsaved.is_outweighed(slow, Duration::ZERO) && !unsaved.is_outweighed(slow, copying));
    for checkpoints in 1..=10 {
        unsaved.look(checkpoints, &[slow], start + checkpoints * Duration::from_secs(60));
    }
    assert!(unsaved.is_outweighed(slow, copying));
    unsaved.look(11, &[other], start + Duration::from_secs(601));
    assert!(!unsaved.is_outweighed(other, copying), "what one node has cost does not count against the next");
}
