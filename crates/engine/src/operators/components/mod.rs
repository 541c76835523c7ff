//! Connected components of links that are spread over all workers, in a logarithmic number of exchanges.
//!
//! Each vertex hooks onto its least neighbour, pointer jumping flattens the trees that result, and the links
//! between different trees are the next, smaller problem. Once that is small, each worker finishes it.

mod links;
mod roots;

use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use indexmap::IndexSet;
use petgraph::unionfind::UnionFind;

pub(crate) use self::{
    links::{FoundLinks, Known, Link, Links, SentLinks, Vertex},
    roots::{Roots, StoredVertex},
};
use crate::{algorithms::hash_words, dataflow::Exchange};

type Parents<V> = HashMap<V, V>;

/// Pairs each vertex that has links with the one that stands for its component. A worker gets at least its own vertices.
pub(crate) fn roots<V: Vertex>(links: Known<V>, exchange: &mut Exchange, work: &mut u64) -> Vec<(V, V)> {
    let (Known::All(links) | Known::Around(links), is_all) = (&links, matches!(links, Known::All(_)));
    *work += links.len() as u64;
    if is_all {
        return union_find(links.iter().copied());
    }
    let least =
        |around: &[Link<V>]| around.iter().flat_map(|&(a, b)| [a, b]).min_by_key(|&end| scrambled(end));
    let mut parents: Parents<V> =
        links.chunk_by(|a, b| a.0 == b.0).filter_map(|around| Some((around[0].0, least(around)?))).collect();
    flatten(&mut parents, exchange, work);

    let halfway = links.iter().filter(|(a, b)| a < b).map(|(a, b)| (b.partition(), (*b, parents[a])));
    let halfway: Vec<Link<V>> = exchange.shuffle(halfway);
    *work += halfway.len() as u64;
    let mut between: Vec<Link<V>> =
        halfway.into_iter().map(|(b, a)| (a, parents[&b])).filter(|(a, b)| a != b).collect();
    between.sort_unstable();
    between.dedup();

    let smaller = Links::exchange(between.into(), (), exchange).0.into_known(exchange);
    let is_known_to_all = matches!(smaller, Known::All(_));
    let mut above: Parents<V> = roots(smaller, exchange, work).into_iter().collect();
    if !is_known_to_all {
        above = grandparents(parents.values().copied(), &above, exchange, work).unwrap_or_default();
    }
    parents
        .into_iter()
        .map(|(vertex, parent)| (vertex, above.get(&parent).copied().unwrap_or(parent)))
        .collect()
}

/// An order that has nothing to do with how the links were written, so that trees are shallow.
fn scrambled(vertex: impl Vertex) -> u64 {
    hash_words(0, [vertex.term().bits(), 1])
}

/// Replaces each parent by its own parent until all are roots.
fn flatten<V: Vertex>(parents: &mut Parents<V>, exchange: &mut Exchange, work: &mut u64) {
    let mut climbing: Vec<V> =
        parents.iter().filter(|(own, parent)| own != parent).map(|(own, _)| *own).collect();
    while let Some(above) = grandparents(climbing.iter().map(|own| parents[own]), parents, exchange, work) {
        climbing.retain(|own| {
            above.get(&parents[own]).map(|&grandparent| parents.insert(*own, grandparent)).is_some()
        });
    }
}

/// Asks the owners of some `parents` what those have `above` them. The answer leaves out the roots, and is `None` if no worker asked.
fn grandparents<V: Vertex>(
    parents: impl Iterator<Item = V>,
    above: &Parents<V>,
    exchange: &mut Exchange,
    work: &mut u64,
) -> Option<Parents<V>> {
    let parents: HashSet<V> = parents.collect();
    let answers = exchange.ask(parents.iter().map(|&parent| (parent.partition(), parent)), |_, asked| {
        *work += asked.len() as u64;
        asked.iter().map(|parent| *above.get(parent).unwrap_or(parent)).collect()
    })?;
    Some(parents.into_iter().zip(answers).filter(|(parent, above)| parent != above).collect())
}

/// Each vertex of `links` with its component's root.
pub(crate) fn union_find<V: Vertex>(links: impl IntoIterator<Item = Link<V>>) -> Vec<(V, V)> {
    let mut forest = Forest::new();
    links.into_iter().for_each(|link| forest.join(link));
    forest.into_roots()
}

/// The components of some links, in memory that depends only on the number of vertices.
pub(crate) struct Forest<V> {
    vertices: IndexSet<V, DefaultHashBuilder>,
    /// Of the positions of the vertices.
    sets: UnionFind<usize>,
}

impl<V: Vertex> Forest<V> {
    pub fn new() -> Self {
        Self { vertices: IndexSet::default(), sets: UnionFind::new_empty() }
    }

    pub fn join(&mut self, (a, b): Link<V>) {
        let [a, b] = [a, b].map(|vertex| match self.vertices.insert_full(vertex) {
            (_, true) => self.sets.new_set(),
            (position, false) => position,
        });
        self.sets.union(a, b);
    }

    pub fn are_joined(&mut self, a: V, b: V) -> bool {
        let [a, b] =
            [a, b].map(|it| self.vertices.get_index_of(&it).map(|position| self.sets.find_mut(position)));
        a.is_some() && a == b
    }

    /// How many vertices it has.
    pub fn len(&self) -> usize {
        self.vertices.len()
    }

    /// Each vertex with its component's root, which is the least in the [`scrambled`] order.
    pub fn into_roots(self) -> Vec<(V, V)> {
        let (sets, mut least) = (self.sets.into_labeling(), Vec::from_iter(self.vertices.iter().copied()));
        for (&set, &vertex) in sets.iter().zip(&self.vertices) {
            least[set] = std::cmp::min_by_key(least[set], vertex, |&it| scrambled(it));
        }
        let roots = sets.into_iter().map(|set| least[set]);
        self.vertices.iter().copied().zip(roots).collect()
    }
}
