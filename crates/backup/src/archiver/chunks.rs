//! Each chunk goes to the archive from a node that holds it. Small ones share a file there, since a bucket is slow to take one.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{ArchiveNote, Catalog, Chunk, NodeId, SettingCommand};
use tessera_failpoints::failpoint;
use tessera_ingest::backup::checksum_of;
use tessera_peer::Call;

use super::leader::LOOK_EVERY;
use super::{Archiver, WRITES_MAX, without_keys};
use crate::StoredChunk;
use crate::calls::LATE_WRITES;

const SMALL_CHUNK_BYTES: u64 = 256 << 10;
const PACK_BYTES: u64 = 2 << 20;
const READS_AT_ONCE: usize = 8;
/// A node gets this long for a file, and the time that the file takes at the lowest speed. Then the leader writes it.
const WRITE_TIME_MIN: Duration = Duration::from_secs(20);
const BYTES_PER_SECOND_MIN: u64 = 100 << 10;

/// Where chunks are in the archive, by the checksums in their batches' records.
pub(super) type Archived = HashMap<String, StoredChunk>;

/// Has a node write these chunks as one file.
#[derive(Serialize, Deserialize)]
struct Write {
    place: String,
    /// The version of the last purge that the leader knew of.
    purge: u64,
    chunks: Vec<Chunk>,
}

impl Call for Write {
    const NAME: &'static str = "archive.write";
    type Reply = Result<Vec<StoredChunk>, String>;
}

impl Archiver {
    pub(super) fn serve_writes(self: &Arc<Self>) {
        let archiver = self.clone();
        self.node.network.handle(move |request: Write| {
            let archiver = archiver.clone();
            async move { archiver.write_to_the_end(request).await.map_err(|error| without_keys(&error)) }
        });
    }

    /// Has `chunks` written. What has been goes into `archived`, even if others fail.
    pub(super) async fn copy(
        self: &Arc<Self>,
        (place, catalog): (&str, &Catalog),
        chunks: Vec<Chunk>,
        archived: &mut Archived,
    ) -> anyhow::Result<()> {
        let archived = &Mutex::new(archived);
        let write_all = |writer: Option<NodeId>, files: Vec<Vec<Chunk>>| {
            let writes = stream::iter(files).map(move |chunks| async move {
                let checksums = Vec::from_iter(chunks.iter().map(|chunk| checksum_of(catalog, chunk)));
                let request =
                    Write { place: place.to_owned(), purge: catalog.inputs.last_purge().version, chunks };
                let stored = match writer {
                    Some(writer) => self.write_on(catalog, writer, request).await?,
                    None => self.clone().write_to_the_end(request).await?,
                };
                archived.lock().extend(checksums.into_iter().zip(stored));
                self.files_written.fetch_add(1, Relaxed);
                anyhow::Ok(())
            });
            writes.buffer_unordered(WRITES_MAX).try_collect::<()>()
        };
        let mut files = into_files(catalog, chunks);
        let shares = self.deal_out(catalog, &files).into_iter();
        for error in join_all(shares.map(|(node, files)| write_all(Some(node), files)))
            .await
            .into_iter()
            .filter_map(Result::err)
        {
            tracing::warn!(error = without_keys(&error), "the leader archives what another node has not");
        }
        files.retain(|chunks| {
            chunks.iter().any(|it| !archived.lock().contains_key(&checksum_of(catalog, it)))
        });
        write_all(None, files).await
    }

    /// Gives each file to that holder of its first chunk which has got the fewest so far.
    fn deal_out(&self, catalog: &Catalog, files: &[Vec<Chunk>]) -> BTreeMap<NodeId, Vec<Vec<Chunk>>> {
        let (mut shares, slow) = (BTreeMap::<_, Vec<_>>::new(), self.node.consensus.slow_nodes());
        for chunks in files {
            let holders =
                catalog.files.recorded()[&chunks[0].file].holders.iter().filter(|node| catalog.is_up(**node));
            let load = |node: &&NodeId| (slow.contains(node), shares.get(*node).map_or(0, Vec::len));
            if let Some(node) = holders.min_by_key(load) {
                shares.entry(*node).or_default().push(chunks.clone());
            }
        }
        shares
    }

    async fn write_on(
        &self,
        catalog: &Catalog,
        writer: NodeId,
        request: Write,
    ) -> anyhow::Result<Vec<StoredChunk>> {
        let bytes: u64 = request.chunks.iter().map(|chunk| catalog.chunk_bytes(chunk)).sum();
        let time_max = WRITE_TIME_MIN + Duration::from_secs(bytes / BYTES_PER_SECOND_MIN);
        let to = self.node.consensus.latest_addressee(catalog, writer);
        let reply = self.node.while_up(writer, self.node.network.call(&to, &request, time_max)).await??;
        reply.map_err(|error| anyhow!("{}: {error}", catalog.name(writer)))
    }

    /// The check after a write must be made even if nobody waits for it any more.
    async fn write_to_the_end(self: Arc<Self>, request: Write) -> anyhow::Result<Vec<StoredChunk>> {
        tokio::spawn(async move { self.write(request).await }).await?
    }

    async fn write(&self, Write { place, purge, chunks }: Write) -> anyhow::Result<Vec<StoredChunk>> {
        let _turn = self.turns_to_write(&place).acquire_owned().await?;
        let archive = self.open(&place).await?;
        let reads = stream::iter(chunks).map(|chunk| self.node.read_chunk(chunk)).buffered(READS_AT_ONCE);
        let contents: Vec<_> = reads.try_collect().await.context("cannot read a chunk from the cluster")?;
        let stored = archive.with(move |archive| {
            failpoint("archive-before-chunk");
            archive.add_pack(&contents)
        });
        let stored = stored.await;
        // The leader may have given this node up, and erased the archive before the file arrived.
        ensure!(!self.report_if_purged_since(purge).await, "a purge has changed the batches meanwhile");
        stored
    }

    /// A write that was given up may be from before any purge.
    pub(super) async fn keep_reporting_late_writes(self: Arc<Self>) {
        let mut late = LATE_WRITES.subscribe();
        while late.changed().await.is_ok() {
            self.report_if_purged_since(0).await;
        }
    }

    /// Has the archive erased again, if there has been a purge after that of this version. It waits until the catalog answers.
    async fn report_if_purged_since(&self, purge: u64) -> bool {
        loop {
            if let Ok(now) = self.node.consensus.read().await {
                let is_purged = now.inputs.last_purge().version != purge;
                let Some(archive) = now.settings.archive().as_ref().filter(|_| is_purged) else {
                    return is_purged;
                };
                let (place, note) = (archive.place.clone(), ArchiveNote::LateWrite);
                if self
                    .node
                    .propose(SettingCommand::NoteArchive { place, term: now.runs.term(), note }.into())
                    .await
                    .is_ok()
                {
                    return true;
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

fn into_files(catalog: &Catalog, chunks: Vec<Chunk>) -> Vec<Vec<Chunk>> {
    let (mut files, mut pack, mut pack_bytes) = (Vec::new(), Vec::new(), 0);
    for chunk in chunks {
        let bytes = catalog.chunk_bytes(&chunk);
        if bytes > SMALL_CHUNK_BYTES {
            files.push(vec![chunk]);
            continue;
        }
        pack.push(chunk);
        pack_bytes += bytes;
        if pack_bytes >= PACK_BYTES {
            files.push(std::mem::take(&mut pack));
            pack_bytes = 0;
        }
    }
    files.extend((!pack.is_empty()).then_some(pack));
    files
}
