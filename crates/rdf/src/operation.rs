//! What a chunk does to which graphs.

use serde::{Deserialize, Serialize};

/// What an [`Operation`] does to its graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Its triples are added.
    Add,
    /// Its triples are deleted.
    Delete,
    /// All that the graph holds is deleted. The operation has no triples.
    Clear,
    /// Its triples are deleted from every graph that holds them at that point. The operation names no graph.
    DeleteEverywhere,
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
