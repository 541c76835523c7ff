//! Which nodes to leave out of attempts although they are up.
//!
//! A wrong suspicion costs only speed: it expires, and it is ignored when the run cannot do without the node.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::{Fault, Straggler};
use crate::NodeId;

const FAULT_REMEMBERED: Duration = Duration::from_secs(30);
/// A new cut renews other members' cuts only so long after their expiry, or a long run could lose node after node.
const RENEWED_WITHIN: Duration = Duration::from_secs(60);
const SLOWNESS_REMEMBERED: Duration = Duration::from_secs(300);

/// At most one member in so many is left out for slowness. More would point at the data, not at machines.
const MEMBERS_PER_SLOW_ONE: usize = 10;

/// Each suspicion, and when it expires.
#[derive(Default)]
pub struct AvoidedNodes {
    broken: BTreeMap<NodeId, Instant>,
    /// One crash may be chance, and the node has its partitions at hand. A second makes it `broken`.
    crashed: BTreeMap<NodeId, Instant>,
    /// Each also with whether it is slow to save. If not, it may keep files.
    slow: BTreeMap<NodeId, (Instant, bool)>,
    /// The run in progress, and the slow nodes for which one of its attempts was ended. Such a node may seem well once it is idle, and
    /// would cost the next attempt too.
    slow_in_run: (Option<u64>, BTreeSet<NodeId>),
    /// The first of each pair could not reach the second.
    cuts: BTreeMap<(NodeId, NodeId), Instant>,
}

impl AvoidedNodes {
    pub fn add_fault(&mut self, member: NodeId, fault: &Fault, now: Instant) {
        match fault {
            Fault::Unreachable(peer) => {
                // A stall takes as long to notice as a cut is remembered, and the fault may be the member's own, or one of several.
                self.cuts.insert((member, *peer), now);
                for ((from, _), until) in &mut self.cuts {
                    if *from == member || now < *until + RENEWED_WITHIN {
                        *until = now + FAULT_REMEMBERED;
                    }
                }
            }
            Fault::Full(node) | Fault::Disk(node, _) => _ = self.broken.insert(*node, now + FAULT_REMEMBERED),
            Fault::Crashed(_) => {
                if self.crashed.insert(member, now + FAULT_REMEMBERED).is_some_and(|until| until > now) {
                    self.broken.insert(member, now + FAULT_REMEMBERED);
                }
            }
            Fault::Lacks(_)
            | Fault::NeedsRebuild
            | Fault::PartitionFull
            | Fault::Stopped(_)
            | Fault::OverLimit(_)
            | Fault::BadRules(_) => {}
        }
    }

    /// Whether doing without this one of `members` is worth ending the attempt.
    pub fn add_slow(
        &mut self,
        Straggler { node, saves_slowly, .. }: Straggler,
        members: usize,
        now: Instant,
    ) -> bool {
        self.expire(now);
        let is_news = match self.slow.get(&node) {
            Some((_, saved_slowly)) => saves_slowly && !saved_slowly,
            None => self.slow.len() < members.div_ceil(MEMBERS_PER_SLOW_ONE),
        };
        self.slow.extend(is_news.then_some((node, (now + SLOWNESS_REMEMBERED, saves_slowly))));
        is_news
    }

    /// The nodes that should not reason.
    pub fn stragglers(&self) -> impl Iterator<Item = NodeId> {
        self.slow.keys().copied()
    }

    /// Keeps this one of `members` out until the run has ended, unless too many are.
    pub fn add_slow_in_run(&mut self, node: NodeId, members: usize) {
        if self.slow_in_run.1.len() < members.div_ceil(MEMBERS_PER_SLOW_ONE) {
            self.slow_in_run.1.insert(node);
        }
    }

    pub fn note_run(&mut self, run: Option<u64>) {
        if self.slow_in_run.0 != run {
            self.slow_in_run = (run, BTreeSet::new());
        }
    }

    /// Every node that is under a suspicion.
    pub fn all(&mut self, now: Instant) -> BTreeSet<NodeId> {
        self.expire(now);
        let ends_of_cuts = self.cuts.keys().flat_map(|(from, to)| [from, to]);
        self.broken.keys().chain(self.slow.keys()).chain(ends_of_cuts).copied().collect()
    }

    /// Those of the `present` nodes that the next attempt should use, so long as they are `enough`.
    pub fn choose(
        &mut self,
        present: BTreeSet<NodeId>,
        enough: impl Fn(&BTreeSet<NodeId>) -> bool,
        now: Instant,
    ) -> BTreeSet<NodeId> {
        self.expire(now);
        // If the coordinator cannot reach a node either, the node was at fault and not the link.
        self.cuts.retain(|(from, to), _| present.contains(from) && present.contains(to));
        let mut chosen = present;
        let leave_out = |chosen: &mut BTreeSet<NodeId>, node: NodeId| {
            chosen.remove(&node) && (enough(chosen) || !chosen.insert(node))
        };
        self.broken.keys().for_each(|node| _ = leave_out(&mut chosen, *node));
        while self.ends_of_cuts(&chosen).into_iter().any(|node| leave_out(&mut chosen, node)) {}
        let slow = self.slow.iter().filter(|(_, (_, saves_slowly))| *saves_slowly).map(|(node, _)| node);
        slow.chain(&self.slow_in_run.1).for_each(|node| _ = leave_out(&mut chosen, *node));
        chosen
    }

    /// The ends of the cuts within `nodes`: first those of the most, then those that were not reached.
    fn ends_of_cuts(&self, nodes: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let mut weights = BTreeMap::<NodeId, usize>::new();
        for (from, to) in self.cuts.keys().filter(|(from, to)| nodes.contains(from) && nodes.contains(to)) {
            *weights.entry(*from).or_default() += 2;
            *weights.entry(*to).or_default() += 3;
        }
        let mut ends = Vec::from_iter(weights.keys().copied());
        ends.sort_by_key(|node| Reverse(weights[node]));
        ends
    }

    fn expire(&mut self, now: Instant) {
        self.broken.retain(|_, until| *until > now);
        self.slow.retain(|_, (until, _)| *until > now);
        self.cuts.retain(|_, until| *until > now);
    }
}

#[test]
fn as_few_nodes_are_left_out_as_will_do_and_only_for_a_while() {
    let cut = |from, to| (NodeId(from), Fault::Unreachable(NodeId(to)));
    let full = |node| (NodeId(0), Fault::Full(NodeId(node)));
    let crash = |node| (NodeId(node), Fault::Crashed(String::new()));
    let cases = [
        ("crashes", vec![0, 1, 2, 3], vec![crash(0), crash(1), crash(1)], vec![0, 2, 3]),
        ("one cut", vec![0, 1, 2], vec![cut(0, 1)], vec![0, 2]),
        ("both ends complain", vec![0, 1, 2], vec![cut(0, 1), cut(1, 0)], vec![1, 2]),
        ("one node reaches nobody", vec![0, 1, 2, 3], vec![cut(3, 0), cut(3, 1), cut(3, 2)], vec![0, 1, 2]),
        ("the unreached node is absent", vec![0, 2, 3], vec![cut(0, 1)], vec![0, 2, 3]),
        ("a full disk", vec![0, 1, 2], vec![full(2)], vec![0, 1]),
        ("a full disk settles a cut", vec![0, 1, 2, 3], vec![cut(2, 1), full(2)], vec![0, 1, 3]),
        ("too few would be left", vec![0, 1, 2], vec![full(1), full(2)], vec![0, 2]),
    ];
    for (case, present, faults, expected) in cases {
        let nodes = |ids: Vec<u32>| BTreeSet::from_iter(ids.into_iter().map(NodeId));
        let (mut avoided, now, present) = (AvoidedNodes::default(), Instant::now(), nodes(present));
        faults.iter().for_each(|(member, fault)| avoided.add_fault(*member, fault, now));
        let mut choose = |now| avoided.choose(present.clone(), |nodes| nodes.len() >= 2, now);
        assert_eq!(choose(now), nodes(expected), "{case}");
        assert_eq!(choose(now + FAULT_REMEMBERED), present, "{case}, later");
    }
}

#[test]
fn a_node_that_finds_one_link_after_another_stalled_is_left_out_itself() {
    let (mut avoided, mut now) = (AvoidedNodes::default(), Instant::now());
    for (peer, left_out) in [(0, 0), (1, 3)] {
        now += FAULT_REMEMBERED * 3 / 2;
        avoided.add_fault(NodeId(3), &Fault::Unreachable(NodeId(peer)), now);
        let chosen = avoided.choose((0..4).map(NodeId).collect(), |_| true, now);
        assert!(chosen.len() == 3 && !chosen.contains(&NodeId(left_out)), "{chosen:?}");
    }
}

#[test]
fn stalls_that_follow_each_other_add_up_and_rare_ones_do_not() {
    for (between, expected) in
        [(FAULT_REMEMBERED * 3 / 2, vec![0, 2, 4]), (FAULT_REMEMBERED * 4, vec![0, 1, 2, 4])]
    {
        let (mut avoided, now) = (AvoidedNodes::default(), Instant::now());
        avoided.add_fault(NodeId(0), &Fault::Unreachable(NodeId(1)), now);
        avoided.add_fault(NodeId(2), &Fault::Unreachable(NodeId(3)), now + between);
        let chosen = avoided.choose((0..5).map(NodeId).collect(), |_| true, now + between);
        assert_eq!(chosen, expected.into_iter().map(NodeId).collect());
    }
}
