//! What the states of [corrections](super::corrections) need to know of folded releases.
//!
//! A base has the rows of all releases beneath it, so a closure that is built from it takes them for equally old, and knows of none that has left.
//! Each fold therefore first notes, as hashes, in which order the rows near the corrections came and went.
//! It goes by the base alone, since whatever has come later may be withdrawn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_rdf::{IdentityHash, UNNAMED_GRAPH, graph_hash};
use tessera_store::Id;

use super::corrections::{EditedTriple, Left, Suspect};
use crate::error::Result;
use crate::request::quads::{StoredStanding, WhichGraphs};
use crate::{Closure, View};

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

/// Something that happened no later than the base.
#[derive(Clone, Copy)]
pub(super) enum Age<'a> {
    /// The row has left the head.
    Left(&'a EditedTriple),
    /// The value came as that row left, or later.
    CameAsItLeft(&'a EditedTriple, &'a [&'a [u8]; 3]),
    /// The value came before the row's edit.
    CameBefore(&'a EditedTriple, &'a [&'a [u8]; 3]),
}

impl Age<'_> {
    fn hash(self, graph: u64) -> u64 {
        let of_triple = |triple: &[&[u8]; 3]| IdentityHash::of(&[&triple.join(&b' ')]);
        let of_row = |row: &EditedTriple| of_triple(&row.terms.each_ref().map(String::as_bytes));
        let parts = match self {
            Self::Left(row) => [0, of_row(row), 0],
            Self::CameAsItLeft(row, value) => [1, of_row(row), of_triple(value)],
            Self::CameBefore(row, value) => [2, row.batch.into(), of_triple(value)],
        };
        IdentityHash::of(&[&graph.to_le_bytes(), parts.map(u128::to_le_bytes).as_flattened()]) as u64
    }
}

impl Ages {
    /// For the graph with this `iri`.
    pub fn new(iri: &str, base: u64, hashes: Arc<[u64]>) -> Self {
        Self { base, hashes, graph: graph_hash(iri) }
    }

    pub(super) fn has(&self, age: Age) -> bool {
        !self.hashes.is_empty() && self.hashes.binary_search(&age.hash(self.graph)).is_ok()
    }

    /// Of a masked `row`. What the fold has not noted is forgotten, even while the closure still knows it, so a rebuild changes no state.
    pub(super) fn left(&self, row: &EditedTriple, standing: StoredStanding) -> Left {
        match standing.retracted_by {
            _ if standing.supplied_since.is_some() => Left::Never,
            Some(left) if left > self.base => Left::With(left),
            _ if self.has(Age::Left(row)) => Left::Folded,
            _ => Left::Never,
        }
    }
}

impl Closure {
    /// The hashes that a new `base` of some `graphs` needs for some `edited` triples, given the `earlier` bases.
    pub fn ages(
        &self,
        graphs: &BTreeSet<String>,
        base: u64,
        edited: &[EditedTriple],
        earlier: &Bases,
    ) -> Result<Vec<u64>> {
        let (known, unfolded, mut hashes) = (self.known_triples(edited)?, Ages::default(), Vec::new());
        for iri in graphs {
            let graph = match &**iri {
                UNNAMED_GRAPH => Some(Id::UNNAMED_GRAPH),
                _ => self.keys(View::Asserted, &[format!("<{iri}>").as_bytes()])?[0],
            };
            if let Some(graph) = graph {
                let (rows, earlier) = ((edited, &known[..]), earlier.get(iri).unwrap_or(&unfolded));
                self.ages_in(graph, base, rows, earlier, |age| hashes.push(age.hash(graph_hash(iri))))?;
            }
        }
        Ok(hashes)
    }

    fn ages_in(
        &self,
        graph: Id,
        base: u64,
        (edited, known): (&[EditedTriple], &[(usize, [Id; 3])]),
        earlier: &Ages,
        mut note: impl FnMut(Age),
    ) -> Result<()> {
        let mut standings = vec![StoredStanding::default(); known.len()];
        for (at, _, standing) in
            self.standings_at(base, known.iter().map(|it| (it.1, WhichGraphs::One(graph))))?
        {
            standings[at] = standing;
        }
        let mut suspects = Vec::new();
        for (&(at, triple), standing) in known.iter().zip(standings) {
            let (row, left) = (&edited[at], earlier.left(&edited[at], standing));
            if left != Left::Never {
                note(Age::Left(row));
            }
            if left != Left::Never || row.sequence < base {
                suspects.extend(Suspect::of(at, (triple, graph), left, row, earlier));
            }
        }
        self.for_each_value(&suspects, Some((graph, base)), |suspect, value, since, _| {
            let (row, is_named) = (suspect.edited, suspect.pattern[0].is_some());
            if suspect.came_as_it_left(value, since) {
                note(Age::CameAsItLeft(row, value));
            }
            if is_named && row.sequence < base && !suspect.came_after_edit(value, since) {
                note(Age::CameBefore(row, value));
            }
        })?;
        Ok(())
    }
}
