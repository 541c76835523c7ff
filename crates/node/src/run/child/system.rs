//! What the reasoning process asks of the operating system.

use std::{io, panic};

/// Reasoning gets about a tenth of a core that the node wants too, so queries and heartbeats go first.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// A process leaves when its stdin closes, but one that has been stopped cannot, and would keep the port.
pub fn tie_to_parent() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        rustix::thread::set_name(c"tessera")?;
    }
    Ok(())
}

/// The dataflow's transport tells of a broken link by panicking, in several threads for each peer. That is
/// no bug, and the node logs one line for it.
pub fn hush_broken_links() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !panic.location().is_some_and(|location| location.file().contains("timely_communication")) {
            report(panic);
        }
    }));
}

/// Lowers the priority of this thread and of those that it starts, where threads have one of their own.
pub fn lower_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "cannot lower the priority");
    }
}
