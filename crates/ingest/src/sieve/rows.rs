//! Takes rows out of chunks, and counts them.
//!
//! A source's patch loses its deletions too, since those would bring the erased text back to the disks. They are set aside, because
//! the head may still have the row, and the deletion must then be saved after all.

use tessera_api::Filtered;
use tessera_rdf::{Action, Chunk, Operation};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Found, Sieve};

fn hash_of(terms: [&[u8]; 3]) -> u64 {
    terms.iter().fold(0, |seed, term| xxh3_64_with_seed(term, seed))
}

/// Its action, its graph and its triple.
type Row = (Action, Option<u32>, [u32; 3]);

fn rows_of(chunk: &Chunk) -> impl Iterator<Item = (usize, Row)> {
    chunk
        .changes()
        .flat_map(|(action, graph, rows)| rows.iter().map(move |it| (action, graph, *it)))
        .enumerate()
}

/// The rows of a `chunk` that `stay`, as a builder would give them. Its terms are distinct already, so none is looked up.
pub(super) fn only(chunk: &Chunk, mut stays: impl FnMut(usize, Row) -> bool) -> Chunk {
    let (mut left, mut positions) = (Chunk::default(), vec![u32::MAX; chunk.terms.len()]);
    let mut moved = |at: u32| {
        if positions[at as usize] == u32::MAX {
            positions[at as usize] = left.terms.len() as u32;
            left.terms.push(chunk.terms.get(at as usize));
        }
        positions[at as usize]
    };
    for (_, (action, graph, row)) in rows_of(chunk).filter(|it| stays(it.0, it.1)) {
        left.triples.push(row.map(&mut moved));
        let graph = graph.map(&mut moved);
        match left.operations.last_mut().filter(|it| (it.action, it.graph) == (action, graph)) {
            Some(last) => last.triples += 1,
            None => left.operations.push(Operation { action, graph, triples: 1 }),
        }
    }
    if let [Operation { action: Action::Add, graph: None, .. }] = left.operations[..] {
        left.operations.clear();
    }
    left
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
        let (mut numbers, mut gone) = (numbers.peekable(), Filtered::default());
        numbers.peek()?;
        let left = only(chunk, |number, (action, graph, row)| {
            if numbers.next_if_eq(&number).is_none() {
                return true;
            }
            let terms = row.map(|at| chunk.terms.get(at as usize));
            (gone.triples, gone.hash) = (gone.triples + 1, gone.hash.wrapping_add(hash_of(terms)));
            gone.masked += u64::from(are_masked);
            if action == Action::Delete && !are_masked {
                self.deletions.lock().push(action, chunk.graph(graph), terms);
            }
            false
        });
        self.found.lock().merge(Found { filtered: gone, ..Found::default() });
        Some(left)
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

#[test]
fn the_rows_that_stay_are_as_a_builder_gives_them() {
    for mut rng in (0..200).map(fastrand::Rng::with_seed) {
        let [mut all, mut some] = <[tessera_rdf::ChunkBuilder; 2]>::default();
        for _ in 0..rng.usize(..12) {
            let [graph, triple @ ..] = [2, 5, 5, 5].map(|count| format!("<x:{}>", rng.u8(..count)));
            let action = if rng.u8(..8) == 0 { Action::Delete } else { Action::Add };
            all.push(
                action,
                (rng.u8(..4) == 0).then_some(graph.as_bytes()),
                triple.each_ref().map(String::as_bytes),
            );
        }
        let (all, staying) = (all.finish(), rng.u16(..));
        some.append(&all, |number, _| staying >> number & 1 == 1);
        assert_eq!(only(&all, |number, _| staying >> number & 1 == 1), some.finish());
    }
}
