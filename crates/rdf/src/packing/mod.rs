//! Terms in a short form that each can be read from by itself, and that passes from one list to another as it is.
//!
//! A [`Cutter`] cuts a term into a *frame*, which is the beginning and the end that it shares with others, and a *body*.
//! A body that is a number, a date, a hash or some other code is packed in the few bits that its [`Alphabet`] needs. That
//! takes no table. So a term is packed once, for the wire, and a dictionary has only to give its frame another number.
//! Any other body is text, which whoever holds the list compresses as suits it.
//!
//! One term may be cut in several ways, so terms that are packed differently may still be equal.

mod alphabet;
mod cutter;
mod list;

pub use alphabet::{Alphabet, Record};
pub use cutter::{Cut, Cutter, Frame};
pub use list::{PackedTerms, Packer};
