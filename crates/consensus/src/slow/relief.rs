//! Which nodes to relieve of work, because they are much shorter of CPU than the others.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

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
/// A shortage that ends within the first of these times was not worth two commits. For the second, each must then have lasted that long.
const FLICKER: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));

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

/// Keeps shortages that come and go out of the catalog. Where there have been none, a node is relieved at once.
#[derive(Default)]
pub struct Steadying {
    short_since: BTreeMap<NodeId, Instant>,
    flickered_at: Option<Instant>,
}

impl Steadying {
    /// Those of the nodes that are `short` just now which are to be relieved.
    pub fn lasting(
        &mut self,
        mut short: BTreeMap<NodeId, Shortage>,
        before: &BTreeMap<NodeId, Shortage>,
        now: Instant,
    ) -> BTreeMap<NodeId, Shortage> {
        for (_, since) in self.short_since.extract_if(.., |node, _| !short.contains_key(node)) {
            self.flickered_at = (now - since < FLICKER.0).then_some(now).or(self.flickered_at);
        }
        let is_wary = self.flickered_at.is_some_and(|at| now - at < FLICKER.1);
        short.retain(|node, shortage| {
            let since = *self.short_since.entry(*node).or_insert(now);
            !is_wary || shortage.is_limit || before.contains_key(node) || now - since >= FLICKER.0
        });
        short
    }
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

#[test]
fn shortages_that_come_and_go_change_the_catalog_twice() {
    // (case, whether the node is short in each quarter of a second, whether it is relieved)
    let cases = [
        ("a lasting one", "-xxxxxx-xxxxxx", "-xxxxxx-xxxxxx"),
        ("flickers", "x-xx--x-xxx-x-", "x-------------"),
        ("a lasting one among them", "x-x-xxxxxxx-x-", "x-------xxx---"),
    ];
    for (case, short, expected) in cases {
        let (mut steadying, mut relieved, mut now) = (Steadying::default(), BTreeMap::new(), Instant::now());
        let found = short.chars().map(|it| {
            let short = (it == 'x').then_some((NodeId(0), Shortage { percent: 50, is_limit: false }));
            now += Duration::from_millis(250);
            relieved = steadying.lasting(short.into_iter().collect(), &relieved, now);
            if relieved.is_empty() { '-' } else { 'x' }
        });
        assert_eq!(String::from_iter(found), expected, "{case}");
    }
}
