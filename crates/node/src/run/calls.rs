//! What the members of an attempt and its coordinator say to each other. Every call may be repeated.
//!
//! A coordinator answers `None` about an attempt that it does not conduct. The member then asks again,
//! until the catalog tells it that the attempt is over.

use serde::{Deserialize, Serialize};
use tessera_catalog::{Change, FileId, JobId, NodeId};
use tessera_engine::{Figures, Header};
use tessera_peer::Call;

use crate::files::FileError;

/// One member has finished a round, and all that it made is fsynced on its partitions' homes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    pub attempt: JobId,
    pub member: NodeId,
    pub round: u32,
    /// The same from every member.
    pub state: RoundState,
    pub changes: Vec<Change>,
    /// The lines that the member's partitions add to the canonical form, at a fixpoint.
    pub lines: u64,
    pub costs: Costs,
}

/// What all workers must agree on after a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundState {
    pub header: Header,
    pub feeds_taken: u32,
}

/// What a round cost one member. Only reports and the choice of members depend on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    /// The counts of all its workers, and the times of its first. Workers are a little out of step, so
    /// the longest time of each round would add up to more than the run took.
    pub figures: Figures,
    /// For each of its workers, the time not spent waiting.
    pub busy_seconds: Vec<f64>,
    /// For each of its workers, how much it had to do.
    pub work: Vec<u64>,
    /// How long each home took to make the member's new segments durable.
    pub save_seconds: Vec<(NodeId, f64)>,
    /// How long that worker was held back before this round, until earlier ones were checkpointed.
    pub held_seconds: f64,
    /// How long it took to get from hearing of the attempt to its first round.
    pub start_seconds: f64,
    /// The size of its new segments.
    pub written_bytes: u64,
    /// The most memory that its reasoning process has had so far.
    pub peak_memory_bytes: u64,
}

impl Call for Saved {
    const NAME: &'static str = "run.saved";
    type Reply = Option<()>;
}

/// A member has come to a fixpoint and asks for its share of the next feed.
#[derive(Debug, Serialize, Deserialize)]
pub struct NextShare {
    pub attempt: JobId,
    pub member: NodeId,
    pub feed: u32,
}

/// The answer to [`NextShare`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Share {
    /// The chunks to load, which may be none.
    Chunks(Vec<FileId>),
    /// The attempt has had its last feed.
    Finished,
}

impl Call for NextShare {
    const NAME: &'static str = "run.next-share";
    type Reply = Option<Share>;
}

/// A member cannot go on.
#[derive(Debug, Serialize, Deserialize)]
pub struct Failed {
    pub attempt: JobId,
    pub member: NodeId,
    pub fault: Fault,
}

/// Why a member cannot go on. The message reads on from the member's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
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

impl Fault {
    /// Puts a failure to use the files of `holder` in these terms.
    pub fn of_files(holder: NodeId, error: &FileError) -> Self {
        match error {
            FileError::Missing(_) | FileError::Corrupt(_) => Self::Lacks(error.to_string()),
            FileError::Peer(_) => Self::Unreachable(holder),
            FileError::Full | FileError::Io(_) => Self::Disk(holder, error.to_string()),
        }
    }
}

impl Call for Failed {
    const NAME: &'static str = "run.failed";
    type Reply = Option<()>;
}

/// Asks whether a node can be reached.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ping;

impl Call for Ping {
    const NAME: &'static str = "run.ping";
    type Reply = ();
}

/// Asks the coordinator for the details of an attempt's report so far, as JSON.
#[derive(Debug, Serialize, Deserialize)]
pub struct Progress(pub JobId);

impl Call for Progress {
    const NAME: &'static str = "run.progress";
    type Reply = Option<String>;
}
