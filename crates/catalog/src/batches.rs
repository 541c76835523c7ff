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

use crate::refusal::require;
use crate::{
    Catalog, Content, FileId, JobId, NewFile, Outcome, Purpose, Refusal, Rules, RulesId, Slot, planted,
};

/// A retry that comes after so many other updates is not told what its batch did.
const EFFECTS_KEPT: usize = 10_000;
/// What a string takes beside its text.
const STRING_BYTES: usize = 48;
/// What a map of strings takes once it has an entry.
const MAP_BYTES: usize = 512;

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
    /// Its sender has found that no batch up to this sequence number has its id. It is refused if a later one has been sealed.
    pub new_through: u64,
    /// Its parts, if they are in the pack of a group.
    pub packed: Vec<Chunk>,
}

/// A place in the order of changes. Two catalogs at one position have the same batches, labels, withdrawals and rules for their next version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    version: u64,
    sequence: u64,
    /// How many are waiting for the next version.
    withdrawals: usize,
    rules: RulesId,
    #[serde(default)]
    labels_from: u64,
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
    /// Where in that file, if the file is a *pack*: small chunks, one after another.
    #[serde(default)]
    pub part: Option<Part>,
}

/// The place of a chunk in a pack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Where it begins.
    pub offset: u32,
    /// Its size.
    pub bytes: u32,
    /// That of `checksum`.
    pub seed: u64,
    /// Of its bytes. It stays the same when a chunk moves into a pack, so a backup knows the chunk again.
    pub checksum: u64,
}

impl Chunk {
    /// Tells it from any other, given the checksums of its `file`.
    pub fn checksum(&self, file: crate::Checksums) -> u64 {
        self.part.map_or(file.whole, |part| part.checksum)
    }
}

impl Part {
    /// Whether these are its bytes.
    pub fn has(&self, bytes: &[u8]) -> bool {
        xxhash_rust::xxh3::xxh3_64_with_seed(bytes, self.seed) == self.checksum
    }
}

/// The memory of some strings.
pub fn texts_bytes<'a>(texts: impl IntoIterator<Item = &'a String>) -> usize {
    texts.into_iter().map(|text| STRING_BYTES + text.len()).sum()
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
        match self.purged {
            Some(purged) => purged.triples_sent,
            // It may have been lost, and given up.
            None if self.withdrawn.is_some() && self.chunks.is_empty() => self.triples_hashed(),
            None => self.chunks.iter().map(|chunk| chunk.triples).sum(),
        }
    }

    /// How many triples its content hash is of. The second half of that hash is their number.
    pub fn triples_hashed(&self) -> u64 {
        u64::from_le_bytes(*self.content_hash[16..].first_chunk().expect("16 bytes"))
    }

    /// The last version that is the first to hold it, or to leave it out.
    pub fn changed_in(&self) -> u64 {
        self.withdrawn.unwrap_or(self.version)
    }

    /// The memory of one copy of this record under its `id`, with the records of its chunks.
    pub fn record_bytes(&self, id: &String) -> usize {
        let Source { graph, sender, prefixes, imports, traces, .. } = &self.source;
        let names = prefixes.0.iter().flat_map(|(prefix, namespace)| [prefix, namespace]);
        let texts = [id, sender]
            .into_iter()
            .chain(graph)
            .chain(imports)
            .chain(&traces.request)
            .chain(names)
            .chain(traces.reach.iter().flat_map(|it| it.texts()));
        let chunks = self.chunks.len() * size_of::<(Chunk, FileId, crate::File)>();
        size_of::<Self>() + texts_bytes(texts) + chunks + if prefixes.0.is_empty() { 0 } else { MAP_BYTES }
    }

    /// The version of the last purge that has rewritten it as a live batch.
    pub fn purged_in(&self) -> Option<u64> {
        self.purged?.version.filter(|version| *version > 0)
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

    /// Whether its `chunk` may delete or clear. A replacement clears its graph in its first.
    pub fn may_remove_in(&self, chunk: &Chunk) -> bool {
        match self.source.kind {
            _ if self.purged_in().is_some() => false,
            BatchKind::Add => false,
            BatchKind::Replace => self.chunks.first() == Some(chunk),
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
    /// The record of a batch, if it is open.
    pub fn batch(&self, id: &str) -> Result<&Batch, Refusal> {
        let missing =
            || if self.awaits(id) { Refusal::Restoring } else { Refusal::UnknownBatch(id.to_owned()) };
        self.batches.get(id).map(Arc::as_ref).ok_or_else(missing)
    }

    /// The batches with open records that the next version must hold.
    pub fn live_batches(&self) -> impl Iterator<Item = &String> {
        self.batches.iter().filter(|(_, batch)| batch.withdrawn.is_none()).map(|(id, _)| id)
    }

    /// The batches whose saving or withdrawal no version lists yet.
    pub fn pending_batches(&self) -> impl Iterator<Item = (&String, &Batch)> {
        self.main.pending.iter().map(|id| (id, &*self.batches[id]))
    }

    /// Roughly the memory of one copy of their records.
    pub fn pending_bytes(&self) -> u64 {
        if self.main.pending.is_empty() { 0 } else { self.pending_bytes }
    }

    /// The size of a chunk.
    pub fn chunk_bytes(&self, chunk: &Chunk) -> u64 {
        chunk.part.map_or_else(|| self.files.get(&chunk.file).map_or(0, |it| it.bytes), |it| it.bytes.into())
    }

    /// All that a client may know about a batch.
    pub fn listed(&self, id: &str, batch: &Batch) -> ListedBatch {
        let bytes = batch.chunks.iter().map(|chunk| self.chunk_bytes(chunk)).sum();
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
            || self.have_datasets_news()
    }

    /// Where the next change would come.
    pub fn position(&self) -> Position {
        Position {
            version: self.latest().version,
            sequence: self.last_sequence,
            withdrawals: self.pending_batches().filter(|(_, batch)| batch.withdrawn.is_some()).count(),
            rules: RulesId::of(&self.main.rules),
            labels_from: self.main.labels_from,
        }
    }

    /// Whether changes to the next version are being refused.
    pub fn is_sealed(&self) -> bool {
        let waits = |run: &crate::Run| run.finished.is_some() || self.main.next_draft.is_some();
        self.attempt(Slot::Live).is_some_and(|attempt| attempt.sealed)
            || self.main.run.as_ref().is_some_and(waits)
    }

    pub(crate) fn save_batch(&mut self, job: JobId, id: &str, upload: &Upload) -> Result<Outcome, Refusal> {
        let &Upload { content_hash, ref chunks, ref source, if_match, if_after, if_at, .. } = upload;
        if let Some(before) = self.batches.get(id).cloned() {
            return self.repeat_batch(job, id, &before, upload);
        }
        self.check_id_is_new(upload)?;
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
        if restored.is_none() && self.awaits_parts() {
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
        let own = chunks.iter().map(|chunk| self.add_chunk(job, chunk));
        let chunks: Vec<_> = own.chain(upload.packed.iter().copied().map(Ok)).collect::<Result<_, _>>()?;
        require(chunks.iter().all(|it| it.file.job == job && self.files.contains_key(&it.file)), "its pack")?;
        let created = restored.is_none();
        let record = restored.unwrap_or_else(|| {
            self.last_sequence += 1;
            let (sequence, version) = (self.last_sequence, self.next_version());
            Batch { content_hash, sequence, source: source.clone(), version, ..Batch::default() }
        });
        let mut batch = Batch { chunks, ..record };
        let replaces_chunks = self.restore.as_mut().is_some_and(|it| it.left_here.remove(id).is_some());
        if replaces_chunks {
            let triples_left = batch.chunks.iter().map(|chunk| chunk.triples).sum();
            batch.purged = batch.purged.map(|purged| Purged { triples_left, ..purged });
        }
        let outcome = batch.saved(created);
        self.free_id_in_drafts(id, batch.sequence);
        self.record_batch(id, batch);
        if replaces_chunks {
            self.drop_unused_chunks();
        }
        Ok(outcome)
    }

    /// Refuses an upload whose id may be that of a sealed batch.
    pub(crate) fn check_id_is_new(&self, upload: &Upload) -> Result<(), Refusal> {
        let may_be = upload.new_through < self.ledger.end().sequence && !planted("unchecked-sealed-id");
        if may_be { Err(Refusal::Superseded) } else { Ok(()) }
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

    pub(crate) fn save_batches(
        &mut self,
        job: JobId,
        pack: &NewFile,
        batches: &[(String, Upload)],
    ) -> Result<(), Refusal> {
        self.check_unsealed()?;
        self.add_new_file(job, pack, Content::Chunk)?;
        let mut is_used = false;
        for (id, upload) in batches {
            let mut next = self.clone();
            if let Ok(Outcome::Saved { created: true, .. }) = next.save_batch(job, id, upload) {
                // The job stays open for the others.
                *self = Self { jobs: std::mem::take(&mut self.jobs), ..next };
                is_used |= !upload.packed.is_empty();
            }
        }
        if !is_used {
            self.files.remove(&pack.label.id);
        }
        self.finish(job).map(drop)
    }

    pub(crate) fn record_batch(&mut self, id: &str, batch: Batch) {
        if batch.changed_in() > self.latest().version {
            self.pending_bytes = self.pending_bytes() + batch.record_bytes(&id.to_owned()) as u64;
            self.main.pending.insert(id.to_owned());
        }
        self.batches.insert(id.to_owned(), Arc::new(batch));
    }

    pub(crate) fn add_chunk(&mut self, job: JobId, new: &NewChunk) -> Result<Chunk, Refusal> {
        self.add_new_file(job, &new.file, Content::Chunk)?;
        Ok(Chunk { file: new.file.label.id, triples: new.triples, part: None })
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
        let mut later = self.main.versions.range(version.saturating_add(1)..);
        (self.version(version).is_some() || version <= self.ledger.end().version)
            && (version >= self.ledger.last_change && !self.is_restoring() && self.main.pending.is_empty())
            && !self.main.has_old_labels
            && later.all(|(_, record)| record.batches.is_empty() && record.withdrawn.is_empty())
    }

    /// Refuses unless the version `since`, if one is given, [has all changes](Self::has_all_changes).
    pub fn check_unchanged(&self, since: Option<u64>) -> Result<(), Refusal> {
        since.filter(|version| !self.has_all_changes(*version)).map_or(Ok(()), |it| Err(Refusal::Changed(it)))
    }

    pub(crate) fn check_unsealed(&self) -> Result<(), Refusal> {
        if self.is_sealed() { Err(Refusal::Sealed) } else { self.check_no_publication() }
    }
}
