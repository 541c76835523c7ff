//! The settings of one node.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tessera_catalog::{Catalog, FileId, Label};

/// What a node must say to take part.
#[derive(Clone)]
pub struct Config {
    /// A directory for this crate alone.
    pub dir: PathBuf,
    /// The [history](crate::history) file. It lies outside `dir`, so that it outlasts the loss of that, and has a copy inside.
    pub history: PathBuf,
    /// The advertised `HOST:PORT`.
    pub address: String,
    /// Where to look for the cluster.
    pub seeds: Vec<String>,
    /// The machine that the node is on.
    pub machine: String,
    /// The machine's zone, or empty.
    pub zone: String,
    /// How many reasoning threads it has.
    pub workers: u32,
    /// How much memory it has for the open records of batches, if that is limited.
    pub room_bytes: Option<u64>,
    /// After how long a silence a node's copies and vote are given to others.
    pub gone_after: Duration,
    /// Whether the node's disk has that very file. May block.
    pub holds: Arc<dyn Fn(Label) -> bool + Send + Sync>,
    /// Lists the chunks on the node's disk whose jobs are [of another history](Catalog::is_of_other_history) than a catalog's,
    /// or were [interrupted](Catalog::was_interrupted) although the chunks are marked as saved.
    /// Each with whether its trailer is sound, without which it may be another cluster's. May block.
    pub unknown_chunks: Arc<ListChunks>,
    /// Marks a chunk on the node's disk as saved, if it is there. The mark outlasts the loss of the history file. May block.
    pub mark_saved: Arc<dyn Fn(FileId) + Send + Sync>,
    /// Reads a file from the node's disk, or from any member of a catalog, up or not.
    pub read_file: Arc<ReadFile>,
}

type ReadFile = dyn Fn(Arc<Catalog>, Label) -> BoxFuture<'static, Option<Bytes>> + Send + Sync;
type ListChunks = dyn Fn(&Catalog) -> std::io::Result<Vec<(FileId, bool)>> + Send + Sync;
