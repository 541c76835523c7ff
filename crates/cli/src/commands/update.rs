//! `tessera update`

use std::path::PathBuf;

use tessera_api::{Effect, Written};
use tessera_client::{Client, Form, Update};

use crate::connection::{ReadConnection, destination};
use crate::output::print;
use crate::units::count;

#[derive(clap::Args)]
pub struct Args {
    /// The text of the update, or - to read it from stdin
    #[arg(required_unless_present_any = ["file", "exec"])]
    update: Option<String>,
    /// Read the update from a file
    #[arg(short, long, conflicts_with = "update")]
    file: Option<PathBuf>,
    /// The id of its batch. With the same id, the same command takes effect only once [default: a new one]
    #[arg(long)]
    id: Option<String>,
    /// Why it is made. `tessera corrections` shows that
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
    /// Refuse it if anything has been saved or withdrawn that this version lacks
    #[arg(long, value_name = "N", conflicts_with = "draft")]
    if_version: Option<u64>,
    /// Only save it, for the next run
    #[arg(long)]
    no_wait: bool,
    /// Have a DELETE that names no graph touch only the unnamed graph, and not every graph
    #[arg(long)]
    only_unnamed: bool,
    /// Have WHERE see only asserted triples
    #[arg(long)]
    no_infer: bool,
    /// Have WHERE see each clique of equal terms as one member
    #[arg(long)]
    canonical: bool,
    /// The time limit of WHERE [default: 60]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    /// Print the answer as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pipes: crate::pipes::Options,
    #[command(flatten)]
    connection: ReadConnection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let update = Update {
        update: super::query::read_text(args.file.as_deref(), args.update, &args.pipes.piping())?,
        batch: args.id.unwrap_or_else(|| new_id("update")),
        if_match: args.if_version,
        wait: args.no_wait.then_some(false),
        default_graph: args.only_unnamed.then_some("unnamed"),
        infer: args.no_infer.then_some(false),
        same_as: args.canonical.then_some(Form::Canonical),
        timeout: args.timeout,
    };
    let client = args.connection.client()?.with_reason(args.reason);
    let (written, is_published) = client.update(&update).map_err(|error| match error.status() {
        Some(_) => anyhow::Error::from(error),
        None => anyhow::Error::from(error)
            .context(format!("it may have been saved, so retry with --id {}", update.batch)),
    })?;
    print(if args.json {
        serde_json::to_string(&written)?
    } else {
        describe(&client, &written, is_published)
    })?;
    anyhow::ensure!(
        is_published || args.no_wait,
        "the update is saved, but its run failed or was cancelled. See `tessera report`, and then `tessera run`"
    );
    Ok(())
}

/// An id that no batch has.
pub fn new_id(prefix: &str) -> String {
    format!("{prefix}-{}", oxrdf::BlankNode::default().as_str())
}

fn describe(client: &Client, Written { batch, effect }: &Written, is_published: bool) -> String {
    let (id, place) = (&batch.batch, destination(client, batch.version));
    let Some(Effect { added, deleted, still_holding }) = *effect else {
        return format!("batch {id} is {} {place}", if is_published { "in" } else { "saved, for" });
    };
    let mut text = format!("batch {id} is in {place}: {} added, {} deleted", count(added), count(deleted));
    if still_holding > 0 {
        text += &format!(
            "\n{} of the triples to delete still hold: they are derived, or asserted elsewhere. See `tessera explain`",
            count(still_holding)
        );
    }
    text
}
