//! Measures this node's link, in both directions at once, by having others echo some bytes.
//!
//! A late echo alone proves little. The fault may be the other node's, so only the best of several counts,
//! each from another node. Or the link may be fast and full, so all that the machine moved meanwhile counts too.
//! Or this node may be busy, so the time in which its urgent threads have waited for a core is taken off.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_peer::{Addressee, PeerError};
use tokio::time::{Instant, sleep};

use super::stalls::{THIS_THREAD, time_without_a_core};
use super::verdict::{LATE_SECONDS, LinkSpeed};
use crate::calls::{Request, Wire, addressee};
use crate::{Consensus, Error};

const ECHO_BYTES: usize = 128 << 10;
const ECHO_TIME_MAX: Duration = Duration::from_millis(1_500);
/// Several threads may wait at the same time, so no more is taken off than leaves this.
const ECHO_TIME_MIN: Duration = Duration::from_millis(5);
const ECHOES_KEPT: usize = 4;
/// The pause between echoes during an attempt, and at other times.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(15));
/// However slow the link, measuring it takes no more than about this part of its time.
const TIME_PART: f32 = 5.0;

#[derive(Clone, Serialize, Deserialize)]
pub struct Echo(Bytes);

impl Request for Echo {
    const NAME: &'static str = "cluster.echo";
    type Reply = Bytes;

    async fn answer(self, _: Consensus) -> Result<Bytes, Error> {
        Ok(self.0)
    }
}

impl Consensus {
    pub(crate) async fn measure_link(self) {
        let (mut echoes, mut peers) = (VecDeque::new(), Vec::new());
        let mut threads = Threads(Vec::new());
        loop {
            if peers.is_empty() {
                (peers, threads) = (self.peers(), Threads::named_as_this_one());
            }
            let Some(peer) = peers.pop() else {
                sleep(PAUSES.0).await;
                continue;
            };
            let Some(echo) = self.echo(&peer, &threads).await else {
                sleep(PAUSES.0 / 10).await;
                continue;
            };
            echoes.push_front(echo);
            echoes.truncate(ECHOES_KEPT);
            let best = echoes.iter().copied().fold(echo, LinkSpeed::best);
            let is_known = echoes.len() == ECHOES_KEPT;
            self.0.fitness.lock().link = is_known.then_some([best, echo]);

            let is_late = |link: LinkSpeed| link.echo_seconds > LATE_SECONDS.0;
            if is_known && is_late(echo) == is_late(best) {
                sleep(self.paced(PAUSES.0).max(Duration::from_secs_f32(TIME_PART * best.echo_seconds))).await;
                let since = Instant::now();
                while since.elapsed() < PAUSES.1 && !self.local().is_reasoning() && !self.is_slow() {
                    sleep(PAUSES.0).await;
                }
            }
        }
    }

    /// A few nodes that are up on other machines, drawn at random.
    fn peers(&self) -> Vec<Addressee> {
        let catalog = self.local();
        let others = catalog
            .members
            .nodes()
            .iter()
            .filter(|(id, node)| catalog.is_up(**id) && node.profile.machine != self.0.profile.machine);
        let mut drawn = fastrand::choose_multiple(others, ECHOES_KEPT);
        // In a small cluster this keeps the same node from coming twice in a row.
        drawn.sort_by_key(|(id, _)| **id);
        drawn.into_iter().map(|(id, _)| addressee(&catalog, *id)).collect()
    }

    /// `None` if it failed in a way that says nothing of speed.
    async fn echo(&self, peer: &Addressee, threads: &Threads) -> Option<LinkSpeed> {
        let (waited_before, before, started) = (threads.waits(), traffic_bytes(), Instant::now());
        let answer = self.0.network.call(peer, &Wire(Echo(vec![0; ECHO_BYTES].into())), ECHO_TIME_MAX).await;
        let (taken, after) = (started.elapsed(), traffic_bytes());
        let waits =
            threads.waits().into_iter().zip(waited_before).map(|(now, then)| now.saturating_sub(then));
        let echo_seconds = taken.saturating_sub(waits.sum()).max(taken.min(ECHO_TIME_MIN)).as_secs_f32();
        let moved = [0, 1].map(|way| after[way].saturating_sub(before[way]));
        let bytes = moved[0].max(moved[1]).max(ECHO_BYTES as u64);
        matches!(answer, Ok(Ok(_)) | Err(PeerError::TimedOut))
            .then_some(LinkSpeed { echo_seconds, bytes_per_second: bytes as f32 / echo_seconds })
    }
}

/// The folders in which the system describes some threads. None where it does not.
struct Threads(Vec<PathBuf>);

impl Threads {
    /// The threads of a runtime all have one name.
    fn named_as_this_one() -> Self {
        let name = |thread: &PathBuf| std::fs::read(thread.join("comm")).ok();
        let own = name(&THIS_THREAD.into());
        let all = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten().map(|it| it.path());
        Self(all.filter(|thread| name(thread) == own).collect())
    }

    fn waits(&self) -> Vec<Duration> {
        self.0.iter().map(time_without_a_core).collect()
    }
}

/// How much this machine has received and sent so far. Nothing, where the system does not say.
fn traffic_bytes() -> [u64; 2] {
    let table = std::fs::read_to_string("/proc/net/dev").unwrap_or_default();
    let interfaces = table.lines().filter_map(|line| line.split_once(':'));
    [0, 8].map(|column| {
        let count = |(_, counts): (_, &str)| counts.split_whitespace().nth(column)?.parse::<u64>().ok();
        interfaces.clone().filter_map(count).sum()
    })
}
