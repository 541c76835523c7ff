//! Takes rows out of chunks, and counts them.
//!
//! A source's patch loses its deletions too, since those would bring the erased text back to the disks. They are set aside, because
//! the head may still have the row, and the deletion must then be saved after all.

use tessera_api::Filtered;
use tessera_rdf::{Action, Chunk, ChunkBuilder};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Found, Sieve};

fn hash_of(terms: [&[u8]; 3]) -> u64 {
    terms.iter().fold(0, |seed, term| xxh3_64_with_seed(term, seed))
}

fn rows_of(chunk: &Chunk) -> impl Iterator<Item = (usize, (Action, Option<u32>, [u32; 3]))> {
    chunk
        .changes()
        .flat_map(|(action, graph, rows)| rows.iter().map(move |it| (action, graph, *it)))
        .enumerate()
}

impl Sieve {
    /// A `chunk` without the rows that the filter takes, and without their terms, unless there are none. They are given by their rising `numbers`.
    pub(super) fn without(&self, chunk: &Chunk, numbers: impl Iterator<Item = usize>) -> Option<Chunk> {
        self.cut(chunk, numbers, false)
    }

    /// The same for those that the masks hide.
    pub(super) fn without_masked(&self, chunk: &Chunk) -> Option<Chunk> {
        let hides = (!self.masks.is_empty()).then(|| self.masks.hides_in(chunk))?;
        let hidden = rows_of(chunk).filter(|(_, (_, graph, row))| hides(*graph, *row));
        let (left, hits) = (self.cut(chunk, hidden.map(|it| it.0), true)?, self.masks.keys_in(chunk));
        self.found.lock().hits.extend(hits);
        Some(left)
    }

    fn cut(&self, chunk: &Chunk, numbers: impl Iterator<Item = usize>, are_masked: bool) -> Option<Chunk> {
        let (mut numbers, mut left, mut gone) =
            (numbers.peekable(), ChunkBuilder::default(), Filtered::default());
        numbers.peek()?;
        for (number, (action, graph, row)) in rows_of(chunk) {
            let terms = row.map(|at| chunk.terms.get(at as usize));
            if numbers.next_if_eq(&number).is_none() {
                left.push(action, chunk.graph(graph), terms);
                continue;
            }
            (gone.triples, gone.hash) = (gone.triples + 1, gone.hash.wrapping_add(hash_of(terms)));
            gone.masked += u64::from(are_masked);
            if action == Action::Delete && !are_masked {
                self.deletions.lock().push(action, chunk.graph(graph), terms);
            }
        }
        self.found.lock().merge(Found { filtered: gone, ..Found::default() });
        Some(left.finish())
    }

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
