//! Takes batches in: `PUT`, `GET` and `DELETE /batches/{id}`.
//!
//! An upload is cut into pieces as it arrives. Each is parsed into a chunk, which is synced on as many
//! machines as a batch needs. Only then is the catalog asked to record the batch, and only its yes is
//! an acknowledgement. Until then the chunks belong to the upload's job and are collected with it,
//! so an upload that fails at any point leaves nothing behind.
//!
//! One core parses text faster than a network carries it, so that is done where the text arrives.
//! The chunks are spread over the whole cluster, and with them all further work.

mod backup;
mod content_hash;
mod copies;
mod upload;

use std::cmp::Reverse;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use tessera_api::{Batch, ListedBatch, Withdrawal};
use tessera_catalog::{Command, Outcome};
use tessera_rdf::{Budget, Compression, Format, Pieces, Scope};
use tokio::sync::Semaphore;

use self::copies::Laggards;
use crate::Node;
use crate::http::Problem;

const ID_BYTES_MAX: usize = 255;
const LISTED_MAX: usize = 200;

/// The least in which uploads can work, whatever their share.
const MEMORY_BYTES_MIN: usize = 32 << 20;
/// One upload at a time for each such part of the node's memory, within these bounds. Further ones wait.
const MEMORY_PER_UPLOAD_BYTES: usize = 32 << 20;
const UPLOADS_MIN: usize = 4;
const UPLOADS_MAX: usize = 64;

/// What all uploads to this node share, which bounds their memory and their threads.
struct Intake {
    node: Arc<Node>,
    memory: Budget,
    uploads: Semaphore,
    /// Pieces between being cut and having their copies.
    pieces: Arc<Semaphore>,
    /// Pieces being parsed.
    cores: Arc<Semaphore>,
    laggards: Laggards,
}

pub(crate) fn routes(node: &Arc<Node>) -> Router<Arc<Node>> {
    let memory_bytes = node.config.memory_bytes as usize;
    let intake = Arc::new(Intake {
        node: node.clone(),
        memory: Budget::new(MEMORY_BYTES_MIN.max(node.config.memory().uploads as usize)),
        uploads: Semaphore::new((memory_bytes / MEMORY_PER_UPLOAD_BYTES).clamp(UPLOADS_MIN, UPLOADS_MAX)),
        pieces: Arc::new(Semaphore::new(2 * node.config.workers + 16)),
        cores: Arc::new(Semaphore::new(node.config.workers)),
        laggards: Laggards::default(),
    });
    Router::new()
        .route("/batches", get(list))
        .route("/batches/{id}", put(save).get(look_up).delete(withdraw))
        .route("/batches/{id}/withdrawal", get(look_up_withdrawal))
        .merge(backup::routes())
        .layer(Extension(intake))
}

async fn save(
    Extension(intake): Extension<Arc<Intake>>,
    Path(id): Path<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<Batch>), Problem> {
    check_id(&id)?;
    let (format, compression) = encoding(&headers)?;
    let pieces = Pieces::new(intake.reader(body), format, compression, Scope::of_batch(&id), &intake.memory);
    let (created, batch) = intake.upload(id, pieces.map(|piece| Ok(piece?))).await?;
    Ok((if created { StatusCode::CREATED } else { StatusCode::OK }, Json(batch)))
}

/// An id never becomes a file's name. But it is shown to people, and clients must be able to put it in a URL.
fn check_id(id: &str) -> Result<(), Problem> {
    if id.len() > ID_BYTES_MAX || id.contains(char::is_control) || matches!(id, "" | "." | "..") {
        let rule = format!(
            "a batch's id has 1 to {ID_BYTES_MAX} bytes and no control characters, and is not . or .."
        );
        return Err(Problem::bad_request(rule));
    }
    Ok(())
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

/// The batches that were saved or withdrawn most recently. The records of versions list all.
async fn list(State(node): State<Arc<Node>>) -> Result<Json<Vec<ListedBatch>>, Problem> {
    let catalog = node.catalog().await?;
    let mut batches = Vec::from_iter(&catalog.batches);
    batches.sort_by_key(|(_, batch)| Reverse(batch.withdrawn.unwrap_or(batch.version)));
    let listed = batches.into_iter().take(LISTED_MAX).map(|(id, batch)| ListedBatch {
        batch: Batch { batch: id.clone(), triples: batch.triples(), version: batch.version },
        withdrawn: batch.withdrawn,
    });
    Ok(Json(listed.collect()))
}

async fn look_up(State(node): State<Arc<Node>>, Path(id): Path<String>) -> Result<Json<Batch>, Problem> {
    let catalog = node.catalog().await?;
    let batch = catalog.batch(&id)?;
    Ok(Json(Batch { triples: batch.triples(), version: batch.version, batch: id }))
}

async fn look_up_withdrawal(
    State(node): State<Arc<Node>>,
    Path(id): Path<String>,
) -> Result<Json<Withdrawal>, Problem> {
    let version = node.catalog().await?.batch(&id)?.withdrawn;
    Ok(Json(Withdrawal { version: version.ok_or_else(|| Problem::not_found("no such batch is withdrawn"))? }))
}

async fn withdraw(
    State(node): State<Arc<Node>>,
    Path(batch): Path<String>,
) -> Result<(StatusCode, Json<Withdrawal>), Problem> {
    match node.propose(Command::Withdraw { batch }).await? {
        Outcome::Version(version) => Ok((StatusCode::ACCEPTED, Json(Withdrawal { version }))),
        other => Err(Problem::internal(format!("a withdrawal yielded {other:?}"))),
    }
}

impl From<tessera_rdf::Error> for Problem {
    fn from(error: tessera_rdf::Error) -> Self {
        match error.in_file("batch") {
            error @ tessera_rdf::Error::Syntax { line, column, .. } => {
                Self::bad_request(error).at(line, column)
            }
            error if error.is_bad_input() => Self::bad_request(error),
            error => Self::retry(error),
        }
    }
}
