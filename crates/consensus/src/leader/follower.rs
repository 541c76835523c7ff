//! The leader's dealings with one node: pushing the log to it unless a relay does, and noticing when it stops answering.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tessera_catalog::{Catalog, Command, Health, Holder, MemberCommand, NodeId, SettingCommand, policy};
use tessera_peer::PeerError;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::donors::{DONATING_NODES_MIN, Donate, Donation, Sender};
use super::state::{LeaderState, quorum_silence};
use crate::Error;
use crate::entry::Proposal;
use crate::heartbeat::{Heartbeat, HeartbeatReply, Reach};
use crate::replica::{CatchUp, Position};
use crate::slow::relief::{Steadying, to_relieve};
use crate::slow::strain::spacing;
use crate::slow::verdict::verdict;
use crate::system::now_ms;

const HEARTBEAT: Duration = Duration::from_millis(250);
/// These two limit the time without progress.
const PUSH_TIME_MAX: Duration = Duration::from_secs(4);
const REPLICA_TIME_MAX: Duration = Duration::from_secs(15);

/// Silence is counted in ticks that the leader has lived through, so time in which the leader itself was
/// paused or starved is not held against anyone.
const TICK: Duration = Duration::from_millis(100);
const TICKS_UNTIL_DOWN: u32 = (policy::SILENCE_MAX.1.as_millis() / TICK.as_millis()) as u32;
/// The leader before had been silent for about so long when the election began.
const TICKS_OF_ELECTION: u32 = 8;

/// The timers for all nodes end at multiples of this, so that the leader of a large cluster wakes once for dozens of them.
const STEP: Duration = Duration::from_millis(25);

/// A host that has had two machine names for this long is taken for two machines.
const RENAMING_TIME_MAX: Duration = Duration::from_secs(600);

type Answer = Result<Result<HeartbeatReply, Error>, PeerError>;

impl LeaderState {
    /// Ends once the node has been removed.
    pub(super) async fn serve_follower(self: Arc<Self>, node: NodeId) {
        let silence = AtomicU32::new(0);
        tokio::select! {
            () = self.push(node, &silence) => {}
            () = self.judge(node, &silence) => {}
        }
        self.set_reply(node, None);
    }

    async fn push(&self, node: NodeId, silence: &AtomicU32) {
        let mut applied = self.instance.applied.clone();
        let Some(mut member) = applied.borrow().replica.catalog.members.nodes().get(&node).cloned() else {
            return;
        };
        if self.predecessor.as_ref() == Some(&member.profile.address) {
            silence.store(TICKS_OF_ELECTION, Relaxed);
        }
        // Where the node is, if it is to be sent entries; and where the leader was when it last pushed.
        let (mut position, mut due) = (None, Position::default());
        loop {
            let state = applied.borrow_and_update().clone();
            let current = state.replica.catalog.members.nodes().get(&node);
            member = current.cloned().unwrap_or(member);
            let address = &member.profile.address;
            let answer = match position.map_or(Some(Vec::new()), |position| state.since(position)) {
                Some(entries) => {
                    self.send(node, address, CatchUp::Entries(entries), None, PUSH_TIME_MAX).await
                }
                None => self.send_replica(node, address, silence).await,
            };
            let is_dead = match &answer {
                Ok(Ok(reply)) => {
                    reply.disk_fails
                        || (reply.incarnation != member.profile.incarnation && member.health == Health::Up)
                }
                Err(PeerError::Unreachable(error)) => error.kind() == io::ErrorKind::ConnectionRefused,
                _ => false,
            };
            let reply = answer.ok().and_then(Result::ok);
            position = reply.map(|reply| reply.position);
            match reply {
                Some(reply) => self.latest_replies.lock().insert(node, reply),
                None => self.latest_replies.lock().remove(&node),
            };
            let reply = reply.filter(|reply| reply.incarnation == member.profile.incarnation);
            self.set_reply(node, reply);
            if reply.is_some_and(|reply| reply.reach == Reach::Leader && !reply.disk_fails) {
                silence.store(0, Relaxed);
            } else if is_dead {
                // A closed port, another process or a failing disk is no sign of mere slowness, so there is no need to wait.
                silence.fetch_max(TICKS_UNTIL_DOWN, Relaxed);
            }
            let keeps_up = reply.is_some_and(|reply| reply.is_relayed && reply.position >= due);
            due = state.replica.position();
            let pause = self.paced_for(node, HEARTBEAT);
            match position {
                _ if keeps_up && current.is_some() => {
                    position = None;
                    sleep_until(self.in_step(pause)).await;
                }
                Some(position) if position < state.replica.position() => {}
                // A removed node has now been told, if it can be.
                _ if current.is_none() => return,
                Some(_)
                    if matches!(
                        timeout_at(self.in_step(pause), applied.changed()).await,
                        Ok(Ok(())) | Err(_)
                    ) => {}
                _ => sleep(self.paced_for(node, TICK)).await,
            }
        }
    }

    async fn send(
        &self,
        node: NodeId,
        address: &str,
        news: CatchUp,
        donation: Option<Donation>,
        limit: Duration,
    ) -> Answer {
        let (quorum_silence, slow) = (quorum_silence(&self.instance), self.slow.lock().clone());
        let site = self.node.0.site.lock().choose();
        let (leader, strain) = (self.leader.clone(), self.strain_for(node));
        let heartbeat = Heartbeat { leader, site, news, donation, quorum_silence, slow, strain };
        self.node.deliver(address, heartbeat, limit).await
    }

    fn strain_for(&self, node: NodeId) -> (f32, f32) {
        let votes = self.latest_replies.lock().get(&node).is_some_and(|it| it.instance.is_some());
        let nodes = self.instance.applied.borrow().replica.catalog.members.nodes().len();
        (*self.strain.lock(), spacing(nodes, votes))
    }

    fn paced_for(&self, node: NodeId, usual: Duration) -> Duration {
        let (strain, spacing) = self.strain_for(node);
        usual.mul_f32(strain * spacing)
    }

    /// The [`STEP`] that is nearest to the end of a `pause`.
    fn in_step(&self, pause: Duration) -> Instant {
        let origin = self.node.0.started_at;
        origin + STEP.mul_f64((origin.elapsed() + pause).div_duration_f64(STEP).round())
    }

    /// Waits for its turn. The node has just answered, so however long all this takes, it is not called gone for that.
    async fn send_replica(&self, node: NodeId, address: &str, silence: &AtomicU32) -> Answer {
        let send = async {
            let sender = self.donors.next_sender().await;
            let replica = self.instance.applied.borrow().replica.clone();
            let limit = REPLICA_TIME_MAX + replica.transfer_time();
            let has_donors = replica.catalog.members.nodes().len() >= DONATING_NODES_MIN;
            let (news, donation, limit) = match &sender {
                Sender::Leader(_) => (CatchUp::Replica(replica), None, limit),
                Sender::Donor(donor) => (
                    CatchUp::Entries(Vec::new()),
                    Some((donor.clone(), Donate(replica.position()), limit)),
                    2 * limit,
                ),
            };
            tracing::debug!(%node, is_donated = donation.is_some(), "sending the whole catalog");
            let answer = self.send(node, address, news, donation, limit).await;
            if has_donors && matches!(answer, Ok(Ok(_))) {
                self.donors.add(address.to_owned());
                if let Sender::Donor(donor) = sender {
                    self.donors.add(donor);
                }
            }
            answer
        };
        let mut send = pin!(send);
        loop {
            match timeout(TICK, &mut send).await {
                Ok(answer) => return answer,
                Err(_) => silence.fetch_min(TICKS_UNTIL_DOWN, Relaxed),
            };
        }
    }

    async fn judge(&self, node: NodeId, silence: &AtomicU32) {
        let (mut judged, mut is_up) = (None::<Holder>, true);
        loop {
            sleep_until(self.in_step(if is_up { self.paced_for(node, TICK) } else { TICK })).await;
            let catalog = self.instance.applied.borrow().replica.catalog.clone();
            is_up = catalog.is_up(node);
            let Some(holder) = catalog.holder(node) else { continue };
            // A new process does not answer for the silence of the last.
            if judged.replace(holder).is_some_and(|before| before != holder) {
                silence.store(0, Relaxed);
            }
            let ticks = silence.fetch_add(1, Relaxed);
            let health = match catalog.members.nodes()[&node].health {
                Health::Up if policy::is_given_up(&catalog, node, TICK * ticks, now_ms()) => Health::Down,
                Health::Down
                    if TICK * ticks.saturating_sub(TICKS_UNTIL_DOWN) > self.node.0.config.gone_after =>
                {
                    Health::Gone
                }
                _ => continue,
            };
            tracing::warn!(%node, ?health, "a node does not answer");
            // Through this instance alone: the verdict must not outlive the term.
            self.write(MemberCommand::Silent { holder, health }.into()).await;
        }
    }

    /// Keeps the strain and the verdict on slow nodes up to date. One that has yet to answer this leader keeps its last.
    pub(super) async fn judge_speeds(&self) {
        loop {
            sleep(HEARTBEAT).await;
            let strain = self.node.strain_of_cluster();
            *self.strain.lock() = strain;
            let (catalog, before) = (self.node.local(), self.slow.lock().clone());
            let nodes: BTreeMap<_, _> = self
                .node
                .0
                .heartbeat_replies
                .borrow()
                .iter()
                .map(|(node, reply)| (*node, reply.fitness))
                .collect();
            let mut slow = verdict(&nodes, &before);
            slow.extend(before.iter().filter(|node| !nodes.contains_key(node) && catalog.is_up(**node)));
            if slow != before {
                tracing::warn!(?slow, "the nodes to work around have changed");
                *self.slow.lock() = slow;
            }
        }
    }

    /// Keeps the catalog's list of the nodes that are short of CPU up to date.
    pub(super) async fn relieve(&self) {
        let mut steadying = Steadying::default();
        loop {
            // By then all have answered a new leader. It also bounds how often the list changes.
            sleep(HEARTBEAT).await;
            let catalog = self.instance.applied.borrow().replica.catalog.clone();
            let nodes = loop {
                let share = |(node, reply): (&NodeId, &HeartbeatReply)| Some((*node, reply.fitness.cpu?));
                let shares = self.node.0.heartbeat_replies.borrow().iter().filter_map(share).collect();
                let before = catalog.members.relieved();
                let nodes = steadying.lasting(to_relieve(&shares, before), before, Instant::now().into_std());
                if nodes != *before {
                    break nodes;
                }
                sleep(self.node.0.network.stretched(TICK / 2)).await;
            };
            tracing::info!(?nodes, "the nodes that are short of CPU have changed");
            self.write(MemberCommand::Relieve { nodes }.into()).await;
        }
    }

    /// Has the copies grow once there are more machines, as when members have moved, or a drain was called off.
    pub(super) async fn raise_copies(&self) {
        let mut renamed_since = None;
        loop {
            sleep(self.node.0.network.stretched(TICK)).await;
            let (catalog, mut answering) =
                (self.instance.applied.borrow().replica.catalog.clone(), self.node.answering());
            let renamed = self.perhaps_being_renamed(&catalog);
            renamed_since = (!renamed.is_empty()).then(|| renamed_since.unwrap_or_else(Instant::now));
            if renamed_since.is_some_and(|since| since.elapsed() < RENAMING_TIME_MAX) {
                answering.retain(|holder| !renamed.contains(&holder.node));
            }
            if catalog.copies_with(&answering) != catalog.settings.copies() {
                self.write(SettingCommand::RaiseCopies { answering }.into()).await;
            }
        }
    }

    /// Where the nodes of one host go by just two machine names, those with the second. That is how a host looks while
    /// its nodes are restarted in turn under a new name.
    fn perhaps_being_renamed(&self, catalog: &Catalog) -> Vec<NodeId> {
        let mut hosts = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for (id, reply) in self.node.0.heartbeat_replies.borrow().iter() {
            if let Some((host, node)) = reply.host.zip(catalog.members.nodes().get(id)) {
                hosts.entry(host).or_default().entry(&node.profile.machine).or_default().push(*id);
            }
        }
        let twice_named = hosts.into_values().filter(|names| names.len() == 2);
        twice_named.filter_map(|names| names.into_values().next_back()).flatten().collect()
    }

    fn set_reply(&self, node: NodeId, reply: Option<HeartbeatReply>) {
        self.node.0.heartbeat_replies.send_if_modified(|replies| {
            let before = match reply {
                Some(reply) => replies.insert(node, reply),
                None => replies.remove(&node),
            };
            before.map(|it| it.instance) != reply.map(|it| it.instance)
        });
    }

    async fn write(&self, command: Command) {
        let after = self.instance.applied.borrow().replica.position().index;
        let proposal = Proposal::new(after, command);
        if let Err(error) = self.instance.raft.client_write(proposal).await {
            tracing::debug!(%error, "the leader could not write");
        }
    }
}
