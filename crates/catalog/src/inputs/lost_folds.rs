//! Repeats the lost folds of a cluster that has only gone back in time, so that it needs no rows which the backup no longer has.
//!
//! Invariant: it takes all of them or none, since a release loses its rows only if a later one has become a base.

use std::sync::Arc;

use tessera_api::Folded;

use crate::{Batch, Catalog, History, Restore};

impl Catalog {
    /// Takes the backup's records of the releases that it has folded further, and awaits those whose rows differ. Says whether there are any such.
    pub(crate) fn await_folded(&mut self, old: &History, restore: &mut Restore) -> bool {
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
            return false;
        }
        let mut awaits_any = false;
        for (id, theirs) in folded {
            let ours = Batch::clone(&self.inputs.batches[id]);
            let has_other_rows = ours.folding_of_rows() != theirs.folding_of_rows();
            let batch = Batch { source: theirs.source.clone(), folded: theirs.folded, ..ours };
            if has_other_rows {
                self.inputs.batches.remove(id);
                self.runs.set_pending(id, false);
                let batch = Batch { chunks: Vec::new(), replaces: None, refilled: None, ..batch };
                restore.awaited.insert(id.clone(), batch);
                awaits_any = true;
            } else {
                self.inputs.batches.insert(id.clone(), Arc::new(batch));
            }
        }
        if awaits_any {
            // The latest closure has rows of releases that have none now.
            self.runs.note_old_labels(restore.last_seen + 1);
        }
        awaits_any
    }
}
