//! Finds what merges of the oldest segments can free: entries that later ones override, and the histories of rows that have gone for good.
//!
//! Left to the merges by size, a partition would double before it lost either. See journal/smaller-stores.md.

use std::collections::{HashMap, HashSet, hash_map::Entry::Vacant};
use std::sync::{Arc, LazyLock};

use tessera_catalog::{Batch, Catalog, FileId, NodeId};
use tessera_node::files::{FileError, rebuild_bytes};
use tessera_node::{Error, Node};

use super::choice::{Merge, settled_merges};

/// A partition is written anew once one in so many of its entries overrides another. Most of those delete, and so both go.
const ENTRIES_PER_AMENDMENT: u64 = 16;
/// The same on a disk that has no room for a rebuild.
const ENTRIES_PER_AMENDMENT_IF_SHORT: u64 = 40;

/// What has been read from files, which never change.
#[derive(Default)]
pub struct Waste {
    /// For each segment, its entries and its amendments.
    counts: HashMap<FileId, [u64; 2]>,
    /// For the file of each volume, its final releases.
    sealed: HashMap<FileId, Vec<u64>>,
    /// The revision of a catalog in which no merge was due.
    settled_at: Option<u64>,
}

fn final_among<'a>(batches: impl Iterator<Item = &'a Arc<Batch>>) -> impl Iterator<Item = u64> {
    batches.filter(|it| it.folded.is_some() && it.withdrawn.is_none()).map(|it| it.sequence)
}

impl Waste {
    /// A merge of settled segments that frees much.
    pub async fn next_merge(
        &mut self,
        node: &Node,
        catalog: &Catalog,
        me: NodeId,
        room_bytes: u64,
    ) -> Option<Merge> {
        if self.settled_at == Some(catalog.revision) {
            return None;
        }
        self.counts.retain(|id, _| catalog.files.recorded().contains_key(id));
        let part = LazyLock::new(|| match room_bytes < rebuild_bytes(catalog) {
            true => ENTRIES_PER_AMENDMENT_IF_SHORT,
            false => ENTRIES_PER_AMENDMENT,
        });
        for merge in settled_merges(catalog, me, room_bytes) {
            if let Ok([entries, amendments]) = self.count(node, catalog, &merge.replaced).await
                && amendments > entries / ENTRIES_PER_AMENDMENT_IF_SHORT
                && amendments > entries / *part
            {
                return Some(merge);
            }
        }
        self.settled_at = Some(catalog.revision);
        None
    }

    async fn count(
        &mut self,
        node: &Node,
        catalog: &Catalog,
        segments: &[FileId],
    ) -> Result<[u64; 2], FileError> {
        let mut sums = [0, 0];
        for &id in segments {
            if let Vacant(unknown) = self.counts.entry(id) {
                let label = catalog.label(id).ok_or(FileError::Missing(id))?;
                let segment = node.files.on_disk(move |store| store.open_segment(label)).await?;
                unknown.insert([segment.by_subject.len(), segment.by_subject.amendments()]);
            }
            sums = [0, 1].map(|place| sums[place] + self.counts[&id][place]);
        }
        Ok(sums)
    }

    /// See [`Endings::final_releases`](tessera_store::Endings::final_releases).
    pub async fn final_releases(&mut self, node: &Node, catalog: &Catalog) -> Result<Vec<u64>, Error> {
        // A restore may be giving the batches other numbers than the closure has.
        catalog.check_may_fold()?;
        self.sealed.retain(|id, _| catalog.files.recorded().contains_key(id));
        let mut all = Vec::from_iter(final_among(catalog.inputs.batches().values()));
        let open = HashSet::<u64>::from_iter(catalog.inputs.batches().values().map(|it| it.sequence));
        for volume in catalog.inputs.ledger().volumes.iter().filter(|it| it.has_replacements) {
            let Some(label) = volume.labels.first() else { continue };
            if let Vacant(unknown) = self.sealed.entry(label.id) {
                let records = node.read_volume(catalog, volume).await?;
                unknown.insert(final_among(records.batches.iter().map(|it| &it.1)).collect());
            }
            all.extend(self.sealed[&label.id].iter().filter(|it| !open.contains(it)));
        }
        all.sort_unstable();
        Ok(all)
    }
}
