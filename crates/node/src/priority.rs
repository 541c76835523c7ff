//! Lets the system's scheduler put look-ups and heartbeats before runs and heavy reads.
//!
//! A thread inherits the priority of the one that starts it, and has no way back up. So a thread that has been lowered
//! must not call [`tokio::task::spawn_blocking`], which may start one that later serves look-ups or writes the catalog.

use std::sync::LazyLock;

use rustix::process::Pid;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// Such work gets about a tenth of a core that the node wants too.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// Lowers the priority of this thread and of those that it starts, where threads have one of their own.
pub fn lower() {
    lower_thread(None);
}

/// The same for all the threads that a child process has.
pub fn lower_process(child: Pid) {
    let threads =
        std::fs::read_dir(format!("/proc/{}/task", child.as_raw_pid())).into_iter().flatten().flatten();
    for thread in threads.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?)) {
        lower_thread(Some(thread));
    }
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn lower_thread(thread: Option<Pid>) {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        // From that of the main thread, since this one's may be low already.
        let lowered =
            getpriority_process(Some(getpid())).and_then(|main| setpriority_process(thread, main + NICENESS));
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
