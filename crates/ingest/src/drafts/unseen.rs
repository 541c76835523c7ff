//! Finds the live changes that the batches of a draft have not seen.

use std::sync::Arc;

use tessera_api::Seen;
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;

use crate::Uploads;

/// The record of a batch, with its id.
pub(super) type Record = (String, Arc<Batch>);

impl Uploads {
    /// The batches of a `draft` that it has not withdrawn, in order, and what each has seen.
    pub(super) async fn own_batches(
        &self,
        catalog: &Arc<Catalog>,
        draft: &str,
    ) -> Result<Vec<(Record, Seen)>, Error> {
        let (contents, mut own, mut oldest) = (catalog.draft(draft)?.contents(), Vec::new(), None);
        for &(id, batch) in contents.batches.iter().filter(|(id, _)| !contents.withdrawn.contains(id)) {
            let seen = match &batch.source.traces.seen {
                Some(seen) => Seen::clone(seen),
                None => {
                    if oldest.is_none() {
                        oldest = Some(self.base_by_date(catalog, draft).await?.1);
                    }
                    // The record has 1 for 0 too.
                    let through = batch.source.traces.drafted_after.map(|it| it.get()).filter(|it| *it > 1);
                    Seen { version: oldest.unwrap_or(0), through: through.unwrap_or(0), ..Seen::default() }
                }
            };
            own.push(((id.clone(), batch.clone()), seen));
        }
        Ok(own)
    }

    /// The live batches that are `wanted`, and were saved or withdrawn after a `version`, in order.
    pub(super) async fn changed_after(
        &self,
        catalog: &Arc<Catalog>,
        version: u64,
        wanted: impl Fn(&str, &Batch) -> bool,
    ) -> Result<Vec<Record>, Error> {
        let mut pages = self.node.pages(catalog.clone(), 0).only_from(|it| it.changed_in > version);
        let mut changed = Vec::new();
        while let Some(page) = pages.next().await? {
            changed.extend(page.into_iter().filter(|(id, it)| it.changed_in() > version && wanted(id, it)));
        }
        Ok(changed)
    }

    /// The last version that is known to be older than the draft, and a catalog with its record. Release 0.4 kept no better sign of what
    /// a change has seen, unless that was an update which read.
    pub async fn base_by_date(
        &self,
        catalog: &Arc<Catalog>,
        draft: &str,
    ) -> Result<(Arc<Catalog>, u64), Error> {
        let (created_ms, mut last) = (catalog.draft(draft)?.created_ms, catalog.last_outdated());
        loop {
            let view = self.node.with_version(catalog.clone(), last).await?;
            match view
                .runs
                .main()
                .versions
                .range(..=last)
                .next_back()
                .map(|(number, it)| (*number, it.published_ms))
            {
                Some((number @ 1.., date)) if date.is_none_or(|it| it > created_ms) => last = number - 1,
                found => return Ok((view, found.map_or(0, |it| it.0))),
            }
        }
    }
}
