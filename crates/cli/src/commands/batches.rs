//! `tessera batches`

use std::time::{Duration, SystemTime};

use tessera_api::{BatchKind, ListedBatch, Source};
use tessera_client::Method;

use crate::connection::DraftConnection;
use crate::output::print;
use crate::table::table;
use crate::units::{count, size};

#[derive(clap::Args)]
pub struct Args {
    /// Show what this batch contained, as the rows of an RDF Patch
    #[arg(conflicts_with_all = ["last", "json"])]
    batch: Option<String>,
    /// List only so many, those that were saved or withdrawn last
    #[arg(long, value_name = "N")]
    last: Option<usize>,
    /// Print each batch as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: DraftConnection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    if let Some(id) = &args.batch {
        return super::query::copy(client.open(Method::GET, &["batches", id, "content"], |request| request)?);
    }
    let mut batches = client.batches(args.last.unwrap_or(usize::MAX))?;
    batches.sort_by_key(|listed| listed.batch.sequence);
    if args.json {
        return batches.iter().try_for_each(|batch| print(serde_json::to_string(batch)?));
    }
    let headings =
        ["sequence", "batch", "kind", "graph", "triples", "size", "saved", "by", "version", "withdrawn"];
    print(table(&headings, batches.into_iter().map(row)))
}

fn row(ListedBatch { batch, source, bytes, withdrawn, .. }: ListedBatch) -> Vec<String> {
    let kind = match source.kind {
        BatchKind::Add => "add",
        BatchKind::Replace => "replace",
        BatchKind::Patch => "patch",
    };
    let [saved, by] = date_and_sender(&source);
    vec![
        batch.sequence.to_string(),
        batch.batch,
        kind.into(),
        source.graph.unwrap_or_else(|| "-".into()),
        count(batch.triples),
        size(bytes),
        saved,
        by,
        batch.version.to_string(),
        withdrawn.map_or("-".into(), |version| version.to_string()),
    ]
}

/// Neither is known of a batch from a backup that 0.1 made.
pub fn date_and_sender(source: &Source) -> [String; 2] {
    if source.sender.is_empty() {
        return ["-".into(), "-".into()];
    }
    let saved = SystemTime::UNIX_EPOCH + Duration::from_millis(source.saved_ms.min(1 << 47));
    [humantime::format_rfc3339_seconds(saved).to_string(), source.sender.clone()]
}
