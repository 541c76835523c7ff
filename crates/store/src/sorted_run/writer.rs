//! Packs sorted entries into [blocks](super::block).

use std::path::Path;

use super::{
    Headers, SortedRun,
    births::NONE,
    block::{BIRTHS, BLOCK_ENTRIES, BlockHeader},
};
use crate::{
    Entry, Flags, Id, Strip, Table, Tuples,
    blocks::Blocks,
    columns::{Numbers, Packer, Stretches, id_of},
    tuples::rising,
};

/// Few runs take more for an entry.
const EXPECTED_ENTRY_BYTES: usize = 5;

/// Packs a [`SortedRun`].
#[derive(Debug, Default)]
pub struct SortedRunWriter {
    run: SortedRun,
    pending: Vec<Entry>,
    /// Those of the pending entries, if the run has any.
    births: Vec<u32>,
    headers: Table<BlockHeader>,
    packer: Packer,
    packed: Vec<u8>,
    /// The least entry that may come next.
    floor: Entry,
}

impl SortedRun {
    /// The run of sorted `tuples`.
    pub fn of_tuples(tuples: &Tuples) -> Self {
        let mut writer = SortedRunWriter::with_capacity(tuples.len());
        let (mut block, mut predicate, mut write) =
            (Stretches::default(), None, |it: &[Strip]| writer.write_words(it));
        tuples.for_each_stretch(|stretch| {
            if predicate.replace(stretch.base.predicate()) != predicate {
                block.end(&mut write);
            }
            block.add(stretch, &mut write);
        });
        block.end(&mut write);
        writer.finish()
    }
}

impl SortedRunWriter {
    /// With a `scratch` directory, the run is written to a file there instead of to memory.
    pub fn new(scratch: Option<&Path>) -> Self {
        Self { run: SortedRun { blocks: Blocks::new(scratch), ..SortedRun::default() }, ..Self::default() }
    }

    /// With room in memory for about so many `entries`, since a run that grows is copied.
    pub(super) fn with_capacity(entries: usize) -> Self {
        let blocks = Blocks::with_capacity(entries * EXPECTED_ENTRY_BYTES);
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
        self.headers.shrink_to_fit();
        self.run.blocks.shrink_to_fit();
        SortedRun { headers: Headers::Columns(self.headers), ..self.run }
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
            let is_alike = |entry: &Entry| entry.predicate() == first.predicate();
            let alike = if is_alike(&next[next.len() - 1]) {
                next.len()
            } else {
                next.iter().take_while(|it| is_alike(it)).count()
            };
            self.write_block(entries.split_off(..alike).expect("a place among them"));
        }
    }

    fn write_block(&mut self, entries: &[Entry]) {
        let (first, last) = (entries[0], entries[entries.len() - 1]);
        self.packed.clear();
        let varying = self.packer.keys_and_values(entries, &mut self.packed).filter(|_| first >= self.floor);
        let possible_flags = first.flags() | varying.expect("a run must be sorted and free of duplicates");
        self.floor = last.successor();
        if self.births.iter().any(|&birth| birth != NONE) {
            self.packed.push(BIRTHS);
            self.packer.column(&self.births, Numbers::Labels, &mut self.packed, |&birth| birth.into());
        }
        self.run.has_births = !self.births.is_empty();
        self.births.clear();
        self.add_packed([first, last], (entries.len(), possible_flags), entries.iter().copied());
    }

    /// Adds a block of rising `rows`, each of which has the `numbers` of a key, a value and a birth.
    #[inline]
    pub(super) fn write_born<T>(
        &mut self,
        predicate: Id,
        rows: &[T],
        numbers: impl Fn(&T) -> [u64; 3] + Copy,
    ) {
        let entry = move |row: &T| {
            let [key, value, _] = numbers(row);
            Entry::new(predicate, id_of(key), id_of(value)).with(Flags::of_word(value))
        };
        let (first, last) = (entry(&rows[0]), entry(&rows[rows.len() - 1]));
        assert!(first >= self.floor, "a run must be sorted and free of duplicates");
        (self.floor, self.run.has_births) = (last.successor(), true);
        let varying = self.packer.split_rows(rows, numbers);
        self.packed.clear();
        self.packer.finish(0, (rows.len(), varying[0]), Numbers::Rising, &mut self.packed);
        self.packer.finish(1, (rows.len(), varying[1]), Numbers::Any, &mut self.packed);
        if varying[2] != 0 || numbers(&rows[0])[2] != u64::from(NONE) {
            self.packed.push(BIRTHS);
            self.packer.finish(2, (rows.len(), varying[2]), Numbers::Labels, &mut self.packed);
        }
        let possible_flags = first.flags() | Flags::of_word(varying[1]);
        self.add_packed([first, last], (rows.len(), possible_flags), rows.iter().map(entry));
    }

    /// Adds a `block` of live entries from another run, whose header has only its own weight. Unless the `birth` is none, the block
    /// has no births, and all its entries get that one.
    pub(super) fn copy_block(&mut self, (first, mut header): (Entry, BlockHeader), block: &[u8], birth: u32) {
        assert!(first >= self.floor, "a run must be sorted and free of duplicates");
        (self.floor, self.run.has_births) = (first.successor(), true);
        block.clone_into(&mut self.packed);
        if birth != NONE {
            self.packed.push(BIRTHS);
            self.packer.column(&[birth], Numbers::Labels, &mut self.packed, |&birth| birth.into());
        }
        self.run.entries += u64::from(header.entries);
        self.run.amendments += (i64::from(header.entries) - header.weight_through) as u64;
        header.weight_through += self.headers.last().map_or(0, |last| last.weight_through);
        self.headers.push(header);
        self.run.firsts.push(first);
        self.run.blocks.push(&self.packed);
    }

    fn write_words(&mut self, stretches: &[Strip]) {
        let mut rows = 0;
        for stretch in stretches {
            let rises = stretch.first() >= self.floor && rising(stretch.words) == stretch.words.len();
            assert!(rises, "a run must be sorted and free of duplicates");
            (self.floor, rows) = (stretch.last().successor(), rows + stretch.words.len());
        }
        let (first, last) = (stretches[0].first(), stretches[stretches.len() - 1].last());
        self.packed.clear();
        let possible_flags = first.flags() | self.packer.words(stretches, &mut self.packed);
        self.add_packed([first, last], (rows, possible_flags), stretches.iter().flat_map(|it| it.entries()));
    }

    /// Adds the block that has just been packed, of so many `rows`.
    fn add_packed(
        &mut self,
        [first, last]: [Entry; 2],
        (rows, possible_flags): (usize, Flags),
        entries: impl Iterator<Item = Entry> + Clone,
    ) {
        let count = |flags: Flags| match possible_flags.has(flags) {
            true => entries.clone().filter(|entry| entry.flags().has(flags)).count() as i64,
            false => 0,
        };
        let (live, amendments) = (rows as i64 - count(Flags::RETIRED), count(Flags::AMENDS));
        self.headers.push(BlockHeader {
            entries: rows as u16,
            key_bits: (u64::BITS - (last.key().bits() - first.key().bits()).leading_zeros()) as u8,
            possible_flags,
            weight_through: self.headers.last().map_or(0, |header| header.weight_through) + live - amendments,
        });
        self.run.firsts.push(first.bare());
        self.run.blocks.push(&self.packed);
        self.run.entries += rows as u64;
        self.run.amendments += amendments as u64;
    }
}
