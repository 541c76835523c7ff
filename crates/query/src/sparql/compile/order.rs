//! Finds the cheapest order of some atoms, and for each the cheapest way to apply it.
//!
//! The search keeps the best few orders for each number of atoms, and only the best one for each set of them. It first keeps
//! one, which settles a small query. If that order is dear, it keeps more in proportion, up to all there are for ten atoms.

use std::rc::Rc;

use hashbrown::HashSet;
use tessera_store::Id;

use super::{
    Compiler, Line, Vars,
    atoms::{Atom, Kind, Nested, Wait},
    cost::{CHEAP, LOOK_UP, MANY_ROWS, Trial},
    proposal::Proposal,
    size::{Relation, Size},
};
use crate::{
    error::Result,
    sparql::{plan::Place, row::Var},
};

const WIDTH_MAX: usize = 256;
/// How many applications of an atom one search may weigh, and what weighing one must be able to save.
const TRIALS_MAX: f64 = 1e6;
const TRIAL: f64 = 20.0;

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
    pub maybe: Vars,
    pub certain: Vars,
    /// The term in whose partition the rows were made, if they have not left it.
    pub home: Option<Home>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Home {
    Constant(Option<Id>),
    Variable(Var),
}

impl Home {
    pub fn of(place: &Place) -> Self {
        match place {
            Place::Constant(term) => Self::Constant(term.key.flatten()),
            Place::Variable(variable) => Self::Variable(*variable),
        }
    }
}

impl Order {
    pub fn size(&self) -> Option<&Size> {
        self.choices.last().map(|choice| &choice.size)
    }

    pub fn ends(&self, wait: &Wait) -> bool {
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
}

pub(super) struct Search<'a> {
    pub compiler: &'a Compiler<'a>,
    pub line: &'a Line,
    pub atoms: &'a [Atom<'a>],
    pub relations: Vec<Option<Rc<Relation>>>,
    /// For each atom that owners can do as a clause, the subject of its patterns.
    pub stars: &'a [Option<Home>],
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

    pub fn size<'o>(&'o self, order: &'o Order) -> &'o Size {
        order.size().unwrap_or(&self.line.size)
    }

    fn extended(&self, order: &Order, position: usize, Trial { way, cost, fan_out, home }: Trial) -> Order {
        let (atom, relation) = (&self.atoms[position], self.relations[position].as_deref());
        let (mut size, mut order) = (self.size(order).clone(), order.clone());
        size.resize(size.rows * fan_out);
        match (&atom.kind, relation) {
            (Kind::Optional(..), Some(right)) => size.narrow(&right.size.projected(&atom.maybe)),
            (Kind::Minus { .. }, _) => {}
            (Kind::Between(..), _) if way == Way::Local => {}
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
        order.certain.extend(atom.certain.iter().chain(&graph));
        order.certain.extend(proposed.into_iter().filter(|_| !matches!(atom.kind, Kind::Between(..))));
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
