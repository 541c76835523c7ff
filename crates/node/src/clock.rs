//! The time that most nodes agree on, for decisions that one wrong clock must not sway.
//!
//! Two clocks cannot outvote each other. So every node keeps the last time that two have agreed on, and carries it on by its
//! monotonic clock. That stands in for a third.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_peer::{Call, Network};
use tokio::time::sleep;

use crate::{Error, Node, now_ms};

const CLOCKS_MAX: usize = 5;
const CALL_TIME_MAX: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(10);
/// A reading may be as old as a call takes.
const SKEW_MS_MAX: u64 = 2000;

/// A Unix time, and when it was that.
#[derive(Clone, Copy)]
struct Reading(u64, Instant);

impl Reading {
    fn now_ms(self) -> u64 {
        self.0.saturating_add(self.1.elapsed().as_millis() as u64)
    }
}

#[derive(Default)]
pub(crate) struct Clock {
    /// The last median, and how many nodes were asked for it.
    median: tokio::sync::Mutex<Option<(Reading, usize)>>,
    /// The last one of three or more clocks, or of two that agreed.
    confirmed: Arc<Mutex<Option<Reading>>>,
}

/// Answered with the node's own time, and its confirmed one.
#[derive(Serialize, Deserialize)]
struct ReadClock;

impl Call for ReadClock {
    const NAME: &'static str = "node.read_clock";
    type Reply = (u64, Option<u64>);
}

impl Clock {
    pub fn start(network: &Network) -> Self {
        let clock = Self::default();
        let confirmed = clock.confirmed.clone();
        network
            .handle(move |ReadClock| std::future::ready((now_ms(), confirmed.lock().map(Reading::now_ms))));
        clock
    }
}

impl Node {
    /// The time to date a version with. It is this node's own, unless most clocks are far from that.
    pub async fn checked_ms(&self) -> u64 {
        _ = self.agreed_ms().await;
        self.last_checked_ms()
    }

    /// The same, by what the clocks said some seconds ago. It asks nobody.
    pub fn last_checked_ms(&self) -> u64 {
        let (confirmed, own) = (self.clock.confirmed.lock().map(Reading::now_ms), now_ms());
        confirmed.filter(|ms| ms.abs_diff(own) > SKEW_MS_MAX).unwrap_or(own)
    }

    /// The median of some nodes' clocks, in Unix time. Of two in the middle it is the earlier.
    pub async fn agreed_ms(&self) -> Result<u64, Error> {
        let mut last = self.clock.median.lock().await;
        let catalog = self.consensus.local();
        let nodes = Vec::from_iter(
            catalog.members.nodes().keys().filter(|id| catalog.is_up(**id)).take(CLOCKS_MAX).copied(),
        );
        if let Some((median, _)) =
            last.filter(|(it, asked)| it.1.elapsed() < ASK_EVERY && *asked >= nodes.len())
        {
            return Ok(median.now_ms());
        }
        let replies = nodes.iter().map(async |id| {
            let to = tessera_consensus::addressee(&catalog, *id);
            let (own, confirmed) = self.network.call(&to, &ReadClock, CALL_TIME_MAX).await.ok()?;
            Some((Reading(own, Instant::now()), confirmed.map(|ms| Reading(ms, Instant::now()))))
        });
        let replies = Vec::from_iter(join_all(replies).await.into_iter().flatten());
        if replies.len() < nodes.len().clamp(1, 2) {
            return Err(Error::unavailable("too few nodes have told the time"));
        }
        let mut confirmed = self.clock.confirmed.lock();
        let stand_in = confirmed.or(replies.iter().find_map(|it| it.1)).filter(|_| replies.len() == 2);
        let mut times = Vec::from_iter(replies.iter().map(|it| it.0).chain(stand_in).map(Reading::now_ms));
        times.sort_unstable();
        let median = Reading(times[(times.len() - 1) / 2], Instant::now());
        if times.iter().filter(|ms| ms.abs_diff(median.0) <= SKEW_MS_MAX).count() > 1 || times.len() > 2 {
            *confirmed = Some(median);
        } else if catalog.members.nodes().len() == 1 {
            // Nothing else could ever correct it.
            *confirmed = None;
        }
        *last = Some((median, nodes.len()));
        Ok(median.0)
    }

    /// Any node may come to lead, or to be one of two.
    pub(crate) async fn keep_time(self: Arc<Self>) {
        loop {
            _ = self.agreed_ms().await;
            sleep(CALL_TIME_MAX).await;
        }
    }
}
