//! Checkpoints: how an attempt records the state after a round, as a change to the one before.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::refusal::require;
use crate::{
    Attempt, Catalog, ClosureFiles, Content, FileId, JobId, Label, Loaded, Loading, NodeId, Refusal, Round,
    RuleCounts,
};

/// The state after a round, as a change to the run's closure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// How many checkpoints the attempt has recorded before this one.
    pub number: u32,
    /// The last round that it includes.
    pub round: u32,
    /// How many of the attempt's changesets it includes.
    pub changesets_taken: u32,
    /// How much it has of the changeset after those, if any.
    #[serde(default)]
    pub loaded: Option<Loaded>,
    /// Whether nothing is left to derive from those changesets.
    pub fixpoint: bool,
    /// What the engine needs beside the segments.
    pub header: Patch,
    /// The partitions that changed.
    pub changes: Vec<Change>,
    /// They replace all those of the checkpoint before, of which some may be among them.
    pub bundles: Vec<Bundle>,
    /// The statistics of the rounds since the checkpoint before.
    pub rounds: Vec<Round>,
    /// What each rule derived in those rounds, duplicates included, and how much of it was new.
    pub by_rule: Vec<(String, RuleCounts)>,
    /// The most memory that any process of the attempt has reported so far.
    #[serde(default)]
    pub peak_memory_bytes: u64,
}

/// New bytes: the first `keep` of the old ones, then `tail`.
///
/// The engine's header lists its hubs, which are many and seldom change, and every node gets every checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    keep: usize,
    #[serde(with = "serde_bytes")]
    tail: Vec<u8>,
}

impl Patch {
    /// What turns `old` into `new`.
    pub fn between(old: &[u8], new: &[u8]) -> Self {
        let keep = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        Self { keep, tail: new[keep..].to_vec() }
    }

    fn applied_to(&self, old: &[u8]) -> Result<Arc<[u8]>, Refusal> {
        require(self.keep <= old.len(), "a change to the header that is there")?;
        Ok([&old[..self.keep], &self.tail].concat().into())
    }
}

/// A partition's new list of segments: the first `keep` of the old list, then `segments`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The partition.
    pub partition: u32,
    /// How many segments stay in front.
    pub keep: u32,
    /// The rest. Each is new or from the old list.
    pub segments: Vec<Label>,
    /// The participants that have fsynced the new ones.
    pub holders: Vec<NodeId>,
}

/// One file with the newest small segments of several partitions, which follow those in the partitions' lists.
///
/// A round leaves a segment in every partition, and most are tiny and soon merged away. A file for each would cost more
/// than the round. Only checkpoints have bundles: at a fixpoint, every segment is a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// The file.
    pub label: Label,
    /// The partitions that have segments in it. The keepers of the first have fsynced it.
    pub partitions: Vec<u32>,
}

impl Catalog {
    pub(crate) fn checkpoint(&mut self, id: JobId, checkpoint: &Checkpoint) -> Result<(), Refusal> {
        let (slot, attempt) = self.open_attempt(id)?;
        if checkpoint.number < attempt.checkpoints {
            return Ok(());
        }
        require(checkpoint.number == attempt.checkpoints, "checkpoints in order")?;
        let taken =
            attempt.changesets.get(attempt.changesets_taken as usize..checkpoint.changesets_taken as usize);
        require(taken.is_some(), "only changesets that were given")?;
        let next =
            attempt.changesets.get(checkpoint.changesets_taken as usize).filter(|_| !checkpoint.fixpoint);
        require(checkpoint.loaded.is_none() || next.is_some(), "a part only of a changeset that was given")?;
        let loading =
            checkpoint.loaded.zip(next).map(|(loaded, next)| Loading { changeset: next.clone(), loaded });

        let mut closure = self.checkpointed(slot).clone();
        taken.into_iter().flatten().for_each(|changeset| self.apply_changeset(slot, changeset, &mut closure));
        closure.header = checkpoint.header.applied_to(&closure.header)?;
        closure.fixpoint = checkpoint.fixpoint;
        let mut replaced = Vec::new();
        for change in &checkpoint.changes {
            require(
                change.holders.iter().all(|node| attempt.participants.binary_search(node).is_ok()),
                "participants",
            )?;
            replaced.push((change.partition as usize, self.change_partition(id, &mut closure, change)?));
        }
        self.replace_bundles(&attempt, &mut closure, &checkpoint.bundles)?;
        let layout = closure.layout;
        self.run_mut(slot).closure = Some(Arc::new(closure));
        self.run_mut(slot).round = Some(checkpoint.round);
        self.run_mut(slot).loading = loading.map(Arc::new);
        self.count_checkpoint(slot);
        self.attempt_mut(slot).changesets_taken = checkpoint.changesets_taken;
        replaced.iter().for_each(|(partition, ids)| self.drop_unused_segments(layout, *partition, ids));
        self.report_mut(slot).add_checkpoint(checkpoint);
        self.note_round(id, checkpoint.round);
        if slot == crate::Slot::Live && checkpoint.rounds.iter().any(|round| round.retired > 0) {
            self.note_retired();
        }
        Ok(())
    }

    fn replace_bundles(
        &mut self,
        attempt: &Attempt,
        closure: &mut ClosureFiles,
        bundles: &[Bundle],
    ) -> Result<(), Refusal> {
        require(bundles.is_empty() || !closure.fixpoint, "no bundle at a fixpoint")?;
        let (layout, placement) = (closure.layout, &attempt.keepers);
        let mut earlier = BTreeMap::from_iter(closure.bundles.iter().map(|it| (it.label.id, it)));
        for bundle @ Bundle { label, partitions } in bundles {
            if earlier.remove(&label.id) == Some(bundle) {
                continue;
            }
            let are_known = partitions.iter().all(|&it| (it as usize) < placement.homes.len());
            require(are_known && !partitions.is_empty(), "partitions in a bundle")?;
            let homes = placement.homes[partitions[0] as usize].clone();
            self.add_file(attempt.id, *label, Content::Segment { layout, partition: partitions[0] }, homes)?;
        }
        earlier.into_keys().for_each(|id| self.files.forget(id));
        closure.bundles = bundles.to_vec();
        Ok(())
    }

    pub(crate) fn drop_bundles(&mut self, closure: &ClosureFiles) {
        closure.bundles.iter().for_each(|bundle| self.files.forget(bundle.label.id));
    }

    /// Returns the segments that may no longer be in the partition.
    fn change_partition(
        &mut self,
        attempt: JobId,
        closure: &mut ClosureFiles,
        change: &Change,
    ) -> Result<Vec<FileId>, Refusal> {
        let (partition, keep) = (change.partition as usize, change.keep as usize);
        require(closure.partitions.get(partition).is_some_and(|old| keep <= old.len()), "segments to keep")?;
        let content = Content::Segment { layout: closure.layout, partition: change.partition };
        let replaced = closure.partitions[partition].split_off(keep);
        for &label in &change.segments {
            if !replaced.contains(&label.id) {
                self.add_file(attempt, label, content, change.holders.clone())?;
            }
            closure.partitions[partition].push(label.id);
        }
        Ok(replaced)
    }
}
