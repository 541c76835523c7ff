//! Gives the structures that a replacement did not change the blank nodes that its graph already has.
//!
//! The graph's structures are read from the latest version and from the batches that wait, however they came there.
//! A structure is kept only if no other graph has one of its nodes, or can get one back by a withdrawal, since that graph speaks of the earlier release.
//! For that to hold at the replacement's place in the order, it is saved on condition that it knows of every batch before it.
//!
//! The new structures of a release that waits in a draft are offered too, since either release may be published after the other.
//! Their labels have a random part, so that no batch makes them again if that draft is discarded.
//! The files that pass through a staging graph are no releases of each other. So some are offered only if the graph has had a release
//! that nobody has copied from, and the first `MOVE` from one leaves its nodes behind.
//!
//! A graph of a dataset keeps no node, since a new label would then tell the dataset's readers that a hidden graph speaks of it.
//! Nor does a graph whose structures do not fit in memory.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tessera_api::BatchKind;
use tessera_catalog::{Batch, Catalog, Draft, DraftContents};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_query_error::Error as QueryError;
use tessera_rdf::{
    Action, Chunk, ChunkBuilder, Kind, Relabelling, Scope, Structures, UNNAMED_GRAPH, graph_hash, graph_iri,
};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use crate::content::{Held, Reservation};
use crate::upload::UploadState;
use crate::{NewBatch, Uploads};

/// So much is read of the batches that wait. Their nodes matter only if a run publishes them before the replacement.
const WAITING_TRIPLES_MAX: u64 = 5_000_000;

/// So many new triples of drafts are offered, without reserving memory for them.
const DRAFTED_TRIPLES_MAX: usize = 20_000;
/// Comes before the random part of a label.
const DRAFTED: &str = "d";

/// Adds what a graph, given as a term, holds in the latest version to some structures, and withholds those of them that another graph
/// has a node of. It asks for room for the triples as they come, and also gives the version.
pub type ReadStructures = Box<
    dyn Fn(Option<Vec<u8>>, Structures, TakeRoom) -> BoxFuture<'static, Result<(u64, Structures), Error>>
        + Send
        + Sync,
>;

/// Reserves memory for so many more triples, unless there is none.
pub type TakeRoom = Box<dyn Fn(usize) -> bool + Send>;

/// The triples of a replacement that have blank nodes, and the labels for those.
pub(crate) struct Labels {
    held: Held,
    graph: Option<Vec<u8>>,
    scope: Scope,
    relabelling: Mutex<Relabelling>,
    /// The version that was read.
    version: u64,
    /// The sequences of the waiting batches that were read.
    waiting: BTreeSet<u64>,
    /// The draft that the replacement goes to, whose batches count as waiting.
    draft: Option<String>,
}

impl Labels {
    pub fn keeps_any(&self) -> bool {
        self.relabelling.lock().keeps_any()
    }

    pub fn keep_none(&self) {
        self.relabelling.lock().keep_none();
    }

    /// The chunks to save.
    pub fn chunks(self: Arc<Self>) -> impl Iterator<Item = Chunk> {
        (0..self.held.chunks.len())
            .map(move |at| self.relabelling.lock().apply(&self.held.chunks[at], &self.scope))
    }
}

/// Any other batch has only blank nodes of its own, or of the graph that it replaces.
pub(crate) fn may_name_stored_nodes(batch: &Batch) -> bool {
    batch.source.kind == BatchKind::Patch || batch.source.traces.request.is_some()
}

/// The waiting batches that may give `graph` nodes, back to its last replacement or as far as is worth reading.
fn waiting_for<'a>(catalog: &'a Catalog, graph: Option<&[u8]>) -> Vec<&'a Batch> {
    let iri = graph.map(|term| &term[1..term.len() - 1]);
    let pending = catalog.pending_batches().map(|(_, batch)| batch).filter(|batch| batch.withdrawn.is_none());
    let mut batches = Vec::from_iter(pending.filter(|batch| {
        let named = batch.source.graph.as_ref().map(String::as_bytes);
        named == iri || (named.is_none() && batch.source.kind != BatchKind::Replace)
    }));
    batches.sort_by_key(|batch| batch.sequence);
    batches.drain(..batches.iter().rposition(|batch| batch.source.kind == BatchKind::Replace).unwrap_or(0));
    let mut triples_left = WAITING_TRIPLES_MAX;
    batches.retain(|batch| {
        let left = triples_left.checked_sub(batch.chunks.iter().map(|chunk| chunk.triples).sum());
        left.inspect(|left| triples_left = *left).is_some()
    });
    batches
}

/// The last replacement of `graph` in each other draft than that of the `view`. One whose nodes may get into another graph does not count.
fn drafted_for<'a>(view: &'a Catalog, graph: Option<&[u8]>) -> Vec<(&'a String, &'a Arc<Batch>)> {
    let iri = graph.map(|term| &term[1..term.len() - 1]);
    let last = view.drafts.open().values().filter_map(|draft| {
        let DraftContents { batches, withdrawn, .. } = draft.contents();
        let &(other, batch) = batches.iter().rfind(|(other, it)| {
            it.source.kind == BatchKind::Replace
                && it.source.graph.as_ref().map(String::as_bytes) == iri
                && !withdrawn.contains(other)
        })?;
        let is_free = !batches.iter().any(|(_, it)| may_name_stored_nodes(it));
        (is_free && !view.inputs.batches().contains_key(other) && !view.is_batch_lost(batch))
            .then_some((other, batch))
    });
    last.collect()
}

/// The triples with a blank node whose label has this `start`, unless the `chunk` has no blank nodes at all.
fn with_labels(chunk: &Chunk, start: &[u8]) -> Option<Chunk> {
    let (mut triples, mut found) = (chunk.added_with_blank_nodes().peekable(), ChunkBuilder::default());
    triples.peek()?;
    for (_, triple) in triples.filter(|(_, triple)| triple.iter().any(|term| term.starts_with(start))) {
        found.push(Action::Add, None, triple);
    }
    Some(found.finish())
}

/// The hash of each blank node that a chunk adds, with that of the graph.
#[expect(clippy::needless_pass_by_value, reason = "`with_chunk` hands it over")]
fn nodes_and_graphs(chunk: Chunk) -> BTreeSet<(u64, u64)> {
    let terms = chunk.added_with_blank_nodes().flat_map(|(graph, triple)| triple.map(|term| (term, graph)));
    let nodes = terms.filter(|(term, _)| Kind::of(term) == Kind::Blank);
    nodes.map(|(node, graph)| (xxh3_64(node), xxh3_64(graph.unwrap_or_default()))).collect()
}

/// Whether it would not help to send the replacement again later.
fn is_lasting(error: &Error, catalog: &Catalog) -> bool {
    matches!(error, Error::Query(QueryError::OverLimit(_)))
        || catalog.closure(catalog.latest().version).is_none_or(|it| catalog.is_lost(&it))
        || catalog.pending_batches().any(|(_, batch)| catalog.is_batch_lost(batch))
}

impl Uploads {
    /// Whether an `update` copies from a graph that another draft replaces, perhaps with the same blank nodes.
    pub fn copies_from_drafted_graph(&self, update: &NewBatch) -> bool {
        let Some(transfer) = update.transfer.as_ref().filter(|it| !it.copied.is_empty()) else {
            return false;
        };
        let (catalog, own) = (self.node.consensus.local(), update.draft.as_ref().map(|it| &it.name));
        let others = catalog.listed_drafts().filter(|(name, _)| Some(*name) != own);
        others.flat_map(|(_, draft)| draft.contents().batches).any(|(_, batch)| {
            let graph = batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH);
            batch.source.kind == BatchKind::Replace && transfer.copied.contains(&graph_hash(graph))
        })
    }

    /// The labels for what the replacement `id` of `graph` has `held`. They have yet to [catch up](Self::catch_up).
    pub(crate) async fn labels(&self, id: &str, state: &UploadState, held: Held) -> Result<Labels, Error> {
        let (graph, draft) = (state.content.graph.clone(), state.draft.clone());
        let catalog = self.node.consensus.local().with_draft(draft.as_deref());
        let waiting = waiting_for(&catalog, graph.as_deref());
        let none = || (catalog.latest().version, Structures::default());
        let keeps_none = catalog.is_read_without_others(&graph_iri(graph.as_deref()));
        let mut drafted = drafted_for(&catalog, graph.as_deref());
        if !drafted.is_empty() && !self.has_releases(&graph_iri(graph.as_deref())).await.unwrap_or(false) {
            drafted.clear();
        }
        let (version, stored) = match keeps_none {
            true => none(),
            false => match self.stored(&graph, &waiting, &drafted, &held.room).await {
                Err(error) if is_lasting(&error, &catalog) => {
                    tracing::warn!(%error, "a replacement cannot keep the blank nodes that did not change");
                    none()
                }
                read => read?,
            },
        };
        let (scope, waiting) = (Scope::of_batch(id), waiting.iter().map(|batch| batch.sequence).collect());
        let label = move || {
            let mut relabelling = Relabelling::new(&held.chunks, stored);
            if draft.is_some() && !keeps_none {
                relabelling.mark = format!("{DRAFTED}{:x}-", RandomState::new().hash_one(()));
            }
            relabelling.pair();
            failpoint("upload-labelled");
            Labels { held, graph, scope, relabelling: relabelling.into(), version, waiting, draft }
        };
        spawn_blocking(label).await.map_err(Error::internal)
    }

    /// Whether a live file has been loaded into `graph`, and no update has copied from there since, live or in a draft.
    async fn has_releases(&self, graph: &str) -> Result<bool, Error> {
        let (catalog, hash) = (self.node.consensus.local(), graph_hash(graph));
        let copies =
            |it: &Batch| it.source.traces.transfer.as_ref().is_some_and(|it| it.copied.contains(&hash));
        let (mut pages, mut loaded, mut copied) = (self.node.pages(catalog.clone(), 0), 0, 0);
        while let Some(page) = pages.next().await? {
            for (_, batch) in page {
                let is_file =
                    !may_name_stored_nodes(&batch) && batch.withdrawn.is_none() && batch.triples() > 0;
                if copies(&batch) {
                    copied = copied.max(batch.sequence);
                } else if is_file && batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH) == graph {
                    loaded = loaded.max(batch.sequence);
                }
            }
        }
        Ok(loaded > copied && !catalog.draft_batches().any(|(_, it)| copies(it)))
    }

    async fn stored(
        &self,
        graph: &Option<Vec<u8>>,
        waiting: &[&Batch],
        drafted: &[(&String, &Arc<Batch>)],
        room: &Reservation,
    ) -> Result<(u64, Structures), Error> {
        let (mut stored, mut triples_left) = (Structures::default(), DRAFTED_TRIPLES_MAX);
        for (id, batch) in drafted {
            let start = Scope::of_batch(id).label(format!("-{DRAFTED}").as_bytes());
            // The triples with blank nodes come last. A draft that cannot be read must hold up no release.
            for chunk in batch.chunks.iter().rev() {
                let start = start.clone();
                let Ok(Some(new)) = self.with_chunk(chunk, move |chunk| with_labels(&chunk, &start)).await
                else {
                    break;
                };
                let Some(left) = triples_left.checked_sub(new.triples.len()) else { break };
                triples_left = left;
                new.iter().for_each(|triple| stored.add(triple));
            }
        }
        for chunk in waiting.iter().flat_map(|batch| &batch.chunks) {
            let (graph, room) = (graph.clone(), room.clone());
            let add = move |chunk: Chunk| {
                let added = || chunk.added_with_blank_nodes().filter(|(to, _)| *to == graph.as_deref());
                room.take(added().count() * Structures::TRIPLE_BYTES).then(|| {
                    added().for_each(|(_, triple)| stored.add(triple));
                    stored
                })
            };
            let added = self.with_chunk(chunk, add).await?;
            stored =
                added.ok_or_else(|| QueryError::OverLimit("the graph has too many blank nodes".into()))?;
        }
        let room = room.clone();
        let take_room = Box::new(move |triples| room.take(triples * Structures::TRIPLE_BYTES));
        (self.read_structures)(graph.clone(), stored, take_room).await
    }

    /// Gives up the structures of which a batch after `sequence` has added a node to another graph. Returns the last sequence
    /// on record, and whether the labels may have changed.
    pub(crate) async fn catch_up(&self, labels: &Arc<Labels>, sequence: u64) -> (u64, bool) {
        let (catalog, mut is_changed) =
            (self.node.consensus.local().with_draft(labels.draft.as_deref()), false);
        if !labels.keeps_any() {
            return (catalog.inputs.last_sequence(), false);
        }
        let mut pages =
            self.node.pages(catalog.clone(), sequence).only_from(|it| it.changed_in > labels.version);
        let read = async {
            while let Some(mut page) = pages.next().await? {
                page.retain(|(_, it)| {
                    let is_waiting =
                        it.source.kind == BatchKind::Add && labels.waiting.contains(&it.sequence);
                    it.version > labels.version
                        && it.withdrawn.is_none()
                        && (may_name_stored_nodes(it) || is_waiting)
                });
                let chunks = Vec::from_iter(page.iter().flat_map(|(_, batch)| &batch.chunks).copied());
                self.withhold(labels, &chunks, &mut is_changed)
                    .await
                    .or_else(|error| pages.again_after(error))?;
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = read.await {
            tracing::warn!(%error, "a replacement cannot keep the blank nodes that did not change");
            labels.keep_none();
            is_changed = true;
        }
        (catalog.inputs.last_sequence(), is_changed)
    }

    /// A replacement in a `draft` that has a blank node which a live batch after version `since` has added to another graph.
    pub async fn replacement_with_shared_nodes(
        &self,
        catalog: &Arc<Catalog>,
        draft: &Draft,
        since: u64,
    ) -> Result<Option<String>, Error> {
        let DraftContents { mut batches, withdrawn, .. } = draft.contents();
        batches.retain(|(id, batch)| batch.source.kind == BatchKind::Replace && !withdrawn.contains(id));
        let mut pages = self.node.pages(catalog.clone(), 0).only_from(|it| it.changed_in > since);
        // For each node the graph that it went to, unless those are several.
        let mut added = HashMap::<u64, Option<u64>>::new();
        while !batches.is_empty()
            && let Some(mut page) = pages.next().await?
        {
            page.retain(|(id, it)| {
                it.version > since
                    && it.withdrawn.is_none()
                    && !withdrawn.contains(id)
                    && may_name_stored_nodes(it)
            });
            for chunk in Vec::from_iter(page.iter().flat_map(|(_, batch)| &batch.chunks)) {
                for (node, graph) in self.with_chunk(chunk, nodes_and_graphs).await? {
                    added.entry(node).or_insert(Some(graph)).take_if(|other| *other != graph);
                }
            }
        }
        batches.retain(|_| !added.is_empty());
        for (id, batch) in batches {
            // The triples with blank nodes come last.
            for chunk in batch.chunks.iter().rev() {
                let own = self.with_chunk(chunk, nodes_and_graphs).await?;
                if own.iter().any(|(node, graph)| added.get(node).is_some_and(|to| *to != Some(*graph))) {
                    return Ok(Some(id.clone()));
                } else if own.is_empty() {
                    break;
                }
            }
        }
        Ok(None)
    }

    async fn withhold(
        &self,
        labels: &Arc<Labels>,
        chunks: &[tessera_catalog::Chunk],
        is_changed: &mut bool,
    ) -> Result<(), Error> {
        for chunk in chunks {
            let shared = labels.clone();
            let withhold = move |chunk: Chunk| {
                let mut relabelling = shared.relabelling.lock();
                let elsewhere =
                    chunk.added_with_blank_nodes().filter(|(to, _)| *to != shared.graph.as_deref());
                let terms = elsewhere.flat_map(|(_, triple)| triple);
                let has_news = terms.fold(false, |any, term| relabelling.stored().withhold(term) | any);
                if has_news {
                    relabelling.pair();
                }
                has_news
            };
            *is_changed |= self.with_chunk(chunk, withhold).await?;
        }
        Ok(())
    }

    pub(crate) async fn with_chunk<T: Send + 'static>(
        &self,
        chunk: &tessera_catalog::Chunk,
        work: impl FnOnce(Chunk) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let bytes = self.node.read_chunk(*chunk).await.map_err(Error::unavailable)?;
        let done = spawn_blocking(move || Chunk::decode(&bytes).map(work)).await.map_err(Error::internal)?;
        done.map_err(Error::internal)
    }
}
