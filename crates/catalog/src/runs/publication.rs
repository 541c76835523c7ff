//! Makes the last checkpoint of a run a version, or the closure of a draft or a dataset.
//!
//! Invariant: a version is published only at a fixpoint that an open attempt has reported, of exactly the live batches
//! under the current rules, with every partition whole on enough machines that are up, in two zones if there are zones.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::runs::attempts::FIXPOINT;
use crate::{Batch, Catalog, ClosureFiles, JobId, Outcome, Refusal, RunState, Slot, Version, planted};

impl Catalog {
    pub(crate) fn publish(
        &mut self,
        id: JobId,
        triples: u64,
        details: &str,
        at_ms: u64,
    ) -> Result<Outcome, Refusal> {
        let (slot, attempt) = self.open_attempt(id)?;
        let closure = self.checkpointed(slot);
        let lacking = self.changes_lacking(slot, closure);
        if let Some(omitted) = lacking.batches.iter().find(|id| !lacking.forgotten.contains(id))
            && !planted("omitted-batch")
        {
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
        self.check_zones()?;
        if self.purge_again_if_retired() {
            return Ok(Outcome::Done);
        }
        self.check_remains()?;
        details.clone_into(&mut self.report_mut(slot).details);
        if self.keep_stand_in(triples, at_ms) {
            self.end_attempt(slot, FIXPOINT);
            return Ok(Outcome::Done);
        }
        let is_of_dataset = self.runs.main.dataset_run.is_some();
        if is_of_dataset {
            self.stage_dataset(triples, at_ms);
            if self.runs.main.next_draft.is_some() {
                return Ok(self.advance_publication(at_ms).map_or(Outcome::Done, Outcome::Version));
            }
        } else {
            self.end_attempt(slot, FIXPOINT);
            self.run_mut(slot).finished = Some(triples);
        }
        // A node may have failed since the live run finished.
        if is_of_dataset
            && self.run_mut(slot).finished.is_some()
            && self.partition_short_of_copies(self.checkpointed(slot)).is_some()
        {
            self.reopen_live_run();
        }
        Ok(self.publish_if_ready(at_ms).map_or(Outcome::Done, Outcome::Version))
    }

    /// If the live run has finished its own closure, it publishes that, or else waits for the next dataset.
    fn publish_if_ready(&mut self, at_ms: u64) -> Option<u64> {
        let triples = self.run_mut(Slot::Live).finished?;
        let Some(dataset) = self.unready_dataset() else {
            return Some(self.publish_checkpoint(triples, at_ms));
        };
        self.begin_dataset_run(dataset, at_ms);
        None
    }

    pub(crate) fn publish_checkpoint(&mut self, triples: u64, at_ms: u64) -> u64 {
        let is_bare_purge = self.running_purge().is_some() && !self.has_news() && !self.is_restoring();
        if self.running_purge().is_some() {
            self.check_stand_ins();
        }
        let version = self.record_version(Arc::new(self.checkpointed(Slot::Live).clone()), triples, at_ms);
        let state = if self.running_purge().is_some() { RunState::Erasing } else { RunState::Published };
        self.publish_purge(version, is_bare_purge);
        self.end_run(Slot::Live, FIXPOINT, state, at_ms);
        self.drop_old_versions();
        self.run_for_mended_datasets(at_ms);
        version
    }

    /// A cluster that goes on from old disks skips a random number of jobs. The time tells if it was resumed with its memory.
    pub(crate) fn new_stamp(&self, at_ms: u64) -> u64 {
        xxh3_64_with_seed(&at_ms.to_le_bytes(), self.files.next_job())
    }

    /// Makes `closure` the next version, which lists all changes that were waiting.
    pub(crate) fn record_version(&mut self, closure: Arc<ClosureFiles>, triples: u64, at_ms: u64) -> u64 {
        let version = self.next_version();
        self.record_lost_versions(version);
        let rules = self.add_rule_set(self.runs.main.rules.clone());
        let listed = |is_listed: &dyn Fn(&Batch) -> bool| {
            self.in_sequence(self.pending_batches().filter(|(_, batch)| is_listed(batch)).map(|(id, _)| id))
        };
        let mut batches = listed(&|batch| batch.version == version);
        if let Some(first) =
            batches.first().filter(|_| self.is_restoring()).map(|id| self.inputs.batches()[id].sequence)
        {
            let follows = |batch: &Batch| batch.sequence > first && batch.is_carried_into(version);
            let again = self.inputs.batches().iter().filter(|(_, batch)| follows(batch)).map(|(id, _)| id);
            batches = self.in_sequence(batches.iter().chain(again));
        }
        let record = Version {
            version,
            batches,
            withdrawn: listed(&|batch| batch.withdrawn == Some(version)),
            rules,
            triples,
            stamp: self.new_stamp(at_ms),
            // Clocks differ, and a later version must not have an earlier date.
            published_ms: Some(at_ms).max(self.latest().published_ms),
            draft: self.runs.main.next_draft.clone().map(Box::new),
        };
        if self.pending_batches().any(|(id, batch)| batch.is_erasure(id) && batch.withdrawn.is_none()) {
            self.runs.last_erasure = version;
        }
        self.runs.main.closures.insert(version, closure);
        self.runs.main.versions.insert(version, Arc::new(record));
        self.runs.main.pending.clear();
        self.runs.main.next_draft = None;
        self.unstage_datasets(Some(version), at_ms);
        self.runs.named_until.retain(|_, until_ms| *until_ms > at_ms);
        self.runs.main.has_old_labels = false;
        let is_followed = self.inputs.followers().are_there(at_ms)
            || self
                .inputs
                .purge()
                .as_ref()
                .is_some_and(|it| it.is_followed && self.running_purge().is_none());
        self.inputs.begin_grace(is_followed);
        version
    }
}
