//! The W3C's RDF 1.1 suites for N-Triples, N-Quads and Turtle. No test is left out.

use std::collections::HashMap;
use std::io::Read;

use oxrdf::graph::CanonicalizationAlgorithm;
use oxrdf::{Graph, Triple};
use tessera_rdf::{Budget, Chunk, Compression, Error, Format, Pieces, Scope, from_text};
use tessera_testkit::Suite;

#[test]
fn n_triples() {
    check("rdf-n-triples", Format::NTriples, 70);
}

#[test]
fn n_quads() {
    check("rdf-n-quads", Format::NQuads, 87);
}

#[test]
fn turtle() {
    check("rdf-turtle", Format::Turtle, 313);
}

fn check(name: &str, format: Format, expected_tests: usize) {
    let Some(suite) = Suite::unpack(name) else { return };
    let base = format!("https://w3c.github.io/rdf-tests/rdf/rdf11/{name}/");
    // Relative IRIs in the suites are resolved against the address at which they are published.
    let read = |iri: &str, format| -> Result<Graph, Error> {
        let text = std::fs::read(suite.path().join(iri.strip_prefix(&base).unwrap())).unwrap();
        let prologue = if format == Format::Turtle { format!("@base <{iri}> .\n") } else { String::new() };
        let text = prologue.as_bytes().chain(&text[..]);
        let pieces = Pieces::new(text, format, Compression::None, Scope::of_file(0), &Budget::unlimited());
        let chunks: Vec<_> =
            pieces.with_piece_bytes(1).map(|piece| piece?.parse()).collect::<Result<_, _>>()?;
        let triples =
            chunks.iter().flat_map(Chunk::iter).map(|triple| triple.map(|term| from_text(term).unwrap()));
        Ok(triples.map(|[s, p, o]| Triple::from_terms(s, p, o).unwrap()).collect())
    };

    let mut tests: HashMap<String, HashMap<String, String>> = HashMap::new();
    for triple in &read(&format!("{base}manifest.ttl"), Format::Turtle).unwrap() {
        let property = triple.predicate.as_str().rsplit('#').next().unwrap().to_owned();
        let value = triple.object.to_string().trim_matches(['<', '>']).to_owned();
        tests.entry(triple.subject.to_string()).or_default().insert(property, value);
    }
    tests.retain(|_, test| test.contains_key("action"));
    assert_eq!(tests.len(), expected_tests);

    let canonical = |mut graph: Graph| {
        graph.canonicalize(CanonicalizationAlgorithm::Unstable);
        graph
    };
    tests.retain(|_, test| match (read(&test["action"], format), test.get("result")) {
        (Ok(found), Some(result)) => canonical(found) != canonical(read(result, Format::NTriples).unwrap()),
        (outcome, _) => outcome.is_err() != test["type"].contains("Negative"),
    });
    assert!(tests.is_empty(), "failed: {:#?}", tests.keys());
}
