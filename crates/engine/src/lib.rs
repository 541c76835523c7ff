//! Distributed semi-naive evaluation: extends a closure with new triples until nothing more follows.
//!
//! The engine knows nothing of catalogs, copies or clients. Its [`Host`] gives it input and gets checkpoints.
//! Start reading at `worker`, which has the fixpoint loop. Each module uses only those below it in this table.
//!
//! | module | what it does |
//! |---|---|
//! | `worker` | starts the threads, and runs the loop on each |
//! | `maintain` | takes back what followed from deleted triples, and keeps the upper layer of rules up to date |
//! | `equality` | merges equal terms, and closes the predicates that are symmetric and transitive |
//! | `load` | numbers the terms of the input, and applies its changes to the graphs |
//! | `operators` | joins, and inserts what is new |
//! | `plan` | compiles rules to plans |
//! | `state` | holds a worker's partitions, and the counts and tables that all workers share |
//! | `dataflow` | moves data between workers |
//! | `execution` | describes the work to do, and its limits |
//! | `algorithms` | sorts, merges and searches |

mod algorithms;
mod dataflow;
mod equality;
mod execution;
#[cfg(feature = "fuzzing")]
mod fuzzing;
mod load;
mod maintain;
mod operators;
mod plan;
mod state;
mod worker;

pub use dataflow::{Grid, Hop, Neighbour};
pub use execution::{
    Changeset, EarlierRules, Error, Execution, Header, Host, HostError, Phases, RoundEnd, RuleStatistics,
    StampedChunks, Statistics, Tuning, UpperProgress,
};
#[cfg(feature = "fuzzing")]
pub use fuzzing::Envelopes;
pub use timely::communication::allocator::zero_copy::stream::Stream;
pub use worker::{Assignment, Peers, StoredClosure, run, run_alone, run_in_turn};

/// The terms that a closure of so many `partitions` must have under these `rules`, even if no triple has them.
pub fn constants(rules: &tessera_rules::RuleSet, partitions: usize) -> tessera_rdf::Terms {
    plan::Program::new(rules, partitions).constants.terms()
}
