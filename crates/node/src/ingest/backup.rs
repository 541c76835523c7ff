//! The cluster's side of backup and restore. The client carries the bytes, so nodes need no keys to a bucket.
//!
//! A backup is one reading of the catalog and the chunks that it names. Only a purge changes those, so it is
//! consistent without holding anything up if none has published meanwhile, which the client checks. A restored batch is an upload like any other,
//! which the catalog takes only if its triples have the hash that the backup recorded.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use futures::stream;
use tessera_api as api;
use tessera_catalog::{Batch, Command, History, Purpose, Refusal, Rules, RulesId, Version};
use tessera_rdf::{Chunk, Survivors};
use tessera_rules::RuleFile;
use tokio::task::spawn_blocking;

use super::Intake;
use crate::http::Problem;
use crate::{Error, Node};

/// A long history goes to a client, and into the catalog's log, in parts of so many batches or versions.
const RECORDS_PER_PART: usize = 1_000;
/// More than a piece of text takes, even if it does not compress.
const CHUNK_BYTES_MAX: u32 = 128 << 20;

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/admin/backup", get(history))
        .route("/admin/backup/batches/{id}/{chunk}", get(chunk))
        .route("/admin/restore", put(begin_restore))
        .route("/admin/restore/batches/{id}", put(restore_batch))
}

async fn history(State(node): State<Arc<Node>>) -> Result<impl IntoResponse, Problem> {
    let catalog = node.catalog().await?;
    if catalog.is_restoring() {
        return Err(Refusal::Restoring.into());
    }
    let versions = catalog.versions.values().map(|record| (&**record, catalog.rules_of(record)));
    let history = describe_history(&catalog.rules, versions, std::iter::empty());
    let text = serde_json::to_string(&api::History { revision: catalog.revision, ..history });
    // The batches come last, and are written as the client takes them.
    let start = text.map_err(Problem::internal)?.trim_end_matches("]}").to_owned();
    let mut after = Unbounded::<String>;
    let batches = std::iter::from_fn(move || {
        let mut part = String::new();
        for (id, batch) in
            catalog.batches.range::<_, String>((after.clone(), Unbounded)).take(RECORDS_PER_PART)
        {
            part += if std::mem::replace(&mut after, Excluded(id.clone())) == Unbounded { "" } else { "," };
            part += &serde_json::to_string(&describe_batch(id, batch))
                .expect("it has no maps with other keys than text");
        }
        (!part.is_empty()).then_some(part)
    });
    let parts = [start].into_iter().chain(batches).chain(["]}".to_owned()]);
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(stream::iter(parts.map(Ok::<_, io::Error>)))))
}

/// The catalog's records as a backup has them.
pub(crate) fn describe_history<'a>(
    rules: &Rules,
    versions: impl Iterator<Item = (&'a Version, &'a Rules)>,
    batches: impl Iterator<Item = (&'a String, &'a Batch)>,
) -> api::History {
    let mut rules_before = None;
    let versions = versions.map(|(record, rules)| {
        let has_changed = rules_before.replace(record.rules) != Some(record.rules);
        let rules = has_changed.then(|| rule_sets(rules));
        api::PastVersion { version: record.version, rules, triples: record.triples }
    });
    let batches = batches.map(|(id, batch)| describe_batch(id, batch)).collect();
    api::History { revision: 0, rules: rule_sets(rules), versions: versions.collect(), batches }
}

fn describe_batch(id: &str, batch: &Batch) -> api::PastBatch {
    api::PastBatch {
        batch: id.to_owned(),
        content_hash: batch.content_hash,
        chunks: batch.chunks.len(),
        sequence: batch.sequence,
        source: batch.source.clone(),
        version: batch.version,
        withdrawn: batch.withdrawn,
        purged: batch.purged,
    }
}

async fn chunk(
    State(node): State<Arc<Node>>,
    Path((id, number)): Path<(String, usize)>,
) -> Result<Bytes, Problem> {
    let catalog = node.catalog().await?;
    let chunk = catalog.batches.get(&id).and_then(|batch| batch.chunks.get(number));
    let file = chunk.ok_or_else(|| Problem::not_found(format!("batch {id} has no chunk {number}")))?.file;
    Ok(node.read_file(file).await?)
}

async fn begin_restore(
    Extension(intake): Extension<Arc<Intake>>,
    body: Body,
) -> Result<Json<Vec<String>>, Problem> {
    let (node, body) = (&intake.node, intake.reader(body).take(intake.node.config.memory_bytes / 2));
    let read = spawn_blocking(move || read_restore(body)).await.map_err(Problem::internal)?;
    let api::Restore { backup, last_seen, history, accept_data_loss } = read?;
    let mut history = spawn_blocking(move || records_of(history)).await.map_err(Problem::internal)??;
    crate::http::check_rules(node, history.rules.clone()).await?;

    let is_long = |history: &History| history.versions.len().max(history.batches.len()) > RECORDS_PER_PART;
    let job =
        if is_long(&history) { Some(node.consensus.open(Purpose::Restore(Vec::new())).await?) } else { None };
    while let Some(job) = job.as_ref().filter(|_| is_long(&history)) {
        let (versions, batches) = (last_part(&mut history.versions), last_part(&mut history.batches));
        let part = Arc::new(History { versions, batches, ..History::default() });
        node.propose(Command::RestorePart { job: job.id(), part }).await?;
    }
    let parts = job.as_ref().map(|job| job.id());
    node.propose(Command::Restore { backup, last_seen, history, parts, accept_loss: accept_data_loss })
        .await?;
    Ok(Json(node.consensus.local().restore.iter().flat_map(|it| it.awaited.keys().cloned()).collect()))
}

/// The catalog of a history takes more memory than its text, so one that is cut off here could not have been held.
fn read_restore(mut body: io::Take<impl Read>) -> Result<api::Restore, Problem> {
    serde_json::from_reader(BufReader::new(&mut body)).map_err(|error| match body.limit() {
        0 => Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "this history needs nodes with more --memory"),
        _ if error.is_io() => Problem::retry(format!("the request broke off: {error}")),
        _ => Problem::bad_request(error),
    })
}

fn last_part<T>(records: &mut Vec<T>) -> Vec<T> {
    records.split_off(records.len().saturating_sub(RECORDS_PER_PART))
}

fn records_of(history: api::History) -> Result<History, Problem> {
    let (mut rule_sets, mut rules, mut versions) = (Vec::new(), RulesId::default(), Vec::new());
    for past in history.versions {
        if let Some(changed) = past.rules.or_else(|| versions.is_empty().then(Vec::new)).map(rule_files) {
            rules = RulesId::of(&changed);
            rule_sets.push(changed);
        }
        versions.push(Version { version: past.version, rules, triples: past.triples, ..Version::default() });
    }
    let batches = history.batches.into_iter().map(
        |api::PastBatch { batch, content_hash, sequence, source, version, withdrawn, purged, .. }| {
            super::check_id(&batch)?;
            Ok((
                batch,
                Batch { content_hash, chunks: Vec::new(), sequence, source, version, withdrawn, purged },
            ))
        },
    );
    let batches = batches.collect::<Result<_, Problem>>()?;
    Ok(History { rules: rule_files(history.rules), rule_sets, versions, batches })
}

async fn restore_batch(
    Extension(intake): Extension<Arc<Intake>>,
    Path(id): Path<String>,
    body: Body,
) -> Result<Json<api::Batch>, Problem> {
    let catalog = intake.node.catalog().await?;
    let awaited = catalog.restore.as_ref().and_then(|restore| restore.awaited.get(&id));
    let record = awaited.or(catalog.batches.get(&id).map(Arc::as_ref)).cloned();
    let record = record.ok_or_else(|| Problem::not_found(format!("no restore awaits the batch {id}")))?;
    let survivors = match catalog.restore.as_ref().and_then(|restore| restore.left_here.get(&id)) {
        Some(chunks) => Some(survivors_in(&intake.node, chunks).await?),
        None => None,
    };
    let mut body = BufReader::new(intake.reader(body));
    let pieces = intake.pieces_of(std::iter::from_fn(move || read_chunk(&mut body).transpose()));
    Ok(Json(intake.upload_restored(id, record, survivors, pieces).await?.1))
}

/// They take the memory for reasoning, which is free during a restore.
async fn survivors_in(node: &Node, chunks: &[tessera_catalog::Chunk]) -> Result<Survivors, Error> {
    let mut survivors = Survivors::new(fastrand::u64(..));
    for chunk in chunks {
        let bytes = node.read_file(chunk.file).await?;
        let note = move || Chunk::decode(&bytes).map(|chunk| survivors.note(&chunk)).map(|()| survivors);
        survivors = spawn_blocking(note).await.map_err(Error::internal)?.map_err(Error::internal)?;
    }
    Ok(survivors)
}

fn read_chunk(body: &mut impl BufRead) -> Result<Option<Chunk>, Error> {
    let broken = |error: io::Error| Error::unavailable(format!("the upload broke off: {error}"));
    if body.fill_buf().map_err(broken)?.is_empty() {
        return Ok(None);
    }
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    body.read_exact(&mut length).map_err(broken)?;
    body.take(u32::from_be_bytes(length).min(CHUNK_BYTES_MAX).into())
        .read_to_end(&mut bytes)
        .map_err(broken)?;
    Ok(Some(Chunk::decode(&bytes).map_err(Error::bad_input)?))
}

fn rule_sets(rules: &Rules) -> Vec<api::RuleSet> {
    rules.iter().map(|file| api::RuleSet { name: file.name.clone(), text: Some(file.text.clone()) }).collect()
}

fn rule_files(sets: Vec<api::RuleSet>) -> Rules {
    Arc::new(
        sets.into_iter().map(|set| RuleFile { name: set.name, text: set.text.unwrap_or_default() }).collect(),
    )
}
