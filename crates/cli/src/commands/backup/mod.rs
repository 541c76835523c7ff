//! `tessera backup`: copies the batches that the last backup lacks, and then writes a manifest.

mod drafts;
mod parts;
pub mod restore;
pub mod salvage;

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;
use std::sync::Mutex;

use anyhow::{Context, ensure};
use tessera_api::{History, PastBatch};
use tessera_backup::{Archive, Chunks, Manifest, Place, StoredChunk};
use tessera_catalog::{has_setting, last_settings};
use tessera_client::Client;
use tessera_ingest::backup::older_setting;

use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::{print, tell};
use crate::parallel::in_parallel;
use crate::progress::Progress;
use crate::units::size;

const TRANSFERS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables
    to: String,
    /// Read the chunks that are there already, and replace any that fail their checksums. Every backup does so
    #[arg(long = "verify")]
    _verify: bool,
    /// Afterwards delete all but the last N backups there, and the chunks that only they had
    #[arg(long, value_name = "N")]
    keep: Option<NonZeroUsize>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (client, archive) = (args.connection.client()?, open_to_write(&args.to)?);
    let known = Known::default();
    loop {
        match back_up(&args, &client, &archive, &known) {
            Err(error) if error.is::<Folded>() => tell(error),
            outcome => return outcome,
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the cluster has folded releases meanwhile; beginning again, with what has been copied")]
struct Folded;

/// What this command has written or read in the place. So each try costs only what has changed since the one before.
#[derive(Default)]
struct Known {
    /// By the checksums that the cluster has for them.
    copied: Mutex<HashMap<String, StoredChunk>>,
    sound: Mutex<HashSet<StoredChunk>>,
}

fn back_up(args: &Args, client: &Client, archive: &Archive, known: &Known) -> anyhow::Result<()> {
    // In this order, so that the last backup is never newer than the history.
    let earlier = archive.backups()?;
    let mut history = client.history()?;
    let (place, progress) = (
        Place::after(earlier.last().map(String::as_str), history.revision).map_err(bad_input)?,
        Progress::start(),
    );

    let (mut last_chunks, mut unchanged) = (Chunks::new(), HashSet::new());
    if let Some(last) = last_sound(archive, &earlier, &progress)? {
        check_not_buried(&last.history, &history)?;
        unchanged = unchanged_batches(&last, &history);
        last_chunks = last.chunks;
    }
    forget_damaged(&mut last_chunks, (archive, known), &progress)?;
    let mut chunks = last_chunks.clone();
    chunks.retain(|batch, _| unchanged.contains(batch));
    tessera_failpoints::failpoint("backup-before-chunks");
    let copied =
        drafts::copy(&mut history, &chunks, client, (archive, known), &progress).and_then(|mut copied| {
            copied.extend(copy_missing(
                history.batches.iter(),
                &chunks,
                client,
                (archive, known),
                &progress,
            )?);
            Ok(copied)
        });
    let now = client.history()?;
    ensure!(now.cluster == history.cluster, "the nodes that answered are of different clusters; check --url");
    ensure!(
        now.last_purge() == history.last_purge(),
        "a purge has changed the batches meanwhile; back up again"
    );
    let folds = |of: &History| Vec::from_iter(of.batches.iter().filter_map(|it| it.folded));
    ensure!(copied.is_ok() || folds(&now) == folds(&history), Folded);
    let copied = copied?;
    let new = Vec::from_iter(copied.iter().filter(|(batch, chunks)| last_chunks.get(*batch) != Some(chunks)));
    let (new_batches, new_bytes) = (new.len(), new.iter().flat_map(|it| it.1).map(|it| it.bytes).sum());

    tessera_failpoints::failpoint("backup-before-manifest");
    let (mut written, cluster) = (None, history.cluster);
    let has_purged = !history.purges.is_empty() || history.last_purge().is_some();
    let meanwhile = completed_since(archive, &earlier, cluster)?;
    if meanwhile.last().is_some_and(|last| Place::of(last) > Some(place)) {
        progress.line("a later backup is complete already, and stands for this one");
    } else {
        check_chunks(&copied, archive, &progress)?;
        chunks.extend(copied);
        let (batches, manifest) = (chunks.len(), Manifest { history, chunks });
        written = Some((archive.add_manifest(place, &manifest)?, manifest));
        progress.line(format!("copied {new_batches} of {batches} batches, {}", size(new_bytes)));
        // Of two that end at once, at least one sees the other here.
        let seen = earlier.into_iter().chain(meanwhile).chain(written.iter().map(|(name, _)| name.clone()));
        completed_since(archive, &Vec::from_iter(seen), cluster)?;
    }
    if let Some(keep) = args.keep {
        let (backups, bytes) = archive.prune(keep.get())?;
        if has_purged {
            let harm = "the backup is complete, but the bucket may still have what a purge has erased";
            archive.delete_old_versions().context(harm)?;
        }
        progress.line(format!("deleted {backups} older backups, {}", size(bytes)));
    }
    print(last_if_whole(archive, written)?)
}

fn open_to_write(place: &str) -> anyhow::Result<Archive> {
    let archive = Archive::open(place, true).map_err(bad_input)?;
    if archive.mark()?.is_some() {
        return Err(bad_input(format!(
            "{place} is a cluster's archive, to which only its nodes write; choose another place"
        )));
    }
    archive.shut_out_others().into_iter().for_each(tell);
    Ok(archive)
}

/// Reads new chunks once more before their manifest is written, since the first of them may be hours old.
fn check_chunks(chunks: &Chunks, archive: &Archive, progress: &Progress) -> anyhow::Result<()> {
    in_parallel(&Vec::from_iter(chunks.values().flatten()), TRANSFERS_AT_ONCE, |chunk| {
        progress.show("checking the new chunks", None);
        archive.chunk(chunk).map(drop)
    })
}

/// The backups beside those `seen`, oldest first. All must be of this cluster, since revisions order only those of one.
fn completed_since(archive: &Archive, seen: &[String], cluster: Option<u32>) -> anyhow::Result<Vec<String>> {
    let mut names = archive.backups()?;
    names.retain(|name| !seen.contains(name));
    for name in &names {
        ensure!(
            archive.manifest(name)?.history.cluster == cluster,
            "backup {name} was made meanwhile, and is not of this cluster; give each cluster a place of its own"
        );
    }
    Ok(names)
}

/// The name of the last backup. `--keep` may delete the chunks of one that overlaps it, and whichever ends later sees that here.
fn last_if_whole(archive: &Archive, written: Option<(String, Manifest)>) -> anyhow::Result<String> {
    let last = archive.backups()?.pop().context("the backup has been deleted meanwhile")?;
    let manifest = match written {
        Some((name, manifest)) if name == last => manifest,
        _ => archive.manifest(&last)?,
    };
    let sizes = archive.chunk_sizes()?;
    ensure!(
        manifest.chunks.values().flatten().all(|chunk| sizes.contains_key(&chunk.checksum)),
        "backup {last} has lost chunks meanwhile, as when one with --keep overlaps it; back up again"
    );
    Ok(last)
}

/// A history that lacks any change that the last backup has must not bury it under a newer one.
fn check_not_buried(last: &History, history: &History) -> anyhow::Result<()> {
    lacking(last, history).map_or(Ok(()), |change| {
        Err(bad_input(format!(
            "the last backup there has {change} that this cluster has not; back up to another place. No purge reaches the backups that stay here"
        )))
    })
}

fn lacking(last: &History, history: &History) -> Option<String> {
    // Every field is named, so that a new one does not compile until it is compared.
    let History {
        batches,
        settings,
        shapes,
        rules: _,
        rule_changes: _,
        drafts: _,
        draft_ids: _,
        protected,
        // These tell of no change beside those above.
        cluster: _,
        revision: _,
        purges: _,
        versions: _,
        other_places: _,
        withdrawn_and_purged: _,
        overruled: _,
    } = last;
    let saved: HashMap<_, _> = history.batches.iter().map(|it| (&it.batch, it)).collect();
    for earlier in batches {
        let lacking = match saved.get(&earlier.batch).filter(|now| now.content_hash == earlier.content_hash) {
            None => "a batch",
            Some(now) if earlier.withdrawn.is_some() && now.withdrawn.is_none() => "the withdrawal of batch",
            Some(now) if lacks_purge(earlier, now) => "a purge of batch",
            Some(_) => continue,
        };
        return Some(format!("{lacking} {}", earlier.batch));
    }
    let now = last_settings(&history.settings);
    let mut settings = settings.iter().cloned().chain(protected.iter().map(|it| older_setting(it)));
    if let Some(change) = settings.find(|it| !has_setting(&now, it)) {
        return Some(format!("a change of a {}", change.kind));
    }
    if shapes.as_ref().map(|it| it.number) > history.shapes.as_ref().map(|it| it.number) {
        return Some("a change of shapes".to_owned());
    }
    if !has_had_rules_of(last, history) {
        return Some("a change of rules".to_owned());
    }
    drafts::lacking(last, history)
}

/// Whether a batch has more triples `now` than a purge had left of it.
fn lacks_purge(earlier: &PastBatch, now: &PastBatch) -> bool {
    let erased = earlier.purged.filter(|it| it.version.is_some() && it.triples_left < it.triples_sent);
    erased.is_some_and(|erased| now.purged.is_none_or(|it| it.triples_left > erased.triples_left))
}

/// Whether `history` has the rules of `last`, or has gone on from them.
fn has_had_rules_of(last: &History, history: &History) -> bool {
    let changes = |of: &History| HashSet::<_>::from_iter(of.rule_changes.iter().map(|it| (it.id, it.hash)));
    let (earlier, now) = (changes(last), changes(history));
    // Release 0.2 kept no record of changes.
    let has_published = || history.versions.iter().any(|it| it.rules.as_ref() == Some(&last.rules));
    history.rules == last.rules || earlier.is_subset(&now) && (earlier != now || has_published())
}

/// The last of these backups whose manifest is sound.
fn last_sound(archive: &Archive, names: &[String], progress: &Progress) -> anyhow::Result<Option<Manifest>> {
    let passed_over =
        |name: &str| progress.line(format!("the manifest of backup {name} is damaged; passing over it"));
    let advice = "the last backup is unusable; remove its manifest, or back up to another place";
    Ok(archive.last_sound(names, passed_over).context(advice)?.map(|(_, manifest)| manifest))
}

/// The batches of which the last backup has the very chunks that the cluster has. Their ids and hashes do not show that,
/// since a purge keeps both.
fn unchanged_batches(last: &Manifest, history: &History) -> HashSet<String> {
    let with_checksums = last.history.all_batches().filter(|it| it.checksums.len() == it.chunks);
    let backed_up: HashMap<_, _> = with_checksums.map(|it| (&it.batch, &it.checksums)).collect();
    let known = history.all_batches().filter(|it| it.checksums.len() == it.chunks);
    known.filter(|it| backed_up.get(&it.batch) == Some(&&it.checksums)).map(|it| it.batch.clone()).collect()
}

/// Drops each batch with a chunk that is missing or corrupt.
fn forget_damaged(
    chunks: &mut Chunks,
    (archive, known): (&Archive, &Known),
    progress: &Progress,
) -> anyhow::Result<()> {
    let mut sound = known.sound.lock().expect("no panic while noting");
    let all: Vec<_> = chunks.values().flatten().filter(|it| !sound.contains(*it)).collect();
    let (sizes, damaged) = (archive.chunk_sizes()?, Mutex::new(HashSet::new()));
    in_parallel(&all, TRANSFERS_AT_ONCE, |chunk| {
        progress.show("checking the last backup", None);
        if sizes.get(&chunk.checksum) != Some(&chunk.bytes) || archive.chunk(chunk).is_err() {
            progress.line(format!("chunk {} is missing or damaged; copying it again", chunk.checksum));
            damaged.lock().expect("no panic while noting").insert(chunk.checksum.clone());
        }
        Ok(())
    })?;
    let damaged = damaged.into_inner()?;
    chunks.retain(|_, chunks| chunks.iter().all(|chunk| !damaged.contains(&chunk.checksum)));
    sound.extend(chunks.values().flatten().cloned());
    Ok(())
}

fn copy_missing<'a>(
    batches: impl Iterator<Item = &'a PastBatch>,
    present: &Chunks,
    client: &Client,
    (archive, known): (&Archive, &Known),
    progress: &Progress,
) -> anyhow::Result<Chunks> {
    let mut missing = Vec::from_iter(batches.filter(|it| !present.contains_key(&it.batch)));
    // Only releases are folded away, and the small ones come most often.
    missing.sort_by_key(|it| (!it.source.is_replacing_file(&it.batch), it.chunks));
    let wanted: Vec<_> = missing
        .iter()
        .flat_map(|it| (0..it.chunks).map(|number| (&it.batch, number, it.checksums.get(number))))
        .collect();
    let done = Mutex::new(HashMap::new());
    in_parallel(&wanted, TRANSFERS_AT_ONCE, |&(batch, number, checksum)| {
        let copied = || known.copied.lock().expect("no panic while noting");
        let before = checksum.and_then(|it| copied().get(it).cloned());
        let stored = match before {
            Some(stored) => stored,
            None => {
                let bytes = client.chunk(batch, number, checksum)?;
                tessera_rdf::Chunk::decode(&bytes)
                    .with_context(|| format!("batch {batch} arrived damaged"))?;
                archive.add_chunk(bytes)?
            }
        };
        copied().extend(checksum.map(|it| (it.clone(), stored.clone())));
        let mut done = done.lock().expect("no panic while noting");
        done.insert((batch, number), stored);
        progress.show("copying batches", Some(done.len() as f64 / wanted.len() as f64));
        Ok(())
    })?;
    let done = done.into_inner().expect("no panic while noting");
    let chunks_of = |batch, count| (0..count).map(|number| done[&(batch, number)].clone()).collect();
    Ok(missing.iter().map(|it| (it.batch.clone(), chunks_of(&it.batch, it.chunks))).collect())
}
