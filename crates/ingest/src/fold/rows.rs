//! Tells the dead rows of a chain from the others, by hashes that any node may keep.
//!
//! A row is dead if a later release deletes it. Each row has one *owner* among the nodes, which knows the last release that does.
//! If the owners lack the memory for all deletions, the hashes are cut into *passes*.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_rdf::{Action, Chunk, ChunkBuilder, PackedChunk};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// A row's hash in the upper 112 bits, and the place of its release in the chain in the lower 16.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Entry(#[serde(with = "postcard::fixint::le")] u128);

const PLACE_BITS: u32 = u16::BITS;

/// Which rows are looked at, and who owns each.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Pass {
    /// It is new for each fold, so nobody can prepare two rows that have the same hash.
    pub seed: u64,
    pub number: u32,
    pub count: u32,
    pub owners: usize,
}

/// What the leader needs to know of a chunk.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Survey {
    pub additions: u64,
    pub deletions: u64,
    /// Roughly what its additions take in memory.
    pub bytes: u64,
    /// The hashes of the scopes of its blank nodes.
    pub scopes: BTreeSet<u64>,
}

/// Each row of a chunk, with its action and graph.
fn rows(chunk: &Chunk) -> impl Iterator<Item = (Action, Option<u32>, &[u32; 3])> {
    chunk.changes().flat_map(|(action, graph, triples)| triples.iter().map(move |it| (action, graph, it)))
}

impl Survey {
    /// `None` if the `encoded` form of the chunk makes no sense.
    pub fn of(chunk: &Chunk, encoded: &[u8]) -> Option<Self> {
        let all = chunk.triples.len() as u64;
        let additions = rows(chunk).filter(|it| it.0 == Action::Add).count() as u64;
        let bytes = (chunk.terms.text_bytes() + size_of_val(&*chunk.triples)) as u64 * additions / all.max(1);
        let scopes = match additions > 0 && chunk.terms.iter().any(|term| term.starts_with(b"_:")) {
            true => tessera_difference::scopes(&PackedChunk::decode(encoded).ok()?)?,
            false => BTreeSet::new(),
        };
        Some(Self { additions, deletions: all - additions, bytes, scopes })
    }
}

impl Pass {
    /// The first of as many as it takes for so many `deletions`, if each of the `owners` has `memory_bytes` for them.
    pub fn first(deletions: u64, owners: usize, memory_bytes: u64) -> Self {
        let memory = (owners as u64 * memory_bytes).max(1);
        let count = (deletions * Deletions::BYTES_PER_ROW).div_ceil(memory).max(1) as u32;
        Self { seed: fastrand::u64(..), number: 0, count, owners }
    }

    /// For each owner, the entries of the rows that take this `action`, and the numbers of those rows.
    pub(super) fn entries(self, chunk: &Chunk, place: u16, action: Action) -> Vec<(Vec<Entry>, Vec<u32>)> {
        let mut by_owner = vec![(Vec::new(), Vec::new()); self.owners];
        if !chunk.changes().any(|it| it.0 == action) {
            return by_owner;
        }
        let terms = Vec::from_iter(chunk.terms.iter().map(|term| xxh3_128_with_seed(term, self.seed)));
        for (number, (_, graph, triple)) in (0..).zip(rows(chunk)).filter(|(_, row)| row.0 == action) {
            let ([subject, predicate, object], graph) =
                (triple.map(|at| terms[at as usize]), graph.map_or(0, |at| terms[at as usize]));
            let hash = xxh3_128_with_seed(
                [graph, subject, predicate, object].map(u128::to_le_bytes).as_flattened(),
                self.seed,
            );
            // The upper bits stay evenly spread, for the owner's search.
            let shares = u64::from(self.count) * self.owners as u64;
            let share = ((u64::from((hash >> PLACE_BITS) as u32) * shares) >> 32) as usize;
            if share / self.owners == self.number as usize {
                let (entries, numbers) = &mut by_owner[share % self.owners];
                entries.push(Entry(hash >> PLACE_BITS << PLACE_BITS | u128::from(place)));
                numbers.push(number);
            }
        }
        by_owner
    }
}

/// The deletions that one owner has been sent in one pass.
#[derive(Default)]
pub(super) struct Deletions {
    sorted: Vec<Entry>,
    /// Where the entries with each value of the upper bits begin, and where the last ones end.
    starts: Vec<u32>,
    bits: u32,
}

impl Deletions {
    /// With its part of the index, and the slack of a list that has grown.
    pub const BYTES_PER_ROW: u64 = 26;

    pub fn new(mut sorted: Vec<Entry>) -> Self {
        sorted.sort_unstable();
        let bits = (sorted.len() / 2).max(2).ilog2();
        let mut starts = vec![0; (1 << bits) + 1];
        sorted.iter().for_each(|it| starts[(it.0 >> (128 - bits)) as usize + 1] += 1);
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        Self { sorted, starts, bits }
    }

    pub fn len(&self) -> u64 {
        self.sorted.len() as u64
    }

    /// The positions of those `additions` that a later release deletes.
    pub fn dead_among(&self, additions: &[Entry]) -> Vec<u32> {
        let is_dead = |added: &Entry| {
            let bucket = (added.0 >> (128 - self.bits)) as usize;
            let near = &self.sorted[self.starts[bucket] as usize..self.starts[bucket + 1] as usize];
            near.get(near.partition_point(|it| it <= added))
                .is_some_and(|it| it.0 >> PLACE_BITS == added.0 >> PLACE_BITS)
        };
        (0..).zip(additions).filter(|(_, it)| is_dead(it)).map(|(position, _)| position).collect()
    }
}

/// Which rows of a chunk are dead, in a bit for each.
#[derive(Clone, Default)]
pub(crate) struct Dead(Vec<u64>);

impl Dead {
    pub fn insert(&mut self, row: u32) {
        self.0.resize(self.0.len().max(row as usize / 64 + 1), 0);
        self.0[row as usize / 64] |= 1 << (row % 64);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Appends the other additions of the `chunk`.
    pub fn copy_living(&self, chunk: &Chunk, to: &mut ChunkBuilder) {
        let is_dead = |row: usize| self.0.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1);
        to.append(chunk, |row, action| action == Action::Add && !is_dead(row));
    }
}

#[test]
fn the_rows_that_stay_are_those_that_the_chain_supplies_in_any_number_of_passes() {
    let mut random = fastrand::Rng::with_seed(3);
    for seed in 0..200 {
        let (mut supplied, mut chunks) = (BTreeSet::new(), Vec::new());
        for _ in 0..6 {
            let mut release = ChunkBuilder::default();
            for row in random.choose_multiple(0..40, 15) {
                let is_new = supplied.insert(row);
                supplied.retain(|it| is_new || *it != row);
                let (action, object) =
                    (if is_new { Action::Add } else { Action::Delete }, format!("\"{row}\""));
                release.push(action, Some(b"<e:g>"), [b"_:a_1", b"<e:p>", object.as_bytes()]);
            }
            chunks.push(release.finish());
        }
        let (count, owners, mut dead) =
            (random.u32(1..4), random.usize(1..4), vec![Dead::default(); chunks.len()]);
        for (number, owner) in (0..count).flat_map(|number| (0..owners).map(move |owner| (number, owner))) {
            let entries = |place: usize, action| {
                Pass { seed, number, count, owners }
                    .entries(&chunks[place], place as u16, action)
                    .swap_remove(owner)
            };
            let deletions = Deletions::new(
                (0..chunks.len()).flat_map(|place| entries(place, Action::Delete).0).collect(),
            );
            for (place, dead) in dead.iter_mut().enumerate() {
                let (additions, numbers) = entries(place, Action::Add);
                deletions.dead_among(&additions).into_iter().for_each(|at| dead.insert(numbers[at as usize]));
            }
        }
        let mut whole = ChunkBuilder::default();
        dead.iter().zip(&chunks).for_each(|(dead, chunk)| dead.copy_living(chunk, &mut whole));
        let whole = whole.finish();
        let mut left = Vec::from_iter(
            whole
                .iter()
                .map(|[.., it]| str::from_utf8(it).unwrap().trim_matches('"').parse::<i32>().unwrap()),
        );
        left.sort_unstable();
        assert_eq!(left, Vec::from_iter(supplied), "seed {seed}");
        assert_eq!(whole.terms.len(), left.len() + 3, "no term of a dead row stays");
    }
}
