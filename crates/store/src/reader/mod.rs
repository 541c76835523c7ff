//! Reads a stack of sorted runs as if it were one.

mod by_key;
mod layers;

pub use self::by_key::PredicatesByKey;
use crate::{
    Entry, Flags, Id, SortedRun, Span, gallop,
    sorted_lists::{SortedLists, Triple},
    sorted_run::{Cursor, Hit},
};

/// How many blocks of each run one [`Reader::read`] takes at most.
const BLOCKS_PER_READ: usize = 8;
/// [`Reader::read_under`] takes so many times more, since it seldom wants all of a block.
const BATCH_READS: usize = 4;
/// So many triples are looked for in one run after another. They stay in the core's own cache meanwhile.
const WANTED_MAX: usize = 1 << 11;
/// Fewer entries are quicker to sort.
const MERGED_ENTRIES_MIN: usize = 128;

/// The newer entries are put in among the oldest run's, if those are so many times more.
const OLDEST_PER_NEWER_MIN: usize = 6;

/// Takes the place of the position of a wanted triple.
const FOUND: usize = usize::MAX;

/// Looks things up in one order of a partition. Any sequence of look-ups is right; a rising one is fastest.
///
/// It yields the newest entry for each triple, retired or not: filter by [`Entry::is_live`] for the closure
/// and by [`Flags::ASSERTED`] for the input.
#[derive(Debug)]
pub struct Reader<'a> {
    /// Oldest first.
    cursors: Vec<Cursor<'a>>,
    /// If it shows the upper layer's facts among the others, and there are any: a reader for them.
    upper: Option<Box<Self>>,
    blocks_per_read: usize,
}

impl<'a> Reader<'a> {
    /// Reads `runs`, which come oldest first.
    pub fn new(runs: impl IntoIterator<Item = &'a SortedRun>) -> Self {
        let runs = runs.into_iter().filter(|run| !run.is_empty());
        // A cursor is large, so a list of them must not be copied as it grows.
        let mut cursors = Vec::with_capacity(runs.size_hint().1.unwrap_or(0));
        runs.for_each(|run| cursors.extend(std::iter::once_with(|| Cursor::new(run, Flags::NONE))));
        Self { cursors, upper: None, blocks_per_read: BLOCKS_PER_READ }
    }

    /// Also takes what the newer `runs` say about triples that were there before, but not their new triples.
    #[must_use]
    pub fn amended_by(mut self, runs: impl IntoIterator<Item = &'a SortedRun>) -> Self {
        let runs = runs.into_iter().filter(|run| run.amends_any());
        self.cursors.extend(runs.map(|run| Cursor::new(run, Flags::AMENDS)));
        self
    }

    /// Yields only the triples that have `flags`, which must be some that a live triple never loses. Retired triples are
    /// yielded whether they are [marked](Flags::MARKED) or not.
    #[must_use]
    pub fn requiring(mut self, flags: Flags) -> Self {
        self.cursors.iter_mut().for_each(|cursor| cursor.needed = cursor.needed | flags);
        self
    }

    /// Has each [`Reader::read`] take only a few hundred entries, for a caller that seldom wants more.
    #[must_use]
    pub fn in_small_portions(self) -> Self {
        Self { blocks_per_read: 1, ..self }
    }

    /// Replaces `entries` with the next few thousand of `span`, in order, and takes them off its start.
    /// Returns false when none are left: `while reader.read(&mut span, &mut entries) { ... }`.
    #[inline]
    pub fn read(&mut self, span: &mut Span, entries: &mut Vec<Entry>) -> bool {
        if self.shows_both(span.start) {
            self.read_both(span, entries, Self::read_stored)
        } else {
            self.read_stored(span, entries)
        }
    }

    /// The same for only the entries that have one of the rising `keys`, under any predicate. It takes about as long as the shorter of
    /// the two lists, and is several times quicker than a read for each key.
    pub fn read_under(&mut self, span: &mut Span, keys: &[Id], entries: &mut Vec<Entry>) -> bool {
        let read = |reader: &mut Self, span: &mut Span, entries: &mut Vec<Entry>| {
            entries.clear();
            while entries.is_empty() && !keys.is_empty() && !span.is_empty() {
                let (mut part, blocks_max, mut oldest) = (*span, BATCH_READS * reader.blocks_per_read, 0);
                let due = Vec::from_iter(
                    reader.cursors.iter_mut().map(|it| it.blocks_under(&mut part, keys, blocks_max)),
                );
                for (cursor, due) in reader.cursors.iter_mut().zip(due) {
                    cursor.append_under(&due, (part, keys), entries);
                    oldest = if oldest == 0 { entries.len() } else { oldest };
                }
                span.start = part.end;
                take_in_newer(entries, oldest);
            }
            span.start = if keys.is_empty() { span.end } else { span.start };
            !entries.is_empty()
        };
        if self.shows_both(span.start) {
            self.read_both(span, entries, read)
        } else {
            read(self, span, entries)
        }
    }

    /// Hands over those entries in order.
    pub fn for_each_under(&mut self, mut span: Span, keys: &[Id], mut take: impl FnMut(Entry)) {
        let mut entries = Vec::new();
        while self.read_under(&mut span, keys, &mut entries) {
            entries.iter().copied().for_each(&mut take);
        }
    }

    #[inline]
    fn read_stored(&mut self, span: &mut Span, entries: &mut Vec<Entry>) -> bool {
        entries.clear();
        while entries.is_empty() && !span.is_empty() {
            let (mut end, mut sources) = (span.end, 0);
            for cursor in &mut self.cursors {
                if cursor.seek(span.start) < end {
                    end = cursor.horizon(self.blocks_per_read, end);
                    sources += 1;
                }
            }
            span.start = end;
            if sources == 0 {
                break;
            }
            let mut oldest = 0;
            for cursor in &mut self.cursors {
                cursor.read_until(end, entries);
                oldest = if oldest == 0 { entries.len() } else { oldest };
            }
            take_in_newer(entries, oldest);
        }
        !entries.is_empty()
    }

    /// Hands over the entries of `span` in order.
    pub fn for_each(&mut self, mut span: Span, mut take: impl FnMut(Entry)) {
        let mut entries = Vec::new();
        while self.read(&mut span, &mut entries) {
            entries.iter().copied().for_each(&mut take);
        }
    }

    /// The stored entry for the triple of `entry`.
    #[inline]
    pub fn get(&mut self, entry: Entry) -> Option<Entry> {
        let stored = self.cursors.iter_mut().rev().find_map(|cursor| cursor.get(entry.bare()));
        if self.upper.is_some() { self.get_upper(entry).or(stored) } else { stored }
    }

    /// Calls `found` with the position and the stored entry of each of the sorted `entries` whose triple is stored. This is
    /// quicker than asking for each, since it goes through one run at a time. An older run is asked only for what the newer lack.
    pub fn get_each(&mut self, entries: &[Entry], mut found: impl FnMut(usize, Entry)) {
        if self.upper.is_some() {
            let stored = entries.iter().enumerate().filter_map(|(at, &it)| Some((at, self.get(it)?)));
            return stored.for_each(|(position, stored)| found(position, stored));
        }
        find_newest(&mut self.cursors, entries, |_, position, hit| {
            found(position, hit.stored);
            true
        });
    }

    /// The least bare entry at or after `start` for which some run has an entry, live or not.
    #[inline]
    pub fn first_from(&mut self, start: Entry) -> Option<Entry> {
        let first = self.cursors.iter_mut().map(|cursor| cursor.seek(start)).min()?;
        let first = (first != Entry::END).then(|| first.bare());
        if self.shows_both(start) { self.first_of_both(start, first) } else { first }
    }

    /// The number of live triples in `span`, in time independent of that number.
    /// The reader must span a whole partition.
    pub fn count(&mut self, span: Span) -> u64 {
        if self.shows_both(span.start) { self.count_both(span) } else { self.count_stored(span) }
    }

    fn count_stored(&mut self, span: Span) -> u64 {
        let weights = self.cursors.iter_mut().map(|cursor| {
            if cursor.seek(span.start) >= span.end {
                return 0;
            }
            -cursor.weight_before(span.start) + cursor.weight_before(span.end)
        });
        u64::try_from(weights.sum::<i64>()).expect("each amendment follows the entry that it amends")
    }

    /// How many entries, live or not, `span` has at least, roughly, or 0 if they are few. Reads only its first block in each run.
    pub fn entries_at_least(&mut self, span: Span) -> usize {
        self.cursors.iter_mut().map(|cursor| cursor.entries_at_least(span)).sum()
    }

    /// The predicates in `span` that have entries, live or not, in order.
    pub fn predicates(&mut self, mut span: Span) -> impl Iterator<Item = Id> {
        std::iter::from_fn(move || self.next_predicate(&mut span))
    }

    /// The first of those, which is taken off the start of `span`.
    pub fn next_predicate(&mut self, span: &mut Span) -> Option<Id> {
        let first = self.first_from(span.start).filter(|&first| first < span.end)?;
        span.start = Span::predicate(first.predicate()).end;
        Some(first.predicate())
    }
}

/// Looks for the sorted `entries` with each of the `cursors`, from the last to the first. `settles` is told which cursor has found the
/// entry at which position, and says whether the older runs can be spared it.
pub(crate) fn find_newest(
    cursors: &mut [Cursor],
    entries: &[Entry],
    mut settles: impl FnMut(usize, usize, Hit) -> bool,
) {
    let (mut wanted, mut positions) = (Vec::new(), Vec::new());
    for (start, portion) in (0..).step_by(WANTED_MAX).zip(entries.chunks(WANTED_MAX)) {
        portion.clone_into(&mut wanted);
        positions.clear();
        positions.extend(start..start + portion.len());
        for (older, cursor) in cursors.iter_mut().enumerate().rev() {
            let mut first_found = wanted.len();
            cursor.find_batch(&wanted, |place, hit| {
                if settles(older, positions[place], hit) {
                    (positions[place], first_found) = (FOUND, first_found.min(place));
                }
            });
            if older > 0 {
                drop_found(&mut wanted, &mut positions, first_found);
            }
        }
    }
}

/// None has been found before the place `first`.
fn drop_found(wanted: &mut Vec<Entry>, positions: &mut Vec<usize>, first: usize) {
    let mut left = first;
    for place in first..wanted.len() {
        (wanted[left], positions[left]) = (wanted[place], positions[place]);
        left += usize::from(positions[place] != FOUND);
    }
    wanted.truncate(left);
    positions.truncate(left);
}

/// The same as [`keep_newest`], given that the first so many entries are those of the `oldest` run. Mostly they are nearly all.
#[inline]
fn take_in_newer(entries: &mut Vec<Entry>, oldest: usize) {
    match entries.len() - oldest {
        0 => {}
        newer if oldest < MERGED_ENTRIES_MIN.max(OLDEST_PER_NEWER_MIN * newer) => keep_newest(entries),
        _ => insert_newer(entries, oldest),
    }
}

fn insert_newer(entries: &mut Vec<Entry>, oldest: usize) {
    let (mut newer, mut places, mut place) = (entries.split_off(oldest), Vec::new(), 0);
    keep_newest(&mut newer);
    newer.retain(|&new| {
        place = gallop(place, oldest, |it| entries[it].is_before(new));
        let same = entries.get_mut(place).filter(|old| old.bare() == new.bare());
        let is_new = same.map(|old| *old = old.overridden_by(new)).is_none();
        places.extend(is_new.then_some(place));
        is_new
    });
    entries.extend_from_slice(&newer);
    let mut end = oldest;
    for (earlier, (&new, &place)) in newer.iter().zip(&places).enumerate().rev() {
        entries.copy_within(place..end, place + earlier + 1);
        (entries[place + earlier], end) = (new, place);
    }
}

/// Merges sorted stretches, oldest first, into one entry for each triple.
fn keep_newest(entries: &mut Vec<Entry>) {
    if entries.len() < MERGED_ENTRIES_MIN {
        entries.sort_by_key(|entry| entry.bare());
    } else {
        let (mut lists, all) = (SortedLists::default(), &*entries);
        (1..all.len()).filter(|&next| all[next].is_before(all[next - 1])).for_each(|end| lists.end_at(end));
        lists.end_at(all.len());
        lists.merge(entries);
    }
    entries.dedup_by(|newer, older| {
        let same = newer.bare() == older.bare();
        if same {
            *older = older.overridden_by(*newer);
        }
        same
    });
}

#[test]
fn a_few_newer_entries_are_taken_in_as_by_a_merge() {
    let mut random = fastrand::Rng::with_seed(5);
    for _ in 0..500 {
        let (mut entries, keys, mut oldest) = (Vec::new(), 1 << random.u32(8..13), 0);
        for length in [1000, 60, 60, 5].map(|most| random.usize(1..most)) {
            let mut keys = Vec::from_iter((0..length).map(|_| Id::from_bits(random.u64(..keys))));
            keys.sort_unstable();
            keys.dedup();
            let entry = |key| Entry::new(Id::MIN, key, Id::MIN).with(Flags(random.u8(..32)));
            entries.extend(keys.into_iter().map(entry));
            oldest = if oldest == 0 { entries.len() } else { oldest };
        }
        let mut merged = entries.clone();
        keep_newest(&mut merged);
        take_in_newer(&mut entries, oldest);
        assert_eq!(entries, merged);
    }
}
