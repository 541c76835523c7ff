//! Packs sorted entries into [blocks](super::block).

use std::path::Path;

use super::{
    SortedRun, births,
    block::{BLOCK_ENTRIES, BlockHeader, PADDING_BYTES, WORD_BITS_MAX},
    wanted::HASH_FACTORS,
};
use crate::{Entry, Flags, blocks::Blocks};

/// A block gets no list of values unless it has so many entries, and some value comes twice among those.
const TRIED_VALUES: usize = 40;
const SLOTS: usize = 1024;

/// Packs a [`SortedRun`].
#[derive(Debug, Default)]
pub struct SortedRunWriter {
    run: SortedRun,
    pending: Vec<Entry>,
    /// Those of the pending entries, if the run has any.
    births: Vec<u32>,
    values: FewValues,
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
        self.run.firsts.shrink_to_fit();
        self.run.headers.shrink_to_fit();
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
            // A binary search would be the first to read these entries, and miss the cache at each step.
            let alike = next.iter().take_while(|entry| entry.predicate() == first.predicate()).count();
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

        let distance = |entry: &Entry, column: usize| entry.columns()[column] - least[column];
        let FewValues { listed, places } = self.values.of(entries, widths[1].into());
        let mut header = BlockHeader {
            value_base: least[1],
            flags_base: least[2] as u8,
            shifts,
            widths,
            entries: entries.len() as u16,
            listed: listed.len() as u8,
            weight_through,
            ..BlockHeader::default()
        };
        let ([key_bits, value_bits, flags_bits], packed) = (header.field_widths(), &mut self.packed);
        let (record_bits, offsets) =
            (key_bits + value_bits + flags_bits, [0, key_bits, key_bits + value_bits]);
        // The low bits of a distance are 0, so one rotation both drops them and moves it to its place.
        let turns = [0, 1, 2].map(|c| u32::from(offsets[c]).wrapping_sub(shifts[c].into()));
        let placed = |entry, column: usize| distance(entry, column).rotate_left(turns[column]);
        packed.clear();
        if !listed.is_empty() {
            let record = |(entry, &place)| placed(entry, 0) | u64::from(place) << key_bits | placed(entry, 2);
            write_bits(entries.iter().zip(places).map(|it| [record(it)]), [record_bits], packed);
        } else if usize::from(record_bits) <= WORD_BITS_MAX {
            write_bits(
                entries.iter().map(|it| [placed(it, 0) | placed(it, 1) | placed(it, 2)]),
                [record_bits],
                packed,
            );
        } else {
            write_bits(
                entries.iter().map(|it| [0, 1, 2].map(|c| distance(it, c) >> shifts[c])),
                widths,
                packed,
            );
        }
        (header.birth_base, header.birth_width) = births::pack(&self.births, packed);
        write_bits(listed.iter().map(|value| [(value - least[1]) >> shifts[1]]), [widths[1]], packed);
        packed.extend([0; PADDING_BYTES]);
        self.run.has_births = !self.births.is_empty();
        self.births.clear();

        self.run.firsts.push(entries[0].bare());
        self.run.headers.push(header);
        self.run.blocks.push(packed);
        self.run.entries += entries.len() as u64;
    }
}

/// Appends the fields of all `rows`, none of which is wider than [`WORD_BITS_MAX`].
#[inline(always)]
pub(super) fn write_bits<const N: usize>(
    rows: impl ExactSizeIterator<Item = [u64; N]>,
    widths: [u8; N],
    out: &mut Vec<u8>,
) {
    let end = out.len() + (rows.len() * widths.into_iter().map(usize::from).sum::<usize>()).div_ceil(8);
    let (mut at, mut word, mut filled) = (out.len(), 0_u64, 0_u8);
    out.resize(end + 8, 0);
    // Bits are written a whole word at a time, and the next word overwrites all that were not needed.
    let bytes = &mut out[..];
    for row in rows {
        for (bits, width) in row.into_iter().zip(widths) {
            word |= bits << filled;
            filled += width;
            bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
            at += usize::from(filled / 8);
            word >>= filled & !7;
            filled %= 8;
        }
    }
    out.truncate(end);
}

/// The distinct values of a block, and the place of each entry's among them.
#[derive(Debug, Default)]
struct FewValues {
    /// Empty if they are too many.
    listed: Vec<u64>,
    places: Vec<u8>,
}

impl FewValues {
    /// The values of `entries`, if a list of them takes no more than half of what it saves. Each has `width` bits.
    fn of(&mut self, entries: &[Entry], width: usize) -> &Self {
        let saved_bits = entries.len() * width.saturating_sub(u8::BITS as usize);
        let listed_max = (saved_bits / 2 / width.max(1)).min(u8::MAX.into());
        self.listed.clear();
        if entries.len() < TRIED_VALUES {
            return self;
        }
        // A hash table, whose slots have one more than a place.
        let mut slots = [0_u8; SLOTS];
        self.places.resize(entries.len(), 0);
        for (position, (entry, place)) in entries.iter().zip(&mut self.places).enumerate() {
            let value = entry.value().bits();
            let mut slot = (value.wrapping_mul(HASH_FACTORS[0]) >> (u64::BITS - SLOTS.ilog2())) as usize;
            while slots[slot] != 0 && self.listed[usize::from(slots[slot] - 1)] != value {
                slot = (slot + 1) % SLOTS;
            }
            if slots[slot] == 0 {
                if self.listed.len() == listed_max
                    || (position, self.listed.len()) == (TRIED_VALUES, TRIED_VALUES)
                {
                    self.listed.clear();
                    break;
                }
                self.listed.push(value);
                slots[slot] = self.listed.len() as u8;
            }
            *place = slots[slot] - 1;
        }
        self
    }
}
