//! `tessera report`

use std::time::Duration;

use anyhow::Context;
use tessera_api::{Changes, Clique, Derivations, IgnoredConstruct, LayerNotes, Run, RunState};
use tessera_client::{Client, Query};

use crate::connection::ReadConnection;
use crate::contradictions;
use crate::output::print;
use crate::table::table;
use crate::units::count;

/// For the run to end, and for its changes to be worked out.
pub const WAIT: Duration = Duration::from_secs(20);

/// The JSON has more.
const ROWS_MAX: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The run's number [default: the latest]
    #[arg(conflicts_with = "dataset")]
    run: Option<u64>,
    /// Print the whole report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ReadConnection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    if client.dataset().is_some() || (args.run.is_none() && client.own_datasets()?.is_some()) {
        let version = client.version(None)?;
        let changes: Changes = client.get(&["versions", &version.version.to_string(), "report"])?;
        if args.json {
            return print(serde_json::to_string_pretty(&changes)?);
        }
        let triples = count(version.triples);
        print(format!(
            "in version {}, the dataset has {triples} triples in canonical form",
            version.version
        ))?;
        return show_changes(&changes);
    }
    let run = match args.run {
        Some(run) => run,
        None if let Some(name) = client.draft() => {
            // Any read brings the draft's closure up to date, and leaves its base as it is.
            client.query(&Query { query: "ASK {}".into(), ..Query::default() }, "*/*")?;
            let draft = client.find_draft(name)?;
            if draft.changes.is_empty() {
                return print(if args.json { "null".into() } else { format!("draft {name} has no changes") });
            }
            draft.run.context("the draft has changed meanwhile")?
        }
        None => client.status()?.last_run.context("there has been no run yet")?,
    };
    show(&client, &client.await_changes(run, WAIT)?, args.json)
}

/// Prints how the run ended and what it changed.
pub fn show(client: &Client, report: &Run, json: bool) -> anyhow::Result<()> {
    if json {
        return print(serde_json::to_string_pretty(report)?);
    }
    let Run { run, version, seconds, round, .. } = report;
    match report.state {
        RunState::Running => {
            let restarts = report.restarts.as_ref().map(|it| format!(", but {it}")).unwrap_or_default();
            return print(format!("run {run} is in round {round}, after {seconds:.2} s{restarts}"));
        }
        RunState::Failed => {
            return print(format!("run {run} failed: {}", report.error.as_deref().unwrap_or("?")));
        }
        RunState::Cancelled => return print(format!("run {run} was cancelled in round {round}")),
        RunState::Published => {}
    }
    if let Some(name) = &report.draft {
        let triples =
            Some(client.find_draft(name)?).filter(|it| it.run == Some(*run)).and_then(|it| it.triples);
        let size = triples.map(|it| format!(": {} triples in canonical form", count(it))).unwrap_or_default();
        print(format!(
            "computed draft {name} on version {version} in {seconds:.2} s{size}. Nothing was published"
        ))?;
        return show_work(report);
    }
    if report.attempts.is_empty() && client.own_datasets()?.is_some() {
        return print(format!("version {version} is published"));
    }
    let triples = count(client.version(Some(*version))?.triples);
    if report.attempts.is_empty() {
        return print(format!(
            "nothing was waiting: version {version} stays, with {triples} triples in canonical form"
        ));
    }
    print(format!("published version {version} in {seconds:.2} s: {triples} triples in canonical form"))?;
    show_work(report)
}

fn show_work(report: &Run) -> anyhow::Result<()> {
    let run = report.run;
    if !report.derived_by_rule.is_empty() {
        print(format!("\n{}", rule_table(&report.derived_by_rule)))?;
    }
    match (&report.changes, &report.no_changes_because) {
        (Some(changes), _) => show_changes(changes),
        (None, Some(reason)) => print(format!("\nWhat it changed cannot be worked out: {reason}")),
        (None, None) => {
            print(format!("\nWhat it changed has not been worked out yet; try `tessera report {run}`."))
        }
    }
}

/// The rules that derived most, and any others that are among the slowest.
pub fn rule_table(rules: &[Derivations]) -> String {
    let mut seconds = Vec::from_iter(rules.iter().map(|rule| rule.seconds));
    seconds.sort_by(|a, b| b.total_cmp(a));
    let is_slow = |rule: &Derivations| seconds.get(ROWS_MAX).is_some_and(|&usual| rule.seconds > usual);
    let shown = rules.iter().enumerate().filter(|(rank, rule)| *rank < ROWS_MAX || is_slow(rule));
    let row = |(_, it): (_, &Derivations)| {
        vec![it.rule.clone(), count(it.derived), count(it.work), format!("{:.2}", it.seconds)]
    };
    table(&["rule", "derived, duplicates included", "work", "seconds"], shown.map(row))
}

fn show_changes(changes: &Changes) -> anyhow::Result<()> {
    let signed = |added: i64| format!("{}{}", if added < 0 { '-' } else { '+' }, count(added.unsigned_abs()));
    let predicates =
        changes.predicates.iter().map(|it| vec![it.predicate.clone(), signed(it.added), count(it.triples)]);
    section(&["predicate", &format!("since version {}", changes.since), "triples"], predicates)?;
    if changes.removed > 0 {
        let about = if changes.removed_is_estimate { "about " } else { "" };
        print(format!(
            "\n{about}{} triples were removed; `tessera diff --canonical` lists them",
            count(changes.removed)
        ))?;
    }
    let row = |it: &Clique| vec![it.member.clone(), count(it.members), count(it.members_before)];
    section(&["largest cliques", "members", "before"], changes.largest_cliques.iter().map(row))?;
    section(&["cliques that grew suddenly", "members", "before"], changes.grown_cliques.iter().map(row))?;
    section(&["cliques that split", "largest part", "before"], changes.split_cliques.iter().map(row))?;
    ignored_table(&changes.ignored_constructs).map_or(Ok(()), print)?;
    layer_tables(&changes.layers).try_for_each(print)?;
    let conflicts = changes.conflicts.examples.iter().map(|(id, row)| vec![format!("{id} {row}")]);
    section(&[&format!("{} new CONFLICTS with corrections", count(changes.conflicts.count))], conflicts)?;
    contradictions::by_rule(&changes.contradictions).map_or(Ok(()), |table| print(format!("\n{table}")))
}

/// All the constructs that the rules ignore, after an empty line, unless there are none.
pub fn ignored_table(constructs: &[IgnoredConstruct]) -> Option<String> {
    let row = |it: &IgnoredConstruct| {
        let sets = if it.used_by.is_empty() { "no built-in set".to_owned() } else { it.used_by.join(", ") };
        vec![it.construct.clone(), count(it.triples), sets]
    };
    let headings = ["ignored by these rules", "triples", "would be used by"];
    (!constructs.is_empty()).then(|| format!("\n{}", table(&headings, constructs.iter().map(row))))
}

/// A table for each kind of note that there is, after an empty line.
pub fn layer_tables(notes: &LayerNotes) -> impl Iterator<Item = String> {
    let unconcluded = notes.unconcluded.iter().map(|it| vec![it.rule.clone(), it.example.join(" ")]);
    let equated = notes.equated_constants.iter().map(|pair| pair.to_vec());
    let tables = [
        (
            ["never reads what .srl rules conclude", "and would else conclude, for one"],
            Vec::from_iter(unconcluded),
        ),
        (
            ["an .srl rule that reads", "may miss what is concluded later of the equal"],
            Vec::from_iter(equated),
        ),
    ];
    tables
        .into_iter()
        .filter(|(_, rows)| !rows.is_empty())
        .map(|(headings, rows)| format!("\n{}", table(&headings, rows.into_iter())))
}

fn section(headings: &[&str], rows: impl ExactSizeIterator<Item = Vec<String>>) -> anyhow::Result<()> {
    if rows.len() == 0 { Ok(()) } else { print(format!("\n{}", table(headings, rows.take(ROWS_MAX)))) }
}
