//! A *preview* is a closure of a draft or of a dataset. It is read like a version, under a number that no version has.
//!
//! Two drafts give one new id to different terms. But no number is ever used twice, so whatever a node remembers under a version's
//! number stays right.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Batch, Catalog, ClosureFiles, DatasetDefinition, Draft, JobId, Purpose, Slot, Version};

/// The ids of jobs are below this, and so are the numbers of versions.
const FIRST_NUMBER: u64 = 1 << 63;

/// The closure of a draft's base and its first so many changes, or else that of a dataset. It never changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Preview {
    /// The draft's name. It is empty for a dataset.
    pub draft: String,
    /// The dataset.
    #[serde(default)]
    pub dataset: Option<Arc<DatasetDefinition>>,
    /// The version that a draft's builds on, or the first that has a dataset's.
    pub base: u64,
    /// Whether it also has the [stranded changes](Catalog::stranded_changes) that wait for the version after `base`.
    #[serde(default)]
    pub has_stranded: bool,
    /// How many of the draft's changes it has.
    pub changes: usize,
    /// The run that made it.
    pub run: u64,
    /// Whether a purge has made it, to stand in for the closure of the version before `base`.
    #[serde(default)]
    pub(crate) is_stand_in: bool,
    /// If it is what a purge keeps of `base`, since that has a tag.
    #[serde(default)]
    pub for_tag: Option<crate::ForTag>,
    pub(crate) draft_id: u64,
    pub(crate) base_sequence: u64,
    /// It lists no batches.
    pub(crate) record: Version,
    pub(crate) files: Arc<ClosureFiles>,
}

impl Preview {
    /// Whether it is neither that of a dataset nor that of a tag.
    pub fn is_of_draft(&self) -> bool {
        self.dataset.is_none() && self.for_tag.is_none()
    }

    /// A copy, under the number that an unused `id` gives.
    pub(crate) fn numbered(&self, id: JobId) -> Self {
        Self { record: Version { version: FIRST_NUMBER + id.0, ..self.record.clone() }, ..self.clone() }
    }
}

/// Whether the number of a closure is that of a preview, and not of a version.
pub fn is_preview(number: u64) -> bool {
    number >= FIRST_NUMBER
}

impl Catalog {
    /// The record for what the open attempt has made. Previews are numbered by their attempts, so later ones have higher numbers.
    pub(crate) fn preview_record(&self, slot: Slot, triples: u64, at_ms: u64) -> Version {
        let version = FIRST_NUMBER + self.attempt(slot).expect("an attempt is open").id.0;
        Version { version, triples, stamp: self.new_stamp(at_ms), ..Version::default() }
    }

    /// What the open attempt in the live slot has made for the next version.
    pub(crate) fn preview_of_live_run(&self, triples: u64, at_ms: u64) -> Preview {
        Preview {
            dataset: self.dataset_in(Slot::Live).cloned(),
            base: self.next_version(),
            run: self.run(Slot::Live).expect("a run is in progress").id,
            record: self.preview_record(Slot::Live, triples, at_ms),
            files: Arc::new(self.checkpointed(Slot::Live).clone()),
            ..Preview::default()
        }
    }

    /// The number of the closure that has the first so many `changes` of a draft, or all. `None` until a run has made it.
    pub fn closure_of_draft(&self, draft: &Draft, changes: Option<usize>) -> Option<u64> {
        let changes = changes.unwrap_or(draft.changes.len());
        let has_them = |number: &u64| {
            let preview = &self.drafts.previews[number];
            (preview.base, preview.changes) == (draft.base, changes) && !self.is_lost(&preview.files)
        };
        let mut previews = draft.preview.into_iter().chain(draft.earlier_preview);
        if changes == 0 { Some(draft.base) } else { previews.find(has_them) }
    }

    /// The number of a closure that has at least so many `changes` of a draft.
    pub fn closure_with_at_least(&self, draft: &Draft, changes: usize) -> Option<u64> {
        let counts =
            draft.preview.iter().chain(&draft.earlier_preview).map(|it| self.drafts.previews[it].changes);
        self.closure_of_draft(draft, Some(counts.fold(changes, usize::max)))
    }

    /// The version that a closure is, or builds on.
    pub fn base_of(&self, number: u64) -> u64 {
        self.drafts.previews.get(&number).map_or(number, |preview| preview.base)
    }

    /// The number of the closure that a live run or a draft's has made, if that can still be read.
    pub fn closure_made_by(&self, run: u64) -> Option<u64> {
        match self.runs.reports().get(&run) {
            Some(live) => (live.has_made_version() && self.is_readable(live.version)).then_some(live.version),
            None => self
                .drafts
                .previews
                .iter()
                .find(|(_, it)| it.run == run && it.is_of_draft() && !super::is_scratch_draft(&it.draft))
                .map(|(number, _)| *number),
        }
    }

    /// Whether this snapshot is late enough to know of a version or preview, even if that has been dropped.
    pub fn has_heard_of(&self, number: u64) -> bool {
        match number.checked_sub(FIRST_NUMBER) {
            Some(attempt) => self.is_closed(JobId(attempt)),
            None => self.version(number).is_some() || number <= self.inputs.ledger().end().version,
        }
    }

    /// Whether a version or preview may be dropped soon, unless a job holds it.
    pub fn is_superseded(&self, number: u64) -> bool {
        let is_last = |it: &Preview| {
            self.draft(&it.draft).is_ok_and(|draft| draft.preview == Some(number))
                && !self.is_running(&it.draft)
        };
        match is_preview(number) {
            true if let Some(of) = self.dataset_of(number) => {
                self.dataset(&of.name).ok().and_then(crate::Dataset::latest) != Some(number)
            }
            true => {
                !self.drafts.previews.get(&number).is_some_and(|it| is_last(it))
                    || self.publication().is_some()
            }
            false => self.runs.main().closures.last_key_value().is_some_and(|(latest, _)| *latest > number),
        }
    }

    /// The batches of a preview, given those of its base, each with the sequence number that it has there.
    pub fn batches_of_preview<'a>(
        &'a self,
        preview: &Preview,
        mut batches: Vec<(&'a String, Arc<Batch>)>,
    ) -> Vec<(&'a String, Arc<Batch>)> {
        let draft = self.draft(&preview.draft).ok().filter(|draft| draft.id == preview.draft_id);
        let contents = draft.map(|draft| draft.contents_after(preview.changes)).unwrap_or_default();
        batches.retain(|(id, batch)| !contents.withdraws(id, batch));
        for (id, batch) in contents.batches.iter().filter(|(id, _)| !contents.withdrawn.contains(id)) {
            let sequence = preview.base_sequence + batch.sequence;
            batches.push((id, Arc::new(Batch { sequence, ..Batch::clone(batch) })));
        }
        batches
    }

    /// Whether some draft needs the closure of a version.
    pub(crate) fn is_a_base(&self, version: u64) -> bool {
        self.drafts.open.values().any(|draft| draft.base == version)
    }

    pub(crate) fn drop_old_previews(&mut self) {
        self.forget_old_closures_of_datasets();
        for (number, preview) in self.drafts.previews.clone() {
            if self.is_needed_as_stand_in(&preview) || self.is_needed_for_tag(number, &preview) {
                continue;
            }
            if let Some(dataset) = &preview.dataset
                && self.is_closure_wanted(&dataset.name, number)
            {
                if !(self.is_superseded(number) && self.is_beyond_repair(&preview.files)) {
                    continue;
                }
                if self
                    .settings
                    .tags()
                    .values()
                    .any(|it| self.runs.datasets()[&dataset.name].number_in(*it) == Some(number))
                {
                    self.runs.note_broken(number);
                    continue;
                }
            }
            let is_recent = |draft: &Draft| [draft.preview, draft.earlier_preview].contains(&Some(number));
            let is_wanted = self.draft(&preview.draft).is_ok_and(is_recent);
            if is_wanted && self.is_beyond_repair(&preview.files) {
                let draft = self.draft_mut(&preview.draft);
                draft.preview.take_if(|it| *it == number);
                draft.earlier_preview.take_if(|it| *it == number);
            } else if is_wanted || self.files.jobs().values().any(|job| job.purpose == Purpose::Read(number))
            {
                continue;
            }
            self.drafts.previews.remove(&number);
            self.drop_closure(Some(preview.files.clone()));
        }
    }
}
