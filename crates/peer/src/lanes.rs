//! Keeps the calls by which nodes are judged apart from all the work that they do.
//!
//! A runtime takes its tasks in turn, and one that moves a file or answers a query keeps its thread for milliseconds. Behind a hundred
//! of those a heartbeat is seconds late. So *urgent* calls have connections and a runtime of their own, at both ends. The
//! system's scheduler soon runs a thread that mostly sleeps, however busy the others are. See journal/busy-nodes.md.

use std::io;
use std::num::NonZero;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

use crate::Throttle;

/// One thread may be busy with a whole catalog. The leader of a large cluster has use for more.
const URGENT_THREADS: (usize, usize) = (2, 4);

/// A connection is of one lane for all its life, since a socket belongs to one runtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Ordinary,
    Urgent,
}

impl Lane {
    /// A longer request has a connection to itself. An urgent one shares only if it fits a packet, since some links lose all larger ones.
    pub fn shared_bytes_max(self) -> usize {
        if self == Self::Urgent { 1_200 } else { 64 << 10 }
    }

    /// For so long a peer may be silent before its connection is replaced, if its machine takes all that is sent.
    pub fn behind_max(self) -> Duration {
        Duration::from_secs(if self == Self::Urgent { 3 } else { 10 })
    }

    /// Waits until some of the next `bytes` of a message may follow those that are `sent`, and returns how many.
    /// The start of each goes at once, which is all of most. In the urgent lane only a whole catalog is larger.
    pub async fn turn(self, throttle: &Throttle, sent: usize, bytes: usize) -> usize {
        let unthrottled: usize = if self == Self::Urgent { 4 << 20 } else { 64 << 10 };
        if sent < unthrottled { bytes.min(unthrottled - sent) } else { throttle.turn(bytes).await }
    }
}

/// The runtime of each lane. By default both are that of the caller.
#[derive(Clone, Default)]
pub(crate) struct Runtimes(Option<[Handle; 2]>);

impl Runtimes {
    /// The current runtime, and a new one for the urgent lane that lasts as long as the process.
    pub fn separate() -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let urgent = Builder::new_multi_thread()
            .worker_threads(cores.clamp(URGENT_THREADS.0, URGENT_THREADS.1))
            .thread_name("consensus")
            .enable_all()
            .build()?;
        Ok(Self(Some([Handle::current(), Box::leak(Box::new(urgent)).handle().clone()])))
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
