//! The batches that a withdrawal takes along, so that it takes back all that its own batch did.
//!
//! Those are its twins, the imports that came with it unless another release counts on them, and the batches that have emptied an import
//! which is needed again.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_api::{BatchKind, Part};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;

use super::origins::Batches;

/// The replacements of the graphs that have or are imports, in order, less those that are withdrawn.
type Releases = BTreeMap<Option<String>, Vec<(String, Arc<Batch>)>>;

impl Batches {
    /// The ids of those that go with the batch `id`, which is in the `view`.
    pub async fn going_with(&self, view: &Arc<Catalog>, id: &str) -> Result<Vec<String>, Error> {
        let batch = view.batch(id)?;
        let (mut pages, mut going) = (self.versions.node.pages(view.clone(), batch.sequence), Vec::new());
        while let Some(mut page) = pages.next().await? {
            page.retain(|(other, it)| {
                it.withdrawn.is_none() && it.purged.is_none() && it.is_twin_of(other, (id, batch))
            });
            going.extend(page.into_iter().map(|(twin, _)| twin));
        }
        if batch.source.kind == BatchKind::Add || batch.withdrawn.is_some() {
            return Ok(going);
        }
        let releases =
            self.releases(view, |other| other != id && !going.iter().any(|it| it == other)).await?;
        let own = releases.values().flatten().filter(|(other, it)| {
            it.source.part(other) == Part::Import && it.source.release() == Some(id) && it.purged.is_none()
        });
        going.extend(own.filter(|(_, it)| !is_counted_on(view, &releases, it)).map(|it| it.0.clone()));
        let stays = |other: &str| other != id && !going.iter().any(|it| it == other);
        let emptying = self.emptying_needed(view, batch.sequence, stays).await?;
        Ok([going, emptying].concat())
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
                it.source.part(id) == Part::Dropped && it.sequence > sequence && it.purged.is_none()
            }));
        }
        if !emptying.is_empty() {
            // A withdrawal is the last way out for a lost batch, so it must not wait for one.
            let needed = self.needed_by(view.clone(), |id, it| stay(id) && !view.is_batch_lost(it)).await?;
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

/// A release that came after an `import` has found it in force. Any other needs only that its graph is not left empty.
fn is_counted_on(view: &Catalog, releases: &Releases, import: &Batch) -> bool {
    let Some(graph) = &import.source.graph else { return false };
    let imports_it = |id: &str, it: &Batch| {
        let is_of_its_release = [Some(id), it.source.release()].contains(&import.source.release());
        it.source.imports.contains(graph) && !is_of_its_release
    };
    let before = releases
        .get(&import.source.graph)
        .into_iter()
        .flatten()
        .rfind(|(_, it)| it.sequence < import.sequence);
    let in_force = releases.values().filter_map(|it| it.last()).map(|(id, it)| (id, it));
    releases.values().flatten().any(|(id, it)| it.sequence > import.sequence && imports_it(id, it))
        || (before.is_none_or(|(_, it)| it.triples() == 0)
            && in_force.chain(view.draft_batches()).any(|(id, it)| imports_it(id, it)))
}
