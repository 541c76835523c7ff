//! What several targets share.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_query::sparql::{Dataset, Limits, Query, ResultKind};
use tessera_query::{Closure, Error, View};
use tessera_rdf::{Chunk, Format, Kind, parse_document};
use tessera_rules::RuleSet;
use tessera_store::{
    Change, Dictionary, Entry, Flags, Id, Quad, QuadRun, Reader, Segment, SortedRunWriter, Span, Stamp,
};

/// What a text that is being fuzzed need not declare.
pub const PREFIXES: &str = "PREFIX : <http://e/> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";

const GRAPH: &str = include_str!("../seeds/rdf/turtle");

/// A small graph with many sorts of term.
pub fn graph() -> Chunk {
    parse_document(GRAPH, Format::Turtle).unwrap()
}

/// The engine's closure of [`graph`], in three partitions.
pub fn close(rules: &RuleSet) -> Checkpoint {
    Setting::usual(1).finish(rules, &Checkpoint::empty(3), &[vec![graph()]]).unwrap()
}

/// The answer as tab-separated values or N-Triples, unless it takes over 50 ms.
pub fn ask(closure: &Closure, query: &str) -> Result<String, Error> {
    let deadline = Instant::now() + Duration::from_millis(50);
    let proceed = || if Instant::now() < deadline { Ok(()) } else { Err(Error::Cancelled) };
    let limits = Limits { memory_bytes: 16 << 20, proceed: &proceed };
    let has_lines = |name| matches!(name, "text/tab-separated-values" | "application/n-triples");
    let choose =
        |shape: ResultKind| Ok::<_, Error>(shape.formats().iter().find(|it| has_lines(it.0)).unwrap().1);
    let (text, mut answer) = (&format!("{PREFIXES}{query}"), Vec::new());
    let query = Query { text, base_iri: None, view: View::Expanded, dataset: &Dataset::default() };
    query.answer(closure, limits, choose, &mut answer)?;
    Ok(String::from_utf8(answer).unwrap())
}

/// The [`graph`] as the one segment of partition 0. A large one also has packed terms, several blocks, and births.
pub fn segment(is_large: bool) -> Segment {
    let filler = |n: u32| format!("<http://e/a-name-with-some-length/{n}> :size {} .", n * n);
    let filler = String::from_iter((0..if is_large { 600 } else { 0 }).map(filler));
    let chunk = parse_document(format!("{GRAPH}{filler}"), Format::Turtle).unwrap();
    let terms: Vec<_> = chunk.terms.iter().collect();
    let id = |position: u32| Id::new(Kind::of(terms[position as usize]), 0, position);
    let run = |[predicate, key, value]: [usize; 3]| {
        let entry = |triple: &[u32; 3]| Entry::new(id(triple[predicate]), id(triple[key]), id(triple[value]));
        let mut writer = SortedRunWriter::new(None);
        for (entry, birth) in BTreeSet::from_iter(chunk.triples.iter().map(entry)).into_iter().zip(1..) {
            if is_large { writer.push_born(entry, birth) } else { writer.push(entry.with(Flags::ASSERTED)) }
        }
        writer.finish()
    };
    let dictionary = Dictionary::new(0, &terms, is_large);
    let predicates = Reader::new([&run([1, 0, 2])]).predicates(Span::ALL);
    let quad = |id| Quad { triple: Entry::new(id, id, id), graph: id, stamp: Stamp::new(1, Change::Added) };
    let quads = QuadRun::of_sorted(predicates.into_iter().map(quad), None);
    Segment {
        by_subject: run([1, 0, 2]),
        by_object: run([1, 2, 0]),
        dictionary,
        quads,
        generation: 1,
        ranges: run([0, 1, 2]),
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
