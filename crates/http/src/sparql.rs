//! `/sparql`, which is the SPARQL 1.1 Protocol, and `/queries`.

use std::pin::pin;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE, IF_NONE_MATCH};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get};
use axum::{Extension, Json, Router};
use futures::future::{Either, select};
use tessera_api::{RunningQueries, RunningQuery};
use tessera_node::Node;
use tessera_read::{QueryOutput, QueryRequest, Reads, VersionName, VersionReader};

use crate::draft_bases::{catch_up, make_readable};
use crate::metrics::QueryTimer;
use crate::output::{body, etag, version_headers};
use crate::parameters::{Parameters, header};
use crate::update::update;
use crate::{Caller, Problem, Reading};

const DESCRIPTION: &str = r#"@prefix sd: <http://www.w3.org/ns/sparql-service-description#> .
@prefix formats: <http://www.w3.org/ns/formats/> .

[] a sd:Service ;
    sd:endpoint <> ;
    sd:supportedLanguage sd:SPARQL11Query, sd:SPARQL11Update ;
    sd:resultFormat formats:SPARQL_Results_JSON, formats:SPARQL_Results_XML, formats:SPARQL_Results_CSV,
        formats:SPARQL_Results_TSV, formats:Turtle, formats:N-Triples, formats:RDF_XML ;
    sd:defaultDataset [ a sd:Dataset ; sd:defaultGraph [ a sd:Graph ] ] .
"#;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/sparql", get(endpoint).post(endpoint))
        .route("/queries", get(list))
        .route("/queries/{id}", delete(cancel))
}

async fn endpoint(
    State(node): State<Arc<Node>>,
    Extension(reads): Extension<Arc<Reads>>,
    mut head: Parts,
    body: Body,
) -> Result<Response, Problem> {
    let mut parameters = Parameters::read(&head, body).await?;
    if let Some(text) = parameters.update.take() {
        crate::in_dataset::confine(&node, &mut head).await?;
        // An update may be what mends the draft, and is evaluated again when that is published.
        if parameters.draft.0.is_some() {
            Box::pin(catch_up(&head, &parameters.draft)).await?;
        }
        let update = Box::pin(update(&node, &reads, &head, text, parameters));
        return crate::turn::from_now_on(&node, update).await;
    }
    let Some(text) = &parameters.query else {
        return match (&head.method, head.uri.query()) {
            (&Method::POST, _) | (_, Some(_)) => {
                Err(Problem::bad_request("the parameter `query` or `update` is missing"))
            }
            _ => {
                Caller::of(&head).confirm(&node).await?;
                Ok(([(CONTENT_TYPE, "text/turtle")], DESCRIPTION).into_response())
            }
        };
    };
    Caller::of(&head).audit.note_question(text);
    make_readable(&head, &parameters.draft).await?;
    let timer = QueryTimer::start(&node);
    Ok(timer.until_sent(answer_when_confirmed(&node, &reads, &head, text, &parameters).await?))
}

async fn answer_when_confirmed(
    node: &Node,
    reads: &Reads,
    head: &Parts,
    text: &str,
    parameters: &Parameters,
) -> Result<Response, Problem> {
    let answer = |reader| answer(reads, reader, head, text.to_owned(), parameters);
    let reading = Reading { draft: parameters.draft.clone(), ..Reading::of(head) };
    let mut confirmed = pin!(reads.versions.open(reading.wanted(parameters.version.clone())));
    // Asking the leader takes as long as a look-up, so both are done at once. Nothing is sent until it has agreed.
    let guess = |number| reads.versions.open_in(&node.consensus.local(), number).ok();
    let guess = match parameters.version {
        _ if reading.draft.0.is_some() || reading.dataset.is_some() || !node.consensus.is_ready() => None,
        None => guess(None),
        Some(VersionName::Number(number)) if !tessera_catalog::is_preview(number) => guess(Some(number)),
        Some(_) => None,
    };
    let Some(guess) = guess else {
        return answer(confirmed.await?).await;
    };
    let guessed = guess.version;
    let (reader, early) = match select(&mut confirmed, Box::pin(answer(guess))).await {
        Either::Left((reader, under_way)) => (reader?, Either::Left(under_way)),
        Either::Right((early, confirmed)) => (confirmed.await?, Either::Right(async { early })),
    };
    if reader.version == guessed {
        return early.await;
    }
    drop(early);
    answer(reader).await
}

/// Whether the client says that it has an answer from this closure.
pub(crate) fn is_known(head: &Parts, reader: &VersionReader) -> bool {
    let tag = etag(&reader.name);
    header(head, IF_NONE_MATCH).split(',').any(|known| known.trim() == tag)
}

pub(crate) async fn answer(
    reads: &Reads,
    reader: VersionReader,
    head: &Parts,
    text: String,
    &Parameters { view, ref dataset, plan, time_limit, .. }: &Parameters,
) -> Result<Response, Problem> {
    let headers = version_headers(&reader.name);
    if is_known(head, &reader) && head.method != Method::POST && !reads.queries.may_vary(&text) {
        return Ok((StatusCode::NOT_MODIFIED, headers).into_response());
    }
    let (base_iri, dataset, accept) =
        (tessera_query::BASE_IRI.to_owned(), dataset.clone(), header(head, ACCEPT).to_owned());
    let request = QueryRequest { text, base_iri, view, dataset, plan, accept, time_limit };
    let QueryOutput { media_type, output, rows } =
        reads.queries.answer(reader, request, Caller::of(head).principal()).await?;
    let output = Caller::of(head).audit.until_sent(output, rows);
    let charset = if media_type.starts_with("text/") { "; charset=utf-8" } else { "" };
    Ok((headers, [(CONTENT_TYPE, format!("{media_type}{charset}"))], body(output, head.version)?)
        .into_response())
}

async fn list(
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
) -> Result<Json<RunningQueries>, Problem> {
    Ok(Json(reads.queries.running.list(caller.principal()).await?))
}

async fn cancel(
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(id): Path<String>,
) -> Result<Json<RunningQuery>, Problem> {
    Ok(Json(reads.queries.running.cancel(caller.principal(), &id).await?))
}
