//! Terms that were made to have one hash are told apart like any others.

use std::fs;

use tessera_testkit::cluster::{Cluster, retried};
use tessera_testkit::collisions::colliding_iris;
use xxhash_rust::xxh3::xxh3_64;

use crate::TESSERA;

fn about(terms: &[String], rest: &str) -> String {
    terms.iter().map(|term| format!("{term} {rest} .\n")).collect()
}

fn put(cluster: &Cluster, path: &str, kind: &str, text: &str) -> u16 {
    retried(|| cluster.send(0, "PUT", &format!("/batches/{path}"), kind, text)).status
}

/// How many lines the answer has that name something.
fn count(cluster: &Cluster, query: &str) -> usize {
    cluster
        .tessera(&["query", query])
        .lines()
        .filter(|line| line.contains("x:") || line.contains("_:"))
        .count()
}

#[test]
fn rules_queries_and_replacements_keep_colliding_terms_apart() {
    let cluster = Cluster::start(TESSERA, 1);
    let rules = cluster.directory().join("notes.srl");
    fs::write(&rules, "RULE { [] <x:about> ?s } WHERE { ?s <x:noted> true }").unwrap();
    cluster.tessera(&["admin", "rules", rules.to_str().unwrap()]);
    let terms = colliding_iris(5, 0);
    let text = about(&terms, "<x:p> <x:o>; <x:q> <x:o>") + &about(&colliding_iris(5, 24), "<x:noted> true");
    assert_eq!(put(&cluster, "data", "text/turtle", &text), 201);
    for (number, graph) in colliding_iris(2, 16).iter().enumerate() {
        let graph = String::from_iter(graph[1..graph.len() - 1].bytes().map(|byte| format!("%{byte:02x}")));
        let path = format!("{number}?replace=true&graph={graph}");
        assert_eq!(put(&cluster, &path, "text/turtle", "[] <x:in> 1 ."), 201);
    }
    cluster.tessera(&["run"]);
    let queries = [
        "SELECT DISTINCT ?note { ?note <x:about> ?s }",
        "CONSTRUCT { ?s <x:r> <x:o> } WHERE { ?s ?p <x:o> }",
        "SELECT DISTINCT ?node { ?node <x:in> 1 }",
    ];
    assert_eq!(queries.map(|query| count(&cluster, query)), [5, 5, 2]);
}

#[test]
fn other_content_with_the_hash_of_a_saved_batch_is_a_conflict_also_after_a_purge() {
    let (cluster, terms) = (Cluster::start(TESSERA, 1), colliding_iris(2, 0));
    let (triples, patch) = ("application/n-triples", "application/rdf-patch");
    let text = |start, term| format!("{start}{term} <x:p> _:b .\n{start}<x:gone> <x:p> <x:o> .\n");
    let batches =
        [("added", triples, ""), ("patch", patch, "A "), ("new?replace=true&graph=x:g", triples, "")];
    let statuses = |term| batches.map(|(path, kind, start)| put(&cluster, path, kind, &text(start, term)));
    assert_eq!(statuses(&terms[0]), [201; 3]);
    assert_eq!([statuses(&terms[1]), statuses(&terms[0])], [[409; 3], [200; 3]]);
    cluster.tessera(&["run"]);
    let mut erase = cluster.command(&["erase", "--yes", "<x:gone>"]);
    assert!(erase.env("XDG_STATE_HOME", cluster.directory()).status().unwrap().success());
    assert_eq!([statuses(&terms[1]), statuses(&terms[0])], [[409; 3], [200; 3]]);
}

#[test]
fn a_changed_file_is_a_new_batch_and_one_that_0_2_saved_is_not() {
    let cluster = Cluster::start(TESSERA, 1);
    let path = cluster.directory().join("release.nt");
    let is_new = |text: &str| {
        fs::write(&path, text).unwrap();
        !cluster.tessera(&["ingest", path.to_str().unwrap()]).contains("already saved")
    };
    let texts = Vec::from_iter(colliding_iris(2, 0).chunks(1).map(|term| about(term, "<x:p> <x:o>")));
    assert_eq!(xxh3_64(texts[0].as_bytes()), xxh3_64(texts[1].as_bytes()));
    assert_eq!([0, 1, 0].map(|text| is_new(&texts[text])), [true, true, false]);

    let old = "_:a <x:p> <x:o> .\n";
    let id_of_0_2 = format!("release.nt-{:016x}", xxh3_64(old.as_bytes()));
    assert_eq!(put(&cluster, &id_of_0_2, "application/n-triples", old), 201);
    assert!(!is_new(old));
}

#[test]
fn looking_up_colliding_terms_takes_no_memory_by_the_square_of_their_number() {
    let (cluster, terms) = (Cluster::start(TESSERA, 1), colliding_iris(6_000, 0));
    assert_eq!(put(&cluster, "data", "text/turtle", &about(&terms, "<x:p> <x:o>")), 201);
    cluster.tessera(&["run"]);
    let before = cluster.peak_memory_bytes(0);
    let query =
        format!("SELECT (COUNT(*) AS ?n) {{ VALUES ?s {{ {} }} ?s <x:p> ?o }}", terms[..2_000].join(" "));
    let answer = retried(|| cluster.send(0, "POST", "/sparql", "application/sparql-query", &query));
    assert_eq!(answer.json()["results"]["bindings"][0]["n"]["value"], "2000");
    let grown = (cluster.peak_memory_bytes(0) - before) >> 20;
    assert!(grown < 100, "{grown} MiB");
}
