//! `EXISTS`. The standard puts the values of the tested row in place of its variables, throughout the pattern.
//!
//! Most of a pattern starts from the rows, and so has those values. A part that must be evaluated by itself is joined with
//! them afterwards, where that comes to the same. Otherwise it starts from [`Source::Tested`], and the rows are tested one by one.
//! What a subquery does not select is its own, whatever it is called.

use indexmap::IndexSet;
use oxrdf::Variable;
use spargebra::algebra::GraphPattern;

use super::builder::PlanBuilder;
use super::cardinality::Cardinality;
use super::compiler::Compiler;
use crate::Error;
use crate::error::Result;
use crate::sparql::algebra::{Subtree, certain, ends_of_empty_path, exposed};
use crate::sparql::plan::{Source, Step};
use crate::sparql::row::Vars;

impl Compiler<'_> {
    /// A plan that extends those rows of `plan` for which `pattern` has a solution.
    pub(super) fn exists(&mut self, plan: &PlanBuilder, pattern: &GraphPattern) -> Result<PlanBuilder> {
        if Subtree::Pattern(pattern).has_service() {
            let mut names = visible(Subtree::Pattern(pattern));
            names.retain(|name| plan.maybe.contains(&self.variable(name)));
            check_services(Subtree::Pattern(pattern), &names)?;
        }
        let mut inner =
            PlanBuilder { substituted: plan.maybe.clone(), rebound: Vars::new(), ..plan.branch() };
        self.append(&mut inner, pattern, &[])?;
        let (mut tested, mut joins) = (Vars::new(), Vec::new());
        if find_tested(&inner.steps, &mut tested, &mut joins) {
            inner.maybe_decoded.extend(tested);
            let mut reads = self.variables(Subtree::Pattern(pattern).mentioned());
            reads.extend(self.graph_variable());
            let reads = (!Subtree::Pattern(pattern).is_volatile()).then(|| Vec::from_iter(reads));
            inner.steps = vec![Step::RowByRow { plan: inner.steps, reads, joins }];
        }
        Ok(inner)
    }

    /// What `pattern` must start from if it is evaluated by itself as a part of `plan`, and needs the tested row.
    pub(super) fn tested_row(&mut self, plan: &PlanBuilder, pattern: &GraphPattern) -> Option<PlanBuilder> {
        if plan.substituted.is_empty() {
            return None;
        }
        let mut names = needed_within(pattern);
        names.retain(|name| plan.substituted.contains(&self.variable(name)));
        if can_be_joined(Subtree::Pattern(pattern), &names) {
            return None;
        }
        let variables = self.variables(names);
        Some(PlanBuilder {
            steps: vec![Step::Source(Source::Tested(variables.iter().copied().collect()))],
            size: Cardinality::of(1.0, variables.clone()),
            certain: &(&variables & &plan.certain) - &plan.rebound,
            maybe: variables.clone(),
            maybe_decoded: variables.clone(),
            decoded: variables.clone(),
            substituted: variables,
            ..PlanBuilder::default()
        })
    }
}

/// Whether `plan` reads the tested row. Adds the `variables` that it reads, and the `joins` whose tables depend on them.
fn find_tested(plan: &[Step], variables: &mut Vars, joins: &mut Vec<usize>) -> bool {
    let mut reads_row = |step: &Step| match step {
        Step::Source(Source::Tested(read)) => {
            variables.extend(read);
            true
        }
        Step::Path(path) => !path.perhaps_tested.is_empty(),
        // That one has a row of its own.
        Step::RowByRow { .. } => false,
        _ => {
            let found =
                step.plans().into_iter().filter(|inner| find_tested(inner, variables, joins)).count() > 0;
            if let (Step::Join(join), true) = (step, found) {
                joins.push(join.number);
            }
            found
        }
    };
    plan.iter().filter(|step| reads_row(step)).count() > 0
}

/// The variables of `pattern` that may need the values of the tested row.
fn needed_within(pattern: &GraphPattern) -> IndexSet<&Variable> {
    let mut names = visible(Subtree::Pattern(pattern));
    // The value that a `BIND` gives is joined with that of the row, which only what comes before it may need.
    if let GraphPattern::Extend { variable, .. } = pattern
        && !Subtree::Pattern(pattern).children().into_iter().any(|it| visible(it).contains(variable))
    {
        names.swap_remove(variable);
    }
    names
}

/// Whether an `EXISTS` of `pattern` only joins the tested row's `variable` with that of its solutions.
pub(super) fn only_joins(pattern: &GraphPattern, variable: &Variable) -> bool {
    can_be_joined(Subtree::Pattern(pattern), &(&needed_within(pattern) & &IndexSet::from([variable])))
}

/// The variables that `part` mentions, but for those that its subqueries keep to themselves.
pub(super) fn visible(part: Subtree<'_>) -> IndexSet<&Variable> {
    let mut variables = part.own_variables();
    variables.extend(part.children().into_iter().flat_map(visible));
    if let Subtree::Pattern(GraphPattern::Project { variables: selected, .. }) = part {
        variables.retain(|variable| selected.contains(variable));
    }
    variables
}

/// Whether it is the same to put values for `variables` into `part`, or to join them with its solutions.
fn can_be_joined(part: Subtree, variables: &IndexSet<&Variable>) -> bool {
    use GraphPattern::*;
    let variables = variables & &visible(part);
    let holds_here = || match part {
        Subtree::Pattern(Slice { .. }) => false,
        Subtree::Pattern(pattern) if !ends_of_empty_path(pattern).is_empty() => false,
        Subtree::Pattern(Values { .. } | Project { .. } | OrderBy { .. }) => true,
        Subtree::Pattern(pattern) => match exposed(pattern) {
            Some(exposed) => exposed.is_disjoint(&variables),
            None => variables.is_subset(&certain(pattern)),
        },
        Subtree::Expression(_) | Subtree::Path(_) => true,
    };
    variables.is_empty()
        || holds_here() && part.children().into_iter().all(|it| can_be_joined(it, &variables))
}

/// Another endpoint's solutions can only be joined with the tested row. Fails if its `variables` would have to be put into the pattern.
fn check_services(part: Subtree, variables: &IndexSet<&Variable>) -> Result<()> {
    let variables = variables & &visible(part);
    match part {
        Subtree::Pattern(GraphPattern::Service { inner, .. }) if !can_be_joined(Subtree::Pattern(inner), &variables) => {
            Err(Error::BadQuery("a SERVICE within EXISTS is told the tested row only in triples that it must match: move its FILTER, BIND, OPTIONAL or LIMIT outside it".into()))
        }
        _ => part.children().into_iter().try_for_each(|it| check_services(it, &variables)),
    }
}
