//! `tessera queries`

use tessera_api::RunningQuery;

use crate::connection::Connection;
use crate::output::print;
use crate::table::table;

#[derive(clap::Args)]
pub struct Args {
    /// Cancel the query with this id
    #[arg(long, value_name = "ID")]
    cancel: Option<String>,
    /// Print each query as a line of JSON, with more of its text
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let queries = match &args.cancel {
        Some(id) => vec![client.cancel_query(id)?],
        None => {
            let running = client.running_queries()?;
            running
                .unreachable
                .iter()
                .for_each(|node| eprintln!("{node} did not answer, so its queries are missing"));
            running.queries
        }
    };
    if args.json {
        return queries.iter().try_for_each(|query| print(serde_json::to_string(query)?));
    }
    let first_heading = if args.cancel.is_some() { "cancelled" } else { "id" };
    print(table(&[first_heading, "seconds", "node", "by", "text"], queries.into_iter().map(row)))
}

fn row(RunningQuery { id, node, by, seconds, text, .. }: RunningQuery) -> Vec<String> {
    vec![id, format!("{seconds:.1}"), node, by, format!("{:.80}", without_prefixes(&text))]
}

/// On one line, and from where it differs from other queries.
fn without_prefixes(text: &str) -> String {
    let mut rest = text.trim_start();
    while rest.get(..6).is_some_and(|word| word.eq_ignore_ascii_case("prefix"))
        && let Some((_, after)) = rest.split_once('>')
    {
        rest = after.trim_start();
    }
    Vec::from_iter(rest.split_whitespace()).join(" ")
}
