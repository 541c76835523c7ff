//! What a node's tasks watch of its history file.

use std::collections::BTreeSet;

use tessera_catalog::JobId;

use super::Confirmed;
use super::file::HistoryFile;
use crate::Error;
use crate::recovery::{Epoch, Rank};
use crate::replica::Position;

/// How far this node's history file has come.
#[derive(Clone, Default)]
pub struct Progress {
    /// The group with whose catalog it has been compared, all that was lacking being on record there.
    pub compared_with: Option<Epoch>,
    /// The jobs of the batches that it has had and a catalog lacked, or had in other chunks.
    pub compared_jobs: BTreeSet<JobId>,
    /// The latest entry that it shows to have been committed.
    pub committed: Option<Rank>,
    /// The cluster whose batches it had when the node started. A disk that has lost its identity joins no other.
    pub had_batches_of: Option<u64>,
    pub durable: Position,
    pub confirmed: Confirmed,
    /// Why it cannot be written just now.
    pub failure: Option<Error>,
}

impl Progress {
    pub fn of(file: &HistoryFile) -> Self {
        Self { committed: file.at, had_batches_of: file.cluster_of_batches(), ..Self::default() }
    }
}
