//! How blocks get into files, and how little of a file is needed to open it.

use std::{fs, os::unix::fs::FileExt, sync::Arc};

use tessera_store::{
    Blocks, Change, Dictionary, Entry, Error, Id, Quad, QuadRun, Reader, Segment, SharedScratch, Span, Stamp,
    guarded,
};

/// Every part has blocks, and those by subject have several levels of pages.
fn segment(number: u64, entries: u64) -> Segment {
    let entry =
        |n: u64| Entry::new(Id::from_bits(n / 8), Id::from_bits(n), Id::from_bits(n * n % 9973 + number));
    let quad = |n| Quad { triple: entry(n), graph: Id::UNNAMED_GRAPH, stamp: Stamp::new(1, Change::Added) };
    let terms = Vec::from_iter((0..3000).map(|n| format!("<e:{number}/{n}>")));
    Segment {
        by_subject: (0..entries).map(entry).collect(),
        by_object: (0..1000).map(entry).collect(),
        dictionary: Dictionary::new(
            3000 * number as u32,
            &Vec::from_iter(terms.iter().map(String::as_bytes)),
            true,
        ),
        quads: QuadRun::of_sorted((0..entries).map(quad), None),
        ranges: (0..100).map(entry).collect(),
        ..Segment::default()
    }
}

fn content(segment: &Segment) -> Vec<u8> {
    let mut bytes = Vec::new();
    segment.write_to(&mut bytes).unwrap();
    bytes
}

fn entries(segment: &Segment) -> Vec<Entry> {
    let mut all = Vec::new();
    for run in [&segment.by_subject, &segment.by_object, &segment.ranges] {
        Reader::new([run]).for_each(Span::ALL, |entry| all.push(entry));
    }
    all
}

#[test]
fn opening_needs_only_the_end_of_a_file() {
    let mut bytes = content(&segment(0, 400_000));
    let end = bytes.len() - (8 << 10);
    bytes[..end].fill(0);
    let opened = Segment::from_bytes(&bytes, &std::env::temp_dir()).unwrap();
    assert_eq!((opened.by_subject.len(), opened.dictionary.sequences()), (400_000, 0..3000));
    assert!(matches!(opened.verify(), Err(Error::Corrupt { .. })));
}

#[test]
fn damage_to_any_page_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let (path, sound) = (folder.path().join("segment"), content(&segment(0, 2400)));
    fs::write(&path, &sound).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    for at in (0..sound.len()).step_by(13) {
        file.write_all_at(&[sound[at] ^ 4], at as u64).unwrap();
        let outcome = Segment::open(&path).and_then(|segment| segment.verify());
        assert!(matches!(outcome, Err(Error::Corrupt { .. })), "byte {at}: {outcome:?}");
        file.write_all_at(&[sound[at]], at as u64).unwrap();
    }
}

#[test]
fn a_mapped_file_that_is_damaged_or_cut_short_gives_an_error_and_is_read_again_once_it_is_mended() {
    let (folder, written) = (tempfile::tempdir().unwrap(), segment(0, 4000));
    let (sound, expected) = (content(&written), entries(&written));
    for is_cut in [false, true] {
        let path = folder.path().join(format!("segment-{is_cut}"));
        fs::write(&path, &sound).unwrap();
        let (opened, file) =
            (Segment::open(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
        opened.map_blocks();
        while !fs::read_to_string("/proc/self/maps").unwrap().contains(path.to_str().unwrap()) {
            assert!(entries(&opened) == expected);
        }
        match is_cut {
            true => file.set_len(0).unwrap(),
            false => file.write_all_at(&vec![1; sound.len()], 0).unwrap(),
        }
        assert!(matches!(guarded(|| entries(&opened)), Err(Error::Corrupt { .. })));
        file.write_all_at(&sound, 0).unwrap();
        assert!(entries(&opened) == expected);
    }
}

#[test]
fn blocks_can_be_read_while_more_are_on_their_way_to_a_file() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    SharedScratch::default().fill(|| {
        // The second begins while the first is growing, and the third after it.
        let mut lists = vec![(Blocks::new(Some(folder.path())), Vec::new())];
        for step in 0..900 {
            if step == 600 {
                lists[0].0.shrink_to_fit();
            }
            if step == 300 || step == 600 {
                lists.push((Blocks::new(Some(folder.path())), Vec::new()));
            }
            for (blocks, model) in lists.iter_mut().skip(step / 600) {
                let length =
                    [0, 10, 3000, 3000, 20_000, 40_000, 300_000][random.usize(..7).min(random.usize(..7))];
                model.push(vec![random.u8(..); length]);
                blocks.push(&model[model.len() - 1]);
            }
            for (blocks, model) in &lists {
                for index in [random.usize(..model.len()), model.len() - 1] {
                    assert!(blocks.get(index) == model[index], "block {index} after step {step}");
                }
            }
        }
    });
}

#[test]
fn a_merge_leaves_all_its_blocks_where_its_file_will_have_them() {
    let (folder, parts) = (tempfile::tempdir().unwrap(), [0, 1].map(|it| Arc::new(segment(it, 100_000))));
    let merged = Segment::merge(&parts, 0, folder.path());
    let (file, bytes) = merged.beginning().unwrap();
    let (mut present, whole) = (vec![0; bytes as usize], content(&merged));
    file.read_exact_at(&mut present, 0).unwrap();
    assert!(bytes == merged.bytes() && whole.starts_with(&present));
    assert!(merged.beginning().is_none(), "two would write to one file");
    let opened = Segment::from_bytes(&whole, folder.path()).unwrap();
    opened.verify().unwrap();
    assert!(entries(&opened) == entries(&Segment::merge(&parts, u64::MAX, folder.path())));
}

#[test]
fn a_scratch_file_that_has_anything_else_does_not_become_a_segments_file() {
    let folder = tempfile::tempdir().unwrap();
    for is_first in [true, false] {
        let (mut own, mut other) = (segment(0, 1000), segment(1, 1000));
        let mut runs = [&mut own.by_subject, &mut other.by_subject];
        runs.rotate_left(usize::from(!is_first));
        SharedScratch::default().fill(|| runs.into_iter().for_each(|run| run.spill(folder.path()).unwrap()));
        assert!(own.beginning().is_none());
        assert!(entries(&Segment::from_bytes(&content(&own), folder.path()).unwrap()) == entries(&own));
    }
}
