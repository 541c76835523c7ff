//! Puts a chunk together.

use std::mem;

use crate::packing::PackedTerms;
use crate::term_table::TermTable;
use crate::unnamed::named_graph;
use crate::{Action, Chunk, Operation};

/// Makes a chunk. Terms, and the IRIs of graphs, are canonical text. `None` is the unnamed graph.
#[derive(Debug, Default)]
pub struct ChunkBuilder {
    pub(crate) terms: TermTable,
    pub(crate) triples: Vec<[u32; 3]>,
    operations: Vec<Operation>,
    /// Room for [`ChunkBuilder::take_to_send`].
    packed: PackedTerms,
}

impl ChunkBuilder {
    /// One that seldom has to grow for what so many `bytes` of N-Triples hold. Room that is never touched costs nothing, but a list
    /// that grows touches twice its size.
    pub(crate) fn for_text(bytes: usize) -> Self {
        let terms = TermTable::with_capacity(bytes / 300, bytes / 4 * 3);
        Self {
            terms,
            triples: Vec::with_capacity(bytes / 64),
            operations: Vec::new(),
            packed: PackedTerms::default(),
        }
    }

    /// Adds a triple to `graph`, or deletes it there.
    pub fn push(&mut self, action: Action, graph: Option<&[u8]>, triple: [&[u8]; 3]) {
        assert!(!action.empties(), "emptying takes no triple");
        assert!(action != Action::DeleteEverywhere || graph.is_none(), "deleting everywhere takes no graph");
        let triple = triple.map(|term| self.terms.intern(term));
        self.push_positions(action, graph, triple);
    }

    /// Repeats the rows of a `chunk` that are `wanted`, given the number and the action of each. It looks each term up only once.
    pub fn append(&mut self, chunk: &Chunk, wanted: impl Fn(usize, Action) -> bool) {
        let (mut positions, mut rows) = (vec![u32::MAX; chunk.terms.len()], 0..);
        for (action, graph, triples) in chunk.changes() {
            for (triple, _) in triples.iter().zip(&mut rows).filter(|(_, row)| wanted(*row, action)) {
                let triple = triple.map(|at| {
                    let position = &mut positions[at as usize];
                    if *position == u32::MAX {
                        *position = self.terms.intern(chunk.terms.get(at as usize));
                    }
                    *position
                });
                self.push_positions(action, chunk.graph(graph), triple);
            }
        }
    }

    /// Deletes all that `graph` holds.
    pub fn clear(&mut self, graph: Option<&[u8]>) {
        self.empty(Action::Clear, graph);
    }

    /// Adds a row with an `action` that [empties](Action::empties) `graph`.
    pub fn empty(&mut self, action: Action, graph: Option<&[u8]>) {
        assert!(action.empties(), "any other action takes triples");
        self.begin(action, graph.and_then(named_graph));
    }

    #[inline(always)]
    pub(crate) fn push_positions(&mut self, action: Action, graph: Option<&[u8]>, triple: [u32; 3]) {
        if !self.goes_on(action, graph) {
            let graph = graph.and_then(named_graph);
            if !self.goes_on(action, graph) {
                self.begin(action, graph);
            }
        }
        self.operations.last_mut().expect("one has begun").triples += 1;
        self.triples.push(triple);
    }

    /// The same for any number of `triples`.
    #[inline(always)]
    pub(crate) fn extend_positions(&mut self, action: Action, graph: Option<&[u8]>, triples: &[[u32; 3]]) {
        if let [first, rest @ ..] = triples {
            self.push_positions(action, graph, *first);
            self.operations.last_mut().expect("one has begun").triples += rest.len() as u32;
            self.triples.extend_from_slice(rest);
        }
    }

    /// Whether the last operation is this one.
    #[inline(always)]
    fn goes_on(&self, action: Action, graph: Option<&[u8]>) -> bool {
        let name = |position: u32| self.terms.terms().get(position as usize);
        self.operations.last().is_some_and(|last| last.action == action && last.graph.map(name) == graph)
    }

    fn begin(&mut self, action: Action, graph: Option<&[u8]>) {
        let graph = graph.map(|name| self.terms.intern(name));
        self.operations.push(Operation { action, graph, triples: 0 });
    }

    /// Roughly the size of the chunk so far.
    pub fn bytes(&self) -> usize {
        self.terms.terms().text_bytes() + size_of_val(&*self.triples) + size_of_val(&*self.operations)
    }

    pub(crate) fn counts(&self) -> [usize; 4] {
        let terms = self.terms.terms();
        [terms.len(), self.triples.len(), terms.text_bytes(), self.operations.len()]
    }

    /// The chunk.
    pub fn finish(mut self) -> Chunk {
        self.take()
    }

    /// The chunk [as it is sent](Chunk::encode_to_send), unless it is empty. The builder then begins the next in the same memory.
    /// The allocator would find other places for lists of this size, and fresh memory costs as much as parsing does.
    pub(crate) fn take_to_send(&mut self) -> Option<Vec<u8>> {
        let chunk = self.take();
        let bytes = (!chunk.is_empty()).then(|| chunk.encode_to_send_with(&mut self.packed));
        (*self.terms.interner.terms_mut(), self.triples) = (chunk.terms, chunk.triples);
        self.terms.interner.clear();
        self.triples.clear();
        bytes
    }

    fn take(&mut self) -> Chunk {
        if let [Operation { action: Action::Add, graph: None, .. }] = self.operations[..] {
            self.operations.clear();
        }
        Chunk {
            terms: mem::take(self.terms.interner.terms_mut()),
            triples: mem::take(&mut self.triples),
            operations: mem::take(&mut self.operations),
            position: 0,
        }
    }
}
