//! Which way a count or a sum that a query selects must go for its solution to vanish.

use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, GraphPattern};

use super::{PreboundQuery, Subtree};

impl PreboundQuery {
    /// The number towards which the count or sum in this variable gets better by every test of the query. It is infinite unless the
    /// query asks for one exact number. `None` for any other variable, or if the tests disagree or are not understood.
    pub fn limit_of(&self, name: &Variable) -> Option<f64> {
        // The arms of a union may give one name to different numbers.
        let is_group = |(part, _)| matches!(part, Subtree::Pattern(GraphPattern::Group { .. }));
        let mut unions =
            self.parts().filter(|part| matches!(part, Subtree::Pattern(GraphPattern::Union { .. })));
        if unions.any(|union| union.descendants().any(is_group)) {
            return None;
        }
        let name = self.source_of(name);
        let (_, aggregate) = self.parts().find_map(|part| match part {
            Subtree::Pattern(GraphPattern::Group { aggregates, .. }) => {
                aggregates.iter().find(|it| it.0 == *name)
            }
            _ => None,
        })?;
        let is_count = match aggregate {
            AggregateExpression::FunctionCall { name: AggregateFunction::Sum, .. } => false,
            AggregateExpression::FunctionCall { name: AggregateFunction::Count, .. }
            | AggregateExpression::CountSolutions { .. } => true,
            AggregateExpression::FunctionCall { .. } => return None,
        };
        let (mut limits, mut are_groups_tested) = (Vec::new(), false);
        for part in self.parts() {
            let Subtree::Pattern(GraphPattern::Filter { expr, inner }) = part else { continue };
            let mut below = Subtree::Pattern(inner).descendants();
            if below.any(|it| matches!(it.0, Subtree::Pattern(GraphPattern::Group { .. }))) {
                are_groups_tested = true;
                self.add_limits(name, expr, true, &mut limits)?;
            }
        }
        // A group ends with its last row.
        limits.extend((is_count && !are_groups_tested).then_some(0.0));
        limits.dedup();
        limits.pop().filter(|_| limits.is_empty())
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

    /// Whether an `expression` has the variable `name`, or one that is computed from it.
    fn depends_on(&self, expression: &Expression, name: &Variable) -> bool {
        let mut used = Vec::from_iter(Subtree::Expression(expression).mentioned());
        for part in self.parts() {
            if let Subtree::Pattern(GraphPattern::Extend { variable, expression, .. }) = part
                && used.contains(&variable)
            {
                used.extend(Subtree::Expression(expression).mentioned());
            }
        }
        used.contains(&name)
    }

    /// For a `test` that gives a solution if it comes out as `wanted`.
    fn add_limits(
        &self,
        name: &Variable,
        test: &Expression,
        wanted: bool,
        limits: &mut Vec<f64>,
    ) -> Option<()> {
        use Expression::{And, Equal, Greater, GreaterOrEqual, Less, LessOrEqual, Not, Or};
        let (more, less) = match test {
            _ if !self.depends_on(test, name) => return Some(()),
            Not(inner) => return self.add_limits(name, inner, !wanted, limits),
            And(one, other) | Or(one, other) => {
                self.add_limits(name, one, wanted, limits)?;
                return self.add_limits(name, other, wanted, limits);
            }
            Greater(more, less) | GreaterOrEqual(more, less) | Less(less, more) | LessOrEqual(less, more) => {
                (more, less)
            }
            Equal(one, other) if !wanted => (one, other),
            _ => return None,
        };
        let (own, other, is_too_high) =
            if self.depends_on(more, name) { (more, less, wanted) } else { (less, more, !wanted) };
        let is_plain = matches!(&**own, Expression::Variable(it) if self.source_of(it) == name);
        limits.push(match (test, &**other) {
            _ if !is_plain || self.depends_on(other, name) => return None,
            (Equal(..), Expression::Literal(exact)) => exact.value().parse().ok()?,
            (Equal(..), _) => return None,
            _ if is_too_high => f64::NEG_INFINITY,
            _ => f64::INFINITY,
        });
        Some(())
    }
}
