//! How many of the hierarchy's classes lie on each of its levels.

use std::ops::Range;

/// Subclass links from the deepest terms to the root.
pub const DEPTH: u64 = 30;
const WIDEST_LEVEL: u64 = 12;

/// Where each level starts among the base's terms, and where the last one ends.
#[derive(Clone, Debug)]
pub struct Levels(Vec<u64>);

impl Levels {
    pub fn new(terms: u64) -> Self {
        // Levels double down to the widest, and then shrink by a fifth each.
        let mut weight = 1;
        let mut total = 0;
        let running_weights: Vec<u64> = (1..=DEPTH)
            .map(|level| {
                weight = if level <= WIDEST_LEVEL { weight * 2 } else { weight * 4 / 5 };
                total += weight;
                total
            })
            .collect();
        let spare = terms - (DEPTH + 1);
        let ends = running_weights.iter().zip(2..).map(|(sum, least)| least + spare * sum / total);
        Self([0, 1].into_iter().chain(ends).collect())
    }

    pub fn terms(&self, level: u64) -> Range<u64> {
        self.0[level as usize]..self.0[level as usize + 1]
    }

    pub fn level_of(&self, term: u64) -> u64 {
        self.0.partition_point(|&start| start <= term) as u64 - 1
    }
}
