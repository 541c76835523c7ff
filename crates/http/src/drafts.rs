//! Listing, publishing and discarding drafts.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures::FutureExt;
use serde::Deserialize;
use tessera_api::{self as api, VERSION_HEADER};
use tessera_catalog::{
    Catalog, Draft, DraftChange, DraftCommand, PublishedDraft, Refusal, Version, public_draft_id,
};
use tessera_consensus::{after_cancellation, last_cancellation};
use tessera_node::{Error, Node, now_ms};
use tessera_read::{Reads, until_ended};

use crate::if_match::if_match;
use crate::in_draft::number_in;
use crate::publication::Publication;
use crate::publishers::{Asked, Occasion, Publishers};
use crate::status::{names, record};
use crate::{Caller, InDraft, Problem, Role};

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/drafts", get(list))
        .route("/drafts/{name}", get(look_up).put(create).delete(discard))
        .route("/drafts/{name}/publish", post(publish).delete(cancel))
}

async fn list(State(node): State<Arc<Node>>) -> Result<Json<Vec<api::Draft>>, Problem> {
    let catalog = node.catalog().await?;
    let listed = catalog.drafts.open().iter().filter(|(name, _)| !tessera_catalog::is_scratch_draft(name));
    Ok(Json(listed.map(|(name, draft)| describe(&catalog, name, draft)).collect()))
}

async fn look_up(
    State(node): State<Arc<Node>>,
    Path(name): Path<String>,
) -> Result<Json<api::Draft>, Problem> {
    let catalog = node.catalog().await?;
    Ok(Json(describe(&catalog, &name, catalog.listed_draft(&name)?)))
}

async fn create(
    State(node): State<Arc<Node>>,
    Path(name): Path<String>,
    head: Parts,
) -> Result<Json<api::Draft>, Problem> {
    let mut named = InDraft::default();
    named.set(&head, &name)?;
    node.propose(DraftCommand::CreateDraft { draft: named.0.expect("it has been set") }.into()).await?;
    look_up(State(node), Path(name)).await
}

fn describe(catalog: &Catalog, name: &str, draft: &Draft) -> api::Draft {
    let change = |change: &Arc<DraftChange>| match &**change {
        DraftChange::Batch { id, record, .. } => {
            let api::Source { kind, graph, sender, saved_ms, .. } = record.source.clone();
            api::DraftChange::Batch {
                batch: id.clone(),
                kind,
                graph,
                triples: record.delivered_triples(),
                sender,
                saved_ms,
            }
        }
        DraftChange::Withdrawal(id) => api::DraftChange::Withdrawal { batch: id.clone() },
        DraftChange::Rules(rules) => api::DraftChange::Rules { rules: names(rules) },
    };
    let closure = catalog.closure_of_draft(draft, None);
    api::Draft {
        draft: name.to_owned(),
        id: public_draft_id(catalog.cluster, draft.id).to_string(),
        owner: draft.owner.clone(),
        created_ms: draft.created_ms,
        age_seconds: now_ms().saturating_sub(draft.created_ms) / 1000,
        base: draft.base,
        changes: draft.changes.values().map(change).collect(),
        run: closure.and_then(|number| Some(catalog.drafts.previews().get(&number)?.run)),
        triples: closure.and_then(|number| Some(catalog.version(number)?.triples)),
        running: catalog.runs_of_draft(name),
        is_refused: draft.is_refused(),
    }
}

/// Whether two ids are those of one draft. Either may be its public id, which is what a client or a restore gives.
fn are_same(catalog: &Catalog, one: u64, other: u64) -> bool {
    public_draft_id(catalog.cluster, one) == public_draft_id(catalog.cluster, other)
}

/// The id of the draft of this name, if it is the `expected` one.
fn id_of(catalog: &Catalog, name: &str, expected: Option<u64>) -> Result<u64, Refusal> {
    let id = Some(catalog.listed_draft(name)?.id)
        .filter(|id| expected.is_none_or(|it| are_same(catalog, it, *id)));
    id.ok_or_else(|| Refusal::UnknownDraft(format!("{name} with that id")))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CancelOptions {
    id: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
struct DiscardOptions {
    id: Option<u64>,
    if_changes: Option<usize>,
}

/// Refuses a request whose sender has `seen` another number of changes in a draft than it has.
pub(crate) fn check_seen(catalog: &Catalog, name: &str, seen: Option<usize>) -> Result<(), Error> {
    let count = catalog.draft(name)?.changes.len();
    let Some(seen) = seen.filter(|&seen| seen != count) else { return Ok(()) };
    let other = if count > seen { "has had more changes" } else { "has fewer changes" };
    Err(Error::Conflict(format!(
        "draft {name} {other} than were seen: {count}, and not {seen}. Nothing was done. Look at the draft again"
    )))
}

async fn discard(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(draft): Path<String>,
    Query(options): Query<DiscardOptions>,
) -> Result<Json<api::Draft>, Problem> {
    let catalog = node.catalog().await?;
    let (id, described) =
        (id_of(&catalog, &draft, options.id)?, describe(&catalog, &draft, catalog.draft(&draft)?));
    caller.check_draft(&node, &catalog, &draft).await?;
    check_seen(&catalog, &draft, options.if_changes)?;
    let changes = options.if_changes.or(caller.is_confined().then_some(described.changes.len()));
    let outcome = node.propose(DraftCommand::DiscardDraft { draft: draft.clone(), id, changes }.into()).await;
    if let Err(Error::Refused(Refusal::Superseded)) = outcome {
        check_seen(&*node.catalog().await?, &draft, changes)?;
    }
    outcome?;
    Ok(Json(described))
}

async fn cancel(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(draft): Path<String>,
    Query(options): Query<CancelOptions>,
) -> Result<Json<api::Draft>, Problem> {
    let catalog = node.catalog().await?;
    let id = id_of(&catalog, &draft, options.id)?;
    caller.check_draft(&node, &catalog, &draft).await?;
    node.propose(DraftCommand::CancelDraft { draft: draft.clone(), id, at_ms: now_ms() }.into()).await?;
    look_up(State(node), Path(draft)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PublishOptions {
    id: Option<u64>,
    #[serde(default)]
    force: bool,
    #[serde(default, rename = "unless-undone")]
    unless_undone: bool,
    #[serde(rename = "if-changes")]
    if_changes: Option<usize>,
}

async fn publish(
    Extension(publishers): Extension<Arc<Publishers>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(uploads): Extension<Arc<tessera_ingest::Uploads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(name): Path<String>,
    Query(PublishOptions { mut id, force, unless_undone, if_changes }): Query<PublishOptions>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    caller.role.require(if force { Role::Admin } else { Role::Write })?;
    let (if_match, node) = (if_match(&headers)?, uploads.node.clone());
    let published = async {
        let catalog = node.catalog().await?;
        let id = *id.insert(id_of(&catalog, &name, id)?);
        let seen = last_cancellation().unwrap_or(catalog.runs.cancellations().last);
        // Whoever joins a publication must be allowed to begin it.
        let own = Publication {
            node: &node,
            reads: &reads,
            uploads: &uploads,
            caller: &caller,
            name: &name,
            id,
            if_match,
            if_changes,
            force,
            unless_undone,
        };
        own.check_records(&catalog)?;
        caller.check_draft(&node, &catalog, &name).await?;
        let (changes, token) = (catalog.draft(&name)?.changes.len(), caller.token());
        let occasion = Occasion::new(&catalog, number_in(&headers, api::REQUEST_HEADER)?);
        drop(catalog);
        let (name, caller) = (name.clone(), caller.clone());
        let begin = move |is_waiting| {
            async move {
                let (node, reads, uploads, caller, name) =
                    (&*uploads.node, &*reads, &uploads, &caller, &*name);
                let own = Publication {
                    node,
                    reads,
                    uploads,
                    caller,
                    name,
                    id,
                    if_match,
                    if_changes,
                    force,
                    unless_undone,
                };
                after_cancellation(Some(seen), own.carry_out(is_waiting)).await
            }
            .boxed()
        };
        publishers
            .join(
                Asked {
                    draft: id,
                    changes,
                    last_cancellation: seen,
                    if_match,
                    if_changes,
                    force,
                    unless_undone,
                    token,
                },
                occasion,
                begin,
            )
            .await
    };
    let version = match published.await {
        Ok(version) => version,
        // An earlier try may have done it, or may have been under way all this while.
        Err(problem) => {
            let mut catalog = node.consensus.local();
            let public = {
                let cluster = catalog.cluster;
                move |id| public_draft_id(cluster, id)
            };
            let is_ours =
                |draft: &PublishedDraft| draft.name == name && Some(public(draft.id)) == id.map(public);
            while let Some(run) = catalog.runs.main().run.as_ref().map(|run| run.id)
                && catalog.runs.main().next_draft.as_ref().is_some_and(is_ours)
            {
                catalog = until_ended(&node, run).await?;
            }
            let version = match id.filter(|id| id_of(&catalog, &name, Some(*id)).is_err()) {
                Some(id) => version_from(&node, &catalog, id, is_ours).await?.ok_or(problem)?,
                None => return Err(problem),
            };
            node.consensus.confirm_history(None).await?;
            version
        }
    };
    Ok((
        [(HeaderName::from_static(VERSION_HEADER), version)],
        record(&*node.with_version(node.consensus.local(), version).await?, Some(version))?,
    ))
}

/// The version as which the draft with this `id` was published, if it was.
async fn version_from(
    node: &Node,
    catalog: &Catalog,
    id: u64,
    is_ours: impl Fn(&PublishedDraft) -> bool,
) -> Result<Option<u64>, Problem> {
    let number = |it: &Arc<Version>| it.draft.as_deref().is_some_and(&is_ours).then_some(it.version);
    let mut found = catalog
        .runs
        .main()
        .empty_drafts
        .iter()
        .find_map(|(other, version)| are_same(catalog, id, *other).then_some(*version))
        .or_else(|| catalog.runs.main().versions.values().rev().find_map(number));
    let mut volumes = catalog.inputs.ledger().volumes.iter().rev();
    while found.is_none()
        && let Some(volume) = volumes.next()
    {
        found = node.read_volume(catalog, volume).await?.versions.iter().find_map(number);
    }
    Ok(found)
}
