//! What the run of a draft starts from, takes in and leaves.
//!
//! Invariant: a preview is recorded only by the open attempt, at a fixpoint of exactly the batches of the draft's base and the
//! changes that the run began with. So a draft takes further changes at any time, and needs no seal.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::catching_up::ROOM;
use super::{Draft, DraftContents, Preview};
use crate::Slot::Side;
use crate::runs::changesets::to_forget;
use crate::{Batch, Catalog, Changeset, ClosureFiles, FileId, Rules, Run, RunState};

/// A draft with more is taken to be slow before it has been run.
const LARGE_TRIPLES: u64 = 10_000;

/// The run in the side slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DraftRun {
    pub run: Run,
    pub draft: String,
    /// How many of the draft's changes it takes in.
    pub changes: usize,
    /// The parts and the result of each merge since it began. Its closure takes them over, or it would keep the parts alone.
    pub merges: Vec<(Vec<FileId>, FileId)>,
}

impl DraftContents<'_> {
    /// A live batch that a purge has made final stays, whatever the draft says.
    pub(super) fn withdraws(&self, id: &String, batch: &Batch) -> bool {
        self.withdrawn.contains(id) && (batch.may_leave_in_draft() || batch.is_in_draft())
    }
}

impl Draft {
    /// Its runs that have not ended.
    pub fn running(&self) -> impl Iterator<Item = u64> {
        self.reports.iter().filter(|(_, it)| it.state == RunState::Running).map(|(run, _)| *run)
    }

    /// Whether it should catch up with live changes, since it would take more than `quick` to run it again on them.
    pub fn is_slow(&self, quick: Duration) -> bool {
        let was_slow = |it: &Arc<crate::Report>| {
            Duration::from_micros(it.rounds.iter().map(|round| round.micros).sum()) >= quick
        };
        self.room > 0 || self.is_large() || self.reports.values().any(was_slow)
    }

    fn is_large(&self) -> bool {
        let triples = || self.contents().batches.iter().map(|it| it.1.triples()).sum::<u64>();
        self.scratch.is_none() && triples() > LARGE_TRIPLES
    }
}

impl Catalog {
    /// The draft that a recent run is of, with its name.
    pub fn draft_of_run(&self, run: u64) -> Option<(&String, &Arc<Draft>)> {
        self.drafts.open.iter().find(|(_, draft)| draft.reports.contains_key(&run))
    }

    /// Makes the latest version the base of a draft, which loses its closure. A run of it starts again.
    pub(crate) fn rebase(&mut self, name: &str) {
        self.rebase_with_room(name, if self.drafts.open[name].is_large() { ROOM } else { 0 });
    }

    /// So the closure that is made to validate a draft can catch up, and need not be made again to publish it.
    pub(super) fn make_room_if_large(&mut self, name: &str) {
        let draft = self.draft_mut(name);
        if draft.room == 0 && draft.is_large() {
            (draft.base_sequence, draft.room) = (draft.base_sequence + ROOM, ROOM);
            self.forget_closure_of(name, "the draft has become large");
        }
    }

    pub(super) fn rebase_with_room(&mut self, name: &str, room: u64) {
        let (base, base_sequence) = (self.latest().version, self.last_published_sequence());
        let draft = self.draft_mut(name);
        (draft.base, draft.base_sequence, draft.room) = (base, base_sequence + room, room);
        draft.stranded = None;
        self.forget_closure_of(name, "the draft was given another base");
    }

    pub(super) fn last_published_sequence(&self) -> u64 {
        let unpublished = self.pending_batches().filter(|(_, batch)| batch.version > self.latest().version);
        unpublished.map(|(_, batch)| batch.sequence - 1).min().unwrap_or(self.inputs.last_sequence())
    }

    pub(crate) fn forget_closure_of(&mut self, name: &str, reason: &str) {
        let draft = self.draft_mut(name);
        (draft.preview, draft.earlier_preview) = (None, None);
        self.restart_runs_of(name, reason);
    }

    pub(super) fn restart_runs_of(&mut self, name: &str, reason: &str) {
        self.forget_paused_work(name);
        if self.is_running(name) {
            self.end_attempt(Side, reason);
            self.note_lost_work(Side, reason);
            self.go_to_start();
        }
        self.drop_old_versions();
    }

    /// Puts a run into the side slot, and ends it at once if the draft has that closure already.
    pub(super) fn begin_draft_run(&mut self, id: u64, draft: String, changes: Option<usize>) {
        let changes = changes.unwrap_or(self.drafts.open[&draft].changes.len());
        let is_done = self.closure_of_draft(&self.drafts.open[&draft], Some(changes)).is_some();
        self.drafts.side = Some(DraftRun { run: Run::new(id), draft, changes, merges: Vec::new() });
        self.go_to_start();
        if is_done {
            let at_ms = self.report_mut(Side).started_ms;
            self.end_run(Side, "", RunState::Published, at_ms);
        }
    }

    /// The run goes on from the draft's last closure, unless that has too many changes or other rules, or the base has since been given other partitions.
    fn go_to_start(&mut self) {
        let (draft, changes) = self.running_draft();
        let previews =
            draft.preview.iter().chain(&draft.earlier_preview).map(|number| &self.drafts.previews[number]);
        let is_recut = |own: &ClosureFiles| {
            let base = self.kept_closure(draft.base).filter(|_| draft.scratch.is_none());
            base.is_some_and(|base| base.layout > own.layout && base.partitions.len() != own.partitions.len())
        };
        let usable = previews.filter(|it| {
            it.changes <= changes
                && it.files.rules == self.rules_of_running_draft()
                && !self.is_lost(&it.files)
                && !is_recut(&it.files)
        });
        let (last, base) = (usable.max_by_key(|it| (it.changes, it.base)), draft.base);
        // A dataset's closure may be that of several versions.
        let of_dataset = self.dataset_of_running_draft().and_then(|it| self.drafts.previews.get(&it.closure));
        let changed_in = of_dataset.map_or(base, |it| it.base);
        let last = last.map(|it| match (changed_in..=base).contains(&it.base) {
            true => it.files.clone(),
            false => Arc::new(ClosureFiles { lineage: it.record.version, ..ClosureFiles::clone(&it.files) }),
        });
        self.go_back_to(Side, last.or_else(|| self.start_from_version(Side)));
        self.report_mut(Side).version = base;
    }

    pub(crate) fn is_running(&self, name: &str) -> bool {
        self.drafts.side.as_ref().is_some_and(|side| side.draft == name)
    }

    /// The draft of the run in the side slot, and how many of its changes that takes in.
    pub(crate) fn running_draft(&self) -> (&Draft, usize) {
        let side = self.drafts.side.as_ref().expect("a run is in progress");
        (&self.drafts.open[&side.draft], side.changes)
    }

    /// The closure of its base. That of a dataset stands for all of the base's batches.
    pub(crate) fn start_of_running_draft(&self) -> Option<Arc<ClosureFiles>> {
        let base = self.running_draft().0.base;
        if let Some(number) = self.running_draft().0.redacted_closure() {
            let (batches, own) =
                (self.kept_closure(base)?.batches.clone(), ClosureFiles::clone(self.kept_closure(number)?));
            let own = ClosureFiles { batches, ..own };
            let is_outdated = self.is_outdated(self.base_of(number)) && !self.is_rebuilt(number);
            let rules = self.rules_of_running_draft();
            return Some(Arc::new(
                match is_outdated || rules != own.rules || rules.iter().any(|it| it.is_upper()) {
                    true => ClosureFiles { rules, header: Arc::default(), fixpoint: false, ..own },
                    false => own,
                },
            ));
        }
        let base = self.runs.main().closures.get(&base).filter(|_| !self.is_outdated(base))?;
        let Some(dataset) = self.dataset_of_running_draft() else { return Some(base.clone()) };
        let own = ClosureFiles::clone(self.kept_closure(dataset.closure)?);
        Some(Arc::new(ClosureFiles { batches: base.batches.clone(), ..own }))
    }

    pub(crate) fn rules_of_running_draft(&self) -> Rules {
        let (draft, changes) = self.running_draft();
        let of_base = || match draft.stranded {
            Some(_) => &self.runs.main().rules,
            None => self.rules_of(self.version(draft.base).expect("a base has been published")),
        };
        let of_dataset = self.dataset_of_running_draft().map(|dataset| &dataset.rules);
        let of_tag = draft.redacted_closure().and_then(|it| self.kept_closure(it)).map(|it| &it.rules);
        crate::runs::edition::renewed(
            of_dataset.or(of_tag).or(draft.contents_after(changes).rules).unwrap_or_else(of_base),
        )
    }

    /// A batch of a draft or of its base, with the sequence number that it has in the draft's closure.
    pub(crate) fn input_of_draft<'a>(&'a self, draft: &'a Draft, id: &str) -> (u64, &'a Batch) {
        match draft.batch(id) {
            Some(own) => (draft.base_sequence + own.sequence, own),
            None => (self.inputs.batches()[id].sequence, &self.inputs.batches()[id]),
        }
    }

    /// The changeset that makes `closure` what the run in the side slot is to compute.
    pub(crate) fn changeset_for_draft(&self, closure: &ClosureFiles) -> Changeset {
        let (draft, changes) = self.running_draft();
        let contents = draft.contents_after(changes);
        // A live batch that came after the base may have the number of one of the draft's.
        let is_of_base = |batch: &Batch| batch.is_held_by(draft.comes_after());
        // A batch that a purge has made final stays, so nothing is to be loaded again for it.
        let withdrawn = contents
            .withdrawn
            .iter()
            .filter_map(|id| self.inputs.batches().get(*id).filter(|it| contents.withdraws(id, it)));
        let held = withdrawn.filter(|batch| is_of_base(batch) && closure.batches.contains(batch.sequence));
        let may_lack_any = closure.batches.is_empty() || draft.room > 0;
        let first = if may_lack_any { Some(0) } else { held.map(|batch| batch.sequence).min() };
        let of_base = first.into_iter().flat_map(|first| {
            let range = first..=draft.base_through();
            self.inputs
                .batches()
                .iter()
                .filter(move |(_, it)| range.contains(&it.sequence) && it.version <= draft.comes_after())
        });
        let mut live = Vec::from_iter(
            of_base.map(|(id, it)| (id, &**it, !is_of_base(it) || contents.withdraws(id, it))),
        );
        live.sort_by_key(|(_, batch, _)| batch.sequence);
        let own = contents.batches.iter().map(|&(id, batch)| (id, &**batch, contents.withdraws(id, batch)));

        let sequence = |id: &String| self.input_of_draft(draft, id).0;
        let is_held = |id: &String| closure.batches.contains(sequence(id));
        let going = live.iter().filter(|(id, _, is_withdrawn)| *is_withdrawn && is_held(id)).map(|it| it.1);
        // A draft that an update has opened on an earlier version counts on from the batches of the latest.
        let through = match self.kept_closure(draft.base) {
            Some(base) => base.batches.last(),
            None if draft.base == 0 => 0,
            None => draft.base_through(),
        };
        let sealed_live = self.inputs.ledger().live.without(&self.inputs.ledger().live.from(through + 1));
        let sealed = crate::SealedChanges::of(&sealed_live, closure, going, draft.base);
        let all = live.iter().copied().chain(own.clone());
        let (mut forgotten, mut batches) = to_forget(all.clone().filter(|(id, ..)| is_held(id)));
        let missing = Vec::from_iter(all.filter(|&(id, _, is_withdrawn)| !is_withdrawn && !is_held(id)));
        for (id, batch, _) in own.filter(|&(id, _, is_withdrawn)| !is_withdrawn && is_held(id)) {
            let mut earlier = missing.iter().map(|it| it.1).filter(|it| !it.is_in_draft());
            if earlier.any(|it| batch.depends_on(it))
                || (!sealed.missing.is_empty() && batch.depends_on(&Batch::default()))
            {
                forgotten.push(id.clone());
                batches.push(id.clone());
            }
        }
        batches.extend(missing.iter().map(|it| it.0.clone()));
        for ids in [&mut forgotten, &mut batches] {
            ids.sort_by_cached_key(sequence);
            ids.dedup();
        }
        Changeset { batches, forgotten, sealed }
    }

    /// Makes the checkpoint of the run in the side slot the closure of its draft.
    pub(crate) fn record_preview(&mut self, triples: u64, details: &str, at_ms: u64) {
        let DraftRun { run, draft: name, changes, merges } =
            self.drafts.side.clone().expect("a run is in progress");
        let mut files = run.closure.expect("an attempt has a closure");
        for (parts, merged) in &merges {
            if let Some(file) = self.files.recorded().get(merged) {
                ClosureFiles::replace_parts(&mut files, file.content, parts, *merged);
            }
        }
        let record = self.preview_record(Side, triples, at_ms);
        let number = record.version;
        let draft = self.draft_mut(&name);
        draft.earlier_preview = draft.preview.replace(number);
        let &mut Draft { id: draft_id, base, base_sequence, stranded, .. } = draft;
        let preview = Preview {
            is_stand_in: false,
            for_tag: None,
            has_stranded: stranded.is_some(),
            draft: name,
            dataset: None,
            base,
            changes,
            run: run.id,
            draft_id,
            base_sequence,
            record,
            files,
        };
        self.drafts.previews.insert(number, Arc::new(preview));
        self.report_mut(Side).details = details.to_owned();
        self.end_run(Side, crate::runs::attempts::FIXPOINT, RunState::Published, at_ms);
        self.drop_old_previews();
    }
}
