//! Columns of numbers. Each number is stored as its distance from the column's least, in as few bits as the largest
//! needs.
//!
//! An id takes two columns, its partition and the rest, since each varies far less than the whole. Quads are stored in
//! this format, and entries are sent in it. Unlike a [`SortedRun`](crate::SortedRun) it cannot be searched, but it is
//! smaller, above all for few entries.

use std::mem;

use crate::{Entry, Flags, Id, PARTITIONS_MAX};

pub const ROWS_MAX: usize = 256;
const PARTITION_BITS: u32 = PARTITIONS_MAX.ilog2();
/// What [`upper`] has below the two bits of a term's kind.
const SEQUENCE_BITS: u32 = Id::BITS - PARTITION_BITS - 2;
/// How many bits fit in eight bytes, wherever in the first of them they start.
const WORD_BITS_MAX: u32 = 56;

type Column = [u32; ROWS_MAX];

/// An id without its partition.
pub fn upper(id: Id) -> u32 {
    (id.bits() >> PARTITION_BITS) as u32
}

pub fn id(upper: u32, partition: u32) -> Id {
    Id::from_bits(u64::from(upper) << PARTITION_BITS | u64::from(partition))
}

impl Entry {
    /// Sorted `entries` as a message.
    pub fn pack(entries: &[Self]) -> Vec<u8> {
        let mut out = Vec::new();
        entries.chunks(ROWS_MAX).for_each(|rows| write_entries(rows, &mut out));
        out.shrink_to_fit();
        out
    }

    /// What [`Entry::pack`] wrote, unless the bytes are plainly something else.
    pub fn unpack(mut bytes: &[u8]) -> Option<Vec<Self>> {
        let mut entries = Vec::with_capacity(bytes.len() / 4);
        while !bytes.is_empty() {
            read_entries(&mut bytes, &mut entries)?;
        }
        Some(entries)
    }
}

/// Appends a block of 1 to [`ROWS_MAX`] sorted entries. It lists their predicates once, and has the steps from key to key.
pub fn write_entries(rows: &[Entry], out: &mut Vec<u8>) {
    let groups = Vec::from_iter(rows.chunk_by(|a, b| a.predicate() == b.predicate()));
    out.extend([rows.len(), groups.len()].map(|count| (count - 1) as u8));
    write(&groups, out, |group| group.len() as u32);
    write(&groups, out, |group| upper(group[0].predicate()));
    write(&groups, out, |group| group[0].predicate().partition() as u32);
    write(&groups, out, |group| upper(group[0].key()));

    let mut last = rows[0];
    write(rows, out, |&entry| {
        let last = mem::replace(&mut last, entry);
        if last.predicate() == entry.predicate() { upper(entry.key()) - upper(last.key()) } else { 0 }
    });
    let varying = Entry::from_bits(rows.iter().fold(0, |bits, entry| bits | entry.bits() ^ rows[0].bits()));
    write_bits(rows, varying, out, |entry| entry.key().partition() as u32);
    write_bits(rows, varying, out, |entry| upper(entry.value()) >> SEQUENCE_BITS);
    write_bits(rows, varying, out, |entry| upper(entry.value()) % (1 << SEQUENCE_BITS));
    write_bits(rows, varying, out, |entry| entry.value().partition() as u32);
    write_bits(rows, varying, out, |entry| entry.flags().0.into());
}

/// Writes the column of some `bits` of the entries. If none of those is `varying`, one row gives the same bytes as all.
fn write_bits(rows: &[Entry], varying: Entry, out: &mut Vec<u8>, bits: impl Fn(&Entry) -> u32) {
    write(if bits(&varying) == 0 { &rows[..1] } else { rows }, out, bits);
}

/// Takes one such block off the start of `bytes`, and appends what it holds to `entries`.
pub fn read_entries(bytes: &mut &[u8], entries: &mut Vec<Entry>) -> Option<()> {
    let [rows, groups] = take(bytes)?.map(|count| usize::from(count) + 1);
    let [sizes, predicates, predicate_partitions, first_keys] = read_columns(bytes, groups)?;
    let [steps, key_partitions, kinds, sequences, value_partitions, flags] = read_columns(bytes, rows)?;
    let mut left = 0..rows;
    for group in 0..groups {
        let (predicate, mut key) = (id(predicates[group], predicate_partitions[group]), first_keys[group]);
        entries.extend(left.by_ref().take(sizes[group] as usize).map(|row| {
            key = key.wrapping_add(steps[row]);
            let value = id(kinds[row] << SEQUENCE_BITS | sequences[row], value_partitions[row]);
            Entry::new(predicate, id(key, key_partitions[row]), value).with(Flags(flags[row] as u8))
        }));
    }
    Some(())
}

/// A column is its least number, its width, and the bits.
pub fn write<T>(rows: &[T], out: &mut Vec<u8>, mut number: impl FnMut(&T) -> u32) {
    let mut column: Column = [0; ROWS_MAX];
    let column = &mut column[..rows.len()];
    column.iter_mut().zip(rows).for_each(|(place, row)| *place = number(row));
    let (least, most) = column.iter().fold((u32::MAX, 0), |(least, most), &it| (it.min(least), it.max(most)));
    let width = u32::BITS - (most - least).leading_zeros();
    *out = postcard::to_extend(&(least, width as u8), mem::take(out)).expect("a vector takes any number");
    if width == 0 {
        return;
    }
    // Bits are written a whole word at a time, and the next word overwrites all that were not needed.
    let (mut at, end) = (out.len(), out.len() + (rows.len() * width as usize).div_ceil(8));
    out.resize(end + 8, 0);
    let (out_bytes, mut word, mut filled) = (&mut out[..], 0_u64, 0);
    for numbers in column.chunks((WORD_BITS_MAX / width) as usize) {
        word |= numbers.iter().rfold(0, |bits, number| bits << width | u64::from(number - least)) << filled;
        filled += width * numbers.len() as u32;
        out_bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        at += filled as usize / 8;
        word >>= filled & !7;
        filled %= 8;
    }
    out.truncate(end);
}

pub fn read_columns<const N: usize>(bytes: &mut &[u8], rows: usize) -> Option<[Column; N]> {
    let (mut columns, mut padded) = ([[0; ROWS_MAX]; N], [0; size_of::<Column>() + 8]);
    for column in &mut columns {
        let ((least, width), rest) = postcard::take_from_bytes::<(u32, u8)>(bytes).ok()?;
        let width = usize::from(width);
        *bytes = rest;
        let bits = bytes.split_off(..(rows * width).div_ceil(8)).filter(|_| width <= 32)?;
        padded[..bits.len()].copy_from_slice(bits);
        column[..rows].fill(least);
        for (row, number) in column[..if width == 0 { 0 } else { rows }].iter_mut().enumerate() {
            let word = u64::from_le_bytes(*padded[row * width / 8..].first_chunk()?) >> (row * width % 8);
            *number = least.wrapping_add((word & ((1 << width) - 1)) as u32);
        }
    }
    Some(columns)
}

pub fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
