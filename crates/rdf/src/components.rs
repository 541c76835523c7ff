//! Names blank nodes after the structure that they are part of, so that two releases of a graph agree on the
//! labels of the structures that did not change.
//!
//! A structure is a connected component: blank nodes that triples join, with all their triples. Each node gets a colour,
//! a hash of its surroundings, as in the Weisfeiler-Leman test. Its label is the hash of its component's colours, and
//! its rank there. Different nodes always get different labels, so colours that fail to tell two apart can do no
//! worse than relabel a structure that is the same.

use hashbrown::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Action, Chunk, ChunkBuilder, IdentityHash, Kind, Scope, Terms, term_hash};

/// How many triples far a colour looks. It is fixed, so that no component's labels depend on another's.
const ROUNDS: usize = 6;

impl Chunk {
    /// The triples without a blank node, and those with one; unless there are none of those.
    pub fn split_off_blank(&self) -> Option<[Self; 2]> {
        let is_blank = |term: &[u8]| Kind::of(term) == Kind::Blank;
        self.terms.iter().find(|term| is_blank(term))?;
        let mut parts = [ChunkBuilder::default(), ChunkBuilder::default()];
        for (action, graph, triples) in self.changes() {
            for triple in triples {
                let triple = triple.map(|position| self.terms.get(position as usize));
                parts[usize::from(triple.into_iter().any(is_blank))].push(action, self.graph(graph), triple);
            }
        }
        Some(parts.map(ChunkBuilder::finish))
    }

    /// The same changes, with each blank node taken for one that a file in `scope` names so.
    #[must_use]
    pub fn in_scope(self, scope: &Scope) -> Self {
        let mut terms = Terms::default();
        for term in self.terms.iter() {
            terms.push(term.strip_prefix(b"_:").map(|label| scope.label(label)).as_deref().unwrap_or(term));
        }
        Self { terms, ..self }
    }

    /// A bit for the [`group_of_graph`] of each node that was labelled by its structure, and that this chunk adds a triple about.
    pub fn groups_of_added_nodes(&self) -> u64 {
        let bit = |term| Scope::group_of_node(term).and_then(|it| 1u64.checked_shl(it.into())).unwrap_or(0);
        if self.terms.iter().all(|term| bit(term) == 0) {
            return 0;
        }
        let added = self.changes().filter(|(action, ..)| *action == Action::Add);
        let positions = added.flat_map(|(.., triples)| triples.as_flattened());
        positions.fold(0, |bits, &position| bits | bit(self.terms.get(position as usize)))
    }
}

/// One of 64 groups, which the labels of a graph's structures show. Stored data depends on it, so it must never change.
pub fn group_of_graph(graph: Option<&[u8]>) -> u8 {
    (term_hash(graph.unwrap_or_default()) % u64::from(u64::BITS)) as u8
}

/// A term of a triple: a blank node by its number, or any other by its hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Node(u32),
    Other(u64),
}

/// Relabels the blank nodes of `chunks`, which must hold every triple of `graph` that has one. No label is one that
/// another graph could get, or this one with another `salt`.
pub fn label_by_component(chunks: &mut [Chunk], graph: Option<&[u8]>, salt: &str) {
    let (group, salted) =
        (group_of_graph(graph), [graph.unwrap_or_default(), b" ", salt.as_bytes()].concat());
    let graph = Some(salted.as_slice());
    let (mut numbers, mut triples) = (HashMap::<&[u8], u32>::new(), Vec::new());
    let mut nodes_of_chunks = Vec::new();
    for chunk in chunks.iter() {
        let ends = Vec::from_iter(chunk.terms.iter().map(|term| match (Kind::of(term), numbers.len()) {
            (Kind::Blank, next) => End::Node(*numbers.entry(term).or_insert(next as u32)),
            _ => End::Other(term_hash(term)),
        }));
        triples.extend(chunk.triples.iter().map(|triple| triple.map(|position| ends[position as usize])));
        nodes_of_chunks.push(Vec::from_iter(nodes(&ends)));
    }
    triples.sort_unstable();
    triples.dedup();
    let labels = labels(&colours(&triples, numbers.len()), &components(&triples, numbers.len()), graph);
    drop(numbers);

    for (chunk, nodes) in chunks.iter_mut().zip(nodes_of_chunks) {
        let (mut terms, mut nodes) = (Terms::default(), nodes.into_iter());
        for term in chunk.terms.iter() {
            if Kind::of(term) == Kind::Blank {
                let (component, rank) = labels[nodes.next().expect("a number for each blank node")];
                terms.push(&Scope::of_component(group, component).label(rank.to_string().as_bytes()));
            } else {
                terms.push(term);
            }
        }
        chunk.terms = terms;
    }
}

fn nodes(ends: &[End]) -> impl Iterator<Item = usize> {
    ends.iter().filter_map(|end| if let End::Node(node) = end { Some(*node as usize) } else { None })
}

fn hash<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

fn colours(triples: &[[End; 3]], node_count: usize) -> Vec<u64> {
    (0..ROUNDS).fold(vec![0; node_count], |colours, _| {
        let mut next = colours.clone();
        for triple in triples {
            let [subject, predicate, object] = triple.map(|end| match end {
                End::Node(node) => colours[node as usize],
                End::Other(hash) => hash,
            });
            for (place, end) in (0..).zip(triple) {
                if let End::Node(node) = *end {
                    let colour = &mut next[node as usize];
                    *colour = colour.wrapping_add(hash([subject, predicate, object, place]));
                }
            }
        }
        next
    })
}

/// The least node of each node's component.
fn components(triples: &[[End; 3]], node_count: usize) -> Vec<usize> {
    let mut parents = Vec::from_iter(0..node_count);
    let root = |parents: &mut Vec<usize>, mut node: usize| {
        while parents[node] != node {
            parents[node] = parents[parents[node]];
            node = parents[node];
        }
        node
    };
    for triple in triples {
        for (a, b) in nodes(triple).zip(nodes(triple).skip(1)) {
            let (a, b) = (root(&mut parents, a), root(&mut parents, b));
            parents[a.max(b)] = a.min(b);
        }
    }
    (0..node_count).for_each(|node| parents[node] = parents[parents[node]]);
    parents
}

/// For each node, its component's name and its rank there. Components that look alike are numbered.
fn labels(colours: &[u64], components: &[usize], graph: Option<&[u8]>) -> Vec<(u128, usize)> {
    let mut nodes = Vec::from_iter(0..colours.len());
    nodes.sort_by_key(|&node| (components[node], colours[node]));
    let (mut labels, mut copies) = (vec![(0, 0); nodes.len()], HashMap::<u64, u64>::new());
    for component in nodes.chunk_by(|&a, &b| components[a] == components[b]) {
        let shape = component.iter().fold(0, |shape, &node| hash([shape, colours[node]]));
        let copy = *copies.entry(shape).and_modify(|copy| *copy += 1).or_default();
        let name = IdentityHash::of(&[&shape.to_le_bytes(), &copy.to_le_bytes(), graph.unwrap_or_default()]);
        component.iter().enumerate().for_each(|(rank, &node)| labels[node] = (name, rank));
    }
    labels
}
