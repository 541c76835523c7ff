//! Hashes structures without their labels. Two have one *shape* only if they are the same but for labels, and two such trees always do.
//!
//! Each node sums the hashes of its rows that have no other node. Then all leaves are folded into their neighbours, round by round, which
//! takes linear time however deep a tree is. A tree ends as one node. What is left of any other structure has [cycles].

use bytemuck::{Pod, Zeroable};

use crate::cycles;
use crate::hash::{Hasher, Secret};

pub(crate) const NO_NODE: u32 = u32::MAX;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Shape {
    pub root: u32,
    /// The sum of its nodes' [names](name_of), which tells it from an equal structure with other labels.
    pub name: u32,
    pub hash: [u64; 2],
}

impl Shape {
    /// One that no other structure has.
    pub fn unique(root: u32) -> Self {
        Self { root, name: 0, hash: bytemuck::cast(fastrand::u128(..)) }
    }
}

/// Given the hash of a node's `label`.
#[inline]
pub(crate) fn name_of(label: u64) -> u32 {
    (label >> 32) as u32
}

/// A row with a blank node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Row {
    /// The subject and the object, where they are blank.
    pub ends: [u32; 2],
    /// The hash of its other terms and its graph.
    pub rest: [u64; 2],
}

impl Row {
    #[inline]
    pub fn new(ends: [u32; 2], rest: u128) -> Self {
        Self { ends, rest: bytemuck::cast(rest) }
    }

    #[inline]
    pub fn hash(&self) -> u128 {
        bytemuck::cast(self.rest)
    }

    #[inline]
    pub fn first_node(&self) -> usize {
        self.ends[0].min(self.ends[1]) as usize
    }

    /// Whether it joins two nodes.
    #[inline]
    pub fn is_link(&self) -> bool {
        self.ends[0].max(self.ends[1]) != NO_NODE && self.ends[0] != self.ends[1]
    }
}

#[derive(Clone, Copy, Default)]
struct Node {
    sum: u128,
    name: u32,
    links: u32,
    /// The positions of those links, combined by exclusive or. So a leaf knows its link.
    positions: u32,
    /// It has rows, and has not been folded away.
    is_left: bool,
}

/// Of the whole structures that the `rows` make up, given the root of each node and the hash of its label.
pub(crate) fn shapes(
    hasher: &Hasher,
    rows: &mut Vec<Row>,
    roots: &[u32],
    labels: impl Iterator<Item = u64>,
) -> Vec<Shape> {
    drop_repeats(rows, roots.len());
    let mut nodes = Vec::from_iter(labels.map(|it| Node { name: name_of(it), ..Node::default() }));
    for (position, row) in (0..).zip(&*rows) {
        if row.is_link() {
            for end in row.ends {
                let node = &mut nodes[end as usize];
                (node.links, node.positions, node.is_left) =
                    (node.links + 1, node.positions ^ position, true);
            }
        } else {
            let node = &mut nodes[row.first_node()];
            (node.sum, node.is_left) = (node.sum.wrapping_add(row.hash()), true);
        }
    }
    fold_leaves(hasher, rows, &mut nodes);

    let centres = nodes.iter().zip(roots).filter(|(node, _)| node.is_left && node.links == 0);
    let (mut found, mut sums): (Vec<_>, Vec<_>) =
        centres.map(|(node, root)| ((*root, node.name), node.sum)).unzip();
    if nodes.iter().any(|node| node.links > 0) {
        rows.retain(|row| row.is_link() && row.ends.iter().all(|&end| nodes[end as usize].is_left));
        let root = |row: &Row| roots[row.first_node()];
        rows.sort_unstable_by_key(root);
        for links in rows.chunk_by(|one, other| root(one) == root(other)) {
            let names =
                links.iter().flat_map(|it| it.ends).map(|it| std::mem::take(&mut nodes[it as usize].name));
            found.push((root(&links[0]), names.fold(0, u32::wrapping_add)));
            sums.push(cycles::sum(hasher, links, |node| nodes[node as usize].sum));
        }
    }
    sums.iter_mut().for_each(|sum| *sum = sum.wrapping_add(hasher.secret(Secret::Shape)));
    hasher.scramble(&mut sums);
    found
        .into_iter()
        .zip(sums)
        .map(|((root, name), sum)| Shape { root, name, hash: bytemuck::cast(sum) })
        .collect()
}

/// Sorts only the rows of the nodes at which a small filter has seen a row twice.
fn drop_repeats(rows: &mut Vec<Row>, node_count: usize) {
    let mut filters = vec![0_u64; node_count];
    for row in &*rows {
        let hash = row.rest[0] ^ u64::from(row.ends[0] ^ row.ends[1]).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bits = 1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63);
        let filter = &mut filters[row.first_node()];
        *filter = if *filter & bits == bits { u64::MAX } else { *filter | bits };
    }
    let mut doubtful = Vec::from_iter(rows.extract_if(.., |row| filters[row.first_node()] == u64::MAX));
    doubtful.sort_unstable();
    doubtful.dedup();
    rows.append(&mut doubtful);
}

fn fold_leaves(hasher: &Hasher, rows: &[Row], nodes: &mut [Node]) {
    let mut leaves = Vec::from_iter((0..nodes.len() as u32).filter(|&node| nodes[node as usize].links == 1));
    let (mut folds, mut hashes) = (Vec::new(), Vec::new());
    let secrets = [Secret::LeafIsObject, Secret::LeafIsSubject].map(|it| hasher.secret(it));
    while !leaves.is_empty() {
        // A round looks at all its leaves before it changes any node, so that their order does not count.
        for leaf in leaves.drain(..).filter(|&leaf| nodes[leaf as usize].links == 1) {
            let Node { sum, positions: position, .. } = nodes[leaf as usize];
            let link = &rows[position as usize];
            let (is_subject, neighbour) = (link.ends[0] == leaf, link.ends[0] ^ link.ends[1] ^ leaf);
            // Of the last two nodes the subject stays.
            if !(is_subject && nodes[neighbour as usize].links == 1) {
                folds.push((leaf, neighbour, position));
                hashes.push(sum.wrapping_add(link.hash()).wrapping_add(secrets[usize::from(is_subject)]));
            }
        }
        hasher.scramble(&mut hashes);
        for ((leaf, neighbour, position), hash) in folds.drain(..).zip(hashes.drain(..)) {
            let name = std::mem::take(&mut nodes[leaf as usize]).name;
            let node = &mut nodes[neighbour as usize];
            node.name = node.name.wrapping_add(name);
            (node.sum, node.links, node.positions) =
                (node.sum.wrapping_add(hash), node.links - 1, node.positions ^ position);
            if node.links == 1 {
                leaves.push(neighbour);
            }
        }
    }
}
