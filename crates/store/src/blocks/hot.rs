//! Puts the blocks of a file in the [cache](crate::cache) once they have been read again and again.
//!
//! Fresh memory costs as much as several reads from the page cache, so a block that is seldom read is not worth keeping.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
};

use crate::cache::Shelf;

/// So many consecutive blocks are counted, read and kept together.
const EXTENT_BLOCKS: usize = 8;

/// The reads of so many extents are counted in one piece of memory.
const GROUP_EXTENTS: usize = 64;
const GROUP_BLOCKS: usize = GROUP_EXTENTS * EXTENT_BLOCKS;

/// An extent is kept once it has been read more often than four passes over its blocks would explain.
const UNCACHED_READS_MAX: u8 = 4 * EXTENT_BLOCKS as u8;

#[derive(Debug, Default)]
pub(super) struct HotBlocks(OnceLock<Shelf<Group>>);

struct Group {
    reads: [AtomicU8; GROUP_EXTENTS],
    extents: Shelf<Extent>,
}

/// Blocks that have passed their checks.
#[derive(Debug)]
pub(super) struct Extent {
    pub blocks: Range<usize>,
    /// Where the first starts in its list.
    pub offset: u64,
    pub bytes: Vec<u8>,
}

impl HotBlocks {
    /// The extent that has this `block` of all the list's `blocks`, if it is kept or is now worth keeping.
    #[inline]
    pub fn get(
        &self,
        block: usize,
        blocks: usize,
        read: impl FnOnce(Range<usize>, &mut Vec<u8>) -> u64,
    ) -> Option<Arc<Extent>> {
        let groups = self.0.get_or_init(|| Shelf::new(blocks.div_ceil(GROUP_BLOCKS)));
        let (group, place) =
            (groups.get_or_read(block / GROUP_BLOCKS, unread), block % GROUP_BLOCKS / EXTENT_BLOCKS);
        let keep = || {
            group.reads[place].store(0, Relaxed);
            let first = block - block % EXTENT_BLOCKS;
            let blocks = first..blocks.min(first + EXTENT_BLOCKS);
            let mut bytes = Vec::new();
            let offset = read(blocks.clone(), &mut bytes);
            (bytes.len(), Extent { blocks, offset, bytes })
        };
        let is_due = || group.reads[place].fetch_add(1, Relaxed) >= UNCACHED_READS_MAX;
        group.extents.get(place).or_else(|| is_due().then(|| group.extents.get_or_read(place, keep)))
    }
}

fn unread() -> (usize, Group) {
    let extents = Shelf::new(GROUP_EXTENTS);
    (extents.bytes(), Group { reads: [const { AtomicU8::new(0) }; GROUP_EXTENTS], extents })
}
