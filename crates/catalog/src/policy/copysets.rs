//! Which nodes keep a chunk.
//!
//! A chunk is lost if all its holders are, so the fewer sets of holders there are, the fewer failures are fatal. Each chunk
//! hashes to one of two to four *copysets* for each machine. The nodes take turns to choose a set that has room, each in an order
//! of its own. That fills them evenly and depends on no history, and a node that comes or goes changes few of the others' choices.
//! See `journal/zones.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::rank;
use crate::{Catalog, FileId, Health, NodeId};

/// Fewer could not be shared evenly.
const SETS_MIN: usize = 32;

/// Further holders among `nodes` for a chunk that is `held` already, on other machines, best first. Take as many as are
/// needed; the rest are stand-ins for any that fail.
pub fn chunk_holders(
    catalog: &Catalog,
    file: FileId,
    held: &[NodeId],
    nodes: &BTreeSet<NodeId>,
) -> Vec<NodeId> {
    Copysets::new(catalog).best(file, held, nodes.iter().copied())
}

/// A node that is merely down is staying, as it will probably be back.
pub(crate) fn is_staying(catalog: &Catalog, node: NodeId) -> bool {
    catalog.members.nodes()[&node].health != Health::Gone && !catalog.members.nodes()[&node].draining
}

pub(super) struct Copysets<'a> {
    catalog: &'a Catalog,
    sets: Vec<Vec<NodeId>>,
}

impl<'a> Copysets<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        let count =
            (2 * catalog.machines(catalog.members.nodes().keys().copied())).next_power_of_two().max(SETS_MIN);
        let staying = catalog.members.nodes().iter().filter(|(node, _)| is_staying(catalog, **node));
        let nodes = Vec::from_iter(staying.map(|(node, it)| (*node, &it.profile)));
        let (copies, mut sets) = (catalog.settings.copies().batch, vec![Vec::<usize>::new(); count]);
        // A zone gets a second place in a set only when no other zone can fill it.
        let (zones, mut free) =
            (BTreeSet::from_iter(nodes.iter().map(|(_, it)| &it.zone)).len(), count * copies);
        for zone_places in (copies / zones.max(1)).max(1)..=copies {
            let mut turns = VecDeque::from_iter(nodes.iter().enumerate().map(|(index, (node, _))| {
                let (first, step) = (rank(0, *node) as usize % count, (rank(1, *node) as usize % count) | 1);
                (index, (0..count).map(move |choice| (first + choice * step) % count))
            }));
            while free > 0
                && let Some((index, mut choices)) = turns.pop_front()
            {
                let own = nodes[index].1;
                let has_room = |set: &usize| {
                    let others = || sets[*set].iter().map(|other| nodes[*other].1);
                    sets[*set].len() < copies
                        && others().all(|other| other.machine != own.machine)
                        && others().filter(|other| other.zone == own.zone).count() < zone_places
                };
                if let Some(set) = choices.find(has_room) {
                    sets[set].push(index);
                    free -= 1;
                    turns.push_back((index, choices));
                }
            }
        }
        let sets = sets.iter().map(|set| set.iter().map(|index| nodes[*index].0).collect()).collect();
        Self { catalog, sets }
    }

    /// Where a chunk belongs.
    pub fn homes(&self, file: FileId) -> &[NodeId] {
        &self.sets[self.set_of(file)]
    }

    /// The same as [`chunk_holders`]. The stand-ins too are the same for a whole set.
    pub fn best(&self, file: FileId, held: &[NodeId], nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let (set, mut ranked) = (self.set_of(file), Vec::from_iter(nodes));
        ranked.sort_by_cached_key(|node| (!self.sets[set].contains(node), rank(set as u64, *node)));
        spread(self.catalog, held, ranked)
    }

    /// The chunks of one job take the sets in turn, so that a large batch fills all disks alike.
    fn set_of(&self, file: FileId) -> usize {
        rank(file.job.0, NodeId(0)).wrapping_add(file.number) as usize % self.sets.len()
    }
}

/// The first of the `ranked` nodes on each machine that is not `taken`. Each zone has one, counting those taken, before any has another.
pub(super) fn spread(catalog: &Catalog, taken: &[NodeId], mut ranked: Vec<NodeId>) -> Vec<NodeId> {
    let mut machines = BTreeSet::from_iter(taken.iter().map(|node| catalog.machine(*node)));
    ranked.retain(|node| machines.insert(catalog.machine(*node)));
    let mut zones = BTreeMap::new();
    let placed = taken.iter().chain(&ranked).map(|node| {
        (*zones.entry(catalog.zone(*node)).and_modify(|before| *before += 1).or_insert(0), *node)
    });
    let mut placed = Vec::from_iter(placed).split_off(taken.len());
    placed.sort_by_key(|(before, _)| *before);
    placed.into_iter().map(|(_, node)| node).collect()
}
