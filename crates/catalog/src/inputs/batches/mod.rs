//! What the next version is to be the closure of: the saved batches, less the withdrawn, under the rules.
//!
//! Invariant: every change here takes effect in the very next version. While an attempt holds the seal
//! it can take in nothing more, so changes are refused until it has published or ended. A run's guard does
//! the same to those changes that would undo its work, and outlasts the attempt.
//!
//! Batches take effect in the order in which they are recorded here, which their sequence numbers give.

mod held;
mod record;

use std::sync::Arc;

use tessera_api::{BatchKind, Effect, ListedBatch, Purged, Source};

pub use self::held::HeldBatch;
pub use self::record::{Batch, Chunk, NewChunk, Part, Position, Upload, texts_bytes};
use crate::refusal::require;
use crate::{Catalog, Content, JobId, NewFile, Outcome, Purpose, Refusal, Rules, RulesId, planted};

/// A retry that comes after so many other updates is not told what its batch did.
const EFFECTS_KEPT: usize = 10_000;

impl Catalog {
    /// Numbers the draft's batches on from `after`.
    pub(crate) fn append(&mut self, draft: &crate::Draft, after: u64) {
        let (version, contents) = (self.next_version(), draft.contents());
        for (sequence, (id, batch)) in (after + 1..).zip(&contents.batches) {
            self.inputs.last_sequence = sequence;
            let withdrawn = contents.withdrawn.contains(id).then_some(version);
            let link = Some(self.next_link(id, batch.source.saved_ms));
            self.record_batch(id, Batch { sequence, link, version, withdrawn, ..Batch::clone(batch) });
        }
        for id in &contents.withdrawn {
            if let Some(batch) =
                self.batch(id).ok().filter(|it| it.withdrawn.is_none() && it.may_leave_in_draft())
            {
                self.record_batch(id, Batch { withdrawn: Some(version), ..batch.clone() });
            }
        }
    }

    /// The record of a batch, if it is open.
    pub fn batch(&self, id: &str) -> Result<&Batch, Refusal> {
        let missing =
            || if self.awaits(id) { Refusal::Restoring } else { Refusal::UnknownBatch(id.to_owned()) };
        self.inputs.batches.get(id).map(Arc::as_ref).ok_or_else(missing)
    }

    /// The batches with open records that the next version must hold.
    pub fn live_batches(&self) -> impl Iterator<Item = &String> {
        self.inputs.batches.iter().filter(|(_, batch)| batch.withdrawn.is_none()).map(|(id, _)| id)
    }

    /// The batches whose saving or withdrawal no version lists yet.
    pub fn pending_batches(&self) -> impl Iterator<Item = (&String, &Batch)> {
        self.runs.main().pending.iter().map(|id| (id, &*self.inputs.batches[id]))
    }

    /// Roughly the memory of one copy of their records.
    pub fn pending_bytes(&self) -> u64 {
        if self.runs.main().pending.is_empty() { 0 } else { self.inputs.pending_bytes }
    }

    /// The size of a chunk.
    pub fn chunk_bytes(&self, chunk: &Chunk) -> u64 {
        chunk.part.map_or_else(
            || self.files.recorded().get(&chunk.file).map_or(0, |it| it.bytes),
            |it| it.bytes.into(),
        )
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
            folded: batch.folded,
            lost: self.is_batch_lost(batch),
        }
    }

    /// `batches` in the order in which they take effect.
    pub fn in_sequence<'a>(&self, batches: impl IntoIterator<Item = &'a String>) -> Vec<String> {
        let mut batches = Vec::from_iter(batches.into_iter().cloned());
        batches.sort_by_cached_key(|id| self.inputs.batches[id].sequence);
        batches
    }

    /// Whether the next version would differ from the latest in its batches, its rules or the release that makes it.
    pub fn has_news(&self) -> bool {
        if self.is_restoring() {
            return !self.awaits_any();
        }
        self.runs.main().rules != *self.rules_of(self.latest())
            || !self.runs.main().pending.is_empty()
            || self.is_rebuild_due()
            || self.have_datasets_news()
    }

    /// Where the next change would come.
    pub fn position(&self) -> Position {
        Position {
            version: self.latest().version,
            sequence: self.inputs.last_sequence,
            withdrawals: self.pending_batches().filter(|(_, batch)| batch.withdrawn.is_some()).count(),
            rules: RulesId::of(&self.runs.main().rules),
            labels_from: self.runs.main().labels_from,
        }
    }

    pub(crate) fn save_batch(&mut self, job: JobId, id: &str, upload: &Upload) -> Result<Outcome, Refusal> {
        let &Upload { content_hash, ref chunks, ref source, if_match, if_after, if_at, .. } = upload;
        if let Some(before) = self.inputs.batches.get(id).cloned() {
            return self.repeat_batch(job, id, &before, upload);
        }
        // A client's text has the same hash as the backup's chunks, but also has what a purge has taken out of them.
        let is_of_backup = self.inputs.restore.as_ref().is_some_and(|it| it.awaited.contains_key(id))
            && self.files.jobs().get(&job).is_none_or(|job| job.purpose != Purpose::Upload);
        if self.is_restoring() && !is_of_backup {
            return Err(Refusal::Restoring);
        }
        self.check_id_is_new(upload)?;
        if upload.hold.is_some() {
            return self.hold(None, (job, id), upload);
        }
        self.check_none_after(if_after)?;
        let is_replaced = upload.if_replacements.is_some_and(|it| it != self.inputs.replacements);
        if is_replaced || if_at.is_some_and(|it| it != self.position()) {
            return Err(Refusal::Changed(self.latest().version));
        }
        // Its sender has found that base to be the head, which no later batch has changed. A restore brings records as they are.
        let base =
            source.difference().filter(|_| !self.awaits(id)).and_then(|it| self.inputs.batches.get(&it.base));
        if base.is_some_and(|it| it.withdrawn.is_some()) {
            return Err(Refusal::Changed(self.latest().version));
        }
        self.save_held(None, id, upload)?;
        let restored = self.inputs.restore.as_mut().and_then(|restore| restore.awaited.remove(id));
        if restored.as_ref().is_some_and(|before| before.content_hash != content_hash) {
            return Err(Refusal::Conflict(id.to_owned()));
        }
        if restored.is_none() {
            self.check_not_in_other_draft(None, id)?;
        }
        self.check_unchanged(if_match)?;
        let triples =
            chunks.iter().map(|it| it.triples).chain(upload.packed.iter().map(|it| it.triples)).sum();
        self.check_room_for(triples)?;
        self.take_room(triples);
        if source.kind != BatchKind::Add {
            // It may take a triple from its last graph, which would undo the run's work.
            self.check_unguarded()?;
        }
        if self.does_purge_hold(source.kind) {
            // What it took away would be neither in the purge's version nor erased.
            return Err(Refusal::Purging);
        }
        self.finish(job)?;
        let own = chunks.iter().map(|chunk| self.add_chunk(job, chunk));
        let chunks: Vec<_> = own.chain(upload.packed.iter().copied().map(Ok)).collect::<Result<_, _>>()?;
        require(
            chunks.iter().all(|it| it.file.job == job && self.files.recorded().contains_key(&it.file)),
            "its pack",
        )?;
        let created = restored.is_none();
        let record = restored.unwrap_or_else(|| {
            self.inputs.last_sequence += 1;
            let (sequence, version) = (self.inputs.last_sequence, self.next_version());
            let link = Some(self.next_link(id, source.saved_ms));
            Batch { content_hash, sequence, link, source: source.clone(), version, ..Batch::default() }
        });
        let mut batch = Batch { chunks, uploaded_by: Some(job), ..record };
        let replaces_chunks =
            self.inputs.restore.as_mut().is_some_and(|it| it.left_here.remove(id).is_some());
        if replaces_chunks {
            let triples_left = batch.chunks.iter().map(|chunk| chunk.triples).sum();
            batch.purged = batch.purged.map(|purged| Purged { triples_left, ..purged });
        }
        let outcome = batch.saved(created);
        if source.traces.is_erasure {
            self.settings.note_access_change();
        }
        self.add_lists(&upload.blocks, source.saved_ms);
        self.free_id_in_drafts(id, batch.sequence);
        self.record_batch(id, batch);
        if replaces_chunks {
            self.drop_unused_chunks();
        }
        Ok(outcome)
    }

    /// Refuses an upload whose id may be that of a sealed batch.
    pub(crate) fn check_id_is_new(&self, upload: &Upload) -> Result<(), Refusal> {
        let may_be =
            upload.new_through < self.inputs.ledger.end().sequence && !planted("unchecked-sealed-id");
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
        self.check_room_for(1)?;
        self.add_new_file(job, pack, Content::Chunk)?;
        let mut is_used = false;
        for (id, upload) in batches {
            let mut next = self.clone();
            if let Ok(Outcome::Saved { created: true, .. }) = next.save_batch(job, id, upload) {
                // The job stays open for the others.
                next.files.keep_jobs_of(&self.files);
                *self = next;
                is_used |= !upload.packed.is_empty();
            }
        }
        if !is_used {
            self.files.forget(pack.label.id);
        }
        self.finish(job).map(drop)
    }

    pub(crate) fn record_batch(&mut self, id: &str, batch: Batch) {
        if batch.withdrawn.is_none() && batch.source.is_replacing_file(id) {
            let graph = xxhash_rust::xxh3::xxh3_64(batch.source.graph.as_deref().unwrap_or("").as_bytes());
            let (rows, largest) = (batch.delivered_triples(), &mut self.inputs.largest_source);
            if graph == largest.0 || rows > largest.1 {
                *largest = (graph, rows);
            }
        }
        if batch.changed_in() > self.latest().version {
            self.inputs.pending_bytes = self.pending_bytes() + batch.record_bytes(&id.to_owned()) as u64;
            self.runs.set_pending(id, true);
        }
        self.inputs.replacements += u64::from(batch.source.is_replacing_file(id));
        self.inputs.batches.insert(id.to_owned(), Arc::new(batch));
    }

    pub(crate) fn add_chunk(&mut self, job: JobId, new: &NewChunk) -> Result<Chunk, Refusal> {
        self.add_new_file(job, &new.file, Content::Chunk)?;
        Ok(Chunk { file: new.file.label.id, triples: new.triples, part: None })
    }

    /// What a batch did, if that has been noted and is still kept.
    pub fn effect(&self, batch: &tessera_api::Batch) -> Option<Effect> {
        self.inputs.effects.get(&(batch.sequence, batch.batch.clone())).copied()
    }

    pub(crate) fn note_effect(&mut self, id: &str, effect: Effect) -> Result<(), Refusal> {
        self.inputs.effects.insert((self.batch(id)?.sequence, id.to_owned()), effect);
        if self.inputs.effects.len() > EFFECTS_KEPT {
            self.inputs.effects = self.inputs.effects.without_min().1;
        }
        Ok(())
    }

    /// Refuses to withdraw the batch `id` if one of some `later` records [rests on](Batch::rests_on) it. But nothing else gets rid of a base that is lost.
    pub fn check_none_rests_on<'a>(
        &self,
        id: &str,
        later: impl Iterator<Item = (&'a String, &'a Arc<Batch>)>,
    ) -> Result<(), Refusal> {
        let is_base = |it: &&Batch| it.source.is_replacing_file(id) && !self.is_batch_lost(it);
        let Some(base) = self.batch(id).ok().filter(is_base) else { return Ok(()) };
        let later = later.filter(|(_, it)| it.rests_on(id, base)).max_by_key(|(_, it)| it.sequence);
        later.map_or(Ok(()), |(later, _)| {
            Err(Refusal::RestedOn { batch: id.to_owned(), later: later.clone() })
        })
    }

    pub(crate) fn withdraw(&mut self, id: &str, if_match: Option<u64>) -> Result<u64, Refusal> {
        let batch = self.batch(id)?;
        if let Some(version) = batch.withdrawn {
            self.give_up_if_lost(id);
            return Ok(version);
        }
        // Once all records are there, it may be the only way to get the restore's run past a lost batch.
        self.check_none_awaited()?;
        self.check_zones()?;
        self.check_none_rests_on(id, self.inputs.batches.iter())?;
        let is_published = batch.version <= self.latest().version;
        let is_final = batch.is_final() && (!batch.is_retirable(id) || self.is_batch_lost(batch));
        let is_separable = !is_final && batch.source.traces.is_separable();
        match (is_final && !planted("withdrawn-base"), self.is_batch_lost(batch), &self.inputs.purge) {
            (true, false, _) => return Err(batch.refusal_to_withdraw(id)),
            (true, true, Some(_)) => return Err(Refusal::PurgeNeeds(id.to_owned())),
            (false, true, Some(_)) if is_published => return Err(Refusal::PurgeNeeds(id.to_owned())),
            _ if is_published => self.check_no_purge()?,
            _ => {}
        }
        self.check_unchanged(if_match)?;
        self.check_unsealed()?;
        let version = self.next_version();
        let batch = Batch { withdrawn: Some(version), ..Batch::clone(batch) };
        // A closure that a purge has cleaned may have its rows under the stamps of earlier batches, as with a base.
        let is_base = batch.folded.is_some_and(|it| it.covered_in.is_none()) || batch.purged_in().is_some();
        self.record_batch(id, batch);
        self.set_back_for_withdrawal(id)?;
        if is_base && !is_separable {
            self.give_up_base(id);
        }
        self.give_up_if_lost(id);
        Ok(version)
    }

    pub(crate) fn set_rules(&mut self, rules: &Rules, at_ms: u64) -> Result<u64, Refusal> {
        self.check_unsealed()?;
        self.check_own_id(rules)?;
        if *rules != self.runs.main().rules {
            self.check_no_purge()?;
        }
        self.change_rules(rules, at_ms);
        self.set_back_for_rules()?;
        Ok(self.next_version())
    }

    /// Whether `version` has been published, and with every batch and withdrawal that is on record.
    pub fn has_all_changes(&self, version: u64) -> bool {
        let mut later = self.runs.main().versions.range(version.saturating_add(1)..);
        (self.version(version).is_some() || version <= self.inputs.ledger.end().version)
            && (version >= self.inputs.ledger.last_change
                && !self.is_restoring()
                && self.runs.main().pending.is_empty())
            && !self.runs.main().has_old_labels
            && later.all(|(_, record)| record.batches.is_empty() && record.withdrawn.is_empty())
    }

    /// Refuses unless the version `since`, if one is given, [has all changes](Self::has_all_changes).
    pub fn check_unchanged(&self, since: Option<u64>) -> Result<(), Refusal> {
        since.filter(|version| !self.has_all_changes(*version)).map_or(Ok(()), |it| Err(Refusal::Changed(it)))
    }

    /// Refuses if a batch has been saved after this `sequence`.
    pub(crate) fn check_none_after(&self, sequence: Option<u64>) -> Result<(), Refusal> {
        let has_later = sequence.is_some_and(|it| self.inputs.last_sequence > it);
        if has_later { Err(Refusal::Changed(self.latest().version)) } else { Ok(()) }
    }
}
