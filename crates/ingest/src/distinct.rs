//! Counts the repeats among any number of rows, in little memory. It keeps only their smallest hashes, whose density tells how many there are.

use std::collections::BTreeSet;

/// The estimate is then off by 1.6% on average.
const KEPT_MAX: usize = 4096;

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Distinct {
    smallest: BTreeSet<u64>,
    rows: u64,
}

impl Distinct {
    pub fn add(&mut self, hashes: &[u64]) {
        self.rows += hashes.len() as u64;
        let mut limit = self.limit();
        for &hash in hashes {
            if hash < limit && self.smallest.insert(hash) {
                (self.smallest.len() > KEPT_MAX).then(|| self.smallest.pop_last());
                limit = self.limit();
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        let rows = self.rows + other.rows;
        self.add(&Vec::from_iter(other.smallest.iter().copied()));
        self.rows = rows;
    }

    fn limit(&self) -> u64 {
        self.smallest.last().copied().filter(|_| self.smallest.len() == KEPT_MAX).unwrap_or(u64::MAX)
    }

    /// At least so many rows are repeats.
    pub fn repeats(&self) -> u64 {
        let margin = if self.smallest.len() == KEPT_MAX { 1.1 } else { 1.0 };
        let distinct = self.smallest.len() as f64 * margin * (u64::MAX as f64 / self.limit() as f64);
        self.rows.saturating_sub(distinct as u64)
    }
}

#[test]
fn no_row_is_taken_for_a_repeat_and_few_repeats_are_missed() {
    for count in [0, 9, 4095, 4096, 100_000_u64] {
        let hashes = Vec::from_iter((0..count).map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes())));
        let mut distinct = Distinct::default();
        distinct.add(&hashes);
        assert_eq!(distinct.repeats(), 0);
        distinct.add(&hashes);
        assert!((count * 85 / 100..=count).contains(&distinct.repeats()), "{count}");
    }
}
