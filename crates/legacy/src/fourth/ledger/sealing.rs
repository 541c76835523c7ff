use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Records, Volume};
use crate::fourth::refusal::require;
use crate::fourth::{Batch, Catalog, Content, JobId, NewFile, Refusal, Slot, Version};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub old: Arc<Volume>,
    pub new: Arc<Volume>,
    pub digest: u64,
    pub files: Vec<NewFile>,
}

impl Records {
    pub fn digest(&self) -> u64 {
        xxh3_64(&postcard::to_stdvec(self).expect("records can be encoded"))
    }
}

impl Catalog {
    pub fn sealable(&self, volume: &Volume) -> Records {
        let within = self.batches.iter().filter(|(_, batch)| volume.sequences().contains(&batch.sequence));
        let stays_open = self.stays_open();
        let going = within.filter(|(id, batch)| !stays_open(id, batch));
        let mut batches = Vec::from_iter(going.map(|(id, batch)| (id.clone(), batch.clone())));
        batches.sort_by_key(|(_, batch)| batch.sequence);
        let versions = self.main.versions.values().filter(|it| volume.versions().contains(&it.version));
        let versions = Vec::from_iter(versions.cloned());
        let rules = BTreeSet::from_iter(versions.iter().map(|record| record.rules));
        Records { batches, versions, rule_sets: rules.iter().map(|id| self.rule_sets[id].clone()).collect() }
    }

    fn stays_open(&self) -> impl Fn(&String, &Batch) -> bool {
        let withdrawn_in_drafts =
            BTreeSet::from_iter(self.drafts.values().flat_map(|it| it.contents().withdrawn));
        move |id, batch| {
            self.main.pending.contains(id)
                || withdrawn_in_drafts.contains(id)
                || batch.withdrawn.is_some() && self.is_held_by_a_draft(batch)
                || !batch.source.prefixes.0.is_empty()
                || self.is_out_of_reach(&batch.chunks)
        }
    }

    fn version_stays_open(&self, version: u64) -> bool {
        let restored = self.restore.as_ref().map_or(0, |restore| restore.last_seen + 1);
        self.main.closures.contains_key(&version)
            || [0, self.latest().version, self.last_purge.version, restored].contains(&version)
    }

    fn may_seal(&self) -> bool {
        let begun =
            Slot::ALL.into_iter().filter_map(|slot| Some(&self.run(slot)?.loading.as_ref()?.changeset));
        let mut changesets = self.attempts().flat_map(|attempt| &attempt.changesets).chain(begun);
        let loads_old_batches = changesets.any(|changeset| {
            let mut ids = changeset.batches.iter().chain(&changeset.forgotten);
            !changeset.sealed.is_empty()
                || ids.any(|id| self.batches.contains_key(id) && !self.main.pending.contains(id))
        });
        self.is_created()
            && !(loads_old_batches || self.purge.is_some())
            && (self.restore_in_parts().is_some() || !(self.is_restoring() || self.is_incomplete()))
    }

    pub fn seal(&mut self, job: JobId, seal: &Seal) -> Result<(), Refusal> {
        let Seal { old, new, digest, files } = seal;
        self.finish(job)?;
        let place = self.ledger.volumes.iter().position(|volume| volume == old);
        let is_next = old.labels.is_empty() && old.after == self.ledger.end();
        let records = self.sealable(old);
        if !self.may_seal() || !(place.is_some() || is_next) || records.digest() != *digest {
            return Err(Refusal::Superseded);
        }
        require((new.after, new.through) == (old.after, old.through), "a volume of the same ranges")?;
        require(
            new.through.sequence <= self.last_sequence && new.through.version <= self.latest().version,
            "a volume of what has happened",
        )?;
        files.iter().try_for_each(|file| self.add_new_file(job, file, Content::Chunk))?;
        require(!new.labels.is_empty() && self.has_files_of(new), "the files of the volume")?;

        let ledger = Arc::make_mut(&mut self.ledger);
        for (id, batch) in &records.batches {
            self.batches.remove(id);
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

    pub fn has_files_of(&self, volume: &Volume) -> bool {
        volume.files().all(|id| self.files.contains_key(&id))
    }

    fn drop_sealed_versions(&mut self) {
        let goes = |version: &u64| {
            self.ledger.volume_with_version(*version).is_some_and(|volume| !volume.labels.is_empty())
                && !self.version_stays_open(*version)
        };
        let mut rules = BTreeSet::new();
        for version in Vec::from_iter(self.main.versions.keys().copied().filter(goes)) {
            rules.extend(self.main.versions.remove(&version).map(|record| record.rules));
        }
        self.main.versions.values().for_each(|record| _ = rules.remove(&record.rules));
        rules.iter().for_each(|id| drop(self.rule_sets.remove(id)));
    }
}
