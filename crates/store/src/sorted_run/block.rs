//! The format of a sorted run's blocks.
//!
//! A block holds up to 512 entries of one predicate, as two [columns](crate::columns): the keys, and the values with their
//! flags. Optional columns may follow, each after a byte that names it. So far those are only the [births](super::births). A
//! reader that wants none of them does not look at them.

use std::hint::select_unpredictable;

use fearless_simd::{Simd, dispatch};
use serde::{Deserialize, Serialize};

use super::{Headers, SortedRun, births::NONE, format_9::Records};
use crate::{
    Entry, Flags, Id,
    blocks::{BlockBytes, BlockPlace, ReadAhead},
    columns::{
        Column, EntryGroup, FLAG_BITS, GROUP_ROWS, GROUPS_MAX, ROWS_MAX, append_entries, count_below, level,
        number_of,
    },
    table::Finger,
    tuples::VALUE_MASK,
};

pub(super) const BLOCK_ENTRIES: usize = ROWS_MAX;
/// So many triples are looked for in a group before those that were found are handed over.
const HITS_MAX: usize = 64;
/// To find so many births one by one takes about as long as to unpack all those of a block.
const SINGLE_BIRTHS_MAX: usize = 8;
/// Names the optional column of births.
pub(super) const BIRTHS: u8 = 1;

/// What is known of a block without reading it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct BlockHeader {
    pub entries: u16,
    /// The width of the distance from its first key to its last.
    pub key_bits: u8,
    /// Every flag that some entry has, and perhaps more.
    pub possible_flags: Flags,
    /// The sum of [`Entry::weight`] over this block and all before it.
    pub weight_through: i64,
}

impl BlockHeader {
    pub fn is_sound(&self) -> bool {
        (1..=BLOCK_ENTRIES).contains(&self.entries.into()) && u32::from(self.key_bits) <= Id::BITS
    }

    /// True only if the whole block, which begins with `first`, lies before `target`. That must not be before `first`.
    #[inline]
    pub fn ends_before(&self, first: Entry, target: Entry) -> bool {
        target.predicate() != first.predicate()
            || (target.key().bits() - first.key().bits()) >> self.key_bits > 0
    }
}

/// What the tables of a run say of one block.
#[derive(Clone, Copy, Debug)]
pub(super) struct Listing {
    pub first: Entry,
    pub entries: u16,
    pub place: BlockPlace,
}

/// One block, ready to be read, with the group of entries that was last asked for. By default it is empty.
#[derive(Debug, Default)]
pub(super) struct Block<'a> {
    bytes: BlockBytes<'a>,
    predicate: Id,
    pub entries: usize,
    /// The keys and the values, unless it has `records`.
    columns: [Column; 2],
    records: Option<Records>,
    /// That of each group, as a column's number, and then numbers above all keys.
    first_keys: [u64; GROUPS_MAX],
    group: Option<usize>,
    unpacked: EntryGroup,
    /// How many births have been asked for, and all of them once those are many.
    births_asked: usize,
    births: Vec<u64>,
    pub firsts: Finger<Entry>,
    pub headers: Finger<BlockHeader>,
}

impl<'a> Block<'a> {
    /// Becomes the block at `index`.
    pub fn open(&mut self, run: &'a SortedRun, index: usize, ahead: &mut ReadAhead) {
        let (first, header) =
            (run.firsts.at_with(&mut self.firsts, index), run.headers.at(&mut self.headers, index));
        self.open_listed(
            run,
            Listing { first, entries: header.entries, place: run.blocks.place_of(index, ahead) },
            ahead,
        );
    }

    /// The same for a block that has been looked up in the tables.
    pub fn open_listed(
        &mut self,
        run: &'a SortedRun,
        Listing { first, entries, place }: Listing,
        ahead: &mut ReadAhead,
    ) {
        (self.predicate, self.entries) = (first.predicate(), entries.into());
        // The last block has to leave the reader's buffer first.
        self.bytes = BlockBytes::default();
        (self.bytes, self.group, self.records) = (run.blocks.get_at(place, ahead), None, None);
        self.births_asked = 0;
        let fits = match &run.headers {
            Headers::Columns(_) => dispatch!(level(), simd => self.find_columns(simd)).is_some(),
            Headers::Records(headers) => {
                self.records = Records::of(headers.at(place.index), first, &self.bytes);
                self.records.is_some()
            }
        };
        if !fits {
            run.blocks.refuse("a block does not fit its header");
        }
    }

    #[inline(always)]
    fn find_columns<S: Simd>(&mut self, simd: S) -> Option<()> {
        self.columns[0] = Column::at(&self.bytes, 0, self.entries)?;
        self.columns[1] = Column::at(&self.bytes, self.columns[0].end, self.entries)?;
        self.columns[0].firsts(simd, &self.bytes, self.entries, &mut self.first_keys);
        Some(())
    }

    /// Becomes empty.
    #[inline]
    pub fn close(&mut self) {
        (self.entries, self.group) = (0, None);
    }

    #[inline(always)]
    pub fn entry(&mut self, index: usize) -> Entry {
        if self.group != Some(index / GROUP_ROWS) {
            if let Some(records) = &self.records {
                return records.entry(&self.bytes, index);
            }
            self.unpack(index / GROUP_ROWS);
        }
        self.unpacked.entry(self.predicate, index)
    }

    #[inline(never)]
    fn unpack(&mut self, group: usize) {
        self.group = Some(group);
        dispatch!(level(), simd => {
            self.unpacked.unpack_keys(simd, &self.bytes, &self.columns[0], group);
            self.unpacked.unpack_values(simd, &self.bytes, &self.columns[1], group);
        });
    }

    /// Appends the entries from `from` on.
    pub fn unpack_into(&self, from: usize, all: &mut Vec<Entry>) {
        if let Some(records) = self.records {
            return all.extend((from..self.entries).map(|index| records.entry(&self.bytes, index)));
        }
        let predicates = Column::constant(number_of(self.predicate));
        append_entries(&self.bytes, &predicates, self.columns.each_ref(), from..self.entries, all);
    }

    /// Replaces `keys` and `values` with the numbers of those columns.
    pub fn unpack_columns(&self, [keys, values]: &mut [Vec<u64>; 2]) {
        match self.records {
            Some(records) => {
                *keys = (0..self.entries).map(|it| number_of(records.entry(&self.bytes, it).key())).collect()
            }
            None => self.columns[0].unpack(&self.bytes, self.entries, keys),
        }
        self.unpack_values(values);
    }

    /// The same for the values alone, which have the flags.
    pub fn unpack_values(&self, values: &mut Vec<u64>) {
        match self.records {
            Some(records) => {
                *values =
                    (0..self.entries).map(|it| records.entry(&self.bytes, it).word() & VALUE_MASK).collect()
            }
            None => self.columns[1].unpack(&self.bytes, self.entries, values),
        }
    }

    /// Appends the entries that have one of the rising `keys`. It unpacks only the groups that may have one.
    pub fn append_under(&mut self, mut keys: &[Id], all: &mut Vec<Entry>) {
        if let Some(records) = self.records {
            let entries = (0..self.entries).map(|index| records.entry(&self.bytes, index));
            return all.extend(entries.filter(|entry| keys.binary_search(&entry.key()).is_ok()));
        }
        let (bytes, mut group) = (&self.bytes[..], 0);
        dispatch!(level(), simd => while group * GROUP_ROWS < self.entries {
            keys = &keys[gallop(0, keys.len(), |it| number_of(keys[it]) < self.first_keys[group])..];
            let Some(&key) = keys.first() else { break };
            group = group.max(count_below(simd, &self.first_keys, number_of(key)).saturating_sub(1));
            // A key may go on into the next group.
            let last = self.first_keys.get(group + 1).copied().unwrap_or(u64::MAX);
            let own = &keys[..gallop(1, keys.len(), |it| number_of(keys[it]) <= last)];
            self.unpacked.unpack_keys(simd, bytes, &self.columns[0], group);
            let present = (1 << GROUP_ROWS.min(self.entries - group * GROUP_ROWS)) - 1;
            let mut rows = self.unpacked.rows_under(simd, own) & present;
            self.group = (rows != 0).then_some(group);
            if rows != 0 {
                self.unpacked.unpack_values(simd, bytes, &self.columns[1], group);
            }
            while rows != 0 {
                all.push(self.unpacked.entry(self.predicate, rows.trailing_zeros() as usize));
                rows &= rows - 1;
            }
            group += 1;
        });
    }

    /// The birth that is stored for the entry at `index`.
    pub fn birth(&mut self, index: usize) -> u32 {
        self.births_asked += 1;
        if self.births_asked == SINGLE_BIRTHS_MAX {
            let mut births = std::mem::take(&mut self.births);
            self.unpack_births(&mut births);
            self.births = births;
        }
        match &self.records {
            _ if self.births_asked >= SINGLE_BIRTHS_MAX => self.births[index] as u32,
            None => self.optional(BIRTHS).map_or(NONE, |births| births.get(&self.bytes, index) as u32),
            Some(records) => records.birth(&self.bytes, index),
        }
    }

    /// Replaces `births` with those that are stored for all its entries.
    pub fn unpack_births(&self, births: &mut Vec<u64>) {
        if let Some(records) = &self.records {
            births.clear();
            return births
                .extend((0..self.entries).map(|index| u64::from(records.birth(&self.bytes, index))));
        }
        self.optional(BIRTHS).unwrap_or(Column::constant(NONE.into())).unpack(
            &self.bytes,
            self.entries,
            births,
        );
    }

    /// The optional column with this `name`, if the block has it.
    #[inline]
    fn optional(&self, name: u8) -> Option<Column> {
        let mut start = self.columns[1].end;
        loop {
            let column = Column::at(&self.bytes, start + 1, self.entries)?;
            if self.bytes[start] == name {
                return Some(column);
            }
            start = column.end;
        }
    }

    /// The first entry from `from` on that is at or after the bare `target`, which is not before the block.
    #[inline]
    pub fn find(&mut self, from: usize, target: Entry) -> usize {
        if target.predicate() != self.predicate || from == self.entries {
            return self.entries;
        }
        if let Some(records) = &self.records {
            return records.find(&self.bytes, from, target);
        }
        dispatch!(level(), simd => {
            let start = self.unpack_for(simd, from, target);
            (start + self.unpacked.place_of(simd, target)).clamp(from, self.entries)
        })
    }

    /// Looks for the sorted `wanted`, which have its predicate and are not before it. Calls `found` with the position and the row of
    /// each that is there.
    pub fn find_each(&mut self, wanted: &[Entry], found: &mut dyn FnMut(&mut Self, usize, usize)) {
        if self.records.is_none() {
            return dispatch!(level(), simd => self.find_in_groups(simd, wanted, found));
        }
        for (position, target) in wanted.iter().enumerate() {
            let row = self.find(0, target.bare());
            if row < self.entries && self.entry(row).bare() == target.bare() {
                found(self, position, row);
            }
        }
    }

    #[inline(always)]
    fn find_in_groups<S: Simd>(
        &mut self,
        simd: S,
        wanted: &[Entry],
        found: &mut dyn FnMut(&mut Self, usize, usize),
    ) {
        let (mut hits, mut done) = ([(0, 0); HITS_MAX], 0);
        while let Some(&first) = wanted.get(done) {
            let start = self.unpack_for(simd, 0, first);
            let rows = GROUP_ROWS.min(self.entries - start);
            let group_end = self.unpacked.entry(self.predicate, rows - 1).max(first).successor();
            // Free of branches that could not be predicted.
            let (mut count, mut taken) = (0, 0);
            for &target in wanted[done..].iter().take(HITS_MAX).take_while(|&&it| it < group_end) {
                let row = self.unpacked.row_of(simd, target);
                hits[count % HITS_MAX] = (taken as u8, row as u8);
                count += usize::from(row < rows);
                taken += 1;
            }
            for &(place, row) in &hits[..count] {
                found(self, done + usize::from(place), start + usize::from(row));
            }
            done += taken.max(1);
        }
    }

    /// Unpacks the last group that begins at or before `target`, but none before that of `from`. Returns its first index.
    #[inline(always)]
    fn unpack_for<S: Simd>(&mut self, simd: S, from: usize, target: Entry) -> usize {
        let key = number_of(target.key());
        let mut begun = count_below(simd, &self.first_keys, key).max(from / GROUP_ROWS + 1);
        if self.first_keys.get(begun) == Some(&key) {
            begun = self.groups_begun(begun, target);
        }
        if self.group != Some(begun - 1) {
            self.unpack(begun - 1);
        }
        (begun - 1) * GROUP_ROWS
    }

    /// How many groups begin at or before `target`, given that so many are `known` to. It is for those that begin with its key.
    #[inline(never)]
    fn groups_begun(&self, known: usize, target: Entry) -> usize {
        let (key, value) = (number_of(target.key()), number_of(target.value()) | FLAG_BITS);
        let unpacked = self.group.filter(|_| self.unpacked.entry(self.predicate, 0) <= target);
        gallop(known.max(unpacked.map_or(0, |it| it + 1)), GROUPS_MAX, |group| {
            self.first_keys[group] == key && self.columns[1].get(&self.bytes, group * GROUP_ROWS) <= value
        })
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
