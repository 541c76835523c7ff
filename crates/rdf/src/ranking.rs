//! Puts the blank nodes of one structure in an order that does not depend on their labels.
//!
//! Each node gets a colour, a hash of its surroundings, as in the Weisfeiler-Leman test. The order is that of a walk from
//! a node of the rarest colour, which takes neighbours by their colours. The walk keeps the parts of two equal branches
//! together, which colours alone cannot. That is exact for trees, which nearly all structures are, and never takes a search.

use xxhash_rust::xxh3::xxh3_64;

/// How many triples far a colour looks at most, which bounds the time for a long list of equal items.
const ROUNDS_MAX: usize = 32;
const UNRANKED: u64 = u64::MAX;

/// A term of a triple: a blank node by its number, or any other by its hash with the top bit set.
pub(crate) type End = u64;

pub(crate) fn node(end: End) -> Option<usize> {
    u32::try_from(end).ok().map(|node| node as usize)
}

/// The blank nodes of a triple, each after its place.
fn nodes(triple: [End; 3]) -> impl Iterator<Item = (u64, usize)> {
    (0..).zip(triple).filter_map(|(place, end)| Some((place, node(end)?)))
}

fn hash<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

/// The hash of a triple in which each node stands for its value.
fn hash_with(values: &[u64], triple: [End; 3]) -> u64 {
    hash(triple.map(|end| node(end).map_or(end, |node| values[node])))
}

/// The least node of each node's structure.
pub(crate) fn components(triples: &[[End; 3]], node_count: usize) -> Vec<usize> {
    let mut parents = Vec::from_iter(0..node_count);
    let root = |parents: &mut Vec<usize>, mut node: usize| {
        while parents[node] != node {
            parents[node] = parents[parents[node]];
            node = parents[node];
        }
        node
    };
    for &triple in triples {
        for ((_, a), (_, b)) in nodes(triple).zip(nodes(triple).skip(1)) {
            let (a, b) = (root(&mut parents, a), root(&mut parents, b));
            parents[a.max(b)] = a.min(b);
        }
    }
    (0..node_count).for_each(|node| parents[node] = parents[parents[node]]);
    parents
}

/// Has a place for each node of all structures.
pub(crate) struct Ranking {
    colours: Vec<u64>,
    next_colours: Vec<u64>,
    ranks: Vec<u64>,
}

impl Ranking {
    pub fn new(node_count: usize) -> Self {
        let colours = vec![0; node_count];
        Self { next_colours: colours.clone(), colours, ranks: vec![UNRANKED; node_count] }
    }

    /// The shape of the structure with these distinct `triples`, and its nodes in order.
    pub fn rank(&mut self, triples: &[[End; 3]]) -> (u64, Vec<usize>) {
        let mut order = vec![self.colour(triples)];
        let mut steps = Vec::new();
        for &triple in triples {
            for ((place, from), (other, to)) in
                nodes(triple).flat_map(|it| nodes(triple).map(move |to| (it, to)))
            {
                if from != to {
                    steps.push((
                        from as u32,
                        hash([hash_with(&self.colours, triple), place, other]),
                        to as u32,
                    ));
                }
            }
        }
        steps.sort_unstable();
        self.ranks[order[0]] = 0;
        let mut walked = 0;
        while let Some(from) = order.get(walked).map(|&node| node as u32) {
            let onward = &steps[steps.partition_point(|step| step.0 < from)..];
            for to in onward.iter().take_while(|step| step.0 == from).map(|step| step.2 as usize) {
                if self.ranks[to] == UNRANKED {
                    self.ranks[to] = order.len() as u64;
                    order.push(to);
                }
            }
            walked += 1;
        }
        (triples.iter().map(|&triple| hash_with(&self.ranks, triple)).fold(0, u64::wrapping_add), order)
    }

    /// Refines the colours until they tell no more nodes apart, and returns a node of the rarest.
    fn colour(&mut self, triples: &[[End; 3]]) -> usize {
        let mut all = Vec::from_iter(triples.iter().flat_map(|&triple| nodes(triple).map(|(_, node)| node)));
        all.sort_unstable();
        all.dedup();
        let mut distinct = 1;
        for _ in 0..ROUNDS_MAX {
            if distinct == all.len() {
                break;
            }
            for &triple in triples {
                let whole = hash_with(&self.colours, triple);
                for (place, node) in nodes(triple) {
                    self.next_colours[node] = self.next_colours[node].wrapping_add(hash([whole, place]));
                }
            }
            all.iter().for_each(|&node| self.colours[node] = self.next_colours[node]);
            all.sort_unstable_by_key(|&node| self.colours[node]);
            if std::mem::replace(&mut distinct, self.alike(&all).count()) == distinct {
                break;
            }
        }
        self.alike(&all).min_by_key(|nodes| nodes.len()).expect("a structure has a node")[0]
    }

    fn alike<'a>(&self, by_colour: &'a [usize]) -> impl Iterator<Item = &'a [usize]> {
        by_colour.chunk_by(|&one, &other| self.colours[one] == self.colours[other])
    }
}
