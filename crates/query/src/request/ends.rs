//! Asks a partition for the [ends](crate::closure::ends) that it has of some predicates.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_rdf::Terms;
use tessera_store::{Id, Order};

/// A key, and how many triples it has.
pub(crate) type End = (Id, u64);

/// What the reader must know of each term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Detail {
    /// The kind of its clique's representative.
    KindOfKey,
    Kind,
    Text,
}

/// Whose ends are wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Predicates {
    One(Id),
    /// In order, each with the number of triples that one of its entries stands for.
    Many(Arc<[End]>),
}

/// Asks one partition for a page of ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndsRequest {
    pub(crate) order: Order,
    pub(crate) predicates: Predicates,
    pub(crate) keys: Range<Id>,
    pub(crate) detail: Detail,
    /// About how many may be listed.
    pub(crate) listed_max: usize,
}

/// Some terms of one kind.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub terms: u64,
    pub triples: u64,
}

/// Each key of the page is in just one of its three parts. One of the first two is on no other page of any partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EndsPage {
    /// Unless texts are wanted: IRIs, blank nodes and literals.
    pub(crate) by_kind: [Tally; 3],
    /// Otherwise: keys that stand for one term, and those terms.
    pub(crate) named: (Vec<End>, Terms),
    /// Hubs, cliques and long terms.
    pub(crate) others: Vec<End>,
    pub(crate) next: Option<Id>,
    /// How many keys were read.
    pub(crate) work: usize,
}

impl EndsPage {
    pub(crate) fn listed(&self) -> usize {
        self.named.0.len() + self.others.len()
    }
}
