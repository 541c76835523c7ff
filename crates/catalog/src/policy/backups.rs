//! Which nodes keep the other copies of each partition: partners of its primary, as evenly as that allows.

use std::collections::{BTreeMap, BTreeSet};

use super::partners::Partners;
use super::rank;
use super::shares::PartitionShares;
use crate::{Catalog, NodeId, Placement};

/// A placement in the making.
pub(super) struct Backups<'a> {
    catalog: &'a Catalog,
    partners: &'a Partners,
    homes: Vec<Vec<NodeId>>,
    /// Of all copies, the primaries included, so that it changes nothing if two homes trade roles.
    shares: PartitionShares,
    /// How many partitions two machines share. If one is lost, the other has to send them all.
    pairs: BTreeMap<[&'a str; 2], usize>,
}

impl<'a> Backups<'a> {
    /// Starts from at least a primary for each partition. Then each keeps those of its `preferred` nodes that are
    /// partners, and takes other partners until it has enough.
    pub fn new(
        catalog: &'a Catalog,
        nodes: &BTreeSet<NodeId>,
        partners: &'a Partners,
        given: &[Vec<NodeId>],
        preferred: &[Vec<NodeId>],
    ) -> Self {
        let copies = catalog.homes_wanted().min(catalog.machines(nodes.iter().copied()));
        let shares = PartitionShares::of_copies(catalog, nodes, given.len() * copies);
        let homes = vec![Vec::new(); given.len()];
        let mut backups = Self { catalog, partners, homes, shares, pairs: BTreeMap::new() };
        for (partition, (given, preferred)) in given.iter().zip(preferred).enumerate() {
            let kept = preferred.iter().filter(|node| partners.of(given[0]).contains(node));
            for node in given.iter().chain(kept) {
                if backups.homes[partition].len() < copies && backups.is_apart(partition, *node) {
                    backups.add(partition, *node);
                }
            }
        }
        for partition in 0..given.len() {
            while backups.homes[partition].len() < copies {
                let node = backups.best(partition, &[]).expect("a node has enough partners");
                backups.add(partition, node);
            }
        }
        backups
    }

    /// Moves backups from nodes that have more than their share to partners with room, `preferred` ones first.
    pub fn balance(&mut self, preferred: &[Vec<NodeId>]) {
        for (partition, preferred) in preferred.iter().enumerate() {
            for position in (1..self.homes[partition].len()).rev() {
                let (primary, old) = (self.homes[partition][0], self.homes[partition][position]);
                if self.shares.is_overfull(old) {
                    self.homes[partition].remove(position);
                    self.shares.add(old, -1.0);
                    self.pairs.entry(self.pair(primary, old)).and_modify(|shared| *shared -= 1);
                    let better = self.best(partition, preferred).filter(|node| self.shares.has_room(*node));
                    self.add(partition, better.unwrap_or(old));
                    self.homes[partition][position..].rotate_right(1);
                }
            }
        }
    }

    pub fn finish(self) -> Placement {
        Placement { homes: self.homes }
    }

    /// The partner with room that shares least with the primary. If none has room, the emptiest.
    fn best(&self, partition: usize, preferred: &[NodeId]) -> Option<NodeId> {
        let primary = self.homes[partition][0];
        let cost = |node: &NodeId| {
            let shared = self.pairs.get(&self.pair(primary, *node)).copied().unwrap_or(0);
            let (load, moved) = (self.shares.load(*node), !preferred.contains(node));
            let overload = (!self.shares.has_room(*node)).then_some(load);
            (overload, moved, shared, load, rank(partition as u64, *node))
        };
        self.partners
            .of(primary)
            .iter()
            .copied()
            .filter(|node| self.is_apart(partition, *node))
            .min_by_key(cost)
    }

    fn pair(&self, one: NodeId, other: NodeId) -> [&'a str; 2] {
        let (one, other) = (self.catalog.machine(one), self.catalog.machine(other));
        [one.min(other), one.max(other)]
    }

    /// Whether the node is on a machine of its own, and no partner is in a zone with fewer of the partition's homes.
    fn is_apart(&self, partition: usize, node: NodeId) -> bool {
        let (catalog, homes) = (self.catalog, &self.homes[partition]);
        let crowding = |node: &NodeId| {
            let is_free = homes.iter().all(|home| catalog.machine(*home) != catalog.machine(*node));
            is_free.then(|| homes.iter().filter(|home| catalog.zone(**home) == catalog.zone(*node)).count())
        };
        crowding(&node).is_some_and(|own| {
            own == 0 || self.partners.of(homes[0]).iter().filter_map(crowding).all(|other| own <= other)
        })
    }

    fn add(&mut self, partition: usize, node: NodeId) {
        self.shares.add(node, 1.0);
        if let Some(primary) = self.homes[partition].first() {
            *self.pairs.entry(self.pair(*primary, node)).or_default() += 1;
        }
        self.homes[partition].push(node);
    }
}
