//! `/metrics`, in Prometheus's text format. It reads this node's own copy of the catalog, so it
//! still answers when the cluster cannot. But a node that cannot ask whether a token is revoked shows it only what `/readyz` shows anybody.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{TryStreamExt, stream};
use tessera_api::Status;
use tessera_catalog::Catalog;
use tessera_node::Node;
use tessera_node::counters::Counters;
use tessera_read::Reads;
use tokio::time::timeout;

use crate::admin::WithCaller;
use crate::runs::restarts;
use crate::source_metrics::{ConflictCount, ages};
use crate::status::{describe, ready};

/// A node that has just been cut off must still answer before a scrape times out.
const READY_TIME_MAX: Duration = Duration::from_secs(3);
/// A count of the conflicts that takes longer is left for a later scrape.
const SOURCES_TIME_MAX: Duration = Duration::from_millis(500);

/// A name, what it means, and its value. Counters are those whose name ends in `_total`.
type Metric = (&'static str, &'static str, u64);

pub(crate) async fn metrics(
    State(node): State<Arc<Node>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(uploads): Extension<Arc<tessera_ingest::Uploads>>,
    Extension(conflicts): Extension<Arc<ConflictCount>>,
    caller: WithCaller,
) -> impl IntoResponse {
    let counting = tokio::spawn(conflicts.clone().refresh(uploads.clone(), reads.clone()));
    let (_, ages, ready, confirmed) = tokio::join!(
        timeout(SOURCES_TIME_MAX, counting),
        timeout(READY_TIME_MAX, ages(&uploads)),
        timeout(READY_TIME_MAX, ready(State(node.clone()))),
        timeout(READY_TIME_MAX, caller.confirm(&node))
    );
    let mut text = lines([("ready", "Whether /readyz answers 200.", matches!(ready, Ok(Ok(_))).into())]);
    if let Ok(Ok(())) = confirmed {
        let ages = ages.ok().and_then(Result::ok).unwrap_or_default();
        let age = ages.iter().map(|(source, seconds, _)| (source, *seconds));
        let overdue = ages.iter().map(|(source, _, is_overdue)| (source, u64::from(*is_overdue)));
        text += &details(&node, &reads);
        text += &lines([(
            "conflicts",
            "Corrections that are in conflict, if this node leads. It may lag.",
            conflicts.get(),
        )]);
        text += &series(
            "source_age_seconds",
            "The age of the head of a source of which something is expected.",
            "source",
            age,
        );
        text += &series("source_overdue", "Whether that is more than is expected.", "source", overdue);
    }
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], text)
}

fn details(node: &Node, reads: &Reads) -> String {
    let (catalog, mut metrics) = (node.consensus.local(), of_node(node, reads));
    let status = catalog.is_created().then(|| describe(node, &catalog));
    metrics.extend(status.iter().flat_map(|status| of_cluster(status, &catalog)));
    let lost = status.and_then(|status| status.lost_batches).unwrap_or_default().batches;
    let refused = catalog.listed_drafts().filter(|(_, it)| it.is_refused()).map(|(name, _)| (name, 1));
    lines(metrics)
        + &series(
            "lost_batch",
            "One of the first hundred batches that no node has whole.",
            "batch",
            lost.iter().map(|id| (id, 1)),
        )
        + &series(
            "refused_draft",
            "A draft whose publication was refused, and that has not changed since.",
            "draft",
            refused,
        )
        + &query_durations(node)
}

fn lines(metrics: impl IntoIterator<Item = Metric>) -> String {
    let lines = metrics.into_iter().map(|(name, help, value)| {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        format!("# HELP tessera_{name} {help}\n# TYPE tessera_{name} {kind}\ntessera_{name} {value}\n")
    });
    lines.collect()
}

/// A gauge with a series for each value of a `label`, so that an alert can name it. Those have no line breaks.
fn series<'a>(
    name: &str,
    help: &str,
    label: &str,
    samples: impl Iterator<Item = (&'a String, u64)>,
) -> String {
    let sample = |(text, value): (&String, u64)| {
        format!("tessera_{name}{{{label}=\"{}\"}} {value}\n", text.replace('\\', r"\\").replace('"', r#"\""#))
    };
    format!(
        "# HELP tessera_{name} {help}\n# TYPE tessera_{name} gauge\n{}",
        String::from_iter(samples.map(sample))
    )
}

fn query_durations(node: &Node) -> String {
    let name = "tessera_query_duration_seconds";
    format!(
        "# HELP {name} From a query's arrival to the end of its answer.\n# TYPE {name} histogram\n{}{}",
        node.counters.answered_queries.samples(name, r#"outcome="answered""#),
        node.counters.failed_queries.samples(name, r#"outcome="failed""#),
    )
}

/// Observes the duration of a query when it is dropped.
pub(crate) struct QueryTimer {
    node: Arc<Node>,
    started: Instant,
    is_answered: bool,
}

impl QueryTimer {
    pub fn start(node: &Arc<Node>) -> Self {
        Self { node: node.clone(), started: Instant::now(), is_answered: false }
    }

    /// Keeps running until the body of `response` has been sent.
    pub fn until_sent(mut self, response: Response) -> Response {
        if response.body().size_hint().exact().is_some() {
            self.is_answered = true;
            return response;
        }
        let (head, body) = response.into_parts();
        let pieces = stream::try_unfold((body.into_data_stream(), self), async |(mut rest, mut timer)| {
            let piece = rest.try_next().await?;
            timer.is_answered = piece.is_none();
            Ok::<_, axum::Error>(piece.map(|piece| (piece, (rest, timer))))
        });
        Response::from_parts(head, Body::from_stream(pieces))
    }
}

impl Drop for QueryTimer {
    fn drop(&mut self) {
        let Counters { answered_queries, failed_queries, .. } = &self.node.counters;
        if self.is_answered { answered_queries } else { failed_queries }.observe(self.started.elapsed());
    }
}

fn of_node(node: &Node, reads: &Reads) -> Vec<Metric> {
    let (counters, scrub) = (&node.counters, node.consensus.scrub_report());
    let (me, catalog) = (node.consensus.holder(), node.consensus.local());
    let is_short_of_disk = me.and_then(|me| catalog.members.nodes().get(&me.node)?.short_of_room).is_some();
    vec![
        (
            "leader",
            "Whether this node leads the catalog.",
            node.consensus.leadership().borrow().is_some().into(),
        ),
        (
            "disk_short",
            "1 if this node has under 1.5 times the disk room that a night needs.",
            is_short_of_disk.into(),
        ),
        ("disk_room_bytes", "How much more this node may store.", node.files.store.room_bytes().unwrap_or(0)),
        ("requests_total", "Requests answered.", counters.requests.get()),
        ("retry_answers_total", "Requests answered with 503.", counters.retry_answers.get()),
        ("received_bytes_total", "Bytes of batches received.", counters.received_bytes.get()),
        ("parsed_triples_total", "Triples of batches parsed on this node.", counters.parsed_triples.get()),
        (
            "unsettled_releases_total",
            "Releases refused for a node that may be an erased person's.",
            counters.unsettled_releases.get(),
        ),
        ("query_tasks_total", "Tasks of heavy queries done on this node.", counters.query_tasks.get()),
        (
            "whole_validations_total",
            "Versions that this node, as leader, has validated whole.",
            counters.whole_validations.get(),
        ),
        (
            "validations_of_changes_total",
            "Versions that this node, as leader, has validated by their changes.",
            counters.validations_of_changes.get(),
        ),
        (
            "update_evaluations_total",
            "Evaluations of updates on this node, repeated ones included.",
            counters.update_evaluations.get(),
        ),
        ("query_spilled_bytes", "What queries have on this node's disk.", reads.queries.spilled_bytes()),
        ("copies_lost_total", "Files found missing or corrupt here.", counters.copies_lost.get()),
        ("copies_fetched_total", "Files copied here from other nodes.", counters.copies_fetched.get()),
        ("scrubbed_bytes_total", "Bytes checked by the scrub.", counters.scrubbed_bytes.get()),
        (
            "sealed_batches",
            "Batches whose records are in files, and not in memory.",
            node.consensus.local().inputs.ledger().batches,
        ),
        ("catalog_bytes", "The memory of the batches' records that are not sealed.", node.catalog_bytes()),
        (
            "catalog_room_bytes",
            "How much they may take before batches must wait for a run.",
            node.catalog_room_bytes(),
        ),
        ("catalog_repairs_total", "Damaged files of the catalog written again here.", scrub.repairs),
        (
            "catalog_damaged_files",
            "Files of the catalog that stay damaged here.",
            scrub.unrepaired.len() as u64,
        ),
    ]
}

fn of_cluster(status: &Status, catalog: &Catalog) -> Vec<Metric> {
    let published = catalog.runs.reports().values().rfind(|report| report.has_made_version());
    let published_ms = published.and_then(|report| report.ended_ms).unwrap_or(0);
    let round = catalog.runs.main().run.as_ref().and_then(|run| run.round).unwrap_or(0);
    let restarts = status.run.and_then(|run| restarts(catalog.runs.reports().get(&run)?));
    vec![
        ("version", "The latest published version.", status.version),
        ("version_published_timestamp_seconds", "When it was published.", published_ms / 1000),
        ("version_triples", "The lines of its canonical form.", status.triples),
        ("contradictions", "Its contradictions.", status.contradictions.iter().map(|it| it.count).sum()),
        (
            "new_contradictions",
            "Those that the version before did not have.",
            status.contradictions.iter().map(|it| it.new).sum(),
        ),
        ("batches", "Saved batches.", status.batches),
        ("pending_batches", "Saved batches that no version holds yet.", status.pending_batches),
        ("pending_withdrawals", "Withdrawals that no version shows yet.", status.pending_withdrawals),
        (
            "pending_rules",
            "Whether the rules have changed since the latest version.",
            status.pending_rules.into(),
        ),
        (
            "unfinished_purge",
            "Whether a purge has stopped, and is to be asked for again.",
            status.unfinished_purge.into(),
        ),
        (
            "archive_lag_seconds",
            "For how long the archive has lacked something.",
            status.archive.as_ref().map_or(0, |it| it.lag_seconds),
        ),
        ("run_in_progress", "Whether a run is in progress.", status.run.is_some().into()),
        ("run_round", "The last round of that run that has a checkpoint.", round.into()),
        (
            "run_restarts",
            "Its attempts in a row whose work is being done again, if there are two or more.",
            restarts.as_ref().map_or(0, |it| it.attempts),
        ),
        (
            "run_lost_seconds",
            "What those attempts have cost.",
            restarts.map_or(0, |it| it.lost_seconds as u64),
        ),
        ("under_replicated_files", "Files that are short of copies.", status.under_replicated),
        (
            "lost_batches",
            "Batches that no node has whole.",
            status.lost_batches.as_ref().map_or(0, |it| it.count),
        ),
        (
            "failed_datasets",
            "Datasets that cannot be read, since their runs have failed.",
            status.failed_datasets.len() as u64,
        ),
        (
            "lost_history",
            "Batches, withdrawals and versions that only nodes know.",
            catalog.inputs.lost().events.len() as u64,
        ),
        ("nodes", "Members of the cluster.", status.nodes.len() as u64),
        ("nodes_up", "Members that are up.", status.nodes.iter().filter(|node| node.live).count() as u64),
    ]
}
