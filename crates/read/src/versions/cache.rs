//! What all the reads on one node share: what it has learnt of the versions, and of the nodes that hold them.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, RwLock};
use tessera_catalog::{Catalog, ClosureFiles, Command, FileId, NodeId, is_preview};
use tessera_consensus::OpenJob;
use tessera_node::Node;
use tessera_query::{AliasCounts, Caches, Closure, LocalShards, Reply, Shards};
use tessera_store::{Layout, Partition, Segment};
use tokio::sync::watch;
use tokio::time::Instant;

use super::counts::KnownCounts;
use super::pace::Pace;
use crate::admission::Admission;

/// Opens the published versions on one node.
pub struct Versions {
    pub(crate) node: Arc<Node>,
    pub(crate) admission: Admission,
    known: Mutex<BTreeMap<u64, Arc<CachedVersion>>>,
    caches: Caches,
    /// What is left for the [`AliasCounts`] of all versions.
    alias_room_bytes: Arc<AtomicU64>,
    /// Those that are open. If they are too many, those of the oldest jobs are closed.
    pub(super) segments: RwLock<BTreeMap<FileId, Arc<Segment>>>,
    /// The nodes that have lately failed or been slow, and until when to avoid them.
    pub(super) avoided: Mutex<HashMap<NodeId, Instant>>,
    /// For each node, a token of which every call to it holds a clone.
    pub(super) pending_calls: Mutex<HashMap<NodeId, Arc<()>>>,
    pub(super) pace: Pace,
    pub(super) counts: KnownCounts,
    pub(crate) sealed_bases: crate::ages::SealedBases,
    /// What updates did, until the catalog is told.
    pub(crate) unnoted_effects: watch::Sender<Vec<Command>>,
}

impl Versions {
    pub(super) fn new(node: &Arc<Node>) -> Self {
        let (known, segments, avoided, pending_calls) = Default::default();
        let (admission, caches) = (Admission::new(node), Caches::new(node.config.memory().cliques()));
        let alias_room_bytes = Arc::new(node.config.memory().alias_counts().into());
        Self {
            node: node.clone(),
            admission,
            known,
            caches,
            alias_room_bytes,
            segments,
            avoided,
            pending_calls,
            pace: Pace::default(),
            counts: KnownCounts::default(),
            sealed_bases: Mutex::default(),
            unnoted_effects: watch::Sender::default(),
        }
    }

    /// `None` unless `catalog` still keeps it.
    pub(super) fn get(&self, catalog: &Catalog, number: u64) -> Option<Arc<CachedVersion>> {
        let files = catalog.closure(number)?;
        let mut known = self.known.lock();
        if known.keys().rfind(|it| !is_preview(**it)).is_some_and(|newest| *newest < number)
            && !is_preview(number)
        {
            // The room is for the version that most reads are for.
            known.values().for_each(|older| older.alias_counts.iter().for_each(|it| *it.lock() = None));
        }
        Some(known.entry(number).or_insert_with(|| CachedVersion::new(number, &files, &self.caches)).clone())
    }

    /// Those of one partition of a version.
    pub(super) fn alias_counts(&self, version: &CachedVersion, partition: usize) -> Arc<AliasCounts> {
        let new = || Arc::new(AliasCounts::within(self.alias_room_bytes.clone()));
        version.alias_counts[partition].lock().get_or_insert_with(new).clone()
    }

    /// Each is opened again when it is needed.
    pub(crate) fn close_segments(&self) {
        self.segments.write().clear();
    }

    /// Lets go of the segments and versions that the catalog has dropped, so that their space is freed.
    pub(crate) fn release_dropped(&self) {
        let catalog = self.node.consensus.local();
        self.segments.write().retain(held_by(&self.node));
        self.known.lock().retain(|&number, _| catalog.closure(number).is_some());
    }
}

/// A test for `retain`: whether the catalog has `node` as a holder of a file.
pub(crate) fn held_by<T>(node: &Node) -> impl Fn(&FileId, &mut T) -> bool {
    let (catalog, me) = (node.consensus.local(), node.consensus.holder());
    move |id, _| {
        catalog.files.recorded().get(id).zip(me).is_some_and(|(file, me)| file.holders.contains(&me.node))
    }
}

/// What a node has learnt of one version.
pub(crate) struct CachedVersion {
    pub number: u64,
    /// Unlike its number, which a restore may give again, this never names other contents in this process.
    pub serial: u64,
    /// Holds the caches. Each read gives it shards of its own.
    pub closure: Closure,
    pub layout_hash: u128,
    pub routes: Mutex<Arc<Routes>>,
    /// The job by which this node holds it, while it does.
    pub job: tokio::sync::Mutex<Weak<OpenJob>>,
    /// For each partition, what every node asks it at once when the version appears.
    pub hub_aliases: Vec<Mutex<Option<Reply>>>,
    alias_counts: Vec<Mutex<Option<Arc<AliasCounts>>>>,
}

impl CachedVersion {
    fn new(number: u64, files: &ClosureFiles, caches: &Caches) -> Arc<Self> {
        static SERIAL: AtomicU64 = AtomicU64::new(0);
        let header = (number > 0)
            .then(|| postcard::from_bytes::<tessera_store::Header>(&files.header).expect("a run's header"));
        let reads_named_nodes = header.as_ref().is_some_and(|header| header.upper.reads_named_nodes());
        let layout = header.map_or_else(|| Layout::new(1), |header| header.layout);
        let empty = (0..layout.partitions).map(|index| Partition::new(index, Vec::new())).collect();
        let hub_aliases = (0..layout.partitions).map(|_| Mutex::default()).collect();
        let alias_counts = (0..layout.partitions).map(|_| Mutex::default()).collect();
        Arc::new(Self {
            number,
            layout_hash: tessera_rdf::IdentityHash::of(&[&postcard::to_stdvec(&layout).expect("plain data")]),
            serial: SERIAL.fetch_add(1, Relaxed),
            closure: Closure::sharing(
                layout.clone(),
                Arc::new(LocalShards { layout, partitions: empty }),
                caches,
            )
            .reading_named_nodes(reads_named_nodes)
            .ordering_blank_nodes(files.orders_blank_nodes),
            routes: Mutex::default(),
            job: Default::default(),
            hub_aliases,
            alias_counts,
        })
    }

    pub fn read_through(&self, replicas: Arc<dyn Shards>) -> Closure {
        if self.number == 0 { self.closure.clone() } else { self.closure.through(replicas) }
    }
}

/// Which nodes serve each partition, by one state of the catalog.
#[derive(Default)]
pub(crate) struct Routes {
    pub catalog: Arc<Catalog>,
    servers: Vec<OnceLock<Vec<NodeId>>>,
}

impl Routes {
    pub fn new(catalog: Arc<Catalog>, partitions: usize) -> Self {
        Self { catalog, servers: vec![OnceLock::new(); partitions] }
    }

    /// None in version 0.
    pub fn partitions(&self) -> usize {
        self.servers.len()
    }

    pub fn servers(&self, version: u64, partition: usize) -> &[NodeId] {
        let closure = || self.catalog.kept_closure(version).expect("routes are made only for a kept version");
        self.servers[partition].get_or_init(|| self.catalog.servers(closure(), partition as u32))
    }
}
