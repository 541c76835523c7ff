//! A Raft instance: one openraft node, which lives no longer than its process and whose id is never used again.
//! What it leaves on disk is read only by [`recovery`](crate::recovery).

mod disk;
pub mod earlier;
mod instance;
mod log;
mod machine;
mod serve;
mod stand_in;
mod transport;

pub use self::instance::{Instance, LEASE_MS};
pub use self::serve::serve;
