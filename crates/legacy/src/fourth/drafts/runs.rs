use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Draft, DraftContents, Preview};
use crate::fourth::Slot::Side;
use crate::fourth::changesets::to_forget;
use crate::fourth::{Batch, Catalog, Changeset, ClosureFiles, FileId, Rules, Run, RunState};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DraftRun {
    pub run: Run,
    pub draft: String,
    pub changes: usize,
    pub merges: Vec<(Vec<FileId>, FileId)>,
}

impl DraftContents<'_> {
    pub(super) fn withdraws(&self, id: &String, batch: &Batch) -> bool {
        self.withdrawn.contains(id) && (batch.purged.is_none() || batch.is_in_draft())
    }
}

impl Catalog {
    pub fn draft_of_run(&self, run: u64) -> Option<(&String, &Arc<Draft>)> {
        self.drafts.iter().find(|(_, draft)| draft.reports.contains_key(&run))
    }

    pub fn rebase(&mut self, name: &str) {
        self.rebase_with_room(name, 0);
    }

    pub(super) fn rebase_with_room(&mut self, name: &str, room: u64) {
        let (base, base_sequence) = (self.latest().version, self.last_published_sequence());
        let draft = self.draft_mut(name);
        (draft.base, draft.base_sequence, draft.room) = (base, base_sequence + room, room);
        self.forget_closure_of(name, "the draft was given another base");
    }

    pub(super) fn last_published_sequence(&self) -> u64 {
        let unpublished = self.pending_batches().filter(|(_, batch)| batch.version > self.latest().version);
        unpublished.map(|(_, batch)| batch.sequence - 1).min().unwrap_or(self.last_sequence)
    }

    pub fn forget_closure_of(&mut self, name: &str, reason: &str) {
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

    pub(super) fn begin_draft_run(&mut self, id: u64, draft: String, changes: Option<usize>) {
        let changes = changes.unwrap_or(self.drafts[&draft].changes.len());
        let is_done = self.closure_of_draft(&self.drafts[&draft], Some(changes)).is_some();
        self.side = Some(DraftRun { run: Run::new(id), draft, changes, merges: Vec::new() });
        self.go_to_start();
        if is_done {
            let at_ms = self.report_mut(Side).started_ms;
            self.end_run(Side, "", RunState::Published, at_ms);
        }
    }

    fn go_to_start(&mut self) {
        let (draft, changes) = self.running_draft();
        let previews =
            draft.preview.iter().chain(&draft.earlier_preview).map(|number| &self.previews[number]);
        let usable = previews.filter(|it| {
            it.changes <= changes
                && it.files.rules == *self.rules_of_running_draft()
                && !self.is_lost(&it.files)
        });
        let (last, base) = (usable.max_by_key(|it| (it.changes, it.base)), draft.base);
        let last = last.map(|it| match it.base == base {
            true => it.files.clone(),
            false => Arc::new(ClosureFiles { lineage: it.record.version, ..ClosureFiles::clone(&it.files) }),
        });
        self.go_back_to(Side, last.or_else(|| self.start_from_version(Side)));
        self.report_mut(Side).version = base;
    }

    pub fn is_running(&self, name: &str) -> bool {
        self.side.as_ref().is_some_and(|side| side.draft == name)
    }

    pub fn running_draft(&self) -> (&Draft, usize) {
        let side = self.side.as_ref().expect("a run is in progress");
        (&self.drafts[&side.draft], side.changes)
    }

    pub fn start_of_running_draft(&self) -> Option<Arc<ClosureFiles>> {
        let base = self.main.closures.get(&self.running_draft().0.base)?;
        let Some(dataset) = self.dataset_of_running_draft() else { return Some(base.clone()) };
        let own = ClosureFiles::clone(self.kept_closure(dataset.closure)?);
        Some(Arc::new(ClosureFiles { batches: base.batches.clone(), ..own }))
    }

    pub fn rules_of_running_draft(&self) -> &Rules {
        let (draft, changes) = self.running_draft();
        let of_base = || self.rules_of(self.version(draft.base).expect("a base has been published"));
        let of_dataset = self.dataset_of_running_draft().map(|dataset| &dataset.rules);
        of_dataset.or(draft.contents_after(changes).rules).unwrap_or_else(of_base)
    }

    pub fn input_of_draft<'a>(&'a self, draft: &'a Draft, id: &str) -> (u64, &'a Batch) {
        match draft.batch(id) {
            Some(own) => (draft.base_sequence + own.sequence, own),
            None => (self.batches[id].sequence, &self.batches[id]),
        }
    }

    pub fn changeset_for_draft(&self, closure: &ClosureFiles) -> Changeset {
        let (draft, changes) = self.running_draft();
        let contents = draft.contents_after(changes);
        let is_of_base = |batch: &Batch| batch.is_held_by(draft.base);
        let withdrawn = contents
            .withdrawn
            .iter()
            .filter_map(|id| self.batches.get(*id).filter(|it| contents.withdraws(id, it)));
        let held = withdrawn.filter(|batch| is_of_base(batch) && closure.batches.contains(batch.sequence));
        let may_lack_any = closure.batches.is_empty() || draft.room > 0;
        let first = if may_lack_any { Some(0) } else { held.map(|batch| batch.sequence).min() };
        let of_base = first.into_iter().flat_map(|first| {
            let range = first..=draft.base_through();
            self.batches
                .iter()
                .filter(move |(_, it)| range.contains(&it.sequence) && it.version <= draft.base)
        });
        let mut live = Vec::from_iter(
            of_base.map(|(id, it)| (id, &**it, !is_of_base(it) || contents.withdraws(id, it))),
        );
        live.sort_by_key(|(_, batch, _)| batch.sequence);
        let own = contents.batches.iter().map(|&(id, batch)| (id, &**batch, contents.withdraws(id, batch)));

        let sequence = |id: &String| self.input_of_draft(draft, id).0;
        let is_held = |id: &String| closure.batches.contains(sequence(id));
        let going = live.iter().filter(|(id, _, is_withdrawn)| *is_withdrawn && is_held(id)).map(|it| it.1);
        let sealed_live = self.ledger.live.without(&self.ledger.live.from(draft.base_through() + 1));
        let sealed = crate::fourth::SealedChanges::of(&sealed_live, closure, going);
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

    pub fn record_preview(&mut self, triples: u64, details: &str, at_ms: u64) {
        let DraftRun { run, draft: name, changes, merges } = self.side.clone().expect("a run is in progress");
        let mut files = run.closure.expect("an attempt has a closure");
        for (parts, merged) in &merges {
            if let Some(file) = self.files.get(merged) {
                ClosureFiles::replace_parts(&mut files, file.content, parts, *merged);
            }
        }
        let record = self.preview_record(Side, triples, at_ms);
        let number = record.version;
        let draft = self.draft_mut(&name);
        draft.earlier_preview = draft.preview.replace(number);
        let &mut Draft { id: draft_id, base, base_sequence, .. } = draft;
        let preview = Preview {
            is_stand_in: false,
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
        self.previews.insert(number, Arc::new(preview));
        self.report_mut(Side).details = details.to_owned();
        self.end_run(Side, crate::fourth::runs::FIXPOINT, RunState::Published, at_ms);
        self.drop_old_previews();
    }
}
