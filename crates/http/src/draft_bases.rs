//! A draft is read only on the heads that its releases were compared with. On any other, their differences give a graph that nobody has sent.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::request::Parts;
use tessera_catalog::Catalog;
use tessera_ingest::Uploads;
use tessera_ingest::drafts::HeadConflict;
use tessera_read::start_draft_run;

use crate::write::publish_waiting;
use crate::{Caller, InDraft, Problem};

/// Moves the base of a `draft` if that is older than such a head. Gives a release whose head has been replaced instead.
pub(crate) async fn catch_up(head: &Parts, draft: &InDraft) -> Result<Option<HeadConflict>, Problem> {
    let (Some(name), Some(uploads)) = (draft.name(), head.extensions.get::<Arc<Uploads>>()) else {
        return Ok(None);
    };
    let (node, catalog) = (&uploads.node, uploads.node.catalog().await?);
    if catalog.draft(name).is_err() {
        return Ok(None);
    }
    let off_base = uploads.difference_off_base(&catalog, name).await?;
    if off_base.is_none() || uploads.misplaced_difference(&catalog, name).await?.is_some() {
        return Ok(off_base);
    }
    publish_waiting(node).await?;
    start_draft_run(node, name, true, Some(0)).await?;
    Ok(uploads.difference_off_base(&node.consensus.local(), name).await?)
}

/// The same for a read, which is refused in that case.
pub(crate) async fn make_readable(head: &Parts, draft: &InDraft) -> Result<(), Problem> {
    Box::pin(catch_up(head, draft)).await?.map_or(Ok(()), |it| Err(unreadable(Caller::of(head), it)))
}

/// A purge or another request may have moved the base of a draft since its `run` was asked for.
pub(crate) async fn check_run(
    uploads: &Uploads,
    caller: &Caller,
    catalog: &Arc<Catalog>,
    run: u64,
) -> Result<(), Problem> {
    let Some((name, draft)) = catalog
        .draft_of_run(run)
        .filter(|(_, it)| catalog.report(run).is_some_and(|report| report.version == it.base))
    else {
        return Ok(());
    };
    let off_base = Box::pin(uploads.difference_off_base(catalog, draft.whole().unwrap_or(name))).await?;
    off_base.map_or(Ok(()), |it| Err(unreadable(caller, it)))
}

fn unreadable(caller: &Caller, HeadConflict { graph, batch, .. }: HeadConflict) -> Problem {
    Problem::conflict(format!(
        "the draft cannot be read: the live release of <{graph}> has changed, and its batch {} has not seen that. \
         Withdraw that batch from the draft, and send it again if it is still meant",
        caller.shown_id(&batch)
    ))
}

/// Does so for all routes but `/sparql`, whose draft may show only in its body.
pub(crate) async fn prepare(request: Request) -> Result<Request, Problem> {
    let (head, body) = request.into_parts();
    let draft = InDraft::of(&head);
    match head.uri.path().split('/').nth(1).filter(|_| draft.0.is_some()) {
        Some("validation" | "versions" | "explain" | "graphs") => make_readable(&head, &draft).await?,
        Some("store" | "corrections") if head.method.is_safe() => make_readable(&head, &draft).await?,
        Some("runs") if head.method == axum::http::Method::POST => make_readable(&head, &draft).await?,
        _ => {}
    }
    Ok(Request::from_parts(head, body))
}
