//! Tells a run that is about to fill the disks from a disk that is full for other reasons, or smaller than the rest.
//!
//! The first is stopped. The second only has its node left out, and the run goes on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A run that holds less than this on every disk has not filled any, and stopping it would free nothing.
const RUN_BYTES_MIN: u64 = 16 << 20;
/// A disk is nearly full once the run has taken this many times what is left.
const TAKEN_PER_BYTE_LEFT: u64 = 9;

/// How a run stands on one member's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    /// The run's segments and scratch files, with those that are about to be written.
    pub run_bytes: u64,
    /// How much more may be written.
    pub room_bytes: u64,
}

/// The member on whose disk the run holds most, if some disk is nearly full or `was_found_full`, and that
/// member's part would take over half of what a typical one has for the run.
pub(super) fn find(
    members: &[NodeId],
    disks: &BTreeMap<NodeId, DiskUse>,
    was_found_full: bool,
) -> Option<(NodeId, DiskUse)> {
    let is_nearly_full = |disk: &DiskUse| disk.run_bytes / TAKEN_PER_BYTE_LEFT > disk.room_bytes;
    let (member, largest) = disks.iter().max_by_key(|(_, disk)| disk.run_bytes)?;
    let capacity =
        |member| disks.get(member).map_or(u64::MAX, |it| it.run_bytes.saturating_add(it.room_bytes));
    let mut capacities = Vec::from_iter(members.iter().map(capacity));
    capacities.sort_unstable();
    let is_large = largest.run_bytes > RUN_BYTES_MIN.max(capacities[capacities.len() / 2] / 2);
    (is_large && (was_found_full || disks.values().any(is_nearly_full))).then_some((*member, *largest))
}

#[test]
fn only_a_run_that_would_fill_other_disks_too_is_a_runaway() {
    // (case, MiB that the run holds and that are left on each of three disks, a write was refused, a runaway)
    let cases: [(_, &[(u64, u64)], _, _); 8] = [
        ("all disks fill", &[(950, 50), (900, 100), (880, 120)], false, true),
        ("the growth is on one node", &[(950, 50), (1, 1000), (1, 1000)], false, true),
        ("a segment is larger than the room", &[(700, 400), (1, 1000), (1, 1000)], true, true),
        ("a large run that fits", &[(800, 200), (800, 200), (800, 200)], false, false),
        ("one small disk", &[(100, 0), (100, 900), (100, 900)], true, false),
        ("all disks were full already", &[(1, 0), (1, 0), (1, 0)], true, false),
        ("the others have not said", &[(950, 0)], true, false),
        ("nobody has", &[], true, false),
    ];
    let members = [0, 1, 2].map(NodeId);
    for (case, disks, was_found_full, is_runaway) in cases {
        let disks = disks.iter().map(|(run, room)| DiskUse { run_bytes: run << 20, room_bytes: room << 20 });
        let disks = members.into_iter().zip(disks).collect();
        assert_eq!(find(&members, &disks, was_found_full).is_some(), is_runaway, "{case}");
    }
}
