//! What a purge does to drafts. Their batches are rewritten first, and get their new chunks when the purge publishes.
//!
//! A rewritten batch keeps the rows that remove something from the live graphs. So its record says that it was purged in version 0, which
//! makes it final, and yet has a later purge carry out those removals.
//!
//! A batch that comes while a purge runs is *late*. The request that saves it compares it with the live edits before it answers. If the purge
//! publishes sooner, the batch counts as one that has come after it, on the new base.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::Purged;

use crate::{Batch, Catalog, Chunk, Draft, JobId, Refusal, Remaining, RunState};

/// The id of a draft, and the sequence number that a batch has there.
pub type DraftBatchKey = (u64, u64);

/// A batch of a draft that a purge is to rewrite.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "the names say it")]
pub struct ToRewrite<'a> {
    pub key: DraftBatchKey,
    pub draft: &'a str,
    pub id: &'a str,
    pub batch: &'a Batch,
}

/// The drafts' part of the purge that has yet to publish.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DraftPurge {
    /// The catalog's `draft_changes` when the purge was accepted.
    stamp: u64,
    /// How many changes each draft had then, by its id.
    counts: BTreeMap<u64, usize>,
    /// The new chunks of the batches that change, once they have been saved.
    rewritten: Option<Vec<(DraftBatchKey, Vec<Chunk>)>>,
}

impl Draft {
    /// Takes out of the records of its first `count` changes, and out of its reports, all that may quote a term.
    pub(super) fn erase_quotes(&mut self, count: usize) {
        let before = self.clone();
        let batches = before.contents_after(count).batches;
        let graphs = Vec::from_iter(batches.iter().filter_map(|(_, batch)| batch.source.graph.as_ref()));
        for (id, _) in &batches {
            let (batch, update) = self.batch_mut(id);
            batch.erase_quotes(|iri| graphs.contains(&iri));
            // Without a count, no purge has looked at these records.
            batch.source.traces.reason.take_if(|_| count == usize::MAX);
            update.iter_mut().for_each(|update| update.request = None);
        }
        self.reports.retain(|_, report| report.state == RunState::Running);
    }
}

impl Catalog {
    /// While drafts wait to be rewritten: a stamp for [`RewriteDrafts`](crate::DraftCommand::RewriteDrafts), and each draft's batches from before
    /// the purge that are not withdrawn, in order.
    pub fn drafts_to_rewrite(&self) -> Option<(u64, Vec<ToRewrite<'_>>)> {
        let purge = self.drafts.purge.as_ref().filter(|it| it.rewritten.is_none())?;
        let mut batches = Vec::new();
        for (name, draft) in &self.drafts.open {
            let contents = draft.contents_after(purge.counts.get(&draft.id).copied().unwrap_or(0));
            let kept = contents.batches.iter().filter(|(id, _)| !contents.withdrawn.contains(id));
            batches.extend(kept.map(|&(id, batch)| ToRewrite {
                key: (draft.id, batch.sequence),
                draft: name,
                id,
                batch,
            }));
        }
        Some((purge.stamp, batches))
    }

    /// Whether the batch `id` has come to the draft of this `name` since a purge was accepted that has yet to publish.
    pub fn is_late_for_purge(&self, name: &str, id: &str) -> bool {
        self.drafts.purge.as_ref().zip(self.drafts.open.get(name)).is_some_and(|(purge, draft)| {
            draft.positions.get(id).is_some_and(|at| at >= purge.counts.get(&draft.id).unwrap_or(&0))
        })
    }

    pub(crate) fn accept_purge_of_drafts(&mut self) {
        let counts =
            BTreeMap::from_iter(self.drafts.open.values().map(|draft| (draft.id, draft.changes.len())));
        let rewritten = counts.is_empty().then(Vec::new);
        self.drafts.purge = Some(Arc::new(DraftPurge { stamp: self.drafts.changes, counts, rewritten }));
        for (name, draft) in &self.drafts.open.clone() {
            if !draft.contents().withdrawn.is_empty() {
                self.forget_closure_of(name, "a purge has made batches final");
            }
        }
    }

    /// For a purge that adds to its record.
    pub(crate) fn batch_in_draft_mut(&mut self, name: &str, id: &str) -> Option<&mut Batch> {
        self.drafts.open.get(name)?.batch(id)?;
        Some(self.draft_mut(name).batch_mut(id).0)
    }

    /// Whether a draft has had a change since the purge was accepted.
    pub(crate) fn have_drafts_outgrown_purge(&self) -> bool {
        self.drafts.purge.as_ref().map_or(0, |purge| purge.stamp) != self.drafts.changes
    }

    pub(crate) fn rewrite_drafts(
        &mut self,
        job: JobId,
        (run, stamp): (u64, u64),
        batches: &[(DraftBatchKey, Vec<Remaining>)],
    ) -> Result<(), Refusal> {
        let before = self.clone();
        let is_due = before.purge_to_rewrite().is_some_and(|purge| purge.run == run);
        let (_, old) =
            before.drafts_to_rewrite().filter(|it| is_due && it.0 == stamp).ok_or(Refusal::Superseded)?;
        self.finish(job)?;
        let (old, mut rewritten) = (BTreeMap::from_iter(old.iter().map(|it| (it.key, it.batch))), Vec::new());
        // A draft may have been discarded meanwhile.
        for (key, remaining) in batches.iter().filter(|(key, _)| old.contains_key(key)) {
            let record = |chunk: &Remaining| match chunk {
                Remaining::Kept(kept) if old[key].chunks.contains(kept) => Ok(*kept),
                Remaining::New(new) => self.add_chunk(job, new),
                _ => Err(Refusal::Superseded),
            };
            rewritten.push((*key, remaining.iter().map(record).collect::<Result<_, _>>()?));
        }
        Arc::make_mut(self.drafts.purge.as_mut().expect("it is due")).rewritten = Some(rewritten);
        Ok(())
    }

    /// The chunks that batches of drafts are to get from the purge.
    pub(crate) fn rewritten_in_drafts(&self) -> impl Iterator<Item = &Chunk> {
        self.drafts.purge.iter().flat_map(|it| &it.rewritten).flatten().flat_map(|(_, chunks)| chunks)
    }

    /// For a draft that is being discarded.
    pub(super) fn forget_rewritten(&mut self, draft: u64) {
        let Some(rewritten) = self.drafts.purge.as_mut().and_then(|it| Arc::make_mut(it).rewritten.as_mut())
        else {
            return;
        };
        for (_, chunks) in rewritten.extract_if(.., |(key, _)| key.0 == draft) {
            chunks.iter().for_each(|chunk| self.files.forget(chunk.file));
        }
    }

    /// For a purge of the live batches up to the sequence `through`.
    pub(crate) fn publish_purge_of_drafts(&mut self, through: u64) {
        let Some(purge) = self.drafts.purge.take() else { return };
        if !purge.counts.is_empty() {
            self.drafts.last_purge = Some(self.new_link_of_job());
        }
        let rewritten = BTreeMap::from_iter(purge.rewritten.iter().flatten().cloned());
        for (name, draft) in &self.drafts.open.clone() {
            let count = purge.counts.get(&draft.id).copied().unwrap_or(0);
            let contents = draft.contents_after(count);
            for (id, old) in contents.batches {
                let chunks = rewritten.get(&(draft.id, old.sequence)).unwrap_or(&old.chunks);
                let (batch, _) = self.draft_mut(name).batch_mut(id);
                batch.chunks = if contents.withdrawn.contains(id) { Vec::new() } else { chunks.clone() };
                let triples_left = batch.chunks.iter().map(|chunk| chunk.triples).sum();
                batch.purged = Some(Purged { triples_sent: old.triples(), triples_left, version: Some(0) });
            }
            self.draft_mut(name).erase_quotes(count);
            for (id, _) in draft.positions.iter().filter(|(_, at)| **at >= count) {
                self.change_seen(name, draft.id, id, |seen| seen.compared_through = through);
            }
        }
    }

    /// For a catalog from before a purge.
    pub(crate) fn erase_quotes_in_drafts(&mut self) {
        self.erase_quotes_in_restored_drafts();
        self.drafts.open.clone().keys().for_each(|name| self.draft_mut(name).erase_quotes(usize::MAX));
    }
}
