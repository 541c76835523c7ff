//! Adds up values by their keys, however many there are. The keys must be hashes that no client can foresee.
//!
//! They are split into parts, which go to a file without a name block by block, and are added up one part at a time.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

pub(crate) const PARTS: usize = 256;
const BLOCK_BYTES: usize = 2048;

pub(crate) struct Sums {
    folder: PathBuf,
    file: Option<File>,
    file_bytes: u64,
    parts: Vec<Part>,
}

#[derive(Clone, Default)]
struct Part {
    /// The offset and the checksum of each.
    blocks: Vec<(u64, u64)>,
    rest: Vec<u8>,
}

impl Sums {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), file: None, file_bytes: 0, parts: vec![Part::default(); PARTS] }
    }

    /// Blocks. After an error the sums are of no use.
    pub fn add(&mut self, entries: Vec<[u64; 2]>) -> io::Result<()> {
        for entry in entries {
            let part = &mut self.parts[(entry[0] >> 56) as usize];
            part.rest.extend(entry.map(u64::to_le_bytes).as_flattened());
            if part.rest.len() == BLOCK_BYTES {
                let file = self.file.take().map_or_else(|| tempfile::tempfile_in(&self.folder), Ok)?;
                self.file.insert(file).write_all_at(&part.rest, self.file_bytes)?;
                part.blocks.push((self.file_bytes, xxh3_64(&part.rest)));
                self.file_bytes += BLOCK_BYTES as u64;
                part.rest.clear();
            }
        }
        Ok(())
    }

    /// The wrapping sum for each key of one of the [`PARTS`]. Blocks.
    pub fn part(&self, number: usize) -> io::Result<HashMap<u64, u64>> {
        let (part, mut sums, mut block) = (&self.parts[number], HashMap::<u64, u64>::new(), [0; BLOCK_BYTES]);
        let mut add = |bytes: &[u8]| {
            for [key, value] in bytes.as_chunks().0.as_chunks().0.iter().map(|it| it.map(u64::from_le_bytes))
            {
                sums.entry(key).and_modify(|sum| *sum = sum.wrapping_add(value)).or_insert(value);
            }
        };
        for &(offset, checksum) in &part.blocks {
            self.file.as_ref().expect("blocks are in the file").read_exact_at(&mut block, offset)?;
            if xxh3_64(&block) != checksum {
                return Err(io::Error::other("a scratch file does not read back"));
            }
            add(&block);
        }
        add(&part.rest);
        Ok(sums)
    }
}
