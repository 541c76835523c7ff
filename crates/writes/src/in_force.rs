//! Whether applying some rows would change nothing: each quad that they add is asserted, and none that they delete.
//!
//! The rows are noted first. Then the batches are replayed, and only what those do to the noted quads is kept.

use std::collections::HashMap;

use tessera_rdf::{Action, Chunk, IdentityHash};

/// What a noted triple takes, with the room for its table to grow.
const TRIPLE_BYTES: usize = 256;

/// Rows, and what has become of them. Terms are known by 128 bits of a hash.
pub struct InForce {
    seed: u64,
    /// For each triple, the graphs in which a row adds or deletes it.
    triples: HashMap<u128, Vec<Quad>>,
    /// When each graph was last cleared.
    cleared: HashMap<u128, u64>,
    /// Counts the operations that have been replayed.
    now: u64,
}

struct Quad {
    graph: u128,
    /// Whether its last row adds it.
    is_wanted: bool,
    /// When it was last added, unless it has been deleted since.
    added: Option<u64>,
}

impl InForce {
    /// No rows yet. With a random `seed`, nobody can prepare two quads that have the same hash.
    pub fn new(seed: u64) -> Self {
        Self { seed, triples: HashMap::new(), cleared: HashMap::new(), now: 0 }
    }

    /// Takes note of the next rows of a file. If they `were_applied` just before the batches that are to be replayed, they begin in force.
    pub fn note(&mut self, chunk: &Chunk, were_applied: bool) {
        self.for_each_row(chunk, |this, action, graph, triple| {
            let Some(triple) = triple else { return };
            let (quads, is_wanted) = (this.triples.entry(triple).or_default(), action == Action::Add);
            quads.retain(|it| it.graph != graph);
            quads.push(Quad { graph, is_wanted, added: (is_wanted && were_applied).then_some(0) });
        });
    }

    /// Leaves out the quads that `chunk` has rows for, since it would be applied after them.
    pub fn overrule(&mut self, chunk: &Chunk) {
        self.for_each_row(chunk, |this, _, graph, triple| {
            if let Some(quads) = triple.and_then(|it| this.triples.get_mut(&it)) {
                quads.retain(|it| it.graph != graph);
            }
        });
    }

    /// Follows the next chunk in the order of the batches.
    pub fn replay(&mut self, chunk: &Chunk) {
        self.for_each_row(chunk, |this, action, graph, triple| {
            this.now += 1;
            let Some(triple) = triple else { return this.cleared.extend([(graph, this.now)]) };
            for quad in this.triples.get_mut(&triple).into_iter().flatten() {
                if quad.graph == graph || action == Action::DeleteEverywhere {
                    quad.added = (action == Action::Add).then_some(this.now);
                }
            }
        });
    }

    /// Whether the rows would change nothing.
    pub fn holds(&self) -> bool {
        let is_asserted = |quad: &Quad| quad.added > self.cleared.get(&quad.graph).copied();
        self.triples.values().flatten().all(|quad| is_asserted(quad) == quad.is_wanted)
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        TRIPLE_BYTES * self.triples.len()
    }

    /// Gives `take` the action, the graph and the triple of each row. One that clears a graph has no triple.
    fn for_each_row(&mut self, chunk: &Chunk, mut take: impl FnMut(&mut Self, Action, u128, Option<u128>)) {
        let seed = self.seed.to_le_bytes();
        let terms = Vec::from_iter(chunk.terms.iter().map(|term| IdentityHash::of(&[&seed, term])));
        for (action, graph, triples) in chunk.changes() {
            let graph = graph.map_or(0, |at| terms[at as usize]);
            if action == Action::Clear {
                take(self, action, graph, None);
            }
            for triple in triples {
                let hashes = triple.map(|at| terms[at as usize].to_le_bytes());
                take(self, action, graph, Some(IdentityHash::of(&[hashes.as_flattened()])));
            }
        }
    }
}

#[test]
fn rows_are_in_force_just_if_applying_them_changes_no_set() {
    use std::collections::BTreeSet;
    type Rows = Vec<(Action, Option<&'static [u8]>, &'static [u8])>;
    let chunk = |rows: &Rows| {
        let mut chunk = tessera_rdf::ChunkBuilder::default();
        for &(action, graph, object) in rows {
            match action {
                Action::Clear => chunk.clear(graph),
                Action::DeleteEverywhere => chunk.push(action, None, [b"<e:s>", b"<e:p>", object]),
                _ => chunk.push(action, graph, [b"<e:s>", b"<e:p>", object]),
            }
        }
        chunk.finish()
    };
    let state = |batches: &[&Rows]| {
        let mut held = BTreeSet::new();
        for &(action, graph, object) in batches.iter().copied().flatten() {
            match action {
                Action::Add => _ = held.insert((graph, object)),
                Action::Delete => _ = held.remove(&(graph, object)),
                Action::DeleteEverywhere => held.retain(|it| it.1 != object),
                Action::Clear => held.retain(|it| it.0 != graph),
            }
        }
        held
    };
    let actions = [Action::Add, Action::Add, Action::Delete, Action::DeleteEverywhere, Action::Clear];
    let mut outcomes = [0; 2];
    for seed in 0..3000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let [earlier, file, later] = [5, 3, 5].map(|kinds| {
            Rows::from_iter((0..random.usize(..4)).map(|_| {
                let graph = random.bool().then_some(&b"<e:g>"[..]);
                (actions[random.usize(..kinds)], graph, [&b"<e:a>"[..], b"<e:b>"][random.usize(..2)])
            }))
        });
        for were_applied in [false, true] {
            let mut rows = InForce::new(seed);
            rows.note(&chunk(&file), were_applied);
            let batches = if were_applied { vec![&earlier, &file, &later] } else { vec![&earlier, &later] };
            batches[if were_applied { 2 } else { 0 }..].iter().for_each(|it| rows.replay(&chunk(it)));
            let again = state(&[&batches[..], &[&file]].concat());
            assert_eq!(rows.holds(), state(&batches) == again, "seed {seed}");
            outcomes[usize::from(rows.holds())] += 1;
        }
    }
    assert!(outcomes.iter().all(|&count| count > 1000), "{outcomes:?}");
}
