//! Packs sorted entries into [blocks](super::block).

use std::path::Path;

use super::{
    SortedRun, births,
    block::{BLOCK_ENTRIES, BlockHeader, PADDING_BYTES, WORD_BITS_MAX},
};
use crate::{Entry, Flags, blocks::Blocks};

/// Packs a [`SortedRun`].
#[derive(Debug, Default)]
pub struct SortedRunWriter {
    run: SortedRun,
    pending: Vec<Entry>,
    /// Those of the pending entries, if the run has any.
    births: Vec<u32>,
    packed: Vec<u8>,
    /// The least entry that may come next.
    floor: Entry,
}

impl SortedRunWriter {
    /// With a `scratch` directory, the run is written to a file there instead of to memory.
    pub fn new(scratch: Option<&Path>) -> Self {
        Self { run: SortedRun { blocks: Blocks::new(scratch), ..SortedRun::default() }, ..Self::default() }
    }

    /// With room in memory for about so many `entries`, since a run that grows is copied.
    pub(super) fn with_capacity(entries: usize) -> Self {
        let blocks = Blocks::with_capacity(entries * WORD_BITS_MAX / 8);
        Self { run: SortedRun { blocks, ..SortedRun::default() }, ..Self::default() }
    }

    /// Appends an entry, whose triple must come after all so far.
    #[inline]
    pub fn push(&mut self, entry: Entry) {
        let other_predicate = self.pending.last().is_some_and(|last| last.predicate() != entry.predicate());
        if other_predicate || self.pending.len() == BLOCK_ENTRIES {
            self.write_pending();
        }
        self.pending.push(entry);
    }

    /// The same with the entry's birth. Either all of a run's entries have one, or none.
    #[inline]
    pub fn push_born(&mut self, entry: Entry, birth: u32) {
        self.push(entry);
        self.births.push(birth);
    }

    /// Appends entries without births. Many begin a block of their own.
    pub(super) fn extend(&mut self, entries: &[Entry]) {
        if entries.len() < BLOCK_ENTRIES {
            return entries.iter().for_each(|&entry| self.push(entry));
        }
        self.write_pending();
        self.write_blocks(entries);
    }

    /// The run of all that was pushed.
    pub fn finish(mut self) -> SortedRun {
        self.write_pending();
        self.run.blocks.shrink_to_fit();
        self.run
    }

    fn write_pending(&mut self) {
        let mut pending = std::mem::take(&mut self.pending);
        self.write_blocks(&pending);
        pending.clear();
        self.pending = pending;
    }

    fn write_blocks(&mut self, mut entries: &[Entry]) {
        while let Some(first) = entries.first() {
            let next = &entries[..entries.len().min(BLOCK_ENTRIES)];
            let alike = next.partition_point(|entry| entry.predicate() == first.predicate());
            self.write_block(entries.split_off(..alike).expect("a place among them"));
        }
    }

    fn write_block(&mut self, entries: &[Entry]) {
        let (first, last) = (entries[0].columns(), entries[entries.len() - 1].columns());
        let (mut least, mut most, mut varying) = (first, [last[0], first[1], 0], 0);
        let is_rising = entries.windows(2).fold(true, |all, pair| all & (pair[0].bare() < pair[1].bare()));
        assert!(is_rising && entries[0] >= self.floor, "a run must be sorted and free of duplicates");
        self.floor = entries[entries.len() - 1].successor();
        for entry in entries {
            let value = entry.value().bits();
            (least[1], most[1]) = (least[1].min(value), most[1].max(value));
            varying |= entry.bits() ^ entries[0].bits();
        }
        let varying = Entry::from_bits(varying).columns();
        (least[2], most[2]) = (first[2] & !varying[2], first[2] | varying[2]);
        let count = |flags: Flags| match most[2] & u64::from(flags.0) {
            0 => 0,
            _ => entries.iter().filter(|entry| entry.flags().has(flags)).count() as i64,
        };
        let (live, amendments) = (entries.len() as i64 - count(Flags::RETIRED), count(Flags::AMENDS));
        self.run.amendments += amendments as u64;
        let weight_through =
            self.run.headers.last().map_or(0, |header| header.weight_through) + live - amendments;
        let shifts = varying.map(|bits| (bits.trailing_zeros() % u64::BITS) as u8);
        let widths =
            [0, 1, 2].map(|c| (u64::BITS - ((most[c] - least[c]) >> shifts[c]).leading_zeros()) as u8);

        // Bits are written a whole word at a time, and the next word overwrites all that were not needed.
        let record_bits: usize = widths.iter().map(|&width| usize::from(width)).sum();
        self.packed.clear();
        self.packed.resize((record_bits * entries.len()).div_ceil(8) + PADDING_BYTES, 0);
        let (packed, mut at, mut word, mut filled) = (&mut self.packed[..], 0, 0_u64, 0_u8);
        let mut write = |bits: u64, width: u8| {
            word |= bits << filled;
            filled += width;
            packed[at..at + 8].copy_from_slice(&word.to_le_bytes());
            at += usize::from(filled / 8);
            word >>= filled & !7;
            filled %= 8;
        };
        let field = |entry: &Entry, column: usize| entry.columns()[column] - least[column];
        if record_bits <= WORD_BITS_MAX {
            // The low bits of a field are 0, so one rotation both drops them and moves it to its place.
            let offsets = [0, widths[0], widths[0] + widths[1]];
            let turns = [0, 1, 2].map(|c| u32::from(offsets[c]).wrapping_sub(shifts[c].into()));
            for entry in entries {
                let placed = |column: usize| field(entry, column).rotate_left(turns[column]);
                write(placed(0) | placed(1) | placed(2), record_bits as u8);
            }
        } else {
            for entry in entries {
                [0, 1, 2].into_iter().for_each(|c| write(field(entry, c) >> shifts[c], widths[c]));
            }
        }

        self.packed.truncate(self.packed.len() - PADDING_BYTES);
        let (birth_base, birth_width) = births::pack(&self.births, &mut self.packed);
        self.packed.extend([0; PADDING_BYTES]);
        self.run.has_births = !self.births.is_empty();
        self.births.clear();

        self.run.firsts.push(entries[0].bare());
        let (value_base, flags_base, entries) = (least[1], least[2] as u8, entries.len() as u16);
        self.run.headers.push(BlockHeader {
            value_base,
            flags_base,
            shifts,
            widths,
            entries,
            birth_base,
            birth_width,
            weight_through,
        });
        self.run.blocks.push(&self.packed);
        self.run.entries += u64::from(entries);
    }
}
