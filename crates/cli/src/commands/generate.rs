//! `tessera generate`

use std::io::Write;
use std::str::FromStr;

use tessera_generate::{Graph, Hard, Part};

use crate::exit::bad_input;
use crate::output::Output;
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
    hard: Vec<(Option<u32>, Hard)>,
    /// Add 4.5% for the rule set `owl-rl`: property chains, intersections, a key and a few contradictions
    #[arg(long)]
    pub owl_rl: bool,
    /// Add 10% in chains of 50 equalities, each of which follows only from the one before
    #[arg(long)]
    dependent_equalities: bool,
    /// Make half of the graph a flood of duplicates with one class on each edge, instead of an eighth with 16
    #[arg(long)]
    one_class_flood: bool,
}

impl GraphOptions {
    /// The graph with a base of `triples`. A change that names no night happens in `night`.
    pub fn graph(&self, triples: u64, night: u32) -> anyhow::Result<Graph> {
        let mut graph = Graph::new(triples, self.seed);
        if self.one_class_flood {
            graph = graph.with_one_class_flood();
        }
        if self.owl_rl {
            graph = graph.with_owl_rl();
        }
        if self.dependent_equalities {
            graph = graph.with_dependent_equalities();
        }
        let night_of = |named: Option<u32>| match named.unwrap_or(night) {
            0 => Err(bad_input("night 0 is the base: name a later night for the change, as in `2:KIND`")),
            night => Ok(night),
        };
        for &(night, hard) in &self.hard {
            graph = graph.with_hard_night(night_of(night)?, hard);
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
    #[arg(long, value_name = "I/K", default_value = "0/1", conflicts_with_all = ["describe", "expect"])]
    part: Part,
    /// Night 0 is the base. Each later night is 1.25% of N, and builds on all before it
    #[arg(long, value_name = "D", default_value_t = 0)]
    night: u32,
    #[command(flatten)]
    options: GraphOptions,
    /// Instead of the triples, print which hard cases they contain
    #[arg(long)]
    describe: bool,
    /// Instead of the triples, print queries and their answers for the base and nights 1 to D, as JSON lines
    #[arg(long, conflicts_with = "describe")]
    expect: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let graph = args.options.graph(args.triples, args.night)?;
    let mut output = Output::stdout();
    if args.describe {
        graph.describe(args.night, &mut output)?;
    } else if args.expect {
        for expectation in graph.expectations(args.night) {
            writeln!(output, "{}", serde_json::to_string(&expectation)?)?;
        }
    } else {
        graph.write(args.night, args.part, &mut output)?;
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

fn parse_change<Kind: FromStr<Err = &'static str>>(text: &str) -> Result<(Option<u32>, Kind), String> {
    let Some((night, kind)) = text.split_once(':') else { return Ok((None, text.parse()?)) };
    Ok((Some(night.parse().map_err(|_| "expected a night's number before the colon")?), kind.parse()?))
}
