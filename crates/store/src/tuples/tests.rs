//! Tuples against plain maps of entries, with each set of vector instructions that this processor has.

use std::{collections::BTreeMap, sync::Arc};

use fastrand::Rng;

use super::{TupleLists, Tuples, WORD_BITS, sort_words};
use crate::{Entry, Flags, Id, Partition, Reader, Segment, SortedRun, Span, columns::tests::at_every_level};

#[test]
fn words_are_sorted_as_the_standard_sort_does() {
    const MAX: u64 = (1 << WORD_BITS) - 1;
    let shapes: [fn(&mut Rng, u64) -> u64; 8] = [
        |rng, _| rng.u64(..=MAX),
        |_, number| MAX - number,
        |_, number| number % 601,
        |rng, _| rng.u64(..5) << 59,
        |rng, _| rng.u64(..=MAX) >> rng.u32(..62),
        |rng, number| if number % 9 == 0 { rng.u64(..=MAX) } else { 0 },
        |rng, number| if number % 9 == 0 { rng.u64(..=MAX) } else { MAX },
        |rng, _| rng.u64(..) & (3 << 60 | 3 << 44 | 0xfff << 17 | 0x3f),
    ];
    at_every_level(|rng| {
        for (number, shape) in shapes.iter().enumerate() {
            for length in (0..300).chain([1000, 70_000]) {
                let mut words = Vec::from_iter((0..length).map(|it| shape(rng, it)));
                let mut expected = words.clone();
                sort_words(&mut words, &mut expected.clone());
                expected.sort_unstable();
                assert!(words == expected, "{length} words of shape {number}");
            }
        }
    });
}

/// Entries whose predicates, keys and values vary in these bits.
fn entries(rng: &mut Rng, masks: [u64; 3]) -> Vec<Entry> {
    let count = rng.usize(..12_000) >> rng.u32(..8);
    let mut entry = || {
        let [predicate, key, value] = masks.map(|mask| Id::from_bits(rng.u64(..) & mask));
        Entry::new(predicate, key, value).with(Flags(rng.u8(..32)))
    };
    (0..count).map(|_| entry()).collect()
}

fn masks(rng: &mut Rng) -> [u64; 3] {
    let mut any = |masks: &[u64]| masks[rng.usize(..masks.len())];
    let key = any(&[0, 0x3f << 12, 0xfff << 12, 0xf << 26, 0xf << 37 | 3 << 12]) | any(&[0, 0, 1, 0x801]);
    [any(&[0, 1, 3 << 39, 0xff]), key, any(&[0, 3, 0xff << 8, 0x1f << 36])]
}

fn consolidated(entries: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
    let mut all = BTreeMap::<Entry, Entry>::new();
    for entry in entries {
        all.entry(entry.bare()).and_modify(|it| *it = it.with(entry.flags())).or_insert(entry);
    }
    all.into_values().collect()
}

#[test]
fn entries_come_through_lists_messages_and_blocks_as_a_set() {
    at_every_level(|rng| {
        for _ in 0..150 {
            let (masks, mut lists) = (masks(rng), TupleLists::new(3));
            let entries = entries(rng, masks);
            entries.iter().for_each(|&entry| _ = lists.push(rng.usize(..3), entry));
            let sent = Tuples::unpack(&lists.take(1).pack()).unwrap();
            let parts = vec![lists.take(0), sent, lists.take(2)];
            let all = Tuples::union(parts.clone());
            let (expected, mut stored) = (consolidated(entries), Vec::new());
            Reader::new([&SortedRun::of_tuples(&all)]).for_each(Span::ALL, |entry| stored.push(entry));
            assert!(all.to_entries() == expected && stored == expected, "{masks:x?}");
            let flipped = consolidated(expected.iter().map(|entry| entry.flipped()));
            assert!(Tuples::flipped(&parts).to_entries() == flipped, "{masks:x?}");
            assert!(all.sample(7).eq(all.strips().flat_map(|strip| strip.entries()).step_by(7)));
        }
    });
}

#[test]
fn a_scan_finds_the_newest_flags_of_each_triple() {
    at_every_level(|rng| {
        let mut scanned = 0;
        for _ in 0..150 {
            let masks = masks(rng);
            let [wanted, runs @ ..] = [(); 4].map(|()| consolidated(entries(rng, masks)));
            let stored = BTreeMap::from_iter(runs.iter().flatten().map(|it| (it.bare(), it.flags())));
            let segment =
                |it: &Vec<Entry>| Segment { by_subject: SortedRun::of_sorted(it), ..Segment::default() };
            let partition = Partition::new(0, runs.iter().map(segment).map(Arc::new).collect());
            let (wanted, find) =
                (Tuples::union(vec![wanted[..].into()]), |it: Entry| stored.get(&it.bare()).copied());
            scanned += wanted.len();
            let found = partition.find_tuples(&wanted, |left| {
                assert!(left.is_sorted());
                scanned -= left.len();
                left.iter().copied().map(find).collect()
            });
            assert!(wanted.strips().flat_map(|strip| strip.entries()).map(find).eq(found), "{masks:x?}");
        }
        assert!(scanned > 10_000, "only {scanned} were scanned for");
    });
}
