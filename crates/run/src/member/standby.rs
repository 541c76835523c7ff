//! Starts the reasoning process while a large change arrives or waits for its run, so that the process can take its memory meanwhile.

use std::convert::Infallible;
use std::mem;
use std::time::Duration;

use tessera_catalog::{Catalog, JobId, Purpose};
use tessera_node::Node;

use super::process::Process;

/// What a night takes for each triple that it loads.
const BYTES_PER_TRIPLE: u64 = 800;
/// What each further triple takes once a load is more than this part of the closure, as a first run is.
const BULK_BYTES_PER_TRIPLE: u64 = 50;
const BULK_PART: u64 = 32;
/// An upload that has not ended is taken for a night that adds this part to the closure.
const NIGHT_PART: u64 = 128;
/// Less is not worth a process, or a message to one.
const STEP_BYTES: u64 = 32 << 20;
/// With no more than this for reasoning, the allocator keeps nothing that was freed.
const FRUGAL_BYTES: u64 = 3 << 30;
/// An upload that is open at two looks is no small update.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Keeps a process in `process` for as long as one is wanted.
pub async fn keep_ready(node: &Node, process: &mut Option<Process>) -> Infallible {
    let (mut told_bytes, mut earlier_upload) = (0, None);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let catalog = node.consensus.local();
        let upload = oldest_upload(&catalog);
        let is_arriving = upload.is_some() && upload == mem::replace(&mut earlier_upload, upload);
        let room_bytes = node.reasoning_bytes().saturating_sub(FRUGAL_BYTES) / 2;
        let bytes = expected_bytes(&catalog, is_arriving).min(room_bytes) / STEP_BYTES * STEP_BYTES;
        if bytes == 0 || told_bytes > room_bytes {
            (*process, told_bytes) = (None, 0);
        }
        if bytes > told_bytes
            && let Ok(started) = process.take().map_or_else(Process::start, Ok)
        {
            process.insert(started).expect(bytes).await;
            told_bytes = bytes;
        }
    }
}

fn oldest_upload(catalog: &Catalog) -> Option<JobId> {
    catalog
        .jobs
        .iter()
        .find(|(_, job)| matches!(job.purpose, Purpose::Write | Purpose::Upload))
        .map(|(id, _)| *id)
}

/// A guess at what the next run takes of each node's memory.
fn expected_bytes(catalog: &Catalog, is_arriving: bool) -> u64 {
    let Some((_, latest)) = catalog.main.versions.get_max() else { return 0 };
    let triples = match catalog.main.closures.get(&latest.version) {
        Some(closure) if closure.rules != catalog.main.rules => latest.triples,
        _ => catalog.pending_batches().map(|(_, batch)| batch.triples()).sum(),
    };
    let triples = if is_arriving { triples.max(latest.triples / NIGHT_PART) } else { triples };
    let bulk = triples.saturating_sub(latest.triples / BULK_PART);
    ((triples - bulk) * BYTES_PER_TRIPLE + bulk * BULK_BYTES_PER_TRIPLE)
        / catalog.usable_nodes().len().max(1) as u64
}
