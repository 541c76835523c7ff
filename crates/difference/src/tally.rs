//! Sums that both ends of each exchange take, so that nothing is lost, repeated or misdirected unnoticed.

use std::io;

use serde::{Deserialize, Serialize};

use crate::Entry;
use crate::entry::SUM_MASK;

/// Of some entries and of the node that pairs them, in any order.
pub(crate) fn sum_of(node: u32, entries: &[Entry]) -> u64 {
    let add =
        |sum: u64, it: &Entry| sum.wrapping_add(it.key ^ it.value.rotate_left(21) ^ it.tail.rotate_left(42));
    entries.iter().fold(0, add).wrapping_mul(2 * u64::from(node) + 1)
}

/// What some nodes have done. Those of a whole comparison are [merged](Tally::merge), and then [checked](Tally::check).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[must_use]
pub struct Tally {
    /// Of the release, and of the head's chunks.
    pub(crate) rows: [u64; 2],
    /// The entries that were sent, less those that were sorted.
    pub(crate) unsorted: u64,
    /// The answers, less the same as worked out from the rows that were picked.
    pub(crate) unpicked: u64,
    /// The sums of all subjects, less those of the structures that were narrowed down to and of the suspects. Its lowest bits count.
    pub(crate) uncancelled: u128,
    /// How many entries were sent.
    pub entries: u64,
    /// How many rows of either side were suspects.
    pub suspects: u64,
    /// Structures of either side that were too large for the memory. They count as changed, so they get new labels.
    pub oversized: u64,
}

impl Tally {
    /// Takes in another.
    pub fn merge(&mut self, other: Self) {
        self.rows = [0, 1].map(|side| self.rows[side] + other.rows[side]);
        self.unsorted = self.unsorted.wrapping_add(other.unsorted);
        self.unpicked = self.unpicked.wrapping_add(other.unpicked);
        self.uncancelled = self.uncancelled.wrapping_add(other.uncancelled);
        self.entries += other.entries;
        self.suspects += other.suspects;
        self.oversized += other.oversized;
    }

    /// Whether the difference may be used, given how many rows the head's chunks have on record, and how many were delivered.
    pub fn check(&self, old_rows: u64, new_rows: u64) -> io::Result<()> {
        let fault = if self.rows != [new_rows, old_rows] {
            "not every chunk was read once"
        } else if self.unsorted != 0 {
            "the hashes that were sorted are not those that were sent"
        } else if self.unpicked != 0 || self.uncancelled & SUM_MASK != 0 {
            "the rows that were found are not those whose hashes differ"
        } else {
            return Ok(());
        };
        Err(io::Error::other(format!("the comparison of two releases must be repeated: {fault}")))
    }
}
