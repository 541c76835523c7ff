//! The time that most nodes agree on, for decisions that one wrong clock must not sway.

use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_peer::{Call, Network};
use tokio::sync::Mutex;

use crate::{Error, Node, now_ms};

const CLOCKS_MAX: usize = 5;
const CALL_TIME_MAX: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(10);
/// A reading may be as old as a call takes.
const SKEW_MS_MAX: u64 = 2000;

/// The last time that was agreed on, when that was, and among how many clocks.
pub(crate) struct Clock(Mutex<Option<(u64, Instant, usize)>>);

#[derive(Serialize, Deserialize)]
struct ReadClock;

impl Call for ReadClock {
    const NAME: &'static str = "node.read_clock";
    type Reply = u64;
}

impl Clock {
    pub fn start(network: &Network) -> Self {
        network.handle(|ReadClock| std::future::ready(now_ms()));
        Self(Mutex::default())
    }
}

impl Node {
    /// The time to date a version with. It is this node's own, unless most clocks are far from that.
    pub async fn checked_ms(&self) -> u64 {
        let (median, own) = (self.median_ms().await, now_ms());
        median
            .ok()
            .filter(|(ms, clocks)| *clocks > 2 && ms.abs_diff(own) > SKEW_MS_MAX)
            .map_or(own, |it| it.0)
    }

    /// The median of some nodes' clocks, in Unix time. Of two in the middle it is the earlier.
    pub async fn agreed_ms(&self) -> Result<u64, Error> {
        Ok(self.median_ms().await?.0)
    }

    /// Also gives the number of clocks that were read.
    async fn median_ms(&self) -> Result<(u64, usize), Error> {
        let now = |(then_ms, at): (u64, Instant)| then_ms.saturating_add(at.elapsed().as_millis() as u64);
        let mut last = self.clock.0.lock().await;
        if let Some((ms, at, clocks)) = last.filter(|(_, at, _)| at.elapsed() < ASK_EVERY) {
            return Ok((now((ms, at)), clocks));
        }
        let catalog = self.consensus.local();
        let nodes = Vec::from_iter(catalog.nodes.keys().copied().filter(|id| catalog.is_up(*id)));
        let replies = nodes.iter().take(CLOCKS_MAX).map(async |id| {
            let to = tessera_consensus::addressee(&catalog, *id);
            Some((self.network.call(&to, &ReadClock, CALL_TIME_MAX).await.ok()?, Instant::now()))
        });
        let mut times = Vec::from_iter(join_all(replies).await.into_iter().flatten().map(now));
        if times.len() < nodes.len().clamp(1, 2) {
            return Err(Error::unavailable("too few nodes have told the time"));
        }
        times.sort_unstable();
        let median = times[(times.len() - 1) / 2];
        *last = Some((median, Instant::now(), times.len()));
        Ok((median, times.len()))
    }
}
