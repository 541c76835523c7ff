//! Which node works on each partition. Every node ends up within one partition of its share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::partners::Partners;
use super::shares::PartitionShares;
use crate::{Catalog, NodeId};

/// One of `nodes` for each partition, and one of its `preferred` nodes wherever the shares allow.
pub(super) fn choose(
    catalog: &Catalog,
    nodes: &BTreeSet<NodeId>,
    partners: &Partners,
    preferred: &[Vec<NodeId>],
) -> Vec<NodeId> {
    let mut primaries = Primaries::new(catalog, nodes, preferred);

    // A partition that has lost a home chooses before any other can use up the room of its last one.
    // Those that could move to a new node and keep a home as their backup choose last.
    let newcomers = nodes - &preferred.iter().flatten().copied().collect();
    let beside_newcomers = BTreeSet::from_iter(newcomers.iter().flat_map(|node| partners.of(*node)));
    let mut left = Vec::from_iter(0..preferred.len());
    left.sort_by_cached_key(|partition| {
        let homes = &preferred[*partition];
        (homes.len(), homes.iter().filter(|home| beside_newcomers.contains(home)).count())
    });
    for partition in primaries.add_where_preferred(left) {
        let shares = &primaries.shares;
        let need = |node: &NodeId| {
            let keeps_a_home = preferred[partition].iter().any(|home| partners.of(*node).contains(home));
            (shares.lack(*node) == 0, !shares.has_room(*node), !keeps_a_home, shares.load(*node))
        };
        let node = nodes.iter().copied().min_by_key(need).expect("there is a node");
        primaries.add(node, partition);
    }
    primaries.finish()
}

/// One of its `candidates` for each partition, as evenly as those allow.
pub(super) fn among(catalog: &Catalog, candidates: &[Vec<NodeId>]) -> Vec<NodeId> {
    let mut primaries = Primaries::new(catalog, &candidates.iter().flatten().copied().collect(), candidates);
    let mut order = Vec::from_iter(0..candidates.len());
    order.sort_by_key(|partition| candidates[*partition].len());
    for partition in primaries.add_where_preferred(order) {
        let lightest = candidates[partition].iter().min_by_key(|node| primaries.shares.load(**node));
        primaries.add(*lightest.expect("a partition has a keeper"), partition);
    }
    primaries.finish()
}

struct Primaries<'a> {
    preferred: &'a [Vec<NodeId>],
    shares: PartitionShares,
    /// How many partitions are left over once every node has its share, rounded down.
    spare: usize,
    partitions: BTreeMap<NodeId, BTreeSet<usize>>,
}

impl<'a> Primaries<'a> {
    fn new(catalog: &Catalog, nodes: &BTreeSet<NodeId>, preferred: &'a [Vec<NodeId>]) -> Self {
        let shares = PartitionShares::of_work(catalog, nodes, preferred.len());
        let spare = preferred.len() - nodes.iter().map(|node| shares.lack(*node)).sum::<usize>();
        Self { preferred, shares, spare, partitions: BTreeMap::new() }
    }

    /// Gives these partitions, in order, to their preferred nodes. Returns those for which the shares leave no room there.
    fn add_where_preferred(&mut self, mut left: Vec<usize>) -> Vec<usize> {
        left.retain(|partition| {
            let first = self.preferred[*partition].first().filter(|node| self.has_room(**node));
            first.map(|node| self.add(*node, *partition)).is_none()
        });
        let mut dead_ends = BTreeSet::new();
        left.retain(|partition| !self.make_room(*partition, &mut dead_ends));
        left
    }

    fn finish(self) -> Vec<NodeId> {
        let chosen = self.partitions.iter().flat_map(|(node, its)| its.iter().map(|it| (*it, *node)));
        BTreeMap::from_iter(chosen).into_values().collect()
    }

    fn has_room(&self, node: NodeId) -> bool {
        self.shares.lack(node) > 0 || (self.spare > 0 && self.shares.has_room(node))
    }

    fn add(&mut self, node: NodeId, partition: usize) {
        self.spare = self.spare.saturating_sub(usize::from(self.shares.lack(node) == 0));
        self.shares.add(node, 1.0);
        self.partitions.entry(node).or_default().insert(partition);
    }

    /// Gives `partition` to one of its preferred nodes. If that is full, it passes a partition on to another of
    /// that one's preferred nodes, and so on: the shortest augmenting path, which copies nothing. If there is
    /// none, returns false and adds the nodes that it tried to `dead_ends`.
    fn make_room(&mut self, partition: usize, dead_ends: &mut BTreeSet<NodeId>) -> bool {
        // For each node that was reached, the partition that it would take, and from whom.
        let mut takes = BTreeMap::new();
        let mut offers = VecDeque::from([(partition, None)]);
        while let Some((offered, giver)) = offers.pop_front() {
            for &node in &self.preferred[offered] {
                if dead_ends.contains(&node) || takes.contains_key(&node) {
                    continue;
                }
                takes.insert(node, (offered, giver));
                if self.has_room(node) {
                    self.add(node, offered);
                    let mut taker = node;
                    while let (given, Some(giver)) = takes[&taker] {
                        let its = self.partitions.entry(giver).or_default();
                        its.remove(&given);
                        its.insert(takes[&giver].0);
                        taker = giver;
                    }
                    return true;
                }
                offers.extend(self.partitions.get(&node).into_iter().flatten().map(|it| (*it, Some(node))));
            }
        }
        dead_ends.extend(takes.keys());
        false
    }
}
