//! Keeps calls that must be prompt apart from those that are many or large.
//!
//! A runtime takes its tasks in turn, and one that moves a file keeps its thread for milliseconds. Behind a hundred of those a
//! heartbeat or a look-up is seconds late. So each *lane* has connections and a runtime of its own, at both ends. The system's scheduler
//! soon runs a thread that mostly sleeps, however busy the others are. See journal/busy-nodes.md and journal/four-lanes.md.

use std::io;
use std::num::NonZero;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

use crate::Throttle;

/// One thread may be busy with a whole catalog. The leader of a large cluster has use for more.
const URGENT_THREADS: (usize, usize) = (2, 4);

/// Which threads carry and answer a call. A connection is of one lane for all its life, since a socket belongs to one runtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Those that also serve the node's clients.
    Ordinary,
    /// A node is taken for failed if such a call is late. Its handler must do little.
    Urgent,
    /// For Raft alone. The leader's urgent calls grow with the cluster, and its lease must not wait behind them.
    Raft,
    /// For data in large amounts. Its threads may have a low priority, which all that a handler starts inherits.
    Bulk,
}

impl Lane {
    pub(crate) const ALL: [Self; 4] = [Self::Ordinary, Self::Urgent, Self::Raft, Self::Bulk];

    /// Whether nodes are judged by how soon such calls are answered.
    pub(crate) fn is_urgent(self) -> bool {
        matches!(self, Self::Urgent | Self::Raft)
    }

    /// A longer request has a connection to itself. An urgent one shares only if it fits a packet, since some links lose all larger ones.
    pub(crate) fn shared_bytes_max(self) -> usize {
        if self.is_urgent() { 1_200 } else { 64 << 10 }
    }

    /// For so long a peer may be silent before its connection is replaced, if its machine takes all that is sent.
    pub(crate) fn behind_max(self) -> Duration {
        Duration::from_secs(if self.is_urgent() { 3 } else { 10 })
    }

    /// Waits until some of the next `bytes` of a message may follow those that are `sent`, and returns how many.
    /// The start of each goes at once, which is all of most. In the urgent lanes only a whole catalog is larger.
    pub(crate) async fn turn(self, throttle: &Throttle, sent: usize, bytes: usize) -> usize {
        let unthrottled: usize = if self.is_urgent() { 4 << 20 } else { 64 << 10 };
        if sent < unthrottled { bytes.min(unthrottled - sent) } else { throttle.turn(bytes).await }
    }
}

/// The runtime of each lane. By default all are that of the caller.
#[derive(Clone, Default)]
pub(crate) struct Runtimes(Option<[Handle; Lane::ALL.len()]>);

impl Runtimes {
    /// The current runtime, the one for `bulk`, and new ones for the urgent lanes that last as long as the process.
    pub fn separate(bulk: Handle) -> io::Result<Self> {
        let start = |name, threads| {
            let runtime =
                Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()?;
            io::Result::Ok(Box::leak(Box::new(runtime)).handle().clone())
        };
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let urgent = start("consensus", cores.clamp(URGENT_THREADS.0, URGENT_THREADS.1))?;
        Ok(Self(Some([Handle::current(), urgent, start("raft", URGENT_THREADS.0)?, bulk])))
    }

    pub fn of(&self, lane: Lane) -> Handle {
        self.0.as_ref().map_or_else(Handle::current, |handles| handles[lane as usize].clone())
    }

    /// Does `work` on the runtime of a lane. Dropping the future stops it.
    pub async fn run<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let runtime = self.of(lane);
        if runtime.id() == Handle::current().id() {
            return work.await;
        }
        match AbortOnDropHandle::new(runtime.spawn(work)).await {
            Ok(output) => output,
            Err(failure) if failure.is_panic() => std::panic::resume_unwind(failure.into_panic()),
            // That runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }
}
