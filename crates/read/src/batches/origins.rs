//! Finds what the batches do to some triples, by reading their chunks.
//!
//! Each chunk has one *finder* among its holders. A search for the senders of many triples comes in portions. So the finder
//! summarises the chunk when it first reads it for such a search, and reads it again only for a fact that the summary has.
//! Summaries are scratch: without one, the chunk is simply read.

use std::collections::HashMap;
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Batch, Catalog, Chunk, FileId, NodeId};
use tessera_node::Node;
use tessera_node::files::FileError;
use tessera_peer::Call;
use tessera_proof::Fact;
use tessera_proof::sources::{ChunkSummary, Mention, Replay, WantedFacts};
use tessera_query::Error;
use tessera_rdf::Band;
use xxhash_rust::xxh3::xxh3_64;

use super::chunks::{check_kept, holders_up, with_chunk};
use crate::admission::Weight;
use crate::scatter::scatter;
use crate::versions::{Versions, held_by};

pub(super) const TIME_MAX: Duration = Duration::from_secs(3600);
/// Summaries must not take the last of a disk.
const ROOM_BYTES_MIN: u64 = 1 << 30;

/// Reads the batches on one node.
pub struct Batches {
    pub(super) versions: Arc<Versions>,
    summaries: Mutex<HashMap<FileId, Arc<ChunkSummary>>>,
}

#[derive(Serialize, Deserialize)]
struct Find {
    facts: Arc<[Fact]>,
    chunks: Vec<Chunk>,
    /// The graphs that matter. Without them, all that matters is whether a chunk adds any of the facts to any graph.
    graphs: Option<Graphs>,
}

/// By their names, of which `None` is the unnamed one.
type Graphs = Arc<[Option<String>]>;

impl Call for Find {
    const NAME: &'static str = "read.find";
    /// For each chunk, what it does to the facts.
    type Reply = Result<Vec<Vec<Mention>>, FileError>;
}

impl Batches {
    pub(crate) fn start(versions: &Arc<Versions>) -> Arc<Self> {
        let batches = Arc::new(Self { versions: versions.clone(), summaries: Mutex::default() });
        let holder = batches.clone();
        versions.node.network.handle(move |request| find(holder.clone(), request));
        let holder = versions.clone();
        versions.node.network.handle(move |request| super::in_chunks::find_terms(holder.clone(), request));
        let holder = versions.clone();
        versions.node.network.handle(move |request| super::in_chunks::list_literals(holder.clone(), request));
        batches
    }

    /// Lets go of the summaries of the chunks that are no longer here.
    pub(crate) fn release_dropped(&self) {
        self.summaries.lock().retain(held_by(&self.versions.node));
    }
}

/// What the batches of `version` leave of `facts` in each of `graphs`.
pub(crate) async fn replay(
    node: &Node,
    version: u64,
    facts: &Arc<[Fact]>,
    graphs: Graphs,
) -> Result<Replay, Error> {
    let found = mentions(node, version, facts, Some(&graphs)).await?;
    Ok(Replay::of(found.into_iter().map(|(_, band, mention)| (band, mention))))
}

/// Every batch of `version` that added any of `facts`, in order.
pub(super) async fn all_batches(node: &Node, version: u64, facts: Arc<[Fact]>) -> Result<Vec<String>, Error> {
    let mut found = mentions(node, version, &facts, None).await?;
    found.dedup_by(|(one, ..), (other, ..)| one == other);
    Ok(found.into_iter().map(|(batch, ..)| batch).collect())
}

/// What the batches of `version` do to `facts` in `graphs`, in order, or without those the first addition of each chunk.
async fn mentions(
    node: &Node,
    version: u64,
    facts: &Arc<[Fact]>,
    graphs: Option<&Graphs>,
) -> Result<Vec<(String, Band, Mention)>, Error> {
    if facts.is_empty() {
        return Ok(Vec::new());
    }
    let (mut pages, mut found) = (node.pages(node.consensus.local(), 0).held_by(version), Vec::new());
    while let Some(page) = pages.next().await.map_err(|error| Error::Unavailable(error.to_string()))? {
        check_kept(&pages.catalog, version)?;
        match mentions_in(node, &pages.catalog, &page, facts, graphs).await {
            Ok(more) => found.extend(more),
            Err(error) => pages.again_after(error)?,
        }
    }
    Ok(found)
}

async fn mentions_in(
    node: &Node,
    catalog: &Catalog,
    batches: &[(String, Arc<Batch>)],
    facts: &Arc<[Fact]>,
    graphs: Option<&Graphs>,
) -> Result<Vec<(String, Band, Mention)>, Error> {
    let chunks = Vec::from_iter(
        batches.iter().flat_map(|(id, batch)| repeat((id, batch.band(id))).zip(&batch.chunks)),
    );
    let with_finder = |&((batch, _), chunk): &((&String, _), &Chunk)| {
        let lost = || Error::Unavailable(format!("no node that is up has all of batch {batch}"));
        Ok((finder(catalog, chunk.file).ok_or_else(lost)?, *chunk))
    };
    let files = chunks.iter().map(with_finder).collect::<Result<Vec<_>, Error>>()?;
    let search = |holder, chunks| async move {
        let request = Find { facts: facts.clone(), chunks, graphs: graphs.cloned() };
        let to = node.consensus.latest_addressee(catalog, holder);
        let call = node.network.call(&to, &request, TIME_MAX);
        node.while_reachable(holder, call).await??
    };
    let found = scatter(files, search).await.map_err(|it: FileError| Error::Unavailable(it.to_string()))?;
    Ok(chunks
        .iter()
        .zip(found)
        .flat_map(|(&(batch, _), mentions)| repeat(batch).zip(mentions))
        .map(|((batch, band), mention)| (batch.clone(), band, mention))
        .collect())
}

/// Spread evenly, and the same for as long as that holder is up.
pub(super) fn finder(catalog: &Catalog, file: FileId) -> Option<NodeId> {
    holders_up(catalog, file).min_by_key(|&holder| xxh3_64(format!("{file} {holder}").as_bytes()))
}

async fn find(batches: Arc<Batches>, Find { facts, chunks, graphs }: Find) -> <Find as Call>::Reply {
    let (Versions { node, admission, .. }, wanted) = (&*batches.versions, WantedFacts::new(&facts));
    let one_will_do = graphs.is_none();
    let wanted = Arc::new(if let Some(graphs) = graphs { wanted.only_in(&graphs) } else { wanted });
    let summaries = Vec::from_iter(chunks.iter().map(|it| batches.summaries.lock().get(&it.file).cloned()));
    let asked = wanted.clone();
    let consult = move |summary: Option<Arc<ChunkSummary>>| asked.perhaps_within(&*summary?).ok();
    let candidates = node.files.on_disk(|_| Ok(Vec::from_iter(summaries.into_iter().map(consult)))).await?;

    let (wanted, summaries) = (&wanted, &batches.summaries);
    let search = |(stored, candidates): (Chunk, Option<Vec<usize>>)| async move {
        if candidates.as_ref().is_some_and(Vec::is_empty) {
            return Ok(Vec::new());
        }
        let _permit = admission.owner_permit(Weight::Wide).await;
        let has_room = || node.files.store.room_bytes().is_ok_and(|bytes| bytes >= ROOM_BYTES_MIN);
        // A summary takes a file, and a packed chunk is read as quickly.
        let is_worth_it = one_will_do && candidates.is_none() && stored.part.is_none();
        let scratch = (is_worth_it && has_room()).then(|| node.config.data.clone());
        let wanted = wanted.clone();
        let read = move |chunk| {
            let found = match one_will_do {
                true => Vec::from_iter(wanted.first_addition(&chunk)),
                false => wanted.within(&chunk),
            };
            (found, scratch.and_then(|scratch| ChunkSummary::of(&chunk, &scratch).ok()))
        };
        let (found, summary) = with_chunk(node, stored, read).await?;
        if let Some(summary) = summary.and_then(|summary| node.files.store.track(stored.file, summary).ok()) {
            summaries.lock().insert(stored.file, summary);
        }
        Ok(found)
    };
    stream::iter(chunks.into_iter().zip(candidates))
        .map(search)
        .buffered(node.config.workers)
        .try_collect()
        .await
}
