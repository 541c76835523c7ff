//! The routes that read a version, other than by SPARQL: exports, changes, graphs, proofs and audits.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router, http};
use futures::{FutureExt, StreamExt, stream};
use serde::Deserialize;
use tessera_api::{Graphs, PatchForm, Verifying};
use tessera_catalog::InputCommand;
use tessera_node::{Node, shortened};
use tessera_query::{Exported, Form, Syntax};
use tessera_read::{ProofFormat, Reads, VersionReader, negotiate};
use tessera_writes::belonging::Answer;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::admin::WithCaller;
use crate::output::{body, version_headers};
use crate::parameters::{TIME_LIMIT_MAX, header};
use crate::protection::patterns;
use crate::server::Closing;
use crate::tags::named;
use crate::{Caller, InDraft, Problem, Reading};

const SAMPLE: usize = 1000;
/// A read does not wait for an election.
const NOTING_TIME_MAX: Duration = Duration::from_millis(500);

type WithReads = Extension<Arc<Reads>>;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/versions/{version}/triples", get(triples))
        .route("/versions/{version}/changes", get(changes))
        .route("/versions/{version}/report", get(report))
        .route("/versions/{version}/verify", post(verify))
        .route("/graphs", get(graphs))
        .route("/explain", get(explain))
        .route("/admin/mentions", post(mentions))
}

#[derive(Deserialize)]
struct ExportOptions {
    #[serde(default)]
    form: PatchForm,
    since: Option<String>,
    /// Seconds.
    wait: Option<f64>,
    at: Option<String>,
}

/// The first is the default.
const QUAD_SYNTAXES: [(&str, Syntax); 4] = [
    ("application/n-quads", Syntax::NQuads),
    ("application/trig", Syntax::TriG),
    ("application/n-triples", Syntax::NTriples),
    ("text/turtle", Syntax::NTriples),
];

async fn triples(
    reads: WithReads,
    Path(version): Path<String>,
    Query(options): Query<ExportOptions>,
    reading: Reading,
    head: Parts,
) -> Result<Response, Problem> {
    let parameters = form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes());
    let graphs = patterns(parameters.filter(|it| it.0 == "graphs").map(|it| it.1.into_owned()).collect())?;
    let as_triples = |what| ("application/n-triples", what);
    let (media_type, what) = match options.form {
        PatchForm::Asserted => {
            let offers = QUAD_SYNTAXES.map(|it| it.0).join(", ");
            let refusal = || Problem::new(StatusCode::NOT_ACCEPTABLE, format!("quads come as {offers}"));
            let (media_type, syntax) =
                *negotiate(header(&head, ACCEPT), &QUAD_SYNTAXES).ok_or_else(refusal)?;
            (media_type, Exported::Asserted(graphs, syntax))
        }
        _ if !graphs.0.is_empty() => {
            return Err(Problem::bad_request(
                "`graphs` needs form=asserted, since what is inferred is in no graph",
            ));
        }
        PatchForm::Inferred => as_triples(Exported::Inferred),
        PatchForm::Expanded => as_triples(Exported::Closure(Form::Expanded)),
        PatchForm::Canonical => as_triples(Exported::Closure(Form::Canonical)),
    };
    let reader = reads.versions.open(reading.wanted(named(Some(&version), options.at.as_deref())?)).await?;
    export(&reads, reader, what, media_type, &head).await
}

pub(crate) async fn export(
    reads: &Reads,
    reader: VersionReader,
    what: Exported,
    media_type: &'static str,
    head: &Parts,
) -> Result<Response, Problem> {
    let headers = version_headers(&reader.name);
    let output = Caller::of(head).audit.counting_lines(reads.versions.export(reader, what).await?);
    Ok((headers, [(CONTENT_TYPE, media_type)], body(output, head.version)?).into_response())
}

async fn changes(
    (State(node), Extension(Closing(closing))): (State<Arc<Node>>, Extension<Closing>),
    reads: WithReads,
    Path(version): Path<String>,
    Query(options): Query<ExportOptions>,
    caller: WithCaller,
    reading: Reading,
    http: http::Version,
) -> Result<Response, Problem> {
    let since = reading.wanted(named(options.since.as_deref(), None)?).number(&node).await?;
    let wait = options.wait.map(Duration::try_from_secs_f64).transpose();
    let wait = wait.map_err(|_| Problem::bad_request("`wait` is a number of seconds"))?;
    let wait = wait.map(|time| time.min(TIME_LIMIT_MAX));
    if reading.draft.name().is_none() && (wait.is_some() || (since.is_some() && options.at.is_none())) {
        note_follower(&node, &version, wait).await?;
    }
    if let Some(time) = wait {
        let after = since.map(|it| it.saturating_add(1));
        closing
            .run_until_cancelled(wait_for(&node, after.max(version.parse().ok()).unwrap_or(0), time))
            .await;
    }
    let wanted = reading.wanted(named(Some(&version), options.at.as_deref())?);
    let (name, output) = reads.versions.changes(since, wanted, options.form).await?;
    let output = caller.audit.counting_lines(output);
    Ok((version_headers(&name), [(CONTENT_TYPE, "application/rdf-patch")], body(output, http)?)
        .into_response())
}

/// Tells purges of a request for the changes up to `version`, unless it only looks back.
async fn note_follower(node: &Node, version: &str, wait: Option<Duration>) -> Result<(), Problem> {
    let catalog = node.catalog().await?;
    let is_latest =
        version == "latest" || version.parse().is_ok_and(|it: u64| it >= catalog.latest().version);
    let end_ms = node.last_checked_ms() + wait.unwrap_or_default().as_millis() as u64;
    if let Some(until_ms) = catalog.inputs.followers().renewal(end_ms).filter(|_| is_latest || wait.is_some())
    {
        let consensus = node.consensus.clone();
        let noted =
            tokio::spawn(
                async move { consensus.propose(InputCommand::NoteFollowers { until_ms }.into()).await },
            );
        _ = timeout(NOTING_TIME_MAX, noted).await;
    }
    Ok(())
}

/// Waits until this node has heard of a version, but no longer than `time`.
async fn wait_for(node: &Node, version: u64, time: Duration) {
    let mut catalogs = node.consensus.watch();
    let published = catalogs.wait_for(|catalog| !catalog.is_created() || catalog.latest().version >= version);
    _ = timeout(time, published).await;
}

async fn report(
    reads: WithReads,
    Path(version): Path<String>,
    reading: Reading,
) -> Result<Response, Problem> {
    let (name, changes) = reads.versions.report(reading.wanted(named(Some(&version), None)?)).await?;
    Ok((version_headers(&name), Json(changes)).into_response())
}

#[derive(Deserialize)]
struct VerifyOptions {
    /// About how many facts to prove.
    sample: Option<usize>,
    /// Check nothing but the number of triples.
    #[serde(default, rename = "fingerprint-only")]
    fingerprint_only: bool,
    /// Answer with lines of [`Verifying`].
    #[serde(default)]
    progress: bool,
}

async fn verify(
    reads: WithReads,
    Path(version): Path<u64>,
    Query(options): Query<VerifyOptions>,
    caller: WithCaller,
    reading: Reading,
) -> Result<Response, Problem> {
    let (progress, watched) = watch::channel(Verifying::Step { step: String::new(), done: 0, total: 0 });
    let sample = (!options.fingerprint_only).then(|| options.sample.unwrap_or(SAMPLE));
    let verification = reads
        .versions
        .clone()
        .audit(version, reading.dataset, caller.datasets.is_some(), sample, progress)
        .await?;
    if !options.progress {
        return Ok(Json(verification.await?).into_response());
    }
    let steps = stream::unfold(watched, async |mut watched| {
        watched.changed().await.ok()?;
        let step = watched.borrow_and_update().clone();
        Some((step, watched))
    });
    let end =
        verification.map(|end| end.map_or_else(|error| Verifying::Failed(shortened(error)), Verifying::Done));
    let line = |news| Ok::<_, Infallible>(serde_json::to_string(&news).expect("news is JSON") + "\n");
    let lines = Body::from_stream(stream::select(steps, end.into_stream()).map(line));
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], lines).into_response())
}

#[derive(Deserialize)]
struct GraphsOptions {
    version: Option<String>,
    at: Option<String>,
    #[serde(default)]
    from: u64,
    limit: Option<usize>,
}

async fn graphs(
    reads: WithReads,
    Query(options): Query<GraphsOptions>,
    reading: Reading,
) -> Result<Json<Graphs>, Problem> {
    let wanted = reading.wanted(named(options.version.as_deref(), options.at.as_deref())?);
    Ok(Json(reads.versions.graphs(wanted, options.from, options.limit).await?))
}

#[derive(Deserialize)]
struct ExplainOptions {
    s: String,
    p: String,
    o: String,
    version: Option<String>,
    at: Option<String>,
}

async fn explain(
    reads: WithReads,
    Query(question): Query<ExplainOptions>,
    caller: WithCaller,
    reading: Reading,
    headers: HeaderMap,
    http: http::Version,
) -> Result<Response, Problem> {
    let fact = [canonical(&question.s)?, canonical(&question.p)?, canonical(&question.o)?];
    let line = fact.join(" ");
    caller.audit.note_question(&line);
    let reader = reads
        .versions
        .open(reading.wanted(named(question.version.as_deref(), question.at.as_deref())?))
        .await?;
    let name = reader.name.clone();
    let (media_type, format) = match headers.get(ACCEPT).is_some_and(|accept| accept == "text/plain") {
        true => ("text/plain; charset=utf-8", ProofFormat::Text),
        false => ("application/json", ProofFormat::Json),
    };
    let Some(proof) = reads.queries.explain(reader, fact, format, TIME_LIMIT_MAX).await? else {
        let absent = Problem::not_found(format!("{line} does not hold in {name}"));
        return Ok((version_headers(&name), absent).into_response());
    };
    Ok((version_headers(&name), [(CONTENT_TYPE, media_type)], body(proof, http)?).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MentionsOptions {
    unclear: Option<bool>,
    /// The number of a version that has a tag.
    tagged: Option<u64>,
    /// The number of an earlier version that the purge will drop.
    kept: Option<u64>,
    /// Whether the unclear nodes count as records.
    #[serde(default)]
    take: bool,
}

/// The terms are in the body, which is never logged.
async fn mentions(
    reads: WithReads,
    http: http::Version,
    (Extension(uploads), draft): (Extension<Arc<tessera_ingest::Uploads>>, InDraft),
    Query(MentionsOptions { unclear, tagged, kept, take }): Query<MentionsOptions>,
    Json(terms): Json<Vec<crate::blocking::Given>>,
) -> Result<Response, Problem> {
    // Its segments may be lost, and are then waited for only as long as it has a tag.
    if let Some(version) = tagged
        && !uploads.node.catalog().await?.settings.tags().values().any(|it| *it == version)
    {
        return Err(Problem::new(StatusCode::GONE, format!("version {version} has no tag")));
    }
    if let Some(version) = kept {
        uploads
            .node
            .catalog()
            .await?
            .check_readable(version)
            .map_err(|it| Problem::new(StatusCode::GONE, it))?;
    }
    let (earlier, keep) = (tagged.or(kept), (unclear == Some(false)).then_some(Answer::Keep));
    let terms = tessera_read::Sought {
        earlier,
        is_tagged: tagged.is_some(),
        answer: take.then_some(Answer::Erase).or(keep),
        ..crate::blocking::sought(&uploads, terms, earlier.is_none()).await?
    };
    Ok((
        [(CONTENT_TYPE, "application/json")],
        body(reads.batches.mentions(reads.queries.clone(), terms, draft.0.map(|it| it.name)).await?, http)?,
    )
        .into_response())
}

pub(crate) fn canonical(term: &str) -> Result<String, Problem> {
    term.parse::<oxrdf::Term>().map(|term| term.to_string()).map_err(|error| {
        Problem::bad_request(format!(
            "{term} is not a term as N-Triples writes it, like <http://a.example/b>: {error}"
        ))
    })
}
