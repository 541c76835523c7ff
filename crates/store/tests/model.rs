//! A partition must behave like a sorted map, however it is split into segments and wherever they lie.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use proptest::prelude::*;
use tessera_rdf::{Kind, Terms};
use tessera_store::{
    Dictionary, Entry, Error, Flags, Id, Order, Partition, Reader, Segment, SortedRun, Span, guarded,
};

type Model = BTreeMap<Entry, Flags>;

fn id() -> impl Strategy<Value = Id> {
    prop_oneof![8 => 0..40_u64, 4 => (0..40_u64).prop_map(|n| n << 12), 1 => 0..Id::ALIAS_OF.bits()]
        .prop_map(Id::from_bits)
}

fn triple() -> impl Strategy<Value = Entry> {
    (0..3_u64, id(), id())
        .prop_map(|(predicate, key, value)| Entry::new(Id::from_bits(predicate), key, value))
}

fn changes() -> impl Strategy<Value = BTreeMap<Entry, Flags>> {
    // Some steps have few kinds of flags, so that whole blocks lack the others.
    let all = vec![Flags::NONE, Flags::ASSERTED, Flags::RETIRED, Flags::MARKED];
    let flags = proptest::sample::subsequence(all, 1..=4).prop_map(proptest::sample::select);
    flags.prop_flat_map(|flags| proptest::collection::btree_map(triple(), flags, 0..3000))
}

/// Applies `changes` to the model, and returns the segment that says the same.
fn segment(model: &mut Model, changes: BTreeMap<Entry, Flags>) -> Segment {
    let entries = changes.into_iter().map(|(triple, flags)| {
        let old = model.get(&triple).copied();
        let amends =
            if old.is_some_and(|old| !old.has(Flags::RETIRED)) { Flags::AMENDS } else { Flags::NONE };
        let flags = flags | old.unwrap_or_default();
        model.insert(triple, flags);
        triple.with(flags | amends)
    });
    Segment { by_subject: entries.collect(), ..Segment::default() }
}

fn through_file(segment: &Segment, path: &Path) -> Segment {
    segment.write_to(&mut fs::File::create(path).unwrap()).unwrap();
    Segment::open(path).unwrap()
}

fn matters(entry: &Entry) -> bool {
    entry.is_live() || entry.flags().has(Flags::ASSERTED)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn look_ups_agree_with_a_map(
        steps in proptest::collection::vec(changes(), 1..5),
        probes in proptest::collection::vec(triple(), 200),
        merged in (0..5_usize, 0..5_usize),
        memory_bytes in prop_oneof![Just(0), Just(u64::MAX)],
    ) {
        let (mut model, directory) = (Model::new(), tempfile::tempdir().unwrap());
        let mut segments: Vec<_> = steps.into_iter().map(|step| Arc::new(segment(&mut model, step))).collect();
        segments[0] = Arc::new(through_file(&segments[0], &directory.path().join("segment")));
        let end = merged.1.min(segments.len());
        let range = merged.0.min(end)..end;
        let merged = Arc::new(Segment::merge(&segments[range.clone()], memory_bytes, directory.path()));
        segments.splice(range, [merged]);

        let partition = Partition::new(0, segments);
        let mut reader = partition.reader(Order::BySubject);
        let mut marked_reader = partition.reader(Order::BySubject).requiring(Flags::MARKED);
        let plain = |entry: Entry| entry.bare().with(entry.flags().without(Flags::AMENDS));
        // From every triple to hardly any, and some twice.
        for stride in [1, 5, 100] {
            let mut wanted = Vec::from_iter(model.keys().step_by(stride).chain(&probes).copied());
            wanted.sort_unstable();
            let mut found = vec![None; wanted.len()];
            reader.get_each(&wanted, |position, stored| found[position] = Some(plain(stored)).filter(matters));
            let expected = wanted.iter().map(|triple| Some(triple.with(*model.get(triple)?)).filter(matters));
            prop_assert!(found.into_iter().eq(expected));
        }
        let spans = probes.iter().flat_map(|&probe| [Span::key(probe.predicate(), probe.key()), Span::triple(probe)]);
        for span in spans.chain([Span::ALL, Span::predicate(Id::from_bits(1))]) {
            let in_span = model.range(span.start..span.end).map(|(triple, &flags)| triple.with(flags));
            let expected: Vec<_> = in_span.filter(matters).collect();
            let mut found = Vec::new();
            reader.for_each(span, |entry| found.extend(Some(plain(entry)).filter(matters)));
            prop_assert_eq!(&found, &expected);
            prop_assert_eq!(reader.count(span), expected.iter().filter(|entry| entry.is_live()).count() as u64);
            let mut direct = Vec::new();
            marked_reader.for_each(span, |entry| direct.extend(Some(plain(entry)).filter(matters)));
            let is_yielded = |entry: &&Entry| entry.flags().has(Flags::MARKED) || !entry.is_live();
            prop_assert!(direct.iter().eq(expected.iter().filter(is_yielded)));
            if let Some(&first) = expected.first() {
                prop_assert_eq!(reader.get(first).map(plain), Some(first));
            }
        }
    }
}

#[test]
fn a_few_values_take_a_few_bits_wherever_their_ids_lie() {
    let class = |n: u32| Id::new(Kind::Iri, n as usize % 7 * 500, n % 7 * 1_000_003);
    let entries = Vec::from_iter((0..5000).map(|n| Entry::new(Id::MIN, Id::new(Kind::Iri, 0, n), class(n))));
    let (run, mut read) = (SortedRun::of_sorted(&entries), Vec::new());
    Reader::new([&run]).for_each(Span::ALL, |entry| read.push(entry));
    assert!(read == entries && run.memory_bytes() < 2 * 5000, "{} bytes", run.memory_bytes());
}

fn terms(numbers: std::ops::Range<u32>) -> Terms {
    let mut terms = Terms::default();
    numbers.for_each(|number| terms.push(format!("<http://example.org/{number}>").as_bytes()));
    terms
}

fn with_terms(first: u32, count: u32, compress: bool) -> Segment {
    Segment {
        dictionary: Dictionary::new(first, &Vec::from_iter(terms(first..first + count).iter()), compress),
        ..Segment::default()
    }
}

#[test]
fn terms_are_told_apart_by_their_text() {
    // With this many, some of the unknown terms share their 32 bits of hash with a known one.
    let parts = [(0, 99_000, true), (99_000, 0, true), (99_000, 1000, true), (100_000, 100_000, false)];
    let parts = parts.map(|(first, count, compress)| with_terms(first, count, compress));
    let segments = parts.map(Arc::new).to_vec();
    for segments in [vec![Arc::new(Segment::merge(&segments, 0, &std::env::temp_dir()))], segments] {
        let partition = Partition::new(5, segments);
        let expected: Vec<_> =
            (0..400_000).map(|n| (n < 200_000).then(|| Id::new(Kind::Iri, 5, n))).collect();
        assert_eq!(partition.ids(&terms(0..400_000)), expected);
        let mut found = Vec::new();
        partition.texts(&[Id::new(Kind::Iri, 5, 150_000)], |_, text| found = text.to_vec());
        assert_eq!(found, b"<http://example.org/150000>");
    }
}

#[test]
fn terms_of_any_bytes_and_lengths_come_back() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut term = |number: usize| {
        let length = if number.is_multiple_of(500) { 20_000 } else { random.usize(..40) };
        let rest = Vec::from_iter((0..length).map(|_| random.u8(b' '..)));
        [format!("<x:{}/", number % 300).as_bytes(), &rest].concat()
    };
    let terms = Vec::from_iter((0..3000).map(&mut term));
    let dictionary = Dictionary::new(0, &Vec::from_iter(terms.iter().map(Vec::as_slice)), true);
    let partition = Partition::new(0, vec![Arc::new(Segment { dictionary, ..Segment::default() })]);
    let (ids, mut found) = (Vec::from_iter((0..3000).map(|n| Id::new(Kind::Iri, 0, n))), Vec::new());
    partition.texts(&ids, |_, text| found.push(text.to_vec()));
    assert!(found == terms);
}

#[test]
fn any_damage_to_a_file_is_noticed_even_after_it_was_opened() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("segment");
    let opened = Partition::new(0, vec![Arc::new(through_file(&with_terms(0, 20, true), &path))]);
    let sound = fs::read(&path).unwrap();
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 4;
        for damaged in [&flipped[..], &sound[..at]] {
            fs::write(&path, damaged).unwrap();
            let outcome = Segment::open(&path).and_then(|segment| segment.verify());
            assert!(matches!(outcome, Err(Error::Corrupt { .. })), "byte {at}: {outcome:?}");
            let in_blocks = (at as u64) < opened.segments[0].bytes();
            assert_eq!(guarded(|| opened.ids(&terms(0..20))).is_err(), in_blocks, "byte {at}");
        }
    }
}

#[test]
fn a_block_is_cached_only_if_it_is_sound() {
    let directory = tempfile::tempdir().unwrap();
    let (path, segment) = (directory.path().join("segment"), with_terms(0, 2000, true));
    // (reads before the damage, whether the damage is met)
    for (reads, is_met) in [(100, false), (0, true)] {
        let cached = through_file(&segment, &path);
        cached.cache_blocks();
        let partition = Partition::new(0, vec![Arc::new(cached)]);
        let read = || guarded(|| assert!(partition.ids(&terms(0..2000)).iter().all(Option::is_some)));
        (0..reads).for_each(|_| read().unwrap());
        let mut damaged = fs::read(&path).unwrap();
        damaged[segment.bytes() as usize - 1] ^= 4;
        fs::write(&path, damaged).unwrap();
        assert!((0..100).all(|_| read().is_err() == is_met), "{reads} reads");
    }
}

proptest! {
    #[test]
    fn a_message_gives_back_its_entries(changes in changes(), any in proptest::collection::vec(any::<u128>(), 0..300)) {
        let plain = Vec::from_iter(changes.into_iter().map(|(triple, flags)| triple.with(flags)));
        let mut any = Vec::from_iter(any.into_iter().map(Entry::from_bits));
        any.sort_unstable();
        for entries in [plain, any] {
            prop_assert_eq!(Entry::unpack(&Entry::pack(&entries)), Some(entries));
        }
    }
}

#[test]
fn a_message_with_any_byte_changed_does_no_harm() {
    let entry = |n: u64| Entry::new(Id::from_bits(n / 10), Id::from_bits(n), Id::from_bits(n * n));
    let sound = Entry::pack(&Vec::from_iter((0..30).map(entry)));
    for (at, byte) in (0..sound.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
        let mut bytes = sound.clone();
        bytes[at] = byte;
        Entry::unpack(&bytes);
    }
}
