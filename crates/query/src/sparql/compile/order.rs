//! Finds the cheapest order of some atoms, and for each the cheapest way to apply it.
//!
//! The search keeps the best few orders for each number of atoms, and only the best one for each set of them. It first keeps
//! one, which settles a small query. If that order is dear, it keeps more in proportion, up to all there are for ten atoms.

use std::rc::Rc;

use hashbrown::HashSet;
use spargebra::algebra::GraphPattern;
use tessera_store::Id;

use super::{
    Compiler, Line, Vars,
    atoms::{Atom, Kind, Nested, Wait},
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
const LOOK_UP: f64 = 5.0;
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

const WIDTH_MAX: usize = 256;
/// How many applications of an atom one search may weigh, and what weighing one must be able to save.
const TRIALS_MAX: f64 = 1e6;
const TRIAL: f64 = 20.0;
/// The share of the rows that is taken to pass a test of which nothing is known.
pub(super) const PASSING: f64 = 0.4;
const LABEL_ROWS: f64 = 100.0;

/// How an atom is applied.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Way {
    /// It starts from the rows so far.
    Driven,
    /// The same, in the partitions that made those rows.
    Local,
    /// It is evaluated by itself, and hash-joined.
    Alone,
    /// A test binds this variable.
    Proposing(Var),
}

pub(super) struct Choice {
    pub atom: usize,
    pub way: Way,
    /// Of the rows after it.
    pub size: Size,
    /// Whether they are that few only once the variables are forgotten that nothing needs any more.
    pub is_folded: bool,
}

/// Some of the atoms in some order, and what is known of the rows after them.
#[derive(Clone)]
pub(super) struct Order {
    pub choices: Vec<Rc<Choice>>,
    pub cost: f64,
    applied: Vec<bool>,
    maybe: Vars,
    certain: Vars,
    /// The term in whose partition the rows were made, if they have not left it.
    home: Option<Home>,
}

#[derive(Clone, Copy, PartialEq)]
enum Home {
    Constant(Option<Id>),
    Variable(Var),
}

impl Home {
    fn of(place: &Place) -> Self {
        match place {
            Place::Constant(term) => Self::Constant(term.key.flatten()),
            Place::Variable(variable) => Self::Variable(*variable),
        }
    }
}

/// What it would mean to apply one more atom.
#[derive(Clone, Copy)]
struct Trial {
    way: Way,
    cost: f64,
    fan_out: f64,
    home: Option<Home>,
}

impl Order {
    pub fn size(&self) -> Option<&Size> {
        self.choices.last().map(|choice| &choice.size)
    }

    fn ends(&self, wait: &Wait) -> bool {
        wait.variable.is_some_and(|it| self.certain.contains(&it))
            || wait.atoms.iter().all(|&at| self.applied[at])
    }
}

impl Compiler<'_> {
    /// The best order for `atoms` after the rows of `line`.
    pub(super) fn order(&mut self, line: &Line, atoms: &[Atom]) -> Result<Order> {
        let relations = self.relations_of(atoms, false)?;
        let stars = &Vec::from_iter(atoms.iter().map(|atom| self.star(atom)));
        let first = Search { compiler: self, line, atoms, relations, stars }.run(1)?;
        if first.cost < CHEAP || atoms.len() == 1 {
            return Ok(first);
        }
        let width = (first.cost / TRIAL).min(TRIALS_MAX) / atoms.len().pow(2) as f64;
        let relations = self.relations_of(atoms, true)?;
        let second = Search { compiler: self, line, atoms, relations, stars }
            .run((width as usize).clamp(1, WIDTH_MAX))?;
        Ok(if second.cost < first.cost { second } else { first })
    }

    /// The subject of a UNION, OPTIONAL, MINUS or EXISTS that is nothing but triple patterns with one subject.
    fn star(&mut self, atom: &Atom) -> Option<Home> {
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
    fn relations_of(&mut self, atoms: &[Atom], with_ranges: bool) -> Result<Vec<Option<Rc<Relation>>>> {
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
                Kind::Filter(..) | Kind::Bind(..) => return Ok(None),
            }))
        };
        atoms.iter().map(relation).collect()
    }

    /// What it costs to hash-join the rows of `line` with `other`, if that may take the place of starting from them.
    pub(super) fn cost_alone(&self, line: &Line, other: &Relation, always_bound: &Vars) -> Option<f64> {
        let is_key = |variable: &Var| line.certain.contains(variable) && always_bound.contains(variable);
        self.may_evaluate_alone(line, other).then(|| hash_join(&line.size, other, is_key))
    }

    /// All the parts of an EXISTS must see its row. And a query that stops early should not begin with a large table.
    fn may_evaluate_alone(&self, line: &Line, other: &Relation) -> bool {
        line.substituted.is_empty() && other.cost <= CHEAP.max(self.rows_wanted * LOOK_UP)
    }
}

struct Search<'a> {
    compiler: &'a Compiler<'a>,
    line: &'a Line,
    atoms: &'a [Atom<'a>],
    relations: Vec<Option<Rc<Relation>>>,
    /// For each atom that owners can do as a clause, the subject of its patterns.
    stars: &'a [Option<Home>],
}

impl Search<'_> {
    fn run(&self, width: usize) -> Result<Order> {
        let (maybe, certain) = (self.line.maybe.clone(), self.line.certain.clone());
        let applied = vec![false; self.atoms.len()];
        let mut orders = vec![Order { choices: Vec::new(), cost: 0.0, applied, maybe, certain, home: None }];
        for left in (0..self.atoms.len()).rev() {
            self.compiler.budget.proceed()?;
            let mut trials = Vec::new();
            for order in &orders {
                for atom in (0..self.atoms.len()).filter(|&atom| !order.applied[atom]) {
                    let Some(trial) = self.try_atom(order, atom) else { continue };
                    // Each row that an order makes will cost something in what is left.
                    let outlook = self.size(order).rows * trial.fan_out * LOOK_UP * left as f64;
                    trials.push((order.cost + trial.cost + outlook, order, atom, trial));
                }
            }
            trials.sort_by(|one, other| one.0.total_cmp(&other.0));
            let mut seen = HashSet::new();
            let is_new = |&(_, order, atom, _): &(f64, &Order, usize, Trial)| {
                let mut applied = order.applied.clone();
                applied[atom] = true;
                seen.insert(applied)
            };
            let best = trials.into_iter().filter(is_new).take(width);
            orders = best.map(|(_, order, atom, trial)| self.extended(order, atom, trial)).collect();
        }
        Ok(orders.swap_remove(0))
    }

    fn size<'o>(&'o self, order: &'o Order) -> &'o Size {
        order.size().unwrap_or(&self.line.size)
    }

    /// `None` if the atom must wait.
    fn try_atom(&self, order: &Order, position: usize) -> Option<Trial> {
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
            let is_better = alone.cost < driven.cost && self.compiler.may_evaluate_alone(self.line, relation);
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
                let is_better = !seeds.is_empty() && cost < alone.cost;
                if is_better { Trial { way: Way::Driven, cost, ..alone } } else { alone }
            }
            Kind::Optional(..) => driven(share, fan_out.max(1.0)),
            Kind::Minus { .. } => driven(share, (1.0 - fan_out).max(PASSING)),
            Kind::Filter(..) | Kind::Bind(..) => driven(COMPUTE, fan_out.min(1.0)),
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
                if self.compiler.may_evaluate_alone(self.line, inside)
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

    fn extended(&self, order: &Order, position: usize, Trial { way, cost, fan_out, home }: Trial) -> Order {
        let (atom, relation) = (&self.atoms[position], self.relations[position].as_deref());
        let (mut size, mut order) = (self.size(order).clone(), order.clone());
        size.resize(size.rows * fan_out);
        match (&atom.kind, relation) {
            (Kind::Optional(..), Some(right)) => size.narrow(&right.size.projected(&atom.maybe)),
            (Kind::Minus { .. }, _) => {}
            (Kind::Filter(_, Some(Proposal::Equal(sides))), _) => {
                let fewest =
                    sides.iter().filter_map(|(side, _)| size.values.get(side)).copied().reduce(f64::min);
                size.narrow(&Size::of(fewest.unwrap_or(size.rows), sides.iter().map(|&(side, _)| side)));
            }
            (_, Some(relation)) => size.narrow(&relation.size),
            (_, None) => {}
        }
        for &variable in if let Kind::Bind(..) = atom.kind { &atom.maybe } else { &atom.certain } {
            size.values.entry(variable).or_insert(size.rows.max(1.0));
        }
        let proposed = match (way, &atom.kind) {
            (Way::Proposing(_), Kind::Filter(_, Some(Proposal::Exists(_, shared)))) => shared.clone(),
            (Way::Proposing(target), _) => [target].into(),
            _ => Vars::new(),
        };
        let graph =
            self.compiler.graph_variable().filter(|_| matches!(atom.kind, Kind::Triple(_) | Kind::Nested(_)));
        order.maybe.extend(atom.maybe.iter().chain(&proposed));
        order.certain.extend(atom.certain.iter().chain(&proposed).chain(&graph));
        order.applied[position] = true;
        let folded = self.folded_rows(&order, &size).filter(|_| home.is_some());
        if let Some(rows) = folded {
            (size.rows, size.weight) = (rows, size.solutions() / rows);
        }
        let is_folded =
            folded.is_some() || way == Way::Local && order.choices.last().is_some_and(|it| it.is_folded);
        order.choices.push(Rc::new(Choice { atom: position, way, size, is_folded }));
        Order { cost: order.cost + cost, home, ..order }
    }

    /// How many rows are left if owners count the values of the variables that nothing needs any more, where that pays.
    fn folded_rows(&self, order: &Order, size: &Size) -> Option<f64> {
        let mut needed = self.line.needed.as_ref().filter(|_| size.rows > MANY_ROWS)?.variables.clone();
        let left = self.atoms.iter().zip(&order.applied).filter(|(_, applied)| !**applied);
        left.for_each(|(atom, _)| needed.extend(&atom.uses));
        Some(size.combinations(&needed)).filter(|rows| 2.0 * rows < size.rows)
    }
}

impl Nested<'_> {
    /// Whether it means the same when it starts from rows that may bind `maybe`, and are those of `line` or extend them.
    pub fn is_open_to(&self, maybe: &Vars, line: &Line) -> bool {
        let is_hidden = |variable: &Var| !maybe.contains(variable) || line.substituted.contains(variable);
        self.exposed.as_ref().is_some_and(|exposed| exposed.iter().all(is_hidden))
    }
}

/// The cost of finding `other` and joining rows of `size` with it, through a table on the variables that `is_key` accepts.
fn hash_join(size: &Size, other: &Relation, is_key: impl Fn(&Var) -> bool) -> f64 {
    other.cost + other.size.rows * BUILD + size.rows * (PROBE + size.fan_out_on(&other.size, is_key) * ROW)
}
