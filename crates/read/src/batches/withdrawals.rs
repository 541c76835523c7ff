//! The batches that a withdrawal takes along, so that it takes back all that its own batch did.
//!
//! Those are the imports that came with it unless another release counts on them, and the batches that have emptied an import
//! which is needed again.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_api::{BatchKind, Part};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;

use super::importers::outside;
use super::origins::Batches;

/// The replacements of the graphs that have or are imports, in order, less those that are withdrawn.
type Releases = BTreeMap<Option<String>, Vec<(String, Arc<Batch>)>>;

/// Release 0.4 sent the imports within so long before their release, unless something was amiss.
const SENDING_MS_MAX: u64 = 3_600_000;

/// For an `import` of 0.4, whose record does not name its `release`. No run came between the two, unless somebody else's batch did.
fn came_just_before(import: &Batch, release: &Batch, others: &Releases) -> bool {
    let between = import.sequence + 1..release.sequence;
    let parts = Vec::from_iter(others.values().flatten().filter(|it| between.contains(&it.1.sequence)));
    let is_soon = release.source.saved_ms.abs_diff(import.source.saved_ms) < SENDING_MS_MAX;
    import.sequence < release.sequence
        && import.source.sender == release.source.sender
        && import.source.graph.as_ref().is_some_and(|graph| release.source.imports.contains(graph))
        && (import.version == release.version || (is_soon && between.count() > parts.len()))
}

impl Batches {
    /// The ids of those that go with the batch `id`, which is in the `view`.
    pub async fn going_with(&self, view: &Arc<Catalog>, id: &str) -> Result<Vec<String>, Error> {
        let batch = view.batch(id)?;
        if batch.source.kind == BatchKind::Add || batch.withdrawn.is_some() {
            return Ok(Vec::new());
        }
        let stays = |other: &str| other != id;
        let releases = self.releases(view, stays).await?;
        // An earlier withdrawal may have left an import only for the sake of this batch.
        let is_own = |import: &Batch| {
            import.source.release().map_or_else(
                || came_just_before(import, batch, &releases),
                |release| {
                    release == id
                        || (import
                            .source
                            .graph
                            .as_ref()
                            .is_some_and(|graph| batch.source.imports.contains(graph))
                            && releases.values().flatten().all(|(other, _)| other != release))
                },
            )
        };
        let own = releases
            .values()
            .flatten()
            .filter(|(other, it)| it.source.part(other) == Part::Import && !it.is_final() && is_own(it));
        let own = Vec::from_iter(own.map(|(id, it)| (id.as_str(), &**it)));
        let (kept, mut going) = (self.counted_on(view, &own, stays).await?, Vec::new());
        // The latest first, since an import can go only after those that rest on it.
        for &(import, base) in own.iter().rev().filter(|it| !kept.contains(&it.0)) {
            if releases
                .values()
                .flatten()
                .all(|(later, it)| !it.rests_on(import, base) || going.contains(later))
            {
                going.push(import.to_owned());
            }
        }

        let earlier = releases.get(&batch.source.graph).into_iter().flatten().map(|it| it.1.sequence);
        let since = match batch.source.kind {
            BatchKind::Replace => earlier.filter(|it| *it < batch.sequence).max().unwrap_or(batch.sequence),
            _ => batch.sequence,
        };
        let stays = |other: &str| other != id && !going.iter().any(|it| it == other);
        let emptying = self.emptying_needed(view, since, stays).await?;
        Ok([going, emptying].concat())
    }

    /// [`Catalog::check_none_rests_on`] with all records of the `view`, sealed or not.
    pub async fn check_none_rests_on(&self, view: &Arc<Catalog>, id: &str) -> Result<(), Error> {
        let Some(base) = view.batch(id).ok().filter(|it| it.source.kind == BatchKind::Replace) else {
            return Ok(());
        };
        let mut pages =
            self.versions.node.pages(view.clone(), base.sequence).only_from(|it| it.has_replacements);
        while let Some(page) = pages.next().await? {
            view.check_none_rests_on(id, page.iter().map(|(id, it)| (id, it)))?;
        }
        Ok(())
    }

    /// Those of some `imports` that the batches which `stay` cannot do without. A release that came after an import has found it in force,
    /// with all that it imports. Any other importer needs only that the graph is not left empty.
    pub async fn counted_on<'a>(
        &self,
        view: &Arc<Catalog>,
        imports: &[(&'a str, &Batch)],
        stay: impl Fn(&str) -> bool,
    ) -> Result<Vec<&'a str>, Error> {
        let is_one = |id: &str| imports.iter().any(|it| it.0 == id);
        let others = self.releases(view, |id| stay(id) && !is_one(id)).await?;
        let drafted = Vec::from_iter(outside(view).flatten());
        let can_go_back = |import: &Batch| {
            // What its own release has emptied comes back with the same withdrawal.
            let goes_too = |(id, it): &&(String, Arc<Batch>)| {
                it.source.part(id) == Part::Dropped
                    && !it.is_final()
                    && it.source.release().is_some_and(|id| import.source.release() == Some(id))
            };
            others
                .get(&import.source.graph)
                .and_then(|all| all.iter().rfind(|it| !goes_too(it)))
                .is_some_and(|it| it.1.delivered_triples() > 0)
        };
        let counts =
            |id: &str, it: &Batch| stay(id) && !view.is_batch_lost(it) && !(is_one(id) && can_go_back(it));
        let (mut kept, mut needed) = (Vec::new(), None);
        for &(id, import) in imports {
            let Some(graph) = &import.source.graph else { continue };
            let later = others.values().flatten().map(|it| &it.1).filter(|it| it.sequence > import.sequence);
            let drafted_later =
                drafted.iter().map(|it| it.1).filter(|it| it.source.saved_ms >= import.source.saved_ms);
            let mut is_kept = later.chain(drafted_later).any(|it| it.source.imports.contains(graph));
            if !is_kept
                && kept.iter().all(|(_, it): &(_, &Batch)| it.source.graph != import.source.graph)
                && !can_go_back(import)
            {
                if needed.is_none() {
                    needed = Some(self.needed_by(view, counts).await?);
                }
                is_kept = needed.as_ref().is_some_and(|it| it.contains(graph));
            }
            kept.extend(is_kept.then_some((id, import)));
        }
        while let Some(next) = imports.iter().find(|(id, it)| {
            kept.iter().all(|(other, _)| other != id)
                && kept.iter().any(|(_, other)| {
                    it.source.graph.as_ref().is_some_and(|graph| other.source.imports.contains(graph))
                })
        }) {
            kept.push(*next);
        }
        Ok(kept.into_iter().map(|it| it.0).collect())
    }

    /// The batches after `sequence` that keep an import empty, which is needed if only some batches `stay`.
    pub async fn emptying_needed(
        &self,
        view: &Arc<Catalog>,
        sequence: u64,
        stay: impl Fn(&str) -> bool,
    ) -> Result<Vec<String>, Error> {
        let mut emptying = Vec::new();
        for of_graph in self.releases(view, &stay).await?.into_values() {
            emptying.extend(of_graph.into_iter().rev().take_while(|(id, it)| {
                it.source.part(id) == Part::Dropped && it.sequence > sequence && !it.is_final()
            }));
        }
        if !emptying.is_empty() {
            // A withdrawal is the last way out for a lost batch, so it must not wait for one.
            let needed = self.needed_by(view, |id, it| stay(id) && !view.is_batch_lost(it)).await?;
            emptying.retain(|(_, it)| it.source.graph.as_ref().is_some_and(|graph| needed.contains(graph)));
        }
        Ok(emptying.into_iter().map(|(id, _)| id).collect())
    }

    async fn releases(&self, view: &Arc<Catalog>, stay: impl Fn(&str) -> bool) -> Result<Releases, Error> {
        let mut pages = self.versions.node.pages(view.clone(), 0).only_from(|it| it.has_replacements);
        let mut releases = Releases::new();
        while let Some(mut page) = pages.next().await? {
            page.retain(|(id, it)| {
                it.source.kind == BatchKind::Replace && it.withdrawn.is_none() && stay(id)
            });
            for (id, it) in page {
                if it.source.part(&id) != Part::Own
                    || !it.source.imports.is_empty()
                    || releases.contains_key(&it.source.graph)
                {
                    releases.entry(it.source.graph.clone()).or_default().push((id, it));
                }
            }
        }
        Ok(releases)
    }
}
