//! Lets the system's scheduler put look-ups and heartbeats before runs and heavy reads.

/// Such work gets about a tenth of a core that the node wants too.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// Lowers the priority of this thread and of those that it starts, where threads have one of their own.
pub fn lower() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "cannot lower the priority");
    }
}

/// Does `work` at that priority, and waits for it. It gets a thread of its own, as there is no way back up.
pub fn in_background<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let lowered = || {
        lower();
        work()
    };
    std::thread::scope(|scope| scope.spawn(lowered).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
