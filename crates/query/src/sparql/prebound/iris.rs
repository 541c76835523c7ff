//! The IRIs by which a query names things of the data.

use oxrdf::NamedNode;
use spargebra::algebra::{Expression, Function, GraphPattern, PropertyPathExpression as Path};
use spargebra::term::{NamedNodePattern, TermPattern};

use super::super::algebra::operands_mut;
use super::parts_mut;

/// A place in a query.
pub(super) enum Use<'a> {
    /// An IRI that names a thing.
    Thing(&'a mut NamedNode),
    /// An IRI or a variable that counts as text or as a datatype: the argument of a function, or what `DATATYPE` is compared with.
    Text(&'a mut Expression),
}

type Visit<'a> = &'a mut dyn FnMut(Use);

pub(super) fn for_each_iri(pattern: &mut GraphPattern, visit: Visit) {
    match pattern {
        GraphPattern::Bgp { patterns } => {
            for triple in patterns {
                in_terms([&mut triple.subject, &mut triple.object], visit);
                if let NamedNodePattern::NamedNode(predicate) = &mut triple.predicate {
                    visit(Use::Thing(predicate));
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
            visit(Use::Thing(iri));
        }
    }
}

fn in_path(path: &mut Path, visit: Visit) {
    match path {
        Path::NamedNode(iri) => visit(Use::Thing(iri)),
        Path::NegatedPropertySet(iris) => iris.iter_mut().map(Use::Thing).for_each(visit),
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
        Expression::NamedNode(iri) => visit(Use::Thing(iri)),
        Expression::Exists(pattern) => for_each_iri(pattern, visit),
        other => {
            let is_call = matches!(other, Expression::FunctionCall(..));
            let operands = operands_mut(other);
            let is_text = is_call
                || operands.iter().any(|it| matches!(it, Expression::FunctionCall(Function::Datatype, _)));
            for operand in operands {
                match operand {
                    Expression::NamedNode(_) | Expression::Variable(_) if is_text => {
                        visit(Use::Text(operand))
                    }
                    _ => in_expression(operand, visit),
                }
            }
        }
    }
}
