use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Dataset, DatasetDefinition};
use crate::fourth::Slot::Live;
use crate::fourth::{Batch, Catalog, ClosureFiles, Preview, Report, Rules, Run, RunState, Slot};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatasetRun {
    pub run: Run,
    dataset: String,
}

impl Catalog {
    pub fn dataset_in(&self, slot: Slot) -> Option<&Arc<DatasetDefinition>> {
        match slot {
            Live => self.running_dataset().map(|dataset| &dataset.definition),
            Slot::Side => self.dataset_of_running_draft().map(|dataset| &dataset.definition),
        }
    }

    pub(super) fn running_dataset(&self) -> Option<&Dataset> {
        Some(&self.datasets[&self.main.dataset_run.as_ref()?.dataset])
    }

    pub fn rules_of_running_dataset(&self) -> Option<Rules> {
        Some(self.rules_of_dataset(self.running_dataset()?))
    }

    fn last_closure(&self, dataset: &Dataset) -> Option<&Preview> {
        let is_anew = self.main.run.as_ref().is_some_and(|run| run.rebuilds_datasets)
            || self.running_purge().is_some()
            || self.is_restoring();
        self.previews.get(&dataset.staged.or(dataset.latest().filter(|_| !is_anew))?).map(Arc::as_ref)
    }

    pub fn start_of_running_dataset(&self) -> Option<Arc<ClosureFiles>> {
        let dataset = self.running_dataset()?;
        let mut files = self.last_closure(dataset)?.files.clone();
        if dataset.staged.is_none() {
            Arc::make_mut(&mut files).batches = self.kept_closure(self.latest().version)?.batches.clone();
        }
        Some(files)
    }

    fn lacks_changes(&self, dataset: &Dataset) -> bool {
        let (Some(last), graphs) = (self.last_closure(dataset), &dataset.definition.graphs) else {
            return true;
        };
        let is_held = |batch: &Batch| match dataset.staged {
            Some(_) => last.files.batches.contains(batch.sequence),
            None => batch.version <= self.latest().version,
        };
        let matters = |batch: &Batch| match batch.withdrawn {
            Some(_) => is_held(batch) && batch.may_reach(graphs),
            None => !is_held(batch) && batch.may_reach(graphs) && !batch.misses(graphs, last.base),
        };
        self.pending_batches().any(|(_, batch)| matters(batch))
            || last.files.rules != self.rules_of_dataset(dataset)
    }

    pub fn unready_dataset(&self) -> Option<String> {
        let lacks_copies = |dataset| {
            self.last_closure(dataset).is_some_and(|it| self.partition_short_of_copies(&it.files).is_some())
        };
        self.datasets.iter().find(|(_, it)| self.lacks_changes(it) || lacks_copies(it)).map(|it| it.0.clone())
    }

    pub fn advance_datasets(&mut self) {
        if self.main.next_draft.is_some() {
            let at_ms = self.report_mut(Live).started_ms;
            self.advance_publication(at_ms);
            return;
        }
        let is_unbegun =
            self.main.run.as_ref().is_some_and(|run| run.attempt.is_none() && run.round.is_none());
        if is_unbegun
            && self.main.dataset_run.is_none()
            && let Some((name, _)) =
                self.datasets.iter().find(|(_, it)| it.staged.is_none() && self.lacks_changes(it))
        {
            let (name, at_ms) = (name.clone(), self.report_mut(Live).started_ms);
            self.begin_dataset_run(name, at_ms);
        }
    }

    pub fn begin_dataset_run(&mut self, dataset: String, at_ms: u64) {
        let report = Report { version: self.next_version(), started_ms: at_ms, ..Report::default() };
        let id = self.new_run_id();
        self.dataset_mut(&dataset).last_run = Some((id, Arc::new(report)));
        self.main.dataset_run = Some(DatasetRun { run: Run::new(id), dataset });
        let start = self.start_of_running_dataset();
        if start.as_ref().is_none_or(|closure| self.is_unreachable(closure)) {
            self.reopen_live_run();
        }
        self.go_back_to(Live, start);
    }

    pub fn reopen_live_run(&mut self) {
        self.main.run.iter_mut().for_each(|run| run.finished = None);
    }

    pub fn stage_dataset(&mut self, triples: u64, at_ms: u64) {
        let dataset = self.running_dataset().expect("a dataset has the slot").definition.clone();
        let preview = self.preview_of_live_run(triples, at_ms);
        self.dataset_mut(&dataset.name).staged = Some(preview.record.version);
        self.previews.entry(preview.record.version).or_insert(Arc::new(preview));
        self.end_run_in(Live, crate::fourth::runs::FIXPOINT, RunState::Running, at_ms);
        self.drop_old_previews();
    }

    pub fn unstage_datasets(&mut self, version: Option<u64>, at_ms: u64) {
        for (name, _) in self.datasets.clone().iter().filter(|(_, dataset)| dataset.staged.is_some()) {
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

    pub fn abandon_dataset_run(&mut self, reason: &str) {
        if self.main.dataset_run.is_some() {
            let at_ms = self.report_mut(Live).started_ms;
            self.end_run_in(Live, reason, RunState::Cancelled, at_ms);
            self.reopen_live_run();
        }
    }

    pub fn start_over(&mut self, reason: &str) {
        self.abandon_dataset_run(reason);
        let at_ms = self.report_mut(Live).started_ms;
        self.unstage_datasets(None, at_ms);
        self.end_attempt(Live, reason);
        self.note_lost_work(Live, reason);
        self.go_back_to(Live, None);
        self.run_mut(Live).rebuilds_datasets = true;
    }
}
