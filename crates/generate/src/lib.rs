//! A synthetic graph of universities and biology that contains the hard cases of reasoning.
//!
//! The graph is a pure function of its size and seed. It consists of numbered *records*, each of
//! which draws its own random numbers and has its own blank nodes. Night 0 is the base, and
//! each later *night* is one day's additions. Any part of any night can be written alone, in constant
//! memory, and the union of the parts never depends on their number. No triple is written twice in
//! one night. [`Dumps`] is another graph, of which every night is the whole.
//!
//! ```
//! use tessera_generate::{Graph, Part};
//!
//! let mut text = Vec::new();
//! Graph::new(20_000, 1).write(0, Part::WHOLE, &mut text)?;
//! assert_eq!(text.iter().filter(|&&byte| byte == b'\n').count(), 20_000);
//! # Ok::<(), std::io::Error>(())
//! ```

#[macro_use]
mod term;

mod describe;
mod dumps;
mod expect;
mod part;
mod plan;
mod probe;
mod rng;
mod schema;
mod text;
mod triples;

pub use dumps::{Difference, Dumps, Shape};
pub use expect::{Answer, Expectation};
pub use part::Part;
pub use plan::Graph;
pub use plan::change::{Deletion, Hard, Release};
pub use probe::Probe;
