//! Sums that both ends of each exchange take, so that nothing is lost, repeated or misdirected unnoticed.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{Entry, Side};

/// Of some entries and their ranges, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sum {
    sum: u128,
    count: u64,
}

impl Sum {
    #[inline]
    pub fn add(&mut self, range: u32, entries: &[Entry]) {
        let sum = entries.iter().fold(0_u128, |sum, entry| sum.wrapping_add(entry.0));
        self.merge(Self { sum: sum.wrapping_mul(2 * u128::from(range) + 1), count: entries.len() as u64 });
    }

    /// A structure's hash is not taken a second time, so only its side and its place count.
    pub fn add_changed(&mut self, range: u32, entry: Entry) {
        match entry.is_structure() {
            true => self.add(0, &[Entry::of_structure(0, entry.side(), entry.place())]),
            false => self.add(range, &[entry]),
        }
    }

    #[inline]
    fn merge(&mut self, other: Self) {
        (self.sum, self.count) = (self.sum.wrapping_add(other.sum), self.count + other.count);
    }
}

/// What some parts and ranges have done. Those of a whole comparison are [merged](Tally::merge), and then [checked](Tally::check).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[must_use]
pub struct Tally {
    pub(crate) rows: [u64; 2],
    pub(crate) sent: Sum,
    pub(crate) sorted: Sum,
    pub(crate) marked: Sum,
    pub(crate) found: Sum,
    /// Structures of either side that were too large for the memory. They count as changed, so they get new labels.
    pub oversized: u64,
}

impl Tally {
    /// Takes in another.
    pub fn merge(&mut self, other: Self) {
        self.rows = [0, 1].map(|side| self.rows[side] + other.rows[side]);
        self.sent.merge(other.sent);
        self.sorted.merge(other.sorted);
        self.marked.merge(other.marked);
        self.found.merge(other.found);
        self.oversized += other.oversized;
    }

    /// How many rows of a side were read, with their repeats.
    pub fn rows(&self, side: Side) -> u64 {
        self.rows[side as usize]
    }

    /// How many entries went to the ranges, and how many came back.
    pub fn entries(&self) -> [u64; 2] {
        [self.sent.count, self.marked.count]
    }

    /// Whether the difference may be used, given how many rows the head has on record, and how many the senders have delivered.
    pub fn check(&self, old_rows: u64, new_rows: u64) -> io::Result<()> {
        let fault = if (self.rows(Side::Old), self.rows(Side::New)) != (old_rows, new_rows) {
            "not every chunk was read once"
        } else if self.sent != self.sorted {
            "the hashes that were sorted are not those that were sent"
        } else if self.marked != self.found {
            "the rows that were found are not those whose hashes differ"
        } else {
            return Ok(());
        };
        Err(io::Error::other(format!("the comparison of two releases must be repeated: {fault}")))
    }
}
