//! What a write means. It does no I/O, reads no clock, and knows no sender.
//!
//! A *source* owns a graph, and its *head* is its latest *release*. Any other write is an *edit*. A request is judged only by
//! what it says and by the present state, which is the [`Sources`] and the asserted rows. See `journal/sources-and-edits.md`.

mod in_force;
mod sources;

pub use in_force::InForce;
pub use sources::{Head, SourceChange, Sources};
