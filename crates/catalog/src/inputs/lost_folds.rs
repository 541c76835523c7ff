//! Repeats the lost folds of a cluster that has only gone back in time, so that it needs no rows which the backup no longer has.
//!
//! Invariant: it takes all of them or none, since a release loses its rows only if a later one has become a base.

use std::sync::Arc;

use tessera_api::Folded;

use crate::{Batch, Catalog, History, Restore};

impl Catalog {
    /// Takes the backup's records of the releases that it has folded further, and returns the ids of those whose rows differ.
    pub(crate) fn take_folds<'a>(&mut self, old: &'a History, restore: &Restore) -> Vec<&'a String> {
        let is_further = |(id, theirs): &&(String, Batch)| {
            self.inputs.batches.get(id).is_some_and(|ours| {
                (ours.content_hash, ours.purged) == (theirs.content_hash, theirs.purged)
                    && theirs.folded.map(Folded::stage) > ours.folded.map(Folded::stage)
            })
        };
        let folded = Vec::from_iter(old.batches.iter().filter(is_further));
        let bases = self.drafts.open().values().map(|it| it.base);
        let in_use = Vec::from_iter(self.settings.tags().values().copied().chain(bases));
        let is_needed = |(_, it): &&(String, Batch)| {
            it.is_collected()
                && in_use.iter().any(|version| it.version <= *version && it.covered_in() > Some(*version))
        };
        if restore.lost_versions.is_empty() || folded.iter().any(is_needed) {
            return Vec::new();
        }
        let mut changed = Vec::new();
        for (id, theirs) in folded {
            let ours = Arc::make_mut(&mut self.inputs.batches[id]);
            changed.extend((ours.folding_of_rows() != theirs.folding_of_rows()).then_some(id));
            (ours.source, ours.folded) = (theirs.source.clone(), theirs.folded);
        }
        changed
    }

    /// Has the backup's chunks of these batches take the place of the cluster's, in a rebuild.
    pub(crate) fn await_anew(&mut self, batches: &[&String], restore: &mut Restore) {
        for &id in batches {
            let Some(ours) = self.inputs.batches.remove(id).map(Arc::unwrap_or_clone) else { continue };
            self.runs.set_pending(id, false);
            self.runs.note_old_labels(restore.last_seen + 1);
            restore
                .awaited
                .insert(id.clone(), Batch { chunks: Vec::new(), replaces: None, refilled: None, ..ours });
        }
    }
}
