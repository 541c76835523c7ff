//! What it costs to apply one more atom to some rows, in the cheapest way.

use std::rc::Rc;

use spargebra::algebra::GraphPattern;

use super::{
    Compiler, Line, Vars,
    atoms::{Atom, Kind, Nested},
    order::{Home, Order, Search, Way},
    proposal::Proposal,
    size::{Relation, Size},
};
use crate::{
    error::Result,
    sparql::{
        algebra::{Part, as_exists},
        plan::Place,
        row::Var,
    },
};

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
/// Fewer are not worth a step that only makes later ones cheaper.
pub(super) const MANY_ROWS: f64 = 1000.0;

/// The share of the rows that is taken to pass a test of which nothing is known.
pub(super) const PASSING: f64 = 0.4;
/// The share of a variable's values that is taken to lie between two bounds that are not constants.
const BETWEEN: f64 = 0.02;
/// That is a mere guess, so it is relied on only where the other ways cost more than this.
const GUESSING: f64 = 30.0 * CHEAP;
const LABEL_ROWS: f64 = 100.0;
/// A table that must fit the memory is chosen only if there is so much for each of its rows. That leaves room for several.
const MEMORY_BYTES_PER_TABLE_ROW: f64 = 8192.0;

/// What it would mean to apply one more atom.
#[derive(Clone, Copy)]
pub(super) struct Trial {
    pub way: Way,
    pub cost: f64,
    pub fan_out: f64,
    pub home: Option<Home>,
}

impl Compiler<'_> {
    /// The subject of a UNION, OPTIONAL, MINUS or EXISTS that is nothing but triple patterns with one subject.
    pub(super) fn star(&mut self, atom: &Atom) -> Option<Home> {
        let pattern = match &atom.kind {
            Kind::Optional(pattern, tests) | Kind::Nested(Nested { pattern, tests, .. })
                if tests.is_empty() =>
            {
                pattern
            }
            Kind::Minus { right, .. } => right,
            Kind::Filter(tests, _) => as_exists(tests[0])?.0,
            _ => return None,
        };
        let mut subjects = Vec::new();
        for (part, _) in Part::Pattern(pattern).descendants() {
            match part {
                Part::Pattern(GraphPattern::Bgp { patterns }) => {
                    subjects.extend(patterns.iter().map(|it| &it.subject))
                }
                Part::Pattern(GraphPattern::Union { .. }) => {}
                _ => return None,
            }
        }
        subjects.dedup();
        if let [subject] = subjects[..] { Some(Home::of(&self.place(subject))) } else { None }
    }

    /// For each atom, what it is joined with, if that is known. It takes a round trip to know it of ranges.
    pub(super) fn relations_of(
        &mut self,
        atoms: &[Atom],
        with_ranges: bool,
    ) -> Result<Vec<Option<Rc<Relation>>>> {
        let listed = |size: Size| Rc::new(Relation { cost: ROUND_TRIP + size.rows * ROW, size });
        let relation = |atom: &Atom| {
            Ok(Some(match &atom.kind {
                Kind::Triple(triple) => listed(self.facts.size(triple)),
                Kind::Path(path, ends) => {
                    let size = self.path_size(path, ends);
                    Rc::new(Relation { cost: size.rows * LOOK_UP, size })
                }
                Kind::Labels(_) => listed(Size::of(LABEL_ROWS, atom.certain.clone())),
                Kind::Nested(Nested { pattern, tests, .. }) => self.relation(pattern, tests)?,
                Kind::Optional(pattern, _) | Kind::Minus { right: pattern, .. } => {
                    self.relation(pattern, &[])?
                }
                Kind::Filter(_, Some(Proposal::Terms(variable, rows))) => {
                    listed(Size::of(rows.len() as f64, [self.variable(variable)]))
                }
                &Kind::Filter(_, Some(Proposal::Range(variable, range))) if with_ranges => {
                    listed(Size::of(self.facts.closure.literals_within(range)?, [variable]))
                }
                Kind::Filter(_, Some(Proposal::Exists(pattern, shared))) => {
                    let Relation { size, cost } = &*self.relation(pattern, &[])?;
                    Rc::new(Relation { size: size.grouped(shared), cost: cost + size.rows * BUILD })
                }
                &Kind::Between(target, _) => {
                    let values = |atom: &Atom| match &atom.kind {
                        Kind::Triple(triple) => self.facts.size(triple).values.get(&target).copied(),
                        _ => None,
                    };
                    let Some(values) = atoms.iter().filter_map(values).reduce(f64::min) else {
                        return Ok(None);
                    };
                    listed(Size::of(values, [target]))
                }
                Kind::Filter(..) | Kind::Bind(..) => return Ok(None),
            }))
        };
        atoms.iter().map(relation).collect()
    }

    /// What it costs to hash-join the rows of `line` with `other`, if that may take the place of starting from them.
    pub(super) fn cost_alone(&self, line: &Line, other: &Relation, always_bound: &Vars) -> Option<f64> {
        let is_key = |variable: &Var| line.certain.contains(variable) && always_bound.contains(variable);
        self.may_evaluate_alone(line, other, true).then(|| hash_join(&line.size, other, is_key))
    }

    /// All the parts of an EXISTS must see its row. And a query that stops early should not begin with a large table.
    fn may_evaluate_alone(&self, line: &Line, other: &Relation, is_next: bool) -> bool {
        line.substituted.is_empty()
            && other.cost <= CHEAP.max(self.rows_wanted * LOOK_UP)
            && self.has_room_for(line, other, is_next)
    }

    fn has_room_for(&self, line: &Line, table: &Relation, is_next: bool) -> bool {
        line.can_shuffle(is_next)
            || table.size.rows * MEMORY_BYTES_PER_TABLE_ROW <= self.budget.memory_bytes() as f64
    }
}

impl Search<'_> {
    /// `None` if the atom must wait.
    pub(super) fn try_atom(&self, order: &Order, position: usize) -> Option<Trial> {
        let (atom, size, relation) =
            (&self.atoms[position], self.size(order), self.relations[position].as_deref());
        if !atom.waits.iter().all(|wait| order.ends(wait)) {
            return self.try_proposal(order, atom, relation);
        }
        let driven = |each: f64, fan_out: f64| Trial {
            way: Way::Driven,
            cost: ROUND_TRIP + size.rows * (each + fan_out * ROW),
            fan_out,
            home: None,
        };
        if let Kind::Between(target, _) = atom.kind {
            let Some(all) = relation.filter(|_| !order.maybe.contains(&target)) else {
                return Some(Trial { way: Way::Local, cost: 0.0, fan_out: 1.0, home: order.home });
            };
            let partitions = self.compiler.facts.closure.layout().partitions as f64;
            let seek = driven(COMPUTE + partitions * LOCAL_LOOK_UP, (all.size.rows * BETWEEN).max(1.0));
            return Some(Trial { way: Way::Proposing(target), cost: seek.cost + GUESSING, ..seek });
        }
        if order.home.is_some() && order.home == self.stars[position] {
            let fan_out = relation.map_or(PASSING, |relation| size.fan_out(&relation.size));
            let fan_out = match atom.kind {
                Kind::Optional(..) => fan_out.max(1.0),
                Kind::Minus { .. } => (1.0 - fan_out).max(PASSING),
                Kind::Nested(_) => fan_out,
                _ => fan_out.min(1.0),
            };
            let cost = size.rows * (LOCAL_LOOK_UP + fan_out * ROW);
            return Some(Trial { way: Way::Local, cost, fan_out, home: order.home });
        }
        let Some(relation) = relation else {
            return Some(match &atom.kind {
                Kind::Filter(_, Some(Proposal::Equal(sides))) => {
                    let values = sides.iter().filter_map(|(side, _)| size.values.get(side));
                    driven(COMPUTE, 1.0 / values.fold(1.0, |most, &it| it.max(most)))
                }
                Kind::Filter(tests, _) => {
                    driven(if as_exists(tests[0]).is_some() { 2.0 * LOOK_UP } else { COMPUTE }, PASSING)
                }
                _ => driven(COMPUTE, 1.0),
            });
        };
        let fan_out = size.fan_out(&relation.size);
        // A part of a pattern's rows is taken to cost that part of the whole.
        let share = LOOK_UP + relation.cost * fan_out / relation.size.rows.max(1.0);
        let is_key = |variable: &Var| order.certain.contains(variable) && atom.certain.contains(variable);
        let alone = Trial { way: Way::Alone, cost: hash_join(size, relation, is_key), fan_out, home: None };
        let or_alone = |driven: Trial| {
            let is_better = alone.cost < driven.cost
                && self.compiler.may_evaluate_alone(self.line, relation, order.choices.is_empty());
            if is_better && size.rows > 1.0 { alone } else { driven }
        };
        Some(match &atom.kind {
            // Rows that stay with the owners of the data cost less than any join here.
            Kind::Triple(triple) if order.home.is_some() => self.try_triple(order, triple, fan_out),
            Kind::Triple(triple) => or_alone(self.try_triple(order, triple, fan_out)),
            Kind::Path(..) => driven(share * 2.0, fan_out),
            Kind::Labels(_) => alone,
            Kind::Nested(nested) if nested.is_open_to(&order.maybe, self.line) => {
                or_alone(driven(share, fan_out))
            }
            Kind::Nested(nested) => {
                let seeds = &nested.restrictable & &order.certain;
                let found =
                    size.combinations(&seeds) * size.fan_out_on(&relation.size, |it| seeds.contains(it));
                let part = (found / relation.size.rows.max(1.0)).min(1.0);
                // Seeds may lead it into a worse order than it would take by itself.
                let saved = (1.0 - 2.0 * part) * (relation.cost + relation.size.rows * BUILD);
                let cost = alone.cost - saved + size.combinations(&seeds) * LOOK_UP;
                let has_room = self.compiler.has_room_for(self.line, relation, order.choices.is_empty());
                let is_better = !seeds.is_empty() && (cost < alone.cost || !has_room);
                if is_better { Trial { way: Way::Driven, cost, ..alone } } else { alone }
            }
            Kind::Optional(..) => driven(share, fan_out.max(1.0)),
            Kind::Minus { .. } => driven(share, (1.0 - fan_out).max(PASSING)),
            Kind::Filter(..) | Kind::Bind(..) | Kind::Between(..) => driven(COMPUTE, fan_out.min(1.0)),
        })
    }

    fn try_triple(&self, order: &Order, triple: &[Place; 3], fan_out: f64) -> Trial {
        let size = self.size(order);
        let is_bound = |place: &Place| place.variable().is_none_or(|it| size.values.contains_key(&it));
        let ([subject, predicate, object], layout) = (triple, self.compiler.facts.closure.layout());
        let is_hub = matches!(Home::of(object), Home::Constant(Some(id)) if layout.is_hub(id));
        let home = Home::of(if !is_bound(subject) && is_bound(object) && !is_hub { object } else { subject });
        let (round_trip, look_up) = match order.home == Some(home) {
            true => (0.0, LOCAL_LOOK_UP),
            false if is_bound(subject) || is_bound(object) && !is_hub => (ROUND_TRIP, LOOK_UP),
            false => (ROUND_TRIP, LOCAL_LOOK_UP * layout.partitions as f64 + LOOK_UP),
        };
        // Without a predicate, it is one look-up for each that there is.
        let look_up = if is_bound(predicate) { look_up } else { look_up + 30.0 * LOCAL_LOOK_UP };
        Trial {
            way: if order.home == Some(home) { Way::Local } else { Way::Driven },
            cost: round_trip + size.rows * (look_up + fan_out * ROW),
            fan_out,
            home: Some(home),
        }
    }

    /// A test whose variables are not all bound may bind one.
    fn try_proposal(&self, order: &Order, atom: &Atom, relation: Option<&Relation>) -> Option<Trial> {
        let (Kind::Filter(_, Some(proposal)), size) = (&atom.kind, self.size(order)) else { return None };
        let mut waiting = atom.waits.iter().filter(|wait| !order.ends(wait));
        let (target, is_only) = (waiting.next()?.variable?, waiting.next().is_none());
        let (cost, fan_out) = match (proposal, relation) {
            (Proposal::Equal(sides), _) if is_only && sides.iter().any(|&(side, _)| side == target) => {
                (ROUND_TRIP + size.rows * (2.0 * COMPUTE + LOOK_UP), 1.0)
            }
            (Proposal::Range(..), Some(range)) if is_only => {
                (3.0 * ROUND_TRIP + size.rows * range.size.rows * (ROW + COMPUTE), range.size.rows)
            }
            (Proposal::Terms(..), Some(terms)) if is_only => {
                (size.rows * terms.size.rows * ROW, terms.size.rows)
            }
            (Proposal::Exists(..), Some(inside))
                if self.compiler.may_evaluate_alone(self.line, inside, order.choices.is_empty())
                    && atom.waits.iter().all(|wait| {
                        !wait.atoms.is_empty()
                            || wait.variable.is_none_or(|it| !self.line.maybe.contains(&it))
                    }) =>
            {
                (hash_join(size, inside, |it| order.certain.contains(it)), size.fan_out(&inside.size))
            }
            _ => return None,
        };
        Some(Trial { way: Way::Proposing(target), cost, fan_out, home: None })
    }
}

/// The cost of finding `other` and joining rows of `size` with it, through a table on the variables that `is_key` accepts.
fn hash_join(size: &Size, other: &Relation, is_key: impl Fn(&Var) -> bool) -> f64 {
    other.cost + other.size.rows * BUILD + size.rows * (PROBE + size.fan_out_on(&other.size, is_key) * ROW)
}
