//! Refuses the live changes that would reach a protected graph.

use tessera_api::GraphPatterns;
use tessera_catalog::Protection;
use tessera_node::{Error, Node};
use tessera_rdf::{Action, Chunk, UNNAMED_GRAPH};
use tokio::task::spawn_blocking;

/// For the graph with this IRI, or else the unnamed one.
pub fn check_graph(protection: &Protection, iri: Option<&str>) -> Result<(), Error> {
    let iri = iri.unwrap_or(UNNAMED_GRAPH);
    if protection.covers(iri) { Err(Error::Protected(iri.to_owned())) } else { Ok(()) }
}

/// For the rows that name their graph. Only the data tells which graphs a deletion from every graph reaches.
pub(crate) fn check_rows(protection: &Protection, chunk: &Chunk) -> Result<(), Error> {
    let named = chunk.changes().filter(|(action, ..)| *action != Action::DeleteEverywhere);
    named
        .take_while(|_| !protection.patterns.is_empty())
        .try_for_each(|(_, graph, _)| check_graph(protection, iri_of(chunk, graph).as_deref()))
}

/// The IRI of a graph that [`Chunk::changes`] gave.
pub(crate) fn iri_of(chunk: &Chunk, graph: Option<u32>) -> Option<std::borrow::Cow<'_, str>> {
    chunk.graph(graph).map(|term| String::from_utf8_lossy(&term[1..term.len() - 1]))
}

/// Withdrawing a batch changes the graphs that it has changed.
pub async fn check_withdrawal(node: &Node, id: &str) -> Result<(), Error> {
    let catalog = node.catalog_with_batch(id).await?;
    tessera_failpoints::failpoint("withdrawal-before-save");
    let batch = catalog.inputs.batches().get(id).filter(|it| it.withdrawn.is_none() && !it.is_final());
    let patterns = GraphPatterns(catalog.settings.protection().patterns.clone());
    let Some(batch) = batch.filter(|it| !patterns.0.is_empty() && it.may_reach(&patterns)) else {
        return Ok(());
    };
    let version = node.with_version(catalog.clone(), batch.version).await?;
    let is_from_a_draft = version.version(batch.version).is_some_and(|record| record.draft.is_some());
    // Its deletions from every graph were then found to reach no protected one.
    let was_checked = !is_from_a_draft && batch.sequence > catalog.settings.protection().since;
    if was_checked && batch.source.traces.reach.as_ref().is_some_and(|it| !it.graphs.overlaps(&patterns)) {
        return Ok(());
    }
    if catalog.is_batch_lost(batch) {
        let reached = patterns.0.into_iter().find(|it| batch.may_reach(&GraphPatterns(vec![it.clone()])));
        return Err(Error::Protected(reached.unwrap_or_default()));
    }
    for &chunk in &batch.chunks {
        let (bytes, protection) = (node.read_chunk(chunk).await?, catalog.settings.protection().clone());
        let check = move || {
            let chunk = Chunk::decode(&bytes).map_err(Error::internal)?;
            check_rows(&protection, &chunk)?;
            let may_reach_any =
                !was_checked && chunk.changes().any(|(action, ..)| action == Action::DeleteEverywhere);
            if may_reach_any { Err(Error::Protected(protection.patterns[0].clone())) } else { Ok(()) }
        };
        spawn_blocking(check).await.map_err(Error::internal)??;
    }
    Ok(())
}
