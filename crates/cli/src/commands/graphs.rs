//! `tessera graphs`

use tessera_api::ListedGraph;

use super::batches::date_and_sender;
use crate::connection::ReadConnection;
use crate::output::print;
use crate::table::table;
use crate::units::count;
use crate::which_version::WhichVersion;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    version: WhichVersion,
    /// Print each graph as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ReadConnection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let (mut version, mut next, mut graphs) = (args.version.number(&client)?, Some(0), Vec::new());
    while let Some(from) = next {
        let page = client.graphs(version, from)?;
        (version, next) = (Some(page.version), page.next);
        graphs.extend(page.graphs);
    }
    graphs.sort_by(|a, b| a.graph.cmp(&b.graph));
    if args.json {
        return graphs.iter().try_for_each(|graph| print(serde_json::to_string(graph)?));
    }
    print(table(&["graph", "triples", "last batch", "saved", "by"], graphs.into_iter().map(row)))
}

fn row(ListedGraph { graph, triples, last_batch }: ListedGraph) -> Vec<String> {
    let (batch, source) =
        last_batch.map_or(("-".into(), Default::default()), |it| (it.batch.batch, it.source));
    let [saved, by] = date_and_sender(&source);
    vec![graph.unwrap_or_else(|| "(unnamed)".into()), count(triples), batch, saved, by]
}
