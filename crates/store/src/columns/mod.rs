//! Columns of numbers, of which all blocks of entries and of quads are made, in memory, in files and in messages.
//!
//! A column has up to [`ROWS_MAX`] numbers, in *groups* of [`GROUP_ROWS`]. Each group unpacks by itself, in a few vector
//! instructions, so a search unpacks one group and not the block. Only [the bits that vary](shape) are stored. In order:
//!
//! | bytes | |
//! |---|---|
//! | 8 | The shape. Its top bit says whether there is a list. If no bit varies, the column ends here. |
//! | 0, or 1 and some | A list of the distinct numbers, after its length. The groups then hold places in that list. |
//! | 2 for each group | The sum of the widths of this group and those before it. The top bit says whether it holds steps. |
//! | some | Each group's base, as wide as a dense number or a place. |
//! | some | The groups. Each holds either the *steps* from number to number, beginning at its base, or distances from its base. |
//!
//! Any bytes of the right length are some column. See journal/narrow-tuples.md.

mod group;
mod lanes;
mod packer;
mod rows;
mod shape;
#[cfg(test)]
pub(crate) mod tests;
mod words;

use fearless_simd::{Level, dispatch, prelude::*, u64x8};

pub(crate) use self::{
    group::EntryGroup,
    lanes::{count_below, read_one},
    packer::{Numbers, Packer, append_bits},
    rows::{append_entries, read_entries, take_count},
    words::{Stretches, words_under},
};
use self::{
    lanes::{Group, LANES},
    shape::Shape,
};
use crate::{Flags, Id};

pub(crate) const ROWS_MAX: usize = 512;
pub(crate) const GROUP_ROWS: usize = 32;
pub(crate) const GROUPS_MAX: usize = ROWS_MAX / GROUP_ROWS;
/// An id, and flags below it.
pub(crate) const NUMBER_BITS: usize = (Id::BITS + Flags::BITS) as usize;
pub(crate) const FLAG_BITS: u64 = (1 << Flags::BITS) - 1;
const HAS_LIST: u64 = 1 << 63;
const HAS_STEPS: usize = 1 << 15;

/// The best vector instructions that the processor has.
#[inline(always)]
pub(crate) fn level() -> Level {
    #[cfg(test)]
    if let Some(level) = tests::LEVEL.get() {
        return level;
    }
    Level::new()
}

/// An id as a column's number.
#[inline(always)]
pub(crate) fn number_of(id: Id) -> u64 {
    id.bits() << Flags::BITS
}

#[inline(always)]
pub(crate) fn id_of(number: u64) -> Id {
    Id::from_bits(number >> Flags::BITS)
}

/// The bits that `number` needs.
#[inline(always)]
fn width_of(number: u64) -> usize {
    (u64::BITS - number.leading_zeros()) as usize
}

/// Where the parts of a column lie in a block's bytes, which each of its methods is given again.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Column {
    shape: Shape,
    /// Where the list starts, or 0 if there is none.
    list: usize,
    widths: usize,
    bases: usize,
    base_width: usize,
    groups: usize,
    /// The first byte after the column.
    pub end: usize,
}

/// How one group is stored.
#[derive(Clone, Copy, Default)]
struct Frame {
    base: u64,
    width: usize,
    has_steps: bool,
}

impl Column {
    /// One that has the same `number` in all rows, and so needs no bytes.
    #[inline]
    pub fn constant(number: u64) -> Self {
        Self { shape: Shape::of(number), ..Self::default() }
    }

    /// The column of 1 to [`ROWS_MAX`] `rows` that begins at `start`, unless the bytes end before it does.
    #[inline(always)]
    pub fn at(bytes: &[u8], start: usize, rows: usize) -> Option<Self> {
        let word = u64::from_le_bytes(*bytes.get(start..)?.first_chunk()?);
        let (shape, groups) = (Shape::of(word), rows.div_ceil(GROUP_ROWS));
        let mut column = Self { shape, widths: start + 8, base_width: shape.width, ..Self::default() };
        if shape.width == 0 {
            return Some(Self { end: start + 8, ..column });
        }
        if word & HAS_LIST != 0 {
            let last_place = *bytes.get(start + 8)?;
            (column.list, column.base_width) = (start + 9, width_of(last_place.into()));
            column.widths = column.list + ((usize::from(last_place) + 1) * shape.width).div_ceil(8);
        }
        column.bases = column.widths + 2 * groups;
        column.groups = column.bases + (groups * column.base_width).div_ceil(8);
        let (last_start, last) = column.frame(bytes, groups - 1);
        column.end = last_start + ((rows - (groups - 1) * GROUP_ROWS) * last.width).div_ceil(8);
        (column.end <= bytes.len()).then_some(column)
    }

    /// Where a group starts, and its frame.
    #[inline(always)]
    fn frame(&self, bytes: &[u8], group: usize) -> (usize, Frame) {
        let sums = read_one(bytes, 8 * (self.widths + 2 * group - 2), 32) as usize;
        let (before, own) = (if group == 0 { 0 } else { sums % HAS_STEPS }, sums >> 16);
        let frame = Frame {
            base: read_one(bytes, 8 * self.bases + group * self.base_width, self.base_width),
            width: (own % HAS_STEPS).wrapping_sub(before).min(NUMBER_BITS),
            has_steps: own >= HAS_STEPS,
        };
        (self.groups + before * (GROUP_ROWS / 8), frame)
    }

    #[inline(always)]
    fn listed(&self, bytes: &[u8], place: u64) -> u64 {
        read_one(bytes, 8 * self.list + usize::from(place as u8) * self.shape.width, self.shape.width)
    }

    /// The number in `row`, which must be the first of its group unless these are [`Numbers::Labels`].
    #[inline(always)]
    pub fn get(&self, bytes: &[u8], row: usize) -> u64 {
        if self.shape.width == 0 {
            return self.shape.whole_one(0);
        }
        let (start, Frame { base, width, .. }) = self.frame(bytes, row / GROUP_ROWS);
        let stored = base + read_one(bytes, 8 * start + row % GROUP_ROWS * width, width);
        self.shape.whole_one(if self.list == 0 { stored } else { self.listed(bytes, stored) })
    }

    /// The first number of each group of so many `rows`, if they rise and have no list, and then `u64::MAX`.
    #[inline(always)]
    pub fn firsts<S: Simd>(&self, simd: S, bytes: &[u8], rows: usize, firsts: &mut [u64; GROUPS_MAX]) {
        let bases = lanes::read::<S, { GROUPS_MAX / LANES }>(simd, bytes, self.bases, self.base_width);
        let mut starts = u64x8::from_fn(simd, |group| (group * GROUP_ROWS) as u64);
        for (numbers, firsts) in
            self.shape.whole(simd, bases).into_iter().zip(firsts.as_chunks_mut::<LANES>().0)
        {
            starts.simd_lt(rows as u64).select(numbers, u64x8::splat(simd, u64::MAX)).store_slice(firsts);
            starts += (LANES * GROUP_ROWS) as u64;
        }
    }

    /// The numbers of one group. Those beyond the last row mean nothing.
    #[inline(always)]
    fn group<S: Simd>(&self, simd: S, bytes: &[u8], group: usize) -> Group<S> {
        if self.shape.width == 0 {
            return [u64x8::splat(simd, self.shape.whole_one(0)); _];
        }
        let mut vectors = self.stored(simd, bytes, group);
        if self.list != 0 {
            vectors = lanes::gather(simd, &bytes[self.list..], vectors, self.shape.width);
        }
        self.shape.whole(simd, vectors)
    }

    /// The same as dense numbers, or as places in the list.
    #[inline(always)]
    fn stored<S: Simd>(&self, simd: S, bytes: &[u8], group: usize) -> Group<S> {
        let (start, Frame { base, width, has_steps }) = self.frame(bytes, group);
        let mut vectors = lanes::read(simd, bytes, start, width);
        if has_steps {
            vectors = lanes::sums(simd, vectors);
        }
        for vector in &mut vectors {
            *vector += base;
        }
        vectors
    }

    /// Replaces `numbers` with those of its `rows`.
    pub fn unpack(&self, bytes: &[u8], rows: usize, numbers: &mut Vec<u64>) {
        numbers.resize(rows.next_multiple_of(GROUP_ROWS), 0);
        let groups = numbers.as_chunks_mut().0.iter_mut().enumerate();
        dispatch!(level(), simd => if self.list == 0 {
            for (group, numbers) in groups {
                lanes::store(self.group(simd, bytes, group), numbers);
            }
        } else {
            let (mut list, width) = ([0; 1 << u8::BITS], self.shape.width);
            for group in 0..=usize::from(bytes[self.list - 1]) / GROUP_ROWS {
                let dense = lanes::read(simd, bytes, self.list + group * width * (GROUP_ROWS / 8), width);
                lanes::store(self.shape.whole(simd, dense), &mut list.as_chunks_mut().0[group]);
            }
            for (group, numbers) in groups {
                lanes::store(self.stored(simd, bytes, group), numbers);
                numbers.iter_mut().for_each(|number| *number = list[usize::from(*number as u8)]);
            }
        });
        numbers.truncate(rows);
    }

    /// Takes a column of so many `rows` off the start of `bytes`, and unpacks it.
    pub fn take(bytes: &mut &[u8], rows: usize, numbers: &mut Vec<u64>) -> Option<()> {
        let column = Self::at(bytes, 0, rows)?;
        column.unpack(bytes, rows, numbers);
        *bytes = &bytes[column.end..];
        Some(())
    }
}
