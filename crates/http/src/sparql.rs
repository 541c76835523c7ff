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
use tessera_api::{BatchKind, RunningQueries, RunningQuery};
use tessera_catalog::Refusal;
use tessera_ingest::Condition;
use tessera_node::{Error, Node};
use tessera_rdf::Scope;
use tessera_read::{QueryOutput, QueryRequest, Reads, UpdateRequest, VersionReader};

use crate::metrics::QueryTimer;
use crate::output::{body, version_headers};
use crate::parameters::{Parameters, header};
use crate::write::{WriteRequest, publish_waiting};
use crate::{Caller, Problem};

/// How often an update that must see every batch is evaluated before the client is asked to come back.
const TRIES_MAX: usize = 20;

/// What the relative IRIs of a query or an update are relative to. It is no address, so that all nodes agree on it for good.
const BASE_IRI: &str = "http://tessera.invalid/";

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
    head: Parts,
    body: Body,
) -> Result<Response, Problem> {
    let mut parameters = Parameters::read(&head, body).await?;
    if let Some(text) = parameters.update.take() {
        return match head.method {
            Method::POST => update(&node, &reads, &head, text, parameters).await,
            _ => Err(Problem::bad_request("an update must be a POST")),
        };
    }
    let Some(text) = &parameters.query else {
        return match (&head.method, head.uri.query()) {
            (&Method::POST, _) | (_, Some(_)) => {
                Err(Problem::bad_request("the parameter `query` or `update` is missing"))
            }
            _ => Ok(([(CONTENT_TYPE, "text/turtle")], DESCRIPTION).into_response()),
        };
    };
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
    let mut confirmed = pin!(reads.versions.open(parameters.version));
    // Asking the leader takes as long as a look-up, so both are done at once. Nothing is sent until it has agreed.
    let local = node.consensus.is_ready().then(|| node.consensus.local());
    let Some(guess) = local.and_then(|catalog| reads.versions.open_in(&catalog, parameters.version).ok())
    else {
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

pub(crate) async fn answer(
    reads: &Reads,
    reader: VersionReader,
    head: &Parts,
    text: String,
    &Parameters { view, ref dataset, plan, time_limit, .. }: &Parameters,
) -> Result<Response, Problem> {
    let headers = version_headers(reader.version);
    let [_, (_, tag), ..] = &headers;
    let is_known = header(head, IF_NONE_MATCH).split(',').any(|known| known.trim() == tag);
    if is_known && head.method != Method::POST && !reads.queries.may_vary(&text) {
        return Ok((StatusCode::NOT_MODIFIED, headers).into_response());
    }
    let (base_iri, dataset, accept) = (BASE_IRI.to_owned(), dataset.clone(), header(head, ACCEPT).to_owned());
    let request = QueryRequest { text, base_iri, view, dataset, plan, accept, time_limit };
    let QueryOutput { media_type, output } =
        reads.queries.answer(reader, request, Caller::of(head).principal()).await?;
    let charset = if media_type.starts_with("text/") { "; charset=utf-8" } else { "" };
    Ok((headers, [(CONTENT_TYPE, format!("{media_type}{charset}"))], body(output, head.version)?)
        .into_response())
}

async fn update(
    node: &Node,
    reads: &Reads,
    head: &Parts,
    text: String,
    parameters: Parameters,
) -> Result<Response, Problem> {
    let Parameters { version, view, using: dataset, deletes_only_unnamed, plan, wait, time_limit, .. } =
        parameters;
    let write = WriteRequest::new(head, wait)?;
    if version.is_some() || plan.is_some() {
        return Err(Problem::bad_request("an update takes neither `version` nor `plan`"));
    }
    let request = Arc::new(UpdateRequest {
        text,
        base_iri: BASE_IRI.to_owned(),
        view,
        dataset,
        deletes_only_unnamed,
        time_limit,
    });
    let reader = Arc::new(reads.versions.open(None).await?);
    let _stop = reader.stop_on_drop();
    let outline = reads.queries.outline(reader.clone(), request.clone()).await?;
    // A retry may find other solutions than the first try did, so the requests are compared and not their contents.
    let digest = outline.reads.then(|| request.digest());
    let first_outcome = async || match node.catalog().await?.batches.get(&write.id) {
        Some(batch) if batch.source.traces.request != digest => {
            Err(Error::from(Refusal::Conflict(write.id.clone())))
        }
        // The first try may have ended between the catalog's yes and the history files.
        Some(batch) => {
            node.consensus.confirm_history(Some(&write.id)).await?;
            Ok(Some(batch.acknowledgement(&write.id)))
        }
        None => Ok(None),
    };
    if outline.reads
        && let Some(batch) = first_outcome().await?
    {
        drop(reader);
        return write.respond(reads, batch, StatusCode::OK).await;
    }

    let save = |reader: Arc<VersionReader>, unchanged_since: Option<u64>| {
        let (mut new, request, uploads) =
            (write.batch(outline.kind, outline.graph.clone()), request.clone(), &write.uploads);
        new.request = digest.clone().map(|digest| (digest, reader.version));
        new.condition = new.condition.or(unchanged_since.map(Condition::Unchanged));
        async move {
            if new.kind == BatchKind::Replace {
                drop(reader);
                return uploads.save_chunks(new, std::iter::empty()).await;
            }
            let _stop = reader.stop_on_drop();
            let (sender, scope) = (Caller::of(head).principal(), Scope::of_batch(&new.id));
            uploads.save_chunks(new, reads.queries.changes(reader, request, sender, scope).await?).await
        }
    };
    let must_see_all = outline.clears_after_copying;
    let saved = if write.if_match.is_none() && (must_see_all || (outline.copies_and_clears && wait)) {
        drop(reader);
        save_after_publishing(node, reads, must_see_all, save).await
    } else {
        match save(reader, None).await {
            // It has read blank nodes whose graph has been replaced since.
            Err(Error::Refused(Refusal::SharedNodes(_))) => {
                save_after_publishing(node, reads, false, save).await
            }
            outcome => outcome,
        }
    };
    let batch = match saved {
        Ok((_, batch)) => batch,
        // The first try may have been under way all this while.
        Err(error) if outline.reads => first_outcome().await?.ok_or(error)?,
        Err(error) => return Err(error.into()),
    };
    write.respond(reads, batch, StatusCode::OK).await
}

/// Publishes the batches that wait, and has `save` work from that version. If it `must_see_all`, it saves on condition that
/// nothing has come since.
async fn save_after_publishing<T, F: Future<Output = Result<T, Error>>>(
    node: &Node,
    reads: &Reads,
    must_see_all: bool,
    save: impl Fn(Arc<VersionReader>, Option<u64>) -> F,
) -> Result<T, Error> {
    let mut is_replaced = false;
    for _ in 0..TRIES_MAX {
        if !publish_waiting(node).await? {
            return Err(Error::unavailable(
                "what the update copies depends on batches that no run has published",
            ));
        }
        let reader = Arc::new(reads.versions.open(None).await?);
        let unchanged_since = must_see_all.then_some(reader.version);
        match save(reader, unchanged_since).await {
            Err(Error::Refused(Refusal::Changed(_))) if must_see_all => is_replaced = false,
            Err(Error::Refused(Refusal::SharedNodes(_))) => is_replaced = true,
            outcome => return outcome,
        }
    }
    Err(Error::unavailable(if is_replaced {
        "a graph whose blank nodes the update has read keeps being replaced"
    } else {
        "other changes keep coming between the copying and the clearing. MOVE does not mind those"
    }))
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
