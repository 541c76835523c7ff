//! The prefixes that a cluster knows: the well-known ones, and those of its batches. Each keeps its first meaning.

use tessera_api::Prefixes;
use tessera_catalog::Catalog;
use tessera_node::{Error, Node};
use tessera_rdf::{Opening, UNNAMED_GRAPH};

/// They are kept in the catalog until a purge.
pub(crate) const PREFIXES_MAX: usize = 1000;

/// Those that a batch declares, and that are worth recording with it.
pub(crate) fn new_in(opening: &Opening, catalog: &Catalog) -> Prefixes {
    let declared = opening.prefixes();
    if declared.is_empty() {
        return Prefixes::default();
    }
    let Prefixes(known) = known(catalog);
    let new = declared.into_iter().filter(|(prefix, _)| !known.contains_key(prefix));
    Prefixes(new.take(PREFIXES_MAX.saturating_sub(known.len())).collect())
}

/// All that the cluster knows.
pub fn known(catalog: &Catalog) -> Prefixes {
    let mut batches =
        Vec::from_iter(catalog.inputs.batches().values().filter(|it| !it.source.prefixes.0.is_empty()));
    batches.sort_by_key(|batch| batch.sequence);
    let mut known = Prefixes::well_known();
    for (prefix, namespace) in batches.into_iter().flat_map(|batch| &batch.source.prefixes.0) {
        known.0.entry(prefix.clone()).or_insert_with(|| namespace.clone());
    }
    known
}

/// All that the cluster would know if it had been sent only the graphs of a dataset.
pub async fn known_in(node: &Node, dataset: &str) -> Result<Prefixes, Error> {
    let catalog = node.catalog().await?;
    let (graphs, mut known) = (&catalog.dataset(dataset)?.definition.graphs, Prefixes::well_known());
    let mut pages = node.pages(catalog.clone(), 0);
    while let Some(page) = pages.next().await? {
        let sources = page.iter().map(|(_, batch)| &batch.source);
        let within = sources.filter(|source| graphs.covers(source.graph.as_deref().unwrap_or(UNNAMED_GRAPH)));
        for (prefix, namespace) in within.flat_map(|it| &it.traces.reach).flat_map(|it| &it.prefixes.0) {
            if known.0.len() < PREFIXES_MAX {
                known.0.entry(prefix.clone()).or_insert_with(|| namespace.clone());
            }
        }
    }
    Ok(known)
}
