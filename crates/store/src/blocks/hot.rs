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

/// An extent is kept once it has been read more often than twelve passes over its blocks would explain. A night with deletions
/// makes about ten.
const UNCACHED_READS_MAX: u8 = 12 * EXTENT_BLOCKS as u8;

/// In place of a number of reads: the extent was put in the cache, though it may have been evicted since.
const KEPT: u8 = u8::MAX;

#[derive(Debug, Default)]
pub(super) struct HotBlocks(OnceLock<Shelf<Group>>);

/// The group that a reader has used last, with its number.
pub(super) type LastGroup = Option<(usize, Arc<Group>)>;

#[derive(Debug)]
pub(super) struct Group {
    /// Of each extent, or else [`KEPT`].
    reads: [AtomicU8; GROUP_EXTENTS],
    extents: Shelf<Extent>,
}

/// Blocks that have passed their checks.
#[derive(Debug)]
pub(super) struct Extent {
    pub blocks: Range<usize>,
    /// Where the first starts in its list.
    pub offset: u64,
    pub bytes: Arc<Vec<u8>>,
}

impl HotBlocks {
    /// The extent that has this `block` of all the list's `blocks`, if it is kept or is now worth keeping.
    #[inline]
    pub fn get(
        &self,
        (block, blocks): (usize, usize),
        last: &mut LastGroup,
        read: impl FnOnce(Range<usize>, &mut Vec<u8>) -> u64,
    ) -> Option<Arc<Extent>> {
        let (number, place) = (block / GROUP_BLOCKS, block % GROUP_BLOCKS / EXTENT_BLOCKS);
        last.take_if(|(other, _)| *other != number);
        let (_, group) = &*last.get_or_insert_with(|| {
            let groups = self.0.get_or_init(|| Shelf::new(blocks.div_ceil(GROUP_BLOCKS)));
            (number, groups.get_or_read(number, unread))
        });
        let keep = || {
            let first = block - block % EXTENT_BLOCKS;
            let blocks = first..blocks.min(first + EXTENT_BLOCKS);
            let mut bytes = Vec::new();
            let offset = read(blocks.clone(), &mut bytes);
            (bytes.len(), Extent { blocks, offset, bytes: bytes.into() })
        };
        let reads = group.reads[place].load(Relaxed);
        let extent = match reads {
            ..UNCACHED_READS_MAX => None,
            KEPT => group.extents.get(place),
            _ => Some(group.extents.get_or_read(place, keep)),
        };
        group.reads[place].store(if extent.is_some() { KEPT } else { reads.wrapping_add(1) }, Relaxed);
        extent
    }
}

fn unread() -> (usize, Group) {
    let extents = Shelf::new(GROUP_EXTENTS);
    (extents.bytes(), Group { reads: [const { AtomicU8::new(0) }; GROUP_EXTENTS], extents })
}
