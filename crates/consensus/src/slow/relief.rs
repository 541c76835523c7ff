//! Which nodes to relieve of work, because they are much shorter of CPU than the others.

use std::collections::{BTreeMap, HashMap};

use tessera_catalog::policy::median;
use tessera_catalog::{NodeId, Shortage};

use super::cpu::CpuShare;

/// A node is short with less than this part of what the typical one has, and has recovered with the second.
const SHORT_BELOW: (f64, f64) = (0.6, 0.8);
/// If the typical node has less, all are short, and their measurements differ mostly by chance.
const TYPICAL_PERCENT_MIN: f64 = 75.0;
/// If more than one in so many is short, to relieve some would not help.
const NODES_PER_SHORT_ONE: usize = 4;
const NODES_PER_RELIEVED_ONE: usize = 10;
/// Of fewer, none can be spared.
const NODES_MIN: usize = 3;

/// The worst nodes, given those that were relieved `before`.
pub fn to_relieve(
    nodes: &BTreeMap<NodeId, CpuShare>,
    before: &BTreeMap<NodeId, Shortage>,
) -> BTreeMap<NodeId, Shortage> {
    // Nodes that have the same cores take them from each other, and to move work among them gains nothing.
    let mut left = HashMap::<u64, u8>::new();
    nodes.values().for_each(|it| {
        _ = left.entry(it.cores).and_modify(|most| *most = it.left.max(*most)).or_insert(it.left)
    });
    let measures = |share: &CpuShare| [share.allowed, left[&share.cores]];
    let typical = [0, 1].map(|which| median(nodes.values().map(|it| measures(it)[which].into())));
    let shortage = |(node, share): (&NodeId, &CpuShare)| {
        let part = if before.contains_key(node) { SHORT_BELOW.1 } else { SHORT_BELOW.0 };
        let is_short =
            |(own, typical): &(u8, f64)| *typical >= TYPICAL_PERCENT_MIN && f64::from(*own) < part * typical;
        let [allowed, left] =
            [0, 1].map(|which| Some((measures(share)[which], typical[which])).filter(is_short));
        let (percent, is_limit) = (allowed.or(left)?.0, allowed.is_some());
        let known = before.get(node).copied().filter(|it| it.is_limit == is_limit);
        // Only one that is clearly worse takes another's place.
        Some(((f64::from(percent) / part) as u32, *node, known.unwrap_or(Shortage { percent, is_limit })))
    };
    let mut short = Vec::from_iter(nodes.iter().filter_map(shortage));
    let would_help = nodes.len() >= NODES_MIN && short.len() <= nodes.len().div_ceil(NODES_PER_SHORT_ONE);
    short.sort_unstable_by_key(|(badness, node, _)| (*badness, *node));
    short.truncate(if would_help { nodes.len().div_ceil(NODES_PER_RELIEVED_ONE) } else { 0 });
    short.into_iter().map(|(_, node, shortage)| (node, shortage)).collect()
}

impl crate::Consensus {
    /// Whether the typical node is short of CPU, as far as this one knows as the leader. It then says little that one is slower.
    pub fn is_crowded(&self) -> bool {
        let replies = self.0.heartbeat_replies.borrow();
        median(replies.values().map(|it| it.fitness.cpu.map_or(100, |cpu| cpu.left).into()))
            < TYPICAL_PERCENT_MIN
    }
}

#[test]
fn a_few_nodes_that_have_much_less_than_the_others_are_relieved() {
    // (case, how many nodes, what most are allowed and left, what the first few are, those that were relieved, those that are)
    type Case<'a> = (&'a str, u32, (u8, u8), &'a [(u8, u8)], &'a [u32], &'a [u32]);
    let cases: [Case; 12] = [
        ("a limit", 6, (100, 100), &[(33, 100)], &[], &[0]),
        ("a neighbour", 6, (100, 95), &[(100, 33)], &[], &[0]),
        ("a limit among busy machines", 6, (100, 20), &[(33, 20)], &[], &[0]),
        ("chance among busy machines", 6, (100, 20), &[(100, 3)], &[], &[]),
        ("a little less", 6, (100, 100), &[(100, 70)], &[], &[]),
        ("not yet recovered", 6, (100, 100), &[(100, 70)], &[0], &[0]),
        ("recovered", 6, (100, 100), &[(100, 90)], &[0], &[]),
        ("another as bad", 6, (100, 100), &[(100, 35), (100, 30)], &[0], &[0]),
        ("a worse one", 6, (100, 100), &[(100, 70), (100, 30)], &[0], &[1]),
        ("a third of them", 12, (100, 100), &[(100, 30); 4], &[], &[]),
        ("a fifth of them", 20, (100, 100), &[(100, 50), (100, 30), (100, 40), (100, 20)], &[], &[1, 3]),
        ("one of two", 2, (100, 100), &[(33, 100)], &[], &[]),
    ];
    for (case, count, most, few, before, expected) in cases {
        let share = |node: u32| {
            let (allowed, left) = few.get(node as usize).copied().unwrap_or(most);
            (NodeId(node), CpuShare { allowed, left, cores: node.into() })
        };
        let before =
            before.iter().map(|node| (NodeId(*node), Shortage { percent: 33, is_limit: false })).collect();
        let relieved = to_relieve(&(0..count).map(share).collect(), &before);
        assert_eq!(Vec::from_iter(relieved.keys().map(|node| node.0)), expected, "{case}");
    }
    let on_one_machine = (0..6)
        .map(|node| (NodeId(node), CpuShare { allowed: 100, left: 100 * (node as u8).min(1), cores: 0 }));
    assert!(to_relieve(&on_one_machine.collect(), &BTreeMap::new()).is_empty());
}
