mod sealing;

use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::fourth::api::Purged;
use serde::{Deserialize, Serialize};

pub use self::sealing::Seal;
use crate::fourth::refusal::require;
use crate::fourth::{Batch, Catalog, FileId, Label, Part, Refusal, Rules, Sequences, Version};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub revision: u64,
    pub volumes: Arc<Vec<Arc<Volume>>>,
    pub batches: u64,
    pub live: Sequences,
    pub last_change: u64,
    pub final_through: u64,
    purged_through: u64,
    pub purged_in: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    pub labels: Vec<Label>,
    pub hashes: Part,
    pub after: Bounds,
    pub through: Bounds,
    pub chunk_files: Vec<Label>,
    pub changed_in: u64,
    pub has_replacements: bool,
    pub names_graphs: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub sequence: u64,
    pub version: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    pub batches: Vec<(String, Arc<Batch>)>,
    pub versions: Vec<Arc<Version>>,
    pub rule_sets: Vec<Rules>,
}

impl Volume {
    pub fn sequences(&self) -> RangeInclusive<u64> {
        self.after.sequence + 1..=self.through.sequence
    }

    pub fn versions(&self) -> RangeInclusive<u64> {
        self.after.version + 1..=self.through.version
    }

    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.labels.iter().chain(&self.chunk_files).map(|label| label.id)
    }
}

impl Ledger {
    pub fn end(&self) -> Bounds {
        self.volumes.last().map(|volume| volume.through).unwrap_or_default()
    }

    pub fn volume_with_version(&self, version: u64) -> Option<&Arc<Volume>> {
        self.volumes.get(self.volumes.partition_point(|volume| volume.through.version < version))
    }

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
}

impl Catalog {
    pub fn put_in_view(&mut self, records: &Records) {
        for (id, sealed) in &records.batches {
            if !self.batches.contains_key(id) {
                self.batches.insert(id.clone(), self.ledger.current(sealed));
            }
        }
        self.main.versions.extend(records.versions.iter().map(|record| (record.version, record.clone())));
        records.rule_sets.iter().for_each(|rules| _ = self.add_rule_set(rules.clone()));
    }

    pub fn reopen(&mut self, volume: FileId, records: &Records, all: bool) -> Result<(), Refusal> {
        let has_it = |it: &Arc<Volume>| it.labels.iter().any(|label| label.id == volume);
        let place = self.ledger.volumes.iter().position(has_it).ok_or(Refusal::Superseded)?;
        let ledger = Arc::make_mut(&mut self.ledger);
        let old = ledger.volumes[place].clone();
        ledger.revision += 1;
        for (_, batch) in records.batches.iter().filter(|(id, _)| !self.batches.contains_key(id)) {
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
        let is_rewritten = self.running_purge().is_some_and(|purge| purge.rewritten.is_some());
        if is_rewritten {
            self.rewrite_again("the records of old batches were reopened");
        }
        if all || is_rewritten {
            self.drop_unused_chunks();
        }
        Ok(())
    }

    pub fn forget_volumes(&mut self) -> Result<(), Refusal> {
        if self.ledger.volumes.iter().any(|volume| !volume.labels.is_empty()) {
            return Err(Refusal::Superseded);
        }
        self.ledger = Arc::new(Ledger { revision: self.ledger.revision + 1, ..Ledger::default() });
        Ok(())
    }

    pub fn make_sealed_final(&mut self) {
        Arc::make_mut(&mut self.ledger).final_through = self.ledger.end().sequence;
    }

    pub fn replace_volumes(&mut self, volumes: Arc<Vec<Arc<Volume>>>, version: u64) {
        let ledger = Arc::make_mut(&mut self.ledger);
        (ledger.purged_through, ledger.purged_in) = (ledger.end().sequence, version);
        (ledger.volumes, ledger.revision) = (volumes, ledger.revision + 1);
    }
}
