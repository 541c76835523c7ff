//! The structures of blank nodes that a graph holds, which its next release may keep.

use tessera_rdf::Structures;
use tessera_store::Id;

use super::mentions::at;
use super::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::quads::GraphFilter;
use crate::{Closure, Error, View};

const NODES_AT_ONCE: usize = 1 << 13;

impl Closure {
    /// Adds to `structures` the triples with blank nodes that `graph` holds, which is given as a term. Then withholds every
    /// node there that another graph has, or may get back by a withdrawal, unless that is its `partner` in a `MOVE`.
    /// Fails once `take_room` has none for so many more triples.
    pub fn add_structures(
        &self,
        [graph, partner]: [Option<&[u8]>; 2],
        structures: &mut Structures,
        take_room: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let id_of = |graph: Option<&[u8]>| match graph {
            Some(graph) => self.keys(View::Asserted, &[graph]).map(|keys| keys[0]),
            None => Ok(Some(Id::UNNAMED_GRAPH)),
        };
        let own = id_of(graph)?;
        if let Some(own) = own {
            self.add_structures_of(own, structures, take_room)?;
        }
        let nodes = structures.nodes().clone();
        let mut by_key = hashbrown::HashMap::new();
        for nodes in Vec::from_iter(nodes.iter()).chunks(NODES_AT_ONCE) {
            let keys = self.keys(View::Asserted, nodes)?;
            let (nodes, keys): (Vec<&[u8]>, Vec<Id>) =
                nodes.iter().zip(keys).filter_map(|(node, key)| Some((*node, key?))).unzip();
            by_key.extend(keys.iter().copied().zip(nodes.iter().copied()));
            let patterns = Vec::from_iter(keys.into_iter().flat_map(|key| [at(0, key), at(2, key)]));
            self.quads(&patterns, &GraphFilter::All, None, FETCH_ROWS, &mut |found| {
                for (position, ..) in found.into_iter().filter(|&(.., graph)| Some(graph) != own) {
                    structures.withhold(nodes[position / 2]);
                }
                Ok(())
            })?;
        }
        if by_key.is_empty() {
            return Ok(());
        }
        let deleted = GraphFilter::DeletedWithBlankNodesOutside([own, id_of(partner)?]);
        self.quads(&[[None; 3]], &deleted, None, FETCH_ROWS, &mut |found| {
            let nodes = found.iter().flat_map(|(_, triple, _)| triple).filter_map(|key| by_key.get(key));
            nodes.for_each(|node| _ = structures.withhold(node));
            Ok(())
        })
    }

    /// Only adds the triples.
    pub(crate) fn add_structures_of(
        &self,
        own: Id,
        structures: &mut Structures,
        take_room: impl Fn(usize) -> bool,
    ) -> Result<()> {
        self.quads(&[[None; 3]], &GraphFilter::WithBlankNodesIn(own), None, FETCH_ROWS, &mut |found| {
            if !take_room(found.len()) {
                return Err(Error::OverLimit("the graph has too many blank nodes".to_owned()));
            }
            let keys =
                |range| Vec::from_iter(<[_]>::iter(&found[range]).flat_map(|it: &(_, [Id; 3], _)| it.1));
            self.for_each_names(View::Asserted, found.len(), self.names_bytes_max, keys, |range, names| {
                found[range]
                    .iter()
                    .for_each(|(_, triple, _)| structures.add(triple.map(|key| names.one(key))));
                Ok(())
            })
        })
    }
}
