//! The changes of drafts that the history files tell of, and that none of them knows to have been published or discarded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tessera_api::{BatchKind, PastChange, PastDraft, Purged};
use tessera_catalog::{Batch, DraftIds, DraftRecord, Label, ToDraft};
use tessera_consensus::recovery::{Epoch, Rank};

use super::{Copied, Disks, Gap};
use crate::drafts::backup::{describe, key_of, without_changes};

#[derive(Default)]
pub(super) struct FoundDrafts {
    /// By the id of each draft, and the id of each change's link or else its position.
    changes: BTreeMap<u64, BTreeMap<Result<u64, usize>, Found>>,
    pub ids: Vec<DraftIds>,
    /// By their ids. Release 0.4 recorded none.
    pub begun_empty: BTreeMap<u64, ToDraft>,
    /// The batches whose removals a purge has carried out in a draft, and that the other side of a fork has published and withdrawn.
    pub withdrawn_and_purged: BTreeSet<String>,
}

/// The latest record of one change in each group of voters.
type Found = BTreeMap<Epoch, (Rank, DraftRecord)>;

/// A draft whose chunks have been passed on, and what became of them, by the names that a backup has for its batches.
pub type CopiedDraft<T> = (PastDraft, BTreeMap<String, Vec<T>>);

fn latest(found: &Found) -> &(Rank, DraftRecord) {
    found.values().next_back().expect("a change has a record")
}

impl FoundDrafts {
    pub fn note(&mut self, at: Rank, record: DraftRecord) {
        let change = record.link.map(|link| link.id).ok_or(record.position);
        let found = self.changes.entry(record.id).or_default().entry(change).or_default();
        if found.get(&at.0).is_none_or(|(other, _)| *other < at) {
            found.insert(at.0, (at, record));
        }
    }

    /// The ids of the open drafts of which no change is on record.
    fn unchanged(&self) -> BTreeSet<u64> {
        let mut open = BTreeSet::from_iter(self.ids.iter().flat_map(|it| &it.open).copied());
        open.retain(|id| {
            !self.changes.contains_key(id) && !self.ids.iter().any(|it| it.has_ended(*id, None))
        });
        open
    }

    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        let records = self.changes.values().flat_map(BTreeMap::values).flat_map(Found::values);
        records.flat_map(|(_, record)| &record.labels)
    }
}

impl Disks {
    /// The id and the name of each draft.
    pub fn drafts(&self) -> BTreeSet<(u64, &str)> {
        let name = |id| Some(&*latest(self.changes_of(id).last()?).1.draft.name);
        self.drafts.changes.keys().filter_map(|id| Some((*id, name(*id)?))).collect()
    }

    /// The drafts that have no changes. None is known to have none if records may be missing, and to publish it would hide that loss.
    pub fn empty_drafts(&self) -> Vec<PastDraft> {
        if self.gaps.iter().any(|gap| gap.may_lose) {
            return Vec::new();
        }
        let describe = |id| Some(without_changes(self.drafts.begun_empty.get(&id)?.clone(), id));
        self.drafts.unchanged().into_iter().filter_map(describe).collect()
    }

    /// Names the other drafts of which no change is on record. All other gaps must be known.
    pub(super) fn drafts_left_out(&self) -> Vec<Gap> {
        let mut ids = self.drafts.unchanged();
        self.empty_drafts().iter().for_each(|draft| _ = ids.remove(&draft.id));
        let text = |id| format!("the draft with the id {id} has no changes on record, and is left out");
        ids.into_iter().map(|id| Gap { text: text(id), may_lose: false }).collect()
    }

    /// In order, but for that between the sides of a fork.
    fn changes_of(&self, draft: u64) -> Vec<&Found> {
        let has_ended = |found| self.drafts.ids.iter().any(|ids| ids.has_ended(draft, latest(found).1.link));
        let mut changes = Vec::from_iter(self.drafts.changes[&draft].values());
        changes.retain(|found| !has_ended(found));
        changes.sort_by_key(|found| (latest(found).1.position, latest(found).0));
        changes
    }

    /// What is known to be left out of the drafts.
    pub(super) fn gaps_in_drafts(&self) -> Vec<Gap> {
        let mut gaps = Vec::new();
        for found in self.drafts.changes.keys().flat_map(|id| self.changes_of(*id)) {
            let (_, kept) = latest(found);
            if found.values().any(|(_, other)| other.link.is_none() && other.event() != kept.event()) {
                let text = format!(
                    "each side of a fork has another {}; to get both, salvage each side apart",
                    kept.event()
                );
                gaps.push(Gap { text, may_lose: true });
            }
        }
        gaps
    }

    /// One side of a fork may have published a batch from which the other has erased a term in its draft. That purge counts too.
    pub(super) fn note_purges_of_published_drafts(&mut self) {
        let open = self
            .drafts
            .changes
            .iter()
            .filter(|(id, _)| self.drafts.ids.iter().any(|ids| ids.open.contains(id)));
        let is_erasure =
            |found| latest(found).1.change.as_batch().is_some_and(|(_, it)| it.source.traces.is_erasure);
        let erased = open.filter(|(_, changes)| changes.values().any(is_erasure));
        for (at, record) in erased.flat_map(|(_, changes)| changes.values()).flat_map(Found::values) {
            let Some((id, Batch { purged: Some(purged), content_hash, chunks, source, .. })) =
                record.change.as_batch()
            else {
                continue;
            };
            // It may have got another id, as a twin.
            let first = Batch::first_id(id).unwrap_or(id);
            let first = &first[..first.floor_char_boundary(200)];
            let is_it = |(other, found): &(&String, &super::Found)| {
                let live = super::latest(found);
                (*other == id || *other == first || Batch::first_id(other) == Some(first))
                    && (live.content_hash, live.source.saved_ms) == (*content_hash, source.saved_ms)
            };
            let Some(id) = &self
                .batches
                .range(first.to_owned()..)
                .take_while(|it| it.0.starts_with(first))
                .find(is_it)
                .map(|(id, _)| id.clone())
            else {
                continue;
            };
            let live = self.batches.get(id).map(super::latest).filter(|it| it.content_hash == *content_hash);
            // A purge leaves no chunks of a batch that was withdrawn before it.
            if live.is_some_and(|it| it.withdrawn.is_some() && it.source.kind != BatchKind::Add)
                && !chunks.is_empty()
            {
                self.drafts.withdrawn_and_purged.insert(id.clone());
            }
            let has_more = |(live, _): &(Arc<Batch>, _)| {
                let left = live.purged.map_or(purged.triples_sent, |it| it.triples_left);
                live.content_hash == *content_hash && left > purged.triples_left
            };
            if let Some(found) = self.batches.get_mut(id).filter(|found| found.values().all(has_more)) {
                let live = super::latest(found);
                let purged = Some(Purged { version: live.purged_in().or(purged.version), ..*purged });
                found.insert(
                    Reverse(*at),
                    (Arc::new(Batch { purged, chunks: chunks.clone(), ..live }), record.labels.clone()),
                );
            }
        }
    }

    /// Passes the chunks of a draft to `keep`. `None` if one has no good copy, or a change has no record: part of a draft is of no use,
    /// unless the cluster that has lost history has the rest.
    pub fn copy_draft<T>(
        &self,
        id: u64,
        keep: impl Fn(Bytes) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<CopiedDraft<T>>> {
        let changes = self.changes_of(id);
        let records = changes.iter().flat_map(|found| found.values());
        let positions = BTreeSet::from_iter(records.map(|(_, record)| record.position));
        // The first changes have gone with the draft, if it has ended on one side.
        let has_ended = self.drafts.ids.iter().any(|ids| ids.has_ended(id, None));
        let first = positions.first().copied().filter(|_| has_ended).unwrap_or(0);
        let Some(mut draft) = describe(changes.iter().map(|found| &latest(found).1)).pop() else {
            return Ok(None);
        };
        if positions.last() != Some(&(first + positions.len() - 1)) {
            return Ok(None);
        }
        let (mut chunks, mut left_out) = (BTreeMap::new(), Vec::new());
        for (position, (found, change)) in changes.into_iter().zip(&mut draft.changes).enumerate() {
            if change.record().is_none() {
                continue;
            }
            let Some((chosen, copied)) = self.copy_change(found, &keep)? else {
                if latest(found).1.link.is_none() || !found.keys().any(|group| self.joined.contains(group)) {
                    return Ok(None);
                }
                left_out.push(position);
                continue;
            };
            *change = describe([chosen]).remove(0).changes.remove(0);
            let PastChange::Batch { batch, record, .. } = change else { continue };
            // Both sides of a fork may have used its id.
            if chunks.contains_key(&record.batch) {
                record.batch = key_of(id, &key_of(position as u64, batch));
            }
            if let Some(purged) = &mut record.purged {
                (*purged, record.checksums) =
                    (Purged { triples_left: copied.triples, ..*purged }, Vec::new());
            }
            chunks.insert(record.batch.clone(), copied.chunks);
        }
        for position in left_out.into_iter().rev() {
            draft.changes.remove(position);
            draft.links.remove(position);
            draft.is_partial = true;
        }
        Ok((!draft.changes.is_empty()).then_some((draft, chunks)))
    }

    /// Passes on what every purge has left of a batch, and gives the record that tells least besides.
    fn copy_change<'a, T>(
        &self,
        found: &'a Found,
        keep: impl Fn(Bytes) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<(&'a DraftRecord, Copied<T>)>> {
        let hash = latest(found).1.change.as_batch().map(|(_, batch)| batch.content_hash);
        let mut records =
            Vec::from_iter(found.values().filter_map(|(at, it)| Some((at, it, it.change.as_batch()?.1))));
        records.retain(|(.., batch)| Some(batch.content_hash) == hash);
        let left = |batch: &Batch| batch.purged.map_or(u64::MAX, |purged| purged.triples_left);
        records.sort_by_key(|(at, _, batch)| (left(batch), Reverse(**at)));
        let least = Some(records[0].2).filter(|batch| batch.has_lost_triples()).map(left);
        if records.len() > 1 {
            records.retain(|(_, it, batch)| self.good_copies(batch, &it.labels).all(|copy| copy.is_some()));
        }
        let Some(&(_, chosen, _)) =
            records.first().filter(|it| least.is_none_or(|least| left(it.2) == least))
        else {
            return Ok(None);
        };
        let whole = records.iter().rev().map(|(_, record, batch)| (*batch, &record.labels[..])).collect();
        Ok(self.copy_survivors(whole, keep)?.map(|copied| (chosen, copied)))
    }
}
