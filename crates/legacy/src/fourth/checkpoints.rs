use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::refusal::require;
use crate::fourth::{
    Catalog, ClosureFiles, Content, FileId, JobId, Label, Loaded, Loading, NodeId, Refusal, Round, RuleCounts,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub number: u32,
    pub round: u32,
    pub changesets_taken: u32,
    #[serde(default)]
    pub loaded: Option<Loaded>,
    pub fixpoint: bool,
    pub header: Patch,
    pub changes: Vec<Change>,
    pub bundles: Vec<Bundle>,
    pub rounds: Vec<Round>,
    pub by_rule: Vec<(String, RuleCounts)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    keep: usize,
    #[serde(with = "serde_bytes")]
    tail: Vec<u8>,
}

impl Patch {
    fn applied_to(&self, old: &[u8]) -> Result<Arc<[u8]>, Refusal> {
        require(self.keep <= old.len(), "a change to the header that is there")?;
        Ok([&old[..self.keep], &self.tail].concat().into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub partition: u32,
    pub keep: u32,
    pub segments: Vec<Label>,
    pub holders: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    pub label: Label,
    pub partitions: Vec<u32>,
}

impl Catalog {
    pub fn checkpoint(&mut self, id: JobId, checkpoint: &Checkpoint) -> Result<(), Refusal> {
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
        self.replace_bundles(id, &mut closure, &checkpoint.bundles)?;
        let layout = closure.layout;
        self.run_mut(slot).closure = Some(Arc::new(closure));
        self.run_mut(slot).round = Some(checkpoint.round);
        self.run_mut(slot).loading = loading.map(Arc::new);
        self.attempt_mut(slot).checkpoints += 1;
        self.attempt_mut(slot).changesets_taken = checkpoint.changesets_taken;
        replaced.iter().for_each(|(partition, ids)| self.drop_unused_segments(layout, *partition, ids));
        self.report_mut(slot).add_checkpoint(checkpoint);
        self.note_round(id, checkpoint.round);
        Ok(())
    }

    fn replace_bundles(
        &mut self,
        attempt: JobId,
        closure: &mut ClosureFiles,
        bundles: &[Bundle],
    ) -> Result<(), Refusal> {
        require(bundles.is_empty() || !closure.fixpoint, "no bundle at a fixpoint")?;
        self.drop_bundles(closure);
        let (layout, placement) = (closure.layout, self.layouts[&closure.layout].clone());
        for Bundle { label, partitions } in bundles {
            let are_known = partitions.iter().all(|&it| (it as usize) < placement.homes.len());
            require(are_known && !partitions.is_empty(), "partitions in a bundle")?;
            let homes = placement.homes[partitions[0] as usize].clone();
            self.add_file(attempt, *label, Content::Segment { layout, partition: partitions[0] }, homes)?;
        }
        closure.bundles = bundles.to_vec();
        Ok(())
    }

    pub fn drop_bundles(&mut self, closure: &ClosureFiles) {
        closure.bundles.iter().for_each(|bundle| _ = self.files.remove(&bundle.label.id));
    }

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
