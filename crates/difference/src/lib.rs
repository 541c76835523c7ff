//! Finds the rows that came and went between a source's head and its new release, whatever their order, files and blank node labels.
//!
//! What is compared is *units*: a row without blank nodes, or a *structure*, which is all rows that blank nodes join. Rows count once
//! however often they are repeated, and equal structures each count. A structure that both sides have stays as it is stored, with its
//! labels. One that came keeps the labels that it was delivered with, so those must be of a scope that was never used before.
//!
//! Each file of the release is hashed into a [`Part`] as it comes. Then each node has a [`Share`] in seven steps, of which each must have
//! ended everywhere before the next begins:
//!
//! 1. It reads parts of both sides, and sends an [`Entry`] for the rows and the structures of each subject, to the node of its hash.
//! 2. It pairs the entries that it got, and answers those that differ.
//! 3. It *narrows* those down: it sends an entry for each of their structures, and one for the rest.
//! 4. It pairs those. Without blank nodes these two steps may be left out.
//! 5. It picks the rows of those that differ. The structures are known by now. The other rows are *suspects*, and get an entry each.
//! 6. It pairs those.
//! 7. It picks the suspects that differ. No row may be used until the [`Tally`] of all nodes has been checked.
//!
//! A comparison needs nothing of an earlier one but the head's rows and the [`Memory`] of corrected structures. Under the same key, the head's [`Sums`] may
//! be used again. See `journal/difference.md` and `journal/kept-sums.md`.

mod asking;
mod bits;
mod cycles;
mod entry;
mod form;
mod gather;
mod hash;
mod hashed;
mod memory;
mod outbox;
mod part;
mod picking;
mod range;
mod recognising;
mod scopes;
mod search;
mod select;
mod settling;
mod shapes;
mod share;
mod spool;
mod steps;
mod structures;
mod sums;
mod tally;
pub mod wire;

pub use self::asking::Read;
pub use self::entry::{Age, Entry};
pub use self::form::structures;
pub use self::gather::Gather;
pub use self::hash::Hasher;
pub use self::hashed::Hashed;
pub use self::memory::{Memory, Settled};
pub use self::part::{Part, SealedPart};
pub use self::picking::{Order, Picked, Picking};
pub use self::recognising::{Checks, Forms};
pub use self::scopes::{parts, scopes};
pub use self::search::{Labels, Search, Watch};
pub use self::share::{Message, Plan, Post, Share, Wanted};
pub use self::sums::{Mark, Since, Sums};
pub use self::tally::Tally;
