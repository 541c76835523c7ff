//! Which batches have added to a graph. A quad or an update may name any graph, so only the chunks tell.

use tessera_api::BatchKind;
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk};

use super::chunks::with_chunk;
use super::origins::Batches;

impl Batches {
    /// The ids of those batches after `sequence` that add to any of the named `graphs`.
    pub async fn adding_to(
        &self,
        catalog: &Catalog,
        graphs: &[&str],
        sequence: u64,
    ) -> Result<Vec<String>, Error> {
        let _permit = self.versions.admission.export().await?;
        let mut found = Vec::new();
        for (id, batch) in later(catalog, sequence) {
            if self.adds_to(batch, graphs).await? {
                found.push(id.clone());
            }
        }
        Ok(found)
    }

    /// Fails if a batch after `sequence` adds to `graph`, or if that is to be emptied and one has imports, which may lead to it.
    /// Otherwise gives the sequence up to which that is so.
    pub async fn check_replaceable(&self, graph: &str, sequence: u64, empties: bool) -> Result<u64, Error> {
        let catalog = self.versions.node.catalog().await?;
        for (id, batch) in later(&catalog, sequence) {
            if (empties && !batch.source.imports.is_empty()) || self.adds_to(batch, &[graph]).await? {
                return Err(Error::Unmet(format!("batch {id} has come meanwhile, and may need <{graph}>")));
            }
        }
        Ok(catalog.last_sequence)
    }

    async fn adds_to(&self, batch: &Batch, graphs: &[&str]) -> Result<bool, Error> {
        if batch.source.kind == BatchKind::Replace {
            let is_of_one = batch.source.graph.as_deref().is_some_and(|it| graphs.contains(&it));
            return Ok(is_of_one && batch.chunks.iter().any(|chunk| chunk.triples > 0));
        }
        for chunk in &batch.chunks {
            let names = Vec::from_iter(graphs.iter().map(|iri| format!("<{iri}>").into_bytes()));
            let adds = move |chunk: Chunk| {
                let added = chunk.changes().filter(|(action, ..)| *action == Action::Add);
                added
                    .filter_map(|(_, graph, _)| chunk.graph(graph))
                    .any(|it| names.iter().any(|name| name == it))
            };
            if with_chunk(&self.versions.node, chunk.file, adds).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn later(catalog: &Catalog, sequence: u64) -> Vec<(&String, &Batch)> {
    let later = catalog.batches.iter().filter(|(_, it)| it.sequence > sequence && it.withdrawn.is_none());
    later.map(|(id, batch)| (id, batch.as_ref())).collect()
}
