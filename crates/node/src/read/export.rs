//! A whole version as N-Triples, and the difference between two as an RDF Patch.

use std::{
    io::{self, Write},
    sync::Arc,
    thread,
};

use axum::{
    extract::{Path, Query, State},
    http::{self, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use tessera_peer::Throttle;
use tessera_query::{Closure, Comparison, Error, Form};

use super::{Reading, open, sparql::version_headers};
use crate::{Node, http::Problem, priority::in_background};

/// Each mostly waits for the owners.
const EXPORT_THREADS: usize = 4;

/// Small, so that a run gets most of the link: all nodes wait for the slowest.
const TURN_BYTES_MAX: usize = 32 << 10;

#[derive(Deserialize)]
pub(super) struct Options {
    #[serde(default)]
    form: Form,
    since: Option<u64>,
}

pub(super) async fn triples(
    State(node): State<Arc<Node>>,
    Path(version): Path<String>,
    Query(Options { form, .. }): Query<Options>,
    http: http::Version,
) -> Result<Response, Problem> {
    let reading = open_named(&node, &version).await?;
    stream(node, http, "application/n-triples", [reading], move |[closure], threads, mut out| {
        closure.export(form, threads, &mut out)
    })
    .await
}

pub(super) async fn changes(
    State(node): State<Arc<Node>>,
    Path(version): Path<String>,
    Query(Options { form, since }): Query<Options>,
    http: http::Version,
) -> Result<Response, Problem> {
    let later = open_named(&node, &version).await?;
    let version = later.version;
    let before = || node.consensus.local().versions.range(..version).next_back().map_or(0, |(it, _)| *it);
    let since = since.unwrap_or_else(before);
    let earlier = open(&node, Some(since)).await?;
    let same_ids = node.consensus.local().have_same_ids(since, version);
    stream(
        node,
        http,
        "application/rdf-patch",
        [later, earlier],
        move |[later, earlier], threads, mut out| {
            Comparison { from: (since, &earlier), to: (version, &later), same_ids }
                .patch(form, threads, &mut out)
        },
    )
    .await
}

async fn open_named(node: &Arc<Node>, version: &str) -> Result<Reading, Problem> {
    let unknown = |_| Problem::not_found(format!("{version} is neither a version number nor `latest`"));
    Ok(open(node, (version != "latest").then(|| version.parse()).transpose().map_err(unknown)?).await?)
}

/// Answers, in the name of the first of `readings`, with what `write` makes of them on so many threads.
async fn stream<const N: usize>(
    node: Arc<Node>,
    http: http::Version,
    media_type: &'static str,
    readings: [Reading; N],
    write: impl FnOnce([Closure; N], usize, &mut (dyn Write + Send)) -> Result<u64, Error> + Send + 'static,
) -> Result<Response, Problem> {
    let permit = node.reads.admission.export().await?;
    let threads = node.reads.admission.export_threads(EXPORT_THREADS).await?;
    let mut keep_versions = Vec::new();
    for reading in &readings {
        keep_versions.push(reading.hold_now(&node).await?);
        reading.mark_heavy();
    }
    let headers = version_headers(readings[0].version);
    let body = super::stream::body(http, readings[0].replicas.cancelled.clone(), move |out| {
        let _until_done = (permit, keep_versions);
        let closures =
            readings.map(|it| it.closure.naming_within(node.config.memory().export_names() as usize));
        in_background(|| {
            write(closures, threads.num_permits(), &mut Throttled(&node.network.throttle, out))
        })?;
        Ok(())
    });
    Ok((headers, [(CONTENT_TYPE, media_type)], body.await?).into_response())
}

struct Throttled<'a, W>(&'a Throttle, W);

impl<W: Write> Write for Throttled<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (allowed, pause) = self.0.take_turn(bytes.len().min(TURN_BYTES_MAX));
        thread::sleep(pause);
        self.1.write(&bytes[..allowed])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}
