//! `/store`: the SPARQL 1.1 Graph Store HTTP Protocol, with graphs named by a parameter.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::{CONTENT_TYPE, IF_NONE_MATCH};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use serde::Deserialize;
use tessera_api::BatchKind;
use tessera_ingest::Condition;
use tessera_node::{Error, Node};
use tessera_rdf::{Format, UNNAMED_GRAPH, means_unnamed_graph};
use tessera_read::Reads;

use crate::batches::{check_length, save_body};
use crate::output::version_headers;
use crate::parameters::{Parameters, TIME_LIMIT_MAX, header};
use crate::write::{WriteRequest, publish_waiting};
use crate::{Problem, sparql};

#[derive(Deserialize)]
pub(crate) struct ReadOptions {
    graph: Option<String>,
    default: Option<String>,
    version: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WriteOptions {
    graph: Option<String>,
    default: Option<String>,
    wait: Option<bool>,
}

/// The IRI of the graph that the parameters of these names mean, or `None` for the unnamed graph.
fn graph_named(graph: Option<String>, default: Option<String>) -> Result<Option<String>, Problem> {
    match (graph, default.as_deref()) {
        (Some(iri), None) if !iri.is_empty() => Ok(Some(iri).filter(|iri| !means_unnamed_graph(iri))),
        (None, Some("" | "true")) => Ok(None),
        _ => Err(Problem::bad_request("name one graph, with either ?graph=IRI or ?default")),
    }
}

pub(crate) async fn read(
    State(node): State<Arc<Node>>,
    Extension(reads): Extension<Arc<Reads>>,
    Query(target): Query<ReadOptions>,
    head: Parts,
) -> Result<Response, Problem> {
    let (graph, mut parameters) = (
        graph_named(target.graph, target.default)?,
        Parameters { time_limit: TIME_LIMIT_MAX, ..Default::default() },
    );
    parameters.dataset.add(graph.as_deref().unwrap_or(UNNAMED_GRAPH), false)?;
    let reader = reads.versions.open(target.version).await?;
    let version = reader.version;
    if graph.is_some()
        && !reads.versions.open_in(&node.consensus.local(), Some(version))?.has_graph(graph).await?
    {
        let absent = Problem::not_found(format!("the graph holds nothing in version {version}"));
        return Ok((version_headers(&reads, version), absent).into_response());
    }
    sparql::answer(&reads, reader, &head, "CONSTRUCT WHERE { ?s ?p ?o }".into(), &parameters).await
}

pub(crate) async fn write(
    State(node): State<Arc<Node>>,
    Extension(reads): Extension<Arc<Reads>>,
    Query(target): Query<WriteOptions>,
    head: Parts,
    body: Body,
) -> Result<Response, Problem> {
    let format = Format::from_media_type(header(&head, CONTENT_TYPE));
    let has_quads = matches!(format, Some(Format::NQuads | Format::TriG | Format::JsonLd));
    let is_dataset =
        has_quads && head.method == Method::POST && target.graph.is_none() && target.default.is_none();
    let graph = if is_dataset { None } else { graph_named(target.graph, target.default)? };
    let write = WriteRequest::new(&head, target.wait.unwrap_or(true))?;
    // A version that cannot be read must not keep a batch from being saved.
    let existed = async || reads.versions.open(None).await?.has_graph(graph.clone()).await;
    let must_create = head.headers.contains_key(IF_NONE_MATCH);
    let creates = head.method != Method::DELETE
        && !is_dataset
        && (must_create || existed().await.is_ok_and(|existed| !existed));
    let kind = if head.method == Method::POST { BatchKind::Add } else { BatchKind::Replace };
    let mut new = write.batch(kind, graph.clone());
    match header(&head, IF_NONE_MATCH) {
        "" => {}
        "*" if new.condition.is_none() && !is_dataset => {
            let reads = reads.clone();
            let test = move || version_without(node.clone(), reads.clone(), graph.clone()).boxed();
            new.condition = Some(Condition::Passes(Box::new(test)));
        }
        _ => return Err(Problem::bad_request("a write takes either If-Match, or If-None-Match: *")),
    }
    let (_, batch) = match head.method {
        Method::DELETE => write.uploads.save_chunks(new, std::iter::empty()).await?,
        _ => {
            check_length(head.version, &head.headers)?;
            save_body(&write.uploads, new, &head.headers, body).await?
        }
    };
    let status = if creates && batch.triples > 0 { StatusCode::CREATED } else { StatusCode::OK };
    write.respond(&reads, batch, status).await
}

/// The latest version, unless `graph` holds something in it. Changes that are only saved are published first.
async fn version_without(node: Arc<Node>, reads: Arc<Reads>, graph: Option<String>) -> Result<u64, Error> {
    if !publish_waiting(&node).await? {
        return Err(Error::unavailable(
            "whether the graph exists depends on batches that no run has published",
        ));
    }
    let reader = reads.versions.open(None).await?;
    let version = reader.version;
    match reader.has_graph(graph).await? {
        true => Err(Error::Unmet(format!("the graph exists in version {version}"))),
        false => Ok(version),
    }
}
