//! Refuses a draft that would bring back what the live data has had, and has since undone.
//!
//! Two drafts may each have a file, under ids of their own. Once one is published, the other's copy must not undo the edits since.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::first_derived_id;
use tessera_catalog::{Batch, Catalog, Draft, DraftCommand, ToDraft};
use tessera_ingest::drafts::HeadConflict;
use tessera_node::{Error, now_ms};

use crate::Problem;
use crate::publication::Publication;

/// The last live sequence that the sender of a draft's batch can have seen. One that was renamed has not seen its namesake.
fn seen_through(id: &str, batch: &Batch) -> u64 {
    match Batch::first_id(id) {
        Some(_) => 0,
        // The record has 1 for 0 too.
        None => {
            batch.source.traces.drafted_after.map_or(u64::MAX, |it| if it.get() == 1 { 0 } else { it.get() })
        }
    }
}

/// Whether the draft that it came from had withdrawn it.
fn was_left_out(batch: &Batch) -> bool {
    batch.source.traces.drafted_after.is_some() && batch.withdrawn == Some(batch.version)
}

/// What two batches of one file have in common. A release gets other blank nodes with each id, and so another hash.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Likeness<'a> {
    Content(&'a Option<String>, [u8; 32]),
    File(&'a str),
}

fn likenesses<'a>(id: &'a str, batch: &'a Batch) -> impl Iterator<Item = Likeness<'a>> {
    let content = Likeness::Content(&batch.source.graph, batch.content_hash);
    first_derived_id(id).map(Likeness::File).into_iter().chain([content])
}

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
            None if self.force || self.if_match.is_some() => None,
            None => self.uploads.head_conflict(catalog, self.name).await?,
        };
        let Some(HeadConflict { graph, batch, is_withdrawal }) = conflict else { return Ok(false) };
        let batch = self.caller.shown_id(&batch);
        Err(self.refusal(&match is_withdrawal {
            true => format!("it withdraws the release {batch}, and has not seen a later one of <{graph}>. Discard the draft"),
            false => format!(
                "the live release of <{graph}> has changed, and its batch {batch} has not seen that. \
                 Withdraw that batch from the draft, and send it again if it is still meant"
            ),
        }))
    }

    /// Whoever names the version has seen what the draft does to it.
    pub(crate) async fn check_conflicts(&self, catalog: &Arc<Catalog>) -> Result<(), Problem> {
        let draft = catalog.draft(self.name)?;
        let conflict = match self.if_match {
            Some(_) => None,
            None => self.undone_copy(catalog, draft).await?.or_else(|| self.cut_by_withdrawn(draft)),
        };
        conflict.map_or(Ok(()), |why| {
            Err(self.refusal(&format!(
                "{why}. Discard the draft and repeat the job, or look at `tessera diff --draft` and publish with --if-match {}",
                catalog.latest().version
            )))
        })
    }

    /// Describes a batch of the `draft` whose like has gone live since it was sent, and has been withdrawn or edited there.
    async fn undone_copy(&self, catalog: &Arc<Catalog>, draft: &Draft) -> Result<Option<String>, Error> {
        let (contents, mut own) = (draft.contents(), Vec::new());
        for &(id, batch) in contents.batches.iter().filter(|(id, _)| !contents.withdrawn.contains(id)) {
            own.extend(likenesses(id, batch).map(|it| (it, seen_through(id, batch), id, batch)));
        }
        own.sort_by(|one, other| one.0.cmp(&other.0));
        let Some(since) = own.iter().map(|it| it.1).min().filter(|it| *it < u64::MAX) else {
            return Ok(None);
        };
        let (mut pages, mut copies) = (self.node.pages(catalog.clone(), since), Vec::new());
        while let Some(page) = pages.next().await? {
            for (live_id, live) in page.iter().filter(|it| !was_left_out(&it.1)) {
                let alike = likenesses(live_id, live).flat_map(|likeness| {
                    own[own.partition_point(|it| it.0 < likeness)..]
                        .iter()
                        .take_while(move |it| it.0 == likeness)
                });
                let unseen = alike.filter(|it| it.1 < live.sequence).map(|it| it.2);
                copies.extend(unseen.map(|id| (id, live.clone())));
            }
        }
        // The last copy that is in force has overruled all before it.
        copies.sort_by_key(|(id, live)| (*id, live.withdrawn.is_some(), u64::MAX - live.sequence));
        copies.dedup_by_key(|it| it.0);
        for (id, live) in copies {
            let batch = draft.batch(id).expect("it is the draft's own");
            let edit = self.reads.batches.edit_since(catalog, batch, live.sequence, live.has_lost_triples());
            if live.withdrawn.is_some() || edit.await?.is_some() {
                return Ok(Some(format!(
                    "the content of its batch {} has gone live since, and has been withdrawn or changed there. Publishing would undo that",
                    self.caller.shown_id(id)
                )));
            }
        }
        Ok(None)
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
