//! Keeps the blocks of a file in memory once they have been read again and again, for as long as there is room.
//!
//! Fresh memory costs as much as several reads from the page cache, so a block that is seldom read is not worth keeping.
//! Nothing is ever evicted: a cache is meant to end with its run.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

/// So many consecutive blocks are counted, read and kept together.
const EXTENT_BLOCKS: usize = 8;

/// The reads of so many extents are counted in one piece of memory.
const GROUP_EXTENTS: usize = 64;
const GROUP_BLOCKS: usize = GROUP_EXTENTS * EXTENT_BLOCKS;

/// An extent is kept once it has been read more often than four passes over its blocks would explain.
const UNCACHED_READS_MAX: u32 = 4 * EXTENT_BLOCKS as u32;

/// The memory that the caches of some segments share.
#[derive(Clone, Debug)]
pub struct CacheRoom(Arc<AtomicU64>);

impl CacheRoom {
    /// Room for so many `bytes` of blocks.
    pub fn new(bytes: u64) -> Self {
        Self(Arc::new(bytes.into()))
    }

    /// So many items, or none if there is no room for them.
    fn list<T: Default>(&self, count: usize) -> Box<[T]> {
        let count = if self.take((count * size_of::<T>()) as u64) { count } else { 0 };
        (0..count).map(|_| T::default()).collect()
    }

    fn take(&self, bytes: u64) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).is_ok()
    }
}

#[derive(Debug)]
pub(crate) struct Cache {
    room: CacheRoom,
    blocks: usize,
    /// Each is made when one of its blocks is first read, and is empty if there was no room for it.
    groups: OnceLock<Box<[Group]>>,
}

type Group = OnceLock<Box<[Extent]>>;

#[derive(Debug, Default)]
struct Extent {
    reads: AtomicU32,
    bytes: OnceLock<Vec<u8>>,
}

impl Cache {
    pub fn new(blocks: usize, room: CacheRoom) -> Self {
        Self { room, blocks, groups: OnceLock::new() }
    }

    /// There is none if there is no room to count its reads.
    #[inline]
    fn extent_of(&self, block: usize) -> Option<&Extent> {
        let groups = self.groups.get_or_init(|| self.room.list(self.blocks.div_ceil(GROUP_BLOCKS)));
        let extents = || self.room.list(self.blocks.div_ceil(EXTENT_BLOCKS).min(GROUP_EXTENTS));
        groups.get(block / GROUP_BLOCKS)?.get_or_init(extents).get(block % GROUP_BLOCKS / EXTENT_BLOCKS)
    }

    /// The first block of the extent that `block` is in, and the extent's bytes, if it is kept or is now worth keeping.
    #[inline]
    pub fn get(
        &self,
        block: usize,
        bytes_of: impl FnOnce(Range<usize>) -> u64,
        read: impl FnOnce(Range<usize>) -> Vec<u8>,
    ) -> Option<(usize, &[u8])> {
        let (Extent { reads, bytes }, first) = (self.extent_of(block)?, block - block % EXTENT_BLOCKS);
        let blocks = first..self.blocks.min(first + EXTENT_BLOCKS);
        let is_due =
            || reads.fetch_add(1, Relaxed) == UNCACHED_READS_MAX && self.room.take(bytes_of(blocks.clone()));
        (bytes.get().is_some() || is_due()).then(|| (first, &bytes.get_or_init(|| read(blocks))[..]))
    }
}
