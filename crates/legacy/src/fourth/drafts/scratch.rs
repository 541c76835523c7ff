use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::previews::FIRST_NUMBER;
use super::{DRAFTS_MAX, Draft, DraftChange, Preview};
use crate::fourth::{Catalog, DatasetDefinition, JobId, Purpose, Refusal, Rules, Version};

const MARK: char = '~';

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scratch {
    job: JobId,
    base: u64,
    parent: String,
    inherited: usize,
    #[serde(default)]
    dataset: Option<ScratchDataset>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScratchDataset {
    pub definition: Arc<DatasetDefinition>,
    pub rules: Rules,
    pub closure: u64,
}

pub fn scratch_draft(job: JobId) -> String {
    format!("{MARK}{job}")
}

pub fn is_scratch_draft(name: &str) -> bool {
    name.starts_with(MARK)
}

impl Draft {
    pub(super) fn own_changes(&self) -> impl Iterator<Item = &DraftChange> {
        self.changes.range(self.scratch.as_ref().map_or(0, |it| it.inherited)..).map(|(_, change)| &**change)
    }
}

impl Catalog {
    pub fn open_scratch_draft(&mut self, job: JobId) -> Result<(), Refusal> {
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
        let dataset = preview.as_ref().and_then(|it| {
            Some(ScratchDataset {
                definition: it.dataset.clone()?,
                rules: it.files.rules.clone(),
                closure: read,
            })
        });
        let (latest, preview) = (self.latest().version, preview.filter(|_| dataset.is_none()));
        let base = match &dataset {
            Some(it) if self.closure_in(latest, Some(&it.definition.name))? == read => latest,
            Some(_) => return Err(Refusal::Changed(latest)),
            None => self.base_of(read),
        };
        let id = self.new_job_id().0;
        let (parent, inherited) =
            preview.as_ref().map(|it| (it.draft.clone(), it.changes)).unwrap_or_default();
        let scratch = Some(Scratch { job, base, parent, inherited, dataset });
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

    pub fn dataset_of_running_draft(&self) -> Option<&ScratchDataset> {
        self.drafts[&self.side.as_ref()?.draft].scratch.as_ref()?.dataset.as_ref()
    }

    pub(super) fn discard_scratch_drafts(&mut self) {
        for (name, draft) in self.drafts.clone().range(MARK.to_string()..) {
            let Some(Scratch { job, base, parent, inherited, dataset }) = &draft.scratch else { continue };
            let theirs = self.drafts.get(parent).into_iter().flat_map(|it| it.changes.values());
            let shared = draft.changes.values().zip(theirs).take_while(|(own, theirs)| own == theirs).count();
            if !self.jobs.contains_key(job)
                || self.purge.is_some()
                || draft.base != *base
                || shared < *inherited
                || dataset.as_ref().is_some_and(|it| !self.is_closure_wanted(&it.definition.name, it.closure))
            {
                self.discard_draft(name, draft.id).expect("it exists");
            }
        }
    }
}
