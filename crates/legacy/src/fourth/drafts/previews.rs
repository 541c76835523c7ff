use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::{Catalog, ClosureFiles, DatasetDefinition, Draft, Purpose, Slot, Version};

pub(super) const FIRST_NUMBER: u64 = 1 << 63;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Preview {
    pub draft: String,
    #[serde(default)]
    pub dataset: Option<Arc<DatasetDefinition>>,
    pub base: u64,
    pub changes: usize,
    pub run: u64,
    #[serde(default)]
    pub is_stand_in: bool,
    pub draft_id: u64,
    pub base_sequence: u64,
    pub record: Version,
    pub files: Arc<ClosureFiles>,
}

pub fn is_preview(number: u64) -> bool {
    number >= FIRST_NUMBER
}

impl Catalog {
    pub fn preview_record(&self, slot: Slot, triples: u64, at_ms: u64) -> Version {
        let version = FIRST_NUMBER + self.attempt(slot).expect("an attempt is open").id.0;
        Version { version, triples, stamp: self.new_stamp(at_ms), ..Version::default() }
    }

    pub fn preview_of_live_run(&self, triples: u64, at_ms: u64) -> Preview {
        Preview {
            dataset: self.dataset_in(Slot::Live).cloned(),
            base: self.next_version(),
            run: self.run(Slot::Live).expect("a run is in progress").id,
            record: self.preview_record(Slot::Live, triples, at_ms),
            files: Arc::new(self.checkpointed(Slot::Live).clone()),
            ..Preview::default()
        }
    }

    pub fn closure_of_draft(&self, draft: &Draft, changes: Option<usize>) -> Option<u64> {
        let changes = changes.unwrap_or(draft.changes.len());
        let has_them = |number: &u64| {
            let preview = &self.previews[number];
            (preview.base, preview.changes) == (draft.base, changes) && !self.is_lost(&preview.files)
        };
        let mut previews = draft.preview.into_iter().chain(draft.earlier_preview);
        if changes == 0 { Some(draft.base) } else { previews.find(has_them) }
    }

    pub fn base_of(&self, number: u64) -> u64 {
        self.previews.get(&number).map_or(number, |preview| preview.base)
    }

    pub fn is_superseded(&self, number: u64) -> bool {
        let is_last = |it: &Preview| {
            self.draft(&it.draft).is_ok_and(|draft| draft.preview == Some(number))
                && !self.is_running(&it.draft)
        };
        match is_preview(number) {
            true if let Some(of) = self.dataset_of(number) => {
                self.dataset(&of.name).ok().and_then(crate::fourth::Dataset::latest) != Some(number)
            }
            true => !self.previews.get(&number).is_some_and(|it| is_last(it)) || self.publication().is_some(),
            false => self.main.closures.last_key_value().is_some_and(|(latest, _)| *latest > number),
        }
    }

    pub fn is_a_base(&self, version: u64) -> bool {
        self.drafts.values().any(|draft| draft.base == version)
    }

    pub fn drop_old_previews(&mut self) {
        self.forget_old_closures_of_datasets();
        for (number, preview) in self.previews.clone() {
            if self.is_needed_as_stand_in(&preview) {
                continue;
            }
            if let Some(dataset) = &preview.dataset
                && self.is_closure_wanted(&dataset.name, number)
                && !(self.is_superseded(number) && self.is_beyond_repair(&preview.files))
            {
                continue;
            }
            let is_recent = |draft: &Draft| [draft.preview, draft.earlier_preview].contains(&Some(number));
            let is_wanted = self.draft(&preview.draft).is_ok_and(is_recent);
            if is_wanted && self.is_beyond_repair(&preview.files) {
                let draft = self.draft_mut(&preview.draft);
                draft.preview.take_if(|it| *it == number);
                draft.earlier_preview.take_if(|it| *it == number);
            } else if is_wanted || self.jobs.values().any(|job| job.purpose == Purpose::Read(number)) {
                continue;
            }
            self.previews.remove(&number);
            self.drop_closure(Some(preview.files.clone()));
        }
    }
}
