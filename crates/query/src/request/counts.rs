//! What a partition says of its own size.

use serde::{Deserialize, Serialize};
use tessera_store::Id;

/// The built-in rules are 18, but any term may be the object of a contradiction.
pub(crate) const OBJECTS_COUNTED_MAX: usize = 64;

/// Counts the terms that another one represents.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Aliases {
    pub(crate) all: u64,
    /// Those that are blank nodes, plus those whose representatives are.
    pub(crate) of_blank_nodes: u64,
}

/// Predicates whose live triples are to be counted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CountedPredicates {
    /// So many at most of those that users see, from this one on.
    From(Id, usize),
    /// These, in order.
    Among(Vec<Id>),
}

/// About how many stored triples match a pattern, and how many subjects and objects they have between them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Estimate {
    pub(crate) triples: f64,
    pub(crate) subjects: f64,
    pub(crate) objects: f64,
}

impl Estimate {
    /// Triples that differ in each end that is not given.
    pub(crate) fn distinct(triples: f64) -> Self {
        Self { triples, subjects: triples, objects: triples }
    }

    pub(crate) fn per_subject(self) -> f64 {
        self.triples / self.subjects.max(1.0)
    }

    pub(crate) fn per_object(self) -> f64 {
        self.triples / self.objects.max(1.0)
    }
}
