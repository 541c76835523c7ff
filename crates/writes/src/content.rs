//! A request's rows for one graph, where what is saved depends on all of them.

use hashbrown::HashMap;
use tessera_rdf::{Action, Chunk};

use crate::masks::TripleHasher;
use crate::removals::filtered;

/// What a row takes in the table of one comparison, with the room for that to grow.
const ROW_BYTES: usize = 64;

/// Those rows, in memory.
#[derive(Default)]
pub struct Content {
    chunks: Vec<Chunk>,
    bytes: usize,
    digest: u128,
}

impl Content {
    /// Takes the next `chunk`.
    pub fn push(&mut self, chunk: Chunk) {
        let hasher = TripleHasher::new(0, &chunk);
        self.digest = chunk.triples.iter().fold(self.digest, |sum, &it| sum.wrapping_add(hasher.whole(it)));
        self.bytes += chunk.terms.text_bytes() + ROW_BYTES * chunk.triples.len();
        self.chunks.push(chunk);
    }

    /// Tells a retry from other content.
    pub fn digest(&self) -> u128 {
        self.digest
    }

    /// Roughly the memory that it takes during a comparison.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Only the last row for each triple, so that their order no longer matters. With a random `key`, nobody can prepare two that have the same hash.
    pub fn last_rows(self, key: u64) -> Vec<Chunk> {
        let mut later_rows = HashMap::<u128, usize>::new();
        for chunk in &self.chunks {
            let hasher = TripleHasher::new(key, chunk);
            chunk.triples.iter().for_each(|&it| *later_rows.entry(hasher.whole(it)).or_default() += 1);
        }
        let cut = |chunk: Chunk| {
            let hasher = TripleHasher::new(key, &chunk);
            let is_last = |_, triple| {
                let count = later_rows.get_mut(&hasher.whole(triple)).expect("it was counted");
                *count -= 1;
                *count == 0
            };
            filtered(&chunk, is_last).unwrap_or(chunk)
        };
        self.chunks.into_iter().map(cut).filter(|chunk| !chunk.is_empty()).collect()
    }

    /// The edits that make the graph equal its additions, given the deletions of all that the graph has `held`. To add the rows that it has
    /// already would keep them there, whatever its source sends later. The `key` is random too.
    pub fn edits<E, I: Iterator<Item = Result<Chunk, E>>>(
        self: std::sync::Arc<Self>,
        key: u64,
        held: I,
    ) -> impl Iterator<Item = Result<Chunk, E>> {
        let (mut held, mut unsent, mut is_held) = (held.fuse(), 0..self.chunks.len(), None);
        let edits = std::iter::from_fn(move || {
            let is_held = is_held.get_or_insert_with(|| self.rows(key));
            let (chunk, action) = match held.next() {
                Some(Ok(chunk)) => (chunk, Action::Delete),
                Some(Err(error)) => return Some(Err(error)),
                None => (self.chunks[unsent.next()?].clone(), Action::Add),
            };
            let hasher = TripleHasher::new(key, &chunk);
            let left = filtered(&chunk, |_, triple| match is_held.get_mut(&hasher.whole(triple)) {
                Some(is_held) => !std::mem::replace(is_held, true) && action == Action::Add,
                None => true,
            });
            Some(Ok(left.unwrap_or(chunk)))
        });
        edits.filter(|chunk| !chunk.as_ref().is_ok_and(Chunk::is_empty))
    }

    fn rows(&self, key: u64) -> HashMap<u128, bool> {
        let mut rows = HashMap::new();
        for chunk in &self.chunks {
            let hasher = TripleHasher::new(key, chunk);
            rows.extend(chunk.triples.iter().map(|&it| (hasher.whole(it), false)));
        }
        rows
    }
}
