//! The routes of backup and restore. The client carries the bytes, so nodes need no keys to a bucket.

use std::io;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use futures::stream;
use tessera_api as api;
use tessera_catalog::{Refusal, RuleSets};
use tessera_ingest::backup::{
    RECORDS_PER_PART, changes_of, describe_batch, describe_changes, describe_history, records_of, rule_files,
};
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

async fn history(State(node): State<Arc<Node>>) -> Result<impl IntoResponse, Problem> {
    let catalog = node.catalog().await?;
    if catalog.is_restoring() {
        return Err(Refusal::Restoring.into());
    }
    let versions = catalog.main.versions.values().map(|record| (&**record, catalog.rules_of(record)));
    let mut history = describe_history(&catalog.main.rules, versions, std::iter::empty());
    describe_changes(&mut history, catalog.changes(), &RuleSets::new());
    let text = serde_json::to_string(&api::History {
        cluster: Some(catalog.cluster),
        revision: catalog.revision,
        shapes: validation::to_back_up(&catalog),
        ..history
    });
    // The batches come last, and are written as the client takes them.
    let start = text.map_err(Problem::internal)?.trim_end_matches("]}").to_owned();
    let mut after = Unbounded::<String>;
    let batches = std::iter::from_fn(move || {
        let mut part = String::new();
        for (id, batch) in
            catalog.batches.range::<_, String>((after.clone(), Unbounded)).take(RECORDS_PER_PART)
        {
            part += if std::mem::replace(&mut after, Excluded(id.clone())) == Unbounded { "" } else { "," };
            let files = batch.chunks.iter().map(|chunk| &catalog.files[&chunk.file]);
            let checksums = files.map(|file| format!("{:016x}", file.checksums.whole)).collect();
            part += &serde_json::to_string(&api::PastBatch { checksums, ..describe_batch(id, batch) })
                .expect("it has no maps with other keys than text");
        }
        (!part.is_empty()).then_some(part)
    });
    let parts = [start].into_iter().chain(batches).chain(["]}".to_owned()]);
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(stream::iter(parts.map(Ok::<_, io::Error>)))))
}

async fn chunk(
    State(node): State<Arc<Node>>,
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(room): Extension<ChunkRoom>,
    Path((id, number)): Path<(String, usize)>,
) -> Result<impl IntoResponse, Problem> {
    let catalog = node.catalog().await?;
    let chunk = catalog.batches.get(&id).and_then(|batch| batch.chunks.get(number));
    let file = chunk.ok_or_else(|| Problem::not_found(format!("batch {id} has no chunk {number}")))?.file;
    if catalog.is_any_lost(&[file]) {
        return Err(uploads.unreadable(&id, "").into());
    }
    let bytes = catalog.files[&file].bytes;
    drop(catalog);
    let read = move || {
        let node = node.clone();
        async move { node.read_file(file).await }
    };
    Ok(room.answer(bytes, read).await?)
}

/// The records of the batches that a backup is to refill. Lost history, or a restore that has begun, comes first.
async fn refillable(State(node): State<Arc<Node>>) -> Result<Json<Vec<api::PastBatch>>, Problem> {
    let catalog = node.consensus.read().await?;
    let batches = catalog.batches.iter().filter(|_| !catalog.is_incomplete());
    let lost = batches.filter(|(_, batch)| catalog.is_out_of_reach(&batch.chunks));
    Ok(Json(lost.map(|(id, batch)| describe_batch(id, batch)).collect()))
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
    let api::Restore { backup, last_seen, mut history, accept_data_loss, keep_lost_batches, rules } = restore;
    let restore_shapes = validation::to_restore(&reads, history.shapes.take()).await?;
    let (changes, rules) = (changes_of(&history), rules.map(rule_files));
    let records = spawn_blocking(move || records_of(history).map(|history| (history, room)));
    let (history, mut room) = records.await.map_err(Problem::internal)??;
    let bytes = backup::bytes_to_restore(&history, &changes, rules.as_ref());
    room.grow_to(bytes)?;
    room.check_members(bytes).await?;
    let advice =
        "The manifest has the text of the rules. Mend them, and give them to `tessera restore --rules`";
    let chosen = rules.as_ref().unwrap_or(&history.rules).clone();
    check_rules(node, chosen).await.map_err(|problem| problem.advising(advice))?;
    let awaited = backup::begin_restore(
        node,
        backup,
        last_seen,
        history,
        (accept_data_loss, keep_lost_batches),
        changes,
        rules,
    )
    .await?;
    if let Some(command) = restore_shapes {
        node.consensus.propose(command).await?;
    }
    Ok(Json(awaited))
}

async fn restore_batch(
    Extension(uploads): Extension<Arc<Uploads>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<Json<api::Batch>, Problem> {
    Ok(Json(uploads.restore_batch(id, reader(&uploads.node, body)).await?))
}
