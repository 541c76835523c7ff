//! What the leader sends to every node several times a second, and what each answers.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::NodeId;

use crate::recovery::{Epoch, InstanceId};
use crate::replica::{CatchUp, Position};
use crate::site::Site;
use crate::slow::verdict::Fitness;

/// A node that has heard from no leader for this long stops saying that it is ready, and turns readers away.
pub const LEADER_LOST: Duration = Duration::from_secs(4);

/// A later leader is greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Leader {
    pub epoch: Epoch,
    pub term: u64,
    pub address: String,
}

/// The leader's heartbeat, with whatever it has committed that the node lacks and no relay will bring.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    pub leader: Leader,
    pub site: Site,
    pub news: CatchUp,
    /// Where to fetch a whole replica, in place of that.
    pub donation: Option<crate::leader::donors::Donation>,
    /// How long ago a quorum last answered the leader.
    pub quorum_silence: Duration,
    pub slow: BTreeSet<NodeId>,
    /// The [strain](crate::slow::strain) of the cluster, and how much rarer this node's heartbeats are beyond that.
    pub strain: (f32, f32),
}

/// Whom a node can call. The leader can call it in any case.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    Leader,
    /// The other voters, and for some time now not the leader.
    OtherVoters,
    /// Not the leader, and perhaps nobody.
    Unknown,
}

/// A node's answer to a heartbeat.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub incarnation: u64,
    /// Names the running kernel, whatever the machine is called.
    pub host: Option<u128>,
    pub position: Position,
    /// Its live instance in the leader's group.
    pub instance: Option<InstanceId>,
    pub reach: Reach,
    /// Its disk hangs or takes no writes, so it is to be taken for dead.
    pub disk_fails: bool,
    /// It has been told to stop, so it should not be made the leader.
    pub is_leaving: bool,
    /// It gets the log from another node.
    pub is_relayed: bool,
    pub fitness: Fitness,
}
