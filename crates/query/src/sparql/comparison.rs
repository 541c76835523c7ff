//! Rewrites the comparisons in which `spareval` departs from SPARQL into expressions that it gets right.
//!
//! A rewritten comparison repeats its operands. The compiler computes beforehand those that must not be repeated.

use oxrdf::{Literal, NamedNodeRef, vocab::xsd};
use spargebra::algebra::{
    Expression::{
        self, And, Coalesce, Equal, FunctionCall, Greater, GreaterOrEqual, If, Less, LessOrEqual, SameTerm,
    },
    Function,
};

use super::algebra::{Part, operands_mut};

type Operator = fn(Box<Expression>, Box<Expression>) -> Expression;

/// Rewrites every such comparison within `expression`.
pub(super) fn correct(expression: &mut Expression) {
    operands_mut(expression).into_iter().for_each(correct);
    *expression = match &*expression {
        Equal(one, other) if is_rewritten(expression) => equality([one, other]),
        Less(one, other) => order(Less, [one, other]),
        Greater(one, other) => order(Greater, [one, other]),
        LessOrEqual(one, other) => order(LessOrEqual, [one, other]),
        GreaterOrEqual(one, other) => order(GreaterOrEqual, [one, other]),
        _ => return,
    };
}

/// Whether [`correct`] repeats the operands of `expression`.
pub(super) fn is_rewritten(expression: &Expression) -> bool {
    match expression {
        Equal(one, other) => may_be_date(one) && may_be_date(other),
        other => matches!(other, Less(..) | Greater(..) | LessOrEqual(..) | GreaterOrEqual(..)),
    }
}

/// Whether `operand` has the same value each time, and costs little to repeat. Nested comparisons would grow exponentially.
pub(super) fn is_repeatable(operand: &Expression) -> bool {
    let is_costly = |(part, _)| match part {
        Part::Expression(inner) => is_rewritten(inner) || matches!(inner, FunctionCall(Function::Regex, _)),
        _ => false,
    };
    !Part::Expression(operand).is_volatile() && !Part::Expression(operand).descendants().any(is_costly)
}

/// By XML Schema, a date without a time zone is neither equal nor unequal to a near one that has one. `spareval`
/// knows that in `<=` and `>=`, but not in `=`.
fn equality(operands: [&Expression; 2]) -> Expression {
    let compare = |operator| Box::new(apply(operator, operands.map(Expression::clone)));
    let are_dates = Coalesce(vec![have_datatype(operands, xsd::DATE), constant(false)]);
    If(are_dates.into(), And(compare(LessOrEqual), compare(GreaterOrEqual)).into(), compare(Equal))
}

/// In SPARQL `false < true`, and a comparison of `NaN` with a number is false. `spareval` makes errors of both,
/// except that to it every term is `<=` and `>=` itself, even `NaN`.
fn order(operator: Operator, operands: [&Expression; 2]) -> Expression {
    let call = |function: Function| operands.map(|it| FunctionCall(function.clone(), vec![it.clone()]));
    let mut usual = apply(operator, operands.map(Expression::clone));
    if matches!(usual, LessOrEqual(..) | GreaterOrEqual(..)) {
        // Only `NaN` differs from itself. Either operand will tell, and a constant is quicker to read.
        let operand = operands[usize::from(matches!(operands[1], Expression::Literal(_)))];
        let is_not_nan = apply(Equal, [operand.clone(), operand.clone()]);
        usual = If(usual.into(), is_not_nan.into(), constant(false).into());
    }
    let as_integers = apply(operator, call(Function::Custom(xsd::INTEGER.into_owned())));
    let error = Coalesce(Vec::new());
    let booleans = If(have_datatype(operands, xsd::BOOLEAN).into(), as_integers.into(), error.into());
    let are_numbers = apply(And, call(Function::IsNumeric));
    Coalesce(vec![usual, If(are_numbers.into(), constant(false).into(), booleans.into())])
}

fn have_datatype(operands: [&Expression; 2], datatype: NamedNodeRef) -> Expression {
    let has_it = |operand: &Expression| {
        apply(
            SameTerm,
            [FunctionCall(Function::Datatype, vec![operand.clone()]), datatype.into_owned().into()],
        )
    };
    apply(And, operands.map(has_it))
}

fn apply(operator: Operator, [one, other]: [Expression; 2]) -> Expression {
    operator(one.into(), other.into())
}

fn constant(value: bool) -> Expression {
    Literal::from(value).into()
}

/// Whether the value of `expression` could be an `xsd:date`.
fn may_be_date(expression: &Expression) -> bool {
    use Expression::{Add, Literal, Subtract, Variable};
    match expression {
        Literal(literal) => literal.datatype() == xsd::DATE,
        FunctionCall(function, _) => {
            matches!(function, Function::Custom(_) | Function::StrDt | Function::Adjust)
        }
        other => matches!(other, Variable(_) | Add(..) | Subtract(..) | If(..) | Coalesce(_)),
    }
}
