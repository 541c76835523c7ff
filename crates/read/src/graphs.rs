//! Which graphs a version has, and what a batch did to them.

use std::collections::HashMap;
use std::sync::Arc;

use tessera_api::{Batch, Effect, Graphs, ListedGraph};
use tessera_catalog::Command;
use tessera_node::Error;

use crate::batches::batches_in;
use crate::versions::{VersionReader, Versions};

const LISTED_MAX: usize = 10_000;

impl Versions {
    /// A page of the graphs of `version` or the latest, with their sizes and the batches that last named them.
    pub async fn graphs(
        self: &Arc<Self>,
        version: Option<u64>,
        from: u64,
        limit: Option<usize>,
    ) -> Result<Graphs, Error> {
        let reader = self.open(version).await?;
        let _permit = self.admission.export().await?;
        reader.mark_heavy();
        let (version, limit) = (reader.version, limit.unwrap_or(LISTED_MAX).clamp(1, LISTED_MAX));
        let page = reader.run(move |closure| closure.graph_page(from, limit)).await?;

        let catalog = self.node.consensus.local();
        let named = batches_in(&catalog, version).into_iter();
        let last: HashMap<_, _> =
            named.filter_map(|(id, batch)| Some((batch.source.graph.as_ref()?, (id, batch)))).collect();
        let listed = |(graph, triples): (Option<String>, u64)| {
            let last_batch = graph.as_ref().and_then(|graph| last.get(graph));
            ListedGraph {
                last_batch: last_batch.map(|(id, batch)| catalog.listed(id, batch)),
                graph,
                triples,
            }
        };
        Ok(Graphs { version, graphs: page.graphs.into_iter().map(listed).collect(), next: page.next })
    }

    /// What a batch did, if its version can be read. An error in its place would make a client doubt that it took effect.
    pub async fn effect(self: &Arc<Self>, batch: &Batch) -> Option<Effect> {
        let (catalog, &Batch { version, sequence, .. }) = (self.node.consensus.local(), batch);
        if let Some(noted) = catalog.effect(batch) {
            return Some(noted);
        }
        // A purge leaves no trace of what was deleted.
        catalog.batch(&batch.batch).ok().filter(|it| it.purged_in().is_none())?;
        let reader = self.open_in(&catalog, Some(version)).ok()?;
        let counted = reader.run(move |closure| closure.effect_of(sequence)).await;
        let effect =
            counted.inspect_err(|error| tracing::warn!(%error, "cannot count what an update did")).ok()?;
        let (proposer, command) =
            (self.node.clone(), Command::NoteEffect { batch: batch.batch.clone(), effect });
        self.node.spawn("noting an effect", async move { drop(proposer.propose(command).await) });
        Some(effect)
    }
}

impl VersionReader {
    /// A named graph exists for as long as it holds something, and the unnamed one always.
    pub async fn has_graph(self, graph: Option<String>) -> Result<bool, Error> {
        let Some(iri) = graph else { return Ok(true) };
        let _permit = self.replicas.versions.admission.look_up().await?;
        self.run(move |closure| closure.has_named_graph(&iri)).await
    }
}
