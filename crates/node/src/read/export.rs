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
use tessera_catalog::ChangeRoute;
use tessera_failpoints::failpoint;
use tessera_peer::Throttle;
use tessera_query::{Closure, Comparison, Error, Form};

use super::{Reading, find_version, open, sparql::version_headers, steps::Sum};
use crate::{Node, clock::now_ms, http::Problem, priority::in_background};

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
    let reading = open(&node, number_of(&version)?).await?;
    let version = reading.version;
    stream(
        node,
        http,
        ("application/n-triples", version),
        vec![reading],
        move |closures, threads, mut out| closures[0].export(form, threads, &mut out).map(drop),
    )
    .await
}

pub(super) async fn changes(
    State(node): State<Arc<Node>>,
    Path(version): Path<String>,
    Query(Options { form, since }): Query<Options>,
    http: http::Version,
) -> Result<Response, Problem> {
    let (number, catalog) = (number_of(&version)?, node.catalog().await?);
    let version = find_version(&catalog, number)?.version;
    let before = || catalog.versions.range(..version).next_back().map_or(0, |(it, _)| *it);
    let since = find_version(&catalog, Some(since.unwrap_or_else(before)))?.version;
    let gone =
        || Problem::gone(format!("the changes between versions {since} and {version} are no longer kept"));
    let ChangeRoute { steps, compared } =
        catalog.change_route(since.min(version), since.max(version), now_ms()).ok_or_else(gone)?;
    failpoint("changes-before-hold");
    let is_reversed = since > version;
    let ends = compared.map(|(earlier, later)| if is_reversed { [later, earlier] } else { [earlier, later] });
    let readings = ends.into_iter().flatten().map(|end| Reading::new(&node, &catalog, Some(end)));
    let readings = readings.collect::<Result<_, _>>()?;
    let same_ids = ends.is_some_and(|[from, to]| catalog.have_same_ids(from, to));
    // Adding up many steps takes as much memory as a heavy query.
    let place = if steps.is_empty() { None } else { Some(node.reads.admission.heavy_query().await?) };
    stream(node, http, ("application/rdf-patch", version), readings, move |closures, threads, out| {
        let (mut sum, _until_done) = (Sum::new(&steps, form, is_reversed, out)?, place);
        if let Some([from, to]) = ends {
            Comparison { from: (from, &closures[0]), to: (to, &closures[1]), same_ids }
                .patch(form, threads, &mut sum)?;
        }
        Ok(sum.finish()?)
    })
    .await
    // A version may have been dropped since the route was chosen, and its changes still be kept.
    .map_err(Problem::retry_if_gone)
}

/// `None` is the latest.
fn number_of(version: &str) -> Result<Option<u64>, Problem> {
    let unknown = |_| Problem::not_found(format!("{version} is neither a version number nor `latest`"));
    (version != "latest").then(|| version.parse()).transpose().map_err(unknown)
}

/// Answers, in the name of `version`, with what `write` makes of `readings` on so many threads.
async fn stream(
    node: Arc<Node>,
    http: http::Version,
    (media_type, version): (&'static str, u64),
    readings: Vec<Reading>,
    write: impl FnOnce(&[Closure], usize, &mut (dyn Write + Send)) -> Result<(), Error> + Send + 'static,
) -> Result<Response, Problem> {
    let permit = node.reads.admission.export().await?;
    let threads = node.reads.admission.export_threads(EXPORT_THREADS).await?;
    let mut keep_versions = Vec::new();
    for reading in &readings {
        keep_versions.push(reading.hold_now(&node).await?);
        reading.mark_heavy();
    }
    let cancelled =
        readings.last().map_or_else(|| node.stopped.child_token(), |it| it.replicas.cancelled.clone());
    let body = super::stream::body(http, cancelled, move |out| {
        let _until_done = (permit, keep_versions);
        let names_bytes = node.config.memory().export_names() as usize;
        let closures = Vec::from_iter(readings.iter().map(|it| it.closure.naming_within(names_bytes)));
        Ok(in_background(|| {
            write(&closures, threads.num_permits(), &mut Throttled(&node.network.throttle, out))
        })?)
    });
    Ok((version_headers(version), [(CONTENT_TYPE, media_type)], body.await?).into_response())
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
