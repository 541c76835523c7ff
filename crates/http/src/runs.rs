//! Starting, following and cancelling runs, on any node.
//!
//! The numbers of runs would count those of drafts and of other datasets. So a caller that is confined to datasets knows a run by the number
//! of the version that it is to publish.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::Deserialize;
use tessera_api as api;
use tessera_catalog::{Catalog, Refusal, Report, RunCommand, RunState, Slot};
use tessera_ingest::Uploads;
use tessera_node::{Node, now_ms};
use tessera_run::{details_so_far, start_run};
use tokio::time::timeout;

use crate::{Caller, InDraft, Problem, Role};

const WAIT_MAX: Duration = Duration::from_secs(60);

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/runs", post(start))
        .route("/runs/last-cancellation", get(last_cancellation))
        .route("/runs/{run}", get(report).delete(cancel))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StartOptions {
    #[serde(default)]
    rebuild: bool,
}

async fn start(
    State(node): State<Arc<Node>>,
    Query(StartOptions { rebuild }): Query<StartOptions>,
    Extension(caller): Extension<Arc<Caller>>,
    Extension(uploads): Extension<Arc<Uploads>>,
    draft: InDraft,
) -> Result<(StatusCode, Json<api::RunStarted>), Problem> {
    if rebuild {
        caller.require_unconfined("a rebuild")?;
    }
    let run = match draft.name() {
        None if caller.datasets.is_some() => {
            let run = start_run(&node, false).await?;
            let catalog = node.consensus.local();
            catalog.runs.reports().get(&run).map_or(catalog.latest().version, |report| report.version)
        }
        None => start_run(&node, rebuild).await?,
        Some(_) if rebuild => return Err(Problem::bad_request("the run of a draft takes no `rebuild`")),
        Some(name) => {
            // On the latest version, the difference of a release from an earlier head would give a mixture of the two.
            let misplaced = uploads.misplaced_difference(&node.catalog().await?, name).await?;
            tessera_read::start_draft_run(&node, name, misplaced.is_none(), None).await?
        }
    };
    Ok((StatusCode::ACCEPTED, Json(api::RunStarted { run })))
}

async fn last_cancellation(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
) -> Result<Json<u64>, Problem> {
    let numbers = *node.consensus.read().await?.runs.cancellations();
    Ok(Json(if caller.datasets.is_none() && caller.role >= Role::Write {
        numbers.last
    } else {
        numbers.live
    }))
}

/// The report of a run. To a caller who may not see them, those of drafts do not exist.
fn find_report<'a>(catalog: &'a Catalog, caller: &Caller, run: u64) -> Result<&'a Arc<Report>, Refusal> {
    let report =
        if caller.role >= Role::Write { catalog.report(run) } else { catalog.runs.reports().get(&run) };
    report.ok_or(Refusal::UnknownRun(run))
}

async fn cancel(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    uploads: Extension<Arc<Uploads>>,
    Path(run): Path<u64>,
) -> Result<Json<api::Run>, Problem> {
    let catalog = node.catalog().await?;
    // A run is a purge from its start or never, so only one that has yet to start could slip through.
    find_report(&catalog, &caller, run)?;
    let ends_purge = catalog.does_purge_need_run() && catalog.draft_of_run(run).is_none();
    if ends_purge || catalog.inputs.purge().as_ref().is_some_and(|purge| purge.run == run) {
        caller.role.require(Role::Admin)?;
    }
    node.propose(RunCommand::CancelRun { run, at_ms: now_ms() }.into()).await?;
    report(State(node), Extension(caller), uploads, Path(run), Query(WaitOptions::default())).await
}

#[derive(Default, Deserialize)]
struct WaitOptions {
    #[serde(default)]
    wait_ms: u64,
    #[serde(default)]
    wait_for: Awaited,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Awaited {
    #[default]
    End,
    Changes,
}

impl Awaited {
    /// Whether it has yet to happen, and still can.
    fn is_pending(self, catalog: &Catalog, run: u64) -> bool {
        catalog.report(run).is_some_and(|report| match report.state {
            RunState::Running | RunState::Erasing => true,
            RunState::Published => {
                self == Self::Changes && report.changes.is_none() && catalog.closure_made_by(run).is_some()
            }
            RunState::Failed(_) | RunState::Runaway(_) | RunState::Cancelled => false,
        })
    }
}

/// The first catalog, from this one on, in which nothing `is_pending`, or the last when the time is up.
async fn wait_while(
    node: &Node,
    catalog: Arc<Catalog>,
    wait_ms: u64,
    is_pending: impl Fn(&Catalog) -> bool,
) -> Arc<Catalog> {
    if wait_ms == 0 || !is_pending(&catalog) {
        return catalog;
    }
    let mut catalogs = node.consensus.watch();
    let happened = catalogs.wait_for(|it| !is_pending(it));
    _ = timeout(Duration::from_millis(wait_ms).min(WAIT_MAX), happened).await;
    node.consensus.local()
}

/// How the last try to publish a `version` stands, if there has been one.
fn state_of_version(catalog: &Catalog, version: u64) -> Option<api::RunState> {
    match version.saturating_sub(catalog.latest().version) {
        0 => Some(api::RunState::Published),
        1 if catalog.runs.main().run.is_some() => Some(api::RunState::Running),
        1 => {
            let (run, report) = catalog.runs.reports().iter().rev().find(|(_, it)| it.version == version)?;
            Some(describe(*run, report, api::Run::default()).state)
        }
        _ => None,
    }
}

async fn report(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    uploads: Extension<Arc<Uploads>>,
    Path(run): Path<u64>,
    Query(WaitOptions { wait_ms, wait_for }): Query<WaitOptions>,
) -> Result<Json<api::Run>, Problem> {
    let is_running = |catalog: &Arc<Catalog>| catalog.runs.main().run.as_ref().is_some_and(|it| it.id == run);
    let catalog = node.catalog().await?;
    if caller.datasets.is_some() {
        let is_pending = |it: &Catalog| state_of_version(it, run) == Some(api::RunState::Running);
        let catalog = wait_while(&node, catalog, wait_ms, is_pending).await;
        let state = state_of_version(&catalog, run).ok_or(Refusal::UnknownRun(run))?;
        // All else in a report is of all graphs.
        let no_changes_because = Some("the token is confined to datasets; see `tessera diff`".into());
        return Ok(Json(api::Run { run, state, version: run, no_changes_because, ..api::Run::default() }));
    }
    find_report(&catalog, &caller, run)?;
    let catalog = wait_while(&node, catalog, wait_ms, |it| wait_for.is_pending(it, run)).await;
    let report = find_report(&catalog, &caller, run)?;
    if report.state != RunState::Cancelled {
        crate::draft_bases::check_run(&uploads, &caller, &catalog, run).await?;
    }
    let details = match catalog.slot_of_run(run).ok().and_then(|slot| catalog.attempt(slot)) {
        Some(attempt) => details_so_far(&node, attempt.id).await,
        None => Some(report.details.clone()),
    };
    let details = details.and_then(|json| serde_json::from_str(&json).ok());
    let unfinished_purge = report.state != RunState::Running && catalog.is_purge_unfinished();
    let described = describe(run, report, details.unwrap_or_default());
    let no_changes_because =
        described.changes.is_none().then(|| why_no_changes(&catalog, run, report)).flatten();
    let keeping = catalog
        .members
        .nodes()
        .keys()
        .find(|it| report.state == RunState::Erasing && catalog.holds_up_purges(**it));
    let mut erasing =
        catalog.members.nodes().keys().filter(|it| report.state == RunState::Erasing && catalog.is_up(**it));
    let failing = erasing.find_map(|node| catalog.erasing_error(*node));
    let lost_input = || catalog.lost_input().filter(|_| is_running(&catalog)).map(|lost| lost.to_string());
    let archive = catalog.unerased_archive(report.version).filter(|_| report.state == RunState::Erasing);
    let archive = archive
        .and_then(|it| Some(format!("the archive in {} to be erased: {}", it.place, it.error.as_ref()?)));
    let zone =
        catalog.check_zones().err().filter(|_| is_running(&catalog)).map(|why| format!("a zone: {why}"));
    let waiting_for =
        keeping.map(|node| catalog.why_unerased(*node)).or(failing).or(archive).or(zone).or_else(lost_input);
    let dataset = catalog.dataset_in(Slot::Live).filter(|_| is_running(&catalog)).map(|it| it.name.clone());
    let dataset = dataset.or_else(|| catalog.dataset_of_run(run).cloned());
    let dataset = dataset.or_else(|| catalog.draft_of_run(run)?.1.dataset().cloned());
    let draft = catalog.draft_of_run(run).map(|(name, it)| it.whole().unwrap_or(name).clone());
    Ok(Json(api::Run { draft, dataset, unfinished_purge, waiting_for, no_changes_because, ..described }))
}

/// For a report that has no changes. `None` if they may yet come, or if there is no version to have any.
fn why_no_changes(catalog: &Catalog, run: u64, report: &Report) -> Option<String> {
    match &report.changes {
        Some(json) => serde_json::from_str(json).ok(),
        None if !report.has_made_version() || catalog.closure_made_by(run).is_some() => None,
        None if catalog.draft_of_run(run).is_some() => Some("the draft has another closure by now".into()),
        None if report.version < catalog.inputs.last_purge().version => {
            Some("a purge has dropped its version".into())
        }
        None => Some("its version is no longer kept".into()),
    }
}

/// The attempts before the latest whose work is being done again, unless the run has ended or has outdone them.
pub(crate) fn restarts(report: &Report) -> Option<api::Restarts> {
    let mut attempts = report.attempts.iter().rev();
    let latest = attempts.next().filter(|_| report.state == RunState::Running)?;
    let fruitless = Vec::from_iter(attempts.take_while(|attempt| attempt.from_round >= latest.from_round));
    let [last, .., first] = fruitless[..] else { return None };
    let reached = fruitless.iter().map(|attempt| attempt.last_round).max();
    (report.rounds.back().map(|it| it.round) < reached).then(|| api::Restarts {
        attempts: fruitless.len() as u64,
        from_round: latest.from_round.into(),
        lost_seconds: latest.started_ms.saturating_sub(first.started_ms) as f64 / 1e3,
        last_cause: last.ended_by.clone().unwrap_or_default(),
    })
}

/// The catalog's record of a run, with the `details` that the coordinator of its last attempt gathered.
fn describe(run: u64, report: &Report, mut details: api::Run) -> api::Run {
    let seconds_until = |ms: u64| ms.saturating_sub(report.started_ms) as f64 / 1e3;
    let (state, error) = match &report.state {
        RunState::Running | RunState::Erasing => (api::RunState::Running, None),
        RunState::Published => (api::RunState::Published, None),
        RunState::Cancelled => (api::RunState::Cancelled, None),
        RunState::Failed(reason) | RunState::Runaway(reason) => (api::RunState::Failed, Some(reason.clone())),
    };
    if let Some(last) = report.attempts.back().filter(|_| report.attempts.len() > 1) {
        let earlier =
            api::Phase { phase: "earlier attempts".into(), seconds: seconds_until(last.started_ms) };
        details.phases.insert(0, earlier);
    }
    let rounds = report.rounds.iter().map(|round| api::Round {
        round: round.round.into(),
        derived: round.derived,
        shipped: round.shipped,
        new: round.new,
        retired: round.retired,
        seconds: round.micros as f64 / 1e6,
        bytes_shipped: round.shipped_bytes,
        exchanges: round.exchanges,
    });
    let attempts = report.attempts.iter().map(|attempt| api::Attempt {
        started_after_ms: attempt.started_ms.saturating_sub(report.started_ms),
        from_round: attempt.from_round.into(),
        last_round: attempt.last_round.into(),
        ended_by: attempt.ended_by.clone(),
    });
    let round = report.attempts.back().map_or(0, |attempt| attempt.last_round.into());
    api::Run {
        run,
        state,
        error,
        rebuild: report.rebuild,
        from_batches: report.from_batches,
        version: report.version,
        seconds: seconds_until(report.ended_ms.unwrap_or_else(now_ms)),
        round: report
            .rounds
            .back()
            .filter(|_| state == api::RunState::Published)
            .map_or(round, |it| it.round.into()),
        rounds: rounds.collect(),
        attempts: attempts.collect(),
        restarts: restarts(report),
        derived_by_rule: api::Derivations::ranked(report.by_rule.iter().map(|(rule, counts)| {
            api::Derivations {
                rule: rule.clone(),
                derived: counts.derived,
                work: counts.work,
                seconds: counts.micros as f64 / 1e6,
            }
        })),
        changes: report.changes.as_ref().and_then(|json| serde_json::from_str(json).ok()),
        peak_memory_bytes: details.peak_memory_bytes.max(report.peak_memory_bytes),
        ..details
    }
}
