//! Listing and withdrawing batches, and starting a purge.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::{Query, State};
use axum::handler::Handler;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use futures::FutureExt;
use serde::Deserialize;
use tessera_api::{Batch, BatchKind, Helper, LateFile, Prefixes, PurgeStarted, TagsInPurge, Withdrawal};
use tessera_catalog::{DraftCommand, InputCommand, Outcome};
use tessera_ingest::{Uploads, prefixes};
use tessera_node::Node;
use tessera_read::Reads;

use crate::batch_ids::StoredId;
use crate::guards::under_same_guards;
use crate::if_match::if_match;
use crate::output::body;
use crate::sequences::Sequences;
use crate::undo::withdraw_unless_undone;
use crate::{Caller, InDraft, Problem, Reading, Role};

const LISTED_BY_DEFAULT: usize = 200;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/batches", get(list))
        .route(
            "/batches/{id}",
            put(crate::save::save).get(look_up).delete(withdraw.layer(from_fn(under_same_guards))),
        )
        .route("/batches/{id}/withdrawal", get(look_up_withdrawal))
        .route("/batches/{id}/content", get(content))
        .route("/batches/{id}/undone-by", get(crate::undo::undone_by))
        .route("/sources", get(crate::sources::list))
        .route("/parts", get(crate::sources::waiting))
        .route("/holdings", get(crate::releases::holdings))
        .route("/uploads", get(load))
        .route("/uploads/helper", get(find_helper))
        .route("/prefixes", get(list_prefixes))
        .route("/admin/purge", post(start_purge))
}

async fn load(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(caller): Extension<Arc<Caller>>,
) -> Result<impl IntoResponse, Problem> {
    caller.confirm(&uploads.node).await?;
    Ok(Json(uploads.load()))
}

async fn find_helper(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Query(late): Query<LateFile>,
) -> Result<Json<Helper>, Problem> {
    let helper = uploads.find_helper(&late).await.map(|it| it.0);
    // All senders ask all the time, and most learn nothing.
    if helper.is_some() {
        caller.confirm(&uploads.node).await?;
    }
    Ok(Json(Helper { helper }))
}

#[derive(Deserialize)]
struct ListOptions {
    limit: Option<usize>,
    kind: Option<BatchKind>,
    /// How the ids begin.
    #[serde(default)]
    prefix: String,
    /// IRIs, with spaces between them.
    #[serde(rename = "adds-to")]
    adds_to: Option<String>,
    /// A sequence.
    #[serde(default)]
    since: u64,
}

/// The batches that were saved or withdrawn most recently.
async fn list(
    State(node): State<Arc<Node>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Query(ListOptions { limit, kind, prefix, adds_to, since }): Query<ListOptions>,
    draft: InDraft,
    http: axum::http::Version,
) -> Result<impl IntoResponse, Problem> {
    let (catalog, mut adding) = (node.catalog().await?.with_draft(draft.name()), None);
    let sequences = Sequences::of(&caller, &node, catalog.clone(), 0).await?;
    let since = sequences.real(since);
    if let Some(graphs) = adds_to {
        let graphs = Vec::from_iter(graphs.split(' '));
        adding = Some(BTreeSet::from_iter(reads.batches.adding_to(&catalog, &graphs, since).await?));
    }
    let viewer = caller.clone();
    let wanted = move |id: &str, batch: &tessera_catalog::Batch| {
        viewer.knows(&batch.source)
            && kind.is_none_or(|kind| kind == batch.source.kind)
            && viewer.shown_id(id).starts_with(&prefix)
            && adding.as_ref().is_none_or(|adding| adding.contains(id))
    };
    let ranking = tessera_read::Ranking {
        of_batch: |batch| Reverse((batch.changed_in(), batch.sequence)),
        of_volume: |volume| Reverse((volume.changed_in, volume.through.sequence)),
    };
    let view = move |listed| caller.view_of(listed, &sequences);
    let list = reads
        .batches
        .list((catalog, since), wanted, ranking, limit.unwrap_or(LISTED_BY_DEFAULT), view)
        .await?;
    Ok(([(CONTENT_TYPE, "application/json")], body(list, http)?))
}

#[derive(Deserialize)]
struct LookUpOptions {
    #[serde(default)]
    confirmed: bool,
}

async fn look_up(
    Extension(uploads): Extension<Arc<Uploads>>,
    StoredId(id): StoredId,
    Query(LookUpOptions { confirmed }): Query<LookUpOptions>,
    (Extension(caller), draft): (Extension<Arc<Caller>>, InDraft),
) -> Result<Json<Batch>, Problem> {
    let catalog = uploads.node.catalog_with_batch(&id).await?;
    if draft.0.is_some() && catalog.batch_seen_from(draft.name(), &id).is_none() {
        catalog.check_not_in_other_draft(draft.name(), &id)?;
    }
    let batch = match caller.batch(&catalog, draft.name(), &id)? {
        _ if confirmed => uploads.acknowledge_again(&catalog, draft.name(), &id).await?,
        batch if catalog.is_batch_lost(batch) => return Err(uploads.unreadable(&id, "").into()),
        batch => batch.acknowledgement(&id),
    };
    Ok(Json(caller.acknowledgement(&uploads.node, batch).await?))
}

async fn look_up_withdrawal(
    State(node): State<Arc<Node>>,
    StoredId(id): StoredId,
    (Extension(caller), draft): (Extension<Arc<Caller>>, InDraft),
) -> Result<Json<Withdrawal>, Problem> {
    let catalog = node.catalog_with_batch(&id).await?.with_draft(draft.name());
    let version = caller.batch(&catalog, None, &id)?.withdrawn;
    Ok(Json(Withdrawal { version: version.ok_or_else(|| Problem::not_found("no such batch is withdrawn"))? }))
}

async fn content(
    State(node): State<Arc<Node>>,
    draft: InDraft,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    StoredId(id): StoredId,
    http: axum::http::Version,
) -> Result<impl IntoResponse, Problem> {
    // It shows what has been withdrawn or deleted, which only a writer could otherwise bring back.
    caller.role.require(Role::Write)?;
    let catalog = node.catalog_with_batch(&id).await?.with_draft(draft.name());
    let batch = caller.batch(&catalog, None, &id)?;
    if !caller.reads_all_of(&node, batch).await? || !caller.writable.has_all_of(&node, batch).await? {
        caller.require_unconfined("the content of a batch for other graphs")?;
    }
    Ok(([(CONTENT_TYPE, "application/rdf-patch")], body(reads.batches.content(&catalog, &id).await?, http)?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WithdrawOptions {
    #[serde(default, rename = "unless-undone")]
    unless_undone: bool,
}

async fn withdraw(
    StoredId(batch): StoredId,
    Query(WithdrawOptions { unless_undone }): Query<WithdrawOptions>,
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    draft: InDraft,
    headers: HeaderMap,
) -> Result<(StatusCode, Json<Withdrawal>), Problem> {
    let node = &uploads.node;
    if unless_undone && draft.0.is_some() {
        return Err(Problem::bad_request("give `unless-undone` to the publication of the draft"));
    }
    caller.check_withdrawal(node, draft.name(), &batch).await?;
    let catalog = node.catalog_with_batch(&batch).await?;
    let view = catalog.clone().with_draft(draft.name());
    if let Ok(purged) = view.batch(&batch)
        && purged.is_retirable(&batch)
        && purged.withdrawn.is_none()
        && !view.is_batch_lost(purged)
    {
        // That would promise the deleted rows back. Only `/corrections` ends such a batch.
        return Err(tessera_node::Error::from(tessera_catalog::Refusal::Purged(
            caller.shown_id(&batch).to_owned(),
        ))
        .into());
    }
    let mut along = Vec::new();
    if view.inputs.batches().contains_key(&batch) {
        uploads.check_is_head(&catalog, draft.name(), &batch).boxed().await?;
        along = reads.batches.going_with(&view, &batch).boxed().await?;
    }
    drop((view, catalog));
    for id in &along {
        caller.check_withdrawal(node, draft.name(), id).await?;
    }
    for id in [&batch].into_iter().chain(&along) {
        check_withdrawal(&uploads, &draft, id).await?;
    }
    if let Some(draft) = draft.0 {
        return withdraw_in_draft(node, draft, batch, along).await;
    }
    let if_match = if_match(&headers)?;
    let outcome = match unless_undone {
        true => withdraw_unless_undone((node, &reads, &caller), (batch, along), if_match).boxed().await?,
        false => {
            node.propose_for_batches(InputCommand::Withdraw { batch, along, if_match, if_after: None }.into())
                .await?
        }
    };
    match outcome {
        Outcome::Version(version) => Ok((StatusCode::ACCEPTED, Json(Withdrawal { version }))),
        other => Err(Problem::internal(format!("a withdrawal yielded {other:?}"))),
    }
}

/// Refuses a withdrawal that would change a protected graph, or bring back what is erased.
pub(crate) async fn check_withdrawal(
    uploads: &Arc<Uploads>,
    draft: &InDraft,
    id: &str,
) -> Result<(), Problem> {
    if draft.0.is_none() {
        tessera_ingest::protection::check_withdrawal(&uploads.node, id).await?;
    }
    uploads.check_stays_blocked(draft.name(), id).await?;
    Ok(uploads.check_stays_erased(draft.name(), id).await?)
}

pub(crate) async fn withdraw_in_draft(
    node: &Node,
    draft: tessera_catalog::ToDraft,
    batch: String,
    along: Vec<String>,
) -> Result<(StatusCode, Json<Withdrawal>), Problem> {
    node.propose_for_batches(DraftCommand::WithdrawInDraft { draft, batch, along, if_id: None }.into())
        .await?;
    Ok((StatusCode::ACCEPTED, Json(Withdrawal { version: 0 })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PurgeOptions {
    #[serde(default, rename = "drop-tags")]
    drop_tags: bool,
    #[serde(default, rename = "keep-tags")]
    keep_tags: bool,
}

async fn start_purge(
    State(node): State<Arc<Node>>,
    Query(PurgeOptions { drop_tags, keep_tags }): Query<PurgeOptions>,
    headers: HeaderMap,
) -> Result<(StatusCode, Json<PurgeStarted>), Problem> {
    if drop_tags && keep_tags {
        return Err(Problem::bad_request("say drop-tags or keep-tags, and not both"));
    }
    let tags = drop_tags.then_some(TagsInPurge::Drop).or(keep_tags.then_some(TagsInPurge::Keep));
    let request = crate::in_draft::number_in(&headers, tessera_api::REQUEST_HEADER)?;
    let purge = InputCommand::Purge { at_ms: node.checked_ms().await, tags, request }.into();
    match node.propose(purge).await? {
        Outcome::Run(run) => {
            // No version can be tagged until the purge has published.
            let kept_tags = match keep_tags {
                true => node.catalog().await?.settings.tags().keys().cloned().collect(),
                false => Vec::new(),
            };
            Ok((StatusCode::ACCEPTED, Json(PurgeStarted { run, kept_tags })))
        }
        other => Err(Problem::internal(format!("a purge yielded {other:?}"))),
    }
}

async fn list_prefixes(State(node): State<Arc<Node>>, reading: Reading) -> Result<Json<Prefixes>, Problem> {
    Ok(Json(match &reading.dataset {
        Some(dataset) => prefixes::known_in(&node, dataset).await?,
        None => prefixes::known(&node.catalog().await?.with_draft(reading.draft.name())),
    }))
}
