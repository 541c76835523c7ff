//! Entries as columns: one of keys, and one of values with their flags.
//!
//! A message is blocks that begin with their number of rows and a column of predicates. A predicate with many entries gets
//! blocks of its own, which from there on are just those of a [`SortedRun`](crate::SortedRun).

use std::ops::Range;

use fearless_simd::{dispatch, prelude::*, u64x8};

use super::{
    Column, FLAG_BITS, GROUP_ROWS, Numbers, Packer, ROWS_MAX,
    lanes::{Group, LANES},
    level, number_of,
};
use crate::{Entry, Flags, Id, gallop};

const _: () = assert!(cfg!(target_endian = "little"), "an entry is read as its low word and its high one");

/// Predicates with fewer entries than this share blocks.
pub(super) const OWN_ROWS_MIN: usize = 24;

impl Entry {
    /// Sorted `entries` as a message.
    pub fn pack(entries: &[Self]) -> Vec<u8> {
        let mut out = Vec::with_capacity(4 * entries.len());
        Packer::default().blocks(entries, &mut out);
        out.shrink_to_fit();
        out
    }

    /// What [`Entry::pack`] wrote, unless the bytes are plainly something else.
    pub fn unpack(mut bytes: &[u8]) -> Option<Vec<Self>> {
        let mut entries = Vec::with_capacity(bytes.len() / 2);
        while !bytes.is_empty() {
            read_entries(&mut bytes, &mut entries)?;
        }
        Some(entries)
    }
}

impl Packer {
    /// Appends the two columns of 1 to [`ROWS_MAX`] entries of one predicate. Returns the flags that some have and others lack,
    /// or nothing if the triples do not rise.
    pub fn keys_and_values(&mut self, entries: &[Entry], out: &mut Vec<u8>) -> Option<Flags> {
        let (varying, is_rising) = self.split(entries);
        self.finish(1, (entries.len(), varying[1]), Numbers::Rising, out);
        self.finish(2, (entries.len(), varying[2]), Numbers::Any, out);
        is_rising.then_some(Entry::from_bits(varying[2].into()).flags())
    }

    /// Takes `entries` apart into predicates, keys and values. Returns the bits in which each of those differ, and whether the
    /// triples rise.
    fn split(&mut self, entries: &[Entry]) -> ([u64; 3], bool) {
        self.numbers.iter_mut().for_each(|it| it.resize(entries.len().next_multiple_of(LANES), 0));
        dispatch!(level(), simd => split(simd, entries, &mut self.numbers))
    }

    /// Appends the blocks of `entries`, which pack best if they are sorted.
    pub fn blocks(&mut self, mut entries: &[Entry], out: &mut Vec<u8>) {
        while !entries.is_empty() {
            let next = &entries[..entries.len().min(ROWS_MAX)];
            let end_of = |start: usize| {
                gallop(start + 1, next.len(), |it| next[it].predicate() == next[start].predicate())
            };
            let mut end = end_of(0);
            if end < OWN_ROWS_MIN {
                while end < next.len() && end_of(end) - end < OWN_ROWS_MIN {
                    end = end_of(end);
                }
            }
            let rows = entries.split_off(..end).expect("a place among them");
            let (varying, _) = self.split(rows);
            self.finish_message(rows.len(), varying, out);
        }
    }

    /// Appends a message's block of the `rows` that have been split.
    pub(super) fn finish_message(&mut self, rows: usize, varying: [u64; 3], out: &mut Vec<u8>) {
        out.extend((rows as u16).to_le_bytes());
        for (place, kind) in [Numbers::Any, Numbers::Rising, Numbers::Any].into_iter().enumerate() {
            self.finish(place, (rows, varying[place]), kind, out);
        }
    }
}

/// Takes a number of rows off the start of `bytes`.
pub(crate) fn take_count(bytes: &mut &[u8]) -> Option<usize> {
    let rows = u16::from_le_bytes(bytes.split_off(..2)?.try_into().ok()?);
    Some(rows.into()).filter(|rows| (1..=ROWS_MAX).contains(rows))
}

/// Takes one of those blocks off the start of `bytes`, and appends what it holds to `entries`.
pub(crate) fn read_entries(bytes: &mut &[u8], entries: &mut Vec<Entry>) -> Option<()> {
    let rows = take_count(bytes)?;
    let predicates = Column::at(bytes, 0, rows)?;
    let keys = Column::at(bytes, predicates.end, rows)?;
    let values = Column::at(bytes, keys.end, rows)?;
    append_entries(bytes, &predicates, [&keys, &values], 0..rows, entries);
    *bytes = &bytes[values.end..];
    Some(())
}

/// Appends the entries that some `rows` of three columns make up.
pub(crate) fn append_entries(
    bytes: &[u8],
    predicates: &Column,
    [keys, values]: [&Column; 2],
    rows: Range<usize>,
    entries: &mut Vec<Entry>,
) {
    let mut joined = [Entry::default(); GROUP_ROWS];
    dispatch!(level(), simd => for group in rows.start / GROUP_ROWS..rows.end.div_ceil(GROUP_ROWS) {
        let [keys, values] = [keys.group(simd, bytes, group), values.group(simd, bytes, group)];
        join(predicates.group(simd, bytes, group), keys, values, &mut joined);
        let start = group * GROUP_ROWS;
        if rows.start <= start && start + GROUP_ROWS <= rows.end {
            entries.extend_from_slice(&joined);
        } else {
            entries.extend_from_slice(&joined[rows.start.saturating_sub(start)..GROUP_ROWS.min(rows.end - start)]);
        }
    });
}

#[inline(always)]
fn join<S: Simd>(predicates: Group<S>, keys: Group<S>, values: Group<S>, entries: &mut [Entry; GROUP_ROWS]) {
    for (place, entries) in entries.as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
        let low = values[place] | keys[place] << Id::BITS;
        let high = keys[place] >> (u64::BITS - Id::BITS) | predicates[place] << (2 * Id::BITS - u64::BITS);
        let (first, second) = low.interleave(high);
        *entries = bytemuck::cast([first.to_array(), second.to_array()]);
    }
}

#[inline(always)]
fn split<S: Simd>(simd: S, entries: &[Entry], numbers: &mut [Vec<u64>; 3]) -> ([u64; 3], bool) {
    let ((whole, rest), mut last) = (entries.as_chunks::<LANES>(), [entries[entries.len() - 1]; LANES]);
    last[..rest.len()].copy_from_slice(rest);
    let first: [u64; 2] = bytemuck::cast(entries[0]);
    let first = [u64x8::splat(simd, first[0]), u64x8::splat(simd, first[1])];
    let (mut before, mut varying, mut rises) = (first, [u64x8::splat(simd, 0); 2], 0);
    let [predicates, keys, values] = numbers.each_mut().map(|it| it.as_chunks_mut::<LANES>().0);
    for (place, ((predicates, keys), values)) in predicates.iter_mut().zip(keys).zip(values).enumerate() {
        let words: &[[u64; LANES]; 2] = bytemuck::cast_ref(whole.get(place).unwrap_or(&last));
        let (low, high) = u64x8::from_slice(simd, &words[0]).deinterleave(u64x8::from_slice(simd, &words[1]));
        let [low_before, high_before] = [before[0].slide::<7>(low) | FLAG_BITS, before[1].slide::<7>(high)];
        let is_above = high.simd_gt(high_before) | high.simd_eq(high_before) & low.simd_gt(low_before);
        rises += is_above.to_bitmask().count_ones() as usize;
        before = [low, high];
        varying = [varying[0] | low ^ first[0], varying[1] | high ^ first[1]];
        for (numbers, column) in columns_of(low, high).into_iter().zip([predicates, keys, values]) {
            numbers.store_slice(column);
        }
    }
    let varying =
        columns_of(varying[0], varying[1]).map(|it| it.to_array().into_iter().fold(0, |all, it| all | it));
    (varying, rises + 1 == entries.len())
}

/// The inverse of [`join`].
#[inline(always)]
fn columns_of<S: Simd>(low: u64x8<S>, high: u64x8<S>) -> [u64x8<S>; 3] {
    let keys = low >> Id::BITS | high << (u64::BITS - Id::BITS);
    let id_bits = number_of(Id::MAX);
    [high >> (2 * Id::BITS - u64::BITS) & id_bits, keys & id_bits, low & (id_bits | FLAG_BITS)]
}
