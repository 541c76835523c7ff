//! Reads one version of a closure: look-ups, export and SPARQL. Knows nothing of sockets, files or clocks.
//!
//! A [`Closure`] does everything by sending batches of [`Request`]s through [`Shards`]. The owner of a
//! partition [`answer`]s each from that partition alone, in bounded time, and remembers nothing of it. So any copy
//! can take over at any moment, and a reader that stops asking has cancelled its work everywhere.

mod bulk;
mod changes;
mod cliques;
mod closure;
mod contradictions;
mod diff;
mod effect;
mod error;
mod export;
mod graph_sizes;
mod graphs;
mod ignored;
mod labels;
mod literals;
mod mentions;
mod names;
mod owner;
mod recent;
mod roots;
mod search;
mod shards;
pub mod sparql;
mod statistics;
mod totals;
mod unchecked;

pub use cliques::CliqueCache;
pub use closure::{Closure, View};
pub use diff::Comparison;
pub use error::Error;
pub use export::Form;
pub use graph_sizes::GraphPage;
pub use names::{Names, Texts};
pub use owner::{AliasCounts, answer};
pub use shards::{LocalShards, Reply, Request, Shards, Upstream};
pub use statistics::Estimate;
