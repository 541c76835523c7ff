//! Asks a partition for its part of a [count](crate::closure::totals).

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Order};

/// Which of a page's totals are sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TotalsFilter {
    All,
    Largest(usize),
    /// Those of these ends, which are in order.
    Only(Arc<[Id]>),
}

/// Part of the count of one predicate, and perhaps of one subject or object. There may be more parts for the same.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Total {
    pub predicate: Id,
    pub end: Option<Id>,
    pub count: u64,
}

/// What a partition adds up over the live entries of one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Summand {
    Entries,
    EntriesByKey,
    /// The aliases of each entry's key.
    Aliases,
    AliasesByValue,
    /// The same, to be multiplied by the size of the value's clique.
    AliasesTimesValue,
}

/// Asks one partition for a page of one sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TotalsRequest {
    pub(crate) sum: Summand,
    pub(crate) order: Order,
    pub(crate) predicate: Option<Id>,
    /// The predicate under which the records of cliques show, if they do.
    pub(crate) aliases_as: Option<Id>,
    /// The hubs that have aliases, and how many, in order. No partition knows that by itself.
    pub(crate) hubs: Arc<[(Id, u64)]>,
    /// For [`Summand::EntriesByKey`].
    pub(crate) keys: Range<Id>,
    pub(crate) wanted: TotalsFilter,
    pub(crate) from: Entry,
    pub(crate) totals_max: usize,
}

/// What one partition has added up, and where to go on if there is more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TotalsPage {
    pub(crate) totals: Vec<Total>,
    /// Whether the totals are yet to be multiplied by the sizes of their ends' cliques.
    pub(crate) awaits_sizes: bool,
    /// The largest count that [`TotalsFilter::Largest`] has left out.
    pub(crate) left_out: u64,
    pub(crate) next: Option<Entry>,
    /// How many entries were read and look-ups made.
    pub(crate) work: usize,
}

impl TotalsRequest {
    pub(crate) fn reads_cliques(&self) -> bool {
        !matches!(self.sum, Summand::Entries | Summand::EntriesByKey)
    }

    /// Whether most of the totals are added up or left out before they reach the reader.
    pub(crate) fn is_reduced(&self) -> bool {
        self.sum == Summand::AliasesTimesValue || !matches!(self.wanted, TotalsFilter::All)
    }
}
