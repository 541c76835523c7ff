//! Which rows a source's head has, whatever the edits say.

use tessera_rdf::Chunk;
use tessera_store::Id;

use crate::error::Result;
use crate::request::quads::WhichGraphs;
use crate::{Closure, View};

impl Closure {
    /// The positions of those rows of a `chunk` that the head of their graph has.
    pub fn supplied(&self, chunk: &Chunk) -> Result<Vec<usize>> {
        let keys = self.keys(View::Asserted, &Vec::from_iter(chunk.terms.iter()))?;
        let rows = chunk.changes().flat_map(|(_, graph, triples)| triples.iter().map(move |it| (*it, graph)));
        let known = Vec::from_iter(rows.enumerate().filter_map(|(position, (triple, graph))| {
            let [subject, predicate, object] = triple.map(|it| keys[it as usize]);
            let graph = graph.map_or(Some(Id::UNNAMED_GRAPH), |it| keys[it as usize])?;
            Some((position, ([subject?, predicate?, object?], WhichGraphs::One(graph))))
        }));
        let standings = self.standings(known.iter().map(|it| it.1))?;
        Ok(standings.iter().filter(|it| it.2.supplied_since.is_some()).map(|it| known[it.0].0).collect())
    }
}
