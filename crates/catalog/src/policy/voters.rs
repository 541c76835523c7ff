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
    let mut after = catalog.clone();
    after.nodes.remove(&node);
    let voters = voters(&after, current, &BTreeSet::new());
    let runs = |voter: &&NodeId| {
        after.is_up(**voter) && after.holder(**voter).is_some_and(|it| running.contains(&it))
    };
    // The catalog itself refuses to remove the last node.
    !current.contains(&node)
        || after.nodes.is_empty()
        || 2 * voters.iter().filter(runs).count() > voters.len()
}

/// Up to five voters on different machines, spread over the zones. A voter keeps its vote until it is removed, or until it is
/// gone, draining or `unfit` and a healthy node can take it: fewer voters would mean fewer copies of the catalog.
///
/// The votes of a zone that is down pass on at once, since one more restart would otherwise end the quorum. But of three or more
/// zones none gets a quorum by itself, since it may be the one that is being cut off.
pub fn voters(catalog: &Catalog, current: &BTreeSet<NodeId>, unfit: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let up = catalog.nodes.keys().filter(|node| catalog.is_up(**node));
    let zones_up = BTreeSet::from_iter(up.map(|node| catalog.zone(*node)));
    let [mut staying, mut healthy, mut leaving] = [const { Vec::new() }; 3];
    for (id, node) in &catalog.nodes {
        let is_unfit = node.draining || unfit.contains(id) || !zones_up.contains(catalog.zone(*id));
        match (current.contains(id), node.health, is_unfit) {
            (true, Health::Up | Health::Down, false) => staying.push(*id),
            (false, Health::Up, false) => healthy.push(*id),
            (true, ..) => leaving.push(*id),
            (false, ..) => {}
        }
    }
    let candidates = staying.iter().chain(&healthy).chain(&leaving);
    let can_share = BTreeSet::from_iter(candidates.map(|id| catalog.zone(*id))).len() > 1;
    let zones =
        BTreeSet::from_iter(catalog.nodes.values().filter(|it| !it.draining).map(|it| &*it.profile.zone));
    let per_zone =
        if can_share && zones.len() >= 3 && !zones.contains("") { VOTERS_MAX / 2 } else { VOTERS_MAX };
    let limit = |chosen: &mut Vec<NodeId>| {
        let mut counts = BTreeMap::new();
        chosen.retain(|node| {
            *counts.entry(catalog.zone(*node)).and_modify(|it| *it += 1).or_insert(1) <= per_zone
        });
    };
    let mut chosen = spread(catalog, &[], [staying, healthy].concat());
    limit(&mut chosen);
    chosen.truncate(VOTERS_MAX);
    let zones = Vec::from_iter(chosen.iter().map(|node| catalog.zone(*node)));
    let has_half = |zone: &&str| 2 * zones.iter().filter(|other| *other == zone).count() >= zones.len();
    // Three voters in three zones outlive any zone, and more that are spread unevenly do not.
    let count =
        if BTreeSet::from_iter(&zones).len() >= 3 && zones.iter().any(has_half) { 3 } else { VOTERS_MAX };
    chosen.extend(spread(catalog, &chosen, leaving));
    limit(&mut chosen);
    let is_uneven = per_zone < VOTERS_MAX
        && chosen.len() == 4
        && BTreeSet::from_iter(chosen.iter().map(|it| catalog.zone(*it))).len() == 3;
    let (chosen, count) = if is_uneven { (spread(catalog, &[], chosen), 3) } else { (chosen, count) };
    chosen.into_iter().take(count).collect()
}
