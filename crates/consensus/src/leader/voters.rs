//! Keeps a live instance on each node that should vote. A new instance is a learner until it has caught up, and
//! then replaces the old one by Raft's joint consensus.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use tessera_catalog::{Catalog, NodeId, Profile, policy};
use tokio::time::{sleep, timeout};

use super::state::LeaderState;
use crate::Error;
use crate::heartbeat::Reach;
use crate::instances::{StartInstance, StopInstance};
use crate::recovery::{InstanceId, Location};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const STEP_TIME_MAX: Duration = Duration::from_secs(5);

/// A node that could not store an instance, as on a full or broken disk, is not offered another for this long.
const UNFIT_FOR: Duration = Duration::from_secs(10);
/// There may be no voter that all can call. So one that has handed over and leads again stays for a while, if the cluster can work.
/// At first only briefly, since it may be a new fault that another voter does not have.
const STAY_MIN: Duration = Duration::from_secs(10);
const STAY_MAX: Duration = Duration::from_secs(600);

impl LeaderState {
    pub(super) async fn keep_voters(&self) {
        let (mut replies, mut unfit) = (self.node.0.heartbeat_replies.subscribe(), BTreeMap::new());
        loop {
            replies.mark_unchanged();
            if let Err(error) = self.update_voters(&mut unfit).await {
                tracing::warn!(%error, "cannot change the voters yet");
                sleep(RETRY_PAUSE).await;
            }
            timeout(CHECK_INTERVAL, replies.changed()).await.ok();
        }
    }

    async fn update_voters(&self, unfit: &mut BTreeMap<NodeId, Instant>) -> Result<(), Error> {
        let replica = self.instance.applied.borrow().replica.clone();
        let (current, replies) = (replica.voters(), self.node.0.heartbeat_replies.borrow().clone());
        let profile = |node: &NodeId| &replica.catalog.members.nodes()[node].profile;
        unfit.retain(|_, since| since.elapsed() < UNFIT_FOR);
        let (voting, passed_over) = (current.keys().copied().collect(), unfit.keys().copied().collect());
        let wanted = policy::voters(&replica.catalog, &voting, &passed_over);

        if let Some(successor) = self.successor(&replica.catalog, &current) {
            let lately = self.handed_over_before.filter(|(at, _)| at.elapsed() < 2 * STAY_MAX);
            let stay = lately.map_or(STAY_MIN, |(_, stay)| STAY_MAX.min(3 * stay));
            *self.node.0.handed_over.lock() = Some((Instant::now(), stay));
            self.instance.raft.trigger().transfer_leader(successor).await.map_err(Error::unavailable)?;
            tracing::info!("handing over the lead");
            sleep(RETRY_PAUSE).await;
            return Ok(());
        }

        let instance_for = async |node: &NodeId| match (current.get(node), replies.get(node)) {
            (instance, Some(reply)) if instance.is_none() || reply.instance.as_ref() != instance => {
                self.new_instance(*node, profile(node)).await
            }
            (Some(instance), _) => Ok(*instance),
            (None, _) => Err(Error::unavailable(format!("node {node} does not answer"))),
        };
        let (mut ready, mut failure) = (current.clone(), None);
        for (node, instance) in wanted.iter().zip(join_all(wanted.iter().map(instance_for)).await) {
            if matches!(instance, Err(Error::Storage(_))) {
                unfit.insert(*node, Instant::now());
            }
            ready.extend(instance.map(|id| (*node, id)).map_err(|error| failure = Some(error)));
        }
        // One node that cannot start an instance must not keep the others from theirs, nor give one zone a quorum.
        let next = if wanted.iter().all(|node| ready.contains_key(node)) {
            wanted.clone()
        } else {
            let others = replica.catalog.members.nodes().keys().filter(|node| !ready.contains_key(node));
            policy::voters(&replica.catalog, &voting, &others.chain(unfit.keys()).copied().collect())
        };
        let instances = BTreeSet::from_iter(next.iter().map(|node| ready[node]));

        let membership = replica.membership.membership();
        let mut idle: BTreeSet<_> = membership.non_write_voter_ids().collect();
        // Those may still be receiving the catalog.
        idle.retain(|id| !wanted.iter().any(|node| self.started.lock().get(node) == Some(id)));
        if *membership.get_joint_config() != [instances.clone()] && !instances.is_empty() {
            tracing::info!(voters = ?wanted, "changing the voters");
            let _changing = self.changing.lock().await;
            self.instance.change_voters(instances).await?;
        } else if !idle.is_empty() {
            self.change(ChangeMembers::RemoveNodes(idle)).await?;
        } else {
            for (node, reply) in
                replies.iter().filter(|(node, _)| replica.catalog.members.nodes().contains_key(*node))
            {
                if let Some(instance) =
                    reply.instance.filter(|instance| !wanted.contains(node) && !instances.contains(instance))
                {
                    self.node
                        .call(
                            &profile(node).address,
                            StopInstance(self.instance.epoch, instance),
                            STEP_TIME_MAX,
                        )
                        .await?;
                }
            }
        }
        failure.map_or(Ok(()), Err)
    }

    /// Who should lead instead, if this node is slow or stopping, its disk fails, or too many cannot call it.
    fn successor(&self, catalog: &Catalog, voters: &BTreeMap<NodeId, InstanceId>) -> Option<InstanceId> {
        let replies = self.latest_replies.lock().clone();
        let others = voters.iter().filter(|(_, instance)| **instance != self.instance.id);
        let others = others.filter_map(|(node, instance)| {
            Some((node, replies.get(node).filter(|it| it.instance == Some(*instance))?))
        });
        let cut_off = others.clone().filter(|(_, reply)| reply.reach != Reach::Leader).count();
        let is_unfit = 2 * cut_off > voters.len()
            || self.node.is_slow()
            || self.node.disk_fails()
            || self.node.is_leaving();

        let machines_that_reach = |reach: Reach| {
            let nodes = replies
                .iter()
                .filter(|(node, it)| it.reach == reach && catalog.members.nodes().contains_key(*node));
            catalog.machines(nodes.map(|(node, _)| *node))
        };
        // At worst the cluster then has to do without this machine instead.
        let gained = machines_that_reach(Reach::OtherVoters);
        let stays = self.handed_over_before.is_some_and(|(at, stay)| at.elapsed() < stay);
        let needed = catalog.settings.copies().batch.max(catalog.settings.copies().segment);
        let is_asked = *self.node.0.unfit_in_term.lock() == Some(catalog.runs.term());
        let is_in_the_way = ((gained > 1 || is_asked) && !stays)
            || (gained > 0 && machines_that_reach(Reach::Leader) < needed);
        // The last leader may have handed over for the same reason.
        let is_new =
            |node: &NodeId| self.predecessor.as_ref() != Some(&catalog.members.nodes()[node].profile.address);

        let slow = self.node.slow_nodes();
        let fit = others.filter(|(node, reply)| {
            (is_unfit || (is_in_the_way && is_new(node)))
                && !slow.contains(node)
                && !reply.disk_fails
                && !reply.is_leaving
        });
        if is_unfit {
            return fit.max_by_key(|(_, reply)| reply.position)?.1.instance;
        }
        // In turn, or a few that cannot be called could pass the lead among themselves.
        let own = self.node.holder().map(|holder| holder.node);
        fit.min_by_key(|(node, _)| (Some(**node) < own, **node))?.1.instance
    }

    /// Returns once the instance has everything that was committed when it was started.
    async fn new_instance(&self, node: NodeId, profile: &Profile) -> Result<InstanceId, Error> {
        let take = StartInstance { epoch: self.instance.epoch, incarnation: profile.incarnation };
        let id = self.node.call(&profile.address, take, STEP_TIME_MAX).await?;
        self.started.lock().insert(node, id);
        let location = Location { disk: profile.disk, address: profile.address.clone() };
        let index = self.change(ChangeMembers::AddNodes([(id, location)].into())).await?;
        let mut metrics = self.instance.raft.metrics();
        let caught_up = metrics.wait_until(|metrics| {
            let matched = metrics.replication.as_ref().and_then(|all| *all.get(&id)?);
            matched.is_some_and(|matched| matched.index >= index)
        });
        let transfer_time = self.instance.applied.borrow().replica.transfer_time();
        match timeout(STEP_TIME_MAX + transfer_time, caught_up).await {
            Ok(Ok(_)) => Ok(id),
            _ => Err(Error::unavailable(format!("{} has not caught up", profile.address))),
        }
    }

    /// Returns the index of the change. Raft allows one at a time.
    async fn change(&self, change: ChangeMembers<InstanceId, Location>) -> Result<u64, Error> {
        let _changing = self.changing.lock().await;
        let changed = self.instance.raft.change_membership(change, false).await;
        Ok(changed.map_err(Error::unavailable)?.log_id.index)
    }
}
