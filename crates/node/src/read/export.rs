//! A whole version as N-Triples.

use std::{
    io::{self, Write},
    sync::Arc,
    time::{Duration, Instant},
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

/// Each mostly waits for the owners.
const EXPORT_THREADS: usize = 4;

/// Half of a gigabit link. Exports that filled the link would put every small answer behind a queue of packets.
const BYTES_PER_SECOND_BESIDE_QUERIES: f64 = 64e6;
/// So much may be sent ahead of time, which makes up for oversleeping.
const BURST: Duration = Duration::from_millis(10);
/// With no query for this long, a node exports as fast as it can.
const QUIET_AFTER: Duration = Duration::from_secs(1);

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
            closure.export(form, threads.num_permits(), &mut Paced(&node.reads.admission, out))
        })?;
        Ok(())
    });
    Ok((headers, [(CONTENT_TYPE, "application/n-triples")], body.await?).into_response())
}

/// Of all of a node's exports together.
#[derive(Default)]
pub(super) struct Pace {
    last_query: Option<Instant>,
    /// When the exports will have had the time for what they have written.
    due: Option<Instant>,
}

impl Pace {
    pub fn note_query(&mut self, now: Instant) {
        self.last_query = Some(now);
    }

    fn pause_before(&mut self, bytes: usize, now: Instant) -> Duration {
        if self.last_query.is_none_or(|last| now > last + QUIET_AFTER) {
            return Duration::ZERO;
        }
        let due = now.max(self.due.unwrap_or(now))
            + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_BESIDE_QUERIES);
        self.due.insert(due).saturating_duration_since(now + BURST)
    }
}

struct Paced<'a, W>(&'a Admission, W);

impl<W: Write> Write for Paced<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let pause = self.0.export_pace.lock().pause_before(bytes.len(), Instant::now());
        std::thread::sleep(pause);
        self.1.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.1.flush()
    }
}

#[test]
fn exports_are_held_back_only_beside_queries() {
    let (mut pace, start) = (Pace::default(), Instant::now());
    assert_eq!(pace.pause_before(32_000_000, start), Duration::ZERO);
    pace.note_query(start);
    let pauses = [0, 0, 2].map(|seconds| pace.pause_before(32_000_000, start + Duration::from_secs(seconds)));
    assert_eq!(pauses.map(|pause| pause.as_millis()), [490, 990, 0]);
}
