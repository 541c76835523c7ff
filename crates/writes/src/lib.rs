//! What a write means. It does no I/O, reads no clock, and knows no sender.
//!
//! A *source* owns a graph, and its *head* is its latest *release*. Any other write is an *edit*. A request is judged only by
//! what it says and by the present state, which is the [`Sources`] and the asserted rows. See `journal/sources-and-edits.md`.

pub mod belonging;
mod content;
#[cfg(test)]
mod histories;
mod in_force;
mod masks;
mod releases;
mod removals;
mod sources;
mod standings;
mod supplies;
mod three_ways;

pub use content::{Content, TooManyBlankNodes};
pub use in_force::InForce;
pub use masks::Masks;
pub use removals::{Removals, Survivors};
pub use sources::{Head, SourceChange, Sources};
pub use standings::Standings;
pub use supplies::{Findings, Supplies, Supply, row_key};
pub use tessera_rdf::{Band, Standing};
pub use three_ways::{RowConflict, Sides, ThreeWays};
