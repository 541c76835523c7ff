//! A publication overwrites no change that its draft has not seen. Whoever names the latest version has seen them all.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_catalog::{Batch, Catalog, Draft, DraftCommand, ToDraft};
use tessera_ingest::drafts::{EditConflict, HeadConflict};
use tessera_node::{Error, now_ms};

use crate::Problem;
use crate::publication::Publication;

impl Publication<'_> {
    /// Refuses a draft that changes a head which it has not seen. If one of its releases has gone live meanwhile, this withdraws that
    /// from the draft, and says so.
    pub(crate) async fn settle_heads(&self, catalog: &Arc<Catalog>) -> Result<bool, Problem> {
        let conflict = match self.uploads.misplaced_difference(catalog, self.name).await? {
            Some((HeadConflict { batch, .. }, true)) => {
                return Ok(self.withdraw_all(catalog.draft(self.name)?, [batch].into()).await?);
            }
            // On another head it would give rows that nobody has sent, so nothing overrides this.
            Some((conflict, false)) => Some(conflict),
            None => {
                self.uploads.head_conflict(catalog, self.name, self.force || self.if_match.is_some()).await?
            }
        };
        conflict.map_or(Ok(false), |it| Err(self.refusal_for(it)))
    }

    /// The same refusal, for before the draft's base moves. On the newer head the draft could no longer be read.
    pub(crate) async fn check_differences(&self, catalog: &Arc<Catalog>) -> Result<(), Problem> {
        match self.uploads.misplaced_difference(catalog, self.name).await? {
            // Whether an import is still to be saved depends on the new base.
            Some((conflict, false)) if !self.has_imports(catalog)? => Err(self.refusal_for(conflict)),
            _ => Ok(()),
        }
    }

    fn has_imports(&self, catalog: &Catalog) -> Result<bool, Problem> {
        Ok(catalog
            .draft(self.name)?
            .contents()
            .batches
            .iter()
            .any(|(id, it)| it.source.part(id) != tessera_api::Part::Own))
    }

    fn refusal_for(&self, HeadConflict { graph, batch, is_withdrawal }: HeadConflict) -> Problem {
        let batch = self.caller.shown_id(&batch);
        self.refusal(&match is_withdrawal {
            true => format!("it withdraws the release {batch}, and has not seen a later one of <{graph}>. Discard the draft"),
            false => format!(
                "the live release of <{graph}> has changed, and its batch {batch} has not seen that. \
                 Withdraw that batch from the draft, and send it again if it is still meant"
            ),
        })
    }

    /// Refuses a draft that would overwrite a live edit. `checked` is how many changes it had at the last try, and the latest version then.
    pub(crate) async fn check_edits(
        &self,
        catalog: &Arc<Catalog>,
        checked: &mut (usize, u64),
    ) -> Result<(), Problem> {
        let (draft, latest) = (catalog.draft(self.name)?, catalog.latest().version);
        if self.if_match.is_some() {
            return Ok(());
        }
        let since = if checked.0 == draft.changes.len() { checked.1 } else { 0 };
        let describe = |EditConflict { batch, row }| {
            let batch = self.caller.shown_id(&batch);
            match row.filter(|(graph, _)| self.caller.readable.has(Some(graph))) {
                Some((graph, triple)) => format!(
                    "its batch {batch} has not seen a live edit of {triple} in <{graph}>, and would undo that. \
                     Withdraw that batch from the draft, and send it again if it is still meant"
                ),
                None => format!(
                    "its batch {batch} has not seen some live changes, and may undo them. Discard the draft"
                ),
            }
        };
        let conflict = self.uploads.edit_conflict(catalog, self.name, since).await?.map(describe);
        *checked = (draft.changes.len(), latest);
        conflict.or_else(|| self.cut_by_withdrawn(draft)).map_or(Ok(()), |why| {
            Err(self.refusal(&format!(
                "{why}. Or look at `tessera diff --draft`, and publish with --if-match {latest}"
            )))
        })
    }

    /// Release 0.5 withdrew a renamed batch from its draft even after a purge had carried out its removals there.
    fn cut_by_withdrawn(&self, draft: &Draft) -> Option<String> {
        let contents = draft.contents();
        let is_withdrawn = |id| contents.withdrawn.contains(id);
        let first_cut =
            contents.batches.iter().position(|(id, it)| it.has_lost_triples() && !is_withdrawn(id))?;
        let mut later = contents.batches[first_cut..]
            .iter()
            .filter(|(id, it)| is_withdrawn(id) && it.has_removed_for_good());
        let first = later.find_map(|(id, _)| Batch::first_id(id))?;
        Some(format!(
            "its batch {} has been withdrawn, but a purge may have erased what that took from an earlier one",
            self.caller.shown_id(first)
        ))
    }

    /// Withdraws in the `draft` the batches that are `going`, and says whether there were any.
    pub(crate) async fn withdraw_all(
        &self,
        draft: &Draft,
        mut going: BTreeSet<String>,
    ) -> Result<bool, Error> {
        let Some(batch) = going.pop_first() else { return Ok(false) };
        let (name, sender) = (self.name.to_owned(), draft.owner.clone());
        let to = ToDraft { name, sender, at_ms: now_ms(), ..ToDraft::default() };
        let (along, if_id) = (going.into_iter().collect(), Some(draft.id));
        self.node
            .propose_for_batches(DraftCommand::WithdrawInDraft { draft: to, batch, along, if_id }.into())
            .await?;
        Ok(true)
    }
}
