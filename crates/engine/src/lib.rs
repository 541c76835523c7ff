//! Distributed semi-naive evaluation.

mod figures;
mod job;

pub use figures::{Figures, Phases};
pub use job::{Error, Header, Host, HostError, Job, RoundEnd, Tuning};
