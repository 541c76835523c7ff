//! A file that is only appended to, and whose pieces are checked as they are read.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tessera_disk as disk;
use xxhash_rust::xxh3::xxh3_64;

static ALL_BYTES: AtomicU64 = AtomicU64::new(0);

/// How much the [`Scratch`] files of this process take together.
pub fn scratch_bytes() -> u64 {
    ALL_BYTES.load(Relaxed)
}

/// A new file in `folder`, for a user who checks what is read back by other means.
pub fn nameless_file(folder: &Path) -> io::Result<File> {
    disk::watched(|| tempfile::tempfile_in(folder))
}

/// It touches the disk only once something is appended.
pub struct Scratch {
    folder: PathBuf,
    pub(crate) file: Option<File>,
    bytes: u64,
}

/// One piece of a [`Scratch`] file.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // The room is back only once the file is closed.
        drop(self.file.take());
        ALL_BYTES.fetch_sub(self.bytes, Relaxed);
    }
}

impl Scratch {
    /// An empty one, which is to lie in `folder`.
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), file: None, bytes: 0 }
    }

    /// How large it is.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds a piece. After an error, the earlier ones can still be read.
    pub fn append<T: bytemuck::Pod>(&mut self, piece: &[T]) -> io::Result<Extent> {
        let (piece, offset) = (bytemuck::cast_slice(piece), self.bytes);
        if !piece.is_empty() {
            let file = self.file.take().map_or_else(|| nameless_file(&self.folder), Ok)?;
            disk::write(self.file.insert(file), offset, piece)?;
        }
        self.bytes += piece.len() as u64;
        ALL_BYTES.fetch_add(piece.len() as u64, Relaxed);
        Ok(Extent { offset, bytes: piece.len(), checksum: xxh3_64(piece) })
    }

    /// Adds to `records` a piece that was appended as such records. After an error they are as they were.
    pub fn read_onto<T: bytemuck::Pod>(&self, extent: Extent, records: &mut Vec<T>) -> io::Result<()> {
        if extent.bytes == 0 {
            return Ok(());
        }
        let (file, start) = (self.file.as_ref().expect("the extent is of this file"), records.len());
        records.resize(start + extent.bytes / size_of::<T>(), T::zeroed());
        let piece = bytemuck::cast_slice_mut(&mut records[start..]);
        let check = |piece: &[u8]| match xxh3_64(piece) == extent.checksum {
            true => Ok(()),
            false => Err(io::Error::other("a scratch file fails its checksum")),
        };
        let read = disk::read_into(file, extent.offset, piece).and_then(|()| check(piece));
        read.inspect_err(|_| records.truncate(start))
    }
}
