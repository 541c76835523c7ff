//! The routes of the archive, and the one place where answers wait for it.
//!
//! A client takes more than the answer to a write for an acknowledgement. After a 503 it may find its batch listed, or its draft gone,
//! and send nothing. So every route waits unless it is listed here, and a new one cannot be forgotten.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::put;
use axum::{Extension, Json, Router};
use tessera_api::{BATCH_HEADER, SettingKind};
use tessera_backup::Archiver;
use tessera_catalog::SettingCommand;
use tessera_node::{Node, now_ms};

use crate::admin::{StatusAnswer, WithCaller, change};
use crate::status::describe;
use crate::{Caller, Problem};

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new().route("/admin/archive", put(set_place)).route("/admin/archive/wait", put(set_waiting))
}

async fn set_place(
    State(node): State<Arc<Node>>,
    Extension(archiver): Extension<Arc<Archiver>>,
    caller: WithCaller,
    Json(place): Json<Option<String>>,
) -> StatusAnswer {
    archiver.set_place(place.clone()).await?;
    // Not before: a place that is refused may have a key in it.
    caller.changes(place.unwrap_or_else(|| "no archive".to_owned()));
    Ok(Json(describe(&node, &node.consensus.local())))
}

async fn set_waiting(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    Json(waits): Json<bool>,
) -> StatusAnswer {
    caller.changes(waits.to_string());
    let catalog = node.catalog().await?;
    if waits && catalog.settings.archive().is_none() {
        return Err(Problem::conflict("there is no archive to wait for; name its place"));
    }
    let changes = vec![(catalog.archive_wait_option(), waits.then(String::new))];
    change(&node, SettingCommand::Set { kind: SettingKind::Option, changes, at_ms: now_ms() }.into()).await
}

/// Holds an answer back until the archive has all that it may tell of, if the cluster waits for its archive.
pub(crate) async fn wait(State(archiver): State<Arc<Archiver>>, request: Request, next: Next) -> Response {
    let (caller, uri) = (request.extensions().get::<Arc<Caller>>().cloned(), request.uri().clone());
    let mut response = next.run(request).await;
    // Even a refusal may tell a retry that its work is done, as "no such draft" does.
    let may_tell = !response.status().is_server_error() && response.status() != StatusCode::BAD_REQUEST;
    if may_tell
        && caller.is_some_and(|it| may_acknowledge(uri.path(), it.audit.only_reads()))
        && let Err(error) = archiver.wait().await
    {
        let batch = response.headers_mut().remove(BATCH_HEADER);
        response = Problem::from(error).into_response();
        response
            .headers_mut()
            .extend(batch.map(|id| (axum::http::HeaderName::from_static(BATCH_HEADER), id)));
    }
    response
}

fn may_acknowledge(path: &str, only_reads: bool) -> bool {
    match Vec::from_iter(path.split('/').skip(1))[..] {
        // Queries and runs go on while the archive hangs. What they give can be computed again.
        ["sparql" | "store" | "validation", ..] => !only_reads,
        ["versions" | "graphs" | "prefixes" | "explain" | "queries" | "runs", ..] => false,
        // An operator needs these to mend the archive or the cluster.
        ["status" | "metrics" | "whoami"] | ["admin", "archive"] => false,
        ["admin", "turn" | "nodes" | "recover" | "backup" | "restore", ..] => false,
        _ => true,
    }
}
