//! Which batches have added to a graph. A quad or an update may name any graph, so only the chunks tell.

use std::sync::Arc;

use tessera_api::{BatchKind, GraphPatterns};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, UNNAMED_GRAPH};

use super::chunks::with_chunk;
use super::origins::Batches;

impl Batches {
    /// The ids of those batches after `sequence` that add to any of the `graphs`.
    pub async fn adding_to(
        &self,
        catalog: &Arc<Catalog>,
        graphs: &[&str],
        sequence: u64,
    ) -> Result<Vec<String>, Error> {
        let _permit = self.versions.admission.export().await?;
        let (mut pages, mut found) = (self.versions.node.pages(catalog.clone(), sequence), Vec::new());
        while let Some(page) = pages.next().await? {
            match self.those_adding_to(&page, graphs).await {
                Ok(ids) => found.extend(ids),
                Err(error) => pages.again_after(error)?,
            }
        }
        Ok(found)
    }

    async fn those_adding_to(
        &self,
        page: &[(String, Arc<Batch>)],
        graphs: &[&str],
    ) -> Result<Vec<String>, Error> {
        let mut found = Vec::new();
        for (id, batch) in page {
            if batch.withdrawn.is_none() && self.adds_to(batch, graphs).await? {
                found.push(id.clone());
            }
        }
        Ok(found)
    }

    /// Whether a `batch` adds to any of the `graphs`.
    pub async fn adds_to(&self, batch: &Batch, graphs: &[&str]) -> Result<bool, Error> {
        if batch.source.kind == BatchKind::Replace {
            let is_of_one = graphs.contains(&batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH))
                || batch.source.graphs_of_quads().any(|it| graphs.contains(&&**it));
            return Ok(
                is_of_one && (batch.is_difference() || batch.chunks.iter().any(|chunk| chunk.triples > 0))
            );
        }
        let names = GraphPatterns(graphs.iter().map(|&iri| iri.to_owned()).collect());
        if !batch.may_reach(&names) {
            return Ok(false);
        }
        for chunk in &batch.chunks {
            let names = names.0.clone();
            let adds = move |chunk: Chunk| {
                let mut added = chunk.changes().filter(|(action, ..)| *action == Action::Add);
                added.any(|(_, graph, _)| names.iter().any(|name| *name == chunk.graph_iri(graph)))
            };
            if with_chunk(&self.versions.node, *chunk, adds).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
