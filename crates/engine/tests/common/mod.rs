//! What the engine's suites share.

use tessera_engine::StoredClosure;
use tessera_rdf::{Chunk, Format, parse_document};
use tessera_rules::{RuleFile, RuleSet};

pub fn owl_horst() -> RuleSet {
    RuleSet::parse(&RuleFile::resolve("owl-horst").unwrap()).unwrap()
}

pub fn turtle(statements: impl IntoIterator<Item = String>) -> Chunk {
    let prefixes = "@prefix : <http://example.org/> . @prefix owl: <http://www.w3.org/2002/07/owl#> .
                    @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .\n";
    let text: String = std::iter::once(prefixes.to_owned()).chain(statements).collect();
    parse_document(&text, Format::Turtle).unwrap()
}

/// Checks that `closure` is the reference's closure of `chunks`.
pub fn assert_exact(closure: &StoredClosure, chunks: &[Chunk], case: &str) {
    let found = tessera_query::Closure::local(closure.header.layout.clone(), closure.partitions.clone());
    let found = found.fingerprint(&found.all_partitions(), 1).unwrap();
    assert_eq!(found, tessera_reference::ReferenceClosure::of(&owl_horst(), chunks).fingerprint(), "{case}");
}
