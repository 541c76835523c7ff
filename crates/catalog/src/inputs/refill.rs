//! Batches that have lost every copy of a chunk, and the ways out: new chunks with the same rows, or a withdrawal.
//!
//! Invariant: a refill changes only where a batch's rows lie, unless it gives its blank nodes other labels. Then no version is
//! published from a closure that has the old ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::LostBatches;

use crate::{Batch, Catalog, Chunk, Content, JobId, NewChunk, Refusal, Slot};

/// So many are named.
const NAMED_MAX: usize = 100;

/// What the last refill has made of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refilled {
    /// That of its rows as they are stored, and so of the labels of its blank nodes.
    #[serde(with = "serde_bytes")]
    pub rows_hash: [u8; 32],
    /// Versions before this one have other labels.
    pub labels_from: u64,
    /// How many rows those were. A purge may since have left fewer.
    #[serde(default)]
    pub triples: u64,
}

impl Batch {
    /// Whether it lost its chunks, and was then withdrawn.
    pub fn is_given_up(&self) -> bool {
        self.chunks.is_empty() && self.replaces.is_some() && self.withdrawn.is_some()
    }

    /// Whether its chunks have what `version`, which holds it, needs of them.
    pub fn is_as_in(&self, version: u64) -> bool {
        let was_empty = self.triples_left() == 0 && self.purged_in().is_some_and(|it| it <= version);
        !self.is_given_up()
            && (!self.is_collected() || was_empty || self.covered_in() <= Some(version))
            && self.refilled.as_ref().is_none_or(|it| it.labels_from <= version)
    }
}

impl Catalog {
    /// Whether some chunk of a batch is on no node, or only on nodes that are gone.
    pub fn is_batch_lost(&self, batch: &Batch) -> bool {
        batch.chunks.iter().any(|chunk| self.is_any_lost(&[chunk.file]))
    }

    /// The batches of which that is so, live or in drafts, unless there are none.
    pub fn lost_batches(&self) -> Option<LostBatches> {
        let lost =
            || self.lost_among(self.inputs.batches.keys()).chain(self.lost_in_drafts().into_keys().cloned());
        self.has_lost_a_chunk().then(|| self.describe_lost(lost()))?
    }

    fn describe_lost(&self, mut lost: impl Iterator<Item = String>) -> Option<LostBatches> {
        let named = Some(Vec::from_iter(lost.by_ref().take(NAMED_MAX))).filter(|it| !it.is_empty())?;
        let mut described = LostBatches::new((named.len() + lost.count()) as u64, named);
        for (name, draft) in self.listed_drafts() {
            let own = described
                .batches
                .iter()
                .filter(|id| draft.batch(id).is_some_and(|it| self.is_batch_lost(it)));
            let own = Vec::from_iter(BTreeSet::from_iter(own.map(String::as_str))).join(", ");
            if !own.is_empty() {
                described.ways_out += &format!(". To send or withdraw {own}, add `--draft {name}`");
            }
        }
        Some(described)
    }

    /// Those of drafts. Of two with one id, that of the [first draft](Self::draft_that_lost).
    pub fn lost_in_drafts(&self) -> BTreeMap<&String, &Batch> {
        let lost = Vec::from_iter(self.draft_batches().filter(|(_, batch)| self.is_batch_lost(batch)));
        lost.into_iter().rev().map(|(id, batch)| (id, &**batch)).collect()
    }

    /// Whether any batch may be lost. It is quicker than to look up each batch's files.
    pub fn has_lost_a_chunk(&self) -> bool {
        self.files
            .holdings()
            .keys()
            .any(|(content, holders)| *content == Content::Chunk && self.are_gone(holders))
    }

    /// The first draft that has a lost batch with this id, unless a restore awaits such a batch.
    pub fn draft_that_lost(&self, id: &str) -> Option<&str> {
        let mut drafts = self.drafts.open().iter().filter(|_| !self.awaits(id));
        drafts
            .find(|(_, it)| it.batch(id).is_some_and(|it| self.is_batch_lost(it)))
            .map(|(name, _)| name.as_str())
    }

    /// Those of them that the run in progress waits for.
    pub fn lost_input(&self) -> Option<LostBatches> {
        self.run(Slot::Live).filter(|run| run.attempt.is_none())?;
        let to_rewrite = self.purge_to_rewrite().into_iter().flat_map(|_| self.lost_in_drafts().into_keys());
        let to_load = self.with_waiting_draft().lost_among(self.input_of(Slot::Live).batches.iter());
        self.describe_lost(to_load.chain(to_rewrite.cloned()))
    }

    /// Whether some of these chunks is on no node that is up.
    pub fn is_out_of_reach(&self, chunks: &[Chunk]) -> bool {
        chunks
            .iter()
            .any(|chunk| !self.files.recorded()[&chunk.file].holders.iter().any(|node| self.is_up(*node)))
    }

    /// What the next attempt of a run has to load.
    pub(crate) fn input_of(&self, slot: Slot) -> crate::Changeset {
        let held = self.run(slot).and_then(|run| run.closure.as_ref()).filter(|it| !self.is_unreachable(it));
        self.changes_lacking(slot, &held.cloned().unwrap_or_default())
    }

    fn lost_among<'a>(&self, ids: impl Iterator<Item = &'a String>) -> std::vec::IntoIter<String> {
        self.in_sequence(ids.filter(|id| self.is_batch_lost(&self.inputs.batches[*id]))).into_iter()
    }

    pub(crate) fn refill_batch(
        &mut self,
        job: JobId,
        id: &str,
        (old, new): (&[Chunk], &[NewChunk]),
        (rows_hash, is_relabelled): ([u8; 32], bool),
    ) -> Result<(), Refusal> {
        let triples = new.iter().map(|chunk| chunk.triples).sum();
        let has_it =
            |(_, draft): &(String, Arc<crate::Draft>)| draft.batch(id).is_some_and(|it| it.chunks == old);
        if let Some((name, _)) = self.drafts.open().clone().into_iter().find(has_it) {
            return self.refill_in_draft(
                &name,
                (job, id),
                new,
                Refilled { rows_hash, labels_from: 0, triples },
            );
        }
        let batch = self.batch(id)?.clone();
        if batch.chunks != old {
            return Err(Refusal::Superseded);
        }
        self.finish(job)?;
        let reason = format!("batch {id} was refilled");
        let run = self.runs.main().run.clone();
        let checkpoint = run.as_ref().and_then(|run| run.closure.as_ref());
        let has_old_labels = is_relabelled
            && checkpoint
                .into_iter()
                .chain(self.runs.main().closures.values().next_back())
                .any(|it| it.batches.contains(batch.sequence));
        let mut changesets = self.attempt(Slot::Live).into_iter().flat_map(|attempt| &attempt.changesets);
        // What a purge has rewritten may keep some of the old chunks.
        let starts_over = has_old_labels
            || self.running_purge().is_some()
            || (is_relabelled && !self.runs.datasets().is_empty());
        if starts_over || changesets.any(|it| it.may_load(id, batch.sequence)) {
            self.end_attempt(Slot::Live, &reason);
        }
        if starts_over && run.is_some() {
            self.start_over(&reason);
        }
        self.drafts.open().clone().keys().for_each(|draft| self.forget_closure_of(draft, &reason));
        if has_old_labels {
            self.runs.note_old_labels(self.latest().version + 1);
        }
        if let Some(purge) = &mut self.inputs.purge {
            purge.rewritten = None;
        }
        let chunks = new.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
        self.set_chunks(id, chunks);
        let as_before = batch.refilled.map_or(0, |it| it.labels_from);
        let labels_from = if is_relabelled { self.latest().version + 1 } else { as_before };
        Arc::make_mut(&mut self.inputs.batches[id]).refilled =
            Some(Box::new(Refilled { rows_hash, labels_from, triples }));
        Ok(())
    }

    /// A withdrawn batch that is lost is given up, so that backups and the removal of nodes do not wait for it.
    pub(crate) fn give_up_if_lost(&mut self, id: &str) {
        if self.inputs.purge.is_none() && self.is_batch_lost(&self.inputs.batches[id]) {
            self.set_chunks(id, Vec::new());
        }
    }

    fn set_chunks(&mut self, id: &str, chunks: Vec<Chunk>) {
        let batch = Arc::make_mut(&mut self.inputs.batches[id]);
        let old = std::mem::replace(&mut batch.chunks, chunks);
        batch.replaces = old.first().map(|chunk| chunk.file);
        self.drop_unused_chunks();
    }
}
