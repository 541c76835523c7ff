//! Chooses the chunks of a batch that several records describe, so that nothing comes back that a purge has erased.
//!
//! The last purge supersedes those before it. But where the history has forked, each side's purges have erased triples that
//! the other's have not, and only what all of them have left is kept.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use tessera_catalog::{Batch, Event, Label, Part};
use tessera_consensus::history::{Item, Record};
use tessera_consensus::recovery::Rank;
use tessera_node::files::{FOLDERS_WITH_COPIES, label_of};
use tessera_rdf::Chunk;
use tessera_writes::Survivors;

use super::Disks;

/// A batch whose chunks have been passed on.
pub struct Copied<T> {
    /// What became of each.
    pub chunks: Vec<T>,
    /// How many triples they have.
    pub triples: u64,
    /// They may hold triples that the cluster has purged since its history forked. A restore into that cluster leaves those out.
    pub may_hold_purged: bool,
}

impl Disks {
    /// Passes the chunks of a batch to `keep`, in order. `None` if one has no good copy in any directory.
    pub fn copy_batch<T>(
        &self,
        id: &str,
        keep: impl Fn(Bytes) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<Copied<T>>> {
        let records = self.batches[id].iter().filter(|(at, (batch, _))| !self.is_superseded(id, at.0, batch));
        // A batch that was sent again after the history had forked has two sets of chunks too. Unless purged, either will do.
        let mut sets = BTreeMap::new();
        for (at, (batch, labels)) in records {
            let key = Vec::from_iter(labels.iter().map(|label| label.id));
            sets.entry(key).or_insert((batch, labels, false)).2 |= self.joined.contains(&at.0.0);
        }
        let (mut whole, mut may_hold_purged) = (Vec::new(), false);
        let is_alone = sets.len() == 1;
        for (batch, labels, is_the_clusters) in sets.into_values() {
            if is_alone || self.good_copies(batch, labels).all(|copy| copy.is_some()) {
                whole.push((&**batch, &labels[..]));
            } else if batch.has_lost_triples() && !self.has_moved(id, batch, labels) {
                may_hold_purged = true;
                if !is_the_clusters {
                    return Ok(None);
                }
            }
        }
        Ok(self.copy_survivors(whole, keep)?.map(|copied| Copied { may_hold_purged, ..copied }))
    }

    /// Passes on the chunks of the last of these records, less what purges have taken out of the others.
    pub(super) fn copy_survivors<T>(
        &self,
        mut whole: Vec<(&Batch, &[Label])>,
        keep: impl Fn(Bytes) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<Copied<T>>> {
        let Some((batch, labels)) = whole.pop() else { return Ok(None) };
        let purged = whole.iter().filter(|(other, _)| other.has_lost_triples());
        let survivors = purged
            .map(|(other, labels)| self.survivors(other, labels))
            .collect::<anyhow::Result<Vec<_>>>()?;

        let mut copied = Copied { chunks: Vec::new(), triples: 0, may_hold_purged: false };
        for (copy, chunk) in self.good_copies(batch, labels).zip(&batch.chunks) {
            let Some(mut bytes) = copy else { return Ok(None) };
            let mut triples = chunk.triples;
            if !survivors.is_empty() {
                let left = survivors.iter().fold(Chunk::decode(&bytes)?, |chunk, it| it.among(&chunk));
                (bytes, triples) = (left.encode().into(), left.triples.len() as u64);
            }
            copied.chunks.push(keep(bytes)?);
            copied.triples += triples;
        }
        Ok(Some(copied))
    }

    /// Whether another record has the same rows in other chunks, or the same chunks in a pack.
    fn has_moved(&self, id: &str, batch: &Batch, labels: &[Label]) -> bool {
        let checksums = |batch: &Batch, labels: &[Label]| {
            Vec::from_iter(
                batch.chunks.iter().zip(labels).map(|(chunk, label)| chunk.checksum(label.checksums)),
            )
        };
        self.batches[id].values().any(|(other, its_labels)| {
            other.replaces == labels.first().map(|label| label.id)
                || checksums(other, its_labels) == checksums(batch, labels)
                    && self.good_copies(other, its_labels).all(|copy| copy.is_some())
        })
    }

    /// Takes note of what records say by being in the same file. Its other copy may be from before the node joined a group.
    pub(super) fn note_groups(&mut self, records: &[Record]) {
        let Some(followed) = records.last().map(|record| record.at.0) else { return };
        if records.iter().any(|record| record.at.0 != followed) {
            self.joined.insert(followed);
        }
        let current = || records.iter().filter(|record| record.at.0 == followed);
        let purges = current().filter_map(|record| match &record.item {
            Item::Batch(_, batch, _) => batch.purged_in(),
            Item::Ledger(ledger) => Some(ledger.purged_in).filter(|version| *version > 0),
            _ => None,
        });
        // The purge that a restore repeats is not in the ledger, and its batches may all be sealed.
        let events = current().filter_map(|record| match record.item {
            Item::Change(Event::Purged { version, .. }) => Some(version),
            _ => None,
        });
        for version in purges.max().into_iter().chain(events.max()) {
            self.after_purge.extend(current().map(|record| (version, record.at)));
        }
    }

    /// Whether a purge has rewritten a batch since this record of it. The old chunks must then not be used, since the batches
    /// after it no longer delete what it added. If no record is left of the purge's batch in that place, this may be it.
    pub(super) fn is_superseded(&self, id: &str, at: Rank, batch: &Batch) -> bool {
        let Some((&last, rewritten)) = self.purges.last_key_value() else { return false };
        let counts =
            |batch: &Batch| batch.purged_in() >= Some(self.forked_at.map_or(last, |at| at.min(last)));
        let is_in_a_gap = rewritten.range(batch.sequence..).next().is_some_and(|next| *next > batch.sequence)
            && !self.after_purge.contains(&(last, at));
        !counts(batch) && (is_in_a_gap || self.batches[id].values().any(|(other, _)| counts(other)))
    }

    fn survivors(&self, batch: &Batch, labels: &[Label]) -> anyhow::Result<Survivors> {
        let mut survivors = Survivors::new(fastrand::u64(..));
        for copy in self.good_copies(batch, labels) {
            survivors.note(&Chunk::decode(&copy.unwrap_or_default())?);
        }
        Ok(survivors)
    }

    pub(super) fn good_copies(&self, batch: &Batch, labels: &[Label]) -> impl Iterator<Item = Option<Bytes>> {
        labels.iter().zip(&batch.chunks).map(|(label, chunk)| self.good_copy(*label, chunk.part))
    }

    /// A file, or a `part` of it. That may be sound although the rest of its pack is not.
    pub(super) fn good_copy(&self, label: Label, part: Option<Part>) -> Option<Bytes> {
        let folders = self.directories.iter().flat_map(|it| FOLDERS_WITH_COPIES.map(|name| it.join(name)));
        let paths = folders.map(|folder| folder.join(label.id.to_string())).filter(|path| path.is_file());
        if let Some(part) = part {
            return paths.filter_map(|path| fs::File::open(path).ok()).find_map(|file| {
                let mut bytes = vec![0; part.bytes as usize];
                file.read_exact_at(&mut bytes, part.offset.into()).ok()?;
                part.has(&bytes).then(|| bytes.into())
            });
        }
        paths.filter_map(|path| fs::read(path).ok()).find_map(|mut content| {
            content.truncate(label.bytes as usize);
            (label_of(label.id, &content) == label).then(|| content.into())
        })
    }
}
