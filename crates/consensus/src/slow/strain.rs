//! Slows down the chatter of a cluster that is short of CPU, and makes it more patient by as much.
//!
//! Heartbeats, pings and checks come at fixed times. Where they cannot be answered in time, each failure brings more work: an
//! election, new connections, pushes in place of relays. So every process measures how late its own urgent tasks run, and its
//! *strain* multiplies both the pauses and the time limits. The leader passes on its own, or the typical node's if that is more.
//!
//! A process that is stopped, cut off or dead strains nobody. Only speed rests on this. See journal/strain.md.

use std::time::{Duration, Instant};

use tessera_catalog::policy::median;

use crate::Consensus;

/// A task that runs so much later than it could is not yet late.
const DELAY_MIN: Duration = Duration::from_millis(120);
const STRAIN_MAX: f32 = 8.0;
const HALF_LIFE: Duration = Duration::from_secs(10);
/// With more nodes, those that do not vote hear from the leader less often, so that its work grows no further.
const NODES_AT_FULL_RATE: usize = 128;

/// All are factors of 1 or more.
#[derive(Clone, Copy)]
pub struct Strain {
    /// What this process has measured, and when.
    peak: (f32, Instant),
    /// What the last heartbeat said: the cluster's strain, and how much rarer this node's heartbeats are beyond that.
    pub told: (f32, f32),
}

impl Default for Strain {
    fn default() -> Self {
        Self { peak: (1.0, Instant::now()), told: (1.0, 1.0) }
    }
}

impl Strain {
    fn own(&self, now: Instant) -> f32 {
        let halvings = now.saturating_duration_since(self.peak.1).div_duration_f32(HALF_LIFE);
        (self.peak.0 * 0.5_f32.powf(halvings)).max(1.0)
    }

    fn note_delay(&mut self, delay: Duration, now: Instant) -> f32 {
        self.peak = (delay.div_duration_f32(DELAY_MIN).clamp(self.own(now), STRAIN_MAX), now);
        self.peak.0
    }
}

/// How much rarer the heartbeats of a node are, among so many `nodes`.
pub fn spacing(nodes: usize, votes: bool) -> f32 {
    if votes { 1.0 } else { (nodes as f32 / NODES_AT_FULL_RATE as f32).max(1.0) }
}

impl Consensus {
    /// A task that was ready has had to wait for so long.
    pub(crate) fn note_delay(&self, delay: Duration) {
        let mut strain = self.0.strain.lock();
        let own = strain.note_delay(delay, Instant::now());
        self.0.network.set_strain(own.max(strain.told.0));
        self.0.fitness.lock().strain = own;
    }

    /// What this node, as the leader, tells the others.
    pub(crate) fn strain_of_cluster(&self) -> f32 {
        let typical = median(self.0.heartbeat_replies.borrow().values().map(|it| it.fitness.strain.into()));
        self.0.strain.lock().own(Instant::now()).max(typical as f32)
    }

    /// The pause that stands for `usual`, in work whose cost for the leader or for all would grow with the nodes.
    pub fn paced(&self, usual: Duration) -> Duration {
        self.0.network.stretched(usual).mul_f32(self.0.strain.lock().told.1)
    }
}

#[test]
fn strain_follows_the_longest_recent_delay() {
    // (case, the delays in milliseconds, one a second; the strain in the end, in tenths)
    let cases: [(_, &[u64], _); 4] = [
        ("a busy machine", &[100; 9], 10),
        ("a starved one", &[100, 480], 40),
        ("however long", &[60_000], 80),
        ("recovering", &[480, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0], 20),
    ];
    for (case, delays, tenths) in cases {
        let (mut strain, mut now) = (Strain::default(), Instant::now());
        for delay in delays {
            now += Duration::from_secs(1);
            strain.note_delay(Duration::from_millis(*delay), now);
        }
        assert_eq!((10.0 * strain.own(now)).round() as u32, tenths, "{case}");
    }
}

#[test]
fn the_heartbeats_of_a_leader_do_not_grow_with_a_large_cluster() {
    for nodes in [6, 128, 200, 1_000, 10_000] {
        let each_turn: f32 = (0..nodes).map(|node| 1.0 / spacing(nodes, node < 5)).sum();
        assert!(each_turn <= nodes.min(NODES_AT_FULL_RATE + 5) as f32, "{nodes}");
    }
}
