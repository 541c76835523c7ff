//! The asserted rows around some nodes, as text, for those who judge whose the nodes are.

use std::collections::{BTreeMap, BTreeSet};

use tessera_rdf::erasure::RowPattern;
use tessera_rdf::{Action, Chunk, ChunkBuilder};
use tessera_store::Id;

use crate::error::Result;
use crate::{Closure, View};

impl Closure {
    /// Those that match any of some `patterns`.
    pub(super) fn triples_matching(&self, patterns: &[RowPattern]) -> Result<BTreeSet<[Id; 3]>> {
        let terms =
            BTreeSet::from_iter(patterns.iter().flat_map(|it| it.0.iter().flatten().map(Vec::as_slice)));
        let terms = Vec::from_iter(terms);
        let keys = BTreeMap::from_iter(terms.iter().copied().zip(self.keys(View::Asserted, &terms)?));
        let (mut by_limit, mut triples) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (pattern, limit) in patterns {
            let ids = pattern.each_ref().map(|it| it.as_deref().map(|term| keys[term]));
            by_limit
                .entry(*limit)
                .or_default()
                .extend((!ids.contains(&Some(None))).then(|| ids.map(Option::flatten)));
        }
        for (limit, patterns) in by_limit {
            triples.extend(self.triples(View::Asserted, &patterns, limit)?.into_iter().flatten());
        }
        Ok(triples)
    }

    /// The same, each in all its graphs.
    pub fn rows_matching(&self, patterns: &[RowPattern]) -> Result<Chunk> {
        let triples = self.triples_matching(patterns)?;
        let mut quads = Vec::from_iter(self.held(triples.into_iter().map(|it| it.map(Some)).collect())?);
        quads.sort_by_key(|it| it.1);
        let named = |graph: Id| (graph != Id::UNNAMED_GRAPH).then_some(graph);
        let ids = quads.iter().flat_map(|&(triple, graph)| triple.into_iter().chain(named(graph)));
        let (names, mut rows) = (self.names(View::Asserted, ids.collect())?, ChunkBuilder::default());
        for (triple, graph) in quads {
            rows.push(Action::Add, named(graph).map(|it| names.one(it)), triple.map(|it| names.one(it)));
        }
        Ok(rows.finish())
    }
}
