//! What a heavy query needs of the nodes that work for it. [`run_task`](crate::sparql::run_task) is their side.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::error::Result;

/// The nodes that can work for one query.
pub trait Cluster {
    /// Says that the query is about to cost much. Returns when it may go on, and fails if there are too many such.
    fn expect_heavy(&self) -> Result<()> {
        Ok(())
    }

    /// Has each of the stage's tasks done. An earlier stage is given up.
    fn start(&self, stage: Stage) -> Result<()>;

    /// Waits for the output of another of those tasks. Each has exactly one, and they come in any order.
    fn next(&self) -> Result<ByteBuf>;

    /// Keeps `bytes` on this node until the query ends.
    fn spill(&self, bytes: ByteBuf) -> Result<SpillExtent>;

    /// What has been spilled to each of `extents`, which may be parts of those that [`Cluster::spill`] gave.
    fn fetch(&self, extents: Vec<SpillExtent>) -> Result<Vec<ByteBuf>>;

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
pub struct SpillExtent {
    /// The node's number.
    pub node: u32,
    /// The file's.
    pub file: u64,
    /// Their place in the file.
    pub bytes: Range<u64>,
}

/// Sizes that change the speed and the memory needed, and the order of rows that no ORDER BY decides. So all nodes have the same.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Thresholds {
    /// How many entries and terms a trial may have read.
    pub trial_work: usize,
    /// How much a task groups before it passes that on and starts afresh. The smallest node must hold a few times as much.
    pub state_bytes: usize,
    /// An output of so many bytes is sent with the task's reply, and not spilled.
    pub reply_bytes: usize,
    /// A part of a shuffle that would take so much memory is worth a task of its own.
    pub share_bytes: usize,
    /// A task costs about a millisecond, however little it finds. So it takes several partitions, if they have so few rows together.
    pub task_rows: usize,
    /// That leaves a stage at least so many tasks.
    pub tasks_min: usize,
}

impl Thresholds {
    /// For real data.
    pub const USUAL: Self = Self {
        trial_work: 1 << 16,
        state_bytes: 4 << 20,
        reply_bytes: 8 << 10,
        share_bytes: 2 << 20,
        task_rows: 2 << 10,
        tasks_min: 64,
    };
    /// Every query is spread, and nearly everything is spilled.
    pub const LOWEST: Self = Self {
        trial_work: 0,
        state_bytes: 256 << 10,
        reply_bytes: 16,
        share_bytes: 256,
        task_rows: 64,
        tasks_min: 2,
    };
}
