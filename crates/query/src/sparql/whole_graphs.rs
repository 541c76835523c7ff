//! Tells from its text which graphs an update copies from, and which it leaves empty.

use indexmap::IndexSet;
use spargebra::GraphUpdateOperation as Operation;
use spargebra::algebra::{GraphPattern, GraphTarget};
use spargebra::term::{GraphName, GraphNamePattern, GroundTermPattern, NamedNodePattern, TriplePattern};
use tessera_api::Transfer;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

use super::algebra::{Subtree, in_scope};
use super::parse::UpdateStatement;
use super::update::Update;

/// `None` if it does neither.
pub(super) fn transfer_of(update: Update, statements: &[UpdateStatement]) -> Option<Box<Transfer>> {
    let (mut copied, mut emptied, mut empties_named) = (IndexSet::new(), IndexSet::new(), false);
    let (mut refilled, unnamed) = (IndexSet::new(), graph_hash(UNNAMED_GRAPH));
    let mut may_empty_more = false;
    for operation in statements.iter().flat_map(|statement| &statement.operations) {
        let mut filled = IndexSet::new();
        match emptied_by(update, operation) {
            Some(GraphTarget::NamedNode(iri)) => _ = emptied.insert(graph_hash(iri.as_str())),
            Some(GraphTarget::DefaultGraph) => _ = emptied.insert(unnamed),
            Some(all @ (GraphTarget::AllGraphs | GraphTarget::NamedGraphs)) => {
                emptied.extend((all == GraphTarget::AllGraphs).then_some(unnamed));
                refilled.retain(|graph| *graph == unnamed);
                empties_named = true;
            }
            None => may_empty_more |= only_deletes_matches(operation),
        }
        refilled.retain(|graph| !emptied.contains(graph));
        match operation {
            Operation::InsertData { data } => filled.extend(data.iter().map(|quad| match &quad.graph_name {
                GraphName::NamedNode(iri) => graph_hash(iri.as_str()),
                GraphName::DefaultGraph => graph_hash(UNNAMED_GRAPH),
            })),
            Operation::DeleteInsert { insert, using, pattern, .. } => {
                filled.extend(insert.iter().filter_map(|quad| hash_of(&quad.graph_name)));
                let read = using.iter().flat_map(|it| &it.default).map(|iri| graph_hash(iri.as_str()));
                copied.extend(
                    read.chain(named_in(pattern)).filter(|it| !insert.is_empty() && !filled.contains(it)),
                );
            }
            _ => {}
        }
        let is_refilled = |graph: &u64| emptied.swap_remove(graph) || (empties_named && *graph != unnamed);
        refilled.extend(filled.into_iter().filter(is_refilled));
        may_empty_more |= emptied.len().max(refilled.len()) > Transfer::GRAPHS_MAX;
        refilled.truncate(Transfer::GRAPHS_MAX);
    }
    let [copied, emptied, refilled] =
        [copied, emptied, refilled].map(|it| it.into_iter().take(Transfer::GRAPHS_MAX).collect());
    let transfer = Transfer { copied, emptied, refilled, empties_named, may_empty_more, dropped: None };
    (transfer != Transfer::default()).then(|| Box::new(transfer))
}

/// Whether it deletes triples of whichever subjects match, and puts nothing in their place.
fn only_deletes_matches(operation: &Operation) -> bool {
    let Operation::DeleteInsert { delete, insert, .. } = operation else { return false };
    delete.iter().any(|quad| {
        let is_elsewhere = |graph: &GraphNamePattern| {
            *graph != quad.graph_name && quad.graph_name != GraphNamePattern::DefaultGraph
        };
        matches!(quad.subject, GroundTermPattern::Variable(_))
            && insert.iter().all(|it| is_elsewhere(&it.graph_name))
    })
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

/// Besides `CLEAR` and `DROP`, it knows the deletion of `?s ?p ?o` from the graphs in which that is matched.
fn emptied_by(update: Update, operation: &Operation) -> Option<GraphTarget> {
    let (quad, using, pattern) = match operation {
        Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => return Some(graph.clone()),
        Operation::DeleteInsert { delete, using, pattern, .. } if delete.len() == 1 => {
            (delete[0].clone(), using, &**pattern)
        }
        _ => return None,
    };
    let (read, inner) = match pattern {
        GraphPattern::Graph { name, inner } => (Some(GraphNamePattern::from(name.clone())), &**inner),
        other => (None, other),
    };
    let triple =
        TriplePattern { subject: quad.subject.into(), predicate: quad.predicate, object: quad.object.into() };
    (*inner == GraphPattern::Bgp { patterns: vec![triple] } && in_scope(inner).len() == 3).then_some(())?;
    match (quad.graph_name, read, using.clone().or(update.dataset.given())) {
        (GraphNamePattern::NamedNode(iri), None, using) => {
            using.is_none_or(|it| it.default.contains(&iri)).then(|| iri.into())
        }
        (GraphNamePattern::NamedNode(iri), Some(GraphNamePattern::NamedNode(read)), None) => {
            (iri == read).then(|| iri.into())
        }
        (name @ GraphNamePattern::Variable(_), Some(read), None) => {
            (name == read).then_some(GraphTarget::NamedGraphs)
        }
        (GraphNamePattern::DefaultGraph, None, None) if update.deletes_only_unnamed => {
            Some(GraphTarget::DefaultGraph)
        }
        (GraphNamePattern::DefaultGraph, None, None) => Some(GraphTarget::AllGraphs),
        _ => None,
    }
}
