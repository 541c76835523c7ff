//! A draft, and the commands that add to it or discard it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{is_scratch_draft, scratch};
use crate::{Batch, Catalog, JobId, NewChunk, Outcome, Refusal, Report, Rules, RulesId, Upload, read_map};

/// Each keeps the closure of its base from being dropped, and every command looks at them all.
pub(super) const DRAFTS_MAX: usize = 256;
/// Every node has the drafts in memory. So these bound the changes of all of them together, and the texts of their updates.
pub(super) const CHANGES_MAX: usize = 20_000;
pub(super) const REQUESTS_BYTES_MAX: usize = 8 << 20;

/// A draft.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Draft {
    /// Tells it from any other that has had its name.
    pub id: u64,
    /// Who made its first change.
    pub owner: String,
    /// When that was, in Unix time.
    pub created_ms: u64,
    /// By their positions, from 0.
    #[serde(deserialize_with = "read_map")]
    pub changes: OrdMap<usize, Arc<DraftChange>>,
    /// The version that they come after.
    pub base: u64,
    /// If it also comes after [stranded changes](Catalog::stranded_changes), the end of those.
    #[serde(default)]
    pub(crate) stranded: Option<crate::Position>,
    /// The base that it began with, or 0 if that is not known.
    #[serde(default)]
    pub first_base: u64,
    /// What it had seen when it began.
    #[serde(default)]
    pub(super) seen: tessera_api::Seen,
    /// The live rules when its own were last set, which those are meant to replace.
    #[serde(default)]
    pub replaced_rules: Option<RulesId>,
    /// The [number](crate::Cancellations) of the last cancellation of one of its runs, or of its publication.
    #[serde(default)]
    pub(crate) last_cancellation: u64,
    /// How many changes it had when its publication was last refused.
    #[serde(default)]
    pub(super) refused_with: Option<usize>,
    /// The [requests](ToDraft::request) that have changed it.
    #[serde(default)]
    pub(super) requests: imbl::OrdSet<u64>,
    /// The reports of its last few runs, and of those that have not ended.
    pub reports: BTreeMap<u64, Arc<Report>>,
    /// No batch of its base has a higher sequence number. In its closure its own batches count on from there.
    pub(crate) base_sequence: u64,
    /// How many of the numbers up to there are left for the live batches after its base.
    #[serde(default)]
    pub(crate) room: u64,
    /// The number of its last [`Preview`].
    pub(crate) preview: Option<u64>,
    /// The one before, which is kept for reads that have only just begun.
    pub(crate) earlier_preview: Option<u64>,
    /// Those of its changes, by their positions. Release 0.4 gave none.
    #[serde(default, deserialize_with = "read_map")]
    pub(super) links: OrdMap<usize, tessera_api::Link>,
    /// Whether a restore by release 0.4 has left it without some of its changes. Until that is repeated it can only be discarded.
    #[serde(default)]
    pub(super) is_partial: bool,
    #[serde(default)]
    pub(super) scratch: Option<scratch::Scratch>,
    /// The position of each of its batches.
    #[serde(deserialize_with = "read_map")]
    pub(super) positions: OrdMap<String, usize>,
}

/// One of the changes of a draft.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DraftChange {
    /// A batch was saved.
    Batch {
        /// Its id.
        id: String,
        /// Its sequence counts the draft's batches, and its version is 0.
        record: Arc<Batch>,
        /// If it came of an update that reads.
        update: Option<DraftUpdate>,
    },
    /// The batch with this id was withdrawn. It is a live one, or the draft's own.
    Withdrawal(String),
    /// The rules were changed.
    Rules(Rules),
}

/// What it takes to tell whether an update would do the same on another base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftUpdate {
    /// The base on which it was evaluated.
    pub base: u64,
    /// Its text and parameters, as JSON. A purge erases them.
    pub request: Option<String>,
}

/// Names the draft that a change is for, and describes it if the change creates it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToDraft {
    /// The draft's name.
    pub name: String,
    /// Who sent the change.
    pub sender: String,
    /// When, in Unix time.
    pub at_ms: u64,
    /// The change is refused unless this is still the [closure of the draft](Catalog::closure_of_draft). A new draft
    /// takes it as its base.
    pub if_closure: Option<u64>,
    /// What its client sends with each try. Once a draft that has had this is discarded, a late try is refused.
    #[serde(default)]
    pub request: Option<u64>,
}

/// What the first so many changes of a draft come to.
#[derive(Default)]
pub struct DraftContents<'a> {
    /// Its own batches, in order, even if they are withdrawn.
    pub batches: Vec<(&'a String, &'a Arc<Batch>)>,
    /// The ids that it withdraws.
    pub withdrawn: BTreeSet<&'a String>,
    /// Its rules, unless it follows those of its base.
    pub rules: Option<&'a Rules>,
}

impl Draft {
    /// The record of one of its own batches.
    pub fn batch(&self, id: &str) -> Option<&Arc<Batch>> {
        match &*self.changes[self.positions.get(id)?] {
            DraftChange::Batch { record, .. } => Some(record),
            _ => None,
        }
    }

    /// The version whose batches come before its own.
    pub(super) fn comes_after(&self) -> u64 {
        self.base + u64::from(self.stranded.is_some())
    }

    /// Whether a publication of it has been refused, since its last change.
    pub fn is_refused(&self) -> bool {
        self.refused_with == Some(self.changes.len())
    }

    /// What all of its changes come to.
    pub fn contents(&self) -> DraftContents<'_> {
        self.contents_after(self.changes.len())
    }

    /// The same for the first `count`.
    pub fn contents_after(&self, count: usize) -> DraftContents<'_> {
        let mut contents = DraftContents::default();
        for change in self.changes.values().take(count) {
            match &**change {
                DraftChange::Batch { id, record, .. } => contents.batches.push((id, record)),
                DraftChange::Withdrawal(id) => drop(contents.withdrawn.insert(id)),
                DraftChange::Rules(rules) => contents.rules = Some(rules),
            }
        }
        contents
    }

    pub(super) fn batch_mut(&mut self, id: &str) -> (&mut Batch, &mut Option<DraftUpdate>) {
        match Arc::make_mut(&mut self.changes[&self.positions[id]]) {
            DraftChange::Batch { record, update, .. } => (Arc::make_mut(record), update),
            _ => unreachable!("the position is that of a batch"),
        }
    }

    pub(super) fn push(&mut self, change: DraftChange) {
        self.push_shared(Arc::new(change));
    }

    pub(super) fn push_shared(&mut self, change: Arc<DraftChange>) {
        if let DraftChange::Batch { id, .. } = &*change {
            self.positions.insert(id.clone(), self.changes.len());
        }
        self.changes.insert(self.changes.len(), change);
    }
}

impl Catalog {
    /// The draft of this name.
    pub fn draft(&self, name: &str) -> Result<&Draft, Refusal> {
        let missing =
            || if self.awaits_drafts() { Refusal::Restoring } else { Refusal::UnknownDraft(name.to_owned()) };
        self.drafts.open.get(name).map(Arc::as_ref).ok_or_else(missing)
    }

    /// The record of a batch that is live, or else in the `draft`.
    pub fn batch_seen_from(&self, draft: Option<&str>, id: &str) -> Option<&Arc<Batch>> {
        self.inputs.batches().get(id).or_else(|| self.drafts.open.get(draft?)?.batch(id))
    }

    /// The same, or why there is none.
    pub fn batch_in(&self, draft: Option<&str>, id: &str) -> Result<&Batch, Refusal> {
        self.batch_seen_from(draft, id).map_or_else(|| self.batch(id), |batch| Ok(batch))
    }

    /// The batches of all drafts.
    pub fn draft_batches(&self) -> impl Iterator<Item = (&String, &Arc<Batch>)> {
        self.drafts.open.values().flat_map(|draft| draft.own_changes()).filter_map(|change| match change {
            DraftChange::Batch { id, record, .. } => Some((id, record)),
            _ => None,
        })
    }

    pub(crate) fn save_in_draft(
        &mut self,
        to: &ToDraft,
        (job, id): (JobId, &str),
        upload: &Upload,
        request: Option<&String>,
    ) -> Result<Outcome, Refusal> {
        if let Some(before) = self.batch_seen_from(Some(&to.name), id).cloned() {
            return self.repeat_batch(job, id, &before, upload);
        }
        self.check_id_is_new(upload)?;
        self.check_not_in_other_draft(Some(&to.name), id)?;
        if upload.source.keeps_edits() {
            // It may have rows whose masks the purge is taking away.
            self.check_no_purge()?;
        }
        if upload.hold.is_some() {
            return self.hold(Some(&to.name), (job, id), upload);
        }
        self.save_held(Some(to), id, upload)?;
        if request.is_some_and(|request| request.len() + self.requests_bytes() > REQUESTS_BYTES_MAX) {
            return Err(Refusal::DraftsFull(format!(
                "{} MiB of updates that read",
                REQUESTS_BYTES_MAX >> 20
            )));
        }
        let draft = self.open_draft(to)?;
        let (sequence, base) = (draft.positions.len() as u64 + 1, draft.base);
        let mut source = upload.source.clone();
        source.traces.seen = Some(draft.seen_by(request.is_some()).into());
        self.finish(job)?;
        let chunks =
            upload.chunks.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
        let record = Arc::new(Batch {
            content_hash: upload.content_hash,
            chunks,
            sequence,
            source,
            uploaded_by: Some(job),
            ..Batch::default()
        });
        let (outcome, update) =
            (record.saved(true), request.map(|it| DraftUpdate { base, request: Some(it.clone()) }));
        self.draft_mut(&to.name).push(DraftChange::Batch { id: id.to_owned(), record, update });
        self.add_lists(&upload.blocks, upload.source.saved_ms);
        self.make_room_if_large(&to.name);
        Ok(outcome)
    }

    pub(crate) fn refill_in_draft(
        &mut self,
        name: &str,
        (job, id): (JobId, &str),
        new: &[NewChunk],
        refilled: crate::Refilled,
    ) -> Result<(), Refusal> {
        if self.drafts.purge.is_some() && self.drafts_to_rewrite().is_none() {
            return Err(Refusal::Purging);
        }
        self.finish(job)?;
        let mut chunks = new.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
        let (batch, _) = self.draft_mut(name).batch_mut(id);
        std::mem::swap(&mut batch.chunks, &mut chunks);
        batch.refilled = Some(Box::new(refilled));
        batch.replaces = chunks.first().map(|chunk| chunk.file);
        chunks.iter().for_each(|chunk| self.files.forget(chunk.file));
        self.forget_closure_of(name, &format!("batch {id} was refilled"));
        Ok(())
    }

    pub(crate) fn withdraw_in_draft(&mut self, to: &ToDraft, id: &String) -> Result<(), Refusal> {
        let batch =
            self.batch_seen_from(Some(&to.name), id).ok_or_else(|| Refusal::UnknownBatch(id.clone()))?;
        if self.draft(&to.name).is_ok_and(|draft| draft.contents().withdrawn.contains(id)) {
            self.give_up_in_draft(&to.name, id);
            return Ok(());
        }
        if !batch.may_leave_in_draft() && batch.withdrawn.is_none() {
            return Err(batch.refusal_to_withdraw(id));
        }
        if self.inputs.purge().is_some() {
            return Err(Refusal::Purging);
        }
        self.open_draft(to)?.push(DraftChange::Withdrawal(id.clone()));
        self.give_up_in_draft(&to.name, id);
        Ok(())
    }

    /// As for a [live batch](Self::give_up_if_lost).
    pub(super) fn give_up_in_draft(&mut self, name: &str, id: &str) {
        let is_lost =
            self.listed_draft(name).is_ok_and(|it| it.batch(id).is_some_and(|it| self.is_batch_lost(it)));
        if is_lost && self.inputs.purge().is_none() {
            let (batch, _) = self.draft_mut(name).batch_mut(id);
            batch.replaces = std::mem::take(&mut batch.chunks).first().map(|chunk| chunk.file);
            self.forget_closure_of(name, &format!("batch {id} was given up"));
            self.drop_unused_chunks();
        }
    }

    pub(crate) fn set_rules_in_draft(&mut self, to: &ToDraft, rules: &Rules) -> Result<(), Refusal> {
        self.check_own_id(rules)?;
        let live = RulesId::of(&self.runs.main().rules);
        let draft = self.open_draft(to)?;
        draft.replaced_rules = Some(live);
        if draft.contents().rules != Some(rules) {
            draft.push(DraftChange::Rules(rules.clone()));
        }
        Ok(())
    }

    pub(super) fn requests_bytes(&self) -> usize {
        let bytes = |change: &DraftChange| match change {
            DraftChange::Batch { update: Some(DraftUpdate { request: Some(request), .. }), .. } => {
                request.len()
            }
            _ => 0,
        };
        self.drafts.open.values().flat_map(|draft| draft.own_changes()).map(bytes).sum()
    }

    pub(super) fn check_restored(&self, name: &str) -> Result<(), Refusal> {
        let is_partial = self.drafts.open.get(name).is_some_and(|draft| draft.is_partial);
        if self.is_restoring() || is_partial { Err(Refusal::Restoring) } else { Ok(()) }
    }

    /// The draft that is about to get a change.
    pub(crate) fn open_draft(&mut self, to: &ToDraft) -> Result<&mut Draft, Refusal> {
        self.check_restored(&to.name)?;
        if is_scratch_draft(&to.name) {
            self.draft(&to.name)?;
            return Ok(self.draft_mut(&to.name));
        }
        if to.request.is_some_and(|it| self.drafts.discarded_requests.contains(&it)) {
            return Err(Refusal::Discarded(to.name.clone()));
        }
        let listed = || self.drafts.open.values().filter(|draft| draft.scratch.is_none());
        let count = listed().count();
        if listed().map(|draft| draft.changes.len()).sum::<usize>() >= CHANGES_MAX {
            return Err(Refusal::DraftsFull(format!("{CHANGES_MAX} changes")));
        }
        let closure = match self.drafts.open.get(&to.name) {
            Some(draft) => self.closure_of_draft(draft, None),
            // Live updates must not keep a new draft from its first change.
            None => to
                .if_closure
                .filter(|read| self.is_readable(*read) && *read >= self.inputs.last_purge().version),
        };
        if to.if_closure.is_some() && to.if_closure != closure {
            return Err(Refusal::Changed(self.latest().version));
        }
        self.drafts.changes += 1;
        if !self.drafts.open.contains_key(&to.name) {
            if count >= DRAFTS_MAX {
                return Err(Refusal::TooManyDrafts(DRAFTS_MAX));
            }
            let (id, owner) = (self.new_job_id().0, to.sender.clone());
            let draft = Draft { id, owner, created_ms: to.at_ms, seen: self.seen_now(), ..Draft::default() };
            self.drafts.open.insert(to.name.clone(), Arc::new(draft));
            self.rebase(&to.name);
            let draft = self.draft_mut(&to.name);
            draft.base = closure.unwrap_or(draft.base);
            draft.first_base = draft.base;
        }
        self.link_next_change(&to.name);
        let draft = self.draft_mut(&to.name);
        draft.requests.extend(to.request.filter(|_| draft.requests.len() < CHANGES_MAX));
        Ok(draft)
    }

    pub(crate) fn discard_draft(&mut self, name: &str, id: u64) -> Result<(), Refusal> {
        let draft = self.remove_draft(name, id)?;
        self.take_lists_of(name);
        self.drafts.discarded_requests.extend(draft.requests.iter().copied());
        self.drafts.discarded_requests = self
            .drafts
            .discarded_requests
            .skip(self.drafts.discarded_requests.len().saturating_sub(CHANGES_MAX));
        for change in draft.own_changes() {
            if let DraftChange::Batch { record, .. } = change {
                self.forget_chunks(record.chunks.iter().map(|chunk| chunk.file));
            }
        }
        Ok(())
    }

    pub(super) fn remove_draft(&mut self, name: &str, id: u64) -> Result<Arc<Draft>, Refusal> {
        let draft = self.drafts.open.get(name).filter(|draft| draft.id == id).cloned();
        let draft = draft.ok_or_else(|| Refusal::UnknownDraft(name.to_owned()))?;
        self.end_runs_of(name);
        self.drafts.open.remove(name);
        self.forget_parts_of(name);
        self.drafts.ended += 1;
        self.forget_rewritten(id);
        self.drop_old_versions();
        Ok(draft)
    }

    pub(crate) fn draft_mut(&mut self, name: &str) -> &mut Draft {
        Arc::make_mut(&mut self.drafts.open[name])
    }
}
