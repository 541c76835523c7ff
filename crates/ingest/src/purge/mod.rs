//! The first step of a purge: the batches before it are rewritten. The leader does the records, and the holders the [rows].
//!
//! A row stays if it adds a triple to a graph, no later row undoes that, and no edit [masks](crate::masks) it. What stays is copied
//! as it is, blank node labels included, and in its own batch. So replaying the rewritten batches gives the same graphs, with
//! or without any later batches. Chunks that lose nothing are not copied, and those after the last deletion are not even read.
//!
//! No pack and no volume is kept. A pack may hold a batch that was refused or withdrawn, and a record may quote a term. They are
//! written anew one at a time, so the memory that a purge takes does not grow with the number of batches.
//!
//! A batch of 0.2 that loses rows gets a keyed hash first, so that a repeat can still be [compared](crate::comparison) in those.

mod holder;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_api::{BatchKind, KeyedHash, Purged};
use tessera_catalog::{
    Batch, Catalog, InputCommand, JobId, NewChunk, Purge, Purpose, Records, Remaining, RewrittenVolumes,
    Volume,
};
use tessera_failpoints::failpoint;
use tessera_node::priority::spawn_in_background;
use tessera_node::{Error, Node};
use tessera_rdf::Chunk;

use crate::Uploads;
use crate::comparison::{SentRows, has_all_rows};
use crate::content_hash::ContentHash;
use crate::masks::FoundMasks;
use crate::packs::NewFiles;

const RETRY_AFTER: Duration = Duration::from_secs(1);
const GRACE_STEP: Duration = Duration::from_secs(1);
const RECORDING_TIME_MAX: Duration = Duration::from_secs(30);
const CHUNKS_AT_ONCE_MAX: usize = 8;
const HASHES_PER_COMMAND_MAX: usize = 1000;

pub(crate) fn start(uploads: &Arc<Uploads>) {
    holder::start(uploads);
    uploads.node.spawn("purge", keep_rewriting(uploads.clone()));
}

/// What is due is read off the catalog, so a new leader simply starts again.
async fn keep_rewriting(uploads: Arc<Uploads>) {
    let consensus = &uploads.node.consensus;
    let (mut catalogs, mut leadership) = (consensus.watch(), consensus.leadership());
    let mut failed_run = None;
    loop {
        _ = catalogs.wait_for(|catalog| catalog.purge_to_rewrite().is_some()).await;
        _ = leadership.wait_for(Option::is_some).await;
        let catalog = consensus.local();
        let Some(purge) = catalog.purge_to_rewrite() else { continue };
        let rewritten = tokio::select! {
            rewritten = rewrite(&uploads, &catalog, purge, failed_run == Some(purge.run)) => rewritten,
            () = async { _ = catalogs.wait_for(|now| now.purge_to_rewrite() != Some(purge)).await } => Ok(()),
            () = async { _ = leadership.wait_for(Option::is_none).await } => Ok(()),
        };
        if let Err(error) = rewritten {
            tracing::warn!(run = purge.run, %error, "cannot rewrite the batches of a purge yet");
            failed_run = Some(purge.run);
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

type Stored = tessera_catalog::Chunk;
type Page = Vec<(String, Arc<Batch>)>;

/// The batches as they are so far. They come in pages: those in the range of each volume, and then the rest.
struct Rewriter<'a> {
    files: NewFiles<'a>,
    job: JobId,
    catalog: &'a Catalog,
    through: u64,
    volumes: Vec<Arc<Volume>>,
    /// The chunks of the open records, where they have changed.
    open: BTreeMap<String, Vec<Stored>>,
    masks: FoundMasks,
}

/// Waits until the latest version has had its grace. Only time in which the cluster answers counts, and a new leader goes on with the same wait.
async fn wait_for_followers(node: &Node, catalog: &Catalog) -> Result<(), Error> {
    let (version, grace) = (catalog.latest().version, node.config.purge_grace);
    let mut waited = Duration::from_millis(catalog.inputs.followers().waited_ms);
    if !catalog.inputs.followers().await_latest || catalog.settings.changes_kept_ms() == 0 || waited >= grace
    {
        return Ok(());
    }
    tracing::info!(left = ?grace.saturating_sub(waited), "the purge waits for followers to read the latest version");
    let mut counted_until = Instant::now();
    while waited < grace {
        tokio::time::sleep(GRACE_STEP.min(grace.saturating_sub(waited))).await;
        node.catalog().await?;
        // If it has taken longer, this process may have been paused.
        waited += std::mem::replace(&mut counted_until, Instant::now()).elapsed().min(2 * GRACE_STEP);
        node.propose(InputCommand::NoteGrace { version, waited_ms: waited.as_millis() as u64 }.into())
            .await?;
    }
    Ok(())
}

/// If a try `has_failed`, two nodes may be cut apart.
async fn rewrite(
    uploads: &Uploads,
    catalog: &Arc<Catalog>,
    purge: &Purge,
    has_failed: bool,
) -> Result<(), Error> {
    wait_for_followers(&uploads.node, catalog).await?;
    if purge.found.is_some_and(|found| found < catalog.latest().version) {
        let mut catalogs = uploads.node.consensus.watch();
        _ = tokio::time::timeout(RECORDING_TIME_MAX, catalogs.wait_for(|it| it.next_step().is_none())).await;
    }
    let masks = Box::pin(crate::masks::find(uploads, catalog, purge)).await?;
    Box::pin(crate::drafts::purge::rewrite(uploads, catalog, purge.run, &masks.in_drafts)).await?;
    let (job, &Purge { run, through, .. }) = (uploads.node.consensus.open(Purpose::Write).await?, purge);
    let (files, volumes) =
        (NewFiles::new(uploads, catalog, job.id()), catalog.inputs.ledger().volumes.to_vec());
    let mut rewriter =
        Rewriter { files, job: job.id(), catalog, through, volumes, open: BTreeMap::new(), masks };
    let nodes = match has_failed {
        true => uploads.node.sound_nodes(catalog).await,
        false => Vec::from_iter(catalog.usable_nodes()),
    };
    Box::pin(rewriter.take_out_dead_rows(nodes)).await?;
    let graphs = Arc::new(rewriter.erase_sources().await?);

    let old = catalog.inputs.batches().iter().filter(|(id, batch)| {
        batch.sequence <= through && needs_keyed_hash(batch, rewriter.open.contains_key(*id))
    });
    for some in Vec::from_iter(old).chunks(HASHES_PER_COMMAND_MAX) {
        let mut hashes = Vec::new();
        for &(id, batch) in some {
            hashes.extend(rewriter.keyed_hash_of(batch).await.map(|hash| (id.clone(), hash)));
        }
        uploads.node.propose(InputCommand::NoteKeyedHashes { run, hashes }.into()).await?;
    }

    let Rewriter { files, volumes, open, .. } = rewriter;
    let remaining = |chunk: &Stored| match files.get(chunk.file) {
        None => Remaining::Kept(*chunk),
        Some(_) if chunk.part.is_some() => Remaining::Packed(*chunk),
        Some(file) => Remaining::New(NewChunk { file, triples: chunk.triples }),
    };
    let mut batches = BTreeMap::from_iter(
        open.iter().map(|(id, chunks)| (id.clone(), Vec::from_iter(chunks.iter().map(remaining)))),
    );
    let packs = open.values().flatten().filter(|chunk| chunk.part.is_some()).map(|chunk| chunk.file);
    let shared = BTreeSet::from_iter(volumes.iter().flat_map(|volume| volume.files()).chain(packs));
    let mut files = Vec::from_iter(shared.into_iter().filter_map(|id| files.get(id)));
    let new = batches.values_mut().flatten().filter_map(|chunk| match chunk {
        Remaining::Kept(_) | Remaining::Packed(_) => None,
        Remaining::New(new) => Some(&mut new.file),
    });
    _ = uploads.node.consensus.watch().wait_for(|it| it.closure_to_clean().is_none()).await;
    uploads.read_back(new.chain(&mut files).collect()).await?;
    failpoint("purge-before-rewrite");
    let volumes = RewrittenVolumes {
        revision: catalog.inputs.ledger().revision,
        volumes: volumes.into(),
        files,
        graphs,
    };
    uploads
        .node
        .propose(InputCommand::RewriteBatches { job: job.id(), run, through, batches, volumes }.into())
        .await
        .map(drop)
}

/// A patch's rows are not counted once a purge may have taken those that clear a graph.
fn needs_keyed_hash(batch: &Batch, has_changed: bool) -> bool {
    let is_cut = has_changed || batch.withdrawn.is_some() || batch.source.kind == BatchKind::Patch;
    batch.source.traces.keyed_hash.is_none() && is_cut && has_all_rows(batch)
}

impl Rewriter<'_> {
    /// The batches of a page that are before the purge, and all that its volume holds.
    async fn page(&self, number: usize) -> Result<(Page, Arc<Records>), Error> {
        let (range, sealed) = match self.volumes.get(number) {
            Some(volume) => (volume.sequences(), self.files.read_volume(volume).await?),
            None => (self.catalog.inputs.ledger().end().sequence + 1..=self.through, Arc::default()),
        };
        let mut page = self.catalog.page(range, &sealed);
        for (id, batch) in &mut page {
            if let Some(chunks) = self.open.get(id) {
                Arc::make_mut(batch).chunks.clone_from(chunks);
            }
        }
        Ok((page, sealed))
    }

    fn chunks_at_once(&self) -> usize {
        self.files.uploads.node.config.workers.min(CHUNKS_AT_ONCE_MAX)
    }

    /// A sealed record as the catalog leaves an open one. The ledger adds the purge's version.
    async fn rewritten(&self, old: &Batch, chunks: Vec<Stored>) -> Arc<Batch> {
        let triples_left = chunks.iter().map(|chunk| chunk.triples).sum();
        let purged = Purged { triples_sent: old.triples(), triples_left, version: old.purged_in() };
        let mut new = Batch { chunks, purged: Some(purged), ..old.clone() };
        self.masks
            .sealed
            .get(&old.sequence)
            .into_iter()
            .for_each(|it| new.source.traces.masks.clone_from(it));
        new.erase_source(|_| true);
        if needs_keyed_hash(old, triples_left < old.triples()) {
            new.source.traces.keyed_hash = self.keyed_hash_of(old).await;
        }
        Arc::new(new)
    }

    async fn write_volume(&mut self, number: usize, batches: Page, old: &Records) -> Result<(), Error> {
        if let Some(volume) = self.volumes.get_mut(number).filter(|volume| !volume.labels.is_empty()) {
            let records =
                Records { batches, versions: old.versions.clone(), rule_sets: old.rule_sets.clone() };
            *volume = self.files.write_volume(volume, records).await?;
        }
        Ok(())
    }

    /// Takes the graphs and imports that are no longer on record out of the sealed records. The catalog does so for the open ones,
    /// and this returns what it has to know for that.
    async fn erase_sources(&mut self) -> Result<BTreeSet<String>, Error> {
        let naming =
            Vec::from_iter((0..self.volumes.len()).filter(|number| self.volumes[*number].names_graphs));
        let through = self.through;
        // Only imports and their graphs can go, so there are few to keep track of.
        let in_doubt = |(id, batch): &(String, Arc<Batch>)| {
            let spent = batch.source.graph.iter().filter(|_| batch.graph_after_purge(id, through).is_none());
            Vec::from_iter(spent.chain(&batch.source.imports).cloned())
        };
        let open =
            Page::from_iter(self.catalog.inputs.batches().iter().map(
                |(id, batch)| match self.open.get(id) {
                    Some(chunks) => {
                        (id.clone(), Arc::new(Batch { chunks: chunks.clone(), ..Batch::clone(batch) }))
                    }
                    None => (id.clone(), batch.clone()),
                },
            ));
        let mut kept = BTreeSet::from_iter(open.iter().flat_map(in_doubt));
        let mut unnamed = kept.clone();
        for number in &naming {
            unnamed.extend(
                self.files.read_volume(&self.volumes[*number]).await?.batches.iter().flat_map(in_doubt),
            );
        }
        let note_named = |unnamed: &mut BTreeSet<String>, page: &Page| {
            let named = page.iter().filter_map(|(id, batch)| batch.graph_after_purge(id, through));
            named.for_each(|graph| _ = unnamed.remove(graph));
        };
        note_named(&mut unnamed, &open);
        kept.retain(|iri| unnamed.contains(iri));
        for number in &naming {
            if !unnamed.is_empty() {
                note_named(&mut unnamed, &self.files.read_volume(&self.volumes[*number]).await?.batches);
            }
        }
        for number in naming.into_iter().filter(|_| !unnamed.is_empty()) {
            let sealed = self.files.read_volume(&self.volumes[number]).await?;
            let mut batches = sealed.batches.clone();
            batches
                .iter_mut()
                .for_each(|(_, it)| Arc::make_mut(it).erase_source(|iri| !unnamed.contains(iri)));
            if batches != sealed.batches {
                self.write_volume(number, batches, &sealed).await?;
            }
        }
        Ok(&kept - &unnamed)
    }

    /// What an upload of this batch would have recorded. `None` if its chunks do not have the rows as they were sent, as with a
    /// replacement's blank nodes, or cannot be read: a batch may have been withdrawn for just that reason.
    async fn keyed_hash_of(&self, batch: &Batch) -> Option<KeyedHash> {
        let (kind, config) = (batch.source.kind, &self.files.uploads.node.config);
        let rows = Arc::new(SentRows::new(kind, None, &config.data));
        // A replacement is saved after a chunk that clears its graph.
        let sent = batch.chunks.iter().filter(|chunk| kind != BatchKind::Replace || chunk.triples > 0);
        let hashes = Vec::from_iter(sent.map(|&chunk| {
            let rows = rows.clone();
            let hash = move |chunk| rows.note(&chunk).map(|keyed| ContentHash::of(&chunk, kind, keyed));
            async move { decoded(self.files.read_chunk(chunk).await?, hash).await.flatten() }
        }));
        let hashes = stream::iter(hashes).buffered(self.chunks_at_once());
        let hashes: Vec<_> = hashes.try_collect().await.ok()?;
        let whole = hashes.into_iter().fold(ContentHash::new(&batch.source), ContentHash::followed_by);
        (whole.to_bytes() == batch.content_hash).then(|| rows.keyed_hash(whole))
    }
}

/// Does `work` in the background on the chunk in `bytes`.
async fn decoded<T: Send + 'static>(
    bytes: Bytes,
    work: impl FnOnce(Chunk) -> T + Send + 'static,
) -> Result<T, Error> {
    let done = spawn_in_background(move || Chunk::decode(&bytes).map(work));
    done.await.map_err(Error::internal)?.map_err(Error::internal)
}
