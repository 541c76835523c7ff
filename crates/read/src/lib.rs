//! Reads published versions on a cluster: queries, exports, proofs and audits. Knows nothing of HTTP.
//!
//! A read learns its version once, by a linearizable read of the catalog, and names it in every request.
//! A version's contents never change, so any node that holds a partition of it may answer, and one that cannot
//! says so. A missing reply is never taken for an empty one.

mod admission;
mod ages;
mod audit;
mod batches;
mod change_log;
mod corrections;
mod draft_checks;
mod draft_updates;
mod explain;
mod export;
mod gate;
mod graphs;
mod orphans;
mod queries;
mod reports;
mod scatter;
mod stream;
mod validation;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use tessera_node::Node;
use tessera_node::files::Readers;
use tessera_sandbox::{Entry, entry};

#[cfg(feature = "fuzzing")]
pub use self::change_log::NetChanges;
pub use self::{
    batches::{Batches, Prospect, Ranking, Sought},
    corrections::Corrected,
    explain::ProofFormat,
    queries::{
        Chunks, Digests, EarlierClosure, Principal, Queries, QueryOutput, QueryRequest, Running,
        UpdateRequest, negotiate, unpack_shapes,
    },
    stream::Output,
    validation::Failing,
    versions::{
        ClosureName, VersionName, VersionReader, Versions, Wanted, find_version, start_draft_run, until_ended,
    },
};

const RELEASE_EVERY: Duration = Duration::from_secs(1);

/// All that can be read on one node.
pub struct Reads {
    /// Exports, changes, graphs and audits.
    pub versions: Arc<Versions>,
    /// Queries, updates and proofs.
    pub queries: Arc<Queries>,
    /// What the batches contain.
    pub batches: Arc<Batches>,
}

impl Reads {
    /// Starts the background tasks, and answers other nodes' reads from now on.
    pub fn start(node: &Arc<Node>) -> Arc<Self> {
        let versions = versions::start(node);
        audit::start(&versions);
        node.spawn("noting changes", reports::keep_noting(versions.clone()));
        node.spawn("recording steps", change_log::keep_recording(versions.clone()));
        let reads = Arc::new(Self {
            queries: queries::start(&versions),
            batches: Batches::start(&versions),
            versions,
        });
        validation::start(&reads.queries);
        node.spawn("closing segments", reads.clone().keep_releasing());
        reads
    }

    async fn keep_releasing(self: Arc<Self>) {
        let mut changes = self.versions.node.consensus.watch();
        while changes.changed().await.is_ok() {
            tokio::time::sleep(RELEASE_EVERY).await;
            changes.mark_unchanged();
            self.release_dropped();
        }
    }
}

impl Readers for Reads {
    fn stop_before(&self, version: u64) {
        self.queries.running.stop_before(version);
    }

    fn close_segments(&self) {
        self.versions.close_segments();
    }

    fn release_dropped(&self) -> bool {
        self.versions.release_dropped();
        self.batches.release_dropped();
        self.queries.leases.has_spilled_from_dropped()
    }
}

/// What sandboxes do for reads.
pub fn sandbox_entries() -> impl Iterator<Item = Entry> {
    queries::sandbox_entries()
        .into_iter()
        .chain([entry::<explain::ProofSearch>(), entry::<batches::KeySearch>()])
}
