//! Reads that go to the batches themselves.

mod additions;
mod chunks;
mod content;
mod listing;
mod mentions;
mod origins;
mod undone;

pub(crate) use self::chunks::{batches_in, check_kept, chunks, holders_up, with_chunk};
pub use self::origins::Batches;
pub(crate) use self::origins::replay;
