//! The components of more links than fit the memory.
//!
//! They are taken a portion at a time. The ends of a portion's links are replaced by their roots so far, and the components of those
//! links are found. Each vertex that ceases to be a root has its parent stored, at its owner. A component's root is its
//! least vertex in a scrambled order, so the way to a root is expected to be logarithmic.

use std::sync::Arc;

use hashbrown::HashMap;
use tessera_store::{Entry, Id, Order, Partition, Segment, SortedRun, Span, segments_to_merge};

use super::{Link, Links, Vertex, roots};
use crate::{
    dataflow::{Any, Exchange, Pile, Port},
    state::{SPILLED_BYTES_MIN, keep_briefly},
};

/// A vertex that is a term in one of several graphs. No link joins two of those.
pub(crate) trait StoredVertex: Vertex {
    /// What its entries have in place of a predicate.
    fn graph(self) -> Id;

    /// Another vertex of the same graph.
    fn with_term(self, term: Id) -> Self;
}

/// Knows the root of each vertex. It is the same variant on all workers.
pub(crate) enum Roots<V> {
    /// At least those of this worker's vertices that have links.
    Held(HashMap<V, V>),
    /// The parents of this worker's vertices, of whichever of its partitions.
    Stored(Partition),
}

impl<V: StoredVertex> Roots<V> {
    /// Finds the components of all workers' `links`, of which each sends so many at a time as it has `room` for. The `other` port
    /// travels in the first exchange.
    pub fn of<P: Port>(
        links: Pile<Link<V>>,
        room: usize,
        other: P,
        exchange: &mut Exchange,
        work: &mut u64,
    ) -> (Self, P::Output) {
        let (mut left, mut portions) = (links.len(), links.into_portions(room));
        let mut next = || {
            let portion = portions.next().unwrap_or_default();
            left -= portion.len();
            (portion, Any(left > 0))
        };
        let (portion, more) = next();
        let (links, (other, mut more)) = Links::exchange(portion.into(), (other, more), exchange);
        let found = roots(links.into_known(exchange), exchange, work);
        if !more {
            return (Self::Held(found.into_iter().collect()), other);
        }
        let mut parents = Partition::new(0, Vec::new());
        store(found, &mut parents, exchange);
        while more {
            let (portion, any_left) = next();
            let ends =
                climb(portion.into_iter().flat_map(|(a, b)| [a, b]).collect(), &parents, exchange, work);
            let between = Vec::from_iter(ends.chunks(2).map(|it| (it[0], it[1])).filter(|(a, b)| a != b));
            let links;
            (links, more) = Links::exchange(between.into(), any_left, exchange);
            store(roots(links.into_known(exchange), exchange, work), &mut parents, exchange);
        }
        (Self::Stored(parents), other)
    }

    /// Calls `take` with each of `items` and the root of its `vertex`, which is this worker's. All workers must call it, since it
    /// may take exchanges, for as many items at a time as there is `room` for.
    pub fn for_each<T>(
        &self,
        (mut items, room): (impl Iterator<Item = T>, usize),
        vertex: impl Fn(&T) -> V,
        exchange: &mut Exchange,
        work: &mut u64,
        mut take: impl FnMut(T, V, &mut Exchange),
    ) {
        match self {
            Self::Held(roots) => items.for_each(|item| {
                let own = vertex(&item);
                take(item, *roots.get(&own).unwrap_or(&own), exchange);
            }),
            Self::Stored(parents) => loop {
                let portion = Vec::from_iter(items.by_ref().take(room));
                if !exchange.complete(Any(!portion.is_empty())) {
                    break;
                }
                let roots = climb(portion.iter().map(&vertex).collect(), parents, exchange, work);
                portion.into_iter().zip(roots).for_each(|(item, root)| take(item, root, exchange));
            },
        }
    }
}

/// Adds to the `parents` those of the `roots` that are for this worker's vertices.
fn store<V: StoredVertex>(roots: Vec<(V, V)>, parents: &mut Partition, exchange: &Exchange) {
    let (execution, segments) = (exchange.execution, &mut parents.segments);
    let is_new = |&(own, root): &(V, V)| own != root && execution.owners[own.partition()] == exchange.index();
    let entry = |(own, root): (V, V)| Entry::new(own.graph(), own.term(), root.term());
    let mut entries = Vec::from_iter(roots.into_iter().filter(is_new).map(entry));
    if entries.is_empty() {
        return;
    }
    entries.sort_unstable();
    let by_subject = keep_briefly(SortedRun::of_sorted(&entries), execution);
    segments.push(Arc::new(Segment { by_subject, ..Segment::default() }));
    let bytes = Vec::from_iter(segments.iter().map(|segment| segment.bytes()));
    if let Some(range) = segments_to_merge(&bytes, execution.tuning.merge_fan_in) {
        let merged = Segment::merge(&segments[range.clone()], SPILLED_BYTES_MIN, &execution.tuning.scratch);
        segments.splice(range, [Arc::new(merged)]);
    }
}

/// The root of each of the `vertices`.
fn climb<V: StoredVertex>(
    mut vertices: Vec<V>,
    parents: &Partition,
    exchange: &mut Exchange,
    work: &mut u64,
) -> Vec<V> {
    let mut climbing = Vec::from_iter(0..vertices.len());
    loop {
        climbing.sort_unstable_by_key(|&position| vertices[position]);
        let mut asked = Vec::from_iter(climbing.iter().map(|&position| vertices[position]));
        asked.dedup();
        let answers = exchange.ask(asked.iter().map(|&it| (it.partition(), it)), |_, mut asked| {
            *work += asked.len() as u64;
            let mut reader = parents.stored_reader(Order::BySubject);
            for vertex in &mut asked {
                let span = Span::key(vertex.graph(), vertex.term());
                reader.for_each(span, |entry| *vertex = vertex.with_term(entry.value()));
            }
            asked
        });
        let (Some(answers), mut place) = (answers, 0) else { return vertices };
        climbing.retain(|&position| {
            place += usize::from(asked[place] != vertices[position]);
            vertices[position] = answers[place];
            answers[place] != asked[place]
        });
    }
}
