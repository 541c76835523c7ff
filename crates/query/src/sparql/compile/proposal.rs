//! Tests that can *propose* the values of a variable, so that the patterns start from those instead of from everything.

use std::collections::BTreeMap;

use indexmap::IndexSet;
use oxrdf::Variable;
use oxrdf::vocab::{rdf, xsd};
use spargebra::algebra::{Expression, GraphPattern};
use spargebra::term::GroundTerm;
use tessera_expression::{CompileOptions, Formula, ValueRange};

use super::builder::PlanBuilder;
use super::compiler::Compiler;
use crate::error::Result;
use crate::sparql::algebra::{Subtree, certain, ends_of_empty_path, exposed};
use crate::sparql::plan::{Seek, Step};
use crate::sparql::row::{Term, Var, Vars};

pub(super) enum ValueProposal<'q> {
    /// `?x = <a> || ?x IN (<b>, "c")`
    Terms(&'q Variable, Vec<GroundTerm>),
    /// `?x >= 3 && ?x < 5`
    Range(Var, ValueRange),
    /// `?x = ?y + 1`, or `sameTerm`: each side that is a variable, with the other side.
    Equal(Vec<(Var, &'q Expression)>),
    /// `EXISTS`, and the variables that it shares with the rows.
    Exists(&'q GraphPattern, Vars),
}

impl ValueProposal<'_> {
    /// Takes in `other`, if both are ranges of one variable.
    pub fn narrow(&mut self, other: &Self) -> bool {
        match (self, other) {
            (Self::Range(variable, range), Self::Range(same, other)) if variable == same => {
                *range = range.intersection(*other);
                true
            }
            _ => false,
        }
    }
}

impl Compiler<'_> {
    /// What `test` can propose to a pattern that may bind `maybe`, always binds `certain`, and takes the values of
    /// `matched` from triples. Only for those does the closure know all the literals that have some value.
    pub(super) fn proposal<'q>(
        &mut self,
        test: &'q Expression,
        maybe: &Vars,
        certain: &Vars,
        matched: &Vars,
    ) -> Option<ValueProposal<'q>> {
        use Expression::{Equal, Exists, SameTerm};
        if Subtree::Expression(test).is_volatile() {
            return None;
        }
        if let Some((variable, terms)) = allowed_terms(test) {
            return certain
                .contains(&self.variable(variable))
                .then_some(ValueProposal::Terms(variable, Vec::from_iter(terms)));
        }
        let mut target = |side: &Expression| match side {
            Expression::Variable(variable) => Some(self.variable(variable)).filter(|it| matched.contains(it)),
            _ => None,
        };
        match test {
            _ if let Some([low, high]) = as_ordering(test) => match (target(low), target(high)) {
                (Some(variable), _) => Some(ValueProposal::Range(variable, self.range_of(high)?.or_less()?)),
                (_, variable) => Some(ValueProposal::Range(variable?, self.range_of(low)?.or_more()?)),
            },
            Equal(one, other) | SameTerm(one, other) => {
                let sides = [(one, other), (other, one)].map(|(side, value)| Some((target(side)?, &**value)));
                let mut sides = Vec::from_iter(sides.into_iter().flatten());
                sides.retain(|(it, value)| {
                    !self.variables(Subtree::Expression(value).mentioned()).contains(it)
                });
                match sides[..] {
                    [] => None,
                    [(variable, value)] if let Some(range) = self.range_of(value) => {
                        Some(ValueProposal::Range(variable, range))
                    }
                    _ => Some(ValueProposal::Equal(sides)),
                }
            }
            Exists(pattern) => {
                let shared = &self.variables(Subtree::Pattern(pattern).mentioned()) & maybe;
                let is_join =
                    !shared.is_empty() && shared.is_subset(certain) && self.is_join(pattern, &shared);
                (is_join && self.graph_variable().is_none()).then_some(ValueProposal::Exists(pattern, shared))
            }
            _ => None,
        }
    }

    /// Whether it is the same to put values for `variables` into `pattern`, or to join them with its solutions.
    fn is_join(&mut self, pattern: &GraphPattern, variables: &Vars) -> bool {
        variables.is_subset(&self.variables(certain(pattern)))
            && Subtree::Pattern(pattern).descendants().all(|(part, _)| match part {
                Subtree::Pattern(inner) => exposed(inner).is_some_and(|it| {
                    self.variables(&it | &ends_of_empty_path(inner)).is_disjoint(variables)
                }),
                Subtree::Expression(_) | Subtree::Path(_) => true,
            })
    }

    /// The range around the value of `expression`, if that is a constant which has one.
    fn range_of(&self, expression: &Expression) -> Option<ValueRange> {
        let context = CompileOptions { now: Some(self.now), ..CompileOptions::default() };
        let formula = Formula::compile(expression, &context).ok().filter(|it| it.variables().is_empty())?;
        formula.evaluate(&[]).ok()??.range()
    }

    /// Appends the steps that bind `target` as `proposal` allows, and then those of its `tests` that this may not satisfy.
    pub(super) fn propose(
        &mut self,
        plan: &mut PlanBuilder,
        proposal: ValueProposal,
        target: Var,
        tests: &[&Expression],
    ) -> Result<()> {
        let candidates = match proposal {
            ValueProposal::Terms(variable, rows) => {
                let rows = rows.into_iter().map(|term| vec![Some(Term::new(&oxrdf::Term::from(term)))]);
                let values = self.table(std::slice::from_ref(variable), rows.collect());
                self.join(plan, values, None);
                return Ok(());
            }
            ValueProposal::Exists(pattern, shared) => {
                let mut inside = self.alone(pattern, false, PlanBuilder::default(), &[])?;
                inside.keep_only(&shared, false);
                inside.distinct();
                self.join(plan, inside, None);
                return Ok(());
            }
            ValueProposal::Range(_, range) => Seek::Within(range),
            ValueProposal::Equal(sides) => {
                let (_, value) = sides.iter().find(|&&(side, _)| side == target).expect("a side");
                let source = self.operand(plan, value)?;
                plan.decode([source].into());
                plan.maybe_decoded.insert(target);
                Seek::EqualTo(source)
            }
        };
        plan.steps.push(Step::Seek(target, candidates));
        plan.binds([target].into());
        tests.iter().try_for_each(|test| self.filter(plan, test))
    }

    pub(super) fn between(
        &mut self,
        plan: &mut PlanBuilder,
        target: Var,
        [low, high]: [&Expression; 2],
    ) -> Result<()> {
        let bounds = [self.operand(plan, low)?, self.operand(plan, high)?];
        plan.decode(bounds.into());
        plan.steps.push(Step::Seek(target, Seek::Between(bounds)));
        plan.may_bind(&[target].into());
        Ok(())
    }
}

/// The side of `<`, `<=`, `>` or `>=` that must not be the greater, and the other.
fn as_ordering(test: &Expression) -> Option<[&Expression; 2]> {
    use Expression::{Greater, GreaterOrEqual, Less, LessOrEqual};
    match test {
        Less(low, high) | LessOrEqual(low, high) | Greater(high, low) | GreaterOrEqual(high, low) => {
            Some([low, high])
        }
        _ => None,
    }
}

/// Each variable to which `tests` give both a lower and an upper bound, with the first of each.
pub(super) fn bounded_variables<'q>(tests: &[&'q Expression]) -> BTreeMap<&'q Variable, [&'q Expression; 2]> {
    let is_plain = |test: &&&Expression| {
        let mut parts = Subtree::Expression(test).descendants();
        !Subtree::Expression(test).is_volatile()
            && parts.all(|(part, _)| matches!(part, Subtree::Expression(_)))
    };
    let orderings = Vec::from_iter(tests.iter().filter(is_plain).filter_map(|test| as_ordering(test)));
    let bounded = |&[low, middle]: &[&'q Expression; 2]| {
        let Expression::Variable(variable) = middle else { return None };
        Some((variable, [low, orderings.iter().find(|[lesser, _]| *lesser == middle)?[1]]))
    };
    orderings.iter().rev().filter_map(bounded).collect()
}

/// The variable of a test such as `?x = <a> || ?x IN (<b>, "c")`, and exactly the terms with which it passes.
fn allowed_terms(test: &Expression) -> Option<(&Variable, IndexSet<GroundTerm>)> {
    let (variable, allowed) = match test {
        Expression::Equal(one, other) | Expression::SameTerm(one, other) => match &**one {
            Expression::Variable(_) => (one, std::slice::from_ref(&**other)),
            _ => (other, std::slice::from_ref(&**one)),
        },
        Expression::In(variable, allowed) => (variable, &allowed[..]),
        Expression::Or(one, other) => {
            let ((variable, mut terms), (same, more)) = (allowed_terms(one)?, allowed_terms(other)?);
            terms.extend(more);
            return (variable == same).then_some((variable, terms));
        }
        _ => return None,
    };
    let Expression::Variable(variable) = &**variable else { return None };
    // Other literals are equal to some that are written differently, as 1 is to 1.0.
    let term = |allowed: &Expression| match allowed {
        Expression::NamedNode(iri) => Some(iri.clone().into()),
        Expression::Literal(text) if [xsd::STRING, rdf::LANG_STRING].contains(&text.datatype()) => {
            Some(text.clone().into())
        }
        _ => None,
    };
    Some((variable, allowed.iter().map(term).collect::<Option<_>>()?))
}
