//! The background tasks that keep the disk in step with the catalog.

use std::sync::Arc;
use std::time::Duration;

use super::{Readers, collect, erase, health, repair, scrub};
use crate::Node;

/// After this long the files of a bundle are synced, and the bundle goes.
const SETTLE_AFTER: Duration = Duration::from_secs(2);

/// Starts them.
pub fn start(node: &Arc<Node>, readers: Arc<dyn Readers>) {
    node.spawn("repair", repair::keep_repairing(node.clone()));
    node.spawn("collection", collect::keep_collecting(node.clone()));
    node.spawn("erasing", erase::keep_erasing(node.clone(), readers));
    node.spawn("settling", keep_settling(node.clone()));
    node.spawn("scrub", scrub::keep_scrubbing(node.clone()));
    node.spawn("watching the disk", health::keep_watching(node.clone()));
}

async fn keep_settling(node: Arc<Node>) {
    loop {
        tokio::time::sleep(SETTLE_AFTER).await;
        if let Err(error) = node.files.on_disk(|store| store.settle_bundles(SETTLE_AFTER)).await {
            tracing::warn!(%error, "cannot sync small files");
        }
    }
}
