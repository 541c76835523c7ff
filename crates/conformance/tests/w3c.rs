//! The W3C's entailment tests for RDF under `owl-horst`, and for OWL 2 RL under `owl-rl` with `owl-rl-restrictions`
//! and `datatypes`.
//!
//! Every non-entailment must hold, no consistent premise may give a contradiction, and every entailment and inconsistency
//! must be found, but those in `w3c-unmet.txt`, which must still fail.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use tessera_conformance::{agreed_closure, naive};
use tessera_rdf::{Chunk, Format, parse_document};
use tessera_rules::{RuleFile, RuleSet};
use tessera_testkit::Suite;

struct Test {
    name: String,
    premise: PathBuf,
    /// `None` stands for a contradiction.
    conclusion: Option<PathBuf>,
    follows: bool,
}

#[test]
fn rdf_semantics() {
    let Some(suite) = Suite::unpack("rdf-mt") else { return };
    let mut tests = Vec::new();
    for folder in [suite.path(), &suite.path().join("az-tests")] {
        let manifest = read(&folder.join("manifest.ttl"));
        let mut entries = BTreeMap::<_, HashMap<_, _>>::new();
        for triple in texts(&manifest) {
            let [entry, property, value] = triple.map(|term| term.trim_matches(['<', '>']));
            entries.entry(entry).or_default().insert(property.rsplit('#').next().unwrap(), value);
        }
        let file = |iri: &str| iri.strip_prefix("http://suite/").map(|name| folder.join(name));
        tests.extend(entries.iter().filter(|(_, entry)| entry.contains_key("action")).map(|(iri, entry)| {
            Test {
                name: iri.rsplit('#').next().unwrap().to_owned(),
                premise: file(entry["action"]).unwrap(),
                conclusion: file(entry["result"]),
                follows: entry["type"].ends_with("PositiveEntailmentTest"),
            }
        }));
    }
    // The contradictions in this suite are all about datatypes.
    tests.retain(|test| test.conclusion.is_some());
    assert_eq!(check(&["owl-horst"], &tests), (29, 46));
}

#[test]
fn owl_2_rl() {
    let Some(suite) = Suite::unpack("owl2-rl") else { return };
    let manifest = std::fs::read_to_string(suite.path().join("manifest.tsv")).unwrap();
    let test = |line: &str| {
        let [name, types] = [0, 1].map(|column| line.split('\t').nth(column).unwrap());
        let file = |file| suite.path().join(name).join(file);
        let (conclusion, follows) = match types.rsplit(',').next().unwrap() {
            "PositiveEntailmentTest" => (Some(file("conclusion.nt")), true),
            "NegativeEntailmentTest" => (Some(file("nonconclusion.nt")), false),
            other => (None, other == "InconsistencyTest"),
        };
        Test { name: name.to_owned(), premise: file("premise.nt"), conclusion, follows }
    };
    let tests = Vec::from_iter(manifest.lines().skip(1).map(test));
    // Of 95 entailments, 32 inconsistencies, and 46 tests in which nothing must follow.
    assert_eq!(check(&["owl-rl", "owl-rl-restrictions", "datatypes"], &tests), (58 + 32 + 46, 173));
}

/// Returns how many of the tests pass, and how many tests there are in all.
fn check(sets: &[&str], tests: &[Test]) -> (usize, usize) {
    let rules = RuleSet::parse(&RuleFile::resolve_all(sets).unwrap()).unwrap();
    let unmet: BTreeSet<&str> = include_str!("w3c-unmet.txt").lines().collect();
    let mut passed = 0;
    for Test { name, premise, conclusion, follows } in tests {
        let closure = premise.exists().then(|| agreed_closure(&rules, &read(premise)));
        let passes = closure.is_some_and(|closure| {
            let facts: Vec<_> = closure.iter().map(|line| naive::terms(line)).collect();
            let is_contradictory = facts.iter().any(|fact| fact[1] == "<urn:tessera:violates>");
            let Some(conclusion) = conclusion else { return is_contradictory == *follows };
            assert!(!is_contradictory, "{name}");
            matches(&texts(&read(conclusion)).collect::<Vec<_>>(), &facts, &HashMap::new()) == *follows
        });
        assert_eq!(passes, !unmet.contains(name.as_str()), "{name}");
        passed += usize::from(passes);
    }
    (passed, tests.len())
}

/// Whether the blank nodes of `goals` can be given values that put them all among the `facts`.
fn matches<'a>(goals: &[[&'a str; 3]], facts: &[[&'a str; 3]], values: &HashMap<&'a str, &'a str>) -> bool {
    let Some((goal, rest)) = goals.split_first() else { return true };
    facts.iter().any(|fact| {
        let mut values = values.clone();
        let fits = |(&wanted, &term): (&&'a str, &&'a str)| {
            if wanted.starts_with('_') {
                *values.entry(wanted).or_insert(term) == term
            } else {
                wanted == term
            }
        };
        goal.iter().zip(fact).all(fits) && matches(rest, facts, &values)
    })
}

/// Reads N-Triples or Turtle.
fn read(path: &Path) -> Chunk {
    let text = std::fs::read_to_string(path).unwrap();
    parse_document(format!("BASE <http://suite/>\n{text}"), Format::Turtle).unwrap()
}

fn texts(chunk: &Chunk) -> impl Iterator<Item = [&str; 3]> {
    chunk.iter().map(|triple| triple.map(|term| str::from_utf8(term).unwrap()))
}
