//! Extends the comparison of a history file with a catalog to the records that either has sealed.
//!
//! After an ordinary restart this reads only the volumes into which the file's last records have gone meanwhile. The file's own volumes
//! are read only if they may be of another history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_catalog::{Catalog, Event, Ledger, Records, Volume};

use super::file::{Item, Record, volumes_of};
use super::volume;
use crate::recovery::Rank;
use crate::system::blocking;
use crate::{Consensus, Error};

/// The `records` in a `volume` of `ledger`, as a history file would have had them `at` that entry of the log.
/// The batches that were `open` then are left out.
pub fn records_in(
    (at, ledger, volume): (Rank, &Ledger, &Volume),
    records: Records,
    open: &BTreeSet<(Rank, &String)>,
) -> Vec<Record> {
    let labels = BTreeMap::from_iter(volume.chunk_files.iter().map(|label| (label.id, *label)));
    let sealed = records.batches.into_iter().filter(|(id, _)| !open.contains(&(at, id)));
    let batches = sealed.map(|(id, batch)| {
        Item::Batch(id, ledger.current(&batch), batch.chunks.iter().map(|it| labels[&it.file]).collect())
    });
    let (rule_sets, versions) = (records.rule_sets.into_iter(), records.versions.into_iter());
    let items = batches.chain(rule_sets.map(Item::RuleSet)).chain(versions.map(Item::Version));
    items.map(|item| Record { at, item }).collect()
}

/// The batches among those records, each with its time.
pub fn open_batches(records: &[Record]) -> BTreeSet<(Rank, &String)> {
    let ids = records.iter().filter_map(|record| match &record.item {
        Item::Batch(id, ..) => Some((record.at, id)),
        _ => None,
    });
    ids.collect()
}

/// What the volumes add to a comparison.
pub(super) struct Unsealed {
    /// Records that the file has sealed, and that the catalog may never have had.
    pub records: Vec<Record>,
    /// Stands for those of their volumes that no node can read.
    pub unreadable: Vec<Event>,
    /// The catalog, with its sealed records of all that the file tells of.
    pub catalog: Arc<Catalog>,
}

impl Consensus {
    pub(super) async fn unseal(&self, own: &[Record], catalog: &Arc<Catalog>) -> Result<Unsealed, Error> {
        let (mut records, mut unreadable, open) = (Vec::new(), Vec::new(), open_batches(own));
        for (at, ledger, volume) in volumes_of(own) {
            // The job of a purge ends before the purge publishes.
            let job = volume.labels[0].id.job;
            if catalog.is_of_other_history(job) || ledger.purged_in > catalog.last_purge.version {
                match self.read_volume(catalog, volume).await {
                    Ok(sealed) => records.extend(records_in((at, ledger, volume), sealed, &open)),
                    Err(_) => unreadable.push(Event::Uploaded { job }),
                }
            }
        }

        let (mut batches, mut versions) = (BTreeMap::new(), BTreeSet::new());
        for record in own.iter().chain(&records) {
            match &record.item {
                Item::Batch(id, batch, _) if !catalog.batches.contains_key(id) => {
                    batches.insert(id, batch.sequence);
                }
                Item::Version(it) if catalog.version(it.version).is_none() => _ = versions.insert(it.version),
                _ => {}
            }
        }
        // A batch is elsewhere only if it was sent again or restored after a fork.
        let sequences = BTreeSet::from_iter(batches.values().copied());
        let (mut volumes, mut view) =
            (Vec::from_iter(catalog.ledger.volumes.iter()), Catalog::clone(catalog));
        volumes.sort_by_cached_key(|volume| {
            sequences.range(volume.after.sequence + 1..).next().is_none_or(|it| *it > volume.through.sequence)
        });
        for volume in volumes {
            let next_version = versions.range(volume.after.version + 1..).next();
            if !batches.is_empty() || next_version.is_some_and(|it| *it <= volume.through.version) {
                let mut found = match self.read_volume(catalog, volume).await {
                    Ok(found) => found,
                    // To wait for it would keep this node away for good.
                    Err(_) if volume.labels.iter().all(|label| catalog.is_any_lost(&[label.id])) => {
                        taken_on_trust(own, volume)
                    }
                    Err(error) => return Err(error),
                };
                found.batches.retain(|(id, _)| batches.remove(id).is_some());
                found.versions.retain(|record| versions.contains(&record.version));
                view.put_in_view(&found);
            }
        }
        Ok(Unsealed { records, unreadable, catalog: Arc::new(view) })
    }

    async fn read_volume(&self, catalog: &Arc<Catalog>, volume: &Volume) -> Result<Records, Error> {
        let mut outcome = Ok(Records::default());
        for label in &volume.labels {
            match (self.0.config.read_file)(catalog.clone(), *label).await {
                Some(bytes) => return Ok(blocking(move || volume::decode(&bytes)).await??),
                None => {
                    outcome = Err(Error::unavailable(format!("no node can read the volume {}", label.id)))
                }
            }
        }
        outcome
    }
}

/// The node's `own` records in the ranges of a volume that is lost.
fn taken_on_trust(own: &[Record], volume: &Volume) -> Records {
    let mut records = Records::default();
    for record in own.iter().rev() {
        match &record.item {
            Item::Batch(id, batch, _) if volume.sequences().contains(&batch.sequence) => {
                records.batches.push((id.clone(), batch.clone()))
            }
            Item::Version(it) if volume.versions().contains(&it.version) => records.versions.push(it.clone()),
            _ => {}
        }
    }
    records
}
