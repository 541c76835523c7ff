//! `tessera salvage`: makes an ordinary backup from data directories, with no cluster and no catalog.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Context;
use tessera_api::History;
use tessera_backup::{Archive, Manifest, Place};
use tessera_ingest::salvage::Disks;

use super::{TRANSFERS_AT_ONCE, check_chunks, check_not_buried, lacking, last_sound, open_to_write};
use crate::exit::bad_input;
use crate::output::print;
use crate::parallel::in_parallel;
use crate::progress::Progress;

#[derive(clap::Args)]
pub struct Args {
    /// The data directories of one cluster's nodes, or copies of them. They are only read
    #[arg(required = true, value_name = "DIR")]
    directories: Vec<PathBuf>,
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Go without the batches and records that these directories do not hold whole, instead of failing
    #[arg(long)]
    partial: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let disks = Disks::read(&args.directories).map_err(bad_input)?;
    let (archive, progress) = (open_to_write(&args.to)?, Progress::start());
    disks.gaps.iter().for_each(|gap| progress.line(gap.text.clone()));
    let may_lose = disks.gaps.iter().any(|gap| gap.may_lose);

    check_nothing_later(&disks, &archive, args.partial, &progress)?;

    let (batches, copied) = (disks.batches(), Mutex::new(BTreeMap::new()));
    in_parallel(&batches, TRANSFERS_AT_ONCE, |batch| {
        let chunks = disks.copy_batch(batch, |bytes| archive.add_chunk(bytes))?;
        let mut copied = copied.lock().expect("no panic while noting");
        match chunks {
            Some(chunks) => drop(copied.insert(batch.clone(), chunks)),
            None => {
                progress.line(format!("batch {batch} has a chunk with no good copy in these directories"))
            }
        }
        progress.show("copying batches", Some(copied.len() as f64 / batches.len() as f64));
        Ok(())
    })?;
    let copied = copied.into_inner()?;
    let impure = Vec::from_iter(copied.iter().filter(|(_, it)| it.may_hold_purged).map(|(batch, _)| batch));
    for batch in &impure {
        progress.line(format!(
            "batch {batch} may hold purged triples, unless it is restored into the same cluster"
        ));
    }
    for (batch, directory) in &disks.conflicts {
        let directory = directory.display();
        progress.line(format!("{directory} knows another batch {batch}; to get that one, name it first"));
    }
    let mut drafts = Vec::new();
    for (id, name) in disks.drafts() {
        match disks.copy_draft(id, |bytes| archive.add_chunk(bytes))? {
            Some(copied) => {
                if copied.0.is_partial {
                    progress.line(format!(
                        "draft {name} lacks a good copy of a chunk in these directories, and can be restored only into the same cluster"
                    ));
                }
                drafts.push(copied)
            }
            None => progress.line(format!(
                "draft {name} lacks a record, or a good copy of a chunk, in these directories"
            )),
        }
    }
    anyhow::ensure!(
        args.partial
            || (copied.len() == batches.len()
                && drafts.iter().filter(|it| !it.0.is_partial).count() == disks.drafts().len()
                && impure.is_empty()
                && disks.conflicts.is_empty()
                && !may_lose),
        "not every batch can be salvaged; name more directories, or say --partial to go without those above"
    );

    let (mut history, count) = (disks.history(&copied)?, copied.len());
    history.shapes = tessera_http::past_shapes(&disks.shapes);
    let recorded = history.versions.last().map_or(0, |it| it.version);
    if recorded < disks.last_version() {
        progress.line(format!(
            "the records of the versions after {recorded} are left out, since they are missing, or not those of just these batches"
        ));
    }
    let mut chunks = BTreeMap::from_iter(copied.into_iter().map(|(batch, copied)| (batch, copied.chunks)));
    for (draft, its_chunks) in drafts {
        history.drafts.push(draft);
        chunks.extend(its_chunks);
    }
    history.drafts.extend(disks.empty_drafts());
    check_chunks(&chunks, &archive, &progress)?;
    let earlier = archive.backups()?;
    if let Some(last) = last_sound(&archive, &earlier, &progress)? {
        check_not_buried(&last.history, &history)?;
    }
    let place = Place::after(earlier.last().map(String::as_str), history.revision).map_err(bad_input)?;
    let name = archive.add_manifest(place, &Manifest { history, chunks })?;
    let doubt = if may_lose { " that have a record; more may be missing, as said above" } else { "" };
    progress.line(format!("salvaged {count} of {} batches{doubt}", batches.len()));
    progress.line(format!("restore them with a --last-seen of at least {}", disks.last_version()));
    print(name)
}

/// Refuses before any chunk is written, since those of old disks would put erased triples back beside a purged backup.
fn check_nothing_later(
    disks: &Disks,
    to: &Archive,
    is_partial: bool,
    progress: &Progress,
) -> anyhow::Result<()> {
    let last = last_sound(to, &to.backups()?, progress)?.filter(|it| it.history.last_purge().is_some());
    let mut archived = Vec::new();
    for place in disks.archives() {
        match last_in(&place) {
            Ok(history) => archived.push((place, history)),
            Err(error) => progress.line(format!(
                "the archive {place} may have later changes than these directories, but cannot be compared: {error:#}"
            )),
        }
    }
    if last.is_none() && archived.is_empty() {
        return Ok(());
    }
    let history = history_without_copying(disks, progress)?;
    last.map_or(Ok(()), |last| check_not_buried(&last.history, &history))?;
    for (place, later) in archived {
        let changes =
            Vec::from_iter(lacking(&later, &history).into_iter().chain(disks.unknown_purge(&later)));
        if !changes.is_empty() {
            progress.line(format!(
                "the archive {place} has {}, which these directories lack",
                changes.join(" and ")
            ));
            anyhow::ensure!(
                is_partial,
                "restore from that archive, or say --partial to go without its later changes, and to bring back what they took out"
            );
        }
    }
    Ok(())
}

fn last_in(archive: &str) -> anyhow::Result<History> {
    // Nobody has asked for this bucket, so no keys are looked for.
    let has_keys = !archive.contains("://") || std::env::var_os("AWS_ACCESS_KEY_ID").is_some();
    anyhow::ensure!(has_keys, "AWS_ACCESS_KEY_ID is not set");
    let archive = Archive::open_unattended(archive, false)?;
    Ok(archive.last_sound(&archive.backups()?, |_| {})?.context("it has no backup")?.1.history)
}

fn history_without_copying(disks: &Disks, progress: &Progress) -> anyhow::Result<History> {
    let whole = Mutex::new(BTreeMap::new());
    in_parallel(&disks.batches(), TRANSFERS_AT_ONCE, |batch| {
        progress.show("comparing with the last backup", None);
        let copied = disks.copy_batch(batch, |_| Ok(()))?;
        whole.lock().expect("no panic while noting").extend(copied.map(|it| (batch.clone(), it)));
        Ok(())
    })?;
    let mut history = disks.history(&whole.into_inner()?)?;
    history.shapes = tessera_http::past_shapes(&disks.shapes);
    for (id, _) in disks.drafts() {
        history.drafts.extend(disks.copy_draft(id, |_| Ok(()))?.map(|(draft, _)| draft));
    }
    history.drafts.extend(disks.empty_drafts());
    Ok(history)
}
