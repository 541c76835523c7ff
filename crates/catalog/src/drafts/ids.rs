//! An id lives in one place: among the live batches, or in one draft.
//!
//! No request can break that. But a restore can bring together histories that have each used an id, and up to release 0.5 several drafts
//! could have one. The draft's batch then gets another id, and from there on is a batch like any other.

use std::sync::Arc;

use super::{DraftChange, is_scratch_draft};
use crate::{Batch, Catalog, Draft, Refusal};

/// Another id for a batch of a draft, whose own is taken.
pub(super) fn renamed(id: &str, draft: u64, number: u64) -> String {
    format!("{id}-again-{draft}-{number}")
}

/// As much of an id as release 0.4 kept when it renamed a batch.
pub(super) fn start_of(id: &str) -> &str {
    &id[..id.floor_char_boundary(200)]
}

impl Batch {
    /// The id that the batch `id` was sent under, if it may have been renamed. A backup may know it by that.
    pub fn first_id(id: &str) -> Option<&str> {
        let (first, numbers) = id.rsplit_once("-again-")?;
        let (draft, number) = numbers.split_once('-')?;
        (renamed(first, draft.parse().ok()?, number.parse().ok()?) == id).then_some(first)
    }
}

impl Draft {
    fn rename(&mut self, old: &str, new: &str) {
        let Some(first) = self.positions.remove(old) else { return };
        self.positions.insert(new.to_owned(), first);
        for position in first..self.changes.len() {
            let mut change = DraftChange::clone(&self.changes[&position]);
            if let DraftChange::Batch { id, .. } | DraftChange::Withdrawal(id) = &mut change
                && id == old
            {
                new.clone_into(id);
                self.changes.insert(position, Arc::new(change));
            }
        }
    }
}

impl Catalog {
    /// Refuses an `id` that is new to the live data, or `to` a draft, if another draft has it.
    pub fn check_not_in_other_draft(&self, to: Option<&str>, id: &str) -> Result<(), Refusal> {
        let mut others = self.listed_drafts().filter(|(name, _)| Some(name.as_str()) != to);
        match others.find(|(_, draft)| draft.batch(id).is_some()) {
            // What is saved in a scratch draft never leaves it.
            Some((draft, _)) if !to.is_some_and(is_scratch_draft) => {
                Err(Refusal::InDraft { batch: id.to_owned(), draft: draft.clone() })
            }
            _ => Ok(()),
        }
    }

    /// The `id` has gone live, with this `sequence`. A draft's batch that has it too gets another.
    pub(crate) fn free_id_in_drafts(&mut self, id: &str, sequence: u64) {
        for (name, draft) in self.drafts.open.clone().iter().filter(|(_, draft)| draft.batch(id).is_some()) {
            let mut others = (sequence..).map(|number| renamed(id, draft.id, number));
            let is_free = |other: &String| {
                !self.inputs.batches().contains_key(other)
                    && self.drafts.open.values().all(|it| it.batch(other).is_none())
            };
            let other = others.find(is_free).expect("an endless range");
            if self.is_running(name) {
                self.end_attempt(crate::Slot::Side, "one of its batches was saved outside the draft too");
            }
            self.draft_mut(name).rename(id, &other);
            for loading in
                self.draft_runs_mut().filter(|it| it.draft == *name).flat_map(|it| &mut it.run.loading)
            {
                let crate::Changeset { batches, forgotten, .. } = &mut Arc::make_mut(loading).changeset;
                batches
                    .iter_mut()
                    .chain(forgotten)
                    .filter(|it| *it == id)
                    .for_each(|it| it.clone_from(&other));
            }
        }
    }
}
