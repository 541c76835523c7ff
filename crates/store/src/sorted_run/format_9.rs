//! Reads the blocks of entries that segments of format 9 have. Nothing writes them any more.
//!
//! Each entry is a record of fixed width: its key, value and flags, each as the distance from the block's least, without the
//! low bits that all of them share. The births may follow. If the values are listed last, a record has only a place in that list.

use serde::{Deserialize, Serialize};

use super::block::{BlockHeader, gallop};
use crate::{
    Entry, Flags, Id,
    columns::{ROWS_MAX, read_one},
};

const PADDING_BYTES: usize = 8;

/// What the table of contents has for each block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct RecordsHeader {
    /// The least value and the least flags. The least key is that of the block's first entry.
    value_base: u64,
    flags_base: u8,
    shifts: [u8; 3],
    widths: [u8; 3],
    entries: u16,
    /// The length of the list of values, or 0 if there is none.
    listed: u8,
    birth_base: u32,
    birth_width: u8,
    weight_through: i64,
}

impl RecordsHeader {
    /// Whether a block can be unpacked with this header, whatever is in it.
    pub fn is_sound(&self) -> bool {
        let column_fits = |c: usize, bits| u32::from(self.widths[c]) + u32::from(self.shifts[c]) <= bits;
        (column_fits(0, Id::BITS) && column_fits(1, Id::BITS) && column_fits(2, Flags::BITS))
            && self.value_base <= Id::MAX.bits()
            && (1..=ROWS_MAX).contains(&self.entries.into())
            && u32::from(self.birth_width) <= u32::BITS
    }

    pub fn summary(&self) -> BlockHeader {
        let varying = if self.widths[2] == 0 { 0 } else { u8::MAX << self.shifts[2] };
        BlockHeader {
            entries: self.entries,
            key_bits: self.widths[0] + self.shifts[0],
            possible_flags: Flags(self.flags_base | varying),
            weight_through: self.weight_through,
        }
    }
}

/// How one block is laid out.
#[derive(Clone, Copy, Debug)]
pub(super) struct Records {
    header: RecordsHeader,
    first: Entry,
    /// Those of a record's fields.
    widths: [usize; 3],
    /// The bits at which these start.
    births: usize,
    list: usize,
}

impl Records {
    /// For the block that begins with `first`, unless its `bytes` do not fit its `header`.
    pub fn of(header: RecordsHeader, first: Entry, bytes: &[u8]) -> Option<Self> {
        let place_width = header.listed.checked_sub(1).map(|last| (u8::BITS - last.leading_zeros()) as u8);
        let widths =
            [header.widths[0], place_width.unwrap_or(header.widths[1]), header.widths[2]].map(usize::from);
        let bits_for = |each: usize| (each * usize::from(header.entries)).next_multiple_of(8);
        let births = bits_for(widths.iter().sum());
        let list = births + bits_for(header.birth_width.into());
        let end = list + usize::from(header.listed) * usize::from(header.widths[1]);
        (end.div_ceil(8) + PADDING_BYTES == bytes.len()).then_some(Self {
            header,
            first,
            widths,
            births,
            list,
        })
    }

    #[inline(never)]
    pub fn entry(&self, bytes: &[u8], index: usize) -> Entry {
        let (
            RecordsHeader { value_base, flags_base, shifts, listed, .. },
            [key_bits, value_bits, flags_bits],
        ) = (self.header, self.widths);
        let start = index * (key_bits + value_bits + flags_bits);
        let key = self.first.key().bits() + (read_one(bytes, start, key_bits) << shifts[0]);
        let mut value = read_one(bytes, start + key_bits, value_bits);
        if listed > 0 {
            let width = usize::from(self.header.widths[1]);
            value = read_one(bytes, self.list + value as usize * width, width);
        }
        let flags =
            u64::from(flags_base) + (read_one(bytes, start + key_bits + value_bits, flags_bits) << shifts[2]);
        Entry::new(
            self.first.predicate(),
            Id::from_bits(key),
            Id::from_bits(value_base + (value << shifts[1])),
        )
        .with(Entry::from_bits(flags.into()).flags())
    }

    /// As [`Block::find`](super::block::Block::find), for a `target` of this block's predicate.
    pub fn find(&self, bytes: &[u8], from: usize, target: Entry) -> usize {
        let (entries, record_bits) = (self.header.entries.into(), self.widths.iter().sum::<usize>());
        let key =
            target.key().bits().saturating_sub(self.first.key().bits()).div_ceil(1 << self.header.shifts[0]);
        let first = gallop(from, entries, |index| read_one(bytes, index * record_bits, self.widths[0]) < key);
        gallop(first, entries, |index| self.entry(bytes, index) < target)
    }

    pub fn birth(&self, bytes: &[u8], index: usize) -> u32 {
        let width = usize::from(self.header.birth_width);
        let distance = read_one(bytes, self.births + index * width, width) as u32;
        if distance == 0 { 0 } else { self.header.birth_base.saturating_add(distance) }
    }
}
