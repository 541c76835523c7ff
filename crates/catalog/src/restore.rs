//! Takes over the history of a cluster that was backed up.
//!
//! Invariants: no run starts while a batch of the backup is still awaited, so a restore that was cut short
//! publishes nothing; and the next version is above every one that the old cluster's clients may have seen.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::refusal::require;
use crate::{Batch, Catalog, Chunk, JobId, Purpose, Refusal, Rules, Version};

/// What a backup knows, apart from the triples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The rules of the next version.
    pub rules: Rules,
    /// The rules that its versions refer to.
    pub rule_sets: Vec<Rules>,
    /// The records of its versions. Their lists of batches are empty, and follow from `batches`.
    pub versions: Vec<Version>,
    /// Its batches, without their chunks.
    pub batches: Vec<(String, Batch)>,
}

/// A restore. It stays on record, so that repeating it changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The name of the backup.
    pub backup: String,
    /// The last version that the old cluster may have published.
    pub last_seen: u64,
    /// The batches that have yet to be saved here.
    #[serde(deserialize_with = "crate::state::read_map")]
    pub awaited: OrdMap<String, Batch>,
    /// Of those that this cluster has purged too, the chunks that it had left. Only what is in both may be saved.
    #[serde(deserialize_with = "crate::state::read_map")]
    pub left_here: OrdMap<String, Vec<Chunk>>,
}

impl Catalog {
    /// Whether a restore has begun and not yet published a version. Until then none is the latest.
    pub fn is_restoring(&self) -> bool {
        self.restore.as_ref().is_some_and(|restore| self.latest().version <= restore.last_seen)
    }

    /// Whether a restore still needs this batch.
    pub fn awaits(&self, batch: &str) -> bool {
        self.restore.as_ref().is_some_and(|restore| restore.awaited.contains_key(batch))
    }

    pub(crate) fn awaits_any(&self) -> bool {
        self.restore.as_ref().is_some_and(|restore| !restore.awaited.is_empty())
    }

    pub(crate) fn add_part(&mut self, job: JobId, part: &Arc<History>) -> Result<(), Refusal> {
        match self.jobs.get_mut(&job).map(|job| &mut Arc::make_mut(job).purpose) {
            Some(Purpose::Restore(parts)) => parts.push(part.clone()),
            _ => return Err(Refusal::Closed(job)),
        }
        Ok(())
    }

    pub(crate) fn whole_history(&mut self, last: &History, parts: Option<JobId>) -> Result<History, Refusal> {
        let mut whole = last.clone();
        if let Some(job) = parts
            && let Purpose::Restore(parts) = &self.finish(job)?.purpose
        {
            whole.versions.extend(parts.iter().flat_map(|part| part.versions.iter().cloned()));
            whole.batches.extend(parts.iter().flat_map(|part| part.batches.iter().cloned()));
        }
        Ok(whole)
    }

    pub(crate) fn begin_restore(
        &mut self,
        backup: &str,
        last_seen: u64,
        mut old: History,
        accept_loss: bool,
    ) -> Result<(), Refusal> {
        require(last_seen < 1 << 53, "a version number that JSON can carry")?;
        if self.has_lost_history() {
            return self.restore_lost(backup, last_seen, &old, accept_loss);
        }
        if let Some(begun) = &self.restore {
            let is_repeat = begun.backup == backup && begun.last_seen == last_seen;
            let other = || Refusal::OtherRestore { backup: begun.backup.clone(), last_seen: begun.last_seen };
            return if is_repeat { Ok(()) } else { Err(other()) };
        }
        if !self.batches.is_empty() || self.latest().version > 0 || self.run.is_some() {
            return Err(Refusal::NotEmpty);
        }
        self.versions = old.versions.iter().map(|it| (it.version, Arc::new(it.clone()))).collect();
        require(self.versions.contains_key(&0), "the record of version 0")?;
        old.rule_sets.iter().for_each(|rules| _ = self.add_rule_set(rules.clone()));
        require(
            old.versions.iter().all(|it| self.rule_sets.contains_key(&it.rules)),
            "the rules of each version",
        )?;
        let backed_up = self.latest().version;
        require(backed_up <= last_seen, &format!("the last version seen to be at least {backed_up}"))?;

        let mut awaited = OrdMap::new();
        old.batches.sort_by_key(|(_, batch)| (batch.sequence, batch.version));
        for (id, mut batch) in old.batches {
            require(batch.sequence < 1 << 53, "a sequence number that JSON can carry")?;
            // A backup made by 0.1 has no sequence numbers.
            self.last_sequence = batch.sequence.max(self.last_sequence + 1);
            batch.sequence = self.last_sequence;
            // What no version of the backup lists yet takes effect in the first one of this cluster.
            match self.versions.get_mut(&batch.version) {
                Some(record) => Arc::make_mut(record).batches.push(id.clone()),
                None => batch.version = last_seen + 1,
            }
            if let Some(version) = &mut batch.withdrawn {
                match self.versions.get_mut(version) {
                    Some(record) => Arc::make_mut(record).withdrawn.push(id.clone()),
                    None => *version = last_seen + 1,
                }
            }
            awaited.insert(id, batch);
        }
        self.rules = old.rules;
        self.restore =
            Some(Restore { backup: backup.to_owned(), last_seen, awaited, left_here: OrdMap::new() });
        Ok(())
    }
}
