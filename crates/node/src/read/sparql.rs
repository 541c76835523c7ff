//! `/sparql`: the query operation of the SPARQL 1.1 Protocol.

use std::{
    io::Write,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    body::Body,
    extract::State,
    http::{
        HeaderName, Method, StatusCode,
        header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_NONE_MATCH, VARY},
        request::Parts,
    },
    response::{IntoResponse, Response},
};
use futures::future::{Either, select};
use tessera_query::{
    Error, View,
    sparql::{Limits, NAMED_GRAPHS_REFUSAL, QUERY_BYTES_MAX, Query, UPDATE_REFUSAL},
};

use super::{Reading, admission::Supervisor, negotiate::negotiate, open, stream};
use crate::{Node, http::Problem};

const TIME_LIMIT: Duration = Duration::from_secs(60);
const TIME_LIMIT_MAX: Duration = Duration::from_secs(1800);

/// What forms, rdflib and Jena send when they mean the default graph.
const DEFAULT_GRAPH_NAMES: [&str; 3] = ["", "urn:x-rdflib:default", "urn:x-arq:DefaultGraph"];

const DESCRIPTION: &str = r#"@prefix sd: <http://www.w3.org/ns/sparql-service-description#> .
@prefix formats: <http://www.w3.org/ns/formats/> .

[] a sd:Service ;
    sd:endpoint <> ;
    sd:supportedLanguage sd:SPARQL11Query ;
    sd:resultFormat formats:SPARQL_Results_JSON, formats:SPARQL_Results_XML, formats:SPARQL_Results_CSV,
        formats:SPARQL_Results_TSV, formats:Turtle, formats:N-Triples, formats:RDF_XML ;
    sd:defaultDataset [ a sd:Dataset ; sd:defaultGraph [ a sd:Graph ] ] .
"#;

pub(super) async fn endpoint(
    State(node): State<Arc<Node>>,
    head: Parts,
    body: Body,
) -> Result<Response, Problem> {
    let parameters = Parameters::read(&head, body).await?;
    let Some(text) = &parameters.query else {
        return match (&head.method, head.uri.query()) {
            (&Method::POST, _) | (_, Some(_)) => {
                Err(Problem::bad_request("the parameter `query` is missing"))
            }
            _ => Ok(([(CONTENT_TYPE, "text/turtle")], DESCRIPTION).into_response()),
        };
    };
    let answer = |reading| answer(node.clone(), reading, &head, text.clone(), &parameters);
    let mut confirmed = pin!(open(&node, parameters.version));
    // Asking the leader takes as long as a look-up, so both are done at once. Nothing is sent until it has agreed.
    let local = node.consensus.is_ready().then(|| node.consensus.local());
    let Some(guess) = local.and_then(|catalog| Reading::new(&node, &catalog, parameters.version).ok()) else {
        return answer(confirmed.await?).await;
    };
    let guessed = guess.version;
    let (reading, early) = match select(&mut confirmed, Box::pin(answer(guess))).await {
        Either::Left((reading, under_way)) => (reading?, Either::Left(under_way)),
        Either::Right((early, confirmed)) => (confirmed.await?, Either::Right(async { early })),
    };
    if reading.version == guessed {
        return early.await;
    }
    drop(early);
    answer(reading).await
}

async fn answer(
    node: Arc<Node>,
    reading: Reading,
    head: &Parts,
    text: String,
    &Parameters { view, plan, time_limit, .. }: &Parameters,
) -> Result<Response, Problem> {
    let headers = version_headers(reading.version);
    let [_, (_, tag), ..] = &headers;
    if header(head, IF_NONE_MATCH).split(',').any(|known| known.trim() == tag) && head.method != Method::POST
    {
        return Ok((StatusCode::NOT_MODIFIED, headers).into_response());
    }

    node.network.throttle.note_query();
    let permit = node.reads.admission.look_up().await?;
    let (accept, media_type) = (header(head, ACCEPT).to_owned(), Arc::new(OnceLock::new()));
    let chosen = media_type.clone();
    let body = stream::body(head.version, reading.replicas.cancelled.clone(), move |out| {
        let host = node.clone();
        out.is_place_wanted = Box::new(move || host.reads.admission.are_heavy_queries_waiting());
        let supervisor = Supervisor::new(&node, &reading, permit, time_limit);
        let limits = Limits {
            memory_bytes: node.reads.admission.query_memory_bytes,
            proceed: &|| supervisor.proceed(),
        };
        let base_iri = format!("http://{}/sparql", node.config.advertise);
        let query = Query { text: &text, base_iri: Some(&base_iri), view };
        if plan {
            chosen.get_or_init(|| "text/plain");
            return Ok(out
                .write_all(query.plan(&reading.closure, limits)?.as_bytes())
                .map_err(Error::from)?);
        }
        let choose = |shape: tessera_query::sparql::Shape| {
            let Some(&(name, format)) = negotiate(&accept, shape.formats()) else {
                let names: Vec<_> = shape.formats().iter().map(|(name, _)| *name).collect();
                let why = format!("the answer to this query comes as {}", names.join(", "));
                return Err(Problem::new(StatusCode::NOT_ACCEPTABLE, why));
            };
            chosen.get_or_init(|| name);
            Ok(format)
        };
        query.answer(&reading.closure, limits, choose, &mut supervisor.watch(out))
    });
    let body = body.await?;
    let media_type = media_type.get().expect("the format is chosen before anything is written");
    let charset = if media_type.starts_with("text/") { "; charset=utf-8" } else { "" };
    Ok((headers, [(CONTENT_TYPE, format!("{media_type}{charset}"))], body).into_response())
}

/// Names the version that answers. The tag is weak because rows may come in any order.
pub(super) fn version_headers(version: u64) -> [(HeaderName, String); 4] {
    [
        (HeaderName::from_static("tessera-version"), version.to_string()),
        (ETAG, format!("W/\"{version}\"")),
        // A cache that did not ask could show an older version than a client has seen.
        (CACHE_CONTROL, "no-cache".to_owned()),
        (VARY, "Accept".to_owned()),
    ]
}

fn header(head: &Parts, name: HeaderName) -> &str {
    head.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

struct Parameters {
    query: Option<String>,
    version: Option<u64>,
    view: View,
    plan: bool,
    time_limit: Duration,
}

impl Parameters {
    /// From the URL and, in a POST, from the body.
    async fn read(head: &Parts, body: Body) -> Result<Self, Problem> {
        let mut parameters =
            Self { query: None, version: None, view: View::Expanded, plan: false, time_limit: TIME_LIMIT };
        parameters.set_all(head.uri.query().unwrap_or_default().as_bytes())?;
        if head.method != Method::POST {
            return Ok(parameters);
        }
        // Percent-encoding takes up to three bytes for one.
        let too_long =
            |error| Problem::new(StatusCode::PAYLOAD_TOO_LARGE, format!("cannot read the query: {error}"));
        let body = axum::body::to_bytes(body, 3 * QUERY_BYTES_MAX + 1024).await.map_err(too_long)?;
        let content_type = header(head, CONTENT_TYPE).to_ascii_lowercase().replace([' ', '"'], "");
        match content_type.strip_suffix(";charset=utf-8").unwrap_or(&content_type) {
            "application/x-www-form-urlencoded" => parameters.set_all(&body)?,
            "application/sparql-query" => {
                parameters.set(
                    "query",
                    str::from_utf8(&body).map_err(|_| Problem::bad_request("the query is not UTF-8"))?,
                )?;
            }
            "application/sparql-update" => return Err(Problem::bad_request(UPDATE_REFUSAL)),
            _ => {
                let why = "send application/sparql-query or application/x-www-form-urlencoded, in UTF-8";
                return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why));
            }
        }
        Ok(parameters)
    }

    fn set_all(&mut self, encoded: &[u8]) -> Result<(), Problem> {
        form_urlencoded::parse(encoded).try_for_each(|(name, value)| self.set(&name, &value))
    }

    fn set(&mut self, name: &str, value: &str) -> Result<(), Problem> {
        let must_be = |what: &str| Problem::bad_request(format!("the parameter `{name}` must be {what}"));
        match (name, value) {
            ("query", _) if self.query.is_some() => return Err(must_be("given once")),
            ("query", _) => self.query = Some(value.to_owned()),
            ("version", _) => self.version = Some(value.parse().map_err(|_| must_be("a number"))?),
            ("timeout", _) => {
                let limit = value.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
                self.time_limit = limit.ok_or_else(|| must_be("a number of seconds"))?.min(TIME_LIMIT_MAX);
            }
            ("plan", "true") => self.plan = true,
            ("infer", "false") if self.view != View::Canonical => self.view = View::Asserted,
            ("same-as", "canonical") if self.view != View::Asserted => self.view = View::Canonical,
            ("infer", "false") | ("same-as", "canonical") => {
                return Err(Problem::bad_request(
                    "infer=false sees no cliques, so it excludes same-as=canonical",
                ));
            }
            ("plan", "false") | ("infer", "true") | ("same-as", "expanded") => {}
            ("plan" | "infer", _) => return Err(must_be("true or false")),
            ("same-as", _) => return Err(must_be("expanded or canonical")),
            ("update", _) => return Err(Problem::bad_request(UPDATE_REFUSAL)),
            ("default-graph-uri" | "named-graph-uri", graph) if !DEFAULT_GRAPH_NAMES.contains(&graph) => {
                return Err(Problem::bad_request(NAMED_GRAPHS_REFUSAL));
            }
            // Clients add parameters of their own, such as `format`.
            _ => {}
        }
        Ok(())
    }
}
