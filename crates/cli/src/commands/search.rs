//! `tessera search`

use std::{io::BufRead, time::Instant};

use tessera_client::{Form, Query};

use super::query::{TSV, show_timed_from};
use crate::connection::ReadConnection;
use crate::which_version::WhichVersion;

/// The most labels that a search can be limited to.
const CLOSEST_MAX: u32 = 10_000;

#[derive(clap::Args)]
pub struct Args {
    /// Words, or parts of words, that a label or a synonym must all contain, in any case and with any accents; or an id such as OBI_0000655
    #[arg(required = true)]
    words: Vec<String>,
    /// How many to show, the closest first
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: u32,
    #[command(flatten)]
    version: WhichVersion,
    #[command(flatten)]
    connection: ReadConnection,
}

/// A million things may share a label, so the labels are found first, and then no more things for each than can be shown.
pub fn run(args: Args) -> anyhow::Result<()> {
    let (client, started) = (args.connection.client()?, Instant::now());
    let canonical =
        |query, version| Query { query, version, same_as: Some(Form::Canonical), ..Query::default() };
    // A string of JSON is one of SPARQL too.
    let (words, limit) = (serde_json::to_string(&args.words.join(" "))?, args.limit);
    // The search breaks ties between labels a little differently, so more are taken than shown.
    let closest = if limit < CLOSEST_MAX / 2 { format!(" {}", 2 * limit + 1) } else { String::new() };
    let search = format!("?thing <urn:tessera:search> ({words} ?name ?p ?rank{closest})");
    let labels = format!(
        "SELECT ?name ?rank (GROUP_CONCAT(CONCAT('<', STR(?p), '>')) AS ?properties) \
         {{ SELECT DISTINCT ?name ?p ?rank {{ {search} }} }} \
         GROUP BY ?name ?rank ORDER BY ?rank STRLEN(?name) ?name LIMIT {limit}"
    );
    let labels = client.query(&canonical(labels, args.version.number(&client)?), TSV)?;
    let (version, mut things) = (labels.version(), Vec::new());
    for line in labels.lines().skip(1) {
        let line = line?;
        let [name, rank, properties] = Vec::from_iter(line.split('\t'))[..] else {
            anyhow::bail!("an answer without its three columns");
        };
        if rank == "-1" {
            things = vec![format!("{{ {search} FILTER(?rank < 0) }}")];
            continue;
        }
        let properties = properties.trim_matches('"');
        things.push(format!(
            "{{ SELECT ?thing ({name} AS ?name) ({rank} AS ?rank) ?p {{ VALUES ?p {{ {properties} }} ?thing ?p {name} }} LIMIT {} }}",
            limit as usize * properties.split(' ').count()
        ));
    }
    let things = if things.is_empty() { "VALUES ?thing {}".to_owned() } else { things.join(" UNION ") };
    let query = format!(
        "SELECT ?thing ?name (MAX(?p) AS ?as) {{ {things} }} \
         GROUP BY ?thing ?name ?rank ORDER BY ?rank STRLEN(?name) ?name ?thing LIMIT {limit}"
    );
    show_timed_from(started, &client, &canonical(query, version))
}
