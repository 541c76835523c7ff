//! What happens to the chunks of a batch between being parsed and being saved, by the kind of batch.
//!
//! A replacement begins with a chunk that clears its graph. Its triples with blank nodes are held back until all are
//! known, and then get their [labels](crate::labels). If they do not fit in memory they keep the labels of their batch,
//! which is as right, but replaces every one of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tessera_api::BatchKind;
use tessera_node::{Error, Node};
use tessera_rdf::{Action, Chunk, ChunkBuilder, imports_in};
use tessera_writes::Survivors;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::sieve::Sieve;

/// What labelling takes for each term and for each triple, beside the text.
const LABELLING_BYTES: usize = 64;
/// Bounds the memory of the imports that are noted for a replacement's record.
const IMPORTS_BYTES_MAX: usize = 16 << 10;

pub(crate) struct Content {
    pub kind: BatchKind,
    /// The graph that the request named, as a term.
    pub graph: Option<Vec<u8>>,
    /// Whether all its triples must be in that graph.
    pub has_one_graph: bool,
    held: Mutex<Vec<Chunk>>,
    is_overfull: AtomicBool,
    room: Reservation,
    /// What a replacement says that it imports.
    imports: Mutex<BTreeSet<String>>,
    /// Of a restored batch that this cluster has purged too, what that left.
    pub survivors: Option<Survivors>,
    /// Of a release, unless it has nothing to lose.
    pub sieve: Option<Arc<Sieve>>,
}

/// The triples of a replacement that have blank nodes.
pub(crate) struct Held {
    pub chunks: Vec<Chunk>,
    /// Unless others have been saved already, for lack of memory.
    pub is_whole: bool,
    pub room: Reservation,
}

/// The memory for the blank nodes of all replacements.
pub(crate) struct BlankMemory {
    /// In KiB.
    pub own: Arc<Semaphore>,
    /// Its reasoning lends more.
    pub node: Arc<Node>,
}

/// A part of the memory for blank nodes, which grows, and is given back with its last clone.
#[derive(Clone)]
pub(crate) struct Reservation {
    memory: Arc<BlankMemory>,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    permits: Vec<OwnedSemaphorePermit>,
    /// What has been borrowed and not used.
    spare_bytes: u64,
    was_refused: bool,
}

impl Reservation {
    /// Adds so many `bytes`, if they are free or can be borrowed. It may block.
    pub fn take(&self, bytes: usize) -> bool {
        let (BlankMemory { own, node }, mut taken) = (&*self.memory, self.taken.lock());
        if let Ok(permit) = own.clone().try_acquire_many_owned(bytes.div_ceil(1024) as u32) {
            taken.permits.push(permit);
            return true;
        }
        while taken.spare_bytes < bytes as u64 && !taken.was_refused {
            match node.loans.borrow(node.memory(), &node.audits) {
                Some((permit, lent_bytes)) => {
                    taken.permits.push(permit);
                    taken.spare_bytes += lent_bytes;
                }
                None => taken.was_refused = true,
            }
        }
        taken.spare_bytes.checked_sub(bytes as u64).map(|rest| taken.spare_bytes = rest).is_some()
    }
}

impl Content {
    pub fn new(kind: BatchKind, graph: Option<&[u8]>, memory: Arc<BlankMemory>) -> Self {
        Self {
            kind,
            graph: graph.map(<[u8]>::to_vec),
            has_one_graph: kind == BatchKind::Replace,
            held: Mutex::default(),
            is_overfull: AtomicBool::new(false),
            room: Reservation { memory, taken: Arc::default() },
            imports: Mutex::default(),
            survivors: None,
            sieve: None,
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
            if self.has_one_graph && chunk.graph(graph) != self.graph.as_deref() {
                let other = chunk.graph(graph).map_or("the unnamed graph".into(), String::from_utf8_lossy);
                let what = if self.kind == BatchKind::Replace { "a replacement" } else { "the request" };
                return Err(Error::bad_input(format!("{what} is of one graph, but has a quad in {other}")));
            }
        }
        if self.kind != BatchKind::Replace {
            return Ok(chunk);
        }
        let chunk = self.sift(chunk)?;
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

    /// The rows of a chunk that its sieve passes at first sight.
    pub fn sift(&self, chunk: Chunk) -> Result<Chunk, Error> {
        match &self.sieve {
            Some(sieve) => sieve.sift(chunk),
            None => Ok(chunk),
        }
    }

    /// What its sieve has left out.
    pub fn filtered(&self) -> Option<tessera_api::Filtered> {
        self.sieve.as_ref()?.filtered()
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
        let may_hold = !self.is_overfull.load(Relaxed);
        let Some([plain, blank]) = may_hold.then(|| chunk.split_off_blank()).flatten() else { return chunk };
        let bytes = blank.terms.text_bytes() + LABELLING_BYTES * (blank.terms.len() + blank.triples.len());
        if !self.room.take(bytes) {
            self.is_overfull.store(true, Relaxed);
            return chunk;
        }
        self.held.lock().push(blank);
        plain
    }

    /// What was held back, to be saved once all that was sent has been admitted. It has the memory for that from now on.
    pub fn take_held(&self) -> Held {
        let taken = Arc::new(Mutex::new(std::mem::take(&mut *self.room.taken.lock())));
        let room = Reservation { memory: self.room.memory.clone(), taken };
        Held {
            chunks: std::mem::take(&mut *self.held.lock()),
            is_whole: !self.is_overfull.load(Relaxed),
            room,
        }
    }
}
