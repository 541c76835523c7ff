//! Writes the files of one job that are not a client's chunks: packs, volumes, and what a purge leaves of chunks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_catalog::{Catalog, Chunk, FileId, JobId, NewFile, Part, Records, Volume};
use tessera_consensus::history::volume;
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_node::files::{label_of, part_of};
use tokio::task::spawn_blocking;

use crate::Uploads;

/// A pack is written once it has this much.
pub(crate) const PACK_BYTES: usize = 4 << 20;
/// With fewer machines than this, each volume is written twice, as the history file is. Nothing can make up for a lost one.
const MACHINES_FOR_ONE_FILE: usize = 3;

/// Small chunks that are to share a file.
pub(crate) struct Pack {
    pub id: FileId,
    pub content: Vec<u8>,
}

impl Pack {
    /// Adds the `bytes` of a chunk, which keeps its checksum, and says where it now is.
    pub fn add(&mut self, chunk: Chunk, bytes: &[u8]) -> Chunk {
        let start = self.content.len();
        self.content.extend_from_slice(bytes);
        let part = match chunk.part {
            Some(part) => Part { offset: start as u32, ..part },
            None => part_of(&self.content, start..self.content.len(), chunk.file),
        };
        Chunk { file: self.id, part: Some(part), ..chunk }
    }
}

/// The files that a job has written so far.
pub(crate) struct NewFiles<'a> {
    pub uploads: &'a Uploads,
    /// Knows the other files.
    pub catalog: &'a Catalog,
    job: JobId,
    named: AtomicU64,
    written: Mutex<BTreeMap<FileId, NewFile>>,
    pack: Mutex<Option<Pack>>,
}

impl<'a> NewFiles<'a> {
    pub fn new(uploads: &'a Uploads, catalog: &'a Catalog, job: JobId) -> Self {
        let (named, written, pack) = Default::default();
        Self { uploads, catalog, job, named, written, pack }
    }

    /// A name for a chunk or a pack.
    pub fn name(&self) -> FileId {
        FileId { job: self.job, number: self.named.fetch_add(1, Relaxed) }
    }

    /// Gives a file its copies.
    pub async fn write(&self, id: FileId, content: Bytes) -> Result<NewFile, Error> {
        let mut file = NewFile { label: label_of(id, &content), holders: Vec::new() };
        self.uploads.complete_copies(&mut file, content).await?;
        self.written.lock().insert(id, file.clone());
        Ok(file)
    }

    /// Takes note of one that another node has written under such a name.
    pub fn add(&self, file: NewFile) -> FileId {
        let id = file.label.id;
        self.written.lock().insert(id, file);
        id
    }

    /// [Adds](Pack::add) a chunk to a pack. It cannot be read until [`Self::end_pack`].
    pub async fn pack(&self, chunk: Chunk, bytes: &[u8]) -> Result<Chunk, Error> {
        let (packed, is_full) = {
            let mut pack = self.pack.lock();
            let pack = pack.get_or_insert_with(|| Pack { id: self.name(), content: Vec::new() });
            (pack.add(chunk, bytes), pack.content.len() >= PACK_BYTES)
        };
        if is_full {
            self.end_pack().await?;
        }
        Ok(packed)
    }

    /// Writes the pack that has been begun, and says whether there was one.
    pub async fn end_pack(&self) -> Result<bool, Error> {
        let Some(Pack { id, content }) = self.pack.lock().take() else { return Ok(false) };
        self.write(id, content.into()).await?;
        failpoint("seal-after-pack");
        Ok(true)
    }

    /// Writes a volume with the ranges of `old`, and these `records`.
    pub async fn write_volume(&self, old: &Volume, records: Records) -> Result<Arc<Volume>, Error> {
        self.end_pack().await?;
        let encode = spawn_blocking(move || (volume::encode(&records), records));
        let ((content, hashes), records) = encode.await.map_err(Error::internal)?;
        let (content, mut labels) = (Bytes::from(content), Vec::new());
        let is_small =
            self.catalog.machines(self.catalog.members.nodes().keys().copied()) < MACHINES_FOR_ONE_FILE;
        for _ in 0..=usize::from(is_small) {
            labels.push(
                self.write(FileId::of_volume(self.job, self.name().number), content.clone()).await?.label,
            );
        }
        let (hashes, written) = (part_of(&content, hashes, labels[0].id), self.written.lock());
        let label = |id| {
            written.get(&id).map_or_else(|| self.catalog.files.recorded()[&id].label(id), |file| file.label)
        };
        Ok(Arc::new(Volume { hashes, ..old.holding(&records, labels, label) }))
    }

    /// One of the files that have been written.
    pub fn get(&self, id: FileId) -> Option<NewFile> {
        self.written.lock().get(&id).cloned()
    }

    /// All of them.
    pub fn all(&self) -> Vec<NewFile> {
        self.written.lock().values().cloned().collect()
    }

    /// The records of a volume that is on record, or has been written here.
    pub async fn read_volume(&self, volume: &Volume) -> Result<Arc<Records>, Error> {
        let Some(file) = volume.labels.first().and_then(|label| self.get(label.id)) else {
            return self.uploads.node.read_volume(self.catalog, volume).await;
        };
        let bytes = self.uploads.read_new(&file).await?;
        let decoded = spawn_blocking(move || volume::decode(&bytes)).await.map_err(Error::internal)?;
        Ok(Arc::new(decoded.map_err(Error::internal)?))
    }

    /// The same for a chunk.
    pub async fn read_chunk(&self, chunk: Chunk) -> Result<Bytes, Error> {
        let node = &self.uploads.node;
        let Some(file) = self.get(chunk.file) else { return Ok(node.read_chunk(chunk).await?) };
        let holders = file.holders.iter().map(|holder| holder.node).collect();
        Ok(node.read_chunk_from(&node.consensus.local(), file.label, chunk, holders).await?)
    }
}
