//! The further closures that the publication of a draft needs: those that its updates read, and those of the datasets that it changes.
//!
//! Each is that of a [scratch draft](super::scratch), which lasts from one try to the next and catches up as the draft itself does. So
//! it is made beside the live runs, and the last try, for which live changes may wait, costs only what the latest of those do.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::scratch::{MARK, Scratch, ScratchDataset};
use super::{DRAFTS_MAX, Draft, Preview};
use crate::{Catalog, Refusal, RunState};

/// Of all drafts together. The rest of the room for scratch drafts is left to updates.
const PARTS_MAX: usize = DRAFTS_MAX / 2;

/// What such a closure has of a draft.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DraftPart {
    /// Its first so many changes.
    First(usize),
    /// The graphs of this dataset, under the dataset's rules.
    Dataset(String),
}

impl DraftPart {
    /// The name of its scratch draft.
    pub fn name_in(&self, draft: &str) -> String {
        match self {
            Self::First(count) => format!("{MARK}{draft}/{count}"),
            Self::Dataset(name) => format!("{MARK}{draft}/datasets/{name}"),
        }
    }
}

impl Draft {
    /// The name of the draft that it is a part of, if it is one.
    pub fn whole(&self) -> Option<&String> {
        self.scratch.as_ref().filter(|it| it.job.is_none()).map(|it| &it.parent)
    }

    fn own_dataset(&self) -> Option<&ScratchDataset> {
        self.scratch.as_ref()?.dataset.as_ref()
    }

    /// The name of the dataset whose graphs are all that it has, if there is one.
    pub fn dataset(&self) -> Option<&String> {
        self.own_dataset().map(|it| &it.definition.name)
    }

    /// Whether the closure of a `part` numbers the batches as this draft's does, and can take in what that has.
    pub(super) fn can_lead(&self, part: &Self) -> bool {
        (self.base_sequence, self.stranded) == (part.base_sequence, part.stranded)
            && (self.room > 0 || self.base == part.base)
    }
}

impl Catalog {
    fn with_parts<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Arc<Draft>> {
        let parts = self.drafts.open.values().filter(move |it| it.whole().is_some_and(|whole| whole == name));
        self.drafts.open.get(name).into_iter().chain(parts)
    }

    /// The runs of a draft and of its parts that have not ended.
    pub fn runs_of_draft(&self, name: &str) -> Vec<u64> {
        self.with_parts(name).flat_map(|it| it.running()).collect()
    }

    pub(crate) fn open_draft_part(&mut self, name: &str, part: &DraftPart) -> Result<(), Refusal> {
        self.check_restored(name)?;
        let (whole, own_name) = (self.listed_draft(name)?.clone(), part.name_in(name));
        let (inherited, dataset) = match part {
            _ if self.inputs.purge().is_some() => return Err(Refusal::Purging),
            DraftPart::First(count) if *count > whole.changes.len() => return Err(Refusal::Superseded),
            DraftPart::First(count) => (*count, None),
            DraftPart::Dataset(dataset) => {
                let dataset = self.dataset(dataset)?;
                let closure = dataset.number_in(whole.base).ok_or(Refusal::Outdated)?;
                let (definition, rules) = (dataset.definition.clone(), self.rules_in(dataset, Some(&whole)));
                (whole.changes.len(), Some(ScratchDataset { definition, rules, closure }))
            }
        };
        // A dataset that has been rebuilt must not get its old partitions back.
        let origin =
            |it: &ScratchDataset| (it.rules.clone(), self.kept_closure(it.closure).map(|it| it.layout));
        if let Some(old) = self.drafts.open.get(&own_name)
            && old.own_dataset().map(origin) != dataset.as_ref().map(origin)
        {
            self.discard_draft(&own_name, old.id)?;
        }
        let mut own = match self.drafts.open.get(&own_name) {
            Some(known) => Draft::clone(known),
            None => self.new_part(name, &own_name, dataset.is_none().then_some(inherited))?,
        };
        own.reports.retain(|_, it| !matches!(it.state, RunState::Failed(_) | RunState::Runaway(_)));
        let has_moved = own.base != whole.base;
        for (_, change) in whole.changes.range(own.changes.len()..inherited) {
            own.push_shared(change.clone());
        }
        (own.base, own.base_sequence, own.room) = (whole.base, whole.base_sequence, whole.room);
        own.stranded = whole.stranded;
        own.scratch = Some(Scratch {
            job: None,
            base: own.base,
            parent: name.to_owned(),
            inherited,
            dataset,
            redacts: None,
        });
        self.drafts.open.insert(own_name.clone(), Arc::new(own));
        if has_moved {
            self.restart_runs_of(&own_name, "the draft was given another base");
        }
        Ok(())
    }

    /// One that is to have the `first` changes of the draft `name` begins with the closure that has the most of those.
    fn new_part(&mut self, name: &str, own_name: &str, first: Option<usize>) -> Result<Draft, Refusal> {
        let parts = || self.drafts.open.iter().filter(|(_, it)| it.whole().is_some());
        if parts().count() >= PARTS_MAX {
            let is_spare = |whole: &String| whole != name && self.runs_of_draft(whole).is_empty();
            let spare = parts().filter(|(_, it)| it.whole().is_some_and(is_spare));
            let (spare, draft) = spare.min_by_key(|(_, it)| (it.room > 0, it.id)).ok_or(Refusal::Busy)?;
            self.discard_draft(&spare.clone(), draft.id)?;
        }
        let mut own = Draft { id: self.new_job_id().0, ..Draft::default() };
        let others = self.with_parts(name).filter(|it| it.dataset().is_none());
        let closures = others.flat_map(|it| it.preview.iter().chain(&it.earlier_preview));
        let usable = closures.map(|it| &self.drafts.previews[it]).filter(|it| Some(it.changes) <= first);
        if let Some(start) = usable.max_by_key(|it| (it.changes, it.base)).cloned() {
            self.copy_preview(&start, own_name, &mut own);
        }
        Ok(own)
    }

    /// The part of the draft `name` for a `dataset`, if it has that draft's base and all its changes.
    pub(crate) fn current_part(&self, name: &str, dataset: &crate::Dataset) -> Option<&Draft> {
        let whole = self.draft(name).ok()?;
        let part = self.draft(&DraftPart::Dataset(dataset.definition.name.clone()).name_in(name)).ok()?;
        ((part.base, part.changes.len()) == (whole.base, whole.changes.len())).then_some(part)
    }

    /// Its closure, if a run has made that.
    pub(crate) fn dataset_after(&self, name: &str, dataset: &crate::Dataset) -> Option<&Arc<Preview>> {
        self.drafts.previews.get(&self.closure_of_draft(self.current_part(name, dataset)?, None)?)
    }
}
