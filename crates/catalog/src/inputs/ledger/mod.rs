//! The records of batches and versions are kept for good, but only the *open* ones are in the catalog. The leader *seals* the
//! others into *volumes*: files that every node holds, and that the state machine never reads.
//!
//! Invariants:
//! - Every record is open, or in the volume whose range has its number. If it is both, the open one counts.
//! - Only an open record changes, so a sealed one is first *reopened*. The exception is a purge, which replaces all volumes.
//! - A volume holds only what was committed before its job was opened. So a catalog that has opened that job has had all of it.

mod repacking;
mod sealing;

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::{BatchKind, Purged};

pub use self::sealing::Seal;
use crate::refusal::require;
use crate::{Batch, Catalog, FileId, JobId, Label, Part, Refusal, Rules, RulesId, Sequences, Version};

/// A job numbers its volumes from here on, and its chunks and packs from 0.
const FIRST_VOLUME_NUMBER: u64 = 1_000_000_000_000;

/// What the catalog knows of the sealed records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// Rises whenever a record is sealed or reopened, or a fold takes chunks from a release.
    pub revision: u64,
    /// Counts only the last of those.
    #[serde(default)]
    pub collections: u64,
    /// In the order of their ranges, which leave no gaps.
    pub volumes: Arc<Vec<Arc<Volume>>>,
    /// How many batches have no open record.
    pub batches: u64,
    /// Those of them that are not withdrawn.
    pub(crate) live: Sequences,
    /// The last sealed version that has a new batch or withdrawal.
    pub(crate) last_change: u64,
    /// A purge has been accepted after the batches up to this one.
    pub final_through: u64,
    /// A purge has rewritten the batches up to this one.
    purged_through: u64,
    /// The version of that purge.
    pub purged_in: u64,
}

/// The sealed records of some batches and versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// The files that each hold all of it. There are none while all its records are open.
    pub labels: Vec<Label>,
    /// Where in each the hashes of its batches' ids are.
    pub hashes: Part,
    /// Where the volume before it ends.
    pub after: Bounds,
    /// Where it ends.
    pub through: Bounds,
    /// The files with the chunks of its batches.
    pub chunk_files: Vec<Label>,
    /// The last version that is the first to hold, or to leave out, one of its batches.
    pub changed_in: u64,
    /// Whether any of its batches is a replacement.
    pub has_replacements: bool,
    /// Whether any is one, or names a graph or an import.
    pub names_graphs: bool,
}

/// A place in the order of batches, and one in that of versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is a number in that order")]
pub struct Bounds {
    pub sequence: u64,
    pub version: u64,
}

/// What a volume holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    /// In the order in which they take effect.
    pub batches: Vec<(String, Arc<Batch>)>,
    /// Oldest first.
    pub versions: Vec<Arc<Version>>,
    /// The rules of those versions.
    pub rule_sets: Vec<Rules>,
}

impl FileId {
    /// The name of one of the volumes that `job` writes.
    pub fn of_volume(job: JobId, number: u64) -> Self {
        Self { job, number: FIRST_VOLUME_NUMBER + number }
    }

    /// Whether a file that is no segment is a volume.
    pub fn is_volume(self) -> bool {
        self.number >= FIRST_VOLUME_NUMBER
    }
}

impl Volume {
    /// The sequence numbers that it stands for.
    pub fn sequences(&self) -> RangeInclusive<u64> {
        self.after.sequence + 1..=self.through.sequence
    }

    /// The versions that it stands for.
    pub fn versions(&self) -> RangeInclusive<u64> {
        self.after.version + 1..=self.through.version
    }

    /// Its own files, and those of its batches.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.labels.iter().chain(&self.chunk_files).map(|label| label.id)
    }

    /// A volume with the same ranges, in which these `labels` hold `records`. `label_of` knows the files of their chunks.
    #[must_use]
    pub fn holding(&self, records: &Records, labels: Vec<Label>, label_of: impl Fn(FileId) -> Label) -> Self {
        let batches = || records.batches.iter().map(|(_, batch)| batch);
        let mut files = Vec::from_iter(batches().flat_map(|batch| &batch.chunks).map(|chunk| chunk.file));
        files.sort_unstable();
        files.dedup();
        Self {
            labels,
            hashes: Part::default(),
            after: self.after,
            through: self.through,
            chunk_files: files.into_iter().map(label_of).collect::<Box<_>>().into_vec(),
            changed_in: batches().map(|batch| batch.changed_in()).max().unwrap_or(0),
            has_replacements: batches().any(|batch| batch.source.kind == BatchKind::Replace),
            names_graphs: batches().map(|batch| &batch.source).any(|source| {
                source.kind == BatchKind::Replace || source.graph.is_some() || !source.imports.is_empty()
            }),
        }
    }
}

impl Records {
    /// Adds the `open` records of the same ranges, which take the place of those with their numbers.
    pub fn overlay(&mut self, open: &Self) {
        self.batches.splice(..0, open.batches.iter().cloned());
        self.batches.sort_by_key(|(_, batch)| batch.sequence);
        self.batches.dedup_by_key(|(_, batch)| batch.sequence);
        self.versions.splice(..0, open.versions.iter().cloned());
        self.versions.sort_by_key(|record| record.version);
        self.versions.dedup_by_key(|record| record.version);
        self.rule_sets.extend(open.rule_sets.iter().cloned());
        self.rule_sets.sort_by_cached_key(RulesId::of);
        self.rule_sets.dedup();
    }
}

impl Ledger {
    /// Where the last volume ends.
    pub fn end(&self) -> Bounds {
        self.volumes.last().map(|volume| volume.through).unwrap_or_default()
    }

    /// The volume whose range has this batch.
    pub fn volume_with_sequence(&self, sequence: u64) -> Option<&Arc<Volume>> {
        self.volumes.get(self.volumes.partition_point(|volume| volume.through.sequence < sequence))
    }

    /// The volume whose range has this version.
    pub fn volume_with_version(&self, version: u64) -> Option<&Arc<Volume>> {
        self.volumes.get(self.volumes.partition_point(|volume| volume.through.version < version))
    }

    /// A sealed record as it is now. Its volume cannot know that a purge has been accepted since, or has published.
    pub fn current(&self, sealed: &Arc<Batch>) -> Arc<Batch> {
        if sealed.sequence > self.final_through {
            return sealed.clone();
        }
        let triples = sealed.triples();
        let mut purged =
            sealed.purged.unwrap_or(Purged { triples_sent: triples, triples_left: triples, version: None });
        if sealed.sequence <= self.purged_through {
            purged.version = Some(self.purged_in);
        }
        Arc::new(Batch { purged: Some(purged), ..Batch::clone(sealed) })
    }

    /// Whether a sealed batch is final, and has yet to be rewritten.
    pub(crate) fn awaits_a_purge(&self) -> bool {
        self.final_through > self.purged_through
    }
}

impl Catalog {
    /// How many batches have ever been saved.
    pub fn batch_count(&self) -> u64 {
        self.inputs.batches.len() as u64 + self.inputs.ledger.batches
    }

    /// Puts sealed `records` beside the open ones in a reader's own copy, which then answers for those too.
    pub fn put_in_view(&mut self, records: &Records) {
        for (id, sealed) in &records.batches {
            if !self.inputs.batches.contains_key(id) {
                self.inputs.batches.insert(id.clone(), self.inputs.ledger.current(sealed));
            }
        }
        records.versions.iter().for_each(|record| self.runs.put_version(record.clone()));
        records.rule_sets.iter().for_each(|rules| _ = self.add_rule_set(rules.clone()));
    }

    /// The batches of a `range` in order, given the volume that has those which are `sealed`.
    pub fn page(&self, range: RangeInclusive<u64>, sealed: &Records) -> Vec<(String, Arc<Batch>)> {
        let open = self.inputs.batches.iter().filter(|(_, batch)| range.contains(&batch.sequence));
        let sealed = sealed.batches.iter().filter(|(_, batch)| range.contains(&batch.sequence));
        let mut batches = Vec::from_iter(open.map(|(id, batch)| (id.clone(), batch.clone())));
        batches.extend(sealed.map(|(id, batch)| (id.clone(), self.inputs.ledger.current(batch))));
        batches.sort_by_key(|(_, batch)| batch.sequence);
        batches.dedup_by_key(|(_, batch)| batch.sequence);
        batches
    }

    /// A volume that has lost a file, and can still be read. Once it has been reopened, its lost batches are known by name.
    pub fn volume_to_reopen(&self) -> Option<&Arc<Volume>> {
        let is_lost = |id: FileId| self.is_any_lost(&[id]);
        let mut readable =
            self.inputs.ledger.volumes.iter().filter(|it| it.labels.iter().any(|it| !is_lost(it.id)));
        readable.find(|volume| volume.files().any(is_lost))
    }

    /// Whether a volume, and every chunk of its batches, is on a node that is up.
    pub fn is_within_reach(&self, volume: &Volume) -> bool {
        let is_at_hand =
            |label: &Label| self.files.recorded()[&label.id].holders.iter().any(|node| self.is_up(*node));
        (volume.labels.is_empty() || volume.labels.iter().any(is_at_hand))
            && volume.chunk_files.iter().all(is_at_hand)
    }

    /// Opens some of the `records` in the file `volume`, or `all` of them, which frees that file.
    pub(crate) fn reopen(&mut self, volume: FileId, records: &Records, all: bool) -> Result<(), Refusal> {
        let has_it = |it: &Arc<Volume>| it.labels.iter().any(|label| label.id == volume);
        let place = self.inputs.ledger.volumes.iter().position(has_it).ok_or(Refusal::Superseded)?;
        let ledger = Arc::make_mut(&mut self.inputs.ledger);
        let old = ledger.volumes[place].clone();
        ledger.revision += 1;
        for (_, batch) in records.batches.iter().filter(|(id, _)| !self.inputs.batches.contains_key(id)) {
            require(
                old.sequences().contains(&batch.sequence) && ledger.batches > 0,
                "a record of that volume",
            )?;
            ledger.batches -= 1;
            ledger.live.remove(batch.sequence);
        }
        if all {
            require(!ledger.live.overlaps(&old.sequences()), "all the records of that volume")?;
            Arc::make_mut(&mut ledger.volumes)[place] =
                Arc::new(Volume { after: old.after, through: old.through, ..Volume::default() });
        }
        self.put_in_view(records);
        // The purge has rewritten them as sealed records, and would now take the open ones as they are.
        let is_rewritten = self.running_purge().is_some_and(|purge| purge.rewritten.is_some());
        if is_rewritten {
            self.rewrite_again("the records of old batches were reopened");
        }
        if all {
            self.drop_unused_chunks();
        }
        Ok(())
    }

    /// For a restore that may number the batches anew. All records must be open.
    pub(crate) fn forget_volumes(&mut self) -> Result<(), Refusal> {
        if self.inputs.ledger.volumes.iter().any(|volume| !volume.labels.is_empty()) {
            return Err(Refusal::Superseded);
        }
        self.inputs.ledger =
            Arc::new(Ledger { revision: self.inputs.ledger.revision + 1, ..Ledger::default() });
        Ok(())
    }

    /// A purge has been accepted.
    pub(crate) fn make_sealed_final(&mut self) {
        Arc::make_mut(&mut self.inputs.ledger).final_through = self.inputs.ledger.end().sequence;
    }

    /// The purge of `version` puts the `volumes` that it has written in the place of all.
    pub(crate) fn replace_volumes(&mut self, volumes: Arc<Vec<Arc<Volume>>>, version: u64) {
        let ledger = Arc::make_mut(&mut self.inputs.ledger);
        (ledger.purged_through, ledger.purged_in) = (ledger.end().sequence, version);
        (ledger.volumes, ledger.revision) = (volumes, ledger.revision + 1);
    }
}
