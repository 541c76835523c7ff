//! SPARQL and exports through HTTP, on clusters of real processes.

mod clients;
mod endpoint;
mod manifest;
mod protocol;
mod replicas;
mod results;
mod spelling;
mod w3c;

use tessera_testkit::cluster::{Answer, Cluster, request, retried};

const BINARY: &str = env!("CARGO_BIN_EXE_tessera");

/// Saves `turtle` as the batch `id`, and publishes the next version.
fn publish(cluster: &Cluster, id: &str, turtle: &str) {
    let node = cluster.running()[0];
    let saved = retried(|| cluster.send(node, "PUT", &format!("/batches/{id}"), "text/turtle", turtle));
    assert!(matches!(saved.status, 200 | 201), "{saved:?}");
    cluster.tessera(&["run"]);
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
