//! Which way a count or a sum that a query selects must go for its solution to vanish.

use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, GraphPattern};

use super::{PreboundQuery, Subtree};

impl PreboundQuery {
    /// The limits that the query tests the count or sum in this variable against. One that comes from the data is infinite, on the
    /// side where the test fails. There are none for any other variable.
    pub fn limits_of(&self, name: &Variable) -> Vec<f64> {
        let (name, mut limits, mut is_tested) = (self.source_of(name), Vec::new(), false);
        let aggregate = self.parts().find_map(|part| match part {
            Subtree::Pattern(GraphPattern::Group { aggregates, .. }) => {
                aggregates.iter().find(|it| it.0 == *name)
            }
            _ => None,
        });
        let is_count = match aggregate.map(|it| &it.1) {
            Some(AggregateExpression::FunctionCall { name: AggregateFunction::Sum, .. }) => false,
            Some(
                AggregateExpression::FunctionCall { name: AggregateFunction::Count, .. }
                | AggregateExpression::CountSolutions { .. },
            ) => true,
            _ => return limits,
        };
        for part in self.parts() {
            if let Subtree::Pattern(GraphPattern::Filter { expr, .. }) = part {
                is_tested |=
                    Subtree::Expression(expr).mentioned().iter().any(|it| self.source_of(it) == name);
                self.add_limits(name, expr, true, &mut limits);
            }
        }
        // A group ends with its last row.
        limits.extend((is_count && !is_tested).then_some(0.0));
        limits
    }

    /// The variable of which `name` is only a copy, or else itself.
    fn source_of<'a>(&'a self, name: &'a Variable) -> &'a Variable {
        // Outer parts come first.
        self.parts().fold(name, |name, part| match part {
            Subtree::Pattern(GraphPattern::Extend {
                variable,
                expression: Expression::Variable(source),
                ..
            }) if variable == name => source,
            _ => name,
        })
    }

    /// For a `test` that gives a solution if it comes out as `wanted`.
    fn add_limits(&self, name: &Variable, test: &Expression, wanted: bool, limits: &mut Vec<f64>) {
        use Expression::{And, Equal, Greater, GreaterOrEqual, Less, LessOrEqual, Not, Or};
        let (more, less, is_ordered) = match test {
            Not(inner) => return self.add_limits(name, inner, !wanted, limits),
            And(one, other) | Or(one, other) => {
                self.add_limits(name, one, wanted, limits);
                return self.add_limits(name, other, wanted, limits);
            }
            Greater(more, less) | GreaterOrEqual(more, less) | Less(less, more) | LessOrEqual(less, more) => {
                (more, less, true)
            }
            Equal(one, other) if !wanted => (one, other, false),
            _ => return,
        };
        for (own, other, is_too_high) in [(more, less, wanted), (less, more, !wanted)] {
            if matches!(&**own, Expression::Variable(it) if self.source_of(it) == name) {
                let far = if is_too_high { f64::NEG_INFINITY } else { f64::INFINITY };
                limits.extend(match &**other {
                    Expression::Literal(limit) => limit.value().parse().ok(),
                    _ => is_ordered.then_some(far),
                });
            }
        }
    }
}
