//! Reads chunks, whether each is a file or shares a pack with others. A part of a pack is read and checked by itself.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Chunk, FileId, Label, NodeId, Part};
use tessera_disk as disk;
use tessera_peer::Call;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::stored::seed_of;
use super::{FileError, FileStore, Files};
use crate::Node;

const CALL_TIME_MAX: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct ReadPart(FileId, Part);

impl Call for ReadPart {
    const NAME: &'static str = "files.read_part";
    type Reply = Result<Bytes, FileError>;
}

/// Describes a `range` of a pack's `content`. Its checksum is that which a file with those bytes and the name `like` has.
pub fn part_of(content: &[u8], range: Range<usize>, like: FileId) -> Part {
    let (offset, bytes, seed) = (range.start as u32, range.len() as u32, seed_of(like));
    Part { offset, bytes, seed, checksum: xxh3_64_with_seed(&content[range], seed) }
}

/// The bytes of `chunk`, out of the checked `content` of its file.
pub fn chunk_in(content: &Bytes, chunk: &Chunk) -> Bytes {
    chunk.part.map_or_else(
        || content.clone(),
        |it| content.slice(it.offset as usize..(it.offset + it.bytes) as usize),
    )
}

fn checked(id: FileId, part: Part, bytes: Bytes) -> Result<Bytes, FileError> {
    if part.has(&bytes) { Ok(bytes) } else { Err(FileError::Corrupt(id)) }
}

impl FileStore {
    /// If the part is bad, the whole file is checked, and discarded if it is.
    fn read_checked_part(&self, label: Label, part: Part) -> Result<Bytes, FileError> {
        let (file, id) = (self.open_file(label)?, label.id);
        if u64::from(part.offset) + u64::from(part.bytes) > label.bytes {
            return Err(FileError::Corrupt(id));
        }
        let bytes = disk::read(&file, part.offset.into(), part.bytes as usize);
        let bytes = bytes.map_err(|error| self.unreadable(id, error))?;
        checked(id, part, bytes.into()).inspect_err(|_| _ = self.verify(label))
    }
}

impl Files {
    pub(super) fn serve_parts(&self) {
        let files = self.clone();
        self.network.handle(move |ReadPart(id, part)| {
            files.on_disk(move |store| store.read_checked_part(store.claimed_label(id)?, part))
        });
    }
}

impl Node {
    /// The checked bytes of a chunk that is on record, from this node's disk or else from a holder's.
    pub async fn read_chunk(&self, chunk: Chunk) -> Result<Bytes, FileError> {
        let (catalog, label) = self.label_on_record(chunk.file).boxed().await?;
        self.read_chunk_from(&catalog, label, chunk, self.sources(&catalog, chunk.file)).boxed().await
    }

    /// The same for any chunk, given the `label` and the `holders` of its file.
    pub async fn read_chunk_from(
        &self,
        catalog: &Catalog,
        label: Label,
        chunk: Chunk,
        holders: Vec<NodeId>,
    ) -> Result<Bytes, FileError> {
        match chunk.part {
            Some(part) => self.read_part(catalog, label, part, holders).await,
            None => self.read_from(catalog, label, holders).await,
        }
    }

    pub(crate) async fn read_part(
        &self,
        catalog: &Catalog,
        label: Label,
        part: Part,
        holders: Vec<NodeId>,
    ) -> Result<Bytes, FileError> {
        let mut outcome = self.files.on_disk(move |store| store.read_checked_part(label, part)).await;
        for holder in holders {
            let (source, request) =
                (self.consensus.latest_addressee(catalog, holder), ReadPart(label.id, part));
            if outcome.is_err() && !self.network.is_own_name(source.name) {
                let read = async {
                    checked(label.id, part, self.network.call(&source, &request, CALL_TIME_MAX).await??)
                };
                outcome = self.while_up(holder, read).await.flatten();
            }
        }
        outcome
    }

    /// A file from this disk, or from any member that answers. After a restart of the whole cluster none is up yet.
    pub(crate) async fn read_from_anyone(&self, catalog: &Catalog, label: Label) -> Option<Bytes> {
        let mut content = self.files.on_disk(move |store| store.read(label)).await.ok();
        let mut holders =
            catalog.files.recorded().get(&label.id).map(|file| file.holders.clone()).unwrap_or_default();
        holders.sort_by_key(|holder| !catalog.is_up(*holder));
        for holder in holders {
            if content.is_none() {
                content = self.files.get(&tessera_consensus::addressee(catalog, holder), label).await.ok();
            }
        }
        content
    }
}
