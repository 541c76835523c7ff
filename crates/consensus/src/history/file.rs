//! The history file, and what its node remembers of it. Every method blocks.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};
use tessera_catalog::{
    Batch, Catalog, Content, DraftIds, DraftRecord, EndedJobs, Event, FileId, JobId, Label, LastPurge,
    Ledger, NodeId, Rules, RulesId, StandingShapes, ToDraft, Version, Volume,
};

use super::end::End;
use crate::checked;
use crate::record_file::{self, RecordFile};
use crate::recovery::{Epoch, Rank};
use crate::replica::Replica;
use crate::system::random;

/// A part of the catalog that cannot be recomputed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    /// A batch under its id, with the labels of its chunks. It is written again whenever it changes.
    Batch(String, Arc<Batch>, Vec<Label>),
    /// A published version.
    Version(Arc<Version>),
    /// The rules of the next version.
    Rules(Rules),
    /// Rules that published versions refer to.
    RuleSet(Rules),
    /// A change of rules or of a standing setting, or a purge.
    Change(Event),
    /// The volumes, which have the batches and versions that the file does not. It is written anew whenever they change.
    Ledger(Arc<Ledger>),
    /// A change of a draft. It is written again whenever its record changes.
    Draft(Box<DraftRecord>),
    /// Tells of the drafts that have ended, and of which changes they had.
    Drafts(DraftIds),
    /// The standing shapes, whenever they are set or cleared.
    Shapes(StandingShapes),
    /// Accounts for chunks that no record names, such as those of a discarded draft. It is written when a draft ends, and with a new file.
    Ended(EndedJobs),
    /// A draft that has begun without changes, and its id.
    EmptyDraft(ToDraft, u64),
}

/// What a history file consists of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// A committed entry of the log, after which the catalog had the item. Its epoch names the cluster.
    pub at: Rank,
    /// What the catalog had.
    pub item: Item,
}

/// The records of a history file, the oldest first, with `None` in the place of damaged ones.
pub fn read(path: &Path) -> io::Result<Vec<Option<Record>>> {
    record_file::read(path, |bytes| checked::decode(bytes, tessera_legacy::history_record))
}

/// The volumes that the `records` of a history file name, each with its ledger and the time of that.
pub fn volumes_of(records: &[Record]) -> Vec<(Rank, &Ledger, &Volume)> {
    let mut volumes = Vec::new();
    for record in records {
        if let Item::Ledger(ledger) = &record.item {
            let written = ledger.volumes.iter().filter(|volume| !volume.labels.is_empty());
            volumes.extend(written.map(|volume| (record.at, &**ledger, &**volume)));
        }
    }
    volumes
}

/// For each group of voters, the last that these `records` say of its drafts, and the time of that.
pub fn last_draft_ids<'a>(
    records: impl IntoIterator<Item = &'a Record>,
) -> BTreeMap<Epoch, (Rank, DraftIds)> {
    let mut all = Vec::from_iter(records.into_iter().filter_map(|record| match &record.item {
        Item::Drafts(ids) => Some((record.at, ids)),
        _ => None,
    }));
    all.sort_by_key(|(at, _)| std::cmp::Reverse(*at));
    all.dedup_by_key(|(at, _)| at.0);
    all.into_iter().map(|(at, ids)| (at.0, (at, ids.clone()))).collect()
}

/// Whether a node's disk shows that both copies of its history file lack records, sound as they may look.
pub fn lacks_records(copies: &[PathBuf; 2]) -> bool {
    End::beside(&copies[0]).is_past(copies)
}

/// The file holds `earlier`, and then the items of `catalog`.
pub struct HistoryFile {
    paths: [PathBuf; 2],
    end: End,
    /// Both copies, or `None` while they have to be written anew.
    file: Option<[RecordFile; 2]>,
    is_damaged: bool,
    /// Whether this disk may have lost records while the node was down. An empty one may.
    is_in_doubt: bool,
    /// Records from before a restart or a recovery, which stay until the cluster is known to lack none of them.
    earlier: Vec<Record>,
    /// Another cluster's records, until they are in a file of their own.
    foreign: Vec<Record>,
    catalog: Arc<Catalog>,
    /// When an item last changed.
    pub at: Option<Rank>,
}

impl HistoryFile {
    /// Takes what either copy knows. `cluster` is the one that the disk belongs to, if that is known.
    pub fn load(paths: [PathBuf; 2], cluster: Option<u64>) -> io::Result<Self> {
        let [first, second] = paths.each_ref().map(|path| match read(path) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Err(error),
            read => Ok(read.unwrap_or_default()),
        });
        let (first, second) = (first?, second?);
        let is_whole = first == second && !first.is_empty() && !first.contains(&None);
        let end = End::beside(&paths[0]);
        // The note may be old, and then says nothing of damage after its end.
        let is_vouched_for = |copy: &[_], path| !copy.contains(&None) && end.is_reached_by(path);
        let is_in_doubt = end.is_past(&paths)
            || !(is_whole || is_vouched_for(&first, &paths[0]) || is_vouched_for(&second, &paths[1]));
        // The last records are of the group that the node followed last. Those of a lost history may rank higher.
        let last = [&first, &second].map(|records| records.iter().flatten().next_back().map(|it| it.at.0));
        let followed = last.into_iter().flatten().max();
        let mut earlier = Vec::from_iter(first.into_iter().flatten());
        if !is_whole {
            let mut seen = HashSet::new();
            earlier.extend(second.into_iter().flatten());
            earlier.retain(|record| seen.insert(checked::encode(record)));
        }
        earlier.sort_by_key(|record| {
            (Some(record.at.0.cluster) == cluster, Some(record.at.0) == followed, record.at)
        });
        let at = earlier.last().map(|record| record.at);
        if !is_whole && (cluster.is_some() || at.is_some()) {
            tracing::warn!("a copy of the history file is missing, damaged or behind the other");
        }
        let (foreign, catalog) = Default::default();
        Ok(Self { paths, end, file: None, is_damaged: false, is_in_doubt, earlier, foreign, catalog, at })
    }

    /// The [`Self::earlier_jobs`], if records may be missing.
    pub fn jobs_if_in_doubt(&self) -> Option<BTreeSet<JobId>> {
        self.is_in_doubt.then(|| self.earlier_jobs())
    }

    /// The jobs whose chunks are, or once were, named by the records that the catalog did not have.
    pub fn earlier_jobs(&self) -> BTreeSet<JobId> {
        let labels = self.earlier.iter().flat_map(|record| match &record.item {
            Item::Batch(_, _, labels) => labels.as_slice(),
            Item::Draft(record) => &record.labels,
            _ => &[],
        });
        let volumes = volumes_of(&self.earlier).into_iter().flat_map(|(_, _, volume)| &volume.labels);
        let uploads = self.earlier.iter().filter_map(|record| match &record.item {
            Item::Batch(_, batch, _) => batch.uploaded_by,
            Item::Draft(record) => record.change.as_batch()?.1.uploaded_by,
            _ => None,
        });
        labels.chain(volumes).map(|label| label.id.job).chain(uploads).collect()
    }

    /// The jobs of which the earlier records tell all that they have saved.
    pub fn ended_jobs(&self) -> Vec<EndedJobs> {
        let ended = self.earlier.iter().filter_map(|record| match &record.item {
            Item::Ended(jobs) => Some(jobs.clone()),
            _ => None,
        });
        ended.collect()
    }

    /// The purges that it tells of. Release 0.2 recorded none, so if the last of `now` is one of those, its version stands for it.
    pub fn purges(&self, now: &Catalog) -> Vec<Event> {
        let LastPurge { version, next_job } = now.inputs.last_purge();
        let published = now.version(version).map(Event::of_version);
        let has_version = || {
            let is_it = |it: &Version| it.version == version && Some(Event::of_version(it)) == published;
            self.catalog.version(version).is_some_and(is_it)
                || self.earlier.iter().any(|it| matches!(&it.item, Item::Version(it) if is_it(it)))
        };
        let old = Some(Event::Purged { version, next_job }).filter(|last| now.lacks(last) && has_version());
        let changes = self.earlier.iter().filter_map(|record| match &record.item {
            Item::Change(event) => Some(event),
            _ => None,
        });
        changes
            .chain(self.catalog.changes())
            .filter(|it| matches!(it, Event::Purged { .. }))
            .cloned()
            .chain(old)
            .collect()
    }

    /// The same records, to be compared with a group that the node does not follow. It must never be written.
    pub fn detached(&self) -> Self {
        let (paths, earlier, catalog) = (Default::default(), self.earlier.clone(), self.catalog.clone());
        Self { paths, end: End::default(), file: None, earlier, foreign: Vec::new(), catalog, ..*self }
    }

    pub fn has_batches(&self) -> bool {
        self.records().iter().any(|record| record.item.has_batches())
    }

    /// The cluster whose batches it last recorded.
    pub fn cluster_of_batches(&self) -> Option<u64> {
        let last = self.records().into_iter().rfind(|record| record.item.has_batches());
        last.map(|record| record.at.0.cluster)
    }

    /// What this file and its `sealed` records tell of, and `replica` does not. From here on the file follows that replica's group.
    pub fn compare(&mut self, replica: &Replica, sealed: Vec<Record>) -> Vec<Event> {
        let mut earlier = sealed;
        earlier.extend(self.records());
        // Another cluster's records say nothing of this one's chunks.
        let is_foreign = |it: &Record| it.at.0.cluster != replica.epoch.cluster;
        self.is_in_doubt |= earlier.iter().any(is_foreign);
        self.foreign.extend(earlier.extract_if(.., |it| is_foreign(it)));
        let draft_ids = last_draft_ids(&earlier);
        for record in &mut earlier {
            if let Item::Draft(record) = &mut record.item {
                replica.catalog.link_older(record);
                if !draft_ids.values().any(|(_, ids)| ids.has_ended(record.id, None)) {
                    replica.catalog.link_unpublished(record);
                }
            }
        }
        earlier.retain(|it| !(self.is_in_doubt && matches!(it.item, Item::Ended(_))));
        let is_outdated = |it: &Record| matches!(it.item, Item::Drafts(_)) && it.at < draft_ids[&it.at.0].0;
        earlier.retain(|it| !is_outdated(it) && !it.item.is_in(&replica.catalog));
        let has_ended = |record: &Record| matches!(&record.item, Item::Draft(it) if draft_ids.values().any(|(_, ids)| ids.has_ended(it.id, it.link)));
        let events = earlier
            .iter()
            .filter(|record| !has_ended(record))
            .flat_map(|record| record.item.events(&replica.catalog));
        let mut lacking = Vec::from_iter(events.filter(|event| replica.catalog.lacks(event)));
        if let Some(forked_at) = lacking.iter().filter_map(Event::version).min() {
            lacking.extend(earlier.iter().filter_map(|it| it.item.rewriting(forked_at, &replica.catalog)));
        }
        (self.earlier, self.catalog, self.at) = (earlier, replica.catalog.clone(), Some(replica.rank()));
        self.file = None;
        lacking
    }

    /// The chunks that a node holds `now`, and whose records have changed since the file's catalog.
    pub fn new_chunks_on(&self, node: NodeId, now: &Catalog) -> Vec<FileId> {
        let own = changed(self.catalog.files.recorded(), now.files.recorded())
            .filter(|(_, file)| file.content == Content::Chunk && file.holders.contains(&node));
        own.map(|(id, _)| *id).collect()
    }

    /// Makes the items of `replica` durable. It must hold the report of whatever `compare` has found lacking.
    pub fn record(&mut self, replica: &Replica) -> io::Result<()> {
        let changes = records(replica.rank(), &self.catalog, &replica.catalog);
        self.at = changes.last().map(|record| record.at).or(self.at);
        // The records that a purge supersedes hold prefixes, which it must erase.
        // And a file that was written in doubt has to say that it no longer is.
        // Those that have been sealed would make the file grow for ever.
        let is_sealed = self.catalog.inputs.ledger().volumes != replica.catalog.inputs.ledger().volumes
            || self.catalog.inputs.ledger().final_through != replica.catalog.inputs.ledger().final_through;
        if is_sealed {
            self.at = Some(replica.rank());
        }
        // A part of a restore adds to the records of versions, and a salvage would take two of one version for a fork.
        // And a restore may take changes out of a draft.
        let [before, now] = [&self.catalog, &replica.catalog].map(|it| {
            (
                it.inputs.last_purge(),
                it.inputs.restore().as_ref().map(|it| (it.last_seen, it.part)),
                it.awaits_drafts(),
            )
        });
        if before != now || self.is_in_doubt || is_sealed {
            self.file = None;
        }
        (self.catalog, self.is_in_doubt) = (replica.catalog.clone(), false);
        if !self.earlier.is_empty() && !self.catalog.is_incomplete() {
            (self.earlier, self.file) = (Vec::new(), None);
        }
        match &mut self.file {
            Some(_) if changes.is_empty() => Ok(()),
            Some(copies) => {
                let appended = copies.iter_mut().try_for_each(|copy| copy.append(&changes));
                appended.map(|()| self.end.note(&copies[0])).inspect_err(|_| self.file = None)
            }
            None => self.rewrite(),
        }
    }

    /// If the file is damaged, writes it again and says how that went.
    pub fn scrub(&mut self) -> Option<io::Result<()>> {
        self.is_damaged |= self.file.take_if(|copies| !copies.iter().all(RecordFile::is_intact)).is_some();
        if self.file.is_some() || self.at.is_none() {
            return None;
        }
        let (was_damaged, rewritten) = (self.is_damaged, self.rewrite());
        was_damaged.then_some(rewritten)
    }

    fn rewrite(&mut self) -> io::Result<()> {
        // Without them, that cluster's chunks could not be salvaged.
        if self.foreign.iter().any(|record| record.item.has_batches()) {
            let path = self.paths[0].with_file_name(format!("foreign-history-{:016x}", random()));
            RecordFile::create(&path, &self.foreign)?;
            tracing::error!(to = %path.display(), "moved the records of another cluster out of the way");
        }
        self.foreign.clear();
        // The new copies will be alike, but have no more than the old ones.
        if self.is_in_doubt {
            self.end.note_doubt()?;
        }
        let records = self.records();
        let mut is_to_note = !self.is_in_doubt;
        let [first, second] = self.paths.each_ref().map(|path| {
            let copy = RecordFile::create(path, &records)?;
            if std::mem::take(&mut is_to_note) {
                self.end.note_durably(&copy);
            }
            io::Result::Ok(copy)
        });
        (self.file, self.is_damaged) = (Some([first?, second?]), false);
        Ok(())
    }

    pub fn records(&self) -> Vec<Record> {
        let ledger = self.at.filter(|_| !self.catalog.inputs.ledger().volumes.is_empty());
        let ledger = ledger.map(|at| Record { at, item: Item::Ledger(self.catalog.inputs.ledger().clone()) });
        let current = self.at.into_iter().flat_map(|at| records(at, &Catalog::default(), &self.catalog));
        self.earlier.iter().cloned().chain(ledger).chain(current).collect()
    }
}

impl Item {
    fn has_batches(&self) -> bool {
        matches!(self, Self::Batch(..) | Self::Ledger(_) | Self::Draft(_))
    }

    fn is_in(&self, catalog: &Catalog) -> bool {
        match self {
            Self::Batch(id, batch, _) => catalog.inputs.batches().get(id) == Some(batch),
            Self::Version(record) => catalog.runs.main().versions.get(&record.version) == Some(record),
            Self::Rules(rules) => catalog.runs.main().rules == *rules,
            Self::RuleSet(rules) => catalog.runs.rule_sets().contains_key(&RulesId::of(rules)),
            Self::Change(event) => !catalog.lacks(event),
            Self::Draft(record) => catalog.has_drafted(record),
            Self::Drafts(ids) => *ids == catalog.draft_ids(),
            Self::EmptyDraft(_, id) => catalog.draft_ids().knows(*id),
            Self::Shapes(shapes) => shapes.number <= catalog.settings.shapes().number,
            Self::Ended(_) => false,
            Self::Ledger(ledger) => catalog.inputs.ledger().volumes.starts_with(&ledger.volumes),
        }
    }

    /// If a purge since `forked_at` has taken triples out of this batch, which the catalog's may still have.
    fn rewriting(&self, forked_at: u64, catalog: &Catalog) -> Option<Event> {
        let Self::Batch(id, batch, _) = self else { return None };
        let version = batch.purged_in().filter(|version| *version >= forked_at)?;
        let differs = catalog.inputs.batches().get(id)?.chunks != batch.chunks;
        (differs && batch.has_lost_triples()).then(|| Event::Rewritten { batch: id.clone(), version })
    }

    fn events(&self, catalog: &Catalog) -> Vec<Event> {
        match self {
            Self::Batch(id, batch, _) => Event::of_batch(id, batch),
            Self::Version(record) => {
                let (published, Version { version, rules, .. }) = (Event::of_version(record), &**record);
                let under = Event::PublishedUnder { version: *version, rules: *rules };
                vec![if catalog.version(*version).map(Event::of_version) == Some(published.clone()) {
                    under
                } else {
                    published
                }]
            }
            Self::Change(event) => vec![event.clone()],
            Self::Draft(record) => vec![record.event()],
            Self::Shapes(shapes) => vec![Event::ShapesSet { number: shapes.number }],
            Self::Drafts(ids) => catalog.drafts_ended_in(ids),
            Self::Rules(_) | Self::RuleSet(_) | Self::Ledger(_) | Self::Ended(_) | Self::EmptyDraft(..) => {
                Vec::new()
            }
        }
    }
}

/// The items of `now` that differ from those `before`.
fn records(at: Rank, before: &Catalog, now: &Catalog) -> Vec<Record> {
    let batches = changed(before.inputs.batches(), now.inputs.batches()).map(|(id, batch)| {
        let labels = batch.chunks.iter().map(|chunk| now.files.recorded()[&chunk.file].label(chunk.file));
        Item::Batch(id.clone(), batch.clone(), labels.collect())
    });
    let rule_sets =
        changed(before.runs.rule_sets(), now.runs.rule_sets()).map(|(_, it)| Item::RuleSet(it.clone()));
    let versions = changed(&before.runs.main().versions, &now.runs.main().versions)
        .map(|(_, it)| Item::Version(it.clone()));
    let rules = (before.runs.main().rules != now.runs.main().rules
        || before.is_created() != now.is_created())
    .then(|| Item::Rules(now.runs.main().rules.clone()));
    let changes =
        (!Arc::ptr_eq(before.inputs.lost(), now.inputs.lost())).then(|| now.changes()).into_iter().flatten();
    let changes = changes.filter(|event| before.lacks(event)).cloned().map(Item::Change);
    let settings =
        changed(before.settings.standing(), now.settings.standing()).map(|(_, it)| Event::Set(it.clone()));
    let changes = changes.chain(settings.map(Item::Change));
    let shapes = (before.settings.shapes().number != now.settings.shapes().number)
        .then(|| Item::Shapes(now.settings.shapes().clone()));
    let items = batches.chain(rule_sets).chain(versions).chain(changes).chain(rules).chain(shapes);
    let drafts = now.draft_records_since(before).into_iter().map(|record| Item::Draft(record.into()));
    let drafts = drafts.chain(now.empty_drafts_since(before).map(|(draft, id)| Item::EmptyDraft(draft, id)));
    let items = items.chain(drafts).chain(now.draft_ids_since(before).map(Item::Drafts));
    // It comes last, so a file that has it has all that came before.
    let is_due = before.drafts.ended() != now.drafts.ended() || before.is_created() != now.is_created();
    let items = items.chain(is_due.then(|| Item::Ended(now.ended_jobs())));
    items.map(|item| Record { at, item }).collect()
}

/// Skips what the two maps share, so it costs little if little has changed.
fn changed<'a, K: Ord, V: PartialEq>(
    before: &'a OrdMap<K, V>,
    now: &'a OrdMap<K, V>,
) -> impl Iterator<Item = (&'a K, &'a V)> {
    before.diff(now).filter_map(|difference| match difference {
        DiffItem::Add(key, value) | DiffItem::Update { new: (key, value), .. } => Some((key, value)),
        DiffItem::Remove(..) => None,
    })
}
