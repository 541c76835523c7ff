//! What a partition says of its own size.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_store::Id;

/// The built-in rules are 18, but any term may be the object of a contradiction.
pub(crate) const OBJECTS_COUNTED_MAX: usize = 64;
/// They go with each request that counts.
const RANGES_MAX: usize = 32;

/// Counts the terms that another one represents.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Aliases {
    pub(crate) all: u64,
    /// Those that are blank nodes, plus those whose representatives are.
    pub(crate) of_blank_nodes: u64,
}

/// The sequence numbers that the representatives of cliques have, in whichever partition, and some more. Like terms are numbered
/// together, so this shows of most terms without aliases that they have none, and spares asking their owners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CliqueRanges(Arc<[u32]>);

impl CliqueRanges {
    /// For when nothing is known.
    pub fn all() -> Self {
        Self([0].into())
    }

    pub fn new(mut ranges: Vec<Range<u32>>) -> Self {
        ranges.sort_unstable_by_key(|range| range.start);
        let joined = |gap_max: u32| {
            let mut ends = Vec::<u32>::new();
            for range in &ranges {
                match ends.last_mut() {
                    Some(end) if *end + gap_max >= range.start => *end = range.end.max(*end),
                    _ => ends.extend([range.start, range.end]),
                }
            }
            (ends.len() <= 2 * RANGES_MAX).then(|| Self(ends.into()))
        };
        (0..31).find_map(|bits| joined((1 << bits) - 1)).expect("one range has all")
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// If not, `key` stands for one term.
    #[inline]
    pub fn may_have(&self, key: Id) -> bool {
        key.is_resource() && self.0.partition_point(|&end| end <= key.sequence()) % 2 == 1
    }
}

/// Predicates whose live triples are to be counted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CountedPredicates {
    /// So many at most of those that users see, from this one on.
    From(Id, usize),
    /// These, in order.
    Among(Vec<Id>),
}

/// About how many stored triples match a pattern, and how many subjects and objects they have between them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Estimate {
    pub(crate) triples: f64,
    pub(crate) subjects: f64,
    pub(crate) objects: f64,
}

impl Estimate {
    /// Triples that differ in each end that is not given.
    pub(crate) fn distinct(triples: f64) -> Self {
        Self { triples, subjects: triples, objects: triples }
    }

    pub(crate) fn per_subject(self) -> f64 {
        self.triples / self.subjects.max(1.0)
    }

    pub(crate) fn per_object(self) -> f64 {
        self.triples / self.objects.max(1.0)
    }
}

/// A list of predicates has no more.
pub(crate) const PREDICATES_MAX: usize = 1 << 14;
