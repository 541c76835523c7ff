//! Stacks of quads against a set.

use std::collections::BTreeSet;
use std::sync::Arc;

use fastrand::Rng;
use tessera_rdf::Kind;
use tessera_store::{Entry, Id, PARTITIONS_MAX, Partition, Quad, QuadRun, Segment, Span, Stamp};

fn ids(rng: &mut Rng, most: usize) -> Vec<Id> {
    let count = rng.usize(1..=most);
    let id = |_| {
        let kind = [Kind::Iri, Kind::Blank, Kind::Literal][rng.usize(..3)];
        let sequences = [4, 1 << 27][rng.usize(..2)];
        Id::new(kind, rng.usize(..PARTITIONS_MAX), rng.u32(..sequences))
    };
    (0..count).map(id).collect()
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

        let (mut held, mut segments) = (BTreeSet::new(), Vec::new());
        for _ in 0..rng.usize(1..5) {
            let toggled =
                BTreeSet::from_iter((0..rng.usize(..3000)).map(|_| (triple(rng), pick(rng, &graphs))));
            held = &held ^ &toggled;
            let stamp = |quad| if held.contains(&quad) { Stamp::HELD } else { Stamp::DELETED };
            let quads =
                toggled.iter().map(|&(triple, graph)| Quad { triple, graph, stamp: stamp((triple, graph)) });
            segments.push(Arc::new(Segment { quads: QuadRun::of_sorted(quads, None), ..Segment::default() }));
        }
        let kept = rng.usize(..segments.len());
        let (merged, path) =
            (Segment::merge(&segments[kept..], 100, folder.path()), folder.path().join("segment"));
        merged.write_to(&mut std::fs::File::create(&path).unwrap()).unwrap();
        let reopened = [&segments[..kept], &[Arc::new(Segment::open(&path).unwrap())]].concat();

        let some = Vec::from_iter(BTreeSet::from_iter((0..3).map(|_| pick(rng, &graphs))));
        for partition in [segments, reopened].map(|segments| Partition { index: 0, segments }) {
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
fn messages_keep_quads_in_any_order_and_damaged_ones_do_no_harm() {
    let rng = &mut Rng::with_seed(1);
    let quad = |three: &[Id]| Quad {
        triple: Entry::new(three[0], three[1], three[2]),
        graph: three[1],
        stamp: Stamp::new(three[2].bits() << 22, three[0].partition().is_multiple_of(2)),
    };
    for _ in 0..300 {
        let quads = Vec::from_iter(ids(rng, 700).windows(3).map(quad));
        let (mut bytes, mut unpacked) = (Quad::pack(&quads), Vec::new());
        assert_eq!((Quad::unpack(&bytes, &mut unpacked), &unpacked), (Some(()), &quads));
        bytes.insert(rng.usize(..=bytes.len().min(60)), rng.u8(..));
        _ = Quad::unpack(&bytes, &mut unpacked);
    }
}
