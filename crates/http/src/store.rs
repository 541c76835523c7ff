//! `/store`: the SPARQL 1.1 Graph Store HTTP Protocol, with graphs named by a parameter.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE, IF_NONE_MATCH};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use serde::Deserialize;
use tessera_api::{Batch, BatchKind, GraphPatterns};
use tessera_catalog::{Catalog, Position};
use tessera_ingest::Condition;
use tessera_node::{Error, Node};
use tessera_query::{Exported, Syntax};
use tessera_rdf::{Format, UNNAMED_GRAPH, graph_hash, means_unnamed_graph};
use tessera_read::{Reads, negotiate};

use crate::body::{check_length, in_turn, while_wanted};
use crate::draft_checks::ONLY_EMPTIES;
use crate::output::version_headers;
use crate::parameters::{Parameters, TIME_LIMIT_MAX, header};
use crate::save::{encoding, save_body};
use crate::tags::named;
use crate::versions::export;
use crate::write::{TRIES_MAX, WriteRequest, publish_waiting};
use crate::{InDraft, Problem, Reading, sparql};

const EXPORTED_TRIPLES_MIN: u64 = 20_000;
/// Those of a query's graph, each with the media type under which N-Triples will do for it.
const SYNTAXES: [(&str, Option<&str>); 3] = [
    ("text/turtle", Some("text/turtle; charset=utf-8")),
    ("application/n-triples", Some("application/n-triples")),
    ("application/rdf+xml", None),
];

#[derive(Deserialize)]
pub(crate) struct ReadOptions {
    graph: Option<String>,
    default: Option<String>,
    version: Option<String>,
    at: Option<String>,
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
    let reader = reads
        .versions
        .open(Reading::of(&head).wanted(named(target.version.as_deref(), target.at.as_deref())?))
        .await?;
    // A query costs several times as much for each triple, but waits for no other export.
    let lines = negotiate(header(&head, ACCEPT), &SYNTAXES).and_then(|it| it.1);
    let lines =
        lines.filter(|_| !graph.iter().any(|it| it.ends_with('*')) && !sparql::is_known(&head, &reader));
    let counter = reads.versions.open_in(&node.consensus.local(), Some(reader.version))?;
    let size =
        counter.size_up_to(graph.clone(), if lines.is_some() { EXPORTED_TRIPLES_MIN } else { 1 }).await?;
    if let Some(media_type) = lines.filter(|_| size >= EXPORTED_TRIPLES_MIN) {
        let graphs = GraphPatterns(vec![graph.unwrap_or(UNNAMED_GRAPH.into())]);
        return export(&reads, reader, Exported::Asserted(graphs, Syntax::NTriples), media_type, &head).await;
    } else if graph.is_some() && size == 0 {
        let absent = Problem::not_found(format!("the graph holds nothing in {}", reader.name));
        return Ok((version_headers(&reader.name), absent).into_response());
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
    crate::turn::from_now_on(&node.clone(), Box::pin(change(node, reads, target, head, body))).await
}

async fn change(
    node: Arc<Node>,
    reads: Arc<Reads>,
    target: WriteOptions,
    head: Parts,
    body: Body,
) -> Result<Response, Problem> {
    let format = Format::from_media_type(header(&head, CONTENT_TYPE));
    let has_quads = matches!(format, Some(Format::NQuads | Format::TriG | Format::JsonLd));
    let is_dataset =
        has_quads && head.method == Method::POST && target.graph.is_none() && target.default.is_none();
    let graph = if is_dataset { None } else { graph_named(target.graph, target.default)? };
    let write = WriteRequest::new(&head, InDraft::of(&head), target.wait.unwrap_or(true)).await?;
    let is_correction = head.method == Method::PUT && is_correction(&write, graph.as_deref()).await?;
    // A graph that must be empty has no rows to compare.
    let only_adds =
        head.method == Method::POST || (is_correction && head.headers.contains_key(IF_NONE_MATCH));
    let kind = if only_adds { BatchKind::Add } else { BatchKind::Replace };
    let mut new = write.batch(kind, graph.clone());
    new.has_one_graph = !is_dataset;
    new.intent.is_put = head.method == Method::PUT && !is_correction;
    let is_readable = write.caller.readable.has(graph.as_deref());
    match header(&head, IF_NONE_MATCH) {
        "" => {}
        _ if !is_readable => {
            write.caller.require_unconfined("a condition on a graph outside its datasets")?
        }
        "*" if new.condition.is_none() && !is_dataset => {
            let (node, reads, graph) = (node.clone(), reads.clone(), graph.clone());
            let test = move || position_without(node.clone(), reads.clone(), graph.clone()).boxed();
            new.condition = Some(Condition::Passes(Box::new(test)));
        }
        _ => return Err(Problem::bad_request("a write takes either If-Match, or If-None-Match: *")),
    }
    let (_, batch) = match head.method {
        Method::PUT if is_correction && !only_adds => {
            write.caller.writable.check(graph.as_deref())?;
            if !is_readable {
                return Err(crate::update::cannot_compare(graph.as_deref().unwrap_or(UNNAMED_GRAPH)).into());
            }
            check_length(head.version, &head.headers)?;
            let ((body, _until_answered), (format, compression)) =
                (while_wanted(body), encoding(&head.headers)?);
            let (turn, text) = in_turn(&write.uploads, &new.sender, body).await?;
            let syntax = (format, crate::parameters::charset(&head.headers));
            let (content, left_out) =
                write.uploads.read_content(turn, &new, text, syntax, compression).await?;
            let batch = Box::pin(crate::update::make_equal(&reads, &head, &write, graph, content)).await?;
            return write.respond(&reads, Batch { left_out, ..batch }, StatusCode::OK).await;
        }
        Method::DELETE => {
            new.update = Some(Box::new(|| ONLY_EMPTIES.to_owned()));
            write.uploads.save_chunks(new, std::iter::empty()).await?
        }
        _ => {
            check_length(head.version, &head.headers)?;
            save_body(&write.uploads, new, &head.headers, body).await?
        }
    };
    // A version that cannot be read must not hide that the batch has been saved.
    let creates = batch.triples > 0
        && !is_dataset
        && is_readable
        && write.draft.0.is_none()
        && (head.headers.contains_key(IF_NONE_MATCH)
            || existed_before(&node.consensus.local(), &reads, graph, &batch)
                .await
                .is_ok_and(|existed| !existed));
    write.respond(&reads, batch, if creates { StatusCode::CREATED } else { StatusCode::OK }).await
}

/// Whether a `PUT` is to be saved as the rows that differ, since its graph is a source's. For a retry, its first try has decided.
async fn is_correction(write: &WriteRequest, graph: Option<&str>) -> Result<bool, Error> {
    let (catalog, draft) = (write.uploads.node.catalog_with_batch(&write.id).await?, write.draft.name());
    if let Some(first) = catalog.batch_seen_from(draft, &write.id) {
        return Ok(first.source.kind != BatchKind::Replace);
    }
    let sources = write.uploads.sources(&catalog, draft).await?;
    Ok(sources.has_corrections(graph_hash(graph.unwrap_or(UNNAMED_GRAPH))))
}

/// Whether `graph` may have held anything just before `batch`.
async fn existed_before(
    catalog: &Catalog,
    reads: &Reads,
    graph: Option<String>,
    batch: &Batch,
) -> Result<bool, Error> {
    let alongside = match catalog.version(batch.version) {
        Some(record) => record
            .batches
            .iter()
            .chain(&record.withdrawn)
            .map(|id| catalog.batch(id))
            .collect::<Result<_, _>>()?,
        None => Vec::from_iter(catalog.pending_batches().map(|(_, it)| it)),
    };
    let own = GraphPatterns(vec![graph.as_deref().unwrap_or(UNNAMED_GRAPH).to_owned()]);
    // A deletion from every graph fills none, and the status must not tell of one in a hidden graph.
    let may_fill = |it: &tessera_catalog::Batch| match &it.source.traces.reach {
        Some(reach) if it.withdrawn.is_none() => reach.graphs.overlaps(&own),
        _ => it.may_reach(&own),
    };
    let earlier = alongside.into_iter().filter(|it| it.sequence < batch.sequence && may_fill(it));
    match earlier.filter(|it| it.withdrawn != Some(it.version)).max_by_key(|it| it.sequence) {
        Some(last) => Ok(last.delivered_triples() > 0 || last.withdrawn.is_some()),
        None => reads.versions.open_in(catalog, Some(batch.version - 1))?.has_graph(graph).await,
    }
}

/// A position at which `graph` holds nothing. Changes that are only saved are published first.
async fn position_without(
    node: Arc<Node>,
    reads: Arc<Reads>,
    graph: Option<String>,
) -> Result<Position, Error> {
    for _ in 0..TRIES_MAX {
        publish_waiting(&node).await?;
        let catalog = node.catalog().await?;
        if !catalog.has_news() {
            let reader = reads.versions.open_in(&catalog, None)?;
            let exists = Error::Unmet(format!("the graph exists in version {}", reader.version));
            return if reader.has_graph(graph).await? { Err(exists) } else { Ok(catalog.position()) };
        }
    }
    Err(Error::unavailable("other changes keep coming before the condition can be tested"))
}
