//! Every call to a place goes through here. One to a folder may hang for good, even if the folder is mounted anew.
//!
//! A call that is given up leaves a thread behind, and may take effect later, like a request to a bucket that got no answer.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::bail;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::timeout;

const SILENT: &str = "the folder does not answer";
const TIME_MIN: Duration = Duration::from_secs(10);

/// The limit grows with each of these. So few threads pile up, and a slow folder gets enough time in the end.
static GIVEN_UP: AtomicU32 = AtomicU32::new(0);

/// Is sent to whenever a [write](Calls::write) ends that had been given up.
pub(crate) static LATE_WRITES: LazyLock<watch::Sender<()>> = LazyLock::new(Default::default);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .max_blocking_threads(4096)
        .enable_all()
        .build()
        .expect("threads can be started")
});

/// Whether calls are given up after a time.
#[derive(Clone, Copy)]
pub(crate) enum Calls {
    Limited,
    Unlimited,
}

impl Calls {
    pub fn wait<T, E: Into<anyhow::Error>>(
        self,
        call: impl Future<Output = Result<T, E>>,
    ) -> anyhow::Result<T> {
        let limit = TIME_MIN * (1 + GIVEN_UP.load(Relaxed));
        let outcome = match self {
            Self::Unlimited => Ok(RUNTIME.block_on(call)),
            Self::Limited => RUNTIME.block_on(async { timeout(limit, call).await }),
        };
        let Ok(outcome) = outcome else {
            GIVEN_UP.fetch_add(1, Relaxed);
            bail!(SILENT)
        };
        outcome.map_err(Into::into)
    }

    /// The same for a call that adds to the place, and so may undo a purge.
    pub fn write<T: Send + 'static, E: Into<anyhow::Error> + Send + 'static>(
        self,
        call: impl Future<Output = Result<T, E>> + Send + 'static,
    ) -> anyhow::Result<T> {
        let mut task = RUNTIME.spawn(call);
        let Ok(ended) = self.wait(async { anyhow::Ok((&mut task).await) }) else {
            RUNTIME.spawn(async move {
                _ = task.await;
                LATE_WRITES.send_replace(());
            });
            bail!(SILENT)
        };
        ended?.map_err(Into::into)
    }

    /// The same for a call that blocks.
    pub fn make<T: Send + 'static, E: Into<anyhow::Error> + Send + 'static>(
        self,
        call: impl FnOnce() -> Result<T, E> + Send + 'static,
    ) -> anyhow::Result<T> {
        self.wait(RUNTIME.spawn_blocking(call))?.map_err(Into::into)
    }
}

/// Whether a call was given up.
pub(crate) fn is_silence(error: &anyhow::Error) -> bool {
    error.root_cause().to_string() == SILENT
}
