//! Finds entries in a sorted run, unpacking as little as it can.

mod batch;

pub(crate) use self::batch::Hit;
use super::{
    SortedRun,
    block::{BLOCK_ENTRIES, Block, BlockHeader},
};
use crate::{Entry, Flags, Span, blocks::ReadAhead};

/// Fewer entries than this are not worth counting without reading them.
const FEW_ENTRIES: usize = 128;

/// A place in a run. Moving a little way forward is cheapest, so sort the keys before looking them up.
#[derive(Debug)]
pub(crate) struct Cursor<'a> {
    pub run: &'a SortedRun,
    /// Entries that do not [pass](passes) for these flags are left out, by the block where that is possible.
    pub needed: Flags,
    /// The number of blocks that start at or before the cursor, the last of which is `block`.
    blocks_begun: usize,
    block: Block<'a>,
    /// The start of the block after that.
    block_end: Entry,
    ahead: ReadAhead,
    index: usize,
    /// The entry at the cursor. If that is the first of a block that has not been read, it lacks its flags.
    head: Entry,
    /// The last target. No entry lies between it and `head`, so a search in that gap need not move.
    floor: Entry,
}

impl<'a> Cursor<'a> {
    pub fn new(run: &'a SortedRun, needed: Flags) -> Self {
        let head = run.firsts.get(0).unwrap_or(Entry::END);
        Self {
            run,
            needed,
            blocks_begun: 0,
            block: Block::default(),
            block_end: head,
            ahead: ReadAhead::default(),
            index: 0,
            head,
            floor: Entry::default(),
        }
    }

    /// Moves to the first entry at or after the bare `target`, and returns it, though perhaps without flags.
    #[inline]
    pub fn seek(&mut self, target: Entry) -> Entry {
        if target < self.floor || target > self.head {
            self.search(target);
        }
        self.head
    }

    fn search(&mut self, target: Entry) {
        let (firsts, finger) = (&self.run.firsts, &mut self.block.firsts);
        let begun = if target < self.floor {
            self.index = 0;
            firsts.partition_point_with(finger, 0, |first| first <= target)
        } else if target < self.block_end {
            self.blocks_begun
        } else {
            firsts.partition_point_with(finger, self.blocks_begun, |first| first <= target)
        };
        if begun != self.blocks_begun || self.block.entries == 0 {
            let is_passed = begun.checked_sub(1).is_some_and(|last| {
                self.header(last).ends_before(firsts.at_with(&mut self.block.firsts, last), target)
            });
            self.enter(begun, !is_passed);
        }
        self.index = self.block.find(self.index, target);
        self.floor = target;
        self.find_head();
    }

    /// A block that is not wanted is not read, and seems empty.
    fn enter(&mut self, blocks_begun: usize, is_wanted: bool) {
        let wanted = blocks_begun
            .checked_sub(1)
            .filter(|&last| is_wanted && passes(self.header(last).possible_flags, self.needed));
        match wanted {
            Some(last) => self.block.open(self.run, last, &mut self.ahead),
            None => self.block.close(),
        }
        (self.blocks_begun, self.index) = (blocks_begun, 0);
        self.block_end = self.start_of(blocks_begun);
    }

    #[inline]
    fn header(&mut self, block: usize) -> BlockHeader {
        self.run.headers.at(&mut self.block.headers, block)
    }

    #[inline]
    fn start_of(&mut self, block: usize) -> Entry {
        self.run.firsts.get_with(&mut self.block.firsts, block).unwrap_or(Entry::END)
    }

    #[inline]
    fn find_head(&mut self) {
        self.head =
            if self.index < self.block.entries { self.block.entry(self.index) } else { self.block_end };
    }

    /// The entry for the triple of the bare `target`.
    #[inline]
    pub fn get(&mut self, target: Entry) -> Option<Entry> {
        // A block's first entry is known without its flags, but searching for it opens the block.
        if self.seek(target).bare() == target && self.index == self.block.entries {
            self.search(target);
        }
        let is_read = self.index < self.block.entries;
        (is_read && self.head.bare() == target && passes(self.head.flags(), self.needed)).then_some(self.head)
    }

    /// The same, but quicker if that is the very next entry.
    #[inline]
    pub fn get_next(&mut self, target: Entry) -> Option<Entry> {
        if self.head < target && self.head.key() == target.key() && self.index + 1 < self.block.entries {
            (self.floor, self.index) = (self.head.successor(), self.index + 1);
            self.find_head();
        }
        self.get(target)
    }

    /// What the run stores as the birth of the entry that [`Cursor::get`] has just found, if it stores births.
    #[inline]
    pub fn stored_birth(&mut self) -> Option<u32> {
        self.run.has_births.then(|| self.block.birth(self.index))
    }

    /// Appends the entries before the bare `end` to `all`, moving past them.
    #[inline]
    pub fn read_until(&mut self, end: Entry, all: &mut Vec<Entry>) {
        let start = all.len();
        while self.head < end {
            if self.index == self.block.entries {
                self.enter(self.blocks_begun + 1, true);
            } else if self.block_end <= end {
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
            all.extract_if(start.., |entry| !passes(entry.flags(), self.needed)).for_each(drop);
        }
        self.floor = self.floor.max(end);
    }

    /// The start of the block that lies `blocks` ahead, or `end` if that comes first.
    #[inline]
    pub fn horizon(&mut self, blocks: usize, end: Entry) -> Entry {
        if end <= self.block_end { end } else { self.start_of(self.blocks_begun + blocks).min(end) }
    }

    pub fn entries_at_least(&mut self, span: Span) -> usize {
        self.seek(span.start);
        let begun =
            self.run
                .firsts
                .partition_point_with(&mut self.block.firsts, self.blocks_begun, |first| first < span.end);
        let entries = match (begun - self.blocks_begun).checked_sub(1) {
            Some(whole_blocks) => self.block.entries + whole_blocks * BLOCK_ENTRIES,
            None if self.block.entries < self.index + FEW_ENTRIES || self.head >= span.end => return 0,
            None => self.block.find(self.index + FEW_ENTRIES - 1, span.end),
        } - self.index;
        if entries < FEW_ENTRIES { 0 } else { entries }
    }

    /// The sum of [`Entry::weight`] over the entries before the bare `target`.
    pub fn weight_before(&mut self, target: Entry) -> i64 {
        self.seek(target);
        let Some(last) = self.blocks_begun.checked_sub(1) else { return 0 };
        let header = self.header(last);
        let (through, flags) = (header.weight_through, header.possible_flags);
        if flags.is_live() && !flags.has(Flags::AMENDS) {
            return through - (self.block.entries - self.index) as i64;
        }
        through - (self.index..self.block.entries).map(|index| self.block.entry(index).weight()).sum::<i64>()
    }
}

/// Whether `flags` have all that are `needed`. A retired entry need not be marked, since it may have to hide an older one
/// that is.
#[inline(always)]
fn passes(flags: Flags, needed: Flags) -> bool {
    flags.has(if flags.is_live() { needed } else { needed.without(Flags::MARKED) })
}
