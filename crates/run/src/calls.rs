//! What the members of an attempt and its coordinator say to each other. Every call may be repeated.
//!
//! A coordinator answers `None` about an attempt that it does not track. The member then asks again,
//! until the catalog tells it that the attempt is over.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
};

use serde::{Deserialize, Serialize};
use tessera_catalog::{JobId, NodeId, Patch};
use tessera_engine::Statistics;
use tessera_node::{Node, files::FileError};
use tessera_peer::Call;
use tessera_store::Id;

pub use tessera_catalog::coordinator::{DiskUse, Fault, Saved, Share};

/// How many pairs of a rule and a predicate are named when a run is about to fill the disks.
const CAUSES_MAX: usize = 3;

/// The members of a group have saved a round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedRound {
    pub attempt: JobId,
    /// Only the coordinator of this term takes it.
    pub term: u64,
    /// The report of a round that was passed over comes with the next.
    pub reports: Vec<(Saved, Costs)>,
}

/// A member has saved a round, and tells its group's gatherer. The reply is `None` if that takes no part in the attempt just now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gather {
    pub attempt: JobId,
    pub reports: Vec<(Saved, Costs)>,
}

impl Call for Gather {
    const NAME: &'static str = "run.gather";
    type Reply = Option<()>;
}

/// What all workers must agree on after a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundState {
    pub is_passed_over: bool,
    pub header: Patch,
    pub fixpoint: bool,
    pub changesets_taken: u32,
}

/// What a round cost one member. Only reports and the choice of members depend on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    /// The counts of all its workers, and the times of its first. Workers are a little out of step, so
    /// the longest time of each round would add up to more than the run took.
    pub statistics: Statistics,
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

impl Costs {
    /// Takes in all that the member's earlier rounds cost, except the counts that their checkpoints have recorded.
    pub fn add_earlier(&mut self, earlier: Self) {
        self.statistics.phases.add(earlier.statistics.phases);
        self.busy_seconds.iter_mut().zip(earlier.busy_seconds).for_each(|(sum, more)| *sum += more);
        self.work.iter_mut().zip(earlier.work).for_each(|(sum, more)| *sum += more);
        for (home, seconds) in earlier.save_seconds {
            match self.save_seconds.iter_mut().find(|(known, _)| *known == home) {
                Some((_, sum)) => *sum += seconds,
                None => self.save_seconds.push((home, seconds)),
            }
        }
        self.held_seconds += earlier.held_seconds;
        self.written_bytes += earlier.written_bytes;
    }
}

impl Call for SavedRound {
    const NAME: &'static str = "run.saved";
    type Reply = Option<()>;
}

/// A member has come to a fixpoint or loaded a portion, and asks for its share of the next.
#[derive(Debug, Serialize, Deserialize)]
pub struct NextShare {
    pub attempt: JobId,
    pub member: NodeId,
    pub portion: tessera_catalog::coordinator::Portion,
}

impl Call for NextShare {
    const NAME: &'static str = "run.next-share";
    type Reply = Option<Share>;
}

/// A member cannot go on.
#[derive(Debug, Serialize, Deserialize)]
pub struct Failed {
    pub attempt: JobId,
    /// Only the coordinator of this term takes it.
    pub term: u64,
    pub member: NodeId,
    pub fault: Fault,
}

/// Puts a failure to use the files of `holder` in the coordinator's terms.
pub fn fault_of_files(holder: NodeId, error: &FileError) -> Fault {
    match error {
        FileError::Missing(_) | FileError::Corrupt(_) => Fault::Lacks(error.to_string()),
        FileError::Peer(_) => Fault::Unreachable(holder),
        FileError::Full | FileError::PurgeDue => Fault::Full(holder),
        FileError::Io(_) => Fault::Disk(holder, error.to_string()),
    }
}

impl Call for Failed {
    const NAME: &'static str = "run.failed";
    type Reply = Option<()>;
}

/// How much a member's part of an attempt has grown so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Growth {
    pub attempt: JobId,
    pub member: NodeId,
    pub disk: DiskUse,
    pub derived: Derived,
    pub names: Names,
}

/// The texts of predicates that may be growing before they are in a checkpoint.
pub type Names = BTreeMap<Id, String>;

/// A report cuts a longer predicate short.
pub const NAME_CHARS_MAX: usize = 300;

/// Pairs of a rule and a predicate, with about how many triples each has derived, the most first.
pub type Derived = Vec<((usize, Id), u64)>;

impl Call for Growth {
    const NAME: &'static str = "run.growth";
    type Reply = Option<()>;
}

/// Asks a holder of a term's partition for its text, if the run's checkpoint has the term.
#[derive(Debug, Serialize, Deserialize)]
pub struct TermText(pub JobId, pub Id);

impl Call for TermText {
    const NAME: &'static str = "run.term-text";
    type Reply = Option<String>;
}

/// Asks whether a node can be reached, with a request of so many bytes more.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Ping(pub Vec<u8>);

impl Call for Ping {
    const NAME: &'static str = "run.ping";
    type Reply = ();

    fn lane(&self) -> tessera_peer::Lane {
        tessera_peer::Lane::Urgent
    }
}

/// Asks the coordinator for the details of an attempt's report so far, as JSON.
#[derive(Debug, Serialize, Deserialize)]
pub struct Progress(pub JobId);

impl Call for Progress {
    const NAME: &'static str = "run.progress";
    type Reply = Option<String>;
}

/// Waits until this node's copy of the catalog shows that the attempt is over.
pub(crate) async fn attempt_ended(node: &Node, attempt: JobId) {
    _ = node.consensus.watch().wait_for(|catalog| catalog.is_closed(attempt)).await;
}

pub(crate) fn most_derived(counts: &HashMap<(usize, Id), u64>) -> Derived {
    let mut counts = Vec::from_iter(counts.iter().map(|(cause, triples)| (*cause, *triples)));
    counts.sort_unstable_by_key(|&(cause, triples)| (Reverse(triples), cause));
    counts.truncate(CAUSES_MAX);
    counts
}
