//! Reads of a whole version: its triples, and its fingerprint.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::{Path, Query, State},
    http::{self, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Purpose};
use tessera_peer::Call;
use tessera_query::Form;
use tessera_rdf::Fingerprint;

use super::{open, sparql::version_headers};
use crate::{Node, http::Problem};

/// Each mostly waits for the owners. Together they hold a few hundred MiB at most.
const EXPORT_THREADS: usize = 4;
const FINGERPRINT_TIME_MAX: Duration = Duration::from_secs(3600);

#[derive(Deserialize)]
pub(super) struct Options {
    #[serde(default)]
    form: Form,
}

pub(super) async fn triples(
    State(node): State<Arc<Node>>,
    Path(version): Path<String>,
    Query(Options { form }): Query<Options>,
    http: http::Version,
) -> Result<Response, Problem> {
    let unknown = |_| Problem::not_found(format!("{version} is neither a version number nor `latest`"));
    let reading =
        open(&node, (version != "latest").then(|| version.parse()).transpose().map_err(unknown)?).await?;
    let permit = node.reads.admission.export().await?;
    let keeps_version = node.consensus.open(Purpose::Read(reading.version)).await?;
    let headers = version_headers(reading.version);
    reading.mark_heavy();
    let body = super::stream::body(http, reading.replicas.cancelled.clone(), move |out| {
        let _until_done = (permit, keeps_version);
        reading.closure.export(form, EXPORT_THREADS, out)?;
        Ok(())
    });
    Ok((headers, [(CONTENT_TYPE, "application/n-triples")], body.await?).into_response())
}

#[derive(Serialize, Deserialize)]
struct FingerprintOf {
    version: u64,
    partition: usize,
}

impl Call for FingerprintOf {
    const NAME: &'static str = "read.fingerprint";
    type Reply = Result<Fingerprint, String>;
}

pub(super) fn start(node: &Arc<Node>) {
    let owner = node.clone();
    node.network.handle(move |FingerprintOf { version, partition }| {
        let node = owner.clone();
        async move {
            let reading = open(&node, Some(version)).await.map_err(|problem| problem.to_string())?;
            reading.mark_heavy();
            let work = tokio::task::spawn_blocking(move || reading.closure.fingerprint(&[partition], 1));
            work.await.map_err(|error| error.to_string())?.map_err(|error| error.to_string())
        }
    });
}

/// The fingerprint of a version, each partition's part computed by a node that holds it.
pub async fn fingerprint(node: &Arc<Node>, version: u64) -> Result<Fingerprint, Problem> {
    let _keeps_version = node.consensus.open(Purpose::Read(version)).await?;
    let catalog = node.consensus.local();
    let partitions = catalog.closure(version).map_or(0, |closure| closure.partitions.len());
    let workers: u32 = catalog.nodes.values().map(|node| node.profile.workers).sum();
    let parts = stream::iter(0..partitions)
        .map(|partition| part(node, &catalog, FingerprintOf { version, partition }));
    let merge = async |mut whole: Fingerprint, part| {
        whole.merge(part);
        Ok(whole)
    };
    parts.buffer_unordered(workers.max(1) as usize).try_fold(Fingerprint::default(), merge).await
}

async fn part(node: &Node, catalog: &Catalog, request: FingerprintOf) -> Result<Fingerprint, Problem> {
    let mut trouble = "no node that is up holds it".to_owned();
    for server in catalog.servers(&catalog.closures[&request.version], request.partition as u32) {
        let call = node.network.call(&catalog.nodes[&server].profile.address, &request, FINGERPRINT_TIME_MAX);
        trouble = match node.while_up(server, call).await {
            Ok(Ok(Ok(part))) => return Ok(part),
            Ok(Ok(Err(why))) => why,
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
    }
    Err(Problem::retry(format!("cannot read partition {}: {trouble}", request.partition)))
}
