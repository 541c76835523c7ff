//! Takes out of a draft the batches that have gone live in another way, so that it shows what it is to publish.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_catalog::{Batch, Catalog, Command, Draft, ToDraft};
use tessera_node::{Error, Node, now_ms};
use tessera_read::start_draft_run;

/// Moves a draft onto the latest version, and gives its run.
pub(crate) async fn run_on_latest(node: &Node, name: &str) -> Result<u64, Error> {
    let (run, catalog) = (start_draft_run(node, name, true, None).await?, node.consensus.local());
    let (Ok(draft), mut going) = (catalog.draft(name), BTreeSet::new()) else { return Ok(run) };
    let contents = draft.contents();
    for &(id, batch) in &contents.batches {
        // Until the base has the live batch, the twin stands in for it.
        let is_waiting = |first| catalog.batches.get(first).is_some_and(|it| it.version > draft.base);
        if !contents.withdrawn.contains(id)
            && !Batch::first_id(id).is_none_or(is_waiting)
            && is_idle_twin(node, name, &catalog, id, batch).await?
        {
            going.insert(id.clone());
        }
    }
    if withdraw_all(node, (name, draft), going).await? {
        start_draft_run(node, name, true, None).await
    } else {
        Ok(run)
    }
}

/// Whether the draft's batch `id` has gone live in another way, and so is not to take effect again.
pub(crate) async fn is_idle_twin(
    node: &Node,
    name: &str,
    catalog: &Arc<Catalog>,
    id: &str,
    batch: &Batch,
) -> Result<bool, Error> {
    let Some(first_id) = Batch::first_id(id) else { return Ok(false) };
    let (draft, catalog) = (catalog.draft(name)?, node.with_batch(catalog.clone(), first_id).await?);
    let first = catalog.batches.get(first_id).filter(|first| batch.is_twin_of(id, (first_id, first)));
    let Some(first) = first else { return Ok(false) };
    match first.withdrawn {
        None => Ok(!draft.may_undo_before(id)),
        // To take a batch out of one draft says nothing about another.
        Some(version) if version == first.version => {
            let catalog = node.with_version(catalog.clone(), version).await?;
            Ok(catalog.version(version).is_none_or(|it| it.draft.is_none()))
        }
        Some(_) => Ok(true),
    }
}

/// Withdraws in a draft the batches that are `going`, and says whether there were any.
pub(crate) async fn withdraw_all(
    node: &Node,
    (name, draft): (&str, &Draft),
    mut going: BTreeSet<String>,
) -> Result<bool, Error> {
    let Some(batch) = going.pop_first() else { return Ok(false) };
    let to = ToDraft {
        name: name.to_owned(),
        sender: draft.owner.clone(),
        at_ms: now_ms(),
        if_closure: None,
        request: None,
    };
    let command = Command::WithdrawInDraft {
        draft: to,
        batch,
        along: going.into_iter().collect(),
        if_id: Some(draft.id),
    };
    node.propose_for_batches(command).await?;
    Ok(true)
}
