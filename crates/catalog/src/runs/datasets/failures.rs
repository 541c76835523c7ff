//! A dataset whose run fails holds up no other closure. The versions from then on have no closure of it, and its readers are told why.
//!
//! It is built anew from the batches by the first run after a change to its graphs or rules, or by one that has nothing else to do.
//! If the cause may pass, it is also tried again unasked, ever more rarely, but not while that would publish a waiting change.
//! It fails at most once in a run, so no stream of changes can keep that run from publishing.

use serde::{Deserialize, Serialize};

use super::Dataset;
use crate::Slot::Live;
use crate::{Batch, Catalog, Refusal, Report, RulesId, RunState, Slot};

/// Stands for the closure of a dataset whose run has failed.
pub(super) const NO_CLOSURE: u64 = u64::MAX;
const SUSPECTS_NAMED_MAX: usize = 5;
/// The pause before a try that nobody has asked for is as long as the last took, and doubles with each, within these bounds.
const RETRY_PAUSES_MS: (u64, u64) = (15_000, 86_400_000);

/// What the last run of a dataset began with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Tried {
    /// The version that it was for.
    version: u64,
    /// How many savings and withdrawals were waiting for that version.
    changes: usize,
    rules: RulesId,
}

/// When a dataset is tried again unasked. It stands until a version has a closure of it, or its data is found to be the cause.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Retry {
    /// How many of its runs in a row have failed.
    failures: u32,
    /// When the last of them ended, or a later one was given up.
    pub since_ms: u64,
    pause_ms: u64,
}

impl Dataset {
    /// Whether its run for `version` has failed, or an earlier one with no success since.
    pub fn has_failed_in(&self, version: u64) -> bool {
        self.number_in(version) == Some(NO_CLOSURE)
    }

    /// Why the latest version has no closure of it, if that is so.
    pub fn failure(&self) -> Option<Refusal> {
        let refusal =
            || Refusal::DatasetFailed { name: self.definition.name.clone(), reason: self.error.clone() };
        self.has_failed_in(u64::MAX).then(refusal)
    }

    /// Whether it has failed for a cause that may have passed by now.
    fn is_retry_due(&self, at_ms: u64) -> bool {
        self.is_failing() && self.retry.is_some_and(|it| at_ms.abs_diff(it.since_ms) >= it.pause_ms)
    }

    /// For a run of it that has just failed for a cause that may pass.
    fn next_retry(&self, at_ms: u64) -> Retry {
        let took_ms = self.last_run.as_ref().map_or(0, |(_, report)| at_ms.saturating_sub(report.started_ms));
        let earlier = self.retry.map_or(0, |it| it.failures);
        let pause_ms =
            (took_ms.clamp(RETRY_PAUSES_MS.0, RETRY_PAUSES_MS.1) << earlier.min(16)).min(RETRY_PAUSES_MS.1);
        Retry { failures: earlier + 1, since_ms: at_ms, pause_ms }
    }

    pub(super) fn is_failing(&self) -> bool {
        self.staged.map_or(self.has_failed_in(u64::MAX), |number| number == NO_CLOSURE)
    }
}

impl Catalog {
    /// The waiting batches that may change a dataset which is as it was in the version `since`.
    fn waiting_for<'a>(
        &'a self,
        dataset: &'a Dataset,
        since: u64,
    ) -> impl Iterator<Item = (&'a String, &'a Batch)> {
        let graphs = &dataset.definition.graphs;
        let matters =
            move |it: &Batch| it.may_reach(graphs) && (it.withdrawn.is_some() || !it.misses(graphs, since));
        self.pending_batches().filter(move |(_, batch)| matters(batch))
    }

    fn count_changes(&self, dataset: &Dataset, since: u64) -> usize {
        self.waiting_for(dataset, since).map(|(_, batch)| 1 + usize::from(batch.withdrawn.is_some())).sum()
    }

    /// For a run that begins now.
    pub(super) fn to_be_tried(&self, dataset: &Dataset) -> Tried {
        let (version, rules) = (self.next_version(), RulesId::of(&self.rules_of_dataset(dataset)));
        Tried { version, changes: self.count_changes(dataset, version), rules }
    }

    /// Whether a dataset that has failed has changed since.
    pub(super) fn may_be_mended(&self, dataset: &Dataset) -> bool {
        dataset.tried.as_ref().is_none_or(|tried| {
            let seen = if tried.version == self.next_version() { tried.changes } else { 0 };
            self.count_changes(dataset, tried.version) > seen
                || RulesId::of(&self.rules_of_dataset(dataset)) != tried.rules
        })
    }

    /// Remembers that, since the change may be published by the very run in which the dataset has failed.
    pub(super) fn note_mended_datasets(&mut self) {
        for (name, dataset) in &self.runs.datasets.clone() {
            if dataset.is_failing() && dataset.tried.is_some() && self.may_be_mended(dataset) {
                self.dataset_mut(name).tried = None;
            }
        }
    }

    /// Starts the next run, if the one that has just published had no second try for a dataset that changed after it failed.
    pub(crate) fn run_for_mended_datasets(&mut self, at_ms: u64) {
        let is_due = self.runs.datasets.values().any(|it| it.is_failing() && it.tried.is_none());
        if is_due && self.check_serving().is_ok() && !self.is_restoring() {
            self.start_run(false, at_ms);
        }
    }

    /// Spares the waiting `draft` a second try of the failed datasets that it has not mended.
    pub(crate) fn stage_failures_of(&mut self, draft: &str) {
        for (name, dataset) in self.runs.datasets.clone().iter().filter(|(_, it)| it.is_failing()) {
            if let Some(last) =
                self.current_part(draft, dataset).and_then(|it| it.reports.values().last().cloned())
                && let RunState::Failed(why) | RunState::Runaway(why) = &last.state
            {
                let report = Report { version: self.next_version(), ..Report::clone(&last) };
                let (run, tried) = (self.new_run_id(), self.to_be_tried(dataset));
                let own = self.dataset_mut(name);
                (own.staged, own.error) = (Some(NO_CLOSURE), why.clone());
                (own.tried, own.last_run) = (Some(tried), Some((run, report.into())));
            }
        }
    }

    /// Whether to start a run for a dataset that is due. If changes are waiting, it is left to the run that is asked for them.
    pub(crate) fn needs_run_for_retry(&self, at_ms: u64) -> bool {
        self.runs.datasets.values().any(|it| it.is_retry_due(at_ms))
            && self.runs.main.pending.is_empty()
            && self.runs.main.rules == *self.rules_of(self.latest())
    }

    /// A try that has not failed, and is in no version, says nothing about a dataset.
    pub(super) fn give_up_try(&mut self, name: &str, at_ms: u64) {
        let dataset = self.dataset_mut(name);
        dataset.tried = None;
        dataset.retry.iter_mut().for_each(|it| it.since_ms = at_ms);
    }

    /// Has the next run try those that are due, or all if it has nothing else to do.
    pub(crate) fn retry_failed_datasets(&mut self, at_ms: u64) {
        let tries_all = !self.has_news();
        let is_tried = |it: &Dataset| if tries_all { it.is_failing() } else { it.is_retry_due(at_ms) };
        for (name, _) in self.runs.datasets.clone().iter().filter(|(_, it)| is_tried(it)) {
            self.dataset_mut(name).tried = None;
        }
    }

    /// Ends the run in a slot in this `state`. A draft that would break a sound dataset is not published.
    pub(crate) fn end_failed_run(&mut self, slot: Slot, reason: &str, mut state: RunState, at_ms: u64) {
        let goes_on =
            |it: &&Dataset| slot == Live && (self.runs.main.next_draft.is_none() || it.is_failing());
        // A member that blames the data does so during its attempt.
        let may_pass = matches!(state, RunState::Runaway(_)) || self.attempt(slot).is_none();
        match (self.running_dataset().filter(goes_on).map(|it| it.definition.name.clone()), &mut state) {
            (Some(name), RunState::Failed(why) | RunState::Runaway(why)) => {
                let dataset = self.dataset_mut(&name);
                (dataset.staged, dataset.error) = (Some(NO_CLOSURE), why.clone());
                dataset.retry = may_pass.then(|| dataset.next_retry(at_ms));
                self.end_run_in(Live, reason, state, at_ms);
                self.reopen_live_run();
                return self.drop_old_previews();
            }
            (None, RunState::Runaway(why)) if slot == Live => *why += &self.suspects(),
            _ => {}
        }
        self.end_run(slot, reason, state, at_ms);
    }

    /// A sentence that names the waiting batches of the datasets that have just failed, or else any.
    fn suspects(&self) -> String {
        let failed = self.runs.datasets.values().filter(|it| it.staged == Some(NO_CLOSURE));
        let mut batches =
            std::collections::BTreeMap::from_iter(failed.flat_map(|it| self.waiting_for(it, u64::MAX)));
        if batches.is_empty() {
            batches.extend(self.pending_batches());
        }
        batches.retain(|_, batch| batch.withdrawn.is_none());
        let named =
            batches.iter().take(SUSPECTS_NAMED_MAX).map(|(id, it)| format!("{id} from {}", it.source.sender));
        match (Vec::from_iter(named).join(", "), batches.len()) {
            (_, 0) => String::new(),
            (named, ..=SUSPECTS_NAMED_MAX) => format!(". The cause may be in batch {named}"),
            (named, count) => format!(". The cause may be in one of {count} batches, such as {named}"),
        }
    }
}
