//! Where partitions go.
//!
//! Each node is the first home of a share of the partitions in proportion to its workers and their speed. A partition
//! stays where its files are whenever the shares allow. Its backups are on partners of its machine, so when a machine is lost,
//! those few take over its work and supply its repair.

use std::collections::BTreeSet;

use super::backups::Backups;
use super::keepers::{Crew, keepers};
use super::partners::Partners;
use super::shares::PartitionShares;
use super::{copysets::is_staying, primaries};
use crate::{Catalog, ClosureFiles, Command, NodeId, Placement, RunCommand, Slot};

/// The command that starts the next attempt of the run in progress, building from nothing if
/// the checkpoint is out of reach. `None` if there is no run, or the `crew` is on too few machines.
pub fn next_attempt(catalog: &Catalog, slot: Slot, crew: &Crew, at_ms: u64) -> Option<Command> {
    let has_machines = catalog.machines(crew.nodes.iter().copied()) >= catalog.settings.copies().segment;
    let run = catalog.run(slot).filter(|_| has_machines)?;
    let closure = run.closure.as_deref().filter(|closure| !catalog.is_unreachable(closure));
    let can_stay = |homes: &Vec<NodeId>| {
        homes.iter().all(|home| is_staying(catalog, *home))
            && catalog.keeps_partition(homes.iter().copied().filter(|home| !crew.unfit.contains(home)))
    };
    let placement = match closure.map(|it| (it, &catalog.runs.layouts()[&it.layout])) {
        Some((_, current)) if current.homes.iter().all(can_stay) => Placement::clone(current),
        // One node that must give way is no reason to take the partitions of all those that are absent for the moment.
        Some((closure, current)) => {
            let others = place_with_the_files(catalog, closure, &crew.nodes)?.homes;
            let choose = |(homes, other)| if can_stay(homes) { Vec::clone(homes) } else { other };
            Placement { homes: current.homes.iter().zip(others).map(choose).collect() }
        }
        None => place(catalog, None, &crew.nodes)?,
    };
    let keepers = Some(keepers(catalog, closure, &placement, crew)).filter(|it| *it != placement);
    let (term, afresh) = (catalog.runs.term(), closure.is_none());
    Some(RunCommand::StartAttempt { term, run: run.id, placement, keepers, afresh, at_ms }.into())
}

/// Moving a partition takes longer than an incremental run's work on it. So an attempt uses the nodes that hold a
/// partition whole before any that would have to fetch it, and leaves balance to [`rebalance`].
fn place_with_the_files(
    catalog: &Catalog,
    closure: &ClosureFiles,
    nodes: &BTreeSet<NodeId>,
) -> Option<Placement> {
    let placement = place(catalog, Some(closure), nodes)?;
    let mut shares = PartitionShares::of_work(catalog, nodes, placement.homes.len());
    placement.homes.iter().for_each(|homes| shares.add(homes[0], 1.0));
    let holders = |(homes, mut holders): (&Vec<NodeId>, Vec<NodeId>)| {
        holders.retain(|node| nodes.contains(node));
        shares.add(homes[0], -1.0);
        holders.sort_by_key(|node| (*node != homes[0], shares.load(*node)));
        if let Some(backups) = holders.get_mut(1..) {
            backups.sort_by_key(|node| homes.iter().position(|home| home == node).unwrap_or(usize::MAX));
        }
        if holders.is_empty() {
            holders.push(homes[0]);
        }
        shares.add(holders[0], 1.0);
        holders
    };
    let holders = Vec::from_iter(placement.homes.iter().zip(catalog.all_servers(closure)).map(holders));
    Some(Backups::new(catalog, nodes, &Partners::new(catalog, nodes), &holders, &placement.homes).finish())
}

/// A command that gives a layout better homes after nodes have joined, gone or begun to drain.
/// A node that is merely down keeps its partitions, as it will probably be back. Like one of the
/// `troubled`, which the next attempt would leave out, it is given none if it has none.
pub fn rebalance(catalog: &Catalog, troubled: &BTreeSet<NodeId>) -> Option<Command> {
    let nodes = BTreeSet::from_iter(
        catalog.members.nodes().keys().copied().filter(|node| is_staying(catalog, *node)),
    );
    catalog.runs.layouts().iter().filter(|(layout, _)| !catalog.is_in_use(**layout)).find_map(
        |(layout, current)| {
            let homes = current.nodes();
            let wanted =
                |node: &NodeId| (catalog.is_up(*node) && !troubled.contains(node)) || homes.contains(node);
            let closure = catalog.closures_in_use().rfind(|closure| closure.layout == *layout)?;
            let placement = place(catalog, Some(closure), &nodes.iter().copied().filter(wanted).collect())?;
            (placement != **current).then_some(RunCommand::Place { layout: *layout, placement }.into())
        },
    )
}

/// Homes on `nodes` for the partitions of a closure, or of a new one. `None` if there are too few machines.
pub fn place(
    catalog: &Catalog,
    closure: Option<&ClosureFiles>,
    nodes: &BTreeSet<NodeId>,
) -> Option<Placement> {
    if catalog.machines(nodes.iter().copied()) < catalog.settings.copies().segment {
        return None;
    }
    let preferred = match closure {
        Some(closure) => preferred_homes(catalog, closure, nodes),
        None => vec![Vec::new(); catalog.partition_count(nodes)],
    };
    let partners = Partners::new(catalog, nodes);
    let primaries = primaries::choose(catalog, nodes, &partners, &preferred);
    let primaries = Vec::from_iter(primaries.into_iter().map(|node| vec![node]));
    let mut backups = Backups::new(catalog, nodes, &partners, &primaries, &preferred);
    backups.balance(&preferred);
    Some(backups.finish())
}

/// For each partition, its present homes and then any other nodes that hold it.
fn preferred_homes(catalog: &Catalog, closure: &ClosureFiles, nodes: &BTreeSet<NodeId>) -> Vec<Vec<NodeId>> {
    let preferred = |(homes, servers): (&Vec<NodeId>, Vec<NodeId>)| {
        let others = servers.into_iter().filter(|it| !homes.contains(it));
        homes.iter().copied().chain(others).filter(|node| nodes.contains(node)).collect()
    };
    catalog.runs.layouts()[&closure.layout]
        .homes
        .iter()
        .zip(catalog.all_servers(closure))
        .map(preferred)
        .collect()
}
