//! What the commands of other parts do to the runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::change_log::ChangeLog;
use crate::{ChangeStep, ClosureFiles, JobId, PublishedDraft, Report, Rules, Run, Version};

impl super::Runs {
    /// Gives a purge or a publication the live slot.
    pub(crate) fn begin(&mut self, run: Run) {
        self.main.run = Some(run);
    }

    /// Says whether the next version has yet to list the saving or withdrawal of a batch.
    pub(crate) fn set_pending(&mut self, batch: &str, is_pending: bool) {
        if is_pending {
            self.main.pending.insert(batch.to_owned())
        } else {
            self.main.pending.remove(batch)
        };
    }

    /// A refill has relabelled blank nodes, so `next_version` must be built from the batches.
    pub(crate) fn note_old_labels(&mut self, next_version: u64) {
        (self.main.has_old_labels, self.main.labels_from) = (true, next_version);
    }

    /// Forgets every version, so that those of a backup under these `rules` can follow.
    pub(crate) fn begin_history(&mut self, rules: Rules) {
        (self.main.rules, self.main.versions) = (rules, Default::default());
    }

    /// Opens the record of a version that comes from a volume or a backup.
    pub(crate) fn put_version(&mut self, record: Arc<Version>) {
        self.main.versions.insert(record.version, record);
    }

    /// An open record, to which a restore adds the batches.
    pub(crate) fn version_mut(&mut self, version: u64) -> Option<&mut Version> {
        self.main.versions.get_mut(&version).map(Arc::make_mut)
    }

    /// Takes out the records that a volume now has, with the rules that only they had.
    pub(crate) fn close_versions(&mut self, sealed: &[u64]) {
        let records = sealed.iter().filter_map(|version| self.main.versions.remove(version));
        let mut rules = BTreeSet::from_iter(records.map(|record| record.rules));
        self.main.versions.values().for_each(|record| _ = rules.remove(&record.rules));
        rules.iter().for_each(|id| drop(self.rule_sets.remove(id)));
    }

    /// Gives a `new` layout the homes of an `old` one.
    pub(crate) fn place_like(&mut self, new: crate::LayoutId, old: crate::LayoutId) {
        self.layouts.insert(new, self.layouts[&old].clone());
    }

    /// A tagged closure has lost a segment.
    pub(crate) fn note_broken(&mut self, closure: u64) {
        self.broken_versions.insert(closure);
    }

    /// Leaves the log of changes empty, from this version on.
    pub(crate) fn forget_changes_before(&mut self, version: u64) {
        self.main.change_log = ChangeLog::starting_at(version);
    }

    /// Records the step to a purge's version.
    pub(crate) fn add_small_step(&mut self, step: ChangeStep) {
        self.main.change_log.add_small(Arc::new(step));
    }

    /// The report of a live run that is on record.
    pub(crate) fn report_mut(&mut self, run: u64) -> &mut Report {
        Arc::make_mut(&mut self.reports[&run])
    }

    /// Notes who is to check the datasets of the next draft that is published, and how long its version is to stay.
    pub(crate) fn expect_draft(&mut self, checker: Option<JobId>, kept_ms: u64) {
        (self.main.checker, self.main.draft_kept_ms) = (checker, kept_ms);
    }

    /// The next live run is to publish this `preview` of a draft.
    pub(crate) fn set_next_draft(&mut self, draft: &PublishedDraft, preview: u64) {
        (self.main.next_draft, self.main.next_preview) = (Some(draft.clone()), preview);
    }

    /// From here on `version` keeps the files of a draft's closure.
    pub(crate) fn adopt_closure(&mut self, version: u64, files: Arc<ClosureFiles>) {
        self.main.closures.insert(version, files);
    }

    /// A draft without changes was published while `version` was the latest. Only the last `count_max` are remembered.
    pub(crate) fn note_empty_draft(&mut self, draft: u64, version: u64, count_max: usize) {
        if self.main.empty_drafts.len() >= count_max {
            self.main.empty_drafts.pop_first();
        }
        self.main.empty_drafts.insert(draft, version);
    }

    /// Replaces the report of a live run.
    pub(crate) fn put_report(&mut self, run: u64, report: Report) {
        self.reports.insert(run, Arc::new(report));
    }
}
