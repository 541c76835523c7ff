//! What the leader's tasks share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tessera_catalog::NodeId;

use crate::Consensus;
use crate::heartbeat::{HeartbeatReply, Leader};
use crate::raft::Instance;
use crate::recovery::InstanceId;

pub const QUORUM_SILENCE_MAX: Duration = Duration::from_secs(2);

/// What the leader keeps during one term.
pub struct LeaderState {
    pub node: Consensus,
    pub instance: Arc<Instance>,
    pub leader: Leader,
    /// The leader before, whose silence caused the election.
    pub predecessor: Option<String>,
    /// When this process last gave up the lead, in an earlier term, and for how long after that it would rather stay.
    pub handed_over_before: Option<(std::time::Instant, std::time::Duration)>,
    /// That of the cluster.
    pub strain: Mutex<f32>,
    pub slow: Mutex<BTreeSet<NodeId>>,
    /// From whichever process has each member's address. One that cannot call the leader cannot join either.
    pub latest_replies: Mutex<BTreeMap<NodeId, HeartbeatReply>>,
    pub donors: super::donors::Donors,
    /// The latest instance that each node was given.
    pub started: Mutex<BTreeMap<NodeId, InstanceId>>,
    pub changing: tokio::sync::Mutex<()>,
}

pub fn quorum_silence(instance: &Instance) -> Duration {
    let metrics = instance.raft.metrics();
    let metrics = metrics.borrow_watched();
    match metrics.membership_config.voter_ids().eq([instance.id]) {
        true => Duration::ZERO,
        false => metrics.last_quorum_acked.map_or(Duration::MAX, |at| at.elapsed()),
    }
}
