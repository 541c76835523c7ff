//! Takes a few structures out of a part of any size, by their labels or their shapes.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tessera_rdf::{Action, Chunk};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::bits::Bits;
use crate::form::{labels, lasting_hasher, unlabelled};
use crate::hashed::is_blank;
use crate::share::with_action;
use crate::structures::ROW_BYTES;
use crate::{Age, Entry, Hasher, Part};

/// Some blank nodes, by hashes that records have. A false match only has a structure looked at.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Labels(pub(crate) HashSet<u64>);

pub(crate) fn label_hash(label: &[u8]) -> u64 {
    xxh3_64(label)
}

impl Labels {
    /// Those of a `chunk`.
    pub fn of(chunk: &Chunk) -> Self {
        Self(labels(chunk).map(label_hash).collect())
    }

    /// Takes in some others.
    pub fn merge(&mut self, others: Self) {
        self.0.extend(others.0);
    }

    /// Keeps only those that the `others` have too.
    pub fn only(&mut self, others: &Self) {
        self.0.retain(|it| others.0.contains(it));
    }

    /// Is the same for the same labels.
    pub(crate) fn hash(&self) -> u128 {
        self.0.iter().fold(0, |sum, it| sum.wrapping_add(xxh3_128(&it.to_le_bytes())))
    }

    /// How many they are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Whether this term is one of them.
    #[inline]
    pub fn has(&self, term: &[u8]) -> bool {
        !self.0.is_empty() && is_blank(term) && self.0.contains(&label_hash(term))
    }
}

/// The structures about which only [`Memory::settle`](crate::Memory::settle) can decide.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Watch {
    /// The labels that are remembered.
    pub held: Labels,
    /// Those that edits name.
    pub edited: Labels,
    /// How many of each shape are remembered.
    pub(crate) shapes: HashMap<u64, usize>,
    /// The hashes of the rows that purges have cut from those, without their labels.
    pub(crate) cut: HashSet<u64>,
}

impl Watch {
    /// The hashes of those `rows` that came and look like one that a purge has cut.
    pub fn cut_among(&self, rows: &Chunk) -> io::Result<Vec<u64>> {
        if self.cut.is_empty() {
            return Ok(Vec::new());
        }
        Ok(unlabelled(rows)?.map(|it| it[1]).filter(|it| self.cut.contains(it)).collect())
    }

    /// Whether any may be among the rows of the head, or else of the release.
    pub fn concerns(&self, is_head: bool) -> bool {
        self.held.count() > 0 || (is_head && self.edited.count() > 0)
    }
}

/// Keeps its chunks on disk.
pub struct Search {
    hasher: Hasher,
    part: Part,
    /// That of the picked rows.
    action: Action,
    /// A larger structure pairs with none, so it is never found.
    rows_max: usize,
}

impl Search {
    /// It has the same memory as a [`Part`].
    pub fn new(folder: &Path, memory_bytes: usize) -> Self {
        Self {
            hasher: lasting_hasher(),
            part: Part::new(folder, memory_bytes),
            action: Action::Add,
            rows_max: memory_bytes / ROW_BYTES,
        }
    }

    /// Adds a chunk of a head. The structures of the terms at the `sought` positions will be found, unless they are dead.
    pub fn push(&mut self, chunk: Chunk, age: Age, mut sought: Vec<u32>) -> io::Result<()> {
        sought.retain(|at| is_blank(chunk.terms.get(*at as usize)));
        let mut hashed = self.hasher.hash_aged(chunk, age)?;
        hashed.hold(&sought);
        self.part.push(&hashed)
    }

    /// The rows of those.
    pub fn finish(self) -> io::Result<Vec<Chunk>> {
        let mut found = Vec::new();
        self.divide(&HashMap::new(), |rows, is_found| {
            found.extend(is_found.then_some(rows));
            Ok(())
        })?;
        Ok(found)
    }

    /// Adds some `rows` that have been [picked](crate::Picking) from one part.
    pub fn push_picked(&mut self, rows: Chunk, watch: &Watch) -> io::Result<()> {
        let Some(first) = rows.operations.first() else { return Ok(()) };
        self.action = first.action;
        let watched =
            (0..).zip(rows.terms.iter()).filter(|(_, it)| watch.held.has(it) || watch.edited.has(it));
        let watched = watched.map(|it| it.0).collect();
        self.push(with_action(rows, Action::Add), Age::NEW, watched)
    }

    /// Gives all those rows back, as `watched` or as `others`.
    pub fn finish_picked(
        self,
        watch: &Watch,
        mut watched: impl FnMut(Chunk) -> io::Result<()>,
        mut others: impl FnMut(Chunk) -> io::Result<()>,
    ) -> io::Result<()> {
        let (action, none) = (self.action, HashMap::new());
        self.divide(if action == Action::Add { &watch.shapes } else { &none }, |rows, is_found| {
            let rows = with_action(rows, action);
            if is_found { watched(rows) } else { others(rows) }
        })
    }

    /// It also finds structures of these `shapes`, up to so many of each.
    fn divide(
        self,
        shapes: &HashMap<u64, usize>,
        mut take: impl FnMut(Chunk, bool) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut part, mut counts) = (self.part.seal(&self.hasher)?, HashMap::<u64, usize>::new());
        let mut roots = std::mem::take(&mut part.held);
        for number in 0..part.shapes.len() {
            for (shape, root, _) in part.shapes(number)?.iter() {
                let key = Entry::of_structure(shape.hash(), false, 0).key;
                let Some(most) = shapes.get(&key) else { continue };
                let count = counts.entry(key).or_default();
                *count += 1;
                _ = *count <= *most && roots.insert(root as usize);
            }
        }
        // The positions of their nodes in a chunk, each with its root.
        let nodes_in = |number: usize| {
            part.nodes(number).map(|all| Vec::from_iter(all.iter().filter(|it| roots.has(it.1 as usize))))
        };
        let mut sizes = HashMap::<u32, usize>::new();
        for number in (0..part.chunks.len()).filter(|_| part.rows() > self.rows_max as u64) {
            let nodes = HashMap::<_, _>::from_iter(nodes_in(number)?);
            let count = |row: [u32; 3]| {
                let root = nodes.get(&(row[0] as usize)).or(nodes.get(&(row[2] as usize)));
                root.into_iter().for_each(|root| *sizes.entry(*root).or_default() += 1);
                false
            };
            if !nodes.is_empty() {
                part.open(number)?.select(count)?;
            }
        }
        for number in 0..part.chunks.len() {
            let (mut found, chunk) = (Bits::default(), part.open(number)?);
            for (position, root) in nodes_in(number)? {
                _ = sizes.get(&root).is_none_or(|it| *it <= self.rows_max) && found.insert(position);
            }
            let is_found = |row: [u32; 3]| found.has(row[0] as usize) || found.has(row[2] as usize);
            if !found.0.is_empty() {
                take(chunk.select(is_found)?, true)?;
            }
            take(chunk.select(|row| !is_found(row))?, false)?;
        }
        Ok(())
    }
}

#[test]
fn a_structure_that_is_too_large_to_pair_is_not_found() {
    let folder = tempfile::tempdir().unwrap();
    let mut search = Search::new(folder.path(), 4096 * ROW_BYTES);
    for (label, rows) in [("_:large", 0..3000), ("_:small", 0..10), ("_:large", 3000..6000)] {
        let values = Vec::from_iter(rows.map(|it| format!("\"{it}\"")));
        let chunk =
            crate::form::chunk_of(values.iter().map(|it| (None, [label, "<x:has>", it].map(str::as_bytes))));
        let sought = Vec::from_iter(0..chunk.terms.len() as u32);
        search.push(chunk, Age::NEW, sought).unwrap();
    }
    assert_eq!(search.finish().unwrap().iter().map(|it| it.triples.len()).sum::<usize>(), 10);
}
