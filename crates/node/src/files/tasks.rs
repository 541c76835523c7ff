//! The background tasks that keep the disk in step with the catalog.

use std::sync::Arc;

use super::{Readers, collect, erase, headroom, health, put_back, release, repair, scrub};
use crate::Node;

/// Starts them.
pub fn start(node: &Arc<Node>, readers: Arc<dyn Readers>) {
    let (found_spare, spare) = tokio::sync::watch::channel(release::Spare::new());
    node.spawn("repair", repair::keep_repairing(node.clone(), found_spare));
    node.spawn("giving up copies", release::keep_releasing(node.clone(), spare));
    node.spawn("collection", collect::keep_collecting(node.clone()));
    node.spawn("erasing", erase::keep_erasing(node.clone(), readers.clone()));
    node.spawn("scrub", scrub::keep_scrubbing(node.clone()));
    node.spawn("rereading damaged files", scrub::keep_rereading_damaged(node.clone()));
    node.spawn("reading files that are put back", put_back::keep_looking(node.clone(), readers));
    node.spawn("watching the room", headroom::keep_warning(node.clone()));
    node.spawn("watching the disk", health::keep_watching(node.clone()));
}
