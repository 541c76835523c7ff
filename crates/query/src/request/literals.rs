//! Asks a partition for its literals, by their values or by their words.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_expression::ValueRange;
use tessera_store::{Entry, Id};

use crate::View;

/// The most that a search for only the closest labels may ask for.
pub(crate) const CLOSEST_MAX: usize = 10_000;

/// Asks one partition for a page of its literals within some ranges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiteralsRequest {
    pub(crate) ranges: Arc<[ValueRange]>,
    pub(crate) from: IndexCursor,
    pub(crate) found_max: usize,
}

/// One of the ranges, and the place in the index from which it is read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IndexCursor {
    pub range: usize,
    pub entry: Entry,
}

/// Literals, each after the position of its range, and where to go on if there may be more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiteralsPage {
    pub(crate) found: Vec<(usize, Id)>,
    pub(crate) next: Option<IndexCursor>,
}

/// Asks one partition for the matches among a page of its terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabelsRequest {
    pub(crate) view: View,
    pub(crate) words: Vec<String>,
    /// The key of each property that gives labels.
    pub(crate) properties: Vec<Option<Id>>,
    /// The sequence number of the first term.
    pub(crate) from: u32,
    /// Labels that are further off are no longer of interest.
    pub(crate) distance_max: Distance,
    /// If only so many are wanted: the closest.
    pub(crate) closest: Option<usize>,
    /// If all are wanted, the page ends soon after it has so many.
    pub(crate) found_max: usize,
}

/// What one partition found, and where to go on if there is more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabelsPage {
    pub(crate) found: Vec<FoundLabel>,
    pub(crate) next: Option<u32>,
    /// How many labels were read.
    pub(crate) work: usize,
}

/// How far a label is from what was sought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Distance {
    /// From 0, if it is just the phrase, to 4.
    pub rank: usize,
    pub length: usize,
}

impl Distance {
    pub const MAX: Self = Self { rank: usize::MAX, length: usize::MAX };
}

/// Sorts the closest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FoundLabel {
    pub distance: Distance,
    pub id: Id,
    /// A bit for each of the request's properties that it may be a value of.
    pub properties: u16,
}

pub(crate) fn keep_closest(labels: &mut Vec<FoundLabel>, count: usize) {
    labels.sort_unstable();
    labels.truncate(count);
}
