//! Finds the batches that asserted triples came from.
//!
//! A closure marks a triple as asserted but does not say by whom, which would cost every run something. So
//! each chunk has one *finder* among its holders, which summarises it when no run is under way, and reads it again
//! only for a fact that the summary has. Summaries are scratch: without one, the chunk is simply read.

use std::collections::{HashMap, HashSet};
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_api::BatchKind;
use tessera_catalog::{Catalog, FileId, NodeId};
use tessera_node::Node;
use tessera_node::files::FileError;
use tessera_peer::Call;
use tessera_proof::Fact;
use tessera_proof::sources::{ChunkSummary, Mention, Replay, WantedFacts};
use tessera_query::Error;
use xxhash_rust::xxh3::xxh3_64;

use super::chunks::{check_kept, chunks, holders_up, with_chunk};
use crate::admission::Weight;
use crate::scatter::scatter;
use crate::versions::{Versions, held_by};

pub(super) const TIME_MAX: Duration = Duration::from_secs(3600);
/// Summaries must not take the last of a disk.
const ROOM_BYTES_MIN: u64 = 1 << 30;
const SUMMARISE_EVERY: Duration = Duration::from_secs(2);

/// Reads the batches on one node.
pub struct Batches {
    pub(super) versions: Arc<Versions>,
    summaries: Mutex<HashMap<FileId, Arc<ChunkSummary>>>,
}

#[derive(Serialize, Deserialize)]
struct Find {
    facts: Arc<[Fact]>,
    /// Those of earlier batches first.
    files: Vec<FileId>,
    /// Whether no batch deletes, and the first to have a fact is all that matters.
    only_adds: bool,
    /// The graphs that matter. Without them, all that matters is whether a file adds any of the facts to any graph.
    graphs: Option<Graphs>,
}

/// By their names, of which `None` is the unnamed one.
type Graphs = Arc<[Option<String>]>;

impl Call for Find {
    const NAME: &'static str = "read.find";
    /// For each file, what it does to the facts.
    type Reply = Result<Vec<Vec<Mention>>, FileError>;
}

impl Batches {
    pub(crate) fn start(versions: &Arc<Versions>) -> Arc<Self> {
        let batches = Arc::new(Self { versions: versions.clone(), summaries: Mutex::default() });
        let holder = batches.clone();
        versions.node.network.handle(move |request| find(holder.clone(), request));
        let holder = versions.clone();
        versions.node.network.handle(move |request| super::mentions::find_terms(holder.clone(), request));
        let holder = versions.clone();
        versions.node.network.handle(move |request| super::mentions::list_literals(holder.clone(), request));
        versions.node.spawn("summarising batches", keep_summarising(batches.clone()));
        batches
    }

    /// Lets go of the summaries of the chunks that are no longer here.
    pub(crate) fn release_dropped(&self) {
        self.summaries.lock().retain(held_by(&self.versions.node));
    }
}

/// The earliest batch of `version` that added each of `facts` to a graph that has held it since, if any did.
/// `graphs` are those that hold any of them now. Millions of others may have done so.
pub(crate) async fn earliest_batches(
    node: &Node,
    version: u64,
    facts: Arc<[Fact]>,
    graphs: Graphs,
) -> Result<HashMap<Fact, String>, Error> {
    let catalog = node.consensus.local();
    let earliest =
        Replay::of(mentions(node, &catalog, version, &facts, Some(&graphs), true).await?).earliest();
    Ok(earliest.into_iter().map(|(fact, batch)| (facts[fact].clone(), batch.clone())).collect())
}

/// What the batches of `version` leave of `facts` in each of `graphs`.
pub(crate) async fn replay(
    node: &Node,
    version: u64,
    facts: &Arc<[Fact]>,
    graphs: Graphs,
) -> Result<Replay<()>, Error> {
    let catalog = node.consensus.local();
    let found = mentions(node, &catalog, version, facts, Some(&graphs), false).await?;
    Ok(Replay::of(found.into_iter().map(|(_, mention)| ((), mention))))
}

/// Every batch of `version` that added any of `facts`, in order.
pub(super) async fn all_batches(node: &Node, version: u64, facts: Arc<[Fact]>) -> Result<Vec<String>, Error> {
    let catalog = node.consensus.local();
    let mut found = mentions(node, &catalog, version, &facts, None, false).await?;
    found.dedup_by_key(|(batch, _)| *batch);
    Ok(found.into_iter().map(|(batch, _)| batch.clone()).collect())
}

/// What the batches of `version` do to `facts` in `graphs`, in order, or without those the first addition of each chunk.
/// With `first_will_do`, additions that change nothing may be left out.
async fn mentions<'c>(
    node: &Node,
    catalog: &'c Catalog,
    version: u64,
    facts: &Arc<[Fact]>,
    graphs: Option<&Graphs>,
    first_will_do: bool,
) -> Result<Vec<(&'c String, Mention)>, Error> {
    if facts.is_empty() {
        return Ok(Vec::new());
    }
    check_kept(catalog, version)?;
    let chunks = chunks(catalog, version);
    let only_adds = first_will_do
        && chunks.iter().all(|(batch, _)| catalog.batches[*batch].source.kind == BatchKind::Add);
    let with_finder = |&(batch, file): &(&String, FileId)| {
        let lost = || Error::Unavailable(format!("no node that is up has all of batch {batch}"));
        Ok((finder(catalog, file).ok_or_else(lost)?, file))
    };
    let files = chunks.iter().map(with_finder).collect::<Result<Vec<_>, Error>>()?;
    let search = |holder, files| async move {
        let request = Find { facts: facts.clone(), files, only_adds, graphs: graphs.cloned() };
        let to = node.consensus.latest_addressee(catalog, holder);
        let call = node.network.call(&to, &request, TIME_MAX);
        node.while_up(holder, call).await??
    };
    let found = scatter(files, search).await.map_err(|it: FileError| Error::Unavailable(it.to_string()))?;
    Ok(chunks.iter().zip(found).flat_map(|(&(batch, _), mentions)| repeat(batch).zip(mentions)).collect())
}

/// Spread evenly, and the same for as long as that holder is up.
pub(super) fn finder(catalog: &Catalog, file: FileId) -> Option<NodeId> {
    holders_up(catalog, file).min_by_key(|&holder| xxh3_64(format!("{file} {holder}").as_bytes()))
}

async fn find(
    batches: Arc<Batches>,
    Find { facts, files, only_adds, graphs }: Find,
) -> <Find as Call>::Reply {
    let (Versions { node, admission, .. }, wanted) = (&*batches.versions, WantedFacts::new(&facts));
    let one_will_do = graphs.is_none();
    let wanted = Arc::new(if let Some(graphs) = graphs { wanted.only_in(&graphs) } else { wanted });
    let summaries = Vec::from_iter(files.iter().map(|file| batches.summaries.lock().get(file).cloned()));
    let asked = wanted.clone();
    let consult = move |summary: Option<Arc<ChunkSummary>>| asked.perhaps_within(&*summary?).ok();
    let candidates = node.files.on_disk(|_| Ok(Vec::from_iter(summaries.into_iter().map(consult)))).await?;

    let located = &Mutex::new(HashSet::new());
    let wanted = &wanted;
    let search = |(file, candidates): (FileId, Option<Vec<usize>>)| async move {
        if candidates.is_some_and(|candidates| candidates.iter().all(|fact| located.lock().contains(fact))) {
            return Ok(Vec::new());
        }
        let _permit = admission.owner_permit(Weight::Wide).await;
        let wanted = wanted.clone();
        let read = move |chunk| match one_will_do {
            true => Vec::from_iter(wanted.first_addition(&chunk)),
            false => wanted.within(&chunk),
        };
        with_chunk(node, file, read).await
    };
    let note = |mentions: &Vec<Mention>| {
        located.lock().extend(mentions.iter().filter(|_| only_adds).flat_map(|it| it.facts.iter().copied()));
    };
    let found = stream::iter(files.into_iter().zip(candidates)).map(search).buffered(node.config.workers);
    found.inspect_ok(note).try_collect().await
}

/// Keeps a summary of each chunk of the latest version whose finder this node is.
async fn keep_summarising(batches: Arc<Batches>) {
    let (node, summaries) = (&batches.versions.node, &batches.summaries);
    let mut changes = node.consensus.watch();
    while changes.changed().await.is_ok() {
        let me = node.consensus.ready().await.node;
        tokio::time::sleep(SUMMARISE_EVERY).await;
        let catalog = changes.borrow_and_update().clone();
        let Some(&latest) = catalog.main.closures.keys().next_back().filter(|_| catalog.attempt().is_none())
        else {
            continue;
        };
        let held = |file: &FileId| catalog.files.get(file).is_some_and(|file| file.holders.contains(&me));
        let files = chunks(&catalog, latest).into_iter().map(|(_, file)| file);
        let due = files.filter(|file| {
            held(file) && !summaries.lock().contains_key(file) && finder(&catalog, *file) == Some(me)
        });
        for file in due.collect::<Vec<_>>() {
            if node.consensus.local().attempt().is_some()
                || node.files.store.room_bytes().unwrap_or(0) < ROOM_BYTES_MIN
            {
                break;
            }
            let scratch = node.config.data.clone();
            if let Ok(Ok(summary)) =
                with_chunk(node, file, move |chunk| ChunkSummary::of(&chunk, &scratch)).await
                && let Ok(summary) = node.files.store.track(file, summary)
            {
                summaries.lock().insert(file, summary);
            }
        }
    }
}
