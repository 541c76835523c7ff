//! Reads the records that the catalog has sealed.
//!
//! One record is *put in view*: the reader gets a copy of the catalog that has it, and treats that like any other. Whoever needs all
//! batches takes them in [`Pages`], so no reader holds more than a volume at a time.

pub(crate) mod backlog;
mod index;
mod pages;

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use tessera_catalog::{Catalog, Command, InputCommand, Label, Outcome, Records, Refusal, Volume};
use tessera_consensus::history::volume::{decode, hash_of_id};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use self::index::Index;
pub use self::pages::Pages;
use crate::{Error, Node};

/// So many volumes stay decoded.
const CACHED_MAX: usize = 4;

/// What a node keeps of the volumes that it has read.
#[derive(Default)]
pub(crate) struct Volumes {
    /// The latest first.
    cached: Mutex<VecDeque<(Label, Arc<Records>)>>,
    index: Arc<Mutex<Index>>,
}

impl Node {
    /// All that one of the volumes of `catalog` holds, as it was written.
    pub async fn read_volume(&self, catalog: &Catalog, volume: &Volume) -> Result<Arc<Records>, Error> {
        let (mut cached, mut outcome) = (self.volumes.cached.lock().await, Ok(Arc::default()));
        if let Some((_, records)) = cached.iter().find(|(label, _)| volume.labels.contains(label)) {
            return Ok(records.clone());
        }
        for &label in &volume.labels {
            match self.read_from(catalog, label, self.sources(catalog, label.id)).boxed().await {
                Ok(bytes) => {
                    let decoded = spawn_blocking(move || decode(&bytes)).await.map_err(Error::internal)?;
                    let records = Arc::new(decoded.map_err(Error::internal)?);
                    cached.push_front((label, records.clone()));
                    cached.truncate(CACHED_MAX);
                    return Ok(records);
                }
                Err(error) => outcome = Err(unreadable(error)),
            }
        }
        outcome
    }

    /// Frees the memory of the volumes that have been read.
    pub async fn forget_volumes(&self) {
        self.volumes.cached.lock().await.clear();
    }

    /// `catalog` or a later one, with the record of the batch `id` if there has ever been one.
    pub async fn with_batch(&self, mut catalog: Arc<Catalog>, id: &str) -> Result<Arc<Catalog>, Error> {
        if let Some((_, records)) = self.find_sealed(&mut catalog, id).await? {
            Arc::make_mut(&mut catalog).put_in_view(&records);
        }
        Ok(catalog)
    }

    /// [`Self::catalog`], [with](Self::with_batch) that record.
    pub async fn catalog_with_batch(&self, id: &str) -> Result<Arc<Catalog>, Error> {
        self.with_batch(self.catalog().await?, id).await
    }

    /// `catalog`, with the records of `version` and of the one before it.
    pub async fn with_version(&self, mut catalog: Arc<Catalog>, version: u64) -> Result<Arc<Catalog>, Error> {
        let ledger = catalog.inputs.ledger().clone();
        // A restore leaves a gap in the numbers, so the one before may be the last of an earlier volume.
        let last_before = ledger.volume_with_version(version).map_or(ledger.end(), |volume| volume.after);
        for number in [version, last_before.version] {
            let is_in_view =
                [version.saturating_sub(1), version].iter().all(|it| catalog.version(*it).is_some());
            if let Some(volume) = ledger.volume_with_version(number).filter(|_| !is_in_view) {
                let all = self.read_volume(&catalog, volume).await?;
                let versions = all.versions.iter().rev().filter(|it| it.version <= version).take(2).cloned();
                let (versions, rule_sets) = (versions.collect(), all.rule_sets.clone());
                Arc::make_mut(&mut catalog).put_in_view(&Records {
                    batches: Vec::new(),
                    versions,
                    rule_sets,
                });
            }
        }
        Ok(catalog)
    }

    /// Proposes a `command` that changes the records of batches, which are reopened for that if they are sealed.
    pub async fn propose_for_batches(&self, command: Command) -> Result<Outcome, Error> {
        loop {
            let id = &match self.propose(command.clone()).await {
                Err(Error::Refused(Refusal::UnknownBatch(id))) => id,
                outcome => return outcome,
            };
            let unknown = Refusal::UnknownBatch(id.clone());
            let mut catalog = self.consensus.local();
            let Some((volume, records)) = self.find_sealed(&mut catalog, id).await? else {
                catalog.inputs.batches().get(id).ok_or(unknown)?;
                continue;
            };
            // To reopen a record makes a purge start over, so it is not done for nothing.
            let mut trial = Catalog::clone(&catalog);
            trial.put_in_view(&records);
            let (before, outcome) = (trial.clone(), trial.apply(&command));
            match outcome {
                Ok(outcome)
                    if (trial.inputs.batches(), trial.drafts.open())
                        == (before.inputs.batches(), before.drafts.open()) =>
                {
                    return Ok(outcome);
                }
                Err(Refusal::UnknownBatch(other)) if other != *id => {}
                Err(refusal) if !refusal.retry_may_help() => return Err(refusal.into()),
                _ => {}
            }
            let reopen =
                InputCommand::Reopen { volume: volume.labels[0].id, records: records.into(), all: false }
                    .into();
            match self.propose(reopen).await {
                Ok(_) | Err(Error::Refused(Refusal::Superseded)) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Opens all the records of one of the volumes of `catalog`.
    pub async fn reopen(&self, catalog: &Catalog, volume: &Volume) -> Result<(), Error> {
        let Some(label) = volume.labels.first() else { return Ok(()) };
        let records = self.read_volume(catalog, volume).await?;
        self.propose(InputCommand::Reopen { volume: label.id, records, all: true }.into()).await.map(drop)
    }

    /// The record of a batch that is not open, and its volume. If a volume has been replaced meanwhile, so is `catalog`.
    async fn find_sealed(
        &self,
        catalog: &mut Arc<Catalog>,
        id: &str,
    ) -> Result<Option<(Arc<Volume>, Records)>, Error> {
        loop {
            let (found, now) = (self.search(catalog, id).boxed().await, self.consensus.local());
            if found.is_ok() || now.inputs.ledger().revision == catalog.inputs.ledger().revision {
                return found;
            }
            *catalog = now;
        }
    }

    async fn search(&self, catalog: &Catalog, id: &str) -> Result<Option<(Arc<Volume>, Records)>, Error> {
        if catalog.inputs.batches().contains_key(id) || catalog.inputs.ledger().batches == 0 {
            return Ok(None);
        }
        for place in self.volumes_with_hash(catalog, hash_of_id(id)).await? {
            let Some(volume) = catalog.inputs.ledger().volumes.get(place) else { continue };
            if let Some(found) = self.read_volume(catalog, volume).await?.batches.iter().find(|it| it.0 == id)
            {
                return Ok(Some((
                    volume.clone(),
                    Records { batches: vec![found.clone()], ..Records::default() },
                )));
            }
        }
        Ok(None)
    }
}

fn unreadable(error: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("the records of old batches cannot be read: {error}"))
}
