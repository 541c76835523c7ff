//! Draws an even sample of a partition's triples, reading only the blocks that it falls into.

use crate::{Entry, Id, Partition, Reader};

/// A sparse sample takes so many triples from each block that it reads.
const CLUMP: u64 = 8;
const CLUMPED_STRIDE_MIN: u64 = 64;

impl Partition {
    /// About one in `stride` of the live triples by subject, of both layers, whose predicate `is_wanted`.
    pub fn sample(&self, stride: u64, is_wanted: impl Fn(Id) -> bool) -> Vec<Entry> {
        let clump = if stride >= CLUMPED_STRIDE_MIN { CLUMP } else { 1 };
        let (mut all, mut skip) = (Vec::new(), stride * clump / 2);
        for (position, segment) in self.segments.iter().enumerate() {
            let shown = |predicate: Id| predicate.beneath().unwrap_or(predicate);
            let (run, mut drawn) = (&segment.by_subject, Vec::new());
            for (predicate, _) in run.predicate_sizes().filter(|&(it, _)| is_wanted(shown(it))) {
                run.sample(predicate, (stride * clump, clump), &mut skip, &mut drawn);
            }
            drawn.sort_unstable();
            // A triple is drawn only by its newest entry, so all have the same chance.
            let mut newer = Reader::new(self.segments[position + 1..].iter().map(|it| &it.by_subject));
            drawn.retain(|&entry| entry.is_live() && newer.get(entry).is_none());
            all.extend(drawn.into_iter().map(|entry| entry.under(shown(entry.predicate()))));
        }
        all
    }
}
