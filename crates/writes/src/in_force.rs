//! Whether applying some rows would change nothing: each quad that they add is asserted, and none that they delete.
//!
//! The rows are noted first. Then the batches are replayed, and only what those do to the noted quads is kept.

use hashbrown::HashMap;
use tessera_rdf::{Action, Band, Chunk, IdentityHash, graph_hash};

use crate::Standings;

/// What a noted quad takes beside its standing.
const QUAD_BYTES: usize = 96;

/// Rows, and what has become of them.
pub struct InForce {
    standings: Standings,
    /// Whether the last row of each quad adds it, by the hashes of its triple and of its graph's IRI.
    wanted: HashMap<(u128, u128), bool>,
}

impl InForce {
    /// No rows yet. With a random `seed`, nobody can prepare two quads that have the same hash.
    pub fn new(seed: u64) -> Self {
        Self { standings: Standings::new(seed), wanted: HashMap::new() }
    }

    /// Takes note of the next rows of a file. If they `were_applied` just before the batches that are to be replayed, they begin in force.
    pub fn note(&mut self, chunk: &Chunk, were_applied: bool) {
        self.standings.only_in(chunk.changes().map(|it| graph_hash(&chunk.graph_iri(it.1))));
        self.standings.follow(chunk, |action| !action.empties());
        self.wanted.extend(self.rows_of(chunk));
        if were_applied {
            self.replay(chunk, Band::Edit);
        }
    }

    /// Leaves out the quads that `chunk` has rows for, since it would be applied after them.
    pub fn overrule(&mut self, chunk: &Chunk) {
        self.rows_of(chunk).iter().for_each(|(quad, _)| _ = self.wanted.remove(quad));
    }

    /// Follows the next chunk in the order of the batches.
    pub fn replay(&mut self, chunk: &Chunk, band: Band) {
        self.standings.replay(chunk, band, 0);
    }

    /// Whether the rows would change nothing.
    pub fn holds(&self) -> bool {
        self.wanted.iter().all(|(&(triple, graph), &is_wanted)| {
            self.standings.of(triple).any(|(iri, it)| it.is_asserted() && hash_of(iri) == graph) == is_wanted
        })
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.standings.bytes() + QUAD_BYTES * self.wanted.len()
    }

    fn rows_of(&self, chunk: &Chunk) -> Vec<((u128, u128), bool)> {
        let (hasher, mut rows) = (self.standings.hasher(chunk), Vec::new());
        for (action, graph, triples) in chunk.changes() {
            let graph = hash_of(&chunk.graph_iri(graph));
            rows.extend(triples.iter().map(|&it| ((hasher.whole(it), graph), action == Action::Add)));
        }
        rows
    }
}

fn hash_of(iri: &str) -> u128 {
    IdentityHash::of(&[iri.as_bytes()])
}

#[test]
fn rows_are_in_force_just_if_applying_them_changes_no_set() {
    use crate::histories::{asserted, random_batch, random_chunk};
    let mut outcomes = [0; 2];
    for seed in 0..3000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let [earlier, later] = [(); 2].map(|()| [(); 2].map(|()| random_batch(&mut random)));
        let file = [(Band::Edit, random_chunk(&mut random, 3, &[Action::Add, Action::Add, Action::Delete]))];
        for were_applied in [false, true] {
            let mut rows = InForce::new(seed);
            rows.note(&file[0].1, were_applied);
            let batches = [&earlier[..], &file[..usize::from(were_applied)], &later].concat();
            batches[if were_applied { 3 } else { 0 }..].iter().for_each(|(band, it)| rows.replay(it, *band));
            let again = asserted(&[&batches, &file[..]].concat());
            assert_eq!(rows.holds(), asserted(&batches) == again, "seed {seed}");
            outcomes[usize::from(rows.holds())] += 1;
        }
    }
    assert!(outcomes.iter().all(|&count| count > 1000), "{outcomes:?}");
}
