//! Bounds the memory and the time of work on any untrusted input.
//!
//! A [`Task`] runs in a child process, a [`Sandbox`]. Every few milliseconds the parent asks the kernel what the child has
//! used, and kills it if that is too much. So nobody has to foresee what makes a parser slow, large or deep.
//!
//! Invariant: a child runs only while a thread of its parent is watching it. At all other times it is waiting for that
//! thread's reply, or has been stopped. A sandbox does not protect against an attacker's code running in it.

mod child;
mod pool;
mod process;
pub mod wire;

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use child::{Entry, Parent, STACK_BYTES, entry, serve, tie_to_parent};
pub use pool::{Lease, Pool};
pub use process::{Sandbox, is_available, own_executable, start_with_this_priority, use_executable};

/// Work for a sandbox. It must be among the entries that the executable gives to [`serve`].
pub trait Task: Serialize + DeserializeOwned {
    /// Tells it from the other kinds.
    const NAME: &'static str;
    /// What it may ask of its parent, or hand over, on the way.
    type Call: Serialize + DeserializeOwned;
    /// What it ends with.
    type Outcome: Serialize + DeserializeOwned;

    /// Does the work, in the child.
    fn run(self, parent: Parent) -> Self::Outcome;
}

/// What a task has to say.
#[derive(Serialize, Deserialize)]
pub enum Message<C, O> {
    /// It waits for a reply.
    Call(C),
    /// It has ended, and the sandbox can take another.
    Done(O),
}

/// What a sandbox had used at the last look.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Since the first look at its present task.
    pub cpu_time: Duration,
    /// Resident, stack included, and with the parent's copies of a message that is arriving.
    pub memory_bytes: usize,
}

impl Usage {
    /// Fails if it is beyond either limit.
    pub fn check(self, cpu_time_max: Duration, memory_bytes_max: usize) -> Result<(), Ended> {
        if self.cpu_time > cpu_time_max {
            Err(Ended::OverLimit(format!("takes more than {:.0?} of work", cpu_time_max)))
        } else if self.memory_bytes > memory_bytes_max {
            Err(Ended::OverLimit(format!("needs more than {} MiB of memory", memory_bytes_max >> 20)))
        } else {
            Ok(())
        }
    }
}

/// Why a task has no outcome. The text continues a sentence whose subject is the input.
#[derive(Debug, thiserror::Error)]
pub enum Ended {
    /// It would do the same again.
    #[error("{0}")]
    OverLimit(String),
    /// Likewise, but through a bug.
    #[error("has met a bug: {0}")]
    Panicked(String),
    /// Through no fault of its own. Trying again may help.
    #[error("was interrupted: {0}")]
    Interrupted(String),
}
