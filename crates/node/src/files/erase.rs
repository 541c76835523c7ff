//! The last step of a purge: each node erases what the catalog no longer has, and says so.
//!
//! Any restart may be an old disk, so every process of a cluster that has ever been purged does this before it is ready.
//! Work from before the purge may still be on its way, such as a paused node's copy of a segment. The store refuses such files.

use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::Command;
use tessera_failpoints::{failpoint, planted};

use super::collect::{GarbageSince, collect};
use crate::{Error, Node};

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Those on this node who read versions, and so may keep what a purge has dropped.
pub trait Readers: Send + Sync {
    /// Stops the queries on the versions before this one.
    fn stop_before(&self, version: u64);

    /// Lets go of what has been kept of dropped versions and files, and says whether some of that is still on the disk.
    fn release_dropped(&self) -> bool;
}

pub(super) async fn keep_erasing(node: Arc<Node>, readers: Arc<dyn Readers>) {
    let mut catalogs = node.consensus.watch();
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        if catalog.last_purge.version == 0
            || node.consensus.holder().is_none_or(|me| !catalog.must_erase(me.node))
        {
            _ = catalogs.changed().await;
        } else if let Err(error) = erase(&node, &*readers).await {
            tracing::warn!(%error, "cannot erase what was purged yet");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

async fn erase(node: &Node, readers: &dyn Readers) -> Result<(), Error> {
    failpoint("purge-before-erasing");
    let collecting = node.files.collecting.lock().await;
    let catalog = node.consensus.until_recorded().await?;
    let Some(holder) = node.consensus.holder().filter(|me| catalog.must_erase(me.node)) else {
        return Ok(());
    };
    let version = catalog.last_purge.version;
    readers.stop_before(version);
    // As if a disk that was away had nothing to erase.
    if catalog.is_up(holder.node) || !planted("unerased-old-disk") {
        let files = node.files.on_disk(move |store| {
            store.wait_for_writes();
            collect(store, &catalog, holder.node, &GarbageSince::new(), Duration::MAX)
        });
        files.await?;
        failpoint("purge-while-erasing");
        node.consensus.erase_logs(version).await?;
    }
    drop(collecting);
    // A merge or a request that is under way may still have old segments open, and a query what it has spilled.
    while readers.release_dropped() || is_purged_file_in_use(node) {
        tokio::time::sleep(RETRY_AFTER).await;
    }
    node.propose(Command::Erased { holder, version }).await.map(drop)
}

fn is_purged_file_in_use(node: &Node) -> bool {
    let catalog = node.consensus.local();
    node.files.store.is_any_in_use(|id| catalog.is_purged(id))
}
