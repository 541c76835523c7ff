//! Starts the reasoning process while a large change waits for its run, so that the process can take its memory meanwhile.

use std::convert::Infallible;
use std::time::Duration;

use tessera_catalog::Catalog;
use tessera_node::Node;

use super::process::Process;

/// What a night takes for each triple that it loads.
const BYTES_PER_TRIPLE: u64 = 800;
/// Less is not worth a process, or a message to one.
const STEP_BYTES: u64 = 32 << 20;
/// With no more than this for reasoning, the allocator keeps nothing that was freed.
const FRUGAL_BYTES: u64 = 3 << 30;
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Keeps a process in `process` for as long as one is wanted.
pub async fn keep_ready(node: &Node, process: &mut Option<Process>) -> Infallible {
    let mut told_bytes = 0;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let room_bytes = node.reasoning_bytes().saturating_sub(FRUGAL_BYTES) / 2;
        let bytes = expected_bytes(&node.consensus.local()).min(room_bytes) / STEP_BYTES * STEP_BYTES;
        if bytes < told_bytes {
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

/// A guess at what the next run takes of each node's memory.
fn expected_bytes(catalog: &Catalog) -> u64 {
    let latest = catalog.closures.values().next_back();
    let triples = match latest {
        Some(closure) if closure.rules != catalog.rules => catalog.latest().triples,
        _ => catalog.pending_batches().map(|(_, batch)| batch.triples()).sum(),
    };
    triples * BYTES_PER_TRIPLE / catalog.usable_nodes().len().max(1) as u64
}
