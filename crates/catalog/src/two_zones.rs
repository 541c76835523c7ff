//! Of exactly two zones, one has a quorum by itself. It cannot tell whether the other has failed, or is about to be the only one left.
//! So it acknowledges and publishes nothing alone, until an operator drains the other's nodes.
//!
//! A zone of one machine is not waited for, since the cluster must go on without any one machine.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Catalog, NodeId, Refusal};

impl Catalog {
    /// The zone that must have each change, and in which none of these `nodes` is.
    pub fn zone_without(&self, nodes: impl IntoIterator<Item = NodeId>) -> Option<&str> {
        let mut zones = BTreeMap::<&str, BTreeSet<&str>>::new();
        for node in self.nodes.values().filter(|node| !node.draining) {
            let zone = Some(&node.profile.zone).filter(|zone| !zone.is_empty())?;
            zones.entry(zone).or_default().insert(&node.profile.machine);
        }
        (zones.len() == 2 && self.copies.batch > 1).then_some(())?;
        nodes.into_iter().for_each(|node| _ = zones.remove(self.zone(node)));
        zones.into_iter().find(|(_, machines)| machines.len() > 1).map(|(zone, _)| zone)
    }

    /// Refuses while no node of such a zone is up.
    pub fn check_zones(&self) -> Result<(), Refusal> {
        let away = self.zone_without(self.nodes.keys().copied().filter(|node| self.is_up(*node)));
        away.map_or(Ok(()), |zone| Err(Refusal::ZoneAway(zone.to_owned())))
    }
}
