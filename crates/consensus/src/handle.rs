//! What the rest of a node sees of consensus.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_catalog::{Catalog, Command, Holder, JobId, NodeId, Outcome, Profile, Refusal, Run};
use tessera_faults::planted;
use tessera_peer::Network;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::calls::Request;
use crate::history::{self, Confirm, HistoryFile};
use crate::identity::Identity;
use crate::leader::{self, Propose, ReadIndex};
use crate::member::{Leader, Ping, Pulse, Push};
use crate::read::{Committed, SharedRead, readable_version};
use crate::recovery::{Probe, Rank};
use crate::relay::Relay;
use crate::replica::{Applied, Position, Proposal, Replica};
use crate::scrub::{Scrub, ScrubReport};
use crate::seat::{self, Fence, Found, Keeper, Seat, TakeSeat, Vacate};
use crate::slow::{Echo, Fitness};
use crate::{Config, Error, blocking, random};

/// Long enough to outlast an election.
const PATIENCE: Duration = Duration::from_secs(5);
/// A read takes as long as a small query, which would take twice that if it had to wait for another's read first.
const READS_IN_FLIGHT_MAX: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Whoever has waited this long for a seal or guard, without a checkpoint, gives up. To end the attempt instead would
/// let a stream of batches keep a run with long rounds from ever ending.
const SEAL_PATIENCE: Duration = Duration::from_secs(60);

/// One node's access to the catalog. Clones share it.
#[derive(Clone)]
pub struct Consensus(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub config: Config,
    pub profile: Profile,
    pub network: Network,
    pub identity: Mutex<Identity>,
    pub saving_identity: tokio::sync::Mutex<()>,
    /// Who has probed this node, and whether as a member of a cluster.
    pub callers: Mutex<BTreeMap<String, bool>>,
    /// The latest committed entry that any of them has told of, since this node last had a leader.
    pub callers_committed: Mutex<Option<Rank>>,

    pub history: Arc<Mutex<HistoryFile>>,
    pub history_progress: watch::Sender<history::Progress>,

    pub keeper: tokio::sync::Mutex<Keeper>,
    pub scrub_report: Mutex<ScrubReport>,
    pub seat: watch::Sender<Option<Arc<Seat>>>,
    pub leadership: watch::Sender<Option<u64>>,
    pub reads_as_leader: SharedRead,
    /// While leading, the last answer of each node that is answering.
    pub pulses: watch::Sender<BTreeMap<NodeId, Pulse>>,

    pub leader: watch::Sender<Option<Leader>>,
    started_at: Instant,
    pub pushed_at: Mutex<Option<Instant>>,
    /// When reads stop waiting, unless a leader with a quorum is heard from before.
    pub lost_at: Mutex<Instant>,
    pub unreachable_leader: Mutex<Option<Leader>>,
    pub fitness: Mutex<Fitness>,
    pub disk_hangs: Mutex<bool>,
    pub slow: Mutex<BTreeSet<NodeId>>,
    pub working_relay: Mutex<Option<String>>,
    pub copy: watch::Sender<Applied>,
    /// The catalog of `copy`, and never older than it.
    pub catalog: watch::Sender<Arc<Catalog>>,
    pub ready: watch::Sender<Option<Holder>>,
    pub waiting_for: Mutex<String>,
    pub reads: SharedRead,

    pub held_jobs: Mutex<BTreeSet<JobId>>,
    pub opening_jobs: tokio::sync::RwLock<()>,
    tasks: Mutex<JoinSet<()>>,
}

/// How consensus looks from one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The leader, if it has just been heard from.
    pub leader: Option<NodeId>,
    /// The nodes that vote.
    pub voters: Vec<NodeId>,
    /// Why the node is not ready, if it is not.
    pub waiting_for: Option<String>,
}

impl Consensus {
    /// Starts taking part, and returns without waiting for any other node.
    pub async fn start(config: Config, network: Network) -> Result<Self, Error> {
        let (dir, history) = (config.dir.clone(), config.history.clone());
        let load = move || {
            let identity = Identity::load_or_create(&dir)?;
            let history = HistoryFile::load([history, dir.join(history::COPY)], identity.cluster)?;
            Ok::<_, Error>((identity, Keeper::load(&dir)?, history))
        };
        let (identity, keeper, history) = blocking(load).await??;
        let profile = Profile {
            address: config.address.clone(),
            machine: config.machine.clone(),
            workers: config.workers,
            disk: identity.disk,
            incarnation: random(),
        };
        let node = Self(Arc::new(Shared {
            config,
            profile,
            network,
            identity: identity.into(),
            saving_identity: Default::default(),
            callers: Default::default(),
            callers_committed: Default::default(),
            history_progress: watch::Sender::new(history::Progress::of(&history)),
            history: Arc::new(history.into()),
            keeper: keeper.into(),
            scrub_report: Default::default(),
            seat: Default::default(),
            leadership: Default::default(),
            reads_as_leader: SharedRead::new(1),
            leader: Default::default(),
            started_at: Instant::now(),
            pushed_at: Default::default(),
            lost_at: (Instant::now() + PATIENCE).into(),
            unreachable_leader: Default::default(),
            fitness: Default::default(),
            disk_hangs: Default::default(),
            slow: Default::default(),
            pulses: Default::default(),
            working_relay: Default::default(),
            copy: Default::default(),
            catalog: Default::default(),
            ready: Default::default(),
            waiting_for: Mutex::new("the leader".into()),
            reads: SharedRead::new(READS_IN_FLIGHT_MAX),
            held_jobs: Default::default(),
            opening_jobs: Default::default(),
            tasks: Default::default(),
        }));
        node.serve_peers();
        let mut tasks = JoinSet::new();
        tasks.spawn(node.clone().seek_leader());
        tasks.spawn(node.clone().ping_leader());
        tasks.spawn(node.clone().follow_relay());
        tasks.spawn(node.clone().watch_for_stalls());
        tasks.spawn(node.clone().measure_link());
        tasks.spawn(node.clone().take_part());
        tasks.spawn(node.clone().keep_house());
        tasks.spawn(node.clone().keep_history());
        tasks.spawn(node.clone().keep_scrubbing());
        tasks.spawn(node.clone().close_dropped_jobs());
        tasks.spawn(node.clone().lead_when_elected());
        *node.0.tasks.lock() = tasks;
        Ok(node)
    }

    fn serve_peers(&self) {
        self.serve::<Probe>();
        self.serve::<Ping>();
        self.serve::<Echo>();
        self.serve::<Push>();
        self.serve::<Relay>();
        self.serve::<Propose>();
        self.serve::<ReadIndex>();
        self.serve::<TakeSeat>();
        self.serve::<Vacate>();
        self.serve::<Fence>();
        self.serve::<Found>();
        self.serve::<Scrub>();
        self.serve::<Confirm>();
        seat::serve(self);
    }

    /// Stops taking part. To the others this looks like a crash.
    pub async fn shutdown(&self) {
        let mut tasks = std::mem::take(&mut *self.0.tasks.lock());
        tasks.shutdown().await;
        self.leave_for_good().await;
        self.0.leadership.send_replace(None);
        self.0.ready.send_replace(None);
    }

    /// Has a command applied, at most once, and returns when this node's copy shows it. A command that
    /// a seal or guard holds back waits until that is lifted. A client's change is then [confirmed](Self::confirm_history) too.
    pub async fn propose(&self, command: Command) -> Result<Outcome, Error> {
        let outcome = self.commit(&command).await?;
        match &command {
            Command::SaveBatch { batch, .. } => self.confirm_history(Some(batch)).await?,
            Command::Withdraw { .. } | Command::SetRules { .. } | Command::Purge { .. } => {
                self.confirm_history(None).await?
            }
            _ => {}
        }
        Ok(outcome)
    }

    async fn commit(&self, command: &Command) -> Result<Outcome, Error> {
        loop {
            self.check_in_touch()?;
            match self.propose_after(self.position(), command.clone()).await {
                Err(Error::Refused(it @ Refusal::Sealed)) => {
                    self.outwait(it, |run| run.attempt.as_ref().is_some_and(|attempt| attempt.sealed)).await?
                }
                Err(Error::Refused(it @ Refusal::Guarded)) => self.outwait(it, |run| run.guarded).await?,
                result => return result,
            }
        }
    }

    /// The catalog, with everything that was committed before this call.
    pub async fn read(&self) -> Result<Arc<Catalog>, Error> {
        self.read_after(self.synchronise()).await
    }

    /// A catalog with every version that was published before this call. It may lack other changes, so a reader of
    /// the latest version does not wait while checkpoints and merges are on their way to this node.
    pub async fn read_latest_version(&self) -> Result<Arc<Catalog>, Error> {
        self.read_after(async {
            let Committed { position, version } = self.committed().await?;
            let has_it = |replica: &Replica| {
                replica.epoch == position.epoch
                    && version.is_some()
                    && readable_version(&replica.catalog) >= version
            };
            self.wait_for_copy(|replica| has_it(replica) || replica.position() >= position).await
        })
        .await
    }

    async fn read_after(&self, wait: impl Future<Output = Result<(), Error>>) -> Result<Arc<Catalog>, Error> {
        if planted("stale-read") && self.local().is_created() {
            return Ok(self.local());
        }
        let read = async {
            wait.await?;
            let compared = timeout(PATIENCE, self.until_compared()).await;
            compared
                .map_err(|_| Error::unavailable("this node has yet to compare its history with the catalog"))
        };
        tokio::select! {
            biased;
            () = self.until_lost() => Err(self.waiting()),
            read = read => read,
        }
    }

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
    pub fn slow_nodes(&self) -> BTreeSet<NodeId> {
        self.0.slow.lock().clone()
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.holder().is_some_and(|me| self.0.slow.lock().contains(&me.node))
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
        let (node, _) = catalog.nodes.iter().find(|(_, node)| node.profile.incarnation == incarnation)?;
        Some(Holder { node: *node, incarnation })
    }

    /// Whether this node has joined, caught up and checked its files, and is in touch with a leader.
    pub fn is_ready(&self) -> bool {
        self.0.ready.borrow().is_some()
    }

    /// Waits until this node is ready.
    pub async fn ready(&self) -> Holder {
        let ready = self.0.ready.subscribe().wait_for(Option::is_some).await.map(|ready| *ready);
        ready.ok().flatten().expect("the sender lives as long as the node")
    }

    /// How things look from here.
    pub fn status(&self) -> Status {
        let replica = self.0.copy.borrow().replica.clone();
        let at = |leader: Leader| {
            replica.catalog.nodes.iter().find(|(_, it)| it.profile.address == leader.address)
        };
        Status {
            leader: self.recent_leader().and_then(at).map(|(id, _)| *id),
            voters: leader::voters(&replica).into_keys().collect(),
            waiting_for: (!self.is_ready()).then(|| self.0.waiting_for.lock().clone()),
        }
    }

    pub(crate) async fn propose_after(&self, after: Position, command: Command) -> Result<Outcome, Error> {
        let proposal = Proposal::new(after.index, command);
        let is_join = matches!(*proposal.command, Command::Join { .. });
        let (position, verdict) =
            self.ask_leader(|cluster| Propose { cluster, proposal: proposal.clone() }).await?;
        let result = verdict.ok_or(Error::unavailable("this node's copy is too far behind"))?;
        // Nothing is pushed to a node that was turned away.
        if !(is_join && result.is_err()) {
            self.catch_up(position).await?;
        }
        Ok(result?)
    }

    /// A node that has been without a leader for longer than an election takes says so at once, so that
    /// clients move on to another.
    fn check_in_touch(&self) -> Result<(), Error> {
        let since = self.0.pushed_at.lock().unwrap_or(self.0.started_at);
        if since.elapsed() < PATIENCE { Ok(()) } else { Err(self.waiting()) }
    }

    async fn until_lost(&self) {
        let lost_at = || *self.0.lost_at.lock();
        while Instant::now() < lost_at() {
            sleep_until(lost_at()).await;
        }
    }

    fn waiting(&self) -> Error {
        Error::unavailable(format!("waiting for {}", self.0.waiting_for.lock()))
    }

    /// Waits until this node's copy has all that is committed.
    pub(crate) async fn synchronise(&self) -> Result<(), Error> {
        self.catch_up(self.committed().await?.position).await
    }

    /// How far the log is committed.
    pub(crate) async fn committed(&self) -> Result<Committed, Error> {
        let read = self.0.reads.join(self.ask_leader(|cluster| ReadIndex { cluster }));
        timeout(PATIENCE, read).await.unwrap_or_else(|_| Err(Error::unavailable("no leader answers")))
    }

    async fn catch_up(&self, position: Position) -> Result<(), Error> {
        self.wait_for_copy(|replica| replica.position() >= position).await
    }

    async fn wait_for_copy(&self, will_do: impl Fn(&Replica) -> bool) -> Result<(), Error> {
        let mut copy = self.0.copy.subscribe();
        let reached = timeout(PATIENCE, copy.wait_for(|copy| will_do(&copy.replica))).await;
        reached.map(drop).map_err(|_| Error::unavailable("this node's copy is behind"))
    }

    /// Repeats a request until a leader answers, turning to a new leader as soon as there is one.
    async fn ask_leader<R: Request>(&self, request: impl Fn(u64) -> R) -> Result<R::Reply, Error> {
        let (mut leaders, mut failure) = (self.0.leader.subscribe(), None);
        let asking = async {
            loop {
                let leader = leaders.borrow_and_update().clone();
                let attempt = async {
                    if let Some(Leader { address, epoch, .. }) = leader {
                        match self.call(&address, request(epoch.cluster), PATIENCE).await {
                            Ok(reply) => return Some(reply),
                            Err(error) => failure = Some(error),
                        }
                    }
                    sleep(RETRY_PAUSE).await;
                    None
                };
                tokio::select! {
                    reply = attempt => if let Some(reply) = reply { return reply },
                    _ = leaders.changed() => {}
                }
            }
        };
        let reply = timeout(PATIENCE, asking).await;
        reply.map_err(|_| failure.unwrap_or_else(|| self.waiting()))
    }

    async fn outwait(&self, refusal: Refusal, holds_back: fn(&Run) -> bool) -> Result<(), Error> {
        let progress =
            |catalog: &Catalog| catalog.run.as_ref().filter(|it| holds_back(it)).map(|it| (it.id, it.round));
        let mut catalog = self.watch();
        while let Some(before) = progress(&self.local()) {
            let moved = timeout(SEAL_PATIENCE, catalog.wait_for(|now| progress(now) != Some(before)));
            moved.await.map(drop).map_err(|_| refusal.clone())?;
        }
        Ok(())
    }
}
