//! `tessera generate`

use std::io::Write;

use tessera_generate::{Graph, Hard, Part};

use crate::exit::bad_input;
use crate::output::Output;
use crate::units::parse_count;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the base, such as 10M or 3B
    #[arg(long, value_name = "N", value_parser = parse_triples)]
    triples: u64,
    /// The same seed gives the same graph
    #[arg(long, value_name = "S", default_value_t = 0)]
    seed: u64,
    /// Write only part I of K, counted from 0. Together the parts are the same graph for any K
    #[arg(long, value_name = "I/K", default_value = "0/1", conflicts_with_all = ["describe", "expect"])]
    part: Part,
    /// Night 0 is the base. Each later night is 1.25% of N, and builds on all before it
    #[arg(long, value_name = "D", default_value_t = 0)]
    night: u32,
    /// Make the night hard: `ontology` puts a class above a giant one, `merge` joins two giant cliques.
    /// With --expect, name the earlier hard nights too, as in `--hard 3:merge`
    #[arg(long, value_name = "[NIGHT:]KIND", value_parser = parse_hard)]
    hard: Vec<(Option<u32>, Hard)>,
    /// Add 4.5% for the rule set `owl-rl`: property chains, intersections, a key and a few contradictions
    #[arg(long)]
    owl_rl: bool,
    /// Instead of the triples, print which hard cases they contain
    #[arg(long)]
    describe: bool,
    /// Instead of the triples, print queries and their answers for the base and nights 1 to D, as JSON lines
    #[arg(long, conflicts_with = "describe")]
    expect: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut graph = Graph::new(args.triples, args.seed);
    if args.owl_rl {
        graph = graph.with_owl_rl();
    }
    for (night, hard) in args.hard {
        match night.unwrap_or(args.night) {
            0 => return Err(bad_input("night 0 is the base and cannot be hard: choose a later --night")),
            night => graph = graph.with_hard_night(night, hard),
        }
    }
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

pub fn parse_hard(text: &str) -> Result<(Option<u32>, Hard), String> {
    let Some((night, hard)) = text.split_once(':') else { return Ok((None, text.parse()?)) };
    Ok((Some(night.parse().map_err(|_| "expected a night's number before the colon")?), hard.parse()?))
}
