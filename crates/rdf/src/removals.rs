//! Takes out of a list of chunks the rows that later ones undo, and the rows that undo them.

use std::collections::{BTreeSet, HashMap, HashSet};

use crate::{Action, Chunk, ChunkBuilder, IdentityHash};

/// A chunk's number in the list, and an operation's number in the chunk.
type Place = (u32, u32);

/// In place of the hash of a graph.
const EVERY_GRAPH: u128 = 1;

/// Where each graph was last cleared, and each quad last deleted. They are known by 128 bits of a hash.
#[derive(Debug)]
pub struct Removals {
    seed: u64,
    cleared: HashMap<u128, Place>,
    deleted: HashMap<u128, Place>,
}

impl Removals {
    /// With a random `seed`, nobody can prepare two quads that have the same hash.
    pub fn new(seed: u64) -> Self {
        Self { seed, cleared: HashMap::new(), deleted: HashMap::new() }
    }

    /// Takes note of what the chunk with this `number` removes. Chunks must come in order.
    pub fn note(&mut self, number: u32, chunk: &Chunk) {
        let terms = term_hashes(self.seed, chunk);
        for (operation, (action, graph, triples)) in (0..).zip(chunk.changes()) {
            let (graph, place) = (graph_hash(&terms, graph), (number, operation));
            let graph = if action == Action::DeleteEverywhere { EVERY_GRAPH } else { graph };
            match action {
                Action::Add => {}
                Action::Clear => drop(self.cleared.insert(graph, place)),
                Action::Delete | Action::DeleteEverywhere => {
                    self.deleted.extend(triples.iter().map(|it| (quad_hash(&terms, graph, it), place)))
                }
            }
        }
    }

    /// The additions of a chunk that nothing noted undoes, with only the terms that they use. `None` if that is the whole
    /// chunk. Its own removals must have been noted.
    pub fn apply(&self, number: u32, chunk: &Chunk) -> Option<Chunk> {
        let (terms, mut left) = (term_hashes(self.seed, chunk), ChunkBuilder::default());
        let additions = (0..).zip(chunk.changes()).filter(|(_, (action, ..))| *action == Action::Add);
        for (operation, (_, graph, triples)) in additions {
            let (name, graph) = (chunk.graph(graph), graph_hash(&terms, graph));
            for triple in triples {
                if self.last_removal(&terms, graph, triple) < Some((number, operation)) {
                    left.push(Action::Add, name, triple.map(|position| chunk.terms.get(position as usize)));
                }
            }
        }
        let left = left.finish();
        let is_whole = chunk.changes().all(|(action, ..)| action == Action::Add)
            && (left.triples.len(), left.terms.len()) == (chunk.triples.len(), chunk.terms.len());
        (!is_whole).then_some(left)
    }

    /// The same, but the chunk keeps its own removals.
    pub fn apply_to_additions(&self, number: u32, chunk: &Chunk) -> Option<Chunk> {
        let stays = |terms: &[u128], (operation, action, graph), triple: &_| {
            action != Action::Add || self.last_removal(terms, graph, triple) < Some((number, operation))
        };
        filtered(self.seed, chunk, stays)
    }

    /// The numbers of the noted chunks that were the last to remove something that `chunk` adds, whichever came first.
    /// Each comes with the [hash](crate::graph_hash) of each graph in which it did.
    pub fn removers(&self, chunk: &Chunk) -> BTreeSet<(u32, u64)> {
        let (terms, mut numbers) = (term_hashes(self.seed, chunk), BTreeSet::new());
        for (_, graph, triples) in chunk.changes().filter(|(action, ..)| *action == Action::Add) {
            let (name, graph) = (crate::graph_hash(&chunk.graph_iri(graph)), graph_hash(&terms, graph));
            let last = triples.iter().filter_map(|triple| self.last_removal(&terms, graph, triple));
            numbers.extend(last.map(|(number, _)| (number, name)));
        }
        numbers
    }

    /// The positions of the rows of `chunk` whose quads something noted removes.
    pub fn removed_rows(&self, chunk: &Chunk) -> Vec<usize> {
        let terms = term_hashes(self.seed, chunk);
        let rows = chunk.changes().flat_map(|(_, graph, triples)| triples.iter().map(move |it| (graph, it)));
        let removed =
            rows.map(|(graph, triple)| self.last_removal(&terms, graph_hash(&terms, graph), triple));
        removed.enumerate().filter_map(|(row, place)| place.and(Some(row))).collect()
    }

    fn last_removal(&self, terms: &[u128], graph: u128, triple: &[u32; 3]) -> Option<Place> {
        let deleted_from = |graph| self.deleted.get(&quad_hash(terms, graph, triple));
        self.cleared.get(&graph).max(deleted_from(graph)).max(deleted_from(EVERY_GRAPH)).copied()
    }

    /// Roughly the memory that it takes, with the room to grow once more.
    pub fn bytes(&self) -> usize {
        3 * (self.cleared.capacity() + self.deleted.capacity()) * size_of::<(u128, Place)>()
    }
}

/// Finds out which of some deletions are of a triple in the graphs that a list of chunks makes.
#[derive(Debug)]
pub struct Deletions {
    seed: u64,
    /// For each triple that is to be deleted, the graphs that it was added to, and when that last was.
    added: HashMap<u128, Vec<(u128, u64)>>,
    cleared: HashMap<u128, u64>,
    /// Counts the operations that have been replayed.
    now: u64,
}

impl Deletions {
    /// None yet. The `seed` is as for [`Removals::new`].
    pub fn new(seed: u64) -> Self {
        Self { seed, added: HashMap::new(), cleared: HashMap::new(), now: 0 }
    }

    /// Takes note of the deletions in a chunk.
    pub fn note(&mut self, chunk: &Chunk) {
        let terms = term_hashes(self.seed, chunk);
        for (_, _, triples) in chunk.changes().filter(|(action, ..)| *action != Action::Add) {
            self.added
                .extend(triples.iter().map(|triple| (quad_hash(&terms, EVERY_GRAPH, triple), Vec::new())));
        }
    }

    /// Follows the next chunk of the list, once all deletions have been noted.
    pub fn replay(&mut self, chunk: &Chunk) {
        let terms = term_hashes(self.seed, chunk);
        for (action, graph, triples) in chunk.changes() {
            let graph = graph_hash(&terms, graph);
            self.now += 1;
            self.cleared.extend((action == Action::Clear).then_some((graph, self.now)));
            for triple in triples {
                if let Some(graphs) = self.added.get_mut(&quad_hash(&terms, EVERY_GRAPH, triple)) {
                    graphs.retain(|(other, _)| *other != graph && action != Action::DeleteEverywhere);
                    graphs.extend((action == Action::Add).then_some((graph, self.now)));
                }
            }
        }
    }

    /// A noted chunk without the deletions of triples that no graph has. `None` if that is the whole chunk.
    pub fn apply(&self, chunk: &Chunk) -> Option<Chunk> {
        filtered(self.seed, chunk, |terms, (_, action, _), triple| {
            let holds = |(other, since): &(u128, u64)| self.cleared.get(other) < Some(since);
            action == Action::Add || self.added[&quad_hash(terms, EVERY_GRAPH, triple)].iter().any(holds)
        })
    }

    /// Roughly the memory that it takes once the list has been replayed.
    pub fn bytes(&self) -> usize {
        256 * self.added.len()
    }
}

/// The rows of a chunk that clear a graph, and those that `stay`, with only the terms that they use. `None` if that is the whole chunk.
/// A row is given by the hashes of the terms, the number, action and graph of its operation, and its triple.
fn filtered(
    seed: u64,
    chunk: &Chunk,
    stays: impl Fn(&[u128], (u32, Action, u128), &[u32; 3]) -> bool,
) -> Option<Chunk> {
    let (terms, mut left) = (term_hashes(seed, chunk), ChunkBuilder::default());
    for (number, (action, graph, triples)) in (0..).zip(chunk.changes()) {
        let (name, operation) = (chunk.graph(graph), (number, action, graph_hash(&terms, graph)));
        if action == Action::Clear {
            left.clear(name);
        }
        for triple in triples.iter().filter(|triple| stays(&terms, operation, triple)) {
            left.push(action, name, triple.map(|position| chunk.terms.get(position as usize)));
        }
    }
    Some(left.finish())
        .filter(|left| (left.triples.len(), left.terms.len()) != (chunk.triples.len(), chunk.terms.len()))
}

/// The quads that one purge has left of a batch. What another purge has left of it is cut down to these.
#[derive(Debug)]
pub struct Survivors {
    seed: u64,
    quads: HashSet<u128>,
}

impl Survivors {
    /// None yet. The `seed` is as for [`Removals::new`].
    pub fn new(seed: u64) -> Self {
        Self { seed, quads: HashSet::new() }
    }

    /// Takes note of the rows of a chunk. Only a batch that was purged in its draft has any that remove.
    pub fn note(&mut self, chunk: &Chunk) {
        let terms = term_hashes(self.seed, chunk);
        for (action, graph, triples) in chunk.changes() {
            let graph = graph_hash(&terms, graph);
            self.quads.extend((action == Action::Clear).then_some(graph));
            self.quads.extend(triples.iter().map(|triple| quad_hash(&terms, graph, triple)));
        }
    }

    /// The rows of a chunk that have been noted, with only the terms that they use.
    pub fn among(&self, chunk: &Chunk) -> Chunk {
        let (terms, mut left) = (term_hashes(self.seed, chunk), ChunkBuilder::default());
        for (action, graph, triples) in chunk.changes() {
            let (name, graph) = (chunk.graph(graph), graph_hash(&terms, graph));
            if action == Action::Clear && self.quads.contains(&graph) {
                left.clear(name);
            }
            for triple in triples {
                if self.quads.contains(&quad_hash(&terms, graph, triple)) {
                    left.push(action, name, triple.map(|position| chunk.terms.get(position as usize)));
                }
            }
        }
        left.finish()
    }
}

fn term_hashes(seed: u64, chunk: &Chunk) -> Vec<u128> {
    chunk.terms.iter().map(|term| IdentityHash::of(&[&seed.to_le_bytes(), term])).collect()
}

fn graph_hash(terms: &[u128], graph: Option<u32>) -> u128 {
    graph.map_or(0, |position| terms[position as usize])
}

fn quad_hash(terms: &[u128], graph: u128, triple: &[u32; 3]) -> u128 {
    let [subject, predicate, object] = triple.map(|position| terms[position as usize]);
    IdentityHash::of(&[[graph, subject, predicate, object].map(u128::to_le_bytes).as_flattened()])
}

#[cfg(test)]
mod tests {
    use super::*;

    type Quad = (Option<Vec<u8>>, [Vec<u8>; 3]);

    fn replay(chunks: &[Chunk]) -> BTreeSet<Quad> {
        let mut held = BTreeSet::<Quad>::new();
        for chunk in chunks {
            for (action, graph, triples) in chunk.changes() {
                let graph = chunk.graph(graph).map(<[u8]>::to_vec);
                let text = |position: u32| chunk.terms.get(position as usize).to_vec();
                let quads = BTreeSet::from_iter(triples.iter().map(|it| (graph.clone(), it.map(text))));
                match action {
                    Action::Add => held.extend(quads),
                    Action::Delete => held.retain(|quad| !quads.contains(quad)),
                    Action::DeleteEverywhere => held.retain(|quad| !quads.contains(&(None, quad.1.clone()))),
                    Action::Clear => held.retain(|quad| quad.0 != graph),
                }
            }
        }
        held
    }

    fn random_chunk(random: &mut fastrand::Rng) -> Chunk {
        let mut chunk = ChunkBuilder::default();
        // Some chunks list a term that none of their rows has.
        chunk.terms.intern(if random.bool() { b"<e:unused>" } else { b"<e:p>" });
        for _ in 0..random.usize(..8) {
            let graph = [None, Some(&b"<e:g>"[..]), Some(b"<e:h>")][random.usize(..3)];
            let [subject, object] = [(); 2].map(|()| [&b"<e:a>"[..], b"_:tsrb", b"<e:g>"][random.usize(..3)]);
            match random.u8(..12) {
                0 => chunk.clear(graph),
                1 => chunk.push(Action::DeleteEverywhere, None, [subject, b"<e:p>", object]),
                2..5 => chunk.push(Action::Delete, graph, [subject, b"<e:p>", object]),
                _ => chunk.push(Action::Add, graph, [subject, b"<e:p>", object]),
            }
        }
        chunk.finish()
    }

    #[test]
    fn what_is_left_asserts_the_same_and_holds_nothing_else_in_any_number_of_passes() {
        for seed in 0..2_000 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut chunks = Vec::from_iter((0..6).map(|_| random_chunk(&mut random)));
            let (asserted, mut end) = (replay(&chunks), 0);
            while end < chunks.len() {
                end = random.usize(end + 1..=chunks.len());
                let mut removals = Removals::new(seed);
                (0..).zip(&chunks[..end]).for_each(|(number, chunk)| removals.note(number, chunk));
                for (number, chunk) in (0..).zip(&mut chunks[..end]) {
                    *chunk = removals.apply(number, chunk).unwrap_or(chunk.clone());
                }
                assert_eq!(replay(&chunks), asserted, "seed {seed}");
            }
            for chunk in chunks {
                assert!(chunk.changes().all(|(action, ..)| action == Action::Add), "seed {seed}");
                let own = replay(std::slice::from_ref(&chunk));
                let used =
                    own.iter().flat_map(|(graph, triple)| graph.iter().chain(triple)).map(Vec::as_slice);
                assert!(own.is_subset(&asserted), "seed {seed}");
                assert_eq!(BTreeSet::from_iter(chunk.terms.iter()), used.collect(), "seed {seed}");
            }
        }
    }
}
