//! What passes between the members of an attempt and its coordinator.

use serde::{Deserialize, Serialize};

use crate::{Change, FileId, NodeId, Patch};

/// One member has finished a round, and all that it made is fsynced on its partitions' homes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    /// The member.
    pub member: NodeId,
    /// The round.
    pub round: u32,
    /// How many of the attempt's feeds it includes.
    pub feeds_taken: u32,
    /// Whether nothing is left to derive from those feeds.
    pub fixpoint: bool,
    /// What the engine needs beside the segments.
    pub header: Patch,
    /// Those of the member's partitions that changed.
    pub changes: Vec<Change>,
    /// The lines that the member's partitions add to the canonical form, at a fixpoint.
    pub lines: u64,
}

impl Saved {
    pub(super) fn agrees_with(&self, other: &Self) -> bool {
        (self.feeds_taken, self.fixpoint, &self.header) == (other.feeds_taken, other.fixpoint, &other.header)
    }
}

/// What a member gets of a feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Share {
    /// The chunks to load, which may be none.
    Chunks(Vec<FileId>),
    /// The attempt has had its last feed.
    Finished,
}

/// Why a member cannot go on. The message reads on from the member's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Fault {
    #[error("cannot reach node {0}")]
    Unreachable(NodeId),
    #[error("cannot use the disk of node {0}: {1}")]
    Disk(NodeId, String),
    #[error("lacks a file: {0}")]
    Lacks(String),
    #[error("lost its reasoning process: {0}")]
    Crashed(String),
    /// Nobody is known to be at fault. Mostly this is how a member learns that another has failed.
    #[error("stopped: {0}")]
    Stopped(String),
}
