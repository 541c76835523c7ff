//! What the routes must mind for a confined caller, beside the rows of its own batches.
//!
//! A caller that is confined to datasets *knows* a batch if it has sent it, or may read every graph that the batch changes. Any other
//! batch does not exist for it, except that the id is taken.

use tessera_api::{BatchKind, ListedBatch, Source};
use tessera_catalog::{Batch, Catalog, Draft, Refusal};
use tessera_node::{Error, Node};
use tessera_rdf::{Action, Chunk, ChunkBuilder, UNNAMED_GRAPH};
use tessera_read::VersionReader;

use crate::Caller;

impl Caller {
    /// Whether it knows a batch, as far as the record alone shows that.
    pub fn knows(&self, source: &Source) -> bool {
        self.datasets.is_none()
            || self.has_sent(source)
            || (source.kind == BatchKind::Replace && self.readable.has(source.graph.as_deref()))
    }

    /// The record of a batch that it knows, live or in a `draft`.
    pub async fn batch<'a>(
        &self,
        node: &Node,
        catalog: &'a Catalog,
        draft: Option<&str>,
        id: &str,
    ) -> Result<&'a Batch, Error> {
        let batch = catalog.batch_in(draft, id)?;
        if self.knows(&batch.source) {
            return Ok(batch);
        }
        // The graphs of the rows that a purge has taken are not on record.
        let tells_all =
            !batch.has_lost_triples() && (batch.source.graph.is_some() || !batch.chunks.is_empty());
        match self.readable.check_batch(node, batch).await {
            Ok(()) if tells_all => Ok(batch),
            Ok(()) | Err(Error::Forbidden(_)) => Err(Refusal::UnknownBatch(id.to_owned()).into()),
            Err(error) => Err(error),
        }
    }

    /// What it is shown of a batch in a list. Of one that it does not know, that is nothing.
    pub fn view_of(&self, mut listed: ListedBatch) -> ListedBatch {
        if !self.knows(&listed.source) {
            let batch = tessera_api::Batch { batch: String::new(), triples: 0, version: 0, sequence: 0 };
            return ListedBatch {
                batch,
                source: Source::default(),
                bytes: 0,
                withdrawn: None,
                purged: None,
                lost: false,
            };
        }
        if self.datasets.is_some() {
            // They are those that no earlier batch had declared.
            listed.source.prefixes.0.clear();
        }
        listed
    }

    /// Refuses to withdraw a batch that changes other graphs.
    pub async fn check_withdrawal(&self, node: &Node, draft: Option<&str>, id: &str) -> Result<(), Error> {
        if !self.is_confined() {
            return Ok(());
        }
        let catalog = node.catalog_with_batch(id).await?;
        self.writable.check_batch(node, self.batch(node, &catalog, draft, id).await?).await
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

    /// Turns each deletion from every graph into deletions from the graphs that hold its triple, as `reader` sees them. So it
    /// reaches no graph that is hidden from the caller, and is refused if it reaches another's. It blocks.
    pub fn name_graphs(&self, reader: &VersionReader, chunk: &Chunk) -> Result<Chunk, Error> {
        // A triple that no graph holds must stay in the batch, or the answer could not say that it still holds.
        let patterns =
            [&self.writable, &self.readable].into_iter().flat_map(|it| it.patterns().unwrap_or_default());
        let starts = patterns.map(|it| it.trim_end_matches('*')).filter(|it| !it.is_empty());
        let idle = starts
            .chain([UNNAMED_GRAPH])
            .find(|it| self.writable.has(Some(it)) && self.readable.has(Some(it)));
        let mut named = ChunkBuilder::default();
        for (action, graph, triples) in chunk.changes() {
            let triples = Vec::from_iter(triples.iter().map(|it| it.map(|at| chunk.terms.get(at as usize))));
            match action {
                Action::Clear => named.clear(chunk.graph(graph)),
                Action::Add | Action::Delete => {
                    triples.iter().for_each(|it| named.push(action, chunk.graph(graph), *it))
                }
                Action::DeleteEverywhere => reader.for_graphs_holding(&triples, |triple, mut graphs| {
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
}
