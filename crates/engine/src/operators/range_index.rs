//! Stored indexes that find a subject by a range of values, or by a prefix of a text. With them, one new period or prefix is not
//! compared with all the old ones.
//!
//! A subject is listed in its own partition, in [`Segment::ranges`]. An index may list too much, since a join goes on to look up and
//! compare what it has found. So nothing is ever taken out, and deletion and equality need not know of it.
//!
//! The entries are split into *levels*, in each of which a search reads one stretch of keys:
//!
//! | index | level | key |
//! |---|---|---|
//! | by range | `n`, for ranges that are shorter than 4ⁿ keys | where the range starts |
//! | by prefix | `n`, for texts of more than 4n bytes | a hash of those bytes, and then the next four |

use std::collections::{BTreeSet, VecDeque};

use hashbrown::HashMap;
use tessera_rules::{BuiltIn, Operand, SortKey};
use tessera_store::{Entry, Id, Order, Partition, Reader, Segment, SortedRun, Span};
use xxhash_rust::xxh3::xxh3_64;

use super::join::fetch_texts;
use crate::{
    algorithms::{consolidate, for_each_key},
    dataflow::{Any, Exchange},
    plan::RangeIndex,
    state::{Age, Cardinalities, Store},
};

/// A group is known by one of so many numbers. The next is for the subjects that every search finds.
const GROUPS: u64 = 255;
const LEVELS: u64 = 32;
const LEVEL_BYTES: usize = 4;
/// A triple that is being listed takes, with its text, about as much memory as so many entries.
const ENTRIES_PER_TRIPLE: usize = 32;
/// The triples of so many subjects are read at a time, until a portion is full.
const SUBJECTS_PER_READ: usize = 64;
/// A subject with more pairs of a key and a group is listed just once, among those that every search finds.
const ENTRIES_PER_SUBJECT_MAX: usize = 1 << 16;

/// Adds the delta to the `indexes`, or all triples to one that is new. The store then has these and no others. Returns the work.
pub(crate) fn update(
    indexes: BTreeSet<RangeIndex>,
    store: &mut Store,
    cardinalities: &Cardinalities,
    exchange: &mut Exchange,
) -> u64 {
    let mut work = 0;
    for &index in &indexes {
        let (is_new, counts) = (!store.range_indexes.contains(&index.id()), || {
            index.predicates().map(|it| cardinalities.get(it))
        });
        if counts().any(|count| count.all() == 0) || (!is_new && counts().all(|count| count.delta == 0)) {
            continue;
        }
        let age = if is_new { Age::All } else { Age::Delta };
        // The subjects that each partition has yet to list, and where it finds more.
        let mut next = Vec::from_iter(store.stored().map(|_| (VecDeque::new(), Some(Id::MIN))));
        let room = (exchange.budget.sorted_entries / ENTRIES_PER_TRIPLE / next.len().max(1)).max(1);
        loop {
            let portions = Vec::from_iter(store.stored().zip(&mut next).map(|(stored, (waiting, next))| {
                if let Some(from) = next.filter(|_| waiting.is_empty()) {
                    *waiting =
                        subjects(index, store.reader(stored, Order::BySubject, age), from, room + 1).into();
                    *next = waiting.remove(room);
                }
                portion(index, waiting, stored, room)
            }));
            work += add(index, &portions, store, exchange);
            if !exchange
                .complete(Any(next.iter().any(|(waiting, next)| !waiting.is_empty() || next.is_some())))
            {
                break;
            }
        }
    }
    store.range_indexes = indexes.into_iter().map(RangeIndex::id).collect();
    work
}

/// Some subjects, each with its [objects].
type Portion = Vec<(Id, [Vec<Id>; 3])>;

/// Takes the first of the `waiting` subjects, until they have about `triples_max`.
fn portion(index: RangeIndex, waiting: &mut VecDeque<Id>, stored: &Partition, triples_max: usize) -> Portion {
    let (mut portion, mut triples) = (Portion::new(), 0);
    while triples < triples_max && !waiting.is_empty() {
        let subjects = Vec::from_iter(waiting.drain(..SUBJECTS_PER_READ.min(waiting.len())));
        let objects = objects(index, &subjects, stored);
        triples += objects.iter().flatten().map(Vec::len).sum::<usize>();
        portion.extend(subjects.into_iter().zip(objects));
    }
    portion
}

/// As much of a literal as an index lists.
#[derive(Default)]
struct Listed {
    keys: [u64; 2],
    prefix: SortKey,
}

impl Listed {
    fn of(index: RangeIndex, literal: &Operand) -> Self {
        if !index.is_by_prefix {
            return Self { keys: keys(literal), ..Self::default() };
        }
        let text = text(literal);
        Self { prefix: text[..text.len().min(LEVELS as usize * LEVEL_BYTES)].into(), ..Self::default() }
    }
}

/// Lists a portion of each of the worker's partitions. Returns the work.
fn add(index: RangeIndex, portions: &[Portion], store: &mut Store, exchange: &mut Exchange) -> u64 {
    let literals = portions.iter().flatten().flat_map(|(_, [starts, ends, _])| starts.iter().chain(ends));
    let (literals, mut texts) = (Vec::from_iter(literals.copied()), HashMap::new());
    fetch_texts(literals.clone(), store, exchange).for_each(
        &literals,
        |&it| it,
        store,
        |&id, literal| {
            texts.entry(id).or_insert_with(|| Listed::of(index, literal));
        },
    );
    let mut work = texts.len();
    for (place, portion) in portions.iter().enumerate() {
        let mut left = portion.iter();
        loop {
            let mut entries = Vec::new();
            // Sorting them takes as much again, and so may a growing list.
            while entries.len() <= exchange.budget.sorted_entries / 4
                && let Some((subject, objects)) = left.next()
            {
                // A hub's triples are spread out, so no partition knows its range.
                if store.is_spread(Order::BySubject, *subject)
                    || !list(index, *subject, objects, &texts, &mut entries)
                {
                    entries.push(Entry::new(predicate(index, GROUPS, 0), Id::MIN, *subject));
                }
            }
            if entries.is_empty() {
                break;
            }
            consolidate(&mut entries);
            work += entries.len();
            let ranges = store.hold(SortedRun::of_sorted(&entries));
            store.push(place, Segment { ranges, generation: store.generation, ..Segment::default() });
            store.merge_delta(place);
        }
    }
    work as u64
}

/// The first subjects of the index's triples, beginning at `from`: `count` of them, unless there are fewer.
fn subjects(index: RangeIndex, mut reader: Reader, from: Id, count: usize) -> Vec<Id> {
    let (mut subjects, mut entries) = (Vec::new(), Vec::new());
    for predicate in index.predicates() {
        let (mut own, mut span) = (Vec::new(), Span::keys(predicate, from..Id::MAX));
        while own.len() < count && reader.read(&mut span, &mut entries) {
            for entry in entries.iter().filter(|entry| entry.is_live()) {
                own.extend(Some(entry.key()).filter(|key| own.last() != Some(key)));
            }
        }
        subjects.append(&mut own);
    }
    subjects.sort();
    subjects.dedup();
    subjects.truncate(count);
    subjects
}

/// For each of the sorted `subjects`: its starts and its ends, which are literals, and its groups.
fn objects(index: RangeIndex, subjects: &[Id], stored: &Partition) -> Vec<[Vec<Id>; 3]> {
    let mut objects = vec![<[Vec<Id>; 3]>::default(); subjects.len()];
    for (list, predicate) in index.predicates().enumerate() {
        let is_wanted = |entry: Entry| entry.is_live() && (list == 2 || !entry.value().is_resource());
        for_each_key(
            &mut stored.stored_reader(Order::BySubject),
            Span::predicate(predicate),
            subjects,
            |reader, position, span| {
                reader.for_each(span, |entry| {
                    objects[position][list].extend(is_wanted(entry).then_some(entry.value()))
                });
            },
        );
    }
    objects
}

/// Appends the entries for one subject, unless they are too many. If it has several starts or ends, its range covers them all.
fn list(
    index: RangeIndex,
    subject: Id,
    [starts, ends, groups]: &[Vec<Id>; 3],
    texts: &HashMap<Id, Listed>,
    entries: &mut Vec<Entry>,
) -> bool {
    let numbers =
        groups.iter().copied().map(Some).chain(index.group.is_none().then_some(None)).map(group_number);
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    numbers.dedup();
    let mut add = |level: u64, key: u64| {
        entries.extend(
            numbers.iter().map(|&it| Entry::new(predicate(index, it, level), Id::from_bits(key), subject)),
        );
    };
    if index.is_by_prefix {
        let prefixes = starts.iter().map(|literal| &texts[literal].prefix);
        let keys: usize = prefixes.clone().map(|text| last_level(text) as usize + 1).sum();
        if keys * numbers.len() > ENTRIES_PER_SUBJECT_MAX {
            return false;
        }
        prefixes
            .for_each(|text| (0..=last_level(text)).for_each(|level| add(level, prefix_key(text, level, 0))));
    } else if let (Some(start), Some(end)) =
        (starts.iter().map(|it| texts[it].keys[0]).min(), ends.iter().map(|it| texts[it].keys[1]).max())
    {
        add(end.saturating_sub(start).checked_ilog(4).map_or(0, |log| log + 1).into(), start);
    }
    true
}

/// Hands `take` the subjects in `stored` that may start no later than `latest` and end no sooner than `earliest`, or else have a text that
/// begins with `latest`. A subject can come more than once.
pub(crate) fn search(
    index: RangeIndex,
    stored: &Partition,
    group: Option<Id>,
    [latest, earliest]: [&Operand; 2],
    mut take: impl FnMut(Id),
) {
    let mut reader = Reader::new(stored.segments.iter().map(|it| &it.ranges));
    let mut read = |group: u64, level: u64, [first, last]: [u64; 2]| {
        let key = |key| Span::key(predicate(index, group, level), Id::from_bits(key));
        reader.for_each(Span { start: key(first).start, end: key(last).end }, |entry| take(entry.value()));
    };
    if index.is_by_prefix {
        let prefix = text(latest);
        let level = last_level(&prefix);
        read(group_number(group), level, [0, u8::MAX].map(|rest| prefix_key(&prefix, level, rest)));
    } else {
        let (first, last) = (keys(earliest)[0], keys(latest)[1]);
        (0..LEVELS).for_each(|level| {
            read(group_number(group), level, [first.saturating_sub(1 << (2 * level)), last])
        });
    }
    read(GROUPS, 0, [0, 0]);
}

/// What the entries of one level have in place of a predicate.
fn predicate(index: RangeIndex, group: u64, level: u64) -> Id {
    Id::from_bits(((index.id() >> 40) * (GROUPS + 1) + group) * LEVELS + level)
}

fn group_number(group: Option<Id>) -> u64 {
    group.map_or(0, |group| xxh3_64(&group.bits().to_le_bytes()) % GROUPS)
}

/// The least and the greatest key that a literal may have. They are the first bits of its [range](BuiltIn::range).
fn keys(literal: &Operand) -> [u64; 2] {
    BuiltIn::EqualTo.range(0, literal).map(|key| first_bytes(&key, 0) >> (u64::BITS - Id::BITS))
}

fn text(literal: &Operand) -> SortKey {
    let [text, _] = BuiltIn::StartsWith.range(0, literal);
    text
}

fn last_level(text: &[u8]) -> u64 {
    ((text.len().saturating_sub(1) / LEVEL_BYTES) as u64).min(LEVELS - 1)
}

/// Where the text ends, it is taken to go on with the byte `rest`.
fn prefix_key(text: &[u8], level: u64, rest: u8) -> u64 {
    let (before, after) = text.split_at(level as usize * LEVEL_BYTES);
    (xxh3_64(before) << u32::BITS | first_bytes(after, rest) >> u32::BITS) & Id::MAX.bits()
}

/// The first eight of `bytes` as a number, filled up with the byte `rest`.
fn first_bytes(bytes: &[u8], rest: u8) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|place| bytes.get(place).copied().unwrap_or(rest)))
}

#[test]
fn no_more_subjects_are_listed_than_a_portion_needs() {
    const SUBJECTS: u64 = 200_000;
    let [start, end] = [1, 2].map(Id::from_bits);
    // Every second has a start, and every third an end.
    let triples = [(start, 2), (end, 3)].into_iter().flat_map(|(predicate, step)| {
        (0..SUBJECTS).step_by(step).map(move |subject| Entry::new(predicate, Id::from_bits(subject), start))
    });
    let segment = Segment { by_subject: triples.collect(), ..Segment::default() };
    let index = RangeIndex { ends: [start, end], group: None, is_by_prefix: false };
    for from in [0, 77_777, SUBJECTS - 10] {
        let portion = subjects(index, Reader::new([&segment.by_subject]), Id::from_bits(from), 100);
        let expected = (from..SUBJECTS).filter(|it| it % 2 == 0 || it % 3 == 0).take(100);
        assert_eq!(portion, Vec::from_iter(expected.map(Id::from_bits)));
        // A list keeps the room that it once needed.
        assert!(portion.capacity() < SUBJECTS as usize / 8, "{}", portion.capacity());
    }
}
