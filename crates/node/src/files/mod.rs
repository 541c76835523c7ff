//! Everything durable outside the catalog is an immutable, checksummed file: a chunk of a batch
//! or a segment. The catalog says which nodes should hold each; this module makes it so.
//!
//! Invariant: a file's [`Label`] is computed once, from the memory that made it. A copy is
//! checked against that label before it counts, and again whenever it is opened.

mod checked;
mod collect;
mod crowding;
mod damage;
mod erase;
mod error;
mod foreign;
mod headroom;
mod health;
mod in_use;
mod packs;
mod put_back;
mod release;
mod remnants;
mod repair;
mod saved;
mod scrub;
mod sectors;
mod store;
mod stored;
mod stray;
mod superseded;
mod tasks;
#[cfg(test)]
mod tests;
mod transfer;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{Catalog, FileId, Label};
use tessera_peer::{Network, Room};
use tokio::sync::watch;

pub use self::erase::Readers;
pub use self::error::FileError;
pub use self::packs::{chunk_in, part_of};
pub(crate) use self::store::FOLDERS;
pub use self::store::{FOLDERS_WITH_COPIES, FileStore};
pub use self::stored::{label_of, may_be_chunk};
pub use self::tasks::start;
pub use headroom::rebuild_bytes;

/// This node's files, and the way to other nodes' files.
#[derive(Clone)]
pub struct Files {
    /// The local ones.
    pub store: FileStore,
    network: Network,
    catalog: watch::Receiver<Arc<Catalog>>,
    /// Held by the collector from looking at the catalog until it has deleted what it found.
    collecting: Arc<tokio::sync::Mutex<()>>,
    /// In bytes, for the large parts that are being sent.
    sending: Room,
}

/// How many segments a node may keep open for reads to come. A large one may have a scratch file too, so they take up to half its
/// limit of open files. A node without a free descriptor could take no connection, and could not merge the segments either.
pub fn open_segments_max() -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current.map_or(usize::MAX, |files| files as usize / 4)
}

/// The pause between two listings of the disk is longer if there are very many files.
fn between_listings(pause: Duration, catalog: &Catalog) -> Duration {
    pause * (1 + catalog.files.recorded().len() / 30_000) as u32
}

impl Files {
    /// The files of this node, served to its peers from now on.
    /// Parts that arrive wait while `copies_bytes` of them are not on the disk. Those that are sent have as much.
    pub(crate) fn new(
        store: FileStore,
        network: Network,
        catalog: watch::Receiver<Arc<Catalog>>,
        copies_bytes: u64,
    ) -> Self {
        store.refuse_purged(catalog.clone());
        _ = store.backdate_check_of_newer_folder();
        let sending = Room::new(copies_bytes.max(stored::PART_BYTES_MAX));
        let files = Self { store, network, catalog, collecting: Arc::default(), sending };
        files.serve(copies_bytes);
        files.serve_parts();
        files.serve_remnants();
        files
    }

    /// Checks a whole local file, and returns its size. A corrupt or foreign one is discarded. Only this node's own
    /// catalog can call a file foreign; one that is not on record is held against its trailer. That is mostly a new chunk, which keeps its place in the page cache.
    pub fn verify_local(&self, id: FileId) -> impl Future<Output = Result<u64, FileError>> + use<> {
        let is_on_record = self.catalog.borrow().files.recorded().contains_key(&id);
        self.check_local(id, if is_on_record { FileStore::verify } else { FileStore::scrub })
    }

    /// The same with any `check`.
    fn check_local(
        &self,
        id: FileId,
        check: fn(&FileStore, Label) -> Result<(), FileError>,
    ) -> impl Future<Output = Result<u64, FileError>> + use<> {
        let on_record = self.catalog.borrow().label(id);
        self.on_disk(move |store| {
            let label = on_record.map_or_else(|| store.claimed_label(id), Ok)?;
            check(store, label).map(|()| label.bytes)
        })
    }

    /// Runs blocking work on the store without holding up other tasks.
    pub fn on_disk<T, W>(&self, work: W) -> impl Future<Output = Result<T, FileError>> + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce(&FileStore) -> Result<T, FileError> + Send + 'static,
    {
        let store = self.store.clone();
        let task = tokio::task::spawn_blocking(move || work(&store));
        async { task.await.map_err(io::Error::from)? }
    }
}
