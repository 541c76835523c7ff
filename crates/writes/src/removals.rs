//! Takes out of a list of chunks the rows that later ones undo, and the rows that undo them.
//!
//! A release undoes no edit. What an earlier edit masks of a later release is left to [`Masks`](crate::Masks).

use std::collections::{BTreeSet, HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tessera_rdf::{Action, Band, Chunk, ChunkBuilder, IdentityHash};

/// A chunk's number in the list, and an operation's number in the chunk.
type Place = (u32, u32);

/// In place of the hash of a graph.
const EVERY_GRAPH: u128 = 1;

/// Where each graph was last cleared, and each quad last deleted. They are known by 128 bits of a hash.
#[derive(Debug, Serialize, Deserialize)]
pub struct Removals {
    seed: u64,
    /// Those that undo any earlier addition.
    of_all: HashMap<u128, Place>,
    /// Those of releases, which undo only the additions of releases.
    of_supplied: HashMap<u128, Place>,
    /// Part of the hash of each subject that has lost a triple, which spares nearly all other rows a hash.
    subjects: HashSet<u32>,
}

impl Removals {
    /// With a random `seed`, nobody can prepare two quads that have the same hash.
    pub fn new(seed: u64) -> Self {
        Self { seed, of_all: HashMap::new(), of_supplied: HashMap::new(), subjects: HashSet::new() }
    }

    /// Takes note of what the chunk with this `number` removes. Chunks must come in order.
    pub fn note(&mut self, number: u32, band: Band, chunk: &Chunk) {
        let terms = term_hashes(self.seed, chunk);
        let places = if band == Band::Release { &mut self.of_supplied } else { &mut self.of_all };
        for (operation, (action, graph, triples)) in (0..).zip(chunk.changes()) {
            let (graph, place) = (graph_hash(&terms, graph), (number, operation));
            let graph = if action == Action::DeleteEverywhere { EVERY_GRAPH } else { graph };
            match action {
                Action::Add => {}
                Action::Clear | Action::End => drop(places.insert(graph, place)),
                Action::Delete | Action::DeleteEverywhere => {
                    places.extend(triples.iter().map(|it| (quad_hash(&terms, graph, it), place)));
                    self.subjects.extend(triples.iter().map(|it| terms[it[0] as usize] as u32));
                }
            }
        }
    }

    /// Hands `take` the number of each addition of a chunk that something noted undoes.
    pub fn for_each_undone(&self, number: u32, band: Band, chunk: &Chunk, mut take: impl FnMut(u32)) {
        let (mut terms, mut first) = (vec![None; chunk.terms.len()], 0);
        let mut hash = |at: u32| {
            *terms[at as usize].get_or_insert_with(|| term_hash(self.seed, chunk.terms.get(at as usize)))
        };
        for (operation, (action, graph, triples)) in (0..).zip(chunk.changes()) {
            let (graph, place) = (graph.map_or(0, &mut hash), Some((number, operation)));
            let (is_cleared, mut last) = (self.last_of(band, &[graph]) > place, None);
            for (row, triple) in (first..).zip(triples).take_while(|_| action == Action::Add) {
                last.take_if(|(subject, _)| *subject != triple[0]);
                let look_up = || {
                    (
                        triple[0],
                        !self.subjects.is_empty() && self.subjects.contains(&(hash(triple[0]) as u32)),
                    )
                };
                let is_deleted = last.get_or_insert_with(look_up).1 && {
                    let terms = triple.map(&mut hash);
                    self.last_of(band, &[graph, EVERY_GRAPH].map(|it| quad_hash(&terms, it, &[0, 1, 2])))
                        > place
                };
                if is_cleared || is_deleted {
                    take(row);
                }
            }
            first += triples.len() as u32;
        }
    }

    /// The other additions of a chunk, with only the terms that they use.
    #[cfg(test)]
    fn apply(&self, number: u32, band: Band, chunk: &Chunk) -> Option<Chunk> {
        let (mut undone, mut left) = (BTreeSet::new(), ChunkBuilder::default());
        self.for_each_undone(number, band, chunk, |row| _ = undone.insert(row as usize));
        left.append(chunk, |row, action| action == Action::Add && !undone.contains(&row));
        Some(left.finish())
    }

    /// A chunk without those, and without their terms. It keeps its own removals. `None` if that is the whole chunk.
    pub fn apply_to_additions(&self, number: u32, band: Band, chunk: &Chunk) -> Option<Chunk> {
        let terms = term_hashes(self.seed, chunk);
        filtered(chunk, |(operation, action, graph), triple| {
            action != Action::Add
                || self.last_removal(&terms, band, graph_hash(&terms, graph), &triple)
                    < Some((number, operation))
        })
    }

    /// The numbers of the noted chunks that were the last to remove something that `chunk` adds, whichever came first.
    pub fn removers(&self, band: Band, chunk: &Chunk) -> BTreeSet<u32> {
        let (terms, mut numbers) = (term_hashes(self.seed, chunk), BTreeSet::new());
        for (_, graph, triples) in chunk.changes().filter(|(action, ..)| *action == Action::Add) {
            let graph = graph_hash(&terms, graph);
            let last = triples.iter().filter_map(|triple| self.last_removal(&terms, band, graph, triple));
            numbers.extend(last.map(|(number, _)| number));
        }
        numbers
    }

    fn last_removal(&self, terms: &[u128], band: Band, graph: u128, triple: &[u32; 3]) -> Option<Place> {
        self.last_of(band, &[graph, quad_hash(terms, graph, triple), quad_hash(terms, EVERY_GRAPH, triple)])
    }

    fn last_of(&self, band: Band, keys: &[u128]) -> Option<Place> {
        let places = [&self.of_all].into_iter().chain((band != Band::Edit).then_some(&self.of_supplied));
        places.flat_map(|places| keys.iter().filter_map(|key| places.get(key))).max().copied()
    }

    /// Roughly the memory that it takes, with the room to grow once more.
    pub fn bytes(&self) -> usize {
        3 * (self.of_all.capacity() + self.of_supplied.capacity()) * size_of::<(u128, Place)>()
    }
}

/// The rows of a chunk that empty a graph, and those that `stay`, with only the terms that they use. `None` if that is the whole chunk.
/// A row is given by the number, action and graph of its operation, and by its triple.
pub(crate) fn filtered(
    chunk: &Chunk,
    mut stays: impl FnMut((u32, Action, Option<u32>), [u32; 3]) -> bool,
) -> Option<Chunk> {
    let mut left = ChunkBuilder::default();
    for (number, (action, graph, triples)) in (0..).zip(chunk.changes()) {
        if action.empties() {
            left.empty(action, chunk.graph(graph));
        }
        for triple in triples.iter().filter(|triple| stays((number, action, graph), **triple)) {
            left.push(action, chunk.graph(graph), triple.map(|position| chunk.terms.get(position as usize)));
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
            self.quads.extend(action.empties().then_some(graph));
            self.quads.extend(triples.iter().map(|triple| quad_hash(&terms, graph, triple)));
        }
    }

    /// The rows of a chunk that have been noted, with only the terms that they use.
    pub fn among(&self, chunk: &Chunk) -> Chunk {
        let (terms, mut left) = (term_hashes(self.seed, chunk), ChunkBuilder::default());
        for (action, graph, triples) in chunk.changes() {
            let (name, graph) = (chunk.graph(graph), graph_hash(&terms, graph));
            if action.empties() && self.quads.contains(&graph) {
                left.empty(action, name);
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
    chunk.terms.iter().map(|term| term_hash(seed, term)).collect()
}

fn term_hash(seed: u64, term: &[u8]) -> u128 {
    IdentityHash::of(&[&seed.to_le_bytes(), term])
}

fn graph_hash(terms: &[u128], graph: Option<u32>) -> u128 {
    graph.map_or(0, |position| terms[position as usize])
}

fn quad_hash(terms: &[u128], graph: u128, triple: &[u32; 3]) -> u128 {
    let [subject, predicate, object] = triple.map(|position| terms[position as usize]);
    IdentityHash::of(&[[graph, subject, predicate, object].map(u128::to_le_bytes).as_flattened()])
}

#[test]
fn a_purge_changes_no_later_outcome_and_leaves_only_what_is_asserted_in_any_number_of_passes() {
    use crate::histories::{asserted, random_batch};
    for seed in 0..3_000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let whole = Vec::from_iter((0..7).map(|_| random_batch(&mut random)));
        let (mut masks, mut batches, mut end) = (crate::Masks::default(), whole.clone(), 0);
        for share in 0..2 {
            let mut standings = crate::Standings::new(seed);
            standings.only_share(share, 2);
            let edits = whole.iter().filter(|it| it.0 == Band::Edit);
            edits.for_each(|(_, chunk)| standings.follow(chunk, |action| action != Action::Add));
            whole.iter().for_each(|(band, chunk)| standings.replay(chunk, *band, 0));
            standings.masks().for_each(|(_, graph, triple)| masks.insert(seed, graph, triple));
        }
        let sifted = |(band, chunk): (Band, Chunk)| {
            (band, masks.sift(&chunk).filter(|_| band == Band::Release).unwrap_or(chunk))
        };
        batches = batches.into_iter().map(sifted).collect();
        while end < batches.len() {
            end = random.usize(end + 1..=batches.len());
            let mut removals = Removals::new(seed);
            (0..)
                .zip(&batches[..end])
                .for_each(|(number, (band, chunk))| removals.note(number, *band, chunk));
            for (number, (band, chunk)) in (0..).zip(&mut batches[..end]) {
                *chunk = removals.apply(number, *band, chunk).unwrap_or(chunk.clone());
            }
            assert_eq!(asserted(&batches), asserted(&whole), "seed {seed}");
        }
        for (band, chunk) in &batches {
            assert!(chunk.changes().all(|(action, ..)| action == Action::Add), "seed {seed}");
            let own = asserted(&[(*band, chunk.clone())]);
            let used = own.iter().flat_map(|(graph, triple)| graph.iter().chain(triple)).map(Vec::as_slice);
            assert!(own.is_subset(&asserted(&whole)), "seed {seed}");
            assert_eq!(BTreeSet::from_iter(chunk.terms.iter()), used.collect(), "seed {seed}");
        }
        let later = std::iter::repeat_with(|| random_batch(&mut random)).filter(|(band, chunk)| {
            // The records end the hashed masks, and this test has none.
            *band != Band::Reset && chunk.changes().all(|it| it.0 != Action::End)
        });
        let later = Vec::from_iter(later.take(3));
        batches.extend(later.iter().cloned().map(sifted));
        assert_eq!(asserted(&batches), asserted(&[whole, later].concat()), "seed {seed}");
    }
}
