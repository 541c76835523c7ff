//! What the next version is to be the closure of: the saved batches, less the withdrawn, under the rules.
//!
//! Invariant: every change here takes effect in the very next version. While an attempt holds the seal
//! it can take in nothing more, so changes are refused until it has published or ended. A run's guard does
//! the same to those changes that would undo its work, and outlasts the attempt.
//!
//! Batches take effect in the order in which they are recorded here, which their sequence numbers give.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::{BatchKind, Effect, ListedBatch, Purged, Source};

use crate::{Catalog, Content, FileId, JobId, NewFile, Outcome, Purpose, Refusal, Rules, RulesId, Slot};

/// A retry that comes after so many other updates is not told what its batch did.
const EFFECTS_KEPT: usize = 10_000;

/// A saved batch. Its record is kept for good, and its files until a purge, even once it is withdrawn.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Tells a repeated upload from a conflicting one.
    #[serde(with = "serde_bytes")]
    pub content_hash: [u8; 32],
    /// Its parts, in the order in which they take effect.
    pub chunks: Vec<Chunk>,
    /// Its place in the order of batches, from 1.
    pub sequence: u64,
    /// How it was sent.
    pub source: Source,
    /// The first version that holds it.
    pub version: u64,
    /// The first version that leaves it out.
    pub withdrawn: Option<u64>,
    /// What is left of it, if it is from before a purge.
    pub purged: Option<Purged>,
    /// If its chunks were once lost, the first of them. The present ones then have the same rows, unless it was given up.
    #[serde(default)]
    pub replaces: Option<FileId>,
}

/// A batch that is being saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// Tells a repeated upload from a conflicting one.
    pub content_hash: [u8; 32],
    /// Its parts, in order.
    pub chunks: Vec<NewChunk>,
    /// How it was sent.
    pub source: Source,
    /// It is refused if a batch or withdrawal is on record that this version lacks.
    pub if_match: Option<u64>,
    /// It is refused if a batch has been saved after the one with this sequence number.
    pub if_after: Option<u64>,
    /// It is refused unless the catalog is still at this position.
    pub if_at: Option<Position>,
}

/// A place in the order of changes. Two catalogs at one position have the same batches, withdrawals and rules for their next version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    version: u64,
    sequence: u64,
    /// How many are waiting for the next version.
    withdrawals: usize,
    rules: RulesId,
}

impl Upload {
    /// Whether it is neither a replacement nor a patch.
    pub fn only_adds(&self) -> bool {
        self.source.kind == BatchKind::Add
    }
}

/// A part of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Where it is.
    pub file: FileId,
    /// How many triples it has.
    pub triples: u64,
}

/// A part of a batch that is being saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewChunk {
    /// Its file and copies.
    pub file: NewFile,
    /// How many triples it has.
    pub triples: u64,
}

impl Batch {
    /// How many triples it was sent with.
    pub fn triples(&self) -> u64 {
        self.purged.map_or_else(|| self.chunks.iter().map(|chunk| chunk.triples).sum(), |it| it.triples_sent)
    }

    /// The version of the last purge that has rewritten it.
    pub fn purged_in(&self) -> Option<u64> {
        self.purged?.version
    }

    /// Whether purges have taken any triples out of it.
    pub fn has_lost_triples(&self) -> bool {
        self.purged.is_some_and(|purged| purged.triples_left < purged.triples_sent)
    }

    /// Whether its chunks are known to have all that it was sent with. A purge may have taken some away.
    pub fn is_as_sent(&self) -> bool {
        self.purged.is_none_or(|Purged { triples_sent, triples_left, version }| {
            version.is_none() || (self.source.kind == BatchKind::Add && triples_left == triples_sent)
        })
    }

    /// Whether its chunk `file` may delete or clear. A replacement clears its graph in its first.
    pub fn may_remove_in(&self, file: FileId) -> bool {
        match self.source.kind {
            _ if self.purged_in().is_some() => false,
            BatchKind::Add => false,
            BatchKind::Replace => self.chunks.first().is_some_and(|first| first.file == file),
            BatchKind::Patch => true,
        }
    }

    /// What a client is told about it.
    pub fn acknowledgement(&self, id: &str) -> tessera_api::Batch {
        let Self { version, sequence, .. } = *self;
        tessera_api::Batch { batch: id.to_owned(), triples: self.triples(), version, sequence }
    }

    /// Whether it is one of the changes of a draft, and so in no version yet.
    pub fn is_in_draft(&self) -> bool {
        self.version == 0
    }

    /// Whether `version` holds it.
    pub fn is_held_by(&self, version: u64) -> bool {
        (self.version..self.withdrawn.unwrap_or(u64::MAX)).contains(&version)
    }

    /// Whether `version` holds it, and an earlier one did.
    pub(crate) fn is_carried_into(&self, version: u64) -> bool {
        self.version < version && self.withdrawn.is_none_or(|withdrawn| withdrawn > version)
    }

    pub(crate) fn saved(&self, created: bool) -> Outcome {
        Outcome::Saved { created, triples: self.triples(), version: self.version, sequence: self.sequence }
    }
}

impl Catalog {
    /// The record of a batch.
    pub fn batch(&self, id: &str) -> Result<&Batch, Refusal> {
        let missing =
            || if self.awaits(id) { Refusal::Restoring } else { Refusal::UnknownBatch(id.to_owned()) };
        self.batches.get(id).map(Arc::as_ref).ok_or_else(missing)
    }

    /// The batches that the next version must hold.
    pub fn live_batches(&self) -> impl Iterator<Item = &String> {
        self.batches.iter().filter(|(_, batch)| batch.withdrawn.is_none()).map(|(id, _)| id)
    }

    /// The batches whose saving or withdrawal no version lists yet.
    pub fn pending_batches(&self) -> impl Iterator<Item = (&String, &Batch)> {
        self.main.pending.iter().map(|id| (id, &*self.batches[id]))
    }

    /// All that a client may know about a batch.
    pub fn listed(&self, id: &str, batch: &Batch) -> ListedBatch {
        let bytes =
            batch.chunks.iter().filter_map(|chunk| self.files.get(&chunk.file)).map(|file| file.bytes).sum();
        ListedBatch {
            batch: batch.acknowledgement(id),
            source: Source { traces: Default::default(), ..batch.source.clone() },
            bytes,
            withdrawn: batch.withdrawn,
            purged: batch.purged,
            lost: self.is_batch_lost(batch),
        }
    }

    /// `batches` in the order in which they take effect.
    pub fn in_sequence<'a>(&self, batches: impl IntoIterator<Item = &'a String>) -> Vec<String> {
        let mut batches = Vec::from_iter(batches.into_iter().cloned());
        batches.sort_by_cached_key(|id| self.batches[id].sequence);
        batches
    }

    /// Whether the next version would differ from the latest in its batches or rules.
    pub fn has_news(&self) -> bool {
        if self.is_restoring() {
            return !self.awaits_any();
        }
        self.main.rules != *self.rules_of(self.latest())
            || !self.main.pending.is_empty()
            || self.main.has_old_labels
    }

    /// Where the next change would come.
    pub fn position(&self) -> Position {
        Position {
            version: self.latest().version,
            sequence: self.last_sequence,
            withdrawals: self.pending_batches().filter(|(_, batch)| batch.withdrawn.is_some()).count(),
            rules: RulesId::of(&self.main.rules),
        }
    }

    /// Whether changes to the next version are being refused.
    fn is_sealed(&self) -> bool {
        self.attempt(Slot::Live).is_some_and(|attempt| attempt.sealed)
    }

    pub(crate) fn save_batch(&mut self, job: JobId, id: &str, upload: &Upload) -> Result<Outcome, Refusal> {
        let &Upload { content_hash, ref chunks, ref source, if_match, if_after, if_at } = upload;
        if let Some(before) = self.batches.get(id).cloned() {
            return self.repeat_batch(job, id, &before, upload);
        }
        if if_after.is_some_and(|sequence| self.last_sequence > sequence)
            || if_at.is_some_and(|it| it != self.position())
        {
            return Err(Refusal::Changed(self.latest().version));
        }
        let restored = self.restore.as_mut().and_then(|restore| restore.awaited.remove(id));
        if restored.as_ref().is_some_and(|before| before.content_hash != content_hash) {
            return Err(Refusal::Conflict(id.to_owned()));
        }
        // A client's text has the same hash as the backup's chunks, but also has what a purge has taken out of them.
        if restored.is_some() && self.jobs.get(&job).is_some_and(|job| job.purpose == Purpose::Upload) {
            return Err(Refusal::Restoring);
        }
        if restored.is_none() {
            self.check_unlike_drafts(id, upload)?;
        }
        self.check_unchanged(if_match)?;
        self.check_unsealed()?;
        if source.kind != BatchKind::Add {
            // It may take a triple from its last graph, which would undo the run's work.
            self.check_unguarded()?;
            // What it cleared would be neither in the purge's version nor erased, since withdrawing it brings that back.
            if self.purge.is_some() {
                return Err(Refusal::Purging);
            }
        }
        self.finish(job)?;
        let chunks = chunks.iter().map(|chunk| self.add_chunk(job, chunk)).collect::<Result<_, _>>()?;
        let created = restored.is_none();
        let record = restored.unwrap_or_else(|| {
            self.last_sequence += 1;
            let (sequence, version) = (self.last_sequence, self.next_version());
            Batch { content_hash, sequence, source: source.clone(), version, ..Batch::default() }
        });
        let mut batch = Batch { chunks, ..record };
        if let Some(replaced) = self.restore.as_mut().and_then(|restore| restore.left_here.remove(id)) {
            replaced.iter().for_each(|chunk| drop(self.files.remove(&chunk.file)));
            let triples_left = batch.chunks.iter().map(|chunk| chunk.triples).sum();
            batch.purged = batch.purged.map(|purged| Purged { triples_left, ..purged });
        }
        let outcome = batch.saved(created);
        self.free_id_in_drafts(id, batch.sequence);
        self.record_batch(id, batch);
        Ok(outcome)
    }

    /// The outcome of an upload under the id of a batch that was saved `before`.
    pub(crate) fn repeat_batch(
        &mut self,
        job: JobId,
        id: &str,
        before: &Batch,
        upload: &Upload,
    ) -> Result<Outcome, Refusal> {
        if before.content_hash != upload.content_hash {
            return Err(Refusal::Conflict(id.to_owned()));
        }
        self.close(job);
        Ok(before.saved(false))
    }

    pub(crate) fn record_batch(&mut self, id: &str, batch: Batch) {
        if batch.withdrawn.unwrap_or(batch.version) > self.latest().version {
            self.main.pending.insert(id.to_owned());
        }
        self.batches.insert(id.to_owned(), Arc::new(batch));
    }

    pub(crate) fn add_chunk(&mut self, job: JobId, new: &NewChunk) -> Result<Chunk, Refusal> {
        self.add_new_file(job, &new.file, Content::Chunk)?;
        Ok(Chunk { file: new.file.label.id, triples: new.triples })
    }

    /// What a batch did, if that has been noted and is still kept.
    pub fn effect(&self, batch: &tessera_api::Batch) -> Option<Effect> {
        self.effects.get(&(batch.sequence, batch.batch.clone())).copied()
    }

    pub(crate) fn note_effect(&mut self, id: &str, effect: Effect) -> Result<(), Refusal> {
        self.effects.insert((self.batch(id)?.sequence, id.to_owned()), effect);
        if self.effects.len() > EFFECTS_KEPT {
            self.effects = self.effects.without_min().1;
        }
        Ok(())
    }

    pub(crate) fn withdraw(&mut self, id: &str, if_match: Option<u64>) -> Result<u64, Refusal> {
        let batch = self.batch(id)?;
        if let Some(version) = batch.withdrawn {
            self.give_up_if_lost(id);
            return Ok(version);
        }
        match (batch.purged.is_some(), self.is_batch_lost(batch), &self.purge) {
            (true, false, _) => return Err(Refusal::Purged(id.to_owned())),
            (true, true, Some(_)) => return Err(Refusal::PurgeNeeds(id.to_owned())),
            _ => {}
        }
        self.check_unchanged(if_match)?;
        self.check_unsealed()?;
        let version = self.next_version();
        let batch = Batch { withdrawn: Some(version), ..Batch::clone(batch) };
        self.record_batch(id, batch);
        self.set_back_for_withdrawal(id)?;
        self.give_up_if_lost(id);
        Ok(version)
    }

    pub(crate) fn set_rules(&mut self, rules: &Rules, at_ms: u64) -> Result<u64, Refusal> {
        self.check_unsealed()?;
        self.check_own_id(rules)?;
        self.change_rules(rules, at_ms);
        self.set_back_for_rules()?;
        Ok(self.next_version())
    }

    /// Whether `version` has been published, and with every batch and withdrawal that is on record.
    pub fn has_all_changes(&self, version: u64) -> bool {
        let mut later = self.main.versions.range(version..).skip(1);
        (self.version(version).is_some() && !self.is_restoring() && self.main.pending.is_empty())
            && !self.main.has_old_labels
            && later.all(|(_, record)| record.batches.is_empty() && record.withdrawn.is_empty())
    }

    /// Refuses unless the version `since`, if one is given, [has all changes](Self::has_all_changes).
    pub fn check_unchanged(&self, since: Option<u64>) -> Result<(), Refusal> {
        since.filter(|version| !self.has_all_changes(*version)).map_or(Ok(()), |it| Err(Refusal::Changed(it)))
    }

    fn check_unsealed(&self) -> Result<(), Refusal> {
        if self.is_sealed() { Err(Refusal::Sealed) } else { self.check_no_publication() }
    }
}
