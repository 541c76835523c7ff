//! How a head is kept: as the chunks in which its rows once came, each with the numbers of the rows that have gone since.
//!
//! So no chunk depends on another, a rebuild loads only what the head has, and each chunk is compacted by itself.

use std::io;

use tessera_rdf::{Action, Chunk, PackedChunk};

use crate::select::select;

/// Some rows of a head.
#[derive(Clone, Debug)]
pub struct StoredChunk {
    /// What [`Chunk::encode`] gave.
    pub encoded: Vec<u8>,
    /// The numbers of its rows that the head no longer has, which rise.
    pub gone: Vec<u32>,
}

impl StoredChunk {
    /// Of rows that came.
    pub fn new(chunk: &Chunk) -> Self {
        Self { encoded: chunk.encode(), gone: Vec::new() }
    }

    /// Notes that more `rows` have gone.
    pub fn remove(&mut self, rows: &[u32]) {
        self.gone.extend(rows);
        self.gone.sort();
        self.gone.dedup();
    }

    /// How many rows are left.
    pub fn row_count(&self) -> io::Result<usize> {
        Ok(self.packed()?.triples.len().saturating_sub(self.gone.len()))
    }

    /// Those rows, with nothing of the others. To store this in its place compacts it.
    pub fn rows(&self) -> io::Result<Chunk> {
        let (chunk, mut gone) = (self.packed()?, self.gone.iter().peekable());
        let rows =
            Vec::from_iter((0..chunk.triples.len() as u32).filter(|row| gone.next_if_eq(&row).is_none()));
        select(chunk, &rows, Action::Add)
    }

    fn packed(&self) -> io::Result<PackedChunk> {
        PackedChunk::decode(&self.encoded).map_err(io::Error::other)
    }
}
