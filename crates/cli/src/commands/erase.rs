//! `tessera erase`
//!
//! First the terms go into the filter, so that nothing can bring them from then on. Then one patch deletes what was shown, in a version of
//! its own, and a purge takes it off the disks. A purge builds its version from nothing, so a term that it still knows is still named
//! by something. After a failure at any step, the same command goes on, from any machine.
//!
//! None of that can be undone, so nothing is guessed: a name means only what the command itself was told, a term that the
//! cluster has never had is taken for a mistake, and the operator says whose the linked nodes are.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use anyhow::ensure;
use tessera_api::{ERASURE_PREFIX, Mentions};
use tessera_client::{Client, Target};
use tessera_rdf::Format;

use super::batches::date_and_sender;
use super::erase_filter::{Terms, change_block};
use super::erase_search::{Found, Unclear, fits_a_request, mentions, records_in, search};
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;
use crate::progress::Progress;
use crate::table::table;
use crate::units::count;

const SENT_AGAIN: &str = "it was sent again meanwhile. Run this again";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    terms: Terms,
    /// Only delete the triples, as an ordinary version. They stay on the disks until `tessera admin purge`
    #[arg(long, conflicts_with_all = ["drop_tags", "grace"])]
    no_purge: bool,
    /// The pause between the deletion and the purge, in which followers of the changes can read the deletion
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
    grace: Duration,
    /// Keep the terms and their aliases out of later writes, as is always done
    #[arg(long = "block")]
    _block: bool,
    /// Do not ask. Without this, nothing is erased unless the answer on stdin is "yes"
    #[arg(long)]
    yes: bool,
    /// What to do with whatever links to the terms, with the blank nodes that they link to, and with the IRIs that only they link to, now and in later releases.
    /// Without this, nothing is erased while any of those has further triples
    #[arg(long, value_name = "CHOICE")]
    unclear: Option<Unclear>,
    /// Drop tagged versions too, with their tags. Without this, nothing is erased while there are any
    #[arg(long)]
    drop_tags: bool,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let mut terms = args.terms.in_full()?;
    if let Some((tag, _)) = client.tags()?.pop_first().filter(|_| !args.drop_tags && !args.no_purge) {
        return Err(bad_input(format!(
            "nothing was erased, as a purge would drop tagged versions, such as {tag}. Say --drop-tags"
        )));
    }
    // Batches that are waiting may name these terms too.
    super::run::publish(&client, false, &Progress::start(), |_| {})?;
    let Found { live: mut found, drafts: mut in_drafts } =
        search(&client, &terms, args.unclear, "nothing was erased")?;
    if !found.unknown.is_empty() {
        let is_asserted = in_drafts.iter().map(|it| &it.1).chain([&found]).any(|it| !it.quads.is_empty());
        return refuse_unknown(&client, (&terms, is_asserted), &found, &args);
    }
    if args.unclear.is_none() && !found.without_key.is_empty() {
        return Err(bad_input(format!(
            "nothing was erased, as it is unclear whether the person would stay out: {}. \
             To go on all the same, say --unclear keep or --unclear erase",
            without_key(&found)
        )));
    }
    let every_place = in_drafts.iter_mut().map(|(_, found)| found).chain([&mut found]);
    let records = decide_unclear(Vec::from_iter(every_place), args.unclear)?;
    if found.quads.is_empty() {
        eprintln!("Version {} asserts nothing about {}.", found.version, terms.join(", "));
        eprintln!("A purge will still erase whatever has been withdrawn, deleted or replaced.");
    }
    // The drafts come first, so that none is published with the triples once they are gone from the live graphs.
    let places = in_drafts.iter().map(|(client, found)| (client, found)).chain([(&client, &found)]);
    let places = Vec::from_iter(places.filter(|(_, found)| !found.quads.is_empty()));
    places.iter().try_for_each(|(client, found)| show(client, found))?;
    found.records.iter().for_each(|record| eprintln!("No purge reaches {record}, which will keep the name."));
    let is_whole = warn_of_what_stays(&found, args.unclear);
    if !args.yes {
        confirm()?;
    }

    let (aliases, too_long): (Vec<_>, _) = found.terms.iter().cloned().partition(fits_a_request);
    terms.extend(aliases);
    terms.sort();
    terms.dedup();
    change_block(&client, "block", (args.unclear, true), &terms)?;
    change_block(&client, "block", (args.unclear, false), &records)?;
    tessera_failpoints::failpoint("erase-after-block");
    if has_more_come(&client, &args.terms.in_full()?, args.unclear, (found.version, &places))? {
        ensure!(args.yes, "blocked, but nothing was deleted: {SENT_AGAIN}");
        return run(args);
    }
    for (client, found) in places {
        save_erasure(client, &patch_of(found))?;
    }
    let progress = Progress::start();
    let deleted = super::run::publish(&client, false, &progress, |_| {})?;
    if args.no_purge {
        // This also gives each draft a base without the triples.
        let Found { live, drafts } =
            search(&client, &terms, Some(Unclear::Keep), "the deletion is not checked")?;
        let is_gone = live.quads.is_empty() && drafts.iter().all(|(_, found)| found.quads.is_empty());
        ensure!(is_gone, "deleted, but {SENT_AGAIN}");
        progress.line(format!(
            "deleted in version {}. The disks and backups keep the triples until `tessera admin purge`",
            deleted.version
        ));
        return Ok(());
    }
    if !found.quads.is_empty() {
        std::thread::sleep(args.grace);
    }
    let purged = super::run::follow(&client, client.start_purge(args.drop_tags)?, &progress, |_| {})?;
    tessera_failpoints::failpoint("erase-after-purge");
    let left = mentions(&client, &terms, &[], Some(Unclear::Keep))?;
    check_erased(&left, &progress)?;
    ensure!(
        too_long.is_empty(),
        "the triples are purged, but an alias has over 2 MiB, and no node can be asked whether it was sent again meanwhile"
    );
    progress.line(format!(
        "{}: no version has these terms, and those before {} are dropped. Earlier backups still have them: \
         make a new one with `tessera backup TO --keep 1`{}",
        if is_whole && left.similar.is_empty() { "erased" } else { "purged" },
        purged.version,
        super::status::former_archives(&client.status()?)
    ));
    Ok(())
}

/// Whether more than was shown for some `places` of a `version` has come before the block. A record's new triple could not be found once
/// its link has been deleted.
fn has_more_come(
    client: &Client,
    terms: &[String],
    unclear: Option<Unclear>,
    (version, places): (u64, &[(&Client, &Mentions)]),
) -> anyhow::Result<bool> {
    let now = super::run::publish(client, false, &Progress::start(), |_| {})?;
    if now.version == version && client.drafts()?.is_empty() {
        return Ok(false);
    }
    let Found { live, drafts } = search(client, terms, unclear, "nothing was erased")?;
    let has_more = |draft: Option<&str>, found: &Mentions| {
        let shown =
            places.iter().find(|(client, _)| client.draft() == draft).map_or(&[][..], |it| &it.1.quads);
        found.quads.iter().chain(&found.unclear).any(|quad| shown.binary_search(quad).is_err())
    };
    Ok(has_more(None, &live) || drafts.iter().any(|(client, found)| has_more(client.draft(), found)))
}

/// Fails for those of the `terms` that no batch has, and that no erasure has found. It matters whether anything `is_asserted` about the others.
fn refuse_unknown(
    client: &Client,
    (terms, is_asserted): (&[String], bool),
    found: &Mentions,
    args: &Args,
) -> anyhow::Result<()> {
    let mut records =
        Vec::from_iter(found.records.iter().map(|record| format!(" No purge reaches {record}.")));
    records.extend(found.within.iter().map(|term| format!(" It is spelt out in {term}.")));
    // Such an erasure has left no trace of its terms, and its purge may have done less than one does now.
    // One that had no purge is repeated along with it.
    let purges = !is_asserted && !args.no_purge && client.status()?.erasures_to_repeat > 0;
    let (unknown, records) = (found.unknown.join(", "), records.concat());
    if !args.yes {
        eprintln!(
            "No batch has {unknown}, so it can only be blocked{}.",
            if purges { ", and the cluster purged" } else { "" }
        );
        confirm()?;
    }
    // If only those were blocked who had been here, a refusal would tell a writer who has.
    change_block(client, "block", (args.unclear, false), if purges { terms } else { &found.unknown })?;
    let outcome = if purges {
        super::run::follow(client, client.start_purge(args.drop_tags)?, &Progress::start(), |_| {})?;
        "The cluster has been purged, in case this repeats an erasure of an earlier release"
    } else if terms.len() > found.unknown.len() {
        "Nothing was erased, and the other terms are not blocked: give them to `tessera erase` alone"
    } else {
        "Nothing was erased. To purge anyway, run `tessera admin purge`"
    };
    Err(bad_input(format!(
        "no batch has a triple with {unknown}. Check the spelling.{records} It is blocked all the same; \
         `tessera admin block --undo` lifts that. {outcome}."
    )))
}

fn save_erasure(client: &Client, patch: &str) -> anyhow::Result<()> {
    let id = super::update::new_id(ERASURE_PREFIX.trim_end_matches('-'));
    let target = Target { is_erasure: true, ..Target::from(&id) };
    Ok(client.upload_text(target, Format::Patch, |body| body.write_all(patch.as_bytes())).map(drop)?)
}

fn check_erased(left: &Mentions, progress: &Progress) -> anyhow::Result<()> {
    if !left.similar.is_empty() {
        progress.line(format!(
            "warning: these stay, and have a similar name. See whether they mean the same person:\n  {}",
            left.similar.join("\n  ")
        ));
    }
    ensure!(
        left.terms.is_empty(),
        "purged, but version {} still has {}: {}",
        left.version,
        left.terms.join(", "),
        if left.quads.is_empty() {
            "a graph's name, a rule or a batch saved meanwhile has it"
        } else {
            SENT_AGAIN
        }
    );
    ensure!(
        left.only_in_batches.is_empty(),
        "purged, but a batch still has {}: {SENT_AGAIN}",
        left.only_in_batches.join(", ")
    );
    ensure!(
        left.records.is_empty() && left.within.is_empty(),
        "the triples are purged, but the name stays in {}, and so on the nodes and in backups{}",
        [&left.records[..], &left.within].concat().join(", "),
        if left.within.is_empty() {
            ""
        } else {
            ". If those longer terms mean the same person, erase them too, or reword them and purge"
        }
    );
    Ok(())
}

/// Adds the triples of the unclear nodes to those that go, if that is the `choice`, and stops if there is none. Gives the IRI of
/// each record that goes, after the term that it belongs to.
fn decide_unclear(places: Vec<&mut Mentions>, choice: Option<Unclear>) -> anyhow::Result<Vec<[String; 2]>> {
    let unclear = BTreeSet::from_iter(places.iter().flat_map(|found| &found.unclear));
    if choice.is_none() && !unclear.is_empty() {
        // They are no part of the patch.
        unclear.iter().for_each(|quad| eprintln!("{} .", quad.join(" ")));
        return Err(bad_input(
            "nothing was erased, as the nodes above are linked with these terms. They may be the person's records, or may be about others. \
             Say --unclear keep or --unclear erase. To erase only some, first give their paths to `tessera admin owns`, and keep the rest",
        ));
    }
    let records = records_in(&Vec::from_iter(places.iter().map(|it| &**it)), choice);
    // A draft may link to a record that is live. The live graphs come last.
    let of_records = places.iter().flat_map(|found| {
        let named = BTreeSet::from_iter(found.owned.iter().map(|[_, record]| record));
        let quads = if named.is_empty() { &[] } else { &found.quads[..] };
        quads.iter().filter(move |quad| named.contains(&quad[0]) || quad[0].starts_with("_:"))
    });
    let mut everywhere = Vec::from_iter(unclear.into_iter().chain(of_records).cloned());
    for found in places.into_iter().rev() {
        found.quads.append(&mut everywhere);
        found.quads.append(&mut found.unclear);
        found.quads.sort();
        found.quads.dedup();
    }
    Ok(records.into_iter().collect())
}

/// Says whether nothing stays that may be the person's.
fn warn_of_what_stays(found: &Mentions, choice: Option<Unclear>) -> bool {
    if !found.without_key.is_empty() {
        eprintln!("warning: {}", without_key(found));
    }
    if !found.further_links.is_empty() {
        eprintln!(
            "warning: these stay, and are linked with a node that is linked with the terms, or are in its graph. If they are the person's too, give their path to `tessera admin owns` before erasing, \
             or erase them by name:"
        );
        found.further_links.iter().for_each(|quad| eprintln!("  {} .", quad.join(" ")));
    }
    // Nothing shows any more whom those nodes linked to, but their release does.
    let is_decided = found.undecided.is_empty() || choice == Some(Unclear::Keep);
    if !is_decided {
        eprintln!(
            "warning: nodes that linked to a blocked term stay, without that link, and may be the person's. They came in {}. \
             Once this command has been given --unclear, send each of those releases again, and then run `tessera admin purge`",
            found.undecided.join(", ")
        );
    }
    found.further_links.is_empty() && found.without_key.is_empty() && is_decided
}

fn without_key(found: &Mentions) -> String {
    format!(
        "a later release may bring back {}, since a blank node has no name to block, and no rule gives a key for it. \
         Have its sender drop it, or erase the value that identifies it too",
        found.without_key.join(", ")
    )
}

fn patch_of(found: &Mentions) -> String {
    found.quads.iter().map(|quad| format!("D {} .\n", quad.join(" "))).collect()
}

/// Only the patch goes to stdout.
fn show(
    client: &Client,
    found @ Mentions { version, terms, quads, batches, .. }: &Mentions,
) -> anyhow::Result<()> {
    let place = client.draft().map_or_else(|| format!("Version {version}"), |name| format!("Draft {name}"));
    print(patch_of(found).trim_end())?;
    eprintln!("\n{place} has these {} triples about {}.", count(quads.len() as u64), terms.join(", "));
    eprintln!("They came in these batches. Tell their senders, who still have them:");
    let rows = batches.iter().map(|listed| {
        let [saved, by] = date_and_sender(&listed.source);
        vec![listed.batch.batch.clone(), listed.source.graph.clone().unwrap_or_else(|| "-".into()), saved, by]
    });
    eprintln!("{}", table(&["batch", "graph", "saved", "by"], rows));
    Ok(())
}

fn confirm() -> anyhow::Result<()> {
    eprint!(
        "A purge cannot be undone, and makes all earlier withdrawals and deletions final too. Type yes to erase: "
    );
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    if answer.trim() == "yes" {
        Ok(())
    } else {
        Err(bad_input("nothing was erased. Answer yes, or pass --yes"))
    }
}
