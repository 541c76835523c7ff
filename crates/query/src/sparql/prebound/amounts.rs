//! Has each solution of a query say which limits its counts and sums, its *amounts*, are beyond.
//!
//! Nothing is inferred from the text of a test. Each test of an amount is split at `&&`, `||` and `!` into its *conditions*, and the query
//! selects one more variable for each. That is bound if the condition holds: to the limit, if the condition compares an amount with one.

use std::mem::take;

use oxrdf::{Literal, Variable};
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, GraphPattern};

use super::{Subtree, parts_mut};

/// No query can name a variable that begins with this.
const MARK: &str = "#";

/// A count or a sum of which the query makes no use but to select it, and to compare it.
#[derive(Clone, Debug)]
pub struct SelectedAmount {
    pub(super) names: Vec<Variable>,
    /// The variables of the conditions that compare it.
    pub limits: Vec<Variable>,
    /// Whether it counts rows, and every group of those is a solution.
    pub is_untested_count: bool,
}

/// Whether this is the variable of a condition, and none of the query's own.
pub fn is_condition(variable: &Variable) -> bool {
    variable.as_str().starts_with(MARK)
}

/// Gives the amounts of a query, unless it has other counts or sums too. If it gives any, its `pattern` comes to select their conditions.
pub(super) fn select_conditions(pattern: &mut GraphPattern) -> Vec<SelectedAmount> {
    let mut extended = pattern.clone();
    let mut amounts = amounts_of(&mut extended, &mut Vec::new());
    amounts.retain(|it| !it.names.is_empty() && (it.is_untested_count || !it.limits.is_empty()));
    let all = Subtree::Pattern(pattern).descendants().flat_map(|(part, _)| match part {
        Subtree::Pattern(GraphPattern::Group { aggregates, .. }) => &aggregates[..],
        _ => &[],
    });
    // A count that is out of sight may get worse as these get better.
    if amounts.is_empty() || amounts.len() < all.filter_map(SelectedAmount::of).count() {
        return Vec::new();
    }
    *pattern = extended;
    amounts
}

fn amounts_of(pattern: &mut GraphPattern, conditions: &mut Vec<Variable>) -> Vec<SelectedAmount> {
    use GraphPattern::{Extend, Filter, Group, Join, LeftJoin, OrderBy, Project};
    match pattern {
        Group { aggregates, .. } => return aggregates.iter().filter_map(SelectedAmount::of).collect(),
        Extend { .. } | Filter { .. } | Join { .. } | LeftJoin { .. } | OrderBy { .. } | Project { .. } => {}
        _ => return Vec::new(),
    }
    let (first, mut amounts) = (conditions.len(), Vec::new());
    for own in 0..parts_mut(pattern).0.len() {
        let mut found = amounts_of(parts_mut(pattern).0.swap_remove(own), conditions);
        if matches!(pattern, Join { .. } | LeftJoin { .. }) {
            let mut others = Subtree::Pattern(pattern).children();
            others.remove(own);
            found.retain(|it| !others.iter().any(|other| it.is_in(*other)));
        }
        amounts.extend(found);
    }
    match pattern {
        Extend { variable, expression: Expression::Variable(source), .. } => {
            let copied = amounts.iter_mut().filter(|it| it.names.contains(source));
            copied.for_each(|it| it.names.push(variable.clone()));
        }
        Extend { expression, .. } => amounts.retain(|it| !it.is_in(Subtree::Expression(expression))),
        Project { variables, .. } => {
            amounts.iter_mut().for_each(|it| it.names.retain(|name| variables.contains(name)));
            variables.extend_from_slice(&conditions[first..]);
        }
        Filter { expr, .. } if !amounts.is_empty() => {
            for (test, wanted) in split(&expr.clone(), true) {
                let note = |value: Expression| {
                    let variable = Variable::new_unchecked(format!("{MARK}{}", conditions.len()));
                    let unbound = Expression::Variable(Variable::new_unchecked(MARK));
                    let (yes, no) = if wanted { (value, unbound) } else { (unbound, value) };
                    let expression = Expression::If(test.clone().into(), yes.into(), no.into());
                    *pattern = Extend { inner: take(pattern).into(), variable: variable.clone(), expression };
                    conditions.push(variable.clone());
                    variable
                };
                note_condition(test, &mut amounts, note);
            }
        }
        _ => {}
    }
    amounts
}

/// `note` gives a new variable, which has the given value if the condition holds.
fn note_condition(
    test: &Expression,
    amounts: &mut Vec<SelectedAmount>,
    mut note: impl FnMut(Expression) -> Variable,
) {
    note(Literal::from(true).into());
    amounts.retain_mut(|amount| {
        let limit = amount.limit_in(test);
        amount.is_untested_count = false;
        amount.limits.extend(limit.cloned().map(&mut note));
        limit.is_some() || !amount.is_in(Subtree::Expression(test))
    });
}

/// The conditions of a `test` that must come out as `wanted`, each with how it must come out to contribute.
fn split(test: &Expression, wanted: bool) -> Vec<(&Expression, bool)> {
    match test {
        Expression::Not(inner) => split(inner, !wanted),
        Expression::And(one, other) | Expression::Or(one, other) => {
            [split(one, wanted), split(other, wanted)].concat()
        }
        _ => vec![(test, wanted)],
    }
}

impl SelectedAmount {
    fn of((name, aggregate): &(Variable, AggregateExpression)) -> Option<Self> {
        let is_untested_count = match aggregate {
            AggregateExpression::FunctionCall { name: AggregateFunction::Sum, .. } => false,
            AggregateExpression::FunctionCall { name: AggregateFunction::Count, .. }
            | AggregateExpression::CountSolutions { .. } => true,
            AggregateExpression::FunctionCall { .. } => return None,
        };
        Some(Self { names: vec![name.clone()], limits: Vec::new(), is_untested_count })
    }

    fn is_in(&self, part: Subtree) -> bool {
        part.mentioned().iter().any(|it| self.names.contains(it))
    }

    /// What it is compared with, if that is all that a `test` does with it.
    fn limit_in<'a>(&self, test: &'a Expression) -> Option<&'a Expression> {
        use Expression::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual};
        let (Equal(a, b) | Greater(a, b) | GreaterOrEqual(a, b) | Less(a, b) | LessOrEqual(a, b)) = test
        else {
            return None;
        };
        [(&**a, &**b), (b, a)].into_iter().find_map(|(own, limit)| {
            let is_plain = matches!(own, Expression::Variable(name) if self.names.contains(name));
            (is_plain && !self.is_in(Subtree::Expression(limit))).then_some(limit)
        })
    }
}
