//! Answers other nodes' requests from the segments on this node.
//!
//! A reader names a version and a partition, never files, because merging replaces a version's files by others
//! with the same contents. A segment that is open stays readable after its file has been collected.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, FileId};
use tessera_peer::Call;
use tessera_query::{Reply, Request};
use tessera_store::{Partition, Segment};

use super::{Version, shards::Replicas};
use crate::{Node, files::FileError, priority::spawn_in_background};

/// How long to wait for this node's catalog to learn of a version that a reader already knows.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(1);
const CLOSE_EVERY: Duration = Duration::from_secs(1);

/// How much some requests may cost, which decides what they yield to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Weight {
    Light,
    /// For many partitions at once, so not known to be light. They yield the cores, but wait for no heavy ones.
    Wide,
    Heavy,
    /// Those of a heavy query's tasks, which leave their cores idle while they wait.
    Task,
    /// All nodes send these to each other, so they may have every core that is idle.
    Audit,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Ask {
    pub version: u64,
    pub weight: Weight,
    pub requests: Vec<Arc<(usize, Request)>>,
}

impl Call for Ask {
    const NAME: &'static str = "read.ask";
    /// [`Replies`], encoded by the thread that made them: a large one would hold up the tasks that serve look-ups.
    type Reply = Result<Bytes, String>;
}

/// One for each request.
pub(super) type Replies = Vec<Result<Reply, String>>;

/// The segments that are open.
#[derive(Default)]
pub(super) struct Segments(RwLock<HashMap<FileId, Arc<Segment>>>);

pub(super) fn start(node: &Arc<Node>) {
    let owner = node.clone();
    let encode = |replies| postcard::to_stdvec(&replies).expect("replies are plain data").into();
    node.network.handle(move |ask| answer(owner.clone(), ask, encode));
    node.spawn("opening segments", open_published(node.clone()));
    node.spawn("closing segments", keep_closing(node.clone()));
}

/// Gives this node a moment to learn of a version that another knows. Fails if it may not answer at all.
pub(super) async fn catch_up(node: &Node, version: u64) -> Result<(), String> {
    if !node.consensus.is_ready() {
        return Err("the node is catching up".to_owned());
    }
    let mut changes = node.consensus.watch();
    let known = changes.wait_for(|catalog| catalog.version(version).is_some());
    drop(tokio::time::timeout(CATCH_UP_TIME_MAX, known).await);
    Ok(())
}

pub(super) async fn answer<T: Send + 'static>(
    node: Arc<Node>,
    ask: Ask,
    pack: fn(Replies) -> T,
) -> Result<T, String> {
    catch_up(&node, ask.version).await?;
    let weight = ask.weight;
    if weight == Weight::Light {
        node.network.throttle.note_query();
    }
    let turn = node.reads.admission.owner_turn(weight).await;
    let runtime = tokio::runtime::Handle::current();
    let work = move || {
        let catalog = node.consensus.local();
        let version =
            node.reads.version(&catalog, ask.version).ok_or("the node does not have the version")?;
        let reply = |request: &Arc<_>| answer_one(&node, &catalog, &version, request);
        let mut replies: Replies =
            ask.requests.iter().map(|it| reply(it).map_err(|error| error.to_string())).collect();
        if replies.iter().flatten().any(Reply::awaits_sizes) {
            // Nodes that kept their turns while they asked each other could wait for ever.
            drop(turn);
            let _within = runtime.enter();
            let replicas = Replicas::new(node.clone(), version.clone());
            replicas.weigh(Weight::Wide);
            let closure = version.read_through(Arc::new(replicas));
            replies
                .iter_mut()
                .flatten()
                .try_for_each(|it| closure.fold_ends(it))
                .map_err(|it| it.to_string())?;
        }
        Ok(pack(replies))
    };
    let done =
        if weight == Weight::Light { tokio::task::spawn_blocking(work) } else { spawn_in_background(work) };
    done.await.map_err(|error| error.to_string())?
}

fn answer_one(
    node: &Node,
    catalog: &Catalog,
    version: &Version,
    request: &(usize, Request),
) -> Result<Reply, FileError> {
    let (index, Request::HubAliases) = request else { return work_out(node, catalog, version, request) };
    match &mut *version.hub_aliases[*index].lock() {
        Some(known) => Ok(known.clone()),
        unknown => Ok(unknown.insert(work_out(node, catalog, version, request)?).clone()),
    }
}

fn work_out(
    node: &Node,
    catalog: &Catalog,
    version: &Version,
    (index, request): &(usize, Request),
) -> Result<Reply, FileError> {
    let files_of = |number: u64| {
        let dropped = || FileError::Io(format!("the node does not have version {number}"));
        catalog.closures.get(&number).map(|closure| &closure.partitions[*index]).ok_or_else(dropped)
    };
    let partition = |files: &Vec<FileId>| {
        let segments =
            files.iter().map(|&id| open_segment(node, catalog, id)).collect::<Result<_, FileError>>()?;
        Ok::<_, FileError>(Partition::new(*index, segments))
    };
    let own = files_of(version.number)?;
    let other = if let Request::Compare(other, _) = request { Some(files_of(*other)?) } else { None };
    let (here, there) = (partition(own)?, other.map(partition).transpose()?);
    let aliases = &version.alias_counts[*index];
    tessera_query::answer(version.closure.layout(), &here, there.as_ref(), aliases, request).map_err(
        |error| {
            let (files, Segments(open)) =
                (Vec::from_iter(own.iter().chain(other.into_iter().flatten())), &node.reads.segments);
            // The file under that name may be a repaired one by now, so it is checked again before it is discarded.
            files.iter().for_each(|&id| drop(open.write().remove(id)));
            let (tessera_store::Error::Corrupt { path, .. }
            | tessera_store::Error::Io { path, .. }
            | tessera_store::Error::Format { path, .. }) = &error;
            let failed = files.into_iter().find(|id| path.ends_with(id.to_string()));
            failed
                .and_then(|&id| node.files.store.verify(catalog.label(id)?).err())
                .unwrap_or(FileError::Io(error.to_string()))
        },
    )
}

fn open_segment(node: &Node, catalog: &Catalog, id: FileId) -> Result<Arc<Segment>, FileError> {
    let Segments(open) = &node.reads.segments;
    if let Some(segment) = open.read().get(&id) {
        return Ok(segment.clone());
    }
    let segment = node.files.store.open_segment(catalog.label(id).ok_or(FileError::Missing(id))?)?;
    open.write().insert(id, segment.clone());
    Ok(segment)
}

/// Opens this node's segments of the latest version as they appear, so that no query has to wait for that.
async fn open_published(node: Arc<Node>) {
    let (mut changes, mut opened) = (node.consensus.watch(), None);
    loop {
        let me = node.consensus.ready().await.node;
        let catalog = changes.borrow_and_update().clone();
        let latest = catalog.closures.values().next_back().cloned();
        if latest.as_ref().map(Arc::as_ptr) != opened.as_ref().map(Arc::as_ptr) {
            let is_held = |id: &FileId| catalog.files.get(id).is_some_and(|file| file.holders.contains(&me));
            // Every merge anywhere comes by here, so other nodes' partitions must cost nothing.
            let partitions =
                latest.iter().flat_map(|it| it.partitions.iter().zip(&catalog.layouts[&it.layout].homes));
            let files = partitions.filter(|(_, homes)| homes.contains(&me)).flat_map(|(files, _)| files);
            let (held, node): (Vec<FileId>, _) = (files.copied().filter(is_held).collect(), node.clone());
            // One that fails now fails again for the first reader, who turns to another copy.
            let open_all = move || held.into_iter().for_each(|id| drop(open_segment(&node, &catalog, id)));
            drop(tokio::task::spawn_blocking(open_all).await);
            opened = latest;
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

async fn keep_closing(node: Arc<Node>) {
    let mut changes = node.consensus.watch();
    while changes.changed().await.is_ok() {
        tokio::time::sleep(CLOSE_EVERY).await;
        changes.mark_unchanged();
        node.close_unused();
    }
}

impl Node {
    /// Lets go of what reads have kept of the files and versions that the catalog has dropped, so that their space is freed.
    pub(crate) fn close_unused(&self) {
        let (catalog, me) = (self.consensus.local(), self.consensus.holder().map(|holder| holder.node));
        let is_held =
            |id: &FileId| catalog.files.get(id).zip(me).is_some_and(|(file, me)| file.holders.contains(&me));
        self.reads.segments.0.write().retain(|id, _| is_held(id));
        self.reads.summaries.0.lock().retain(|id, _| is_held(id));
        self.reads.versions.lock().retain(|&number, _| catalog.closure(number).is_some());
    }
}
