//! `ADD`, `COPY` and `MOVE`, which the parser turns into other operations.

use std::cell::Cell;
use std::mem::take;

use hashbrown::HashSet;
use oxrdf::NamedNode;
use spargebra::GraphUpdateOperation as Operation;
use spargebra::algebra::{Expression, GraphPattern, GraphTarget};
use spargebra::term::{GraphNamePattern, GroundQuadPattern, NamedNodePattern, QuadPattern, TriplePattern};
use tessera_rdf::{Relabelling, Structures, UNNAMED_GRAPH, means_unnamed_graph};

use super::parse::UpdateStatement;
use crate::error::Result;
use crate::{Closure, Error};

/// Has an `ADD`, `COPY` or `MOVE` read the unnamed graph under any of its names, and do nothing if it also writes there.
/// The parser knows that graph only as `DEFAULT`, and would have it cleared with nothing copied.
pub(super) fn resolve_unnamed_graph(statement: &mut UpdateStatement) {
    let mut is_onto_itself = false;
    for operation in &mut statement.operations {
        let Operation::DeleteInsert { insert, pattern, .. } = operation else { continue };
        if let GraphPattern::Graph { name: NamedNodePattern::NamedNode(from), inner } = &mut **pattern
            && means_unnamed_graph(from.as_str())
        {
            *pattern = take(inner);
        }
        let writes_unnamed = |quad: &QuadPattern| match &quad.graph_name {
            GraphNamePattern::NamedNode(to) => means_unnamed_graph(to.as_str()),
            other => *other == GraphNamePattern::DefaultGraph,
        };
        is_onto_itself = matches!(**pattern, GraphPattern::Bgp { .. }) && insert.iter().all(writes_unnamed);
    }
    if is_onto_itself {
        statement.operations.clear();
    }
}

fn iri_of(graph: &GraphTarget) -> &str {
    match graph {
        GraphTarget::NamedNode(iri) if !means_unnamed_graph(iri.as_str()) => iri.as_str(),
        _ => UNNAMED_GRAPH,
    }
}

/// The IRI of the graph that a `COPY` or `MOVE` makes equal to another.
pub(super) fn target_of(statement: &UpdateStatement) -> Option<&str> {
    match &statement.operations[..] {
        [Operation::Drop { graph, .. }, ..] if statement.copies => Some(iri_of(graph)),
        _ => None,
    }
}

/// Has a `COPY` or `MOVE` delete and add only the rows that differ. To add the others again would keep them in a source's graph
/// whatever that sends later.
pub(super) fn change_only_what_differs(statement: &mut UpdateStatement) {
    let [first @ Operation::Drop { .. }, Operation::DeleteInsert { insert, pattern, .. }, ..] =
        &mut statement.operations[..]
    else {
        return;
    };
    let target = match &insert[0].graph_name {
        GraphNamePattern::NamedNode(iri) if !means_unnamed_graph(iri.as_str()) => iri.clone(),
        _ => NamedNode::new_unchecked(UNNAMED_GRAPH),
    };
    let [subject, predicate, object] = ["s", "p", "o"].map(oxrdf::Variable::new_unchecked);
    let triple = TriplePattern {
        subject: subject.clone().into(),
        predicate: predicate.clone().into(),
        object: object.clone().into(),
    };
    let held = match (GraphPattern::Bgp { patterns: vec![triple] }) {
        all if target.as_str() == UNNAMED_GRAPH => all,
        all => GraphPattern::Graph { name: target.clone().into(), inner: all.into() },
    };
    let only = |one: &GraphPattern, other: &GraphPattern| {
        let expr = Expression::Not(Expression::Exists(other.clone().into()).into());
        Box::new(GraphPattern::Filter { expr, inner: one.clone().into() })
    };
    let gone = GroundQuadPattern {
        subject: subject.into(),
        predicate: predicate.into(),
        object: object.into(),
        graph_name: target.into(),
    };
    *first = Operation::DeleteInsert {
        delete: vec![gone],
        insert: Vec::new(),
        using: None,
        pattern: only(&held, pattern),
    };
    *pattern = only(pattern, &held);
}

/// The blank nodes of the structures that both graphs of a `COPY` or `MOVE` have under different labels. Their rows do not differ either.
/// As in [`nodes_to_keep`], no structure is among them that another graph has a node of, and the `closure` must have all graphs.
pub(super) fn nodes_in_common(
    statement: &UpdateStatement,
    closure: &Closure,
    memory_bytes: usize,
) -> Result<HashSet<Vec<u8>>> {
    let term = |iri: &str| (iri != UNNAMED_GRAPH).then(|| format!("<{iri}>").into_bytes());
    let (Some(origin), Some(target)) = (origin_of(statement), target_of(statement).map(term)) else {
        return Ok(HashSet::new());
    };
    let (origin, take_room) = (origin.and_then(term), room_for_structures(memory_bytes));
    let (mut copied, mut stored) = (Structures::default(), Structures::default());
    closure.add_structures([origin.as_deref(), target.as_deref()], &mut copied, &take_room)?;
    if !copied.nodes().is_empty() {
        closure.add_structures([target.as_deref(), origin.as_deref()], &mut stored, &take_room)?;
    }
    Ok(Relabelling::of_move(copied, stored, false).pairs().flatten().map(<[u8]>::to_vec).collect())
}

/// Says whether so many more triples fit.
fn room_for_structures(memory_bytes: usize) -> impl Fn(usize) -> bool {
    let triples_left = Cell::new(memory_bytes / Structures::TRIPLE_BYTES);
    move |triples| triples_left.get().checked_sub(triples).map(|left| triples_left.set(left)).is_some()
}

/// The graph that an `ADD`, `COPY` or `MOVE` reads, if any: its IRI, unless it is the unnamed one.
#[expect(clippy::option_option, reason = "`None` is the unnamed graph everywhere")]
fn origin_of(statement: &UpdateStatement) -> Option<Option<&str>> {
    statement.operations.iter().find_map(|operation| match operation {
        Operation::DeleteInsert { pattern, .. } => Some(match &**pattern {
            GraphPattern::Graph { name: NamedNodePattern::NamedNode(iri), .. } => Some(iri.as_str()),
            _ => None,
        }),
        _ => None,
    })
}

/// Whether an `ADD`, `COPY` or `MOVE` has anything to copy. If not it fails, unless it is `SILENT`, and does not empty its target:
/// the source is more likely misspelt, or has been moved already.
pub(super) fn has_source(statement: &UpdateStatement, closure: &Closure) -> Result<bool> {
    let Some(source) = origin_of(statement) else { return Ok(false) };
    // The unnamed graph always exists, so adding it is no error.
    let is_harmless = source.is_none() && statement.operations.len() == 1;
    match closure.holds_any_in(source)? {
        false if !statement.is_silent && !is_harmless => Err(Error::BadQuery(format!(
            "nothing was changed, as {} holds nothing to copy. To empty a graph, use CLEAR",
            source.map_or("the unnamed graph".into(), |iri| format!("the graph <{iri}>"))
        ))),
        holds_any => Ok(holds_any),
    }
}

/// The blank nodes of its target that a `MOVE` keeps, as a replacement would. The `closure` must have all graphs.
///
/// Only structures that no other graph has a node of are paired, so the outcome is the standard's but for labels. That only spares changes,
/// so none is paired if they do not fit in `memory_bytes`. The rest of those keep the source's nodes, unless it moves them `to_new_nodes`.
pub(super) fn nodes_to_keep(
    statement: &UpdateStatement,
    closure: &Closure,
    to_new_nodes: bool,
    memory_bytes: usize,
) -> Result<Option<Relabelling>> {
    let [Operation::Drop { graph: target, .. }, _, Operation::Drop { graph: source, .. }] =
        &statement.operations[..]
    else {
        return Ok(None);
    };
    let take_room = room_for_structures(memory_bytes);
    let [target, source] = [target, source].map(|it| {
        Some(iri_of(it)).filter(|it| *it != UNNAMED_GRAPH).map(|it| format!("<{it}>").into_bytes())
    });
    let structures_of = |graphs: [&Option<Vec<u8>>; 2]| {
        let mut structures = Structures::default();
        match closure.add_structures(graphs.map(Option::as_deref), &mut structures, &take_room) {
            Err(Error::OverLimit(_)) => Ok(None),
            read => read.map(|()| (!structures.nodes().is_empty()).then_some(structures)),
        }
    };
    let stored = structures_of([&target, &source])?.or_else(|| to_new_nodes.then(Structures::default));
    let Some(stored) = stored else { return Ok(None) };
    Ok(structures_of([&source, &target])?.map(|moved| Relabelling::of_move(moved, stored, to_new_nodes)))
}
