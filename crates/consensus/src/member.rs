//! What every node does: follow the leader's pushes, join, check its files, and say when it is ready.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::{Command, Holder, NodeId, policy};
use tokio::time::{Instant, sleep, timeout};

use crate::calls::Request;
use crate::identity::Identity;
use crate::recovery::{Epoch, SeatId};
use crate::replica::{Applied, News, Position};
use crate::slow::Fitness;
use crate::{Consensus, Error, blocking, leader};

/// A leader that has been silent for this long is looked for.
const LEADER_RECENT: Duration = Duration::from_secs(1);
/// A node that has heard from no leader for this long stops saying that it is ready, and turns readers away.
const LEADER_LOST: Duration = Duration::from_secs(4);
const PING_INTERVAL: Duration = Duration::from_millis(500);
const PING_TIME_MAX: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(100);

/// A later leader is greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Leader {
    pub epoch: Epoch,
    pub term: u64,
    pub address: String,
}

/// The leader's heartbeat, with whatever it has committed that the node lacks and no relay will bring.
#[derive(Clone, Serialize, Deserialize)]
pub struct Push {
    pub leader: Leader,
    pub news: News,
    /// How long ago a quorum last answered the leader.
    pub quorum_silence: Duration,
    pub slow: BTreeSet<NodeId>,
}

/// A node's answer to a push.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pulse {
    pub incarnation: u64,
    pub position: Position,
    /// Its live seat in the leader's group.
    pub seat: Option<SeatId>,
    /// It can be called by the leader, but cannot call it.
    pub is_mute: bool,
    /// Its disk hangs, so it is to be taken for dead.
    pub disk_hangs: bool,
    /// It gets the log from another node.
    pub is_relayed: bool,
    pub fitness: Fitness,
}

impl Request for Push {
    const NAME: &'static str = "catalog.push";
    type Reply = Pulse;

    async fn answer(self, node: Consensus) -> Result<Pulse, Error> {
        let epoch = self.leader.epoch;
        let is_mute = node.0.unreachable_leader.lock().as_ref() == Some(&self.leader);
        node.follow(self.leader).await?;
        *node.0.pushed_at.lock() = Some(Instant::now());
        *node.0.lost_at.lock() = Instant::now() + LEADER_LOST.saturating_sub(self.quorum_silence);
        *node.0.slow.lock() = self.slow;
        node.take_in(epoch, self.news);
        let seat = node.seat().filter(|seat| seat.epoch == epoch).map(|seat| seat.id);
        Ok(Pulse {
            incarnation: node.0.profile.incarnation,
            position: node.position(),
            seat,
            is_mute,
            disk_hangs: *node.0.disk_hangs.lock(),
            is_relayed: node.is_relayed(),
            fitness: *node.0.fitness.lock(),
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ping;

impl Request for Ping {
    const NAME: &'static str = "cluster.ping";
    type Reply = ();

    async fn answer(self, _: Consensus) -> Result<(), Error> {
        Ok(())
    }
}

impl Consensus {
    /// Pushes show that the leader can call this node. A firewall may still bar the other way.
    pub(crate) async fn ping_leader(self) {
        loop {
            sleep(PING_INTERVAL).await;
            let Some(leader) = self.recent_leader() else { continue };
            let is_reached = self.call(&leader.address, Ping, PING_TIME_MAX).await.is_ok();
            *self.0.unreachable_leader.lock() = (!is_reached).then_some(leader);
        }
    }

    /// Brings this node's copy forward, by as much of the news from `epoch` as follows on from it.
    pub(crate) fn take_in(&self, epoch: Epoch, news: News) {
        self.0.copy.send_if_modified(|copy| {
            let before = copy.replica.position();
            match news {
                News::Replica(whole) if whole.position() > before => *copy = Applied::new(whole),
                News::Entries(entries) if epoch == before.epoch => {
                    for entry in entries {
                        if entry.log_id.index == copy.replica.position().index + 1 {
                            copy.apply(entry);
                        }
                    }
                }
                _ => {}
            }
            let changed = copy.replica.position() != before;
            if changed {
                self.0.catalog.send_replace(copy.replica.catalog.clone());
            }
            changed
        });
    }

    pub(crate) fn position(&self) -> Position {
        self.0.copy.borrow().replica.position()
    }

    /// The leader, if it has just been heard from.
    pub(crate) fn recent_leader(&self) -> Option<Leader> {
        self.0.leader.borrow().clone().filter(|_| self.was_pushed_within(LEADER_RECENT))
    }

    fn was_pushed_within(&self, time: Duration) -> bool {
        self.0.pushed_at.lock().is_some_and(|at| at.elapsed() < time)
    }

    /// Sends requests to this leader from now on, unless a later one is known.
    pub(crate) async fn follow(&self, leader: Leader) -> Result<(), Error> {
        self.belong_to(leader.epoch.cluster).await?;
        let leader = Some(leader);
        self.0.leader.send_if_modified(|known| {
            let is_later = leader > *known;
            if is_later {
                known.clone_from(&leader);
            }
            is_later
        });
        if *self.0.leader.borrow() == leader {
            Ok(())
        } else {
            Err(Error::unavailable("a later leader is known"))
        }
    }

    pub(crate) fn identity(&self) -> Identity {
        self.0.identity.lock().clone()
    }

    /// Changes the identity, on disk first.
    pub(crate) async fn remember(&self, change: impl FnOnce(&mut Identity)) -> Result<(), Error> {
        let _saving = self.0.saving_identity.lock().await;
        let mut identity = self.identity();
        change(&mut identity);
        if identity != self.identity() {
            let dir = self.0.config.dir.clone();
            *self.0.identity.lock() = blocking(move || identity.save(&dir).map(|()| identity)).await??;
        }
        Ok(())
    }

    pub(crate) fn check_cluster(&self, cluster: u64) -> Result<(), Error> {
        match self.0.identity.lock().cluster {
            Some(own) if own != cluster => Err(Error::unavailable("the node belongs to another cluster")),
            _ => Ok(()),
        }
    }

    pub(crate) async fn belong_to(&self, cluster: u64) -> Result<(), Error> {
        if self.0.identity.lock().cluster.is_none() {
            self.remember(|identity| identity.cluster = identity.cluster.or(Some(cluster))).await?;
        }
        self.check_cluster(cluster)
    }

    /// While its disk hangs this node is not ready, and the leader calls it down, and in time gone.
    pub fn set_disk_hangs(&self, hangs: bool) {
        if !std::mem::replace(&mut *self.0.disk_hangs.lock(), hangs) && hangs {
            tracing::error!("the disk hangs; the others will do without this node");
        }
        if hangs {
            self.wait_for("its disk, which hangs".into());
        }
    }

    /// Says what stands between the node and being ready.
    pub(crate) fn wait_for(&self, what: String) {
        let mut waiting_for = self.0.waiting_for.lock();
        if *waiting_for != what {
            tracing::info!("waiting for {what}");
            *waiting_for = what;
        }
    }

    /// Keeps the catalog's record of this node true, and `ready` up to date.
    pub(crate) async fn take_part(self) {
        let (mut copy, mut was_ready) = (self.0.copy.subscribe(), false);
        loop {
            copy.mark_unchanged();
            let ready = self.holder().filter(|holder| {
                self.local().is_up(holder.node)
                    && !*self.0.disk_hangs.lock()
                    && self.was_pushed_within(LEADER_LOST)
                    && (was_ready || self.has_due_seat(holder.node))
            });
            was_ready |= ready.is_some();
            self.0.ready.send_if_modified(|before| std::mem::replace(before, ready) != ready);
            if let Err(error) = self.report_in().await {
                self.wait_for(format!("the catalog to accept this node: {error}"));
                sleep(5 * PAUSE).await;
            }
            timeout(PAUSE, copy.changed()).await.ok();
        }
    }

    /// A restarted voter is not ready before it votes again, so that nodes can be restarted in turn.
    fn has_due_seat(&self, node: NodeId) -> bool {
        let replica = self.0.copy.borrow().replica.clone();
        let voters = replica.seating.membership().get_joint_config();
        let votes = self.seat().is_some_and(|seat| matches!(&voters[..], [only] if only.contains(&seat.id)));
        votes
            || !policy::voters(&replica.catalog, &leader::voters(&replica).into_keys().collect(), &[].into())
                .contains(&node)
    }

    async fn report_in(&self) -> Result<(), Error> {
        match self.holder() {
            _ if *self.0.disk_hangs.lock() => Ok(()),
            None if self.0.leader.borrow().is_some() => self.join().await,
            Some(holder) if !self.local().is_up(holder.node) && self.local().must_erase(holder.node) => {
                self.wait_for("its disk to be rid of what was purged".into());
                Ok(())
            }
            Some(holder) if !self.local().is_up(holder.node) && self.recent_leader().is_some() => {
                self.check_files(holder).await
            }
            _ => Ok(()),
        }
    }

    async fn join(&self) -> Result<(), Error> {
        // The leader pushes nothing to a node that it does not know, so ask it how far the log is.
        let after = self.committed().await?.position;
        self.propose_after(after, Command::Join { profile: self.0.profile.clone() }).await.map(drop)
    }

    async fn check_files(&self, holder: Holder) -> Result<(), Error> {
        let (catalog, holds) = (self.local(), self.0.config.holds.clone());
        let ready = blocking(move || {
            let missing = catalog.files_on(holder.node).filter(|(id, file)| !holds(file.label(*id)));
            Command::Ready { holder, missing: missing.map(|(id, _)| id).collect() }
        });
        self.propose(ready.await?).await.map(drop)
    }

    /// Chores that touch the disk, apart from anything that must be prompt.
    pub(crate) async fn keep_house(self) {
        loop {
            sleep(2 * PAUSE).await;
            let seating = self.0.copy.borrow().replica.seating.clone();
            let voters: Vec<_> = seating.membership().nodes().map(|(_, it)| it.address.clone()).collect();
            if !voters.is_empty() {
                // Only a hint for the next start, so a full disk may go without.
                self.remember(|identity| identity.voters = voters).await.ok();
            }
            if let Err(error) = self.tend_seat().await {
                tracing::warn!(%error, "cannot tend the seat");
            }
        }
    }
}
