//! Lets a follower go on from the last version that a purge found, although that version's closures are erased.
//!
//! If the purge's version changes nothing, the step to it is empty. If it only adds, each rebuild leaves the additions for a second attempt.
//! What it has before that, its *stand-in*, equals the closure of the version before, and follows from batches that the purge's version has too.
//! So it can be kept, and is compared in that closure's place.
//!
//! Every other change is kept out of the purge's version. If it comes during the purge, it is refused. If it was waiting, and anybody may be following,
//! it gets an ordinary version first, without which the purge does not begin. That also shows whether it did delete, in each closure by
//! itself. Where it did not, its rows outlast the purge.
//!
//! Under rules that negate or count, only the run shows whether an addition takes something away. If one does, the purge begins again,
//! and treats additions like those other changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::{BatchKind, Reach};
use tessera_rules::RuleFile;

use crate::Slot::Live;
use crate::{
    Batch, Catalog, ChangeStep, Changeset, ClosureFiles, Dataset, DatasetDefinition, PackedRows, Preview,
    Refusal, RowsKind, RunState, StepRows,
};

impl Catalog {
    /// Whether a purge that took in the waiting changes might leave no patch from the latest version of some dataset, or of all graphs if that `is_followed`.
    /// That is a guess, which depends on other graphs too. So it may decide how many versions there are, and nothing else that a reader sees.
    pub(crate) fn may_purge_cut_off(&self, is_followed: bool) -> bool {
        let mut published = self.runs.datasets().values().filter(|dataset| dataset.since.is_some());
        published.any(|dataset| !self.next_only_adds(Some(&dataset.definition)))
            || (is_followed && !self.next_only_adds(None))
    }

    /// Whether a purge waits for the version that the run in progress is to publish, and ends with that run if there is none.
    pub fn does_purge_need_run(&self) -> bool {
        self.inputs.purge.as_ref().is_some_and(|purge| purge.found == Some(self.latest().version))
            && self.running_purge().is_none()
            && self.may_purge_cut_off(true)
    }

    /// For a checkpoint of the live slot, in whose rounds facts were retired.
    pub(crate) fn note_retired(&mut self) {
        if self.running_purge().is_some() {
            self.inputs.purge.iter_mut().for_each(|purge| purge.has_retired = true);
        }
    }

    /// For an attempt in the live slot that is over. Says whether a purge begins again, since only a rebuild is rid of what was retired.
    pub(crate) fn purge_again_if_retired(&mut self) -> bool {
        let is_due = self.running_purge().is_some_and(|purge| purge.has_retired && !purge.holds_additions);
        if is_due {
            self.inputs.purge.iter_mut().for_each(|purge| purge.holds_additions = true);
            self.rewrite_again("an addition has taken away a conclusion, which must be erased too");
            if self.may_purge_give_way() && self.has_news() {
                self.give_way();
            }
        }
        is_due
    }

    /// After an upgrade or a refill, no stand-in would equal the latest version.
    pub(crate) fn give_way_to_due_rebuild(&mut self) {
        if self.is_rebuild_due() && self.may_purge_give_way() {
            self.rewrite_again("the latest version can no longer be rebuilt");
            self.give_way();
        }
    }

    /// For a purge that has been extended to the waiting batches, which may now cut followers off.
    pub(crate) fn give_way_to_earlier_batches(&mut self, is_followed: bool) {
        if self.may_purge_give_way() && self.has_news() && self.may_purge_cut_off(is_followed) {
            self.give_way();
        }
    }

    fn may_purge_give_way(&self) -> bool {
        let has_readers = |purge: &crate::Purge| purge.is_followed || !self.runs.datasets().is_empty();
        self.running_purge().is_some_and(has_readers)
            && self.settings.changes_kept_ms() > 0
            && !self.is_restoring()
    }

    /// Has the run of a purge, which has just started over, publish an ordinary version first. It keeps its number, which clients wait for.
    fn give_way(&mut self) {
        let (found, rebuild) = (Some(self.latest().version), self.is_rebuild_due());
        self.inputs
            .purge
            .iter_mut()
            .for_each(|purge| (purge.gives_way, purge.found) = (true, purge.found.or(found)));
        self.run_mut(Live).rebuilds_datasets = rebuild;
        self.go_back_to(Live, self.start_from_version(Live).filter(|_| !rebuild));
    }

    /// For the live run, which ends in this `state`. Returns the state that its report is to have.
    pub(crate) fn end_run_for_purge(&mut self, state: RunState, at_ms: u64) -> RunState {
        let gave_way = self.inputs.purge.as_mut().is_some_and(|purge| std::mem::take(&mut purge.gives_way));
        if gave_way && state == RunState::Published {
            return RunState::Running;
        } else if self.running_purge().is_some() {
            self.drop_purge();
        } else if state != RunState::Published && self.does_purge_need_run() {
            self.end_waiting_purge(state.clone(), at_ms);
        }
        state
    }

    /// Whether a batch of this kind has to wait until a purge has published.
    pub fn does_purge_hold(&self, kind: BatchKind) -> bool {
        self.inputs.purge.as_ref().is_some_and(|purge| kind != BatchKind::Add || purge.holds_additions)
    }

    /// Refuses a change that may take something from the latest version, while a purge has yet to publish.
    pub(crate) fn check_no_purge(&self) -> Result<(), Refusal> {
        if self.inputs.purge.is_some() { Err(Refusal::Purging) } else { Ok(()) }
    }

    /// For a purge that has just published: keeps those rows of the `steps` before its own, latest first, that have only what its version has.
    pub(crate) fn keep_additions_of(&mut self, steps: &[Arc<ChangeStep>], purge_changes_nothing: bool) {
        let (version, mut cut_off) = (self.latest().version, BTreeSet::new());
        for step in steps {
            let mut kept = |rows: Option<&PackedRows>, dataset: Option<&Dataset>| {
                let stand_in = self.stand_in(version, dataset.map(|it| &it.definition));
                let id = dataset.map(|it| it.id);
                let still_hold = (purge_changes_nothing || stand_in.is_some()) && !cut_off.contains(&id);
                rows.filter(|it| it.kind == RowsKind::Additions && still_hold).cloned().unwrap_or_else(|| {
                    cut_off.insert(id);
                    PackedRows::gone()
                })
            };
            let rows = StepRows::Small(kept(step.packed(), None));
            let datasets = self.runs.datasets().values().filter_map(|dataset| {
                Some((dataset.id, kept(step.of_dataset(dataset.id)?.packed(), Some(dataset))))
            });
            let datasets = datasets.collect();
            self.runs.add_small_step(ChangeStep { rows, datasets, ..**step });
        }
    }

    /// The number of the stand-in that the purge of `version` has made, of a `dataset` or else of all graphs.
    pub(crate) fn stand_in(&self, version: u64, dataset: Option<&Arc<DatasetDefinition>>) -> Option<u64> {
        let is_it = |it: &Preview| it.is_stand_in && it.base == version && it.dataset.as_ref() == dataset;
        self.drafts.previews().iter().find(|(_, preview)| is_it(preview)).map(|(number, _)| *number)
    }

    /// Whether the next version's closure of a `dataset`, or else of all graphs, lacks nothing of the latest one that a purge must erase.
    /// A dataset's reader sees the outcome, so that does not go by the kind of a batch, which may have rows for other graphs.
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
        let (mut rules, mut last_rules) = (self.runs.main().rules.clone(), self.rules_of(latest));
        if let Some(DatasetDefinition { name, graphs, .. }) = dataset.map(Arc::as_ref) {
            let Ok(dataset) = self.dataset(name) else { return false };
            let Some(last) = dataset.latest().and_then(|it| self.drafts.previews().get(&it)) else {
                return false;
            };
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
        // Under such rules an addition may take a conclusion away. That must be erased, unless the addition is later than the purge.
        let is_later = |batch: &Batch| {
            self.inputs
                .purge
                .as_ref()
                .is_some_and(|it| it.is_followed && !it.holds_additions && batch.sequence > it.through)
        };
        let may_retract =
            rules.iter().any(RuleFile::is_upper) && !pending.iter().all(|(batch, _)| is_later(batch));
        !may_retract
            && pending.iter().all(|(batch, only_adds)| *only_adds && batch.version > latest.version)
            && rules == *last_rules
            && !self.is_rebuild_due()
            && !self.is_restoring()
    }

    /// Just before a purge publishes: gives up the stand-ins from which a change has since taken something.
    pub(crate) fn check_stand_ins(&mut self) {
        for (number, preview) in self.drafts.previews().clone().iter().filter(|(_, it)| it.is_stand_in) {
            self.drafts.preview_mut(*number).is_stand_in = self.next_only_adds(preview.dataset.as_ref());
        }
    }

    /// Whether the run in the live slot, which has got as far as `closure`, is making a stand-in.
    fn is_making_stand_in(&self, closure: &ClosureFiles) -> bool {
        self.running_purge().is_some()
            && self.latest().version > 0
            && self.next_only_adds(self.dataset_in(Live))
            && self.stand_in(self.next_version(), self.dataset_in(Live)).is_none()
            && !self.pending_batches().any(|(_, batch)| closure.batches.contains(batch.sequence))
    }

    /// Those of the `changes` that `closure` lacks which the open attempt, or the next, is to take in.
    pub(crate) fn without_held_back(&self, closure: &ClosureFiles, mut changes: Changeset) -> Changeset {
        if self.is_making_stand_in(closure) {
            changes.batches.retain(|id| !self.runs.main().pending.contains(id));
        }
        changes
    }

    /// At the fixpoint of the live attempt: keeps its closure if that is a stand-in. Says whether additions were held back for that.
    pub(crate) fn keep_stand_in(&mut self, triples: u64, at_ms: u64) -> bool {
        if !self.is_making_stand_in(self.checkpointed(Live)) {
            return false;
        }
        let preview = Preview { is_stand_in: true, ..self.preview_of_live_run(triples, at_ms) };
        self.drafts.add_preview(preview);
        let matters =
            |batch: &Batch| self.dataset_in(Live).is_none_or(|dataset| batch.may_reach(&dataset.graphs));
        self.pending_batches().any(|(_, batch)| batch.withdrawn.is_none() && matters(batch))
    }

    /// For a closure that begins anew in the live slot. Only if it grows from its stand-in does it show what the additions take away.
    pub(crate) fn give_up_stand_in(&mut self) {
        if let Some(number) = self.stand_in(self.next_version(), self.dataset_in(Live)) {
            self.drafts.preview_mut(number).is_stand_in = false;
            self.drop_old_previews();
        }
    }

    /// Gives up the stand-ins of all purges but that of `version`.
    pub(crate) fn keep_only_stand_ins_of(&mut self, version: u64) {
        for (number, _) in
            self.drafts.previews().clone().iter().filter(|(_, it)| it.is_stand_in && it.base != version)
        {
            self.drafts.preview_mut(*number).is_stand_in = false;
        }
        self.drop_old_previews();
    }

    /// One is needed until its purge publishes, and then for as long as its step is kept.
    pub(crate) fn is_needed_as_stand_in(&self, preview: &Preview) -> bool {
        preview.is_stand_in
            && (preview.base > self.inputs.last_purge.version || self.large_step_to_purge().is_some())
            && !self.is_beyond_repair(&preview.files)
    }
}
