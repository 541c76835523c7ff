//! `tessera reason`

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::ensure;
use tessera_api::{Attempt, Changes, Derivations, Load, Phase, Round, Run, RunState};
use tessera_engine::{RuleStatistics, Statistics, StoredClosure, Tuning};
use tessera_query::{Form, VersionPair};
use tessera_rules::{RuleFile, RuleSet};
use tessera_store::{Layout, Partition};

use super::inputs::Inputs;
use super::machine::{Machine, engine_error};
use super::report::rule_table;
use crate::contradictions;
use crate::output::{Content, Output, even_if_unread, tell};
use crate::progress::Progress;
use crate::units::count;

/// For each rule. The closure has them all.
const CONTRADICTIONS_NAMED: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    inputs: Inputs,
    #[command(flatten)]
    machine: Machine,
    /// Write the statistics of the run as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Exit with 1 if the closure has a contradiction. Adds the rule sets `datatypes` and, except to `owl-el` alone, `consistency`
    #[arg(long)]
    fail_on_contradiction: bool,
    /// Show how each rule is joined whenever that is decided, and at the end what each has cost
    #[arg(long)]
    plan: bool,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    let workers = args.machine.prepare()?;
    if args.fail_on_contradiction {
        args.inputs.rules.push("datatypes".to_owned());
        if !RuleFile::is_el_alone(&args.inputs.rule_files()?) {
            args.inputs.rules.push("consistency".to_owned());
        }
    }
    let inputs = &args.inputs;
    let output = inputs.output()?;
    let report_file = args.report.as_deref().map(|path| Output::create(path, Content::Json)).transpose()?;

    let rules = inputs.rules()?;
    let (StoredClosure { header, partitions }, mut report) = close(&args, &rules, workers)?;
    let closure = tessera_query::Closure::local(header.layout, partitions);
    let ignored_constructs = closure.ignored_constructs(&rules)?;
    let layers = tessera_proof::layer_notes(&closure, &rules)?;
    for table in super::report::ignored_table(&ignored_constructs)
        .into_iter()
        .chain(super::report::layer_tables(&layers))
    {
        Progress::start().line(table);
    }
    even_if_unread(write_closure(&closure, inputs, workers, output))?;
    if let Some(file) = report_file {
        let nothing = tessera_query::Closure::local(Layout::new(1), vec![Partition::new(0, vec![])]);
        let mut changes =
            VersionPair { from: (0, &nothing), to: (1, &closure), same_ids: false }.changes(None)?;
        closure.name_roots(&mut changes.contradictions, &rules, CONTRADICTIONS_NAMED)?;
        report.changes = Some(Changes { ignored_constructs, layers, ..changes });
        even_if_unread(write_report(&report, file))?;
    }
    let mut found = closure.contradictions(None, CONTRADICTIONS_NAMED)?;
    closure.name_roots(&mut found, &rules, CONTRADICTIONS_NAMED)?;
    if let Some(table) = contradictions::one_by_one(&found) {
        tell(table);
    }
    // The process is about to end, which frees the closure faster than dropping it would.
    std::mem::forget(closure);
    ensure!(found.is_empty() || !args.fail_on_contradiction, "the closure has contradictions");
    Ok(())
}

fn write_closure(
    closure: &tessera_query::Closure,
    inputs: &Inputs,
    workers: usize,
    mut output: Output,
) -> anyhow::Result<()> {
    let form = if inputs.canonical { Form::Canonical } else { Form::Expanded };
    if inputs.count {
        writeln!(output, "{}", closure.count(form)?)?;
    }
    if inputs.fingerprint {
        writeln!(output, "{}", closure.fingerprint(&closure.all_partitions(), workers)?)?;
    }
    if !inputs.count && !inputs.fingerprint {
        closure.export(form, workers, &mut output)?;
    }
    output.finish()
}

fn write_report(report: &Run, mut output: Output) -> anyhow::Result<()> {
    writeln!(output, "{}", serde_json::to_string_pretty(report)?)?;
    output.finish()
}

fn close(args: &Args, rules: &RuleSet, workers: usize) -> anyhow::Result<(StoredClosure, Run)> {
    let (machine, describe_plans) = (&args.machine, args.plan);
    let (source, progress) = (machine.fit(args.inputs.source()?, workers), Progress::start());
    let partitions = machine.partitions(source.bytes(), workers);
    let tuning = Tuning { keep_graphs: false, describe_plans, ..machine.tuning() };
    let input = || {
        progress.show("reading", source.fraction_read());
        Ok(source.next_chunk()?)
    };

    let (started, mut report, mut work) = (Instant::now(), Run::default(), vec![0; workers]);
    let mut by_rule = BTreeMap::<&str, RuleStatistics>::new();
    let outcome =
        StoredClosure::empty(partitions).extend(rules, workers, tuning, input, |round, by_worker, _| {
            let mut statistics = Statistics::default();
            for (worker, work) in by_worker.iter().zip(&mut work) {
                statistics.add(worker);
                *work += worker.work;
            }
            for (rule, more) in statistics.by_rule(|rule| rules.name(rule)) {
                by_rule.entry(rule).or_default().add(&more);
            }
            statistics.plans.iter().for_each(|plan| progress.line(plan));
            let Round { derived, new, seconds, .. } = record(&mut report, round.into(), &statistics);
            progress.line(format!(
                "round {round}: {} derived, {} new, {seconds:.2} s",
                count(derived),
                count(new)
            ));
            progress.show(format!("round {}", round + 1), None);
        });
    let closure = outcome.map_err(engine_error)?;
    source.notices().iter().for_each(|notice| progress.line(notice));

    let load = vec![Load { node: 0, work }];
    let segments = closure.partitions.iter().flat_map(|partition| &partition.segments);
    let report = Run {
        run: 1,
        state: RunState::Published,
        rebuild: true,
        from_batches: true,
        version: 1,
        seconds: started.elapsed().as_secs_f64(),
        attempts: vec![Attempt { last_round: report.round, ..Attempt::default() }],
        work_max_over_mean: Load::max_over_mean(&load),
        load,
        derived_by_rule: Derivations::ranked(by_rule.into_iter().map(derivations)),
        peak_memory_bytes: tessera_node::peak_memory_bytes(),
        closure_bytes: segments.map(|segment| segment.bytes()).sum(),
        ..report
    };
    if describe_plans {
        progress.line(rule_table(&report.derived_by_rule));
    }
    Ok((closure, report))
}

fn derivations((rule, RuleStatistics { derived, work, seconds }): (&str, RuleStatistics)) -> Derivations {
    Derivations { rule: rule.to_owned(), derived, work, seconds }
}

fn record(report: &mut Run, round: u64, statistics: &Statistics) -> Round {
    let &Statistics { derived, rewritten, shipped, new, seconds, bytes_shipped, exchanges, .. } = statistics;
    report.round = round;
    let recorded = Round {
        round,
        derived: derived + rewritten,
        shipped,
        new,
        retired: 0,
        seconds,
        bytes_shipped,
        exchanges,
    };
    report.rounds.push(recorded.clone());
    let phases = statistics.phases.named();
    report.phases.resize(phases.len(), Phase::default());
    for (sum, (name, seconds)) in report.phases.iter_mut().zip(phases) {
        *sum = Phase { phase: name.to_owned(), seconds: sum.seconds + seconds };
    }
    recorded
}
