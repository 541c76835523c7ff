//! Saving, listing and withdrawing batches, and starting a purge.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::handler::Handler;
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode, Version};
use axum::middleware::from_fn;
use axum::response::IntoResponse;
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use futures::FutureExt;
use serde::Deserialize;
use tessera_api::{Batch, BatchKind, Delivery, ListedBatch, Part, Prefixes, RunStarted, Withdrawal};
use tessera_catalog::{DraftCommand, InputCommand, Outcome};
use tessera_ingest::{Condition, NewBatch, Uploads, prefixes};
use tessera_node::Node;
use tessera_rdf::{Chunk, Compression, Format};
use tessera_read::Reads;

use crate::batch_ids::StoredId;
use crate::body::{check_length, in_turn, while_wanted};
use crate::guards::under_same_guards;
use crate::if_match::if_match;
use crate::output::body;
use crate::releases::Target;
use crate::sequences::Sequences;
use crate::undo::withdraw_unless_undone;
use crate::{Caller, InDraft, Problem, Reading, Role};

const LISTED_BY_DEFAULT: usize = 200;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/batches", get(list))
        .route("/batches/{id}", put(save).get(look_up).delete(withdraw.layer(from_fn(under_same_guards))))
        .route("/batches/{id}/withdrawal", get(look_up_withdrawal))
        .route("/batches/{id}/content", get(content))
        .route("/batches/{id}/undone-by", get(crate::repeats::undone_by))
        .route("/batches/{id}/resets", post(crate::repeats::resets))
        .route("/sequence", get(crate::sequences::last))
        .route("/holdings", get(crate::releases::holdings))
        .route("/uploads", get(load))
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

/// A misspelt parameter must not turn a replacement into an addition.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SaveOptions {
    graph: Option<String>,
    #[serde(default)]
    replace: bool,
    #[serde(default)]
    erasure: bool,
    /// IRIs, with spaces between them.
    #[serde(default)]
    imports: String,
    again: Option<String>,
    /// The sequence of the last batch that the client knew when it chose to replace the graph.
    since: Option<u64>,
    #[serde(default)]
    part: Part,
    release: Option<String>,
    #[serde(default)]
    tenth: bool,
    hold: Option<u64>,
    /// The `hold` of the imports that go with it, and how many those are.
    with: Option<u64>,
    #[serde(default)]
    held: usize,
    /// The file's last batch, and what `/sequence` was before the client found that the file is due again.
    repeats: Option<String>,
    judged: Option<u64>,
}

async fn save(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(id): Path<String>,
    Query(SaveOptions {
        graph,
        replace,
        erasure,
        imports,
        again,
        since,
        part,
        release,
        tenth,
        hold,
        with,
        held,
        repeats,
        judged,
    }): Query<SaveOptions>,
    (version, headers, draft): (Version, HeaderMap, InDraft),
    body: Body,
) -> Result<(StatusCode, Json<Batch>), Problem> {
    check_length(version, &headers)?;
    caller.role.require(if erasure { Role::Admin } else { Role::Write })?;
    if replace && graph.is_none() {
        return Err(Problem::bad_request("`replace` needs a `graph`"));
    }
    // An empty name is refused later: it is more likely a slip than a wish to replace the unnamed graph.
    let graph = graph.filter(|iri| iri.is_empty() || !tessera_rdf::means_unnamed_graph(iri));
    let kind = if replace { BatchKind::Replace } else { BatchKind::Add };
    let imports = imports.split_whitespace().map(str::to_owned).collect();
    let own = caller.id_to_save(&uploads.node, &id).await?;
    crate::batch_ids::check_not_of_old_command(&uploads.node, &caller, &id, &headers).await?;
    let release = match release {
        Some(id) => Some(caller.id_to_save(&uploads.node, &id).await?),
        None => None,
    };
    let with = held_imports(&uploads.node, (with, held), &draft, &own).await?;
    if (part == Part::Own && release.is_some())
        || (hold.is_some() && (release.is_none() || part != Part::Import || !with.is_empty()))
    {
        return Err(Problem::bad_request(
            "`release` needs a `part`, and `hold` is for an import with a `release`",
        ));
    }
    let is_of_release = part != Part::Own || !with.is_empty();
    let target = |graph| Target {
        uploads: uploads.clone(),
        reads: reads.clone(),
        caller: caller.clone(),
        draft: draft.clone(),
        graph,
    };
    let is_judged_now = tenth && replace && part != Part::Dropped && draft.0.is_none();
    let size_test = is_judged_now.then(|| target(graph.clone()).size_test());
    let condition = match (if_match(&headers)?, since, graph.clone().filter(|_| replace)) {
        (None, None, graph) if is_of_release && replace && (graph.is_some() || part == Part::Own) => {
            Some(target(graph).condition(part, release.as_ref().unwrap_or(&own).clone(), with.clone()))
        }
        _ if is_of_release => {
            return Err(Problem::bad_request(
                "`part` and `with` are for replacing a graph, without If-Match or `since`",
            ));
        }
        (version, None, _) => version.map(Condition::Unchanged),
        (None, Some(sequence), Some(graph)) if draft.0.is_none() => {
            let (node, caller, reads) = (&uploads.node, caller.clone(), reads.clone());
            let sequence = Sequences::of(&caller, node, node.catalog().await?, 0).await?.real(sequence);
            let test = move |sequence, new: &tessera_catalog::Upload| {
                let empties = new.chunks.iter().all(|chunk| chunk.triples == 0);
                let (reads, graph, caller) = (reads.clone(), graph.clone(), caller.clone());
                async move {
                    let knows = |source: &_| caller.knows(source);
                    let is_readable = caller.readable.has(Some(&graph));
                    reads.batches.check_replaceable(&graph, sequence, empties, knows, is_readable).await
                }
                .boxed()
            };
            Some(Condition::Since(sequence, Box::new(test)))
        }
        _ => {
            return Err(Problem::bad_request(
                "`since` is for replacing a named graph, without If-Match or a draft",
            ));
        }
    };
    let condition = match (repeats, judged) {
        (None, None) => condition,
        (Some(id), Some(judged)) => Some(target(graph.clone()).still_due(&id, judged, condition).await?),
        _ => return Err(Problem::bad_request("`repeats` and `judged` go together")),
    };
    let (sender, sent_as) = (caller.sender(), Some(again.as_ref().unwrap_or(&id).clone()));
    let again = match again {
        Some(first) => Some(caller.stored_id(&uploads.node, &first).await?),
        None => None,
    };
    let new = NewBatch {
        delivery: Delivery { part, release, tenth, ..Delivery::default() },
        id: own,
        hold,
        with,
        sent_as,
        kind,
        graph,
        sender,
        imports,
        again,
        condition,
        size_test,
        is_patient: false,
        is_erasure: erasure,
        writable: caller.writable.clone(),
        draft: draft.0,
        ..caller.new_batch(String::new(), BatchKind::Add)
    };
    let (created, batch) = save_body(&uploads, new, &headers, body).await?;
    if hold.is_some() && created {
        return Ok((StatusCode::ACCEPTED, Json(Batch { batch: id, ..batch })));
    }
    let batch = caller.acknowledgement(&uploads.node, batch).await?;
    Ok((if created { StatusCode::CREATED } else { StatusCode::OK }, Json(batch)))
}

/// The ids of the imports that are `held` for the batch `id`, under a `ticket`.
async fn held_imports(
    node: &Node,
    (ticket, held): (Option<u64>, usize),
    draft: &InDraft,
    id: &str,
) -> Result<Vec<String>, Problem> {
    let with = match ticket {
        Some(ticket) => Vec::from_iter(node.catalog().await?.held_under(ticket)),
        None => Vec::new(),
    };
    // A retry finds them saved.
    if with.len() != held && node.catalog_with_batch(id).await?.batch_seen_from(draft.name(), id).is_none() {
        return Err(tessera_catalog::Refusal::NotHeld.into());
    }
    Ok(with)
}

/// Saves the body of a request as a batch, and says whether that is new.
pub(crate) async fn save_body(
    uploads: &Arc<Uploads>,
    new: NewBatch,
    headers: &HeaderMap,
    body: Body,
) -> Result<(bool, Batch), Problem> {
    let (body, _until_answered) = while_wanted(body);
    if headers.get(CONTENT_TYPE).is_some_and(|it| it == Chunk::MEDIA_TYPE)
        && !headers.contains_key(CONTENT_ENCODING)
    {
        let (turn, chunks) = in_turn(uploads, &new.sender, body).await?;
        return Ok(uploads.save_encoded(turn, new, chunks).await?);
    }
    let (format, compression) = encoding(headers)?;
    let (turn, text) = in_turn(uploads, &new.sender, body).await?;
    Ok(uploads.save_text(turn, new, text, (format, crate::parameters::charset(headers)), compression).await?)
}

fn encoding(headers: &HeaderMap) -> Result<(Format, Compression), Problem> {
    let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let unsupported = |detail: String| Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, detail);
    let format = header(CONTENT_TYPE).and_then(Format::from_media_type).ok_or_else(|| {
        unsupported(format!("Content-Type must be one of {}", Format::ALL.map(Format::media_type).join(", ")))
    })?;
    let compression = header(CONTENT_ENCODING).map_or(Some(Compression::None), Compression::from_encoding);
    Ok((format, compression.ok_or_else(|| unsupported("Content-Encoding may be gzip or zstd".into()))?))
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
    #[serde(default, rename = "read-imports")]
    read_imports: bool,
}

/// The batches that were saved or withdrawn most recently.
async fn list(
    State(node): State<Arc<Node>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Query(ListOptions { limit, kind, prefix, adds_to, since, read_imports }): Query<ListOptions>,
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
    let mut imported =
        if read_imports { reads.batches.imported_graphs(&catalog).await? } else { BTreeMap::new() };
    let view = move |mut listed: ListedBatch| {
        let mut unrecorded = imported.remove(&listed.batch.batch).unwrap_or_default();
        unrecorded.retain(|iri| !listed.source.imports.contains(iri));
        listed.source.imports.extend(unrecorded);
        caller.view_of(listed, &sequences)
    };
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
    let view = node.catalog_with_batch(&batch).await?.with_draft(draft.name());
    let mut along = Vec::new();
    if view.inputs.batches().contains_key(&batch) {
        along = reads.batches.going_with(&view, &batch).boxed().await?;
    }
    drop(view);
    for id in &along {
        caller.check_withdrawal(node, draft.name(), id).await?;
    }
    for id in [&batch].into_iter().chain(&along) {
        if draft.0.is_none() {
            tessera_ingest::protection::check_withdrawal(node, id).await?;
        }
        uploads.check_stays_blocked(draft.name(), id).await?;
        uploads.check_stays_erased(draft.name(), id).await?;
    }
    if let Some(draft) = draft.0 {
        node.propose_for_batches(DraftCommand::WithdrawInDraft { draft, batch, along, if_id: None }.into())
            .await?;
        return Ok((StatusCode::ACCEPTED, Json(Withdrawal { version: 0 })));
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PurgeOptions {
    #[serde(default, rename = "drop-tags")]
    drop_tags: bool,
}

async fn start_purge(
    State(node): State<Arc<Node>>,
    Query(PurgeOptions { drop_tags }): Query<PurgeOptions>,
    headers: HeaderMap,
) -> Result<(StatusCode, Json<RunStarted>), Problem> {
    let request = crate::in_draft::number_in(&headers, tessera_api::REQUEST_HEADER)?;
    let purge = InputCommand::Purge { at_ms: node.checked_ms().await, drop_tags, request }.into();
    match node.propose(purge).await? {
        Outcome::Run(run) => Ok((StatusCode::ACCEPTED, Json(RunStarted { run }))),
        other => Err(Problem::internal(format!("a purge yielded {other:?}"))),
    }
}

async fn list_prefixes(State(node): State<Arc<Node>>, reading: Reading) -> Result<Json<Prefixes>, Problem> {
    Ok(Json(match &reading.dataset {
        Some(dataset) => prefixes::known_in(&node, dataset).await?,
        None => prefixes::known(&node.catalog().await?.with_draft(reading.draft.name())),
    }))
}
