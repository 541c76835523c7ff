//! Spreads the committed log along a tree, so that the leader sends each entry to a few nodes and not to all.
//!
//! The first [`FAN_OUT`] nodes are pushed to. Each of the others asks a node before it, its *relay*, for what comes next.
//!
//! Nothing but speed rests on this. Committed entries are the same from whomever they come, and only the leader's own
//! heartbeats and answers make a node ready or a read current. The leader still sees every node's position, and
//! pushes to any that has no working relay or stays behind.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::Health;
use tokio::time::{sleep, timeout};

use crate::calls::Request;
use crate::replica::{CatchUp, Position};
use crate::{Consensus, Error};

/// Each level of the tree delays a checkpoint by one call. With this many, 73 nodes need two levels, and 585 three.
const FAN_OUT: usize = 8;
/// A relay that has had nothing new for this long says so. One that takes twice as long has failed.
const WAIT_MAX: Duration = Duration::from_millis(500);

/// Asks for the entries after a position, as soon as there are any, or else for an answer after some time.
#[derive(Clone, Serialize, Deserialize)]
pub struct Relay(Position, Duration);

impl Request for Relay {
    const NAME: &'static str = "catalog.relay";
    type Reply = CatchUp;

    async fn answer(self, node: Consensus) -> Result<CatchUp, Error> {
        let mut copy = node.0.copy.subscribe();
        _ = timeout(self.1, copy.wait_for(|copy| copy.replica.position() > self.0)).await;
        let entries = copy.borrow().since(self.0).filter(|_| node.recent_leader().is_some());
        entries.map(CatchUp::Entries).ok_or(Error::unavailable("the relay is out of touch, or too far ahead"))
    }
}

impl Consensus {
    pub(crate) async fn follow_relay(self) {
        loop {
            let (relay, position) = (self.relay(), self.position());
            let wait = self.0.network.stretched(WAIT_MAX);
            let news = match &relay {
                Some(relay) => self.call(relay, Relay(position, wait), 2 * WAIT_MAX).await.ok(),
                None => None,
            };
            *self.0.working_relay.lock() = relay.filter(|_| news.is_some());
            match news {
                Some(news) => _ = self.take_in(position.epoch, news),
                None => sleep(wait).await,
            }
        }
    }

    /// Whether this node has a relay, which answered when it was last asked.
    pub(crate) fn is_relayed(&self) -> bool {
        let relay = self.relay();
        relay.is_some() && relay == *self.0.working_relay.lock()
    }

    /// The address of this node's relay. It has a lower number, so nodes that disagree about the tree form no cycle.
    /// A node that is slow or not up neither is a relay nor has one.
    fn relay(&self) -> Option<String> {
        let (catalog, slow, leader) = (self.local(), self.slow_nodes(), self.leader_address()?);
        let tree = catalog.members.nodes().iter().filter(|(id, node)| {
            node.health == Health::Up && !slow.contains(id) && node.profile.address != leader
        });
        let tree = Vec::from_iter(tree.map(|(_, node)| &node.profile));
        let place = tree.iter().position(|profile| profile.incarnation == self.0.profile.incarnation)?;
        Some(tree[(place / FAN_OUT).checked_sub(1)?].address.clone())
    }
}
