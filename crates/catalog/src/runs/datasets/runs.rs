//! How the live run brings the datasets up to date.
//!
//! It lends its slot to one run for each dataset that lacks something, and then makes the closure of all graphs. If more changes have
//! come by then, it keeps the log sealed, and the datasets that lack those have a second run. So no stream of changes can keep it from ending.
//!
//! Invariant: a version is published only if no dataset lacks a change to its graphs or rules, or a copy of a partition. One that has
//! [failed](super::failures) has no closure in it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Dataset, DatasetDefinition};
use crate::Slot::Live;
use crate::{Batch, Catalog, ClosureFiles, Preview, Report, Rules, Run, RunState, Slot, planted};

/// The run that has the live slot in the place of the live run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DatasetRun {
    pub run: Run,
    dataset: String,
}

impl Catalog {
    /// The dataset that the run in a slot is of.
    pub fn dataset_in(&self, slot: Slot) -> Option<&Arc<DatasetDefinition>> {
        match slot {
            Live => self.running_dataset().map(|dataset| &dataset.definition),
            Slot::Side => self.dataset_of_running_draft().map(|dataset| &dataset.definition),
        }
    }

    pub(super) fn running_dataset(&self) -> Option<&Dataset> {
        Some(&self.runs.datasets[&self.runs.main.dataset_run.as_ref()?.dataset])
    }

    pub(crate) fn rules_of_running_dataset(&self) -> Option<Rules> {
        Some(self.rules_of_dataset(self.running_dataset()?))
    }

    fn rebuilds_datasets(&self) -> bool {
        self.runs.main.run.as_ref().is_some_and(|run| run.rebuilds_datasets)
            || self.running_purge().is_some()
            || self.is_restoring()
    }

    /// The closure from which a dataset goes on, unless it is to be built from the batches.
    fn last_closure(&self, dataset: &Dataset) -> Option<&Preview> {
        let is_anew = self.rebuilds_datasets();
        self.drafts
            .previews()
            .get(&dataset.staged.or(dataset.latest().filter(|_| !is_anew))?)
            .map(Arc::as_ref)
    }

    /// What the run of a dataset starts from. A closure that the latest version has stands for all of that version's batches.
    pub(crate) fn start_of_running_dataset(&self) -> Option<Arc<ClosureFiles>> {
        let dataset = self.running_dataset()?;
        let mut files = self.last_closure(dataset)?.files.clone();
        if dataset.staged.is_none() {
            Arc::make_mut(&mut files).batches = self.kept_closure(self.latest().version)?.batches.clone();
        }
        Some(files)
    }

    fn lacks_changes(&self, dataset: &Dataset) -> bool {
        if dataset.is_failing() {
            return dataset.staged.is_none() && (self.rebuilds_datasets() || self.may_be_mended(dataset));
        }
        let (Some(last), graphs) = (self.last_closure(dataset), &dataset.definition.graphs) else {
            return true;
        };
        let is_held = |batch: &Batch| match dataset.staged {
            Some(_) => last.files.batches.contains(batch.sequence),
            None => batch.version <= self.latest().version,
        };
        let matters = |batch: &Batch| match batch.withdrawn {
            Some(_) => is_held(batch) && batch.may_reach(graphs) && !planted("dataset-keeps-withdrawn"),
            None => !is_held(batch) && batch.may_reach(graphs) && !batch.misses(graphs, last.base),
        };
        self.pending_batches().any(|(_, batch)| matters(batch))
            || last.files.rules != self.rules_of_dataset(dataset)
    }

    /// The datasets of the latest version that a draft may change.
    pub fn datasets_changed_by(&self, draft: &crate::Draft) -> Vec<&String> {
        let contents = draft.contents();
        let is_changed = |dataset: &Dataset| {
            let (graphs, last) =
                (&dataset.definition.graphs, dataset.latest().and_then(|it| self.drafts.previews().get(&it)));
            let adds = |(id, batch): &(&String, &Arc<Batch>)| {
                let misses = last.is_some_and(|it| batch.misses(graphs, it.base));
                !contents.withdrawn.contains(id) && batch.may_reach(graphs) && !misses
            };
            let mut withdrawn = contents.withdrawn.iter().filter_map(|id| self.inputs.batches().get(*id));
            contents.batches.iter().any(adds)
                || withdrawn.any(|batch| batch.withdrawn.is_none() && batch.may_reach(graphs))
                || self.rules_in(dataset, Some(draft)) != self.rules_in(dataset, None)
        };
        self.runs
            .datasets
            .iter()
            .filter(|(_, it)| it.since.is_some() && is_changed(it))
            .map(|it| it.0)
            .collect()
    }

    /// Keeps for the next version the closures that have been made for the waiting `draft`.
    pub(crate) fn stage_parts_of(&mut self, draft: &str) {
        let made = self
            .runs
            .datasets
            .values()
            .filter_map(|it| Some((it.clone(), self.dataset_after(draft, it)?.clone())));
        let mut made = Vec::from_iter(made);
        if !made.is_empty() {
            let view = self.with_waiting_draft();
            made.retain(|(dataset, _)| view.lacks_changes(dataset));
        }
        for (dataset, part) in made {
            let (run, base) = (self.new_run_id(), self.next_version());
            let Preview { record, files, .. } = part.numbered(self.new_job_id());
            let report = self.report(part.run).map(|it| Report::clone(it)).unwrap_or_default();
            let report = Report { state: RunState::Running, version: base, ended_ms: None, ..report };
            let own = self.dataset_mut(&dataset.definition.name);
            (own.staged, own.last_run) = (Some(record.version), Some((run, Arc::new(report))));
            let dataset = Some(dataset.definition.clone());
            let staged = Preview { dataset, base, run, record, files, ..Preview::default() };
            self.drafts.add_preview(staged);
        }
    }

    /// A dataset that needs a run before the next version can be published.
    pub(crate) fn unready_dataset(&self) -> Option<String> {
        let lacks_copies = |dataset| {
            self.last_closure(dataset).is_some_and(|it| self.partition_short_of_copies(&it.files).is_some())
        };
        self.runs
            .datasets
            .iter()
            .find(|(_, it)| self.lacks_changes(it) || lacks_copies(it))
            .map(|it| it.0.clone())
    }

    /// Gives the slot to the next dataset that has yet to have its first run, until the live run has a checkpoint of its own.
    /// If a dataset's run has `ended_ms` without a closure, the draft that has waited for it may be published now.
    pub(crate) fn advance_datasets(&mut self, ended_ms: Option<u64>) {
        self.note_mended_datasets();
        if self.runs.main.next_draft.is_some() {
            let at_ms = ended_ms.unwrap_or(self.report_mut(Live).started_ms);
            self.advance_publication(at_ms);
            return;
        }
        let is_unbegun =
            self.runs.main.run.as_ref().is_some_and(|run| run.attempt.is_none() && run.round.is_none());
        if is_unbegun
            && self.runs.main.dataset_run.is_none()
            && let Some((name, _)) =
                self.runs.datasets.iter().find(|(_, it)| it.staged.is_none() && self.lacks_changes(it))
        {
            let (name, at_ms) = (name.clone(), self.report_mut(Live).started_ms);
            self.begin_dataset_run(name, at_ms);
        }
    }

    pub(crate) fn begin_dataset_run(&mut self, dataset: String, at_ms: u64) {
        let report = Report { version: self.next_version(), started_ms: at_ms, ..Report::default() };
        let id = self.new_run_id();
        self.dataset_mut(&dataset).last_run = Some((id, Arc::new(report)));
        self.dataset_mut(&dataset).tried = Some(self.to_be_tried(&self.runs.datasets[&dataset]));
        self.runs.main.dataset_run = Some(DatasetRun { run: Run::new(id), dataset });
        let start = self.start_of_running_dataset();
        // No change is to be refused for as long as a whole closure takes.
        if start.as_ref().is_none_or(|closure| self.is_unreachable(closure)) {
            self.reopen_live_run();
        }
        self.go_back_to(Live, start);
    }

    /// Lifts the seal of a live run that has finished its own closure. It then needs another attempt.
    pub(crate) fn reopen_live_run(&mut self) {
        self.runs.main.run.iter_mut().for_each(|run| run.finished = None);
    }

    /// Keeps the checkpoint of the dataset's run for the next version. Its report stays open until then.
    pub(crate) fn stage_dataset(&mut self, triples: u64, at_ms: u64) {
        let dataset = self.running_dataset().expect("a dataset has the slot").definition.clone();
        let preview = self.preview_of_live_run(triples, at_ms);
        self.dataset_mut(&dataset.name).staged = Some(preview.record.version);
        // It may be a purge's stand-in too.
        if !self.drafts.previews().contains_key(&preview.record.version) {
            self.drafts.add_preview(preview);
        }
        self.end_run_in(Live, crate::runs::attempts::FIXPOINT, RunState::Running, at_ms);
        self.drop_old_previews();
    }

    /// Gives the staged closures to the `version` that is being published. Without one, they are given up.
    pub(crate) fn unstage_datasets(&mut self, version: Option<u64>, at_ms: u64) {
        for (name, before) in
            self.runs.datasets.clone().iter().filter(|(_, dataset)| dataset.staged.is_some())
        {
            match version {
                _ if before.is_failing() => {}
                Some(_) => self.dataset_mut(name).retry = None,
                None => self.give_up_try(name, at_ms),
            }
            let dataset = self.dataset_mut(name);
            dataset.closures.extend(version.zip(dataset.staged.take()));
            dataset.since = dataset.since.or(version);
            if let Some(report) = dataset.last_run.as_mut().map(|(_, report)| Arc::make_mut(report))
                && report.state == RunState::Running
            {
                report.state = if version.is_some() { RunState::Published } else { RunState::Cancelled };
                report.ended_ms = Some(at_ms.max(report.started_ms));
            }
            self.drop_old_previews();
        }
    }

    /// Gives the slot back to the live run, if a dataset has it.
    pub(crate) fn abandon_dataset_run(&mut self, reason: &str) {
        if self.runs.main.dataset_run.is_some() {
            let at_ms = self.report_mut(Live).started_ms;
            self.end_dataset_run(reason, RunState::Cancelled, at_ms);
            self.reopen_live_run();
        }
    }

    /// Ends the run of a dataset with neither a closure nor a failure for the next version.
    pub(crate) fn end_dataset_run(&mut self, reason: &str, state: RunState, at_ms: u64) {
        let name = self.running_dataset().expect("a dataset has the slot").definition.name.clone();
        self.give_up_try(&name, at_ms);
        self.end_run_in(Live, reason, state, at_ms);
    }

    /// Throws away all that the live run has done, and has it build every closure from the batches.
    pub(crate) fn start_over(&mut self, reason: &str) {
        self.abandon_dataset_run(reason);
        let at_ms = self.report_mut(Live).started_ms;
        self.unstage_datasets(None, at_ms);
        self.end_attempt(Live, reason);
        self.note_lost_work(Live, reason);
        self.go_back_to(Live, None);
        self.run_mut(Live).rebuilds_datasets = true;
    }
}
