//! `tessera query-load`: latency under a steady stream of checked queries.
//!
//! The load is open-loop: each query has its moment, and its latency counts from then, not from when it could
//! be sent. So a stall shows in every query that it held up, as it would for independent users.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tessera_client::{Client, Form, Query};
use tessera_generate::{Answer, Dumps, Graph};

use crate::connection::Connection;
use crate::output::print;
use crate::table::table;
use crate::units::{count, parse_count, size};

const HEAVY: &str = "heavy count";
/// Only this many failures are printed.
const SHOWN_MAX: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the generated base that the cluster holds, with or without nights
    #[arg(long, value_name = "N", value_parser = parse_count)]
    triples: u64,
    /// The seed that it was generated with
    #[arg(long, value_name = "S", default_value_t = 0)]
    seed: u64,
    /// The cluster holds nights of `generate --dump`, of either shape. Only small queries are asked
    #[arg(long, conflicts_with_all = ["heavy", "exports"])]
    dump: bool,
    /// Look-ups and small joins a second
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The connections that they are spread over
    #[arg(long, default_value_t = 460, value_parser = clap::value_parser!(u32).range(1..))]
    connections: u32,
    /// How long to go on
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    /// How many clients count giant classes meanwhile, without a pause
    #[arg(long, default_value_t = 3, default_value_if("dump", "true", "0"))]
    heavy: usize,
    /// How many clients export the closure meanwhile
    #[arg(long, default_value_t = 1, default_value_if("dump", "true", "0"))]
    exports: usize,
    /// The last night that any version holds by the end; heavy counts must be those of one up to it
    #[arg(long, value_name = "D", default_value_t = 30)]
    nights: u32,
    /// The number of the first query. Choose another for keys that an earlier load has not warmed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Also print the figures of each second, which show how soon they recover from a fault
    #[arg(long)]
    timeline: bool,
    #[command(flatten)]
    connection: Connection,
}

struct Sample {
    kind: &'static str,
    /// When it was due, since the start.
    due: Duration,
    latency: Duration,
    outcome: Outcome,
}

enum Outcome {
    Right,
    Wrong(String),
    Failed(String),
}

struct Load<'a> {
    args: &'a Args,
    graph: Graph,
    start: Instant,
    over: AtomicBool,
    samples: Mutex<Vec<Sample>>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    tessera_node::allow_huge_pages(false);
    let client = args.connection.client()?;
    let connect = |number: usize| client.another_connection(number);
    let connections = (0..args.connections as usize).map(connect).collect::<Result<Vec<_>, _>>()?;
    let graph = Graph::new(args.triples, args.seed);
    let heavy_queries = if args.heavy > 0 { heavy_queries(&graph, args.nights) } else { Vec::new() };
    // Connecting is not part of the load.
    for connection in &connections {
        connection.version(None)?;
    }
    let start = Instant::now() + Duration::from_millis(200);
    let load = &Load { args: &args, graph, start, over: false.into(), samples: Mutex::default() };

    let exported_bytes = std::thread::scope(|scope| {
        for number in 0..args.heavy {
            let (client, queries) = (connect(number + 1)?, &heavy_queries);
            scope.spawn(move || load.count_classes(&client, queries, number));
        }
        let exports: Vec<_> = (0..args.exports).map(|_| scope.spawn(|| load.export(&client))).collect();
        let users: Vec<_> =
            (0..).zip(&connections).map(|(n, client)| scope.spawn(move || load.look_up(client, n))).collect();
        let asked = users.into_iter().try_for_each(|user| user.join().expect("no panic"));
        load.over.store(true, Relaxed);
        asked?;
        anyhow::Ok(exports.into_iter().map(|export| export.join().expect("no panic")).sum::<u64>())
    })?;
    report(&args, &load.samples.lock().expect("no panic"), exported_bytes)
}

/// Each count of a giant class, with the answers that it has in some version.
fn heavy_queries(graph: &Graph, nights: u32) -> Vec<(String, Vec<String>)> {
    let mut answers = BTreeMap::<String, Vec<String>>::new();
    for expectation in (0..=nights).flat_map(|night| graph.expectations(night)) {
        if let (true, Answer::Count(count)) = (expectation.name.contains("instances of"), expectation.answer)
        {
            answers.entry(expectation.query).or_default().push(count.to_string());
        }
    }
    answers.into_iter().collect()
}

impl Load<'_> {
    fn look_up(&self, client: &Client, connection: u64) -> anyhow::Result<()> {
        let Args { triples, seed, dump, nights, rate, connections, seconds, first, .. } = *self.args;
        let probe = |number| match dump {
            true => Dumps::new(triples, seed).probe(number, nights),
            false => Some(self.graph.probe(number)),
        };
        for number in (connection..u64::from(rate) * u64::from(seconds)).step_by(connections as usize) {
            let (probe, due) = (probe(first + number), Duration::from_secs(number) / rate);
            let probe = probe.with_context(|| format!("no protein stays the same for {nights} nights"))?;
            std::thread::sleep((self.start + due).saturating_duration_since(Instant::now()));
            self.record(probe.name, due, ask(client, probe.query, &[probe.answer]));
        }
        Ok(())
    }

    fn count_classes(&self, client: &Client, queries: &[(String, Vec<String>)], first: usize) {
        for (query, answers) in queries.iter().cycle().skip(first).take_while(|_| !self.over.load(Relaxed)) {
            let due = self.start.elapsed();
            self.record(HEAVY, due, ask(client, query.clone(), answers));
        }
    }

    /// Exports again and again, and returns the bytes read. The last export is abandoned.
    fn export(&self, client: &Client) -> u64 {
        let (mut bytes, mut buffer) = (0, vec![0; 1 << 18]);
        while !self.over.load(Relaxed) {
            let due = self.start.elapsed();
            let mut once = || {
                let version = client.version(None)?;
                let (mut stream, mut lines) = (client.export(Some(version.version), Form::Canonical)?, 0);
                while !self.over.load(Relaxed) {
                    match stream.read(&mut buffer)? {
                        0 if lines == version.triples => return anyhow::Ok(Some(Outcome::Right)),
                        0 => {
                            return Ok(Some(Outcome::Wrong(format!("{lines} lines of {}", version.triples))));
                        }
                        read => {
                            bytes += read as u64;
                            lines += buffer[..read].iter().filter(|&&byte| byte == b'\n').count() as u64;
                        }
                    }
                }
                Ok(None)
            };
            if let Some(outcome) = once().unwrap_or_else(|error| Some(Outcome::Failed(error.to_string()))) {
                self.record("export", due, outcome);
            }
        }
        bytes
    }

    fn record(&self, kind: &'static str, due: Duration, outcome: Outcome) {
        let latency = self.start.elapsed().saturating_sub(due);
        self.samples.lock().expect("no panic").push(Sample { kind, due, latency, outcome });
    }
}

/// Asks a query whose only solution must be one of `answers`.
fn ask(client: &Client, query: String, answers: &[String]) -> Outcome {
    let query = Query { query, ..Query::default() };
    let read = || anyhow::Ok(io::read_to_string(client.query(&query, "text/tab-separated-values")?)?);
    match read() {
        Err(error) => Outcome::Failed(format!("{}: {error}", query.query)),
        Ok(text) => match text.lines().collect::<Vec<_>>()[..] {
            [_, row] if answers.iter().any(|answer| answer == row) => Outcome::Right,
            _ => Outcome::Wrong(format!("{} gave {text:?}, not {:?}", query.query, answers[0])),
        },
    }
}

fn report(args: &Args, samples: &[Sample], exported_bytes: u64) -> anyhow::Result<()> {
    let headings = |first| [first, "answers", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "errors", "wrong"];
    let small: Vec<&Sample> =
        samples.iter().filter(|sample| !matches!(sample.kind, HEAVY | "export")).collect();
    if args.timeline {
        let second = |second: u64| row(second, small.iter().copied().filter(|it| it.due.as_secs() == second));
        print(table(&headings("second"), (0..args.seconds.into()).map(second)))?;
    }
    let kinds: std::collections::BTreeSet<_> = samples.iter().map(|sample| sample.kind).collect();
    let by_kind = kinds.iter().map(|kind| row(kind, samples.iter().filter(|sample| sample.kind == *kind)));
    print(table(&headings("query"), by_kind.chain([row("all small queries", small.iter().copied())])))?;
    print(format!("exported {}/s meanwhile", size(exported_bytes / u64::from(args.seconds.max(1)))))?;

    let reasons = samples.iter().filter_map(|sample| match &sample.outcome {
        Outcome::Right => None,
        Outcome::Wrong(why) => Some(format!("wrong: {why}")),
        Outcome::Failed(why) => Some(format!("failed: {why}")),
    });
    reasons.take(SHOWN_MAX).for_each(|reason| eprintln!("{reason}"));
    let wrong = samples.iter().filter(|sample| matches!(sample.outcome, Outcome::Wrong(_))).count();
    ensure!(wrong == 0, "{wrong} answers were wrong: does the cluster hold the graph of this size and seed?");
    ensure!(
        small.iter().all(|sample| matches!(sample.outcome, Outcome::Right)),
        "some queries got no answer"
    );
    Ok(())
}

fn row<'a>(name: impl ToString, samples: impl Iterator<Item = &'a Sample>) -> Vec<String> {
    let mut samples: Vec<&Sample> = samples.collect();
    samples.sort_by_key(|sample| sample.latency);
    let milliseconds = |per_mille: usize| {
        let sample = samples.get((samples.len() * per_mille).div_ceil(1000).saturating_sub(1));
        sample.map_or(String::new(), |sample| format!("{:.1}", sample.latency.as_secs_f64() * 1000.0))
    };
    let number = |is: fn(&Outcome) -> bool| count(samples.iter().filter(|it| is(&it.outcome)).count() as u64);
    let tallies =
        [number(|it| matches!(it, Outcome::Failed(_))), number(|it| matches!(it, Outcome::Wrong(_)))];
    [name.to_string(), number(|_| true)]
        .into_iter()
        .chain([500, 990, 999, 1000].map(milliseconds))
        .chain(tallies)
        .collect()
}
