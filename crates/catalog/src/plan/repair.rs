//! What a node should fetch and give up. Every node works this out for itself from the same catalog, so
//! repair needs no coordinator, and all nodes share in it.

use std::collections::BTreeSet;

use super::chunk_holders;
use crate::{Catalog, Content, File, FileId, Health, NodeId};

/// One node's part in bringing every file to its place.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Repair {
    /// Files to copy here from holders that are up, those with the fewest copies first.
    pub fetch: Vec<FileId>,
    /// Chunks that other nodes should fetch, with this node's place in the line behind them, from 1.
    /// The catalog cannot know that one of them has no room.
    pub stand_in: Vec<(FileId, u32)>,
    /// Copies here that are no longer needed.
    pub release: Vec<FileId>,
}

/// What `node` should do now.
pub fn repair(catalog: &Catalog, node: NodeId) -> Repair {
    let usable = catalog.usable_nodes();
    let mut plan = Repair::default();
    // A partition is served only by nodes that hold all of it, so it is given up only as a whole.
    let mut unsettled = BTreeSet::new();
    for (id, file) in &catalog.files {
        let reachable = file.holders.iter().any(|holder| catalog.is_up(*holder));
        let wanted = match file.content {
            Content::Chunk => {
                let mut homes = chunk_homes(catalog, *id, file, &usable);
                let line = homes.split_off(catalog.copies.batch.min(homes.len()));
                let place = (1..).zip(line).find(|(_, it)| *it == node && !file.holders.contains(it));
                plan.stand_in.extend(place.filter(|_| reachable).map(|(place, _)| (*id, place)));
                homes
            }
            Content::Segment { .. } => catalog.homes(file).to_vec(),
        };
        let settled = wanted.iter().all(|home| catalog.is_up(*home) && file.holders.contains(home));
        match (wanted.contains(&node), file.holders.contains(&node)) {
            (true, false) if reachable => plan.fetch.push(*id),
            (false, true) if settled && catalog.can_spare(file, node) => plan.release.push(*id),
            _ => {}
        }
        if !settled && file.content != Content::Chunk {
            unsettled.insert(file.content);
        }
    }
    plan.release.retain(|id| !unsettled.contains(&catalog.files[id].content));
    plan.fetch.sort_by_cached_key(|id| {
        let file = &catalog.files[id];
        (catalog.machines_up(file.holders.iter().copied()), file.content)
    });
    plan
}

/// Whether the latest version has lost a segment for good, so that only a run can bring answers back.
pub fn needs_recomputing(catalog: &Catalog) -> bool {
    catalog.closures.values().next_back().is_some_and(|latest| catalog.is_lost(latest))
}

/// Chunks are not moved for balance: a chunk stays on its holders while they stay, and gains the best
/// ranked others when it is short of copies. Best first, and perhaps more than are needed.
fn chunk_homes(catalog: &Catalog, id: FileId, file: &File, usable: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let stays = |node: &NodeId| catalog.nodes[node].health != Health::Gone && !catalog.nodes[node].draining;
    let mut machines = BTreeSet::new();
    let mut homes = file.holders.clone();
    homes.retain(|node| stays(node) && machines.insert(catalog.machine(*node)));
    if homes.len() < catalog.copies.batch {
        let apart = usable.iter().copied().filter(|node| !machines.contains(catalog.machine(*node)));
        homes.extend(chunk_holders(catalog, id, &apart.collect()));
    }
    homes
}
