//! Gives a member less of a long run once the first portions have shown that it stays slow.
//!
//! Most of the work goes by partition. A new attempt loses only part of a portion, and a
//! partition that goes to its backup needs no copying.
//!
//! Shares that fit the speeds just measured always look good, even if other machines are slow a minute later. So shares are made
//! from the earlier portions, and judged by what they would have saved in the next. See journal/slow-machines.md.

use std::collections::{BTreeMap, BTreeSet};

use crate::policy::{self, Crew, Effort};
use crate::runs::loading::Portions;
use crate::{Catalog, NodeId, Placement, Slot};

/// Other shares must save more than this part of a portion's time, or it counts against them.
const SAVING_MIN: f64 = 0.12;
/// What they save beyond that must add up to this. One portion is enough for a member at half speed.
const EVIDENCE_MIN: f64 = 0.2;
/// Among so many members, one is likely to be slow or to fail. A rebuild then pays for portions that are so many times smaller.
const MANY_MEMBERS: usize = 8;
const SMALLER_AMONG_MANY: u64 = 4;

/// The portions of the open attempt, if one is usually to have at least so many `triples` for each worker.
pub(super) fn portions(catalog: &Catalog, slot: Slot, triples: u64) -> Portions {
    let members = &catalog.attempt(slot).expect("an attempt is open").members;
    let workers = members.iter().map(|it| u64::from(catalog.members.nodes()[it].profile.workers)).sum();
    // Each portion of a night would go through all the terms of the closure.
    let is_rebuild = catalog.run(slot).and_then(|run| catalog.report(run.id)).is_some_and(|it| it.rebuild);
    let is_wary = is_rebuild && members.len() >= MANY_MEMBERS;
    let divisor = if is_wary { SMALLER_AMONG_MANY } else { 1 };
    let slices = catalog.run(slot).map_or(1, |run| run.lost.slices());
    Portions { triples_min: triples.saturating_mul(workers) / divisor, halves_the_first: is_wary, slices }
}

/// The keepers that the open attempt would have if it began now, on the same nodes, with these `relieved`.
pub(super) fn other_owners(catalog: &Catalog, slot: Slot, relieved: BTreeSet<NodeId>) -> Placement {
    let keepers = &catalog.attempt(slot).expect("an attempt is open").keepers;
    let crew = Crew { relieved, ..keepers.nodes().into() };
    policy::keepers(catalog, Some(catalog.checkpointed(slot)), keepers, &crew)
}

/// How an attempt's shares have fared against those that the known speeds suggest.
#[derive(Default)]
pub(super) struct Pace {
    /// The members' efforts up to the last portion that was judged.
    judged: BTreeMap<NodeId, Effort>,
    evidence: f64,
}

impl Pace {
    /// The member that holds up the others, if a new attempt is worth it. The `efforts` are those of the whole attempt, and the
    /// speeds in the `catalog` must not know its last portion yet.
    pub fn overloaded_member(
        &mut self,
        catalog: &Catalog,
        slot: Slot,
        efforts: &BTreeMap<NodeId, Effort>,
    ) -> Option<NodeId> {
        catalog.run(slot).filter(|run| slot == Slot::Live && run.loading.is_some())?;
        let latest = efforts
            .iter()
            .map(|(id, all)| (*id, all.since(self.judged.get(id).copied().unwrap_or_default())));
        let (speeds, _) = policy::measured_speeds(&latest.collect())?;
        self.judged = efforts.clone();

        let attempt = catalog.attempt(slot)?;
        let idle = attempt.participants.iter().filter(|it| !attempt.members.contains(it));
        let other = other_owners(catalog, slot, idle.copied().collect());
        let (member, time) = slowest(catalog, &attempt.keepers, &speeds)?;
        let saving = 1.0 - slowest(catalog, &other, &speeds)?.1 / time;
        self.evidence = (self.evidence + saving - SAVING_MIN).max(0.0);
        (self.evidence >= EVIDENCE_MIN).then_some(member)
    }
}

/// The node that takes longest over its partitions at these `speeds`, and a measure of that time.
pub(super) fn slowest(
    catalog: &Catalog,
    placement: &Placement,
    speeds: &BTreeMap<NodeId, f64>,
) -> Option<(NodeId, f64)> {
    let mut counts = BTreeMap::<NodeId, u32>::new();
    placement.homes.iter().for_each(|homes| *counts.entry(homes[0]).or_default() += 1);
    let time = |(id, partitions): (NodeId, u32)| {
        Some((
            id,
            f64::from(partitions.div_ceil(catalog.members.nodes()[&id].profile.workers)) / speeds.get(&id)?,
        ))
    };
    counts.into_iter().filter_map(time).max_by(|a, b| a.1.total_cmp(&b.1))
}
