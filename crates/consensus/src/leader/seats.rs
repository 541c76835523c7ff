//! Keeps a live seat on each node that should vote. A new seat is a learner until it has caught up, and
//! then replaces the old one by Raft's joint consensus.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use tessera_catalog::{NodeId, Profile, policy};
use tokio::time::{sleep, timeout};

use super::Reign;
use crate::Error;
use crate::member::Pulse;
use crate::recovery::{SeatId, Sitter};
use crate::replica::Replica;
use crate::seat::{TakeSeat, Vacate};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const STEP_TIME_MAX: Duration = Duration::from_secs(5);

/// A node that could not store a seat, as on a full or broken disk, is not offered another for this long.
const UNFIT_FOR: Duration = Duration::from_secs(10);

/// The members that vote, with their seats; during a change, the newer ones.
pub fn voters(replica: &Replica) -> BTreeMap<NodeId, SeatId> {
    let (seats, nodes) = (replica.seating.membership(), &replica.catalog.nodes);
    let member = |seat: &SeatId| {
        let sitter = seats.get_node(seat)?;
        let (node, _) = (nodes.iter().find(|(_, node)| node.profile.disk == sitter.disk))
            .or_else(|| nodes.iter().find(|(_, node)| node.profile.address == sitter.address))?;
        Some((*node, *seat))
    };
    seats.get_joint_config().iter().flatten().filter_map(member).collect()
}

impl Reign {
    pub(super) async fn keep_seats_filled(&self) {
        let (mut pulses, mut unfit) = (self.node.0.pulses.subscribe(), BTreeMap::new());
        loop {
            pulses.mark_unchanged();
            if let Err(error) = self.fill_seats(&mut unfit).await {
                tracing::warn!(%error, "cannot change the voters yet");
                sleep(RETRY_PAUSE).await;
            }
            timeout(CHECK_INTERVAL, pulses.changed()).await.ok();
        }
    }

    async fn fill_seats(&self, unfit: &mut BTreeMap<NodeId, Instant>) -> Result<(), Error> {
        let replica = self.seat.applied.borrow().replica.clone();
        let (current, pulses) = (voters(&replica), self.node.0.pulses.borrow().clone());
        let profile = |node: &NodeId| &replica.catalog.nodes[node].profile;
        unfit.retain(|_, since| since.elapsed() < UNFIT_FOR);
        let (seated, passed_over) = (current.keys().copied().collect(), unfit.keys().copied().collect());
        let wanted = policy::voters(&replica.catalog, &seated, &passed_over);

        if let Some(heir) = self.heir(&current, &pulses) {
            self.seat.raft.trigger().transfer_leader(heir).await.map_err(Error::unavailable)?;
            return Err(Error::unavailable("the leader is slow or cannot be called, and hands over"));
        }

        let seat_for = async |node: &NodeId| match (current.get(node), pulses.get(node)) {
            (seat, Some(pulse)) if seat.is_none() || pulse.seat.as_ref() != seat => {
                self.new_seat(profile(node)).await
            }
            (Some(seat), _) => Ok(*seat),
            (None, _) => Err(Error::unavailable(format!("node {node} does not answer"))),
        };
        let (mut seats, mut failure) = (BTreeSet::new(), None);
        for (node, seat) in wanted.iter().zip(join_all(wanted.iter().map(seat_for)).await) {
            if matches!(seat, Err(Error::Storage(_))) {
                unfit.insert(*node, Instant::now());
            }
            // One node that cannot take a seat must not keep the others from theirs.
            seats.extend(seat.map_err(|error| failure = Some(error)).ok().or(current.get(node).copied()));
        }
        if seats.len() < wanted.len() {
            let staying = current.iter().filter(|(node, _)| !wanted.contains(node));
            seats.extend(staying.map(|(_, seat)| *seat).take(wanted.len() - seats.len()));
        }

        let membership = replica.seating.membership();
        let idle: BTreeSet<_> = membership.non_write_voter_ids().collect();
        if *membership.get_joint_config() != [seats.clone()] && !seats.is_empty() {
            tracing::info!(voters = ?wanted, "changing the seats");
            self.change(ChangeMembers::ReplaceAllVoters(seats)).await?;
        } else if !idle.is_empty() {
            self.change(ChangeMembers::RemoveNodes(idle)).await?;
        } else {
            for (node, pulse) in pulses.iter().filter(|(node, _)| replica.catalog.nodes.contains_key(*node)) {
                if let Some(seat) = pulse.seat.filter(|seat| !wanted.contains(node) && !seats.contains(seat))
                {
                    self.node
                        .call(&profile(node).address, Vacate(self.seat.epoch, seat), STEP_TIME_MAX)
                        .await?;
                }
            }
        }
        failure.map_or(Ok(()), Err)
    }

    /// Who should lead instead, if this node is slow or most voters cannot call it.
    fn heir(&self, voters: &BTreeMap<NodeId, SeatId>, pulses: &BTreeMap<NodeId, Pulse>) -> Option<SeatId> {
        let others = voters.iter().filter(|(_, seat)| **seat != self.seat.id);
        let others = others
            .filter_map(|(node, seat)| Some((node, pulses.get(node).filter(|it| it.seat == Some(*seat))?)));
        let is_unfit = 2 * others.clone().filter(|(_, pulse)| pulse.is_mute).count() > voters.len()
            || self.node.is_slow();
        let slow = self.node.slow_nodes();
        let fit = others.filter(|(node, _)| is_unfit && !slow.contains(node));
        fit.max_by_key(|(_, pulse)| pulse.position)?.1.seat
    }

    /// Returns once the seat has everything that was committed when it was taken.
    async fn new_seat(&self, profile: &Profile) -> Result<SeatId, Error> {
        let take = TakeSeat { epoch: self.seat.epoch, incarnation: profile.incarnation };
        let id = self.node.call(&profile.address, take, STEP_TIME_MAX).await?;
        let sitter = Sitter { disk: profile.disk, address: profile.address.clone() };
        let index = self.change(ChangeMembers::AddNodes([(id, sitter)].into())).await?;
        let mut metrics = self.seat.raft.metrics();
        let caught_up = metrics.wait_until(|metrics| {
            let matched = metrics.replication.as_ref().and_then(|all| *all.get(&id)?);
            matched.is_some_and(|matched| matched.index >= index)
        });
        match timeout(STEP_TIME_MAX, caught_up).await {
            Ok(Ok(_)) => Ok(id),
            _ => Err(Error::unavailable(format!("{} has not caught up", profile.address))),
        }
    }

    /// Returns the index of the change. Raft allows one at a time.
    async fn change(&self, change: ChangeMembers<SeatId, Sitter>) -> Result<u64, Error> {
        let _changing = self.changing.lock().await;
        let changed = self.seat.raft.change_membership(change, false).await;
        Ok(changed.map_err(Error::unavailable)?.log_id.index)
    }
}
