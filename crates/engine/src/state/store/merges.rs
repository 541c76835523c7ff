//! Which of the segments that an execution has made are merged while it goes on. See journal/writing-once.md.

use std::sync::Arc;

use tessera_store::{Segment, SharedScratch, segments_to_merge};

use super::{OwnedPartition, SPILLED_BYTES_MIN, Store};

/// While a partition's filter stops most triples, merging waits for so many times more segments.
const FILTERED_FAN_IN_FACTOR: usize = 3;
/// Few rounds fill larger segments than this, so merging them during an execution seldom pays.
const SMALL_BYTES_MAX: u64 = 512 << 10;
/// A tall stack has no more than one in so many of its bytes merged at a time.
const MERGED_SHARE_MAX: u64 = 5;
/// At most so many segments of terms are left out of a stack's height, since each is an open file.
const UNCOUNTED_SEGMENTS_MAX: usize = 48;

/// How many of the oldest segments, of these sizes, are never merged during an execution. The parts of a merge keep their files until
/// the next checkpoint, and all partitions merge in the same round. So merging everything would double the disk.
fn bulk_of(bytes: &[u64]) -> usize {
    let mut left = bytes.iter().sum::<u64>();
    let merged_max = (left / MERGED_SHARE_MAX).max(MERGED_SHARE_MAX * SMALL_BYTES_MAX);
    let is_bulk = |bytes: &&u64| {
        left -= **bytes;
        left + **bytes > merged_max
    };
    bytes.iter().take_while(is_bulk).count()
}

/// How many of the first `segments` are terms that loading has left. No search for a triple goes through them, and most have their
/// copies already.
fn loaded_terms(segments: &[Arc<Segment>]) -> usize {
    let has_no_entry = |it: &&Arc<Segment>| it.by_subject.is_empty() && it.by_object.is_empty();
    segments.iter().take(UNCOUNTED_SEGMENTS_MAX).take_while(has_no_entry).count()
}

impl Store<'_> {
    /// Merges the delta's own segments if it has many, so that each of a round's passes need not search all that came before.
    pub fn merge_delta(&mut self, place: usize) {
        self.merge_delta_beyond(place, 4 * self.execution.tuning.merge_fan_in);
    }

    fn merge_delta_beyond(&mut self, place: usize, segments_max: usize) {
        let (owned, fan_in) = (&self.partitions[place], self.execution.tuning.merge_fan_in);
        // An execution that resumes between two portions inherits some of the delta's segments.
        let (older, delta) =
            owned.stored.segments.split_at(self.split(&owned.stored).0.len().max(owned.inherited));
        let (older, delta) = owned.stored.segments.split_at(older.len() + loaded_terms(delta));
        if delta.len() > segments_max {
            let bytes = Vec::from_iter(delta.iter().map(|segment| segment.bytes()));
            if let Some(range) = segments_to_merge(&bytes, fan_in) {
                self.merge(place, older.len() + range.start..older.len() + range.end);
            }
        }
    }

    /// Merges older segments that are small beside the delta. Every look-up takes a step in each segment, but merging large
    /// ones would cost more than that saves. So they are left until after the execution, unless the stack grows tall.
    ///
    /// A delta of many passes would soon make it so. Its segments are merged at once, before they get files and copies.
    pub fn merge_segments(&mut self) {
        for place in 0..self.partitions.len() {
            if !self.split(&self.partitions[place].stored).1.is_empty() {
                self.merge_older(place);
                self.merge_delta_beyond(place, self.execution.tuning.merge_fan_in - 1);
            }
        }
    }

    pub(super) fn merge_older(&mut self, place: usize) {
        let owned = &self.partitions[place];
        let (older, delta) = self.split(&owned.stored);
        if older.len() < owned.inherited {
            return;
        }
        let bytes: Vec<u64> = older[owned.inherited..].iter().map(|segment| segment.bytes()).collect();
        let factor = if owned.stopped_surplus.get() > 0 { FILTERED_FAN_IN_FACTOR } else { 1 };
        let fan_in = factor * self.execution.tuning.merge_fan_in;
        let delta_bytes: u64 = delta.iter().map(|segment| segment.bytes()).sum();
        let small = (4 * delta_bytes).clamp(SPILLED_BYTES_MIN, SMALL_BYTES_MAX);
        let large = bytes.iter().rposition(|&bytes| bytes > small).map_or(0, |last| last + 1);
        let is_tall = large > loaded_terms(&older[owned.inherited..]) + 4 * fan_in;
        let spared = if is_tall { large.min(bulk_of(&bytes)) } else { large };
        if let Some(range) = segments_to_merge(&bytes[spared..], fan_in) {
            self.merge(place, owned.inherited + spared + range.start..older.len());
        }
    }

    /// Makes one of each partition's newest small segments, since after a fixpoint each would cost a file. One with terms
    /// has its file already.
    pub fn merge_small_segments(&mut self) {
        for place in 0..self.partitions.len() {
            let owned = &self.partitions[place];
            let (older, _) = self.split(&owned.stored);
            let made = older.iter().skip(owned.inherited);
            let is_small =
                |it: &&Arc<Segment>| it.bytes() <= SPILLED_BYTES_MIN && it.dictionary.sequences().is_empty();
            let small = made.rev().take_while(is_small).count();
            if small > 1 {
                self.merge(place, older.len() - small..older.len());
            }
        }
    }

    /// Makes one of the segments in which a deletion has retired triples, since all later rounds search each of them. It leaves those
    /// with terms or quads, and partitions that have lost much.
    pub fn merge_retirements(&mut self) {
        for place in 0..self.partitions.len() {
            let OwnedPartition { stored, inherited, .. } = &self.partitions[place];
            let (older, _) = self.split(stored);
            let is_plain = |it: &&Arc<Segment>| it.quads.bytes() == 0 && it.dictionary.sequences().is_empty();
            let start = older.len() - older.iter().skip(*inherited).rev().take_while(is_plain).count();
            let bytes = Vec::from_iter(older.iter().map(|segment| segment.bytes()));
            if start + 2 < older.len() && start >= bulk_of(&bytes) {
                self.merge(place, start..older.len());
            }
        }
    }

    fn merge(&mut self, place: usize, range: std::ops::Range<usize>) {
        let parts = &self.partitions[place].stored.segments[range.clone()];
        self.room_bytes += parts.iter().map(|segment| segment.memory_bytes()).sum::<u64>();
        let memory_bytes = SPILLED_BYTES_MIN.max(self.execution.budget().portion_bytes as u64);
        let mut merged = Segment::merge(parts, memory_bytes, &self.execution.tuning.scratch);
        SharedScratch::default().fill(|| {
            self.fit(merged.by_subject.memory_bytes(), |scratch| merged.by_subject.spill(scratch));
            self.fit(merged.by_object.memory_bytes(), |scratch| merged.by_object.spill(scratch));
            self.fit(merged.dictionary.memory_bytes(), |scratch| merged.dictionary.spill(scratch));
            self.fit(merged.ranges.memory_bytes(), |scratch| merged.ranges.spill(scratch));
            self.fit(merged.quads.memory_bytes(), |scratch| merged.quads.spill(scratch));
        });
        self.partitions[place].stored.segments.splice(range, [Arc::new(merged)]);
    }
}

#[test]
fn a_tall_stack_is_merged_in_small_parts_and_stays_short() {
    let mut stack = Vec::new();
    for _ in 0..2000 {
        stack.push(4 << 20);
        let (bulk, all) = (bulk_of(&stack), stack.iter().sum::<u64>());
        if let Some(range) = segments_to_merge(&stack[bulk..], 6) {
            let merged = stack.drain(bulk + range.start..).sum();
            assert!(merged <= all / 5);
            stack.push(merged);
        }
    }
    assert!(stack.len() < 80, "{} segments", stack.len());
}
