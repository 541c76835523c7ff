//! Which later batches have undone one. With `unless-undone`, a withdrawal takes effect only if no later batch has changed the same triples by then.
//!
//! To withdraw a correction that has itself been corrected would leave both the oldest value and the newest.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::Deserialize;
use tessera_api::BatchKind;
use tessera_catalog::{Batch, Catalog, InputCommand, Outcome, Refusal};
use tessera_node::{Error, Node};
use tessera_read::Reads;

use crate::batch_ids::StoredId;
use crate::confinement::unknown_batch;
use crate::output::body;
use crate::publication::Publication;
use crate::sequences::Sequences;
use crate::{Caller, InDraft, Problem};

/// Each try reads only the batches that have come since the one before.
const TRIES_MAX: usize = 500;

#[derive(Deserialize)]
pub(crate) struct UndoneOptions {
    limit: Option<usize>,
}

pub(crate) async fn undone_by(
    State(node): State<Arc<Node>>,
    draft: InDraft,
    Extension(reads): Extension<Arc<Reads>>,
    StoredId(id): StoredId,
    Query(UndoneOptions { limit }): Query<UndoneOptions>,
    Extension(caller): Extension<Arc<Caller>>,
    http: axum::http::Version,
) -> Result<impl IntoResponse, Problem> {
    let catalog = node.catalog().await?.with_draft(draft.name());
    let batch = caller.batch(&*node.with_batch(catalog.clone(), &id).await?, None, &id)?.clone();
    let is_purged = batch.has_lost_triples() && caller.datasets.is_some();
    if is_purged || (caller.writes_unseen() && !caller.reads_all_of(&node, &batch).await?) {
        // To list the later batches would count the hidden ones, or tell what they did to a hidden graph.
        return Ok(Json(Vec::from_iter((limit != Some(0)).then(unknown_batch))).into_response());
    }
    let (sequences, viewer) = (Sequences::of(&caller, &node, catalog.clone(), 0).await?, caller.clone());
    let is_known = move |other: &Batch| viewer.knows(&other.source);
    let list = reads
        .batches
        .undoing(catalog, &id, limit, is_known, move |it| caller.view_of(it, &sequences))
        .await?;
    Ok(([(CONTENT_TYPE, "application/json")], body(list, http)?).into_response())
}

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
        && reads.batches.edit_since(catalog, batch, since.max(batch.sequence)).await?.is_some()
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
