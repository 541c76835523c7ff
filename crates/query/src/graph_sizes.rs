//! Lists the graphs with their sizes.
//!
//! There may be as many graphs as triples, so no sizes are stored, and a list is a page: the graphs with the lowest
//! ids from some id on. Each page takes one scan of the quads.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Partition, Span};

use crate::{Closure, Reply, Request, View, error::Result, shards::expect_reply};

/// An owner answers after about this many quads.
const SCANNED_MAX: usize = 4 << 20;
/// Bounds the replies that are held at once.
const PARTITIONS_AT_ONCE: usize = 64;

/// How many triples each of the first `limit` graphs from `first` on has, among the quads seen so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GraphSizes {
    first: Id,
    limit: usize,
    pub(crate) sizes: BTreeMap<Id, u64>,
}

impl GraphSizes {
    /// A graph that is pushed out never comes back, so those that stay are counted in full.
    fn add(&mut self, graph: Id, triples: u64) {
        if graph >= self.first {
            *self.sizes.entry(graph).or_default() += triples;
            if self.sizes.len() > self.limit {
                self.sizes.pop_last();
            }
        }
    }

    /// Counts a partition's quads from the triple `start` on. Also says where to go on, if it stopped early.
    pub(crate) fn count(mut self, partition: &Partition, start: Entry) -> Reply {
        let (mut quads, mut last) = (partition.quads(), start);
        for (scanned, quad) in quads.within(Span { start, ..Span::ALL }).enumerate() {
            if scanned >= SCANNED_MAX && quad.triple != last {
                return Reply::GraphSizes(self, Some(quad.triple));
            }
            self.add(quad.graph, 1);
            last = quad.triple;
        }
        Reply::GraphSizes(self, None)
    }
}

/// Some of the graphs that hold any triple.
#[derive(Debug)]
pub struct GraphPage {
    /// The IRI of each, or `None` for the unnamed graph, and its number of triples.
    pub graphs: Vec<(Option<String>, u64)>,
    /// Where the next page starts, if there is one.
    pub next: Option<u64>,
}

impl Closure {
    /// Up to `limit` graphs, from 0 or from where the page before said.
    pub fn graph_page(&self, from: u64, limit: usize) -> Result<GraphPage> {
        let sizes = self.graph_sizes(Id::from_bits(from), limit + 1)?;
        let next = sizes.keys().nth(limit).map(|graph| graph.bits());
        let is_named = |graph: &Id| *graph != Id::UNNAMED_GRAPH;
        let names = self.names(View::Asserted, sizes.keys().copied().filter(is_named).collect())?;
        let iri = |graph| names.iri(graph);
        let listed = |(graph, triples)| (Some(graph).filter(is_named).map(iri), triples);
        Ok(GraphPage { graphs: sizes.into_iter().take(limit).map(listed).collect(), next })
    }

    /// The sizes of up to `limit` graphs from `first` on.
    pub(crate) fn graph_sizes(&self, first: Id, limit: usize) -> Result<BTreeMap<Id, u64>> {
        let none = GraphSizes { first, limit, sizes: BTreeMap::new() };
        let mut all = none.clone();
        let mut waiting = Vec::from_iter((0..self.layout().partitions).map(|index| (index, Span::ALL.start)));
        while !waiting.is_empty() {
            let asked = waiting.split_off(waiting.len().saturating_sub(PARTITIONS_AT_ONCE));
            let requests =
                asked.iter().map(|&(index, start)| (index, Request::GraphSizes(none.clone(), start)));
            for (reply, (index, _)) in self.ask(requests.collect())?.into_iter().zip(asked) {
                let (part, rest) = expect_reply!(reply, Reply::GraphSizes(part, rest) => (part, rest));
                part.sizes.into_iter().for_each(|(graph, triples)| all.add(graph, triples));
                waiting.extend(rest.map(|start| (index, start)));
            }
        }
        Ok(all.sizes)
    }
}
