//! Which nodes vote.

use std::collections::{BTreeMap, BTreeSet};

use super::copysets::spread;
use crate::{Catalog, Health, Holder, NodeId};

const VOTERS_MAX: usize = 5;

/// Whether most of the voters would be among those that are `running`, once `node` has been removed.
pub fn keeps_quorum_without(
    catalog: &Catalog,
    node: NodeId,
    current: &BTreeSet<NodeId>,
    running: &[Holder],
) -> bool {
    let after = catalog.without_member(node);
    let voters = voters(&after, current, &BTreeSet::new());
    let runs = |voter: &&NodeId| {
        after.is_up(**voter) && after.holder(**voter).is_some_and(|it| running.contains(&it))
    };
    // The catalog itself refuses to remove the last node.
    !current.contains(&node)
        || after.members.nodes().is_empty()
        || 2 * voters.iter().filter(runs).count() > voters.len()
}

/// Up to five voters on different machines, spread over the zones. A voter keeps its vote until it is removed, or until it is
/// gone, draining or `unfit` and a healthy node can take it: fewer voters would mean fewer copies of the catalog.
///
/// The votes of a zone that is down pass on at once, since one more restart would otherwise end the quorum. But of three or more
/// zones none gets a quorum by itself, since it may be the one that is being cut off. So while only two of them are up, each gets
/// three votes of seven if it can, and two more voters may still fail.
pub fn voters(catalog: &Catalog, current: &BTreeSet<NodeId>, unfit: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let up = catalog.members.nodes().keys().filter(|node| catalog.is_up(**node));
    let zones_up = BTreeSet::from_iter(up.map(|node| catalog.zone(*node)));
    let [mut staying, mut healthy, mut leaving] = [const { Vec::new() }; 3];
    for (id, node) in catalog.members.nodes() {
        let is_unfit = node.draining || unfit.contains(id) || !zones_up.contains(catalog.zone(*id));
        match (current.contains(id), node.health, is_unfit) {
            (true, Health::Up | Health::Down, false) => staying.push(*id),
            (false, Health::Up, false) => healthy.push(*id),
            (true, ..) => leaving.push(*id),
            (false, ..) => {}
        }
    }
    // If there are to be fewer voters, those that are down go first.
    staying.sort_by_key(|node| !catalog.is_up(*node));
    let candidates = staying.iter().chain(&healthy).chain(&leaving);
    let can_share = BTreeSet::from_iter(candidates.map(|id| catalog.zone(*id))).len() > 1;
    let zones = BTreeSet::from_iter(
        catalog.members.nodes().values().filter(|it| !it.draining).map(|it| &*it.profile.zone),
    );
    let mut chosen = spread(catalog, &[], [staying, healthy].concat());
    let (per_zone, voters_max) = match by_zone(catalog, &chosen)[..] {
        _ if !can_share || zones.len() < 3 || zones.contains("") => (VOTERS_MAX, VOTERS_MAX),
        [_, fewer] if fewer >= 3 => (3, 7),
        _ => (VOTERS_MAX / 2, VOTERS_MAX),
    };
    let limit = |chosen: &mut Vec<NodeId>| {
        let mut counts = BTreeMap::new();
        chosen.retain(|node| {
            *counts.entry(catalog.zone(*node)).and_modify(|it| *it += 1).or_insert(1) <= per_zone
        });
    };
    limit(&mut chosen);
    chosen.truncate(voters_max);
    // Three voters in three zones outlive any zone, and more that are spread unevenly do not.
    let is_uneven = |chosen: &[NodeId]| matches!(by_zone(catalog, chosen)[..], [most, _, _, ..] if 2 * most >= chosen.len());
    let count = if is_uneven(&chosen) { 3 } else { voters_max };
    chosen.extend(spread(catalog, &chosen, leaving));
    limit(&mut chosen);
    chosen.truncate(count);
    if per_zone < VOTERS_MAX {
        chosen = spread(catalog, &[], chosen);
        while is_uneven(&chosen) || matches!(by_zone(catalog, &chosen)[..], [most, other] if most > other) {
            chosen.pop();
        }
    }
    chosen.into_iter().collect()
}

/// How many of the nodes each zone has, the most first.
fn by_zone(catalog: &Catalog, nodes: &[NodeId]) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    nodes.iter().for_each(|node| *counts.entry(catalog.zone(*node)).or_insert(0) += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_by(|one, other| other.cmp(one));
    counts
}
