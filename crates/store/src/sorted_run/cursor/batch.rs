//! Looks up many sorted triples or keys at once.
//!
//! It first lists their blocks from the run's tables, so that memory and disk can bring the next blocks while it searches one.

use std::ops::Range;

use super::{Cursor, passes};
use crate::{
    Entry, Id, Span, gallop,
    sorted_run::block::{Block, Listing},
};

/// Each block is prefetched so many blocks before its turn.
const BLOCKS_AHEAD: usize = 4;

/// A block, and the positions of the wanted triples or keys that it may have.
pub(crate) struct Due(Listing, Range<usize>);

/// An entry that has been found.
pub(crate) struct Hit<'h, 'a> {
    pub stored: Entry,
    /// Its block and its row, if the run stores births.
    place: Option<(&'h mut Block<'a>, usize)>,
}

impl Hit<'_, '_> {
    /// As [`Cursor::stored_birth`].
    #[inline]
    pub fn stored_birth(self) -> Option<u32> {
        self.place.map(|(block, row)| block.birth(row))
    }
}

impl<'a> Cursor<'a> {
    /// Calls `found` with the position of each of the sorted `wanted` whose triple the run has.
    pub fn find_batch(&mut self, wanted: &[Entry], mut found: impl FnMut(usize, Hit)) {
        let (has_births, needed, due) = (self.run.has_births, self.needed, self.blocks_for(wanted));
        self.visit(&due, |block, Due(_, positions)| {
            block.find_each(&wanted[positions.clone()], &mut |block, position, row| {
                let stored = block.entry(row);
                if passes(stored.flags(), needed) {
                    found(
                        positions.start + position,
                        Hit { stored, place: has_births.then_some((block, row)) },
                    );
                }
            });
        });
    }

    fn blocks_for(&mut self, wanted: &[Entry]) -> Vec<Due> {
        let (firsts, mut due, mut begun, mut end) = (&self.run.firsts, Vec::new(), 0, 0);
        while let Some(&target) = wanted.get(end) {
            begun = firsts.partition_point_with(&mut self.block.firsts, begun, |first| first <= target);
            let (start, next) = (end, self.start_of(begun));
            end = gallop(start + 1, wanted.len(), |it| wanted[it] < next);
            if let Some(listing) = begun.checked_sub(1).and_then(|index| self.listing(index, target)) {
                let is_own = |it: usize| wanted[it].predicate() == target.predicate();
                due.push(Due(
                    listing,
                    start..if is_own(end - 1) { end } else { gallop(start + 1, end, is_own) },
                ));
            }
        }
        due
    }

    /// The blocks that may have entries of `span` under the rising `keys`. If they are over `blocks_max`, the span is cut short.
    pub fn blocks_under(&mut self, span: &mut Span, keys: &[Id], blocks_max: usize) -> Vec<Due> {
        let (firsts, mut due, mut from) = (&self.run.firsts, Vec::new(), span.start);
        // The keys before `position` are passed under this predicate.
        let (mut begun, mut predicate, mut position) = (0, from.predicate(), 0);
        while from < span.end {
            if std::mem::replace(&mut predicate, from.predicate()) != predicate {
                position = 0;
            }
            position = gallop(position, keys.len(), |it| keys[it] < from.key());
            let key = keys.get(position).copied().unwrap_or(Id::MAX);
            let target = from.max(Span::key(predicate, key).start);
            begun = firsts.partition_point_with(&mut self.block.firsts, begun, |first| first <= target);
            from = self.start_of(begun);
            let index = begun.checked_sub(1).filter(|_| target < span.end && position < keys.len());
            let Some(listing) = index.and_then(|index| self.listing(index, target)) else { continue };
            if due.len() == blocks_max {
                span.end = target;
                break;
            }
            let is_own = |it: usize| Span::key(predicate, keys[it]).start < from.min(span.end);
            due.push(Due(listing, position..gallop(position + 1, keys.len(), is_own)));
        }
        due
    }

    /// Appends those entries of the `due` blocks that are in `span`, and have one of the `keys` that the blocks were listed for.
    pub fn append_under(&mut self, due: &[Due], (span, keys): (Span, &[Id]), all: &mut Vec<Entry>) {
        let (needed, start) = (self.needed, all.len());
        let due = &due[..due.partition_point(|it| it.0.first < span.end)];
        self.visit(due, |block, Due(_, positions)| block.append_under(&keys[positions.clone()], all));
        let is_wanted = |it: &Entry| (span.start..span.end).contains(it) && passes(it.flags(), needed);
        if !all[start..].iter().all(is_wanted) {
            all.extract_if(start.., |it| !is_wanted(it)).for_each(drop);
        }
    }

    /// That of the block at `index`, unless it is known to have nothing that is needed from `target` on.
    #[inline]
    fn listing(&mut self, index: usize, target: Entry) -> Option<Listing> {
        let (first, header) = (self.start_of(index), self.header(index));
        (!header.ends_before(first, target) && passes(header.possible_flags, self.needed)).then(|| Listing {
            first,
            entries: header.entries,
            place: self.run.blocks.place_of(index, &mut self.ahead),
        })
    }

    /// Opens one of the `due` blocks after another.
    #[inline]
    fn visit(&mut self, due: &[Due], mut search: impl FnMut(&mut Block<'a>, &Due)) {
        let (run, blocks) = (self.run, &self.run.blocks);
        due.iter().take(BLOCKS_AHEAD).skip(1).for_each(|it| blocks.prefetch(it.0.place, &mut self.ahead));
        for (turn, own @ Due(listing, _)) in due.iter().enumerate() {
            due.get(turn + BLOCKS_AHEAD).inspect(|it| blocks.prefetch(it.0.place, &mut self.ahead));
            if self.blocks_begun != listing.place.index + 1 || self.block.entries == 0 {
                self.block.open_listed(run, *listing, &mut self.ahead);
                self.blocks_begun = listing.place.index + 1;
            }
            blocks.announce(due[turn + 1..].iter().map(|it| it.0.place.index), &mut self.ahead);
            search(&mut self.block, own);
        }
        if !due.is_empty() {
            // The next seek searches anew, but need not open that block again.
            (self.block_end, self.index) = (self.start_of(self.blocks_begun), self.block.entries);
            (self.floor, self.head) = (Entry::END, Entry::END);
        }
    }
}

#[test]
fn the_entries_under_many_keys_are_found_however_close_those_lie() {
    use crate::{Reader, SortedRun};
    let (mut random, id) = (fastrand::Rng::with_seed(7), Id::from_bits);
    for (keys_max, wanted) in
        [(10, 5), (300, 200), (5_000, 0), (5_000, 20), (5_000, 9_000), (1 << 32, 90_000)]
    {
        let mut entry =
            |_| Entry::new(id(random.u64(1..4) * 2), id(random.u64(..keys_max)), id(random.u64(..99_999)));
        let stack =
            [40_000, 30, 3000].map(|count| std::collections::BTreeSet::from_iter((0..count).map(&mut entry)));
        let entries = std::collections::BTreeSet::from_iter(stack.iter().flatten().copied());
        let mut keys = Vec::from_iter((0..wanted).map(|_| id(random.u64(..keys_max))));
        keys.extend(stack[0].iter().step_by(32).take(wanted).map(|entry| entry.key()));
        keys.sort_unstable();
        keys.dedup();
        let runs = stack.map(SortedRun::from_iter);
        let (mut reader, mut some) = (Reader::new(&runs), Vec::new());
        let middle =
            Span { start: *entries.iter().nth(700).unwrap(), end: *entries.iter().nth(25_000).unwrap() };
        for whole in (0..8).map(id).map(Span::predicate).chain([Span::ALL, middle]) {
            let (mut found, mut span) = (Vec::<Entry>::new(), whole);
            while reader.read_under(&mut span, &keys, &mut some) {
                found.extend(&some);
                assert_eq!(reader.get(some[0]), Some(some[0]));
            }
            let expected =
                entries.range(whole.start..whole.end).filter(|it| keys.binary_search(&it.key()).is_ok());
            assert!(found.iter().eq(expected), "{wanted} of {keys_max} keys in {whole:?}");
        }
    }
}
