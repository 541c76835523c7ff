//! The W3C's tests of SPARQL-RL, for the reference and the engine. Each must pass, but those in `unmet.txt`, which must still be refused.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use oxrdf::Triple;
use tessera_conformance::{agreed_closure, compare, naive};
use tessera_rdf::{Chunk, Format, parse_document};
use tessera_rules::{RuleError, RuleFile, RuleSet, SrlError};
use tessera_testkit::Suite;

use crate::{relabelled, triple};

const SUITE: &str = "sparql-rl-2026-12";

struct Test {
    /// The end of its type's name, such as `NegativeSyntaxTest`.
    kind: String,
    rules: PathBuf,
    /// The data, and what must be inferred from it.
    graphs: Option<[PathBuf; 2]>,
}

#[test]
fn the_w3c_tests_pass() {
    let Some(suite) = Suite::unpack(SUITE) else { return };
    let folders = ["syntax", "wellformed", "stratification", "eval", "eval2", "examples"];
    let tests = Vec::from_iter(folders.iter().flat_map(|folder| manifest(&suite.path().join(folder))));
    let unmet = include_str!("unmet.txt").lines().filter(|line| !line.starts_with('#'));
    let unmet: BTreeSet<&str> = unmet.flat_map(str::split_whitespace).collect();
    let mut surprises = Vec::new();
    for test in &tests {
        let name = test.rules.file_stem().unwrap().to_str().unwrap();
        match (check(test), unmet.contains(name)) {
            (Ok(()), true) => surprises.push(format!("{name} passes")),
            (Err(error), false) => surprises.push(format!("{name}: {error}")),
            _ => {}
        }
    }
    assert!(surprises.is_empty(), "{}", surprises.join("\n"));
    assert_eq!((tests.len(), unmet.len()), (394, 51));
}

fn check(Test { kind, rules, graphs }: &Test) -> Result<(), String> {
    let is_about_scope = |cause: &SrlError| {
        matches!(
            cause,
            SrlError::Unbound(_)
                | SrlError::AssignedTwice(_)
                | SrlError::Reused(_)
                | SrlError::ReusedLabel(_)
        )
    };
    // A test of one stage says nothing of the later ones.
    let rules = match (kind.as_str(), parse(rules)) {
        (
            "NegativeStratificationTest" | "PositiveWellFormednessTest" | "PositiveSyntaxTest",
            Err(RuleError::NotStratified(_)),
        ) => {
            return Ok(());
        }
        ("NegativeWellFormednessTest" | "PositiveSyntaxTest", Err(RuleError::Srl { cause, .. }))
            if is_about_scope(&cause) =>
        {
            return Ok(());
        }
        ("NegativeSyntaxTest", Err(RuleError::Srl { cause, .. })) if !is_about_scope(&cause) => {
            return Ok(());
        }
        (_, Ok(_)) if kind.starts_with("Negative") => return Err("it is accepted".into()),
        (_, parsed) => parsed.map_err(|error| error.to_string())?,
    };
    let Some([data, inferred]) = graphs.as_ref().map(|graphs| graphs.each_ref().map(|path| read(path)))
    else {
        return Ok(());
    };
    let given = BTreeSet::from_iter(lines(&data));
    let closure = agreed_closure(&rules, &data);
    let triples = |lines: Vec<String>| -> Vec<Triple> { lines.iter().map(|line| triple(line)).collect() };
    let found = closure.into_iter().filter(|line| !given.contains(line)).collect();
    compare("inferred", &relabelled(triples(lines(&inferred))), &relabelled(triples(found)))
}

fn parse(path: &Path) -> Result<RuleSet, RuleError> {
    RuleSet::parse(&RuleFile::resolve(path.to_str().unwrap())?)
}

fn manifest(folder: &Path) -> Vec<Test> {
    let lines = lines(&read(&folder.join("manifest.ttl")));
    let facts = || lines.iter().map(|line| naive::terms(line).map(|term| term.trim_matches(['<', '>'])));
    let values: HashMap<_, _> = facts().map(|[s, p, o]| ((s, p.rsplit('#').next().unwrap()), o)).collect();
    let file = |iri: &str| folder.join(iri.rsplit('/').next().unwrap());
    let entries = facts().filter(|[_, p, _]| p.ends_with("#first")).map(|[.., entry]| entry);
    let test = |entry: &str| {
        let action = values[&(entry, "action")];
        Test {
            kind: values[&(entry, "type")].split_once("#Rules").unwrap().1.to_owned(),
            rules: file(values.get(&(action, "ruleset")).unwrap_or(&action)),
            graphs: values
                .get(&(entry, "result"))
                .map(|result| [values[&(action, "data")], result].map(file)),
        }
    };
    entries.map(test).collect()
}

fn read(path: &Path) -> Chunk {
    let text = std::fs::read_to_string(path).unwrap();
    parse_document(format!("BASE <http://suite/>\n{text}"), Format::Turtle).unwrap()
}

fn lines(chunk: &Chunk) -> Vec<String> {
    naive::lines(chunk.iter().map(|triple| triple.map(|term| str::from_utf8(term).unwrap())))
}
