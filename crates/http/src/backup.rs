//! The routes of backup and restore. The client carries the bytes, so for these the nodes need no keys to a bucket.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE, USER_AGENT};
use axum::response::IntoResponse;
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use futures::TryStreamExt;
use tessera_api as api;
use tessera_catalog::Refusal;
use tessera_ingest::backup::{changes_of, describe_batch, records_of};
use tessera_ingest::drafts::backup::split_key;
use tessera_ingest::{Uploads, backup};
use tessera_node::Node;
use tessera_read::Reads;
use tokio::task::spawn_blocking;

use crate::admin::check_rules;
use crate::body::reader;
use crate::history_room::{HistoryRoom, HistoryRooms};
use crate::unread::ChunkRoom;
use crate::{Problem, validation};

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/admin/backup", get(history))
        .route("/admin/backup/batches/{id}/{chunk}", get(chunk))
        .route("/admin/restore", get(refillable).put(begin_restore).layer(Extension(HistoryRooms::default())))
        .route("/admin/restore/batches/{id}", put(restore_batch))
}

async fn history(State(node): State<Arc<Node>>, headers: HeaderMap) -> Result<impl IntoResponse, Problem> {
    // Those are the headers of the command up to release 0.4, which writes back only the fields that it knows.
    if !headers.contains_key(USER_AGENT) && headers.get(ACCEPT).is_some_and(|it| it == "*/*") {
        return Err(Problem::conflict(
            "this command is too old to make a whole backup; upgrade `tessera` on this machine. Another program must send a User-Agent",
        ));
    }
    let catalog = node.catalog().await?;
    if catalog.is_restoring() {
        return Err(Refusal::Restoring.into());
    }
    let shapes = validation::past_shapes(catalog.settings.shapes());
    let parts =
        backup::history_in_json(node, catalog, |history| history.shapes = shapes).map_err(io::Error::other);
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(parts)))
}

#[derive(serde::Deserialize)]
struct Expected {
    checksum: Option<String>,
}

async fn chunk(
    State(node): State<Arc<Node>>,
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(room): Extension<ChunkRoom>,
    Path((id, number)): Path<(String, usize)>,
    Query(Expected { checksum }): Query<Expected>,
) -> Result<impl IntoResponse, Problem> {
    let (draft, id) = split_key(&*node.catalog().await?, &id);
    let catalog = node.catalog_with_batch(id).await?;
    let chunk = catalog.batch_seen_from(draft.as_deref(), id).and_then(|batch| batch.chunks.get(number));
    let chunk = *chunk.ok_or_else(|| Problem::not_found(format!("batch {id} has no chunk {number}")))?;
    if checksum.is_some_and(|it| it != backup::checksum_of(&catalog, &chunk)) {
        return Err(Problem::not_found(format!("batch {id} has got other chunks meanwhile; back up again")));
    }
    if catalog.is_any_lost(&[chunk.file]) {
        return Err(uploads.unreadable(id, "").into());
    }
    let bytes = catalog.chunk_bytes(&chunk);
    drop(catalog);
    let read = move || {
        let node = node.clone();
        async move { node.read_chunk(chunk).await }
    };
    Ok(room.answer(bytes, read).await?)
}

/// The records of the batches that a backup is to refill. Lost history, or a restore that has begun, comes first.
async fn refillable(State(node): State<Arc<Node>>) -> Result<Json<Vec<api::PastBatch>>, Problem> {
    node.consensus.read().await?;
    // Until then it is not known whether history is lost, and sound batches are on no node that is up.
    let catalog = node.consensus.compared();
    let catalog =
        catalog.ok_or_else(|| Problem::retry("the node is comparing its history with the cluster's"))?;
    if !catalog.has_lost_history() {
        catalog.check_serving()?;
    }
    let mut pages = node.pages(catalog.clone(), 0).only_from(|volume| !catalog.is_within_reach(volume));
    let mut lost = Vec::new();
    while !catalog.is_incomplete()
        && let Some(mut page) = pages.next().await?
    {
        page.retain(|(_, batch)| catalog.is_out_of_reach(&batch.chunks));
        lost.extend(page.iter().map(|(id, batch)| describe_batch(id, batch)));
    }
    let in_drafts = catalog.lost_in_drafts().into_iter().filter(|_| !catalog.is_incomplete());
    lost.extend(in_drafts.map(|(id, batch)| describe_batch(id, batch)));
    lost.sort_by(|one, other| one.batch.cmp(&other.batch));
    Ok(Json(lost))
}

async fn begin_restore(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(rooms): Extension<HistoryRooms>,
    Extension(reads): Extension<Arc<Reads>>,
    body: Body,
) -> Result<Json<Vec<String>>, Problem> {
    let (node, body) = (&uploads.node, reader(&uploads.node, body));
    let mut room = HistoryRoom::new(rooms, node.clone());
    let read = spawn_blocking(move || room.read(body).map(|restore| (restore, room)));
    let (restore, room) = read.await.map_err(Problem::internal)??;
    let api::Restore { backup, last_seen, history, accept_data_loss, keep_lost_batches, part, rules } =
        restore;
    history.drafts.iter().try_for_each(|it| crate::in_draft::check_name("draft", &it.draft))?;
    crate::datasets::check_restored(node, &history.settings).await?;
    let shapes = validation::to_restore(&reads, history.shapes.clone()).await?;
    let changes = changes_of(&history);
    let rules = match rules {
        Some(given) => Some(crate::admin::resolve(node, given).await?),
        None => None,
    };
    let records = spawn_blocking(move || records_of(history).map(|history| (history, room)));
    let (mut history, mut room) = records.await.map_err(Problem::internal)??;
    history.shapes = shapes;
    let bytes = backup::bytes_to_restore(&history, &changes, rules.as_ref());
    room.grow_to(bytes)?;
    room.check_members(bytes).await?;
    let advice =
        "The manifest has the text of the rules. Mend them, and give them to `tessera restore --rules`";
    if rules.is_none() {
        check_rules(node, history.rules.clone()).await.map_err(|problem| problem.advising(advice))?;
    }
    let awaited = backup::begin_restore(
        node,
        backup,
        last_seen,
        (history, part),
        (accept_data_loss, keep_lost_batches),
        changes,
        rules,
    )
    .await?;
    Ok(Json(awaited))
}

async fn restore_batch(
    Extension(uploads): Extension<Arc<Uploads>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<Json<api::Batch>, Problem> {
    Ok(Json(uploads.restore_batch(id, reader(&uploads.node, body)).await?))
}
