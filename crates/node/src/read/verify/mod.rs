//! `/versions/{n}/verify`: audits a version, each file and partition on a node that holds it.
//!
//! A check that cannot be made is a 503 or a reported problem, never a pass. Each node that takes part is an
//! [`auditor`] for as long as its channel from here stays open, so the work stops everywhere when the client leaves.

mod audit;
pub(super) mod auditor;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde::Deserialize;
use tessera_api::Verifying;
use tokio::sync::watch;

use self::audit::Audit;
use super::{leaves, open};
use crate::{Node, http::Problem};

const SAMPLE: usize = 1000;

#[derive(Deserialize)]
pub(super) struct Options {
    /// About how many facts to prove.
    sample: Option<usize>,
    /// Check nothing but the number of triples.
    #[serde(default, rename = "fingerprint-only")]
    fingerprint_only: bool,
    /// Answer with lines of [`Verifying`].
    #[serde(default)]
    progress: bool,
}

pub(super) async fn endpoint(
    State(node): State<Arc<Node>>,
    Path(version): Path<u64>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    let reading = open(&node, Some(version)).await?;
    let permit = node.reads.admission.export().await?;
    let keeps_version = reading.hold_now(&node).await?;
    let catalog = node.catalog().await?;
    // A cluster that has just restarted has yet to note who is up. That is no loss of copies.
    if !catalog.nodes.keys().any(|&node| catalog.is_up(node)) {
        return Err(crate::Error::unavailable("the nodes are starting").into());
    }
    let closure = catalog
        .closure(version)
        .ok_or_else(|| Problem::gone(format!("version {version} has been dropped")))?;
    let (progress, watched) = watch::channel(Verifying::Step { step: String::new(), done: 0, total: 0 });
    let sample = (!options.fingerprint_only).then(|| options.sample.unwrap_or(SAMPLE));
    let verification = async move {
        let _until_done = (permit, keeps_version);
        let audit =
            Audit { node: node.clone(), catalog, closure, version, progress, findings: Mutex::default() };
        let found = audit.run(sample).await;
        // What a purge has erased meanwhile is no damage.
        leaves::check_kept(&*node.catalog().await?, version)?;
        found.map_err(Problem::from)
    };
    if !options.progress {
        return Ok(Json(verification.await?).into_response());
    }
    let steps = stream::unfold(watched, async |mut watched| {
        watched.changed().await.ok()?;
        let step = watched.borrow_and_update().clone();
        Some((step, watched))
    });
    let end = verification
        .map(|end| end.map_or_else(|problem| Verifying::Failed(problem.to_string()), Verifying::Done));
    let line = |news| Ok::<_, Infallible>(serde_json::to_string(&news).expect("news is JSON") + "\n");
    let lines = Body::from_stream(stream::select(steps, end.into_stream()).map(line));
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], lines).into_response())
}
