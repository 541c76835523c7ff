//! Takes rows out of chunks, and counts them.
//!
//! A source's patch loses its deletions too, since those would bring the erased text back to the disks. They are set aside, because
//! the head may still have the row, and the deletion must then be saved after all.

use parking_lot::Mutex;
use tessera_api::Filtered;
use tessera_rdf::{Action, Chunk, ChunkBuilder};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Sieve;

fn hash_of(terms: [&[u8]; 3]) -> u64 {
    terms.iter().fold(0, |seed, term| xxh3_64_with_seed(term, seed))
}

/// A chunk without the rows that go, and without their terms, unless none does. They are counted as `filtered`, and those that delete
/// are added to any `deletions`.
pub(super) fn without(
    chunk: &Chunk,
    (filtered, deletions): (&mut Filtered, Option<&Mutex<ChunkBuilder>>),
    mut goes: impl FnMut(Option<u32>, [u32; 3]) -> bool,
) -> Option<Chunk> {
    let (mut left, before) = (ChunkBuilder::default(), filtered.triples);
    for (action, graph, triples) in chunk.changes() {
        for &triple in triples {
            let terms = triple.map(|at| chunk.terms.get(at as usize));
            if !goes(graph, triple) {
                left.push(action, chunk.graph(graph), terms);
                continue;
            }
            (filtered.triples, filtered.hash) =
                (filtered.triples + 1, filtered.hash.wrapping_add(hash_of(terms)));
            if let Some(deletions) = deletions.filter(|_| action == Action::Delete) {
                deletions.lock().push(action, chunk.graph(graph), terms);
            }
        }
    }
    (filtered.triples > before).then(|| left.finish())
}

impl Sieve {
    /// Those that the filter has taken out.
    pub fn take_deletions(&self) -> Chunk {
        std::mem::take(&mut *self.deletions.lock()).finish()
    }

    /// Counts some of those as passed.
    pub fn put_back(&self, deletions: &Chunk) {
        let filtered = &mut self.found.lock().filtered;
        filtered.triples -= deletions.triples.len() as u64;
        filtered.hash = deletions.iter().map(hash_of).fold(filtered.hash, u64::wrapping_sub);
    }
}
