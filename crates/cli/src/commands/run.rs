//! `tessera run`

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Context, bail};
use tessera_api::{Loading, Round, Run, RunState};
use tessera_client::Client;

use crate::connection::DraftConnection;
use crate::progress::Progress;
use crate::units::count;

/// Short, because a script only wants to learn that the version is there. A person wants to see new contradictions too.
const CHANGES_WAIT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Start again from the saved batches, rather than from the published closure
    #[arg(long, conflicts_with = "draft")]
    rebuild: bool,
    /// Stop the run in progress, or the one named. Its batches stay saved, and wait for the next run
    #[arg(long, value_name = "RUN", conflicts_with = "rebuild")]
    cancel: Option<Option<u64>>,
    /// Print the run's report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: DraftConnection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    if let Some(named) = args.cancel {
        let run = match named {
            Some(run) => run,
            None if let Some(name) = client.draft() => {
                let draft = client.find_draft(name)?;
                client.cancel_draft(&draft)?;
                let Some(&run) = draft.running.first() else {
                    eprintln!("Draft {name} has no run. If it was being published, that has been stopped.");
                    return Ok(());
                };
                run
            }
            None => client.status()?.run.context("no run is in progress")?,
        };
        return super::report::show(&client, &client.cancel_run(run)?, args.json);
    }
    let progress = Progress::start();
    let report = publish(&client, args.rebuild, &progress, |round| {
        let (number, seconds) = (round.round, round.seconds);
        let (change, kind) = if round.retired > 0 { (round.retired, "retired") } else { (round.new, "new") };
        let (derived, change) = (count(round.derived), count(change));
        progress
            .line(format!("round {number:>3}: {derived:>14} derived, {change:>14} {kind}, {seconds:.2} s"));
    })?;
    client.status()?.failed_datasets.iter().for_each(|why| progress.line(format!("warning: {why}")));
    let wait = if io::stdout().is_terminal() { super::report::WAIT } else { CHANGES_WAIT };
    super::report::show(&client, &client.await_changes(report.run, wait)?, args.json)
}

/// Starts a run and waits until it has published. `on_round` sees each round once.
pub fn publish(
    client: &Client,
    rebuild: bool,
    progress: &Progress,
    mut on_round: impl FnMut(&Round),
) -> anyhow::Result<Run> {
    let report = follow(client, client.start_run(rebuild)?, progress, &mut on_round)?;
    if rebuild && !report.from_batches {
        progress.line(format!("run {} was in progress, and has ended; now the rebuild", report.run));
        return publish(client, rebuild, progress, on_round);
    }
    Ok(report)
}

/// Waits until `run` has published.
pub fn follow(
    client: &Client,
    run: u64,
    progress: &Progress,
    mut on_round: impl FnMut(&Round),
) -> anyhow::Result<Run> {
    let (mut rounds_seen, mut attempts_seen, mut waiting_for) = (0, 1, None);
    let report = client.await_run(run, |report| {
        for pair in report.attempts.windows(2).skip(attempts_seen - 1) {
            let cause = pair[0].ended_by.as_deref().unwrap_or("an unknown cause");
            if cause != "fixpoint" {
                progress
                    .line(format!("an attempt ended ({cause}); resuming at round {}", pair[1].from_round));
            }
        }
        if let Some(restarts) = report.restarts.as_ref().filter(|_| report.attempts.len() > attempts_seen) {
            progress.line(format!("run {run} goes on, but {restarts}"));
        }
        attempts_seen = attempts_seen.max(report.attempts.len());
        report.rounds.iter().skip(rounds_seen).for_each(&mut on_round);
        rounds_seen = rounds_seen.max(report.rounds.len());
        if let Some(what) = report.waiting_for.as_ref().filter(|_| report.waiting_for != waiting_for) {
            progress.line(format!("run {run} waits for {what}"));
        }
        waiting_for.clone_from(&report.waiting_for);
        match report.loading {
            _ if let Some(name) = &report.dataset => {
                progress.show(format!("run {run}: dataset {name}"), None)
            }
            Some(Loading { loaded_triples, triples }) => progress.show(
                format!("run {run}: loading {} triples", count(triples)),
                Some(loaded_triples as f64 / triples.max(1) as f64),
            ),
            None => progress.show(format!("run {run}: round {}", report.round), None),
        }
    })?;
    if report.unfinished_purge {
        progress.line(super::status::UNFINISHED_PURGE);
    }
    match report.state {
        RunState::Failed => bail!(
            "run {run} failed, and published nothing: {}",
            report.error.as_deref().unwrap_or("see the logs")
        ),
        RunState::Cancelled => bail!("run {run} was cancelled, and published nothing"),
        RunState::Published | RunState::Running => Ok(report),
    }
}
