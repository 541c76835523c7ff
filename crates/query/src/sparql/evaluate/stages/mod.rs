//! Spreads a heavy query over the cluster, as *stages* of *tasks*.
//!
//! A query first has a [trial] on one thread, which is all that a small one needs. If that takes too much, its plan is [cut] where
//! rows have to meet: at a group, a sort, DISTINCT or a hash join. The tasks of a stage all run the same piece of the plan, with
//! this same evaluator, each on its own [`Share`] of the rows. They leave their output for the next stage in a [shuffle].
//!
//! Invariant: every row belongs to exactly one share, and a task depends on nothing but its plan, its share and the version. So any
//! node can run it, and run it again, as long as just one of its outputs is used.

mod cut;
mod shuffle;
mod split;
mod task;
mod trial;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

pub use self::task::run_task;
pub(in crate::sparql) use self::task::{Share, Shuffled};
use crate::error::Result;

/// The nodes that can work for one query.
pub trait Cluster {
    /// Has each of the stage's tasks done, by [`run_task`]. An earlier stage is given up.
    fn start(&self, stage: Stage) -> Result<()>;

    /// Waits for the output of another of those tasks. Each has exactly one, and they come in any order.
    fn next(&self) -> Result<ByteBuf>;

    /// Keeps `bytes` on this node until the query ends.
    fn spill(&self, bytes: ByteBuf) -> Result<Extent>;

    /// What has been spilled to each of `extents`, which may be parts of those that [`Cluster::spill`] gave.
    fn fetch(&self, extents: Vec<Extent>) -> Result<Vec<ByteBuf>>;

    /// Tests lower these, so that a few triples take the paths that otherwise need millions.
    fn thresholds(&self) -> Thresholds {
        Thresholds::USUAL
    }
}

/// Tasks that do not depend on each other.
#[derive(Serialize, Deserialize)]
pub struct Stage {
    /// What they all do.
    pub plan: ByteBuf,
    /// At least one.
    pub tasks: Vec<Task>,
}

/// One task of a [`Stage`].
#[derive(Serialize, Deserialize)]
pub struct Task {
    /// The partition that it reads most, if there is one.
    pub partition: Option<usize>,
    /// Which rows it is for.
    pub share: ByteBuf,
}

/// Where spilled bytes lie.
#[derive(Clone, Serialize, Deserialize)]
pub struct Extent {
    /// The node's number.
    pub node: u32,
    /// The file's.
    pub file: u64,
    /// Their place in the file.
    pub bytes: Range<u64>,
}

/// Sizes that change the speed and the memory needed, but never an answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Thresholds {
    /// How many entries and terms a trial may have read.
    pub trial_work: usize,
    /// How much a task groups or sorts before it passes that on and starts afresh.
    pub state_bytes: usize,
    /// An output of so many bytes is sent with the task's reply, and not spilled.
    pub reply_bytes: usize,
    /// A part of a shuffle that would take so much memory is worth a task of its own.
    pub share_bytes: usize,
}

impl Thresholds {
    /// For real data.
    pub const USUAL: Self =
        Self { trial_work: 1 << 16, state_bytes: 16 << 20, reply_bytes: 8 << 10, share_bytes: 2 << 20 };
    /// Every query is spread, and nearly everything is spilled.
    pub const LOWEST: Self =
        Self { trial_work: 0, state_bytes: 256 << 10, reply_bytes: 16, share_bytes: 256 };
}
