//! SPARQL and exports through HTTP, on clusters of real processes.

mod as_sent;
mod clients;
mod clocks;
mod crowds;
mod endpoint;
mod fairness;
mod first_questions;
mod kept_changes;
mod long_reads;
mod manifest;
mod moves;
mod parameters;
mod protocol;
mod releases;
mod renewed_rules;
mod replicas;
mod results;
mod running;
mod serial;
mod service;
mod spelling;
mod stages;
mod updates;
mod validation;
mod virtuoso;
mod w3c;
mod w3c_update;

use std::path::PathBuf;

use tessera_testkit::cluster::{Answer, Cluster, request, retried};

const BINARY: &str = env!("CARGO_BIN_EXE_tessera");
const UNNAMED: &str = "urn:tessera:unnamed";

/// Saves `turtle` as the batch `id`, and publishes the next version.
fn publish(cluster: &Cluster, id: &str, turtle: &str) {
    let node = cluster.running()[0];
    let saved = retried(|| cluster.send(node, "PUT", &format!("/batches/{id}"), "text/turtle", turtle));
    assert!(matches!(saved.status, 200 | 201), "{saved:?}");
    cluster.tessera(&["run"]);
}

/// Makes `graphs` all that the next version asserts. Each is a file and its graph's IRI, which the unnamed graph lacks.
fn reset(cluster: &Cluster, graphs: &[(PathBuf, Option<String>)]) {
    let insert = |(file, name): &(PathBuf, Option<String>)| {
        let name = name.as_deref().unwrap_or(UNNAMED);
        format!("GRAPH <{name}> {{ {} }}", manifest::read_graph(file))
    };
    let text = format!("CLEAR ALL ; INSERT DATA {{ {} }}", graphs.iter().map(insert).collect::<String>());
    let answer = updates::update(cluster, "", &[], &text);
    assert_eq!(answer.status, 200, "{graphs:?}: {}", answer.text);
}

/// The parameters by which the unnamed graph is the default graph, as the suites expect, and not the closure.
fn dataset(graphs: &[(PathBuf, Option<String>)], [default, named]: [&str; 2]) -> String {
    let names = graphs.iter().filter_map(|(_, name)| name.as_ref());
    format!("{default}={UNNAMED}{}", names.map(|name| format!("&{named}={name}")).collect::<String>())
}

/// One query, with `parameters` such as `infer=false`.
fn ask(cluster: &Cluster, node: usize, parameters: &str, accept: &str, query: &str) -> Answer {
    let headers = [("content-type", "application/sparql-query"), ("accept", accept)];
    request("POST", &cluster.url(node, &format!("/sparql?{parameters}")), &headers, query.as_bytes())
}

/// The sorted rows of a query that must succeed in the end, in TSV.
fn rows(cluster: &Cluster, node: usize, parameters: &str, query: &str) -> Vec<String> {
    let answer = retried(|| ask(cluster, node, parameters, "text/tab-separated-values", query));
    assert_eq!(answer.status, 200, "{query}: {answer:?}");
    let mut rows: Vec<String> = answer.text.lines().skip(1).map(str::to_owned).collect();
    rows.sort();
    rows
}
