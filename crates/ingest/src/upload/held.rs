//! The labels of a [held](HeldBatch) batch's blank nodes cannot follow the batches that come after it.

use std::collections::HashSet;
use std::sync::Arc;

use tessera_catalog::{Catalog, HeldBatch, Refusal};
use tessera_node::Error;
use tessera_rdf::{Chunk, graph_iri};
use tokio::task::spawn_blocking;

use crate::Uploads;
use crate::labels::may_name_stored_nodes;

impl Uploads {
    /// Has a batch sent again, if one after `sequence` has given another graph a blank node that it keeps.
    pub async fn check_labels(
        &self,
        catalog: &Arc<Catalog>,
        held: &HeldBatch,
        sequence: u64,
    ) -> Result<(), Error> {
        let mut pages = self.node.pages(catalog.clone(), sequence);
        while let Some(mut page) = pages.next().await? {
            page.retain(|(_, it)| it.withdrawn.is_none() && may_name_stored_nodes(it));
            for chunk in page.iter().flat_map(|(_, it)| &it.chunks) {
                let graph = held.upload.source.graph.clone().unwrap_or_default();
                let given = move |chunk: Chunk| {
                    let elsewhere = chunk.added_with_blank_nodes().filter(|(to, _)| graph_iri(*to) != graph);
                    HashSet::from_iter(
                        elsewhere.flat_map(|it| it.1).filter(|it| it.starts_with(b"_:")).map(<[u8]>::to_vec),
                    )
                };
                let nodes = self.with_chunk(chunk, given).await?;
                if !nodes.is_empty() && self.has_any(held, nodes.into()).await? {
                    return Err(Refusal::NotHeld.into());
                }
            }
        }
        Ok(())
    }

    async fn has_any(&self, held: &HeldBatch, nodes: Arc<HashSet<Vec<u8>>>) -> Result<bool, Error> {
        for chunk in &held.upload.chunks {
            let bytes = self.read_new(&chunk.file).await.map_err(|_| Refusal::NotHeld)?;
            let nodes = nodes.clone();
            let find = move || {
                Chunk::decode(&bytes).map(|chunk| chunk.terms.iter().any(|term| nodes.contains(term)))
            };
            if spawn_blocking(find).await.map_err(Error::internal)?.map_err(Error::internal)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
