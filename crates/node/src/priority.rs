//! Lets the system's scheduler put look-ups and heartbeats first, then the moving and staging of data, and then runs and heavy reads.
//!
//! A thread inherits the priority of the one that starts it, and has no way back up. So a thread that has been lowered must not
//! call [`tokio::task::spawn_blocking`] on the node's own runtime, which may start one that later serves look-ups. The [`bulk_runtime`] is safe.

use std::sync::LazyLock;

use rustix::process::Pid;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

/// Such work gets about a tenth of a core that the node wants too.
const NICENESS: i32 = 10;
/// A third of what a look-up's thread gets, and three times what a run's does: copies must keep up with the run that makes them.
const BULK_NICENESS: i32 = 5;
/// Each can encrypt about a gigabyte a second.
const BULK_THREADS_MAX: usize = 8;

/// Lowers the priority of this thread and of those that it starts, where threads have one of their own.
pub fn lower() {
    lower_thread(None, NICENESS);
}

/// The same for a thread that stages or compares files.
pub fn lower_for_bulk() {
    lower_thread(None, BULK_NICENESS);
}

/// A runtime whose threads all have that priority, also those for blocking work. It lasts as long as the process.
pub fn bulk_runtime() -> Handle {
    static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
        let threads = Handle::current().metrics().num_workers().min(BULK_THREADS_MAX);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name("bulk").on_thread_start(lower_for_bulk).enable_all();
        builder.build().expect("a process that is starting can have a few threads")
    });
    THREADS.handle().clone()
}

/// The same for all the threads that a child process has.
pub fn lower_process(child: Pid) {
    let threads =
        std::fs::read_dir(format!("/proc/{}/task", child.as_raw_pid())).into_iter().flatten().flatten();
    for thread in threads.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?)) {
        lower_thread(Some(thread), NICENESS);
    }
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn lower_thread(thread: Option<Pid>, niceness: i32) {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        // From that of the main thread, since this one's may be low already.
        let lowered =
            getpriority_process(Some(getpid())).and_then(|main| setpriority_process(thread, main + niceness));
        if let Err(error) = lowered {
            tracing::debug!(%error, "cannot lower the priority");
        }
    }
}

/// Like [`tokio::task::spawn_blocking`], but at that priority. `work` cannot use the current runtime without a handle.
pub fn spawn_in_background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_current_thread();
        builder.thread_name("background").on_thread_start(lower).build().expect("it needs no resources")
    });
    THREADS.spawn_blocking(work)
}

/// Does `work` at that priority on a thread of its own, and waits for it.
pub fn in_background<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let lowered = || {
        lower();
        work()
    };
    std::thread::scope(|scope| scope.spawn(lowered).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
