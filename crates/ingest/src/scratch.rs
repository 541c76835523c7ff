//! A file that is written and read back by one process, and gives back only what it was given.

use std::io::{self, Cursor, Read, Seek, Write};

use xxhash_rust::xxh3::Xxh3Default;

const BLOCK_BYTES: u64 = 64 << 10;

/// No byte is read before its block has passed a checksum, which is kept in memory.
pub struct Scratch<F> {
    file: F,
    bytes: u64,
    /// Of the blocks that are full, and of the last.
    checksums: (Vec<u64>, Box<Xxh3Default>),
    blocks_read: usize,
    block: Cursor<Vec<u8>>,
}

impl<F: Seek> Scratch<F> {
    /// In a `file` that is empty.
    pub fn new(file: F) -> Self {
        Self { file, bytes: 0, checksums: Default::default(), blocks_read: 0, block: Cursor::default() }
    }

    /// The file.
    pub fn get_ref(&self) -> &F {
        &self.file
    }

    /// How much has been written.
    pub fn written_bytes(&self) -> u64 {
        self.bytes
    }

    /// Ends the writing.
    pub fn begin_reading(&mut self) -> io::Result<()> {
        self.file.rewind()
    }
}

impl<F: Write> Write for Scratch<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (room, (full, last)) = ((BLOCK_BYTES - self.bytes % BLOCK_BYTES) as usize, &mut self.checksums);
        let written = self.file.write(&bytes[..room.min(bytes.len())])?;
        last.update(&bytes[..written]);
        self.bytes += written as u64;
        if written == room {
            full.push(std::mem::take(last).digest());
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl<F: Read> Read for Scratch<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let is_used_up = self.block.position() == self.block.get_ref().len() as u64;
        if is_used_up && self.blocks_read as u64 * BLOCK_BYTES < self.bytes {
            let (mut block, mut found, (full, last)) = (Vec::new(), Xxh3Default::new(), &self.checksums);
            (&mut self.file).take(BLOCK_BYTES).read_to_end(&mut block)?;
            found.update(&block);
            if found.digest() != full.get(self.blocks_read).copied().unwrap_or(last.digest()) {
                return Err(io::Error::other("the node's disk has damaged it while it waited for its turn"));
            }
            (self.block, self.blocks_read) = (Cursor::new(block), self.blocks_read + 1);
        }
        self.block.read(buffer)
    }
}
