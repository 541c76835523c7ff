//! Which nodes vote.

use std::collections::BTreeSet;

use crate::{Catalog, Health, NodeId};

const VOTERS_MAX: usize = 5;

/// Up to five voters on different machines. A voter keeps its vote until it is removed, or until it is
/// gone, draining or `unfit` and a healthy node can take it: fewer voters would mean fewer copies of the
/// catalog.
pub fn voters(catalog: &Catalog, current: &BTreeSet<NodeId>, unfit: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let mut candidates: Vec<_> = (catalog.nodes.iter())
        .filter_map(|(id, node)| {
            let preference = match (current.contains(id), node.health, node.draining || unfit.contains(id)) {
                (true, Health::Up | Health::Down, false) => 0,
                (false, Health::Up, false) => 1,
                (true, ..) => 2,
                (false, ..) => return None,
            };
            Some((preference, *id))
        })
        .collect();
    candidates.sort_unstable();
    let mut machines = BTreeSet::new();
    let ids = candidates.into_iter().map(|(_, id)| id);
    ids.filter(|id| machines.insert(catalog.machine(*id))).take(VOTERS_MAX).collect()
}
