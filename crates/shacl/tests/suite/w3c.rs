//! The W3C's tests of SHACL 1.0. The report is compared as it is written, by all that the suite's expected reports have.

use std::path::Path;

use oxrdf::{Graph, NamedNode, NamedOrBlankNodeRef, TermRef};
use tessera_query::View;
use tessera_shacl::{ReportWriter, Shapes};

use crate::fixture::{threads, version};

const SH: &str = "http://www.w3.org/ns/shacl#";
const MF: &str = "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
const SHT: &str = "http://www.w3.org/ns/shacl-test#";
/// The standard lets a processor refuse `$shapesGraph`.
const REFUSED: [&str; 1] = ["shapesGraph-001.ttl"];

fn parse(turtle: &[u8], base: &str) -> Graph {
    oxttl::TurtleParser::new().with_base_iri(base).unwrap().for_slice(turtle).map(Result::unwrap).collect()
}

fn read(path: &Path) -> Graph {
    parse(&std::fs::read(path).unwrap(), &format!("file://{}", path.display()))
}

fn objects<'a>(graph: &'a Graph, namespace: &str, name: &str) -> Vec<TermRef<'a>> {
    graph
        .triples_for_predicate(&NamedNode::new([namespace, name].concat()).unwrap())
        .map(|it| it.object)
        .collect()
}

/// `node` with what is said of it, but without the labels of blank nodes.
fn outline(graph: &Graph, node: TermRef, has_messages: bool) -> String {
    let TermRef::BlankNode(node) = node else { return node.to_string() };
    let mut parts =
        Vec::from_iter(graph.triples_for_subject(NamedOrBlankNodeRef::from(node)).filter_map(|triple| {
            let object = match triple.predicate.as_str().trim_start_matches(SH) {
                "urn:tessera:origin" | "urn:tessera:limit" => return None,
                "resultMessage" if !has_messages => return None,
                "focusNode" | "value" | "sourceShape" | "sourceConstraint"
                    if triple.object.is_blank_node() =>
                {
                    "[]".to_owned()
                }
                _ => outline(graph, triple.object, has_messages),
            };
            Some(format!("{} {object}", triple.predicate))
        }));
    parts.sort();
    format!("[{}]", parts.join(";\n"))
}

fn check(path: &Path, test: &Graph, expected: TermRef) -> Result<(), String> {
    let [data, shapes] = ["dataGraph", "shapesGraph"].map(|name| {
        let iri = objects(test, SHT, name)[0].to_string();
        let file = Path::new(&iri["<file://".len()..iri.len() - 1]);
        if file == path { test.to_string() } else { read(file).to_string() }
    });
    let is_refused =
        expected.to_string() == format!("<{SHT}Failure>") || REFUSED.iter().any(|it| path.ends_with(it));
    // That library is not in the suite, and the one test that imports it uses nothing of it.
    let shapes = shapes.replace(
        "owl#imports> <http://datashapes.org/dash>",
        "owl#priorVersion> <http://datashapes.org/dash>",
    );
    let shapes = match (Shapes::parse(&shapes), is_refused) {
        (Ok(shapes), false) => shapes,
        (Err(_), true) => return Ok(()),
        (outcome, _) => return Err(format!("refused: {:?}", outcome.err())),
    };
    let mut text = Vec::new();
    threads(&shapes, &version(&data), View::Asserted)
        .report(ReportWriter::start(&mut text).unwrap())
        .unwrap();
    let report = parse(&text, "x:");
    let root = report
        .triples_for_predicate(&NamedNode::new([SH, "conforms"].concat()).unwrap())
        .next()
        .unwrap()
        .subject;
    let has_messages = !objects(test, SH, "resultMessage").is_empty();
    let (found, expected) =
        (outline(&report, root.into(), has_messages), outline(test, expected, has_messages));
    if found == expected { Ok(()) } else { Err(format!("found {found}\nexpected {expected}")) }
}

#[test]
fn every_report_is_the_expected_one() {
    let Some(suite) = tessera_testkit::Suite::unpack("shacl") else { return };
    let within = |folder: &Path| std::fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let mut failures = Vec::new();
    let counts = ["core", "sparql"].map(|part| {
        let tests = within(&suite.path().join(part)).flat_map(|folder| within(&folder)).filter(|path| {
            let test = read(path);
            let outcome = objects(&test, MF, "result").first().map(|&expected| check(path, &test, expected));
            outcome
                .map(|it| failures.extend(it.err().map(|why| format!("{}: {why}", path.display()))))
                .is_some()
        });
        tests.count()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
    assert_eq!(counts, [98, 23]);
}
