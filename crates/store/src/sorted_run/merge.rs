//! Merges runs, and keeps the [births](super::births) of their entries.
//!
//! It takes a stretch of one predicate at a time, which stays in the core's cache. The runs' parts of that stretch are merged in
//! pairs, the shortest first, and go from columns to columns without becoming entries. See journal/first-run-cpu.md.

use std::{hint::select_unpredictable, ops::Range, path::Path};

use bytemuck::{Pod, Zeroable};
use fearless_simd::dispatch;

use super::{
    SortedRun, SortedRunWriter,
    births::{NONE, needs_birth, unmerged_birth},
    block::{BLOCK_ENTRIES, Block},
    gallop,
};
use crate::{
    Entry, Flags, Id,
    blocks::ReadAhead,
    columns::{id_of, level, number_of},
    tuples::VALUE_MASK,
};

/// How many blocks of each run are unpacked at a time.
const BLOCKS_AT_ONCE: usize = 2;
const STRETCHES_BETWEEN_PAUSES: usize = 64;
/// If one list is so many times longer than the other, it is searched and copied, and not compared entry by entry.
const UNEVEN_RATIO_MIN: usize = 12;
/// Where the numbers of the key and of the value start in a [`Born`].
const KEY_SHIFT: u32 = 2 * Id::BITS - u64::BITS;
const VALUE_SHIFT: u32 = Id::BITS;

/// An entry with its birth in place of its predicate, as one number that sorts by key and value.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Born {
    low: u64,
    high: u64,
}

impl Born {
    /// From the numbers of its three columns.
    #[inline(always)]
    fn new([key, value, birth]: [u64; 3]) -> Self {
        Self {
            low: value << VALUE_SHIFT | birth,
            high: key << KEY_SHIFT | value >> (u64::BITS - VALUE_SHIFT),
        }
    }

    #[inline(always)]
    fn numbers(&self) -> [u64; 3] {
        let value = self.high << (u64::BITS - VALUE_SHIFT) | self.low >> VALUE_SHIFT;
        [self.high >> KEY_SHIFT & number_of(Id::MAX), value & VALUE_MASK, (self.low as u32).into()]
    }

    #[inline(always)]
    fn flags(self) -> Flags {
        Flags::of_word(self.low >> VALUE_SHIFT)
    }

    /// Whether its triple is less than the other's.
    #[inline(always)]
    fn is_before(self, other: Self) -> bool {
        let last_alike = Self { low: self.low | ((1 << (VALUE_SHIFT + Flags::BITS)) - 1), ..self };
        bytemuck::cast::<_, u128>(last_alike) < bytemuck::cast(other)
    }

    #[inline(always)]
    fn overridden_by(self, newer: Self) -> Self {
        let ([key, value, birth], [.., own]) = (self.numbers(), newer.numbers());
        let [older, newer] =
            [self, newer].map(|it| Entry::new(Id::MIN, Id::MIN, id_of(value)).with(it.flags()));
        let birth = if own == u64::from(NONE) && needs_birth(newer) { birth } else { own };
        Self::new([key, older.overridden_by(newer).word(), birth])
    }
}

/// One of the runs that are being merged.
struct Source<'a> {
    run: &'a SortedRun,
    generation: u64,
    next_block: usize,
    block: Block<'a>,
    ahead: ReadAhead,
    /// What has been unpacked, all of one predicate, and how much of that has been merged.
    predicate: Id,
    unpacked: Vec<Born>,
    merged: usize,
}

impl<'a> Source<'a> {
    fn new((run, generation): (&'a SortedRun, u64)) -> Self {
        let (next_block, block, ahead, predicate, unpacked, merged) = Default::default();
        Self { run, generation, next_block, block, ahead, predicate, unpacked, merged }
    }

    /// Returns false at the end of the run.
    fn refill(&mut self, (columns, births): &mut ([Vec<u64>; 2], Vec<u64>)) -> bool {
        let mut firsts = self.run.firsts.iter_from(self.next_block).peekable();
        let Some(&first) = firsts.peek() else { return false };
        (self.predicate, self.merged) = (first.predicate(), 0);
        self.unpacked.clear();
        for _ in firsts.take(BLOCKS_AT_ONCE).take_while(|it| it.predicate() == first.predicate()) {
            self.block.open(self.run, self.next_block, &mut self.ahead);
            self.next_block += 1;
            self.block.unpack_columns(columns);
            let (rows, generation) = (columns[0].iter().zip(&columns[1]), self.generation);
            let start = self.unpacked.len();
            self.unpacked.resize(start + rows.len(), Born::default());
            let rows = self.unpacked[start..].iter_mut().zip(rows);
            if self.run.has_births {
                self.block.unpack_births(births);
                dispatch!(level(), _ => for ((born, (&key, &value)), &birth) in rows.zip(&*births) {
                    *born = Born::new([key, value, (birth as u32).into()]);
                });
            } else {
                dispatch!(level(), _ => for (born, (&key, &value)) in rows {
                    let birth = unmerged_birth(Entry::from_bits(value.into()), generation);
                    *born = Born::new([key, value, birth.into()]);
                });
            }
        }
        true
    }

    /// Takes the entries up to the triple of `last`.
    fn take_through(&mut self, last: Born) -> &[Born] {
        let start = self.merged;
        self.merged = gallop(start, self.unpacked.len(), |it| !last.is_before(self.unpacked[it]));
        &self.unpacked[start..self.merged]
    }
}

/// Sorted lists, oldest first, which lie in one piece of memory.
#[derive(Default)]
struct Lists {
    room: Vec<Born>,
    used: usize,
    ranges: Vec<Range<usize>>,
}

impl Lists {
    fn take_room(&mut self, entries: usize) -> Range<usize> {
        self.used += entries;
        self.room.resize(self.room.len().max(self.used), Born::default());
        self.used - entries..self.used
    }

    fn push(&mut self, list: &[Born]) {
        let range = self.take_room(list.len());
        self.room[range.clone()].copy_from_slice(list);
        self.ranges.extend(Some(range).filter(|range| !range.is_empty()));
    }

    /// Takes them all out as one, in which the older entries of a triple come first. There must be some.
    fn take_merged(&mut self) -> &[Born] {
        let length = |ranges: &[Range<usize>], place: usize| ranges[place - 1].len() + ranges[place].len();
        while let Some(place) = (1..self.ranges.len()).min_by_key(|&place| length(&self.ranges, place)) {
            let both = self.take_room(length(&self.ranges, place));
            let (parts, free) = self.room[..both.end].split_at_mut(both.start);
            let older = std::mem::replace(&mut self.ranges[place - 1], both);
            merge_two(&parts[older], &parts[self.ranges.remove(place)], free);
        }
        self.used = 0;
        &self.room[self.ranges.pop().expect("some list has an entry")]
    }
}

/// It works from both ends, since each step must wait for the one before it, and has no branch that could not be predicted.
#[inline(never)]
fn merge_two(mut older: &[Born], mut newer: &[Born], mut out: &mut [Born]) {
    while let steps = older.len().min(newer.len())
        && steps * UNEVEN_RATIO_MIN > out.len()
    {
        // How many of the older have been taken from each end.
        let (mut front, mut back) = (0, 0);
        let (start, rest) = out.split_at_mut(steps);
        let (middle, end) = rest.split_at_mut(rest.len() - steps);
        for (step, (first, last)) in start.iter_mut().zip(end.iter_mut().rev()).enumerate() {
            let (old, new) = (&older[front], &newer[step - front]);
            let takes_old = !new.is_before(*old);
            (*first, front) = (*select_unpredictable(takes_old, old, new), front + usize::from(takes_old));
            let (old, new) = (&older[older.len() - 1 - back], &newer[newer.len() - 1 + back - step]);
            let takes_old = new.is_before(*old);
            (*last, back) = (*select_unpredictable(takes_old, old, new), back + usize::from(takes_old));
        }
        (older, newer) =
            (&older[front..older.len() - back], &newer[steps - front..newer.len() + back - steps]);
        out = middle;
    }
    while !out.is_empty() {
        let olds =
            newer.first().map_or(older.len(), |new| gallop(0, older.len(), |it| !new.is_before(older[it])));
        move_start(olds, &mut older, &mut out);
        let news =
            older.first().map_or(newer.len(), |old| gallop(0, newer.len(), |it| newer[it].is_before(*old)));
        move_start(news, &mut newer, &mut out);
    }
}

#[inline(always)]
fn move_start(count: usize, from: &mut &[Born], to: &mut &mut [Born]) {
    let (from, to) = from.split_off(..count).zip(to.split_off_mut(..count)).expect("both have so many");
    to.copy_from_slice(from);
}

/// Appends to `out` one entry for each triple of `all` that is worth keeping.
#[inline(never)]
fn keep_newest(mut all: &[Born], retracts: bool, out: &mut Vec<Born>) {
    while !all.is_empty() {
        let is_plain = |(born, next): &(&Born, &Born)| born.flags().is_live() & born.is_before(**next);
        let plain = all.iter().zip(&all[1..]).take_while(is_plain).count();
        out.extend_from_slice(&all[..plain]);
        let mut born;
        (born, all) = (all[plain], &all[plain + 1..]);
        while let Some((&newer, rest)) = all.split_first().filter(|(next, _)| !born.is_before(**next)) {
            assert!(!newer.is_before(born), "a run must be sorted and free of duplicates");
            (born, all) = (born.overridden_by(newer), rest);
        }
        // A retired triple is worth keeping only as input, or to override an older entry.
        let flags = born.flags();
        if flags.is_live() || flags.has(Flags::ASSERTED) || flags.has(Flags::AMENDS) || retracts {
            out.push(born);
        }
    }
}

impl SortedRun {
    /// What a [`Reader`](crate::Reader) of `runs` would yield, and the births. Each run comes with its generation. `retracts` is
    /// [that](crate::Segment::retracts) of the merged segment.
    pub(crate) fn merged<'a>(
        runs: impl Iterator<Item = (&'a Self, u64)>,
        retracts: bool,
        scratch: Option<&Path>,
        pause: &dyn Fn(),
    ) -> Self {
        let mut sources = Vec::from_iter(runs.filter(|it| !it.0.is_empty()).map(Source::new).map(Box::new));
        let (mut writer, mut room, mut lists) =
            (SortedRunWriter::new(scratch), Default::default(), Lists::default());
        let (mut unwritten, mut predicate) = (Vec::new(), Id::MIN);
        for stretch in 1_usize.. {
            sources.retain_mut(|it| it.merged < it.unpacked.len() || it.refill(&mut room));
            let ends = sources.iter().filter_map(|it| Some((it.predicate, *it.unpacked.last()?)));
            let next = ends.min_by_key(|(predicate, last)| (*predicate, last.high, last.low));
            let goes_on = next.is_some_and(|(next, _)| next == predicate);
            let due = unwritten.len() - if goes_on { unwritten.len() % BLOCK_ENTRIES } else { 0 };
            for rows in unwritten.drain(..due).as_slice().chunks(BLOCK_ENTRIES) {
                writer.write_born(predicate, rows, Born::numbers);
            }
            let Some((next, last)) = next else { break };
            predicate = next;
            for source in sources.iter_mut().filter(|source| source.predicate == predicate) {
                lists.push(source.take_through(last));
            }
            keep_newest(lists.take_merged(), retracts, &mut unwritten);
            stretch.is_multiple_of(STRETCHES_BETWEEN_PAUSES).then(pause);
        }
        writer.finish()
    }
}
