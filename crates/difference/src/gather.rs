//! Puts the rows that were picked into chunks of a good size.

use std::io;

use tessera_rdf::{Action, Chunk, ChunkBuilder};

const CHUNK_BYTES: usize = 4 << 20;

/// Gives a function chunks that either add or delete.
pub struct Gather<F> {
    /// Of additions, and of deletions.
    next: [ChunkBuilder; 2],
    take: F,
}

impl<F: FnMut(Chunk) -> io::Result<()>> Gather<F> {
    /// For that function.
    pub fn new(take: F) -> Self {
        Self { next: Default::default(), take }
    }

    /// The `rows` either add or delete.
    pub fn push(&mut self, rows: Chunk) -> io::Result<()> {
        if rows.terms.text_bytes() + size_of_val(&*rows.triples) >= CHUNK_BYTES / 4 {
            return (self.take)(rows);
        }
        for (action, graph, triples) in rows.changes() {
            let next = &mut self.next[usize::from(action != Action::Add)];
            for triple in triples {
                next.push(action, rows.graph(graph), triple.map(|at| rows.terms.get(at as usize)));
            }
        }
        self.cut_from(CHUNK_BYTES)
    }

    /// Gives out all that it has.
    pub fn cut(&mut self) -> io::Result<()> {
        self.cut_from(1)
    }

    fn cut_from(&mut self, bytes: usize) -> io::Result<()> {
        let mut full = self.next.iter_mut().filter(|it| it.bytes() >= bytes);
        full.try_for_each(|next| (self.take)(std::mem::take(next).finish()))
    }
}
