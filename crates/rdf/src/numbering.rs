//! Numbers the blank nodes that have no label. Each graph of a file has its own *series*, so that no label tells how many another graph has.
//!
//! Saved batches depend on the series and the numbers, so those must never change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::term_hash;

/// Bounds the memory. The later graphs of a file share so many more series.
const SERIES_MAX: usize = 1 << 16;

/// The numbers that a file has used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    /// By series. That of the triples that name no graph is 0.
    counts: BTreeMap<u64, usize>,
    /// Whether every series that is to come is among those already.
    is_closed: bool,
    /// Up to release 0.4, all graphs had the series 0.
    pub(crate) has_one_series: bool,
}

impl Numbering {
    /// Takes so many `numbers` for the graph that the file names by this term. Gives their series, and the first.
    pub fn take(&mut self, graph: Option<&[u8]>, numbers: usize) -> (u64, usize) {
        let is_open = !self.is_closed && self.counts.len() < SERIES_MAX;
        let series = match graph.filter(|_| !self.has_one_series).map(term_hash) {
            Some(own) if is_open || self.counts.contains_key(&own) => own,
            Some(own) => own % SERIES_MAX as u64,
            None => 0,
        };
        let count = self.counts.entry(series).or_default();
        *count += numbers;
        (series, *count - numbers)
    }

    /// For reading again the part that has taken numbers from these `firsts` on, and perhaps the rest of the file `with_rest`.
    pub fn rewound(&self, firsts: BTreeMap<u64, usize>, with_rest: bool) -> Self {
        let mut counts = if with_rest { self.counts.clone() } else { BTreeMap::new() };
        counts.extend(firsts);
        Self { counts, is_closed: !with_rest, ..*self }
    }
}

#[test]
fn a_part_gets_the_same_numbers_again_however_many_graphs_there_are() {
    let graphs = Vec::from_iter((0..2 * SERIES_MAX).map(|number| format!("<x:{}>", number % 70_000)));
    let mut whole = Numbering::default();
    for (position, part) in graphs.chunks(30_000).enumerate() {
        let take =
            |from: &mut Numbering| Vec::from_iter(part.iter().map(|it| from.take(Some(it.as_bytes()), 1)));
        let taken = take(&mut whole);
        assert!(take(&mut whole.rewound(taken.iter().rev().copied().collect(), position == 3)) == taken);
    }
}
