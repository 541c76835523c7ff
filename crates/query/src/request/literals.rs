//! Asks a partition for its literals, by their values or by their words.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_expression::ValueRange;
use tessera_store::{Entry, Id, Order};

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

/// Asks one partition for a page of the terms that have some words.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabelsRequest {
    pub(crate) view: View,
    /// They are [folded](super::words).
    pub(crate) words: Vec<String>,
    /// By object it finds labels. By subject it finds the keys of things that may have labels, and whose IRIs end in the one word.
    pub(crate) order: Order,
    /// The key of each property that gives labels.
    pub(crate) properties: Vec<Option<Id>>,
    /// The sequence number of the first term.
    pub(crate) from: u32,
    /// If only so many are wanted: the closest.
    pub(crate) closest: Option<usize>,
    /// If all are wanted, the page ends when it has so many.
    pub(crate) found_max: usize,
}

/// What one partition found, and where to go on if there is more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabelsPage {
    pub(crate) found: Vec<FoundLabel>,
    pub(crate) next: Option<u32>,
}

/// How far a label is from what was sought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Distance {
    /// From 0, if it is just the phrase, to 4. For the label of a thing whose id was sought it is -1.
    pub rank: i8,
    pub length: u32,
    /// Its first bytes, folded.
    pub start: u128,
}

impl Distance {
    pub fn new(rank: i8, folded: &str) -> Self {
        let mut start = [0; 16];
        start.iter_mut().zip(folded.bytes()).for_each(|(place, byte)| *place = byte);
        Self { rank, length: super::words::length(folded), start: u128::from_be_bytes(start) }
    }
}

/// Sorts the closest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FoundLabel {
    pub distance: Distance,
    pub id: Id,
    /// A bit for each of the request's properties that it may be a value of.
    pub properties: u16,
    /// If it was found as the label of one thing.
    pub thing: Option<Id>,
}
