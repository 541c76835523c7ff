//! A draft takes back no edit that somebody has built on since the draft began. That would leave both the old value and the newest.

use std::sync::Arc;

use tessera_api::BatchKind;
use tessera_catalog::Catalog;

use crate::Problem;
use crate::publication::Publication;

impl Publication<'_> {
    pub(crate) async fn check_withdrawn_edits(&self, catalog: &Arc<Catalog>) -> Result<(), Problem> {
        let draft = catalog.draft(self.name)?;
        let withdrawn = draft.contents().withdrawn;
        for &id in &withdrawn {
            let live = self.node.with_batch(catalog.clone(), id).await?;
            let is_unseen = |id: &String, it: &tessera_catalog::Batch| {
                it.version > draft.first_base && !withdrawn.contains(&id)
            };
            if let Some(edit) = live.batches.get(id)
                && edit.source.kind == BatchKind::Patch
                && edit.withdrawn.is_none()
                && self.reads.batches.is_undone_by_any(catalog, edit, is_unseen).await?
            {
                return Err(self.refusal(&format!(
                    "it withdraws batch {}, but somebody has changed the same triples since the draft began. Look at those, and begin again",
                    self.caller.shown_id(id)
                )));
            }
        }
        Ok(())
    }
}
