//! The masks that a purge has left. It erases both the row that masks and the row beneath, and keeps a keyed hash in the edit's record.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hashbrown::HashSet;
use tessera_api::HashedMasks;
use tessera_rdf::{Action, Chunk, IdentityHash, graph_hash};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// In the place of a graph's hash.
pub(crate) const EVERY_GRAPH: u64 = 0;

/// Hashes the triples of one chunk under a key. Records have these hashes, so they must never change.
pub(crate) struct TripleHasher<'a> {
    chunk: &'a Chunk,
    key: u64,
    terms: Vec<u64>,
}

impl<'a> TripleHasher<'a> {
    pub fn new(key: u64, chunk: &'a Chunk) -> Self {
        Self { chunk, key, terms: chunk.terms.iter().map(|term| xxh3_64_with_seed(term, key)).collect() }
    }

    /// The lowest bits of the whole hash. They are cheap, and rule out nearly all other triples.
    pub fn short(&self, triple: [u32; 3]) -> u32 {
        xxh3_64_with_seed(triple.map(|at| self.terms[at as usize].to_le_bytes()).as_flattened(), self.key)
            as u32
    }

    /// Its other 96 bits cannot be inverted.
    pub fn whole(&self, triple: [u32; 3]) -> u128 {
        let [subject, predicate, object] = triple.map(|at| self.chunk.terms.get(at as usize));
        let long = IdentityHash::of(&[&self.key.to_le_bytes(), subject, b" ", predicate, b" ", object]);
        long << u32::BITS | u128::from(self.short(triple))
    }
}

/// Some masked quads, by their keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Masks(BTreeMap<u64, UnderOneKey>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct UnderOneKey {
    shorts: HashSet<u32>,
    /// The hashes of the graph and of the triple.
    quads: HashSet<(u64, u128)>,
}

/// The masks that are unpacked, by a hash of their records.
static UNPACKED: Mutex<BTreeMap<u64, Weak<Masks>>> = Mutex::new(BTreeMap::new());
/// The last of them, which stay even if nobody holds them.
static LAST: Mutex<Option<Arc<Masks>>> = Mutex::new(None);

impl Masks {
    /// Those of some `records`. A process unpacks the same ones once, however many files and requests use them.
    pub fn shared(records: &[&HashedMasks]) -> Arc<Self> {
        if records.is_empty() {
            return Arc::default();
        }
        let mut hasher = DefaultHasher::new();
        records
            .iter()
            .for_each(|it| (it.key, it.graph, xxh3_64_with_seed(it.triples.as_bytes(), 0)).hash(&mut hasher));
        let mut all = UNPACKED.lock().unwrap_or_else(PoisonError::into_inner);
        let masks = all.get(&hasher.finish()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let mut masks = Self::default();
            records.iter().for_each(|it| masks.add(it));
            Arc::new(masks)
        });
        all.retain(|_, it| it.strong_count() > 0);
        all.insert(hasher.finish(), Arc::downgrade(&masks));
        LAST.lock().unwrap_or_else(PoisonError::into_inner).insert(masks).clone()
    }

    /// The [key](crate::row_key) of each row of a `chunk` that it hides, and whether the row adds.
    pub fn keys_in(&self, chunk: &Chunk) -> Vec<(u64, bool)> {
        let (hides, mut keys) = (self.hides_in(chunk), Vec::new());
        for (action, graph, rows) in chunk.changes() {
            let key = |row: &[u32; 3]| {
                crate::row_key(&chunk.graph_iri(graph), row.map(|at| chunk.terms.get(at as usize)))
            };
            keys.extend(
                rows.iter().filter(|it| hides(graph, **it)).map(|it| (key(it), action == Action::Add)),
            );
        }
        keys
    }

    /// The hash of each graph in which it hides one of some `rows` of a `chunk`, with that row.
    pub fn graphs_in<'a>(&self, chunk: &Chunk, rows: &'a [[u32; 3]]) -> Vec<(u64, &'a [u32; 3])> {
        let mut found = Vec::new();
        for (&key, own) in &self.0 {
            let (hasher, graphs) =
                (TripleHasher::new(key, chunk), HashSet::<u64>::from_iter(own.quads.iter().map(|it| it.0)));
            for (row, whole) in rows.iter().map(|it| (it, hasher.whole(*it))) {
                found.extend(
                    graphs.iter().filter(|it| own.quads.contains(&(**it, whole))).map(|it| (*it, row)),
                );
            }
        }
        found
    }

    /// Whether it hides nothing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A key that is in use. New masks take it too, so that a release is hashed once.
    pub fn key(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    /// Adds the `triple` with this hash under `key`, in the `graph` with this one.
    pub fn insert(&mut self, key: u64, graph: u64, triple: u128) {
        let own = self.0.entry(key).or_default();
        own.shorts.insert(triple as u32);
        own.quads.insert((graph, triple));
    }

    /// Adds those of a record.
    pub fn add(&mut self, HashedMasks { key, graph, triples, .. }: &HashedMasks) {
        for triple in BASE64_STANDARD.decode(triples).unwrap_or_default().as_chunks().0 {
            self.insert(*key, *graph, u128::from_le_bytes(*triple));
        }
    }

    /// As a record has them.
    pub fn to_record(&self) -> Vec<HashedMasks> {
        let mut record = Vec::new();
        for (&key, own) in &self.0 {
            let mut quads = Vec::from_iter(&own.quads);
            quads.sort_unstable();
            record.extend(quads.chunk_by(|one, other| one.0 == other.0).map(|same| {
                let bytes = Vec::from_iter(same.iter().flat_map(|it| it.1.to_le_bytes()));
                let triples = BASE64_STANDARD.encode(bytes);
                HashedMasks { key, graph: same[0].0, triples, ..HashedMasks::default() }
            }));
        }
        record
    }

    /// Tells whether it hides a triple of `chunk` in a graph. Both are given by positions among the chunk's terms.
    pub fn hides_in<'a>(&'a self, chunk: &'a Chunk) -> impl Fn(Option<u32>, [u32; 3]) -> bool + 'a {
        let hashers = Vec::from_iter(self.0.iter().map(|(&key, own)| (TripleHasher::new(key, chunk), own)));
        move |graph, triple| {
            hashers.iter().any(|(hasher, own)| {
                own.shorts.contains(&hasher.short(triple))
                    && [graph_hash(&chunk.graph_iri(graph)), EVERY_GRAPH]
                        .iter()
                        .any(|&graph| own.quads.contains(&(graph, hasher.whole(triple))))
            })
        }
    }

    /// Those that hide a triple of `chunk`.
    #[must_use]
    pub fn among(&self, chunk: &Chunk) -> Self {
        let mut some = Self::default();
        for (&key, own) in &self.0 {
            let hasher = TripleHasher::new(key, chunk);
            for (_, graph, triples) in chunk.changes() {
                let graph = graph_hash(&chunk.graph_iri(graph));
                let hidden =
                    triples.iter().map(|it| hasher.whole(*it)).filter(|it| own.quads.contains(&(graph, *it)));
                hidden.for_each(|it| some.insert(key, graph, it));
            }
        }
        some
    }

    /// The chunk of a release without the additions that it hides, and without their terms. `None` if that is the whole chunk.
    pub fn sift(&self, chunk: &Chunk) -> Option<Chunk> {
        let hides = self.hides_in(chunk);
        let mut added = chunk.changes().filter(|it| it.0 == Action::Add && !self.is_empty());
        added.any(|(_, graph, triples)| triples.iter().any(|&it| hides(graph, it))).then_some(())?;
        crate::removals::filtered(chunk, |(_, action, graph), triple| {
            action != Action::Add || !hides(graph, triple)
        })
    }
}

#[test]
fn the_same_records_are_unpacked_once() {
    let records = |triples: [u128; 2]| {
        let mut masks = Masks::default();
        triples.into_iter().for_each(|it| masks.insert(1, 2, it));
        masks.to_record()
    };
    let [one, same, other] = [[3, 4], [4, 3], [3, 5]].map(|it| Masks::shared(&Vec::from_iter(&records(it))));
    assert!(Arc::ptr_eq(&one, &same) && one != other);
}
