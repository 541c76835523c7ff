//! The prefixes that a cluster knows: the well-known ones, and those of its batches. Each keeps its first meaning.

use tessera_api::Prefixes;
use tessera_catalog::Catalog;
use tessera_rdf::Opening;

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
    let mut batches = Vec::from_iter(catalog.batches.values().filter(|it| !it.source.prefixes.0.is_empty()));
    batches.sort_by_key(|batch| batch.sequence);
    let mut known = Prefixes::well_known();
    for (prefix, namespace) in batches.into_iter().flat_map(|batch| &batch.source.prefixes.0) {
        known.0.entry(prefix.clone()).or_insert_with(|| namespace.clone());
    }
    known
}
