//! Says which volumes may have a batch. Every new batch asks, and nearly always the answer is none.
//!
//! The index is made from the hashes at the start of each volume, when it is first needed. It is a few sorted lists, each at least twice
//! as long as the next. Only the newest entries are in memory. The rest are in scratch files, whose pages are checked as they are read.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, stream};
use tessera_catalog::{Catalog, FileId, Volume};
use tessera_spill::{ListWriter, Merge, SortedList};
use tokio::task::spawn_blocking;

use super::unreadable;
use crate::{Error, Node};

/// An entry is the start of a hash, and in these bits the place of a volume.
const PLACE: u64 = (1 << 24) - 1;
const PAGE_BYTES: usize = 4 << 10;
const IN_MEMORY_MAX: usize = 1 << 16;
const READS_AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Index {
    /// The volumes that it has, by their first files.
    files: HashSet<FileId>,
    /// The last list of which it had all.
    complete_for: Arc<Vec<Arc<Volume>>>,
    newest: Vec<u64>,
    lists: Vec<Arc<SortedList<u64>>>,
}

fn words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
}

fn places_in(entries: &[u64], hash: u64) -> impl Iterator<Item = usize> {
    let from = &entries[entries.partition_point(|entry| *entry < hash & !PLACE)..];
    from.iter().take_while(move |entry| **entry <= hash | PLACE).map(|entry| (entry & PLACE) as usize)
}

/// Adds the places that the `lists` have for a hash.
fn find(
    lists: &[Arc<SortedList<u64>>],
    hash: u64,
    mut places: BTreeSet<usize>,
) -> io::Result<BTreeSet<usize>> {
    for list in lists {
        places.extend(places_in(&list.within(hash & !PLACE..=hash | PLACE)?, hash));
    }
    Ok(places)
}

impl Index {
    fn add(&mut self, hashes: &[u8], place: usize, scratch: &Path) -> io::Result<()> {
        self.newest.extend(words(hashes).map(|hash| hash & !PLACE | place as u64));
        self.newest.sort();
        if self.newest.len() >= IN_MEMORY_MAX {
            let (mut kept, mut entries) = (self.lists.len(), self.newest.len() as u64);
            while kept > 0 && self.lists[kept - 1].records() < 2 * entries {
                kept -= 1;
                entries += self.lists[kept].records();
            }
            let all = Merge::new(std::mem::take(&mut self.newest), self.lists.drain(kept..));
            self.lists.push(Arc::new(all.into_list(ListWriter::new(scratch, PAGE_BYTES))?));
        }
        Ok(())
    }
}

impl Node {
    /// The places of the volumes that may have a batch whose id has this `hash`.
    pub(super) async fn volumes_with_hash(
        &self,
        catalog: &Catalog,
        hash: u64,
    ) -> Result<BTreeSet<usize>, Error> {
        let (mut index, volumes) =
            (self.volumes.index.clone().lock_owned().await, &catalog.inputs.ledger().volumes);
        if !Arc::ptr_eq(&index.complete_for, volumes) {
            let is_new = |place: &usize| {
                volumes[*place].labels.first().is_some_and(|it| !index.files.contains(&it.id))
            };
            let places = Vec::from_iter((0..volumes.len()).filter(is_new));
            let read = |place: usize| async move { (place, self.hashes_in(catalog, &volumes[place]).await) };
            let mut reads = stream::iter(places).map(read).buffered(READS_AT_ONCE);
            while let Some((place, hashes)) = reads.next().await {
                let (hashes, file, scratch) =
                    (hashes?, volumes[place].labels[0].id, self.config.data.clone());
                let add = move || match index.add(&hashes, place, &scratch) {
                    Ok(()) => {
                        index.files.insert(file);
                        Ok(index)
                    }
                    Err(error) => {
                        *index = Index::default();
                        Err(unreadable(error))
                    }
                };
                index = spawn_blocking(add).await.map_err(Error::internal)??;
            }
            index.complete_for = volumes.clone();
        }
        let (places, lists) = (BTreeSet::from_iter(places_in(&index.newest, hash)), index.lists.clone());
        drop(index);
        if lists.is_empty() {
            return Ok(places);
        }
        let found = spawn_blocking(move || find(&lists, hash, places)).await.map_err(Error::internal)?;
        if found.is_err() {
            *self.volumes.index.lock().await = Index::default();
        }
        found.map_err(unreadable)
    }

    async fn hashes_in(&self, catalog: &Catalog, volume: &Volume) -> Result<bytes::Bytes, Error> {
        let mut outcome = Err(unreadable("a volume has no file"));
        for label in &volume.labels {
            if outcome.is_err() {
                let holders = self.sources(catalog, label.id);
                outcome = self.read_part(catalog, *label, volume.hashes, holders).await.map_err(unreadable);
            }
        }
        outcome
    }
}

#[test]
fn every_hash_is_found_in_its_volumes() {
    let (scratch, mut index) = (tempfile::tempdir().unwrap(), Index::default());
    let hash = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
    // The last hundred of each volume are in the next one too, and the first volumes are added twice.
    for place in (0..100).chain(0..20) {
        let hashes = (4000 * place..4000 * place + 4100).flat_map(|number| hash(number).to_le_bytes());
        index.add(&Vec::from_iter(hashes), place as usize, scratch.path()).unwrap();
    }
    assert!(index.newest.len() < IN_MEMORY_MAX && index.lists.len() <= 3);
    let find = |number| find(&index.lists, hash(number), places_in(&index.newest, hash(number)).collect());
    for number in (0..410_000).step_by(7) {
        let expected = (0..100).filter(|place| (4000 * place..4000 * place + 4100).contains(&number));
        assert_eq!(find(number as u64).unwrap(), expected.collect());
    }
}
