//! The graphs that change only by publishing a draft.
//!
//! The catalog does not see the rows of a batch, so it is the node that takes a change which refuses it.

use serde::{Deserialize, Serialize};
use tessera_api::GraphPatterns;

/// Which graphs are protected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    /// Each is the IRI of a graph, or the start of one followed by `*`.
    pub patterns: Vec<String>,
    /// The batches up to this sequence number were saved under other patterns.
    pub since: u64,
}

impl Protection {
    /// Whether the graph with this IRI is protected.
    pub fn covers(&self, iri: &str) -> bool {
        self.patterns.iter().any(|pattern| GraphPatterns::matches(pattern, iri))
    }
}
