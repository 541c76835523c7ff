//! Reads the batches out of data directories with no catalog, going by the nodes' history files. It writes nothing there.
//!
//! Only committed batches are in those files, so an upload that broke off is never taken for a batch. The files may be
//! of different ages, damaged in places, or from both sides of a history that has forked; what any of them knows counts.

mod chunks;
mod drafts;
mod folds;
mod gaps;
mod rivals;
mod volumes;

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tessera_api as api;
use tessera_catalog::{
    Batch, Event, Label, RuleSets, Rules, RulesId, StandingShapes, Version, last_settings,
};
use tessera_consensus::history;
use tessera_consensus::history::Item;
use tessera_consensus::recovery::{Epoch, Rank};

pub use self::chunks::Copied;
pub use self::gaps::Gap;
use crate::backup::{changes_of, describe_changes, describe_history, draft_id_of};

/// What some data directories of one cluster know.
#[derive(Default)]
pub struct Disks {
    directories: Vec<PathBuf>,
    batches: BTreeMap<String, Found>,
    /// The last place that each batch had in each group of voters.
    places: BTreeMap<(String, Epoch), (Rank, u64, api::Link)>,
    /// `None` where two files disagree.
    versions: BTreeMap<u64, Option<Arc<Version>>>,
    /// The first such version.
    forked_at: Option<u64>,
    rules: BTreeMap<Rank, Rules>,
    rule_sets: RuleSets,
    drafts: drafts::FoundDrafts,
    rivals: rivals::Rivals,
    /// The changes of rules and of settings, and the purges.
    changes: BTreeSet<Event>,
    /// For the version of each purge, the sequence numbers of the batches that it has rewritten.
    purges: BTreeMap<u64, BTreeSet<u64>>,
    /// The records in files that know of a purge, by its version. They are not from before it, even if it has not rewritten them.
    after_purge: BTreeSet<(u64, Rank)>,
    /// The groups of voters that nodes with lost history have joined, and so those of the cluster that has gone on.
    joined: BTreeSet<Epoch>,
    /// The releases that one side of a fork has withdrawn, and the other has made a base.
    withdrawn_bases: Vec<String>,
    /// The shapes that were set last, on any side of a fork.
    pub shapes: StandingShapes,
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
        let (mut first, mut extents, mut empty_versions) = (None, Vec::new(), BTreeMap::new());
        let (mut files, mut homes, mut named) = (Vec::new(), Vec::new(), BTreeSet::new());
        for directory in directories {
            ensure!(directory.is_dir(), "{} is not a directory", directory.display());
            let copies = gaps::read(directory, &mut extents, &mut disks.gaps);
            copies.iter().for_each(|records| disks.note_groups(records));
            homes.extend(copies.iter().map(|_| directory));
            files.extend(copies);
        }
        disks.drafts.ids =
            history::last_draft_ids(files.iter().flatten()).into_values().map(|it| it.1).collect();
        let sealed = disks.sealed_records(&files)?;
        for ((directory, open), sealed) in homes.into_iter().zip(files).zip(sealed) {
            for history::Record { at, item } in sealed.into_iter().chain(open) {
                let (cluster, other) = *first.get_or_insert((at.0.cluster, directory));
                let (this, other) = (directory.display(), other.display());
                ensure!(cluster == at.0.cluster, "{this} and {other} belong to different clusters");
                disks.rivals.note(at.0, &item);
                match item {
                    Item::Batch(id, batch, labels) => {
                        if let Some(version) = batch.purged_in() {
                            disks.purges.entry(version).or_default().insert(batch.sequence);
                        }
                        disks.note_place(&id, at, &batch);
                        let found = disks.batches.entry(id.clone()).or_default();
                        if found.values().all(|(known, _)| known.content_hash == batch.content_hash) {
                            found.insert(Reverse(at), (batch, labels));
                        } else {
                            disks.conflicts.insert(id, directory.clone());
                        }
                    }
                    // A restore into an empty cluster replaces this one record, so two of it are no fork.
                    Item::Version(record) if record.version == 0 => drop(empty_versions.insert(at, record)),
                    Item::Version(record) => match disks.versions.entry(record.version) {
                        Entry::Vacant(entry) => drop(entry.insert(Some(record))),
                        Entry::Occupied(mut entry) => drop(entry.get_mut().take_if(|known| *known != record)),
                    },
                    Item::Rules(rules) => {
                        disks.rule_sets.insert(RulesId::of(&rules), rules.clone());
                        disks.rules.insert(at, rules);
                    }
                    Item::Ledger(ledger) => named.extend(ledger.volumes.iter().flat_map(|it| it.files())),
                    Item::Draft(record) => disks.drafts.note(at, *record),
                    Item::EmptyDraft(draft, id) => drop(disks.drafts.begun_empty.insert(id, draft)),
                    Item::Shapes(shapes) if shapes.number > disks.shapes.number => disks.shapes = shapes,
                    Item::Shapes(_) | Item::Drafts(_) | Item::Ended(_) => {}
                    Item::Change(event) => drop(disks.changes.insert(event)),
                    Item::RuleSet(rules) => drop(disks.rule_sets.insert(RulesId::of(&rules), rules)),
                }
            }
        }
        ensure!(first.is_some(), "none of these directories has a history file that can be read");
        disks.versions.extend(empty_versions.pop_last().map(|(_, record)| (0, Some(record))));
        disks.gaps.extend(gaps::damaged_records(&extents));
        disks.forked_at = disks.versions.iter().find(|(_, record)| record.is_none()).map(|(at, _)| *at);
        disks.hold_against_versions();
        disks.gaps.extend(disks.gaps_in_drafts());
        disks.note_purges_of_published_drafts();
        let records = disks.batches.values().flat_map(Found::values);
        named.extend(
            records.flat_map(|(_, labels)| labels).chain(disks.drafts.labels()).map(|label| label.id),
        );
        disks.gaps.extend(directories.iter().filter_map(|it| gaps::unnamed_chunks(it, &extents, &named)));
        disks.gaps.extend(disks.drafts_left_out());
        disks.agree_on_folds();
        Ok(disks)
    }

    fn note_place(&mut self, id: &str, at: Rank, &Batch { sequence, link, .. }: &Batch) {
        let key = (id.to_owned(), at.0);
        if let Some(link) = link.filter(|_| self.places.get(&key).is_none_or(|(other, ..)| *other < at)) {
            self.places.insert(key, (at, sequence, link));
        }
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

    /// A purge that a `later` history has, and of which these disks know nothing.
    pub fn unknown_purge(&self, later: &api::History) -> Option<String> {
        let is_unknown = |it: &Event| matches!(it, Event::Purged { .. }) && !self.changes.contains(it);
        changes_of(later).into_iter().find(is_unknown).map(|purge| purge.to_string())
    }

    /// The number of their cluster. Disks of release 0.4 do not have it.
    pub fn cluster(&self) -> Option<u32> {
        self.drafts.ids.iter().find_map(|it| it.cluster)
    }

    /// The place of their cluster's archive. Disks of release 0.4 do not tell it from that of a cluster which theirs was restored from.
    pub fn archives(&self) -> Vec<String> {
        let settings = last_settings(self.changes.iter().filter_map(Event::setting));
        let archives = settings.values().filter(|it| it.kind == api::SettingKind::Archive);
        let is_own = |name: &str| self.drafts.ids.iter().all(|ids| ids.may_be_of(name.parse().ok()));
        archives.filter(|it| is_own(&it.name)).filter_map(|it| it.value.clone()).collect()
    }

    /// The highest version that these disks know to have been published.
    pub fn last_version(&self) -> u64 {
        let batches = self.batches.values().flat_map(Found::values);
        let awaited = batches.map(|(batch, _)| batch.withdrawn.unwrap_or(batch.version).saturating_sub(1));
        awaited.chain(self.versions.keys().copied()).max().unwrap_or(0)
    }

    /// What a backup knows that holds just the batches that were `copied`.
    pub fn history<T>(&self, copied: &BTreeMap<String, Copied<T>>) -> anyhow::Result<api::History> {
        let batches: BTreeMap<_, _> = copied.keys().map(|id| (id, latest(&self.batches[id]))).collect();
        let of_versions = || self.rule_sets.get(&self.versions.values().flatten().next_back()?.rules);
        let rules = self.rules_of_last_change().or(self.rules.values().next_back()).or_else(of_versions);
        let rules = rules.context("no history file says what the rules were")?;
        let empty = Version { rules: RulesId::of(rules), ..Version::default() };
        let first = self.versions.get(&0).and_then(|record| self.with_rules(record.as_deref()?));
        let later = self.true_versions(&batches).map_while(|record| self.with_rules(record));
        let versions = [first.unwrap_or((&empty, rules))].into_iter().chain(later);
        let mut history = describe_history(rules, versions, batches.iter().map(|(id, batch)| (*id, batch)));
        let cluster = self.cluster();
        for past in &mut history.versions {
            past.draft_id =
                self.versions.get(&past.version).and_then(|it| draft_id_of(it.as_ref()?, cluster?));
        }
        describe_changes(&mut history, self.changes.iter(), &self.rule_sets);
        for batch in &mut history.batches {
            let Copied { chunks, triples, .. } = &copied[&batch.batch];
            batch.chunks = chunks.len();
            batch.purged = batch.purged.map(|purged| api::Purged { triples_left: *triples, ..purged });
        }
        for past in history.versions.iter_mut().skip(1) {
            let listed = &self.versions[&past.version].as_ref().expect("it is a true version").batches;
            let is_plain = listed.iter().all(|id| batches[id].version == past.version)
                && listed.is_sorted_by_key(|id| batches[id].sequence);
            past.batches = (!is_plain).then(|| listed.clone());
        }
        let mut shown = BTreeSet::from_iter(batches.values().filter_map(|batch| Some(batch.link?.id)));
        for ((id, _), &(_, sequence, link)) in
            self.places.iter().rev().filter(|(_, it)| shown.insert(it.2.id))
        {
            history.other_places.push(api::PastPlace { batch: id.clone(), sequence, link: Some(link) });
        }
        let torn = copied.keys().filter(|id| is_withdrawn_and_purged(&self.batches[*id]));
        history.withdrawn_and_purged =
            torn.chain(&self.withdrawn_bases).chain(&self.drafts.withdrawn_and_purged).cloned().collect();
        history.overruled = self.overruled();
        history.draft_ids.clone_from(&self.drafts.ids);
        Ok(history)
    }

    /// The ranks of records do not tell which side of a fork has changed the rules last.
    fn rules_of_last_change(&self) -> Option<&Rules> {
        self.rule_sets.get(&self.changes.iter().filter_map(Event::change_of_rules).max()?.rules)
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
            let mut recorded = [&record.batches, &record.withdrawn].map(BTreeSet::from_iter);
            // A version that takes lost batches back lists again those that follow them.
            recorded[0].retain(|id| batches.get(id).is_none_or(|batch| batch.version >= *version));
            (is_next && recorded == listed).then_some(record)
        })
    }
}

/// The latest record of a batch. A withdrawal or purge counts even if that record's side of a fork never heard of it.
fn latest(found: &Found) -> Batch {
    let mut records = found.values().map(|(batch, _)| batch);
    let latest = Batch::clone(records.clone().next().expect("a batch has a record"));
    let last_purged = records.clone().rev().max_by_key(|batch| batch.purged.map(|purged| purged.version));
    let Batch { purged, source, .. } = Batch::clone(last_purged.expect("a batch has a record"));
    Batch { withdrawn: records.find_map(|batch| batch.withdrawn), purged, source, ..latest }
}

/// Whether one side of a fork has carried out the removals of a batch in a purge, and the other has withdrawn it.
fn is_withdrawn_and_purged(found: &Found) -> bool {
    let records =
        || found.values().map(|(batch, _)| batch).filter(|it| it.source.kind != api::BatchKind::Add);
    // After a purge, a batch can be withdrawn only if it is lost, or else be retired.
    records().any(|it| it.has_removed_for_good())
        && records().any(|it| it.withdrawn.is_some() && it.replaces.is_none() && !it.is_retired())
}
