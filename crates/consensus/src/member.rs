//! What every node does: follow the leader's pushes, join, check its files, and say when it is ready.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tessera_catalog::{Holder, MemberCommand, NodeId, Refusal, policy};
use tokio::time::{Instant, sleep, timeout};

use crate::calls::Request;
use crate::heartbeat::{Heartbeat, HeartbeatReply, LEADER_LOST, Leader, Reach};
use crate::replica::CatchUp;
use crate::system::{blocking, boot_id, random};
use crate::{Consensus, Error};

pub const NOT_ACCEPTED: &str = "the catalog to accept this node: ";
const PAUSE: Duration = Duration::from_millis(100);

impl Request for Heartbeat {
    const NAME: &'static str = "catalog.heartbeat";
    const IS_TRANSFER: bool = true;
    type Reply = HeartbeatReply;

    async fn answer(self, node: Consensus) -> Result<HeartbeatReply, Error> {
        let epoch = self.leader.epoch;
        let reach = node.reach_of(&self.leader);
        node.0
            .site
            .lock()
            .check(&self.site, true)
            .inspect_err(|_| node.note_stranger(&self.leader.address))?;
        if node.0.identity.lock().cluster.is_none() {
            node.0.site.lock().join(&self.site, false);
        }
        node.follow(self.leader.clone()).await?;
        node.0.site.lock().follow(&self.site);
        node.0.strain.lock().told = self.strain;
        node.note_delay(Duration::ZERO);
        *node.0.pushed_at.lock() = Some(Instant::now());
        *node.0.lost_at.lock() = Instant::now() + node.paced(LEADER_LOST).saturating_sub(self.quorum_silence);
        *node.0.slow.lock() = self.slow;
        let instance = node.instance().filter(|instance| instance.epoch == epoch);
        // A founder has the whole catalog already, and the leader shows that it is committed.
        if let Some(instance) = instance.as_ref().filter(|_| node.position().epoch < epoch) {
            let replica = instance.applied.borrow().replica.clone();
            node.take_from(&self.leader, CatchUp::Replica(replica))?;
        }
        let news = match self.donation {
            Some((donor, request, limit)) => CatchUp::Replica(node.call(&donor, request, limit).await?),
            None => self.news,
        };
        node.take_from(&self.leader, news)?;
        Ok(HeartbeatReply {
            incarnation: node.0.profile.incarnation,
            host: boot_id(),
            position: node.position(),
            instance: instance.map(|instance| instance.id),
            reach,
            disk_fails: node.disk_fails(),
            is_leaving: node.is_leaving(),
            is_relayed: node.is_relayed(),
            fitness: *node.0.fitness.lock(),
        })
    }
}

impl Consensus {
    /// Takes in a leader's news, unless its group has gone on without some of what this process has seen.
    fn take_from(&self, leader: &Leader, news: CatchUp) -> Result<(), Error> {
        if self.take_in(leader.epoch, news) {
            return Ok(());
        }
        self.start_afresh(leader.clone(), "the new group of voters may lack some of what this node has seen");
        Err(self.waiting())
    }

    /// Says what is wrong with the disk, such as "hangs". Meanwhile this node is not ready and does not lead, and the
    /// leader calls it down, and in time gone.
    pub fn set_disk_fault(&self, fault: Option<String>) {
        if std::mem::replace(&mut *self.0.disk_fault.lock(), fault.clone()) != fault {
            fault.inspect(|fault| tracing::error!("the disk {fault}; the others will do without this node"));
            self.wait_for("the catalog to accept this node".into());
        }
    }

    /// Returns if the catalog turns this node away for lack of memory. The process should then end, since it may be sent the catalog all the same.
    pub async fn until_too_small(&self) -> Refusal {
        self.0.too_small.wait().await.clone()
    }

    /// Keeps the catalog's record of this node true, and `ready` up to date.
    pub(crate) async fn take_part(self) {
        let (mut copy, mut was_ready) = (self.0.copy.subscribe(), false);
        loop {
            copy.mark_unchanged();
            self.0.has_joined.fetch_or(self.holder().is_some(), SeqCst);
            let ready = self.holder().filter(|holder| {
                self.local().is_up(holder.node)
                    && !self.disk_fails()
                    && self.was_pushed_within(LEADER_LOST)
                    && (was_ready || self.votes_if_due(holder.node))
            });
            was_ready |= ready.is_some();
            if ready.is_some() {
                // What it last waited for must not be given as the reason for the next wait.
                "the leader".clone_into(&mut self.0.waiting_for.lock());
            }
            self.0.ready.send_if_modified(|before| std::mem::replace(before, ready) != ready);
            if let Err(error) = self.report_in().await {
                self.wait_for(format!("{NOT_ACCEPTED}{error}"));
                sleep(5 * PAUSE).await;
            }
            timeout(self.0.network.stretched(PAUSE), copy.changed()).await.ok();
        }
    }

    /// A restarted voter is not ready before it votes again, so that nodes can be restarted in turn.
    fn votes_if_due(&self, node: NodeId) -> bool {
        let replica = self.0.copy.borrow().replica.clone();
        let voters = replica.membership.membership().get_joint_config();
        let votes = self
            .instance()
            .is_some_and(|instance| matches!(&voters[..], [only] if only.contains(&instance.id)));
        votes
            || !policy::voters(&replica.catalog, &replica.voters().into_keys().collect(), &[].into())
                .contains(&node)
    }

    async fn report_in(&self) -> Result<(), Error> {
        // One that reaches the leader only with small calls would be called down again at once.
        let is_in_touch = self.recent_leader().is_some_and(|leader| self.reach_of(&leader) == Reach::Leader);
        match self.holder() {
            _ if self.disk_fails() || self.is_leaving() => Ok(()),
            None if self.0.leader.borrow().is_some() => self.join().await,
            Some(holder) if !self.local().is_up(holder.node) && !self.local().may_be_up(holder.node) => {
                let catalog = self.local();
                self.wait_for(match catalog.has_spared(holder.node) {
                    true => catalog.why_unerased(holder.node),
                    false => catalog
                        .erasing_error(holder.node)
                        .unwrap_or_else(|| "its disk to be rid of what was purged".into()),
                });
                Ok(())
            }
            // Once it is up, the others delete the chunks of a lost history that it has not reported.
            _ if self.compared().is_none() => Ok(()),
            Some(holder) if !self.local().is_up(holder.node) && is_in_touch => self.check_files(holder).await,
            _ => Ok(()),
        }
    }

    /// A node that joins with a copy of this one's disk takes its place in the catalog. Heartbeats then go to the new
    /// address, so this node's copy never shows it. If its address is still listed, it is only cut off, or has a successor there.
    pub(crate) async fn rejoin_if_displaced(&self, leader: &Leader) -> Result<(), Error> {
        let is_displaced = self.holder().is_some()
            && !self.was_pushed_within(LEADER_LOST)
            && !self.disk_fails()
            && self.identify(&leader.address).await.is_ok_and(|leader| !leader.lists_caller);
        if is_displaced { self.join().await } else { Ok(()) }
    }

    async fn join(&self) -> Result<(), Error> {
        blocking(|| tessera_failpoints::failpoint("member-before-joining")).await?;
        if let Some(leader) = self.leader_if_disk_is_a_neighbours().await {
            self.remember(|identity| identity.disk = random()).await?;
            self.start_afresh(
                leader,
                "its disk is a copy of another member's, and now has a name of its own",
            );
            return Err(self.waiting());
        }
        // The leader pushes nothing to a node that it does not know, so ask it how far the log is.
        let after = self.committed().await?.position;
        let mut joined =
            self.propose_after(after, MemberCommand::Join { profile: self.0.profile.clone() }.into()).await;
        // A copy of this disk may have been started while this node was down.
        if matches!(joined, Err(Error::Refused(Refusal::DiskInUse(_)))) {
            joined = self
                .propose_after(after, MemberCommand::Reclaim { profile: self.0.profile.clone() }.into())
                .await;
        }
        if let Err(Error::Refused(refusal @ Refusal::NoRoomForRecords { .. })) = &joined {
            _ = self.0.too_small.set(refusal.clone());
        }
        // Its disk may have history that the cluster lacks all the same.
        if matches!(joined, Err(Error::Refused(_))) {
            let leader = self.0.leader.borrow().clone();
            self.0.other_leader.send_replace(leader);
        }
        self.0.has_joined.fetch_or(joined.is_ok(), SeqCst);
        joined.map(drop)
    }

    /// The leader, if this node is at one member's address with a copy of the disk on which another is running, or with that of one
    /// that was removed. It would be turned away, or take that one's place. Under a new name the disk counts as a replacement.
    /// A node that has merely moved finds nobody on its disk.
    async fn leader_if_disk_is_a_neighbours(&self) -> Option<Leader> {
        let (leader, own) = (self.0.leader.borrow().clone()?, &self.0.profile);
        let members = self.members_known_to(&leader.address, leader.epoch.cluster).await.ok()?;
        members.disks.get(&own.address).filter(|disk| **disk != own.disk)?;
        if members.has_removed(own.disk) {
            return Some(leader);
        }
        let (address, _) = members.disks.iter().find(|(_, disk)| **disk == own.disk)?;
        // That one has then taken the place from this process. Were it taken back whenever the other is out of reach, they would take turns.
        if self.0.has_joined.load(SeqCst) {
            return Some(leader);
        }
        let neighbour = self.identify(address).await.ok()?.profile;
        (neighbour.disk == own.disk && neighbour.incarnation != own.incarnation).then_some(leader)
    }

    async fn check_files(&self, holder: Holder) -> Result<(), Error> {
        let (catalog, holds) = (self.local(), self.0.config.holds.clone());
        let ready = blocking(move || {
            let missing = catalog.files_on(holder.node).filter(|(id, file)| !holds(file.label(*id)));
            MemberCommand::Ready { holder, missing: missing.map(|(id, _)| id).collect() }.into()
        });
        self.propose(ready.await?).await.map(drop)
    }

    /// Only a hint for the next start, so a full disk may go without.
    pub(crate) async fn remember_voters(&self) {
        let membership = self.0.copy.borrow().replica.membership.clone();
        let voters: Vec<_> = membership.membership().nodes().map(|(_, it)| it.address.clone()).collect();
        if !voters.is_empty() {
            let site = self.site_here();
            self.remember(|identity| (identity.voters, identity.site) = (voters, site)).await.ok();
        }
    }

    /// Work on the disk that can wait. It has a task of its own, so that a slow disk delays nothing else.
    pub(crate) async fn keep_tidying(self) {
        loop {
            sleep(self.0.network.stretched(2 * PAUSE)).await;
            self.remember_voters().await;
            if let Err(error) = self.tend_instance().await {
                tracing::warn!(%error, "cannot clean up after a Raft instance");
            }
        }
    }
}
