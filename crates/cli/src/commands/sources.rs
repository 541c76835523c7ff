//! `tessera sources`

use tessera_api::{ListedSource, StateCounts, WaitingRelease};
use tessera_client::Method;

use super::batches::date_and_sender;
use crate::connection::DraftConnection;
use crate::output::print;
use crate::table::table;
use crate::units::{count, size};

#[derive(clap::Args)]
pub struct Args {
    /// Print each source, and each release that waits for parts, as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: DraftConnection,
}

pub fn run(Args { json, connection }: Args) -> anyhow::Result<()> {
    let client = connection.client()?;
    let sources = client
        .call::<Vec<ListedSource>>(Method::GET, &["sources"], |it| it.query(&[("corrections", true)]))?;
    let waiting: Vec<WaitingRelease> = client.get(&["parts"])?;
    if json {
        sources.iter().try_for_each(|source| print(serde_json::to_string(source)?))?;
        return waiting.iter().try_for_each(|release| print(serde_json::to_string(release)?));
    }
    for ListedSource { source, older_files, .. } in sources.iter().filter(|it| !it.older_files.is_empty()) {
        eprintln!(
            "warning: before the upgrade, these batches added to <{source}> after its release: {}. They are edits now, and outlive releases. \
             If one is a file of the release, withdraw it, and name its file in the source's `ingest --replace`",
            older_files.join(", ")
        );
    }
    let titles = [
        "source",
        "graphs",
        "files",
        "triples",
        "size",
        "last change",
        "corrections",
        "conflicts",
        "head",
        "saved",
        "by",
    ];
    print(table(&titles, sources.into_iter().map(row)))?;
    waiting.iter().try_for_each(|release| print(describe(release)))
}

fn describe(WaitingRelease { waiting, release, awaited, has_expired, .. }: &WaitingRelease) -> String {
    let state = match Vec::from_iter(awaited.iter().map(u32::to_string)).join(", ") {
        _ if *has_expired => "has expired, so all its parts must be sent again".into(),
        parts if parts.is_empty() => "has all its parts, and is being saved or has been refused".into(),
        parts => format!("waits for these of its {} parts: {parts}", release.count),
    };
    let (graph, draft) = (
        release.graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH),
        release.draft.as_ref().map(|it| format!(" in draft {it}")).unwrap_or_default(),
    );
    format!("not saved: release {waiting} of <{graph}>{draft} {state}")
}

fn row(ListedSource { source, graphs, head, corrections, is_overdue, .. }: ListedSource) -> Vec<String> {
    let files = head.source.delivery.as_ref().and_then(|it| it.files).unwrap_or(1);
    let [graphs, files, triples] = [graphs.len() as u64, files.into(), head.batch.triples].map(count);
    let [saved, by] = date_and_sender(&head.source);
    let saved = if is_overdue { format!("{saved}, OVERDUE") } else { saved };
    let change = head
        .source
        .difference()
        .map_or("all".into(), |it| format!("+{} -{}", count(it.came), count(it.went)));
    let StateCounts { applies, agreed, conflict } = corrections.unwrap_or_default();
    let [corrections, conflicts] = [applies + agreed + conflict, conflict].map(count);
    vec![
        source,
        graphs,
        files,
        triples,
        size(head.bytes),
        change,
        corrections,
        conflicts,
        head.batch.batch,
        saved,
        by,
    ]
}
