//! Reading published versions: `/sparql`, `/store`, exports, proofs, audits, and this node's partitions for other readers.
//!
//! A read learns its version once, by a linearizable read of the catalog, and names it in every request.
//! A version's contents never change, so any node that holds a partition of it may answer, and one that cannot
//! says so. Nothing here can turn a missing reply into an empty one.

mod admission;
mod batch_content;
mod changes;
mod explain;
mod export;
mod graph_list;
mod holds;
mod leaves;
mod mentions;
mod negotiate;
mod owner;
mod parameters;
mod running;
mod sandboxed;
mod service;
mod shards;
mod sparql;
mod steps;
mod store;
mod stream;
mod tasks;
mod undone;
mod update;
mod verify;
mod write;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Router,
    routing::{delete, get, post},
};
use parking_lot::Mutex;
use tessera_catalog::{Catalog, Refusal};
use tessera_consensus::OpenJob;
use tessera_query::{AliasCounts, CliqueCache, Closure, LocalShards, Reply};
use tessera_sandbox::{Entry, entry};
use tessera_store::{Layout, Partition};

pub use self::service::AllowedService;
use self::shards::{Replicas, Routes};
use crate::{Config, Error, Node, priority::spawn_in_background};

const WARM_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What the reads on one node share.
pub(crate) struct Reads {
    versions: Mutex<BTreeMap<u64, Arc<Version>>>,
    cliques: CliqueCache,
    segments: owner::Segments,
    suspects: shards::Suspects,
    pending_calls: shards::PendingCalls,
    summaries: leaves::Summaries,
    audits: verify::auditor::Audits,
    admission: admission::Admission,
    leases: tasks::Leases,
    spill_files: tasks::SpillFiles,
    services: service::Services,
    pub running: running::Running,
}

impl Reads {
    pub fn new(config: &Config) -> Self {
        let (versions, segments, suspects, pending_calls, summaries, audits) = Default::default();
        Self {
            versions,
            cliques: CliqueCache::new(config.memory().cliques()),
            segments,
            suspects,
            pending_calls,
            summaries,
            audits,
            admission: admission::Admission::new(config),
            leases: tasks::Leases::default(),
            spill_files: tasks::SpillFiles::default(),
            services: service::Services::new(&config.allowed_services),
            running: running::Running::default(),
        }
    }

    pub fn audits_under_way(&self) -> usize {
        self.admission.audits_under_way()
    }

    /// What this node has learnt of `number`, which `catalog` must still keep.
    fn version(&self, catalog: &Catalog, number: u64) -> Option<Arc<Version>> {
        let files = catalog.closure(number)?;
        let version = self
            .versions
            .lock()
            .entry(number)
            .or_insert_with(|| Version::new(number, &files, &self.cliques))
            .clone();
        Some(version)
    }
}

struct Version {
    number: u64,
    /// Unlike its number, which a restore may give again, this never names other contents in this process.
    serial: u64,
    /// Holds the caches. Each read gives it shards of its own.
    closure: Closure,
    routes: Mutex<Arc<Routes>>,
    job: holds::SharedJob,
    /// For each partition, what every node asks it at once when the version appears.
    hub_aliases: Vec<Mutex<Option<Reply>>>,
    alias_counts: Vec<AliasCounts>,
}

impl Version {
    fn new(number: u64, files: &tessera_catalog::ClosureFiles, cliques: &CliqueCache) -> Arc<Self> {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let layout = match number {
            0 => Layout::new(1),
            _ => {
                postcard::from_bytes::<tessera_engine::Header>(&files.header).expect("a run's header").layout
            }
        };
        let empty = (0..layout.partitions).map(|index| Partition::new(index, Vec::new())).collect();
        let hub_aliases = (0..layout.partitions).map(|_| Mutex::default()).collect();
        let alias_counts = (0..layout.partitions).map(|_| AliasCounts::default()).collect();
        Arc::new(Self {
            number,
            serial: SERIAL.fetch_add(1, Relaxed),
            closure: Closure::sharing(
                layout.clone(),
                Arc::new(LocalShards { layout, partitions: empty }),
                cliques,
            ),
            routes: Mutex::default(),
            job: holds::SharedJob::default(),
            hub_aliases,
            alias_counts,
        })
    }

    fn read_through(&self, replicas: Arc<Replicas>) -> Closure {
        if self.number == 0 { self.closure.clone() } else { self.closure.through(replicas) }
    }
}

/// One version, open for reading. It is not dropped for as long as this or a clone of its closure lives.
pub struct Reading {
    /// Its number.
    pub version: u64,
    /// Its contents. Every method blocks, so async code must use it within `spawn_blocking`.
    pub closure: Closure,
    replicas: Arc<Replicas>,
}

/// Opens `version`, or the latest that any client can have seen.
pub async fn open(node: &Arc<Node>, version: Option<u64>) -> Result<Reading, Error> {
    let catalog = match version {
        Some(_) => node.consensus.read().await?,
        None => node.consensus.read_latest_version().await?,
    };
    catalog.check_serving()?;
    match find_version(&catalog, version)?.version {
        number if catalog.is_readable(number) => Reading::new(node, &catalog, version),
        number => Err(dropped(number)),
    }
}

fn dropped(version: u64) -> Error {
    Error::Gone(format!("version {version} has been dropped"))
}

/// The record of the version that a client asks for, by default the latest.
pub(crate) fn find_version(
    catalog: &Catalog,
    number: Option<u64>,
) -> Result<&tessera_catalog::Version, Error> {
    let Some(number) = number else {
        return if catalog.is_restoring() { Err(Refusal::Restoring.into()) } else { Ok(catalog.latest()) };
    };
    catalog.version(number).ok_or_else(|| match &catalog.restore {
        Some(restore) if number <= restore.last_seen => {
            Error::Gone(format!("version {number} is not in the backup that this cluster was restored from"))
        }
        _ => Error::NotFound(format!("version {number} has not been published")),
    })
}

impl Reading {
    fn new(node: &Arc<Node>, catalog: &Catalog, version: Option<u64>) -> Result<Self, Error> {
        let number = find_version(catalog, version)?.version;
        let version = node.reads.version(catalog, number).ok_or_else(|| dropped(number))?;
        let replicas = Arc::new(Replicas::new(node.clone(), version.clone()));
        *replicas.hold.lock() = Some(holds::hold_in_time(node.clone(), version.clone()));
        Ok(Self { version: number, closure: version.read_through(replicas.clone()), replicas })
    }

    /// For work that no client waits for, or whose version another node holds.
    fn without_hold(self) -> Self {
        *self.replicas.hold.lock() = None;
        self
    }

    /// For a read that is known to be long, and had better fail before it begins.
    async fn hold_now(&self, node: &Node) -> Result<Arc<OpenJob>, Error> {
        holds::hold_now(node, &self.replicas.version).await
    }

    /// From now on its requests yield to those of look-ups, and wait longer for a partition to come back.
    pub fn mark_heavy(&self) {
        self.replicas.weigh(owner::Weight::Heavy);
    }

    /// Runs blocking `work` on the contents, yielding to look-ups. Dropping the future stops it at its next look-up.
    async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce(&Closure) -> Result<T, tessera_query::Error> + Send + 'static,
    ) -> Result<T, Error> {
        let _stop = self.replicas.cancelled.clone().drop_guard();
        self.replicas.weigh(owner::Weight::Wide);
        Ok(spawn_in_background(move || work(&self.closure)).await.map_err(Error::internal)??)
    }
}

/// What sandboxes do for reads.
pub(crate) fn tasks() -> [Entry; 5] {
    [
        entry::<explain::Proving>(),
        entry::<sparql::Evaluation>(),
        entry::<tasks::Evaluation>(),
        entry::<update::Outlining>(),
        entry::<update::Changing>(),
    ]
}

pub(crate) fn start(node: &Arc<Node>) {
    owner::start(node);
    tasks::start(node);
    leaves::start(node);
    running::start(node);
    node.spawn("noting changes", changes::keep_noting(node.clone()));
    node.spawn("recording steps", steps::keep_recording(node.clone()));
    node.spawn("keeping room", holds::keep_room(node.clone()));
    node.spawn("warming versions", keep_warm(node.clone()));
    verify::auditor::start(node);
}

/// Learns of each new version what would cost its first queries a request to every partition. That also
/// connects this node to all others.
async fn keep_warm(node: Arc<Node>) {
    let (mut catalogs, mut warm) = (node.consensus.watch(), 0);
    while catalogs.wait_for(|it| it.closures.keys().next_back().is_some_and(|&it| it != warm)).await.is_ok() {
        node.consensus.ready().await;
        let catalog = node.consensus.local();
        let Some(&latest) = catalog.closures.keys().next_back() else { continue };
        match async {
            Reading::new(&node, &catalog, Some(latest))?.without_hold().run(|it| it.warm().map(drop)).await
        }
        .await
        {
            Ok(()) => warm = latest,
            Err(_) => tokio::time::sleep(WARM_AGAIN_AFTER).await,
        }
    }
}

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/sparql", get(sparql::endpoint).post(sparql::endpoint))
        .route("/queries", get(running::list))
        .route("/queries/{id}", delete(running::cancel))
        .route("/admin/mentions", post(mentions::endpoint))
        .route("/batches/{id}/content", get(batch_content::endpoint))
        .route("/batches/{id}/undone-by", get(undone::endpoint))
        .route("/graphs", get(graph_list::endpoint))
        .route("/store", get(store::read).put(store::write).post(store::write).delete(store::write))
        .route("/versions/{version}/triples", get(export::triples))
        .route("/versions/{version}/changes", get(export::changes))
        .route("/versions/{version}/verify", post(verify::endpoint))
        .route("/explain", get(explain::endpoint))
}
