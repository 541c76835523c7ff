//! Keeps a version from being dropped while it is read.
//!
//! That takes a job in the catalog, which a look-up is not worth. So a read opens one only once a later version appears,
//! at least one publication before its own would be dropped, or once it has lasted a second. A node's reads of one version
//! share their job. A purge closes all such jobs, and so does a node whose disk needs the room.

use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{Catalog, Purpose};
use tessera_consensus::OpenJob;
use tessera_node::{Error, Node};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::cache::CachedVersion;

/// A look-up is over by then.
const WATCH_AFTER: Duration = Duration::from_millis(10);
/// A node that is paused or cut off does not see later versions appear, so a long read does not wait for them.
const HOLD_AFTER: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Holds `version` from now on, for as long as the result lives.
pub(super) async fn hold_now(node: &Node, version: &CachedVersion) -> Result<Arc<OpenJob>, Error> {
    let mut shared = version.job.lock().await;
    if let Some(job) = shared.upgrade().filter(|job| !node.consensus.local().is_closed(job.id())) {
        return Ok(job);
    }
    let job = Arc::new(node.consensus.open(Purpose::Read(version.number)).await?);
    *shared = Arc::downgrade(&job);
    Ok(job)
}

/// The same, from when it is needed.
pub(super) fn hold_in_time(node: Arc<Node>, version: Arc<CachedVersion>) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        sleep(WATCH_AFTER).await;
        let mut catalogs = node.consensus.watch();
        drop(timeout(HOLD_AFTER, catalogs.wait_for(|it| it.is_superseded(version.number))).await);
        while node.consensus.local().kept_closure(version.number).is_some() {
            if let Ok(_job) = hold_now(&node, &version).await {
                return std::future::pending().await;
            }
            sleep(RETRY_AFTER).await;
        }
    }))
}

pub(super) fn latest(catalog: &Catalog) -> u64 {
    catalog.runs.main().closures.keys().next_back().copied().unwrap_or(0)
}
