//! Raises the alarm in a group that this node cannot join: one of an earlier epoch than it has followed, a later one that has never
//! heard of it, or one that turns it away.
//!
//! A group that is succeeded has been fenced. So if an earlier one still has a quorum, the history has forked, and either side may be
//! the one from old disks. The node tells that group's leader what its catalog lacks. The earlier group's nodes go over to the later one
//! when they hear of it, and report there. If they never will, the node *gives way*: it stops serving. A process cannot go back to an
//! earlier epoch, but its successor can.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_catalog::Event;
use tokio::time::sleep;

use super::keep::{RETRY_PAUSE, compare};
use crate::calls::Request;
use crate::commit::{PATIENCE, ReadIndex};
use crate::entry::Proposal;
use crate::heartbeat::{LEADER_LOST, Leader};
use crate::recovery::{Epoch, Rank};
use crate::replica::Replica;
use crate::{Consensus, Error};

const COPY_TIME_MAX: Duration = Duration::from_secs(60);

/// Asks a leader for the catalog of its group.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SendCatalog(Epoch);

impl Request for SendCatalog {
    const NAME: &'static str = "history.catalog";
    const IS_TRANSFER: bool = true;
    type Reply = Replica;

    async fn answer(self, node: Consensus) -> Result<Replica, Error> {
        let instance = node.instance().filter(|instance| instance.epoch == self.0);
        let replica = instance.map(|instance| instance.applied.borrow().replica.clone());
        replica.ok_or(Error::unavailable("the leader has stepped down"))
    }
}

/// Tells a node of the same group that an earlier one has this leader.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Forked(Leader);

impl Request for Forked {
    const NAME: &'static str = "history.forked";
    type Reply = ();

    async fn answer(self, node: Consensus) -> Result<(), Error> {
        node.check_cluster(self.0.epoch.cluster)?;
        node.0.other_leader.send_replace(Some(self.0));
        Ok(())
    }
}

impl Consensus {
    pub(crate) async fn report_to_other_groups(self) {
        let (mut leaders, mut reported) = (self.0.other_leader.subscribe(), BTreeSet::new());
        leaders.mark_changed();
        while leaders.changed().await.is_ok() {
            let Some(leader) = leaders.borrow_and_update().clone() else { continue };
            if let Err(error) = self.meet(&leader, &mut reported).await {
                tracing::debug!(%error, "cannot compare histories with {}", leader.address);
                // It has stopped looking for leaders, and may not be called again.
                if self.has_given_way() {
                    leaders.mark_changed();
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// `reported` has the groups that have been told, each with how far this node's history went then.
    pub(crate) async fn meet(
        &self,
        leader: &Leader,
        reported: &mut BTreeSet<(Epoch, Option<Rank>)>,
    ) -> Result<(), Error> {
        let cluster = leader.epoch.cluster;
        // In this order, or the quorum could be from before the later group.
        let own = self.0.leader.borrow().as_ref().map(|own| own.epoch);
        let after = self.call(&leader.address, ReadIndex { cluster }, PATIENCE).await?.position;
        if after.epoch != leader.epoch {
            return Err(Error::unavailable("that group has been succeeded"));
        }
        if own > Some(leader.epoch) {
            self.give_way_unless_they_will(leader).await;
        }
        let history = (leader.epoch, self.0.history_progress.borrow().committed);
        if reported.contains(&history) {
            return Ok(());
        }
        let limit = COPY_TIME_MAX + self.transfer_time().await;
        let replica = self.call(&leader.address, SendCatalog(leader.epoch), limit).await?;
        let events = self
            .events_lacking(replica, |file, replica, sealed| compare(&mut file.detached(), replica, sealed))
            .await?;
        if !events.is_empty() {
            if !events.iter().all(Event::is_claim) {
                tracing::error!("this node has history that the group of {} lacks", leader.address);
            }
            let proposal = Proposal::new(after.index, self.report_of(events));
            let (_, verdict) = self.propose_to(leader.clone(), &proposal).await?;
            verdict.ok_or(Error::unavailable("the report came too late"))??;
        }
        reported.insert(history);
        Ok(())
    }

    /// A node that has only just heard of its leader has had no push from it yet.
    async fn own_leader_answers(&self) -> bool {
        let Some(own) = self.0.leader.borrow().clone() else { return false };
        let read = self.call(&own.address, ReadIndex { cluster: own.epoch.cluster }, LEADER_LOST / 4).await;
        read.is_ok_and(|read| read.position.epoch == own.epoch)
    }

    /// They will if this node's group has a leader, and that calls theirs.
    async fn give_way_unless_they_will(&self, leader: &Leader) {
        // That group's leader is this very node, which has gone over already. Its new leader may merely be slow to answer.
        if leader.address == self.0.profile.address {
            return;
        }
        let members = self.local().roster();
        let is_stranger = !members.disks.is_empty() && !members.disks.contains_key(&leader.address);
        if !is_stranger && (self.was_pushed_within(LEADER_LOST) || self.own_leader_answers().await) {
            return;
        }
        self.give_way();
        tracing::error!("the history has forked, and this node gives way to the group of {}", leader.address);
        // That group may not know all of this one's nodes.
        if is_stranger {
            let others = members.disks.keys().filter(|address| **address != self.0.profile.address);
            join_all(others.map(|address| self.call(address, Forked(leader.clone()), PATIENCE))).await;
        }
        self.leave_for_good().await;
        self.until_recorded().await.ok();
    }
}

#[tokio::test]
async fn a_leader_that_has_heard_of_a_later_group_does_not_give_way_to_its_own() {
    use std::sync::Arc;

    let folder = tempfile::tempdir().unwrap();
    // A name without a port cannot be called.
    let [own, later] = [(1, "own"), (2, "later")].map(|(count, address)| Leader {
        epoch: Epoch { count, ..Epoch::default() },
        term: 1,
        address: address.into(),
    });
    let config = crate::Config {
        dir: folder.path().into(),
        history: folder.path().join("history"),
        address: own.address.clone(),
        seeds: Vec::new(),
        machine: String::new(),
        zone: String::new(),
        workers: 1,
        room_bytes: None,
        gone_after: Duration::MAX,
        holds: Arc::new(|_| true),
        unknown_chunks: Arc::new(|_| Ok(Vec::new())),
        mark_saved: Arc::new(|_| {}),
        read_file: Arc::new(|_, _| Box::pin(async { None })),
    };
    let node = Consensus::start(config, tessera_peer::Network::new(None)).await.unwrap();
    node.take_leader(later).unwrap();
    node.give_way_unless_they_will(&own).await;
    assert!(!node.has_given_way());
    node.give_way_unless_they_will(&Leader { address: "another".into(), ..own }).await;
    assert!(node.has_given_way());
}
