//! Tables, and segments with long ones, in a process that has no memory for them. The limit is the whole process's, so these
//! tests have their own.

use std::{fs, os::unix::fs::FileExt, path::Path, sync::Arc};

use tessera_rdf::{Kind, Terms};
use tessera_store::{
    Change, Dictionary, Entry, Error, Id, Order, Partition, Quad, QuadRun, Segment, Span, Stamp, Table,
    guarded, limit_tables,
};

fn without_memory() {
    limit_tables(0, &std::env::temp_dir());
}

fn through_file(segment: &Segment, path: &Path) -> Segment {
    segment.write_to(&mut fs::File::create(path).unwrap()).unwrap();
    Segment::open(path).unwrap()
}

#[test]
fn a_table_agrees_with_a_vector() {
    without_memory();
    let mut random = fastrand::Rng::with_seed(1);
    // From 33,000 items on, the list of pages is in pages too.
    for len in [0, 1, 127, 128, 129, 256, 257, 384, 385, 1000, 70_000] {
        let mut model = Vec::from_iter((0..len).map(|_| random.usize(..=len)));
        model.sort_unstable();
        let mut table = Table::from_iter(model.iter().copied());
        // A clone that grows in another way shares no page with it.
        let mut other = table.clone();
        other.extend([0; 300]);
        assert!(other.iter().eq(model.iter().copied().chain([0; 300])));
        assert_eq!((table.len(), table.last()), (len, model.last().copied()));
        assert!(table.iter().eq(model.iter().copied()));
        for _ in 0..2000 {
            let (start, bound) = (random.usize(..=len), random.usize(..=len + 1));
            let point = model.partition_point(|&it| it < bound);
            assert_eq!(table.get(start), model.get(start).copied());
            assert_eq!(table.partition_point(|it| it < bound), point);
            assert_eq!(table.partition_point_from(start, |it| it < bound), point.max(start));
            assert!(table.iter_from(start).take(200).eq(model[start..].iter().copied().take(200)));
        }
        table.extend([1; 300]);
        assert!(table.iter_from(len).eq([1; 300]) && other.iter_from(len).eq([0; 300]));
    }
}

const PREDICATES: u64 = 40_000;

fn triple(predicate: u64, key: u64) -> Entry {
    Entry::new(Id::from_bits(predicate), Id::from_bits(key), Id::from_bits(predicate ^ key))
}

fn quad(triple: Entry) -> Quad {
    Quad { triple, graph: Id::UNNAMED_GRAPH, stamp: Stamp::new(1, Change::Added) }
}

fn term(number: u64) -> String {
    format!("<e:a-name-of-some-length/{number}>")
}

/// The first or the second `half` of the terms, and a triple for each predicate.
fn segment(half: u64) -> Segment {
    let triples = || (0..PREDICATES).map(|predicate| triple(predicate, half));
    let terms = Vec::from_iter((half * PREDICATES..(half + 1) * PREDICATES).map(term));
    let terms = Vec::from_iter(terms.iter().map(String::as_bytes));
    Segment {
        by_subject: triples().collect(),
        dictionary: Dictionary::new((half * PREDICATES) as u32, &terms, false),
        quads: QuadRun::of_sorted(triples().map(quad), None),
        ..Segment::default()
    }
}

#[test]
fn segments_are_read_and_merged_through_pages() {
    without_memory();
    let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(2));
    let stack = [segment(0), through_file(&segment(1), &folder.path().join("second"))].map(Arc::new);
    let merged = through_file(&Segment::merge(&stack, 0, folder.path()), &folder.path().join("merged"));
    assert!(merged.by_subject.predicate_sizes().eq((0..PREDICATES).map(|it| (Id::from_bits(it), 2))));
    for segments in [stack.to_vec(), vec![Arc::new(merged)]] {
        let partition = Partition::new(0, segments);
        let (mut reader, mut quads, mut all) =
            (partition.reader(Order::BySubject), partition.quads(), Vec::new());
        reader.for_each(Span::ALL, |entry| all.push(entry));
        assert!(all.into_iter().eq((0..2 * PREDICATES).map(|it| triple(it / 2, it % 2))));
        for _ in 0..500 {
            let number = random.u64(..2 * PREDICATES);
            let wanted = triple(number / 2, number % 2);
            assert_eq!((reader.get(wanted), reader.get(triple(number / 2, 2))), (Some(wanted), None));
            assert_eq!(reader.count(Span { end: wanted, ..Span::ALL }), number);
            assert!(quads.within(Span::triple(wanted)).eq([quad(wanted)]));
            let mut terms = Terms::default();
            terms.push(term(number).as_bytes());
            assert_eq!(partition.ids(&terms), [Some(Id::new(Kind::Iri, 0, number as u32))]);
        }
    }
}

#[test]
fn a_page_that_is_damaged_after_opening_is_reported() {
    without_memory();
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("segment");
    let opened = through_file(&segment(0), &path);
    let file = fs::File::options().write(true).open(&path).unwrap();
    // The file begins with the pages of the first entries of the blocks by subject.
    file.write_all_at(&[0xff; 4], 10_000).unwrap();
    // Opening reads no page, so the damage is met by whoever first needs that one.
    for segment in [opened, Segment::open(&path).unwrap()].map(Arc::new) {
        let partition = Partition::new(0, vec![segment.clone()]);
        let far = triple(PREDICATES - 200, 0);
        assert_eq!(guarded(|| partition.reader(Order::BySubject).get(far)).unwrap(), Some(far));
        assert_eq!(guarded(|| segment.by_subject.predicate_sizes().count()).unwrap() as u64, PREDICATES);
        for outcome in
            [guarded(|| partition.reader(Order::BySubject).for_each(Span::ALL, drop)), segment.verify()]
        {
            assert!(
                matches!(&outcome, Err(Error::Corrupt { path: named, .. }) if *named == path),
                "{outcome:?}"
            );
        }
    }
}
