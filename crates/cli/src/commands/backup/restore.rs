//! `tessera restore`: gives an empty cluster a backup's history, then the batches it awaits, and runs.
//! A cluster that has lost history awaits only the batches that it lacks, and one that has lost the chunks of batches has those refilled.
//! It succeeds only if the cluster's history then has all of the backup.
//! The cluster remembers how far that has come, so the same command goes on after any interruption.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, bail, ensure};
use tessera_api::{History, LostBatches, PastBatch, PastDraft, Restore, RestorePart};
use tessera_backup::{Archive, Chunks, Manifest};
use tessera_catalog::{Batch, Refusal};
use tessera_client::Client;
use tessera_ingest::drafts::backup::id_in;

use super::TRANSFERS_AT_ONCE;
use super::parts::parts;
use crate::commands::init::rule_sets;
use crate::commands::run::publish;
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::{print, tell};
use crate::parallel::in_parallel;
use crate::progress::Progress;
use crate::units::count;

#[derive(clap::Args)]
pub struct Args {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables
    from: String,
    /// The last version that any client of the old cluster may have seen; if in doubt, say more
    #[arg(long, value_name = "VERSION")]
    last_seen: Option<u64>,
    /// The name that `tessera backup` printed [default: the last backup]
    #[arg(long, value_name = "NAME")]
    backup: Option<String>,
    /// Other rules than the backup's, as for `tessera init`, if this release refuses those; may be repeated
    #[arg(long, value_name = "RULES")]
    rules: Vec<String>,
    /// In a cluster that has lost history: go on without whatever this backup does not bring back
    #[arg(long)]
    accept_data_loss: bool,
    /// Take lost batches back even if they may hold triples that have since been deleted and purged
    #[arg(long)]
    keep_lost_batches: bool,
    /// A long history is sent in parts of so many records. Tests make it small
    #[arg(long, env = "TESSERA_VOLUME_RECORDS", value_name = "N", default_value = "4096", hide = true)]
    part_records: std::num::NonZeroU16,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (client, archive) = (args.connection.client()?, Archive::open(&args.from, false).map_err(bad_input)?);
    let backups = archive.backups()?;
    let backup = backups.iter().rfind(|name| args.backup.as_ref().is_none_or(|it| it == *name)).cloned();
    let last = backup.ok_or_else(|| bad_input(format!("{} has no such complete backup", args.from)))?;
    let Err(error) = restore(&args, &client, &archive, last.clone()) else { return Ok(()) };
    // The place may have got a later backup since the first try.
    let was_begun = |name: &&String| {
        let refusal = |last_seen| Refusal::OtherRestore { backup: name.to_string(), last_seen }.to_string();
        args.last_seen.is_some_and(|it| error.to_string().contains(&refusal(it)))
    };
    match backups.iter().find(was_begun).filter(|begun| args.backup.is_none() && **begun != last) {
        Some(begun) if client.status()?.unfinished_restore => {
            tell(format!(
                "warning: going on with backup {begun}, with which this restore has begun. It lacks the changes of the later backup {last}"
            ));
            restore(&args, &client, &archive, begun.clone())
        }
        _ => Err(error),
    }
}

fn restore(args: &Args, client: &Client, archive: &Archive, backup: String) -> anyhow::Result<()> {
    let manifest = archive.manifest(&backup).map_err(|error| {
        // It may have been complete once. To take an earlier one unasked would lose batches, and undo purges.
        match archive.last_sound(&archive.backups().unwrap_or_default(), |_| {}) {
            Ok(Some((sound, _))) => error.context(format!(
                "backup {backup} cannot be restored. `--backup {sound}` restores the last that can, \
                 without whatever was saved, withdrawn or purged after that one"
            )),
            _ => error,
        }
    })?;
    // A restore that was interrupted may have lost a batch that it had sent.
    if refill_all(client, archive, &manifest, &backup)?
        && !client.status()?.unfinished_restore
        && not_restored(args, &manifest.history, client)?.is_none()
    {
        return Ok(());
    }
    let last_seen = args.last_seen.ok_or_else(|| {
        bad_input(format!(
            "backup {backup} ends at version {}, and cannot know of later ones. Say with --last-seen \
             which is the last that any client may have seen; numbering goes on above it",
            manifest.version()
        ))
    })?;

    let backed_up = manifest.version();
    let Manifest { history, mut chunks } = manifest;
    let batches = chunks.len();
    // The cluster may have published a draft's batch since the fork, and now await what a lost purge has left of it.
    for cut in history.drafts.iter().flat_map(PastDraft::batches).filter(|it| it.purged.is_some()) {
        if let Some(stored) = chunks.get(&cut.batch).cloned() {
            chunks.entry(id_in(&cut.batch).to_owned()).or_insert(stored);
        }
    }
    let rules = (!args.rules.is_empty()).then(|| rule_sets(&args.rules)).transpose()?;
    let restore = |part: Option<RestorePart>, history| Restore {
        backup: backup.clone(),
        last_seen,
        history,
        accept_data_loss: args.accept_data_loss,
        keep_lost_batches: args.keep_lost_batches,
        rules: rules.clone(),
        part,
    };
    let progress = Progress::start();
    let send_part = |part, history| {
        let awaited = client.begin_restore(&restore(part, history))?;
        progress.line(format!("sending {} of {batches} batches", awaited.len()));
        send(client, archive, &chunks, &awaited, &progress)
    };
    let parts = parts(&history, args.part_records.get().into());
    let is_whole = parts.is_empty();
    match parts.into_iter().try_for_each(|(part, history)| send_part(Some(part), history)) {
        Ok(()) if !is_whole => {}
        Err(error) if !error.to_string().contains(&Refusal::NeedsWholeHistory.to_string()) => {
            return Err(error);
        }
        _ => send_part(None, history.clone())?,
    }

    if client.status()?.version <= last_seen {
        publish(client, false, &progress, |_| {})?;
    }
    if let Some(change) = not_restored(args, &history, client)? {
        bail!(
            "backup {backup} has {change} that the cluster still lacks, so it has not been restored. If the cluster is about to \
             report lost history, repeat the command once all its nodes are up. Otherwise restore into an empty cluster"
        );
    }
    super::drafts::report(&history.drafts, client, &progress)?;
    crate::commands::tag::lost_tags(client)?.for_each(|it| progress.line(it));
    if backed_up < last_seen {
        progress.line(format!(
            "warning: backup {backup} ends at version {backed_up}, but clients may have seen version {last_seen}. \
             It has not brought back what was saved, withdrawn or purged after it was made: repeat those changes"
        ));
    }
    // A setting makes no version, so --last-seen does not show whether any has changed.
    progress.line(
        "note: no backup has what was changed after it was made. Before clients are let in, repeat any later \
         revocations, blocks, grants and other settings, and any later changes of drafts",
    );
    let first = client.version(Some(last_seen + 1))?;
    let (version, triples) = (first.version, count(first.triples));
    print(format!("restored {backup} as version {version}: {triples} triples in canonical form"))
}

/// A change that the `backup` has and the cluster lacks. An operator's answer to a fork may give up any but a batch.
fn not_restored(args: &Args, backup: &History, client: &Client) -> anyhow::Result<Option<String>> {
    let now = client.history()?;
    if !args.accept_data_loss && !args.keep_lost_batches {
        return Ok(super::lacking(backup, &now));
    }
    let saved = HashSet::<_>::from_iter(now.batches.iter().map(|it| &it.batch));
    Ok(backup.batches.iter().find(|it| !saved.contains(&it.batch)).map(|it| format!("a batch {}", it.batch)))
}

/// Returns whether the cluster had lost any batch.
fn refill_all(client: &Client, archive: &Archive, manifest: &Manifest, backup: &str) -> anyhow::Result<bool> {
    let mut refilled = Vec::new();
    // Several drafts may have lost a batch with one id, and only the first of those is listed.
    while let lost = client.refillable_batches()?
        && !lost.is_empty()
    {
        ensure!(
            lost != refilled,
            "the cluster still cannot read batch {}; repeat the command",
            lost[0].batch
        );
        refill(client, archive, manifest, &lost, backup)?;
        refilled = lost;
    }
    Ok(!refilled.is_empty())
}

/// Sends those of the `lost` batches that the backup has as they were, and fails if any are left.
fn refill(
    client: &Client,
    archive: &Archive,
    manifest: &Manifest,
    lost: &[PastBatch],
    backup: &str,
) -> anyhow::Result<()> {
    // A purge keeps the hash, and another upload of a replacement has it with other labels.
    let identity = |it: &PastBatch| {
        let erased = it.purged.map_or(0, |purged| purged.triples_sent.wrapping_sub(purged.triples_left));
        (it.content_hash, it.source.saved_ms, erased, it.folded.is_some_and(|it| it.is_rewritten))
    };
    let mut backed_up = HashMap::<_, Vec<_>>::new();
    for batch in manifest.history.all_batches().filter(|it| it.chunks > 0) {
        backed_up.entry(identity(batch)).or_default().push(&batch.batch);
    }
    let (mut found, mut left) = (Chunks::new(), Vec::new());
    for batch in lost {
        // All that a collected release has lost is the chunk that clears its graph, which the cluster writes by itself.
        if batch.folded.is_some_and(|it| it.covered_in.is_some() && it.triples_left == 0) {
            found.insert(batch.batch.clone(), Vec::new());
            continue;
        }
        // It may have been in a draft then, and have got a longer id when it was saved outside that too.
        let keys = backed_up.get(&identity(batch)).into_iter().flatten();
        let key = keys
            .filter(|key| {
                batch
                    .batch
                    .strip_prefix(id_in(key))
                    .is_some_and(|rest| rest.is_empty() || rest.starts_with("-again-"))
            })
            .max_by_key(|key| id_in(key).len());
        match key.and_then(|key| manifest.chunks.get(*key)) {
            Some(stored) => drop(found.insert(batch.batch.clone(), stored.clone())),
            None => left.push(batch.batch.clone()),
        }
    }
    send(client, archive, &found, &Vec::from_iter(found.keys().cloned()), &Progress::start())?;
    print(format!("refilled {} of {} lost batches from {backup}", found.len(), lost.len()))?;
    ensure!(
        left.is_empty(),
        "backup {backup} is from before the saving, or the last purge or fold, of {}",
        LostBatches::new(left.len() as u64, left)
    );
    Ok(())
}

fn send(
    client: &Client,
    archive: &Archive,
    chunks: &Chunks,
    batches: &[String],
    progress: &Progress,
) -> anyhow::Result<()> {
    let done = AtomicUsize::new(0);
    in_parallel(batches, TRANSFERS_AT_ONCE, |batch| {
        // The cluster may have published it as a twin.
        let stored = chunks.get(batch).or_else(|| chunks.get(Batch::first_id(batch)?));
        let stored = stored.with_context(|| format!("the backup lacks the batch {batch}"))?;
        let read = |chunk| archive.chunk(chunk).map_err(|error| io::Error::other(format!("{error:#}")));
        client.restore_batch(batch, || stored.iter().map(read)).with_context(|| format!("batch {batch}"))?;
        tessera_failpoints::failpoint("restore-after-batch");
        progress
            .show("sending batches", Some((done.fetch_add(1, Relaxed) + 1) as f64 / batches.len() as f64));
        Ok(())
    })
}
