//! Which bits of a column's numbers vary. Only those are stored.
//!
//! A number is read as an id above five flags, and so has four fields: flags, partition, sequence and kind. Each field keeps
//! its bits up to the highest that varies. So 32 partitions take 5 bits and not 12, and one partition takes none. The *dense*
//! numbers that are left keep their order. A number that is no id only packs less well.

use fearless_simd::{prelude::*, u64x8};

use super::{NUMBER_BITS, lanes::Group};
use crate::{Flags, Id, PARTITIONS_MAX};

/// Where each field starts, and where the last one ends.
const STARTS: [u32; 5] =
    [0, Flags::BITS, Flags::BITS + PARTITIONS_MAX.ilog2(), Flags::BITS + Id::BITS - 2, NUMBER_BITS as u32];
/// A shape is stored in one word. From its lowest bit up it has the bits that all numbers share, the four fields' widths, and
/// how many of the lowest flags do not vary. These are where those five counts start and end. The top bit is the caller's.
const COUNTS: [u32; 6] = [46, 49, 53, 58, 60, 63];

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shape {
    common: u64,
    /// The bits of each field that are stored, and how far they move down.
    masks: [u64; 4],
    shifts: [u32; 4],
    /// That of a dense number.
    pub width: usize,
}

impl Shape {
    /// The word for numbers that differ from `any` of them only in the `varying` bits.
    #[inline(always)]
    pub fn word(any: u64, varying: u64) -> u64 {
        let fixed_flags = (varying | 1 << Flags::BITS).trailing_zeros() % Flags::BITS;
        let mut word = u64::from(fixed_flags) << COUNTS[4];
        for field in 0..4 {
            let start = if field == 0 { fixed_flags } else { STARTS[field] };
            let width = u64::BITS - ((varying % (1 << STARTS[field + 1])) >> start).leading_zeros();
            word |= u64::from(width) << COUNTS[field];
        }
        word | Self::of(word).masks.iter().fold(any, |common, mask| common & !mask)
    }

    /// Any word is some shape, whose numbers have no more than [`NUMBER_BITS`].
    #[inline(always)]
    pub fn of(word: u64) -> Self {
        let count = |place: usize| ((word % (1 << COUNTS[place + 1])) >> COUNTS[place]) as u32;
        let mut shape = Self { common: word % (1 << NUMBER_BITS), ..Self::default() };
        for field in 0..4 {
            let start = if field == 0 { count(4).min(Flags::BITS) } else { STARTS[field] };
            let width = count(field).min(STARTS[field + 1] - start);
            shape.masks[field] = ((1 << width) - 1) << start;
            shape.shifts[field] = start - shape.width as u32;
            shape.width += width as usize;
        }
        shape
    }

    #[inline(always)]
    pub fn whole_one(&self, dense: u64) -> u64 {
        (0..4).fold(self.common, |number, field| number | dense << self.shifts[field] & self.masks[field])
    }

    #[inline(always)]
    pub fn dense<S: Simd>(&self, simd: S, numbers: Group<S>) -> Group<S> {
        let mut dense = [u64x8::splat(simd, 0); _];
        for field in 0..4 {
            if self.masks[field] != 0 {
                for (dense, numbers) in dense.iter_mut().zip(numbers) {
                    *dense |= (numbers & self.masks[field]) >> self.shifts[field];
                }
            }
        }
        dense
    }

    /// Bits above the width are ignored.
    #[inline(always)]
    pub fn whole<S: Simd, const N: usize>(&self, simd: S, dense: [u64x8<S>; N]) -> [u64x8<S>; N] {
        let mut numbers = [u64x8::splat(simd, self.common); N];
        for field in 0..4 {
            if self.masks[field] != 0 {
                for (numbers, dense) in numbers.iter_mut().zip(dense) {
                    *numbers |= dense << self.shifts[field] & self.masks[field];
                }
            }
        }
        numbers
    }
}
