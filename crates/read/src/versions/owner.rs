//! Answers other nodes' requests from the segments on this node.
//!
//! A reader names a version and a partition, never files, because merging replaces a version's files by others
//! with the same contents. A segment that is open stays readable after its file has been collected.

use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{Catalog, FileId};
use tessera_node::Node;
use tessera_node::files::{FileError, open_segments_max};
use tessera_query::{Reply, Request};
use tessera_store::{Partition, Segment};

use super::cache::{CachedVersion, Versions};

/// How long to wait for this node's catalog to learn of a version that a reader already knows.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(1);

/// Gives this node a moment to learn of a version that another knows. Fails if it may not answer at all.
pub(crate) async fn catch_up(node: &Node, version: u64) -> Result<(), String> {
    if !node.consensus.is_ready() {
        return Err("the node is catching up".to_owned());
    }
    let mut changes = node.consensus.watch();
    let known = changes.wait_for(|catalog| catalog.has_heard_of(version));
    drop(tokio::time::timeout(CATCH_UP_TIME_MAX, known).await);
    Ok(())
}

pub(super) fn answer_one(
    versions: &Versions,
    catalog: &Catalog,
    version: &CachedVersion,
    request: &(usize, Request),
) -> Result<Reply, FileError> {
    let (index, Request::HubAliases) = request else { return work_out(versions, catalog, version, request) };
    match &mut *version.hub_aliases[*index].lock() {
        Some(known) => Ok(known.clone()),
        unknown => Ok(unknown.insert(work_out(versions, catalog, version, request)?).clone()),
    }
}

/// The replies to `requests`, if this node has all that they need open and in memory. That takes less time than handing them to
/// another thread, and a disk that hangs cannot hold this one up.
pub(super) fn answer_at_once(
    versions: &Versions,
    version: &CachedVersion,
    requests: &[(usize, Request)],
) -> Option<Vec<Reply>> {
    let catalog = versions.node.consensus.local();
    let closure = catalog.kept_closure(version.number).filter(|_| versions.node.consensus.is_ready())?;
    let partition = |(index, request): &(usize, Request)| {
        let open = request.needs_only_segments().then(|| versions.segments.read())?;
        let segments = closure.partitions[*index].iter().map(|id| open.get(id).cloned());
        Some(Partition::new(*index, segments.collect::<Option<_>>()?))
    };
    let partitions: Vec<_> = requests.iter().map(partition).collect::<Option<_>>()?;
    let reply = |(partition, (_, request)): (&Partition, &(usize, Request))| {
        tessera_query::answer(version.closure.layout(), partition, None, &Default::default(), request).ok()
    };
    tessera_disk::without_waiting(|| partitions.iter().zip(requests).map(reply).collect())?
}

fn work_out(
    versions: &Versions,
    catalog: &Catalog,
    version: &CachedVersion,
    (index, request): &(usize, Request),
) -> Result<Reply, FileError> {
    let files_of = |number: u64| {
        let dropped = || FileError::Io(format!("the node does not have version {number}"));
        catalog.kept_closure(number).map(|closure| &closure.partitions[*index]).ok_or_else(dropped)
    };
    let partition = |files: &Vec<FileId>| {
        let segments =
            files.iter().map(|&id| open_segment(versions, catalog, id)).collect::<Result<_, FileError>>()?;
        Ok::<_, FileError>(Partition::new(*index, segments))
    };
    let own = files_of(version.number)?;
    let other = request.compared().map(|(other, _)| files_of(other)).transpose()?;
    let (here, there) = (partition(own)?, other.map(partition).transpose()?);
    let aliases = &versions.alias_counts(version, *index);
    tessera_query::answer(version.closure.layout(), &here, there.as_ref(), aliases, request).map_err(
        |error| {
            own.iter()
                .chain(other.into_iter().flatten())
                .for_each(|id| drop(versions.segments.write().remove(id)));
            versions.node.files.store.judge_segment(&error)
        },
    )
}

fn open_segment(versions: &Versions, catalog: &Catalog, id: FileId) -> Result<Arc<Segment>, FileError> {
    if let Some(segment) = versions.segments.read().get(&id) {
        return Ok(segment.clone());
    }
    let segment = versions.node.files.store.open_segment(catalog.label(id).ok_or(FileError::Missing(id))?)?;
    segment.cache_blocks();
    let (mut open, open_max) = (versions.segments.write(), open_segments_max());
    open.insert(id, segment.clone());
    while open.len() > open_max {
        open.pop_first();
    }
    Ok(segment)
}

/// Opens this node's segments of the latest version as they appear, so that no query has to wait for that.
pub(super) async fn open_published(versions: Arc<Versions>) {
    let node = &versions.node;
    let (mut changes, mut opened) = (node.consensus.watch(), None);
    loop {
        let me = node.consensus.ready().await.node;
        let catalog = changes.borrow_and_update().clone();
        let latest = catalog.runs.main().closures.values().next_back().cloned();
        if latest.as_ref().map(Arc::as_ptr) != opened.as_ref().map(Arc::as_ptr) {
            let is_held =
                |id: &FileId| catalog.files.recorded().get(id).is_some_and(|file| file.holders.contains(&me));
            // Every merge anywhere comes by here, so other nodes' partitions must cost nothing.
            let partitions = latest
                .iter()
                .flat_map(|it| it.partitions.iter().zip(&catalog.runs.layouts()[&it.layout].homes));
            let files = partitions.filter(|(_, homes)| homes.contains(&me)).flat_map(|(files, _)| files);
            let held = Vec::from_iter(files.copied().filter(is_held).take(open_segments_max()));
            let versions = versions.clone();
            // One that fails now fails again for the first reader, who turns to another copy.
            let open_all =
                move || held.into_iter().for_each(|id| drop(open_segment(&versions, &catalog, id)));
            drop(tokio::task::spawn_blocking(open_all).await);
            opened = latest;
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}
