//! The format of a run's blocks.
//!
//! A block holds up to 256 entries of one predicate. Each entry is a record of fixed width: its key, value
//! and flags, each as the distance from the block's least, without the low bits that all of them share.
//! The entries' [births](super::births) may follow.

use std::{borrow::Cow, hint::select_unpredictable};

use serde::{Deserialize, Serialize};

use super::{
    SortedRun,
    wanted::{HASH_FACTORS, hash},
};
use crate::{Entry, Flags, Id, blocks::ReadAhead};

pub(super) const BLOCK_ENTRIES: usize = 256;
/// A field is read as eight bytes, so the last one needs some after it.
pub(super) const PADDING_BYTES: usize = 8;
/// How many bits fit in eight bytes, wherever in the first of them they start.
pub(super) const WORD_BITS_MAX: usize = 56;

/// How to unpack one block.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct BlockHeader {
    /// The least value and the least flags. The least key is that of the block's first entry.
    pub value_base: u64,
    pub flags_base: u8,
    pub shifts: [u8; 3],
    pub widths: [u8; 3],
    pub entries: u16,
    pub birth_base: u32,
    pub birth_width: u8,
    /// The sum of [`Entry::weight`] over this block and all before it.
    pub weight_through: i64,
}

impl BlockHeader {
    /// Whether a block of `bytes` can be unpacked with this header, whatever is in it.
    pub fn fits(&self, bytes: u64) -> bool {
        let column_fits = |c: usize, bits| u32::from(self.widths[c]) + u32::from(self.shifts[c]) <= bits;
        let record_bits: usize = self.widths.iter().map(|&width| usize::from(width)).sum();
        (column_fits(0, Id::BITS) && column_fits(1, Id::BITS) && column_fits(2, Flags::BITS))
            && self.value_base <= Id::MAX.bits()
            && (1..=BLOCK_ENTRIES).contains(&self.entries.into())
            && u32::from(self.birth_width) <= u32::BITS
            && (self.bytes_for(record_bits) + self.bytes_for(self.birth_width.into()) + PADDING_BYTES) as u64
                == bytes
    }

    /// The bytes that so many `bits` for each entry take.
    #[inline]
    fn bytes_for(&self, bits: usize) -> usize {
        (bits * usize::from(self.entries)).div_ceil(8)
    }

    /// True only if the whole block, which begins with `first`, lies before `target`. That must not be before `first`.
    #[inline]
    pub fn ends_before(&self, first: Entry, target: Entry) -> bool {
        target.predicate() != first.predicate()
            || (target.key().bits() - first.key().bits()) >> (self.widths[0] + self.shifts[0]) > 0
    }

    /// Every flag that some entry of the block has, and perhaps more.
    pub fn possible_flags(&self) -> Flags {
        let varying = if self.widths[2] == 0 { 0 } else { u8::MAX << self.shifts[2] };
        Flags(self.flags_base | varying)
    }
}

/// One block, ready to be read.
#[derive(Debug, Default)]
pub(super) struct Block<'a> {
    bytes: Cow<'a, [u8]>,
    layout: Record,
    pub entries: usize,
}

/// How a block's records are laid out.
#[derive(Clone, Copy, Debug, Default)]
struct Record {
    predicate: Id,
    bases: [u64; 3],
    masks: [u64; 3],
    shifts: [u8; 3],
    /// Where each field starts within a record.
    offsets: [usize; 3],
    record_bits: usize,
}

impl Record {
    /// The field that `bits` start with.
    #[inline(always)]
    fn field(&self, bits: u64, column: usize) -> u64 {
        self.bases[column] + ((bits & self.masks[column]) << self.shifts[column])
    }
}

/// At least [`WORD_BITS_MAX`] of them.
#[inline(always)]
fn bits_from(bytes: &[u8], bit: usize) -> u64 {
    u64::from_le_bytes(bytes[bit / 8..bit / 8 + 8].try_into().expect("eight bytes")) >> (bit % 8)
}

impl<'a> Block<'a> {
    pub fn open(run: &'a SortedRun, index: usize, ahead: &mut ReadAhead) -> Self {
        let (header, first) = (&run.headers[index], run.firsts[index]);
        let [key_bits, value_bits, flags_bits] = header.widths.map(usize::from);
        let layout = Record {
            predicate: first.predicate(),
            bases: [first.key().bits(), header.value_base, u64::from(header.flags_base)],
            masks: header.widths.map(|width| (1 << width) - 1),
            shifts: header.shifts,
            offsets: [0, key_bits, key_bits + value_bits],
            record_bits: key_bits + value_bits + flags_bits,
        };
        Self { bytes: run.blocks.get_next(index, ahead), layout, entries: usize::from(header.entries) }
    }

    #[inline(always)]
    fn field(&self, index: usize, column: usize) -> u64 {
        let bit = index * self.layout.record_bits + self.layout.offsets[column];
        self.layout.field(bits_from(&self.bytes, bit), column)
    }

    #[inline(always)]
    pub fn entry(&self, index: usize) -> Entry {
        Entry::from_columns(
            self.layout.predicate,
            [self.field(index, 0), self.field(index, 1), self.field(index, 2)],
        )
    }

    /// The birth that is stored for an entry, given the block's `header`.
    #[inline]
    pub fn birth(&self, header: &BlockHeader, index: usize) -> u32 {
        let bit = 8 * header.bytes_for(self.layout.record_bits) + index * usize::from(header.birth_width);
        let distance = (bits_from(&self.bytes, bit) % (1 << header.birth_width)) as u32;
        if distance == 0 { 0 } else { header.birth_base.saturating_add(distance) }
    }

    pub fn unpack_into(&self, from: usize, all: &mut Vec<Entry>) {
        // As copies they stay in registers.
        let (bytes, layout) = (&self.bytes[..], self.layout);
        if layout.record_bits > WORD_BITS_MAX {
            return all.extend((from..self.entries).map(|index| self.entry(index)));
        }
        all.extend((from..self.entries).map(move |index| {
            let record = bits_from(bytes, index * layout.record_bits);
            let field = |column: usize| layout.field(record >> layout.offsets[column], column);
            Entry::from_columns(layout.predicate, [layout.field(record, 0), field(1), field(2)])
        }));
    }

    /// The index and the [`hash`] of each entry from `from` on.
    #[inline(always)]
    pub fn hashes(&self, from: usize) -> impl Iterator<Item = (usize, u64)> {
        let (bytes, Record { predicate, bases, masks, shifts, offsets, record_bits }) =
            (&self.bytes[..], self.layout);
        let base = hash([predicate.bits(), bases[0], bases[1]]);
        let factors = [HASH_FACTORS[1] << shifts[0], HASH_FACTORS[2] << shifts[1]];
        (from..self.entries).map(move |index| {
            let record = bits_from(bytes, index * record_bits);
            let value = match record_bits <= WORD_BITS_MAX {
                true => record >> offsets[1],
                false => bits_from(bytes, index * record_bits + offsets[1]),
            };
            let terms =
                [(record & masks[0]).wrapping_mul(factors[0]), (value & masks[1]).wrapping_mul(factors[1])];
            (index, base.wrapping_add(terms[0]).wrapping_add(terms[1]))
        })
    }

    /// The first entry from `from` on that is at or after the bare `target`, which is not before the block.
    #[inline]
    pub fn find(&self, from: usize, target: Entry) -> usize {
        if target.predicate() != self.layout.predicate {
            return self.entries;
        }
        let [key, value, _] = target.columns();
        let Record { bases, masks, shifts, record_bits, .. } = self.layout;
        let (bytes, packed_key) = (&self.bytes[..], (key - bases[0] + (1 << shifts[0]) - 1) >> shifts[0]);
        let first =
            gallop(from, self.entries, |index| bits_from(bytes, index * record_bits) & masks[0] < packed_key);
        if value <= bases[1] {
            return first;
        }
        gallop(first, self.entries, |index| self.field(index, 0) == key && self.field(index, 1) < value)
    }
}

/// The first index in `from..to` that is not `below`, in time logarithmic in its distance from `from`.
#[inline(always)]
pub fn gallop(mut from: usize, to: usize, below: impl Fn(usize) -> bool) -> usize {
    let mut step = 1;
    while from + step <= to && below(from + step - 1) {
        from += step;
        step *= 2;
    }
    while step > 1 {
        step /= 2;
        let further = (from + step).min(to);
        from = select_unpredictable(below(further - 1), further, from);
    }
    from
}
