//! Which nodes vote.

use std::collections::BTreeSet;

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
