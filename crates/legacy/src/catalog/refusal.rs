use super::*;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    NotCreated,
    AlreadyCreated,
    UnknownNode(NodeId),
    Removed,
    DiskInUse(NodeId),
    NodeLost(NodeId),
    NotDrained(NodeId),
    TooFewMachines { machines: usize, copies: usize },
    Closed(JobId),
    Superseded,
    Sealed,
    Guarded,
    Purging,
    Purged(String),
    NotErased(NodeId),
    Conflict(String),
    Changed(u64),
    UnknownBatch(String),
    VersionDropped(u64),
    VersionLost(u64),
    Restoring,
    NotEmpty,
    OtherRestore { backup: String, last_seen: u64 },
    LostHistory { lost: String, nodes: String },
    StillLost(String),
    HasBatches(String),
    NoRun,
    UnknownRun(u64),
    Published { run: u64, version: u64 },
    Busy,
    ShortOfCopies(FileId),
    PartitionShortOfCopies(u32),
    OmitsBatch(String),
    Outdated,
    Unfinished,
    Invalid(String),
    ClusterOfOne(String),
    NeededForQuorum(NodeId),
    RestoredUnderOtherRules(u64),
    ReplacedSince { lost: String, by: String },
    TurnIsOver,
    SharedNodes(String),
    RemovedSince { lost: String, by: String },
    TwoHistories(String),
}

/// Why a command was refused makes no difference to the state. [`Refusal`] is only for reading past the verdicts in a snapshot.
pub struct Refused;

pub fn require(condition: bool) -> Result<(), Refused> {
    if condition { Ok(()) } else { Err(Refused) }
}
