//! Columns against plain lists, with each set of vector instructions that this processor has.

use std::cell::Cell;

use fearless_simd::Level;

use super::{Column, NUMBER_BITS, Numbers, Packer, ROWS_MAX};
use crate::{Entry, Id, Reader, SortedRun, Span};

thread_local!(pub(super) static LEVEL: Cell<Option<Level>> = const { Cell::new(None) });

/// Checks that `check` gives the same at every level, as a file must be the same whichever machine writes it.
pub(crate) fn at_every_level<T: PartialEq>(check: impl Fn(&mut fastrand::Rng) -> T) {
    let mut levels = vec![Level::baseline(), Level::new()];
    #[cfg(target_arch = "x86_64")]
    levels.extend(
        Level::new()
            .as_avx2()
            .map(Level::Avx2)
            .into_iter()
            .chain(Level::new().as_sse4_2().map(Level::Sse4_2)),
    );
    let mut outcomes = levels.into_iter().map(|level| {
        LEVEL.set(Some(level));
        check(&mut fastrand::Rng::with_seed(1))
    });
    let first = outcomes.next();
    assert!(outcomes.all(|outcome| Some(outcome) == first));
}

/// Numbers that vary in the `varying` bits, and are sorted, few, or neither.
fn numbers(rng: &mut fastrand::Rng, rows: usize, varying: u64) -> Vec<u64> {
    let common = rng.u64(..1 << NUMBER_BITS) & !varying;
    let mut numbers = Vec::from_iter((0..rows).map(|_| common | rng.u64(..) & varying));
    match rng.u8(..3) {
        0 => numbers.sort_unstable(),
        1 => {
            let distinct = rng.usize(1..=rows);
            numbers = Vec::from_iter((0..rows).map(|_| numbers[rng.usize(..distinct)]));
        }
        _ => {}
    }
    numbers
}

#[test]
fn a_column_gives_back_its_numbers() {
    at_every_level(|rng| {
        let (mut packer, mut bytes, mut unpacked) = (Packer::default(), Vec::new(), Vec::new());
        for case in 0..6000 {
            let rows = if case % 2 == 0 { ROWS_MAX } else { 1 + (rng.usize(..ROWS_MAX) >> rng.u32(..9)) };
            let holes = if rng.bool() { u64::MAX } else { rng.u64(..) & rng.u64(..) };
            let numbers = numbers(rng, rows, holes % (1 << (case % (NUMBER_BITS + 1))));
            let (start, kind) = (bytes.len(), [Numbers::Rising, Numbers::Any, Numbers::Labels][case % 3]);
            packer.column(&numbers, kind, &mut bytes, |number| *number);
            let mut rest = &bytes[start..];
            Column::take(&mut rest, rows, &mut unpacked).unwrap();
            assert!(unpacked == numbers && rest.is_empty(), "case {case}");
            assert!(Column::at(&bytes[..bytes.len() - 1], start, rows).is_none(), "case {case}");
            if kind == Numbers::Labels {
                let column = Column::at(&bytes, start, rows).unwrap();
                assert!((0..rows).map(|row| column.get(&bytes, row)).eq(numbers), "case {case}");
            }
        }
        bytes
    });
}

/// Sorted entries, whose keys and values vary in so many bits.
fn entries(rng: &mut fastrand::Rng, key_bits: u32, value_bits: u32) -> Vec<Entry> {
    let mut entries = Vec::new();
    for predicate in 0..6 {
        let rows = rng.usize(1..3000) >> rng.u32(..9) | 1;
        let [keys, values] = [key_bits, value_bits].map(|bits| numbers(rng, rows, (1 << bits) - 1));
        entries.extend(keys.into_iter().zip(values).map(|(key, value)| {
            let bare = Entry::new(Id::from_bits(predicate << 20), Id::from_bits(key >> 1), Id::MIN);
            Entry::from_bits(bare.bits() | u128::from(value))
        }));
    }
    entries.retain(|entry| entry.key() != Id::MAX);
    entries.sort_unstable();
    entries.dedup_by_key(|entry| entry.bare());
    entries
}

#[test]
fn a_run_is_searched_as_a_list_is() {
    at_every_level(|rng| {
        for (key_bits, value_bits) in
            [0, 3, 8, 20, 42].into_iter().flat_map(|it| [0, 9, 14, 30, 46].map(|bits| (it, bits)))
        {
            let entries = entries(rng, key_bits, value_bits);
            assert!(Entry::unpack(&Entry::pack(&entries)).unwrap() == entries);
            let run = SortedRun::of_sorted(&entries);
            let (mut reader, mut read) = (Reader::new([&run]), Vec::new());
            reader.for_each(Span::ALL, |entry| read.push(entry));
            assert!(read == entries);
            for count in [3, entries.len() / 20, 2 * entries.len()] {
                let near =
                    |_| entries[rng.usize(..entries.len())].bits() ^ u128::from(rng.bool()) << rng.u32(..90);
                let mut wanted = Vec::from_iter((0..count).map(near).map(Entry::from_bits));
                let next =
                    |wanted: Entry| entries.get(entries.partition_point(|&it| it < wanted.bare())).copied();
                let stored = |&wanted: &Entry| next(wanted).filter(|it| it.bare() == wanted.bare());
                for wanted in &wanted {
                    assert_eq!(reader.get(*wanted), stored(wanted));
                    assert_eq!(reader.first_from(wanted.bare()), next(*wanted).map(Entry::bare));
                }
                wanted.sort_unstable();
                let mut found = vec![None; count];
                reader.get_each(&wanted, |position, it| assert!(found[position].replace(it).is_none()));
                assert!(wanted.iter().map(stored).eq(found));
            }
        }
    });
}

#[test]
fn any_bytes_are_refused_or_read() {
    at_every_level(|rng| {
        let sound = Entry::pack(&entries(rng, 12, 20));
        for _ in 0..5000 {
            let mut bytes = sound.clone();
            (0..rng.usize(1..20)).for_each(|_| bytes[rng.usize(..sound.len())] = rng.u8(..));
            Entry::unpack(&bytes);
        }
    });
}

#[test]
fn a_table_takes_only_the_bits_that_vary() {
    use tessera_rdf::Kind;
    // Subjects that follow one another. Each object is a new term in one of 16 partitions, and a few are of another kind.
    let entry = |row: u32| {
        let kind = if row % 500 == 7 { Kind::Blank } else { Kind::Literal };
        let object = Id::new(kind, (row as usize * 7) % 16, 1_000_000 + row / 4);
        Entry::new(Id::MIN, Id::new(Kind::Iri, 3, 5_000_000 + row), object)
    };
    let run = SortedRun::from_iter((0..51_200).map(entry));
    let bits = 8 * run.memory_bytes() / run.len();
    assert!(bits <= 11, "{bits} bits an entry");
}

#[test]
#[should_panic = "a run must be sorted and free of duplicates"]
fn a_triple_twice_is_refused() {
    let entry = |row: u64| Entry::new(Id::MIN, Id::from_bits(row), Id::MIN);
    let twice = [entry(39).with(crate::Flags::ASSERTED)];
    SortedRun::from_iter((0..40).map(entry).chain(twice));
}
