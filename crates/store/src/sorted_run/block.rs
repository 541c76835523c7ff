//! The format of a sorted run's blocks.
//!
//! A block holds up to 512 entries of one predicate. Each entry is a record of fixed width: its key, value
//! and flags, each as the distance from the block's least, without the low bits that all of them share.
//! The entries' [births](super::births) may follow. If the entries have few distinct values, such as classes, those are listed last, and a
//! record has only a place in that list.

use std::{borrow::Cow, hint::select_unpredictable};

use serde::{Deserialize, Serialize};

use super::{
    SortedRun,
    wanted::{HASH_FACTORS, hash},
};
use crate::{Entry, Flags, Id, blocks::ReadAhead};

pub(super) const BLOCK_ENTRIES: usize = 512;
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
    /// The length of the list of values, or 0 if there is none.
    pub listed: u8,
    pub birth_base: u32,
    pub birth_width: u8,
    /// The sum of [`Entry::weight`] over this block and all before it.
    pub weight_through: i64,
}

impl BlockHeader {
    /// Whether a block of the right [length](Self::bytes) can be unpacked with this header, whatever is in it.
    pub fn is_sound(&self) -> bool {
        let column_fits = |c: usize, bits| u32::from(self.widths[c]) + u32::from(self.shifts[c]) <= bits;
        (column_fits(0, Id::BITS) && column_fits(1, Id::BITS) && column_fits(2, Flags::BITS))
            && self.value_base <= Id::MAX.bits()
            && (1..=BLOCK_ENTRIES).contains(&self.entries.into())
            && u32::from(self.birth_width) <= u32::BITS
    }

    #[inline]
    fn bytes(&self) -> usize {
        self.list_start()
            + (usize::from(self.listed) * usize::from(self.widths[1])).div_ceil(8)
            + PADDING_BYTES
    }

    /// The bits of each field of a record.
    #[inline]
    pub fn field_widths(&self) -> [u8; 3] {
        let place_width = self.listed.checked_sub(1).map(|last| (u8::BITS - last.leading_zeros()) as u8);
        [self.widths[0], place_width.unwrap_or(self.widths[1]), self.widths[2]]
    }

    /// The bytes of the records and the births.
    #[inline]
    fn list_start(&self) -> usize {
        let record_bits = self.field_widths().into_iter().map(usize::from).sum();
        self.bytes_for(record_bits) + self.bytes_for(self.birth_width.into())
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
    layout: RecordLayout,
    pub entries: usize,
}

/// How a block's records are laid out.
#[derive(Clone, Copy, Debug, Default)]
struct RecordLayout {
    predicate: Id,
    bases: [u64; 3],
    masks: [u64; 3],
    shifts: [u8; 3],
    /// Where each field starts within a record.
    offsets: [usize; 3],
    record_bits: usize,
    list: Option<ValueList>,
}

#[derive(Clone, Copy, Debug)]
struct ValueList {
    first_bit: usize,
    last_place: u64,
    width: usize,
}

impl RecordLayout {
    /// The field that `bits` start with, in a block of `bytes`.
    #[inline(always)]
    fn field(&self, bytes: &[u8], bits: u64, column: usize) -> u64 {
        self.bases[column] + (self.distance(bytes, bits, column) << self.shifts[column])
    }

    /// The same as it is stored.
    #[inline(always)]
    fn distance(&self, bytes: &[u8], bits: u64, column: usize) -> u64 {
        let stored = bits & self.masks[column];
        match self.list {
            Some(ValueList { first_bit, last_place, width }) if column == 1 => {
                bits_from(bytes, first_bit + stored.min(last_place) as usize * width) & ((1 << width) - 1)
            }
            _ => stored,
        }
    }
}

/// At least [`WORD_BITS_MAX`] of them.
#[inline(always)]
fn bits_from(bytes: &[u8], bit: usize) -> u64 {
    u64::from_le_bytes(bytes[bit / 8..bit / 8 + 8].try_into().expect("eight bytes")) >> (bit % 8)
}

impl<'a> Block<'a> {
    pub fn open(run: &'a SortedRun, index: usize, ahead: &mut ReadAhead) -> Self {
        let (header, first) = (run.headers.at(index), run.firsts.at(index));
        let [key_bits, value_bits, flags_bits] = header.field_widths().map(usize::from);
        let layout = RecordLayout {
            predicate: first.predicate(),
            bases: [first.key().bits(), header.value_base, u64::from(header.flags_base)],
            masks: header.field_widths().map(|width| (1 << width) - 1),
            shifts: header.shifts,
            offsets: [0, key_bits, key_bits + value_bits],
            record_bits: key_bits + value_bits + flags_bits,
            list: header.listed.checked_sub(1).map(|last| ValueList {
                first_bit: 8 * header.list_start(),
                last_place: last.into(),
                width: header.widths[1].into(),
            }),
        };
        let bytes = run.blocks.get_next(index, ahead);
        if bytes.len() != header.bytes() {
            run.blocks.refuse("a block does not fit its header");
        }
        Self { bytes, layout, entries: usize::from(header.entries) }
    }

    #[inline(always)]
    fn field(&self, index: usize, column: usize) -> u64 {
        let bit = index * self.layout.record_bits + self.layout.offsets[column];
        self.layout.field(&self.bytes, bits_from(&self.bytes, bit), column)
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
            let field = |column: usize| layout.field(bytes, record >> layout.offsets[column], column);
            Entry::from_columns(layout.predicate, [layout.field(bytes, record, 0), field(1), field(2)])
        }));
    }

    /// The index and the [`hash`] of each entry from `from` on.
    #[inline(always)]
    pub fn hashes(&self, from: usize) -> impl Iterator<Item = (usize, u64)> {
        let (bytes, layout @ RecordLayout { predicate, bases, shifts, offsets, record_bits, .. }) =
            (&self.bytes[..], self.layout);
        let base = hash([predicate.bits(), bases[0], bases[1]]);
        let factors = [HASH_FACTORS[1] << shifts[0], HASH_FACTORS[2] << shifts[1]];
        (from..self.entries).map(move |index| {
            let record = bits_from(bytes, index * record_bits);
            let value = match record_bits <= WORD_BITS_MAX {
                true => record >> offsets[1],
                false => bits_from(bytes, index * record_bits + offsets[1]),
            };
            let term =
                |bits, column: usize| layout.distance(bytes, bits, column).wrapping_mul(factors[column]);
            (index, base.wrapping_add(term(record, 0)).wrapping_add(term(value, 1)))
        })
    }

    /// The first entry from `from` on that is at or after the bare `target`, which is not before the block.
    #[inline]
    pub fn find(&self, from: usize, target: Entry) -> usize {
        if target.predicate() != self.layout.predicate {
            return self.entries;
        }
        let [key, value, _] = target.columns();
        let RecordLayout { bases, masks, shifts, record_bits, .. } = self.layout;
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
