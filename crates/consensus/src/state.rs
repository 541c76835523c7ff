//! All that the tasks of one node share, and the ways to read and change it that call no other node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Holder, JobId, NodeId, Profile};
use tessera_peer::Network;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::heartbeat::{HeartbeatReply, Leader, Reach};
use crate::history::{HistoryFile, Progress};
use crate::identity::Identity;
use crate::raft::Instance;
use crate::raft::earlier::InstanceLogs;
use crate::read::{Committed, SharedRead};
use crate::recovery::{Epoch, InstanceId, Rank};
use crate::replica::{Applied, CatchUp, Position};
use crate::site::Site;
use crate::slow::verdict::Fitness;
use crate::system::blocking;
use crate::turns::Turns;
use crate::{Config, Error, ScrubReport};

/// A leader that has been silent for this long is looked for.
const LEADER_RECENT: Duration = Duration::from_secs(1);

const WAITS_FOR_A_RESTART: &str =
    "a restart, as it has followed a group of voters beside which another has gone on";

/// What a node remembers of another that has probed it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Caller {
    pub is_member: bool,
    pub has_log: bool,
}

/// For each voter, the question of where its log ends.
type LogEnds = BTreeMap<(Epoch, InstanceId), Arc<SharedRead<u64>>>;

/// One node's access to the catalog. Clones share it.
#[derive(Clone)]
pub struct Consensus(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub config: Config,
    pub profile: Profile,
    pub network: Network,
    pub identity: Mutex<Identity>,
    pub saving_identity: tokio::sync::Mutex<()>,
    /// Whether the seeds, or an operator, have confirmed to this process that its cluster is the one that was meant.
    pub is_confirmed: AtomicBool,
    pub site: Mutex<Site>,
    /// The last node of another site that it has met, and when.
    pub stranger: Mutex<Option<(String, Instant)>>,
    /// Whether a catalog has ever had this process as a member.
    pub has_joined: AtomicBool,
    /// Whether this process has left its group for good, since the history has forked.
    pub has_given_way: AtomicBool,
    /// Whether it has been told to stop.
    pub is_leaving: AtomicBool,
    /// The leader whose group only a [new process](crate::afresh) can join.
    pub restart_for: watch::Sender<Option<Leader>>,
    /// Set if the catalog has found this node too small.
    pub too_small: tokio::sync::SetOnce<tessera_catalog::Refusal>,
    /// A leader of this cluster whose group this node cannot join, and who may lack some of its history.
    pub other_leader: watch::Sender<Option<Leader>>,
    /// Who has probed this node, by address.
    pub callers: Mutex<BTreeMap<String, Caller>>,
    /// The latest committed entry that any of them has told of, since this node last had a leader.
    pub callers_committed: Mutex<Option<Rank>>,

    /// Has a reader for each group that this node is founding.
    pub founding: tokio::sync::RwLock<()>,

    pub history: Arc<Mutex<HistoryFile>>,
    pub history_progress: watch::Sender<Progress>,

    pub logs: tokio::sync::Mutex<InstanceLogs>,
    pub scrub_report: Mutex<ScrubReport>,
    pub instance: watch::Sender<Option<Arc<Instance>>>,
    pub leadership: watch::Sender<Option<u64>>,
    pub reads_as_leader: SharedRead<Committed>,
    pub turns: Turns,
    /// While leading, the last answer of each node that is answering.
    pub heartbeat_replies: watch::Sender<BTreeMap<NodeId, HeartbeatReply>>,

    pub leader: watch::Sender<Option<Leader>>,
    pub started_at: Instant,
    pub pushed_at: Mutex<Option<Instant>>,
    /// When reads stop waiting, unless a leader with a quorum is heard from before.
    pub lost_at: Mutex<Instant>,
    /// What became of the last ping, and whom it was for.
    pub reach: Mutex<Option<(Leader, Reach)>>,
    /// The last term in which it has found that another voter could do more as the leader.
    pub unfit_in_term: Mutex<Option<u64>>,
    /// When this node last asked another to lead in its place, and for how long after that it would rather stay.
    pub handed_over: Mutex<Option<(std::time::Instant, Duration)>>,
    pub fitness: Mutex<Fitness>,
    /// Until when each read of the catalog waits for more callers.
    pub sharing_until: Mutex<Instant>,
    pub strain: Mutex<crate::slow::strain::Strain>,
    pub disk_fault: Mutex<Option<String>>,
    pub slow: Mutex<BTreeSet<NodeId>>,
    pub working_relay: Mutex<Option<String>>,
    pub copy: watch::Sender<Applied>,
    /// The catalog of `copy`, and never older than it.
    pub catalog: watch::Sender<Arc<Catalog>>,
    pub ready: watch::Sender<Option<Holder>>,
    pub waiting_for: Mutex<String>,
    pub reads: SharedRead<Committed>,
    pub log_ends: Mutex<LogEnds>,

    pub held_jobs: Mutex<BTreeSet<JobId>>,
    pub opening_jobs: tokio::sync::RwLock<()>,
    pub tasks: Mutex<JoinSet<()>>,
}

impl Consensus {
    /// This node's copy of the catalog, which may lag. Until the node has heard from a leader it is not
    /// [created](Catalog::is_created).
    pub fn local(&self) -> Arc<Catalog> {
        self.0.catalog.borrow().clone()
    }

    /// This node's copy, as it changes.
    pub fn watch(&self) -> watch::Receiver<Arc<Catalog>> {
        self.0.catalog.subscribe()
    }

    /// The term, while this node leads, has lately heard from a quorum, and has that term in its copy.
    pub fn leadership(&self) -> watch::Receiver<Option<u64>> {
        self.0.leadership.subscribe()
    }

    /// The nodes that answer, but keep being stopped or have a very slow link, as the leader last said.
    pub fn unfit_nodes(&self) -> BTreeSet<NodeId> {
        self.0.slow.lock().clone()
    }

    /// Those, and the nodes that are short of CPU. Any others are better asked.
    pub fn slow_nodes(&self) -> BTreeSet<NodeId> {
        let mut slow = self.unfit_nodes();
        slow.extend(self.local().members.relieved().keys());
        slow
    }

    /// Whether the catalog has this node as short of CPU.
    pub fn is_relieved(&self) -> bool {
        let catalog = self.local();
        let relieved = catalog.members.relieved();
        !relieved.is_empty() && self.holder().is_some_and(|me| relieved.contains_key(&me.node))
    }

    /// Whether that is likely to last. Other programs may be gone in a moment.
    pub(crate) fn is_slow(&self) -> bool {
        let Some(Holder { node, .. }) = self.holder() else { return false };
        self.unfit_nodes().contains(&node)
            || self.local().members.relieved().get(&node).is_some_and(|it| it.is_limit)
    }

    pub(crate) fn disk_fails(&self) -> bool {
        self.0.disk_fault.lock().is_some()
    }

    /// The address of the latest leader that this node knows of.
    pub fn leader_address(&self) -> Option<String> {
        self.0.leader.borrow().as_ref().map(|leader| leader.address.clone())
    }

    /// This process as the catalog knows it, once it has joined.
    pub fn holder(&self) -> Option<Holder> {
        let (catalog, incarnation) = (self.local(), self.0.profile.incarnation);
        // This is asked all the time, so the search is made only while the node is not ready.
        if let Some(holder) = self.0.ready.borrow().filter(|it| catalog.holder(it.node) == Some(*it)) {
            return Some(holder);
        }
        let (node, _) =
            catalog.members.nodes().iter().find(|(_, node)| node.profile.incarnation == incarnation)?;
        Some(Holder { node: *node, incarnation })
    }

    /// While leading, the processes that answer.
    pub(crate) fn answering(&self) -> Vec<Holder> {
        let replies = self.0.heartbeat_replies.borrow();
        replies.iter().map(|(&node, reply)| Holder { node, incarnation: reply.incarnation }).collect()
    }

    /// The live instance.
    pub(crate) fn instance(&self) -> Option<Arc<Instance>> {
        self.0.instance.borrow().clone()
    }

    /// Brings this node's copy forward, by as much of the news from `epoch` as follows on from it.
    /// False if it is of a later group that does not continue the copy, which then stays as it is.
    pub(crate) fn take_in(&self, epoch: Epoch, news: CatchUp) -> bool {
        let mut continues = true;
        self.0.copy.send_if_modified(|copy| {
            let before = copy.replica.position();
            match news {
                CatchUp::Replica(whole) if whole.position() > before => {
                    continues = whole.epoch == before.epoch || whole.continues(&copy.replica);
                    if continues {
                        *copy = Applied::new(whole);
                    }
                }
                CatchUp::Entries(entries) if epoch == before.epoch => {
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
        continues
    }

    pub(crate) fn position(&self) -> Position {
        self.0.copy.borrow().replica.position()
    }

    /// The leader, if it has just been heard from.
    pub(crate) fn recent_leader(&self) -> Option<Leader> {
        self.0.leader.borrow().clone().filter(|_| self.was_pushed_within(LEADER_RECENT))
    }

    pub(crate) fn was_pushed_within(&self, time: Duration) -> bool {
        let time = self.paced(time);
        self.0.pushed_at.lock().is_some_and(|at| at.elapsed() < time)
    }

    /// Sends requests to this leader from now on, unless a later one is known.
    pub(crate) fn take_leader(&self, leader: Leader) -> Result<(), Error> {
        self.0.leader.send_if_modified(|known| {
            let is_later = Some(&leader) > known.as_ref() && !self.has_given_way();
            if is_later {
                *known = Some(leader.clone());
            }
            is_later
        });
        let known = self.0.leader.borrow().clone();
        if known.as_ref() == Some(&leader) {
            return Ok(());
        } else if known.is_none_or(|known| known.epoch != leader.epoch) {
            self.0.other_leader.send_replace(Some(leader));
        }
        Err(Error::unavailable("a later leader than the one that it hears of"))
    }

    /// Stops serving, and follows no leader any more.
    pub(crate) fn give_way(&self) {
        self.0.has_given_way.store(true, SeqCst);
        self.0.leader.send_replace(None);
        *self.0.pushed_at.lock() = None;
        *self.0.lost_at.lock() = Instant::now();
        self.wait_for(String::new());
    }

    /// The same, and asks for a [new process](crate::afresh) that can follow this leader.
    pub(crate) fn start_afresh(&self, leader: Leader, why: &str) {
        tracing::warn!("starting afresh, as {why}");
        self.give_way();
        self.0.restart_for.send_replace(Some(leader));
    }

    pub(crate) fn has_given_way(&self) -> bool {
        self.0.has_given_way.load(SeqCst)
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
        let had_batches_of = self.0.history_progress.borrow().had_batches_of;
        match self.0.identity.lock().cluster {
            None if had_batches_of.is_some_and(|own| own != cluster) => Err(Error::unavailable(
                "an empty --data, as this disk has another cluster's batches; get them out with `tessera salvage` first",
            )),
            Some(own) if own != cluster => Err(Error::unavailable(
                "the node belongs to another cluster: give it that one's --seeds, or an empty --data to join this one",
            )),
            _ => Ok(()),
        }
    }

    pub(crate) async fn belong_to(&self, cluster: u64) -> Result<(), Error> {
        self.check_cluster(cluster)?;
        if self.0.identity.lock().cluster.is_none() {
            // In one write, or the disk could later pass for one that has moved.
            self.remember(|it| (it.cluster, it.site) = (it.cluster.or(Some(cluster)), self.site_here()))
                .await?;
            self.wait_for("the leader".into());
        }
        self.check_cluster(cluster)
    }

    /// Says what stands between the node and being ready. A failing disk comes before all else, and then a fork.
    pub(crate) fn wait_for(&self, what: String) {
        let what = if self.has_given_way() { WAITS_FOR_A_RESTART.into() } else { what };
        let what = self.0.disk_fault.lock().as_ref().map_or(what, |fault| format!("its disk, which {fault}"));
        let mut waiting_for = self.0.waiting_for.lock();
        if *waiting_for != what {
            tracing::info!("waiting for {what}");
            *waiting_for = what;
        }
    }
}
