//! What an attempt has to load, and to take back, to bring a closure up to date.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_api::{BatchKind, Source};

use crate::{Batch, Catalog, ClosureFiles, Slot};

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
    pub(crate) fn apply_changeset(&self, slot: Slot, changeset: &Changeset, closure: &mut ClosureFiles) {
        changeset.forgotten.iter().for_each(|id| closure.batches.remove(self.input(slot, id).0));
        changeset.batches.iter().for_each(|id| closure.batches.insert(self.input(slot, id).0));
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
    pub(crate) fn changeset_for(&self, closure: &ClosureFiles) -> Changeset {
        let first = self.withdrawn_in(closure).map(|batch| batch.sequence).min();
        let from_first = first.into_iter().flat_map(|first| {
            self.batches
                .iter()
                .filter(move |(_, it)| it.sequence >= first && closure.batches.contains(it.sequence))
        });
        let held = self.in_sequence(from_first.map(|(id, _)| id));
        let held = held.iter().map(|id| (id, &*self.batches[id], self.batches[id].withdrawn.is_some()));
        let (forgotten, again) = to_forget(held);
        Changeset { batches: self.in_sequence(again.iter().chain(self.missing_from(closure))), forgotten }
    }
}

/// Given the batches that a closure holds, in order and each with whether it is withdrawn: those to forget, and those of them to load again.
///
/// Of a batch that clears a graph, a closure keeps only how it differs from what came before. So after a withdrawn batch,
/// the next one to replace each graph is loaded again. So are all patches, since any of them may clear, or delete
/// from every graph.
pub(crate) fn to_forget<'a>(
    held: impl Iterator<Item = (&'a String, &'a Batch, bool)>,
) -> (Vec<String>, Vec<String>) {
    let (mut forgotten, mut again, mut replaced) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (id, batch, is_withdrawn) in held.skip_while(|(.., is_withdrawn)| !is_withdrawn) {
        let is_forgotten = match &batch.source {
            _ if is_withdrawn => {
                replaced.clear();
                true
            }
            Source { kind: BatchKind::Add, .. } => false,
            Source { kind: BatchKind::Replace, graph, .. } => replaced.insert(graph),
            Source { kind: BatchKind::Patch, .. } => true,
        };
        forgotten.extend(is_forgotten.then(|| id.clone()));
        again.extend((is_forgotten && !is_withdrawn).then(|| id.clone()));
    }
    (forgotten, again)
}
