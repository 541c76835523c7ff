//! A *scratch draft* lets the operations of one update see the earlier ones. It begins as a version or as another draft's closure, and is
//! never published, listed or backed up.
//!
//! Invariant: it is gone in the very command that ends its job, accepts a purge, or changes what it began with. So it may share
//! the chunks of the other draft, and no purge has to rewrite it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::previews::FIRST_NUMBER;
use super::{DRAFTS_MAX, Draft, DraftChange, Preview};
use crate::{Catalog, JobId, Purpose, Refusal, Version};

/// No client can name a draft that begins with this.
const MARK: char = '~';

/// What a scratch draft began with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scratch {
    job: JobId,
    base: u64,
    /// The draft whose first so many changes it has, unless that number is 0.
    parent: String,
    inherited: usize,
}

/// The name of a job's scratch draft.
pub fn scratch_draft(job: JobId) -> String {
    format!("{MARK}{job}")
}

/// Whether this is such a name.
pub fn is_scratch_draft(name: &str) -> bool {
    name.starts_with(MARK)
}

impl Draft {
    /// Its changes, less those that are another draft's.
    pub(super) fn own_changes(&self) -> impl Iterator<Item = &DraftChange> {
        self.changes.range(self.scratch.as_ref().map_or(0, |it| it.inherited)..).map(|(_, change)| &**change)
    }
}

impl Catalog {
    /// It begins as the closure that the `job` reads.
    pub(crate) fn open_scratch_draft(&mut self, job: JobId) -> Result<(), Refusal> {
        let Some(&Purpose::Read(read)) = self.jobs.get(&job).map(|it| &it.purpose) else {
            return Err(Refusal::Closed(job));
        };
        let (name, preview) = (scratch_draft(job), self.previews.get(&read).cloned());
        if self.purge.is_some() {
            return Err(Refusal::Purging);
        } else if self.drafts.contains_key(&name) {
            return Ok(());
        } else if self.drafts.len() >= 2 * DRAFTS_MAX {
            return Err(Refusal::Busy);
        }
        let (id, base) = (self.new_job_id().0, self.base_of(read));
        let (parent, inherited) =
            preview.as_ref().map(|it| (it.draft.clone(), it.changes)).unwrap_or_default();
        let scratch = Some(Scratch { job, base, parent, inherited });
        let mut draft =
            Draft { id, base, base_sequence: self.last_published_sequence(), scratch, ..Draft::default() };
        if let Some(preview) = preview {
            let is_current = |it: &&Draft| self.closure_of_draft(it, Some(inherited)) == Some(read);
            let parent = self.draft(&preview.draft).ok().filter(is_current).ok_or(Refusal::Changed(base))?;
            parent.changes.values().take(inherited).for_each(|change| draft.push_shared(change.clone()));
            let number = FIRST_NUMBER + id;
            (draft.base_sequence, draft.room, draft.preview) =
                (preview.base_sequence, parent.room, Some(number));
            let record = Version { version: number, ..preview.record.clone() };
            let copy =
                Preview { draft: name.clone(), draft_id: id, run: 0, record, ..Preview::clone(&preview) };
            self.previews.insert(number, Arc::new(copy));
        }
        self.drafts.insert(name, Arc::new(draft));
        Ok(())
    }

    pub(super) fn discard_scratch_drafts(&mut self) {
        for (name, draft) in self.drafts.clone().range(MARK.to_string()..) {
            let Some(Scratch { job, base, parent, inherited }) = &draft.scratch else { continue };
            let theirs = self.drafts.get(parent).into_iter().flat_map(|it| it.changes.values());
            let shared = draft.changes.values().zip(theirs).take_while(|(own, theirs)| own == theirs).count();
            if !self.jobs.contains_key(job)
                || self.purge.is_some()
                || draft.base != *base
                || shared < *inherited
            {
                self.discard_draft(name, draft.id).expect("it exists");
            }
        }
    }
}
