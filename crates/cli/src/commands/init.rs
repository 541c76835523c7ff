//! `tessera init`

use tessera_api::{Init, RuleSet};
use tessera_rules::RuleFile;

use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;

#[derive(clap::Args)]
pub struct Args {
    /// Wait until this many nodes have appeared
    #[arg(long, value_name = "N")]
    nodes: usize,
    /// rdfs, equality, owl-horst, owl-rl, owl-rl-restrictions, consistency, datatypes, owl-el, none or an .n3 or .srl file; may be repeated
    #[arg(long, value_name = "RULES", default_value = "owl-horst")]
    rules: Vec<String>,
    /// Copies of each batch [default: 3, or as many as there are machines]
    #[arg(long, value_name = "N")]
    batch_copies: Option<usize>,
    /// Copies of each segment of a closure [default: 2, and a spare one from 64 machines on]
    #[arg(long, value_name = "N")]
    segment_copies: Option<usize>,
    /// Partitions of the closure, up to 4096 [default: 4 for each worker, and more for large data]
    #[arg(long, value_name = "N")]
    partitions: Option<usize>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { nodes, batch_copies, segment_copies, partitions, .. } = args;
    let init = Init { nodes, rules: rule_sets(&args.rules)?, batch_copies, segment_copies, partitions };
    print(super::status::describe(&args.connection.client()?.init(&init)?))
}

/// What `--rules` arguments stand for, checked here so that a mistake is found without a cluster.
pub fn rule_sets(arguments: &[String]) -> anyhow::Result<Vec<RuleSet>> {
    let files = RuleFile::resolve_all(arguments).map_err(bad_input)?;
    tessera_rules::RuleSet::parse(&files).map_err(bad_input)?;
    Ok(files.into_iter().map(|RuleFile { name, text }| RuleSet { name, text: Some(text) }).collect())
}
