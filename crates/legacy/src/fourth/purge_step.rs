use std::sync::Arc;

use crate::fourth::api::{BatchKind, Reach, RuleFile};

use crate::fourth::Slot::Live;
use crate::fourth::{
    Batch, Catalog, ChangeStep, Changeset, ClosureFiles, DatasetDefinition, PackedRows, Preview, RowsKind,
    StepRows,
};

impl Catalog {
    pub fn keep_additions_of(&mut self, step: &ChangeStep, purge_changes_nothing: bool) {
        let kept = |rows: Option<&PackedRows>, dataset| {
            let still_hold = purge_changes_nothing || self.stand_in(step.version + 1, dataset).is_some();
            rows.filter(|it| it.kind == RowsKind::Additions && still_hold)
                .cloned()
                .unwrap_or_else(PackedRows::gone)
        };
        let datasets = self.datasets.values().filter_map(|dataset| {
            Some((dataset.id, kept(step.of_dataset(dataset.id)?.packed(), Some(&dataset.definition))))
        });
        let (rows, datasets) = (StepRows::Small(kept(step.packed(), None)), datasets.collect());
        self.main.change_log.add_small(Arc::new(ChangeStep { rows, datasets, ..*step }));
    }

    pub fn stand_in(&self, version: u64, dataset: Option<&Arc<DatasetDefinition>>) -> Option<u64> {
        let is_it = |it: &Preview| it.is_stand_in && it.base == version && it.dataset.as_ref() == dataset;
        self.previews.iter().find(|(_, preview)| is_it(preview)).map(|(number, _)| *number)
    }

    fn next_only_adds(&self, dataset: Option<&Arc<DatasetDefinition>>) -> bool {
        let latest = self.latest();
        let removes_nothing = |it: &Reach| {
            it.everywhere.is_none() && it.removes_from.as_ref().is_some_and(|from| from.0.is_empty())
        };
        let is_addition = |it: &Batch| {
            it.source.kind == BatchKind::Add || it.source.traces.reach.as_deref().is_some_and(removes_nothing)
        };
        let mut pending =
            Vec::from_iter(self.pending_batches().map(|(_, batch)| (batch, is_addition(batch))));
        let (mut rules, mut last_rules) = (self.main.rules.clone(), self.rules_of(latest));
        if let Some(DatasetDefinition { name, graphs, .. }) = dataset.map(Arc::as_ref) {
            let Ok(dataset) = self.dataset(name) else { return false };
            let Some(last) = dataset.latest().and_then(|it| self.previews.get(&it)) else { return false };
            (rules, last_rules) = (self.rules_of_dataset(dataset), &last.files.rules);
            pending.retain_mut(|(batch, only_adds)| {
                *only_adds |= batch.source.traces.reach.as_ref().is_some_and(|reach| {
                    reach.removes_from.as_ref().is_some_and(|it| !it.overlaps(graphs))
                        && reach
                            .everywhere
                            .iter()
                            .all(|it| it.version >= last.base && !it.graphs.overlaps(graphs))
                });
                batch.may_reach(graphs) && !batch.misses(graphs, last.base)
            });
        }
        pending.iter().all(|(batch, only_adds)| *only_adds && batch.version > latest.version)
            && (pending.is_empty() || !rules.iter().any(RuleFile::is_upper))
            && rules == *last_rules
            && !self.main.has_old_labels
            && !self.is_restoring()
    }

    pub fn check_stand_ins(&mut self) {
        for (number, preview) in self.previews.clone().iter().filter(|(_, it)| it.is_stand_in) {
            Arc::make_mut(&mut self.previews[number]).is_stand_in =
                self.next_only_adds(preview.dataset.as_ref());
        }
    }

    fn is_making_stand_in(&self, closure: &ClosureFiles) -> bool {
        self.running_purge().is_some()
            && self.latest().version > 0
            && self.next_only_adds(self.dataset_in(Live))
            && self.stand_in(self.next_version(), self.dataset_in(Live)).is_none()
            && !self.pending_batches().any(|(_, batch)| closure.batches.contains(batch.sequence))
    }

    pub fn without_held_back(&self, closure: &ClosureFiles, mut changes: Changeset) -> Changeset {
        if self.is_making_stand_in(closure) {
            changes.batches.retain(|id| !self.main.pending.contains(id));
        }
        changes
    }

    pub fn keep_stand_in(&mut self, triples: u64, at_ms: u64) -> bool {
        if !self.is_making_stand_in(self.checkpointed(Live)) {
            return false;
        }
        let preview = Preview { is_stand_in: true, ..self.preview_of_live_run(triples, at_ms) };
        self.previews.insert(preview.record.version, Arc::new(preview));
        let matters =
            |batch: &Batch| self.dataset_in(Live).is_none_or(|dataset| batch.may_reach(&dataset.graphs));
        self.pending_batches().any(|(_, batch)| batch.withdrawn.is_none() && matters(batch))
    }

    pub fn keep_only_stand_ins_of(&mut self, version: u64) {
        for (number, _) in self.previews.clone().iter().filter(|(_, it)| it.is_stand_in && it.base != version)
        {
            Arc::make_mut(&mut self.previews[number]).is_stand_in = false;
        }
        self.drop_old_previews();
    }

    pub fn is_needed_as_stand_in(&self, preview: &Preview) -> bool {
        preview.is_stand_in
            && (preview.base > self.last_purge.version || self.large_step_to_purge().is_some())
            && !self.is_beyond_repair(&preview.files)
    }
}
