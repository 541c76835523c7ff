//! A slow machine gets less work, since every exchange waits for the slowest.
//!
//! Each run measures how much work its members did in a second, and the catalog keeps a moving average. All the workers of a node
//! get the same number of partitions: a single further one would hold up the others as much as one for each.

use std::collections::{BTreeMap, BTreeSet};

use crate::members::nodes::PARTITIONS_PER_WORKER;
use crate::{Catalog, Command, MemberCommand, NodeId};

/// With less of an even share, a node's time would be mostly the fixed cost of rounds, which says little about its speed.
const SHARE_MIN: f64 = 0.5;
/// A quick machine has no more memory or disk than the others.
const SHARE_MAX: f64 = 1.4;
/// Partitions move only if their new node would still finish in this part of the time that even shares take.
const TIME_AFTER_MOVING_MAX: f64 = 0.9;
/// Speeds vary by so much from run to run. To follow that would only move partitions away from the caches that have them.
const NOISE: f64 = 0.05;
/// A run whose typical worker was busy for this long counts as much as all earlier runs. A much shorter one is ignored.
const TELLING_SECONDS: f64 = 1.0;

/// What one worker of a member did in a run, on average.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// Counted, so that it does not depend on the machine.
    pub work: f64,
    /// The time that it did not wait for others.
    pub busy_seconds: f64,
}

impl Effort {
    pub(crate) fn since(self, earlier: Self) -> Self {
        Self { work: self.work - earlier.work, busy_seconds: self.busy_seconds - earlier.busy_seconds }
    }
}

/// Each member's speed in percent of the typical one's, and for how many seconds that was busy. `None` if that is too short to tell.
pub(crate) fn measured_speeds(efforts: &BTreeMap<NodeId, Effort>) -> Option<(BTreeMap<NodeId, f64>, f64)> {
    let working = || efforts.iter().filter(|(_, effort)| effort.work > 0.0 && effort.busy_seconds > 0.0);
    let seconds = median(working().map(|(_, effort)| effort.busy_seconds));
    let typical = median(working().map(|(_, effort)| effort.work / effort.busy_seconds));
    let speeds = working().map(|(node, effort)| (*node, 100.0 * effort.work / effort.busy_seconds / typical));
    (seconds >= TELLING_SECONDS / 2.0).then(|| (speeds.collect(), seconds))
}

/// The command that takes a run's `efforts` into the nodes' speeds, unless the run was too short to tell.
pub fn note_speeds(catalog: &Catalog, efforts: &BTreeMap<NodeId, Effort>) -> Option<Command> {
    weighted_speeds(catalog, efforts, NOISE, |seconds| seconds / (seconds + TELLING_SECONDS))
}

/// The same in the middle of a run, for which the earlier ones no longer count.
pub fn note_present_speeds(catalog: &Catalog, efforts: &BTreeMap<NodeId, Effort>) -> Option<Command> {
    weighted_speeds(catalog, efforts, 0.0, |_| 1.0)
}

/// `weight` says how much the `efforts` count, given for how many seconds their typical worker was busy. A speed stays as it is if they
/// differ from it by no more than the `noise`.
fn weighted_speeds(
    catalog: &Catalog,
    efforts: &BTreeMap<NodeId, Effort>,
    noise: f64,
    weight: fn(f64) -> f64,
) -> Option<Command> {
    let (speeds, seconds) = measured_speeds(efforts)?;
    let weight = weight(seconds);
    let speed = |(node, measured): (NodeId, f64)| {
        let known = f64::from(catalog.members.nodes().get(&node)?.speed_percent);
        let weight = if (measured - known).abs() > noise * known { weight } else { 0.0 };
        Some((node, (known + weight * (measured - known)).round() as u16))
    };
    Some(MemberCommand::NoteSpeeds { percent: speeds.into_iter().filter_map(speed).collect() }.into())
}

/// In what proportions `nodes` should share work that comes in so many equal `parts`, each of which is for one worker.
pub(crate) fn capacities(
    catalog: &Catalog,
    nodes: &BTreeSet<NodeId>,
    parts: usize,
) -> BTreeMap<NodeId, usize> {
    let workers: usize =
        nodes.iter().map(|node| catalog.members.nodes()[node].profile.workers as usize).sum();
    let even = (parts / workers.max(1)).max(PARTITIONS_PER_WORKER);
    let [least, most] = [SHARE_MIN, SHARE_MAX].map(|share| (share * even as f64) as usize);
    let mut per_worker = BTreeMap::from_iter(nodes.iter().map(|node| (*node, even)));
    let time = |node: &NodeId, partitions| {
        partitions as f64 / f64::from(catalog.members.nodes()[node].speed_percent.max(1))
    };
    let time_max = TIME_AFTER_MOVING_MAX * nodes.iter().map(|node| time(node, even)).fold(0.0, f64::max);
    loop {
        let givers = per_worker.iter().filter(|(_, partitions)| **partitions > least);
        let slowest = givers.map(|(node, its)| (time(node, *its), *node)).max_by(|a, b| a.0.total_cmp(&b.0));
        let takers = per_worker.iter().filter(|(_, partitions)| **partitions < most);
        let quickest =
            takers.map(|(node, its)| (time(node, its + 1), *node)).min_by(|a, b| a.0.total_cmp(&b.0));
        match slowest.zip(quickest) {
            Some(((before, giver), (after, taker))) if after < before.min(time_max) => {
                per_worker.entry(giver).and_modify(|partitions| *partitions -= 1);
                per_worker.entry(taker).and_modify(|partitions| *partitions += 1);
            }
            _ => break,
        }
    }
    per_worker
        .iter_mut()
        .for_each(|(node, its)| *its *= catalog.members.nodes()[node].profile.workers as usize);
    per_worker
}

/// The lower median, or 0 of nothing.
pub fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
