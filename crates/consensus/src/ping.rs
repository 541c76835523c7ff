//! Finds out whether this node can call the leader. Heartbeats show only the other way, and only for small packets.
//!
//! A node that cannot is of no use, and is called down. If the fault is the leader's, that hands over instead.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::calls::Request;
use crate::heartbeat::{Leader, Reach};
use crate::{Consensus, Error};

const INTERVAL: Duration = Duration::from_millis(500);
/// The bytes of a ping, and how long it may take.
const SMALL: (usize, Duration) = (0, Duration::from_secs(2));
/// More than a jumbo frame holds, so it stalls where the MTU is wrong. A link that is merely slow has time for it.
const LARGE: (usize, Duration) = (10_000, Duration::from_secs(6));
const LARGE_EVERY: usize = 10;
/// After so many failures in a row, the node tries the other voters.
const FAILURES_MIN: usize = 3;

/// Echoed only by the node of this cluster that has this address.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ping {
    cluster: u64,
    address: String,
    padding: Bytes,
}

impl Request for Ping {
    const NAME: &'static str = "cluster.ping";
    type Reply = Bytes;

    async fn answer(self, node: Consensus) -> Result<Bytes, Error> {
        node.check_cluster(self.cluster)?;
        (node.0.profile.address == self.address)
            .then_some(self.padding)
            .ok_or(Error::unavailable("another node was meant"))
    }
}

impl Consensus {
    pub(crate) fn reach_of(&self, leader: &Leader) -> Reach {
        let last = self.0.reach.lock();
        last.as_ref().filter(|(pinged, _)| pinged == leader).map_or(Reach::Leader, |(_, reach)| *reach)
    }

    pub(crate) async fn ping_leader(self) {
        let (mut failures, mut is_stalled) = (0, false);
        for turn in 1.. {
            sleep(self.paced(INTERVAL)).await;
            let Some(leader) = self.recent_leader() else { continue };
            let ping = |size| self.ping(leader.epoch.cluster, &leader.address, size);
            let is_answered = ping(SMALL).await;
            if is_answered && (is_stalled || turn % LARGE_EVERY == 0) {
                is_stalled = !ping(LARGE).await;
            }
            let has_failed_before = self.reach_of(&leader) != Reach::Leader;
            failures = if has_failed_before { failures + 1 } else { 1 };
            let reach = if is_answered && !is_stalled {
                Reach::Leader
            } else if failures >= FAILURES_MIN && self.reaches_voters_besides(&leader).await {
                Reach::OtherVoters
            } else {
                Reach::Unknown
            };
            *self.0.reach.lock() = Some((leader, reach));
        }
    }

    /// Whether at least half of them answer.
    async fn reaches_voters_besides(&self, leader: &Leader) -> bool {
        let membership = self.0.copy.borrow().replica.membership.clone();
        let voters = membership.membership().nodes().map(|(_, location)| &location.address);
        let others = voters.filter(|address| ![&leader.address, &self.0.profile.address].contains(address));
        // As quickly as a small one, so that the node soon tries the leader again.
        let pings = others.map(|address| self.ping(leader.epoch.cluster, address, (LARGE.0, SMALL.1)));
        let answers = join_all(pings).await;
        !answers.is_empty() && 2 * answers.iter().filter(|it| **it).count() >= answers.len()
    }

    async fn ping(&self, cluster: u64, address: &str, (bytes, limit): (usize, Duration)) -> bool {
        let ping = Ping { cluster, address: address.into(), padding: vec![0; bytes].into() };
        self.call(address, ping, limit).await.is_ok()
    }
}
