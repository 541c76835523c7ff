//! A damaged segment, or message of entries or of quads, is refused or can be read to its end, though no
//! checksum notices the damage. What is read may then be nonsense.
#![no_main]

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};

use tessera_fuzz::damaged;
use tessera_rdf::{Kind, Terms};
use tessera_store::{Births, Entry, Id, Order, Partition, Quad, QuadReader, Reader, Segment, Span, guarded};

static FILE: LazyLock<File> = LazyLock::new(|| tempfile::tempfile().unwrap());
static SOUND: LazyLock<[Vec<u8>; 4]> = LazyLock::new(|| {
    let file = |is_large| {
        let mut bytes = Vec::new();
        tessera_fuzz::segment(is_large).write_to(&mut bytes).unwrap();
        bytes
    };
    let mut entries = Vec::new();
    Reader::new([&tessera_fuzz::segment(false).by_subject]).for_each(Span::ALL, |entry| entries.push(entry));
    let quads = Vec::from_iter(QuadReader::new([&tessera_fuzz::segment(false).quads]).history(Span::ALL));
    [file(false), file(true), Entry::pack(&entries), Quad::pack(quads.into_iter())]
});

libfuzzer_sys::fuzz_target!(|edits: &[u8]| {
    let [small, large, entries, quads] = SOUND.each_ref().map(|sound| damaged(sound, edits));
    Entry::unpack(&entries);
    Quad::unpack(&quads, |_| {});
    for bytes in [small, large] {
        FILE.write_all_at(&bytes, 0).unwrap();
        if let Ok(segment) =
            Segment::from_file(FILE.try_clone().unwrap(), "fuzz".as_ref(), bytes.len() as u64)
        {
            let _ = guarded(|| read(segment));
        }
    }
});

fn read(segment: Segment) {
    let sequences = segment.dictionary.sequences().step_by(7).take(200);
    let ids: Vec<_> = sequences.filter(|it| *it < 1000).map(|it| Id::new(Kind::Iri, 0, it)).collect();
    let partition = Partition::new(0, vec![Arc::new(segment)]);
    read_entries(partition.reader(Order::BySubject));
    read_entries(partition.reader(Order::ByObject));
    read_entries(partition.lower_layer().reader(Order::BySubject));
    read_entries(partition.term_index());
    partition.term_index().for_each(Span::ALL, |entry| _ = partition.literal(entry));
    partition.input_hubs();
    let mut births = Births::new(&partition, Order::BySubject);
    partition.reader(Order::BySubject).for_each(Span::ALL, |entry| _ = births.get(entry));
    partition.quads().history(Span::ALL).for_each(drop);
    partition.quads_of(&ids[..ids.len() / 2]).within(Span::ALL).for_each(drop);
    let mut terms = Terms::default();
    partition.texts(&ids, |position, text| {
        if position == 0 {
            terms.push(text);
        }
    });
    partition.ids(&terms);
}

fn read_entries(mut reader: Reader<'_>) {
    let mut entries = Vec::new();
    reader.for_each(Span::ALL, |entry| entries.push(entry));
    for entry in entries.into_iter().rev().step_by(7) {
        reader.get(entry);
    }
}
