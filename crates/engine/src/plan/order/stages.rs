//! A join order as it is handed to the compiler: a start, and then stages.

use std::rc::Rc;

use tessera_store::Order;

use crate::plan::{
    steps::{IndexKey, Seek},
    template::Register,
};

/// An atom, and the order in which it is read.
pub(crate) type Access = (usize, Order);

#[derive(Clone, Debug)]
pub(crate) enum Operation {
    Lookup(Access),
    /// Atoms that each have one end bound, and the same variable at the other.
    Intersect(Vec<Access>),
    /// The comparison at this position.
    Compare(usize),
    SearchIndex(Rc<IndexedStar>),
    /// A look-up by the keys that a stored index gives.
    Seek(Access, Seek),
}

/// Atoms about one variable, whose matches are put into an index.
#[derive(Debug)]
pub(crate) struct IndexedStar {
    /// The one to start from comes first.
    pub atoms: Vec<Access>,
    pub key: IndexKey,
    /// The variables that it binds, and the comparisons that can then be made.
    pub open: Vec<Register>,
    pub comparisons: Vec<usize>,
    /// Those that are made before a match goes into the index.
    pub own_comparisons: Vec<usize>,
    pub matches: f64,
}

impl Operation {
    pub fn atoms(&self) -> &[Access] {
        match self {
            Self::Lookup(access) | Self::Seek(access, _) => std::slice::from_ref(access),
            Self::Intersect(group) => group,
            Self::Compare(_) | Self::SearchIndex(_) => &[],
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Stage {
    pub operation: Operation,
    /// How many rows are expected to come to it.
    pub rows: f64,
    /// How many rows it is expected to ship, unless its atoms are broadcast.
    pub shipments: f64,
    pub is_local: bool,
    /// Whether a variable has been projected away since rows were last shipped.
    pub may_repeat: bool,
    /// Whether so many rows are expected to be alike that they should be gathered even if the look-up is local.
    pub gathers: bool,
    /// The variable that becomes the set variable here, since only the head needs it from now on.
    pub collects: Option<Register>,
    /// If rows may have duplicates: they are gathered if the whole order costs more than this.
    pub(super) gathers_beyond: Option<f64>,
}

#[derive(Clone, Debug)]
pub(crate) struct JoinOrder {
    pub start: Access,
    pub stages: Vec<Stage>,
    /// The most cells that rows with a set variable are expected to take, where duplicates should meet.
    pub peak_cells: f64,
    pub(super) cost: f64,
}
