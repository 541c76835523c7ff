//! What an attempt has to load, and to take back, to bring a closure up to date.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_api::{BatchKind, Source};

use crate::{Batch, Catalog, ClosureFiles};

/// The changes that an attempt takes in at one time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changeset {
    /// The batches to load, in order.
    pub batches: Vec<String>,
    /// The batches whose changes the closure is to forget first, in order: the withdrawn, and any that are loaded again.
    pub forgotten: Vec<String>,
}

impl Changeset {
    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.forgotten.is_empty()
    }
}

impl Catalog {
    pub(crate) fn apply_changeset(&self, changeset: &Changeset, closure: &mut ClosureFiles) {
        changeset.forgotten.iter().for_each(|id| closure.batches.remove(self.batches[id].sequence));
        changeset.batches.iter().for_each(|id| closure.batches.insert(self.batches[id].sequence));
    }

    /// The withdrawn batches that the closure of the latest version, or of a run, still holds.
    pub(crate) fn withdrawn_in(&self, closure: &ClosureFiles) -> impl Iterator<Item = &Batch> {
        let pending = self.pending_batches().map(|(_, batch)| batch);
        pending.filter(|batch| batch.withdrawn.is_some() && closure.batches.contains(batch.sequence))
    }

    /// The live batches that such a closure lacks. Once it holds any, it holds all that the latest version does.
    pub(crate) fn missing_from(&self, closure: &ClosureFiles) -> Vec<&String> {
        if closure.batches.is_empty() {
            return self.live_batches().collect();
        }
        let is_missing =
            |batch: &Batch| batch.withdrawn.is_none() && !closure.batches.contains(batch.sequence);
        self.pending_batches().filter(|(_, batch)| is_missing(batch)).map(|(id, _)| id).collect()
    }

    /// The changeset that makes `closure` that of the live batches.
    ///
    /// Of a batch that clears a graph, a closure keeps only how it differs from what came before. So after a withdrawn batch,
    /// the next one to replace each graph is loaded again. So are all patches, since any of them may clear, or delete
    /// from every graph.
    pub(crate) fn changeset_for(&self, closure: &ClosureFiles) -> Changeset {
        let first = self.withdrawn_in(closure).map(|batch| batch.sequence).min();
        let from_first = first.into_iter().flat_map(|first| {
            self.batches
                .iter()
                .filter(move |(_, it)| it.sequence >= first && closure.batches.contains(it.sequence))
        });
        let (mut forgotten, mut replaced) = (Vec::new(), BTreeSet::new());
        for id in self.in_sequence(from_first.map(|(id, _)| id)) {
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
        Changeset { batches: self.in_sequence(again.chain(self.missing_from(closure))), forgotten }
    }
}
