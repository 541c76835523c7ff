//! The records of lost versions. A record lists what its version has added to the one before. So they come back only if the cluster has
//! saved, withdrawn and published nothing since the fork, and gets back every batch that they list.
//!
//! Those versions have no closures. So the run of the restore takes their batches in as its own, and they are recorded when it publishes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use crate::{Batch, Catalog, History, Version};

impl Catalog {
    /// The numbers of the versions that were published before the fork.
    pub(crate) fn shared_versions(&self, old: &History) -> HashSet<u64> {
        let is_ours = |theirs: &&Version| {
            theirs.published_ms.is_some()
                && self.version(theirs.version).is_some_and(|it| it.published_ms == theirs.published_ms)
        };
        old.versions.iter().filter(is_ours).map(|it| it.version).collect()
    }

    /// The backup's versions after the cluster's latest, with their lists, if the cluster's history is just the start of the backup's.
    pub(crate) fn lost_versions(&self, old: &History) -> Vec<Version> {
        let (latest, theirs) =
            (self.latest(), HashMap::<_, _>::from_iter(old.batches.iter().map(|(id, it)| (id, it))));
        let is_there = |(id, ours): (&String, &Arc<Batch>)| {
            theirs.get(id).is_some_and(|it| {
                (it.sequence, it.link, it.version) == (ours.sequence, ours.link, ours.version)
                    && ours.withdrawn.is_none_or(|version| it.withdrawn == Some(version))
            })
        };
        let is_latest = |it: &Version| (it.version, it.published_ms) == (latest.version, latest.published_ms);
        let is_later = |(id, it): &(String, Batch)| {
            self.inputs.batches.contains_key(id) || it.sequence > self.inputs.last_sequence
        };
        if self.is_restoring()
            || !(old.versions.iter().any(is_latest)
                && self.inputs.batches.iter().all(is_there)
                && old.batches.iter().all(is_later))
        {
            return Vec::new();
        }
        // One that has a list already is of an earlier restore, which has changed the order.
        let later = old.versions.iter().filter(|it| it.version > latest.version);
        let mut records = BTreeMap::from_iter(later.map(|it| (it.version, it.clone())));
        if records.values().any(|it| !it.batches.is_empty()) {
            return Vec::new();
        }
        let mut batches = Vec::from_iter(&old.batches);
        batches.sort_by_key(|(_, batch)| batch.sequence);
        for (id, batch) in batches {
            records.entry(batch.version).and_modify(|it| it.batches.push(id.clone()));
            records.entry(batch.withdrawn.unwrap_or(0)).and_modify(|it| it.withdrawn.push(id.clone()));
        }
        records.into_values().collect()
    }

    /// Records those, before the `first` version after them.
    pub(crate) fn record_lost_versions(&mut self, first: u64) {
        let records =
            self.inputs.restore.as_mut().map(|it| std::mem::take(&mut it.lost_versions)).unwrap_or_default();
        let waits = |record: &Version| {
            let batch = |id| self.inputs.batches.get(id);
            record.version < first
                && self.runs.rule_sets().contains_key(&record.rules)
                && record.batches.iter().all(|id| batch(id).is_some_and(|it| it.version == first))
                && record.withdrawn.iter().all(|id| batch(id).is_some_and(|it| it.withdrawn == Some(first)))
        };
        if !records.iter().all(waits) {
            return;
        }
        for record in Arc::unwrap_or_clone(records) {
            record
                .batches
                .iter()
                .for_each(|id| Arc::make_mut(&mut self.inputs.batches[id]).version = record.version);
            for id in &record.withdrawn {
                Arc::make_mut(&mut self.inputs.batches[id]).withdrawn = Some(record.version);
            }
            self.runs.put_version(Arc::new(record));
        }
    }
}
