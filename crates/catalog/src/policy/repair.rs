//! What a node should fetch and give up. Every node works this out for itself from the same catalog, so
//! repair needs no coordinator, and all nodes share in it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::copysets::{Copysets, is_staying, spread};
use super::rank;
use crate::{Catalog, Content, File, FileId, NodeId};

/// About how long the few partners of a machine take to supply so many `bytes` of its files, while they do its work too.
pub fn repair_time(bytes: u64) -> Duration {
    const BYTES_A_SECOND: u64 = 30_000_000;
    Duration::from_secs(bytes / BYTES_A_SECOND)
}

/// One node's part in bringing every file to its place.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Repair {
    /// Files to copy here from holders that are up, those with the fewest copies first.
    pub fetch: Vec<FileId>,
    /// Files short of copies that other nodes should fetch, with this node's place in the line behind them, from 1.
    /// The catalog cannot know that one of them has no room.
    pub stand_in: Vec<(FileId, u32)>,
    /// Copies here that are no longer needed.
    pub release: Vec<FileId>,
}

/// A node's view of the files. What to do about one depends only on its record, the nodes and the layouts. So
/// unless those two change, a look costs only the files that have changed or are on their way, not all that there are.
pub struct Watch {
    node: NodeId,
    seen: Catalog,
    held: BTreeSet<FileId>,
    /// The files that were not at rest at the last look.
    restless: BTreeSet<FileId>,
}

impl Watch {
    /// For `node`, which has seen nothing yet.
    pub fn new(node: NodeId) -> Self {
        Self { node, seen: Catalog::default(), held: BTreeSet::new(), restless: BTreeSet::new() }
    }

    /// The files that the node was on record as holding at the last look.
    pub fn held(&self) -> &BTreeSet<FileId> {
        &self.held
    }

    /// What the node should do now.
    pub fn look(&mut self, catalog: &Catalog) -> Repair {
        let seen = std::mem::replace(&mut self.seen, catalog.clone());
        let mut ids = std::mem::take(&mut self.restless);
        ids.extend(catalog.files.changes_since(&seen.files).map(|(id, ..)| id));
        if (seen.members.nodes(), seen.runs.layouts(), seen.settings.copies())
            != (catalog.members.nodes(), catalog.runs.layouts(), catalog.settings.copies())
        {
            ids.extend(catalog.files.recorded().keys());
        }
        for id in &ids {
            match catalog.files.recorded().get(id).is_some_and(|file| file.holders.contains(&self.node)) {
                true => self.held.insert(*id),
                false => self.held.remove(id),
            };
        }
        let files = ids.iter().filter_map(|id| catalog.files.recorded().get_key_value(id));
        repair(catalog, self.node, files, &mut self.restless)
    }
}

/// The spare chunks of draining nodes that `asking` is to give up, by their holder. A node gives up its own if it is up,
/// and otherwise the first of a chunk's holders that is does so for it.
pub fn spare_on_leaving(catalog: &Catalog, asking: NodeId) -> BTreeMap<NodeId, BTreeSet<FileId>> {
    let spare_on = |leaving: NodeId| {
        let is_due = |file: &File| {
            let in_charge = [&leaving].into_iter().chain(&file.holders).find(|it| catalog.is_up(**it));
            file.content == Content::Chunk && in_charge == Some(&asking) && catalog.can_spare(file, leaving)
        };
        catalog.files_on(leaving).filter(|(_, file)| is_due(file)).map(|(id, _)| id).collect()
    };
    catalog
        .members
        .nodes()
        .iter()
        .filter(|(_, node)| node.draining)
        .map(|(id, _)| (*id, spare_on(*id)))
        .collect()
}

fn repair<'a>(
    catalog: &Catalog,
    node: NodeId,
    files: impl Iterator<Item = (&'a FileId, &'a File)>,
    restless: &mut BTreeSet<FileId>,
) -> Repair {
    let (usable, copysets) = (catalog.usable_nodes(), LazyCell::new(|| Copysets::new(catalog)));
    let mut repair = Repair::default();
    // A partition is served only by nodes that hold all of it, so it is given up only as a whole.
    let mut unsettled = BTreeSet::new();
    for (id, file) in files {
        let reachable = file.holders.iter().any(|holder| catalog.is_up(*holder));
        let (wanted, line) = match file.content {
            // Every node has the records of all batches, whether they are sealed or not.
            Content::Chunk if id.is_volume() => (usable.iter().copied().collect(), Vec::new()),
            Content::Chunk => chunk_homes(catalog, &copysets, (*id, file), &usable, node),
            Content::Segment { partition, .. } => {
                let (homes, mut line) =
                    (catalog.homes(file), spare_holders(catalog, partition, file, &usable));
                line.retain(|spare| !homes.contains(spare));
                (homes.to_vec(), line)
            }
        };
        let place = (1..).zip(line).find(|(_, it)| *it == node && !file.holders.contains(it));
        repair.stand_in.extend(place.filter(|_| reachable).map(|(place, _)| (*id, place)));
        let settled = wanted.iter().all(|home| catalog.is_up(*home) && file.holders.contains(home));
        match (wanted.contains(&node), file.holders.contains(&node)) {
            (true, false) if reachable => repair.fetch.push(*id),
            (false, true) if catalog.is_keeper(file, node) => _ = restless.insert(*id),
            (false, true) if settled && catalog.can_spare(file, node) => repair.release.push(*id),
            _ => {}
        }
        if !settled && file.content != Content::Chunk {
            unsettled.insert(file.content);
            restless.insert(*id);
        }
    }
    restless
        .extend(repair.fetch.iter().chain(&repair.release).chain(repair.stand_in.iter().map(|(id, _)| id)));
    repair.release.retain(|id| !unsettled.contains(&catalog.files.recorded()[id].content));
    repair.fetch.sort_by_cached_key(|id| {
        let file = &catalog.files.recorded()[id];
        (catalog.machines_up(file.holders.iter().copied()), file.content)
    });
    repair
}

/// Where a chunk belongs as far as `asking` is concerned, and the line of stand-ins.
///
/// A chunk belongs on its copyset. Each node of that fetches it if it lacks it, and then the worst holder gives it up.
fn chunk_homes(
    catalog: &Catalog,
    copysets: &Copysets,
    (id, file): (FileId, &File),
    usable: &BTreeSet<NodeId>,
    asking: NodeId,
) -> (Vec<NodeId>, Vec<NodeId>) {
    let copies = catalog.settings.copies().batch;
    let mut homes = copysets.best(id, &[], staying_holders(catalog, file));
    if homes.len() < copies {
        homes.extend(copysets.best(id, &homes, usable.iter().copied()));
    }
    let line = homes.split_off(copies.min(homes.len()));
    if copysets.homes(id).contains(&asking) {
        homes.push(asking);
    }
    (homes, line)
}

/// If a segment's holders that are staying are too few or in one zone, the nodes that could make up for it, best first.
fn spare_holders(catalog: &Catalog, partition: u32, file: &File, usable: &BTreeSet<NodeId>) -> Vec<NodeId> {
    let staying = Vec::from_iter(staying_holders(catalog, file));
    if catalog.are_enough(&staying, catalog.settings.copies().segment) {
        return Vec::new();
    }
    let mut ranked = Vec::from_iter(usable.iter().copied());
    ranked.sort_by_cached_key(|node| rank(partition.into(), *node));
    spread(catalog, &staying, ranked)
}

fn staying_holders(catalog: &Catalog, file: &File) -> impl Iterator<Item = NodeId> {
    file.holders.iter().copied().filter(|node| is_staying(catalog, *node))
}
