//! What the leader of a comparison says to each node on a channel of its own, and what the nodes send each other.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Chunk, FileId, NewChunk, NodeId};
use tessera_difference::{Age, Message, Plan, Tally, Watch};
use tessera_peer::Call;

use super::Name;
use super::dealing::KnownScopes;
use super::keeping::Offer;
use super::staged::Sent;
use crate::distinct::Distinct;
use crate::sieve::{Found, Pass};

pub(super) const CHANNEL: &str = "release.compare";
/// A node says that it is busy this often, and has failed once it has been silent for that long.
pub(super) const BUSY_EVERY: Duration = Duration::from_secs(2);
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(60);

/// Is answered with a [`Summary`], once no other comparison of the release is under way there.
#[derive(Serialize, Deserialize)]
pub(super) struct Open {
    pub comparison: u64,
    pub leader: NodeId,
    pub plan: Plan,
    /// All that take part, and the position of this one.
    pub nodes: Vec<NodeId>,
    pub number: u32,
    pub name: Name,
    pub files: Vec<String>,
    /// About how many rows of both sides each node has.
    pub rows: u64,
    /// It numbers its chunks on from this.
    pub first_chunk: FileId,
}

/// Of the files that one node has.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub sent: Sent,
    pub distinct: Distinct,
    pub imports: BTreeSet<String>,
    pub found: Found,
    pub scopes: KnownScopes,
    pub offers: Vec<Offer>,
    /// At which it has last staged.
    pub speed: Option<f64>,
}

/// A chunk of the head.
pub(crate) type Stored = (Chunk, Age);

/// Some chunks for one thread to read.
#[derive(Serialize, Deserialize)]
pub(super) struct Task {
    pub chunks: Vec<Stored>,
    /// Whether they are whole parts. Otherwise those with blank nodes are left for theirs.
    pub is_part: bool,
    /// The node has offered the sums of the first so many, under this id. The others are of later batches.
    pub kept: Option<(u64, usize)>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    /// One pass of the sieve over its files. Is answered with what that has found.
    Sift(std::sync::Arc<Pass>),
    /// Reads its files, and then [tasks](Task) for as long as it gets any. From now on it sets the watched structures aside.
    /// Is answered with the chunks that it has left for their parts, and with whether any that it has read has blank nodes.
    /// It has each node's [shares](super::dealing::shares) of the hashes.
    Read(std::sync::Arc<Watch>, Vec<u8>),
    /// The flag says whether `Narrow` follows.
    Pair(bool),
    Narrow,
    /// The flag says whether it is to keep a copy of the chunks of its files.
    Pick(bool),
    /// Is answered with [`Written`].
    Finish,
    /// The same for a release without a head, in the place of all steps from `Read` on.
    WriteAll(bool),
    /// The release has been saved.
    DropRows,
    /// The comparison has failed its check, perhaps for sums that were kept. It is answered.
    DropSums,
}

impl Step {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Sift(..) => "sift",
            Self::Read(..) => "read",
            Self::Pair(_) => "pair",
            Self::Narrow => "narrow",
            Self::Pick(_) => "pick",
            Self::Finish => "finish",
            Self::WriteAll(_) => "write all",
            Self::DropRows => "drop rows",
            Self::DropSums => "drop sums",
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Written {
    pub tally: Tally,
    /// Those that add, and those that delete.
    pub chunks: [Vec<NewChunk>; 2],
    /// The same for the watched structures, about which the leader decides.
    pub aside: [Vec<NewChunk>; 2],
    /// See [`Watch::cut_among`].
    pub cut: BTreeSet<u64>,
}

/// The bytes of one step on one node, for the log.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Effort {
    /// Of the head's chunks, and of those among them that other nodes hold.
    pub read: u64,
    pub fetched: u64,
    /// Of entries for other nodes.
    pub sent: u64,
    /// Of new chunks.
    pub written: u64,
    /// The rows of the head whose sums had been kept, and the chunks that others have picked from for it.
    pub kept: u64,
    pub helped: u64,
    /// Whether another node was up, and could not be reached.
    pub is_cut: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Answer<T> {
    Busy,
    /// The leader replies with the next [`Task`], if there is one.
    WantsTask,
    Done(T, Effort),
    Failed(String, Fault),
}

/// What a step has failed for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Fault {
    Release,
    /// Another node is up, and has not answered.
    Link,
    Other,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Entries {
    pub comparison: u64,
    /// The number of the node that sends them, and its own number for them. They count once, however often they come.
    pub id: (u32, u64),
    pub message: Message,
    pub bytes: Bytes,
}

impl Call for Entries {
    const NAME: &'static str = "release.entries";
    type Reply = Result<(), String>;

    fn lane(&self) -> tessera_peer::Lane {
        tessera_peer::Lane::Bulk
    }
}
