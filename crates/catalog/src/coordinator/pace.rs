//! Gives a slow member less of a long run, as soon as the first portions have shown how quick each is.
//!
//! Most of the work goes by partition, and an attempt cannot move one. But a new attempt loses only part of a portion, and a
//! partition that goes to its backup needs no copying. See journal/portions.md.

use std::collections::BTreeMap;

use crate::{Catalog, NodeId, Placement, Slot, policy};

/// A new attempt must promise to save this part of the time.
const SAVING_MIN: f64 = 0.04;
/// And so much more if a portion takes only a second. Speeds are then less certain, and a start costs more of the run.
const SAVING_MIN_OF_SHORT_RUNS: f64 = 0.12;
/// A run that has had so many attempts keeps its placement, so that speeds which swing cannot hold it up.
const ATTEMPTS_MAX: usize = 4;
/// Among so many members, one is likely to be slow or to fail. A rebuild then pays for portions that are so many times smaller.
const MANY_MEMBERS: usize = 8;
const SMALLER_AMONG_MANY: u64 = 4;

/// The least that a portion of the open attempt has, if it is usually to have so many `triples` for each worker.
pub(super) fn portion_triples(catalog: &Catalog, slot: Slot, triples: u64) -> u64 {
    let members = &catalog.attempt(slot).expect("an attempt is open").participants;
    let workers = members.iter().map(|it| u64::from(catalog.nodes[it].profile.workers)).sum();
    // Each portion of a night would go through all the terms of the closure.
    let is_rebuild = catalog.run(slot).and_then(|run| catalog.report(run.id)).is_some_and(|it| it.rebuild);
    let divisor = if is_rebuild && members.len() >= MANY_MEMBERS { SMALLER_AMONG_MANY } else { 1 };
    triples.saturating_mul(workers) / divisor
}

/// The member that holds up the others, if a new attempt would give it so much less that this is worth it.
pub(super) fn overloaded_member(catalog: &Catalog, slot: Slot) -> Option<NodeId> {
    let run = catalog.run(slot).filter(|run| slot == Slot::Live && run.loading.is_some())?;
    let report = catalog.report(run.id).filter(|report| report.attempts.len() < ATTEMPTS_MAX)?;
    let portion_seconds = report.rounds.iter().next_back().map_or(0.0, |round| round.micros as f64 / 1e6);
    let saving_min = SAVING_MIN + SAVING_MIN_OF_SHORT_RUNS / portion_seconds.max(1.0);
    let closure = catalog.checkpointed(slot);
    let present = &catalog.layouts[&closure.layout];
    let (member, time) = slowest(catalog, present)?;
    let (_, time_after) =
        slowest(catalog, &policy::place_with_the_files(catalog, closure, &present.nodes())?)?;
    (time_after < (1.0 - saving_min) * time).then_some(member)
}

/// The node that takes longest over its partitions, and a measure of that time.
fn slowest(catalog: &Catalog, placement: &Placement) -> Option<(NodeId, f64)> {
    let mut counts = BTreeMap::<NodeId, u32>::new();
    placement.homes.iter().for_each(|homes| *counts.entry(homes[0]).or_default() += 1);
    let time = |(id, partitions): (NodeId, u32)| {
        let node = &catalog.nodes[&id];
        (id, f64::from(partitions.div_ceil(node.profile.workers)) / f64::from(node.speed_percent.max(1)))
    };
    counts.into_iter().map(time).max_by(|a, b| a.1.total_cmp(&b.1))
}
