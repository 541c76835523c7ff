//! `tessera bench`: the nightly job on a generated graph, timed from outside and checked.
//!
//! A *step* sends one night (night 0 is the base), publishes it, and asks every query whose answer
//! the generator knows. No figure is printed for a step with a wrong answer.

mod report;
mod workload;

use std::num::NonZero;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use tessera_client::Client;

use self::report::{Report, Step};
pub use self::workload::Workload;
use super::generate::{GraphOptions, parse_triples};
use super::{run, up};
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::host;
use crate::output::print;
use crate::progress::Progress;

/// Above the ports that `tessera up` takes by default.
const LOWEST_PORT: u16 = 7800;

#[derive(clap::Args)]
#[command(after_help = "\
Without --url, a cluster is started here and removed afterwards. A running cluster must be a new one.

One machine cannot send data as fast as a large cluster takes it. There, pipe `generate --part` into `ingest` on every
machine, and time one night at a time:

  tessera bench --url URL --triples 3B --nights 0 --ingested=$started
  tessera bench --url URL --triples 3B --from-night 1 --nights 1 --ingested=$started")]
pub struct Args {
    /// The size of the base
    #[arg(long, value_name = "N", default_value = "10M", value_parser = parse_triples)]
    triples: u64,
    /// The last night; 0 is the base alone
    #[arg(long, value_name = "D", default_value_t = 3)]
    nights: u32,
    /// The first night, on a cluster that has published all before it. Past --nights, no night is run
    #[arg(long, value_name = "D", default_value_t = 0, requires = "urls")]
    from_night: u32,
    #[command(flatten)]
    options: GraphOptions,
    /// The first night's batches are saved already. Give when their upload began (`date +%s.%N`) to get
    /// the time from the first byte
    #[arg(long, value_name = "UNIX_TIME", require_equals = true, requires = "urls")]
    ingested: Option<Option<f64>>,
    /// End with a rebuild from the saved batches
    #[arg(long)]
    rebuild: bool,
    /// How many parts of a night to generate and send at once [default: half of this machine's cores]
    #[arg(long, value_name = "K")]
    parts: Option<NonZero<u32>>,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
    /// The number of nodes to start here
    #[arg(long, value_name = "N", default_value = "3", conflicts_with = "urls")]
    nodes: NonZero<usize>,
    /// Reasoning threads for each of them [default: an equal share of the cores]
    #[arg(long, value_name = "N", conflicts_with = "urls")]
    workers: Option<NonZero<usize>>,
    /// The folder in which their data is kept meanwhile [default: the temporary folder]
    #[arg(long, value_name = "DIR", conflicts_with = "urls")]
    data: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    if args.options.source.is_some() && args.ingested.is_none() {
        return Err(bad_input("bench checks a source but does not send it: ingest it, and give --ingested"));
    }
    let workload = Workload::new(args.options.graph(args.triples, 0)?);
    if !args.connection.urls.is_empty() {
        return measure(&args, &workload);
    }
    let parent = args.data.take().unwrap_or_else(std::env::temp_dir);
    let data = tempfile::TempDir::with_prefix_in("tessera-bench-", parent).map_err(bad_input)?;
    let cluster = up::Args {
        allow_service: Vec::new(),
        nodes: Some(args.nodes),
        data: data.path().to_owned(),
        port: up::free_port(LOWEST_PORT, args.nodes.get())?,
        workers: args.workers,
        rules: args.options.owl_rl.then(|| "owl-rl".into()).into_iter().collect(),
        demo: false,
    };
    let work = move |addresses: &[String]| {
        args.connection.urls = addresses.to_vec();
        measure(&args, &workload).map(ControlFlow::Break)
    };
    up::serve(&cluster, work)?.context("interrupted")
}

fn measure(args: &Args, workload: &Workload) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let status = client.status()?;
    if args.from_night == 0 && args.ingested.is_none() && status.batches > 0 {
        return Err(bad_input(
            "the cluster holds batches already. Use a new one, or --from-night or --ingested to go on with \
             the same graph",
        ));
    }
    let bench = Bench { args, workload, client, progress: Progress::start() };
    let mut report = Report::new(args.triples, args.options.seed, &status);
    let nights = (args.from_night..=args.nights).map(|night| bench.night(night));
    for step in nights.chain(args.rebuild.then_some(()).into_iter().map(|()| bench.rebuild())) {
        let step = step?;
        bench.progress.line(step.headline());
        if !args.json {
            print(step.breakdown())?;
        }
        report.steps.push(step);
    }
    print(if args.json { serde_json::to_string_pretty(&report)? } else { report.summary() })
}

struct Bench<'a> {
    args: &'a Args,
    workload: &'a Workload,
    client: Client,
    progress: Progress,
}

impl Bench<'_> {
    fn night(&self, night: u32) -> anyhow::Result<Step> {
        let ingest_seconds = match self.args.ingested.filter(|_| night == self.args.from_night) {
            Some(None) => None,
            Some(Some(began)) => Some(SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64() - began),
            None => Some(self.ingest(night)?.as_secs_f64()),
        };
        let name = if night == 0 { "full closure".into() } else { format!("night {night}") };
        let step = self.publish(name, night, false)?;
        let first_byte_seconds = ingest_seconds.map(|seconds| seconds + step.publish_seconds);
        Ok(Step {
            input_triples: self.workload.graph.triples(night),
            ingest_seconds,
            first_byte_seconds,
            ..step
        })
    }

    fn rebuild(&self) -> anyhow::Result<Step> {
        let input_triples = (0..=self.args.nights).map(|night| self.workload.graph.triples(night)).sum();
        Ok(Step { input_triples, ..self.publish("rebuild".into(), self.args.nights, true)? })
    }

    fn ingest(&self, night: u32) -> anyhow::Result<Duration> {
        let parts = self.args.parts.map_or((host::cores() as u32 / 2).max(1), NonZero::get);
        let started = Instant::now();
        self.workload.ingest(&self.client, night, parts, &self.progress)?;
        Ok(started.elapsed())
    }

    /// Publishes what is saved, which must be the nights up to `night`.
    fn publish(&self, name: String, night: u32, rebuild: bool) -> anyhow::Result<Step> {
        let started = Instant::now();
        let run = run::publish(&self.client, rebuild, &self.progress, |_| {})?;
        let publish_seconds = started.elapsed().as_secs_f64();
        let answers_checked = self.workload.check(&self.client, night, run.version, &self.progress)?;
        Ok(Step {
            name,
            publish_seconds,
            answers_checked,
            check_seconds: started.elapsed().as_secs_f64() - publish_seconds,
            closure_triples: self.client.version(Some(run.version))?.triples,
            stored_bytes: self.client.status()?.nodes.iter().map(|node| node.stored_bytes).sum(),
            run,
            ..Step::default()
        })
    }
}
