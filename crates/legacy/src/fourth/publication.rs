use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fourth::runs::FIXPOINT;
use crate::fourth::{Batch, Catalog, ClosureFiles, JobId, Outcome, Refusal, RunState, Slot, Version};

impl Catalog {
    pub fn publish(
        &mut self,
        id: JobId,
        triples: u64,
        details: &str,
        at_ms: u64,
    ) -> Result<Outcome, Refusal> {
        let (slot, attempt) = self.open_attempt(id)?;
        let closure = self.checkpointed(slot);
        let lacking = self.changes_lacking(slot, closure);
        if let Some(omitted) = lacking.batches.iter().find(|id| !lacking.forgotten.contains(id)) {
            return Err(Refusal::OmitsBatch(omitted.clone()));
        }
        if closure.rules != self.rules_to_apply(slot)
            || !lacking.forgotten.is_empty()
            || !lacking.sealed.is_empty()
        {
            return Err(Refusal::Outdated);
        }
        if !closure.fixpoint || attempt.checkpoints == 0 {
            return Err(Refusal::Unfinished);
        }
        if let Some(partition) = self.partition_short_of_copies(closure) {
            return Err(Refusal::PartitionShortOfCopies(partition));
        }
        if slot == Slot::Side {
            self.record_preview(triples, details, at_ms);
            return Ok(Outcome::Done);
        }
        self.check_remains()?;
        details.clone_into(&mut self.report_mut(slot).details);
        if self.keep_stand_in(triples, at_ms) {
            self.end_attempt(slot, FIXPOINT);
            return Ok(Outcome::Done);
        }
        let is_of_dataset = self.main.dataset_run.is_some();
        if is_of_dataset {
            self.stage_dataset(triples, at_ms);
            if self.main.next_draft.is_some() {
                return Ok(self.advance_publication(at_ms).map_or(Outcome::Done, Outcome::Version));
            }
        } else {
            self.end_attempt(slot, FIXPOINT);
            self.run_mut(slot).finished = Some(triples);
        }
        if is_of_dataset
            && self.run_mut(slot).finished.is_some()
            && self.partition_short_of_copies(self.checkpointed(slot)).is_some()
        {
            self.reopen_live_run();
        }
        Ok(self.publish_if_ready(at_ms).map_or(Outcome::Done, Outcome::Version))
    }

    fn publish_if_ready(&mut self, at_ms: u64) -> Option<u64> {
        let triples = self.run_mut(Slot::Live).finished?;
        let Some(dataset) = self.unready_dataset() else {
            return Some(self.publish_checkpoint(triples, at_ms));
        };
        self.begin_dataset_run(dataset, at_ms);
        None
    }

    pub fn publish_checkpoint(&mut self, triples: u64, at_ms: u64) -> u64 {
        let is_bare_purge = self.running_purge().is_some() && !self.has_news() && !self.is_restoring();
        if self.running_purge().is_some() {
            self.check_stand_ins();
        }
        let version = self.record_version(Arc::new(self.checkpointed(Slot::Live).clone()), triples, at_ms);
        let state = if self.running_purge().is_some() { RunState::Erasing } else { RunState::Published };
        self.publish_purge(version, is_bare_purge);
        self.end_run(Slot::Live, FIXPOINT, state, at_ms);
        self.drop_old_versions();
        version
    }

    pub fn new_stamp(&self, at_ms: u64) -> u64 {
        xxh3_64_with_seed(&at_ms.to_le_bytes(), self.next_job)
    }

    pub fn record_version(&mut self, closure: Arc<ClosureFiles>, triples: u64, at_ms: u64) -> u64 {
        let version = self.next_version();
        let rules = self.add_rule_set(self.main.rules.clone());
        let listed = |is_listed: &dyn Fn(&Batch) -> bool| {
            self.in_sequence(self.pending_batches().filter(|(_, batch)| is_listed(batch)).map(|(id, _)| id))
        };
        let mut batches = listed(&|batch| batch.version == version);
        if let Some(first) =
            batches.first().filter(|_| self.is_restoring()).map(|id| self.batches[id].sequence)
        {
            let follows = |batch: &Batch| batch.sequence > first && batch.is_carried_into(version);
            let again = self.batches.iter().filter(|(_, batch)| follows(batch)).map(|(id, _)| id);
            batches = self.in_sequence(batches.iter().chain(again));
        }
        let record = Version {
            version,
            batches,
            withdrawn: listed(&|batch| batch.withdrawn == Some(version)),
            rules,
            triples,
            stamp: self.new_stamp(at_ms),
            published_ms: Some(at_ms).max(self.latest().published_ms),
            draft: self.main.next_draft.clone().map(Box::new),
        };
        self.main.closures.insert(version, closure);
        self.main.versions.insert(version, Arc::new(record));
        self.main.pending.clear();
        self.main.next_draft = None;
        self.unstage_datasets(Some(version), at_ms);
        self.named_until.retain(|_, until_ms| *until_ms > at_ms);
        self.main.has_old_labels = false;
        version
    }
}
