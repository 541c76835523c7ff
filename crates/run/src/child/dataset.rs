//! Gives the engine only what a dataset takes of each chunk, so that no term of another graph reaches its closure.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use parking_lot::Mutex;
use tessera_api::GraphPatterns;
use tessera_engine::HostError;
use tessera_rdf::{Chunk, PackedChunk};

/// The input of a dataset's attempt in one process.
pub struct DatasetInput {
    graphs: GraphPatterns,
    scratch: PathBuf,
    waiting: Mutex<Waiting>,
}

/// The deletions from every graph, which wait in a nameless file until all chunks have been loaded.
#[derive(Default)]
struct Waiting {
    file: Option<File>,
    /// The position of each one's chunk, and where it starts in the file, and its size.
    chunks: Vec<(u32, u64, usize)>,
}

impl DatasetInput {
    pub fn new(graphs: GraphPatterns, scratch: PathBuf) -> Self {
        Self { graphs, scratch, waiting: Mutex::default() }
    }

    /// What is to be loaded now of the chunk at this `position`.
    pub fn take(&self, position: u32, bytes: &[u8]) -> Result<PackedChunk, HostError> {
        let (part, deletions) = Chunk::decode(bytes)?.split_for(|iri| self.graphs.covers(iri));
        if let Some(bytes) = deletions.as_ref().map(Chunk::encode) {
            let Waiting { file, chunks } = &mut *self.waiting.lock();
            let opened = file.take().map_or_else(|| tempfile::tempfile_in(&self.scratch), Ok)?;
            let file = file.insert(opened);
            chunks.push((position, file.stream_position()?, bytes.len()));
            file.write_all(&bytes)?;
        }
        Ok(part.pack(true))
    }

    pub fn next_deletions(&self) -> Result<Option<Chunk>, HostError> {
        let Waiting { file, chunks } = &mut *self.waiting.lock();
        let Some(((position, start, size), file)) = chunks.pop().zip(file.as_ref()) else { return Ok(None) };
        let mut bytes = vec![0; size];
        file.read_exact_at(&mut bytes, start)?;
        Ok(Some(Chunk { position, ..Chunk::decode(&bytes)? }))
    }
}
