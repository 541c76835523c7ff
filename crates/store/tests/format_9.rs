//! The blocks of a segment of format 9 give back what was put in, before and after a merge has recoded them.
//!
//! `format-9.segment` is what release 0.3 wrote for the merge of [`segments`].

use std::sync::Arc;

use tessera_store::{
    Births, Change, Entry, Flags, Id, Order, Partition, Quad, QuadRun, Segment, SortedRun, Span, Stamp,
};

/// One predicate has few values, one has records of more than a word, and one has a single key.
fn segments() -> Vec<Arc<Segment>> {
    let entry = |number: u64| {
        let (row, random) = (number % 600, number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 23);
        let ends =
            [[(row / 3) << 12, (row % 3 * 9 + random % 9) << 30], [row << 30, random], [5, row << 12 | 7]];
        let [key, value] = ends[number as usize / 600].map(Id::from_bits);
        let flags = [Flags::NONE, Flags::ASSERTED, Flags::KEPT][random as usize % 3];
        Entry::new(Id::from_bits(number / 600), key, value).with(flags)
    };
    let segment = |generation: u64| {
        let entries = Vec::from_iter((generation - 1..1800).step_by(3).map(entry));
        let stamp = Stamp::new(generation << 31, Change::Added);
        let quad = |it: &Entry| Quad { triple: it.bare(), graph: Id::from_bits(it.key().bits() % 5), stamp };
        let quads = QuadRun::of_sorted(entries.iter().step_by(5).map(quad), None);
        Arc::new(Segment {
            by_subject: SortedRun::of_sorted(&entries),
            quads,
            generation,
            ..Segment::default()
        })
    };
    (1..=3).map(segment).collect()
}

/// Each entry with its birth, and the quads.
fn content(segments: Vec<Arc<Segment>>) -> (Vec<(Entry, Option<u32>)>, Vec<Quad>) {
    let (partition, mut entries) = (Partition::new(0, segments), Vec::new());
    let (mut reader, mut births) =
        (partition.reader(Order::BySubject), Births::new(&partition, Order::BySubject));
    reader.for_each(Span::ALL, |entry| entries.push(entry));
    let mut found = vec![Entry::default(); entries.len()];
    reader.get_each(&entries, |position, stored| found[position] = stored);
    assert!(found == entries);
    let born = entries.into_iter().rev().map(|entry| (entry, births.get(entry))).collect();
    (born, partition.quads().collect())
}

#[test]
fn old_blocks_are_read_written_again_and_merged() {
    let scratch = tempfile::tempdir().unwrap();
    let old = Arc::new(Segment::from_bytes(include_bytes!("format-9.segment"), scratch.path()).unwrap());
    let mut bytes = Vec::new();
    old.write_to(&mut bytes).unwrap();
    let written = Arc::new(Segment::from_bytes(&bytes, scratch.path()).unwrap());
    let merged = Arc::new(Segment::merge(std::slice::from_ref(&old), u64::MAX, scratch.path()));
    let expected = content(segments());
    assert_eq!((expected.0.len(), expected.1.len()), (1800, 360));
    for segment in [old, written, merged] {
        assert!(content(vec![segment]) == expected);
    }
}
