//! `tessera corrections`

use tessera_api::{Correction, CorrectionState, Corrections, Source, StateCounts, Withdrawal};
use tessera_client::Method;

use super::batches::date_and_sender;
use crate::connection::DraftConnection;
use crate::output::print;
use crate::table::table;
use crate::units::count;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    retire: Option<Retire>,
    /// Only those in this graph
    #[arg(long, value_name = "IRI")]
    graph: Option<String>,
    /// Only those in this state
    #[arg(long, value_parser = ["applies", "agreed", "conflict"])]
    state: Option<String>,
    /// Only what they add to records that their source has dropped. `tessera erase` cannot tell whose those are
    #[arg(long)]
    orphaned: bool,
    /// Print each correction as a line of JSON, with its first rows
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: DraftConnection,
}

#[derive(clap::Subcommand)]
enum Retire {
    /// End corrections from the next version on, so that their sources decide again
    Retire {
        /// The ids that `corrections` printed
        #[arg(required = true, value_name = "ID")]
        ids: Vec<String>,
        #[command(flatten)]
        connection: DraftConnection,
    },
}

pub fn run(Args { retire, graph, state, orphaned, json, connection }: Args) -> anyhow::Result<()> {
    if let Some(Retire::Retire { ids, connection }) = retire {
        let client = connection.client()?;
        return ids.iter().try_for_each(|id| {
            let Withdrawal { version } = client.call(Method::DELETE, &["corrections", id], |it| it)?;
            match client.draft() {
                Some(name) => print(format!("{id}: retired in draft {name}")),
                None => print(format!("{id}: retired from version {version} on")),
            }
        });
    }
    let (client, mut after, mut rows, mut conflicts) = (connection.client()?, None, Vec::new(), Vec::new());
    let heading = if orphaned { "ORPHANED" } else { "CONFLICT" };
    loop {
        let query = [("graph", &graph), ("state", &state), ("after", &after)];
        let page: Corrections = client.call(Method::GET, &["corrections"], |it| {
            it.query(&query).query(&[("orphaned", orphaned.then_some(true))])
        })?;
        for correction in page.corrections {
            if json {
                print(serde_json::to_string(&correction)?)?;
                continue;
            }
            let in_conflict =
                correction.rows.iter().filter(|it| orphaned || it.state == CorrectionState::Conflict);
            conflicts.extend(in_conflict.map(|row| format!("\n{heading}: {} {row}", correction.batch)));
            rows.push(row(correction));
        }
        after = page.next;
        if after.is_none() {
            break;
        }
    }
    let titles = ["correction", "state", "graphs", "rows", "saved", "by", "reason"];
    if json { Ok(()) } else { print(table(&titles, rows) + &conflicts.concat()) }
}

fn row(
    Correction { batch, sender, saved_ms, reason, state, graphs, counts, purged_masks, .. }: Correction,
) -> Vec<String> {
    let StateCounts { applies, agreed, conflict } = counts;
    let [saved, by] = date_and_sender(&Source { sender, saved_ms, ..Source::default() });
    let (graphs, rows) =
        (Vec::from_iter(graphs).join(" "), count(applies + agreed + conflict + purged_masks));
    let reason = reason.map_or("-".into(), |it| it.replace(char::is_control, " "));
    vec![batch, state.to_string(), graphs, rows, saved, by, reason]
}

/// Warns of corrections that have outlived their records, since those may be an erased person's. Says whether there are none.
pub fn has_no_orphans(client: &tessera_client::Client, tagged: Option<u64>) -> anyhow::Result<bool> {
    let options = [("orphaned", "true"), ("limit", "20")];
    let page: Corrections = match client
        .call(Method::GET, &["corrections"], |it| it.query(&options).query(&[("tagged", tagged)]))
    {
        Err(_) if tagged.is_some() && !client.tags()?.values().any(|it| Some(*it) == tagged) => {
            return Ok(true);
        }
        page => page?,
    };
    let (place, further) = match tagged {
        Some(version) => (format!(" in the tagged version {version}"), ""),
        None => (String::new(), ", and delete the other triples. `tessera corrections --orphaned` lists all"),
    };
    if !page.corrections.is_empty() {
        eprintln!(
            "warning: these corrections stay{place}, and are about records that their sources have dropped, so nothing says whose they are. \
             Erase the subjects that may be this person's, which reaches the tags too{further}:"
        );
    }
    for correction in &page.corrections {
        correction.rows.iter().for_each(|row| eprintln!("  {} {row}", correction.batch));
    }
    Ok(page.corrections.is_empty())
}
