//! Small random reasoning problems, and the means to hold two reasoners against each other on them.
//! The suites are in `tests/`; those that need the binary are in `crates/cli/tests/oracle.rs`.

mod case;
pub mod naive;
mod random;

pub use case::{Case, Triple, check_random_cases, chunk, compare};
