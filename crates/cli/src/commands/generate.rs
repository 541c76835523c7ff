//! `tessera generate`

mod dumps;

use std::io::Write;
use std::ops::RangeInclusive;
use std::str::FromStr;

use tessera_generate::{Deletion, Dumps, Graph, Hard, Part, Release, Shape};

use self::dumps::{DumpOptions, Night};
use crate::exit::bad_input;
use crate::output::{Content, Output};
use crate::units::parse_count;

/// What makes a generated graph, beside its size. `bench` takes these too.
#[derive(clap::Args)]
pub struct GraphOptions {
    /// The same seed gives the same graph
    #[arg(long, value_name = "S", default_value_t = 0)]
    pub seed: u64,
    /// Make a night hard: `ontology` puts a class above a giant one, `merge` joins two giant cliques.
    /// For expected answers, name the earlier hard nights too, as in `--hard 3:merge`
    #[arg(long, value_name = "[NIGHT:]KIND", value_parser = parse_change::<Hard>)]
    hard: Vec<Change<Hard>>,
    /// Have a night delete from the base: 0.5% at `random`, one `triple`, a `link` that splits a giant clique, the
    /// `schema` edge above a giant class, some `sources` of the flood, or the whole `flood`. `generate` then writes
    /// the night's patch, for `ingest --patch`, instead of its additions.
    /// For expected answers, name the earlier deletions too, as in `--delete 3:link` or `--delete 1-30:random`
    #[arg(long, value_name = "[NIGHT:]KIND", value_parser = parse_change::<Deletion>)]
    delete: Vec<Change<Deletion>>,
    /// Add a source of N triples that comes in releases. `generate` then writes it, for `ingest --graph --replace`,
    /// instead of a night
    #[arg(long, value_name = "N", value_parser = parse_triples)]
    pub source: Option<u64>,
    /// The release of the source. Each changes 1% of the one before
    #[arg(long, value_name = "R", default_value_t = 0, requires = "source")]
    release: u32,
    /// Add 4.5% for the rule set `owl-rl`: property chains, intersections, a key and a few contradictions
    #[arg(long)]
    pub owl_rl: bool,
    /// Add 10% in chains of 50 equalities, each of which follows only from the one before
    #[arg(long)]
    dependent_equalities: bool,
    /// Make half of the graph a flood of duplicates with one class on each edge, instead of an eighth with 16
    #[arg(long)]
    one_class_flood: bool,
    /// Make half of each night about old things, with hashes, UUIDs and free text, in no order. Each night also deletes
    /// 0.125% of the base: `generate --patch` writes those deletions
    #[arg(long)]
    real_nights: bool,
}

impl GraphOptions {
    /// The graph with a base of `triples`. A change that names no night happens in `night`.
    pub fn graph(&self, triples: u64, night: u32) -> anyhow::Result<Graph> {
        let mut graph = Graph::new(triples, self.seed);
        if self.one_class_flood {
            graph = graph.with_one_class_flood();
        }
        if self.real_nights {
            graph = graph.with_real_nights();
        }
        if self.owl_rl {
            graph = graph.with_owl_rl();
        }
        if self.dependent_equalities {
            graph = graph.with_dependent_equalities();
        }
        if let Some(triples) = self.source {
            graph = graph.with_release(Release { triples, number: self.release });
        }
        for change in &self.hard {
            graph =
                change.nights(night)?.fold(graph, |graph, night| graph.with_hard_night(night, change.kind));
        }
        for change in &self.delete {
            graph = change.nights(night)?.fold(graph, |graph, night| graph.with_deletion(night, change.kind));
        }
        Ok(graph)
    }
}

#[derive(clap::Args)]
pub struct Args {
    /// The size of the base, such as 10M or 3B
    #[arg(long, value_name = "N", value_parser = parse_triples)]
    triples: u64,
    /// Write only part I of K, counted from 0. Together the parts are the same graph for any K
    #[arg(long, value_name = "I/K", default_value = "0/1")]
    part: Part,
    /// Night 0 is the base. Each later night is 1.25% of N, and builds on all before it
    #[arg(long, value_name = "D", default_value_t = 0)]
    night: u32,
    #[command(flatten)]
    options: GraphOptions,
    /// Instead of the night's additions, write what it deletes, for `ingest --patch`. With --dump, write all
    /// that it changes
    #[arg(long, conflicts_with_all = ["describe", "expect", "source"])]
    patch: bool,
    /// Instead of the triples, print which hard cases they contain. With --dump, print the size of the night and
    /// of its true difference, as JSON
    #[arg(long)]
    describe: bool,
    /// Instead of the triples, print queries and their answers for the base and nights 1 to D, as JSON lines
    #[arg(long, conflicts_with = "describe")]
    expect: bool,
    #[command(flatten)]
    dumps: DumpOptions,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(shape) = args.dumps.dump {
        return run_dump(args, shape);
    }
    if (args.describe || args.expect) && args.part != Part::WHOLE {
        return Err(bad_input("--describe and --expect are about the whole graph: leave out --part"));
    }
    let graph = args.options.graph(args.triples, args.night)?;
    let content = if args.describe || args.expect { Content::Json } else { Content::Triples };
    let mut output = Output::create("-".as_ref(), content)?;
    if args.describe {
        graph.describe(args.night, &mut output)?;
    } else if args.expect {
        for expectation in graph.expectations(args.night) {
            writeln!(output, "{}", serde_json::to_string(&expectation)?)?;
        }
    } else if args.options.source.is_some() {
        if !args.options.delete.is_empty() {
            return Err(bad_input("--source and --delete each write a batch of their own: give one of them"));
        }
        graph.write_release(args.part, &mut output)?;
    } else if args.patch || !args.options.delete.is_empty() {
        graph.write_deletions(args.night, args.part, &mut output)?;
    } else {
        graph.write(args.night, args.part, &mut output)?;
    }
    output.finish()
}

fn run_dump(args: Args, shape: Shape) -> anyhow::Result<()> {
    let dumps = Dumps::new(args.triples, args.options.seed);
    let mut output = Output::stdout();
    if args.describe {
        writeln!(output, "{}", serde_json::to_string(&dumps.difference(args.night, args.part))?)?;
    } else if args.expect {
        for expectation in dumps.expectations(args.night, args.part) {
            writeln!(output, "{}", serde_json::to_string(&expectation)?)?;
        }
    } else {
        Night { dumps, shape, number: args.night, is_patch: args.patch, options: args.dumps }
            .write(args.part)?;
    }
    output.finish()
}

pub fn parse_triples(text: &str) -> Result<u64, String> {
    let triples = parse_count(text)?;
    if triples > Graph::TRIPLES_MAX {
        return Err(format!("at most {} triples can be generated", Graph::TRIPLES_MAX));
    }
    Ok(triples)
}

/// `KIND`, `NIGHT:KIND` or `FIRST-LAST:KIND`.
#[derive(Clone)]
struct Change<Kind> {
    nights: Option<RangeInclusive<u32>>,
    kind: Kind,
}

impl<Kind> Change<Kind> {
    fn nights(&self, default: u32) -> anyhow::Result<RangeInclusive<u32>> {
        let nights = self.nights.clone().unwrap_or(default..=default);
        if nights.contains(&0) {
            return Err(bad_input("night 0 is the base: name a later night for the change, as in `2:KIND`"));
        }
        Ok(nights)
    }
}

fn parse_change<Kind: FromStr<Err = &'static str>>(text: &str) -> Result<Change<Kind>, &'static str> {
    let Some((nights, kind)) = text.split_once(':') else {
        return Ok(Change { nights: None, kind: text.parse()? });
    };
    let (first, last) = nights.split_once('-').unwrap_or((nights, nights));
    match (first.parse::<u16>(), last.parse::<u16>()) {
        (Ok(first), Ok(last)) if first <= last => {
            Ok(Change { nights: Some(first.into()..=last.into()), kind: kind.parse()? })
        }
        _ => Err("expected a night such as 3, or nights such as 1-30, before the colon"),
    }
}
