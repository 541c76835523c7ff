//! Finds an idle node for a file that its sender's own would stage late, and a quick one to lead a release.
//!
//! All this is advice: a file counts wherever it is staged, and any node can lead. A node tells all others when it has become free. Each of
//! those waits the longer to claim it, the less its file would gain. So the latest sender comes first, and no node keeps a list for all.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tessera_api::{LateFile, WORKERS_FOR_A_FILE};
use tessera_catalog::NodeId;
use tessera_consensus::addressee;
use tessera_peer::Call;

use super::locating::DOUBTED_FOR;
use crate::Uploads;
use crate::pace::Pace;

/// A file says nothing about a node's speed before it has so many rows.
const ROWS_MIN: u64 = 20_000;
/// A file that has been passed on takes so many times as long, and then so many seconds more.
const PASSING_ON: (f64, f64) = (1.2, 1.0);
/// A file that would gain nothing waits such a part of its time to claim a free node, and at most so many seconds. One that would end in half
/// the time waits half as long.
const CLAIM_AFTER_MAX: (f64, f64) = (0.125, 4.0);
const CLAIM_LASTS: Duration = Duration::from_secs(5);
const CALL_TIME_MAX: Duration = Duration::from_secs(2);
/// How long a sender waits for an answer, and how often the free nodes are gone through meanwhile.
const SEARCH_TIME: Duration = Duration::from_secs(2);
const SEARCH_EVERY: Duration = Duration::from_millis(100);
/// A node that has had no file has not said that it is free. So many are asked by chance.
const ASKED_BY_CHANCE: usize = 3;
/// After so long, a node that has had no file of a release in parts is taken to have no sender of its own.
const SENDERS_BEGIN_WITHIN: Duration = Duration::from_secs(30);
/// Comparing takes about so many fifths as much room again as the mean node has staged. A helper has mostly staged more than that.
const FIFTHS_TO_COMPARE: u64 = 3;
/// Among fewer, leading is too little work to be worth passing on.
const NODES_TO_CHOOSE_LEADER_MIN: usize = 8;

#[derive(Default)]
pub(super) struct Helping {
    under_way: Vec<Arc<Progress>>,
    /// The last file that was large enough, and when it ended.
    last: Option<(Measure, Instant)>,
    /// When this node was promised to files that have yet to come.
    claims: Vec<Instant>,
    /// Since when other nodes have been free, and their speeds.
    free: HashMap<NodeId, (Instant, f64)>,
}

/// Of a file that is being staged.
pub(super) struct Progress {
    pub rows: AtomicU64,
    pub scratch_bytes: AtomicU64,
    pace: Pace,
    began: Instant,
}

#[derive(Clone, Copy)]
struct Measure {
    rows: u64,
    bytes: u64,
    scratch_bytes: u64,
    /// In rows a second, without the time in which it has waited for the sender.
    speed: f64,
    /// Whether that was most of the time, so that more nodes would gain nothing.
    is_sender_slow: bool,
}

/// Asks a node to keep itself free for a file.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Claim {
    rows: u64,
    scratch_bytes: u64,
    /// When the file would end otherwise, and the speed of the node that asks.
    seconds: f64,
    speed: f64,
    /// A node that has ended no file for so long may be about to get its own sender's.
    ended_within: Option<Duration>,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Verdict {
    Granted,
    /// It is kept free for another file, which may not come.
    Promised,
    Refused,
}

impl Call for Claim {
    const NAME: &'static str = "release.claim";
    type Reply = Verdict;
}

pub(super) fn serve(uploads: &Arc<Uploads>) {
    let own = uploads.clone();
    uploads.node.network.handle(move |claim: Claim| {
        let uploads = own.clone();
        async move { tokio::task::spawn_blocking(move || uploads.judge(claim)).await.unwrap_or(Verdict::Refused) }
    });
}

impl Progress {
    pub fn log(&self, batch: &str) {
        if let Some(Measure { rows, bytes, .. }) = self.measure() {
            let [ms, waited_ms] =
                [self.began.elapsed(), self.pace.so_far().1].map(|it| it.as_millis() as u64);
            tracing::info!(batch, rows, bytes, ms, waited_ms, "staged a file");
        }
    }

    fn measure(&self) -> Option<Measure> {
        let (rows, (bytes, waited), time) =
            (self.rows.load(Relaxed), self.pace.so_far(), self.began.elapsed());
        let speed = rows as f64 / time.saturating_sub(waited).as_secs_f64().max(0.001);
        let (scratch_bytes, is_sender_slow) = (self.scratch_bytes.load(Relaxed), 2 * waited > time);
        (rows >= ROWS_MIN).then_some(Measure { rows, bytes, scratch_bytes, speed, is_sender_slow })
    }
}

impl Claim {
    /// The time that the file would take at this `speed`, over its time otherwise.
    fn share_at(&self, speed: f64) -> f64 {
        (self.rows as f64 / speed * PASSING_ON.0 + PASSING_ON.1) / self.seconds
    }

    /// Whether a disk with so much room, beside what it has staged, could still compare the release.
    fn fits(&self, room_bytes: u64, staged_bytes: u64) -> bool {
        let to_compare = staged_bytes.saturating_add(self.scratch_bytes) / 5 * FIFTHS_TO_COMPARE;
        self.scratch_bytes.saturating_add(to_compare) < room_bytes
    }
}

impl Helping {
    /// That of the files that it has lately staged.
    pub fn speed(&self) -> Option<f64> {
        self.last.map(|it| it.0.speed)
    }

    /// Notes what a `node` has said as it ended a file: its speed, if it is free.
    pub fn hear(&mut self, node: NodeId, speed: Option<f64>) {
        self.free.remove(&node);
        self.free.extend(speed.map(|it| (node, (Instant::now(), it))));
    }

    /// The quickest of the free nodes that have waited long enough for a file that would gain more.
    fn next_free(&self, claim: &Claim, may_ask: impl Fn(&NodeId) -> bool) -> Option<NodeId> {
        let is_due = |&(since, speed): &(Instant, f64)| {
            let share = claim.share_at(speed);
            let seconds_max = (CLAIM_AFTER_MAX.0 * share * claim.seconds).min(CLAIM_AFTER_MAX.1);
            share < 1.0 && since.elapsed().as_secs_f64() >= share * seconds_max
        };
        let due = self.free.iter().filter(|(node, it)| is_due(it) && may_ask(node));
        due.max_by(|one, other| one.1.1.total_cmp(&other.1.1)).map(|it| *it.0)
    }
}

/// The node that is to lead in the place of this one, if that is slower than most or also leads the voters. Given the `speeds` of those that could.
fn better_leader(speeds: &BTreeMap<NodeId, f64>, own: NodeId, of_voters: Option<NodeId>) -> Option<NodeId> {
    let own_speed = speeds.get(&own).copied().unwrap_or(0.0);
    let is_slow = 2 * speeds.values().filter(|it| **it > own_speed).count() > speeds.len();
    let others = speeds.iter().filter(|it| *it.0 != own && Some(*it.0) != of_voters);
    let quickest = others.max_by(|one, other| one.1.total_cmp(other.1)).map(|it| *it.0);
    quickest.filter(|_| is_slow || of_voters == Some(own))
}

impl Uploads {
    /// Counts a file as under way, until the result is dropped.
    pub(super) fn begin_progress(&self, pace: &Pace) -> impl std::ops::Deref<Target = Arc<Progress>> {
        let progress = Arc::new(Progress {
            rows: 0.into(),
            scratch_bytes: 0.into(),
            pace: pace.clone(),
            began: Instant::now(),
        });
        let mut helping = self.staged.helping.lock();
        helping.claims.pop();
        helping.under_way.push(progress.clone());
        scopeguard::guard(progress, |progress| {
            let mut helping = self.staged.helping.lock();
            helping.under_way.retain(|it| !Arc::ptr_eq(it, &progress));
            helping.last = progress.measure().map(|it| (it, Instant::now())).or(helping.last);
        })
    }

    fn files_at_once(&self) -> usize {
        self.node.config.workers.div_ceil(WORKERS_FOR_A_FILE)
    }

    /// This node's speed, if it could take another file.
    pub(super) fn speed_if_free(&self) -> Option<f64> {
        let helping = self.staged.helping.lock();
        helping.speed().filter(|_| helping.under_way.len() < self.files_at_once())
    }

    fn judge(&self, claim: Claim) -> Verdict {
        let may_help = self.node.check_disk().is_ok() && self.staged.may_help();
        let room_bytes = may_help.then(|| self.node.files.store.room_bytes().ok()).flatten().unwrap_or(0);
        let (staged_bytes, mut helping) = (self.staged.bytes(), self.staged.helping.lock());
        helping.claims.retain(|it| it.elapsed() < CLAIM_LASTS);
        let (files, has_had_own) = (
            helping.under_way.len(),
            claim.ended_within.is_none_or(|time| helping.last.is_some_and(|it| it.1.elapsed() < time)),
        );
        // The others may be as large.
        let scratch_bytes = claim.scratch_bytes.saturating_mul((1 + files + helping.claims.len()) as u64);
        if files >= self.files_at_once()
            || !has_had_own
            || claim.share_at(helping.speed().unwrap_or(claim.speed)) >= 1.0
            || !(Claim { scratch_bytes, ..claim }).fits(room_bytes, staged_bytes)
        {
            Verdict::Refused
        } else if files + helping.claims.len() >= self.files_at_once() {
            Verdict::Promised
        } else {
            helping.claims.push(Instant::now());
            Verdict::Granted
        }
    }

    /// A `late` file is taken to be like those that this node has had.
    fn claim_for(&self, late: &LateFile) -> Option<Claim> {
        let helping = self.staged.helping.lock();
        let own = helping.under_way.iter().find_map(|it| it.measure()).or(helping.last.map(|it| it.0));
        let own = own.filter(|it| !it.is_sender_slow)?;
        let scaled = |own_count: u64| (own_count as f64 * late.bytes as f64 / own.bytes.max(1) as f64) as u64;
        let since = Duration::from_secs(late.since);
        Some(Claim {
            rows: scaled(own.rows),
            scratch_bytes: scaled(own.scratch_bytes),
            seconds: late.seconds as f64,
            speed: own.speed,
            ended_within: (late.parts > 1 && since < SENDERS_BEGIN_WITHIN).then_some(since),
        })
    }

    /// Whether a `node` may be given work that another could do.
    fn is_sound(&self) -> impl Fn(&NodeId) -> bool {
        let catalog = self.node.consensus.local();
        let (usable, slow) = (catalog.usable_nodes(), self.node.consensus.slow_nodes());
        move |node| {
            usable.contains(node)
                && !slow.contains(node)
                && self.node.since_failure(&catalog, *node).is_none_or(|it| it > DOUBTED_FOR)
        }
    }

    /// A node that would end a `late` file sooner, and now keeps itself free for that. It waits a little for one.
    pub async fn find_helper(&self, late: &LateFile) -> Option<NodeId> {
        let (began, catalog, is_sound) = (Instant::now(), self.node.consensus.local(), self.is_sound());
        let own = self.node.consensus.holder()?.node;
        let mut by_chance = catalog.usable_nodes();
        by_chance
            .retain(|it| *it != own && is_sound(it) && !self.staged.helping.lock().free.contains_key(it));
        let mut by_chance = fastrand::choose_multiple(by_chance, ASKED_BY_CHANCE);
        while began.elapsed() < SEARCH_TIME {
            let next = self.claim_for(late).and_then(|claim| {
                let helping = self.staged.helping.lock();
                let may_ask = |it: &NodeId| is_sound(it) && (*it != own || helping.under_way.is_empty());
                Some((claim, helping.next_free(&claim, may_ask).or_else(|| by_chance.pop())?))
            });
            let Some((claim, node)) = next else {
                tokio::time::sleep(SEARCH_EVERY).await;
                continue;
            };
            let verdict =
                self.node.network.call(&addressee(&catalog, node), &claim, CALL_TIME_MAX).await.ok();
            let mut helping = self.staged.helping.lock();
            let speed = helping.free.get(&node).map(|it| it.1);
            helping.hear(node, speed.filter(|_| verdict == Some(Verdict::Promised)));
            if verdict == Some(Verdict::Granted) {
                tracing::info!(helper = %catalog.name(node), claim.rows, late.seconds, "found a helper for a file");
                return Some(node);
            }
        }
        None
    }

    /// See [`better_leader`].
    pub(super) fn better_leader(&self, mut speeds: BTreeMap<NodeId, f64>) -> Option<NodeId> {
        let (own, is_sound) = (self.node.consensus.holder()?.node, self.is_sound());
        (speeds.len() >= NODES_TO_CHOOSE_LEADER_MIN).then_some(())?;
        speeds.retain(|node, _| *node == own || is_sound(node));
        better_leader(&speeds, own, self.node.consensus.status().leader)
    }
}

#[test]
fn a_free_node_goes_first_to_the_file_that_gains_most_and_only_if_it_has_room() {
    let claim = |seconds| Claim { rows: 8000, scratch_bytes: 100, seconds, speed: 1.0, ended_within: None };
    let since = Instant::now() - Duration::from_secs(1);
    let free = [(NodeId(1), (since, 1000.0)), (NodeId(2), (since, 100.0))].into();
    let helping = Helping { free, ..Helping::default() };
    // It takes them 10.6 and 97 s.
    assert_eq!(
        [10.0, 50.0, 5000.0].map(|it| helping.next_free(&claim(it), |_| true)),
        [None, Some(NodeId(1)), Some(NodeId(1))]
    );
    assert_eq!(
        [95.0, 5000.0].map(|it| helping.next_free(&claim(it), |it| it.0 == 2)),
        [None, Some(NodeId(2))]
    );
    assert_eq!(
        [(170, 0), (150, 0), (470, 500), (450, 500)].map(|it| claim(1.0).fits(it.0, it.1)),
        [true, false, true, false]
    );
}

#[test]
fn a_slow_node_and_the_leader_of_the_voters_leave_the_lead_to_the_quickest_other() {
    // (how many nodes, of which the later are quicker, this one, the voters' leader, who leads in its place)
    for (count, own, of_voters, expected) in
        [(10, 0, 5, Some(9)), (10, 0, 9, Some(8)), (10, 9, 9, Some(8)), (10, 6, 0, None), (1, 0, 0, None)]
    {
        let speeds = (0..count).map(|it| (NodeId(it), f64::from(it + 1))).collect();
        assert_eq!(better_leader(&speeds, NodeId(own), Some(NodeId(of_voters))), expected.map(NodeId));
    }
}
