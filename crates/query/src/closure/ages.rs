//! What the states of [corrections](super::corrections) need to know of folded releases.
//!
//! A base has the rows of all releases beneath it, so a closure that is built from it takes them for equally old, and knows of none that has left.
//! Each fold therefore first notes, as hashes, in which order the rows near the corrections came and went.
//! It goes by the base alone, since whatever has come later may be withdrawn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_rdf::{IdentityHash, graph_hash};

use super::corrections::{EditedRow, Placed};
use super::rivals::{Left, Values};
use crate::Closure;
use crate::error::Result;
use crate::request::quads::StoredStanding;

/// What the last fold of a source has noted.
#[derive(Clone, Debug, Default)]
pub struct Ages {
    /// The sequence of the base.
    pub base: u64,
    /// In order.
    hashes: Arc<[u64]>,
    /// The hash of a graph's IRI. All the graphs of a source share the other hashes.
    graph: u64,
}

/// By the IRIs of the sources' graphs.
pub type Bases = BTreeMap<String, Ages>;

/// Stands for a triple in an [`Age`].
pub(super) fn identity(triple: [&[u8]; 3]) -> u128 {
    IdentityHash::of(&[&triple.join(&b' ')])
}

/// Something that happened no later than the base. Rows and values go by their [`identity`], and edits by the hashes of their ids.
#[derive(Clone, Copy)]
pub(super) enum Age {
    Left {
        row: u128,
    },
    /// The value came as that row left, or later.
    CameAsItLeft {
        row: u128,
        value: u128,
    },
    /// Only release 0.6 noted this, for all values but those that came after.
    CameBefore {
        edit: u64,
        value: u128,
    },
    CameAfter {
        edit: u64,
        value: u128,
    },
    /// The source had agreed with this row of the edit, and has gone back on that.
    Turned {
        edit: u64,
        row: u128,
    },
    /// Another structure has stood in the place of one that the edit corrects.
    Replaced {
        edit: u64,
        anchor: u128,
    },
    /// The fold was made by a later release than 0.6.
    NotesLaterValues,
}

impl Age {
    pub fn hash(self, graph: u64) -> u64 {
        let parts = match self {
            Self::Left { row } => [0, row, 0],
            Self::CameAsItLeft { row, value } => [1, row, value],
            Self::CameBefore { edit, value } => [2, edit.into(), value],
            Self::CameAfter { edit, value } => [3, edit.into(), value],
            Self::Turned { edit, row } => [4, edit.into(), row],
            Self::Replaced { edit, anchor } => [6, edit.into(), anchor],
            Self::NotesLaterValues => [5, 0, 0],
        };
        IdentityHash::of(&[&graph.to_le_bytes(), parts.map(u128::to_le_bytes).as_flattened()]) as u64
    }
}

impl Ages {
    /// For the graph with this `iri`.
    pub fn new(iri: &str, base: u64, hashes: Arc<[u64]>) -> Self {
        Self { base, hashes, graph: graph_hash(iri) }
    }

    pub(super) fn has(&self, age: impl FnOnce() -> Age) -> bool {
        !self.hashes.is_empty() && self.hashes.binary_search(&age().hash(self.graph)).is_ok()
    }

    /// Whether a `value` of the base came after an `edit` that is older than the base.
    pub(super) fn came_after(&self, edit: u64, value: u128) -> bool {
        match self.has(|| Age::NotesLaterValues) {
            true => self.has(|| Age::CameAfter { edit, value }),
            false => !self.has(|| Age::CameBefore { edit, value }),
        }
    }

    /// Of a `row` that the head lacks. What the fold has not noted is forgotten, even while the closure still knows it, so a rebuild changes no state.
    pub(super) fn left(&self, row: u128, standing: StoredStanding) -> Left {
        match standing.retracted_by {
            _ if standing.supplied_since.is_some() => Left::Never,
            Some(left) if left > self.base => Left::With(left),
            _ if self.has(|| Age::Left { row }) => Left::Folded,
            _ => Left::Never,
        }
    }
}

impl Closure {
    /// The hashes that a new `base` of some `graphs` needs for some `edited` rows, given the `earlier` bases.
    pub fn ages(
        &self,
        graphs: &BTreeSet<String>,
        base: u64,
        edited: &[EditedRow],
        earlier: &Bases,
    ) -> Result<Vec<u64>> {
        let (known, mut hashes) = (self.known_terms(edited)?, Vec::new());
        for iri in graphs {
            let mut note = |age: Age| hashes.push(age.hash(graph_hash(iri)));
            note(Age::NotesLaterValues);
            let placed = self.placed_in(iri, base, (edited, &known), earlier)?;
            let mut suspects = self.anchors(&placed, base, |_| true)?.0;
            let replaced = suspects.iter().zip(self.were_replaced(&suspects, base)?);
            replaced.filter(|it| it.1).for_each(|it| note(it.0.replacement()));
            suspects.extend(placed.iter().filter_map(Placed::suspect));
            for turned in placed.iter().filter(|it| it.has_turned()) {
                note(Age::Turned { edit: turned.row.edit.batch, row: turned.identity() });
            }
            suspects
                .iter()
                .filter(|it| it.left != Left::Never)
                .for_each(|it| note(Age::Left { row: it.identity }));
            // The return of a blank node's row counts too, though it has no rivals of its own.
            let masks = placed.iter().filter(|it| !it.adds).map(|it| (it, it.identity()));
            masks
                .filter(|(it, row)| it.ages.left(*row, it.standing) != Left::Never)
                .for_each(|(_, row)| note(Age::Left { row }));
            self.for_each_value(&suspects, Values::Of(base), |position, value| {
                let suspect = &suspects[position];
                if suspect.came_as_it_left(value) {
                    note(Age::CameAsItLeft { row: suspect.identity, value: value.identity });
                }
                if suspect.came_after_edit(value) {
                    note(Age::CameAfter { edit: suspect.edit.batch, value: value.identity });
                }
            })?;
        }
        Ok(hashes)
    }
}
