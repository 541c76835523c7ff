//! Compares what the nodes have measured of themselves.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_catalog::NodeId;

/// At most one node in so many is slow. More would point at the network or the host, not at machines.
const NODES_PER_SLOW_ONE: usize = 10;
/// So many may be slow in any cluster, if they are a minority.
const FEW: usize = 2;

/// A slow link is this many times worse than the typical one.
const RATIO: f32 = 8.0;
/// An echo that takes this long is late. A link that is left out falls idle, so it has to beat the second to return.
pub const LATE_SECONDS: (f32, f32) = (0.25, 0.025);
/// Links that move more than this are all alike.
const AMPLE_BYTES_PER_SECOND: f32 = 50e6;

/// A link is lossy if this share of its segments is sent again. It returns below the second.
const RESENT_SHARES: (f32, f32) = (0.01, 0.005);
/// And that must be so many times the typical share, which includes what the others lose on their way to it.
const RESENT_RATIO: f32 = 2.0;

/// What echoes have shown of a link.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LinkSpeed {
    pub echo_seconds: f32,
    /// All the traffic during an echo, in the busier direction.
    pub bytes_per_second: f32,
}

impl LinkSpeed {
    pub fn typical(links: impl Iterator<Item = Self> + Clone) -> Option<Self> {
        let median = |measure: fn(Self) -> f32| {
            let mut measures = Vec::from_iter(links.clone().map(measure));
            measures.sort_by(f32::total_cmp);
            measures.get(measures.len() / 2).copied()
        };
        let bytes_per_second = median(|link| link.bytes_per_second)?.min(AMPLE_BYTES_PER_SECOND);
        Some(Self { echo_seconds: median(|link| link.echo_seconds)?, bytes_per_second })
    }

    pub fn is_slow(self, typical: Self) -> bool {
        self.echo_seconds > LATE_SECONDS.0.max(RATIO * typical.echo_seconds)
            && RATIO * self.bytes_per_second < typical.bytes_per_second
    }

    pub fn stays_slow(self, typical: Self) -> bool {
        self.echo_seconds > LATE_SECONDS.1.max(RATIO * typical.echo_seconds)
    }

    pub fn best(self, other: Self) -> Self {
        Self {
            echo_seconds: self.echo_seconds.min(other.echo_seconds),
            bytes_per_second: self.bytes_per_second.max(other.bytes_per_second),
        }
    }
}

/// What a node has measured of itself.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Fitness {
    pub is_stalling: bool,
    /// Its own [strain](super::strain).
    pub strain: f32,
    pub cpu: Option<super::cpu::CpuShare>,
    /// The best of its last few echoes, and the very last.
    pub link: Option<[LinkSpeed; 2]>,
    /// The share of its machine's TCP segments that it has lately had to send again.
    pub resent_share: Option<f32>,
}

/// The node that loses the most packets, if that is many more than others do. A link that is merely full loses some too, but none of its echoes is quick.
fn lossy_node(nodes: &BTreeMap<NodeId, Fitness>, before: &BTreeSet<NodeId>) -> Option<NodeId> {
    let mut shares = Vec::from_iter(nodes.iter().filter_map(|(node, it)| Some((it.resent_share?, *node))));
    shares.sort_by(|a, b| a.0.total_cmp(&b.0));
    let ((worst, node), (typical, _)) = (*shares.last()?, shares[shares.len() / 2]);
    let is_above = |least: f32| worst > least.max(RESENT_RATIO * typical);
    if before.contains(&node) {
        return is_above(RESENT_SHARES.1).then_some(node);
    }
    let has_no_queue = nodes[&node].link?[0].echo_seconds <= LATE_SECONDS.1;
    (has_no_queue && is_above(RESENT_SHARES.0)).then_some(node)
}

/// The slow nodes, given those that were slow `before`. None if they are many: each would have its files copied, by nodes that are nearly as slow.
pub fn verdict(nodes: &BTreeMap<NodeId, Fitness>, before: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let mut links = Vec::from_iter(nodes.iter().filter_map(|(node, fitness)| Some((*node, fitness.link?))));
    let typical = |which: usize| LinkSpeed::typical(links.iter().map(|(_, link)| link[which]));
    if let (Some(best), Some(last)) = (typical(0), typical(1)) {
        // When all links worsen at once, the first node to find out must not be held against the others' past.
        links.retain(|(node, [link, _])| match before.contains(node) {
            true => link.stays_slow(best),
            false => link.is_slow(last),
        });
    }
    links.sort_by_key(|(node, _)| !before.contains(node));
    let slow_links = links.iter().map(|(node, _)| *node).chain(lossy_node(nodes, before));
    let slow_links = slow_links.take(nodes.len().div_ceil(NODES_PER_SLOW_ONE));
    let stalling = nodes.iter().filter(|(_, fitness)| fitness.is_stalling).map(|(node, _)| *node);
    let slow: BTreeSet<_> = stalling.chain(slow_links).collect();
    if 2 * slow.len() < nodes.len() && slow.len() <= nodes.len().div_ceil(NODES_PER_SLOW_ONE).max(FEW) {
        slow
    } else {
        BTreeSet::new()
    }
}

#[test]
fn only_a_link_that_is_slow_in_itself_counts() {
    // The milliseconds of an echo, and the megabytes a second that its machine moved meanwhile.
    let (idle, full) = ((2, 60.0), (400, 120.0));
    // (case, the best and last echoes of most, those of the odd ones, how many are odd, whether they were slow, how many are)
    let cases = [
        ("2 Mbit/s", [idle; 2], (600, 0.25), 1, false, 1),
        ("2 Mbit/s among full links", [full; 2], (4_000, 0.25), 1, false, 1),
        ("all links are full", [full; 2], (1_500, 60.0), 1, false, 0),
        ("one node has all the traffic", [idle; 2], full, 1, false, 0),
        ("the same on a slow network", [(100, 1.3); 2], (1_500, 2.4), 1, false, 0),
        ("a busy processor", [idle; 2], (150, 0.9), 1, false, 0),
        ("all links are slow", [(600, 0.25); 2], (1_500, 0.1), 1, false, 0),
        ("all links have just become slow", [idle, (200, 1.0)], (400, 0.8), 1, false, 0),
        ("a slow link that is idle, being left out", [idle, full], (60, 2.0), 1, true, 1),
        ("recovery", [(1, 900.0); 2], (15, 9.0), 1, true, 0),
        ("a third of the links", [idle; 2], (600, 0.25), 17, false, 5),
    ];
    for (case, most, odd, count, were_slow, expected) in cases {
        let link = |(ms, megabytes): (u32, f32)| LinkSpeed {
            echo_seconds: ms as f32 / 1e3,
            bytes_per_second: megabytes * 1e6,
        };
        let fitness = |echoes: [_; 2]| Fitness { link: Some(echoes.map(link)), ..Fitness::default() };
        let nodes = (0..50).map(|node| (NodeId(node), fitness(if node < count { [odd; 2] } else { most })));
        let before = (0..count).map(NodeId).filter(|_| were_slow).collect();
        assert_eq!(verdict(&nodes.collect(), &before), (0..expected).map(NodeId).collect(), "{case}");
    }
}

#[test]
fn a_link_that_loses_packets_counts_although_its_best_echo_is_quick() {
    // (case, the percentage that most send again, that of the odd one, its best echo in milliseconds, whether it was slow, whether it is)
    let cases = [
        ("a leader that loses 2%", 0.7, 2.7, 2, false, true),
        ("a little loss", 0.0, 0.7, 2, false, false),
        ("it has yet to recover", 0.0, 0.7, 2, true, true),
        ("recovery", 0.0, 0.3, 2, true, false),
        ("all links lose some", 2.0, 2.7, 2, false, false),
        ("a full link", 0.2, 2.7, 100, false, false),
    ];
    for (case, most, odd, echo_ms, was_slow, is_slow) in cases {
        let fitness = |percent: f32, ms: u8| Fitness {
            is_stalling: false,
            strain: 1.0,
            cpu: None,
            link: Some([LinkSpeed { echo_seconds: f32::from(ms) / 1e3, bytes_per_second: 60e6 }; 2]),
            resent_share: Some(percent / 100.0),
        };
        let nodes =
            (1..6).map(|node| (NodeId(node), fitness(most, 2))).chain([(NodeId(0), fitness(odd, echo_ms))]);
        let slow = |is: bool| BTreeSet::from_iter(is.then_some(NodeId(0)));
        assert_eq!(verdict(&nodes.collect(), &slow(was_slow)), slow(is_slow), "{case}");
    }
}
