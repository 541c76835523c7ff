//! The catalog, replicated. Every node holds a [`Consensus`], through which it proposes commands and reads.
//!
//! Up to five nodes have a *seat*: a voter of one openraft group. Its leader pushes a heartbeat to every
//! node, voter or not. What has been committed goes with it to a few, and reaches the rest through `relay`. A node's
//! own copy of the catalog lives in memory only, so after a restart it knows nothing until the leader has told it.
//!
//! Raft is safe only if a voter never forgets, and any restart may be a rollback of the disk. So **a seat
//! lasts no longer than its process**. A node that restarts is given a new seat, as a learner under a new
//! id. When too few seats are left for that, [`recovery`] founds a new group from the old seats' logs.
//! In case those are lost or too old, every node also keeps a [`history`] file.

mod calls;
mod checked;
mod handle;
pub mod history;
mod identity;
mod jobs;
mod leader;
mod member;
mod read;
mod record_file;
pub mod recovery;
mod relay;
mod replica;
mod scrub;
mod seat;
mod slow;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, FileId, Label, Refusal};

pub use handle::{Consensus, Status};
pub use jobs::OpenJob;
pub use scrub::{Damage, ScrubReport};

/// What a node must say to take part.
#[derive(Clone)]
pub struct Config {
    /// A directory for this crate alone.
    pub dir: PathBuf,
    /// The [`history`] file. It lies outside `dir`, so that it outlasts the loss of that, and has a copy inside.
    pub history: PathBuf,
    /// The advertised `HOST:PORT`.
    pub address: String,
    /// Where to look for the cluster.
    pub seeds: Vec<String>,
    /// The machine that the node is on.
    pub machine: String,
    /// How many reasoning threads it has.
    pub workers: u32,
    /// After how long a silence a node's copies and seat are given to others.
    pub gone_after: Duration,
    /// How long recovery waits for the last voters, once it could do without them.
    pub wait_for_voters: Duration,
    /// Whether the node's disk has that very file. May block.
    pub holds: Arc<dyn Fn(Label) -> bool + Send + Sync>,
    /// Lists the chunks on the node's disk whose jobs a catalog [never opened](Catalog::never_opened). May block.
    pub unknown_chunks: Arc<ListChunks>,
}

type ListChunks = dyn Fn(&Catalog) -> std::io::Result<Vec<FileId>> + Send + Sync;

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The catalog said no, and nothing was changed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No answer was to be had. A command may have been applied, or may yet be.
    #[error("the catalog is unavailable: {0}")]
    Unavailable(String),
    /// A node could not use its disk.
    #[error("cannot store the catalog: {0}")]
    Storage(String),
}

impl Error {
    /// Whether the same request may succeed later.
    pub fn retry_may_help(&self) -> bool {
        !matches!(self, Self::Refused(refusal) if !refusal.retry_may_help())
    }

    fn unavailable(why: impl ToString) -> Self {
        Self::Unavailable(why.to_string())
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

/// From the operating system, so that it differs between two starts from the same disk.
fn random() -> u64 {
    getrandom::u64().expect("the operating system has random numbers")
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> std::io::Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}
