//! The unit in which input is parsed, saved and loaded.

use crate::Terms;

/// Some triples with their own term table, so that they mean the same without any dictionary.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chunk {
    /// The distinct terms of this chunk. Blank node labels already carry the scope of their file.
    pub terms: Terms,
    /// Subject, predicate and object as positions in `terms`. A triple may repeat.
    pub triples: Vec<[u32; 3]>,
}
