//! What several targets share.

pub mod node;

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::path::Path;
use std::time::{Duration, Instant};

use tessera_catalog::{Catalog, Command, Profile};
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_node::Config;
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
    let predicates = Vec::from_iter(Reader::new([&run([1, 0, 2])]).predicates(Span::ALL));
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
        ..Segment::default()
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

/// The settings of a node that knows no other, on free ports.
pub fn lone_node(data: &Path) -> Config {
    let is_free = |port: &u16| (0..2).all(|offset| TcpListener::bind(("127.0.0.1", port + offset)).is_ok());
    let address = format!("127.0.0.1:{}", (61_000..65_000).find(is_free).unwrap());
    let never = Duration::from_secs(1000);
    Config {
        data: data.into(),
        listen: address.clone(),
        advertise: address,
        seeds: Vec::new(),
        machine: String::new(),
        zone: String::new(),
        workers: 1,
        memory_bytes: 1 << 30,
        link_bytes_per_second: None,
        secret_file: None,
        open_id: None,
        tls: None,
        disk_reserve_bytes: None,
        gone_after: never,
        keep_named: never,
        purge_grace: never,
        collect_after: never,
        volume_records: 4096,
        chain_releases: 64,
        grid_from: 32,
        portion_triples: u64::MAX,
        allowed_hosts: Vec::new(),
        allowed_services: Vec::new(),
        cors_origins: Vec::new(),
        scrub_every: never,
        run_every: None,
    }
}

/// Applies to a new catalog of one node `first`, and then all the commands that can be read from `bytes`.
pub fn apply_commands(first: Option<Command>, mut bytes: &[u8]) {
    let (mut catalog, name) = (Catalog::default(), String::from("n"));
    let node = Profile { address: name.clone(), machine: name, workers: 1, ..Profile::default() };
    catalog.apply(&Command::Create { nodes: vec![node], rules: Default::default() }).unwrap();
    let later = std::iter::from_fn(|| {
        let command;
        (command, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(command)
    });
    first.into_iter().chain(later).for_each(|command| _ = catalog.apply(&command));
    catalog.under_replicated();
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&catalog).unwrap()), Ok(catalog));
}
