//! `tessera salvage`: makes an ordinary backup from data directories, with no cluster and no catalog.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::{Context, ensure};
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
    /// Where the cluster's archive is now [default: where the directories say]
    #[arg(long, value_name = "PLACE")]
    archive: Option<String>,
    /// Go on although no archive shows that these directories are the cluster's last. Older ones bring back what was erased since
    #[arg(long)]
    accept_old_disks: bool,
    /// The same, and go without the batches, records and later changes that these directories are known to lack
    #[arg(long)]
    partial: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let disks = Disks::read(&args.directories).map_err(bad_input)?;
    let (archive, progress) = (open_to_write(&args.to)?, Progress::start());
    disks.gaps.iter().for_each(|gap| progress.line(gap.text.clone()));
    let may_lose = disks.gaps.iter().any(|gap| gap.may_lose);

    check_nothing_later(&disks, &archive, &args, &progress)?;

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
    ensure!(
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

/// Old disks look just like the last ones, so only an archive shows that nothing came after them.
///
/// Refuses before any chunk is written, since those of old disks would put erased triples back beside a purged backup.
fn check_nothing_later(disks: &Disks, to: &Archive, args: &Args, progress: &Progress) -> anyhow::Result<()> {
    let last = last_sound(to, &to.backups()?, progress)?.filter(|it| it.history.last_purge().is_some());
    let (mut archived, mut is_checked) = (Vec::new(), false);
    for place in args.archive.clone().map_or_else(|| disks.archives(), |it| vec![it]) {
        let doubt = match last_in(&place, disks, args.archive.is_some()) {
            Ok((history, doubt)) => {
                archived.push((place.clone(), history));
                doubt.map(str::to_owned)
            }
            Err(error) if args.archive.is_some() => return Err(bad_input(format!("{place}: {error:#}"))),
            Err(error) => Some(format!("{error:#}")),
        };
        match doubt {
            Some(why) => progress
                .line(format!("the archive {place} cannot show that these directories are current: {why}")),
            None => is_checked = true,
        }
    }
    if last.is_some() || !archived.is_empty() {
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
                ensure!(
                    args.partial,
                    "restore from that archive, or say --partial to go without its later changes, and to bring back what they took out"
                );
            }
        }
    }
    if !is_checked {
        let risk = "no archive shows that these directories are the cluster's last. If they are older, a restore into a new cluster \
                    brings back whatever was withdrawn, erased or revoked since";
        ensure!(
            args.accept_old_disks || args.partial,
            "{risk}. Name the cluster's archive with --archive, or say --accept-old-disks"
        );
        progress.line(format!("warning: {risk}"));
    }
    Ok(())
}

/// The last history in an archive, and why the cluster of the `disks` may have gone on beyond it, if it may.
fn last_in(place: &str, disks: &Disks, is_named: bool) -> anyhow::Result<(History, Option<&'static str>)> {
    // No keys are looked for unless somebody has asked for this bucket.
    let has_keys = is_named || !place.contains("://") || std::env::var_os("AWS_ACCESS_KEY_ID").is_some();
    ensure!(has_keys, "AWS_ACCESS_KEY_ID is not set");
    let (archive, mut doubt) = (Archive::open_unattended(place, false)?, None);
    ensure!(archive.mark()?.is_some(), "it is no archive, or is not mounted");
    let last = archive.last_sound(&archive.backups()?, |_| doubt = Some("its last backup is damaged"))?;
    let history = last.context("it has no backup")?.1.history;
    match disks.cluster() {
        None => doubt = Some("they do not say which cluster they are from"),
        cluster => ensure!(history.cluster == cluster, "it is another cluster's archive"),
    }
    Ok((history, doubt.or(archive.is_left()?.then_some("the cluster has gone on without it"))))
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
