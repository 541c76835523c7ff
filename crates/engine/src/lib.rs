//! Distributed semi-naive evaluation: extends a closure with new triples until nothing more follows.
//!
//! Every worker runs the loop in `worker` over the partitions in its `store`, and trades messages with the others through
//! the `exchange`. A round has these steps:
//!
//! 1. `plan` turns the rules that the delta can trigger into joins, with the help of `cardinalities`, `degrees` and the
//!    `broadcast` tables, and `join` carries those out. A *feed* is the input that is taken in at one time.
//!    In its first round, `load` reads that input instead.
//! 2. Either way the outcome is `candidates`, of which `insert` keeps the new ones as the next delta.
//! 3. `equality` merges the terms that the delta makes equal, and `equivalence` closes the predicates that are symmetric
//!    and transitive. Both find connected `components`, and both hand further candidates to `insert`.
//!
//! If a feed deletes triples or withdraws a batch, rounds of `deletion` come first. They use the same planner and join.
//! So do the rules of the `upper` layer, which follow each time that all others have come to their fixpoint.
//!
//! The engine knows nothing of catalogs, copies or clients. Its [`Host`] gives it input and gets checkpoints.

mod bloom;
mod broadcast;
mod candidates;
mod cardinalities;
mod components;
mod degrees;
mod deletion;
mod equality;
mod equivalence;
mod exchange;
mod execution;
#[cfg(feature = "fuzzing")]
mod fuzzing;
mod graphs;
mod hubs;
mod insert;
mod join;
mod launch;
mod leapfrog;
mod load;
mod numbering;
mod plan;
mod rows;
mod sets;
mod solo;
mod sort;
mod statistics;
mod store;
mod union;
mod upper;
mod worker;

pub use exchange::{Grid, Hop, Neighbour};
pub use execution::{Error, Execution, Header, Host, HostError, RoundEnd, Tuning};
#[cfg(feature = "fuzzing")]
pub use fuzzing::Envelopes;
pub use graphs::Feed;
pub use launch::{Peers, run, run_alone};
pub use solo::StoredClosure;
pub use statistics::{Phases, RuleStatistics, Statistics};
pub use timely::communication::allocator::zero_copy::stream::Stream;
pub use upper::Progress;
