//! `tessera restore`: gives an empty cluster a backup's history, then the batches it awaits, and runs.
//! A cluster that has lost history awaits only the batches that it lacks.
//! The cluster remembers how far that has come, so the same command goes on after any interruption.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Context;
use tessera_api::Restore;

use super::TRANSFERS_AT_ONCE;
use super::archive::{Archive, Manifest};
use crate::commands::init::rule_sets;
use crate::commands::run::publish;
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;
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
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (client, archive) = (args.connection.client()?, Archive::open(&args.from, false)?);
    let backups = archive.backups()?;
    let backup = backups.iter().rfind(|name| args.backup.as_ref().is_none_or(|it| it == *name)).cloned();
    let backup = backup.ok_or_else(|| bad_input(format!("{} has no such complete backup", args.from)))?;
    let manifest = archive.manifest(&backup).map_err(|error| {
        // It may have been complete once. To take an earlier one unasked would lose batches, and undo purges.
        match archive.last_sound(&backups, |_| {}) {
            Ok(Some((sound, _))) => error.context(format!(
                "backup {backup} cannot be restored. `--backup {sound}` restores the last that can, \
                 without whatever was saved, withdrawn or purged after that one"
            )),
            _ => error,
        }
    })?;
    let last_seen = args.last_seen.ok_or_else(|| {
        bad_input(format!(
            "backup {backup} ends at version {}, and cannot know of later ones. Say with --last-seen \
             which is the last that any client may have seen; numbering goes on above it",
            manifest.version()
        ))
    })?;

    let Manifest { history, chunks } = manifest;
    let rules = (!args.rules.is_empty()).then(|| rule_sets(&args.rules)).transpose()?;
    let restore = Restore {
        backup: backup.clone(),
        last_seen,
        history,
        accept_data_loss: args.accept_data_loss,
        keep_lost_batches: args.keep_lost_batches,
        rules,
    };
    let awaited = client.begin_restore(&restore)?;
    let (progress, done) = (Progress::start(), AtomicUsize::new(0));
    progress.line(format!("sending {} of {} batches", awaited.len(), chunks.len()));
    in_parallel(&awaited, TRANSFERS_AT_ONCE, |batch| {
        let stored = chunks.get(batch).with_context(|| format!("the backup lacks the batch {batch}"))?;
        let read = |chunk| archive.chunk(chunk).map_err(|error| io::Error::other(format!("{error:#}")));
        client.restore_batch(batch, || stored.iter().map(read)).with_context(|| format!("batch {batch}"))?;
        tessera_failpoints::failpoint("restore-after-batch");
        progress
            .show("sending batches", Some((done.fetch_add(1, Relaxed) + 1) as f64 / awaited.len() as f64));
        Ok(())
    })?;

    if client.status()?.version <= last_seen {
        publish(&client, false, &progress, |_| {})?;
    }
    let first = client.version(Some(last_seen + 1))?;
    let (version, triples) = (first.version, count(first.triples));
    print(format!("restored {backup} as version {version}: {triples} triples in canonical form"))
}
