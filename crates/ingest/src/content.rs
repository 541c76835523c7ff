//! What happens to the chunks of a batch between being parsed and being saved, by the kind of batch.
//!
//! A replacement begins with a chunk that clears its graph. Its triples with blank nodes are held back until all are
//! known, and are then labelled by their structure. If they do not fit in memory they keep the labels of their batch,
//! which is as right, but replaces every one of them.
//!
//! Once another batch has added a triple about such a node, the node may outlive its release. So that batch's record says so, and
//! from then on the graph's replacements give other labels. The catalog refuses the later of the two if it did not know of the earlier.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tessera_api::{BatchKind, Traces};
use tessera_catalog::Catalog;
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, ChunkBuilder, Survivors, group_of_graph, imports_in, label_by_component};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What labelling takes for each term and for each triple, beside two copies of the text.
const LABELLING_BYTES: usize = 96;
/// Bounds the memory of the imports that are noted for a replacement's record.
const IMPORTS_BYTES_MAX: usize = 16 << 10;

pub(crate) struct Content {
    pub kind: BatchKind,
    /// The graph that the request named, as a term.
    graph: Option<Vec<u8>>,
    /// In KiB, and shared by all uploads.
    memory: Arc<Semaphore>,
    held: Mutex<Held>,
    /// What a replacement says that it imports.
    imports: Mutex<BTreeSet<String>>,
    /// For the record of any other batch: see [`Traces::shared_nodes`].
    shared_nodes: AtomicU64,
    /// Of a restored batch that this cluster has purged too, what that left.
    pub survivors: Option<Survivors>,
}

/// The triples of a replacement that have blank nodes.
#[derive(Default)]
pub(crate) struct Held {
    pub chunks: Vec<Chunk>,
    room: Vec<OwnedSemaphorePermit>,
    is_incomplete: bool,
    /// The bit of the graph's group, once they have been labelled by their structure.
    labelled_nodes: u64,
}

impl Content {
    pub fn new(kind: BatchKind, graph: Option<&[u8]>, memory: Arc<Semaphore>) -> Self {
        Self {
            kind,
            graph: graph.map(<[u8]>::to_vec),
            memory,
            held: Mutex::default(),
            imports: Mutex::default(),
            shared_nodes: AtomicU64::new(0),
            survivors: None,
        }
    }

    /// The chunks to save before those that were sent.
    pub fn opening(&self) -> Vec<Chunk> {
        let mut clearing = ChunkBuilder::default();
        clearing.clear(self.graph.as_deref());
        Vec::from_iter((self.kind == BatchKind::Replace).then(|| clearing.finish()))
    }

    /// Checks that a chunk that was sent suits its batch, and returns what is to be saved of it now.
    pub fn admit(&self, chunk: Chunk) -> Result<Chunk, Error> {
        for (action, graph, _) in chunk.changes() {
            if self.kind != BatchKind::Patch && action != Action::Add {
                return Err(Error::bad_input("only a patch may delete"));
            }
            if self.kind == BatchKind::Replace && chunk.graph(graph) != self.graph.as_deref() {
                let other = chunk.graph(graph).map_or("the unnamed graph".into(), String::from_utf8_lossy);
                return Err(Error::bad_input(format!(
                    "a replacement is of one graph, but has a quad in {other}"
                )));
            }
        }
        if self.kind != BatchKind::Replace {
            self.shared_nodes.fetch_or(chunk.groups_of_added_nodes(), Relaxed);
            return Ok(chunk);
        }
        for iri in imports_in(&chunk) {
            let mut imports = self.imports.lock();
            if imports.iter().chain([&iri]).map(|it| size_of::<String>() + it.len()).sum::<usize>()
                <= IMPORTS_BYTES_MAX
            {
                imports.insert(iri);
            }
        }
        Ok(self.hold_blank(chunk))
    }

    /// The imports that the request has `named`, and then the others that its triples have.
    pub fn imports(&self, mut named: Vec<String>) -> Vec<String> {
        let mut others = std::mem::take(&mut *self.imports.lock());
        others.retain(|iri| !named.contains(iri));
        named.extend(others);
        named
    }

    /// What is to be saved of a chunk from a backup.
    pub fn admit_restored(&self, chunk: Chunk) -> Result<Chunk, Error> {
        Ok(self.survivors.as_ref().map(|survivors| survivors.among(&chunk)).unwrap_or(chunk))
    }

    fn hold_blank(&self, chunk: Chunk) -> Chunk {
        let may_hold = !self.held.lock().is_incomplete;
        let Some([plain, blank]) = may_hold.then(|| chunk.split_off_blank()).flatten() else { return chunk };
        let bytes =
            2 * blank.terms.text_bytes() + LABELLING_BYTES * (blank.terms.len() + blank.triples.len());
        let mut held = self.held.lock();
        let Ok(room) = self.memory.clone().try_acquire_many_owned(bytes.div_ceil(1024) as u32) else {
            held.is_incomplete = true;
            return chunk;
        };
        held.chunks.push(blank);
        held.room.push(room);
        plain
    }

    /// What was held back, to be saved once all that was sent has been admitted. This may take a while.
    pub fn closing(&self, catalog: &Catalog) -> Held {
        let mut held = std::mem::take(&mut *self.held.lock());
        if held.is_incomplete {
            tracing::warn!("a replacement has too many blank nodes to keep those that did not change");
        } else if !held.chunks.is_empty() {
            let group = 1 << group_of_graph(self.graph.as_deref());
            let sharing = catalog.batches.iter().filter(|(_, it)| it.source.traces.shared_nodes & group != 0);
            let last = sharing.max_by_key(|(_, batch)| batch.sequence).map_or("", |(id, _)| id);
            label_by_component(&mut held.chunks, self.graph.as_deref(), last);
            held.labelled_nodes = group;
            failpoint("upload-labelled");
        }
        held
    }

    /// For the record of a batch whose [closing](Self::closing) in this `catalog` gave `held`.
    pub fn traces(&self, held: &Held, catalog: &Catalog, request: Option<(String, u64)>) -> Traces {
        let (shared_nodes, labelled_nodes) = (self.shared_nodes.load(Relaxed), held.labelled_nodes);
        let (request, read) = request.unzip();
        let known = catalog.batches.values().filter(|batch| read.is_none_or(|read| batch.version <= read));
        let last_known = (labelled_nodes != 0 || (shared_nodes != 0 && read.is_some()))
            .then(|| known.map(|batch| batch.sequence).max().unwrap_or(0));
        Traces { request, shared_nodes, labelled_nodes, last_known, keyed_hash: None }
    }
}
