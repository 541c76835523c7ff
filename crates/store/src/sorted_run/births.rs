//! When each live triple entered the closure: its *birth*, which is the generation of the segment that brought it.
//!
//! A deletion spares a triple that still follows from older ones. So merging segments must not lose the births, and
//! the blocks of a merged run end with them. An asserted triple needs none, since it holds whatever else does.

use super::{SortedRun, block::Block};
use crate::{Entry, Flags, blocks::ReadAhead};

/// The birth of an entry that needs none: it is asserted or retired, or amends a triple that was born earlier.
pub(crate) const NONE: u32 = 0;

#[inline]
pub(crate) fn needs_birth(entry: Entry) -> bool {
    entry.is_live() && !entry.flags().has(Flags::ASSERTED)
}

#[inline]
pub(crate) fn unmerged_birth(entry: Entry, generation: u64) -> u32 {
    let is_new = needs_birth(entry) && !entry.flags().has(Flags::AMENDS);
    if is_new { generation.try_into().unwrap_or(u32::MAX) } else { NONE }
}

impl SortedRun {
    /// Hands over the entries a block at a time, with the births that they were written with.
    pub fn for_each_block_with_births(&self, mut take: impl FnMut(&[Entry], &[u64])) {
        let (mut block, mut ahead) = (Block::default(), ReadAhead::default());
        let (mut entries, mut births) = (Vec::new(), Vec::new());
        for index in 0..self.firsts.len() {
            block.open(self, index, &mut ahead);
            entries.clear();
            block.unpack_into(0, &mut entries);
            block.unpack_births(&mut births);
            take(&entries, &births);
        }
    }
}
