//! A file as it lies on disk: its content, then a trailer with its cluster, a check of that and of the length, and the content's checksum.
//!
//! The trailer lets a file be checked with no catalog at hand, and its checksum covers the file's name too. Whether it
//! is the file that the catalog means shows in its [`Label`], which one short read gives. For a segment that read is
//! enough: its tail holds the checksum of its table of contents, and that table the checksum of every block.

use std::fs::File;
use std::hash::Hasher;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Checksums, FileId, Label};
use tessera_consensus::history::volume;
use tessera_disk as disk;
use tessera_rdf::Chunk;
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The most of a file that is in memory, or in one call, at a time.
pub(super) const PART_BYTES_MAX: u64 = 8 << 20;

/// So much stays in the core's cache until it is hashed.
const CHECKED_AT_ONCE_BYTES: usize = 256 << 10;
pub(super) const TRAILER_BYTES: u64 = 16;
/// How much of the content [`Checksums::tail`] covers. A segment's footer must fit.
const TAIL_BYTES: usize = 256;

/// A stretch of a file on its way to a disk. The parts of one transfer are written in order.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Part {
    pub label: Label,
    /// Keeps two transfers of the same file apart.
    pub transfer: u64,
    pub offset: u64,
    pub bytes: Bytes,
}

/// Passes a file's content on to `out`, and works out its label on the way.
pub(super) struct Labelling<W> {
    out: W,
    id: FileId,
    bytes: u64,
    /// This library chooses its vector instructions at run time.
    whole: XxHash3_64,
    tail: Vec<u8>,
}

impl<W: Write> Labelling<W> {
    pub fn new(id: FileId, out: W) -> Self {
        let whole = XxHash3_64::with_seed(seed_of(id));
        Self { out, id, bytes: 0, whole, tail: Vec::new() }
    }

    /// The label of what has been written so far.
    pub fn label(&self) -> Label {
        let checksums = Checksums { whole: self.whole.finish(), tail: xxh3_64(&self.tail) };
        Label { id: self.id, bytes: self.bytes, checksums }
    }

    fn add(&mut self, bytes: &[u8]) {
        self.bytes += bytes.len() as u64;
        self.whole.write(bytes);
        self.tail.extend_from_slice(&bytes[bytes.len().saturating_sub(TAIL_BYTES)..]);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
    }
}

impl<W: Write> Write for Labelling<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write(bytes).inspect(|&written| self.add(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// Takes all the bytes of a file, and writes those after the first few, which are `present`.
pub(super) struct Completing {
    pub file: File,
    pub present: u64,
    pub offset: u64,
}

impl Write for Completing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let known = self.present.saturating_sub(self.offset).min(bytes.len() as u64);
        disk::write(&self.file, self.offset + known, &bytes[known as usize..])?;
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Makes a file's checksum cover its name.
pub(super) fn seed_of(id: FileId) -> u64 {
    xxh3_64(id.to_string().as_bytes())
}

/// The label of a file with this name and content.
pub fn label_of(id: FileId, content: &[u8]) -> Label {
    let mut labelling = Labelling::new(id, io::sink());
    labelling.add(content);
    labelling.label()
}

/// Whether `file` begins with the content that `label` describes. Reads all of that.
pub(super) fn has_content(file: &File, label: Label) -> io::Result<bool> {
    let mut labelling = Labelling::new(label.id, io::sink());
    let mut buffer = vec![0; CHECKED_AT_ONCE_BYTES.min(label.bytes as usize)];
    for offset in (0..label.bytes).step_by(CHECKED_AT_ONCE_BYTES) {
        let piece = &mut buffer[..CHECKED_AT_ONCE_BYTES.min((label.bytes - offset) as usize)];
        disk::read_into(file, offset, piece)?;
        labelling.add(piece);
    }
    Ok(labelling.label() == label)
}

/// The same as the disk has it, whatever is in the page cache.
pub(super) fn has_content_on_disk(file: File, label: Label) -> io::Result<bool> {
    let mut labelling = Labelling::new(label.id, io::sink());
    disk::read_around_cache(file, label.bytes, |piece| labelling.add(piece))?;
    Ok(labelling.label() == label)
}

/// The label that a file claims, going by its tail and trailer. `None` if it is not as long as the trailer says.
pub(super) fn read_label(id: FileId, file: &File) -> io::Result<Option<Label>> {
    Ok(read_trailer(id, file)?.map(|(label, _)| label))
}

/// The same, with the cluster for which the file was written.
pub(super) fn read_trailer(id: FileId, file: &File) -> io::Result<Option<(Label, u32)>> {
    let Some(bytes) = disk::watched(|| file.metadata())?.len().checked_sub(TRAILER_BYTES) else {
        return Ok(None);
    };
    let tail_bytes = bytes.min(TAIL_BYTES as u64);
    let end = disk::read(file, bytes - tail_bytes, (tail_bytes + TRAILER_BYTES) as usize)?;
    let (tail, trailer) = end.split_at(tail_bytes as usize);
    let word = |at: usize| u64::from_le_bytes(trailer[at..at + 8].try_into().expect("eight bytes"));
    let checksums = Checksums { whole: word(8), tail: xxh3_64(tail) };
    let cluster = word(0) as u32;
    Ok((word(0) == first_word(cluster, bytes)).then_some((Label { id, bytes, checksums }, cluster)))
}

/// The cluster in the lower half, and a hash of that and of the content's length in the upper.
fn first_word(cluster: u32, bytes: u64) -> u64 {
    xxh3_64_with_seed(&bytes.to_le_bytes(), cluster.into()) << 32 | u64::from(cluster)
}

/// Whether a file begins as a chunk, a pack or a volume does. One that cannot be read just now may.
pub fn may_be_chunk(path: &Path) -> bool {
    let start = disk::open(path).and_then(|file| disk::read(&file, 0, Chunk::MAGIC.len()));
    start.map_or_else(|error| error.kind() != io::ErrorKind::NotFound, |start| begins_like_chunk(&start))
}

pub(super) fn begins_like_chunk(content: &[u8]) -> bool {
    content.starts_with(&Chunk::MAGIC[..]) || content.starts_with(&volume::MAGIC[..])
}

pub(super) fn write_trailer(file: &File, label: Label, cluster: u32) -> io::Result<()> {
    let words = [first_word(cluster, label.bytes), label.checksums.whole];
    file.write_all_at(words.map(u64::to_le_bytes).as_flattened(), label.bytes)
}

impl Part {
    pub fn whole(label: Label, content: Bytes) -> Self {
        Self { label, transfer: fastrand::u64(..), offset: 0, bytes: content }
    }

    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    pub fn is_last(&self) -> bool {
        self.end() >= self.label.bytes
    }
}
