//! Changes to the algebra. A path that only lists alternatives becomes a union of triple patterns, for which there are better
//! estimates, and which owners can join. After two more, it means what the query does.
//!
//! A variable that is neither grouped nor aggregated stands for its `SAMPLE` (18.2.4.1 of the standard).
//!
//! A `MINUS` removes a solution only if its two sides share a variable. Within an `EXISTS`, both have all the values of the
//! tested row, so each side is given a *marker* for each variable that they may share. It is bound where the side itself binds that.

use std::collections::HashSet;
use std::mem::take;

use oxrdf::{Literal, Variable};
use spargebra::algebra::{
    AggregateExpression, AggregateFunction, Expression, Function, GraphPattern, OrderExpression,
    PropertyPathExpression as Path,
};
use spargebra::term::{TermPattern, TriplePattern};

use crate::sparql::algebra::{certain, has_search, in_scope, operands_mut};

/// No query can write these.
const MARKER_PREFIX: &str = "binds#";
const SAMPLE_PREFIX: &str = "sample#";
/// More stay a path, since a query may have only so many patterns.
const ALTERNATIVES_MAX: usize = 16;

pub(super) fn rewritten(mut pattern: GraphPattern) -> GraphPattern {
    let mut markers = Markers(0);
    let mut waiting = vec![(&mut pattern, false)];
    while let Some((part, is_in_exists)) = waiting.pop() {
        if let GraphPattern::Path { subject, path, object } = part
            && let Some(union) = as_union([subject, object], path, ALTERNATIVES_MAX)
        {
            *part = union;
        }
        match part {
            GraphPattern::Project { inner, .. } => sample_ungrouped(inner),
            GraphPattern::Join { left, right } => {
                if let GraphPattern::Bgp { patterns } = &mut **right
                    && has_search(patterns)
                {
                    gather_triples(left, patterns);
                }
            }
            GraphPattern::Minus { left, right } if is_in_exists => markers.add(left, right),
            _ => {}
        }
        let (patterns, mut expressions) = parts_mut(part);
        waiting.extend(patterns.into_iter().map(|pattern| (pattern, is_in_exists)));
        while let Some(expression) = expressions.pop() {
            match expression {
                Expression::Exists(pattern) => waiting.push((pattern, true)),
                other => expressions.extend(operands_mut(other)),
            }
        }
    }
    pattern
}

/// Adds to `triples` those that only paths part from them in `earlier`. The list of a search's arguments may be among those.
fn gather_triples(mut earlier: &mut GraphPattern, triples: &mut Vec<TriplePattern>) {
    loop {
        earlier = match earlier {
            GraphPattern::Bgp { patterns } => return triples.append(patterns),
            GraphPattern::Join { left, right } => {
                match &mut **right {
                    GraphPattern::Bgp { patterns } => triples.append(patterns),
                    GraphPattern::Path { .. } => {}
                    _ => return,
                }
                left
            }
            _ => return,
        };
    }
}

fn as_union([from, to]: [&TermPattern; 2], path: &Path, depth_max: usize) -> Option<GraphPattern> {
    let inner = |ends, path| as_union(ends, path, depth_max.checked_sub(1)?);
    Some(match path {
        // A search within a path has been refused.
        Path::NamedNode(iri) => {
            let triple =
                TriplePattern { subject: from.clone(), predicate: iri.clone().into(), object: to.clone() };
            GraphPattern::Bgp { patterns: vec![triple] }
        }
        Path::Reverse(path) => inner([to, from], path)?,
        // A blank node does not join a union with what is around it.
        Path::Alternative(left, right)
            if ![from, to].iter().any(|end| matches!(end, TermPattern::BlankNode(_))) =>
        {
            GraphPattern::Union {
                left: inner([from, to], left)?.into(),
                right: inner([from, to], right)?.into(),
            }
        }
        _ => return None,
    })
}

pub(super) fn is_marker(variable: &Variable) -> bool {
    variable.as_str().starts_with(MARKER_PREFIX)
}

pub(in crate::sparql) fn parts_mut(
    pattern: &mut GraphPattern,
) -> (Vec<&mut GraphPattern>, Vec<&mut Expression>) {
    use GraphPattern::*;
    match pattern {
        Bgp { .. } | Path { .. } | Values { .. } | Service { .. } => Default::default(),
        Join { left, right } | Union { left, right } | Minus { left, right } => {
            (vec![left, right], Vec::new())
        }
        LeftJoin { left, right, expression } => (vec![left, right], expression.iter_mut().collect()),
        Filter { inner, expr: expression } | Extend { inner, expression, .. } => {
            (vec![inner], vec![expression])
        }
        OrderBy { inner, expression } => {
            let keys =
                expression.iter_mut().map(|(OrderExpression::Asc(key) | OrderExpression::Desc(key))| key);
            (vec![inner], keys.collect())
        }
        Group { inner, aggregates, .. } => {
            let arguments = aggregates.iter_mut().filter_map(|(_, aggregate)| match aggregate {
                AggregateExpression::CountSolutions { .. } => None,
                AggregateExpression::FunctionCall { expr, .. } => Some(expr),
            });
            (vec![inner], arguments.collect())
        }
        Graph { inner, .. }
        | Project { inner, .. }
        | Distinct { inner }
        | Reduced { inner }
        | Slice { inner, .. } => (vec![inner], Vec::new()),
    }
}

fn sample_of(variable: Variable) -> AggregateExpression {
    AggregateExpression::FunctionCall {
        name: AggregateFunction::Sample,
        expr: variable.into(),
        distinct: false,
    }
}

/// `pattern` is what a `SELECT` projects: its `ORDER BY`, its expressions, its last `VALUES` and its `HAVING`, around its groups.
fn sample_ungrouped(mut pattern: &mut GraphPattern) {
    use GraphPattern::*;
    // Each with the variables that it binds for those around it, and the expressions that it has.
    let mut clauses = Vec::new();
    let (inner, keys, aggregates) = loop {
        let (binds, expressions): (Vec<Variable>, Vec<&mut Expression>);
        (binds, expressions, pattern) = match pattern {
            Group { inner, variables, aggregates } => break (inner, variables, aggregates),
            Extend { inner, variable, expression } => {
                (vec![variable.clone()], vec![expression], &mut **inner)
            }
            Join { left, right } => (in_scope(right).into_iter().cloned().collect(), Vec::new(), &mut **left),
            other @ (OrderBy { .. } | Filter { .. }) => {
                let (mut inner, expressions) = parts_mut(other);
                (Vec::new(), expressions, inner.remove(0))
            }
            _ => return,
        };
        clauses.push((binds, expressions));
    };
    let mut ungrouped = in_scope(inner);
    ungrouped.retain(|variable| !keys.contains(variable));
    let mut sampled = HashSet::new();
    for (binds, mut expressions) in clauses.into_iter().rev() {
        while let Some(expression) = expressions.pop() {
            match expression {
                Expression::Variable(variable) | Expression::Bound(variable) => {
                    if ungrouped.contains(variable) {
                        let output = Variable::new_unchecked(format!("{SAMPLE_PREFIX}{}", variable.as_str()));
                        let read = std::mem::replace(variable, output.clone());
                        aggregates.extend(sampled.insert(read.clone()).then(|| (output, sample_of(read))));
                    }
                }
                other => expressions.extend(operands_mut(other)),
            }
        }
        binds.iter().for_each(|variable| _ = ungrouped.swap_remove(variable));
    }
}

/// How many there are.
struct Markers(usize);

impl Markers {
    fn fresh(&mut self) -> Variable {
        self.0 += 1;
        Variable::new_unchecked(format!("{MARKER_PREFIX}{}", self.0))
    }

    /// Marks the sides of a `MINUS`, unless they always share a variable.
    fn add(&mut self, left: &mut GraphPattern, right: &mut GraphPattern) {
        if !certain(left).is_disjoint(&certain(right)) {
            return;
        }
        let mut shared = Vec::from_iter((&in_scope(left) & &in_scope(right)).into_iter().cloned());
        shared.sort();
        for variable in shared {
            let marker = self.fresh();
            self.mark(left, &variable, &marker);
            self.mark(right, &variable, &marker);
        }
    }

    /// Has `pattern` bind `marker` in just the solutions in which it binds `variable`.
    fn mark(&mut self, pattern: &mut GraphPattern, variable: &Variable, marker: &Variable) {
        use GraphPattern::*;
        let yes = || Literal::from(true);
        let extend = |pattern: &mut GraphPattern, expression| {
            *pattern = Extend { inner: take(pattern).into(), variable: marker.clone(), expression };
        };
        if !in_scope(pattern).contains(variable) {
            return;
        }
        if certain(pattern).contains(variable) || matches!(pattern, Service { .. }) {
            return extend(pattern, yes().into());
        }
        match pattern {
            Values { variables, bindings } => {
                let column = variables.iter().position(|it| it == variable).expect("it is in scope");
                variables.push(marker.clone());
                bindings.iter_mut().for_each(|row| row.push(row[column].is_some().then(|| yes().into())));
            }
            Extend { inner, variable: bound, expression } if bound == variable => {
                // It is an error just where the expression is.
                let test = Expression::FunctionCall(Function::IsIri, vec![expression.clone()]);
                extend(inner, Expression::If(test.into(), Box::new(yes().into()), Box::new(yes().into())));
            }
            Minus { left, .. } => self.mark(left, variable, marker),
            Project { inner, variables } => {
                variables.push(marker.clone());
                self.mark(inner, variable, marker);
            }
            Group { inner, aggregates, .. } => {
                let of_members = self.fresh();
                self.mark(inner, variable, &of_members);
                aggregates.push((marker.clone(), sample_of(of_members)));
            }
            other => parts_mut(other).0.into_iter().for_each(|part| self.mark(part, variable, marker)),
        }
    }
}
