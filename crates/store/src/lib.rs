//! Ids, immutable segments, and look-ups in a partition. Knows nothing of rules or of other machines.
//!
//! A closure is a [`Layout`] and some [`Partition`]s. A partition is a stack of [`Segment`]s, in which a
//! newer [`Entry`] for a triple overrides an older one. Each triple has two entries, one in each [`Order`].
//! An asserted triple also has a [`Quad`] for each graph that holds it.
//!
//! Every block is checked each time it is read from a file. A bad one unwinds, as a panic does, to the nearest
//! [`guarded`], which returns the error. So look-ups return plain values and nobody can forget to check.

mod births;
mod blocks;
mod cache;
mod cleaning;
mod columns;
mod contents;
mod derived;
mod dictionary;
mod entry;
mod error;
mod format_9;
mod frames;
mod header;
mod id;
mod layout;
mod partition;
mod quads;
mod reader;
mod sampling;
mod scratch;
mod segment;
mod sorted_lists;
mod sorted_run;
mod stems;
mod symbols;
mod table;
mod term_list;
mod tuples;

pub use births::{Births, Born};
pub use blocks::Blocks;
pub use cache::{cached_bytes, set_cache_room};
pub use cleaning::{HOLE, Usage};
pub use derived::Derived;
pub use dictionary::Dictionary;
pub use entry::{Entry, Flags, Order, Span};
pub use error::{Error, PartitionFull, guarded};
pub use header::{Header, UpperPhase, UpperPosition, UpperProgress};
pub use id::{Id, PARTITIONS_MAX, TERMS_MAX};
pub use layout::Layout;
pub use partition::{Partition, segments_to_merge};
pub use quads::{Cause, Change, Endings, Quad, QuadReader, QuadRun, QuadWriter, Stamp};
pub use reader::{PredicatesByKey, Reader};
pub use scratch::SharedScratch;
pub use segment::Segment;
pub use sorted_run::{SortedRun, SortedRunWriter, gallop};
pub use table::{Table, TableItem, limit_tables, scratch_directory, with_own_scratch};
pub use term_list::{DistinctTerms, TermList};
pub use tuples::{Strip, StripLists, TupleLists, Tuples, WORD_BITS, sort_words};
