//! Tells whether the others would be quicker without one node, and by how much they would have been.
//!
//! A round lasts as long as its slowest member. So to be far slower than the typical one is not enough: a node counts as having cost
//! only the time by which it came after all that would stay, and only while it still does so. See journal/verdicts-that-pay.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessera_catalog::NodeId;
use tessera_catalog::coordinator::Straggler;
use tessera_catalog::policy::median;

use crate::calls::Costs;
use crate::pipe::UNSAVED_ROUNDS_MAX;

/// A node is a suspect if it has lately taken so many times as long as the typical one, to reason or to save.
const RATIOS: [f64; 2] = [2.5, 4.0];
/// No new attempt is taken to cost less than this.
const COST_SECONDS_MIN: f64 = 10.0;
/// After the typical node has worked for so long, a node's earlier times count for half. So does its earlier cost after the second, if it keeps up.
const HALF_LIVES_SECONDS: [f64; 2] = [5.0, 30.0];
/// A straggler must be the cause of this part of the last few rounds.
const SHARE_MIN: f64 = 0.25;

#[derive(Default)]
pub struct Stragglers {
    nodes: BTreeMap<NodeId, Record>,
    /// How many rounds in a row have just been passed over.
    passed_over: u32,
}

#[derive(Default)]
struct Record {
    /// The time of its workers, and that of its disk and network, mostly of late.
    seconds: [f64; 2],
    /// Which of those two is far more than is typical.
    is_slow: [bool; 2],
    /// How much shorter the rounds would have been without it, and the most that one would.
    cost_seconds: f64,
    worst_seconds: f64,
    /// Which part of a round that has been. Each round counts as much as all before it.
    share: f64,
}

impl Record {
    fn is_suspect(&self) -> bool {
        self.is_slow.contains(&true)
    }

    /// One stall is over when it is reported, and says nothing of the next round. So the worst is not enough.
    fn is_straggler(&self) -> bool {
        self.is_suspect()
            && self.share >= SHARE_MIN
            && self.cost_seconds > COST_SECONDS_MIN
            && self.cost_seconds - self.worst_seconds > COST_SECONDS_MIN / 2.0
    }
}

impl Stragglers {
    pub fn add_round(&mut self, reports: &BTreeMap<NodeId, Costs>) {
        // Only so many saves can be under way at once, if each covers as many rounds as this one. One stall shows in them all.
        let side_by_side = f64::from((UNSAVED_ROUNDS_MAX / (self.passed_over + 1)).max(1));
        let is_saved = reports.values().any(|costs| !costs.save_seconds.is_empty());
        self.passed_over = if is_saved { 0 } else { self.passed_over + 1 };
        let times = own_times(reports);
        let delay = |[working, saving]: &[f64; 2]| working.max(saving / side_by_side);
        let usual = median(times.values().map(delay));
        let [kept, cost_kept] = HALF_LIVES_SECONDS.map(|it| 0.5_f64.powf(usual / it));
        times.keys().for_each(|node| _ = self.nodes.entry(*node).or_default());
        for (node, record) in &mut self.nodes {
            record.seconds =
                [0, 1].map(|it| kept * record.seconds[it] + times.get(node).map_or(0.0, |own| own[it]));
        }
        let typical = median(self.nodes.values().map(|it| it.seconds[0].max(it.seconds[1])));
        for record in self.nodes.values_mut() {
            record.is_slow = [0, 1].map(|it| record.seconds[it] > RATIOS[it] * typical);
        }

        let staying = times.iter().filter(|(node, _)| !self.nodes[node].is_suspect());
        let without = staying.map(|(_, it)| delay(it)).fold(usual, f64::max);
        let length = median(reports.values().map(|it| it.statistics.seconds + it.held_seconds));
        for (node, record) in &mut self.nodes {
            let own = times.get(node).map_or(0.0, delay);
            let cost = (own - without).max(0.0);
            let kept = if own > RATIOS[0] * usual { 1.0 } else { cost_kept };
            record.cost_seconds = kept * record.cost_seconds + cost;
            record.worst_seconds = (kept * record.worst_seconds).max(cost);
            record.share = record.share.midpoint(cost / length.max(own).max(f64::MIN_POSITIVE));
        }
    }

    /// The straggler that has cost most, if there is one.
    pub fn worst(&self) -> Option<Straggler> {
        let stragglers = self.nodes.iter().filter(|(_, record)| record.is_straggler());
        let (&node, record) = stragglers.max_by(|a, b| a.1.cost_seconds.total_cmp(&b.1.cost_seconds))?;
        Some(Straggler {
            node,
            cost: Duration::from_secs_f64(record.cost_seconds),
            saves_slowly: record.is_slow[1],
        })
    }
}

/// For each node, how long it took to reason and to save, as far as that is its own doing.
fn own_times(reports: &BTreeMap<NodeId, Costs>) -> BTreeMap<NodeId, [f64; 2]> {
    let mut saves = BTreeMap::<NodeId, Vec<f64>>::new();
    for (home, seconds) in reports.values().flat_map(|costs| &costs.save_seconds) {
        saves.entry(*home).or_default().push(*seconds);
    }
    let work = |costs: &Costs| median(costs.work.iter().map(|work| *work as f64));
    let typical_work = median(reports.values().map(work));
    let times = |node: &NodeId| {
        let working = reports.get(node).map_or(0.0, |costs| {
            // What it was given beyond the others would slow down whoever took its place.
            let own_fault = if work(costs) > typical_work { typical_work / work(costs) } else { 1.0 };
            // The median, since a slow machine slows all of its workers, and skewed data mostly one.
            own_fault * median(costs.busy_seconds.iter().copied())
        });
        // The median, since one slow sender makes every keeper look slow to itself.
        (*node, [working, median(saves.get(node).into_iter().flatten().copied())])
    };
    BTreeSet::from_iter(reports.keys().chain(saves.keys())).into_iter().map(times).collect()
}

#[test]
fn a_verdict_needs_a_node_that_still_holds_up_the_others() {
    // The seconds of one of 40 members in a round.
    type Seconds = fn(u32, u32) -> f64;
    let cases: [(&str, u32, Seconds, Option<u32>); 6] = [
        ("slow in every thin round", 400, |_, member| if member == 2 { 0.1 } else { 0.01 }, Some(2)),
        (
            "but some other is slower each time",
            2_000,
            |round, member| match member {
                2 => 0.1,
                _ if member == 3 + round % 37 => 0.15,
                _ => 0.01,
            },
            None,
        ),
        (
            "two that are slow",
            4,
            |_, member| [20.0, 19.0].get(member as usize).copied().unwrap_or(4.0),
            Some(0),
        ),
        (
            "slow only after a long time",
            16,
            |round, member| {
                if member == 2 && round >= 10 { 12.0 } else { [14.0, 4.0][usize::from(round >= 10)] }
            },
            Some(2),
        ),
        (
            "slow in heavy rounds that are over",
            8,
            |round, member| [0.02, 4.0, 0.02, 20.0][usize::from(round < 4) + 2 * usize::from(member == 2)],
            None,
        ),
        ("within the spread of machines", 100, |_, member| 4.0 + f64::from(member) / 10.0, None),
    ];
    for (case, rounds, seconds, expected) in cases {
        let mut stragglers = Stragglers::default();
        for round in 0..rounds {
            let costs = |member| Costs { busy_seconds: vec![seconds(round, member)], ..Costs::default() };
            stragglers.add_round(&(0..40).map(|member| (NodeId(member), costs(member))).collect());
        }
        assert_eq!(stragglers.worst().map(|it| it.node.0), expected, "{case}");
    }
}
