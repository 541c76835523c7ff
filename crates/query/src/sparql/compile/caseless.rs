//! Joins that ignore the case of a language tag.
//!
//! Each side is evaluated as it was written, so it keeps its scopes. It then binds a *key*, which is its value in lower case, and the two
//! are joined on that key, which costs their rows and not their pairs. The variable keeps the spelling of the side that gave it.

use std::mem::take;

use indexmap::IndexSet;
use oxrdf::Variable;
use spargebra::algebra::{Expression, GraphPattern};
use tessera_expression::as_tag;

use super::exists::{only_joins, visible};
use crate::sparql::algebra::{Subtree, in_scope};

/// Where one side of a join has its value from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    Tag,
    Data,
}

impl Origin {
    pub fn has_tag((one, other): (Self, Self)) -> bool {
        one == Self::Tag || other == Self::Tag
    }
}

/// Counts the variables that it has made up.
#[derive(Default)]
pub(super) struct Keys(usize);

impl Keys {
    /// Has the join, `OPTIONAL` or `MINUS` at the top of `pattern` ignore case in these variables, each with its origins on the two sides.
    pub fn for_join(&mut self, pattern: &mut GraphPattern, mut shared: Vec<(Variable, (Origin, Origin))>) {
        use GraphPattern::{Join, LeftJoin, Minus};
        // Its condition would no longer see the variable.
        if let LeftJoin { expression: Some(condition), .. } = pattern {
            shared.retain(|it| !visible(Subtree::Expression(condition)).contains(&it.0));
        }
        if shared.is_empty() {
            return;
        }
        let (kept, is_inner) = (seen_outside(pattern), matches!(pattern, Join { .. }));
        let (Join { left, right } | LeftJoin { left, right, .. } | Minus { left, right }) = pattern else {
            return;
        };
        let mut spellings = Vec::new();
        for (variable, (_, on_right)) in shared {
            let key = self.variable();
            spellings.push((
                [&mut **left, &mut **right].map(|it| self.hide(it, &variable, &key)),
                variable,
                on_right,
            ));
        }
        for (mut sides, variable, on_right) in spellings {
            // What a triple has matched must be found again, as by a `DELETE`.
            if is_inner && on_right == Origin::Data {
                sides.reverse();
            }
            extend(pattern, variable, Expression::Coalesce(sides.map(Expression::from).into()));
        }
        project(pattern, kept);
    }

    /// Has the `pattern` of an `EXISTS` ignore the case of `variable`, if it can. The tested rows must then [bind](Self::bind) the key.
    pub fn for_exists(&mut self, pattern: &mut GraphPattern, variable: &Variable) -> Option<Variable> {
        (in_scope(pattern).contains(variable) && only_joins(pattern, variable)).then(|| {
            let key = self.variable();
            self.hide(pattern, variable, &key);
            key
        })
    }

    pub fn bind(pattern: &mut GraphPattern, variable: &Variable, key: Variable) {
        extend(pattern, key, as_tag(variable.clone().into()));
    }

    /// Has `side` bind `key` in place of `variable`. Returns the variable that then has its own spelling.
    fn hide(&mut self, side: &mut GraphPattern, variable: &Variable, key: &Variable) -> Variable {
        let (mut kept, spelling) = (seen_outside(side), self.variable());
        kept.shift_remove(variable);
        kept.insert(spelling.clone());
        extend(side, spelling.clone(), variable.clone().into());
        project(side, kept);
        Self::bind(side, &spelling, key.clone());
        spelling
    }

    /// No query can write it.
    fn variable(&mut self) -> Variable {
        self.0 += 1;
        Variable::new_unchecked(format!("tag#{}", self.0))
    }
}

/// The variables that `pattern` binds, and those that it may take from a row which an `EXISTS` tests.
fn seen_outside(pattern: &GraphPattern) -> IndexSet<Variable> {
    (&in_scope(pattern) | &visible(Subtree::Pattern(pattern))).into_iter().cloned().collect()
}

fn extend(pattern: &mut GraphPattern, variable: Variable, expression: Expression) {
    *pattern = GraphPattern::Extend { inner: take(pattern).into(), variable, expression };
}

fn project(pattern: &mut GraphPattern, variables: IndexSet<Variable>) {
    *pattern = GraphPattern::Project { inner: take(pattern).into(), variables: Vec::from_iter(variables) };
}
