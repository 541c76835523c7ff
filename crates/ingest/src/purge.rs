//! The first step of a purge: the leader rewrites the batches before it.
//!
//! A row stays if it adds a triple to a graph and no later row deletes it there or clears the graph. What stays is copied
//! as it is, blank node labels included, and in its own batch. So replaying the rewritten batches gives the same graphs, with
//! or without any later batches. Chunks that lose nothing are not copied, and those after the last deletion are not even read.
//!
//! A batch of 0.2 that loses rows gets a keyed hash first, so that a repeat can still be [compared](crate::comparison) in those.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_api::{BatchKind, KeyedHash};
use tessera_catalog::{Batch, Catalog, Command, FileId, JobId, NewChunk, NewFile, Purge, Purpose, Remaining};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::label_of;
use tessera_node::priority::spawn_in_background;
use tessera_rdf::{Chunk, Removals};

use crate::Uploads;
use crate::comparison::{SentRows, has_all_rows};
use crate::content_hash::ContentHash;

const RETRY_AFTER: Duration = Duration::from_secs(1);
const CHUNKS_AT_ONCE_MAX: usize = 8;
const HASHES_PER_COMMAND_MAX: usize = 1000;

/// What is due is read off the catalog, so a new leader simply starts again.
pub(crate) async fn keep_rewriting(uploads: Arc<Uploads>) {
    let consensus = &uploads.node.consensus;
    let (mut catalogs, mut leadership) = (consensus.watch(), consensus.leadership());
    loop {
        _ = catalogs.wait_for(|catalog| catalog.purge_to_rewrite().is_some()).await;
        _ = leadership.wait_for(Option::is_some).await;
        let catalog = consensus.local();
        let Some(purge) = catalog.purge_to_rewrite() else { continue };
        let rewritten = tokio::select! {
            rewritten = rewrite(&uploads, &catalog, purge) => rewritten,
            () = async { _ = catalogs.wait_for(|now| now.purge_to_rewrite() != Some(purge)).await } => Ok(()),
            () = async { _ = leadership.wait_for(Option::is_none).await } => Ok(()),
        };
        if let Err(error) = rewritten {
            tracing::warn!(run = purge.run, %error, "cannot rewrite the batches of a purge yet");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

/// A chunk of the batches that are being rewritten.
struct OldChunk {
    batch: String,
    /// `None` once nothing is left of it.
    chunk: Option<Remaining>,
    /// Whether it may delete or clear.
    may_remove: bool,
}

/// Makes new chunks under one job.
struct Rewriter<'a> {
    uploads: &'a Uploads,
    job: JobId,
    files_made: AtomicU64,
}

async fn rewrite(uploads: &Uploads, catalog: &Catalog, purge: &Purge) -> Result<(), Error> {
    let job = uploads.node.consensus.open(Purpose::Write).await?;
    let rewriter = Rewriter { uploads, job: job.id(), files_made: AtomicU64::new(0) };
    let mut parts = parts(catalog, purge);
    // Each pass carries out as many removals as fit in memory.
    while parts.iter().any(|part| part.may_remove) {
        let (removals, end) = rewriter.gather_removals(&parts).await?;
        let removals = Arc::new(removals);
        let passes = Vec::from_iter(
            (0..).zip(&mut parts[..end]).map(|(at, part)| rewriter.apply(&removals, at, part)),
        );
        let at_once = uploads.node.config.workers.min(CHUNKS_AT_ONCE_MAX);
        stream::iter(passes).buffer_unordered(at_once).try_collect::<()>().await?;
    }

    let mut batches = BTreeMap::<_, Vec<_>>::new();
    parts.into_iter().for_each(|part| batches.entry(part.batch).or_default().extend(part.chunk));
    batches
        .retain(|id, left| !catalog.batches[id].chunks.iter().copied().map(Remaining::Kept).eq(left.clone()));
    // A patch's rows are not counted once a purge may have taken those that clear a graph.
    let is_cut = |id: &str, batch: &Batch| {
        batches.contains_key(id) || batch.withdrawn.is_some() || batch.source.kind == BatchKind::Patch
    };
    let old = catalog.batches.iter().filter(|(id, batch)| {
        let is_unkeyed = batch.source.traces.keyed_hash.is_none();
        is_unkeyed && batch.sequence <= purge.through && is_cut(id, batch) && has_all_rows(batch)
    });
    for some in Vec::from_iter(old).chunks(HASHES_PER_COMMAND_MAX) {
        let mut hashes = Vec::new();
        for &(id, batch) in some {
            hashes.extend(rewriter.keyed_hash_of(batch).await.map(|hash| (id.clone(), hash)));
        }
        uploads.node.propose(Command::NoteKeyedHashes { run: purge.run, hashes }).await?;
    }
    let new = batches.values_mut().flatten().filter_map(|chunk| match chunk {
        Remaining::Kept(_) => None,
        Remaining::New(new) => Some(&mut new.file),
    });
    uploads.read_back(new.collect()).await?;
    failpoint("purge-before-rewrite");
    let command = Command::RewriteBatches { job: job.id(), run: purge.run, through: purge.through, batches };
    uploads.node.propose(command).await.map(drop)
}

/// The chunks of the live batches before a purge, in the order in which they take effect.
fn parts(catalog: &Catalog, purge: &Purge) -> Vec<OldChunk> {
    let before = catalog.live_batches().filter(|id| catalog.batches[*id].sequence <= purge.through);
    let parts_of = |id: String| {
        let batch = &catalog.batches[&id];
        batch.chunks.iter().map(move |&chunk| OldChunk {
            batch: id.clone(),
            chunk: Some(Remaining::Kept(chunk)),
            may_remove: batch.may_remove_in(chunk.file),
        })
    };
    catalog.in_sequence(before).into_iter().flat_map(parts_of).collect()
}

impl Rewriter<'_> {
    /// All the removals in the first few parts, and how many parts that is.
    async fn gather_removals(&self, parts: &[OldChunk]) -> Result<(Removals, usize), Error> {
        let (mut removals, mut end) = (Removals::new(fastrand::u64(..)), 0);
        // No attempt runs before the batches are rewritten, so the memory for reasoning is free.
        let bytes_max = self.uploads.node.reasoning_bytes() / 2;
        for (at, part) in parts.iter().enumerate() {
            let Some(stored) = part.chunk.as_ref().filter(|_| part.may_remove) else { continue };
            let note = move |chunk| {
                removals.note(at as u32, &chunk);
                removals
            };
            (removals, end) = (self.with_chunk(stored, note).await?, at + 1);
            if removals.bytes() as u64 >= bytes_max {
                break;
            }
        }
        Ok((removals, end))
    }

    async fn apply(&self, removals: &Arc<Removals>, at: u32, part: &mut OldChunk) -> Result<(), Error> {
        part.may_remove = false;
        let Some(stored) = &part.chunk else { return Ok(()) };
        let (removals, id) =
            (removals.clone(), FileId { job: self.job, number: self.files_made.fetch_add(1, Relaxed) });
        let encode = move |left: Chunk| {
            let content = left.encode();
            (left.triples.len() as u64, label_of(id, &content), content)
        };
        match self.with_chunk(stored, move |chunk| removals.apply(at, &chunk).map(encode)).await? {
            None => {}
            Some((0, ..)) => part.chunk = None,
            Some((triples, label, content)) => {
                let mut file = NewFile { label, holders: Vec::new() };
                self.uploads.complete_copies(&mut file, content.into()).await?;
                failpoint("purge-after-chunk");
                part.chunk = Some(Remaining::New(NewChunk { file, triples }));
            }
        }
        Ok(())
    }

    /// What an upload of this batch would have recorded. `None` if its chunks do not have the rows as they were sent, as with a
    /// replacement's blank nodes, or cannot be read: a batch may have been withdrawn for just that reason.
    async fn keyed_hash_of(&self, batch: &Batch) -> Option<KeyedHash> {
        let (kind, config) = (batch.source.kind, &self.uploads.node.config);
        let rows = Arc::new(SentRows::new(kind, None, &config.data));
        // A replacement is saved after a chunk that clears its graph.
        let sent = batch.chunks.iter().filter(|chunk| kind != BatchKind::Replace || chunk.triples > 0);
        let hashes = Vec::from_iter(sent.map(|&chunk| {
            let rows = rows.clone();
            let hash = move |chunk| rows.note(&chunk).map(|keyed| ContentHash::of(&chunk, kind, keyed));
            async move { self.with_chunk(&Remaining::Kept(chunk), hash).await.flatten() }
        }));
        let hashes = stream::iter(hashes).buffered(config.workers.min(CHUNKS_AT_ONCE_MAX));
        let hashes: Vec<_> = hashes.try_collect().await.ok()?;
        let whole = hashes.into_iter().fold(ContentHash::new(&batch.source), ContentHash::followed_by);
        (whole.to_bytes() == batch.content_hash).then(|| rows.keyed_hash(whole))
    }

    async fn with_chunk<T: Send + 'static>(
        &self,
        stored: &Remaining,
        work: impl FnOnce(Chunk) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let node = &self.uploads.node;
        let bytes = match stored {
            Remaining::Kept(chunk) => node.read_file(chunk.file).await?,
            Remaining::New(new) => self.uploads.read_new(&new.file).await?,
        };
        let done = spawn_in_background(move || Chunk::decode(&bytes).map(work));
        done.await.map_err(Error::internal)?.map_err(Error::internal)
    }
}
