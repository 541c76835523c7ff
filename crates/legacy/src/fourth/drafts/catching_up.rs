use super::Draft;
use crate::fourth::{Batch, Catalog, Refusal};

const ROOM: u64 = if cfg!(test) { 8 } else { 1 << 20 };

impl Batch {
    pub(super) fn depends_on(&self, earlier: &Self) -> bool {
        let overlaps = |reach: &crate::fourth::api::Reach| {
            let mut found = reach.everywhere.iter();
            self.may_reach(&reach.graphs)
                || found.any(|found| {
                    found.version + 1 < earlier.version || found.version == 0 || self.may_reach(&found.graphs)
                })
        };
        self.source.kind != crate::fourth::api::BatchKind::Add
            && earlier.source.traces.reach.as_deref().is_none_or(overlaps)
    }
}

impl Draft {
    pub(super) fn base_through(&self) -> u64 {
        self.base_sequence - self.room
    }
}

impl Catalog {
    pub fn catch_up_draft(&mut self, name: &str) -> Result<(), Refusal> {
        self.check_restored(name)?;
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

    pub fn has_caught_up(&self, draft: &Draft) -> bool {
        let closures = draft.preview.and_then(|it| self.kept_closure(it)).zip(self.kept_closure(draft.base));
        closures.is_some_and(|(own, base)| own.lineage != 0 && own.lineage != base.lineage)
    }

    pub fn is_held_by_a_draft(&self, batch: &Batch) -> bool {
        let of_previews = self.previews.values().filter(|it| it.dataset.is_none()).map(|it| it.base);
        self.drafts.values().map(|draft| draft.base).chain(of_previews).any(|base| batch.is_held_by(base))
    }
}
