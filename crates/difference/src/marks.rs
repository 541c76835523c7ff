//! Which of a reader's places have changed, in a bit for each.

use std::io;
use std::ops::Range;

use crate::Entry;

#[derive(Clone)]
pub(crate) struct Bits(Vec<u64>);

impl Bits {
    pub fn new(count: usize) -> Self {
        Self(vec![0; count.div_ceil(64)])
    }

    #[inline]
    pub fn has(&self, at: usize) -> bool {
        self.0[at / 64] >> (at % 64) & 1 == 1
    }

    /// Says whether that is news.
    #[inline]
    pub fn insert(&mut self, at: usize) -> bool {
        let is_new = !self.has(at);
        self.0[at / 64] |= 1 << (at % 64);
        is_new
    }
}

/// What the ranges have answered to one reader.
pub struct Marks {
    places: Range<u64>,
    bits: Bits,
}

impl Marks {
    pub(crate) fn new(places: Range<u64>) -> Self {
        Self { bits: Bits::new((places.end - places.start) as usize), places }
    }

    /// Takes what a range has sent. To take it twice does no harm.
    pub fn extend(&mut self, entries: &[Entry]) -> io::Result<()> {
        for place in entries.iter().map(|entry| entry.place()) {
            if !self.places.contains(&place) {
                return Err(io::Error::other("a change was sent to a reader that has not read it"));
            }
            self.bits.insert((place - self.places.start) as usize);
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn has(&self, place: u64) -> bool {
        self.bits.has((place - self.places.start) as usize)
    }
}
