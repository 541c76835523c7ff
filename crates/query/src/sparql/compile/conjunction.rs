//! Appends the atoms of a pattern to a plan, in the [order](super::search) that costs least.

use std::rc::Rc;

use spargebra::algebra::{Expression, GraphPattern};

use super::atoms::{AtomKind, Nested, QueryAtom};
use super::builder::{Needed, PlanBuilder};
use super::compiler::Compiler;
use super::cost::{CHEAP, HEAVY, MANY_ROWS};
use super::order::{JoinMethod, JoinOrder, OrderedAtom};
use super::rewrite::is_marker;
use crate::View;
use crate::error::Result;
use crate::request::counts::CliqueRanges;
use crate::request::search::ALL_KEYS;
use crate::sparql::algebra::{Subtree, certain, in_scope};
use crate::sparql::plan::{Match, Place, Step};
use crate::sparql::row::Vars;

impl Compiler<'_> {
    /// Appends the steps that join the rows of `plan` with `pattern`, and keep those that then pass `tests`.
    pub(super) fn append(
        &mut self,
        plan: &mut PlanBuilder,
        pattern: &GraphPattern,
        tests: &[&Expression],
    ) -> Result<()> {
        let atoms = self.atoms(plan, pattern, tests);
        let order = self.order(plan, &atoms)?;
        // The count of one pattern is read from headers, and an EXISTS stops at its first match.
        self.is_heavy |= order.cost > HEAVY && atoms.len() > 1 && !plan.has_input && !self.wants_first_rows;
        if order.cost > CHEAP && self.statistics.view != View::Asserted {
            self.cliques = Some(self.statistics.closure.aliases_and_ranges()?);
        }
        // Several patterns with few solutions between them may be better joined as one.
        if order.cost > CHEAP
            && plan.size.rows > 1.0
            && atoms.len() > 1
            && !Subtree::Pattern(pattern).has_service()
        {
            let (whole, always_bound) = (self.relation(pattern, &[])?, self.variables(certain(pattern)));
            if self.cost_alone(plan, &whole, &always_bound).is_some_and(|cost| cost < order.cost) {
                self.join_alone(plan, pattern, tests)?;
                plan.size = order.size().expect("some atoms").clone();
                self.measure(plan);
                return Ok(());
            }
        }
        self.apply(plan, atoms, order)
    }

    /// The same as [`Self::append`], but `pattern` is evaluated once, without seeing the rows.
    fn join_alone(
        &mut self,
        plan: &mut PlanBuilder,
        pattern: &GraphPattern,
        tests: &[&Expression],
    ) -> Result<()> {
        let other = self.alone(pattern, true, PlanBuilder::default(), &[])?;
        self.join(plan, other, None);
        tests.iter().try_for_each(|test| self.filter(plan, test))
    }

    pub(super) fn apply(
        &mut self,
        plan: &mut PlanBuilder,
        atoms: Vec<QueryAtom>,
        order: JoinOrder,
    ) -> Result<()> {
        let (needed, mut is_aggregated) = (plan.needed.take(), false);
        let mut atoms = Vec::from_iter(atoms.into_iter().map(Some));
        let needed_by = |atoms: &[Option<QueryAtom>]| {
            let mut needed = needed.clone()?;
            atoms.iter().flatten().for_each(|atom| needed.variables.extend(&atom.uses));
            Some(needed)
        };
        let is_triple =
            |atom: &Option<QueryAtom>| matches!(atom, Some(QueryAtom { kind: AtomKind::Triple(_), .. }));
        for (position, choice) in order.choices.iter().enumerate() {
            if choice.method != JoinMethod::Local
                && (is_aggregated || !is_triple(&atoms[choice.atom]) && plan.size.rows > MANY_ROWS)
            {
                Self::forget_all_but(plan, needed_by(&atoms));
            }
            let atom = atoms[choice.atom].take().expect("each atom once");
            plan.needed = needed_by(&atoms).filter(|_| !matches!(atom.kind, AtomKind::Triple(_)));
            self.apply_one(plan, atom.kind, choice.method)?;
            (plan.size, is_aggregated) = (choice.size.clone(), choice.is_aggregated);
            // What owners do in one go is measured at its end.
            let goes_on = |next: &Rc<OrderedAtom>| {
                next.method == JoinMethod::Local
                    || next.method == JoinMethod::NestedLoop && is_triple(&atoms[next.atom]) && !is_aggregated
            };
            let is_match = matches!(plan.steps.last(), Some(Step::Match(_)));
            if !(is_match && order.choices.get(position + 1).is_some_and(goes_on)) {
                self.measure(plan);
            }
        }
        if is_aggregated || plan.size.rows > MANY_ROWS {
            Self::forget_all_but(plan, needed.clone());
        }
        plan.needed = needed;
        Ok(())
    }

    fn forget_all_but(plan: &mut PlanBuilder, needed: Option<Needed>) {
        needed.into_iter().for_each(|needed| plan.keep_only(&needed.variables, needed.counted));
    }

    fn apply_one(&mut self, plan: &mut PlanBuilder, kind: AtomKind, method: JoinMethod) -> Result<()> {
        let is_clause = method == JoinMethod::Local && !matches!(kind, AtomKind::Triple(_));
        let (is_shown, steps_before) = (self.is_shown, plan.steps.len());
        if is_clause {
            // Owners look it up for one row at a time.
            (plan.size.rows, plan.needed, self.is_shown) = (1.0, None, false);
        }
        match (kind, method) {
            (AtomKind::Triple(triple), JoinMethod::Hash) => {
                let mut other = PlanBuilder::default();
                self.match_triple(&mut other, triple);
                self.join(plan, other, None);
            }
            (AtomKind::Triple(triple), _) => self.match_triple(plan, triple),
            (AtomKind::Path(path, ends), _) => self.path(plan, path, ends)?,
            (AtomKind::Labels(labels), _) => self.join_labels(plan, labels)?,
            (AtomKind::Nested(nested), method) => self.append_nested(plan, &nested, method)?,
            (AtomKind::Optional(right, tests), _) => self.optional(plan, right, &tests)?,
            (AtomKind::Minus { left, right }, _) => self.minus(plan, left, right)?,
            (AtomKind::Bind(variable, value), _) => self.bind(plan, variable, value)?,
            (AtomKind::Between(target, bounds), JoinMethod::Proposing(_)) => {
                self.between(plan, target, bounds)?
            }
            (AtomKind::Between(..), _) => {}
            (AtomKind::Filter(tests, Some(proposal)), JoinMethod::Proposing(target)) => {
                self.propose(plan, proposal, target, &tests)?
            }
            (AtomKind::Filter(tests, _), _) => tests.iter().try_for_each(|test| self.filter(plan, test))?,
        }
        self.is_shown = is_shown;
        if let [Step::Match(matching), last] = &mut plan.steps[steps_before.saturating_sub(1)..]
            && steps_before > 0
            && method == JoinMethod::Local
            && last.as_clause().is_some()
        {
            matching.then.push(last.clone());
            plan.steps.pop();
        }
        Ok(())
    }

    fn append_nested(&mut self, plan: &mut PlanBuilder, nested: &Nested, method: JoinMethod) -> Result<()> {
        let Nested { pattern, tests, restrictable, .. } = nested;
        let method = if Subtree::Pattern(pattern).has_service() { JoinMethod::NestedLoop } else { method };
        if method == JoinMethod::Hash || !nested.is_open_to(&plan.maybe, plan) {
            let seeds = if method == JoinMethod::Hash { Vars::new() } else { restrictable & &plan.certain };
            let size = plan.size.grouped(&seeds);
            let start = match self.tested_row(plan, pattern) {
                Some(start) => start,
                None if seeds.is_empty() => PlanBuilder::default(),
                None => PlanBuilder::seeded(seeds, size),
            };
            let other = self.alone(pattern, true, start, tests)?;
            self.join(plan, other, None);
            return Ok(());
        }
        match pattern {
            GraphPattern::Union { left, right } => {
                let mut branches = [plan.branch(), plan.branch()];
                for (branch, pattern) in branches.iter_mut().zip([left, right]) {
                    (branch.has_input, branch.needed) = (!plan.is_at_start(), plan.needed.clone());
                    self.append(branch, pattern, tests)?;
                }
                plan.unite(branches);
                Ok(())
            }
            GraphPattern::Graph { name, inner } => self.graph(plan, name, inner),
            GraphPattern::Service { name, inner, silent } => self.service(plan, name, inner, *silent),
            _ => self.append(plan, pattern, tests),
        }
    }

    fn optional(
        &mut self,
        plan: &mut PlanBuilder,
        right: &GraphPattern,
        tests: &[&Expression],
    ) -> Result<()> {
        // Equal solutions travel as one row, and each has a draw of its own to be extended or not.
        if tests.iter().any(|test| Subtree::Expression(test).is_volatile())
            || !plan.must_evaluate_once(right) && Subtree::Pattern(right).is_volatile()
        {
            plan.decode(plan.maybe.clone());
            plan.steps.push(Step::Repeat);
        }
        let mut optional = PlanBuilder { needed: plan.needed.clone(), ..plan.clause() };
        optional.needed.iter_mut().for_each(|needed| needed.variables.extend(&plan.maybe));
        match plan.must_evaluate_once(right) {
            true => self.join_alone(&mut optional, right, tests)?,
            false => self.append(&mut optional, right, tests)?,
        }
        plan.decode(optional.maybe_decoded.clone());
        plan.steps.push(Step::Optional(optional.steps));
        plan.may_bind(&optional.maybe);
        plan.maybe_decoded.extend(optional.maybe_decoded);
        Ok(())
    }

    fn minus(&mut self, plan: &mut PlanBuilder, left: &GraphPattern, right: &GraphPattern) -> Result<()> {
        let mut shared = &in_scope(left) & &in_scope(right);
        if shared.iter().any(|variable| is_marker(variable)) {
            shared.retain(|variable| is_marker(variable));
        }
        let shared = self.variables(shared);
        let mut removed = plan.clause();
        if !certain(left).is_disjoint(&certain(right)) && !plan.must_evaluate_once(right) {
            self.append(&mut removed, right, &[])?;
        } else if shared.is_empty() {
            return Ok(());
        } else {
            let start = self.tested_row(plan, right).unwrap_or_default();
            let other = self.alone(right, false, start, &[])?;
            self.join(&mut removed, other, Some(shared));
        }
        plan.decode(removed.maybe_decoded);
        plan.steps.push(Step::Without(removed.steps));
        Ok(())
    }

    pub(super) fn match_triple(&mut self, plan: &mut PlanBuilder, triple: [Place; 3]) {
        let (variables, predicate) = (
            triple.iter().filter_map(Place::variable).chain(self.graph_variable()).collect(),
            triple[1].variable(),
        );
        let rows = plan.size.solutions() * plan.size.fan_out(&self.statistics.size(&triple));
        match plan.steps.last_mut() {
            Some(Step::Match(last)) if last.then.is_empty() => last.patterns.push((triple, rows)),
            _ => plan.steps.push(Step::Match(Match {
                patterns: vec![(triple, rows)],
                keys: ALL_KEYS,
                then: Vec::new(),
                aggregated: Vec::new(),
                cliques: self.cliques.map_or_else(CliqueRanges::all, |(_, ranges)| ranges.clone()),
                scope: self.active,
                counted: true,
                largest: None,
            })),
        }
        plan.binds(variables);
        // A predicate's clique may have blank members, whose triples users do not see.
        if let (Some(predicate), View::Expanded) = (predicate, self.statistics.view)
            && self.cliques.is_none_or(|(aliases, _)| aliases.of_blank_nodes > 0)
        {
            plan.decode([predicate].into());
            plan.steps.push(Step::RequireIri(predicate));
        }
    }
}
