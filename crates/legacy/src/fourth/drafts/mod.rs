mod catching_up;
mod history;
mod previews;
mod publication;
mod purge;
mod queue;
mod runs;
mod scratch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub use self::previews::Preview;
pub use self::publication::PublishedDraft;
pub use self::purge::{DraftBatchKey, DraftPurge};
pub use self::queue::WaitingRun;
pub use self::runs::DraftRun;
pub use self::scratch::is_scratch_draft;
use crate::fourth::{Batch, Catalog, JobId, NewChunk, Outcome, Refusal, Report, Rules, Upload, read_map};

const DRAFTS_MAX: usize = 256;
const CHANGES_MAX: usize = 20_000;
const REQUESTS_BYTES_MAX: usize = 8 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Draft {
    pub id: u64,
    pub owner: String,
    pub created_ms: u64,
    #[serde(deserialize_with = "read_map")]
    pub changes: OrdMap<usize, Arc<DraftChange>>,
    pub base: u64,
    pub reports: BTreeMap<u64, Arc<Report>>,
    pub base_sequence: u64,
    #[serde(default)]
    pub room: u64,
    pub preview: Option<u64>,
    pub earlier_preview: Option<u64>,
    #[serde(default)]
    is_partial: bool,
    #[serde(default)]
    scratch: Option<scratch::Scratch>,
    #[serde(deserialize_with = "read_map")]
    positions: OrdMap<String, usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DraftChange {
    Batch { id: String, record: Arc<Batch>, update: Option<DraftUpdate> },
    Withdrawal(String),
    Rules(Rules),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftUpdate {
    pub base: u64,
    pub request: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToDraft {
    pub name: String,
    pub sender: String,
    pub at_ms: u64,
    pub if_closure: Option<u64>,
}

#[derive(Default)]
pub struct DraftContents<'a> {
    pub batches: Vec<(&'a String, &'a Arc<Batch>)>,
    pub withdrawn: BTreeSet<&'a String>,
    pub rules: Option<&'a Rules>,
}

impl Draft {
    pub fn batch(&self, id: &str) -> Option<&Arc<Batch>> {
        match &*self.changes[self.positions.get(id)?] {
            DraftChange::Batch { record, .. } => Some(record),
            _ => None,
        }
    }

    pub fn contents(&self) -> DraftContents<'_> {
        self.contents_after(self.changes.len())
    }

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

    fn batch_mut(&mut self, id: &str) -> (&mut Batch, &mut Option<DraftUpdate>) {
        match Arc::make_mut(&mut self.changes[&self.positions[id]]) {
            DraftChange::Batch { record, update, .. } => (Arc::make_mut(record), update),
            _ => unreachable!("the position is that of a batch"),
        }
    }

    fn push(&mut self, change: DraftChange) {
        self.push_shared(Arc::new(change));
    }

    fn push_shared(&mut self, change: Arc<DraftChange>) {
        if let DraftChange::Batch { id, .. } = &*change {
            self.positions.insert(id.clone(), self.changes.len());
        }
        self.changes.insert(self.changes.len(), change);
    }

    fn rename(&mut self, old: &str, new: &str) {
        let Some(first) = self.positions.remove(old) else { return };
        self.positions.insert(new.to_owned(), first);
        for position in first..self.changes.len() {
            let mut change = DraftChange::clone(&self.changes[&position]);
            if let DraftChange::Batch { id, .. } | DraftChange::Withdrawal(id) = &mut change
                && id == old
            {
                new.clone_into(id);
                self.changes.insert(position, Arc::new(change));
            }
        }
    }
}

fn renamed(id: &str, draft: u64, number: u64) -> String {
    format!("{}-again-{draft}-{number}", &id[..id.floor_char_boundary(200)])
}

impl Catalog {
    pub fn draft(&self, name: &str) -> Result<&Draft, Refusal> {
        self.drafts.get(name).map(Arc::as_ref).ok_or_else(|| Refusal::UnknownDraft(name.to_owned()))
    }

    pub fn batch_seen_from(&self, draft: Option<&str>, id: &str) -> Option<&Arc<Batch>> {
        self.batches.get(id).or_else(|| self.drafts.get(draft?)?.batch(id))
    }

    pub fn batch_in(&self, draft: Option<&str>, id: &str) -> Result<&Batch, Refusal> {
        self.batch_seen_from(draft, id).map_or_else(|| self.batch(id), |batch| Ok(batch))
    }

    pub fn draft_batches(&self) -> impl Iterator<Item = (&String, &Arc<Batch>)> {
        self.drafts.values().flat_map(|draft| draft.contents().batches)
    }

    pub fn save_in_draft(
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
        self.check_unlike_drafts(id, upload)?;
        if request.is_some_and(|request| request.len() + self.requests_bytes() > REQUESTS_BYTES_MAX) {
            return Err(Refusal::DraftsFull(format!(
                "{} MiB of updates that read",
                REQUESTS_BYTES_MAX >> 20
            )));
        }
        let draft = self.open_draft(to)?;
        let (sequence, base) = (draft.positions.len() as u64 + 1, draft.base);
        self.finish(job)?;
        let chunks =
            upload.chunks.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
        let (content_hash, source) = (upload.content_hash, upload.source.clone());
        let record = Arc::new(Batch { content_hash, chunks, sequence, source, ..Batch::default() });
        let (outcome, update) =
            (record.saved(true), request.map(|it| DraftUpdate { base, request: Some(it.clone()) }));
        self.draft_mut(&to.name).push(DraftChange::Batch { id: id.to_owned(), record, update });
        Ok(outcome)
    }

    pub fn refill_in_draft(
        &mut self,
        name: &str,
        (job, id): (JobId, &str),
        new: &[NewChunk],
    ) -> Result<(), Refusal> {
        if self.draft_purge.is_some() && self.drafts_to_rewrite().is_none() {
            return Err(Refusal::Purging);
        }
        self.finish(job)?;
        let mut chunks = new.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
        let (batch, _) = self.draft_mut(name).batch_mut(id);
        std::mem::swap(&mut batch.chunks, &mut chunks);
        batch.replaces = chunks.first().map(|chunk| chunk.file);
        chunks.iter().for_each(|chunk| drop(self.files.remove(&chunk.file)));
        self.forget_closure_of(name, &format!("batch {id} was refilled"));
        Ok(())
    }

    pub fn withdraw_in_draft(&mut self, to: &ToDraft, id: &String) -> Result<(), Refusal> {
        let batch =
            self.batch_seen_from(Some(&to.name), id).ok_or_else(|| Refusal::UnknownBatch(id.clone()))?;
        if self.draft(&to.name).is_ok_and(|draft| draft.contents().withdrawn.contains(id)) {
            return Ok(());
        }
        if batch.purged.is_some() && batch.withdrawn.is_none() {
            return Err(Refusal::Purged(id.clone()));
        }
        if self.purge.is_some() {
            return Err(Refusal::Purging);
        }
        self.open_draft(to)?.push(DraftChange::Withdrawal(id.clone()));
        Ok(())
    }

    pub fn set_rules_in_draft(&mut self, to: &ToDraft, rules: &Rules) -> Result<(), Refusal> {
        self.check_own_id(rules)?;
        let draft = self.open_draft(to)?;
        if draft.contents().rules != Some(rules) {
            draft.push(DraftChange::Rules(rules.clone()));
        }
        Ok(())
    }

    fn requests_bytes(&self) -> usize {
        let bytes = |change: &Arc<DraftChange>| match &**change {
            DraftChange::Batch { update: Some(DraftUpdate { request: Some(request), .. }), .. } => {
                request.len()
            }
            _ => 0,
        };
        self.drafts.values().flat_map(|draft| draft.changes.values()).map(bytes).sum()
    }

    fn check_restored(&self, name: &str) -> Result<(), Refusal> {
        let is_partial = self.drafts.get(name).is_some_and(|draft| draft.is_partial);
        if self.is_restoring() || is_partial { Err(Refusal::Restoring) } else { Ok(()) }
    }

    fn open_draft(&mut self, to: &ToDraft) -> Result<&mut Draft, Refusal> {
        self.check_restored(&to.name)?;
        if is_scratch_draft(&to.name) {
            self.draft(&to.name)?;
            return Ok(self.draft_mut(&to.name));
        }
        let listed = || self.drafts.values().filter(|draft| draft.scratch.is_none());
        let count = listed().count();
        if listed().map(|draft| draft.changes.len()).sum::<usize>() >= CHANGES_MAX {
            return Err(Refusal::DraftsFull(format!("{CHANGES_MAX} changes")));
        }
        let closure = match self.drafts.get(&to.name) {
            Some(draft) => self.closure_of_draft(draft, None),
            None => to.if_closure.filter(|read| self.is_readable(*read) && *read >= self.last_purge.version),
        };
        if to.if_closure.is_some() && to.if_closure != closure {
            return Err(Refusal::Changed(self.latest().version));
        }
        self.draft_changes += 1;
        if !self.drafts.contains_key(&to.name) {
            if count >= DRAFTS_MAX {
                return Err(Refusal::TooManyDrafts(DRAFTS_MAX));
            }
            let (id, owner) = (self.new_job_id().0, to.sender.clone());
            let draft = Draft { id, owner, created_ms: to.at_ms, ..Draft::default() };
            self.drafts.insert(to.name.clone(), Arc::new(draft));
            self.rebase(&to.name);
            if let Some(read) = closure {
                self.draft_mut(&to.name).base = read;
            }
        }
        Ok(self.draft_mut(&to.name))
    }

    pub fn discard_draft(&mut self, name: &str, id: u64) -> Result<(), Refusal> {
        for change in self.remove_draft(name, id)?.own_changes() {
            if let DraftChange::Batch { record, .. } = change {
                record.chunks.iter().for_each(|chunk| drop(self.files.remove(&chunk.file)));
            }
        }
        Ok(())
    }

    fn remove_draft(&mut self, name: &str, id: u64) -> Result<Arc<Draft>, Refusal> {
        let draft = self.drafts.get(name).filter(|draft| draft.id == id).cloned();
        let draft = draft.ok_or_else(|| Refusal::UnknownDraft(name.to_owned()))?;
        self.end_runs_of(name);
        self.drafts.remove(name);
        self.drafts_ended += 1;
        self.forget_rewritten(id);
        self.drop_old_versions();
        Ok(draft)
    }

    pub fn check_unlike_drafts(&self, id: &str, upload: &Upload) -> Result<(), Refusal> {
        let mut namesakes = self.drafts.values().filter_map(|draft| draft.batch(id));
        match namesakes.any(|other| other.content_hash != upload.content_hash) {
            true => Err(Refusal::Conflict(id.to_owned())),
            false => Ok(()),
        }
    }

    pub fn free_id_in_drafts(&mut self, id: &str, sequence: u64) {
        for (name, draft) in self.drafts.clone().iter().filter(|(_, draft)| draft.batch(id).is_some()) {
            let mut others = (sequence..).map(|number| renamed(id, draft.id, number));
            let is_free = |other: &String| {
                !self.batches.contains_key(other) && self.drafts.values().all(|it| it.batch(other).is_none())
            };
            let other = others.find(is_free).expect("an endless range");
            if self.is_running(name) {
                self.end_attempt(
                    crate::fourth::Slot::Side,
                    "one of its batches was saved outside the draft too",
                );
            }
            self.draft_mut(name).rename(id, &other);
        }
    }

    pub fn draft_mut(&mut self, name: &str) -> &mut Draft {
        Arc::make_mut(&mut self.drafts[name])
    }
}
