//! What the reasoning process asks of the operating system.

use std::io;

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

/// Lowers the priority of this thread and of those that it starts, where threads have one of their own.
pub fn lower_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "cannot lower the priority");
    }
}
