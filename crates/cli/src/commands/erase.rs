//! `tessera erase`
//!
//! First the terms and their records go into the filter, so that nothing can bring them from then on. Then one patch deletes what was shown, in a version of
//! its own, and a purge takes it off the disks. A purge keeps no unused term, so one that its version still knows is still named
//! by something. After a failure at any step, the same command goes on, from any machine.
//!
//! None of that can be undone, so nothing is guessed: a name means only what the command itself was told, a term that the
//! cluster has never had is taken for a mistake, and the operator says whose the linked nodes are.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use anyhow::ensure;
use tessera_api::{Mentions, TagsInPurge};
use tessera_client::Client;

use super::erase_filter::{Terms, change_block, drop_waiting_records};
use super::erase_requests::{Asking, Earlier, Unclear, fits_a_request, mentions};
use super::erase_search::{Found, Past, search};
use super::erase_waves::Waves;
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::progress::Progress;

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
    /// Drop tagged versions too, with their tags. Otherwise those lose what is erased, and are marked as redacted
    #[arg(long)]
    drop_tags: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Args {
    fn tags(&self) -> TagsInPurge {
        if self.drop_tags { TagsInPurge::Drop } else { TagsInPurge::Keep }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    erase(&args, args.terms.in_full()?)
}

/// Those that are to outlive the erasure.
fn tagged_versions(client: &Client, args: &Args) -> anyhow::Result<BTreeSet<u64>> {
    Ok(client.tags()?.into_values().filter(|it| *it > 0 && !args.drop_tags).collect())
}

/// The records come into force with the `terms`, all at once.
fn block(client: &Client, waves: &Waves, terms: &[String], unclear: Option<Unclear>) -> anyhow::Result<()> {
    drop_waiting_records(client, terms)?;
    waves.for_each(|wave| wave.block_records(client, unclear))?;
    tessera_failpoints::failpoint("erase-before-block");
    change_block(client, "block", (unclear, true), terms)?;
    tessera_failpoints::failpoint("erase-after-block");
    Ok(())
}

fn erase(args: &Args, asked: Vec<String>) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let mut tags = tagged_versions(&client, args)?;
    // Batches that are waiting may name these terms too.
    super::run::publish(&client, false, &Progress::start(), |_| {})?;
    let waves = Waves::find(&client, &asked, (args.unclear, &tags))?;
    let (mut unknown, mut is_asserted) = (Mentions::default(), false);
    for wave in waves.iter()? {
        let wave = wave?;
        is_asserted |= wave.finds_any();
        unknown.unknown.extend(wave.live.unknown);
        unknown.records.extend(wave.live.records);
        unknown.within.extend(wave.live.within);
    }
    if !unknown.unknown.is_empty() {
        return refuse_unknown(&client, (&asked, is_asserted), &unknown, args);
    }
    waves.for_each(|wave| wave.check_clear(args.unclear))?;
    let (mut terms, mut is_whole, mut is_live) = (BTreeSet::from_iter(asked.clone()), true, false);
    let mut spared = BTreeSet::new();
    waves.for_each(|wave| {
        is_whole &= wave.show(args.unclear)?;
        is_live |= !wave.live.quads.is_empty();
        terms.extend(wave.live.terms);
        spared.extend(wave.spared);
        Ok(())
    })?;
    if !args.yes {
        confirm()?;
    }

    let (terms, too_long): (Vec<_>, _) = terms.into_iter().partition(fits_a_request);
    block(&client, &waves, &terms, args.unclear)?;
    let (version, mut has_more) =
        (super::run::publish(&client, false, &Progress::start(), |_| {})?.version, false);
    waves.for_each(|wave| {
        has_more = has_more || wave.has_more_come(&client, (version, args.unclear), &asked)?;
        Ok(())
    })?;
    if has_more {
        ensure!(args.yes, "blocked, but nothing was deleted: {SENT_AGAIN}");
        return erase(args, asked);
    }
    // The tags come first, so that no purge finds the erasure and an unredacted tag.
    if args.drop_tags {
        client.tags()?.keys().try_for_each(|name| client.delete(&["tags", name], true))?;
    }
    waves.for_each(|wave| wave.redact(&client).map(|done| tags = &tags & &done))?;
    tessera_failpoints::failpoint("erase-after-redaction");
    waves.for_each(|wave| wave.delete(&client))?;
    let progress = Progress::start();
    let deleted = super::run::publish(&client, false, &progress, |_| {})?;
    if !tagged_versions(&client, args)?.is_subset(&tags) {
        ensure!(
            args.yes,
            "deleted, but a version has been tagged meanwhile. Run this again before any purge"
        );
        return erase(args, asked);
    }
    is_whole &= have_no_orphans(&client, &tags)?;
    if args.no_purge {
        // This also gives each draft a base without the triples.
        let Found { live, drafts, .. } = search(
            &client,
            &terms,
            (Some(Unclear::Keep), Past::Spared(&spared)),
            "the deletion is not checked",
        )?;
        let is_gone = live.quads.is_empty() && drafts.iter().all(|(_, found)| found.quads.is_empty());
        ensure!(is_gone, "deleted, but {SENT_AGAIN}");
        progress.line(format!(
            "deleted in version {}. The disks and backups keep the triples until `tessera admin purge{}`",
            deleted.version,
            if tags.is_empty() { "" } else { " --keep-tags" }
        ));
        return Ok(());
    }
    tessera_failpoints::failpoint("erase-before-purge");
    if is_live {
        std::thread::sleep(args.grace);
    }
    let purged = super::run::follow(&client, client.start_purge(Some(args.tags()))?, &progress, |_| {})?;
    tessera_failpoints::failpoint("erase-after-purge");
    let left = what_is_left(&client, &terms, None)?;
    check_erased(&left, &progress)?;
    tagged_versions(&client, args)?
        .into_iter()
        .try_for_each(|version| check_redacted(&client, &terms, version))?;
    ensure!(
        too_long.is_empty(),
        "the triples are purged, but an alias has over 2 MiB, and no node can be asked whether it was sent again meanwhile"
    );
    progress.line(format!(
        "{}: no version has these terms, and those before {} are dropped{}. Earlier backups still have them: \
         make a new one with `tessera backup TO --keep 1`{}{}",
        if is_whole && left.similar.is_empty() { "erased" } else { "purged" },
        purged.version,
        if tags.is_empty() { "" } else { ", unless they have tags" },
        super::status::former_archives(&client.status()?),
        super::tag::kept_by_purge(&client)?
    ));
    Ok(())
}

/// For the latest version, and for those with `tags`.
fn have_no_orphans(client: &Client, tags: &BTreeSet<u64>) -> anyhow::Result<bool> {
    let mut versions = [None].into_iter().chain(tags.iter().copied().map(Some));
    versions.try_fold(true, |so_far, it| Ok(super::corrections::has_no_orphans(client, it)? && so_far))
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
        super::run::follow(client, client.start_purge(Some(args.tags()))?, &Progress::start(), |_| {})?;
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

fn what_is_left(client: &Client, terms: &[String], earlier: Option<Earlier>) -> anyhow::Result<Mentions> {
    let (terms, asking) = (terms.iter().cloned().collect(), Asking { choice: Some(Unclear::Keep), earlier });
    mentions(client, &terms, (&BTreeSet::new(), &BTreeSet::new()), asking)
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

fn check_redacted(client: &Client, terms: &[String], version: u64) -> anyhow::Result<()> {
    let left = match what_is_left(client, terms, Some(Earlier::Tagged(version))) {
        Err(_) if !client.tags()?.values().any(|it| *it == version) => return Ok(()),
        left => left?.terms.join(", "),
    };
    ensure!(
        left.is_empty(),
        "purged, but the tagged version {version} still has {left}: a graph's name or a rule has it"
    );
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
