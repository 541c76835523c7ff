//! `tessera admin expect`

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_api::Expectation;
use tessera_client::Method;

use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;
use crate::table::table;
use crate::units::count;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("change").args(["max_loss", "every", "remove"]).multiple(true).requires("patterns")))]
pub struct Args {
    /// The IRI of a graph, or the start of one followed by *. The most exact pattern counts. This replaces all that was expected of it
    #[arg(value_name = "PATTERN", requires = "change")]
    patterns: Vec<String>,
    /// Refuse a release that shrinks the source, one of its predicates or one of its classes by more, such as 5%
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    max_loss: Option<f64>,
    /// A predicate or a class that has fewer triples may lose any number
    #[arg(long, value_name = "N", default_value_t = Expectation::default().min_triples)]
    min_triples: u64,
    /// Call a source overdue if its release has not changed for so long, such as 26h
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    every: Option<Duration>,
    /// Expect nothing of these patterns any more
    #[arg(long, conflicts_with_all = ["max_loss", "every"])]
    remove: bool,
    /// Print the list as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Without its sign, 0.05 could be meant either way.
fn percent(text: &str) -> Result<f64, &'static str> {
    let number = text.strip_suffix('%').and_then(|it| it.parse().ok());
    number.filter(|it| (0.0..=100.0).contains(it)).ok_or("write it as in 5%, from 0% to 100%")
}

pub fn run(
    Args { patterns, max_loss, min_triples, every, remove, json, connection }: Args,
) -> anyhow::Result<()> {
    let (client, path) = (connection.client()?, ["admin", "expectations"]);
    let mut all: BTreeMap<String, Expectation> = client.get(&path)?;
    if let Some(unknown) = patterns.iter().find(|it| remove && !all.contains_key(*it)) {
        return Err(bad_input(format!("{unknown} is not one of the patterns; see `tessera admin expect`")));
    }
    if !patterns.is_empty() {
        let new = Expectation {
            max_loss_percent: max_loss,
            min_triples,
            every_seconds: every.map(|it| it.as_secs()),
        };
        let changes = BTreeMap::from_iter(patterns.iter().map(|it| (it, (!remove).then_some(new))));
        all = client.call(Method::PATCH, &path, |it| it.json(&changes))?;
    }
    let row = |(pattern, it): (&String, &Expectation)| {
        let every =
            it.every_seconds.map(|it| humantime::format_duration(Duration::from_secs(it)).to_string());
        let [loss, every] =
            [it.max_loss_percent.map(|it| format!("{it}%")), every].map(|it| it.unwrap_or("-".into()));
        vec![pattern.clone(), loss, count(it.min_triples), every]
    };
    let titles = ["graphs", "max loss", "min triples", "every"];
    print(if json { serde_json::to_string(&all)? } else { table(&titles, all.iter().map(row)) })
}
