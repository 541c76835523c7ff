//! Terms in a short form that each can be read from by itself, and that passes from one list to another as it is.
//!
//! A term is cut into a [`Frame`], which is the beginning and the end that it shares with others, and a *body*. A body that
//! is a number, a date, a hash or some other code is packed in the few bits that its [`Alphabet`] needs. That takes no
//! table. So a term is packed once, for its chunk, and a message or a dictionary has only to give its frame another number.
//! Any other body is text, which whoever holds the list compresses as suits it.
//!
//! One term may be cut in several ways, so terms that are packed differently may still be equal.

mod alphabet;
mod cutter;
mod frame;
mod front_coded;
mod list;

pub use alphabet::{Alphabet, Record, read_number, write_number};
pub use frame::Frame;
pub use front_coded::FrontCoded;
pub use list::{PackedTerm, PackedTerms};

/// Appends so many `bytes` of the start of `from`. To copy the `USUAL` most and drop some again is quicker than to copy just
/// so many.
#[inline(always)]
pub fn append<const USUAL: usize>(from: &[u8], bytes: usize, to: &mut Vec<u8>) {
    match from.first_chunk::<USUAL>() {
        Some(start) if bytes <= start.len() => {
            let end = to.len() + bytes;
            to.extend_from_slice(start);
            to.truncate(end);
        }
        _ => to.extend_from_slice(&from[..bytes]),
    }
}

/// Terms are written in fixed amounts, so there must be this much room after them.
const SLACK_BYTES: usize = 64;

/// The same as [`append`], but to the start of some room that has [`SLACK_BYTES`] more.
#[inline(always)]
fn put(from: &[u8], bytes: usize, to: &mut [u8]) {
    match from.first_chunk::<SLACK_BYTES>() {
        Some(start) if bytes <= SLACK_BYTES => *to.first_chunk_mut().expect("there is slack") = *start,
        _ => put_exactly(&from[..bytes], to),
    }
}

/// Apart, or the compiler would make one call of both copies.
#[inline(never)]
fn put_exactly(from: &[u8], to: &mut [u8]) {
    to[..from.len()].copy_from_slice(from);
}
