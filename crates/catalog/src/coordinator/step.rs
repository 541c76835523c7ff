//! What the coordinator is told, and what it decides.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::{Command, NodeId};

/// How often to look again at what nothing announces: whether a run is due, partitions should move, or a node is slow.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(500);

/// What the driver knows beside the catalog.
pub struct Observation {
    /// The time.
    pub now: Instant,
    /// The same in Unix time, for reports and for the time since the last run.
    pub at_ms: u64,
    /// The nodes that keep being stopped, or have a very slow link.
    pub slow: BTreeSet<NodeId>,
    /// A node that holds up the attempt.
    pub straggler: Option<Straggler>,
}

/// A node whose part in the rounds has taken much longer than the others'.
#[derive(Clone, Copy, Debug)]
pub struct Straggler {
    /// The node.
    pub node: NodeId,
    /// How much time that has cost.
    pub cost: Duration,
    /// Whether it is slow to save segments, and not only to reason.
    pub saves_slowly: bool,
}

/// What the driver is to do before it asks again.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Step {
    /// Propose this, and tell [`AttemptTracker::refused`](super::AttemptTracker::refused) if it is about an attempt and is refused.
    Propose(Command),
    /// Tell [`Coordinator::answering`](super::Coordinator::answering) which nodes answer just now. A killed node breaks an attempt at once,
    /// long before the catalog calls it down, and the next attempt need not wait for that.
    PingNodes,
    /// Nothing until then, unless the catalog changes or a member reports.
    Wait(Instant),
}
