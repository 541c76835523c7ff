//! `tessera status`

use tessera_api::{NodeStatus, Status};

use crate::connection::Connection;
use crate::contradictions;
use crate::output::print;
use crate::table::table;
use crate::units::{count, size};

pub const UNFINISHED_PURGE: &str =
    "A PURGE HAS STOPPED AND ERASED NOTHING. No other run erases: repeat `tessera admin purge`.";

#[derive(clap::Args)]
pub struct Args {
    /// Print the answer of `GET /status`
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    if args.json {
        return print(format!("{:#}", client.get::<serde_json::Value>(&["status"])?));
    }
    print(describe(&client.status()?))
}

/// The status for a person.
pub fn describe(status: &Status) -> String {
    let Status { version, pending_batches, pending_withdrawals, batch_copies, segment_copies, .. } = status;
    let failed = String::from_iter(status.failed_datasets.iter().map(|why| format!("\n\nWARNING: {why}")));
    if status.nodes.is_empty() {
        return format!(
            "version  {version}\nThe token is confined to datasets, and is told no more about the cluster.{failed}"
        );
    }
    let run = status.run.map_or("none in progress".into(), |run| format!("{run} is in progress"));
    let missing = match status.under_replicated {
        0 => "none missing".into(),
        files => format!("{} FILES ARE SHORT OF COPIES", count(files)),
    };
    let changed = if status.pending_rules { "; changed, and waiting for a run" } else { "" };
    let live = status.nodes.iter().filter(|node| node.live).count();
    let lines = [
        format!("version  {version}, with {} triples in canonical form", count(status.triples)),
        format!("rules    {}{changed}", status.rules.join(", ")),
        format!(
            "batches  {} saved, {pending_batches} waiting for a run; {pending_withdrawals} withdrawals waiting",
            count(status.batches)
        ),
        format!("run      {run}"),
        format!("copies   {batch_copies} of a batch, {segment_copies} of a segment; {missing}"),
        format!("nodes    {live} of {} up", status.nodes.len()),
        String::new(),
        table(
            &["node", "address", "machine", "workers", "speed", "stored", "state"],
            status.nodes.iter().map(row),
        ),
    ];
    let contradictions = contradictions::by_rule(&status.contradictions);
    let contradictions =
        contradictions.map(|table| format!("\n\nIn version {}:\n{table}", status.contradictions_version));
    let purge = if status.unfinished_purge { format!("\n\n{UNFINISHED_PURGE}") } else { String::new() };
    let uncounted = if status.contradictions_version < *version {
        format!("\n\nThe contradictions of version {version} have not been counted yet.")
    } else {
        String::new()
    };
    let lost = status.lost_batches.as_ref().map(|lost| format!("\n\nNO NODE HAS {lost}."));
    lines.join("\n")
        + &status.archive.as_ref().map(archive).unwrap_or_default()
        + &failed
        + &lost.unwrap_or_default()
        + &purge
        + &short_of_room(&status.nodes)
        + &older_erasures(status)
        + &contradictions.unwrap_or_default()
        + &uncounted
}

fn short_of_room(nodes: &[NodeStatus]) -> String {
    let short =
        Vec::from_iter(nodes.iter().filter(|it| !it.gone).filter_map(|it| Some((it, it.short_of_room?))));
    let Some((node, worst)) = short.iter().min_by_key(|(_, it)| it.room_bytes) else { return String::new() };
    let (room, needed) = (size(worst.room_bytes), size(worst.needed_bytes));
    let others =
        if short.len() > 1 { format!(" So are {} other nodes.", short.len() - 1) } else { String::new() };
    format!(
        "\n\nWARNING: node {} is short of disk.{others} It has {room} left, and a night may be refused below {needed}. Add disk or machines.",
        node.id
    )
}

fn older_erasures(status: &Status) -> String {
    match status.erasures_to_repeat {
        0 => String::new(),
        erasures => format!(
            "\n\nWARNING: an earlier release has made {erasures} erasures. Those without --block keep nobody out of a file that is sent again. \
             Repeat them with `tessera erase`, and then run `tessera admin erasures-repeated`."
        ),
    }
}

/// A paragraph, unless there are none.
pub fn former_archives(status: &Status) -> String {
    match status.former_archives.join(", ") {
        places if places.is_empty() => places,
        places => {
            format!("\n\nEarlier data was archived in {places}, which no purge of this cluster reaches.")
        }
    }
}

fn archive(
    tessera_api::ArchiveStatus { place, backup, version, lag_seconds, error, wait }: &tessera_api::ArchiveStatus,
) -> String {
    let has =
        if backup.is_some() { format!("has version {version}") } else { "has no backup yet".to_owned() };
    let lag = if *lag_seconds == 0 { String::new() } else { format!(", and is {lag_seconds} s behind") };
    let error = error.as_ref().map(|error| format!(" THE LAST TRY FAILED: {error}"));
    let wait = if *wait { "Writes wait for it" } else { "Writes do not wait for it" };
    format!("\n\nThe archive in {place} {has}{lag}. {wait}.{}", error.unwrap_or_default())
}

fn row(node: &NodeStatus) -> Vec<String> {
    let states = [
        (node.live, "up"),
        (!node.live && !node.gone, "DOWN"),
        (node.gone, "GONE"),
        (node.voter, "voter"),
        (node.leader, "leader"),
        (node.draining, "draining"),
    ];
    let states: Vec<&str> = states.into_iter().filter_map(|(holds, state)| holds.then_some(state)).collect();
    vec![
        node.id.to_string(),
        node.address.clone(),
        if node.zone.is_empty() {
            node.machine.clone()
        } else {
            format!("{} in {}", node.machine, node.zone)
        },
        node.workers.to_string(),
        format!("{}%", node.speed_percent),
        size(node.stored_bytes),
        states.join(", "),
    ]
}

#[test]
fn a_version_does_not_seem_free_of_contradictions_before_they_are_counted() {
    for (contradictions_version, is_uncounted) in [(5, true), (6, false)] {
        let nodes = vec![NodeStatus::default()];
        let text = describe(&Status { version: 6, contradictions_version, nodes, ..Status::default() });
        assert_eq!(text.contains("version 6 have not been counted yet"), is_uncounted, "{text}");
    }
}
