//! Merges the segments of the latest version, so that the hundredth incremental run reads as few as the second.
//!
//! Each node merges the partitions that it works on, one at a time and at low priority. A merge changes
//! how a partition is filed and never what it holds, so it may be given up at any moment.

use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use futures::future::try_join_all;
use tessera_catalog::{Catalog, Command, FileId, Label, NewFile, NodeId, Purpose};
use tessera_failpoints::failpoint;
use tessera_store::{Segment, guarded, segments_to_merge};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{file_error, stage};
use crate::Error;
use crate::files::{FileError, FileStore};
use crate::{Config, Node};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// The leader tells every node of each merge, and a publication makes all partitions due at once. So a node rests this
/// long for each node of the cluster between merges, which holds them to about a hundred a second in all.
const REST_PER_NODE: Duration = Duration::from_millis(10);

/// A look-up visits every segment, however small. So the newest are always merged, as far back as they
/// add up to no more than this part of their partition.
const TAIL_PART: u64 = 64;

/// Merging waits for a run to end, unless runs follow so closely that a stack has grown to this.
const URGENT_SEGMENTS: usize = 32;

/// A merge takes twice its size on the disk, and keeps the others waiting.
const MERGE_BYTES_MAX: u64 = 3 << 30;
const URGENT_BYTES_MAX: u64 = 256 << 20;

/// Some consecutive segments of a partition.
struct Merge {
    replaced: Vec<FileId>,
    backups: Vec<NodeId>,
}

pub async fn keep_merging(node: Arc<Node>) {
    loop {
        let me = node.consensus.ready().await.node;
        match next_merge(&node.consensus.local(), me) {
            None => sleep(LOOK_EVERY).await,
            Some(merge) => {
                if let Err(error) = carry_out(&node, me, merge).await {
                    tracing::warn!(%error, "a merge was given up");
                    sleep(TRY_AGAIN_AFTER).await;
                }
                sleep(REST_PER_NODE * node.consensus.local().nodes.len() as u32).await;
            }
        }
    }
}

/// The merge that shortens one of this node's stacks the most.
fn next_merge(catalog: &Catalog, me: NodeId) -> Option<Merge> {
    let bytes_max = if catalog.run.is_some() { URGENT_BYTES_MAX } else { MERGE_BYTES_MAX };
    let closure = catalog.closures.values().next_back()?;
    let partitions = closure.partitions.iter().zip(&catalog.layouts[&closure.layout].homes);
    let merges = partitions.filter(|(_, homes)| homes[0] == me).filter_map(|(segments, homes)| {
        let sizes: Vec<_> = segments.iter().map(|id| catalog.files[id].bytes).collect();
        let replaced = segments[worth_merging(&sizes, bytes_max)?].to_vec();
        let is_due = catalog.run.is_none() || segments.len() >= URGENT_SEGMENTS;
        let is_here = replaced.iter().all(|id| catalog.files[id].holders.contains(&me));
        let has_homes = catalog.machines_up(homes.iter().copied()) == homes.len();
        (is_due && is_here && has_homes).then(|| Merge { replaced, backups: homes[1..].to_vec() })
    });
    merges.max_by_key(|merge| merge.replaced.len())
}

fn worth_merging(sizes: &[u64], bytes_max: u64) -> Option<Range<usize>> {
    let newest_within = |bytes| (0..sizes.len()).find(|start| sizes[*start..].iter().sum::<u64>() <= bytes);
    let first = newest_within(bytes_max)?;
    let tail = newest_within(sizes[first..].iter().sum::<u64>() / TAIL_PART);
    let tier = segments_to_merge(&sizes[first..], 2).map(|range| first + range.start);
    Some(tail.into_iter().chain(tier).min()?..sizes.len()).filter(|range| range.len() > 1)
}

async fn carry_out(node: &Node, me: NodeId, Merge { replaced, backups }: Merge) -> Result<(), Error> {
    let job = node.consensus.open(Purpose::Merge).await?;
    let (catalog, id) = (node.consensus.local(), FileId { job: job.id(), number: 0 });
    // Named before the copies are made, so that a node which restarts meanwhile does not count.
    let holders = backups.iter().chain([&me]).filter_map(|home| catalog.holder(*home)).collect();

    let parts = replaced.iter().map(|&part| catalog.label(part).ok_or(FileError::Missing(part)));
    let parts = parts.collect::<Result<Vec<_>, _>>()?;
    let (store, (done, written)) = (node.files.store.clone(), oneshot::channel());
    let config = node.config.clone();
    thread::spawn(move || {
        crate::priority::lower();
        done.send(write_merged(&config, &store, &parts, id))
    });
    let label = written.await.map_err(Error::internal)??;
    failpoint("merge-before-copies");
    let copy = async |backup: &NodeId| {
        let address = &catalog.nodes.get(backup).ok_or(FileError::Missing(id))?.profile.address;
        node.while_up(*backup, node.files.copy(address, vec![label])).await?
    };
    try_join_all(backups.iter().map(copy)).await?;

    // A run has its own list of these segments. Once it has published, the merge applies to that too.
    _ = node.consensus.watch().wait_for(|catalog| catalog.run.is_none()).await;
    failpoint("merge-before-commit");
    node.propose(Command::Merge { job: job.id(), replaced, merged: NewFile { label, holders } }).await?;
    failpoint("merge-after-commit");
    Ok(())
}

fn write_merged(config: &Config, store: &FileStore, parts: &[Label], id: FileId) -> Result<Label, FileError> {
    let parts =
        parts.iter().map(|part| store.open_segment(*part).map(Arc::new)).collect::<Result<Vec<_>, _>>()?;
    let merged = guarded(|| Segment::merge(&parts, config.memory().merge(), &config.data))
        .map_err(|error| file_error(store, &error))?;
    let label = stage(store, id, &merged)?;
    failpoint("merge-before-sync");
    store.adopt(&[label])?;
    Ok(label)
}

#[test]
fn a_thousand_runs_keep_the_stack_short_and_rewrite_little() {
    const ADDED_BY_A_RUN: [u64; 8] = [9_000, 2_000, 900, 300, 200, 50, 30, 20];
    let (mut stack, mut rewritten) = (vec![1_000_000], 0);
    for run in 1..=1_000 {
        stack.extend(ADDED_BY_A_RUN);
        while let Some(range) = worth_merging(&stack, u64::MAX) {
            let merged: u64 = stack.drain(range).sum();
            stack.push(merged);
            rewritten += merged;
        }
        assert!(stack.len() <= 7, "run {run} leaves {stack:?}");
    }
    let added = 1_000 * ADDED_BY_A_RUN.iter().sum::<u64>();
    assert!(rewritten < 12 * added, "{rewritten} bytes were rewritten for {added} added");
}

#[test]
fn no_merge_outgrows_its_limit_and_the_stack_stays_near_what_that_allows() {
    const BYTES_MAX: u64 = 1_000_000;
    let mut stack = Vec::new();
    for _ in 0..1_000 {
        stack.extend([9_000, 700, 300]);
        while let Some(range) = worth_merging(&stack, BYTES_MAX) {
            let merged: u64 = stack.drain(range).sum();
            assert!(merged <= BYTES_MAX);
            stack.push(merged);
        }
    }
    assert!(stack.len() <= 30, "ten times the limit lies in {stack:?}");
}
