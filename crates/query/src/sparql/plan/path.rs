//! A property path in a plan.

use serde::{Deserialize, Serialize};
use tessera_store::Id;

use super::place::Place;
use crate::sparql::row::Var;

/// A property path that repeats or may be skipped, between two ends.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::sparql) struct Path {
    pub ends: [Place; 2],
    /// For walking away from each end.
    pub automata: [Automaton; 2],
    /// The ends that have a value only from the row that an `EXISTS` tests. Those count as constants.
    pub tested: Vec<Var>,
    /// The ends that count as constants if the row of the [`Step::RowByRow`] binds them.
    pub perhaps_tested: Vec<Var>,
    pub text: String,
}

/// A Glushkov automaton: being in a state means having just crossed that edge.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::sparql) struct Automaton {
    pub edges: Vec<Edge>,
    pub first: Vec<usize>,
    pub follow: Vec<Vec<usize>>,
    pub last: Vec<usize>,
    /// Whether the path of no edges matches.
    pub nullable: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::sparql) struct Edge {
    pub backwards: bool,
    pub predicate: EdgeLabel,
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::sparql) enum EdgeLabel {
    /// `None` if the closure does not have it.
    Only(Option<Id>),
    Except(Vec<Id>),
}
