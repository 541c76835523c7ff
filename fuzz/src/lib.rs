//! What several targets share.

use std::collections::BTreeSet;

use tessera_rdf::{Format, Kind, parse_document};
use tessera_store::{Change, Dictionary, Entry, Flags, Id, Quad, QuadRun, Reader, Segment, Span, Stamp};

/// A small graph with many sorts of term, as the one segment of partition 0.
pub fn segment(compress: bool) -> Segment {
    let chunk = parse_document(include_str!("../seeds/rdf/turtle"), Format::Turtle).unwrap();
    let terms: Vec<_> = chunk.terms.iter().collect();
    let id = |position: u32| Id::new(Kind::of(terms[position as usize]), 0, position);
    let run = |[predicate, key, value]: [usize; 3]| {
        let entry = |triple: &[u32; 3]| Entry::new(id(triple[predicate]), id(triple[key]), id(triple[value]));
        let sorted: BTreeSet<_> = chunk.triples.iter().map(entry).collect();
        sorted.into_iter().map(|entry| entry.with(Flags::ASSERTED)).collect()
    };
    // Only so much text is compressed.
    let long = [b'a'; 16 << 10];
    let dictionary = Dictionary::new(0, &[&terms[..], &[&long[..if compress { long.len() } else { 1 }]]].concat(), compress);
    let predicates = Reader::new([&run([1, 0, 2])]).predicates(Span::ALL);
    let quad = |id| Quad { triple: Entry::new(id, id, id), graph: id, stamp: Stamp::new(1, Change::Added) };
    let quads = QuadRun::of_sorted(predicates.into_iter().map(quad), None);
    Segment {
        by_subject: run([1, 0, 2]),
        by_object: run([1, 2, 0]),
        dictionary,
        quads,
        generation: 1,
        retracts: false,
    }
}

/// Overwrites bytes of a sound file, each named by two bytes of position and one of value. Unlike
/// sample files, this stays useful when a format changes.
pub fn damaged(sound: &[u8], edits: &[u8]) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    for &[low, high, value] in edits.as_chunks().0 {
        bytes[usize::from(u16::from_le_bytes([low, high])) % sound.len()] = value;
    }
    bytes
}
