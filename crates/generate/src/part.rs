//! One of several shares of a night that can be generated and uploaded independently.

use std::ops::Range;
use std::str::FromStr;

/// Part `index` of `count`, counted from 0. Written `I/K`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: u32,
    count: u32,
}

impl Part {
    /// The only part of one.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// All the parts of a split into `count`.
    pub fn all(count: u32) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self { index, count })
    }

    /// This part's stretch of `range`. The first part holds the first item.
    pub fn of(self, range: Range<u64>) -> Range<u64> {
        let length = u128::from(range.end - range.start);
        let cut = |index| (length * u128::from(index)).div_ceil(u128::from(self.count)) as u64;
        range.start + cut(self.index)..range.start + cut(self.index + 1)
    }

    /// Cuts this part of a night of `triples` into parts that have about `slice_triples` at most.
    pub(crate) fn slices(self, triples: u64, slice_triples: u64) -> impl Iterator<Item = Self> {
        let slices = triples.div_ceil(slice_triples * u64::from(self.count)) as u32;
        (0..slices).map(move |slice| Self { index: self.index * slices + slice, count: self.count * slices })
    }

    pub(crate) fn is_first(self) -> bool {
        self.index == 0
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(index, count)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? }))
            .filter(|part| part.index < part.count)
            .ok_or("expected I/K with I below K, such as 0/8: parts count from 0")
    }
}
