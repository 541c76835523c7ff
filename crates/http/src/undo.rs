//! `unless-undone`: a withdrawal takes effect only if no later batch has changed the same triples by then.
//!
//! To withdraw a correction that has itself been corrected would leave both the oldest value and the newest.

use std::sync::Arc;

use tessera_api::BatchKind;
use tessera_catalog::{Catalog, InputCommand, Outcome, Refusal};
use tessera_node::{Error, Node};
use tessera_read::Reads;

use crate::Caller;
use crate::publication::Publication;

/// Each try reads only the batches that have come since the one before.
const TRIES_MAX: usize = 500;

/// Refuses the withdrawal of `id` if a batch after the sequence `since` has undone some of it, or may have.
async fn check(
    (node, reads, caller): (&Node, &Reads, &Caller),
    catalog: &Arc<Catalog>,
    id: &str,
    since: u64,
) -> Result<(), Error> {
    let view = node.with_batch(catalog.clone(), id).await?;
    // An addition has nothing to bring back. Of any other batch, a caller who may withdraw it reads all graphs.
    if let Some(batch) = view.inputs.batches().get(id)
        && batch.source.kind != BatchKind::Add
        && batch.withdrawn.is_none()
        && reads.batches.edit_since(catalog, batch, since.max(batch.sequence), false).await?.is_some()
    {
        return Err(Error::Unmet(format!(
            "batch {} was not withdrawn, as a later batch may have changed the same triples",
            caller.shown_id(id)
        )));
    }
    Ok(())
}

/// Withdraws a live batch, and those that go `along` with it.
pub(crate) async fn withdraw_unless_undone(
    asker @ (node, ..): (&Node, &Reads, &Caller),
    (batch, along): (String, Vec<String>),
    if_match: Option<u64>,
) -> Result<Outcome, Error> {
    let mut since = 0;
    for _ in 0..TRIES_MAX {
        let catalog = node.catalog().await?;
        check(asker, &catalog, &batch, since).await?;
        since = catalog.inputs.last_sequence();
        let (batch, along) = (batch.clone(), along.clone());
        let command = InputCommand::Withdraw { batch, along, if_match, if_after: Some(since) }.into();
        match node.propose_for_batches(command).await {
            Err(Error::Refused(Refusal::Changed(_))) if if_match.is_none() => {}
            outcome => return outcome,
        }
    }
    Err(Error::unavailable("other batches keep coming between the condition and the withdrawal"))
}

impl Publication<'_> {
    /// `checked` is how many changes the draft had at the last try, and the last live sequence then.
    pub(crate) async fn check_not_undone(
        &self,
        catalog: &Arc<Catalog>,
        checked: &mut (usize, u64),
    ) -> Result<(), Error> {
        let draft = catalog.draft(self.name)?;
        let since = if checked.0 == draft.changes.len() { checked.1 } else { 0 };
        for id in draft.contents().withdrawn {
            check((self.node, self.reads, self.caller), catalog, id, since).await?;
        }
        *checked = (draft.changes.len(), catalog.inputs.last_sequence());
        Ok(())
    }
}
