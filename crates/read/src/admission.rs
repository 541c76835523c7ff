//! Keeps heavy reads from starving look-ups and the run.
//!
//! Each query starts as a look-up. One that its plan or its cost so far shows to be heavy gives that place back, and waits for one of a few heavy
//! ones. Its requests then also queue apart at the owners, where they get at most half of the cores, and those at the priority of a run. Its tasks may have
//! every core, at that priority too. The places of look-ups, heavy queries, tasks, exports and proofs are [shared fairly](crate::gate) among the tokens.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_node::Node;
use tessera_query::Error;
use tessera_sandbox::Pool;
use tokio::sync::{OwnedSemaphorePermit as Permit, Semaphore};
use tokio::time::timeout;

use crate::gate::{Gate, Place, SenderId};

/// Each has a thread and a sandbox, which mostly wait for the network. A small node has fewer.
const LOOK_UPS_MAX: usize = 128;
/// Its sandbox takes about 4 MiB. All senders together have twice the places of one, and must leave room for updates and heavy queries.
const LOOK_UP_BYTES: usize = 12 << 20;
/// Updates have places of their own, so that no crowd of queries keeps them out: one for so many of those of look-ups.
const LOOK_UPS_PER_UPDATE: usize = 4;
/// A long text takes far more than that to parse, so it also needs one of a few larger places: (text longer than, size of a place).
const LONG_TEXTS: [(usize, usize); 2] = [(128 << 10, 64 << 20), (32 << 10, 24 << 20)];
/// Under overload, more look-ups at once than this for each worker would answer no more, and take the cores from uploads and runs.
const LOOK_UPS_UNDER_OVERLOAD: usize = 12;
const OVERLOAD_REMEMBERED: Duration = Duration::from_millis(500);
const HEAVY_QUERIES_WAITING_MAX: usize = 32;
/// A heavy query may pass for a look-up, and have its first moments at their priority. A stream of such queries would take every core.
/// So a sender has no more look-ups at once than would cost this much for each worker, going by its latest ones.
const LOOK_UP_BUDGET: Duration = Duration::from_millis(125);
/// Each blocks a background thread while other background threads answer its look-ups, so most of those 512 must stay free.
const OWN_READS_MAX: usize = 64;
const OWN_READ_QUEUE_TIME_MAX: Duration = Duration::from_secs(30);
const EXPORTS_MAX: usize = 8;
pub(crate) const QUEUE_TIME_MAX: Duration = Duration::from_secs(2);
/// After this, a task goes back to its query, which may have another place for it.
const TASK_QUEUE_TIME_MAX: Duration = Duration::from_millis(250);
/// What a task usually takes at most.
const TASK_BYTES: usize = 64 << 20;
const QUERY_MEMORY_BYTES_MIN: usize = 32 << 20;

/// How much some requests may cost, which decides what they yield to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Weight {
    Light,
    /// For many partitions at once, so not known to be light. They yield the cores, but wait for no heavy ones.
    Wide,
    Heavy,
    /// Those of a heavy query's tasks, which leave their cores idle while they wait.
    Task,
    /// All nodes send these to each other, so they may have every core that is idle.
    Audit,
}

pub(crate) struct Admission {
    look_ups: Gate,
    consensus: tessera_consensus::Consensus,
    has_had_query: AtomicBool,
    updates: Gate,
    long_queries: [Gate; LONG_TEXTS.len()],
    heavy_queries: Gate,
    tasks: Gate,
    exports: Gate,
    own_reads: Arc<Semaphore>,
    export_threads: Arc<Semaphore>,
    /// For a sender's first export, if others have all the threads.
    spare_export_thread: Arc<Semaphore>,
    large_proofs: tessera_peer::Room,
    /// Each large proof that waits for room holds a clone.
    large_proofs_waiting: Arc<()>,
    audits: Arc<Semaphore>,
    /// For answering as an owner: one for each [`Weight`].
    owner_permits: [Arc<Semaphore>; 5],
    /// Together, the heavy queries of one sender get their share of the node's memory.
    pub query_memory_bytes: usize,
    /// Whether that share has room for no more than one task beside its query.
    pub fits_one_task: bool,
    /// For queries and updates. They hold all of these to that share, whatever they do.
    pub sandboxes: Pool,
}

impl Admission {
    pub fn new(Node { config, audits, consensus, .. }: &Node) -> Self {
        let semaphore = |count| Arc::new(Semaphore::new(count));
        let (light, heavy) = ((4 * config.workers).clamp(16, LOOK_UPS_MAX), (config.workers / 2).max(2));
        let share_bytes = (config.memory().queries as usize).max(2 * QUERY_MEMORY_BYTES_MIN);
        let query_memory_bytes = (share_bytes / heavy).max(QUERY_MEMORY_BYTES_MIN);
        let look_ups = (share_bytes / LOOK_UP_BYTES).min(LOOK_UPS_MAX);
        let light_gate =
            |places| Gate::new(places, usize::MAX).with_budget(LOOK_UP_BUDGET * config.workers as u32);
        Self {
            look_ups: light_gate(look_ups).with_shedding(LOOK_UPS_UNDER_OVERLOAD * config.workers),
            consensus: consensus.clone(),
            has_had_query: false.into(),
            updates: light_gate(look_ups.div_ceil(LOOK_UPS_PER_UPDATE)),
            long_queries: LONG_TEXTS.map(|(_, bytes)| Gate::new((share_bytes / bytes).max(2), usize::MAX)),
            heavy_queries: Gate::new(heavy, HEAVY_QUERIES_WAITING_MAX),
            tasks: Gate::new((share_bytes / TASK_BYTES).min(task_permits(config.workers)), usize::MAX),
            exports: Gate::new(EXPORTS_MAX, usize::MAX),
            own_reads: semaphore(OWN_READS_MAX),
            spare_export_thread: semaphore(1),
            export_threads: semaphore(config.memory().export_threads() as usize),
            large_proofs: tessera_peer::Room::new(config.memory().large_proofs()),
            large_proofs_waiting: Arc::default(),
            audits: audits.clone(),
            owner_permits: [light, light, heavy_permits(config.workers), config.workers, config.workers]
                .map(semaphore),
            query_memory_bytes,
            fits_one_task: share_bytes < 2 * TASK_BYTES,
            // A query counts only its rows, and not what growing tables and the allocator add.
            sandboxes: Pool::new(share_bytes, (2 * query_memory_bytes).min(share_bytes / 4 * 3)),
        }
    }

    pub async fn owner_permit(&self, weight: Weight) -> Permit {
        acquire(&self.owner_permits[weight as usize]).await
    }

    /// The same, if nobody would have to wait.
    pub fn free_owner_permit(&self, weight: Weight) -> Option<Permit> {
        self.owner_permits[weight as usize].clone().try_acquire_owned().ok()
    }

    pub async fn task(&self, sender: SenderId) -> Option<Place> {
        self.tasks.enter(sender, TASK_QUEUE_TIME_MAX).await
    }

    /// Returns when it would have been the sender's turn for a task.
    pub async fn room_for_task(&self, sender: SenderId) {
        drop(self.tasks.enter(sender, Duration::MAX).await);
    }

    /// Since this was last asked.
    pub fn has_had_query(&self) -> bool {
        self.has_had_query.swap(false, Relaxed)
    }

    pub async fn look_up(&self, sender: SenderId) -> Result<Place, Error> {
        self.has_had_query.store(true, Relaxed);
        let place = self.look_ups.enter(sender, QUEUE_TIME_MAX).await.ok_or_else(|| too_many("queries"))?;
        if self.look_ups.is_overloaded() {
            self.consensus.share_reads_for(OVERLOAD_REMEMBERED);
        }
        Ok(place)
    }

    /// Refuses a query before anything is spent on it, if [`look_up`](Self::look_up) would for an overload.
    pub fn check_load(&self, sender: SenderId) -> Result<(), Error> {
        if self.look_ups.sheds(sender) { Err(too_many("queries")) } else { Ok(()) }
    }

    /// Like a look-up's place. A write waits longer than a query, since its client can less easily do without it.
    pub async fn update(&self, sender: SenderId, patience: Duration) -> Result<Place, Error> {
        self.updates.enter(sender, patience).await.ok_or_else(|| too_many("updates"))
    }

    /// A short query or update needs no such place.
    pub async fn long_query(
        &self,
        sender: SenderId,
        text: &str,
        patience: Duration,
    ) -> Result<Option<Place>, Error> {
        let Some(class) = LONG_TEXTS.iter().position(|&(bytes, _)| text.len() > bytes) else {
            return Ok(None);
        };
        self.long_queries[class]
            .enter(sender, patience)
            .await
            .map(Some)
            .ok_or_else(|| too_many("long queries"))
    }

    pub async fn heavy_query(&self, sender: SenderId, patience: Duration) -> Result<Place, Error> {
        self.heavy_queries.enter(sender, patience).await.ok_or_else(|| too_many("heavy queries"))
    }

    /// For a read that the node does in its own process, such as counting what an update did.
    pub async fn own_read(&self) -> Result<Permit, Error> {
        timeout(OWN_READ_QUEUE_TIME_MAX, acquire(&self.own_reads)).await.map_err(|_| too_many("reads"))
    }

    pub async fn export(&self) -> Result<Place, Error> {
        self.exports.enter(SenderId::current(), QUEUE_TIME_MAX).await.ok_or_else(|| too_many("exports"))
    }

    /// One permit for each thread that an `export` may have: at most `wanted`, and half of those that are free.
    pub async fn export_threads(&self, export: &Place, wanted: usize) -> Result<Permit, Error> {
        let free = self.export_threads.available_permits();
        if free == 0
            && export.is_the_only_one()
            && let Ok(spare) = self.spare_export_thread.clone().try_acquire_owned()
        {
            return Ok(spare);
        }
        queue_for(&self.export_threads, (free / 2).clamp(1, wanted) as u32, "exports").await
    }

    /// A proof may be as large as its sandbox could send, and the node holds it until its client has read it. One of more
    /// `bytes` than there is room for goes alone.
    pub async fn large_proof(&self, bytes: usize) -> Result<Permit, Error> {
        let _waiting = self.large_proofs_waiting.clone();
        timeout(QUEUE_TIME_MAX, self.large_proofs.take(bytes as u64))
            .await
            .map_err(|_| too_many("large proofs"))
    }

    /// Tells whether a large proof is waiting for room.
    pub fn is_proof_room_wanted(&self) -> Box<dyn Fn() -> bool + Send + Sync> {
        let waiting = Arc::downgrade(&self.large_proofs_waiting);
        Box::new(move || waiting.strong_count() > 1)
    }

    pub async fn audit(&self) -> Result<Permit, Error> {
        queue_for(&self.audits, 1, "audits").await
    }
}

async fn queue_for(permits: &Arc<Semaphore>, count: u32, what: &str) -> Result<Permit, Error> {
    let permit = timeout(QUEUE_TIME_MAX, permits.clone().acquire_many_owned(count)).await;
    Ok(permit.map_err(|_| too_many(what))?.expect("nobody closes it"))
}

pub(crate) fn too_many(what: &str) -> Error {
    Error::Unavailable(format!("too many {what} at once"))
}

/// How many heavy requests an owner works on at once.
pub(crate) fn heavy_permits(workers: usize) -> usize {
    workers.div_ceil(2)
}

/// How many tasks a node works on at once, if it has the memory. In a large cluster, each waits for other nodes half of the time.
pub(crate) fn task_permits(workers: usize) -> usize {
    2 * workers
}

async fn acquire(permits: &Arc<Semaphore>) -> Permit {
    permits.clone().acquire_owned().await.expect("nobody closes the semaphore")
}
