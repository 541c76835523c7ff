//! Merges runs, and keeps the [births](super::births) of their entries.
//!
//! It takes a stretch of one predicate at a time, which stays in the core's cache. The runs' parts of that stretch are merged in
//! pairs, the shortest first, and go from columns to columns without becoming entries. Blocks of a predicate that only one run
//! has are copied. See journal/first-run-cpu.md.

use std::path::Path;

use bytemuck::{Pod, Zeroable};
use fearless_simd::dispatch;

use super::{
    Headers, SortedRun, SortedRunWriter,
    births::{NONE, needs_birth, unmerged_birth},
    block::{BLOCK_ENTRIES, Block},
    gallop,
};
use crate::{
    Entry, Flags, Id,
    blocks::ReadAhead,
    columns::{id_of, level, number_of},
    sorted_lists::{SortedLists, Triple},
    tuples::VALUE_MASK,
};

/// How many blocks of each run are unpacked at a time.
const BLOCKS_AT_ONCE: usize = 2;
const STRETCHES_BETWEEN_PAUSES: usize = 64;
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

    #[inline(always)]
    fn overridden_by(self, newer: Self) -> Self {
        let ([key, value, birth], [.., own]) = (self.numbers(), newer.numbers());
        let [older, newer] =
            [self, newer].map(|it| Entry::new(Id::MIN, Id::MIN, id_of(value)).with(it.flags()));
        let birth = if own == u64::from(NONE) && needs_birth(newer) { birth } else { own };
        Self::new([key, older.overridden_by(newer).word(), birth])
    }
}

impl Triple for Born {
    #[inline(always)]
    fn is_before(self, other: Self) -> bool {
        let last_alike = Self { low: self.low | ((1 << (VALUE_SHIFT + Flags::BITS)) - 1), ..self };
        bytemuck::cast::<_, u128>(last_alike) < bytemuck::cast(other)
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

    fn is_drained(&self) -> bool {
        self.merged == self.unpacked.len()
    }

    /// Finds the predicate of its next entry. Returns false at the end of the run.
    fn look_ahead(&mut self) -> bool {
        !self.is_drained()
            || self
                .run
                .firsts
                .get_with(&mut self.block.firsts, self.next_block)
                .map(|it| self.predicate = it.predicate())
                .is_some()
    }

    /// Hands the next block to the `writer` as it is, unless some of its entries would be dropped, or would differ in their births.
    fn copy_block(&mut self, writer: &mut SortedRunWriter) -> bool {
        let mut header_at = |index| self.run.headers.at(&mut self.block.headers, index);
        let weight_before = self.next_block.checked_sub(1).map_or(0, |it| header_at(it).weight_through);
        let mut header = header_at(self.next_block);
        header.weight_through = header.weight_through.wrapping_sub(weight_before);
        let may_have = |flags| header.possible_flags.has(flags);
        if !matches!(self.run.headers, Headers::Columns(_))
            || !(0..=header.entries.into()).contains(&header.weight_through)
            || may_have(Flags::RETIRED)
            || !self.run.has_births && (may_have(Flags::ASSERTED) || may_have(Flags::AMENDS))
        {
            return false;
        }
        let first = self.run.firsts.at_with(&mut self.block.firsts, self.next_block);
        let birth = if self.run.has_births { NONE } else { unmerged_birth(first, self.generation) };
        writer.copy_block(
            (first, header),
            &self.run.blocks.get_next(self.next_block, &mut self.ahead),
            birth,
        );
        self.next_block += 1;
        true
    }

    /// Unpacks the next blocks of its predicate.
    fn refill(&mut self, (columns, births): &mut ([Vec<u64>; 2], Vec<u64>)) {
        let (firsts, predicate) = (self.run.firsts.iter_from(self.next_block), self.predicate);
        self.merged = 0;
        self.unpacked.clear();
        for _ in firsts.take(BLOCKS_AT_ONCE).take_while(|it| it.predicate() == predicate) {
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
    }

    /// Takes the entries up to the triple of `last`.
    fn take_through(&mut self, last: Born) -> &[Born] {
        let start = self.merged;
        self.merged = gallop(start, self.unpacked.len(), |it| !last.is_before(self.unpacked[it]));
        &self.unpacked[start..self.merged]
    }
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
            (SortedRunWriter::new(scratch), Default::default(), SortedLists::default());
        let (mut all, mut unwritten, mut predicate) = (Vec::new(), Vec::new(), Id::MIN);
        for stretch in 1_usize.. {
            stretch.is_multiple_of(STRETCHES_BETWEEN_PAUSES).then(pause);
            sources.retain_mut(|source| source.look_ahead());
            let next = sources.iter().map(|source| source.predicate).min();
            let goes_on = next == Some(predicate);
            let whole = unwritten.len() - if goes_on { unwritten.len() % BLOCK_ENTRIES } else { 0 };
            for rows in unwritten.drain(..whole).as_slice().chunks(BLOCK_ENTRIES) {
                writer.write_born(predicate, rows, Born::numbers);
            }
            let Some(next) = next else { break };
            predicate = next;
            let mut due = Vec::from_iter(sources.iter_mut().filter(|source| source.predicate == predicate));
            if let [only] = &mut due[..]
                && only.is_drained()
                && unwritten.is_empty()
                && only.copy_block(&mut writer)
            {
                continue;
            }
            due.iter_mut().filter(|source| source.is_drained()).for_each(|source| source.refill(&mut room));
            let ends = due.iter().filter_map(|source| source.unpacked.last().copied());
            let last = ends.min_by_key(|last| (last.high, last.low)).expect("a block has an entry");
            for source in due {
                all.extend_from_slice(source.take_through(last));
                lists.end_at(all.len());
            }
            keep_newest(lists.merged(&mut all), retracts, &mut unwritten);
            all.clear();
        }
        writer.finish()
    }
}
