//! Finds many triples in a stack of runs at once, by unpacking whole blocks and comparing eight words with eight.

use std::ops::Range;

use fearless_simd::{dispatch, prelude::*, u64x8};

use super::{SortedRun, block::Block, gallop};
use crate::{
    Entry, Flags, Strip,
    blocks::ReadAhead,
    columns::{FLAG_BITS, level, words_under},
    tuples::{bias, least},
};

const LANES: usize = 8;
/// Unpacking a block costs as much as searching it for so many triples.
const WANTED_PER_BLOCK_MIN: usize = 16;
/// In one block, fewer triples than this are searched for all the same.
const SEARCHED_MAX: usize = 32;
/// Fewer triples than this are not worth counting the blocks for.
const WANTED_MIN: usize = 16;
const NOT_FOUND: u64 = FLAG_BITS + 1;

/// Goes through some runs, from the oldest.
pub(crate) struct Scan<'a> {
    runs: Vec<ScannedRun<'a>>,
    block: Block<'a>,
    /// The words that are looked for, without flags, and the flags that have been found for each.
    wanted: Vec<u64>,
    found: Vec<u64>,
    /// Those of one block.
    stored: Vec<u64>,
}

struct ScannedRun<'a> {
    run: &'a SortedRun,
    ahead: ReadAhead,
    /// The blocks that may have what is wanted.
    due: Range<usize>,
    /// The block that was unpacked last, and its keys and values.
    unpacked: Option<usize>,
    columns: [Vec<u64>; 2],
}

impl<'a> Scan<'a> {
    /// So many words stay in the core's own cache while they are looked for.
    pub const WANTED_MAX: usize = 1 << 12;

    pub fn new(runs: impl Iterator<Item = &'a SortedRun>) -> Self {
        let scanned = |run| ScannedRun {
            run,
            ahead: ReadAhead::default(),
            due: 0..0,
            unpacked: None,
            columns: Default::default(),
        };
        let (block, wanted, found, stored) = Default::default();
        Self { runs: runs.filter(|run| !run.is_empty()).map(scanned).collect(), block, wanted, found, stored }
    }

    /// Appends the newest flags that are stored for each triple of a sorted `strip`. Returns false instead if the triples are too few
    /// for the blocks that they lie in.
    pub fn find(&mut self, strip: Strip, flags: &mut Vec<Option<Flags>>) -> bool {
        let count = strip.words.len();
        if count < WANTED_MIN || !self.aim(strip.first().bare(), strip.last().bare(), count) {
            return false;
        }
        dispatch!(level(), simd => {
            self.wanted.resize(count + LANES, 0);
            self.wanted.iter_mut().zip(strip.words).for_each(|(wanted, word)| *wanted = word & !FLAG_BITS);
            self.wanted[count..].fill(strip.last().bare().word());
            self.found.clear();
            self.found.resize(count + LANES, NOT_FOUND);
            for place in 0..self.runs.len() {
                self.search(simd, place, strip.base, count);
            }
            flags.extend(self.found[..count].iter().map(|&it| (it < NOT_FOUND).then_some(Flags(it as u8))));
        });
        true
    }

    /// Notes the blocks that may have entries from `first` to `last`. Returns whether it pays to unpack them for so many triples.
    fn aim(&mut self, first: Entry, last: Entry, triples: usize) -> bool {
        let (mut blocks, mut searches) = (0, 0);
        for ScannedRun { run, due, .. } in &mut self.runs {
            let begun = run.firsts.partition_point(|it| it <= first);
            let before =
                begun.checked_sub(1).filter(|&it| run.firsts.at(it).predicate() == first.predicate());
            *due = before.unwrap_or(begun)..run.firsts.partition_point_from(begun, |it| it <= last);
            (blocks, searches) = (blocks + due.len(), searches + due.len().min(1) * triples);
        }
        blocks * WANTED_PER_BLOCK_MIN <= searches
    }

    #[inline(always)]
    fn search<S: Simd>(&mut self, simd: S, place: usize, base: Entry, count: usize) {
        let ScannedRun { run, ahead, due, unpacked, columns } = &mut self.runs[place];
        let Some(first) = due.clone().next().map(|index| run.firsts.at_with(&mut self.block.firsts, index))
        else {
            return;
        };
        let mut start = gallop(0, count, |it| base.with_word(self.wanted[it]) < first);
        for index in due.clone() {
            let next = if index + 1 < due.end {
                run.firsts.at_with(&mut self.block.firsts, index + 1)
            } else {
                Entry::END
            };
            let end = gallop(start, count, |it| base.with_word(self.wanted[it]) < next);
            if (1..SEARCHED_MAX).contains(&(end - start)) && *unpacked != Some(index) {
                let mut few = [Entry::default(); SEARCHED_MAX];
                few.iter_mut()
                    .zip(&self.wanted[start..end])
                    .for_each(|(entry, &word)| *entry = base.with_word(word));
                self.block.open(run, index, ahead);
                self.block.find_each(&few[..end - start], &mut |block, position, row| {
                    self.found[start + position] = block.entry(row).flags().bits();
                });
            } else if start < end {
                if unpacked.replace(index) != Some(index) {
                    self.block.open(run, index, ahead);
                    self.block.unpack_columns(columns);
                }
                words_under(base, &columns[0], &columns[1], &mut self.stored);
                if let Some(&last) = self.stored.last() {
                    self.stored.resize(self.stored.len().next_multiple_of(LANES), last);
                    let wanted = start..start + (end - start).next_multiple_of(LANES);
                    intersect(simd, &self.stored, &self.wanted[wanted.clone()], &mut self.found[wanted]);
                }
            }
            start = end;
        }
    }
}

/// Sets `found` to the stored flags, for each of the `wanted` words that is `stored`. All are whole vectors, and none falls.
#[inline(always)]
fn intersect<S: Simd>(simd: S, stored: &[u64], wanted: &[u64], found: &mut [u64]) {
    let (stored, wanted) = (stored.as_chunks::<LANES>().0, wanted.as_chunks::<LANES>().0);
    let found = &mut found.as_chunks_mut::<LANES>().0[..wanted.len()];
    let (mut in_stored, mut in_wanted) = (0, 0);
    while in_stored < stored.len() && in_wanted < wanted.len() {
        let (stored, wanted, found) = (&stored[in_stored], &wanted[in_wanted], &mut found[in_wanted]);
        // Words of one triple differ only in the flags.
        let words = u64x8::from_slice(simd, wanted);
        let mut nearest = (words ^ stored[0]) + bias::<S>();
        for &word in &stored[1..] {
            nearest = least(nearest, (words ^ word) + bias::<S>());
        }
        nearest -= bias::<S>();
        let is_same = nearest.cast_signed().simd_lt(NOT_FOUND as i64);
        is_same.select(nearest, u64x8::from_slice(simd, found)).store_slice(found);
        let stored_ends_first = stored[LANES - 1] < wanted[LANES - 1];
        in_stored += usize::from(stored_ends_first);
        in_wanted += usize::from(!stored_ends_first);
    }
}
