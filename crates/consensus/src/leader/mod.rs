//! What the leader does: take proposals and reads, push to every node, and keep the seats filled.
//!
//! It does the last two only while it hears from a quorum. A leader that is cut off would otherwise
//! conclude that everyone else has failed.

mod follower;
mod seats;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ReadPolicy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::NodeId;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub use seats::voters;

use crate::calls::Request;
use crate::member::Leader;
use crate::read::{Committed, readable_version};
use crate::replica::{Position, Proposal, Verdict};
use crate::seat::Seat;
use crate::{Consensus, Error};

const QUORUM_SILENCE_MAX: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A spell of leading, within one term.
struct Reign {
    node: Consensus,
    seat: Arc<Seat>,
    leader: Leader,
    /// The leader before, whose silence caused the election.
    predecessor: Option<String>,
    slow: Mutex<BTreeSet<NodeId>>,
    changing: tokio::sync::Mutex<()>,
}

impl Consensus {
    pub(crate) async fn lead_when_elected(self) {
        let mut seats = self.0.seat.subscribe();
        loop {
            let seat = seats.borrow_and_update().clone();
            let serve = async {
                let Some(seat) = seat else { return std::future::pending().await };
                loop {
                    let term = until(&seat, |term| term).await;
                    tokio::select! {
                        () = self.lead(seat.clone(), term) => {}
                        () = until(&seat, |now| (now != Some(term)).then_some(())) => {}
                    }
                    tracing::info!(term, "no longer leading");
                    self.0.leadership.send_replace(None);
                }
            };
            tokio::select! {
                () = serve => {}
                _ = seats.changed() => {}
            }
            self.0.leadership.send_if_modified(|term| term.take().is_some());
        }
    }

    async fn lead(&self, seat: Arc<Seat>, term: u64) {
        tracing::info!(term, epoch = seat.epoch.count, "leading");
        let leader = Leader { epoch: seat.epoch, term, address: self.0.profile.address.clone() };
        let predecessor = self.leader_address().filter(|address| *address != leader.address);
        self.0.pulses.send_replace(BTreeMap::new());
        let mut applied = seat.applied.clone();
        let (slow, changing) = (self.slow_nodes().into(), Default::default());
        let reign = Arc::new(Reign { node: self.clone(), seat, leader, predecessor, slow, changing });
        let push = async {
            let (mut followers, mut served) = (JoinSet::new(), None);
            loop {
                let catalog = applied.borrow_and_update().replica.catalog.clone();
                // Nodes are numbered in the order in which they joined.
                for node in catalog.nodes.keys().filter(|node| Some(**node) > served) {
                    followers.spawn(reign.clone().serve_follower(*node));
                }
                served = served.max(catalog.nodes.get_max().map(|(node, _)| *node));
                if applied.changed().await.is_err() {
                    std::future::pending::<()>().await;
                }
            }
        };
        let announce = async {
            self.watch().wait_for(|catalog| catalog.term == term).await.ok();
            self.0.leadership.send_replace(Some(term));
        };
        tokio::join!(push, announce, reign.keep_seats_filled(), reign.judge_speeds());
    }
}

/// The term in which the seat leads, once it has committed in it and while a quorum answers it.
fn leading(seat: &Seat) -> Option<u64> {
    let has_quorum = quorum_silence(seat) < QUORUM_SILENCE_MAX;
    let metrics = seat.raft.metrics();
    let metrics = metrics.borrow_watched();
    let has_committed = metrics.last_applied.is_some_and(|it| it.leader_id.term == metrics.current_term);
    (metrics.state.is_leader() && has_quorum && has_committed).then_some(metrics.current_term)
}

fn quorum_silence(seat: &Seat) -> Duration {
    let metrics = seat.raft.metrics();
    let metrics = metrics.borrow_watched();
    match metrics.membership_config.voter_ids().eq([seat.id]) {
        true => Duration::ZERO,
        false => metrics.last_quorum_acked.map_or(QUORUM_SILENCE_MAX, |at| at.elapsed()),
    }
}

async fn until<T>(seat: &Seat, condition: impl Fn(Option<u64>) -> Option<T>) -> T {
    let mut metrics = seat.raft.metrics();
    loop {
        if let Some(result) = condition(leading(seat)) {
            return result;
        }
        if let Ok(Err(_stopped)) = timeout(CHECK_INTERVAL, metrics.changed()).await {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

fn seat_in(cluster: u64, node: &Consensus) -> Result<Arc<Seat>, Error> {
    node.seat()
        .filter(|seat| seat.epoch.cluster == cluster)
        .ok_or(Error::unavailable("the leader has stepped down"))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Propose {
    pub cluster: u64,
    pub proposal: Proposal,
}

impl Request for Propose {
    const NAME: &'static str = "catalog.propose";
    type Reply = (Position, Verdict);

    async fn answer(self, node: Consensus) -> Result<Self::Reply, Error> {
        let seat = seat_in(self.cluster, &node)?;
        let written = seat.raft.client_write(self.proposal).await.map_err(Error::unavailable)?;
        Ok((Position { epoch: seat.epoch, index: written.log_id.index }, written.data))
    }
}

/// How far the log is committed, confirmed by a quorum after the request arrived. No lease is trusted.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadIndex {
    pub cluster: u64,
}

impl Request for ReadIndex {
    const NAME: &'static str = "catalog.read";
    type Reply = Committed;

    async fn answer(self, node: Consensus) -> Result<Committed, Error> {
        node.check_cluster(self.cluster)?;
        let read = async {
            let seat = seat_in(self.cluster, &node)?;
            let read =
                seat.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(Error::unavailable)?;
            let position = Position { epoch: seat.epoch, index: read.index() };
            let applied = &seat.applied.borrow().replica;
            let version = readable_version(&applied.catalog).filter(|_| applied.position() >= position);
            Ok(Committed { position, version })
        };
        node.0.reads_as_leader.join(read).await
    }
}
