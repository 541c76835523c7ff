//! Tells from its text which graphs an update copies from, and which it leaves empty.

use indexmap::IndexSet;
use spargebra::GraphUpdateOperation as Operation;
use spargebra::algebra::{GraphPattern, GraphTarget};
use spargebra::term::{GraphName, GraphNamePattern, NamedNodePattern};
use tessera_api::Transfer;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

use super::algebra::{Subtree, in_scope};

/// `None` if it does neither.
pub(super) fn transfer_of(operations: &[&Operation]) -> Option<Box<Transfer>> {
    let (mut copied, mut emptied, mut empties_all) = (IndexSet::new(), IndexSet::new(), false);
    for operation in operations {
        let mut filled = IndexSet::new();
        match operation {
            Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => match graph {
                GraphTarget::NamedNode(iri) => _ = emptied.insert(graph_hash(iri.as_str())),
                GraphTarget::DefaultGraph => _ = emptied.insert(graph_hash(UNNAMED_GRAPH)),
                GraphTarget::AllGraphs | GraphTarget::NamedGraphs => empties_all = true,
            },
            Operation::InsertData { data } => filled.extend(data.iter().map(|quad| match &quad.graph_name {
                GraphName::NamedNode(iri) => graph_hash(iri.as_str()),
                GraphName::DefaultGraph => graph_hash(UNNAMED_GRAPH),
            })),
            Operation::DeleteInsert { delete, insert, using, pattern } => {
                filled.extend(insert.iter().filter_map(|quad| hash_of(&quad.graph_name)));
                let read = using.iter().flat_map(|it| &it.default).map(|iri| graph_hash(iri.as_str()));
                copied.extend(
                    read.chain(named_in(pattern)).filter(|it| !insert.is_empty() && !filled.contains(it)),
                );
                if let [only] = &delete[..]
                    && matches!(only.predicate, NamedNodePattern::Variable(_))
                    && matches_everything(pattern)
                {
                    emptied.extend(hash_of(&only.graph_name));
                }
            }
            _ => {}
        }
        filled.iter().for_each(|graph| _ = emptied.swap_remove(graph));
    }
    let [copied, emptied] = [copied, emptied].map(|it| it.into_iter().take(Transfer::GRAPHS_MAX).collect());
    Some(Box::new(Transfer { copied, emptied, empties_all })).filter(|it| **it != Transfer::default())
}

fn hash_of(graph: &GraphNamePattern) -> Option<u64> {
    match graph {
        GraphNamePattern::NamedNode(iri) => Some(graph_hash(iri.as_str())),
        GraphNamePattern::DefaultGraph => Some(graph_hash(UNNAMED_GRAPH)),
        GraphNamePattern::Variable(_) => None,
    }
}

fn named_in(pattern: &GraphPattern) -> impl Iterator<Item = u64> {
    Subtree::Pattern(pattern).descendants().filter_map(|(part, _)| match part {
        Subtree::Pattern(GraphPattern::Graph { name: NamedNodePattern::NamedNode(iri), .. }) => {
            Some(graph_hash(iri.as_str()))
        }
        _ => None,
    })
}

/// Whether it is `?s ?p ?o`, perhaps in a `GRAPH`.
fn matches_everything(pattern: &GraphPattern) -> bool {
    match pattern {
        GraphPattern::Graph { inner, .. } => matches_everything(inner),
        GraphPattern::Bgp { patterns } => patterns.len() == 1 && in_scope(pattern).len() == 3,
        _ => false,
    }
}
