//! Which graphs of a file have been *reset* since it was saved: emptied, or given the content of another file or graph.
//!
//! A reset ends what the file gave that graph, and an edit does not. Some batches may be either: see [`Change::Unclear`].
//! See `journal/repeating-a-file.md`.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use tessera_api::{BatchKind, GraphPatterns, Reset, Resets, Source, Transfer};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{Chunk, UNNAMED_GRAPH, graph_hash};

use super::origins::Batches;
use super::undone::Remains;

/// Who is about to send the file again.
pub struct Asker<'a> {
    /// That of its token.
    pub name: Option<&'a str>,
    /// Whether it may know of a batch.
    pub knows: &'a (dyn Fn(&Source) -> bool + Sync),
    /// Whether it may read the graph with this IRI. Of any other, only the batches count that it knows.
    pub reads: &'a (dyn Fn(&str) -> bool + Sync),
}

/// What a batch does to a whole graph.
#[derive(Clone, Copy, PartialEq)]
enum Change {
    /// Another file takes its place.
    Replaced,
    /// It is emptied, or gets the content of another graph.
    Vacated,
    /// It gets what may be an edited copy of its content, or deletions by a pattern leave nothing of the file.
    /// A job does that to start afresh, and a curator to edit, so only the sender tells which it is.
    Unclear,
}

/// One of the file's graphs, as the later batches go by.
#[derive(Default)]
struct Followed {
    iri: String,
    is_copied: bool,
    reset: Option<(Change, Reset)>,
}

impl Batches {
    /// The last reset of each of these `graphs` after the batch `id`. If none is named they are those on its record, and `None` says that it lacks them.
    pub async fn resets(
        &self,
        catalog: Arc<Catalog>,
        id: &str,
        graphs: Vec<String>,
        asker: Asker<'_>,
    ) -> Result<Option<Resets>, Error> {
        let node = &self.versions.node;
        let file = node.with_batch(catalog.clone(), id).await?.batch(id)?.clone();
        let Some(graphs) = Some(graphs).filter(|it| !it.is_empty()).or_else(|| recorded_graphs(&file)) else {
            return Ok(None);
        };
        let follow = |iri: String| (graph_hash(&iri), Followed { iri, ..Followed::default() });
        let (mut graphs, mut inhabited) = (BTreeMap::from_iter(graphs.into_iter().map(follow)), None);
        let mut pages = node.pages(catalog.clone(), file.sequence);
        while let Some(mut page) = pages.next().await? {
            page.retain(|(other, it)| it.withdrawn.is_none() && !it.is_twin_of(other, (id, &file)));
            for (other_id, other) in page {
                let (transfer, is_known) = (transfer_of(&other, &file), (asker.knows)(&other.source));
                // The text of such an update does not tell which graphs it has reached.
                let is_vague = transfer.empties_named || transfer.may_empty_more;
                let concerned = match is_vague || graphs.len() == 1 {
                    true => Vec::from_iter(graphs.keys().copied()),
                    false => [&transfer.copied[..], &transfer.emptied, &transfer.refilled].concat(),
                };
                let mut around = None;
                for hash in concerned {
                    let Some(graph) = graphs.get_mut(&hash).filter(|it| is_known || (asker.reads)(&it.iri))
                    else {
                        continue;
                    };
                    let is_reached = is_vague && other.may_reach(&GraphPatterns(vec![graph.iri.clone()]));
                    if is_reached && inhabited.is_none() {
                        inhabited = Some(self.graphs_with_remains(&catalog, (id, &file), u64::MAX).await?);
                    }
                    let is_wiped = is_reached
                        && match (asker.reads)(&graph.iri) {
                            true => inhabited.as_ref().is_some_and(|it| !it.contains(&hash)),
                            false => transfer.empties_named,
                        };
                    let Some(change) = graph.change_by((&other_id, &other), &transfer, is_wiped, &file)
                    else {
                        // An editor may save a graph in two requests, of which the first clears it.
                        if let (BatchKind::Replace, Some((Change::Vacated | Change::Unclear, reset))) =
                            (file.source.kind, &mut graph.reset)
                        {
                            reset.is_doubtful =
                                reset.is_doubtful || self.adds_to(&other, &[&graph.iri]).await?;
                        }
                        continue;
                    };
                    let (name, by_pattern) = (other.source.token_name(), !transfer.refilled.contains(&hash));
                    let is_foreign = ![file.source.token_name(), asker.name].contains(&name);
                    let is_doubtful = match change {
                        Change::Replaced => false,
                        Change::Vacated => is_foreign && file.source.kind != BatchKind::Patch,
                        Change::Unclear if is_foreign && !by_pattern && !transfer.copied.is_empty() => true,
                        Change::Unclear if is_foreign => continue,
                        // The rows no longer tell which batch took the last of the file.
                        Change::Unclear if by_pattern && other.purged_in().is_some() => true,
                        Change::Unclear => {
                            if by_pattern && around.is_none() {
                                let until = |before| self.graphs_with_remains(&catalog, (id, &file), before);
                                around =
                                    Some([until(other.sequence).await?, until(other.sequence + 1).await?]);
                            }
                            if by_pattern
                                && around.as_ref().is_some_and(|[before, after]| {
                                    !before.contains(&hash) || after.contains(&hash)
                                })
                            {
                                continue;
                            }
                            by_pattern
                                || (name.is_none()
                                    && catalog.drafts.values().all(|it| it.batch(&other_id).is_none()))
                        }
                    };
                    if change != Change::Unclear || !is_doubtful || graph.reset.is_none() {
                        let (batch, saved_ms) =
                            (if is_known { other_id.clone() } else { String::new() }, other.source.saved_ms);
                        graph.reset = Some((change, Reset { batch, saved_ms, is_doubtful }));
                    }
                }
            }
        }
        Ok(Some(graphs.into_values().map(|it| (it.iri, it.reset.map(|it| it.1))).collect()))
    }

    /// The hashes of the graphs in which some triple of a `file` has not been removed `before` a sequence.
    async fn graphs_with_remains(
        &self,
        catalog: &Arc<Catalog>,
        file: (&str, &Batch),
        before: u64,
    ) -> Result<HashSet<u64>, Error> {
        let (node, _permit) = (&self.versions.node, self.versions.admission.export().await?);
        let mut graphs = HashSet::new();
        for remains in Remains::of(node, catalog.clone(), file, before).await? {
            let hashes = |chunk: Chunk| {
                let filled = chunk.changes().filter(|(.., triples)| !triples.is_empty());
                Vec::from_iter(filled.map(|(_, graph, _)| graph_hash(&chunk.graph_iri(graph))))
            };
            graphs.extend(remains.read(node, hashes).await?);
        }
        Ok(graphs)
    }
}

impl Followed {
    /// Takes note of the next batch. The graph `is_wiped` if that may have reached it, and nothing of the `file` is left there.
    fn change_by(
        &mut self,
        (id, batch): (&str, &Batch),
        transfer: &Transfer,
        is_wiped: bool,
        file: &Batch,
    ) -> Option<Change> {
        let hash = graph_hash(&self.iri);
        self.is_copied |= transfer.copied.contains(&hash);
        let is_listed = transfer.emptied.contains(&hash) || transfer.refilled.contains(&hash);
        if is_listed && batch.source.is_replacing_file(id) {
            Some(Change::Replaced)
        } else if transfer.refilled.contains(&hash) {
            match transfer.copied.is_empty() || self.is_copied {
                // No job writes a graph only to replace it.
                true => (file.source.kind != BatchKind::Replace).then_some(Change::Unclear),
                false => Some(Change::Vacated),
            }
        } else if is_listed || (is_wiped && transfer.empties_named && hash != graph_hash(UNNAMED_GRAPH)) {
            Some(Change::Vacated)
        } else {
            let is_cause =
                transfer.may_empty_more && self.reset.is_none() && file.source.kind != BatchKind::Patch;
            (is_wiped && is_cause).then_some(Change::Unclear)
        }
    }
}

fn recorded_graphs(file: &Batch) -> Option<Vec<String>> {
    if file.source.kind == BatchKind::Replace {
        return Some(vec![graph_of(file).to_owned()]);
    }
    let graphs = &file.source.traces.reach.as_ref()?.graphs.0;
    graphs.iter().all(|it| !it.ends_with('*')).then(|| graphs.clone())
}

/// What the record of a `batch` after the `file` says that it does to whole graphs.
fn transfer_of(batch: &Batch, file: &Batch) -> Transfer {
    let (traces, mut transfer) = (&batch.source.traces, Transfer::default());
    match batch.source.kind {
        BatchKind::Replace if batch.triples() == 0 => transfer.emptied.push(graph_hash(graph_of(batch))),
        BatchKind::Replace => transfer.refilled.push(graph_hash(graph_of(batch))),
        // Release 0.4 recorded none. Its `MOVE` reads, reaches two graphs, and has two rows for each of the file's.
        BatchKind::Patch if !traces.numbers_by_graph => {
            let graphs = traces.reach.as_ref().map(|it| &it.graphs);
            let is_move = graphs.is_some_and(|it| it.0.len() == 2 && it.covers(graph_of(file)))
                && traces.request.is_some()
                && batch.triples() >= 2 * file.triples();
            transfer.emptied.extend(is_move.then(|| graph_hash(graph_of(file))));
            transfer.may_empty_more =
                !traces.is_erasure && (traces.request.is_some() || batch.triples() < file.triples());
        }
        _ => transfer = traces.transfer.as_deref().cloned().unwrap_or_default(),
    }
    transfer
}

fn graph_of(batch: &Batch) -> &str {
    batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH)
}
