//! A node's share of the copies is in proportion to its workers. Its share of the work also goes by their speed.

use std::collections::{BTreeMap, BTreeSet};

use super::capacities;
use crate::{Catalog, NodeId};

pub(super) fn workers(catalog: &Catalog, node: NodeId) -> usize {
    catalog.members.nodes()[&node].profile.workers as usize
}

/// How many partitions each node has been given, against its exact share of `total`.
pub(super) struct PartitionShares(BTreeMap<NodeId, Quota>);

struct Quota {
    given: f64,
    due: f64,
}

impl PartitionShares {
    /// Of `total` partitions to work on.
    pub fn of_work(catalog: &Catalog, nodes: &BTreeSet<NodeId>, total: usize) -> Self {
        Self::new(&capacities(catalog, nodes, total), total)
    }

    /// Of `total` copies to keep. So a slow node sheds work by trading roles with a backup, and nothing is copied.
    pub fn of_copies(catalog: &Catalog, nodes: &BTreeSet<NodeId>, total: usize) -> Self {
        Self::new(&nodes.iter().map(|node| (*node, workers(catalog, *node))).collect(), total)
    }

    fn new(weights: &BTreeMap<NodeId, usize>, total: usize) -> Self {
        let all: usize = weights.values().sum();
        let share = |weight| Quota { given: 0.0, due: (total * weight) as f64 / all as f64 };
        Self(weights.iter().map(|(node, weight)| (*node, share(weight))).collect())
    }

    /// Whether one more would leave the node within its share, rounded up.
    pub fn has_room(&self, node: NodeId) -> bool {
        self.0[&node].given < self.0[&node].due
    }

    /// Whether the node has more than its share, rounded up.
    pub fn is_overfull(&self, node: NodeId) -> bool {
        self.0[&node].given > self.0[&node].due.ceil()
    }

    /// How full the node would be with one more, in millionths of its share.
    pub fn load(&self, node: NodeId) -> u64 {
        ((self.0[&node].given + 1.0) / self.0[&node].due * 1e6) as u64
    }

    /// How many the node lacks of its share, rounded down.
    pub fn lack(&self, node: NodeId) -> usize {
        (self.0[&node].due.floor() - self.0[&node].given).max(0.0) as usize
    }

    pub fn add(&mut self, node: NodeId, count: f64) {
        self.0.entry(node).and_modify(|share| share.given += count);
    }
}
