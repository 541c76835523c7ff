//! `/sparql`: the SPARQL 1.1 Protocol, and its query operation.

use std::{
    cell::Cell,
    io::{self, Write},
    pin::pin,
    sync::{Arc, OnceLock},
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
use bytes::Bytes;
use futures::future::{Either, select};
use serde::{Deserialize, Serialize};
use tessera_query::{
    Error, View,
    sparql::{Dataset, PlanDetail, Query, Shape},
};
use tessera_sandbox::{Parent, Task};

use super::{
    Reading,
    admission::Supervisor,
    negotiate::negotiate,
    open,
    parameters::{Parameters, base_iri, header},
    running::Listed,
    sandboxed::{Access, Call},
    stream, update,
};
use crate::{
    Node,
    http::{Caller, Problem, QueryTimer},
};

const DESCRIPTION: &str = r#"@prefix sd: <http://www.w3.org/ns/sparql-service-description#> .
@prefix formats: <http://www.w3.org/ns/formats/> .

[] a sd:Service ;
    sd:endpoint <> ;
    sd:supportedLanguage sd:SPARQL11Query, sd:SPARQL11Update ;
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
    if parameters.update.is_some() {
        return match head.method {
            Method::POST => update::answer(node, &head, parameters).await,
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
    Ok(timer.until_sent(answer_when_confirmed(&node, &head, text, &parameters).await?))
}

async fn answer_when_confirmed(
    node: &Arc<Node>,
    head: &Parts,
    text: &str,
    parameters: &Parameters,
) -> Result<Response, Problem> {
    let answer = |reading| answer(node.clone(), reading, head, text.to_owned(), parameters);
    let mut confirmed = pin!(open(node, parameters.version));
    // Asking the leader takes as long as a look-up, so both are done at once. Nothing is sent until it has agreed.
    let local = node.consensus.is_ready().then(|| node.consensus.local());
    let Some(guess) = local.and_then(|catalog| Reading::new(node, &catalog, parameters.version).ok()) else {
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

pub(super) async fn answer(
    node: Arc<Node>,
    reading: Reading,
    head: &Parts,
    text: String,
    &Parameters { view, ref dataset, plan, time_limit, .. }: &Parameters,
) -> Result<Response, Problem> {
    let headers = version_headers(reading.version);
    let [_, (_, tag), ..] = &headers;
    let is_known = header(head, IF_NONE_MATCH).split(',').any(|known| known.trim() == tag);
    if is_known && head.method != Method::POST && !node.reads.services.may_be_used_by(&text) {
        return Ok((StatusCode::NOT_MODIFIED, headers).into_response());
    }

    node.network.throttle.note_query();
    let permit = node.reads.admission.look_up().await?;
    let (accept, media_type) = (header(head, ACCEPT).to_owned(), Arc::new(OnceLock::new()));
    let (chosen, dataset) = (media_type.clone(), dataset.clone());
    let listed = Listed::new(&node, Caller::of(head), &reading, &text);
    let body = stream::body(head.version, reading.replicas.cancelled.clone(), move |out| {
        let supervisor = Supervisor::new(&node, &reading, permit, time_limit)?;
        let (access, base_iri, mut out) = (supervisor.access(), base_iri(&node), supervisor.watch(out));
        let mut write = |Piece { media_type, bytes }| {
            chosen.get_or_init(|| media_type);
            Ok(out.write_all(&bytes)?)
        };
        let last = supervisor
            .run(&Evaluation { access, text, base_iri, view, dataset, plan, accept }, &mut write)
            .map_err(|error| listed.explain(error))?;
        Ok(write(last)?)
    });
    let body = body.await?;
    let media_type = media_type.get().expect("the format is chosen before anything is written");
    let charset = if media_type.starts_with("text/") { "; charset=utf-8" } else { "" };
    Ok((headers, [(CONTENT_TYPE, format!("{media_type}{charset}"))], body).into_response())
}

/// The task of answering a query.
#[derive(Serialize, Deserialize)]
pub(super) struct Evaluation {
    access: Access,
    text: String,
    base_iri: String,
    view: View,
    dataset: Dataset,
    plan: Option<PlanDetail>,
    accept: String,
}

/// Some of an answer.
#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    media_type: String,
    bytes: Bytes,
}

impl Task for Evaluation {
    const NAME: &'static str = "query";
    type Call = Call<Piece>;
    /// The last piece.
    type Outcome = Result<Piece, Error>;

    fn run(self, parent: Parent) -> Self::Outcome {
        let Self { access, text, base_iri, view, dataset, plan, accept } = self;
        let query = Query { text: &text, base_iri: Some(&base_iri), view, dataset: &dataset };
        let media_type = Cell::new("text/plain");
        let choose = |shape: Shape| {
            let Some(&(name, format)) = negotiate(&accept, shape.formats()) else {
                let names: Vec<_> = shape.formats().iter().map(|(name, _)| *name).collect();
                return Err(Error::Unwritable(format!(
                    "the answer to this query comes as {}",
                    names.join(", ")
                )));
            };
            media_type.set(name);
            Ok(format)
        };
        let mut out = Pieces { parent, media_type: &media_type, unsent: Vec::new() };
        access.read(parent, |closure, limits| match plan {
            Some(detail) => Ok(out.write_all(query.plan(closure, limits, detail)?.as_bytes())?),
            None => query.answer(closure, limits, choose, &mut out),
        })?;
        Ok(out.cut())
    }
}

/// Sends an answer to the node, but for its end.
struct Pieces<'a> {
    parent: Parent,
    media_type: &'a Cell<&'static str>,
    unsent: Vec<u8>,
}

impl Pieces<'_> {
    fn cut(&mut self) -> Piece {
        Piece { media_type: self.media_type.get().to_owned(), bytes: std::mem::take(&mut self.unsent).into() }
    }
}

impl Write for Pieces<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsent.len() == stream::PIECE_BYTES {
            let piece = self.cut();
            self.parent.call::<()>(&Call::Part(piece));
        }
        self.unsent.write(&bytes[..bytes.len().min(stream::PIECE_BYTES - self.unsent.len())])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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
