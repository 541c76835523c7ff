//! What the reasoning process asks of the operating system.

use std::io;

/// A process leaves when its stdin closes, but one that has been stopped cannot, and would keep the port.
pub fn tie_to_parent() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        rustix::thread::set_name(c"tessera")?;
    }
    Ok(())
}
