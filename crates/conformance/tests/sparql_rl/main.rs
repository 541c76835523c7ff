//! The meaning of rules that negate, count and compute, held against the W3C's tests and against Oxigraph.

mod cases;
mod oxigraph;
mod w3c;

use oxrdf::dataset::CanonicalizationAlgorithm;
use oxrdf::{Graph, Triple};
use tessera_conformance::naive;

fn triple(line: &str) -> Triple {
    line.parse().unwrap()
}

/// The sorted lines of a graph, with labels that depend only on its shape.
fn relabelled(triples: impl IntoIterator<Item = Triple>) -> Vec<String> {
    let mut graph = Graph::from_iter(triples);
    graph.canonicalize(CanonicalizationAlgorithm::Unstable);
    let lines = Vec::from_iter(graph.iter().map(|triple| format!("{triple} .")));
    naive::lines(lines.iter().map(|line| naive::terms(line)))
}
