//! Asks a partition about its quads. Terms have their keys in [`View::Asserted`](crate::View::Asserted).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Span};

use crate::Pattern;

/// A triple that matches the pattern at some position, and a graph that holds it.
pub(crate) type QuadMatch = (usize, [Id; 3], Id);

/// Before all quads.
pub(crate) const FIRST_QUAD: (Entry, Id) = (Span::ALL.start, Id::MIN);

/// The graphs to look in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GraphFilter {
    All,
    /// All but the unnamed one.
    Named,
    /// In order.
    Among(Vec<Id>),
    /// One graph, and there only the triples that have a blank node.
    WithBlankNodesIn(Id),
    /// All but these, and there only the triples with a blank node that have been deleted, and that a withdrawal may bring back.
    DeletedWithBlankNodesOutside([Option<Id>; 2]),
    /// One graph, and there the triples of the release with this sequence, masked or not.
    SuppliedAt(Id, u64),
    /// The same, but those that an earlier release had, and that one lacks.
    LeftBy(Id, u64),
}

impl GraphFilter {
    pub fn among(graphs: impl IntoIterator<Item = Id>) -> Self {
        Self::Among(BTreeSet::from_iter(graphs).into_iter().collect())
    }

    /// The graphs in order, unless they are open-ended.
    pub fn listed(&self) -> Option<&[Id]> {
        match self {
            Self::All | Self::Named | Self::DeletedWithBlankNodesOutside(_) => None,
            Self::Among(graphs) => Some(graphs),
            Self::WithBlankNodesIn(graph) | Self::SuppliedAt(graph, _) | Self::LeftBy(graph, _) => {
                Some(std::slice::from_ref(graph))
            }
        }
    }

    pub fn contains(&self, graph: Id) -> bool {
        match self {
            Self::All => true,
            Self::Named => graph != Id::UNNAMED_GRAPH,
            Self::Among(graphs) => graphs.binary_search(&graph).is_ok(),
            Self::WithBlankNodesIn(only) | Self::SuppliedAt(only, _) | Self::LeftBy(only, _) => {
                graph == *only
            }
            Self::DeletedWithBlankNodesOutside(others) => !others.contains(&Some(graph)),
        }
    }
}

/// Asks one partition for the quads that match some patterns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuadRequest {
    pub(crate) graphs: GraphFilter,
    /// Each with the position by which its matches are to name it.
    pub(crate) patterns: Vec<(usize, Pattern)>,
    /// At which triple the first pattern resumes, and at which of its graphs.
    pub(crate) from: (Entry, Id),
    pub(crate) found_max: usize,
}

/// What one partition found, and how far it got. Under [`GraphFilter::Among`], the quads of one triple are never parted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuadPage {
    pub(crate) found: Vec<QuadMatch>,
    /// How many of the patterns are finished.
    pub(crate) done: usize,
    /// Where the next one resumes.
    pub(crate) from: (Entry, Id),
    pub(crate) work: usize,
}

/// How many triples each of the first `limit` graphs from `first` on has, among the quads seen so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GraphSizes {
    pub(crate) first: Id,
    pub(crate) limit: usize,
    pub(crate) sizes: BTreeMap<Id, u64>,
}

impl GraphSizes {
    /// A graph that is pushed out never comes back, so those that stay are counted in full.
    pub(crate) fn add(&mut self, graph: Id, triples: u64) {
        if graph >= self.first {
            *self.sizes.entry(graph).or_default() += triples;
            if self.sizes.len() > self.limit {
                self.sizes.pop_last();
            }
        }
    }
}

/// Asks one partition what the batch with some sequence number did to its triples.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EffectRequest {
    pub(crate) sequence: u64,
    pub(crate) from: Entry,
    pub(crate) deleted_max: usize,
    pub(crate) cleared: GraphFilter,
    /// The batch has added all that these graphs hold after it.
    pub(crate) refilled: GraphFilter,
}

/// What a batch did to some of a partition's triples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EffectPage {
    pub(crate) added: u64,
    pub(crate) deleted: u64,
    /// The triples that it was to delete, whether or not any graph held them, and that it did not add.
    pub(crate) to_delete: Vec<Entry>,
    pub(crate) next: Option<Entry>,
    pub(crate) work: usize,
}

/// The graphs in which a triple's [`StoredStanding`] is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WhichGraphs {
    One(Id),
    /// Those in which the batch with this sequence has the last edit.
    EditedBy(u64),
}

/// What the batches have done to one triple in one graph, with their sequences.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoredStanding {
    /// The last edit, and whether that adds it.
    pub(crate) edit: Option<(u64, bool)>,
    /// Since when edits have added it without a break.
    pub(crate) added_since: Option<u64>,
    /// The same for releases.
    pub(crate) supplied_since: Option<u64>,
    /// The last release that has taken it out of the head.
    pub(crate) retracted_by: Option<u64>,
    /// The last release before which the head had it, and after which not, even if it is back.
    pub(crate) last_left: Option<u64>,
    /// Since when it had then been supplied.
    pub(crate) last_came: Option<u64>,
}

impl StoredStanding {
    pub(crate) fn is_asserted(&self) -> bool {
        self.edit.map_or(self.supplied_since.is_some(), |it| it.1)
    }
}
