use super::*;

const ERASED: &str = "a purge has erased the reason";
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub run: u64,
    pub through: u64,
    pub rewritten: Option<Arc<BTreeMap<String, Vec<Chunk>>>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastPurge {
    pub version: u64,
    pub next_job: JobId,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remaining {
    Kept(Chunk),
    New(NewChunk),
}

impl Catalog {
    pub fn running_purge(&self) -> Option<&Purge> {
        self.purge.as_ref().filter(|purge| self.run.as_ref().is_some_and(|run| run.id == purge.run))
    }

    pub fn purge_to_rewrite(&self) -> Option<&Purge> {
        self.running_purge().filter(|purge| purge.rewritten.is_none())
    }

    pub fn chunks_to_load(&self, id: &str) -> &[Chunk] {
        let rewritten = self.purge.as_ref().and_then(|purge| purge.rewritten.as_ref()?.get(id));
        rewritten.unwrap_or(&self.batches[id].chunks)
    }

    pub fn must_erase(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.erased < self.last_purge.version)
            && !self.is_incomplete()
    }

    fn erase_reports(&mut self) {
        let has_ended = |report: &Report| report.state != RunState::Running;
        let erased = |report: &Report| {
            let mut report = Report { details: String::new(), changes: None, ..report.clone() };
            let ends = report.attempts.iter_mut().filter_map(|attempt| attempt.ended_by.as_mut());
            ends.filter(|reason| *reason != "fixpoint").for_each(|reason| *reason = ERASED.to_owned());
            if let RunState::Failed(reason) | RunState::Runaway(reason) = &mut report.state {
                *reason = ERASED.to_owned();
            }
            Arc::new(report)
        };
        let reports = self.reports.iter();
        self.reports =
            reports.map(|(run, it)| (*run, if has_ended(it) { erased(it) } else { it.clone() })).collect();
    }

    pub fn accept_purge(&mut self, at_ms: u64) -> Result<u64, Refused> {
        if self.is_restoring() {
            return Err(Refused);
        }
        let through = self.last_sequence;
        let run = match self.purge.clone() {
            Some(purge) if purge.through == through => return Ok(purge.run),
            Some(purge) => {
                if self.running_purge().is_some() {
                    let reason = "the purge was extended to later batches";
                    self.end_attempt(reason);
                    self.note_lost_work(reason);
                    self.discard_checkpoint();
                }
                self.drop_purge();
                purge.run
            }
            None => {
                let version = self.next_version() + u64::from(self.run.is_some());
                self.add_report(Report {
                    version,
                    rebuild: true,
                    from_batches: true,
                    started_ms: at_ms,
                    ..Report::default()
                })
            }
        };
        for (id, batch) in self.batches.clone().into_iter().filter(|(_, batch)| batch.purged.is_none()) {
            let purged =
                Purged { triples_sent: batch.triples(), triples_left: batch.triples(), version: None };
            self.batches.insert(id, Arc::new(Batch { purged: Some(purged), ..Batch::clone(&batch) }));
        }
        self.purge = Some(Purge { run, through, rewritten: None });
        Ok(run)
    }

    pub fn note_keyed_hashes(&mut self, run: u64, hashes: &[(String, KeyedHash)]) -> Result<(), Refused> {
        self.purge_to_rewrite().filter(|purge| purge.run == run).ok_or(Refused)?;
        for (id, hash) in hashes {
            let mut batch = Batch::clone(self.batch(id)?);
            batch.source.traces.keyed_hash.get_or_insert(*hash);
            self.batches.insert(id.clone(), Arc::new(batch));
        }
        Ok(())
    }

    pub fn rewrite_batches(
        &mut self,
        job: JobId,
        run: u64,
        through: u64,
        batches: &BTreeMap<String, Vec<Remaining>>,
    ) -> Result<(), Refused> {
        if self.purge_to_rewrite().is_none_or(|purge| (purge.run, purge.through) != (run, through)) {
            return Err(Refused);
        }
        self.finish(job)?;
        let mut rewritten = BTreeMap::new();
        for (id, remaining) in batches {
            let batch = self.batch(id)?.clone();
            require(batch.sequence <= through && batch.withdrawn.is_none())?;
            let record = |chunk: &Remaining| match chunk {
                Remaining::Kept(kept) => require(batch.chunks.contains(kept)).map(|()| *kept),
                Remaining::New(new) => self.add_chunk(job, new),
            };
            rewritten.insert(id.clone(), remaining.iter().map(record).collect::<Result<_, _>>()?);
        }
        self.purge = Some(Purge { run, through, rewritten: Some(Arc::new(rewritten)) });
        Ok(())
    }

    pub fn check_remains(&self) -> Result<(), Refused> {
        let Some(purge) = self.running_purge() else { return Ok(()) };
        purge.rewritten.as_ref().ok_or(Refused)?;
        let mut files = self.live_batches().flat_map(|id| self.chunks_to_load(id)).map(|chunk| chunk.file);
        let short = files.find(|id| !self.has_copies(&self.files[id]));
        short.map_or(Ok(()), |_| Err(Refused))
    }

    pub fn publish_purge(&mut self, version: u64) {
        let Some(through) = self.running_purge().map(|purge| purge.through) else { return };
        for (id, batch) in self.batches.clone().into_iter().filter(|(_, batch)| batch.sequence <= through) {
            let chunks =
                if batch.withdrawn.is_some() { Vec::new() } else { self.chunks_to_load(&id).to_vec() };
            let triples_left = chunks.iter().map(|chunk| chunk.triples).sum();
            let purged = Purged { triples_sent: batch.triples(), triples_left, version: Some(version) };
            let mut batch = Batch { chunks, purged: Some(purged), ..Batch::clone(&batch) };
            batch.source.prefixes.0.clear();
            self.batches.insert(id, Arc::new(batch));
        }
        self.purge = None;
        self.drop_all_before(version);
    }

    pub fn drop_all_before(&mut self, version: u64) {
        self.drop_closures_before(version);
        self.drop_unused_chunks();
        self.erase_reports();
        let next_job = JobId(self.next_job);
        self.last_purge = LastPurge { version, next_job };
        self.settle(Event::Purged { version, next_job });
        self.forget_spared();
    }

    pub fn drop_closures_before(&mut self, version: u64) {
        let is_of_a_version = |purpose: &Purpose| matches!(purpose, Purpose::Read(_) | Purpose::Merge);
        self.jobs = self.jobs.clone().into_iter().filter(|(_, job)| !is_of_a_version(&job.purpose)).collect();
        while let Some(earlier) = self.closures.first_entry().filter(|entry| *entry.key() < version) {
            let closure = earlier.remove();
            self.drop_closure(Some(closure));
        }
        self.change_log = ChangeLog::starting_at(version);
    }

    pub fn erased(&mut self, holder: Holder, version: u64) -> Result<(), Refused> {
        self.check_current(holder)?;
        let node = self.node_mut(holder.node)?;
        node.erased = node.erased.max(version);
        if version >= self.last_purge.version {
            self.stop_waiting_for(holder.node);
        }
        Ok(())
    }

    pub fn advance_purges(&mut self) {
        if let Some(run) = self.purge.as_ref().filter(|_| self.run.is_none()).map(|purge| purge.run) {
            self.begin_run(run);
            self.report_mut().version = self.next_version();
        }
        let erasing = self.reports.iter().filter(|(_, report)| report.state == RunState::Erasing);
        let is_done = |report: &Report| {
            let mut unerased = self.nodes.iter().filter(|(_, node)| node.erased < report.version);
            !unerased.any(|(id, node)| node.health == Health::Up || self.holds_up_purges(*id))
        };
        for run in Vec::from_iter(erasing.filter(|(_, report)| is_done(report)).map(|(run, _)| *run)) {
            Arc::make_mut(&mut self.reports[&run]).state = RunState::Published;
        }
    }

    pub fn end_waiting_purge(&mut self, state: RunState, at_ms: u64) {
        if let Some(run) =
            self.purge.as_ref().filter(|_| self.running_purge().is_none()).map(|purge| purge.run)
        {
            let report = Arc::make_mut(&mut self.reports[&run]);
            (report.state, report.ended_ms) = (state, Some(at_ms));
            self.drop_purge();
        }
    }

    pub fn drop_purge(&mut self) {
        self.purge = None;
        self.drop_unused_chunks();
    }

    fn drop_unused_chunks(&mut self) {
        let left_here = self.restore.iter().flat_map(|restore| restore.left_here.values().flatten());
        let chunks = self.batches.values().flat_map(|batch| &batch.chunks).chain(left_here);
        let used = BTreeSet::from_iter(chunks.map(|chunk| chunk.file));
        let unused =
            self.files.iter().filter(|(id, file)| file.content == Content::Chunk && !used.contains(id));
        for id in Vec::from_iter(unused.map(|(id, _)| *id)) {
            self.files.remove(&id);
        }
    }
}
