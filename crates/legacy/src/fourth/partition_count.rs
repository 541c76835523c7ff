use std::collections::BTreeSet;

use crate::fourth::nodes::PARTITIONS_PER_WORKER;
use crate::fourth::refusal::require;
use crate::fourth::{Catalog, NodeId, Refusal};

pub const PARTITIONS_MAX: usize = 4096;
const FEW_PARTITIONS_MAX: usize = 512;
const TRIPLES_WANTED: u64 = 16_000_000;
const TRIPLES_AMONG_FEW_MAX: u64 = 110_000_000;
const TRIPLES_AMONG_MANY: u64 = 8_000_000;

impl Catalog {
    pub fn partition_count(&self, nodes: &BTreeSet<NodeId>) -> usize {
        let workers = nodes.iter().map(|node| self.nodes[node].profile.workers as usize).sum();
        let chunks = self.batches.values().filter(|it| it.withdrawn.is_none()).flat_map(|it| &it.chunks);
        let triples = chunks.map(|chunk| chunk.triples).sum::<u64>().max(self.latest().triples / 2);
        self.partitions.unwrap_or_else(|| partitions_for(workers, triples))
    }

    pub fn set_partitions(&mut self, count: usize) -> Result<(), Refusal> {
        require((1..=PARTITIONS_MAX).contains(&count), "1 to 4,096 partitions")?;
        self.partitions = Some(count);
        Ok(())
    }
}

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
