//! A *scratch draft* lets the operations of one update see the earlier ones. It begins as a version, or as the closure of a dataset or of another draft, and is
//! never published, listed or backed up.
//!
//! Invariant: it is gone in the very command that ends its job, accepts a purge, or changes what it began with. So it may share
//! the chunks of the other draft, and no purge has to rewrite it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{DRAFTS_MAX, Draft, DraftChange, Preview};
use crate::{Catalog, DatasetDefinition, JobId, Purpose, Refusal, Rules};

/// No client can name a draft that begins with this.
pub(super) const MARK: char = '~';

/// What a scratch draft began with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scratch {
    /// A [part](super::parts) of another draft has none.
    pub job: Option<JobId>,
    pub base: u64,
    /// The draft whose first so many changes it has, unless that number is 0.
    pub parent: String,
    pub inherited: usize,
    #[serde(default)]
    pub dataset: Option<ScratchDataset>,
    /// The closure of a tag, which takes the place of the base's, so that it can be [redacted](crate::ForTag).
    #[serde(default)]
    pub redacts: Option<u64>,
}

/// The dataset whose graphs are all that a scratch draft has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ScratchDataset {
    pub definition: Arc<DatasetDefinition>,
    pub rules: Rules,
    /// The number of its closure in the draft's base.
    pub closure: u64,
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
    pub(crate) fn redacted_closure(&self) -> Option<u64> {
        self.scratch.as_ref()?.redacts
    }

    /// Its changes, less those that are another draft's.
    pub(super) fn own_changes(&self) -> impl Iterator<Item = &DraftChange> {
        self.changes.range(self.scratch.as_ref().map_or(0, |it| it.inherited)..).map(|(_, change)| &**change)
    }
}

impl Catalog {
    /// The draft that a client means by this name.
    pub fn listed_draft(&self, name: &str) -> Result<&Draft, Refusal> {
        if is_scratch_draft(name) { Err(Refusal::UnknownDraft(name.to_owned())) } else { self.draft(name) }
    }

    /// It begins as the closure that the `job` reads. If it `redacts` that, its base is only there to number its batches.
    pub(crate) fn open_scratch_draft(&mut self, job: JobId, redacts: bool) -> Result<(), Refusal> {
        let Some(&Purpose::Read(read)) = self.files.jobs().get(&job).map(|it| &it.purpose) else {
            return Err(Refusal::Closed(job));
        };
        let (name, preview) = (scratch_draft(job), self.drafts.previews.get(&read).cloned());
        if self.inputs.purge().is_some() {
            return Err(Refusal::Purging);
        } else if self.drafts.open.contains_key(&name) {
            return Ok(());
        } else if self.drafts.open.len() >= 2 * DRAFTS_MAX {
            return Err(Refusal::Busy);
        }
        let dataset = preview.as_ref().and_then(|it| {
            Some(ScratchDataset {
                definition: it.dataset.clone()?,
                rules: it.files.rules.clone(),
                closure: read,
            })
        });
        let (latest, preview) = (self.latest().version, preview.filter(|_| dataset.is_none() && !redacts));
        let base = match &dataset {
            Some(it) if self.closure_in(latest, Some(&it.definition.name))? == read => latest,
            Some(_) => return Err(Refusal::Changed(latest)),
            None if redacts => latest,
            None => self.base_of(read),
        };
        let id = self.new_job_id().0;
        let (parent, inherited) =
            preview.as_ref().map(|it| (it.draft.clone(), it.changes)).unwrap_or_default();
        let scratch = Some(Scratch {
            job: Some(job),
            base,
            parent,
            inherited,
            dataset,
            redacts: redacts.then_some(read),
        });
        let mut draft =
            Draft { id, base, base_sequence: self.last_published_sequence(), scratch, ..Draft::default() };
        if let Some(preview) = preview {
            let is_current = |it: &&Draft| self.closure_of_draft(it, Some(inherited)) == Some(read);
            let parent = self.draft(&preview.draft).ok().filter(is_current).ok_or(Refusal::Changed(base))?;
            parent.changes.values().take(inherited).for_each(|change| draft.push_shared(change.clone()));
            (draft.base_sequence, draft.room, draft.stranded) =
                (preview.base_sequence, parent.room, parent.stranded);
            self.copy_preview(&preview, &name, &mut draft);
        }
        self.drafts.open.insert(name, Arc::new(draft));
        Ok(())
    }

    /// Makes a copy of `preview` the first closure of the new `draft` of this `name`.
    pub(super) fn copy_preview(&mut self, preview: &Preview, name: &str, draft: &mut Draft) {
        let copy = Preview {
            draft: name.to_owned(),
            draft_id: draft.id,
            run: 0,
            ..preview.numbered(JobId(draft.id))
        };
        self.drafts.previews.insert(*draft.preview.insert(copy.record.version), Arc::new(copy));
    }

    /// The dataset of the run in the side slot, if it has one.
    pub(crate) fn dataset_of_running_draft(&self) -> Option<&ScratchDataset> {
        self.drafts.open[&self.drafts.side.as_ref()?.draft].scratch.as_ref()?.dataset.as_ref()
    }

    pub(super) fn discard_scratch_drafts(&mut self) {
        for (name, draft) in self.drafts.open.clone().range(MARK.to_string()..) {
            let Some(Scratch { job, base, parent, inherited, dataset, .. }) = &draft.scratch else {
                continue;
            };
            let theirs = self.drafts.open.get(parent).into_iter().flat_map(|it| it.changes.values());
            let shared = draft.changes.values().zip(theirs).take_while(|(own, theirs)| own == theirs).count();
            let is_needed = match job {
                Some(job) => self.files.jobs().contains_key(job),
                None if self.is_restoring() || self.has_lost_history() => false,
                None => self.drafts.open.get(parent).is_some_and(|whole| whole.can_lead(draft)),
            };
            if !is_needed
                || self.inputs.purge().is_some()
                || draft.base != *base
                || shared < *inherited
                || dataset.as_ref().is_some_and(|it| !self.is_closure_wanted(&it.definition.name, it.closure))
            {
                self.discard_draft(name, draft.id).expect("it exists");
            }
        }
    }
}
