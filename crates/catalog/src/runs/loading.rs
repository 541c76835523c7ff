//! A large changeset is loaded in *portions*, each of which ends in a checkpoint.
//!
//! Invariant: while a run's checkpoint has only part of a changeset, each attempt begins with that same changeset, and is given the
//! chunks that the checkpoint lacks. The closure counts the changeset's batches only once it has them whole.

use serde::{Deserialize, Serialize};

use crate::{Changeset, Chunk};

/// With more, the terms of each would be looked for in too many dictionaries.
const PORTIONS_MAX: u64 = 8;

/// Failures make no portion smaller than this.
const SLICE_TRIPLES_MIN: u64 = 100_000;

/// How a changeset is cut.
#[derive(Clone, Copy)]
pub(crate) struct Portions {
    /// Portions are about equal, and have about so many triples or more.
    pub triples_min: u64,
    /// Whether the first is cut in two, so that it shows whether the members' speeds last.
    pub halves_the_first: bool,
    /// There are so many times more, since attempts have ended without saving one.
    pub slices: u64,
}

/// The changeset that a run's checkpoint has in part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loading {
    /// All of it.
    pub changeset: Changeset,
    /// How much of it the checkpoint has.
    pub loaded: Loaded,
}

/// The first chunks of a changeset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loaded {
    /// How many.
    pub chunks: u32,
    /// Their triples.
    pub triples: u64,
    /// Those of all its chunks.
    pub all_triples: u64,
    /// A hash of the list of all its chunks. A batch that is refilled may be cut in other places, and the count then means nothing.
    pub chunks_hash: u64,
}

impl Loaded {
    /// None of these `chunks`.
    pub(crate) fn none_of(chunks: &[&Chunk]) -> Self {
        let listed = chunks.iter().flat_map(|chunk| [chunk.file.job.0, chunk.file.number, chunk.triples]);
        let chunks_hash = xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(listed.flat_map(u64::to_le_bytes)));
        Self {
            chunks: 0,
            triples: 0,
            all_triples: chunks.iter().map(|chunk| chunk.triples).sum(),
            chunks_hash,
        }
    }

    /// With one more portion, unless that is the last.
    pub(crate) fn and_a_portion(mut self, chunks: &[&Chunk], portions: Portions) -> Option<Self> {
        let count = (self.all_triples / portions.triples_min.max(1)).clamp(1, PORTIONS_MAX);
        let least = portions.triples_min.clamp(1, SLICE_TRIPLES_MIN);
        let count = (count * portions.slices).min(self.all_triples / least);
        let half = (portions.halves_the_first && count > 1).then(|| self.all_triples / count / 2);
        let mut ends = half.into_iter().chain((1..count).map(|it| self.all_triples * it / count));
        let end = ends.find(|&end| end > self.triples)?;
        while self.triples < end {
            self.triples += chunks[self.chunks as usize].triples;
            self.chunks += 1;
        }
        (self.triples < self.all_triples).then_some(self)
    }
}
