//! The parts of a parsed expression.

use spargebra::algebra::Expression;

/// Lists the operands of `$expression` through whichever kind of reference it is.
macro_rules! operands {
    ($expression:expr) => {{
        use Expression::*;
        match $expression {
            NamedNode(_) | Literal(_) | Variable(_) | Bound(_) | Exists(_) => Vec::new(),
            UnaryPlus(a) | UnaryMinus(a) | Not(a) => vec![a as _],
            Or(a, b)
            | And(a, b)
            | Equal(a, b)
            | SameTerm(a, b)
            | Greater(a, b)
            | GreaterOrEqual(a, b)
            | Less(a, b)
            | LessOrEqual(a, b)
            | Add(a, b)
            | Subtract(a, b)
            | Multiply(a, b)
            | Divide(a, b) => {
                vec![a as _, b as _]
            }
            If(a, b, c) => vec![a as _, b as _, c as _],
            In(a, list) => [a as _].into_iter().chain(list).collect(),
            Coalesce(list) | FunctionCall(_, list) => list.into_iter().collect(),
        }
    }};
}

/// The expressions directly within one. The pattern of an `EXISTS` is none.
pub fn operands(expression: &Expression) -> Vec<&Expression> {
    operands!(expression)
}

/// The same, to be changed.
pub fn operands_mut(expression: &mut Expression) -> Vec<&mut Expression> {
    operands!(expression)
}
