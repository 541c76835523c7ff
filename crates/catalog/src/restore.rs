//! Takes over the history of a cluster that was backed up.
//!
//! Invariants: no run starts while a batch of the backup is still awaited, so a restore that was cut short
//! publishes nothing; and the next version is above every one that the old cluster's clients may have seen.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tessera_api::Purged;

use crate::fork::{Place, check_unforked};
use crate::refusal::require;
use crate::{Batch, Catalog, Chunk, Event, JobId, Purpose, Refusal, Rules, Version};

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
    #[serde(deserialize_with = "crate::read_map")]
    pub awaited: OrdMap<String, Batch>,
    /// Of those that this cluster has purged too, the chunks that it had left. Only what is in both may be saved.
    #[serde(deserialize_with = "crate::read_map")]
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
        place: Place,
    ) -> Result<(), Refusal> {
        require(last_seen < 1 << 53, "a version number that JSON can carry")?;
        if self.has_lost_history() {
            return self.restore_lost(backup, last_seen, &old, accept_loss, place);
        }
        if let Some(begun) = &self.restore {
            let other = Refusal::OtherRestore { backup: begun.backup.clone(), last_seen: begun.last_seen };
            let brings_more =
                |(id, batch): &(String, Batch)| Event::of_batch(id, batch).iter().any(|it| self.lacks(it));
            return if begun.last_seen != last_seen {
                Err(other)
            } else if begun.backup == backup {
                Ok(())
            } else if self.awaits_any() && !old.batches.iter().any(brings_more) {
                self.go_on_from(backup, &old, accept_loss)
            } else {
                Err(other)
            };
        }
        if !self.batches.is_empty() || self.latest().version > 0 || self.main.run.is_some() {
            return Err(Refusal::NotEmpty);
        }
        if place == Place::Fork {
            check_unforked(&old)?;
        }
        self.main.versions = old.versions.iter().map(|it| (it.version, Arc::new(it.clone()))).collect();
        require(self.main.versions.contains_key(&0), "the record of version 0")?;
        old.rule_sets.iter().for_each(|rules| _ = self.add_rule_set(rules.clone()));
        require(
            old.versions.iter().all(|it| self.rule_sets.contains_key(&it.rules)),
            "the rules of each version",
        )?;
        let backed_up = self.latest().version;
        require(backed_up <= last_seen, &format!("the last version seen to be at least {backed_up}"))?;

        let (mut awaited, mut last_listing) = (OrdMap::new(), 0);
        old.batches.sort_by_key(|(_, batch)| (batch.sequence, batch.version));
        for (id, mut batch) in old.batches {
            require(batch.sequence < 1 << 53, "a sequence number that JSON can carry")?;
            // A backup made by 0.1 has no sequence numbers.
            self.last_sequence = batch.sequence.max(self.last_sequence + 1);
            batch.sequence = self.last_sequence;
            // What no version of the backup lists yet takes effect in the first one of this cluster.
            match self.main.versions.get_mut(&batch.version) {
                Some(record) => Arc::make_mut(record).batches.push(id.clone()),
                None => batch.version = last_seen + 1,
            }
            // Lost batches were once put back before it.
            for version in Vec::from_iter(
                self.main
                    .versions
                    .range(batch.version..)
                    .map(|(it, _)| *it)
                    .take_while(|it| *it <= last_listing),
            ) {
                if batch.is_carried_into(version) && !self.main.versions[&version].batches.is_empty() {
                    Arc::make_mut(&mut self.main.versions[&version]).batches.push(id.clone());
                }
            }
            last_listing = last_listing.max(batch.version);
            if let Some(version) = &mut batch.withdrawn {
                match self.main.versions.get_mut(version) {
                    Some(record) => Arc::make_mut(record).withdrawn.push(id.clone()),
                    None => *version = last_seen + 1,
                }
            }
            awaited.insert(id, batch);
        }
        self.main.rules = old.rules;
        self.restore =
            Some(Restore { backup: backup.to_owned(), last_seen, awaited, left_here: OrdMap::new() });
        Ok(())
    }

    /// Lets another backup supply the batches that are awaited. Of those that it lacks, only lost ones can be given up.
    fn go_on_from(&mut self, backup: &str, old: &History, accept_loss: bool) -> Result<(), Refusal> {
        let theirs = BTreeMap::from_iter(old.batches.iter().map(|(id, batch)| (id, batch)));
        let left = |batch: &Batch| batch.purged.filter(|it| it.version.is_some()).map(|it| it.triples_left);
        let mut restore = self.restore.clone().expect("a restore has begun");
        let (first, mut given_up) = (restore.last_seen + 1, Vec::new());
        for (id, ours) in restore.awaited.clone() {
            // A purge keeps the hash, so that alone would let erased triples in.
            let same = theirs.get(&id).filter(|it| it.content_hash == ours.content_hash);
            match same.map(|it| (left(it), left(&ours))) {
                Some((there, here)) if there == here => {}
                // A salvage from both sides has already left out what this cluster had purged.
                Some((Some(triples_left), Some(here)))
                    if triples_left < here && restore.left_here.contains_key(&id) =>
                {
                    restore.awaited[&id].purged = ours.purged.map(|it| Purged { triples_left, ..it });
                }
                _ if ours.version < first || ours.purged_in() == Some(first) => {
                    return Err(Refusal::OtherRestore {
                        backup: restore.backup,
                        last_seen: restore.last_seen,
                    });
                }
                _ if accept_loss => {
                    given_up.extend(Event::of_batch(&id, &ours));
                    restore.awaited.remove(&id);
                }
                _ => return Err(Refusal::StillLost(format!("batch {id}"))),
            }
        }
        Arc::make_mut(&mut self.lost).settled.extend(given_up);
        self.restore = Some(Restore { backup: backup.to_owned(), ..restore });
        Ok(())
    }
}
