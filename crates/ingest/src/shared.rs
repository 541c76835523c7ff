//! What all uploads to this node share, which bounds their memory and their threads.

use std::sync::Arc;

use tessera_node::{Error, Node};
use tessera_rdf::{Budget, Chunk};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::group::Groups;
use crate::spool::Spooled;
use crate::turns::Turns;

/// The uploads to this node.
pub struct Uploads {
    /// The node that they arrive at.
    pub node: Arc<Node>,
    pub(crate) filter: crate::filter::LastFilter,
    /// As last [counted](crate::erasures::keep_counting).
    pub(crate) older_erasures: tokio::sync::watch::Sender<Option<u64>>,
    pub(crate) known_sources: crate::sources::KnownSources,
    pub(crate) memory: Budget,
    pub(crate) staged: crate::release::Staged,
    pub(crate) find_graphs: crate::reach::FindGraphs,
    pub(crate) find_ages: crate::fold::FindAges,
    pub(crate) find_rows: crate::FindRows,
    pub(crate) last_searches: crate::later::LastSearches,
    pub(crate) identifying: parking_lot::Mutex<crate::sieve::Identifying>,
    pub(crate) ask_closures: crate::AskClosures,
    pub(crate) named_labels: crate::corrections::NamedLabels,
    pub(crate) turns: Turns,
    pub(crate) receiving: crate::load::Receiving,
    pub(crate) spooled: Spooled,
    /// Pieces between being cut and having their copies.
    pub(crate) pieces: Arc<Semaphore>,
    /// Pieces being parsed.
    pub(crate) cores: Arc<Semaphore>,
    pub(crate) groups: Groups,
    /// Copies that are sent because others are late.
    pub(crate) extra_copies: Semaphore,
}

impl Uploads {
    pub(crate) async fn with_chunk<T: Send + 'static>(
        &self,
        chunk: &tessera_catalog::Chunk,
        work: impl FnOnce(Chunk) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let bytes = self.node.read_chunk(*chunk).await.map_err(Error::unavailable)?;
        let done = spawn_blocking(move || Chunk::decode(&bytes).map(work)).await.map_err(Error::internal)?;
        done.map_err(Error::internal)
    }
}
