//! `tessera backup`: copies the batches that the last backup lacks, and then writes a manifest.

mod archive;
pub mod restore;
pub mod salvage;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::num::NonZeroUsize;
use std::sync::Mutex;

use anyhow::{Context, ensure};
use tessera_api::History;
use tessera_client::Client;

use self::archive::{Archive, Manifest, Place, StoredChunk};
use crate::connection::Connection;
use crate::exit::bad_input;
use crate::output::print;
use crate::parallel::in_parallel;
use crate::progress::Progress;
use crate::units::size;

const TRANSFERS_AT_ONCE: usize = 8;

type Chunks = BTreeMap<String, Vec<StoredChunk>>;

#[derive(clap::Args)]
pub struct Args {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables
    to: String,
    /// Also read the chunks that are there already, and replace any that fail their checksums
    #[arg(long)]
    verify: bool,
    /// Afterwards delete all but the last N backups there, and the chunks that only they had. Implies --verify
    #[arg(long, value_name = "N")]
    keep: Option<NonZeroUsize>,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (client, archive) = (args.connection.client()?, Archive::open(&args.to, true)?);
    // In this order, so that the last backup is never newer than the history.
    let last = archive.backups()?.pop();
    let history = client.history()?;
    let (place, progress) = (Place::after(last.as_deref(), &history)?, Progress::start());

    let mut chunks = match last {
        Some(name) => {
            let advice = "the last backup is unusable; remove its manifest, or back up to another place";
            reusable(archive.manifest(&name).context(advice)?, &history)?
        }
        None => Chunks::new(),
    };
    forget_damaged(&mut chunks, &archive, args.verify || args.keep.is_some(), &progress)?;
    let copied = copy_missing(&history, &chunks, &client, &archive, &progress);
    let is_consistent = client.history()?.last_purge() == history.last_purge();
    ensure!(is_consistent, "a purge has changed the batches meanwhile; back up again");
    let copied = copied?;
    let (new_batches, new_bytes) = (copied.len(), copied.values().flatten().map(|it| it.bytes).sum());

    tessera_failpoints::failpoint("backup-before-manifest");
    let mut written = None;
    if archive.backups()?.pop().is_some_and(|last| Place::of(&last) > Some(place)) {
        progress.line("a later backup is complete already, and stands for this one");
    } else {
        // A chunk counts only once it has been read back.
        in_parallel(&Vec::from_iter(copied.values().flatten()), TRANSFERS_AT_ONCE, |chunk| {
            progress.show("checking the new chunks", None);
            archive.chunk(chunk).map(drop)
        })?;
        chunks.extend(copied);
        let (batches, manifest) = (chunks.len(), Manifest { history, chunks });
        written = Some((archive.add_manifest(place, &manifest)?, manifest));
        progress.line(format!("copied {new_batches} of {batches} batches, {}", size(new_bytes)));
    }
    if let Some(keep) = args.keep {
        let (backups, bytes) = archive.prune(keep.get())?;
        progress.line(format!("deleted {backups} older backups, {}", size(bytes)));
    }
    print(last_if_whole(&archive, written)?)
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

/// The chunks of the last backup, unless a purge has changed them. A cluster that lacks any of its batches must not bury it under a newer one.
fn reusable(last: Manifest, history: &History) -> anyhow::Result<Chunks> {
    let saved: HashMap<_, _> = history.batches.iter().map(|it| (&it.batch, it.content_hash)).collect();
    match last.history.batches.iter().find(|it| saved.get(&it.batch) != Some(&it.content_hash)) {
        Some(foreign) => Err(bad_input(format!(
            "the last backup there has a batch {} that this cluster has not; back up to another place",
            foreign.batch
        ))),
        None if last.history.last_purge() != history.last_purge() => Ok(Chunks::new()),
        None => Ok(last.chunks),
    }
}

/// Drops each batch with a chunk that is missing or of the wrong size or, if they are to be `read`, corrupt.
fn forget_damaged(
    chunks: &mut Chunks,
    archive: &Archive,
    read: bool,
    progress: &Progress,
) -> anyhow::Result<()> {
    let all: Vec<_> = chunks.values().flatten().collect();
    let (sizes, damaged) = (archive.chunk_sizes()?, Mutex::new(HashSet::new()));
    in_parallel(&all, TRANSFERS_AT_ONCE, |chunk| {
        progress.show("checking the last backup", None);
        if sizes.get(&chunk.checksum) != Some(&chunk.bytes) || (read && archive.chunk(chunk).is_err()) {
            progress.line(format!("chunk {} is missing or damaged; copying it again", chunk.checksum));
            damaged.lock().expect("no panic while noting").insert(chunk.checksum.clone());
        }
        Ok(())
    })?;
    let damaged = damaged.into_inner()?;
    chunks.retain(|_, chunks| chunks.iter().all(|chunk| !damaged.contains(&chunk.checksum)));
    Ok(())
}

fn copy_missing(
    history: &History,
    present: &Chunks,
    client: &Client,
    archive: &Archive,
    progress: &Progress,
) -> anyhow::Result<Chunks> {
    let missing = history.batches.iter().filter(|it| !present.contains_key(&it.batch));
    let wanted: Vec<_> =
        missing.clone().flat_map(|it| (0..it.chunks).map(|number| (&it.batch, number))).collect();
    let done = Mutex::new(HashMap::new());
    in_parallel(&wanted, TRANSFERS_AT_ONCE, |&(batch, number)| {
        let bytes = client.chunk(batch, number)?;
        tessera_rdf::Chunk::decode(&bytes).with_context(|| format!("batch {batch} arrived damaged"))?;
        let stored = archive.add_chunk(bytes)?;
        let mut done = done.lock().expect("no panic while noting");
        done.insert((batch, number), stored);
        progress.show("copying batches", Some(done.len() as f64 / wanted.len() as f64));
        Ok(())
    })?;
    let done = done.into_inner().expect("no panic while noting");
    let chunks_of = |batch, count| (0..count).map(|number| done[&(batch, number)].clone()).collect();
    Ok(missing.map(|it| (it.batch.clone(), chunks_of(&it.batch, it.chunks))).collect())
}
