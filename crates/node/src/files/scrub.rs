//! Reads every local file now and then, so that decay is found while other copies are still good.
//! A bad file is set aside, and repair does the rest. While no other copy is at hand, that file is read again too.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::FileStore;
use crate::Node;

/// A small share of one disk.
const BYTES_PER_SECOND: f64 = 32e6;
/// However much there is to read, the pause is this many times as long as the pass after it: 100 GB in nine hours. So what a first
/// load writes is not read again while that goes on, and mostly not before merges have replaced it.
const PAUSE_OVER_PASS: u32 = 9;
/// A file is read in one go, at the full speed of the disk. So during a run the wait before it follows its size.
const SLOWER_DURING_RUN: u32 = 9;
const SEEK_TIME: Duration = Duration::from_millis(2);

pub(super) async fn keep_scrubbing(node: Arc<Node>) {
    loop {
        let listed = node.files.on_disk(|store| Ok(store.list()?)).await;
        for id in listed.unwrap_or_default() {
            // Slows to a crawl during a run, which has better uses for the disk.
            let mut catalog = node.consensus.watch();
            let share = time_for(catalog.borrow().label(id).map_or(0, |label| label.bytes));
            let idle = async { drop(catalog.wait_for(|catalog| !catalog.is_reasoning()).await) };
            let _ = tokio::time::timeout(SLOWER_DURING_RUN * (SEEK_TIME + share), idle).await;
            if let Ok(bytes) = node.files.check_local(id, FileStore::scrub).await {
                node.counters.scrubbed_bytes.add(bytes);
                tokio::time::sleep(time_for(bytes)).await;
            }
        }
        pause(&node).await;
    }
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

async fn pause(node: &Node) {
    let (began, mut pause) = (Instant::now(), node.config.scrub_every);
    while let Some(left) = pause.checked_sub(began.elapsed()) {
        tokio::time::sleep(left).await;
        let me = node.consensus.ready().await.node;
        let bytes = node.consensus.local().bytes_held_by(me);
        pause = PAUSE_OVER_PASS * time_for(bytes);
    }
}

/// Apart from the scrub, whose passes may be hours apart.
pub(super) async fn keep_rereading_damaged(node: Arc<Node>) {
    loop {
        node.consensus.ready().await;
        let catalog = node.consensus.local();
        let without_copies = move |id| {
            let holders = &catalog.files.recorded().get(&id)?.holders;
            catalog.label(id).filter(|_| !holders.iter().any(|node| catalog.is_up(*node)))
        };
        if let Err(error) = node.files.on_disk(move |store| store.recover_damaged(without_copies)).await {
            tracing::warn!(%error, "cannot look at the damaged files");
        }
        tokio::time::sleep(node.config.scrub_every).await;
    }
}
