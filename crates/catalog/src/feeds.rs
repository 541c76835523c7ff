//! What an attempt has to load, and to take back, to bring a closure up to date.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_api::{BatchKind, Source};

use crate::{Catalog, ClosureFiles};

/// The changes that an attempt takes in at one time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// The batches to load, in order.
    pub batches: Vec<String>,
    /// The batches whose changes the closure is to forget first, in order: the withdrawn, and any that are loaded again.
    pub forgotten: Vec<String>,
}

impl Feed {
    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.forgotten.is_empty()
    }

    pub(crate) fn apply_to(&self, closure: &mut ClosureFiles) {
        self.forgotten.iter().for_each(|id| drop(closure.batches.remove(id)));
        closure.batches.extend(self.batches.iter().cloned());
    }
}

impl Catalog {
    /// The feed that makes `closure` that of the live batches.
    ///
    /// Of a batch that clears a graph, a closure keeps only how it differs from what came before. So after a withdrawn batch,
    /// the next one to replace each graph is loaded again. So are all patches, since any of them may clear, or delete
    /// from every graph.
    pub(crate) fn feed_for(&self, closure: &ClosureFiles) -> Feed {
        let withdrawn =
            closure.batches.iter().map(|id| &self.batches[id]).filter(|it| it.withdrawn.is_some());
        let first = withdrawn.map(|batch| batch.sequence).min().unwrap_or(u64::MAX);
        let (mut forgotten, mut replaced) = (Vec::new(), BTreeSet::new());
        for id in self.in_sequence(closure.batches.iter().filter(|id| self.batches[*id].sequence >= first)) {
            let batch = &self.batches[&id];
            let is_forgotten = match &batch.source {
                _ if batch.withdrawn.is_some() => {
                    replaced.clear();
                    true
                }
                Source { kind: BatchKind::Add, .. } => false,
                Source { kind: BatchKind::Replace, graph, .. } => replaced.insert(graph),
                Source { kind: BatchKind::Patch, .. } => true,
            };
            forgotten.extend(is_forgotten.then_some(id));
        }
        let again = forgotten.iter().filter(|id| self.batches[*id].withdrawn.is_none());
        let new = self.live_batches().filter(|id| !closure.batches.contains(*id));
        Feed { batches: self.in_sequence(again.chain(new)), forgotten }
    }
}
