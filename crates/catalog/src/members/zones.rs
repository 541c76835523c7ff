//! Where there are zones, nothing is acknowledged or published that only one of them has.
//!
//! Of exactly two zones, one has a quorum by itself. It cannot tell whether the other has failed, or is about to be the only one left.
//! Of more, one may be the only one that is up, while nodes of the others vote and are still starting. Either way it waits, until an
//! operator drains the others' nodes.
//!
//! The second of two zones is not waited for if it has one machine, since the cluster must go on without any one machine.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Catalog, NodeId, Refusal};

impl Catalog {
    /// A zone in which none of these `nodes` is, if a change that only they have must reach a further one.
    pub fn zone_without(&self, nodes: impl IntoIterator<Item = NodeId>) -> Option<&str> {
        let mut zones = BTreeMap::<&str, BTreeSet<&str>>::new();
        for node in self.members.nodes.values().filter(|node| !node.draining) {
            let zone = Some(&node.profile.zone).filter(|zone| !zone.is_empty())?;
            zones.entry(zone).or_default().insert(&node.profile.machine);
        }
        let count = zones.len();
        nodes.into_iter().for_each(|node| _ = zones.remove(self.zone(node)));
        (count > 1 && count - zones.len() < 2 && self.settings.copies().batch > 1).then_some(())?;
        zones.into_iter().find(|(_, machines)| count > 2 || machines.len() > 1).map(|(zone, _)| zone)
    }

    /// Refuses while the nodes that can take copies are in too few zones.
    pub fn check_zones(&self) -> Result<(), Refusal> {
        self.zone_without(self.usable_nodes()).map_or(Ok(()), |zone| Err(Refusal::ZoneAway(zone.to_owned())))
    }

    /// Whether a partition would have its copies on these nodes: on enough machines, and not all in one zone.
    /// While [no version can be published](Self::check_zones) machines will do, so that drafts can still be read.
    pub fn keeps_partition(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let nodes = Vec::from_iter(nodes);
        let is_crowded = || {
            self.settings.copies().segment > 1
                && nodes.iter().all(|node| self.zone(*node) == self.zone(nodes[0]))
                && self.zone_without(nodes.iter().copied()).is_some()
                && self.check_zones().is_ok()
        };
        self.machines(nodes.iter().copied()) >= self.settings.copies().segment && !is_crowded()
    }
}
