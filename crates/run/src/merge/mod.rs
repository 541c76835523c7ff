//! Merges the segments of the latest version, so that the hundredth incremental run reads as few as the second.
//!
//! Each node merges the partitions that it works on, one at a time and at low priority, and records several merges in one
//! command. A merge changes how a partition is filed and never what it answers, so it may be given up at any moment.

mod choice;
mod waste;
mod yielding;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tessera_catalog::{FileCommand, FileId, Label, NewFile, NodeId, Purpose};
use tessera_failpoints::failpoint;
use tessera_node::files::{FileError, FileStore};
use tessera_node::{Config, Error, Node};
use tessera_store::{Endings, Segment, guarded, with_own_scratch};
use tokio::sync::oneshot;
use tokio::time::sleep;

use self::choice::{Merge, is_roomy, next_merges};
use self::waste::Waste;
pub use self::yielding::IsInRelease;
use self::yielding::Yielding;
use super::{file_error, stage};

const LOOK_EVERY: Duration = Duration::from_millis(500);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// Merges do not wait longer than this for room, whatever `--collect-after` says.
const COLLECTION_TIME_MAX: Duration = Duration::from_secs(10);

/// Every node applies every command, and a publication makes all partitions due at once. So a node rests this long for
/// each node of the cluster after it has recorded merges, which holds those commands to about a hundred a second in all.
const REST_PER_NODE: Duration = Duration::from_millis(10);

pub async fn keep_merging(node: Arc<Node>, is_in_release: IsInRelease) {
    // The parts of this node's merges, with the time at which each was replaced, until they are collected.
    let (mut parts, mut waste) = (Vec::<(Label, Instant)>::new(), Waste::default());
    loop {
        let me = node.consensus.ready().await.node;
        let catalog = node.consensus.local();
        let is_uncollected = |id| !catalog.files.recorded().contains_key(&id) && node.files.store.has(id);
        parts.retain(|(part, since)| since.elapsed() < COLLECTION_TIME_MAX && is_uncollected(part.id));
        let room_bytes = node.files.store.room_bytes().unwrap_or(0);
        let uncollected_bytes = parts.iter().map(|(part, _)| part.bytes).sum();
        let mut merges = next_merges(&catalog, me, uncollected_bytes, room_bytes);
        if merges.is_empty() && is_roomy(uncollected_bytes, room_bytes) {
            merges.extend(waste.next_merge(&node, &catalog, me, room_bytes).await);
        }
        if merges.is_empty() {
            sleep(LOOK_EVERY).await;
            continue;
        }
        let replaced =
            Vec::from_iter(merges.iter().flat_map(|it| &it.replaced).filter_map(|id| catalog.label(*id)));
        let yielding =
            Yielding::new(&node.consensus, me, &is_in_release, replaced.iter().map(|it| it.bytes).sum());
        if yielding.is_in_the_way(&catalog) {
            tracing::info!("a merge waits for a release");
            drop(catalog);
            yielding.wait().await;
            continue;
        }
        // Only of the catalog that lists the later segments. Without them, a merge frees less.
        let final_releases = match merges.iter().any(|merge| merge.later.is_some()) {
            true => waste.final_releases(&node, &catalog).await.unwrap_or_default(),
            false => Vec::new(),
        };
        if let Err(error) = carry_out(&node, me, merges, final_releases.into(), &yielding).await {
            tracing::warn!(%error, "a merge was given up");
            sleep(TRY_AGAIN_AFTER).await;
        }
        parts.extend(replaced.into_iter().map(|part| (part, Instant::now())));
        sleep(REST_PER_NODE * node.consensus.local().members.nodes().len() as u32).await;
    }
}

async fn carry_out(
    node: &Node,
    me: NodeId,
    merges: Vec<Merge>,
    final_releases: Arc<[u64]>,
    yielding: &Yielding,
) -> Result<(), Error> {
    let job = node.consensus.open(Purpose::Merge).await?;
    let (catalog, mut done) = (node.consensus.local(), Vec::new());
    let mut by_backup = BTreeMap::<NodeId, Vec<Label>>::new();
    for (number, Merge { replaced, later, backups, is_urgent }) in (0..).zip(merges) {
        if number > 0 && !is_urgent && node.consensus.local().runs.main().run.is_some() {
            break;
        }
        // Named before the copies are made, so that a node which restarts meanwhile does not count.
        let holders = backups.iter().chain([&me]).filter_map(|home| catalog.holder(*home)).collect();
        let parts = replaced.iter().map(|&part| catalog.label(part).ok_or(FileError::Missing(part)));
        let (id, parts) = (FileId { job: job.id(), number }, parts.collect::<Result<Vec<_>, _>>()?);
        let here = |id: &FileId| catalog.label(*id).filter(|_| node.files.store.has(*id));
        let later = later.filter(|_| !final_releases.is_empty());
        let later = later.and_then(|all| all.iter().map(here).collect::<Option<Vec<_>>>());
        let endings = later.map(|later| (final_releases.clone(), later));
        let (config, store, (sender, written)) =
            (node.config.clone(), node.files.store.clone(), oneshot::channel());
        let yielding = yielding.clone();
        thread::spawn(move || {
            tessera_node::priority::lower();
            let pause = || yielding.pause();
            sender.send(write_merged(&config, &store, &parts, endings.unwrap_or_default(), id, &pause))
        });
        let label = written.await.map_err(Error::internal)??;
        backups.iter().for_each(|backup| by_backup.entry(*backup).or_default().push(label));
        done.push((replaced, NewFile { label, holders }));
    }
    yielding.wait().await;
    failpoint("merge-before-copies");
    let copy = async |(backup, labels): (NodeId, Vec<Label>)| {
        catalog.members.nodes().get(&backup).ok_or(FileError::Missing(labels[0].id))?;
        let to = tessera_consensus::addressee(&catalog, backup);
        node.while_up(backup, node.files.copy_with_pauses(&to, labels, || yielding.before_part())).await?
    };
    try_join_all(by_backup.into_iter().map(copy)).await?;

    // A run has its own list of these segments. Once it has published, the merges apply to that too.
    _ = node.consensus.watch().wait_for(|catalog| catalog.runs.main().run.is_none()).await;
    failpoint("merge-before-commit");
    node.propose(FileCommand::Merge { job: job.id(), merges: done }.into()).await?;
    failpoint("merge-after-commit");
    Ok(())
}

fn write_merged(
    config: &Config,
    store: &FileStore,
    parts: &[Label],
    (final_releases, later): (Arc<[u64]>, Vec<Label>),
    id: FileId,
    pause: &dyn Fn(),
) -> Result<Label, FileError> {
    let open = |all: &[Label]| all.iter().map(|it| store.open_segment(*it)).collect::<Result<Vec<_>, _>>();
    let (parts, endings) = (open(parts)?, Endings { final_releases: &final_releases, later: &open(&later)? });
    let merge =
        || Segment::merge_with_pauses((&parts, endings), config.memory().merge(), &config.data, pause);
    let merged = guarded(|| with_own_scratch(merge)).map_err(|error| file_error(store, &error))?;
    let label = stage(store, id, &merged)?;
    failpoint("merge-before-sync");
    store.adopt(&[label])?;
    Ok(label)
}
