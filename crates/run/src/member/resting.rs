//! Keeps the reasoning process between two runs.
//!
//! No node has to know whether the others have kept theirs. A process that ends breaks its links, which ends its neighbours, and so all.
//! If that happens as an attempt begins, each member starts a new process for that same attempt. Nothing has been made by then, since
//! the processes first shake hands on their old links.

use std::sync::Arc;

use tessera_catalog::{Catalog, FileId, Slot};
use tessera_node::Node;

use super::process::Process;
use crate::pipe::AttemptSpec;

/// A process whose last attempt has finished.
pub struct Resting {
    process: Process,
    /// That attempt, and the version that it has published.
    spec: AttemptSpec,
    version: Option<u64>,
    /// A purge waits until this is dropped, since the process has terms in its memory.
    _in_use: Arc<()>,
}

impl Resting {
    /// Keeps the `process` of an attempt that is over, or else kills it. That of a rebuild has lowered its priority for good.
    pub async fn keep(node: &Node, mut process: Process, spec: AttemptSpec) -> Option<Self> {
        let catalog = node.consensus.local();
        let mut reports = catalog.all_reports().map(|(_, report)| report);
        let report = reports.find(|report| report.attempts.back().is_some_and(|it| it.id == spec.attempt));
        let version = report.filter(|it| it.has_made_version() && spec.graphs.is_none()).map(|it| it.version);
        if report.and_then(|it| it.attempts.back()).is_some_and(|it| it.has_finished() && !spec.is_rebuild)
            && let Ok(_in_use) = node.files.store.track(unmade_file(&spec), ())
            && process.bring_to_rest().await
        {
            return Some(Self { process, spec, version, _in_use });
        }
        process.kill().await;
        None
    }

    /// Returns once there is a process that should be killed, because it has failed or a purge has come.
    pub async fn until_useless(resting: &mut Option<Self>, node: &Node) {
        let Some(Self { process, spec, .. }) = resting else { return std::future::pending().await };
        let mut catalogs = node.consensus.watch();
        let is_purged = |it: &Arc<Catalog>| it.inputs.purge().is_some() || it.is_purged(unmade_file(spec));
        tokio::select! {
            () = process.failure() => {}
            () = async { _ = catalogs.wait_for(is_purged).await } => {}
        }
    }

    /// The process, if it can take the `next` attempt, which `catalog` shows. Otherwise it is killed.
    pub async fn wake(self, next: &mut AttemptSpec, catalog: &Catalog) -> Option<Process> {
        let last = &self.spec;
        if (&last.members, last.workers, &last.rules) != (&next.members, next.workers, &next.rules)
            || next.is_rebuild
        {
            self.kill().await;
            return None;
        }
        let is_live = next.slot == Slot::Live && next.graphs.is_none();
        next.is_sequel = is_live && next.first_round == 0 && Some(catalog.latest().version) == self.version;
        Some(self.process)
    }

    pub async fn kill(self) {
        self.process.kill().await;
    }
}

/// A name that is purged together with the files of an attempt.
fn unmade_file(spec: &AttemptSpec) -> FileId {
    FileId { job: spec.attempt, number: u64::MAX }
}
