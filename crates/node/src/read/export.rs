//! A whole version as N-Triples.

use std::{
    io::{self, Write},
    sync::Arc,
    time::Instant,
};

use axum::{
    extract::{Path, Query, State},
    http::{self, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use tessera_catalog::Purpose;
use tessera_query::Form;

use super::{admission::Admission, open, sparql::version_headers};
use crate::{Node, http::Problem, priority::in_background};

/// Each mostly waits for the owners. Together they hold a few hundred MiB at most.
const EXPORT_THREADS: usize = 4;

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
        in_background(|| {
            reading.closure.export(form, EXPORT_THREADS, &mut Paced(&node.reads.admission, out))
        })?;
        Ok(())
    });
    Ok((headers, [(CONTENT_TYPE, "application/n-triples")], body.await?).into_response())
}

struct Paced<'a, W>(&'a Admission, W);

impl<W: Write> Write for Paced<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        std::thread::sleep(self.0.export_pause(bytes.len(), Instant::now()));
        self.1.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}
