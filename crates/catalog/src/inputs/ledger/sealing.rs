//! Which records are sealed next, and the command that takes them out of the catalog.
//!
//! Invariant: a record leaves the catalog only in the command that records its volume with all its copies, and only if it has not
//! changed since the volume was made of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Bounds, Records, Volume};
use crate::refusal::require;
use crate::{Batch, Catalog, Content, JobId, NewFile, Refusal, Slot, Version, planted};

/// A record counts once more for each so many bytes of its texts.
const BYTES_PER_RECORD: usize = 1024;

/// A volume that has been written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// What [`Catalog::next_to_seal`] gave.
    pub old: Arc<Volume>,
    /// It holds the records of `old`, and the [sealable](Catalog::sealable) ones of its ranges.
    pub new: Arc<Volume>,
    /// The [digest](Records::digest) of those sealable records.
    pub digest: u64,
    /// The files of `new` that are not on record yet.
    pub files: Vec<NewFile>,
}

impl Records {
    /// Differs if any of them has changed.
    pub fn digest(&self) -> u64 {
        xxh3_64(&postcard::to_stdvec(self).expect("records can be encoded"))
    }
}

impl Catalog {
    /// The volume to write next, if volumes are to have about so many `records`. It is one to which reopened records go back,
    /// or a new one without files. A quarter as many of the newest records stay open.
    pub fn next_to_seal(&self, records: usize) -> Option<Arc<Volume>> {
        if !self.may_seal() {
            return None;
        }
        let (after, latest) = (self.inputs.ledger.end(), self.latest().version);
        let stays_open = self.stays_open();
        let (mut batches, mut reopened) = (Vec::new(), vec![0; self.inputs.ledger.volumes.len()]);
        for (id, batch) in self.inputs.batches.iter().filter(|(_, batch)| batch.version <= latest) {
            if batch.sequence > after.sequence {
                batches.push((batch.sequence, 1 + batch.record_bytes(id) / BYTES_PER_RECORD));
            } else if !stays_open(id, batch) {
                reopened[self
                    .inputs
                    .ledger
                    .volumes
                    .partition_point(|it| it.through.sequence < batch.sequence)] +=
                    // Its volume keeps the files that it had.
                    if batch.folded.is_some() { records } else { 1 };
            }
        }
        let complete = self.restored_so_far().unwrap_or(Bounds { sequence: u64::MAX, version: u64::MAX });
        batches.retain(|(sequence, _)| *sequence <= complete.sequence);
        batches.sort_unstable();
        let mut seen = BTreeSet::from([self.latest().rules]);
        let versions = Vec::from_iter(
            self.runs
                .main()
                .versions
                .range(after.version + 1..)
                .take_while(|(number, _)| **number <= complete.version)
                .map(|(number, record)| {
                    let files = self.rules_of(record).iter().take(if seen.insert(record.rules) {
                        usize::MAX
                    } else {
                        0
                    });
                    let texts =
                        record.batches.iter().chain(&record.withdrawn).chain(files.map(|file| &file.text));
                    (*number, 1 + crate::texts_bytes(texts) / BYTES_PER_RECORD)
                }),
        );
        let [(sequence, has_batches), (version, has_versions)] =
            [batches, versions].map(|sized| oldest(&sized, records));
        if has_batches || has_versions {
            let through =
                Bounds { sequence: sequence.max(after.sequence), version: version.max(after.version) };
            return Some(Arc::new(Volume { after, through, ..Volume::default() }));
        }
        let fullest =
            reopened.iter().zip(self.inputs.ledger.volumes.iter()).max_by_key(|(count, _)| **count)?;
        (reopened.iter().sum::<usize>() > records / 4).then(|| fullest.1.clone())
    }

    /// The open records in the ranges of `volume` that need not stay open.
    pub fn sealable(&self, volume: &Volume) -> Records {
        let within =
            self.inputs.batches.iter().filter(|(_, batch)| volume.sequences().contains(&batch.sequence));
        let stays_open = self.stays_open();
        let going = within.filter(|(id, batch)| !stays_open(id, batch));
        let mut batches = Vec::from_iter(going.map(|(id, batch)| (id.clone(), batch.clone())));
        batches.sort_by_key(|(_, batch)| batch.sequence);
        let versions =
            self.runs.main().versions.values().filter(|it| volume.versions().contains(&it.version));
        let versions = Vec::from_iter(versions.cloned());
        let rules = BTreeSet::from_iter(versions.iter().map(|record| record.rules));
        Records {
            batches,
            versions,
            rule_sets: rules.iter().map(|id| self.runs.rule_sets()[id].clone()).collect(),
        }
    }

    /// Whether the catalog needs the record of a batch at hand: for the next run or a draft's, for the cluster's prefixes, or to name it as lost.
    fn stays_open(&self) -> impl Fn(&String, &Batch) -> bool {
        let withdrawn_in_drafts =
            BTreeSet::from_iter(self.drafts.open().values().flat_map(|it| it.contents().withdrawn));
        move |id, batch| {
            self.runs.main().pending.contains(id)
                || withdrawn_in_drafts.contains(id)
                || batch.withdrawn.is_some() && self.is_held_by_a_draft(batch)
                || !batch.source.prefixes.0.is_empty()
                || self.is_out_of_reach(&batch.chunks)
        }
    }

    /// The same for a version. Its record never changes, so it goes into its volume all the same.
    fn version_stays_open(&self, version: u64) -> bool {
        let restored = self.inputs.restore.as_ref().map_or(0, |restore| restore.last_seen + 1);
        self.runs.main().closures.contains_key(&version)
            || self.is_tagged(version)
            || [0, self.latest().version, self.inputs.last_purge.version, restored].contains(&version)
    }

    /// Not while a purge or a restore works on all the records, or a run on the chunks of published batches, even one that is paused.
    fn may_seal(&self) -> bool {
        self.is_created()
            && !(self.loads_old_batches() || self.inputs.purge.is_some())
            && (self.restore_in_parts().is_some() || !(self.is_restoring() || self.is_incomplete()))
    }

    pub(crate) fn loads_old_batches(&self) -> bool {
        let runs = self
            .run(Slot::Live)
            .into_iter()
            .chain(&self.runs.main().run)
            .chain(self.draft_runs().map(|it| &it.run));
        let begun = runs.filter_map(|run| Some(&run.loading.as_ref()?.changeset));
        let mut changesets = self.attempts().flat_map(|attempt| &attempt.changesets).chain(begun);
        changesets.any(|changeset| {
            let mut ids = changeset.batches.iter().chain(&changeset.forgotten);
            !changeset.sealed.is_empty()
                || ids
                    .any(|id| self.inputs.batches.contains_key(id) && !self.runs.main().pending.contains(id))
        })
    }

    pub(crate) fn seal(&mut self, job: JobId, seal: &Seal) -> Result<(), Refusal> {
        let Seal { old, new, digest, files } = seal;
        self.finish(job)?;
        let place = self.inputs.ledger.volumes.iter().position(|volume| volume == old);
        let is_next = old.labels.is_empty() && old.after == self.inputs.ledger.end();
        let records = self.sealable(old);
        if !self.may_seal()
            || !(place.is_some() || is_next)
            || records.digest() != *digest && !planted("stale-seal")
        {
            return Err(Refusal::Superseded);
        }
        require((new.after, new.through) == (old.after, old.through), "a volume of the same ranges")?;
        require(
            new.through.sequence <= self.inputs.last_sequence && new.through.version <= self.latest().version,
            "a volume of what has happened",
        )?;
        files.iter().try_for_each(|file| self.add_new_file(job, file, Content::Chunk))?;
        require(!new.labels.is_empty() && self.has_files_of(new), "the files of the volume")?;

        let ledger = Arc::make_mut(&mut self.inputs.ledger);
        for (id, batch) in &records.batches {
            self.inputs.batches.remove(id);
            if batch.withdrawn.is_none() {
                ledger.live.insert(batch.sequence);
            }
            if batch.purged.is_some_and(|it| it.version.is_none()) {
                ledger.final_through = ledger.final_through.max(batch.sequence);
            }
        }
        let has_changes = |it: &&Arc<Version>| !(it.batches.is_empty() && it.withdrawn.is_empty());
        let last_change = records.versions.iter().rfind(has_changes).map_or(0, |record| record.version);
        ledger.last_change = ledger.last_change.max(last_change);
        ledger.batches += records.batches.len() as u64;
        ledger.revision += 1;
        let volumes = Arc::make_mut(&mut ledger.volumes);
        match place {
            Some(place) => volumes[place] = new.clone(),
            None => volumes.push(new.clone()),
        }
        self.drop_sealed_versions();
        self.drop_unused_chunks();
        Ok(())
    }

    pub(crate) fn has_files_of(&self, volume: &Volume) -> bool {
        volume.files().all(|id| self.files.recorded().contains_key(&id))
    }

    fn drop_sealed_versions(&mut self) {
        let goes = |version: &u64| {
            self.inputs.ledger.volume_with_version(*version).is_some_and(|volume| !volume.labels.is_empty())
                && !self.version_stays_open(*version)
        };
        let sealed = Vec::from_iter(self.runs.main().versions.keys().copied().filter(goes));
        self.runs.close_versions(&sealed);
    }
}

/// Of some numbers with their sizes, oldest first: the last that goes into a volume of size `full`, or 0, and whether that fills it.
fn oldest(sized: &[(u64, usize)], full: usize) -> (u64, bool) {
    let mut left: usize = sized.iter().map(|(_, size)| size).sum();
    let (mut last, mut taken) = (0, 0);
    for &(number, size) in sized {
        left -= size;
        if taken >= full || left <= full / 4 {
            break;
        }
        (last, taken) = (number, taken + size);
    }
    (last, taken >= full)
}
