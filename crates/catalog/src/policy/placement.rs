//! Where partitions and chunks go.
//!
//! Each node works on a share of the partitions in proportion to its workers. A partition stays where its
//! files are whenever the shares allow. The backups of one node's partitions are spread over all the other
//! machines, so when it is lost, everyone takes over a little of its work and of its repair.

use std::collections::{BTreeMap, BTreeSet};

use super::rank;
use crate::{Catalog, Closure, Command, FileId, Health, NodeId, Placement};

const PARTITIONS_PER_WORKER: usize = 4;
const PARTITIONS_MAX: usize = 4096;

/// How many partitions a closure that is built from nothing should have.
pub fn partition_count(catalog: &Catalog, nodes: &BTreeSet<NodeId>) -> usize {
    let workers: usize = nodes.iter().map(|node| workers(catalog, *node)).sum();
    (workers * PARTITIONS_PER_WORKER).min(PARTITIONS_MAX)
}

/// The command that starts the next attempt of the run in progress on `nodes`, building from nothing if
/// the checkpoint is out of reach. `None` if there is no run, or there are too few machines.
pub fn next_attempt(catalog: &Catalog, nodes: &BTreeSet<NodeId>, at_ms: u64) -> Option<Command> {
    let run = catalog.run.as_ref()?;
    let closure = run.closure.as_deref().filter(|closure| !catalog.is_unreachable(closure));
    let mut placement = place(catalog, closure, nodes)?;
    if let Some(closure) = closure {
        stay_with_the_files(catalog, closure, nodes, &mut placement);
    }
    let afresh = closure.is_none();
    Some(Command::StartAttempt { term: catalog.term, run: run.id, placement, afresh, at_ms })
}

/// Moving a partition takes longer than a night's work on it. So an attempt uses the nodes that hold a
/// partition whole before any that would have to fetch it, and leaves balance to [`rebalance`].
fn stay_with_the_files(
    catalog: &Catalog,
    closure: &Closure,
    nodes: &BTreeSet<NodeId>,
    placement: &mut Placement,
) {
    let mut shares = Shares::new(catalog, nodes, placement.homes.len());
    placement.homes.iter().for_each(|homes| shares.add(homes[0], 1.0));
    for (homes, partition) in placement.homes.iter_mut().zip(0..) {
        let mut holders = catalog.servers(closure, partition);
        holders.retain(|node| nodes.contains(node));
        shares.add(homes[0], -1.0);
        holders.sort_by_key(|node| (*node != homes[0], shares.load(*node)));
        if let Some(backups) = holders.get_mut(1..) {
            backups.sort_by_key(|node| homes.iter().position(|home| home == node).unwrap_or(usize::MAX));
        }
        let mut machines = BTreeSet::new();
        let apart = holders.iter().chain(&*homes).filter(|node| machines.insert(catalog.machine(**node)));
        *homes = apart.take(homes.len()).copied().collect();
        shares.add(homes[0], 1.0);
    }
}

/// A command that gives a layout better homes after nodes have joined, gone or begun to drain.
/// A node that is merely down keeps its partitions, as it will probably be back. Like one of the
/// `troubled`, which the next attempt would leave out, it is given none if it has none.
pub fn rebalance(catalog: &Catalog, troubled: &BTreeSet<NodeId>) -> Option<Command> {
    let staying = catalog.nodes.iter().filter(|(_, node)| node.health != Health::Gone && !node.draining);
    let nodes: BTreeSet<_> = staying.map(|(id, _)| *id).collect();
    let busy = catalog.attempt().map(|_| catalog.checkpointed().layout);
    catalog.layouts.iter().filter(|(layout, _)| Some(**layout) != busy).find_map(|(layout, current)| {
        let homes = current.nodes();
        let wanted =
            |node: &NodeId| (catalog.is_up(*node) && !troubled.contains(node)) || homes.contains(node);
        let closure = catalog.closures_in_use().rfind(|closure| closure.layout == *layout)?;
        let placement = place(catalog, Some(closure), &nodes.iter().copied().filter(wanted).collect())?;
        (placement != **current).then_some(Command::Place { layout: *layout, placement })
    })
}

/// Homes on `nodes` for the partitions of a closure, or of a new one. `None` if there are too few machines.
pub fn place(catalog: &Catalog, closure: Option<&Closure>, nodes: &BTreeSet<NodeId>) -> Option<Placement> {
    if catalog.machines(nodes.iter().copied()) < catalog.copies.segment {
        return None;
    }
    let preferred = match closure {
        Some(closure) => preferred_homes(catalog, closure, nodes),
        None => vec![Vec::new(); partition_count(catalog, nodes)],
    };
    let mut homes = primaries(&Shares::new(catalog, nodes, preferred.len()), &preferred);
    let mut backups = Backups {
        catalog,
        shares: Shares::new(catalog, nodes, preferred.len() * (catalog.copies.segment - 1)),
        pairs: BTreeMap::new(),
    };
    for copies in 2..=catalog.copies.segment {
        backups.keep(&mut homes, &preferred);
        for (partition, homes) in homes.iter_mut().enumerate().filter(|(_, homes)| homes.len() < copies) {
            backups.add_best(partition, homes, &preferred[partition]);
        }
    }
    Some(Placement { homes })
}

/// Holders among `nodes` for a chunk, on different machines, best first. Take as many as are needed; the
/// rest are stand-ins for any that fail.
pub fn chunk_holders(catalog: &Catalog, file: FileId, nodes: &BTreeSet<NodeId>) -> Vec<NodeId> {
    best_apart(catalog, chunk_key(file), nodes.iter().copied())
}

pub(super) fn chunk_key(file: FileId) -> u64 {
    file.job.0.rotate_left(32) ^ file.number
}

/// Of each machine, the node that ranks best for `key`; best first.
pub(super) fn best_apart(catalog: &Catalog, key: u64, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
    let mut ranked = Vec::from_iter(nodes);
    ranked.sort_by_cached_key(|node| rank(key, *node));
    let mut machines = BTreeSet::new();
    ranked.retain(|node| machines.insert(catalog.machine(*node)));
    ranked
}

fn workers(catalog: &Catalog, node: NodeId) -> usize {
    catalog.nodes[&node].profile.workers as usize
}

/// For each partition, its present homes and then any other nodes that hold it.
fn preferred_homes(catalog: &Catalog, closure: &Closure, nodes: &BTreeSet<NodeId>) -> Vec<Vec<NodeId>> {
    let preferred = |(partition, homes): (usize, &Vec<NodeId>)| {
        let others = catalog.servers(closure, partition as u32).into_iter().filter(|it| !homes.contains(it));
        homes.iter().copied().chain(others).filter(|node| nodes.contains(node)).collect()
    };
    catalog.layouts[&closure.layout].homes.iter().enumerate().map(preferred).collect()
}

/// How many partitions each node has been given, against its exact share of `total`.
#[derive(Clone)]
struct Shares(BTreeMap<NodeId, Share>);

#[derive(Clone)]
struct Share {
    given: f64,
    due: f64,
}

impl Shares {
    fn new(catalog: &Catalog, nodes: &BTreeSet<NodeId>, total: usize) -> Self {
        let all: usize = nodes.iter().map(|node| workers(catalog, *node)).sum();
        let share = |node| Share { given: 0.0, due: (total * workers(catalog, node)) as f64 / all as f64 };
        Self(nodes.iter().map(|node| (*node, share(*node))).collect())
    }

    /// Whether one more would leave the node within its share, rounded up.
    fn has_room(&self, node: NodeId) -> bool {
        self.0[&node].given < self.0[&node].due
    }

    /// How full the node would be with one more, in millionths of its share.
    fn load(&self, node: NodeId) -> u64 {
        ((self.0[&node].given + 1.0) / self.0[&node].due * 1e6) as u64
    }

    /// How many the node lacks of its share, rounded down.
    fn lack(&self, node: NodeId) -> usize {
        (self.0[&node].due.floor() - self.0[&node].given).max(0.0) as usize
    }

    fn add(&mut self, node: NodeId, count: f64) {
        self.0.entry(node).and_modify(|share| share.given += count);
    }
}

/// One node for each partition, every node ending up within one partition of its share.
fn primaries(shares: &Shares, preferred: &[Vec<NodeId>]) -> Vec<Vec<NodeId>> {
    let mut shares = shares.clone();
    let nodes = Vec::from_iter(shares.0.keys().copied());
    let mut homes = vec![Vec::new(); preferred.len()];
    // How many partitions are left over once every node has its share, rounded down.
    let mut spare = preferred.len() - nodes.iter().map(|node| shares.lack(*node)).sum::<usize>();
    // A partition that has lost a home chooses before any other can use up the room of its last one.
    let mut order = Vec::from_iter(0..preferred.len());
    order.sort_by_key(|partition| preferred[*partition].len());
    for choice in 0..preferred.iter().map(Vec::len).max().unwrap_or(0) {
        for &partition in &order {
            if let Some(&node) = preferred[partition].get(choice).filter(|_| homes[partition].is_empty())
                && (shares.lack(node) > 0 || (spare > 0 && shares.has_room(node)))
            {
                spare -= usize::from(shares.lack(node) == 0);
                shares.add(node, 1.0);
                homes[partition].push(node);
            }
        }
    }
    for homes in homes.iter_mut().filter(|homes| homes.is_empty()) {
        let need = |node: &NodeId| (shares.lack(*node) == 0, !shares.has_room(*node), shares.load(*node));
        let node = nodes.iter().copied().min_by_key(need).expect("there is a node");
        shares.add(node, 1.0);
        homes.push(node);
    }
    homes
}

struct Backups<'a> {
    catalog: &'a Catalog,
    shares: Shares,
    /// How many partitions of the first node the second backs up.
    pairs: BTreeMap<(NodeId, NodeId), usize>,
}

impl Backups<'_> {
    /// Adds a backup to each partition that has a preferred one with room.
    fn keep(&mut self, homes: &mut [Vec<NodeId>], preferred: &[Vec<NodeId>]) {
        for (homes, preferred) in homes.iter_mut().zip(preferred) {
            let fits = |node: &&NodeId| self.is_apart(homes, **node) && self.shares.has_room(**node);
            if let Some(node) = preferred.iter().find(fits) {
                self.add(homes, *node);
            }
        }
    }

    /// Adds the node with room that shares least with the primary. If none has room, moving gains nothing.
    fn add_best(&mut self, partition: usize, homes: &mut Vec<NodeId>, preferred: &[NodeId]) {
        let cost = |node: &NodeId| {
            let shared = self.pairs.get(&(homes[0], *node)).copied().unwrap_or(0);
            let (full, moved) = (!self.shares.has_room(*node), !preferred.contains(node));
            (full, moved, shared, self.shares.load(*node), rank(partition as u64, *node))
        };
        let apart = self.shares.0.keys().copied().filter(|node| self.is_apart(homes, *node));
        let node = apart.min_by_key(cost).expect("there are enough machines");
        self.add(homes, node);
    }

    fn is_apart(&self, homes: &[NodeId], node: NodeId) -> bool {
        homes.iter().all(|home| self.catalog.machine(*home) != self.catalog.machine(node))
    }

    fn add(&mut self, homes: &mut Vec<NodeId>, node: NodeId) {
        self.shares.add(node, 1.0);
        *self.pairs.entry((homes[0], node)).or_default() += 1;
        homes.push(node);
    }
}
