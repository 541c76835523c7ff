//! The closures on which a publication tries the updates of its draft.
//!
//! An update reads the closure of the changes before it. Only so many of those are kept from one try to the next, and any other takes a
//! whole run of the draft. So in a draft with more updates, each is tried on the closure of an earlier one if the changes between
//! them cannot reach what it reads.

use std::sync::Arc;

use tessera_catalog::{Catalog, Draft, DraftChange, DraftCommand, DraftPart, DraftUpdate, Refusal};
use tessera_node::Error;
use tessera_query::sparql::Outline;
use tessera_read::{EarlierClosure, VersionReader};

use crate::draft_checks::{KeptUpdate, ONLY_EMPTIES};
use crate::publication::Publication;

const KEPT_CLOSURES_MAX: usize = 64;

/// Whether its updates that read are too many for each to keep a closure.
pub(crate) fn has_many_updates(draft: &Draft) -> bool {
    let reading = draft.changes.values().filter(|change| match &***change {
        DraftChange::Batch { update: Some(DraftUpdate { request: Some(kept), .. }), .. } => {
            kept != ONLY_EMPTIES
        }
        _ => false,
    });
    reading.count() > KEPT_CLOSURES_MAX
}

impl Publication<'_> {
    /// Whether one more closure can be kept for the next try.
    pub fn can_keep_more(&self, catalog: &Catalog) -> bool {
        let parts =
            catalog.drafts.open().values().filter(|it| it.whole().is_some_and(|whole| whole == self.name));
        catalog.draft(self.name).is_ok_and(Draft::can_catch_up)
            && parts.filter(|it| it.dataset().is_none()).count() < KEPT_CLOSURES_MAX
    }

    pub async fn closure_of(&self, part: DraftPart) -> Result<Arc<VersionReader>, Error> {
        let name = part.name_in(self.name);
        let opened = async {
            self.node
                .propose(DraftCommand::OpenDraftPart { draft: self.name.to_owned(), part }.into())
                .await?;
            self.reads.queries.closure_after(&name, None).await
        };
        opened.await.map_err(|error| match error {
            Error::Refused(Refusal::UnknownDraft(_) | Refusal::UnknownDataset(_) | Refusal::Outdated) => {
                Error::unavailable("the draft's base or a dataset has changed during its checks")
            }
            other => other,
        })
    }

    /// The closure that the change at this `position` reads.
    pub async fn closure_before(&self, position: usize) -> Result<Arc<VersionReader>, Error> {
        let (catalog, part) = (self.node.consensus.local(), DraftPart::First(position));
        match catalog.drafts.open().contains_key(&part.name_in(self.name))
            || position > 0 && self.can_keep_more(&catalog)
        {
            true => self.closure_of(part).await,
            false => self.reads.queries.closure_after(self.name, Some(position)).await,
        }
    }

    /// A closure in which the `update` at this `position` reads the same as in that one. It is the `earlier` one, or takes its place.
    pub async fn input_of(
        &self,
        draft: &Draft,
        position: usize,
        update: &KeptUpdate,
        earlier: &mut Option<EarlierClosure>,
    ) -> Result<(Arc<VersionReader>, Outline), Error> {
        // To name the graphs of a deletion, it reads more than its `WHERE`.
        if let Some(earlier) = earlier.as_mut().filter(|_| !update.circumstances.names_graphs)
            && let Ok(reader) =
                self.reads.versions.open_in(&self.node.consensus.local(), Some(earlier.number))
        {
            let (reader, outline) = self.with_outline(Arc::new(reader), update).await?;
            if let Some(read) = &outline.reads
                && self.reads.queries.reads_the_same(earlier, (draft, position), read).await
            {
                return Ok((reader, outline));
            }
        }
        let reader = self.closure_before(position).await?;
        *earlier = (position > 0).then(|| EarlierClosure::new(reader.version, position));
        self.with_outline(reader, update).await
    }

    pub async fn with_outline(
        &self,
        reader: Arc<VersionReader>,
        update: &KeptUpdate,
    ) -> Result<(Arc<VersionReader>, Outline), Error> {
        let outline = self
            .reads
            .queries
            .outline(reader.clone(), update.request.clone(), &self.caller.principal())
            .await?;
        Ok((reader, outline))
    }
}
