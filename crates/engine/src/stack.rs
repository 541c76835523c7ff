//! Keeps the stacks of segments that a worker owns short, and within its memory.
//!
//! Only segments that this job made are merged, and never the delta's. What does not fit in memory goes to
//! scratch files.

use std::{path::Path, sync::Arc};

use tessera_store::{Dictionary, Partition, QuadRun, Segment, segments_to_merge};

use crate::worker::Worker;

/// Smaller parts of segments stay in memory whatever the budget, since each file costs a descriptor.
pub(crate) const SPILLED_BYTES_MIN: u64 = 64 << 10;

/// A partition that this worker owns.
pub(crate) struct Owned {
    pub stored: Partition,
    /// How many of its segments the job started with.
    inherited: usize,
    /// Terms that were just numbered, and go into the next segment.
    pub new_terms: Dictionary,
    /// Changes to graphs that were just loaded, and go there too.
    pub new_quads: QuadRun,
}

impl Owned {
    pub fn new(stored: Partition) -> Self {
        Self {
            inherited: stored.segments.len(),
            stored,
            new_terms: Dictionary::default(),
            new_quads: QuadRun::default(),
        }
    }

    /// The segments before the round of `generation`, and those from it.
    pub fn split_at(&self, generation: u64) -> (&[Arc<Segment>], &[Arc<Segment>]) {
        let segments = &self.stored.segments;
        segments.split_at(segments.partition_point(|segment| segment.generation < generation))
    }
}

impl Worker<'_> {
    /// Each segment costs every look-up a step, so merging pays only for those that are small beside the
    /// delta. The rest is left for after the job, unless the stack grows tall.
    pub fn merge_segments(&mut self, partition: usize) {
        let owned = &self.partitions[partition];
        let (older, delta) = owned.split_at(self.header.generation);
        let bytes: Vec<u64> = older[owned.inherited..].iter().map(|segment| segment.bytes()).collect();
        let fan_in = self.job.tuning.merge_fan_in;
        let small = SPILLED_BYTES_MIN.max(4 * delta.iter().map(|segment| segment.bytes()).sum::<u64>());
        let large = bytes.iter().rposition(|&bytes| bytes > small).map_or(0, |last| last + 1);
        let spared = if bytes.len() > 4 * fan_in { 0 } else { large };
        let Some(range) = segments_to_merge(&bytes[spared..], fan_in) else { return };

        let range = owned.inherited + spared + range.start..older.len();
        self.room_bytes += older[range.clone()].iter().map(|segment| segment.memory_bytes()).sum::<u64>();
        let memory_bytes = SPILLED_BYTES_MIN.max(self.job.budget().portion_bytes as u64);
        let mut merged = Segment::merge(&older[range.clone()], memory_bytes, &self.job.tuning.scratch);
        self.fit(merged.by_subject.memory_bytes(), |scratch| merged.by_subject.spill(scratch));
        self.fit(merged.by_object.memory_bytes(), |scratch| merged.by_object.spill(scratch));
        self.fit(merged.dictionary.memory_bytes(), |scratch| merged.dictionary.spill(scratch));
        self.fit(merged.quads.memory_bytes(), |scratch| merged.quads.spill(scratch));
        self.partitions[partition].stored.segments.splice(range, [Arc::new(merged)]);
    }

    /// Finds room in memory for a part of a segment, or has it spill.
    pub fn fit(&mut self, bytes: u64, spill: impl FnOnce(&Path) -> Result<(), tessera_store::Error>) {
        if bytes <= self.room_bytes.max(SPILLED_BYTES_MIN) {
            self.room_bytes = self.room_bytes.saturating_sub(bytes);
        } else {
            spill(&self.job.tuning.scratch).unwrap_or_else(|error| error.raise());
        }
    }
}
