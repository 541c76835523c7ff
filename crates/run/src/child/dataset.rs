//! Gives the engine only what a dataset takes of each chunk, so that no term of another graph reaches its closure.

use std::path::PathBuf;

use parking_lot::Mutex;
use tessera_api::GraphPatterns;
use tessera_engine::HostError;
use tessera_rdf::{Chunk, PackedChunk};
use tessera_spill::{Extent, Scratch};

/// The input of a dataset's attempt in one process.
pub struct DatasetInput {
    graphs: GraphPatterns,
    waiting: Mutex<Waiting>,
}

/// The deletions from every graph, which wait in a nameless file until all chunks have been loaded.
struct Waiting {
    file: Scratch,
    /// Each with the position of its chunk.
    chunks: Vec<(u32, Extent)>,
}

impl DatasetInput {
    pub fn new(graphs: GraphPatterns, scratch: PathBuf) -> Self {
        Self { graphs, waiting: Mutex::new(Waiting { file: Scratch::new(&scratch), chunks: Vec::new() }) }
    }

    /// What is to be loaded now of the chunk at this `position`.
    pub fn take(&self, position: u32, bytes: &[u8]) -> Result<PackedChunk, HostError> {
        let (part, deletions) = Chunk::decode(bytes)?.split_for(|iri| self.graphs.covers(iri));
        if let Some(bytes) = deletions.as_ref().map(Chunk::encode) {
            let Waiting { file, chunks } = &mut *self.waiting.lock();
            chunks.push((position, file.append(&bytes)?));
        }
        Ok(part.pack(true))
    }

    pub fn next_deletions(&self) -> Result<Option<Chunk>, HostError> {
        let Waiting { file, chunks } = &mut *self.waiting.lock();
        let Some((position, extent)) = chunks.pop() else { return Ok(None) };
        let mut bytes = Vec::<u8>::new();
        file.read_onto(extent, &mut bytes)?;
        Ok(Some(Chunk { position, ..Chunk::decode(&bytes)? }))
    }
}
