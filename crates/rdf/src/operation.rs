//! What a chunk does to which graphs.

use serde::{Deserialize, Serialize};

/// What an [`Operation`] does to its graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Its triples are added.
    Add,
    /// Its triples are deleted.
    Delete,
    /// All that the graph holds is deleted, so an edit masks it. The operation has no triples.
    Clear,
    /// Its triples are deleted from every graph that holds them at that point. The operation names no graph.
    DeleteEverywhere,
    /// The graph loses its rows, its edits and its source, whatever else the batch does. The operation has no triples.
    End,
}

impl Action {
    /// Whether it leaves its graph empty, and so takes no triples.
    #[inline]
    pub fn empties(self) -> bool {
        matches!(self, Self::Clear | Self::End)
    }

    /// What stands for it in the hashes that tell a retry. Release 0.6 saved a `DROP` as a clearing.
    pub fn code_in_hashes(self) -> u8 {
        (if self == Self::End { Self::Clear } else { self }) as u8
    }
}

/// One action on one graph. The operations of a chunk take its triples in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// What is done.
    pub action: Action,
    /// The position of the graph's IRI among the chunk's terms. `None` is the unnamed graph.
    pub graph: Option<u32>,
    /// How many triples it takes.
    pub triples: u32,
}
