//! The asserted triples of single blocks, which [quads borrow](crate::quads).

use super::{SortedRun, block::Block};
use crate::{Entry, Flags, blocks::ReadAhead};

impl SortedRun {
    /// Replaces `triples` with the bare entries of the block at `index` that are [`Flags::ASSERTED`].
    pub(crate) fn asserted_in(&self, index: usize, ahead: &mut ReadAhead, triples: &mut Vec<Entry>) {
        triples.clear();
        if index >= self.blocks.len()
            || !self.headers.at(&mut Default::default(), index).possible_flags.has(Flags::ASSERTED)
        {
            return;
        }
        let mut block = Block::default();
        block.open(self, index, ahead);
        block.unpack_into(0, triples);
        // Free of branches, which could not be predicted.
        let mut kept = 0;
        for position in 0..triples.len() {
            let entry = triples[position];
            triples[kept] = entry.bare();
            kept += usize::from(entry.flags().has(Flags::ASSERTED));
        }
        triples.truncate(kept);
    }
}
