//! Stacks of quads against a set.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fastrand::Rng;
use tessera_rdf::Kind;
use tessera_store::{
    Cause, Change, Endings, Entry, Flags, Id, PARTITIONS_MAX, Partition, Quad, QuadReader, QuadRun,
    QuadWriter, Segment, SortedRun, Span, Stamp,
};

const CHANGES: [Change; 3] = [Change::Added, Change::Deleted, Change::Forgotten];

fn ids(rng: &mut Rng, most: usize) -> Vec<Id> {
    let count = rng.usize(1..=most);
    let id = |_| {
        let kind = [Kind::Iri, Kind::Blank, Kind::Literal][rng.usize(..3)];
        let sequences = [4, 1 << 27][rng.usize(..2)];
        Id::new(kind, rng.usize(..PARTITIONS_MAX), rng.u32(..sequences))
    };
    (0..count).map(id).collect()
}

/// A segment in which most triples of the `quads` are asserted, and few of the `others`.
fn with_entries(quads: &QuadRun, others: Vec<Entry>, rng: &mut Rng) -> Segment {
    let rarity = [2, 1000, usize::MAX][rng.usize(..3)];
    let mut entries = BTreeMap::from_iter(others.into_iter().map(|it| (it, rng.usize(..rarity) == 0)));
    entries.extend(QuadReader::new([quads]).map(|quad| (quad.triple, rng.usize(..rarity) > 0)));
    let entry = |(triple, is_asserted): (Entry, _)| {
        triple.with(if is_asserted { Flags::ASSERTED } else { Flags::MARKED })
    };
    beside(quads, entries.into_iter().map(entry).collect())
}

fn beside(quads: &QuadRun, by_subject: SortedRun) -> Segment {
    let (mut reader, mut writer) = (QuadReader::new([quads]), QuadWriter::new(None));
    writer.copy_beside(&mut reader, &by_subject);
    writer.copy(&mut reader);
    Segment { quads: writer.finish(), by_subject, ..Segment::default() }
}

#[test]
fn quads_take_little_room_beside_their_entries_even_after_a_merge_with_deletions() {
    let rng = &mut Rng::with_seed(1);
    let term = |sequence| Id::new(Kind::Iri, 0, sequence);
    let triples =
        Vec::from_iter((0..50_000).map(|it| Entry::new(term(0), term(it), term(rng.u32(..1 << 24)))));
    let segment = |step, stamp, flags| {
        let triples = triples.iter().copied().step_by(step);
        let quads =
            QuadRun::of_sorted(triples.clone().map(|triple| Quad { triple, graph: term(1), stamp }), None);
        (quads.bytes(), Arc::new(beside(&quads, triples.map(|it| it.with(flags)).collect())))
    };
    let (plain_bytes, added) = segment(1, Stamp::new(1, Change::Added), Flags::ASSERTED);
    let (_, deleted) = segment(200, Stamp::new(2, Change::Deleted), Flags::RETIRED | Flags::AMENDS);
    assert!(added.quads.bytes() < plain_bytes / 20);
    let merged = Segment::merge(&[added, deleted], u64::MAX, &std::env::temp_dir());
    assert!(merged.quads.bytes() < plain_bytes / 5);
    assert_eq!(Partition::new(0, vec![merged.into()]).quads().within(Span::ALL).count(), 49_750);
}

#[test]
fn stacks_of_quads_read_like_a_set_in_memory_merged_and_from_files() {
    let folder = tempfile::tempdir().unwrap();
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        // With few terms and many graphs, the quads of one triple fill several blocks.
        let (terms, graphs) = [(2, 2000), (12, 3), (30, 100)][seed as usize % 3];
        let (terms, graphs) = (ids(rng, terms), [ids(rng, graphs), vec![Id::UNNAMED_GRAPH]].concat());
        let pick = |rng: &mut Rng, ids: &[Id]| ids[rng.usize(..ids.len())];
        let triple = |rng: &mut Rng| Entry::new(pick(rng, &terms), pick(rng, &terms), pick(rng, &terms));

        let (mut history, mut segments) = (BTreeMap::new(), Vec::new());
        for _ in 0..rng.usize(1..5) {
            let count = rng.usize(..3000);
            let change = |_| ((triple(rng), pick(rng, &graphs), rng.u64(..3)), CHANGES[rng.usize(..3)]);
            let changes = BTreeMap::from_iter((0..count).map(change));
            let quads = changes.iter().map(|(&(triple, graph, time), &change)| Quad {
                triple,
                graph,
                stamp: Stamp::new(time, change),
            });
            let others = Vec::from_iter((0..rng.usize(..3000)).map(|_| triple(rng)));
            segments.push(Arc::new(with_entries(&QuadRun::of_sorted(quads, None), others, rng)));
            history.extend(changes);
        }
        let mut held = BTreeSet::new();
        for (&(triple, graph, _), change) in &history {
            match change {
                Change::Added => _ = held.insert((triple, graph)),
                Change::Deleted => _ = held.remove(&(triple, graph)),
                Change::Forgotten | Change::DeletedEverywhere => {}
            }
        }
        let kept = rng.usize(..segments.len());
        let (merged, path) =
            (Segment::merge(&segments[kept..], 100, folder.path()), folder.path().join("segment"));
        merged.write_to(&mut std::fs::File::create(&path).unwrap()).unwrap();
        let reopened = [&segments[..kept], &[Arc::new(Segment::open(&path).unwrap())]].concat();

        let some = Vec::from_iter(BTreeSet::from_iter((0..3).map(|_| pick(rng, &graphs))));
        let parted = Vec::from_iter(reopened.iter().filter_map(|it| it.terms_and_quads()).map(Arc::new));
        for partition in [segments, reopened, parted].map(|segments| Partition::new(0, segments)) {
            let latest = history.keys().copied().filter(|key| key.2 == 2);
            assert!(partition.quads().only_at(&[2]).map(|quad| quad.key()).eq(latest), "{seed}");
            let (mut all, mut few) = (partition.quads(), partition.quads_of(&some));
            for _ in 0..40 {
                let triple = triple(rng);
                let spans = [Span::triple(triple), Span::key(triple.predicate(), triple.key()), Span::ALL];
                let (span, limit) = (spans[rng.usize(..3)], [1, usize::MAX][rng.usize(..2)]);
                let expected = held.range((span.start, Id::MIN)..(span.end, Id::MIN)).copied();
                let pair = |quad: Quad| (quad.triple, quad.graph);
                assert!(all.within(span).map(pair).take(limit).eq(expected.clone().take(limit)), "{seed}");
                assert!(few.within(span).map(pair).eq(expected.filter(|it| some.contains(&it.1))), "{seed}");
            }
        }
    }
}

#[test]
fn single_triples_are_found_among_borrowed_quads_in_any_order() {
    let term = |sequence| Id::new(Kind::Iri, 0, sequence);
    let triple = |number: u32| Entry::new(term(number / 9000), term(number / 3), term(number % 3));
    for seed in 0..40 {
        let rng = &mut Rng::with_seed(seed);
        let (batches, mut all) = ([1, 5][seed as usize % 2], Vec::new());
        for number in 0..20_000 {
            let stamp = Stamp::new(rng.u64(..batches), Change::Added);
            all.extend(rng.bool().then_some(Quad { triple: triple(number), graph: term(1), stamp }));
        }
        let others = Vec::from_iter((0..5000).map(|_| triple(rng.u32(..20_000))));
        let segment = with_entries(&QuadRun::of_sorted(all.iter().copied(), None), others, rng);
        let partition = Partition::new(0, vec![segment.into()]);
        let (mut reader, mut number) = (partition.quads(), 0);
        for _ in 0..2000 {
            number = (number + rng.u32(..[3, 40, 900, 30_000][seed as usize / 2 % 4])) % 20_100;
            let wanted = triple(number);
            let later = &all[all.partition_point(|quad| quad.triple < wanted)..];
            let first = reader.first_possible(wanted);
            assert!(wanted <= first && later.first().is_none_or(|it| first <= it.triple), "{seed}");
            let span = [Span::triple(wanted), Span { start: wanted, ..Span::ALL }][rng.usize(..20) / 19];
            let (expected, limit) = (later.iter().take_while(|it| it.triple < span.end), rng.usize(..4));
            assert!(reader.history(span).take(limit).eq(expected.take(limit).copied()), "{seed}");
        }
    }
}

#[test]
fn messages_keep_quads_and_damaged_ones_do_no_harm() {
    let rng = &mut Rng::with_seed(1);
    let quad = |three: &[Id]| Quad {
        triple: Entry::new(three[0], three[1], three[2]),
        graph: three[1],
        stamp: Stamp::new(three[2].bits() << 21, CHANGES[three[0].partition() % 3]),
    };
    for _ in 0..300 {
        let mut quads = Vec::from_iter(ids(rng, 700).windows(3).map(quad));
        quads.sort_by_key(|quad| quad.triple);
        let (mut bytes, mut unpacked) = (Quad::pack(quads.iter().copied()), Vec::new());
        assert_eq!(Quad::unpack(&bytes, |block| unpacked.extend_from_slice(block)), Some(()));
        assert_eq!(unpacked, quads);
        bytes.insert(rng.usize(..=bytes.len().min(60)), rng.u8(..));
        _ = Quad::unpack(&bytes, |_| {});
    }
}

#[test]
fn quads_that_are_packed_alike_come_out_of_a_message_once_each() {
    let (mut message, mut expected) = (Vec::new(), std::collections::BTreeSet::new());
    for (time, count) in [0, 1, 23, 513, 20_000].into_iter().enumerate() {
        let (graph, stamp) = (Id::from_bits(count), Stamp::new((time as u64) << 31, Change::Added));
        let triple = |number: u64| {
            let [p, s, o] = [number.isqrt(), (number % 97) << 25, number / 2 % 5].map(Id::from_bits);
            Entry::new(p, s, o)
        };
        let mut triples = tessera_store::Tuples::from_iter((0..count).chain(0..count / 2).map(triple));
        Quad::pack_alike(&mut triples, (graph, stamp), &mut message);
        expected.extend((0..count).map(|number| Quad { triple: triple(number), graph, stamp }));
    }
    let mut found = Vec::new();
    Quad::unpack(&message, |quads| found.extend_from_slice(quads)).unwrap();
    found.sort_unstable();
    assert!(found.into_iter().eq(expected));
}

#[test]
fn a_merge_leaves_out_only_the_histories_that_have_ended() {
    use Cause::{Edit, Reset, Retraction, Supply};
    let stamp = |(sequence, cause)| Stamp::of_batch(sequence, cause, cause == Supply);
    let forgotten = |what| Stamp::new(stamp(what).time(), Change::Forgotten);
    let came_and_went = || vec![stamp((1, Supply)), stamp((3, Retraction))];
    let and = |more| [came_and_went(), vec![more]].concat();
    // (case, its stamps, those in a later segment, whether it stays); the releases 1, 3 and 4 are final
    let cases = [
        ("it came and went", came_and_went(), vec![], false),
        ("it never came", vec![stamp((3, Retraction))], vec![], false),
        ("its return was withdrawn", and(forgotten((5, Supply))), vec![], false),
        ("it is there", vec![stamp((1, Supply))], vec![], true),
        ("it came back", and(stamp((4, Supply))), vec![], true),
        ("it may come back", vec![stamp((1, Supply)), stamp((5, Retraction))], vec![], true),
        ("it is masked", and(stamp((2, Edit))), vec![], true),
        (
            "it came with a first release",
            vec![Stamp::of_batch(1, Reset, true), stamp((3, Retraction))],
            vec![],
            false,
        ),
        ("its graph was dropped", vec![stamp((1, Supply)), stamp((2, Reset))], vec![], true),
        ("its going was taken back", came_and_went(), vec![forgotten((3, Retraction))], true),
    ];
    let term = |sequence| Id::new(Kind::Iri, 0, sequence as u32);
    let quads = |case: usize, stamps: &[Stamp]| {
        let triple = Entry::new(term(0), term(case), term(0));
        let in_each =
            [1, 2].map(|graph| stamps.iter().map(move |&stamp| Quad { triple, graph: term(graph), stamp }));
        BTreeSet::from_iter(in_each.into_iter().flatten())
    };
    let segment =
        |all: Vec<Quad>| [Arc::new(Segment { quads: QuadRun::of_sorted(all, None), ..Segment::default() })];
    let oldest = segment(cases.iter().enumerate().flat_map(|(at, it)| quads(at, &it.1)).collect());
    let later = segment(cases.iter().enumerate().flat_map(|(at, it)| quads(at, &it.2)).collect());
    let endings = Endings { final_releases: &[1, 3, 4], later: &later };
    for memory_bytes in [0, u64::MAX] {
        let merged =
            Segment::merge_with_pauses((&oldest, endings), memory_bytes, &std::env::temp_dir(), &|| {});
        let left = BTreeSet::from_iter(QuadReader::of(&[merged.into()]));
        for (at, (case, stamps, _, stays)) in cases.iter().enumerate() {
            let own = BTreeSet::from_iter(left.iter().copied().filter(|it| it.triple.key() == term(at)));
            assert_eq!(own, quads(at, if *stays { stamps } else { &[] }), "{case}");
        }
    }
}
