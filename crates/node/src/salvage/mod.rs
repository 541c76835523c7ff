//! Reads the batches out of data directories with no catalog, going by the nodes' history files. It writes nothing there.
//!
//! Only committed batches are in those files, so an upload that broke off is never taken for a batch. The files may be
//! of different ages, damaged in places, or from both sides of a history that has forked; what any of them knows counts.

mod gaps;

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use tessera_api as api;
use tessera_catalog::{Batch, Label, RuleSets, Rules, RulesId, Version};
use tessera_consensus::history::{self, Item};
use tessera_consensus::recovery::Rank;

pub use self::gaps::Gap;
use crate::files::{FOLDERS_WITH_COPIES, label_of};
use crate::ingest::describe_history;

/// What some data directories of one cluster know.
#[derive(Default)]
pub struct Disks {
    directories: Vec<PathBuf>,
    batches: BTreeMap<String, Found>,
    /// `None` where two files disagree.
    versions: BTreeMap<u64, Option<Arc<Version>>>,
    rules: BTreeMap<Rank, Rules>,
    rule_sets: RuleSets,
    /// For the version of each purge, the sequence numbers of the batches that it has rewritten.
    purges: BTreeMap<u64, BTreeSet<u64>>,
    /// What is damaged or missing in the history files. The chunks of a directory without one are still used.
    pub gaps: Vec<Gap>,
    /// The ids that stand for two contents, each with a directory that knows the one that was passed over.
    pub conflicts: BTreeMap<String, PathBuf>,
}

/// The records of one batch, the latest first, each with the labels of its chunks.
type Found = BTreeMap<Reverse<Rank>, (Arc<Batch>, Vec<Label>)>;

impl Disks {
    /// Reads the history files. Of two contents under one id, that of the earlier directory is taken.
    pub fn read(directories: &[PathBuf]) -> anyhow::Result<Self> {
        let mut disks = Self { directories: directories.to_vec(), ..Self::default() };
        let (mut first, mut extents) = (None, Vec::new());
        for directory in directories {
            ensure!(directory.is_dir(), "{} is not a directory", directory.display());
            let records = gaps::read(directory, &mut extents, &mut disks.gaps);
            for history::Record { at, item } in records {
                let (cluster, other) = *first.get_or_insert((at.0.cluster, directory));
                let (this, other) = (directory.display(), other.display());
                ensure!(cluster == at.0.cluster, "{this} and {other} belong to different clusters");
                match item {
                    Item::Batch(id, batch, labels) => {
                        if let Some(version) = batch.purged_in() {
                            disks.purges.entry(version).or_default().insert(batch.sequence);
                        }
                        let found = disks.batches.entry(id.clone()).or_default();
                        if found.values().all(|(known, _)| known.content_hash == batch.content_hash) {
                            found.insert(Reverse(at), (batch, labels));
                        } else {
                            disks.conflicts.insert(id, directory.clone());
                        }
                    }
                    Item::Version(record) => match disks.versions.entry(record.version) {
                        Entry::Vacant(entry) => drop(entry.insert(Some(record))),
                        Entry::Occupied(mut entry) => drop(entry.get_mut().take_if(|known| *known != record)),
                    },
                    Item::Rules(rules) => drop(disks.rules.insert(at, rules)),
                    Item::RuleSet(rules) => drop(disks.rule_sets.insert(RulesId::of(&rules), rules)),
                }
            }
        }
        ensure!(first.is_some(), "none of these directories has a history file that can be read");
        disks.gaps.extend(gaps::damaged_records(&extents));
        disks.hold_against_versions();
        let records = disks.batches.values().flat_map(Found::values);
        let named = records.flat_map(|(_, labels)| labels).map(|label| label.id).collect();
        disks.gaps.extend(directories.iter().filter_map(|it| gaps::unnamed_chunks(it, &extents, &named)));
        Ok(disks)
    }

    /// A version's record names its batches and withdrawals. That is enough to repeat a withdrawal, but not to find a batch.
    fn hold_against_versions(&mut self) {
        for record in self.versions.values().flatten() {
            let version = record.version;
            for id in record.batches.iter().filter(|id| !self.batches.contains_key(*id)) {
                let text = format!("batch {id} is in version {version}, but its record is missing");
                self.gaps.push(Gap { text, may_lose: true });
            }
            for id in &record.withdrawn {
                if let Some(found) = self.batches.get_mut(id)
                    && latest(found).withdrawn.is_none()
                {
                    found.values_mut().for_each(|(batch, _)| Arc::make_mut(batch).withdrawn = Some(version));
                    let text = format!("the withdrawal of {id} is known only from version {version}");
                    self.gaps.push(Gap { text, may_lose: false });
                }
            }
        }
    }

    /// The ids of all batches that were saved.
    pub fn batches(&self) -> Vec<String> {
        self.batches.keys().cloned().collect()
    }

    /// Passes the chunks of a batch to `keep`, in order. `None` if one has no good copy in any directory.
    pub fn copy_batch<T>(
        &self,
        id: &str,
        keep: impl Fn(Bytes) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<Vec<T>>> {
        // A batch that was sent again after the history had forked has two sets of chunks, and either will do.
        let records = self.batches[id].values().filter(|(batch, _)| !self.is_superseded(id, batch));
        let mut uploads = Vec::from_iter(records.map(|(_, labels)| labels));
        uploads.dedup();
        for labels in uploads {
            let copies = labels.iter().map_while(|label| self.good_copy(*label));
            let kept = copies.map(&keep).collect::<anyhow::Result<Vec<_>>>()?;
            if kept.len() == labels.len() {
                return Ok(Some(kept));
            }
        }
        Ok(None)
    }

    /// The highest version that these disks know to have been published.
    pub fn last_version(&self) -> u64 {
        let batches = self.batches.values().flat_map(Found::values);
        let awaited = batches.map(|(batch, _)| batch.withdrawn.unwrap_or(batch.version).saturating_sub(1));
        awaited.chain(self.versions.keys().copied()).max().unwrap_or(0)
    }

    /// What a backup knows that holds just the batches in `chunk_counts`.
    pub fn history(&self, chunk_counts: &BTreeMap<String, usize>) -> anyhow::Result<api::History> {
        let batches: BTreeMap<_, _> = chunk_counts.keys().map(|id| (id, latest(&self.batches[id]))).collect();
        let of_versions = || self.rule_sets.get(&self.versions.values().flatten().next_back()?.rules);
        let rules = self.rules.values().next_back().or_else(of_versions);
        let rules = rules.context("no history file says what the rules were")?;
        let empty = Version { rules: RulesId::of(rules), ..Version::default() };
        let first = self.versions.get(&0).and_then(|record| self.with_rules(record.as_deref()?));
        let later = self.true_versions(&batches).map_while(|record| self.with_rules(record));
        let versions = [first.unwrap_or((&empty, rules))].into_iter().chain(later);
        let mut history = describe_history(rules, versions, batches.iter().map(|(id, batch)| (*id, batch)));
        history.batches.iter_mut().for_each(|batch| batch.chunks = chunk_counts[&batch.batch]);
        Ok(history)
    }

    /// `None` if the record of its rules is damaged on every disk.
    fn with_rules<'a>(&'a self, record: &'a Version) -> Option<(&'a Version, &'a Rules)> {
        Some((record, self.rule_sets.get(&record.rules)?))
    }

    /// The records after version 0, for as long as they list exactly these batches. A restore puts the batches
    /// of later versions into its first.
    fn true_versions<'a>(
        &'a self,
        batches: &BTreeMap<&'a String, Batch>,
    ) -> impl Iterator<Item = &'a Version> {
        let mut listings = BTreeMap::<u64, [BTreeSet<&String>; 2]>::new();
        for (id, batch) in batches {
            listings.entry(batch.version).or_default()[0].insert(*id);
            if let Some(version) = batch.withdrawn {
                listings.entry(version).or_default()[1].insert(*id);
            }
        }
        self.versions.range(1..).map_while(move |(version, record)| {
            let (record, listed) = (record.as_deref()?, listings.remove(version).unwrap_or_default());
            let is_next = listings.keys().next().is_none_or(|later| later > version);
            let recorded = [&record.batches, &record.withdrawn].map(BTreeSet::from_iter);
            (is_next && recorded == listed).then_some(record)
        })
    }

    /// Whether the last purge has rewritten a batch since this record of it. The old chunks must then not be used, since the
    /// batches after it no longer delete what it added. If no record is left of the purge's batch in that place, this may be it.
    fn is_superseded(&self, id: &str, batch: &Batch) -> bool {
        let Some((version, rewritten)) = self.purges.last_key_value() else { return false };
        let is_by_purge = |batch: &Batch| batch.purged_in() == Some(*version);
        let is_in_a_gap = rewritten.range(batch.sequence..).next().is_some_and(|next| *next > batch.sequence);
        !is_by_purge(batch) && (is_in_a_gap || self.batches[id].values().any(|(other, _)| is_by_purge(other)))
    }

    fn good_copy(&self, label: Label) -> Option<Bytes> {
        let folders = self.directories.iter().flat_map(|it| FOLDERS_WITH_COPIES.map(|name| it.join(name)));
        let paths = folders.map(|folder| folder.join(label.id.to_string())).filter(|path| path.is_file());
        paths.filter_map(|path| fs::read(path).ok()).find_map(|mut content| {
            content.truncate(label.bytes as usize);
            (label_of(label.id, &content) == label).then(|| content.into())
        })
    }
}

/// The latest record of a batch. A withdrawal or purge counts even if that record's side of a fork never heard of it.
fn latest(found: &Found) -> Batch {
    let mut records = found.values().map(|(batch, _)| batch);
    let latest = Batch::clone(records.clone().next().expect("a batch has a record"));
    let purged = records.clone().filter_map(|batch| batch.purged).max_by_key(|purged| purged.version);
    Batch { withdrawn: records.find_map(|batch| batch.withdrawn), purged, ..latest }
}
