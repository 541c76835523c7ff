//! A cast from a string ignores the white space around it, as XPath says. `spareval` 0.2.9 makes an error of that.

use oxrdf::{Literal, NamedNode, Term, vocab::xsd};
use spareval::QueryEvaluator;
use spargebra::algebra::{Expression, Function};

use super::algebra::operands_mut;

const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
/// No valid IRI, so that no query can call it.
const TRIM: &str = "trim a string";

/// Makes every cast within `expression` trim its argument, except those to `xsd:string`.
pub(super) fn correct(expression: &mut Expression) {
    operands_mut(expression).into_iter().for_each(correct);
    if let Expression::FunctionCall(Function::Custom(target), arguments) = expression
        && target.as_str().starts_with(XSD)
        && *target != xsd::STRING
        && arguments.len() == 1
    {
        let trim = Function::Custom(NamedNode::new_unchecked(TRIM));
        *arguments = vec![Expression::FunctionCall(trim, std::mem::take(arguments))];
    }
}

/// An evaluator that knows the function which [`correct`] adds.
pub(super) fn evaluator() -> QueryEvaluator {
    QueryEvaluator::new().with_custom_function(NamedNode::new_unchecked(TRIM), |arguments| {
        Some(match arguments.first()? {
            Term::Literal(text) if text.datatype() == xsd::STRING => {
                Literal::from(text.value().trim_matches([' ', '\t', '\r', '\n'])).into()
            }
            other => other.clone(),
        })
    })
}
