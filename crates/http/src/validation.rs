//! The routes of SHACL: the standing shapes, and the report of a version.

use std::sync::Arc;

use axum::extract::{Query, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use serde::Deserialize;
use tessera_api as api;
use tessera_catalog::{Catalog, SettingCommand, StandingShapes};
use tessera_node::{Node, now_ms};
use tessera_read::{Reads, unpack_shapes};

use crate::Problem;
use crate::admin::{StatusAnswer, WithCaller, change};
use crate::body::bytes_max;
use crate::output::{body, version_headers};
use crate::tags::named;

const TURTLE: &str = "text/turtle; charset=utf-8";

type WithReads = Extension<Arc<Reads>>;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/validation", get(report).post(report))
        .route("/admin/shapes", get(shapes).put(set_shapes).delete(clear_shapes))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReportOptions {
    version: Option<String>,
    at: Option<String>,
    infer: Option<bool>,
}

/// A `POST` brings shapes of its own.
async fn report(
    State(node): State<Arc<Node>>,
    reads: WithReads,
    Query(options): Query<ReportOptions>,
    reading: crate::Reading,
    request: Request,
) -> Result<Response, Problem> {
    let http = request.version();
    let mut shapes = match request.method() == Method::POST {
        true => shapes_in(&reads, request).await?,
        false => standing(&*node.catalog().await?)?.clone(),
    };
    shapes.infer = options.infer.unwrap_or(shapes.infer);
    let reader = reads
        .versions
        .open(reading.wanted(named(options.version.as_deref(), options.at.as_deref())?))
        .await?;
    // The version's tag would not do for the report, which changes with the shapes.
    let mut names = version_headers(&reader.name);
    names.0.retain(|(name, _)| name != axum::http::header::ETAG);
    let report = reads.queries.validation_report(reader, shapes).await?;
    Ok((names, [(CONTENT_TYPE, TURTLE)], body(report, http)?).into_response())
}

async fn shapes(State(node): State<Arc<Node>>) -> Result<impl IntoResponse, Problem> {
    Ok(([(CONTENT_TYPE, TURTLE)], unpack_shapes(standing(&*node.catalog().await?)?)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ShapesOptions {
    #[serde(default)]
    infer: bool,
}

async fn set_shapes(
    State(node): State<Arc<Node>>,
    reads: WithReads,
    caller: WithCaller,
    Query(ShapesOptions { infer }): Query<ShapesOptions>,
    request: Request,
) -> StatusAnswer {
    caller.changes("the shapes".to_owned());
    let shapes = StandingShapes { number: now_ms(), infer, ..shapes_in(&reads, request).await? };
    change(&node, SettingCommand::SetShapes { shapes }.into()).await
}

async fn clear_shapes(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    _: Query<ShapesOptions>,
) -> StatusAnswer {
    caller.changes("no shapes".to_owned());
    let shapes = StandingShapes { number: now_ms(), ..StandingShapes::default() };
    change(&node, SettingCommand::SetShapes { shapes }.into()).await
}

fn standing(catalog: &Catalog) -> Result<&StandingShapes, Problem> {
    catalog
        .standing_shapes()
        .ok_or_else(|| Problem::not_found("the cluster has no shapes; see `tessera admin shapes`"))
}

async fn shapes_in(reads: &Reads, request: Request) -> Result<StandingShapes, Problem> {
    crate::body::check_length(request.version(), request.headers())?;
    let bytes_max = bytes_max(request.extensions(), request.body());
    let bytes = axum::body::to_bytes(request.into_body(), bytes_max as usize).await.map_err(|error| {
        match error.into_inner().is::<http_body_util::LengthLimitError>() {
            true => Problem::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                "shapes may have 12 MiB, or 3 MiB without a Content-Length",
            ),
            false => Problem::retry("the request broke off"),
        }
    })?;
    let turtle = String::from_utf8(bytes.into())
        .map_err(|_| Problem::bad_request("the shapes must be Turtle, in UTF-8"))?;
    Ok(reads.queries.pack_shapes(turtle).await?)
}

/// The shapes for a backup, unless they have never been set.
pub fn past_shapes(shapes: &StandingShapes) -> Option<api::PastShapes> {
    let &StandingShapes { number, infer, ref seen, .. } = shapes;
    (number > 0).then(|| api::PastShapes { number, infer, graph: unpack_shapes(shapes), seen: seen.clone() })
}

/// The command that restores the shapes of a backup, if it has any.
pub(crate) async fn to_restore(
    reads: &Reads,
    past: Option<api::PastShapes>,
) -> Result<StandingShapes, Problem> {
    let Some(api::PastShapes { number, infer, graph, seen }) = past else {
        return Ok(StandingShapes::default());
    };
    let packed =
        if graph.is_empty() { StandingShapes::default() } else { reads.queries.pack_shapes(graph).await? };
    Ok(StandingShapes { number, infer, seen, ..packed })
}
