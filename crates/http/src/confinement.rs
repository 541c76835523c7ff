//! What the routes must mind for a confined caller, beside the rows of its own batches.
//!
//! A caller that is confined to datasets *knows* the batches that it has sent, and the replacements of graphs that it may read. Any other
//! batch does not exist for it. To show those with no hidden rows would tell which have some.

use std::collections::HashSet;

use tessera_api::{BatchKind, ListedBatch, Source};
use tessera_catalog::{Batch, Catalog, Draft, Protection, Refusal};
use tessera_node::{Error, Node};
use tessera_rdf::{Action, Chunk, ChunkBuilder, UNNAMED_GRAPH, graph_hash};
use tessera_read::VersionReader;
use tessera_writes::Sources;

use crate::sequences::Sequences;
use crate::update_steps::Circumstances;
use crate::{Caller, Role};

/// Stands in a list for a batch that the caller does not know.
pub(crate) fn unknown_batch() -> ListedBatch {
    let batch =
        tessera_api::Batch { batch: String::new(), triples: 0, version: 0, sequence: 0, left_out: None };
    ListedBatch {
        batch,
        source: Source::default(),
        bytes: 0,
        withdrawn: None,
        purged: None,
        folded: None,
        lost: false,
    }
}

impl Caller {
    /// Whether it knows a batch.
    pub fn knows(&self, source: &Source) -> bool {
        self.datasets.is_none()
            || self.has_sent(source)
            || (source.kind == BatchKind::Replace
                && self.readable.has(source.graph.as_deref())
                && source.graphs_of_quads().all(|it| self.readable.has(Some(it))))
    }

    /// The record of a batch that it knows, live or in a `draft`.
    pub fn batch<'a>(
        &self,
        catalog: &'a Catalog,
        draft: Option<&str>,
        id: &str,
    ) -> Result<&'a Batch, Refusal> {
        let known = match catalog.batch_in(draft, id) {
            Err(Refusal::UnknownBatch(_)) => None,
            found => Some(found?).filter(|batch| self.knows(&batch.source)),
        };
        known.ok_or_else(|| Refusal::UnknownBatch(self.shown_id(id).to_owned()))
    }

    /// Whether it may change graphs that it may not read.
    pub fn writes_unseen(&self) -> bool {
        self.role >= Role::Write && !self.readable.include(&self.writable)
    }

    /// Whether it may read every graph that a batch changed. After a purge the rows that are left do not tell.
    pub async fn reads_all_of(&self, node: &Node, batch: &Batch) -> Result<bool, Error> {
        let is_unsure = batch.purged.is_some() && batch.source.kind != BatchKind::Replace;
        Ok(!(is_unsure && self.writes_unseen()) && self.readable.has_all_of(node, batch).await?)
    }

    /// If a release has lost rows to purged corrections in a graph that it may not read: how many, and what else was left out.
    pub fn unseen_masks(
        &self,
        release: &tessera_api::Source,
    ) -> Option<(u64, Option<tessera_api::Filtered>)> {
        let all =
            *release.traces.filtered.as_deref().filter(|_| !self.readable.has(release.graph.as_deref()))?;
        let others = tessera_api::Filtered { triples: all.triples - all.masked, masked: 0, ..all };
        Some((all.masked, Some(others).filter(|it| it.triples > 0)))
    }

    /// What it is shown of a batch in a list. Of one that it does not know, that is nothing.
    pub fn view_of(&self, mut listed: ListedBatch, sequences: &Sequences) -> ListedBatch {
        if !self.knows(&listed.source) {
            return unknown_batch();
        }
        if self.datasets.is_some() {
            // They are those that no earlier batch had declared.
            listed.source.prefixes.0.clear();
        }
        listed.folded.take_if(|_| self.writes_unseen());
        if let Some(purged) = listed.purged.as_mut().filter(|_| self.writes_unseen()) {
            // What is left tells what others have deleted.
            (purged.triples_left, listed.bytes) = (purged.triples_sent, 0);
        }
        listed.batch.batch = self.shown_id(&listed.batch.batch).to_owned();
        let masked = self.unseen_masks(&listed.source).map_or(0, |it| it.0);
        listed.batch.triples += masked;
        listed.source.delivery.iter_mut().flat_map(|it| &mut it.rows).for_each(|rows| *rows += masked);
        let is_its_own = self.datasets.is_none() || self.has_sent(&listed.source);
        if let Some(delivery) = &mut listed.source.delivery {
            delivery.release =
                delivery.release.take().filter(|_| is_its_own).map(|id| self.shown_id(&id).to_owned());
            // What came tells what purges have erased.
            if delivery.difference.take_if(|_| !self.readable.has(listed.source.graph.as_deref())).is_some() {
                listed.bytes = 0;
            }
            delivery.difference.iter_mut().for_each(|it| it.base = self.shown_id(&it.base).to_owned());
        }
        // They include what its imports import.
        listed.source.imports.retain(|iri| self.readable.has(Some(iri)));
        listed.batch.sequence = sequences.shown(listed.batch.sequence);
        listed
    }

    /// Refuses to withdraw a batch that changes other graphs.
    pub async fn check_withdrawal(&self, node: &Node, draft: Option<&str>, id: &str) -> Result<(), Error> {
        if !self.is_confined() {
            return Ok(());
        }
        let catalog = node.catalog_with_batch(id).await?;
        let batch = self.batch(&catalog, draft, id)?;
        self.writable.check_batch(node, batch).await?;
        let removes = batch.source.kind != BatchKind::Add;
        if removes && self.writes_unseen() && !self.reads_all_of(node, batch).await? {
            // It might bring back a blocked term, and to be refused for that would tell what the graph held.
            let why = "nothing was withdrawn, as that may bring triples back to a graph that this token may not read";
            return Err(Error::Forbidden(why.into()));
        }
        Ok(())
    }

    /// Refuses to publish or discard a draft in which anybody has changed other graphs.
    pub async fn check_draft(&self, node: &Node, catalog: &Catalog, name: &str) -> Result<(), Error> {
        if !self.is_confined() {
            return Ok(());
        }
        let contents = catalog.draft(name).map(|it| Draft::contents(it))?;
        if contents.rules.is_some() {
            return Err(Error::Forbidden(format!("nothing was changed, as draft {name} changes the rules")));
        }
        for (_, batch) in contents.batches {
            self.writable.check_batch(node, batch).await?;
        }
        for id in contents.withdrawn {
            self.check_withdrawal(node, Some(name), id).await?;
        }
        Ok(())
    }

    /// The graph from which its updates delete a triple that no graph holds. That must stay in the batch, or the answer could not say that it
    /// still holds. It is no source's, since the row would mask what a later release brings.
    pub fn idle_graph(&self, protection: &Protection, sources: &Sources) -> Option<&str> {
        let patterns =
            [&self.writable, &self.readable].into_iter().flat_map(|it| it.patterns().unwrap_or_default());
        let starts = patterns.map(|it| it.trim_end_matches('*')).filter(|it| !it.is_empty());
        starts.chain([NO_GRAPH, UNNAMED_GRAPH]).find(|it| {
            let is_open =
                self.writable.has(Some(it)) && self.readable.has(Some(it)) && !protection.covers(it);
            is_open && !sources.has_corrections(graph_hash(it))
        })
    }
}

/// Stands for a graph that holds nothing.
const NO_GRAPH: &str = "urn:tessera:nowhere";

/// Turns each deletion from every graph into deletions from the graphs that hold its triple, as `reader` sees them. So it
/// reaches no graph that is hidden from the caller, is refused if it reaches another's, and does not depend on the release
/// beneath it. The graphs that earlier rows of the step have `emptied` hold nothing that `reader` sees. It blocks.
pub(crate) fn name_graphs(
    reader: &VersionReader,
    circumstances: &Circumstances,
    emptied: &mut HashSet<u64>,
    chunk: &Chunk,
) -> Result<Chunk, Error> {
    let (idle, only) = (circumstances.idle_graph.as_deref(), circumstances.only_graphs.as_ref());
    let mut named = ChunkBuilder::default();
    for (action, graph, triples) in chunk.changes() {
        let triples = Vec::from_iter(triples.iter().map(|it| it.map(|at| chunk.terms.get(at as usize))));
        match action {
            Action::Clear | Action::End => {
                emptied.insert(graph_hash(&chunk.graph_iri(graph)));
                named.empty(action, chunk.graph(graph));
            }
            Action::Add | Action::Delete => {
                triples.iter().for_each(|it| named.push(action, chunk.graph(graph), *it))
            }
            Action::DeleteEverywhere => reader.for_graphs_holding(&triples, |triple, mut graphs| {
                graphs.retain(|it| {
                    let iri = it.as_deref().unwrap_or(UNNAMED_GRAPH);
                    only.is_none_or(|only| only.covers(iri)) && !emptied.contains(&graph_hash(iri))
                });
                graphs.extend(idle.filter(|_| graphs.is_empty()).map(|it| Some(it.to_owned())));
                for graph in graphs {
                    named.push(
                        Action::Delete,
                        graph.map(|iri| format!("<{iri}>").into_bytes()).as_deref(),
                        triple,
                    );
                }
            })?,
        }
    }
    Ok(named.finish())
}
