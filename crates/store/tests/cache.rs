//! The cache is the whole process's, so this test has its own.

use std::{fs, os::unix::fs::FileExt};

use tessera_store::{Entry, Id, Reader, Segment, Span, cached_bytes, guarded, limit_tables, set_cache_room};

const ENTRIES: u64 = 600_000;

fn entry(number: u64) -> Entry {
    Entry::new(
        Id::from_bits(number / 200),
        Id::from_bits(number),
        Id::from_bits(number * number % 99_999_989),
    )
}

fn read_often(segment: &Segment) {
    for _ in 0..14 {
        let mut expected = (0..ENTRIES).map(entry);
        Reader::new([&segment.by_subject]).for_each(Span::ALL, |it| assert_eq!(Some(it), expected.next()));
        assert_eq!(expected.next(), None);
    }
}

#[test]
fn the_cache_stays_in_its_room_shrinks_and_forgets_a_closed_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("segment");
    let written = Segment { by_subject: (0..ENTRIES).map(entry).collect(), ..Segment::default() };
    written.write_to(&mut fs::File::create(&path).unwrap()).unwrap();
    let bytes = { written }.bytes();
    limit_tables(0, folder.path());
    let open = || Segment::open(&path).inspect(Segment::cache_blocks).unwrap();

    set_cache_room(bytes / 4);
    let segment = open();
    std::thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(|| read_often(&segment))));
    assert!((1..=bytes / 4).contains(&cached_bytes()), "{} of {bytes}", cached_bytes());
    drop(segment);
    assert_eq!(cached_bytes(), 0);

    set_cache_room(2 * bytes);
    let segment = open();
    read_often(&segment);
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(&vec![0; bytes as usize], 0).unwrap();
    read_often(&segment);

    set_cache_room(0);
    assert!(cached_bytes() <= 64 << 10);
    assert!(guarded(|| read_often(&segment)).is_err());
}
