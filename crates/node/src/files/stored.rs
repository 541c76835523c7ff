//! A file as it lies on disk: its content, then the content's length and checksum.
//!
//! The checksum covers the file's name too, so one file cannot pass for another.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_catalog::FileId;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

/// The most of a file that is in memory, or in one call, at a time.
pub(super) const PART_BYTES_MAX: u64 = 8 << 20;

const TRAILER_BYTES: u64 = 16;

/// What a file claims about its content.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Label {
    pub id: FileId,
    pub bytes: u64,
    checksum: u64,
}

/// A stretch of a file on its way to a disk. The parts of one transfer are written in order.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Part {
    pub label: Label,
    /// Keeps two transfers of the same file apart.
    pub transfer: u64,
    pub offset: u64,
    pub bytes: Bytes,
}

impl Label {
    pub fn of_content(id: FileId, content: &[u8]) -> Self {
        Self { id, bytes: content.len() as u64, checksum: xxh3_64_with_seed(content, seed(id)) }
    }

    /// Works out the label of the first `bytes` of `file`.
    pub fn of_file(id: FileId, file: &File, bytes: u64) -> io::Result<Self> {
        let mut hasher = Xxh3::with_seed(seed(id));
        let mut buffer = vec![0; bytes.clamp(1, 1 << 20) as usize];
        for offset in (0..bytes).step_by(buffer.len()) {
            let length = buffer.len().min((bytes - offset) as usize);
            file.read_exact_at(&mut buffer[..length], offset)?;
            hasher.update(&buffer[..length]);
        }
        Ok(Self { id, bytes, checksum: hasher.digest() })
    }

    /// The label in the file's trailer, or `None` if the file is not as long as that says.
    pub fn read(id: FileId, file: &File) -> io::Result<Option<Self>> {
        let Some(bytes) = file.metadata()?.len().checked_sub(TRAILER_BYTES) else { return Ok(None) };
        let mut trailer = [[0; 8]; 2];
        file.read_exact_at(trailer.as_flattened_mut(), bytes)?;
        let [claimed_bytes, checksum] = trailer.map(u64::from_le_bytes);
        Ok((claimed_bytes == bytes).then_some(Self { id, bytes, checksum }))
    }

    pub fn write(&self, file: &File) -> io::Result<()> {
        file.write_all_at([self.bytes, self.checksum].map(u64::to_le_bytes).as_flattened(), self.bytes)
    }
}

impl Part {
    pub fn whole(id: FileId, content: Bytes) -> Self {
        Self {
            label: Label::of_content(id, &content),
            transfer: fastrand::u64(..),
            offset: 0,
            bytes: content,
        }
    }

    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    pub fn is_last(&self) -> bool {
        self.end() >= self.label.bytes
    }
}

fn seed(id: FileId) -> u64 {
    xxh3_64(id.to_string().as_bytes())
}
