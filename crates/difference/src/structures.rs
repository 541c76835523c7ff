//! Finds the structures of one part, though their rows may lie in any of its chunks.
//!
//! Each blank node of each chunk gets a number. Rows join numbers, and so do equal labels, which a sort brings together. The least
//! number of a structure is its *root*. A structure within one chunk is shaped where it lies. The rows of the others are sorted by root.
//!
//! A structure is deleted whole. So if it has a node of a deleted row, all its rows of earlier batches are *dead*. Only the labels of a
//! [remembered](crate::Memory) structure come back. That one is *held*: it gets a shape that no other has.

use std::io;
use std::path::{Path, PathBuf};

use bytemuck::{Pod, Zeroable};
use hashbrown::HashMap;
use tessera_spill::{Extent, HashSorter, HashedRecord, Scratch};

use crate::bits::Bits;
use crate::hash::Hasher;
use crate::hashed::BlankRows;
use crate::shapes::{NO_NODE, Row, Shape, shapes};

/// What shaping takes at most for a row, in a structure that is all cycles.
const ROW_BYTES: usize = 256;
/// Structures that span chunks are shaped together until they have so many rows.
const ROWS_AT_ONCE: usize = 1 << 13;

pub(crate) struct Structures {
    folder: PathBuf,
    memory_bytes: usize,
    /// 96 bits of each label's hash, and its node.
    labels: HashSorter<u128>,
    /// Each node leads to a lesser one of its structure, or to itself.
    parents: Vec<u32>,
    deleted: Bits,
    held: Vec<u32>,
    file: Scratch,
    chunks: Vec<Waiting>,
}

struct Waiting {
    nodes: std::ops::Range<usize>,
    batch: u32,
    rows: Extent,
    names: Extent,
}

/// A row of a structure that spans chunks. A node's name is 64 bits of its label's hash, and 0 is none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct NamedRow {
    /// The lower half is the root, and the upper half a hash of it.
    root: u64,
    names: [u64; 2],
    rest: [u64; 2],
}

impl HashedRecord for NamedRow {
    #[inline]
    fn leading_bits(&self) -> u64 {
        self.root
    }
}

/// What sorts the labels, and the rows of the structures that span chunks, has this part of the memory.
const SORTER_DIVISOR: usize = 8;

/// What is known of a part once all its chunks are.
pub(crate) enum Found<'a> {
    /// For each chunk in turn, the root of each node. That of a dead structure is [`NO_NODE`].
    Roots(&'a [u32]),
    Shapes(&'a [Shape]),
    /// The roots of the structures that are held.
    Held(Bits),
}

impl Structures {
    pub fn new(folder: &Path, memory_bytes: usize) -> Self {
        let (labels, file) = (HashSorter::new(folder, memory_bytes / SORTER_DIVISOR), Scratch::new(folder));
        Self {
            folder: folder.to_owned(),
            memory_bytes,
            labels,
            parents: Vec::new(),
            deleted: Bits::default(),
            held: Vec::new(),
            file,
            chunks: Vec::new(),
        }
    }

    pub fn node_count(&self) -> usize {
        self.parents.len()
    }

    pub fn push(&mut self, BlankRows { labels, rows, deleted, held, batch }: &BlankRows) -> io::Result<()> {
        let nodes = self.parents.len()..self.parents.len() + labels.len();
        if nodes.end >= NO_NODE as usize {
            return Err(io::Error::other("a file has over four billion blank nodes. Split it"));
        }
        let (first, numbers) = (nodes.start as u32, nodes.start as u32..nodes.end as u32);
        self.parents.extend(numbers.clone());
        for row in rows.iter().filter(|row| !row.ends.contains(&NO_NODE)) {
            join(&mut self.parents, row.ends.map(|node| first + node));
        }
        deleted.iter().for_each(|node| _ = self.deleted.insert((first + node) as usize));
        self.held.extend(held.iter().map(|node| first + node));
        let numbered = labels.iter().zip(numbers).map(|(label, node)| label >> 32 << 32 | u128::from(node));
        self.labels.extend(&Vec::from_iter(numbered))?;
        let names = Vec::from_iter(labels.iter().map(|label| (*label as u64).max(1)));
        let (rows, names) = (self.file.append(rows)?, self.file.append(&names)?);
        self.chunks.push(Waiting { nodes, batch: *batch, rows, names });
        Ok(())
    }

    /// Gives `take` each living structure once, and says how many were too large. Such a one gets a shape that no other has.
    pub fn find(mut self, hasher: &Hasher, mut take: impl FnMut(Found) -> io::Result<()>) -> io::Result<u64> {
        let spans_chunks = join_labels(self.labels, &mut self.parents)?;
        let mut held = bury(&self.chunks, &self.deleted, &mut self.parents);
        let roots = self.held.iter().map(|node| self.parents[*node as usize]);
        roots.filter(|root| *root != NO_NODE).for_each(|root| _ = held.insert(root as usize));
        let mut spanning = HashSorter::new(&self.folder, self.memory_bytes / SORTER_DIVISOR);
        let (mut rows, mut names, mut named) = (Vec::<Row>::new(), Vec::<u64>::new(), Vec::new());
        for chunk in &self.chunks {
            let roots = &self.parents[chunk.nodes.clone()];
            take(Found::Roots(roots))?;
            self.file.read_onto(chunk.rows, &mut rows)?;
            self.file.read_onto(chunk.names, &mut names)?;
            rows.retain(|&Row { ends, rest }| {
                let root = roots[ends[0].min(ends[1]) as usize];
                if held.has(root as usize) {
                    return false;
                }
                let spans = spans_chunks.has(root as usize);
                if spans {
                    let names = ends.map(|node| names.get(node as usize).copied().unwrap_or(0));
                    let root = u64::from(root.wrapping_mul(0x9e37_79b1)) << 32 | u64::from(root);
                    named.push(NamedRow { root, names, rest });
                }
                !spans && root != NO_NODE
            });
            spanning.extend(&named)?;
            take(Found::Shapes(&shapes(hasher, &mut rows, roots)))?;
            rows.clear();
            names.clear();
            named.clear();
        }
        let (rows_max, mut oversized) = (self.memory_bytes / ROW_BYTES, 0);
        drop((self.parents, self.file));
        for_whole_structures(spanning, rows_max, |found| match found {
            Ok(rows) => take(Found::Shapes(&shapes_of_named(hasher, rows))),
            Err(root) => {
                oversized += 1;
                take(Found::Shapes(&[(root, fastrand::u128(..))]))
            }
        })?;
        take(Found::Shapes(&Vec::from_iter(held.iter().map(|root| (root as u32, fastrand::u128(..))))))?;
        take(Found::Held(held)).map(|()| oversized)
    }
}

/// Takes the `roots` from the nodes of dead rows and of deletions. Gives those of the structures that have come back since.
fn bury(chunks: &[Waiting], deleted: &Bits, roots: &mut [u32]) -> Bits {
    let (mut dead, mut back, mut latest_first) = (Bits::default(), Bits::default(), Vec::from_iter(chunks));
    latest_first.sort_by_key(|it| std::cmp::Reverse(it.batch));
    for batch in latest_first.chunk_by(|one, other| one.batch == other.batch) {
        let nodes = || batch.iter().flat_map(|it| it.nodes.clone());
        for node in nodes() {
            if dead.has(roots[node] as usize) {
                roots[node] = NO_NODE;
            }
        }
        for node in nodes().filter(|node| deleted.has(*node)) {
            let root = std::mem::replace(&mut roots[node], NO_NODE);
            _ = root != NO_NODE && dead.insert(root as usize);
        }
    }
    roots.iter().filter(|root| dead.has(**root as usize)).for_each(|root| _ = back.insert(*root as usize));
    back
}

/// Leads each node straight to its root, and gives the roots of the structures that span chunks.
fn join_labels(labels: HashSorter<u128>, parents: &mut [u32]) -> io::Result<Bits> {
    let (mut is_shared, mut previous) = (Bits::default(), None::<u128>);
    labels.for_each_sorted(|labels| {
        for &label in labels {
            if let Some(same) = previous.replace(label).filter(|it| it >> 32 == label >> 32) {
                join(parents, [same as u32, label as u32]);
                is_shared.insert(label as u32 as usize);
            }
        }
        Ok(())
    })?;
    for node in 0..parents.len() {
        parents[node] = parents[parents[node] as usize];
        if is_shared.has(node) {
            is_shared.insert(parents[node] as usize);
        }
    }
    Ok(is_shared)
}

#[inline]
pub(crate) fn join(parents: &mut [u32], nodes: [u32; 2]) {
    let [one, other] = nodes.map(|mut node| {
        while parents[node as usize] != node {
            parents[node as usize] = parents[parents[node as usize] as usize];
            node = parents[node as usize];
        }
        node
    });
    parents[one.max(other) as usize] = one.min(other);
}

/// Gives `take` the rows of some whole structures at a time, or the root of one that has more than `rows_max` distinct rows.
fn for_whole_structures(
    sorter: HashSorter<NamedRow>,
    rows_max: usize,
    mut take: impl FnMut(Result<&[NamedRow], u32>) -> io::Result<()>,
) -> io::Result<()> {
    let (mut rows, mut start, mut oversized) = (Vec::<NamedRow>::new(), 0, None);
    sorter.for_each_sorted(|slice| {
        for row in slice {
            if oversized == Some(row.root) || rows.last() == Some(row) {
                continue;
            }
            if rows.last().is_none_or(|last| last.root != row.root) {
                if rows.len() >= ROWS_AT_ONCE {
                    take(Ok(&rows))?;
                    rows.clear();
                }
                start = rows.len();
            }
            rows.push(*row);
            if rows.len() - start > rows_max {
                rows.truncate(start);
                take(Err(*oversized.insert(row.root) as u32))?;
            }
        }
        Ok(())
    })?;
    take(Ok(&rows))
}

fn shapes_of_named(hasher: &Hasher, named: &[NamedRow]) -> Vec<Shape> {
    let (mut nodes, mut roots) = (HashMap::with_capacity(named.len()), Vec::new());
    let mut rows = Vec::from_iter(named.iter().map(|&NamedRow { root, names, rest }| {
        let ends = names.map(|name| match name {
            0 => NO_NODE,
            _ => *nodes.entry((root, name)).or_insert_with(|| {
                roots.push(root as u32);
                roots.len() as u32 - 1
            }),
        });
        Row { ends, rest }
    }));
    drop(nodes);
    shapes(hasher, &mut rows, &roots)
}
