//! The W3C's SPARQL 1.1 Update suite, through HTTP on three nodes. Each test starts from a version that has its graphs
//! and nothing else, and what is asserted afterwards is read from the graph store.

use std::collections::BTreeMap;

use oxrdf::vocab::rdf;
use oxrdfio::RdfFormat;
use tessera_testkit::{
    Suite,
    cluster::{Cluster, retried},
};

use crate::{
    BINARY, UNNAMED, dataset,
    manifest::{MF, Node, UT, for_each_test, iri_of, parse_graph, read_graph},
    reset,
    results::Results,
    rows,
    updates::update,
    w3c::judge,
};

#[test]
#[ignore = "publishes over a hundred versions"]
fn the_update_suite_passes() {
    let Some(suite) = Suite::unpack("sparql11") else { return };
    let (cluster, mut outcomes) = (Cluster::start(BINARY, 3), Vec::new());
    for_each_test(&suite.path().join("manifest-sparql11-update.ttl"), &mut |folder, entry| {
        outcomes.push((format!("{folder}/{}", entry.fragment()), run(&cluster, entry)));
    });
    judge(outcomes);
}

fn run(cluster: &Cluster, entry: Node) -> Result<(), String> {
    let action = entry.one(MF, "action").unwrap();
    let file = action.one(UT, "request").unwrap_or(action).path();
    let text = format!("BASE <{}> {}", iri_of(&file), std::fs::read_to_string(&file).unwrap());
    let Some(result) = entry.one(MF, "result") else {
        // Whatever is refused for what it asks has been parsed.
        let answer = update(cluster, "wait=false", &[], &text);
        let parsed = answer.status == 202 || answer.text.contains("not supported");
        let valid = entry.one(rdf::TYPE.as_str(), "").unwrap().fragment().starts_with("Positive");
        return if parsed == valid && answer.status < 500 { Ok(()) } else { Err(answer.text) };
    };

    reset(cluster, &action.graphs());
    let names_its_dataset = text.split_whitespace().any(|word| ["WITH", "USING"].contains(&word));
    let parameters = dataset(&action.graphs(), ["using-graph-uri", "using-named-graph-uri"]);
    // They would hide from a later operation the graphs that an earlier one has made.
    let has_one_where = text.to_uppercase().matches("WHERE").count() == 1;
    let parameters = if names_its_dataset || !has_one_where { "" } else { &parameters };
    let answer = update(cluster, &format!("default-graph=unnamed&{parameters}"), &[], &text);
    if answer.status != 200 {
        return Err(answer.text);
    }

    let mut expected = BTreeMap::new();
    for (file, name) in result.graphs() {
        expected.insert(
            name.unwrap_or(UNNAMED.into()),
            Results::Graph(read_graph(&file).into()).canonical(false, true),
        );
    }
    let names = rows(cluster, 2, "", "SELECT ?g { GRAPH ?g {} }");
    let stored = names.iter().map(|name| name.trim_matches(['<', '>'])).chain([UNNAMED]).map(|name| {
        let answer = retried(|| cluster.get(0, &format!("/store?graph={name}")));
        let graph = parse_graph(&answer.text, RdfFormat::Turtle, "http://e/");
        (name.to_owned(), Results::Graph(graph.into()).canonical(false, true))
    });
    let mut stored = BTreeMap::from_iter(stored);
    [&mut expected, &mut stored].into_iter().for_each(|graphs| graphs.retain(|_, lines| !lines.is_empty()));
    if stored == expected { Ok(()) } else { Err(format!("{stored:?} is not {expected:?}")) }
}
