//! Drafts in history files and in backups, and how they come back from there.
//!
//! A draft that has been published or discarded leaves no record. Its id is that of a job, so a catalog still tells a draft that has
//! ended from one that it never had.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};

use super::renamed;
use crate::{Batch, Catalog, Draft, DraftChange, Event, JobId, Label, NewChunk, Refusal, ToDraft};

/// One change of a draft, as a history file has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DraftRecord {
    /// The draft's name, its owner, and when it was created.
    pub draft: ToDraft,
    /// The draft's id.
    pub id: u64,
    /// Of the change, among the draft's.
    pub position: usize,
    /// The change.
    pub change: Arc<DraftChange>,
    /// Those of its chunks.
    pub labels: Vec<Label>,
}

/// Which drafts a catalog had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DraftIds {
    open: BTreeSet<u64>,
    /// The ids that it had not handed out.
    unknown: Vec<Range<u64>>,
}

impl DraftIds {
    /// Whether the draft with this id had been published or discarded.
    pub fn has_ended(&self, id: u64) -> bool {
        !self.open.contains(&id) && !self.unknown.iter().any(|ids| ids.contains(&id))
    }
}

impl DraftRecord {
    /// What its client may have been told.
    pub fn event(&self) -> Event {
        let (draft, saved_ms) = (self.draft.name.clone(), self.change.saved_ms());
        Event::Drafted { draft, id: self.id, position: self.position, saved_ms }
    }
}

impl DraftChange {
    /// It is 0 for all but batches.
    fn saved_ms(&self) -> u64 {
        if let Self::Batch { record, .. } = self { record.source.saved_ms } else { 0 }
    }
}

impl Catalog {
    /// The changes of drafts that are new since the catalog `before`, or that differ.
    pub fn draft_records_since(&self, before: &Self) -> Vec<DraftRecord> {
        let (mut records, none) = (Vec::new(), Draft::default());
        for (name, draft) in self.drafts.iter().filter(|(_, draft)| draft.scratch.is_none()) {
            let old = before.draft(name).ok().filter(|old| old.id == draft.id).unwrap_or(&none);
            for difference in old.changes.diff(&draft.changes) {
                let (DiffItem::Add(&position, change) | DiffItem::Update { new: (&position, change), .. }) =
                    difference
                else {
                    continue;
                };
                let chunks =
                    if let DraftChange::Batch { record, .. } = &**change { &record.chunks[..] } else { &[] };
                let labels = chunks.iter().filter_map(|chunk| self.label(chunk.file)).collect();
                let to = ToDraft {
                    name: name.clone(),
                    sender: draft.owner.clone(),
                    at_ms: draft.created_ms,
                    if_closure: None,
                };
                records.push(DraftRecord {
                    draft: to,
                    id: draft.id,
                    position,
                    change: change.clone(),
                    labels,
                });
            }
        }
        records
    }

    /// Which drafts there are, if one may have ended since the catalog `before`.
    pub fn draft_ids_since(&self, before: &Self) -> Option<DraftIds> {
        let open = BTreeSet::from_iter(self.drafts.values().map(|draft| draft.id));
        let unknown = self.skipped_jobs.iter().cloned().chain(std::iter::once(self.next_job..u64::MAX));
        (self.drafts_ended != before.drafts_ended).then(|| DraftIds { open, unknown: unknown.collect() })
    }

    /// Whether this catalog has had a change of a draft, or has seen that draft end.
    pub(crate) fn knows_drafted(&self, name: &str, id: u64, position: usize, saved_ms: u64) -> bool {
        match self.drafts.get(name).filter(|draft| draft.id == id) {
            Some(draft) => draft.changes.get(&position).is_some_and(|change| change.saved_ms() == saved_ms),
            None => !self.never_opened(JobId(id)),
        }
    }

    pub(crate) fn restore_in_draft(
        &mut self,
        to: &ToDraft,
        job: JobId,
        change: Option<&(usize, DraftChange)>,
        chunks: &[NewChunk],
    ) -> Result<(), Refusal> {
        self.finish(job)?;
        let last_seen =
            self.restore.as_ref().ok_or(Refusal::Invalid("no restore has begun".into()))?.last_seen;
        let key = (last_seen, to.name.clone(), to.at_ms);
        // It may have been published or discarded since.
        if self.restored_drafts.contains(&key) {
            return Ok(());
        }
        if let Some(draft) = self.drafts.get(&to.name) {
            if (&draft.owner, draft.created_ms) != (&to.sender, to.at_ms) {
                return Err(Refusal::OtherDraft(to.name.clone()));
            }
            self.draft_mut(&to.name).is_partial = false;
        }
        let Some((position, change)) = change else {
            self.restored_drafts.insert(key);
            return Ok(());
        };
        let draft = self.open_draft(to)?.clone();
        let own = |id: &String| Some(renamed(id, draft.id, 0)).filter(|other| draft.batch(other).is_some());
        let missing = match change {
            DraftChange::Batch { id, .. } if draft.batch(id).is_some() || own(id).is_some() => None,
            DraftChange::Batch { id, record, update } => {
                let chunks =
                    chunks.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
                let sequence = draft.positions.len() as u64 + 1;
                // Its version tells whether the proposer has found a live batch with this id.
                let is_taken = !record.is_in_draft() || self.batches.contains_key(id);
                let id = if is_taken { renamed(id, draft.id, 0) } else { id.clone() };
                let record = Arc::new(Batch { chunks, sequence, version: 0, ..Batch::clone(record) });
                Some(DraftChange::Batch { id, record, update: update.clone() })
            }
            DraftChange::Withdrawal(id) => {
                let id = own(id).unwrap_or_else(|| id.clone());
                self.batch_in(Some(&to.name), &id)?;
                (!draft.contents().withdrawn.contains(&id)).then_some(DraftChange::Withdrawal(id))
            }
            DraftChange::Rules(_) => {
                (draft.changes.get(position).map(Arc::as_ref) != Some(change)).then(|| change.clone())
            }
        };
        let draft = self.draft_mut(&to.name);
        missing.into_iter().for_each(|change| draft.push(change));
        draft.is_partial = true;
        Ok(())
    }
}
