//! The cluster's side of backup and restore. The client carries the bytes, so nodes need no keys to a bucket.
//!
//! A backup is one reading of the catalog and the chunks that it names. Only a purge changes those, so it is
//! consistent without holding anything up if none has published meanwhile, which the client checks. A restored batch is an upload like any other,
//! which the catalog takes only if its triples have the hash that the backup recorded.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use tessera_api as api;
use tessera_catalog::{Batch, Command, History, Refusal, Rules, RulesId, Version};
use tessera_rdf::{Chunk, Survivors};
use tessera_rules::RuleFile;
use tokio::task::spawn_blocking;

use super::Intake;
use crate::http::Problem;
use crate::{Error, Node};

/// Room for about 300,000 batches.
const HISTORY_BYTES_MAX: usize = 64 << 20;
/// More than a piece of text takes, even if it does not compress.
const CHUNK_BYTES_MAX: u32 = 128 << 20;

pub(super) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/admin/backup", get(history))
        .route("/admin/backup/batches/{id}/{chunk}", get(chunk))
        .route("/admin/restore", put(begin_restore).layer(DefaultBodyLimit::max(HISTORY_BYTES_MAX)))
        .route("/admin/restore/batches/{id}", put(restore_batch))
}

async fn history(State(node): State<Arc<Node>>) -> Result<Json<api::History>, Problem> {
    let catalog = node.catalog().await?;
    if catalog.is_restoring() {
        return Err(Refusal::Restoring.into());
    }
    let batches = catalog.batches.iter().map(|(id, batch)| (id, &**batch));
    let versions = catalog.versions.values().map(|record| (&**record, catalog.rules_of(record)));
    Ok(Json(api::History {
        revision: catalog.revision,
        ..describe_history(&catalog.rules, versions, batches)
    }))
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
    let batches = batches.map(|(id, batch)| api::PastBatch {
        batch: id.clone(),
        content_hash: batch.content_hash,
        chunks: batch.chunks.len(),
        sequence: batch.sequence,
        source: batch.source.clone(),
        version: batch.version,
        withdrawn: batch.withdrawn,
        purged: batch.purged,
    });
    api::History {
        revision: 0,
        rules: rule_sets(rules),
        versions: versions.collect(),
        batches: batches.collect(),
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
    State(node): State<Arc<Node>>,
    Json(api::Restore { backup, last_seen, history, accept_data_loss }): Json<api::Restore>,
) -> Result<Json<Vec<String>>, Problem> {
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
    let history = History { rules: rule_files(history.rules), rule_sets, versions, batches };
    crate::http::check_rules(&node, history.rules.clone()).await?;
    node.propose(Command::Restore { backup, last_seen, history, accept_loss: accept_data_loss }).await?;
    Ok(Json(node.consensus.local().restore.iter().flat_map(|it| it.awaited.keys().cloned()).collect()))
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
