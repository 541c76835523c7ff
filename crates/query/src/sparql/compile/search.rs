//! Finds the cheapest order of some atoms, and for each the cheapest way to apply it.
//!
//! It is a beam search. For each number of atoms it keeps the best few orders, and for each set of atoms only the best
//! one. It first searches with a beam of one, which is enough for a small query. If the order found is costly, it
//! searches again with a beam that is wider in proportion to that cost. The widest beam misses no set if there are at
//! most ten atoms.

use std::rc::Rc;

use hashbrown::HashSet;

use super::atoms::{AtomKind, QueryAtom};
use super::builder::PlanBuilder;
use super::cardinality::Cardinality;
use super::compiler::Compiler;
use super::cost::{CHEAP, CostModel, HEAVY, LOOK_UP, MANY_ROWS, StepCost};
use super::order::{JoinMethod, JoinOrder, OrderedAtom};
use super::proposal::ValueProposal;
use crate::error::Result;
use crate::sparql::row::Vars;

const WIDTH_MAX: usize = 256;
/// How many steps one search may cost out, and how much of the first order's cost justifies one more.
const STEPS_COSTED_MAX: f64 = 1e6;
const COSTING: f64 = 20.0;
/// So many orders at most are [checked](super::sample) against the data.
const SAMPLED_ORDERS_MAX: usize = 5;

impl Compiler<'_> {
    /// The best order for `atoms` after the rows of `plan`.
    pub(super) fn order(&mut self, plan: &PlanBuilder, atoms: &[QueryAtom]) -> Result<JoinOrder> {
        let relations = self.relations_of(atoms, false)?;
        let stars = &Vec::from_iter(atoms.iter().map(|atom| self.star(atom)));
        let first =
            CostModel { compiler: self, plan, atoms, relations, stars, corrections: Vec::new() }.run(1)?;
        let is_sampled = self.is_sampling && plan.is_at_start() && atoms.len() > 2;
        if first.cost < CHEAP && !is_sampled || atoms.len() == 1 {
            return Ok(first);
        }
        let width = (first.cost.max(if is_sampled { HEAVY / 100.0 } else { 0.0 }) / COSTING)
            .min(STEPS_COSTED_MAX)
            / atoms.len().pow(2) as f64;
        let relations = self.relations_of(atoms, true)?;
        let model = CostModel { compiler: self, plan, atoms, relations, stars, corrections: Vec::new() };
        let width = (width as usize).clamp(1, WIDTH_MAX);
        let second = model.run(width)?;
        let best = if second.cost < first.cost { second } else { first };
        if is_sampled { model.best_by_samples(best, width) } else { Ok(best) }
    }
}

impl CostModel<'_> {
    /// Checks an `order` and searches again, until the best is one that has been checked.
    fn best_by_samples(mut self, mut order: JoinOrder, width: usize) -> Result<JoinOrder> {
        let atoms_of = |order: &JoinOrder| Vec::from_iter(order.choices.iter().map(|choice| choice.atom));
        let mut checked = Vec::new();
        while !checked.contains(&atoms_of(&order)) && checked.len() < SAMPLED_ORDERS_MAX {
            let known = self.corrections.len();
            self.correct(&order)?;
            checked.push(atoms_of(&order));
            if self.corrections.len() > known {
                order = self.run(width)?;
            }
        }
        let step = |order: JoinOrder, atom| Some(self.extended(&order, atom, self.try_atom(&order, atom)?));
        let checked = checked.into_iter().filter_map(|atoms| atoms.into_iter().try_fold(self.start(), step));
        Ok(checked.min_by(|one, other| one.cost.total_cmp(&other.cost)).unwrap_or(order))
    }

    fn start(&self) -> JoinOrder {
        let (maybe, certain) = (self.plan.maybe.clone(), self.plan.certain.clone());
        let applied = vec![false; self.atoms.len()];
        JoinOrder { choices: Vec::new(), cost: 0.0, applied, maybe, certain, locality: None }
    }

    fn run(&self, width: usize) -> Result<JoinOrder> {
        let mut orders = vec![self.start()];
        for left in (0..self.atoms.len()).rev() {
            self.compiler.budget.proceed()?;
            let mut steps = Vec::new();
            for order in &orders {
                for atom in (0..self.atoms.len()).filter(|&atom| !order.applied[atom]) {
                    let Some(step) = self.try_atom(order, atom) else { continue };
                    // Each row that an order makes will cost something in what is left.
                    let outlook = self.size(order).rows * step.fan_out * LOOK_UP * left as f64;
                    steps.push((order.cost + step.cost + outlook, order, atom, step));
                }
            }
            steps.sort_by(|one, other| one.0.total_cmp(&other.0));
            let mut seen = HashSet::new();
            let is_new = |&(_, order, atom, _): &(f64, &JoinOrder, usize, StepCost)| {
                let mut applied = order.applied.clone();
                applied[atom] = true;
                seen.insert(applied)
            };
            let best = steps.into_iter().filter(is_new).take(width);
            orders = best.map(|(_, order, atom, step)| self.extended(order, atom, step)).collect();
        }
        Ok(orders.swap_remove(0))
    }

    fn extended(
        &self,
        order: &JoinOrder,
        position: usize,
        StepCost { method, cost, fan_out, locality }: StepCost,
    ) -> JoinOrder {
        let (atom, relation) = (&self.atoms[position], self.relations[position].as_deref());
        let (mut size, mut order) = (self.size(order).clone(), order.clone());
        size.resize(size.rows * fan_out);
        match (&atom.kind, relation) {
            (AtomKind::Optional(..), Some(right)) => size.narrow(&right.size.projected(&atom.maybe)),
            (AtomKind::Minus { .. }, _) => {}
            (AtomKind::Between(..), _) if method == JoinMethod::Local => {}
            (AtomKind::Filter(_, Some(ValueProposal::Equal(sides))), _) => {
                let fewest =
                    sides.iter().filter_map(|(side, _)| size.values.get(side)).copied().reduce(f64::min);
                size.narrow(&Cardinality::of(
                    fewest.unwrap_or(size.rows),
                    sides.iter().map(|&(side, _)| side),
                ));
            }
            (_, Some(relation)) => size.narrow(&relation.size),
            (_, None) => {}
        }
        for &variable in if let AtomKind::Bind(..) = atom.kind { &atom.maybe } else { &atom.certain } {
            size.values.entry(variable).or_insert(size.rows.max(1.0));
        }
        let proposed = match (method, &atom.kind) {
            (JoinMethod::Proposing(_), AtomKind::Filter(_, Some(ValueProposal::Exists(_, shared)))) => {
                shared.clone()
            }
            (JoinMethod::Proposing(target), _) => [target].into(),
            _ => Vars::new(),
        };
        let graph = self
            .compiler
            .graph_variable()
            .filter(|_| matches!(atom.kind, AtomKind::Triple(_) | AtomKind::Nested(_)));
        order.maybe.extend(atom.maybe.iter().chain(&proposed));
        order.certain.extend(atom.certain.iter().chain(&graph));
        order.certain.extend(proposed.into_iter().filter(|_| !matches!(atom.kind, AtomKind::Between(..))));
        order.applied[position] = true;
        let aggregated = self.aggregated_rows(&order, &size).filter(|_| locality.is_some());
        if let Some(rows) = aggregated {
            (size.rows, size.weight) = (rows, size.solutions() / rows);
        }
        let is_aggregated = aggregated.is_some()
            || method == JoinMethod::Local && order.choices.last().is_some_and(|it| it.is_aggregated);
        order.choices.push(Rc::new(OrderedAtom { atom: position, method, size, is_aggregated }));
        JoinOrder { cost: order.cost + cost, locality, ..order }
    }

    /// How many rows are left if owners count the values of the variables that nothing needs any more, where that pays.
    fn aggregated_rows(&self, order: &JoinOrder, size: &Cardinality) -> Option<f64> {
        let mut needed = self.plan.needed.as_ref().filter(|_| size.rows > MANY_ROWS)?.variables.clone();
        let left = self.atoms.iter().zip(&order.applied).filter(|(_, applied)| !**applied);
        left.for_each(|(atom, _)| needed.extend(&atom.uses));
        Some(size.combinations(&needed)).filter(|rows| 2.0 * rows < size.rows)
    }
}
