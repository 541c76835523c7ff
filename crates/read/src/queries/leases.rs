//! A node works for a query, and keeps what its tasks have spilled, only under a *lease*. That ends when the query
//! says so, falls silent, runs out of time or loses its version.

use std::collections::HashMap;
use std::fs::File;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::Catalog;
use tessera_node::Node;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::gate::SenderId;

const LEASE_TIME: Duration = Duration::from_secs(5);
const EXPIRE_EVERY: Duration = Duration::from_millis(250);

/// What a node must know of the query that it works for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct QueryInfo {
    /// Random.
    pub id: u64,
    pub sender: SenderId,
    pub version: u64,
    pub time_limit: Duration,
    /// When this was sent.
    pub elapsed: Duration,
}

pub(super) struct SpillFile {
    /// Random, so that an extent of a file that is gone is never read from another.
    pub number: u64,
    pub version: u64,
    pub file: File,
    pub bytes: AtomicU64,
}

pub(crate) struct Leases {
    pub(super) node: Arc<Node>,
    pub(super) by_query: Mutex<HashMap<u64, QueryLease>>,
    /// Those that are open, by number. One may outlast its lease while it is being read.
    pub(super) files: Mutex<HashMap<u64, Weak<SpillFile>>>,
}

pub(super) struct QueryLease {
    pub version: u64,
    renewed_at: Instant,
    ended: CancellationToken,
    _ends_when_dropped: DropGuard,
    pub spill: Option<Arc<SpillFile>>,
}

impl Leases {
    pub(super) fn start(node: &Arc<Node>) -> Arc<Self> {
        let leases =
            Arc::new(Self { node: node.clone(), by_query: Mutex::default(), files: Mutex::default() });
        let (renewed, expiring) = (leases.clone(), leases.clone());
        node.network.handle(move |renewal| {
            renewed.renew(renewal);
            async {}
        });
        node.spawn("ending leases", async move {
            loop {
                sleep(EXPIRE_EVERY).await;
                expiring.expire(&expiring.node.consensus.local());
            }
        });
        leases
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.open_files().iter().map(|file| file.bytes.load(Relaxed)).sum()
    }

    /// Whether the disk still holds rows of a version that the catalog has dropped.
    pub fn has_spilled_from_dropped(&self) -> bool {
        let catalog = self.node.consensus.local();
        self.open_files().iter().any(|file| catalog.closure(file.version).is_none())
    }

    fn open_files(&self) -> Vec<Arc<SpillFile>> {
        self.files.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// Begins the lease if there is none. Returns what is cancelled at its end.
    pub(super) fn begin(&self, query: QueryInfo) -> CancellationToken {
        let begin = || {
            let ended = CancellationToken::new();
            let _ends_when_dropped = ended.clone().drop_guard();
            QueryLease {
                version: query.version,
                renewed_at: Instant::now(),
                ended,
                _ends_when_dropped,
                spill: None,
            }
        };
        self.by_query.lock().entry(query.id).or_insert_with(begin).ended.clone()
    }

    pub(super) fn renew(&self, Renew { query, is_over }: Renew) {
        let mut leases = self.by_query.lock();
        if is_over {
            let ended = leases.remove(&query);
            // Closing a large file takes a while.
            spawn_blocking(|| drop(ended));
        } else if let Some(lease) = leases.get_mut(&query) {
            lease.renewed_at = Instant::now();
        }
    }

    fn expire(&self, catalog: &Catalog) {
        let has_expired = |_: &u64, lease: &mut QueryLease| {
            lease.renewed_at.elapsed() > LEASE_TIME || catalog.closure(lease.version).is_none()
        };
        let expired = Vec::from_iter(self.by_query.lock().extract_if(has_expired));
        if !expired.is_empty() {
            spawn_blocking(|| drop(expired));
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Renew {
    pub query: u64,
    pub is_over: bool,
}

impl tessera_peer::Call for Renew {
    const NAME: &'static str = "read.renew";
    type Reply = ();
}
