//! Sorted entries, bit-packed so that any one can be read without unpacking its neighbours.
//!
//! A block holds up to 256 entries of one predicate. Each entry is a record of fixed width: its key, value
//! and flags, each as the distance from the block's least, without the low bits that all of them share.

use std::{borrow::Cow, hint::select_unpredictable, path::Path};

use serde::{Deserialize, Serialize};

use crate::{Entry, Error, Flags, Id, blocks::Blocks};

const BLOCK_ENTRIES: usize = 256;
/// A field is read as eight bytes, so the last one needs some after it.
const PADDING_BYTES: usize = 8;
/// What fits those eight bytes, wherever in the first of them it starts.
const WORD_BITS_MAX: usize = 56;
/// After this many searches a block is unpacked, since more are likely and they are then much cheaper.
const PACKED_SEARCHES_MAX: usize = 8;

/// How to unpack one block.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Header {
    /// The least value and the least flags. The least key is that of the block's first entry.
    value_base: u64,
    flags_base: u8,
    shifts: [u8; 3],
    widths: [u8; 3],
    entries: u16,
    /// The sum of [`Entry::weight`] over this block and all before it.
    weight_through: i64,
}

impl Header {
    /// Whether a block of `bytes` can be unpacked with this header, whatever is in it.
    fn fits(&self, bytes: u64) -> bool {
        let column_fits = |c: usize, bits| u32::from(self.widths[c]) + u32::from(self.shifts[c]) <= bits;
        let record_bits: usize = self.widths.iter().map(|&width| usize::from(width)).sum();
        (column_fits(0, Id::BITS) && column_fits(1, Id::BITS) && column_fits(2, Flags::BITS))
            && self.value_base <= Id::MAX.bits()
            && (1..=BLOCK_ENTRIES).contains(&self.entries.into())
            && ((record_bits * usize::from(self.entries)).div_ceil(8) + PADDING_BYTES) as u64 == bytes
    }

    /// False only if no entry of the block has all of `flags`.
    fn may_have(&self, flags: Flags) -> bool {
        let varying = if self.widths[2] == 0 { 0 } else { u8::MAX << self.shifts[2] };
        Flags(self.flags_base | varying).has(flags)
    }
}

/// Entries in rising order, one at most for each triple.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    /// The first entry of each block, without flags.
    firsts: Vec<Entry>,
    headers: Vec<Header>,
    entries: u64,
    amendments: u64,
    pub(crate) blocks: Blocks,
}

impl Run {
    /// The number of entries, live or not.
    pub fn len(&self) -> u64 {
        self.entries
    }

    /// Whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    /// How much [`Run::spill`] would free.
    pub fn memory_bytes(&self) -> u64 {
        self.blocks.memory_bytes()
    }

    /// Moves the entries out of memory, to a nameless file in `directory`.
    pub fn spill(&mut self, directory: &Path) -> Result<(), Error> {
        self.blocks.spill(directory)
    }

    /// The run as a message.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a run is plain data");
        self.blocks.write_to(&mut bytes).expect("writing to memory succeeds");
        bytes
    }

    /// The run that [`Run::to_bytes`] wrote, unless the bytes plainly are not one.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (mut run, blocks) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        (run.blocks.fill(blocks) && run.is_consistent()).then_some(run)
    }

    /// The run of `entries`, which must be sorted and hold one at most for each triple.
    pub fn of_sorted(entries: &[Entry]) -> Self {
        let mut writer = RunWriter::default();
        writer.write_blocks(entries);
        writer.finish()
    }

    /// Appends all the entries to `all`.
    pub fn unpack_into(&self, all: &mut Vec<Entry>) {
        (0..self.headers.len()).for_each(|index| Block::open(self, index).unpack_into(0, all));
    }

    pub(crate) fn amends_any(&self) -> bool {
        self.amendments > 0
    }

    pub(crate) fn is_consistent(&self) -> bool {
        self.firsts.len() == self.blocks.len()
            && self.headers.len() == self.blocks.len()
            && self.firsts.is_sorted_by(|a, b| a < b)
            && self
                .headers
                .iter()
                .enumerate()
                .all(|(index, header)| header.fits(self.blocks.block_bytes(index)))
    }
}

impl FromIterator<Entry> for Run {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let mut writer = RunWriter::default();
        entries.into_iter().for_each(|entry| writer.push(entry));
        writer.finish()
    }
}

/// Packs a [`Run`].
#[derive(Debug, Default)]
pub struct RunWriter {
    run: Run,
    pending: Vec<Entry>,
    packed: Vec<u8>,
    /// The least entry that may come next.
    floor: Entry,
}

impl RunWriter {
    /// Appends an entry, whose triple must come after all so far.
    #[inline]
    pub fn push(&mut self, entry: Entry) {
        let other_predicate = self.pending.last().is_some_and(|last| last.predicate() != entry.predicate());
        if other_predicate || self.pending.len() == BLOCK_ENTRIES {
            self.write_pending();
        }
        self.pending.push(entry);
    }

    /// The run of all that was pushed.
    pub fn finish(mut self) -> Run {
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
        let (mut floor, mut rising) = (self.floor, true);
        for entry in entries {
            let value = entry.value().bits();
            (least[1], most[1]) = (least[1].min(value), most[1].max(value));
            varying |= entry.bits() ^ entries[0].bits();
            rising &= *entry >= floor;
            floor = entry.successor();
        }
        assert!(rising, "a run must be sorted and free of duplicates");
        self.floor = floor;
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
        for entry in entries {
            let fields = entry.columns();
            let packed = |column: usize| (fields[column] - least[column]) >> shifts[column];
            let rest = packed(1) | packed(2) << widths[1];
            if record_bits <= WORD_BITS_MAX {
                write(packed(0) | rest << widths[0], record_bits as u8);
            } else {
                write(packed(0), widths[0]);
                write(rest, widths[1] + widths[2]);
            }
        }

        self.run.firsts.push(entries[0].bare());
        let (value_base, flags_base, entries) = (least[1], least[2] as u8, entries.len() as u16);
        self.run.headers.push(Header { value_base, flags_base, shifts, widths, entries, weight_through });
        self.run.blocks.push(&self.packed);
        self.run.entries += u64::from(entries);
    }
}

/// One block, ready to be read.
#[derive(Debug, Default)]
struct Block<'a> {
    bytes: Cow<'a, [u8]>,
    predicate: Id,
    bases: [u64; 3],
    masks: [u64; 3],
    shifts: [u8; 3],
    /// Where each field starts within a record.
    offsets: [usize; 3],
    record_bits: usize,
    entries: usize,
}

impl<'a> Block<'a> {
    fn open(run: &'a Run, index: usize) -> Self {
        let (header, first) = (&run.headers[index], run.firsts[index]);
        let [key_bits, value_bits, flags_bits] = header.widths.map(usize::from);
        Self {
            bytes: run.blocks.get(index),
            predicate: first.predicate(),
            bases: [first.key().bits(), header.value_base, u64::from(header.flags_base)],
            masks: header.widths.map(|width| (1 << width) - 1),
            shifts: header.shifts,
            offsets: [0, key_bits, key_bits + value_bits],
            record_bits: key_bits + value_bits + flags_bits,
            entries: usize::from(header.entries),
        }
    }

    #[inline(always)]
    fn field(&self, index: usize, column: usize) -> u64 {
        let bit = index * self.record_bits + self.offsets[column];
        let word = u64::from_le_bytes(self.bytes[bit / 8..bit / 8 + 8].try_into().expect("eight bytes"));
        self.bases[column] + ((word >> (bit % 8) & self.masks[column]) << self.shifts[column])
    }

    #[inline(always)]
    fn entry(&self, index: usize) -> Entry {
        Entry::from_columns(
            self.predicate,
            [self.field(index, 0), self.field(index, 1), self.field(index, 2)],
        )
    }

    fn unpack_into(&self, from: usize, all: &mut Vec<Entry>) {
        all.extend((from..self.entries).map(|index| self.entry(index)));
    }

    /// The first entry from `from` on that is at or after the bare `target`, which is not before the block.
    #[inline]
    fn find(&self, from: usize, target: Entry) -> usize {
        if target.predicate() != self.predicate {
            return self.entries;
        }
        let [key, value, _] = target.columns();
        let first = gallop(from, self.entries, |index| self.field(index, 0) < key);
        gallop(first, self.entries, |index| self.field(index, 0) == key && self.field(index, 1) < value)
    }
}

/// The first index in `from..to` that is not `below`, in time logarithmic in its distance from `from`.
#[inline(always)]
fn gallop(mut from: usize, to: usize, below: impl Fn(usize) -> bool) -> usize {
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

/// The first index from `from` on whose entry is not below `target`. There must be one.
#[inline(always)]
fn scan(entries: &[Entry], mut from: usize, target: Entry) -> usize {
    const STRIDE: usize = 4;
    while let Some(next) = entries[from..].first_chunk::<STRIDE>() {
        let below = next.iter().filter(|&&entry| entry < target).count();
        if below < STRIDE {
            return from + below;
        }
        from += STRIDE;
    }
    from + entries[from..].partition_point(|&entry| entry < target)
}

/// A place in a run. Moving a little way forward is cheapest, so sort the keys before looking them up.
#[derive(Debug)]
pub(crate) struct Cursor<'a> {
    run: &'a Run,
    /// Entries without these flags are passed over, by the block where that is possible.
    pub needed: Flags,
    /// The number of blocks that start at or before the cursor, the last of which is `block`.
    blocks_begun: usize,
    block: Block<'a>,
    index: usize,
    /// How often the block has been searched, and all its entries once that was often enough.
    searches: usize,
    unpacked: Vec<Entry>,
    /// The entry at the cursor. If that is the first of a block that has not been read, it lacks its flags.
    head: Entry,
    /// No entry lies between this and `head`.
    floor: Entry,
}

impl<'a> Cursor<'a> {
    pub fn new(run: &'a Run, needed: Flags) -> Self {
        let head = run.firsts.first().copied().unwrap_or(Entry::END);
        Self {
            run,
            needed,
            blocks_begun: 0,
            block: Block::default(),
            index: 0,
            searches: 0,
            unpacked: Vec::new(),
            head,
            floor: Entry::default(),
        }
    }

    /// Moves to the first entry at or after the bare `target`, and returns it, though perhaps without flags.
    #[inline]
    pub fn seek(&mut self, target: Entry) -> Entry {
        if target > self.head && self.unpacked.last().is_some_and(|&last| target <= last) {
            self.index = scan(&self.unpacked, self.index, target);
            (self.floor, self.head) = (target, self.unpacked[self.index]);
        } else if target < self.floor || target > self.head {
            self.search(target);
        }
        self.head
    }

    fn search(&mut self, target: Entry) {
        let firsts = &self.run.firsts;
        let begun = if target < self.floor {
            self.index = 0;
            firsts.partition_point(|&first| first <= target)
        } else {
            gallop(self.blocks_begun, firsts.len(), |block| firsts[block] <= target)
        };
        if begun != self.blocks_begun {
            self.enter(begun);
        }
        self.index = self.block.find(self.index, target);
        self.floor = target;
        self.find_head();
        self.searches += 1;
        if self.searches == PACKED_SEARCHES_MAX && self.index < self.block.entries / 2 {
            self.block.unpack_into(0, &mut self.unpacked);
        }
    }

    fn enter(&mut self, blocks_begun: usize) {
        let wanted = blocks_begun.checked_sub(1).filter(|&last| self.run.headers[last].may_have(self.needed));
        self.block = wanted.map(|last| Block::open(self.run, last)).unwrap_or_default();
        (self.blocks_begun, self.index, self.searches) = (blocks_begun, 0, 0);
        self.unpacked.clear();
    }

    #[inline]
    fn find_head(&mut self) {
        self.head = if let Some(&entry) = self.unpacked.get(self.index) {
            entry
        } else if self.index < self.block.entries {
            self.block.entry(self.index)
        } else {
            self.run.firsts.get(self.blocks_begun).copied().unwrap_or(Entry::END)
        };
    }

    /// The entry for the triple of the bare `target`.
    #[inline]
    pub fn get(&mut self, target: Entry) -> Option<Entry> {
        // A block's first entry is known without its flags, but searching for it opens the block.
        if self.seek(target).bare() == target && self.index == self.block.entries {
            self.search(target);
        }
        let is_read = self.index < self.block.entries;
        (is_read && self.head.bare() == target && self.head.flags().has(self.needed)).then_some(self.head)
    }

    /// Appends the entries before the bare `end` to `all`, moving past them.
    #[inline]
    pub fn read_until(&mut self, end: Entry, all: &mut Vec<Entry>) {
        let start = all.len();
        while self.head < end {
            if self.index == self.block.entries {
                self.enter(self.blocks_begun + 1);
            } else if self.horizon(0) <= end {
                // The next block starts before `end`, so all the rest of this one is wanted.
                self.block.unpack_into(self.index, all);
                self.index = self.block.entries;
            } else {
                all.push(self.head);
                self.index += 1;
            }
            self.find_head();
        }
        if self.needed != Flags::NONE {
            all.extract_if(start.., |entry| !entry.flags().has(self.needed)).for_each(drop);
        }
        self.floor = self.floor.max(end);
    }

    /// The start of the block that lies `blocks` ahead.
    #[inline]
    pub fn horizon(&self, blocks: usize) -> Entry {
        self.run.firsts.get(self.blocks_begun + blocks).copied().unwrap_or(Entry::END)
    }

    /// The sum of [`Entry::weight`] over the entries before the bare `target`.
    pub fn weight_before(&mut self, target: Entry) -> i64 {
        self.seek(target);
        let through =
            self.blocks_begun.checked_sub(1).map_or(0, |last| self.run.headers[last].weight_through);
        through - (self.index..self.block.entries).map(|index| self.block.entry(index).weight()).sum::<i64>()
    }
}
