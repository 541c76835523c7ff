//! Drafts in a restore. Its first command decides what they are to be, and they become that once their last chunks have come.
//!
//! Invariant: until then the restore publishes nothing, and the cluster's drafts do not change. So no draft is ever there in part.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tessera_api::{DraftIds, Link, Purged};

use crate::{
    Batch, Catalog, Chunk, Draft, DraftChange, DraftRecord, History, JobId, NewChunk, Refusal, ToDraft,
    read_map,
};

/// One change of a draft, as a backup has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackedUpChange {
    /// Without chunks.
    pub record: DraftRecord,
    /// The name under which the backup has those, if it is a batch.
    pub key: String,
    /// How many they are.
    pub chunks: usize,
}

/// A batch of a draft that has yet to be sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedInDraft {
    /// How many chunks it has in the backup.
    pub chunks: usize,
    /// What a purge has left of it here. Only what is in both may be saved.
    pub left_here: Option<Vec<Chunk>>,
    content_hash: [u8; 32],
    purged: Option<Purged>,
}

/// What all drafts are to be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoredDrafts {
    pub(super) drafts: Arc<Vec<Planned>>,
    /// By the backup's names for them.
    #[serde(deserialize_with = "read_map")]
    pub awaited: OrdMap<String, AwaitedInDraft>,
    #[serde(deserialize_with = "read_map")]
    pub(super) received: OrdMap<String, Vec<Chunk>>,
    /// What the lost histories have had.
    pub(super) taken_back: Vec<DraftIds>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Planned {
    pub draft: ToDraft,
    pub id: u64,
    pub replaced_rules: Option<crate::RulesId>,
    pub changes: Vec<PlannedChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PlannedChange {
    pub link: Option<Link>,
    pub change: Arc<DraftChange>,
    /// If it gets its chunks from the backup.
    pub key: Option<String>,
}

impl Planned {
    pub fn of((name, draft): (&String, &Arc<Draft>)) -> Self {
        let changes = draft.changes.iter().map(|(position, change)| PlannedChange {
            link: draft.links.get(position).copied(),
            change: change.clone(),
            key: None,
        });
        let (name, sender) = (name.clone(), draft.owner.clone());
        let to = ToDraft { name, sender, at_ms: draft.created_ms, ..ToDraft::default() };
        Self { draft: to, id: draft.id, replaced_rules: draft.replaced_rules, changes: changes.collect() }
    }
}

impl RestoredDrafts {
    /// The chunks that it needs, and that no draft may have.
    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.received.values().chain(self.awaited.values().flat_map(|it| &it.left_here)).flatten()
    }

    /// Gives the key under which the chunks are then awaited, if the change is a batch.
    pub(super) fn await_chunks(
        &mut self,
        theirs: &BackedUpChange,
        left_here: Option<Vec<Chunk>>,
    ) -> Option<String> {
        let &Batch { content_hash, purged, .. } = theirs.record.change.as_batch()?.1;
        let awaited = AwaitedInDraft { chunks: theirs.chunks, left_here, content_hash, purged };
        self.awaited.insert(theirs.key.clone(), awaited);
        Some(theirs.key.clone())
    }
}

impl Catalog {
    pub(super) fn restored(&self) -> Option<&RestoredDrafts> {
        self.inputs.restore().as_ref()?.drafts.as_ref()
    }

    pub(super) fn restored_mut(&mut self) -> &mut Option<RestoredDrafts> {
        self.inputs.restored_drafts_mut().expect("a restore has begun")
    }

    /// Whether a restore has yet to bring the drafts.
    pub fn awaits_drafts(&self) -> bool {
        self.restored().is_some()
    }

    /// Whether this catalog quotes nothing that the purge of `version` has erased. A restore that repeats a purge gets to the drafts last.
    pub fn is_rid_of(&self, version: u64) -> bool {
        self.inputs.last_purge().version >= version + u64::from(self.awaits_drafts())
    }

    /// The batch that a backup has under this name, if it has yet to be sent.
    pub fn awaited_in_draft(&self, key: &str) -> Option<&AwaitedInDraft> {
        self.restored()?.awaited.get(key)
    }

    /// Whether the draft with this id is open, and no restore is about to end it.
    pub(crate) fn stays_a_draft(&self, id: u64) -> bool {
        match self.restored() {
            Some(restored) => restored.drafts.iter().any(|it| it.id == id),
            None => self.drafts.open.values().any(|it| it.id == id),
        }
    }

    pub(crate) fn restore_in_draft(
        &mut self,
        job: JobId,
        key: &str,
        chunks: &[NewChunk],
    ) -> Result<(), Refusal> {
        self.finish(job)?;
        if self.awaited_in_draft(key).is_some() {
            let chunks = chunks.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
            let restored = self.restored_mut().as_mut().expect("a batch is awaited");
            restored.awaited.remove(key);
            restored.received.insert(key.to_owned(), chunks);
            self.finish_drafts();
        }
        Ok(())
    }

    /// Lets another backup supply the batches that are awaited. A draft for which it lacks one can only stay as the cluster has it.
    pub(crate) fn go_on_with_drafts(&mut self, old: &History, accept_loss: bool) -> Result<(), Refusal> {
        let Some(mut restored) = self.restored_mut().take() else { return Ok(()) };
        let mut lacking = std::mem::take(&mut restored.awaited);
        for theirs in &old.drafts {
            let both = theirs.record.change.as_batch().zip(lacking.get(&theirs.key));
            if both.is_some_and(|((_, it), ours)| {
                (it.content_hash, it.purged) == (ours.content_hash, ours.purged)
            }) {
                restored.await_chunks(theirs, lacking.remove(&theirs.key).and_then(|it| it.left_here));
            }
        }
        let drafts = Arc::make_mut(&mut restored.drafts);
        let is_partial =
            |it: &mut Planned| it.changes.iter().flat_map(|it| &it.key).any(|key| lacking.contains_key(key));
        for planned in Vec::from_iter(drafts.extract_if(.., is_partial)) {
            if !accept_loss {
                return Err(Refusal::StillLost(format!("a batch of draft {}", planned.draft.name)));
            }
            drafts.extend(self.listed_drafts().find(|(_, it)| it.id == planned.id).map(Planned::of));
        }
        *self.restored_mut() = Some(restored);
        self.finish_drafts();
        Ok(())
    }

    /// Makes the drafts what they are to be, unless a batch is still awaited.
    pub(crate) fn finish_drafts(&mut self) {
        let Some(restored) = self.restored_mut().take_if(|it| it.awaited.is_empty()) else { return };
        for (name, draft) in self.clone().listed_drafts() {
            if restored.drafts.iter().all(|it| it.id != draft.id) {
                self.remove_draft(name, draft.id).expect("it exists");
            }
        }
        restored.drafts.iter().for_each(|planned| self.make_draft(planned, &restored.received));
        for (id, _) in self.clone().draft_batches() {
            if let Some(live) = self.inputs.batches().get(id) {
                self.free_id_in_drafts(id, live.sequence);
            }
        }
        self.inputs.lost_mut().drafts_taken_back.extend(restored.taken_back);
        self.drafts.ids_below = Some(self.files.next_job());
        self.drafts.changes += 1;
        self.drop_unused_chunks();
    }

    fn make_draft(&mut self, planned: &Planned, received: &OrdMap<String, Vec<Chunk>>) {
        let ToDraft { name, sender: owner, at_ms: created_ms, .. } = planned.draft.clone();
        let (changes, positions, links, is_partial) = Default::default();
        let before = self.drafts.open.get(&name).map(|it| Draft::clone(it)).unwrap_or_default();
        let mut draft =
            Draft { id: planned.id, owner, created_ms, changes, positions, links, is_partial, ..before };
        draft.replaced_rules = planned.replaced_rules;
        let mut withdrawn = std::collections::BTreeSet::new();
        for PlannedChange { link, mut change, key } in planned.changes.iter().cloned() {
            match Arc::make_mut(&mut change) {
                DraftChange::Batch { record, .. } => {
                    let batch = Arc::make_mut(record);
                    batch.sequence = draft.positions.len() as u64 + 1;
                    if let Some(key) = key {
                        batch.chunks.clone_from(&received[&key]);
                        let triples_left = batch.chunks.iter().map(|chunk| chunk.triples).sum();
                        batch.purged = batch.purged.map(|purged| Purged { triples_left, ..purged });
                    }
                }
                DraftChange::Withdrawal(id) => {
                    let exists = draft.batch(id).is_some()
                        || self.inputs.batches().contains_key(id)
                        || self.awaits(id);
                    if !exists || !withdrawn.insert(id.clone()) {
                        continue;
                    }
                }
                DraftChange::Rules(_) => {}
            }
            draft.links.extend(link.map(|link| (draft.changes.len(), link)));
            draft.push_shared(change);
        }
        self.drafts.open.insert(name.clone(), Arc::new(draft));
        self.rebase(&name);
    }

    /// For a catalog from before a purge.
    pub(super) fn erase_quotes_in_restored_drafts(&mut self) {
        let Some(Some(restored)) = self.inputs.restored_drafts_mut() else { return };
        for planned in Arc::make_mut(&mut restored.drafts) {
            let mut draft = Draft::default();
            planned.changes.iter().for_each(|it| draft.push_shared(it.change.clone()));
            draft.erase_quotes(usize::MAX);
            planned.changes.iter_mut().zip(draft.changes).for_each(|(it, (_, erased))| it.change = erased);
        }
    }
}
