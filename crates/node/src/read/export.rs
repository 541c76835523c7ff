//! A whole version as N-Triples.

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
use tessera_catalog::Purpose;
use tessera_peer::Throttle;
use tessera_query::Form;

use super::{open, sparql::version_headers};
use crate::{Node, http::Problem, priority::in_background};

/// Each mostly waits for the owners.
const EXPORT_THREADS: usize = 4;

/// Small, so that a run gets most of the link: all nodes wait for the slowest.
const TURN_BYTES_MAX: usize = 32 << 10;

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
    let threads = node.reads.admission.export_threads(EXPORT_THREADS).await?;
    let keeps_version = node.consensus.open(Purpose::Read(reading.version)).await?;
    let headers = version_headers(reading.version);
    reading.mark_heavy();
    let body = super::stream::body(http, reading.replicas.cancelled.clone(), move |out| {
        let _until_done = (permit, keeps_version);
        let closure = reading.closure.naming_within(node.config.memory().export_names() as usize);
        in_background(|| {
            closure.export(form, threads.num_permits(), &mut Throttled(&node.network.throttle, out))
        })?;
        Ok(())
    });
    Ok((headers, [(CONTENT_TYPE, "application/n-triples")], body.await?).into_response())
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
