//! Says how each triple pattern of a query is linked to a pre-bound variable.
//!
//! Guarantee: if the solutions for some row differ between two graphs, then a triple that only one of them has lies on one of the
//! [`Chain`]s, followed from that row's value. A chain without a start may be followed from anywhere.

use std::collections::HashMap;

use oxrdf::Variable;
use spargebra::algebra::{Expression, GraphPattern, PropertyPathExpression as Path};
use spargebra::term::{NamedNodePattern, TermPattern};

use crate::sparql::algebra::{Subtree, certain, ends_of_empty_path};

/// Paths that are followed one after another. A variable predicate is an empty negated set.
#[derive(Clone, Debug)]
pub struct Chain {
    /// The position of the pre-bound variable from which they are followed.
    pub start: Option<usize>,
    /// At least one.
    pub paths: Vec<Path>,
}

/// For some variables and blank nodes, a chain that leads to every value of theirs that can matter.
type Reached = HashMap<TermPattern, Chain>;

const ANY: Path = Path::NegatedPropertySet(Vec::new());

pub(super) fn chains(pattern: &GraphPattern, prebound: &[Variable]) -> Vec<Chain> {
    let start = |(at, variable): (usize, &Variable)| {
        (variable.clone().into(), Chain { start: Some(at), paths: Vec::new() })
    };
    let mut found = Vec::new();
    visit(pattern, &prebound.iter().enumerate().map(start).collect(), &mut found);
    found
}

/// Adds the chains of `pattern` to those `found`, and returns what is reached once its solutions are joined to the `outer` ones.
fn visit(pattern: &GraphPattern, outer: &Reached, found: &mut Vec<Chain>) -> Reached {
    // A pattern is evaluated by itself, so outer values narrow it only through variables that it always binds.
    let bound =
        if matches!(pattern, GraphPattern::Slice { .. }) { Default::default() } else { certain(pattern) };
    let is_shared = |term: &TermPattern| !matches!(term, TermPattern::Variable(it) if !bound.contains(it));
    let mut reached = outer.clone();
    reached.retain(|term, chain| chain.paths.is_empty() || is_shared(term));
    match pattern {
        GraphPattern::Bgp { patterns } => {
            let links = patterns.iter().map(|it| match &it.predicate {
                NamedNodePattern::NamedNode(iri) => (&it.subject, iri.clone().into(), &it.object),
                NamedNodePattern::Variable(_) => (&it.subject, ANY, &it.object),
            });
            link(links.collect(), &mut reached, found);
        }
        GraphPattern::Path { subject, path, object } => {
            link(vec![(subject, path.clone(), object)], &mut reached, found);
            // It then matches every node of the graph.
            if !reached.contains_key(subject) && !ends_of_empty_path(pattern).is_empty() {
                found.push(Chain { start: None, paths: vec![ANY] });
            }
        }
        GraphPattern::Union { left, right } => {
            visit(left, &reached, found);
            visit(right, &reached, found);
        }
        GraphPattern::LeftJoin { left, right, expression } => {
            reached = visit(left, &reached, found);
            let both = visit(right, &reached, found);
            expression.iter().for_each(|it| visit_tests(it, &both, found));
        }
        _ => {
            for child in Subtree::Pattern(pattern).children() {
                match child {
                    Subtree::Pattern(inner) => reached = visit(inner, &reached, found),
                    Subtree::Expression(expression) => visit_tests(expression, &reached, found),
                    Subtree::Path(_) => {}
                }
            }
        }
    }
    reached.retain(|term, _| is_shared(term));
    reached.extend(outer.clone());
    reached
}

fn visit_tests(expression: &Expression, reached: &Reached, found: &mut Vec<Chain>) {
    for child in Subtree::Expression(expression).children() {
        match child {
            Subtree::Pattern(exists) => drop(visit(exists, reached, found)),
            Subtree::Expression(operand) => visit_tests(operand, reached, found),
            Subtree::Path(_) => {}
        }
    }
}

fn link(mut links: Vec<(&TermPattern, Path, &TermPattern)>, reached: &mut Reached, found: &mut Vec<Chain>) {
    loop {
        // The earliest pre-bound variable is preferred, and then the shortest chain.
        let ends = links.iter().enumerate().flat_map(|(at, it)| [(at, false, it.0), (at, true, it.2)]);
        let ranked = ends.filter_map(|(at, is_object, end)| {
            reached.get(end).map(|it| (it.start, it.paths.len(), at, is_object))
        });
        let Some((.., at, is_object)) = ranked.min() else { break };
        let (subject, path, object) = links.remove(at);
        let (from, path, to) =
            if is_object { (object, Path::Reverse(path.into()), subject) } else { (subject, path, object) };
        let mut chain = reached[from].clone();
        chain.paths.push(path);
        if matches!(to, TermPattern::Variable(_) | TermPattern::BlankNode(_)) {
            reached.entry(to.clone()).or_insert_with(|| chain.clone());
        }
        found.push(chain);
    }
    found.extend(links.into_iter().map(|(_, path, _)| Chain { start: None, paths: vec![path] }));
}
