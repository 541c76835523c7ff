//! Finds the rows that came and went between a source's head and its new release, whatever their order, files and blank node labels.
//!
//! What is compared is *units*: a row without blank nodes, or a *structure*, which is all rows that blank nodes join. Rows count once
//! however often they are repeated, and equal structures each count. A structure that both sides have stays as it is stored, with its
//! labels. One that came keeps the labels that it was delivered with, so those must be of a scope that was never used before.
//!
//! A comparison has a [`Plan`] and four steps. Each must have ended everywhere before the next begins. [`local::compare`] takes them all.
//!
//! 1. [`Reader`]s hash the chunks of both sides, [`Part`] by part, and send an [`Entry`] for each unit to its [`Range`].
//! 2. Each range sorts its entries, and sends those without a partner back, to the reader's [`Marks`].
//! 3. Each [`SealedPart`] gives the marked rows.
//! 4. The [`Tally`] of all that is checked. Until then no row may be used.
//!
//! Nothing but the head's rows is kept from one comparison to the next, and each has a new key. See `journal/difference.md`.

mod cycles;
mod hash;
pub mod local;
mod marks;
mod part;
mod plan;
mod range;
mod reader;
mod select;
mod shapes;
mod spool;
mod stored;
mod structures;
mod tally;

pub use self::marks::Marks;
pub use self::part::{Changed, Part, SealedPart, Text};
pub use self::plan::{Entry, Plan, Side};
pub use self::range::Range;
pub use self::reader::{Hashed, Outbox, Reader};
pub use self::stored::StoredChunk;
pub use self::tally::Tally;
