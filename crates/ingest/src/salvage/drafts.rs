//! The drafts that the history files tell of, and that none of them knows to have been published or discarded.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessera_api::PastDraft;
use tessera_catalog::{DraftChange, DraftIds, DraftRecord, Label};
use tessera_consensus::recovery::Rank;

use super::Disks;
use crate::drafts::backup::{describe, key_of};

#[derive(Default)]
pub(super) struct FoundDrafts {
    /// The latest record of each change, by its draft's id and its position.
    records: BTreeMap<(u64, usize), (Rank, DraftRecord)>,
    pub ids: Vec<DraftIds>,
}

/// A draft whose chunks have been passed on, and what became of them, by the names that a backup has for its batches.
pub type CopiedDraft<T> = (PastDraft, BTreeMap<String, Vec<T>>);

impl FoundDrafts {
    pub fn note(&mut self, at: Rank, record: DraftRecord) {
        let key = (record.id, record.position);
        if self.records.get(&key).is_none_or(|(other, _)| *other < at) {
            self.records.insert(key, (at, record));
        }
    }

    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.records.values().flat_map(|(_, record)| &record.labels)
    }
}

impl Disks {
    /// The id and the name of each draft.
    pub fn drafts(&self) -> BTreeSet<(u64, &str)> {
        let all = self.drafts.records.values().map(|(_, record)| (record.id, &*record.draft.name));
        all.filter(|(id, _)| !self.drafts.ids.iter().any(|ids| ids.has_ended(*id))).collect()
    }

    /// Passes the chunks of a draft to `keep`. `None` if one has no good copy, or a change has no record: part of a draft is of no use.
    pub fn copy_draft<T>(
        &self,
        id: u64,
        keep: impl Fn(Bytes) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<CopiedDraft<T>>> {
        let records =
            Vec::from_iter(self.drafts.records.range((id, 0)..(id + 1, 0)).map(|(_, (_, record))| record));
        if records.last().is_none_or(|last| last.position + 1 != records.len()) {
            return Ok(None);
        }
        let mut chunks = BTreeMap::new();
        for DraftRecord { change, labels, .. } in &records {
            let DraftChange::Batch { id: batch, record, .. } = &**change else { continue };
            let kept = self.good_copies(record, labels).map(|copy| copy.map(&keep).transpose());
            let Some(kept) = kept.collect::<anyhow::Result<Option<_>>>()? else { return Ok(None) };
            chunks.insert(key_of(id, batch), kept);
        }
        Ok(describe(records).pop().map(|draft| (draft, chunks)))
    }
}
