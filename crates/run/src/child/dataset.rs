//! Gives the engine only what a dataset takes of each chunk, so that no term of another graph reaches its closure.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use parking_lot::Mutex;
use tessera_api::GraphPatterns;
use tessera_engine::HostError;
use tessera_rdf::{Action, Chunk, Interner, PackedChunk, Removals};

/// The input of a dataset's attempt in one process.
pub struct DatasetInput {
    /// `None` for the closure of all graphs.
    graphs: Option<GraphPatterns>,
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
    pub fn new(graphs: Option<GraphPatterns>, scratch: PathBuf) -> Self {
        Self { graphs, scratch, waiting: Mutex::default() }
    }

    /// What is to be loaded now of the chunk at this `position`.
    pub fn take(&self, position: u32, bytes: &[u8]) -> Result<PackedChunk, HostError> {
        let (chunk, mut removals) = (Chunk::decode(bytes)?, Removals::new(position.into()));
        removals.note(0, &chunk);
        let chunk = removals.apply_to_additions(0, &chunk).unwrap_or(chunk);
        let (part, deletions) = match &self.graphs {
            Some(graphs) => chunk.split_for(|iri| graphs.covers(iri)),
            None => additions_and_deletions(chunk),
        };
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

/// The first has only the terms that its rows and the graphs need.
fn additions_and_deletions(mut chunk: Chunk) -> (Chunk, Option<Chunk>) {
    let mut deletions = chunk.clone();
    deletions.retain(|action, _| action != Action::Add);
    chunk.retain(|action, _| action == Action::Add);
    let (mut used, graphs) = (Interner::default(), chunk.operations.iter_mut().flat_map(|it| &mut it.graph));
    for position in chunk.triples.as_flattened_mut().iter_mut().chain(graphs) {
        *position = used.intern(chunk.terms.get(*position as usize));
    }
    (Chunk { terms: used.terms().clone(), ..chunk }, Some(deletions).filter(|it| !it.triples.is_empty()))
}
