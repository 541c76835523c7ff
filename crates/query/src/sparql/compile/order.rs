//! An order of atoms, and how each is joined with the rows before it.

use std::rc::Rc;

use tessera_store::Id;

use super::atoms::Dependency;
use super::cardinality::Cardinality;
use crate::sparql::plan::Place;
use crate::sparql::row::{Var, Vars};

/// How an atom is applied.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum JoinMethod {
    /// An index nested loop: it starts from the rows so far.
    NestedLoop,
    /// The same, in the partitions that made those rows.
    Local,
    /// It is evaluated by itself, and hash-joined.
    Hash,
    /// A test binds this variable.
    Proposing(Var),
}

pub(super) struct OrderedAtom {
    pub atom: usize,
    pub method: JoinMethod,
    /// Of the rows after it.
    pub size: Cardinality,
    /// Whether they are that few only once the variables are forgotten that nothing needs any more.
    pub is_aggregated: bool,
}

/// Some of the atoms in some order, and what is known of the rows after them.
#[derive(Clone)]
pub(super) struct JoinOrder {
    pub choices: Vec<Rc<OrderedAtom>>,
    pub cost: f64,
    pub applied: Vec<bool>,
    pub maybe: Vars,
    pub certain: Vars,
    /// The term in whose partition the rows were made, if they have not left it.
    pub locality: Option<Locality>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Locality {
    Constant(Option<Id>),
    Variable(Var),
}

impl Locality {
    pub fn of(place: &Place) -> Self {
        match place {
            Place::Constant(term) => Self::Constant(term.key.flatten()),
            Place::Variable(variable) => Self::Variable(*variable),
        }
    }
}

impl JoinOrder {
    pub fn size(&self) -> Option<&Cardinality> {
        self.choices.last().map(|choice| &choice.size)
    }

    pub fn ends(&self, wait: &Dependency) -> bool {
        wait.variable.is_some_and(|it| self.certain.contains(&it))
            || wait.atoms.iter().all(|&at| self.applied[at])
    }
}
