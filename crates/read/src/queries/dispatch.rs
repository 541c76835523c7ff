//! Deals out the tasks of a query's stages, from the node that was asked.
//!
//! A task is in one place at a time, either waiting or awaited from one node, so its output is taken once however often it is run.
//! Nodes take tasks as they have slots: first those of their own partitions, then those whose copy they hold. So a slow node gets
//! fewer. The query also has one slot of its own, for [what other nodes are too busy for](super::waiting). On a small node that is its only one.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde_bytes::ByteBuf;
use tessera_catalog::{Health, NodeId};
use tessera_consensus::addressee;
use tessera_peer::Addressee;
use tessera_query::{Cluster, Error, SpillExtent, Stage};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::leases::{Leases, QueryInfo, Renew};
use super::shared::Queries;
use super::spill;
use super::spill::SpillError;
use super::tasks::{AwaitRoom, RunTask, TaskFailure, TaskKind, run};
use super::waiting::{Taker, Waiting, WaitingTask};
use crate::admission::task_permits;
use crate::gate::SenderId;
use crate::versions::{Replicas, too_late};

const RENEW_EVERY: Duration = Duration::from_millis(500);
/// A node that takes longer to renew a lease loses its tasks.
const RENEW_TIME_MAX: Duration = Duration::from_secs(2);
const TRIES_MAX: usize = 4;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// With so many outputs untaken, no more tasks are begun.
const OUTPUTS_QUEUED_MAX: usize = 16;

/// How one query, or one of its tasks, reaches the cluster.
pub(super) struct Dispatch<'a> {
    queries: &'a Arc<Queries>,
    replicas: &'a Replicas,
    clock: Clock,
    /// `None` for a task, since its query sees to the leases.
    workers: Option<RefCell<BTreeMap<NodeId, LeasedNode>>>,
    stage: RefCell<Option<RunningStage>>,
}

/// What was known of a query at some time.
#[derive(Clone, Copy)]
struct Clock(QueryInfo, Instant);

impl Clock {
    fn now(self) -> QueryInfo {
        QueryInfo { elapsed: self.0.elapsed + self.1.elapsed(), ..self.0 }
    }
}

/// A node on which the query has a lease.
struct LeasedNode {
    /// Cancelled if it fails to answer. It then gets no more of this query's tasks.
    lost: CancellationToken,
    _ends_lease: DropGuard,
}

struct RunningStage {
    outputs: mpsc::Receiver<Result<Bytes, Error>>,
    _slots: JoinSet<()>,
}

impl<'a> Dispatch<'a> {
    pub fn of_query(
        queries: &'a Arc<Queries>,
        replicas: &'a Replicas,
        sender: SenderId,
        time_limit: Duration,
    ) -> Self {
        let (id, version) = (fastrand::u64(..), replicas.version.number);
        let query = QueryInfo { id, sender, version, time_limit, elapsed: Duration::ZERO };
        Self { workers: Some(RefCell::default()), ..Self::of_task(queries, replicas, query) }
    }

    pub fn of_task(queries: &'a Arc<Queries>, replicas: &'a Replicas, query: QueryInfo) -> Self {
        let deadline = tokio::time::Instant::now() + query.time_limit.saturating_sub(query.elapsed);
        *replicas.deadline.lock() = Some((deadline, query.time_limit));
        Self {
            queries,
            replicas,
            clock: Clock(query, Instant::now()),
            workers: None,
            stage: RefCell::default(),
        }
    }

    /// Since the query began.
    pub fn elapsed(&self) -> Duration {
        self.clock.now().elapsed
    }

    /// Fails if the query's time is up.
    pub fn check_time(&self) -> Result<(), Error> {
        if self.elapsed() > self.time_limit() { Err(too_late(self.time_limit())) } else { Ok(()) }
    }

    pub fn sender(&self) -> SenderId {
        self.clock.0.sender
    }

    pub fn time_limit(&self) -> Duration {
        self.clock.0.time_limit
    }

    fn wait_for<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let in_time = timeout(self.time_limit().saturating_sub(self.elapsed()), work);
        let outcome = Handle::current().block_on(self.replicas.cancelled.run_until_cancelled(in_time));
        outcome.ok_or(Error::Cancelled)?.map_err(|_| too_late(self.time_limit()))?
    }

    /// Keeps up a lease on `worker` from now on. Returns [`LeasedNode::lost`].
    fn lease(&self, worker: &Addressee) -> CancellationToken {
        let lease = || {
            let (lost, over) = (CancellationToken::new(), self.replicas.cancelled.child_token());
            let (leases, query) = (self.queries.leases.clone(), self.clock.0.id);
            tokio::spawn(keep_lease(leases, worker.clone(), query, lost.clone(), over.clone()));
            LeasedNode { lost, _ends_lease: over.drop_guard() }
        };
        let workers = self.workers.as_ref().expect("a task starts no stage");
        workers.borrow_mut().entry(NodeId(worker.name.node)).or_insert_with(lease).lost.clone()
    }

    fn me(&self) -> Result<NodeId, Error> {
        let holder = self.queries.versions.node.consensus.holder();
        Ok(holder.ok_or_else(|| Error::Unavailable("the node is catching up".to_owned()))?.node)
    }

    /// [`Cluster::start`], for tasks of any kind.
    pub fn start_as(&self, kind: TaskKind, Stage { plan, tasks }: Stage) -> Result<(), Error> {
        let (routes, me) = (self.replicas.routes()?, self.me()?);
        let holders = |partition| routes.servers(self.clock.0.version, partition).to_vec();
        let waiting = tasks.into_iter().map(|task| WaitingTask {
            holders: task.partition.map(holders).unwrap_or_default(),
            share: task.share.into_vec().into(),
            is_overdue: false,
            tries: 0,
        });
        let (sender, outputs) = mpsc::channel(OUTPUTS_QUEUED_MAX);
        let queue = Arc::new(TaskQueue {
            queries: self.queries.clone(),
            clock: self.clock,
            kind,
            plan: plan.into_vec().into(),
            waiting: Mutex::new(Waiting::new(waiting.collect())),
            has_changed: Notify::new(),
            outputs: sender,
        });

        let workers = BTreeSet::from_iter((0..routes.partitions()).flat_map(holders).chain([me]));
        let mut slots = Vec::new();
        for worker in workers {
            let Some(profile) = routes.catalog.members.nodes().get(&worker).map(|it| &it.profile) else {
                continue;
            };
            let to = addressee(&routes.catalog, worker);
            let slot = TaskSlot { worker, lost: self.lease(&to), to, is_own: false };
            let has_only_its_own = worker == me && self.queries.versions.admission.fits_one_task;
            let shared = if has_only_its_own { 0 } else { task_permits(profile.workers as usize) };
            slots.extend((0..shared).map(|position| (position, slot.clone())));
            slots.extend((worker == me).then_some((0, TaskSlot { is_own: true, ..slot })));
        }
        // So that a few tasks go to as many nodes.
        slots.sort_by_key(|(position, _)| *position);
        let slots = JoinSet::from_iter(slots.into_iter().map(|(_, slot)| queue.clone().serve(slot)));
        self.stage.replace(Some(RunningStage { outputs, _slots: slots }));
        Ok(())
    }
}

impl Cluster for Dispatch<'_> {
    fn start(&self, stage: Stage) -> Result<(), Error> {
        self.start_as(TaskKind::Query, stage)
    }

    fn next(&self) -> Result<ByteBuf, Error> {
        let mut stage = self.stage.borrow_mut();
        let outputs = &mut stage.as_mut().expect("a stage that has been started").outputs;
        let output = self.wait_for(async { outputs.recv().await.unwrap_or(Err(Error::Cancelled)) })?;
        Ok(Vec::from(output).into())
    }

    fn spill(&self, bytes: ByteBuf) -> Result<SpillExtent, Error> {
        let (node, leases) = (&self.queries.versions.node, &self.queries.leases);
        if self.workers.is_some() {
            let (catalog, me) = (node.consensus.local(), self.me()?);
            self.lease(&node.consensus.latest_addressee(&catalog, me));
            leases.begin(self.clock.0);
        }
        let refusal = match spill::write(leases, self.clock.0.id, &bytes) {
            Ok(extent) => return Ok(extent),
            Err(refusal) => refusal,
        };
        // If this node is catching up, the task is run again on another.
        let (routes, me) = (self.replicas.routes()?, self.me().map_err(|_| Error::Cancelled)?);
        let servers =
            (0..routes.partitions()).flat_map(|it| routes.servers(self.clock.0.version, it).to_vec());
        let with_address =
            |other| routes.catalog.holder(other).map(|_| (other, addressee(&routes.catalog, other)));
        let others = BTreeSet::from_iter(servers.filter(|&server| server != me));
        let mut others = Vec::from_iter(others.into_iter().filter_map(with_address));
        fastrand::shuffle(&mut others);
        let down = routes.catalog.members.nodes().iter().filter(|(_, other)| other.health == Health::Down);
        let mut absent = Vec::from_iter(down.map(|(&other, _)| other));
        // The query of a task has leases on them already.
        if self.workers.is_some() {
            let lost = others.extract_if(.., |(_, to)| self.lease(to).is_cancelled());
            absent.extend(lost.map(|(other, _)| other));
        }
        // A node that cannot be asked may have room when it is back, so the query is not to blame.
        let refused = match absent.first() {
            Some(&other) if refusal == SpillError::OverShare => {
                (other, SpillError::Unable("it does not answer".into()))
            }
            _ => (me, refusal),
        };
        self.wait_for(spill::write_elsewhere(node, refused, others, self.clock.0, bytes.into_vec().into()))
    }

    fn fetch(&self, extents: Vec<SpillExtent>) -> Result<Vec<ByteBuf>, Error> {
        self.wait_for(spill::fetch(&self.queries.leases, extents))
    }
}

async fn keep_lease(
    leases: Arc<Leases>,
    to: Addressee,
    query: u64,
    lost: CancellationToken,
    over: CancellationToken,
) {
    loop {
        let is_over = over.run_until_cancelled(sleep(RENEW_EVERY)).await.is_none();
        let renewal = Renew { query, is_over };
        if leases.node.network.is_own_name(to.name) {
            leases.renew(renewal);
        } else if leases.node.network.call(&to, &renewal, RENEW_TIME_MAX).await.is_err() {
            lost.cancel();
        }
        if is_over {
            return;
        }
    }
}

/// The tasks of one stage.
struct TaskQueue {
    queries: Arc<Queries>,
    clock: Clock,
    kind: TaskKind,
    plan: Bytes,
    waiting: Mutex<Waiting>,
    has_changed: Notify,
    outputs: mpsc::Sender<Result<Bytes, Error>>,
}

/// The right to have one task at a time on a node.
#[derive(Clone)]
struct TaskSlot {
    worker: NodeId,
    to: Addressee,
    lost: CancellationToken,
    /// Whether it is the query's own, for which it need not queue.
    is_own: bool,
}

impl TaskQueue {
    async fn serve(self: Arc<Self>, slot: TaskSlot) {
        while let Some(task) = slot.lost.run_until_cancelled(self.take(&slot)).await {
            let outcome = match slot.lost.run_until_cancelled(self.run(&slot, &task)).await.flatten() {
                Some(Ok(output)) => Ok(output),
                Some(Err(TaskFailure::Final(error))) => Err(error),
                Some(Err(TaskFailure::Interrupted(why))) if task.tries + 1 == TRIES_MAX => {
                    Err(Error::Unavailable(why))
                }
                Some(Err(TaskFailure::Interrupted(_))) => {
                    self.change(|waiting| waiting.put_back(WaitingTask { tries: task.tries + 1, ..task }));
                    sleep(RETRY_AFTER).await;
                    continue;
                }
                Some(Err(TaskFailure::Busy)) => {
                    self.change(|waiting| {
                        waiting.put_back(task);
                        waiting.note_full(slot.worker);
                    });
                    slot.lost.run_until_cancelled(self.await_room(&slot)).await;
                    self.change(|waiting| waiting.note_room(slot.worker));
                    continue;
                }
                None => {
                    self.change(|waiting| waiting.put_back(task));
                    break;
                }
            };
            drop(self.outputs.send(outcome).await);
        }
        self.change(|waiting| waiting.note_lost(slot.worker));
    }

    fn change(&self, change: impl FnOnce(&mut Waiting)) {
        change(&mut self.waiting.lock());
        self.has_changed.notify_waiters();
    }

    /// Waits for a task that suits `slot`.
    async fn take(&self, slot: &TaskSlot) -> WaitingTask {
        let taker = match slot.is_own {
            true => Taker::Own { node: slot.worker, is_alone: self.queries.versions.admission.fits_one_task },
            false => Taker::Shared(slot.worker),
        };
        let mut has_waited = false;
        loop {
            let change = pin!(self.has_changed.notified());
            {
                let mut waiting = self.waiting.lock();
                if let Some(task) = waiting.take(taker) {
                    // The others have left those to it while it was idle.
                    if slot.is_own && has_waited && waiting.has_overdue() {
                        self.has_changed.notify_waiters();
                    }
                    return task;
                }
            }
            change.await;
            has_waited = true;
        }
    }

    /// Returns once the node has had a place for this query's sender, or is lost.
    async fn await_room(&self, slot: &TaskSlot) {
        let (node, query) = (&self.queries.versions.node, self.clock.0);
        let call = AwaitRoom(query.sender);
        if node.network.is_own_name(slot.to.name) {
            call.answer(self.queries.clone()).await;
        } else if node.network.call(&slot.to, &call, query.time_limit).await.is_err() {
            slot.lost.cancel();
        }
    }

    /// `None` if the node is lost.
    async fn run(&self, slot: &TaskSlot, task: &WaitingTask) -> Option<Result<Bytes, TaskFailure>> {
        let (node, query) = (&self.queries.versions.node, self.clock.now());
        let call = RunTask { query, kind: self.kind, plan: self.plan.clone(), share: task.share.clone() };
        if node.network.is_own_name(slot.to.name) {
            return Some(run(self.queries.clone(), call, !slot.is_own).await);
        }
        node.network.call(&slot.to, &call, query.time_limit).await.inspect_err(|_| slot.lost.cancel()).ok()
    }
}
