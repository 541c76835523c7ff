use std::sync::Arc;

use super::renamed;
use crate::fourth::{Batch, Catalog, DraftChange, JobId, NewChunk, Refusal, ToDraft};

impl DraftChange {
    fn saved_ms(&self) -> u64 {
        if let Self::Batch { record, .. } = self { record.source.saved_ms } else { 0 }
    }
}

impl Catalog {
    pub fn knows_drafted(&self, name: &str, id: u64, position: usize, saved_ms: u64) -> bool {
        match self.drafts.get(name).filter(|draft| draft.id == id) {
            Some(draft) => draft.changes.get(&position).is_some_and(|change| change.saved_ms() == saved_ms),
            None => !self.never_opened(JobId(id)),
        }
    }

    pub fn restore_in_draft(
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
