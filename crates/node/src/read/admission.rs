//! Keeps heavy reads from starving look-ups and the run.
//!
//! What a query will cost cannot be told from its text. So each starts as a look-up, and one that turns out
//! not to be gives its place back and waits for one of a few heavy ones. Its requests then also queue apart at
//! the owners, where they get at most half of the cores, and those at the priority of a run. Its [tasks](super::tasks) may have
//! every core, at that priority too.

use std::{
    cell::Cell,
    io::{self, Write},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tessera_query::Error;
use tessera_sandbox::{Lease, Pool, Task, Usage};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit as Permit, Semaphore},
    time::timeout,
};

use super::{
    Reading,
    owner::Weight,
    sandboxed::{Access, Answer, Call},
    stream::{QUEUED_BYTES_MAX, STALL_TIME_MAX, Writer},
    tasks::{Terms, dispatch::Dispatch},
};
use crate::{Config, Node};

/// Each has a thread and a sandbox, which mostly wait for the network. A small node has fewer.
const LOOK_UPS_MAX: usize = 128;
const LOOK_UP_BYTES: usize = 4 << 20;
const HEAVY_QUERIES_WAITING_MAX: usize = 32;
const EXPORTS_MAX: usize = 8;
const AUDITS_MAX: usize = 2;
const QUEUE_TIME_MAX: Duration = Duration::from_secs(2);
/// After this, a task goes back to its query, which may have another place for it.
const TASK_QUEUE_TIME_MAX: Duration = Duration::from_millis(250);
/// What a task usually takes at most.
const TASK_BYTES: usize = 64 << 20;
/// A query whose client reads nothing for this long lends its place to others.
const STALL_TIME_IN_PLACE_MAX: Duration = Duration::from_secs(1);
const QUERY_MEMORY_BYTES_MIN: usize = 32 << 20;

/// A query is heavy once it passes any of these. Elapsed time alone would blame it for a busy machine.
const LOOK_UP_CPU_TIME_MAX: Duration = Duration::from_millis(50);
const LOOK_UP_WORK_MAX: usize = 500_000;
const LOOK_UP_TIME_MAX: Duration = Duration::from_secs(2);

pub(super) struct Admission {
    look_ups: Arc<Semaphore>,
    heavy_queries: Arc<Semaphore>,
    heavy_queue: Arc<Semaphore>,
    tasks: Arc<Semaphore>,
    exports: Arc<Semaphore>,
    export_threads: Arc<Semaphore>,
    audits: Arc<Semaphore>,
    /// For answering as an owner: one for each [`Weight`].
    turns: [Arc<Semaphore>; 5],
    /// Together, the heavy queries get their share of the node's memory.
    query_memory_bytes: usize,
    /// For queries and updates. They hold all of these to that share, whatever they do.
    pub sandboxes: Pool,
}

impl Admission {
    pub fn new(config: &Config) -> Self {
        let places = |count| Arc::new(Semaphore::new(count));
        let (light, heavy) = ((4 * config.workers).clamp(16, LOOK_UPS_MAX), (config.workers / 2).max(2));
        let share_bytes = (config.memory().queries as usize).max(2 * QUERY_MEMORY_BYTES_MIN);
        let query_memory_bytes = (share_bytes / heavy).max(QUERY_MEMORY_BYTES_MIN);
        Self {
            look_ups: places((share_bytes / LOOK_UP_BYTES).min(LOOK_UPS_MAX)),
            heavy_queries: places(heavy),
            heavy_queue: places(HEAVY_QUERIES_WAITING_MAX),
            tasks: places((share_bytes / TASK_BYTES).min(task_turns(config.workers))),
            exports: places(EXPORTS_MAX),
            export_threads: places(config.memory().export_threads() as usize),
            audits: places(AUDITS_MAX),
            turns: [light, light, heavy_turns(config.workers), config.workers, config.workers].map(places),
            query_memory_bytes,
            // A query counts only its rows, and not what growing tables and the allocator add.
            sandboxes: Pool::new(share_bytes, (2 * query_memory_bytes).min(share_bytes / 4 * 3)),
        }
    }

    pub async fn owner_turn(&self, weight: Weight) -> Permit {
        acquire(&self.turns[weight as usize]).await
    }

    pub async fn task_turn(&self) -> Option<Permit> {
        timeout(TASK_QUEUE_TIME_MAX, acquire(&self.tasks)).await.ok()
    }

    pub async fn look_up(&self) -> Result<Permit, Error> {
        timeout(QUEUE_TIME_MAX, acquire(&self.look_ups))
            .await
            .map_err(|_| Error::Unavailable("too many queries at once".into()))
    }

    pub async fn heavy_query(&self) -> Result<Permit, Error> {
        timeout(QUEUE_TIME_MAX, acquire(&self.heavy_queries))
            .await
            .map_err(|_| Error::Unavailable("too many heavy queries at once".into()))
    }

    pub async fn export(&self) -> Result<Permit, Error> {
        timeout(QUEUE_TIME_MAX, acquire(&self.exports))
            .await
            .map_err(|_| Error::Unavailable("too many exports at once".into()))
    }

    /// One permit for each thread that an export may have: at most `wanted`, and half of those that are free.
    pub async fn export_threads(&self, wanted: usize) -> Result<Permit, Error> {
        let threads = (self.export_threads.available_permits() / 2).clamp(1, wanted);
        let permits = timeout(QUEUE_TIME_MAX, self.export_threads.clone().acquire_many_owned(threads as u32));
        Ok(permits
            .await
            .map_err(|_| Error::Unavailable("too many exports at once".into()))?
            .expect("nobody closes it"))
    }

    pub fn audits_under_way(&self) -> usize {
        AUDITS_MAX - self.audits.available_permits()
    }

    pub async fn audit(&self) -> Result<Permit, Error> {
        timeout(QUEUE_TIME_MAX, acquire(&self.audits))
            .await
            .map_err(|_| Error::Unavailable("too many audits at once".into()))
    }
}

/// How many heavy requests an owner works on at once.
pub(super) fn heavy_turns(workers: usize) -> usize {
    workers.div_ceil(2)
}

/// How many tasks a node works on at once, if it has the memory. In a large cluster, each waits for other nodes half of the time.
pub(super) fn task_turns(workers: usize) -> usize {
    2 * workers
}

async fn acquire(places: &Arc<Semaphore>) -> Permit {
    places.clone().acquire_owned().await.expect("nobody closes the semaphore")
}

/// Watches over one query or task in its sandbox, on a thread of its own.
pub(super) struct Supervisor<'a> {
    node: &'a Node,
    reading: &'a Reading,
    dispatch: Dispatch<'a>,
    sandbox: Lease<'a>,
    cpu_time: Cell<Duration>,
    heavy: Cell<bool>,
    /// Among the look-ups or the heavy queries; none while it waits.
    place: Cell<Option<Permit>>,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        node: &'a Node,
        reading: &'a Reading,
        permit: Permit,
        time_limit: Duration,
    ) -> Result<Self, crate::Error> {
        Ok(Self {
            node,
            reading,
            dispatch: Dispatch::of_query(&reading.replicas, time_limit),
            sandbox: node.reads.admission.sandboxes.lease()?,
            cpu_time: Cell::default(),
            heavy: Cell::new(false),
            place: Cell::new(Some(permit)),
        })
    }

    /// For a task of a query that has its place on some node.
    pub fn of_task(node: &'a Node, reading: &'a Reading, terms: Terms) -> Result<Self, crate::Error> {
        Ok(Self {
            node,
            reading,
            dispatch: Dispatch::of_task(&reading.replicas, terms),
            sandbox: node.reads.admission.sandboxes.lease()?,
            cpu_time: Cell::default(),
            heavy: Cell::new(true),
            place: Cell::new(None),
        })
    }

    /// What the query's task needs in order to read.
    pub fn access(&self) -> Access {
        let memory_bytes = self.node.reads.admission.query_memory_bytes;
        Access { version: self.reading.replicas.version.serial, memory_bytes }
    }

    /// Does the query's task, and hands `take` the parts of its result as they come.
    pub fn run<P, O>(
        &self,
        task: &impl Task<Call = Call<P>, Outcome = Result<O, Error>>,
        mut take: impl FnMut(P) -> Result<(), Error>,
    ) -> Result<O, crate::Error> {
        let watch = |usage: Usage| {
            self.cpu_time.set(usage.cpu_time);
            Ok::<_, crate::Error>(self.proceed()?)
        };
        let mut open = None;
        let answer = |call: Call<P>| {
            self.proceed()?;
            if matches!(call, Call::Start(_) | Call::Spill(_)) && !self.heavy.get() {
                self.make_heavy()?;
            }
            Ok(match call {
                Call::Service(call) => {
                    Answer::Service(self.node.reads.services.answer(call, &mut open, || self.proceed())?)
                }
                other => other.answer(&self.reading.closure, &self.dispatch, &mut take)?,
            })
        };
        Ok(self.sandbox.run(task, watch, answer)??)
    }

    /// Returns when the query may go on.
    fn proceed(&self) -> Result<(), Error> {
        if self.reading.replicas.cancelled.is_cancelled() {
            return Err(Error::Cancelled);
        }
        self.dispatch.check_time()?;
        if !self.heavy.get() && self.has_become_heavy() { self.make_heavy() } else { Ok(()) }
    }

    /// `out`, for the query's answer. A long one makes the query heavy before a slow client can block it.
    pub fn watch<'w>(&'w self, out: &'w mut Writer) -> impl Write {
        Watched { supervisor: self, out, bytes: 0 }
    }

    fn make_heavy(&self) -> Result<(), Error> {
        let promotion = self.reading.replicas.cancelled.run_until_cancelled(self.promote());
        self.sandbox.while_waiting(|| Handle::current().block_on(promotion)).ok_or(Error::Cancelled)?
    }

    /// Returns when the client has read on, and the query has a place again.
    fn wait_for_client(&self, out: &Writer) -> io::Result<()> {
        self.place.set(None);
        let resume = self.reading.replicas.cancelled.run_until_cancelled(async {
            out.room(STALL_TIME_MAX).await?;
            self.place.set(Some(acquire(&self.node.reads.admission.heavy_queries).await));
            io::Result::Ok(())
        });
        self.sandbox.while_waiting(|| Handle::current().block_on(resume)).transpose()?;
        self.proceed().map_err(io::Error::other)
    }

    fn has_become_heavy(&self) -> bool {
        self.dispatch.elapsed() > LOOK_UP_TIME_MAX
            || self.reading.replicas.work.load(Relaxed) > LOOK_UP_WORK_MAX
            || self.cpu_time.get() >= LOOK_UP_CPU_TIME_MAX
    }

    async fn promote(&self) -> Result<(), Error> {
        let busy = || Error::Unavailable("too many heavy queries at once".to_owned());
        let admission = &self.node.reads.admission;
        self.heavy.set(true);
        self.place.set(None);
        let _queueing = admission.heavy_queue.try_acquire().map_err(|_| busy())?;
        let patience = (self.dispatch.time_limit() / 2).saturating_sub(self.dispatch.elapsed());
        let permit = timeout(patience, acquire(&admission.heavy_queries)).await.map_err(|_| busy())?;
        self.place.set(Some(permit));
        self.reading.mark_heavy();
        Ok(())
    }
}

struct Watched<'a> {
    supervisor: &'a Supervisor<'a>,
    out: &'a mut Writer,
    bytes: usize,
}

impl Write for Watched<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes += bytes.len();
        if self.bytes > QUEUED_BYTES_MAX && !self.supervisor.heavy.get() {
            self.supervisor.make_heavy().map_err(io::Error::other)?;
        }
        if Handle::current().block_on(self.out.room(STALL_TIME_IN_PLACE_MAX)).is_err() {
            self.supervisor.wait_for_client(self.out)?;
        }
        self.out.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
