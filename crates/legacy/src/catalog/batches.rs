use super::*;

const EFFECTS_KEPT: usize = 10_000;
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub content_hash: [u8; 32],
    pub chunks: Vec<Chunk>,
    pub sequence: u64,
    pub source: Source,
    pub version: u64,
    pub withdrawn: Option<u64>,
    pub purged: Option<Purged>,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    pub content_hash: [u8; 32],
    pub chunks: Vec<NewChunk>,
    pub source: Source,
    pub if_match: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub file: FileId,
    pub triples: u64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewChunk {
    pub file: NewFile,
    pub triples: u64,
}

impl Batch {
    pub fn triples(&self) -> u64 {
        self.purged.map_or_else(|| self.chunks.iter().map(|chunk| chunk.triples).sum(), |it| it.triples_sent)
    }

    pub fn purged_in(&self) -> Option<u64> {
        self.purged?.version
    }

    pub fn is_carried_into(&self, version: u64) -> bool {
        self.version < version && self.withdrawn.is_none_or(|withdrawn| withdrawn > version)
    }

    fn saved(&self, created: bool) -> Outcome {
        Outcome::Saved { created, triples: self.triples(), version: self.version, sequence: self.sequence }
    }
}

impl Catalog {
    pub fn batch(&self, id: &str) -> Result<&Batch, Refused> {
        self.batches.get(id).map(Arc::as_ref).ok_or(Refused)
    }

    pub fn live_batches(&self) -> impl Iterator<Item = &String> {
        self.batches.iter().filter(|(_, batch)| batch.withdrawn.is_none()).map(|(id, _)| id)
    }

    pub fn pending_batches(&self) -> impl Iterator<Item = (&String, &Batch)> {
        self.pending.iter().map(|id| (id, &*self.batches[id]))
    }

    pub fn in_sequence<'a>(&self, batches: impl IntoIterator<Item = &'a String>) -> Vec<String> {
        let mut batches = Vec::from_iter(batches.into_iter().cloned());
        batches.sort_by_cached_key(|id| self.batches[id].sequence);
        batches
    }

    pub fn has_news(&self) -> bool {
        if self.is_restoring() {
            return !self.awaits_any();
        }
        self.rules != *self.rules_of(self.latest()) || !self.pending.is_empty()
    }

    fn is_sealed(&self) -> bool {
        self.attempt().is_some_and(|attempt| attempt.sealed)
    }

    pub fn save_batch(&mut self, job: JobId, id: &str, upload: &Upload) -> Result<Outcome, Refused> {
        let &Upload { content_hash, ref chunks, ref source, if_match } = upload;
        if let Some(before) = self.batches.get(id).cloned() {
            if before.content_hash != content_hash {
                return Err(Refused);
            }
            self.close(job);
            return Ok(before.saved(false));
        }
        let restored = self.restore.as_mut().and_then(|restore| restore.awaited.remove(id));
        if restored.as_ref().is_some_and(|before| before.content_hash != content_hash) {
            return Err(Refused);
        }
        if restored.is_some() && self.jobs.get(&job).is_some_and(|job| job.purpose == Purpose::Upload) {
            return Err(Refused);
        }
        self.check_unchanged(if_match)?;
        if restored.is_none() {
            self.check_nodes_apart(&source.traces)?;
        }
        self.check_unsealed()?;
        if source.kind != BatchKind::Add {
            self.check_unguarded()?;
            if self.purge.is_some() {
                return Err(Refused);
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
        self.record_batch(id, batch);
        Ok(outcome)
    }

    pub fn save_batch_after(
        &mut self,
        job: JobId,
        id: &str,
        upload: &Upload,
        sequence: u64,
    ) -> Result<Outcome, Refused> {
        if self.last_sequence > sequence && !self.batches.contains_key(id) {
            return Err(Refused);
        }
        self.save_batch(job, id, upload)
    }

    pub fn record_batch(&mut self, id: &str, batch: Batch) {
        if batch.withdrawn.unwrap_or(batch.version) > self.latest().version {
            self.pending.insert(id.to_owned());
        }
        self.batches.insert(id.to_owned(), Arc::new(batch));
    }

    pub fn add_chunk(&mut self, job: JobId, new: &NewChunk) -> Result<Chunk, Refused> {
        self.add_new_file(job, &new.file, Content::Chunk)?;
        Ok(Chunk { file: new.file.label.id, triples: new.triples })
    }

    pub fn note_effect(&mut self, id: &str, effect: Effect) -> Result<(), Refused> {
        self.effects.insert((self.batch(id)?.sequence, id.to_owned()), effect);
        if self.effects.len() > EFFECTS_KEPT {
            self.effects = self.effects.without_min().1;
        }
        Ok(())
    }

    pub fn withdraw(&mut self, id: &str, if_match: Option<u64>) -> Result<u64, Refused> {
        let batch = self.batch(id)?;
        if let Some(version) = batch.withdrawn {
            return Ok(version);
        }
        if batch.purged.is_some() {
            return Err(Refused);
        }
        self.check_unchanged(if_match)?;
        self.check_unsealed()?;
        let version = self.next_version();
        let batch = Batch { withdrawn: Some(version), ..Batch::clone(batch) };
        self.record_batch(id, batch);
        self.set_back_for_withdrawal(id)?;
        Ok(version)
    }

    pub fn set_rules(&mut self, rules: &Rules, at_ms: u64) -> Result<u64, Refused> {
        self.check_unsealed()?;
        self.check_own_id(rules)?;
        self.change_rules(rules, at_ms);
        self.set_back_for_rules()?;
        Ok(self.next_version())
    }

    pub fn has_all_changes(&self, version: u64) -> bool {
        let mut later = self.versions.range(version..).skip(1);
        (self.version(version).is_some() && !self.is_restoring() && self.pending.is_empty())
            && later.all(|(_, record)| record.batches.is_empty() && record.withdrawn.is_empty())
    }

    fn check_unchanged(&self, since: Option<u64>) -> Result<(), Refused> {
        since.filter(|version| !self.has_all_changes(*version)).map_or(Ok(()), |_| Err(Refused))
    }

    fn check_nodes_apart(&self, traces: &Traces) -> Result<(), Refused> {
        let Some(known) = traces.last_known.filter(|known| *known < self.last_sequence) else {
            return Ok(());
        };
        let mut missed = self.batches.iter().filter(|(_, batch)| batch.sequence > known);
        let other = missed.find(|(_, batch)| batch.source.traces.may_share_nodes_with(traces));
        other.map_or(Ok(()), |_| Err(Refused))
    }

    fn check_unsealed(&self) -> Result<(), Refused> {
        if self.is_sealed() { Err(Refused) } else { Ok(()) }
    }
}
