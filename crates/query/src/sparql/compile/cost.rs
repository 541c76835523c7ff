//! What it costs to apply one more atom to some rows, in the cheapest way.

use std::rc::Rc;

use spargebra::algebra::GraphPattern;

use super::atoms::{AtomKind, Nested, QueryAtom};
use super::builder::PlanBuilder;
use super::cardinality::{Cardinality, CostEstimate, SELECTIVITY};
use super::compiler::Compiler;
use super::order::{JoinMethod, JoinOrder, Locality};
use super::proposal::ValueProposal;
use crate::error::Result;
use crate::sparql::algebra::{Subtree, as_exists, is_inequality};
use crate::sparql::plan::Place;
use crate::sparql::row::{Var, Vars};

// Costs, in which the unit is about a quarter of a microsecond.
/// Making a row.
pub(super) const ROW: f64 = 1.0;
/// A look-up in the partition that made the row, and one in another.
const LOCAL_LOOK_UP: f64 = 1.0;
pub(super) const LOOK_UP: f64 = 5.0;
const ROUND_TRIP: f64 = 10.0;
/// Putting a row into a hash table, and seeking one there.
const BUILD: f64 = 6.0;
const PROBE: f64 = 2.0;
/// Fetching the terms of a row, and computing with them.
const COMPUTE: f64 = 6.0;
/// An order that costs less is not worth improving, nor a round trip for better estimates.
pub(super) const CHEAP: f64 = 5000.0;
/// A join that costs a second is no look-up, even if the estimate is ten times too high.
pub(super) const HEAVY: f64 = 4e6;
/// With fewer rows, a step that only makes later ones cheaper does not pay.
pub(super) const MANY_ROWS: f64 = 1000.0;

/// The share of a variable's values that is taken to lie between two bounds that are not constants.
const BETWEEN: f64 = 0.02;
/// That is a mere guess, so it is relied on only where the other ways cost more than this.
const GUESSING: f64 = 30.0 * CHEAP;
/// The share of the rows in which two variables are taken to differ.
const UNEQUAL: f64 = 0.9;
pub(super) const LABEL_ROWS: f64 = 100.0;
/// For a table that must fit the memory. Nodes of all sizes must choose the same plan, and the smallest has room for a few of these.
const TABLE_ROWS_MAX: f64 = 16_384.0;

/// The method and the cost of applying one more atom.
#[derive(Clone, Copy)]
pub(super) struct StepCost {
    pub method: JoinMethod,
    pub cost: f64,
    pub fan_out: f64,
    pub locality: Option<Locality>,
}

impl Compiler<'_> {
    /// The subject of a UNION, OPTIONAL, MINUS or EXISTS that is nothing but triple patterns with one subject.
    pub(super) fn star(&mut self, atom: &QueryAtom) -> Option<Locality> {
        let pattern = match &atom.kind {
            AtomKind::Optional(pattern, tests) | AtomKind::Nested(Nested { pattern, tests, .. })
                if tests.is_empty() =>
            {
                pattern
            }
            AtomKind::Minus { right, .. } => right,
            AtomKind::Filter(tests, _) => as_exists(tests[0])?.0,
            _ => return None,
        };
        let mut subjects = Vec::new();
        for (part, _) in Subtree::Pattern(pattern).descendants() {
            match part {
                Subtree::Pattern(GraphPattern::Bgp { patterns }) => {
                    subjects.extend(patterns.iter().map(|it| &it.subject))
                }
                Subtree::Pattern(GraphPattern::Union { .. }) => {}
                _ => return None,
            }
        }
        subjects.dedup();
        if let [subject] = subjects[..] { Some(Locality::of(&self.place(subject))) } else { None }
    }

    /// For each atom, what it is joined with, if that is known. It takes a round trip to know it of ranges.
    pub(super) fn relations_of(
        &mut self,
        atoms: &[QueryAtom],
        with_ranges: bool,
    ) -> Result<Vec<Option<Rc<CostEstimate>>>> {
        let listed = |size: Cardinality| Rc::new(CostEstimate { cost: ROUND_TRIP + size.rows * ROW, size });
        let relation = |atom: &QueryAtom| {
            Ok(Some(match &atom.kind {
                AtomKind::Triple(triple) => listed(self.statistics.size(triple)),
                AtomKind::Path(path, ends) => {
                    let size = self.path_size(path, ends);
                    Rc::new(CostEstimate { cost: size.rows * LOOK_UP, size })
                }
                AtomKind::Labels(_) => listed(Cardinality::of(LABEL_ROWS, atom.certain.clone())),
                AtomKind::Nested(Nested { pattern, tests, .. }) => self.relation(pattern, tests)?,
                AtomKind::Optional(pattern, _) | AtomKind::Minus { right: pattern, .. } => {
                    self.relation(pattern, &[])?
                }
                AtomKind::Filter(_, Some(ValueProposal::Terms(variable, rows))) => {
                    listed(Cardinality::of(rows.len() as f64, [self.variable(variable)]))
                }
                &AtomKind::Filter(_, Some(ValueProposal::Range(variable, range))) if with_ranges => {
                    listed(Cardinality::of(self.statistics.closure.literals_within(range)?, [variable]))
                }
                AtomKind::Filter(_, Some(ValueProposal::Exists(pattern, shared))) => {
                    let CostEstimate { size, cost } = &*self.relation(pattern, &[])?;
                    Rc::new(CostEstimate { size: size.grouped(shared), cost: cost + size.rows * BUILD })
                }
                &AtomKind::Between(target, _) => {
                    let values = |atom: &QueryAtom| match &atom.kind {
                        AtomKind::Triple(triple) => self.statistics.size(triple).values.get(&target).copied(),
                        _ => None,
                    };
                    let Some(values) = atoms.iter().filter_map(values).reduce(f64::min) else {
                        return Ok(None);
                    };
                    listed(Cardinality::of(values, [target]))
                }
                AtomKind::Filter(..) | AtomKind::Bind(..) => return Ok(None),
            }))
        };
        atoms.iter().map(relation).collect()
    }

    /// What it costs to hash-join the rows of `plan` with `other`, if that may take the place of starting from them.
    pub(super) fn cost_alone(
        &self,
        plan: &PlanBuilder,
        other: &CostEstimate,
        always_bound: &Vars,
    ) -> Option<f64> {
        let is_key = |variable: &Var| plan.certain.contains(variable) && always_bound.contains(variable);
        self.may_evaluate_alone(plan, other, true).then(|| hash_join(&plan.size, other, is_key))
    }

    /// All the parts of an EXISTS must see its row. And a query that stops early should not begin with a large table.
    fn may_evaluate_alone(&self, plan: &PlanBuilder, other: &CostEstimate, is_next: bool) -> bool {
        let is_possible = plan.substituted.is_empty() && self.has_room_for(plan, other, is_next);
        let is_refused = is_possible && self.wants_first_rows && other.cost > CHEAP;
        self.has_refused_table.set(self.has_refused_table.get() || is_refused);
        is_possible && !is_refused
    }

    fn has_room_for(&self, plan: &PlanBuilder, table: &CostEstimate, is_next: bool) -> bool {
        plan.can_shuffle(is_next) || table.size.rows <= TABLE_ROWS_MAX
    }
}

/// The join of these atoms has so many times the rows that are expected.
pub(super) struct Correction {
    pub atoms: Vec<usize>,
    pub factor: f64,
}

pub(super) struct CostModel<'a> {
    pub compiler: &'a Compiler<'a>,
    pub plan: &'a PlanBuilder,
    pub atoms: &'a [QueryAtom<'a>],
    pub relations: Vec<Option<Rc<CostEstimate>>>,
    /// For each atom that owners can do as a clause, the subject of its patterns.
    pub stars: &'a [Option<Locality>],
    pub corrections: Vec<Correction>,
}

impl CostModel<'_> {
    pub fn size<'o>(&'o self, order: &'o JoinOrder) -> &'o Cardinality {
        order.size().unwrap_or(&self.plan.size)
    }

    /// `None` if the atom must wait.
    pub(super) fn try_atom(&self, order: &JoinOrder, position: usize) -> Option<StepCost> {
        let (atom, size, relation) =
            (&self.atoms[position], self.size(order), self.relations[position].as_deref());
        if !atom.waits.iter().all(|wait| order.ends(wait)) {
            return self.try_proposal(order, atom, relation);
        }
        let nested_loop = |each: f64, fan_out: f64| StepCost {
            method: JoinMethod::NestedLoop,
            cost: ROUND_TRIP + size.rows * (each + fan_out * ROW),
            fan_out,
            locality: None,
        };
        if let AtomKind::Between(target, _) = atom.kind {
            let Some(all) = relation.filter(|_| !order.maybe.contains(&target)) else {
                return Some(StepCost {
                    method: JoinMethod::Local,
                    cost: 0.0,
                    fan_out: 1.0,
                    locality: order.locality,
                });
            };
            let partitions = self.compiler.statistics.closure.layout().partitions as f64;
            let seek = nested_loop(COMPUTE + partitions * LOCAL_LOOK_UP, (all.size.rows * BETWEEN).max(1.0));
            return Some(StepCost {
                method: JoinMethod::Proposing(target),
                cost: seek.cost + GUESSING,
                ..seek
            });
        }
        if let (AtomKind::Filter(tests, _), locality @ Some(_)) = (&atom.kind, order.locality)
            && is_inequality(tests[0])
        {
            return Some(StepCost { method: JoinMethod::Local, cost: 0.0, fan_out: UNEQUAL, locality });
        }
        if order.locality.is_some() && order.locality == self.stars[position] {
            let fan_out = relation.map_or(SELECTIVITY, |relation| size.fan_out(&relation.size));
            let fan_out = match atom.kind {
                AtomKind::Optional(..) => fan_out.max(1.0),
                AtomKind::Minus { .. } => (1.0 - fan_out).max(SELECTIVITY),
                AtomKind::Nested(_) => fan_out,
                _ => fan_out.min(1.0),
            };
            let cost = size.rows * (LOCAL_LOOK_UP + fan_out * ROW);
            return Some(StepCost { method: JoinMethod::Local, cost, fan_out, locality: order.locality });
        }
        let Some(relation) = relation else {
            return Some(match &atom.kind {
                AtomKind::Filter(_, Some(ValueProposal::Equal(sides))) => {
                    let values = sides.iter().filter_map(|(side, _)| size.values.get(side));
                    nested_loop(COMPUTE, 1.0 / values.fold(1.0, |most, &it| it.max(most)))
                }
                AtomKind::Filter(tests, _) => nested_loop(
                    if as_exists(tests[0]).is_some() { 2.0 * LOOK_UP } else { COMPUTE },
                    SELECTIVITY,
                ),
                _ => nested_loop(COMPUTE, 1.0),
            });
        };
        let fan_out = size.fan_out(&relation.size) * self.correction(&order.applied, position);
        // A part of a pattern's rows is taken to cost that part of the whole.
        let share = LOOK_UP + relation.cost * fan_out / relation.size.rows.max(1.0);
        let is_key = |variable: &Var| order.certain.contains(variable) && atom.certain.contains(variable);
        let alone = StepCost {
            method: JoinMethod::Hash,
            cost: hash_join(size, relation, is_key),
            fan_out,
            locality: None,
        };
        let or_alone = |nested_loop: StepCost| {
            let is_better = alone.cost < nested_loop.cost
                && self.compiler.may_evaluate_alone(self.plan, relation, order.choices.is_empty());
            if is_better && size.rows > 1.0 { alone } else { nested_loop }
        };
        Some(match &atom.kind {
            // Rows that stay with the owners of the data cost less than any join here.
            AtomKind::Triple(triple) if order.locality.is_some() => self.try_triple(order, triple, fan_out),
            AtomKind::Triple(triple) => or_alone(self.try_triple(order, triple, fan_out)),
            AtomKind::Path(..) => nested_loop(share * 2.0, fan_out),
            AtomKind::Labels(_) => alone,
            AtomKind::Nested(nested) if nested.is_open_to(&order.maybe, self.plan) => {
                or_alone(nested_loop(share, fan_out))
            }
            AtomKind::Nested(nested) => {
                let seeds = &nested.restrictable & &order.certain;
                let found =
                    size.combinations(&seeds) * size.fan_out_on(&relation.size, |it| seeds.contains(it));
                let part = (found / relation.size.rows.max(1.0)).min(1.0);
                // Seeds may lead it into a worse order than it would take by itself.
                let saved = (1.0 - 2.0 * part) * (relation.cost + relation.size.rows * BUILD);
                let cost = alone.cost - saved + size.combinations(&seeds) * LOOK_UP;
                let has_room = self.compiler.has_room_for(self.plan, relation, order.choices.is_empty());
                let is_better = !seeds.is_empty() && (cost < alone.cost || !has_room);
                if is_better { StepCost { method: JoinMethod::NestedLoop, cost, ..alone } } else { alone }
            }
            AtomKind::Optional(..) => nested_loop(share, fan_out.max(1.0)),
            AtomKind::Minus { .. } => nested_loop(share, (1.0 - fan_out).max(SELECTIVITY)),
            AtomKind::Filter(..) | AtomKind::Bind(..) | AtomKind::Between(..) => {
                nested_loop(COMPUTE, fan_out.min(1.0))
            }
        })
    }

    fn try_triple(&self, order: &JoinOrder, triple: &[Place; 3], fan_out: f64) -> StepCost {
        let size = self.size(order);
        let is_bound = |place: &Place| place.variable().is_none_or(|it| size.values.contains_key(&it));
        let ([subject, predicate, object], layout) = (triple, self.compiler.statistics.closure.layout());
        let is_hub = matches!(Locality::of(object), Locality::Constant(Some(id)) if layout.is_hub(id));
        let locality =
            Locality::of(if !is_bound(subject) && is_bound(object) && !is_hub { object } else { subject });
        let (round_trip, look_up) = match order.locality == Some(locality) {
            true => (0.0, LOCAL_LOOK_UP),
            false if is_bound(subject) || is_bound(object) && !is_hub => (ROUND_TRIP, LOOK_UP),
            false => (ROUND_TRIP, LOCAL_LOOK_UP * layout.partitions as f64 + LOOK_UP),
        };
        // Without a predicate, it is one look-up for each that there is.
        let look_up = if is_bound(predicate) { look_up } else { look_up + 30.0 * LOCAL_LOOK_UP };
        StepCost {
            method: if order.locality == Some(locality) { JoinMethod::Local } else { JoinMethod::NestedLoop },
            cost: round_trip + size.rows * (look_up + fan_out * ROW),
            fan_out,
            locality: Some(locality),
        }
    }

    /// A test whose variables are not all bound may bind one.
    fn try_proposal(
        &self,
        order: &JoinOrder,
        atom: &QueryAtom,
        relation: Option<&CostEstimate>,
    ) -> Option<StepCost> {
        let (AtomKind::Filter(_, Some(proposal)), size) = (&atom.kind, self.size(order)) else { return None };
        let mut waiting = atom.waits.iter().filter(|wait| !order.ends(wait));
        let (target, is_only) = (waiting.next()?.variable?, waiting.next().is_none());
        let (cost, fan_out) = match (proposal, relation) {
            (ValueProposal::Equal(sides), _) if is_only && sides.iter().any(|&(side, _)| side == target) => {
                (ROUND_TRIP + size.rows * (2.0 * COMPUTE + LOOK_UP), 1.0)
            }
            (ValueProposal::Range(..), Some(range)) if is_only => {
                (3.0 * ROUND_TRIP + size.rows * range.size.rows * (ROW + COMPUTE), range.size.rows)
            }
            (ValueProposal::Terms(..), Some(terms)) if is_only => {
                (size.rows * terms.size.rows * ROW, terms.size.rows)
            }
            (ValueProposal::Exists(..), Some(inside))
                if self.compiler.may_evaluate_alone(self.plan, inside, order.choices.is_empty())
                    && atom.waits.iter().all(|wait| {
                        !wait.atoms.is_empty()
                            || wait.variable.is_none_or(|it| !self.plan.maybe.contains(&it))
                    }) =>
            {
                (hash_join(size, inside, |it| order.certain.contains(it)), size.fan_out(&inside.size))
            }
            _ => return None,
        };
        Some(StepCost { method: JoinMethod::Proposing(target), cost, fan_out, locality: None })
    }
}

/// The cost of finding `other` and joining rows of `size` with it, through a table on the variables that `is_key` accepts.
fn hash_join(size: &Cardinality, other: &CostEstimate, is_key: impl Fn(&Var) -> bool) -> f64 {
    other.cost + other.size.rows * BUILD + size.rows * (PROBE + size.fan_out_on(&other.size, is_key) * ROW)
}
