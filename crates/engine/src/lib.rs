//! Distributed semi-naive evaluation: extends a closure with new triples until nothing more follows.
//!
//! Every worker runs the loop in `worker`, over the partitions that it owns, and meets the others in the
//! `mesh`. A round takes its candidates from `load` or from `join`, has `absorb` keep the new ones, and lets
//! `equality` merge what they equate. Then `plan` catches up with the schema in the `mirror`.
//!
//! The engine knows nothing of catalogs, copies or clients. Its [`Host`] gives it input and gets checkpoints.

mod absorb;
mod candidates;
mod credit;
mod equality;
mod figures;
mod graphs;
mod hubs;
mod job;
mod join;
mod launch;
mod leapfrog;
mod load;
mod mesh;
mod mirror;
mod plan;
mod solo;
mod sort;
mod stack;
mod worker;

pub use figures::{Figures, Phases};
pub use job::{Error, Header, Host, HostError, Job, RoundEnd, Tuning};
pub use launch::{Peers, run, run_alone};
#[cfg(feature = "fuzzing")]
pub use mesh::fuzzing::Envelopes;
pub use solo::Closure;
pub use timely::communication::allocator::zero_copy::stream::Stream;
