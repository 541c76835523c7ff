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
mod condition;
mod content;
mod content_hash;
mod copies;
mod prefixes;
mod purge;
mod upload;

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use serde::Deserialize;
use tessera_api::{Batch, BatchKind, ListedBatch, RunStarted, Withdrawal};
use tessera_catalog::{Command, Outcome};
use tessera_rdf::{Budget, Chunk, Compression, Format, Opening, Piece, Pieces, Scope};
use tokio::sync::Semaphore;

pub(crate) use self::backup::describe_history;
pub(crate) use self::condition::{Condition, if_match};
use self::copies::SlowNodes;
use crate::http::{Caller, Problem};
use crate::run::now_ms;
use crate::{Error, Node};

const ID_BYTES_MAX: usize = 255;
const GRAPH_BYTES_MAX: usize = 2048;
const LISTED_BY_DEFAULT: usize = 200;

/// The least in which uploads can work, whatever their share.
const MEMORY_BYTES_MIN: usize = 32 << 20;
/// One upload at a time for each such part of the node's memory, within these bounds. Further ones wait.
const MEMORY_PER_UPLOAD_BYTES: usize = 32 << 20;
const UPLOADS_MIN: usize = 4;
const UPLOADS_MAX: usize = 64;

/// What all uploads to this node share, which bounds their memory and their threads.
pub(crate) struct Intake {
    pub node: Arc<Node>,
    memory: Budget,
    /// In KiB, for the blank nodes of replacements.
    blank_memory: Arc<Semaphore>,
    uploads: Semaphore,
    /// Pieces between being cut and having their copies.
    pieces: Arc<Semaphore>,
    /// Pieces being parsed.
    cores: Arc<Semaphore>,
    slow_nodes: SlowNodes,
}

/// What a request says about the batch that it brings.
pub(crate) struct NewBatch {
    pub id: String,
    pub kind: BatchKind,
    /// The IRI of the graph that is replaced, and that takes the triples that name none.
    pub graph: Option<String>,
    pub sender: String,
    /// The graphs that were replaced along with it.
    pub imports: Vec<String>,
    pub condition: Option<Condition>,
    /// Whether to wait a while for a run that takes in no more, since the client may not know to retry.
    pub is_patient: bool,
}

impl NewBatch {
    /// Checks the id and the graph.
    fn scope(&self) -> Result<Scope, Error> {
        check_id(&self.id)?;
        if self.graph.as_ref().is_some_and(|graph| graph.len() > GRAPH_BYTES_MAX) {
            return Err(Error::bad_input(format!("`graph` has at most {GRAPH_BYTES_MAX} bytes")));
        }
        Ok(Scope::of_batch(&self.id).in_graph(self.graph.as_deref())?)
    }
}

impl Intake {
    /// Also starts this node's part in rewriting batches for a purge.
    pub fn start(node: &Arc<Node>) -> Arc<Self> {
        let (memory_bytes, shares) = (node.config.memory_bytes as usize, node.config.memory());
        let intake = Arc::new(Self {
            node: node.clone(),
            memory: Budget::new(MEMORY_BYTES_MIN.max((shares.uploads - shares.blank_nodes()) as usize)),
            blank_memory: Arc::new(Semaphore::new(shares.blank_nodes() as usize / 1024)),
            uploads: Semaphore::new((memory_bytes / MEMORY_PER_UPLOAD_BYTES).clamp(UPLOADS_MIN, UPLOADS_MAX)),
            pieces: Arc::new(Semaphore::new(2 * node.config.workers + 16)),
            cores: Arc::new(Semaphore::new(node.config.workers)),
            slow_nodes: SlowNodes::default(),
        });
        node.spawn("purge", purge::keep_rewriting(intake.clone()));
        intake
    }

    /// Saves the body of a request as a batch, and says whether that is new. An addition whose body is a patch is a patch.
    pub async fn save_body(
        self: &Arc<Self>,
        mut new: NewBatch,
        headers: &HeaderMap,
        body: Body,
    ) -> Result<(bool, Batch), Problem> {
        let (scope, (format, compression)) = (new.scope()?, encoding(headers)?);
        if format == Format::Patch {
            if new.kind == BatchKind::Replace {
                return Err(Problem::bad_request("a patch cannot replace a graph"));
            }
            new.kind = BatchKind::Patch;
        }
        let pieces = Pieces::new(self.reader(body), format, compression, scope, &self.memory);
        let _cancel = scopeguard::guard(pieces.is_cancelled.clone(), |it| it.store(true, Relaxed));
        Ok(self.upload(new, pieces.opening.clone(), pieces.map(|piece| Ok(piece?))).await?)
    }

    /// The same for chunks, which are asked for on a thread that may block.
    pub async fn save_chunks(
        self: &Arc<Self>,
        new: NewBatch,
        chunks: impl Iterator<Item = Result<Chunk, Error>> + Send + 'static,
    ) -> Result<(bool, Batch), Problem> {
        Ok(self.upload(new, Opening::default(), self.pieces_of(chunks)).await?)
    }

    fn pieces_of<I>(&self, chunks: I) -> impl Iterator<Item = Result<Piece, Error>> + use<I>
    where
        I: Iterator<Item = Result<Chunk, Error>>,
    {
        let memory = self.memory.clone();
        chunks.map(move |chunk| Ok(Piece::of_chunk(chunk?, &memory)?))
    }
}

/// They need the [`Intake`] as an extension.
pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/batches", get(list))
        .route("/batches/{id}", put(save).get(look_up).delete(withdraw))
        .route("/batches/{id}/withdrawal", get(look_up_withdrawal))
        .route("/prefixes", get(prefixes::list))
        .route("/admin/purge", post(start_purge))
        .merge(backup::routes())
}

/// A misspelt parameter must not turn a replacement into an addition.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Target {
    graph: Option<String>,
    #[serde(default)]
    replace: bool,
    /// IRIs, with spaces between them.
    #[serde(default)]
    imports: String,
}

async fn save(
    Extension(intake): Extension<Arc<Intake>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(id): Path<String>,
    Query(Target { graph, replace, imports }): Query<Target>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<Batch>), Problem> {
    if replace && graph.is_none() {
        return Err(Problem::bad_request("`replace` needs a `graph`"));
    }
    // An empty name is refused later: it is more likely a slip than a wish to replace the unnamed graph.
    let graph = graph.filter(|iri| iri.is_empty() || !tessera_rdf::means_unnamed_graph(iri));
    let kind = if replace { BatchKind::Replace } else { BatchKind::Add };
    let imports = imports.split_whitespace().map(str::to_owned).collect();
    let condition = if_match(&headers)?.map(Condition::Unchanged);
    let new = NewBatch { id, kind, graph, sender: caller.sender(), imports, condition, is_patient: false };
    let (created, batch) = intake.save_body(new, &headers, body).await?;
    Ok((if created { StatusCode::CREATED } else { StatusCode::OK }, Json(batch)))
}

/// An id never becomes a file's name. But it is shown to people, and clients must be able to put it in a URL.
pub(crate) fn check_id(id: &str) -> Result<(), Error> {
    if id.len() > ID_BYTES_MAX || id.contains(char::is_control) || matches!(id, "" | "." | "..") {
        let rule = format!(
            "a batch's id has 1 to {ID_BYTES_MAX} bytes and no control characters, and is not . or .."
        );
        return Err(Error::bad_input(rule));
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

#[derive(Deserialize)]
struct Listing {
    limit: Option<usize>,
    kind: Option<BatchKind>,
}

/// The batches that were saved or withdrawn most recently.
async fn list(
    State(node): State<Arc<Node>>,
    Query(Listing { limit, kind }): Query<Listing>,
) -> Result<Json<Vec<ListedBatch>>, Problem> {
    let catalog = node.catalog().await?;
    let mut batches = Vec::from_iter(
        catalog.batches.iter().filter(|(_, it)| kind.is_none_or(|kind| kind == it.source.kind)),
    );
    batches.sort_by_key(|(_, batch)| Reverse((batch.withdrawn.unwrap_or(batch.version), batch.sequence)));
    let listed = batches
        .into_iter()
        .take(limit.unwrap_or(LISTED_BY_DEFAULT))
        .map(|(id, batch)| catalog.listed(id, batch));
    Ok(Json(listed.collect()))
}

async fn look_up(State(node): State<Arc<Node>>, Path(id): Path<String>) -> Result<Json<Batch>, Problem> {
    Ok(Json(node.catalog().await?.batch(&id)?.acknowledgement(&id)))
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
    headers: HeaderMap,
) -> Result<(StatusCode, Json<Withdrawal>), Problem> {
    match node.propose(Command::Withdraw { batch, if_match: if_match(&headers)? }).await? {
        Outcome::Version(version) => Ok((StatusCode::ACCEPTED, Json(Withdrawal { version }))),
        other => Err(Problem::internal(format!("a withdrawal yielded {other:?}"))),
    }
}

async fn start_purge(State(node): State<Arc<Node>>) -> Result<(StatusCode, Json<RunStarted>), Problem> {
    match node.propose(Command::Purge { at_ms: now_ms() }).await? {
        Outcome::Run(run) => Ok((StatusCode::ACCEPTED, Json(RunStarted { run }))),
        other => Err(Problem::internal(format!("a purge yielded {other:?}"))),
    }
}
