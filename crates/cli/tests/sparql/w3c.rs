//! The W3C's SPARQL 1.0 and 1.1 query suites, through HTTP on three nodes.
//!
//! Each test wants graphs of its own, without inference. So each set of data becomes a version, which is asked with
//! `infer=false`, or with parameters that name its graphs. `w3c-exclusions.tsv` lists the tests that must fail,
//! and why; one that passes after all is an error too.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use oxrdf::vocab::rdf;
use oxrdfio::RdfFormat;
use sparesults::QueryResultsFormat;
use tessera_testkit::{
    Suite,
    cluster::{Cluster, retried},
};

use crate::{
    BINARY, ask, dataset,
    manifest::{MF, Node, QT, for_each_test, iri_of, parse_graph},
    reset,
    results::Results,
    stages::SPREAD,
};

struct Test {
    name: String,
    query: PathBuf,
    expected: Expected,
}

enum Expected {
    Valid(bool),
    Answer { file: PathBuf, counted: bool },
}

/// The reason for each excluded test, by `folder/name`.
pub fn exclusions() -> BTreeMap<&'static str, &'static str> {
    let lines = include_str!("w3c-exclusions.tsv").lines().filter(|line| !line.starts_with('#'));
    let reasons = lines.filter_map(|line| line.split_once('\t'));
    reasons.flat_map(|(reason, names)| names.split(' ').map(move |name| (name, reason))).collect()
}

/// Fails unless exactly the excluded tests have failed.
pub fn judge(outcomes: Vec<(String, Result<(), String>)>) {
    let (excluded, passed) = (exclusions(), outcomes.iter().filter(|(_, outcome)| outcome.is_ok()).count());
    println!("{passed} of {} tests pass", outcomes.len());
    let surprises =
        outcomes.into_iter().filter_map(|(name, outcome)| match (outcome, excluded.contains_key(&*name)) {
            (Err(why), false) => Some(format!("{name}: {why:.700}")),
            (Ok(()), true) => Some(format!("{name}: passes, but is excluded")),
            _ => None,
        });
    let surprises: Vec<String> = surprises.collect();
    assert!(passed > 0 && surprises.is_empty(), "{}", surprises.join("\n"));
}

#[test]
#[ignore = "publishes over a hundred versions"]
fn the_query_suites_pass() {
    let (Some(old), Some(new)) = (Suite::unpack("sparql10"), Suite::unpack("sparql11")) else { return };
    let mut cluster = Cluster::stopped(BINARY, 3);
    let endpoint = cluster.url(0, "/sparql");
    move_endpoints(&new.path().join("service"), &endpoint);
    let mut by_data = BTreeMap::<Vec<_>, Vec<Test>>::new();
    let manifests =
        ["query", "results", "fed"].map(|part| new.path().join(format!("manifest-sparql11-{part}.ttl")));
    for manifest in [old.path().join("manifest.ttl")].iter().chain(&manifests) {
        for_each_test(manifest, &mut |folder, entry| {
            let (action, test) = (entry.one(MF, "action").unwrap(), Test::read(folder, entry));
            let unnamed = action.all(QT, "data").into_iter().map(|file| (file.path(), None));
            let named =
                action.all(QT, "graphData").into_iter().map(Node::path).chain(test.files_after_from());
            let named = named.map(|file| (file.clone(), Some(iri_of(&file))));
            let remote = action.all(QT, "serviceData").into_iter().map(|service| {
                let graph = service.one(QT, "endpoint").unwrap().text().rsplit('=').next().map(str::to_owned);
                (service.one(QT, "data").unwrap().path(), graph)
            });
            let data = BTreeSet::from_iter(unnamed.chain(named).chain(remote));
            by_data.entry(data.into_iter().collect()).or_default().push(test);
        });
    }

    // Each test is asked of a node that spreads every query, and of one that does not.
    cluster.environment.push(("TESSERA_ALLOW_SERVICE".into(), endpoint));
    cluster.start_node(2, &[("TESSERA_FAILPOINTS", SPREAD)]);
    cluster.start_all();
    cluster.init();
    let mut outcomes = Vec::new();
    for (data, tests) in &by_data {
        reset(&cluster, data);
        for test in tests {
            let parameters = match test.files_after_from()[..] {
                [] if data.iter().any(|(_, name)| name.is_some()) => {
                    dataset(data, ["default-graph-uri", "named-graph-uri"])
                }
                _ => "infer=false".to_owned(),
            };
            let [plain, spread] = [outcomes.len() % 2, 2].map(|node| test.run(&cluster, node, &parameters));
            outcomes
                .push((test.name.clone(), plain.and(spread.map_err(|why| format!("when spread: {why}")))));
        }
    }
    judge(outcomes);
}

/// Makes each endpoint that the tests of federation name a graph of our own `endpoint`.
fn move_endpoints(folder: &Path, endpoint: &str) {
    for file in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let mut text = std::fs::read_to_string(&file).unwrap();
        for host in ["example", "example1", "example2", "example3"] {
            let moved = format!("{endpoint}?default-graph-uri=urn:{host}");
            text = text.replace(&format!("http://{host}.org/sparql"), &moved);
        }
        std::fs::write(file, text).unwrap();
    }
}

impl Test {
    fn read(folder: &str, entry: Node) -> Self {
        let (action, kind) =
            (entry.one(MF, "action").unwrap(), entry.one(rdf::TYPE.as_str(), "").unwrap().fragment());
        let expected = match entry.one(MF, "result") {
            None => Expected::Valid(kind.starts_with("Positive")),
            Some(file) => {
                Expected::Answer { file: file.path(), counted: entry.one(MF, "resultCardinality").is_none() }
            }
        };
        let query = action.one(QT, "query").unwrap_or(action).path();
        Self { name: format!("{folder}/{}", entry.fragment()), query, expected }
    }

    /// The files that the query names as its dataset, which the manifests do not list.
    fn files_after_from(&self) -> Vec<PathBuf> {
        let text = std::fs::read_to_string(&self.query).unwrap();
        let names = text.split("FROM").skip(1).filter_map(|rest| rest.split(['<', '>']).nth(1));
        names.map(|name| self.query.with_file_name(name)).filter(|file| file.is_file()).collect()
    }

    fn run(&self, cluster: &Cluster, node: usize, parameters: &str) -> Result<(), String> {
        let query =
            format!("BASE <{}> {}", iri_of(&self.query), std::fs::read_to_string(&self.query).unwrap());
        let send = |accept: &str| retried(|| ask(cluster, node, parameters, accept, &query));
        let (file, counted) = match &self.expected {
            Expected::Answer { file, counted } => (file, *counted),
            Expected::Valid(valid) => {
                // Whatever is refused for what it asks has been parsed.
                let answer = send("*/*");
                let parsed = answer.status == 200
                    || ["not supported", "not allowed"].iter().any(|it| answer.text.contains(it));
                return if parsed == *valid && answer.status < 500 { Ok(()) } else { Err(answer.text) };
            }
        };
        let format = QueryResultsFormat::from_extension(file.extension().unwrap().to_str().unwrap());
        let asked = format.unwrap_or(QueryResultsFormat::Json);
        let answer = send(&format!("{}, text/turtle", asked.media_type()));
        if answer.status != 200 {
            return Err(answer.text);
        }
        let expected_text = std::fs::read_to_string(file).unwrap();
        let (expected, found) = if asked == QueryResultsFormat::Csv {
            let lines =
                |text: &str| text.lines().map(|line| line.split("_:").next().unwrap().to_owned()).collect();
            (lines(&expected_text), lines(&answer.text))
        } else {
            let expected = format
                .map_or_else(|| Results::read_rdf(file), |format| Results::parse(&expected_text, format));
            let found = match expected {
                Results::Graph(_) => {
                    Results::Graph(parse_graph(&answer.text, RdfFormat::Turtle, "http://e/").into())
                }
                _ => Results::parse(&answer.text, asked),
            };
            let ordered = query.rsplit('}').next().unwrap().to_uppercase().contains("ORDER BY");
            (expected.canonical(ordered, counted), found.canonical(ordered, counted))
        };
        if expected == found {
            Ok(())
        } else {
            Err(format!("a wrong answer: {}", answer.text.replace('\n', " ")))
        }
    }
}
