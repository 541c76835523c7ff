//! Finds the structures of one part, though their rows may lie in any of its chunks.
//!
//! Each blank node of each chunk gets a number. Rows join numbers, and so do equal labels, which a sort brings together. The least
//! number of a structure is its *root*. A structure within one chunk is shaped where it lies, mostly [at once](crate::settling). The rows of the others are sorted by root.
//!
//! A structure is deleted whole. So if it has a node of a deleted row, all its rows of earlier batches are *dead*. Only the labels of a
//! [remembered](crate::Memory) structure come back. That one is *held*: it gets a shape that no other has.

use std::io;
use std::path::{Path, PathBuf};

use bytemuck::{Pod, Zeroable};
use hashbrown::HashMap;
use tessera_spill::{Extent, HashSorter, HashedRecord, Scratch};

use crate::Age;
use crate::bits::Bits;
use crate::hash::Hasher;
use crate::hashed::BlankRows;
use crate::shapes::{NO_NODE, Row, Shape, shapes};

/// What shaping takes at most for a row, in a structure that is all cycles.
pub(crate) const ROW_BYTES: usize = 256;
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
    /// The least nodes of the structures that have been settled.
    settled: Bits,
    /// Once it is [joined](Self::join): the roots of the structures that span chunks, and of those that are held.
    joined: [Bits; 2],
    file: Scratch,
    chunks: Vec<Waiting>,
}

struct Waiting {
    nodes: std::ops::Range<usize>,
    batch: u32,
    /// Those that have not been settled. Their ends are positions among the `names`.
    rows: Extent,
    /// For each node of those, its number in the chunk and its name.
    names: Extent,
    /// For each settled structure, its least node in the chunk and its shape.
    settled: Extent,
    anchors: Extent,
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
    /// For each chunk in turn, and then any others. Only the first have anchors.
    Shapes(&'a [Shape], &'a [u32]),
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
            settled: Bits::default(),
            joined: Default::default(),
            file,
            chunks: Vec::new(),
        }
    }

    pub fn node_count(&self) -> usize {
        self.parents.len()
    }

    pub fn push(
        &mut self,
        blank @ BlankRows { labels, rows, deleted, held, roots, settled, .. }: &BlankRows,
    ) -> io::Result<()> {
        let nodes = self.parents.len()..self.parents.len() + labels.len();
        if nodes.end >= NO_NODE as usize {
            return Err(io::Error::other("a file has over four billion blank nodes. Split it"));
        }
        let (first, numbers) = (nodes.start as u32, nodes.start as u32..nodes.end as u32);
        self.parents.extend(roots.iter().map(|root| first + root).chain(numbers.clone().skip(roots.len())));
        settled.iter().for_each(|it| _ = self.settled.insert((first + it.root) as usize));
        for row in rows.iter().filter(|row| roots.is_empty() && !row.ends.contains(&NO_NODE)) {
            join(&mut self.parents, row.ends.map(|node| first + node));
        }
        deleted.iter().for_each(|node| _ = self.deleted.insert((first + node) as usize));
        self.held.extend(held.iter().map(|node| first + node));
        let numbered = labels.iter().zip(numbers).map(|(label, node)| label >> 32 << 32 | u128::from(node));
        self.labels.extend(&Vec::from_iter(numbered))?;
        self.keep(nodes, blank).map(|it| self.chunks.push(it))
    }

    fn keep(&mut self, nodes: std::ops::Range<usize>, blank: &BlankRows) -> io::Result<Waiting> {
        let (mut positions, mut names) = (vec![NO_NODE; blank.labels.len()], Vec::new());
        let mut position = |node: u32| {
            let Some(position) = positions.get_mut(node as usize) else { return NO_NODE };
            if *position == NO_NODE {
                *position = names.len() as u32;
                names.push([node.into(), (blank.labels[node as usize] as u64).max(1)]);
            }
            *position
        };
        let rows =
            Vec::from_iter(blank.rows.iter().map(|row| Row { ends: row.ends.map(&mut position), ..*row }));
        let (rows, names, settled) = (
            self.file.append(&rows)?,
            self.file.append::<[u64; 2]>(&names)?,
            self.file.append(&blank.settled)?,
        );
        Ok(Waiting {
            nodes,
            batch: blank.batch,
            rows,
            names,
            settled,
            anchors: self.file.append(&blank.anchors)?,
        })
    }

    /// Comes after the last chunk. If a structure was settled too soon, all rows of its chunk are read `again`, by its number and age.
    pub fn join(&mut self, again: impl Fn(usize, Age) -> io::Result<BlankRows>) -> io::Result<()> {
        let labels = std::mem::replace(&mut self.labels, HashSorter::new(&self.folder, 0));
        let spans_chunks = join_labels(labels, &mut self.parents)?;
        let mut held = bury(&self.chunks, &self.deleted, &mut self.parents);
        let roots = self.held.iter().map(|node| self.parents[*node as usize]);
        roots.filter(|root| *root != NO_NODE).for_each(|root| _ = held.insert(root as usize));
        let is_open = |root: usize| spans_chunks.has(root) && !held.has(root);
        let too_soon = self.settled.iter().filter(|node| is_open(self.parents[*node] as usize));
        let mut numbers =
            Vec::from_iter(too_soon.map(|node| self.chunks.partition_point(|it| it.nodes.end <= node)));
        numbers.dedup();
        for number in numbers {
            let (nodes, age) =
                (self.chunks[number].nodes.clone(), Age { batch: self.chunks[number].batch, is_exact: true });
            let blank = again(number, age)?;
            if blank.labels.len() != nodes.len() {
                return Err(crate::select::lacking());
            }
            self.chunks[number] = self.keep(nodes, &blank)?;
        }
        self.joined = [spans_chunks, held];
        Ok(())
    }

    /// Gives `take` each living structure once, and says how many were too large. Such a one gets a shape that no other has.
    pub fn find(self, hasher: &Hasher, mut take: impl FnMut(Found) -> io::Result<()>) -> io::Result<u64> {
        let [spans_chunks, held] = self.joined;
        let mut spanning = HashSorter::new(&self.folder, self.memory_bytes / SORTER_DIVISOR);
        let counts = |root: u32| root != NO_NODE && !held.has(root as usize);
        for chunk in &self.chunks {
            let (mut rows, mut names, mut settled, mut named) =
                (Vec::<Row>::new(), Vec::<[u64; 2]>::new(), Vec::<Shape>::new(), Vec::new());
            let all = &self.parents[chunk.nodes.clone()];
            take(Found::Roots(all))?;
            self.file.read_onto(chunk.rows, &mut rows)?;
            self.file.read_onto(chunk.names, &mut names)?;
            self.file.read_onto(chunk.settled, &mut settled)?;
            let roots = Vec::from_iter(names.iter().map(|[node, _]| all[*node as usize]));
            rows.retain(|&Row { ends, rest }| {
                let root = roots[ends[0].min(ends[1]) as usize];
                let spans = spans_chunks.has(root as usize);
                if spans && counts(root) {
                    let names = ends.map(|node| names.get(node as usize).map_or(0, |it| it[1]));
                    let root = u64::from(root.wrapping_mul(0x9e37_79b1)) << 32 | u64::from(root);
                    named.push(NamedRow { root, names, rest });
                }
                !spans && counts(root)
            });
            spanning.extend(&named)?;
            let mut found = shapes(hasher, &mut rows, &roots, names.iter().map(|it| it[1]));
            found.extend(
                settled
                    .iter()
                    .map(|it| Shape { root: all[it.root as usize], ..*it })
                    .filter(|it| counts(it.root)),
            );
            let mut anchors = Vec::new();
            self.file.read_onto(chunk.anchors, &mut anchors)?;
            take(Found::Shapes(&found, &anchors_of(&found, &anchors, (chunk.nodes.start, all))))?;
        }
        let (rows_max, mut oversized) = (self.memory_bytes / ROW_BYTES, 0);
        drop((self.parents, self.file));
        for_whole_structures(spanning, rows_max, |found| match found {
            Ok(rows) => take(Found::Shapes(&shapes_of_named(hasher, rows), &[])),
            Err(root) => {
                oversized += 1;
                take(Found::Shapes(&[Shape::unique(root)], &[]))
            }
        })?;
        take(Found::Shapes(&Vec::from_iter(held.iter().map(|root| Shape::unique(root as u32))), &[]))?;
        take(Found::Held(held)).map(|()| oversized)
    }
}

/// For some `shapes` within a chunk, given the number of its first node and the roots of all. Of several subjects the least hash wins, as it will next time.
fn anchors_of(shapes: &[Shape], hanging: &[[u32; 3]], (first, roots): (usize, &[u32])) -> Vec<u32> {
    let mut least = vec![(u32::MAX, NO_NODE); roots.len()];
    for &[node, hash, subject] in hanging {
        if let Some(least) = least.get_mut((roots[node as usize] as usize).wrapping_sub(first)) {
            *least = (hash, subject).min(*least);
        }
    }
    shapes
        .iter()
        .map(|it| least.get((it.root as usize).wrapping_sub(first)).map_or(NO_NODE, |it| it.1))
        .collect()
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
    let (mut nodes, mut roots, mut labels) = (HashMap::with_capacity(named.len()), Vec::new(), Vec::new());
    let mut rows = Vec::from_iter(named.iter().map(|&NamedRow { root, names, rest }| {
        let ends = names.map(|name| match name {
            0 => NO_NODE,
            _ => *nodes.entry((root, name)).or_insert_with(|| {
                roots.push(root as u32);
                labels.push(name);
                roots.len() as u32 - 1
            }),
        });
        Row { ends, rest }
    }));
    drop(nodes);
    shapes(hasher, &mut rows, &roots, labels.into_iter())
}
