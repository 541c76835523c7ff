//! Who works on each partition in an attempt, and who keeps its new segments. Neither changes its homes.
//!
//! The *keepers* of a partition sync its new segments, and the first of them owns it. They are its homes, as far as those are
//! there. A *stand-in* takes the place of one that is not, and gets the old segments only if that home [stays away](is_due_to_fetch).
//! A node that is *relieved* owns nothing, so to relieve it, and to undo that, copies no file. See journal/epochs.md.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::copysets::spread;
use super::partners::Partners;
use super::{primaries, rank};
use crate::{Catalog, ClosureFiles, NodeId, Placement, Slot};

/// A home that is only being restarted is back by then.
const AWAY_MAX: Duration = Duration::from_secs(10);
/// A home that is up gets so long to catch up with a finished closure, before its stand-in does so too.
const CATCHING_UP_MAX: Duration = Duration::from_secs(2);

/// The nodes that an attempt may use.
#[derive(Clone, Debug, Default)]
pub struct Crew {
    /// All of them.
    pub nodes: BTreeSet<NodeId>,
    /// Those that are to own nothing, unless no other has it.
    pub relieved: BTreeSet<NodeId>,
    /// Further nodes, which are there but cannot be relied on for files. They give up their places as homes, where those are needed.
    pub unfit: BTreeSet<NodeId>,
}

impl From<BTreeSet<NodeId>> for Crew {
    fn from(nodes: BTreeSet<NodeId>) -> Self {
        Self { nodes, ..Self::default() }
    }
}

/// The keepers of a `closure` with this `placement`, or of a new one. The `crew` must be on enough machines.
pub(crate) fn keepers(
    catalog: &Catalog,
    closure: Option<&ClosureFiles>,
    placement: &Placement,
    crew: &Crew,
) -> Placement {
    let servers = closure.map_or_else(|| placement.homes.clone(), |closure| catalog.all_servers(closure));
    let (partners, mut stood_in) = (LazyCell::new(|| Partners::new(catalog, &crew.nodes)), BTreeMap::new());
    let (mut homes, mut candidates) = (Vec::new(), Vec::new());
    for (partition, (places, servers)) in placement.homes.iter().zip(servers).enumerate() {
        let mut keepers = Vec::from_iter(places.iter().copied().filter(|node| crew.nodes.contains(node)));
        let is_whole = |node: &NodeId| servers.contains(node);
        let is_quick = |node: &NodeId| !crew.relieved.contains(node);
        for other in servers.iter().filter(|node| crew.nodes.contains(node) && !places.contains(node)) {
            if !catalog.keeps_partition(keepers.iter().copied().filter(is_whole)) {
                keepers.push(*other);
            }
        }
        if !keepers.iter().all(is_quick)
            && catalog.keeps_partition(keepers.iter().copied().filter(is_whole).filter(is_quick))
        {
            keepers.retain(is_quick);
        }
        if !catalog.keeps_partition(keepers.iter().copied()) {
            let newest = closure.and_then(|it| it.partitions[partition].last());
            let mut ranked = Vec::from_iter(crew.nodes.iter().copied());
            ranked.sort_by_cached_key(|node| {
                let has_begun = newest.is_some_and(|id| catalog.files.recorded()[id].holders.contains(node));
                let is_partner = keepers.first().is_some_and(|first| partners.of(*first).contains(node));
                let load = stood_in.get(node).copied().unwrap_or(0);
                (!is_quick(node), !has_begun, !is_partner, load, rank(partition as u64, *node))
            });
            // A zone that is lacking comes first, so further ones would not help.
            let lacking = catalog.settings.copies().segment.saturating_sub(catalog.machines(keepers.clone()));
            for node in spread(catalog, &keepers, ranked).into_iter().take(lacking.max(1)) {
                *stood_in.entry(node).or_insert(0) += 1;
                keepers.push(node);
            }
        }
        let flaws =
            |node: &NodeId| (!is_whole(node), !places.contains(node) && !is_whole(node), !is_quick(node));
        let fewest = keepers.iter().map(flaws).min();
        candidates.push(Vec::from_iter(keepers.iter().copied().filter(|node| Some(flaws(node)) == fewest)));
        homes.push(keepers);
    }
    for (keepers, owner) in homes.iter_mut().zip(primaries::among(catalog, &candidates)) {
        keepers.sort_by_key(|node| *node != owner);
    }
    Placement { homes }
}

/// Whether `node` should now fetch what it lacks of a partition, so that the open attempt can publish. That attempt is
/// of this `age`, and may have been `finished` for some time.
pub fn is_due_to_fetch(
    catalog: &Catalog,
    slot: Slot,
    (partition, node): (u32, NodeId),
    age: Duration,
    finished: Option<Duration>,
) -> bool {
    let Some(attempt) = catalog.attempt(slot) else { return false };
    let (closure, keepers) = (catalog.checkpointed(slot), &attempt.keepers.homes[partition as usize]);
    let (servers, homes) = (
        catalog.servers(closure, partition),
        &catalog.runs.layouts()[&closure.layout].homes[partition as usize],
    );
    if servers.contains(&node) || catalog.keeps_partition(servers.iter().copied()) {
        return false;
    }
    // One that has returned during the attempt is sent no segments, so it would have to fetch after each round.
    if homes.contains(&node) {
        return catalog.is_up(node) && (keepers.contains(&node) || finished.is_some());
    }
    let are_back =
        catalog.keeps_partition(homes.iter().copied().filter(|it| catalog.is_up(*it)).chain(servers));
    keepers.contains(&node)
        && finished.map_or(!are_back && age >= AWAY_MAX, |finished| !are_back || finished >= CATCHING_UP_MAX)
}
