//! The graphs that change only by publishing a draft.
//!
//! The catalog does not see the rows of a batch, so it is the node that takes a change which refuses it.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::GraphPatterns;
use tessera_api::SettingKind::Protected;

use crate::{Catalog, Refusal};

/// Which graphs are protected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    /// Each is the IRI of a graph, or the start of one followed by `*`.
    pub patterns: Vec<String>,
    /// The batches up to this sequence number were checked against other patterns, or before a draft brought triples back.
    pub since: u64,
}

impl Protection {
    /// Whether the graph with this IRI is protected.
    pub fn covers(&self, iri: &str) -> bool {
        self.patterns.iter().any(|pattern| GraphPatterns::matches(pattern, iri))
    }
}

impl Catalog {
    /// Each pattern is a setting of its own, so that a later change of the list does not hide the loss of an earlier one.
    pub(crate) fn protect(&mut self, patterns: &[String], at_ms: u64) -> Result<(), Refusal> {
        let (old, new) =
            (BTreeSet::from_iter(&self.settings.protection.patterns), BTreeSet::from_iter(patterns));
        let changes =
            old.symmetric_difference(&new).map(|&it| (it.clone(), new.contains(it).then(String::new)));
        self.change_settings(Protected, &Vec::from_iter(changes), at_ms)
    }

    pub(crate) fn follow_protected(&mut self) {
        let mut patterns = Vec::from_iter(self.settings_of(Protected).map(|(it, _)| it.to_owned()));
        patterns.sort();
        self.settings.protection = Arc::new(Protection { patterns, since: self.inputs.last_sequence() });
        self.settings.access_changes += 1;
    }

    /// Whether a batch that waits for the next version may be for a protected graph.
    pub fn may_protected_graphs_wait(&self) -> bool {
        !self.settings.protection.patterns.is_empty()
            && self.pending_batches().any(|(_, batch)| batch.sequence <= self.settings.protection.since)
    }
}
