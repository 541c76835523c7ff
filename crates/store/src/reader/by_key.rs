//! Finds the predicates that a key has, without a seek for each that the partition has.
//!
//! Entries are sorted by predicate first. So the first look-up in a *range* of keys seeks that range under every predicate, and lists
//! which keys have which. The list stays in the [cache](crate::cache) for as long as there is room.

use std::sync::Arc;

use tessera_rdf::Kind;

use crate::{Entry, Flags, Id, Order, Segment, SortedRun, Span, cache::Shelf, sorted_run::Cursor};

/// A range has the keys of one kind whose sequence numbers differ only in so many bits.
const RANGE_BITS: u32 = 9;
/// The rest of a key names a place on each of two shelves.
const SHELF_PLACES: usize = 1 << 10;

/// The predicates of the keys in one range of one run.
struct KeyRange {
    number: usize,
    /// In order.
    predicates: Vec<Id>,
    /// Where the positions of each key begin, and then where those of the last end.
    starts: Vec<u32>,
    /// Positions in `predicates`.
    positions: Vec<u32>,
}

/// For each order.
struct KeyRanges(Shelf<Shelf<Shelf<KeyRange>>>);

impl Default for KeyRanges {
    fn default() -> Self {
        Self(Shelf::new(2))
    }
}

/// A run, its ranges, and the one that was last looked at.
type RunInUse<'a> = (&'a SortedRun, Arc<KeyRanges>, Option<Arc<KeyRange>>);

/// Lists the predicates of one key after another. Keys that lie close together are cheapest.
pub struct PredicatesByKey<'a> {
    order: Order,
    runs: Vec<RunInUse<'a>>,
}

impl<'a> PredicatesByKey<'a> {
    /// For the keys in one `order` of `segments`.
    pub fn new(segments: &'a [Arc<Segment>], order: Order) -> Self {
        let filled = segments.iter().filter(|segment| !segment.run(order).is_empty());
        Self { order, runs: filled.map(|it| (it.run(order), it.derived.get(), None)).collect() }
    }

    /// The number of the range that `key` is in.
    pub fn range_of(key: Id) -> usize {
        (key.sequence() >> RANGE_BITS) as usize * 4 + key.kind() as usize
    }

    /// Replaces `predicates` with all under which `key` has a fact of either layer, in order. Some may have no live entry for it.
    pub fn list(&mut self, key: Id, predicates: &mut Vec<Id>) {
        predicates.clear();
        let number = Self::range_of(key);
        for (run, ranges, last) in &mut self.runs {
            last.take_if(|range| range.number != number);
            let range = last.get_or_insert_with(|| {
                let all = ranges.0.get_or_read(self.order as usize, empty_shelf);
                let near = all.get_or_read(number / SHELF_PLACES, empty_shelf);
                near.get_or_read(number % SHELF_PLACES, || KeyRange::around(key, run))
            });
            let ends = &range.starts[place_of(key)..];
            let positions = &range.positions[ends[0] as usize..ends[1] as usize];
            predicates.extend(positions.iter().map(|&position| range.predicates[position as usize]));
        }
        predicates.sort_unstable();
        predicates.dedup();
    }
}

fn empty_shelf<T>() -> (usize, Shelf<T>) {
    let shelf = Shelf::new(SHELF_PLACES);
    (shelf.bytes(), shelf)
}

/// A hub of another partition may share its place with a key of this one.
fn place_of(key: Id) -> usize {
    key.sequence() as usize % (1 << RANGE_BITS)
}

impl KeyRange {
    /// The range of `key`, after its size.
    fn around(key: Id, run: &SortedRun) -> (usize, Self) {
        let first = Id::new(key.kind(), 0, key.sequence() >> RANGE_BITS << RANGE_BITS);
        let keys = first..Id::from_bits(first.bits() + Id::new(Kind::Iri, 0, 1 << RANGE_BITS).bits());
        let (mut predicates, mut pairs, mut entries) = (Vec::new(), Vec::new(), Vec::new());
        let (mut cursor, mut from) = (Cursor::new(run, Flags::NONE), Entry::default());
        while let Some(next) = Some(cursor.seek(from)).filter(|&next| next < Span::ALL.end) {
            let (stored, span) = (next.predicate(), Span::keys(next.predicate(), keys.clone()));
            from = if (Span::FACTS.end..Span::UPPER_FACTS.start).contains(&next) {
                Span::UPPER_FACTS.start
            } else if next < span.start {
                span.start
            } else if next >= span.end {
                Span::predicate(stored).end
            } else {
                let end = cursor.horizon(1, span.end);
                entries.clear();
                cursor.read_until(end, &mut entries);
                let shown = stored.beneath().unwrap_or(stored);
                predicates.extend((predicates.last() != Some(&shown)).then_some(shown));
                let found = entries.chunk_by(|one, other| one.key() == other.key());
                pairs.extend(found.map(|same| (place_of(same[0].key()), predicates.len() as u32 - 1)));
                // The last key may be a giant class.
                entries.last().map_or(end, |last| Span::key(stored, last.key()).end.max(end))
            };
        }
        let (mut starts, mut positions) = (vec![0; (1 << RANGE_BITS) + 1], vec![0; pairs.len()]);
        pairs.iter().for_each(|&(place, _)| starts[place] += 1);
        (1..starts.len()).for_each(|place| starts[place] += starts[place - 1]);
        for (place, position) in pairs.into_iter().rev() {
            starts[place] -= 1;
            positions[starts[place] as usize] = position;
        }
        let bytes = size_of_val(&predicates[..]) + size_of_val(&starts[..]) + size_of_val(&positions[..]);
        (bytes, Self { number: PredicatesByKey::range_of(key), predicates, starts, positions })
    }
}
