//! Moves a draft to the latest version at the cost of the live changes since its base, and not of its own.
//!
//! Its batches are numbered far beyond the live ones. So its closure can take in later live batches at their places before those, as any
//! closure takes in a batch that is loaded again. That closure gives the live batches' terms other ids than the versions have: it has another
//! [lineage](crate::ClosureFiles::lineage).

use super::Draft;
use crate::{Batch, Catalog, Refusal};

/// So many live batches can come before a draft's. Its publication leaves a gap in the numbers, which every later closure has to list.
pub(super) const ROOM: u64 = if cfg!(test) { 8 } else { 1 << 20 };

impl Batch {
    /// Whether what a closure has stored of this batch may be wrong, once an `earlier` one is put before it.
    pub(super) fn depends_on(&self, earlier: &Self) -> bool {
        // The graphs in which a deletion from every graph found its triples say nothing here: after a withdrawal it reaches others.
        let overlaps =
            |reach: &tessera_api::Reach| reach.everywhere.is_some() || self.may_reach(&reach.graphs);
        self.source.kind != tessera_api::BatchKind::Add
            && earlier.source.traces.reach.as_deref().is_none_or(overlaps)
    }
}

impl Draft {
    /// Whether its closures leave room for later live batches.
    pub fn can_catch_up(&self) -> bool {
        self.room > 0
    }

    /// No batch of its base has a higher sequence number.
    pub fn base_through(&self) -> u64 {
        self.base_sequence - self.room
    }
}

impl Catalog {
    pub(crate) fn catch_up_draft(&mut self, name: &str) -> Result<(), Refusal> {
        self.check_restored(name)?;
        if let stranded @ Some(_) = self.stranded_changes() {
            if self.draft(name)?.stranded != stranded {
                self.rebase_with_room(name, 0);
                let (last, draft) = (self.inputs.last_sequence(), self.draft_mut(name));
                (draft.base_sequence, draft.stranded) = (last, stranded);
            }
            return Ok(());
        }
        let (draft, base, through) =
            (self.draft(name)?, self.latest().version, self.last_published_sequence());
        let is_ready = draft.base == base && self.closure_of_draft(draft, None).is_some();
        if !is_ready && (draft.room == 0 || through >= draft.base_sequence) {
            self.rebase_with_room(name, ROOM);
        } else if draft.base < base {
            let draft = self.draft_mut(name);
            (draft.base, draft.room) = (base, draft.base_sequence - through);
            self.restart_runs_of(name, "the draft was given another base");
        }
        Ok(())
    }

    /// Whether the last closure of a draft has other ids than its base for that reason.
    pub fn has_caught_up(&self, draft: &Draft) -> bool {
        let closures = draft.preview.and_then(|it| self.kept_closure(it)).zip(self.kept_closure(draft.base));
        closures.is_some_and(|(own, base)| own.lineage != 0 && own.lineage != base.lineage)
    }

    /// Whether a draft's base has this batch, or the base of a closure from which a draft may yet catch up.
    pub(crate) fn is_held_by_a_draft(&self, batch: &Batch) -> bool {
        let of_previews = self.drafts.previews.values().filter(|it| it.is_of_draft()).map(|it| it.base);
        self.drafts
            .open
            .values()
            .map(|draft| draft.base)
            .chain(of_previews)
            .any(|base| batch.is_held_by(base))
    }
}
