//! Backups as they lie in a folder or a bucket. `tessera backup` and `tessera salvage` each add one to such an [`Archive`].
//! The [`Archiver`] has a cluster's own nodes add one whenever something has changed.

mod archiver;
mod bucket;
mod calls;
mod manifest;
mod prune;
mod store;
mod versions;

pub use archiver::Archiver;
pub use bucket::open_bucket;
pub use manifest::{Chunks, Manifest, Place, StoredChunk};
pub use store::Archive;
