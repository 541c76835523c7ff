//! What a member and its reasoning process say to each other, over the [socket](tessera_sandbox::wire) that is that process's stdin.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Change, FileId, JobId, Label, NodeId, Rules, Slot};
use tessera_engine::{Header, Statistics};
use tessera_node::Config;

use crate::calls::{Derived, Fault, Names, RoundState};

/// So many rounds may lack a checkpoint, and are saved side by side.
pub const UNSAVED_ROUNDS_MAX: u32 = 3;

/// All that the process knows of the attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttemptSpec {
    pub config: Config,
    /// What the node can spare for it.
    pub memory_bytes: u64,
    /// Other clusters number their attempts alike.
    pub cluster: u32,
    pub slot: Slot,
    pub attempt: JobId,
    /// Each member and its advertised address, in the order of their processes.
    pub members: Vec<(NodeId, String)>,
    /// Only for a process that has no links yet.
    pub endpoints: Endpoints,
    /// The position of this process in `members`.
    pub process: usize,
    pub rules: Rules,
    /// The graphs whose rows it loads, unless it is all.
    pub graphs: Option<tessera_api::GraphPatterns>,
    /// As in the engine's [`EarlierRules`](tessera_engine::EarlierRules).
    pub earlier_rules: Option<(Rules, u64)>,
    #[serde(with = "crate::header")]
    pub start: Header,
    pub first_round: u32,
    /// Whether the run computes its closure anew, in this attempt or since an earlier one.
    pub is_rebuild: bool,
    /// The room that a rebuild would need on each disk.
    pub rebuild_bytes: u64,
    /// Whether it begins a run that has only a few triples to load.
    pub is_small: bool,
    /// Whether it starts from the version that the process's last attempt has published.
    pub is_sequel: bool,
    /// How many workers each process has.
    pub workers: usize,
    /// The worker that owns each partition.
    pub owners: Vec<usize>,
    /// The segments that each partition starts with; none are listed for those of other processes.
    pub segments: Vec<Vec<Label>>,
}

/// The addresses of a process's links.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Endpoints {
    /// Where it listens.
    pub own: Vec<SocketAddr>,
    /// Where each process before it does.
    pub dialled: Vec<Vec<SocketAddr>>,
    /// The factor of the time limits for reaching them.
    pub strain: f32,
}

impl AttemptSpec {
    /// The part of `memory_bytes` in which blocks of the `segments` are cached. It is never what the workers need anyway.
    pub fn cache_bytes(&self) -> u64 {
        let spare_bytes = self.memory_bytes.saturating_sub(self.workers as u64 * (256 << 20));
        self.segment_bytes().min(spare_bytes / 4)
    }

    /// The size of the `segments`.
    pub fn segment_bytes(&self) -> u64 {
        self.segments.iter().flatten().map(|label| label.bytes).sum()
    }

    /// The member that the process belongs to.
    pub fn member(&self) -> NodeId {
        self.members[self.process].0
    }

    /// For the files that one of the process's workers makes, or else its member.
    pub fn file_names(&self, worker: Option<usize>) -> FileNames {
        let number = (self.process * (self.workers + 1) + worker.unwrap_or(self.workers)) as u64;
        let step = (self.members.len() * (self.workers + 1)) as u64;
        FileNames { next: FileId { job: self.attempt, number }, step }
    }
}

/// The workers and members of an attempt take numbers in turn, so no two use the same.
pub struct FileNames {
    next: FileId,
    step: u64,
}

impl FileNames {
    pub fn next(&mut self) -> FileId {
        let id = self.next;
        self.next.number += self.step;
        id
    }
}

/// A message to the process.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// An attempt has come. The process is new, or [resting](Event::Resting).
    Attempt(Box<AttemptSpec>),
    /// The files that it starts with are on the disk. These segments follow them.
    Begin(Vec<Bundled>),
    /// Answers [`Event::ChangesetWanted`]: the changeset and how many chunks are in its share, if there is one.
    Changeset(Option<(tessera_engine::Changeset, usize)>),
    /// Answers [`Event::ChunkWanted`]: a chunk, and its position in the changeset.
    Chunk(u32, Bytes),
    /// Answers [`Event::TurnWanted`]: the dataflow may send this many more bytes.
    Turn(usize),
    /// The catalog has recorded this round.
    Checkpointed(u32),
    /// The attempt has published. The process answers with [`Event::Resting`], or ends.
    Rest,
}

/// A message from the process.
#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    /// Sent steadily, however long a round takes.
    Alive,
    ChangesetWanted(u32),
    ChunkWanted,
    TurnWanted,
    /// A worker is in this round.
    Reached(u32),
    Written(Box<Written>),
    Measured(Measurement),
    Failed(Fault),
    /// Nothing more will come of the last attempt, and the process holds little memory.
    Resting,
}

/// What the process has made so far in this attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measurement {
    /// One copy of its segments, whether or not they have been written yet.
    pub segment_bytes: u64,
    pub scratch_bytes: u64,
    /// How much more may be written to the disk.
    pub room_bytes: u64,
    pub derived: Derived,
    pub names: Names,
}

/// One worker has finished a round, and its new segments are staged.
#[derive(Debug, Serialize, Deserialize)]
pub struct Written {
    /// Which of the process's workers.
    pub worker: usize,
    pub round: u32,
    pub state: RoundState,
    /// Their holders are for the member to fill in.
    pub changes: Vec<Change>,
    /// Each new segment, with its partition.
    pub new: Vec<(u32, Label)>,
    /// All of the worker's segments that have no files, each partition's oldest first.
    pub bundled: Vec<Bundled>,
    pub lines: u64,
    pub statistics: Statistics,
    pub held_seconds: f64,
    pub write_seconds: f64,
    pub peak_memory_bytes: u64,
}

/// A small segment. A [bundle](tessera_catalog::Bundle) is a list of these.
#[derive(Debug, Serialize, Deserialize)]
pub struct Bundled {
    pub partition: u32,
    /// What its file would hold.
    pub content: Bytes,
}
