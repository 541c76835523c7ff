//! How many partitions a closure gets when it is built from the batches. See journal/partition-count.md.

use std::collections::BTreeSet;

use crate::members::nodes::PARTITIONS_PER_WORKER;
use crate::{Catalog, JobId, NodeId, Refusal, Slot};

/// The most partitions that ids have room for.
pub const PARTITIONS_MAX: usize = 4096;
/// In up to so many partitions, any of a partition's 134 million terms can be a predicate under any rules. In more, only the
/// first 16 million can.
const FEW_PARTITIONS_MAX: usize = 512;
/// A partition should have no more input than this. A round then sorts it at once, and a merge takes little of the disk.
const TRIPLES_WANTED: u64 = 16_000_000;
/// Each of few partitions may have this much, and each of many should have this much, to stay within those limits.
const TRIPLES_AMONG_FEW_MAX: u64 = 110_000_000;
const TRIPLES_AMONG_MANY: u64 = 8_000_000;

impl Catalog {
    /// How many partitions a closure that is built from nothing on `nodes` should have.
    pub(crate) fn partition_count(&self, nodes: &BTreeSet<NodeId>) -> usize {
        let workers = nodes.iter().map(|node| self.members.nodes()[node].profile.workers as usize).sum();
        let chunks = self
            .inputs
            .batches()
            .values()
            .filter(|it| it.withdrawn.is_none())
            .flat_map(|it| it.chunks_in(u64::MAX));
        // Sealed batches are not at hand, but they are in the latest version, which has about two facts for a triple.
        let triples = chunks.map(|chunk| chunk.triples).sum::<u64>().max(self.latest().triples / 2);
        let runs = Slot::ALL.into_iter().filter_map(|slot| self.run(slot));
        let chosen = self.settings.partitions().unwrap_or_else(|| partitions_for(workers, triples));
        runs.map(|run| run.partitions_min).fold(chosen, usize::max)
    }

    pub(crate) fn double_partitions(&mut self, attempt: JobId) -> Result<(), Refusal> {
        let (slot, _) = self.open_attempt(attempt)?;
        let count = (2 * self.checkpointed(slot).partitions.len()).min(PARTITIONS_MAX);
        self.run_mut(slot).partitions_min = count;
        self.end_attempt(
            slot,
            &format!("a partition had too many terms, so the closure is rebuilt in {count} or more"),
        );
        self.go_back_to(slot, None);
        Ok(())
    }
}

/// All workers get the same number, unless there are too many workers for that.
fn partitions_for(workers: usize, triples: u64) -> usize {
    let workers = workers.max(1);
    let up_to = |limit: usize, triples_each: u64| {
        let wanted = triples.div_ceil(workers as u64 * triples_each) as usize;
        workers * wanted.min(limit / workers).max(PARTITIONS_PER_WORKER)
    };
    let few = up_to(FEW_PARTITIONS_MAX, TRIPLES_WANTED);
    if few <= FEW_PARTITIONS_MAX && triples <= few as u64 * TRIPLES_AMONG_FEW_MAX {
        few
    } else {
        up_to(PARTITIONS_MAX, TRIPLES_AMONG_MANY).min(PARTITIONS_MAX)
    }
}

#[test]
fn partitions_grow_with_the_workers_and_with_the_data() {
    // (workers, millions of triples, partitions)
    let cases = [
        (8, 0, 32),
        (8, 500, 32),
        (1, 1_000, 63),
        (12, 3_000, 192),
        (48, 12_000, 480),
        (48, 48_000, 480),
        (48, 60_000, 4080),
        (200, 1_000, 800),
        (200, 12_000, 1600),
        (2000, 0, 4096),
    ];
    for (workers, millions, expected) in cases {
        assert_eq!(partitions_for(workers, millions * 1_000_000), expected, "{workers} workers, {millions}M");
    }
}
