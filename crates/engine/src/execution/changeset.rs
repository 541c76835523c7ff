//! Which batch each chunk of a changeset belongs to.

use serde::{Deserialize, Serialize};

/// A chunk has fewer operations than fit in so many bits.
const OPERATION_BITS: u32 = 30;

/// The batches that a closure takes in, or gives up, at one time. They go by their sequence numbers.
///
/// To withdraw a batch, forget it. Of a batch that clears a graph, a closure keeps only how it differs from what came before.
/// So if it is the next after the withdrawn one to clear that graph, it must be forgotten too, and loaded again.
/// So must every later batch that deletes from every graph, since the withdrawal may bring a triple back to one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changeset {
    /// The batches to load, in order: the position of the first chunk of each, and its number.
    pub batches: Vec<(u32, u64)>,
    /// The batches whose changes the closure is to forget first, in order.
    pub forgotten: Vec<u64>,
    /// Whether only a *portion* of its chunks comes now. Those take a round that adds no triple, and whose header is that of a fixpoint.
    /// The next changeset must then be this one again with further chunks, also for an execution that starts from that round.
    pub is_partial: bool,
}

impl Changeset {
    /// All chunks are of the batch with this number.
    pub fn of_one_batch(sequence: u64) -> Self {
        Self { batches: vec![(0, sequence)], ..Self::default() }
    }

    /// The place in the changeset of the first operation of the chunk at `position`.
    pub(crate) fn start_of_chunk(position: u32) -> u64 {
        u64::from(position) << OPERATION_BITS
    }

    /// The batch that has the operation at `place`.
    #[inline]
    pub(crate) fn sequence_at(&self, place: u64) -> u64 {
        self.batches[self.batches.partition_point(|&(first, _)| Self::start_of_chunk(first) <= place) - 1].1
    }

    #[inline]
    pub(crate) fn forgets(&self, sequence: u64) -> bool {
        self.forgotten.binary_search(&sequence).is_ok()
    }
}
