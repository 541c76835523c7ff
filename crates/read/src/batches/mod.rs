//! Reads that go to the batches themselves.

mod additions;
mod chunks;
mod content;
mod entries;
mod holdings;
mod importers;
mod in_chunks;
mod in_head;
mod keys;
mod kinds;
mod listing;
mod losses;
mod mentions;
mod origins;
mod records;
mod senders;
mod spellings;
mod undone;
mod withdrawals;

pub(crate) use self::chunks::{
    ChunkNumber, check_kept, check_whole, chunks, find_chunk, holders_up, part_of, with_chunk,
};
pub use self::holdings::Prospect;
pub(crate) use self::keys::KeySearch;
pub use self::listing::Ranking;
pub use self::mentions::Sought;
pub use self::origins::Batches;
pub(crate) use self::origins::replay;
pub(crate) use self::senders::Senders;
