//! What does not fit in memory: [`Scratch`] files, [sorted lists](SortedList) in them, and a [`Sorter`] of any number of records.
//! A [`HashSorter`] is quicker for records that begin with a hash.
//!
//! The files have no names, so they are gone once they are dropped or the process has died, and no purge has to find them. They are never
//! synced. Every call blocks, is [watched](tessera_disk::watched) for a disk that hangs, and checks what it reads.

mod hash_sorter;
mod list;
mod merge;
mod scratch;
mod sorter;

pub use self::hash_sorter::{HashSorter, HashedRecord};
pub use self::list::{ListWriter, SortedList};
pub use self::merge::Merge;
pub use self::scratch::{Extent, Scratch, nameless_file, scratch_bytes};
pub use self::sorter::Sorter;

/// What can be sorted: plain bytes of one size, such as `u64` or `[u64; 2]`.
pub trait Record: bytemuck::Pod + Ord {}

impl<T: bytemuck::Pod + Ord> Record for T {}
