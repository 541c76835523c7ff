//! Follows language tags through a query's variables, so that their case makes no difference where they are compared or joined.
//!
//! In a join, the right side hides such a variable under another name, and a test compares the two. So no value is changed.

use std::mem::take;

use indexmap::IndexSet;
use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, Function, GraphPattern};
use tessera_expression::{gives_tag, ignore_case_of_tags, with_usual_tags};

use super::rewrite::parts_mut;
use super::statistics::DEPTH_MAX;
use crate::sparql::algebra::{Subtree, in_scope, operands_mut};

/// The variables that hold a tag wherever they are bound.
type Tags = IndexSet<Variable>;

pub(super) fn follow_tags(pattern: &mut GraphPattern) {
    let is_lang =
        |(part, _)| matches!(part, Subtree::Expression(Expression::FunctionCall(Function::Lang, _)));
    let parts = || Subtree::Pattern(pattern).descendants();
    // A deeper one is about to be refused.
    if parts().any(is_lang) && parts().all(|(_, depth)| depth <= DEPTH_MAX) {
        Follower { hidden: 0, respelt: Vec::new() }.pattern(pattern, &Tags::new());
    }
}

struct Follower {
    /// How many variables have been made up.
    hidden: usize,
    /// Each variable that is bound to text with a tag in it, and a made-up one that has the tag in its usual spelling.
    respelt: Vec<[Variable; 2]>,
}

/// A variable that two sides share, and that holds a tag on just one of them.
struct Shared {
    variable: Variable,
    /// Its name on the right side.
    hidden: Variable,
    is_tag_on_left: bool,
}

impl Follower {
    /// `outer` are the tags of the row that an `EXISTS` around it tests.
    fn pattern(&mut self, pattern: &mut GraphPattern, outer: &Tags) -> Tags {
        use GraphPattern::*;
        let mut outer = outer.clone();
        if let Project { variables, .. } = pattern {
            outer.retain(|it| variables.contains(it));
        }
        let mut inner = parts_mut(pattern).0.into_iter().map(|it| self.pattern(it, &outer));
        let [mut tags, of_right] = [inner.next(), inner.next()].map(Option::unwrap_or_default);
        drop(inner);
        let seen = &(&tags | &of_right) | &outer;
        let holds_tag = |variable: &Variable| seen.contains(variable);
        match pattern {
            Extend { variable, expression, .. } if gives_tag(expression, &holds_tag) => {
                _ = tags.insert(variable.clone())
            }
            Project { variables, .. } => tags.retain(|it| variables.contains(it)),
            // An ungrouped variable stands for its sample.
            Group { aggregates, .. } => {
                use AggregateFunction::{GroupConcat, Max, Min, Sample};
                tags.extend(aggregates.iter().filter_map(|(output, aggregate)| match aggregate {
                    AggregateExpression::FunctionCall { name: Min | Max | Sample, expr, .. } => {
                        gives_tag(expr, &holds_tag).then(|| output.clone())
                    }
                    AggregateExpression::FunctionCall { name: GroupConcat { separator }, expr, .. } => {
                        let is_caseless = separator.iter().all(|it| !it.contains(char::is_alphabetic));
                        (is_caseless && gives_tag(expr, &holds_tag)).then(|| output.clone())
                    }
                    _ => None,
                }))
            }
            _ => {}
        }
        let scope = match pattern {
            Extend { inner, .. } | Group { inner, .. } => owned(in_scope(inner)),
            _ => owned(in_scope(pattern)),
        };
        for expression in parts_mut(pattern).1 {
            self.in_exists(expression, &scope, &seen);
            ignore_case_of_tags(expression, &holds_tag, &|it| self.respelt(it));
        }
        if let Extend { variable, expression, inner } = pattern
            && !tags.contains(variable)
            && let Some(expression) = with_usual_tags(expression, &holds_tag, &|it| self.respelt(it))
        {
            let new = self.new_variable();
            self.respelt.push([variable.clone(), new.clone()]);
            **inner = Extend { inner: take(inner), variable: new, expression };
        }
        let shared = match pattern {
            Union { left, right } => {
                let plain = &(&owned(in_scope(left)) - &tags) | &(&owned(in_scope(right)) - &of_right);
                return &(&tags | &of_right) - &plain;
            }
            Minus { left, right } => {
                let mut other_case = (**right).clone();
                let scope = owned(in_scope(left));
                let shared = self.hide(&mut other_case, (&scope, &tags), &of_right);
                if !shared.is_empty() {
                    let test = exists(other_case, shared.iter().map(Shared::is_equal));
                    *pattern = Filter { inner: take(pattern).into(), expr: Expression::Not(test.into()) };
                }
                return tags;
            }
            Join { left, right } | LeftJoin { left, right, .. } => {
                self.hide(right, (&owned(in_scope(left)), &tags), &of_right)
            }
            _ => Vec::new(),
        };
        for it in &shared {
            match pattern {
                LeftJoin { expression, .. } => {
                    *expression = all(expression.take().into_iter().chain([it.agrees()]))
                }
                _ => *pattern = Filter { inner: take(pattern).into(), expr: it.agrees() },
            }
        }
        // The variable keeps the value that was not computed, which the data may have.
        for Shared { variable, hidden, is_tag_on_left } in shared {
            let mut choices = vec![variable.clone().into(), hidden.into()];
            choices.rotate_left(is_tag_on_left.into());
            let expression = self.put_aside(pattern, &variable, Expression::Coalesce(choices)).into();
            *pattern = Extend { inner: take(pattern).into(), variable, expression };
        }
        &tags | &of_right
    }

    /// Where one is out of scope, it is unbound.
    fn respelt(&self, variable: &Variable) -> Vec<Variable> {
        self.respelt.iter().filter(|it| it[0] == *variable).map(|it| it[1].clone()).collect()
    }

    fn new_variable(&mut self) -> Variable {
        self.hidden += 1;
        Variable::new_unchecked(format!("tag#{}", self.hidden))
    }

    /// Follows them into each `EXISTS` of an expression, whose rows have the variables in `scope`.
    fn in_exists(&mut self, expression: &mut Expression, scope: &Tags, tags: &Tags) {
        operands_mut(expression).into_iter().for_each(|it| self.in_exists(it, scope, tags));
        if let Expression::Exists(pattern) = expression {
            let own = self.pattern(pattern, tags);
            let shared = self.hide(pattern, (scope, tags), &own);
            *expression = exists(take(pattern), shared.iter().map(Shared::agrees));
        }
    }

    /// Has `right` hide the variables that it [shares](Shared) with a side that has those in `scope`.
    fn hide(
        &mut self,
        right: &mut GraphPattern,
        (scope, of_left): (&Tags, &Tags),
        of_right: &Tags,
    ) -> Vec<Shared> {
        let mut variables = &owned(in_scope(right)) & scope;
        variables.retain(|it| of_left.contains(it) != of_right.contains(it));
        let hide = |variable: Variable| Shared {
            hidden: self.put_aside(right, &variable, variable.clone().into()),
            is_tag_on_left: of_left.contains(&variable),
            variable,
        };
        variables.into_iter().map(hide).collect()
    }

    /// Has `pattern` bind a new variable to `expression`, and no longer bind `variable`.
    fn put_aside(
        &mut self,
        pattern: &mut GraphPattern,
        variable: &Variable,
        expression: Expression,
    ) -> Variable {
        let new = self.new_variable();
        let inner = GraphPattern::Extend { inner: take(pattern).into(), variable: new.clone(), expression };
        // Within an `EXISTS`, a subquery sees only those of the row's variables that it selects.
        let mut variables = owned(&in_scope(&inner) | &Subtree::Pattern(&inner).mentioned());
        variables.shift_remove(variable);
        *pattern = GraphPattern::Project { inner: inner.into(), variables: variables.into_iter().collect() };
        new
    }
}

impl Shared {
    fn is_equal(&self) -> Expression {
        let [one, other] = [&self.variable, &self.hidden].map(|it| Box::new(it.clone().into()));
        let mut test = Expression::SameTerm(one, other);
        ignore_case_of_tags(&mut test, &|_| true, &|_| Vec::new());
        test
    }

    /// Also if either is unbound.
    fn agrees(&self) -> Expression {
        Expression::Coalesce(vec![self.is_equal(), oxrdf::Literal::from(true).into()])
    }
}

fn owned(variables: IndexSet<&Variable>) -> Tags {
    variables.into_iter().cloned().collect()
}

fn all(tests: impl Iterator<Item = Expression>) -> Option<Expression> {
    tests.reduce(|one, other| Expression::And(one.into(), other.into()))
}

fn exists(pattern: GraphPattern, tests: impl Iterator<Item = Expression>) -> Expression {
    Expression::Exists(Box::new(match all(tests) {
        Some(expr) => GraphPattern::Filter { expr, inner: pattern.into() },
        None => pattern,
    }))
}
