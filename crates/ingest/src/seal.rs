//! The leader seals old records into volumes, and moves the chunks of their small batches into packs.
//!
//! Nothing changes until one command has recorded the new files with their copies. Until then they belong to a job, like any upload's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use tessera_catalog::{Catalog, Chunk, FileId, InputCommand, Purpose, Records, Refusal, Seal, Volume};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::chunk_in;
use tokio::time::sleep;

use crate::Uploads;
use crate::packs::{NewFiles, PACK_BYTES};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Volumes stay decoded for no longer than this.
const FORGET_EVERY: Duration = Duration::from_secs(10);
/// The chunks of a batch are packed if they have no more than this together.
const SMALL_BATCH_BYTES: u64 = 256 << 10;
const READS_AT_ONCE: usize = 4;
const SEARCH_EVERY: Duration = Duration::from_secs(5);

/// The leader also packs anew what the disks have left of lost packs.
pub(crate) async fn keep_repacking(uploads: Arc<Uploads>) {
    let consensus = &uploads.node.consensus;
    loop {
        sleep(4 * LOOK_EVERY).await;
        let is_due = consensus.leadership().borrow().is_some() && consensus.local().has_lost_a_chunk();
        if is_due
            && let catalog = consensus.local()
            && let lost @ [_, ..] = &catalog.lost_parts()[..]
            && !catalog.has_lost_history()
        {
            let found = repack(&uploads, &catalog, lost.to_vec()).await;
            if !found
                .inspect_err(|error| tracing::warn!(%error, "cannot pack lost batches anew"))
                .unwrap_or(false)
            {
                sleep(SEARCH_EVERY).await;
            }
        }
    }
}

/// Says whether any of the `lost` chunks was found.
async fn repack(uploads: &Uploads, catalog: &Catalog, mut lost: Vec<Chunk>) -> Result<bool, Error> {
    let (node, mut found, mut outcome) = (&uploads.node, Vec::<(Chunk, Bytes)>::new(), Ok(false));
    for member in Vec::from_iter(catalog.members.nodes().keys().filter(|it| catalog.is_up(**it))) {
        if !lost.is_empty() && found.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < PACK_BYTES {
            match node.remnants_on(catalog, *member, &lost).await {
                Ok(more) => found.extend(more),
                Err(error) => outcome = Err(error.into()),
            }
            lost.retain(|chunk| found.iter().all(|(other, _)| other != chunk));
        }
    }
    if found.is_empty() {
        return outcome;
    }
    let job = node.consensus.open(Purpose::Merge).await?;
    let (files, mut moves) = (NewFiles::new(uploads, catalog, job.id()), Vec::new());
    for (chunk, bytes) in &found {
        moves.push((*chunk, files.pack(*chunk, bytes).await?));
    }
    files.end_pack().await?;
    let mut packs = files.all();
    uploads.read_back(packs.iter_mut().collect()).await?;
    node.propose(InputCommand::Repack { job: job.id(), packs, moves }.into()).await?;
    tracing::warn!(chunks = found.len(), "found chunks of a lost pack, and packed them anew");
    Ok(true)
}

/// What is due is read off the catalog, so a new leader simply starts again.
pub(crate) async fn keep_sealing(uploads: Arc<Uploads>) {
    let (node, mut settled_at, mut forgotten_at) = (&uploads.node, None, Instant::now());
    loop {
        if forgotten_at.elapsed() > FORGET_EVERY {
            node.forget_volumes().await;
            forgotten_at = Instant::now();
        }
        let catalog = node.consensus.local();
        let is_due = node.consensus.leadership().borrow().is_some() && settled_at != Some(catalog.revision);
        let step = if !is_due {
            Ok(false)
        } else if let Some(volume) = catalog.next_to_seal(node.config.volume_records) {
            seal(&uploads, &catalog, volume).await.map(|()| true)
        } else if let Some(volume) =
            catalog.volume_to_reopen().filter(|_| node.check_room_for_batch().is_ok())
        {
            node.reopen(&catalog, volume).await.map(|()| true)
        } else {
            settled_at = Some(catalog.revision);
            Ok(false)
        };
        drop(catalog);
        match step {
            Ok(true) => {}
            Ok(false) | Err(Error::Refused(Refusal::Superseded)) => sleep(LOOK_EVERY).await,
            Err(error) => {
                tracing::warn!(%error, "cannot seal old records yet");
                sleep(8 * LOOK_EVERY).await;
            }
        }
    }
}

/// The job is opened after `catalog` was read, so that [its id vouches](tessera_catalog::Ledger) for the records.
async fn seal(uploads: &Uploads, catalog: &Catalog, old: Arc<Volume>) -> Result<(), Error> {
    if catalog.machines(catalog.usable_nodes()) < catalog.settings.copies().batch {
        return Err(Refusal::Superseded.into());
    }
    let job = uploads.node.consensus.open(Purpose::Merge).await?;
    let (files, open) = (NewFiles::new(uploads, catalog, job.id()), catalog.sealable(&old));
    let digest = open.digest();
    let mut records = Arc::unwrap_or_clone(files.read_volume(&old).await?);
    records.batches.retain(|(id, _)| !catalog.inputs.batches().contains_key(id));
    records.overlay(&open);
    pack(&files, &old, &mut records).await?;
    let new = files.write_volume(&old, records).await?;
    let mut files = Vec::from_iter(new.files().filter_map(|id| files.get(id)));
    uploads.read_back(files.iter_mut().collect()).await?;
    failpoint("seal-before-commit");
    uploads
        .node
        .propose(InputCommand::Seal { job: job.id(), seal: Seal { old, new, digest, files } }.into())
        .await?;
    failpoint("seal-after-commit");
    Ok(())
}

/// Moves the chunks of the small batches among `records`, unless they fill half of a pack of the `old` volume. Each file is read once.
async fn pack(files: &NewFiles<'_>, old: &Volume, records: &mut Records) -> Result<(), Error> {
    let mut by_file = BTreeMap::<FileId, Vec<(usize, usize)>>::new();
    for (place, (_, batch)) in records.batches.iter().enumerate() {
        if batch.chunks.iter().map(|chunk| files.catalog.chunk_bytes(chunk)).sum::<u64>() <= SMALL_BATCH_BYTES
        {
            for (number, chunk) in batch.chunks.iter().enumerate() {
                by_file.entry(chunk.file).or_default().push((place, number));
            }
        }
    }
    let mut used = BTreeMap::<FileId, u64>::new();
    for chunk in records.batches.iter().flat_map(|(_, batch)| &batch.chunks) {
        *used.entry(chunk.file).or_default() += files.catalog.chunk_bytes(chunk);
    }
    let full = old.chunk_files.iter().filter(|it| used.get(&it.id).is_some_and(|used| 2 * used >= it.bytes));
    full.for_each(|label| drop(by_file.remove(&label.id)));
    let read = |(id, places)| async move { (files.uploads.node.read_file(id).await, places) };
    let mut contents = stream::iter(by_file).map(read).buffered(READS_AT_ONCE);
    while let Some((content, places)) = contents.next().await {
        let content = content?;
        for (place, number) in places {
            let chunk = &mut Arc::make_mut(&mut records.batches[place].1).chunks[number];
            *chunk = files.pack(*chunk, &chunk_in(&content, chunk)).await?;
        }
    }
    Ok(())
}
