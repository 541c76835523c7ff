//! All that the engine knows of writes: a changeset is a list of chunks of additions and deletions, each with a stamp.
//!
//! Invariant: a graph holds a triple if that is its [`Standing`](tessera_rdf::Standing) after all the changes to it there that are loaded and not
//! forgotten. Changes are in the order of their stamps, and under one stamp in that of their chunks and rows. It makes no difference which changeset
//! brought them, so a chunk may be loaded beneath others that came earlier. What a stamp stands for is the caller's matter.

use serde::{Deserialize, Serialize};
use tessera_rdf::Band;

/// A chunk has fewer operations than fit in so many bits.
const OPERATION_BITS: u32 = 30;
/// A stamp is stored with its cause and its change.
const STAMP_BITS: u32 = 59;

/// What a closure takes in, or gives up, at one time.
///
/// Three kinds of row are stored only as the difference that they made: the clearing of a graph, its end, and a deletion from every graph. So if anything is
/// forgotten or loaded beneath such an end or deletion, its stamp must be forgotten too, and its chunks loaded again. The same holds for the next clearing of each graph
/// in each band, and for the first clearing by an edit after each release.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changeset {
    /// The stamps of the chunks to load, which rise. The closure must lack each of them, or forget it.
    pub stamps: Vec<StampedChunks>,
    /// The stamps whose changes the closure is to forget first, in order.
    pub forgotten: Vec<u64>,
    /// Whether only a *portion* of its chunks comes now. Those take a round that adds no triple, and whose header is that of a fixpoint.
    /// The next changeset must then be this one again with further chunks, also for an execution that starts from that round.
    pub is_partial: bool,
}

/// The chunks from one position in a changeset up to the next such entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampedChunks {
    /// The position of the first.
    pub first_chunk: u32,
    /// Their stamp, of at most 59 bits.
    pub stamp: u64,
    /// What their rows are.
    pub band: Band,
}

impl Changeset {
    /// All chunks have this stamp.
    pub fn with_one_stamp(stamp: u64) -> Self {
        Self { stamps: vec![StampedChunks { first_chunk: 0, stamp, band: Band::Edit }], ..Self::default() }
    }

    /// Stamps out of order would give a wrong closure, and no other sign.
    pub(crate) fn assert_in_order(&self) {
        let rise = self.stamps.is_sorted_by(|a, b| a.first_chunk <= b.first_chunk && a.stamp < b.stamp);
        let fit = self.stamps.last().is_none_or(|last| last.stamp >> STAMP_BITS == 0);
        assert!(rise && fit && self.forgotten.is_sorted(), "the stamps of a changeset are out of order");
    }

    /// The place in the changeset of the first operation of the chunk at `position`.
    pub(crate) fn start_of_chunk(position: u32) -> u64 {
        u64::from(position) << OPERATION_BITS
    }

    /// The chunks that have the operation at `place`.
    #[inline]
    pub(crate) fn chunks_at(&self, place: u64) -> StampedChunks {
        self.stamps[self.stamps.partition_point(|it| Self::start_of_chunk(it.first_chunk) <= place) - 1]
    }

    #[inline]
    pub(crate) fn forgets(&self, stamp: u64) -> bool {
        self.forgotten.binary_search(&stamp).is_ok()
    }
}
