//! What the leader does: send heartbeats to every node, and replace the voters that are lost.
//!
//! It does so only while it hears from a quorum. A leader that is cut off would otherwise
//! conclude that everyone else has failed.

pub mod donors;
mod follower;
mod state;
mod voters;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::state::{LeaderState, QUORUM_SILENCE_MAX, quorum_silence};
use crate::Consensus;
use crate::heartbeat::Leader;
use crate::raft::Instance;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Consensus {
    pub(crate) async fn lead_when_elected(self) {
        let mut instances = self.0.instance.subscribe();
        loop {
            let instance = instances.borrow_and_update().clone();
            let serve = async {
                let Some(instance) = instance else { return std::future::pending().await };
                loop {
                    let term = until(&self, &instance, |term| term).await;
                    tokio::select! {
                        () = self.lead(instance.clone(), term) => {}
                        () = until(&self, &instance, |now| (now != Some(term)).then_some(())) => {}
                    }
                    tracing::info!(term, "no longer leading");
                    self.0.leadership.send_replace(None);
                }
            };
            tokio::select! {
                () = serve => {}
                _ = instances.changed() => {}
            }
            self.0.leadership.send_if_modified(|term| term.take().is_some());
        }
    }

    async fn lead(&self, instance: Arc<Instance>, term: u64) {
        tracing::info!(term, epoch = instance.epoch.count, "leading");
        let leader = Leader { epoch: instance.epoch, term, address: self.0.profile.address.clone() };
        let predecessor = self.leader_address().filter(|address| *address != leader.address);
        // Heartbeats go to the addresses in the catalog. If all have changed, nobody would hear of this leader and join.
        self.follow(leader.clone()).await.ok();
        self.0.heartbeat_replies.send_replace(BTreeMap::new());
        let mut applied = instance.applied.clone();
        let state = Arc::new(LeaderState {
            node: self.clone(),
            instance,
            leader,
            predecessor,
            handed_over_before: *self.0.handed_over.lock(),
            strain: self.0.network.strain().into(),
            slow: self.unfit_nodes().into(),
            latest_replies: Default::default(),
            donors: Default::default(),
            started: Default::default(),
            changing: Default::default(),
        });
        let push = async {
            let (mut followers, mut served) = (JoinSet::new(), None);
            loop {
                let catalog = applied.borrow_and_update().replica.catalog.clone();
                // Nodes are numbered in the order in which they joined.
                for node in catalog.members.nodes().keys().filter(|node| Some(**node) > served) {
                    followers.spawn(state.clone().serve_follower(*node));
                }
                served = served.max(catalog.members.nodes().get_max().map(|(node, _)| *node));
                if applied.changed().await.is_err() {
                    std::future::pending::<()>().await;
                }
            }
        };
        let announce = async {
            self.watch().wait_for(|catalog| catalog.runs.term() == term).await.ok();
            self.0.leadership.send_replace(Some(term));
        };
        tokio::join!(
            push,
            announce,
            state.keep_voters(),
            state.judge_speeds(),
            state.relieve(),
            state.raise_copies()
        );
    }
}

/// The term in which the instance leads, once it has committed in it and while a quorum answers it.
fn leading(node: &Consensus, instance: &Instance) -> Option<u64> {
    let has_quorum = quorum_silence(instance) < node.0.network.stretched(QUORUM_SILENCE_MAX);
    let metrics = instance.raft.metrics();
    let metrics = metrics.borrow_watched();
    let has_committed = metrics.last_applied.is_some_and(|it| it.leader_id.term == metrics.current_term);
    (metrics.state.is_leader() && has_quorum && has_committed).then_some(metrics.current_term)
}

async fn until<T>(node: &Consensus, instance: &Instance, condition: impl Fn(Option<u64>) -> Option<T>) -> T {
    let mut metrics = instance.raft.metrics();
    loop {
        if let Some(result) = condition(leading(node, instance)) {
            return result;
        }
        if let Ok(Err(_stopped)) = timeout(CHECK_INTERVAL, metrics.changed()).await {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}
