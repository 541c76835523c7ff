//! Extends the comparison of a history file with a catalog to the records that either has sealed.
//!
//! After an ordinary restart this reads only the volumes into which the file's last records have gone meanwhile. The file's own volumes
//! are read only if they may be of another history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_catalog::{Catalog, DraftChange, Event, Ledger, Records, Version, Volume};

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
            if catalog.is_of_other_history(job) || ledger.purged_in > catalog.inputs.last_purge().version {
                match self.read_volume(catalog, volume).await {
                    Ok(sealed) => records.extend(records_in((at, ledger, volume), sealed, &open)),
                    Err(_) => unreadable.push(Event::Uploaded { job }),
                }
            }
        }

        let (mut view, mut versions) = (Catalog::clone(catalog), BTreeSet::new());
        let withdrawn = self.view_publications_of_older_drafts(own, catalog, &mut view).await?;
        let mut batches = BTreeMap::from_iter(withdrawn.into_iter().map(|id| (id, 0)));
        for record in own.iter().chain(&records) {
            match &record.item {
                Item::Batch(id, batch, _) if !catalog.inputs.batches().contains_key(id) => {
                    batches.insert(id, batch.sequence);
                }
                Item::Version(it) if catalog.version(it.version).is_none() => _ = versions.insert(it.version),
                _ => {}
            }
        }
        // A batch is elsewhere only if it was sent again or restored after a fork.
        let sequences = BTreeSet::from_iter(batches.values().copied());
        let mut volumes = Vec::from_iter(catalog.inputs.ledger().volumes.iter());
        volumes.sort_by_cached_key(|volume| {
            sequences.range(volume.after.sequence + 1..).next().is_none_or(|it| *it > volume.through.sequence)
        });
        for volume in volumes {
            let next_version = versions.range(volume.after.version + 1..).next();
            if !batches.is_empty() || next_version.is_some_and(|it| *it <= volume.through.version) {
                let mut found = self.read_unless_lost(own, catalog, volume).await?;
                found.batches.retain(|(id, _)| batches.remove(id).is_some());
                found.versions.retain(|record| versions.contains(&record.version));
                view.put_in_view(&found);
            }
        }
        Ok(Unsealed { records, unreadable, catalog: Arc::new(view) })
    }

    /// A withdrawal or rules that release 0.4 saved in a draft [show that they are lost](Catalog::link_unpublished) only by the version that
    /// was published from it, and the one before. Returns the sealed batches that have to be in `view` besides.
    async fn view_publications_of_older_drafts<'a>(
        &self,
        own: &'a [Record],
        catalog: &Arc<Catalog>,
        view: &mut Catalog,
    ) -> Result<Vec<&'a String>, Error> {
        let (mut changes, mut last_known) = (Vec::new(), 0);
        for record in own {
            match &record.item {
                Item::Draft(it) if it.link.is_none() && it.change.as_batch().is_none() => changes.push(it),
                Item::Version(it) => last_known = last_known.max(it.version),
                _ => {}
            }
        }
        let last_sealed = volumes_of(own).into_iter().map(|(.., volume)| volume.through.version).max();
        let last_known = last_known.max(last_sealed.unwrap_or(0));
        changes.retain(|it| catalog.drafts.open().values().all(|draft| draft.id != it.id));
        let is_from = |version: &Version, id| version.draft.as_ref().is_some_and(|draft| draft.id == id);
        for volume in catalog.inputs.ledger().volumes.iter() {
            if !changes.is_empty() && volume.through.version >= last_known {
                let Records { versions, rule_sets, .. } = self.read_unless_lost(own, catalog, volume).await?;
                let of_drafts =
                    versions.iter().filter(|it| changes.iter().any(|change| is_from(it, change.id)));
                let mut wanted = BTreeSet::from([volume.through.version]);
                wanted.extend(of_drafts.flat_map(|it| [it.version.saturating_sub(1), it.version]));
                let versions = versions.into_iter().filter(|it| wanted.contains(&it.version)).collect();
                view.put_in_view(&Records { versions, rule_sets, ..Records::default() });
            }
        }
        let unlisted = changes.into_iter().filter_map(|record| {
            let DraftChange::Withdrawal(id) = &*record.change else { return None };
            let version = view.runs.main().versions.values().rfind(|it| is_from(it, record.id))?;
            (!version.withdrawn.contains(id) && !view.inputs.batches().contains_key(id)).then_some(id)
        });
        Ok(unlisted.collect())
    }

    async fn read_unless_lost(
        &self,
        own: &[Record],
        catalog: &Arc<Catalog>,
        volume: &Volume,
    ) -> Result<Records, Error> {
        match self.read_volume(catalog, volume).await {
            // To wait for it would keep this node away for good.
            Err(_) if volume.labels.iter().all(|label| catalog.is_any_lost(&[label.id])) => {
                Ok(taken_on_trust(own, volume))
            }
            read => read,
        }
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
