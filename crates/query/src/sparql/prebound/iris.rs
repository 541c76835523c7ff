//! The IRIs by which a query names things of the data.

use oxrdf::NamedNode;
use spargebra::algebra::{Expression, Function, GraphPattern, PropertyPathExpression as Path};
use spargebra::term::{NamedNodePattern, TermPattern};

use super::super::algebra::operands_mut;
use super::parts_mut;

type Visit<'a> = &'a mut dyn FnMut(&mut NamedNode);

/// Visits all but those that count as text or as a datatype: the arguments of functions, and what `DATATYPE` is compared with.
pub(super) fn for_each_iri(pattern: &mut GraphPattern, visit: Visit) {
    match pattern {
        GraphPattern::Bgp { patterns } => {
            for triple in patterns {
                in_terms([&mut triple.subject, &mut triple.object], visit);
                if let NamedNodePattern::NamedNode(predicate) = &mut triple.predicate {
                    visit(predicate);
                }
            }
        }
        GraphPattern::Path { subject, path, object } => {
            in_terms([subject, object], visit);
            in_path(path, visit);
        }
        _ => {
            let (parts, expressions) = parts_mut(pattern);
            parts.into_iter().for_each(|part| for_each_iri(part, visit));
            expressions.into_iter().for_each(|expression| in_expression(expression, visit));
        }
    }
}

fn in_terms(terms: [&mut TermPattern; 2], visit: Visit) {
    for term in terms {
        if let TermPattern::NamedNode(iri) = term {
            visit(iri);
        }
    }
}

fn in_path(path: &mut Path, visit: Visit) {
    match path {
        Path::NamedNode(iri) => visit(iri),
        Path::NegatedPropertySet(iris) => iris.iter_mut().for_each(visit),
        Path::Sequence(left, right) | Path::Alternative(left, right) => {
            in_path(left, visit);
            in_path(right, visit);
        }
        Path::Reverse(inner) | Path::ZeroOrMore(inner) | Path::OneOrMore(inner) | Path::ZeroOrOne(inner) => {
            in_path(inner, visit)
        }
    }
}

fn in_expression(expression: &mut Expression, visit: Visit) {
    match expression {
        Expression::NamedNode(iri) => visit(iri),
        Expression::Exists(pattern) => for_each_iri(pattern, visit),
        other => {
            let is_call = matches!(other, Expression::FunctionCall(..));
            let mut operands = operands_mut(other);
            if is_call
                || operands.iter().any(|it| matches!(it, Expression::FunctionCall(Function::Datatype, _)))
            {
                operands.retain(|it| !matches!(it, Expression::NamedNode(_)));
            }
            operands.into_iter().for_each(|operand| in_expression(operand, visit));
        }
    }
}
