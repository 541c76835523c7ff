//! Which machines may hold copies of the same partition.
//!
//! The fewer such pairs there are, the less likely it is that two failures at once take both copies of something.
//! So the machines stand in a few rings, each in the order of another hash of their names, and a machine's partners
//! are its neighbours. Where there are zones, each passes over those of its own zone.
//! That depends on no history, and a machine that joins or leaves changes only the pairs beside it.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Catalog, NodeId};

/// How many partners a machine has, two in each ring. All of a lost machine's repair is read from them.
const SCATTER_WIDTH: usize = 8;

/// For each node, the nodes on its machine's partners. They are on enough machines for all backups.
pub(super) struct Partners(BTreeMap<NodeId, BTreeSet<NodeId>>);

impl Partners {
    pub fn new(catalog: &Catalog, nodes: &BTreeSet<NodeId>) -> Self {
        let mut machines = BTreeMap::<_, Vec<NodeId>>::new();
        nodes.iter().for_each(|node| machines.entry(catalog.machine(*node)).or_default().push(*node));
        let mut ring = Vec::from_iter(machines.keys().copied());
        let mut neighbours = BTreeMap::<_, BTreeSet<_>>::new();
        let zone = |machine: &str| catalog.zone(machines[machine][0]);
        let (zones, homes) = (BTreeSet::from_iter(ring.iter().map(|it| zone(it))), catalog.homes_wanted());
        for seed in 0..SCATTER_WIDTH / 2 {
            ring.sort_by_cached_key(|machine| xxh3_64_with_seed(machine.as_bytes(), seed as u64));
            for (place, one) in ring.iter().enumerate() {
                // Three homes in three zones need partners in both of the others, so the rings take those in turn.
                let turn = zones.iter().filter(|it| **it != zone(one) && homes > 2).cycle().nth(seed);
                let fits = |next: &&&str| match turn.filter(|_| zones.len() == 3) {
                    Some(turn) => zone(next) == *turn,
                    None => zones.len() == 1 || zone(next) != zone(one),
                };
                let next = ring[place + 1..].iter().chain(&ring).find(fits).expect("another zone");
                neighbours.entry(*one).or_default().insert(*next);
                neighbours.entry(*next).or_default().insert(*one);
            }
        }
        let mut partners = BTreeMap::new();
        for (machine, mut others) in neighbours {
            if ring.len() <= SCATTER_WIDTH + 1 || others.len() + 1 < homes {
                others.extend(&ring);
            }
            others.remove(machine);
            let theirs = BTreeSet::from_iter(others.iter().flat_map(|other| &machines[other]).copied());
            partners.extend(machines[machine].iter().map(|node| (*node, theirs.clone())));
        }
        Self(partners)
    }

    pub fn of(&self, node: NodeId) -> &BTreeSet<NodeId> {
        &self.0[&node]
    }
}
