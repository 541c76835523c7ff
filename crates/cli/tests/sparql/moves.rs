//! Updates that copy and clear, and those that read the unnamed graph by a name.

use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::updates::{apply, found, update};
use crate::{BINARY, rows};

const MOVES: [&str; 3] = [
    "MOVE <e:from> TO <e:to>",
    "COPY <e:from> TO <e:to> ; DROP GRAPH <e:from>",
    "INSERT { GRAPH <e:to> { ?s ?p ?o } } WHERE { GRAPH <e:from> { ?s ?p ?o } } ; CLEAR GRAPH <e:from>",
];

fn upload(cluster: &Cluster, id: &str, number: usize) {
    let (path, text) = (format!("/batches/{id}?graph=e:from"), format!("[] <e:p> {number} ."));
    assert_eq!(retried(|| cluster.send(0, "PUT", &path, "text/turtle", &text)).json()["triples"], 1);
}

#[test]
fn a_move_loses_nothing_that_is_only_saved() {
    let cluster = Cluster::start(BINARY, 3);
    for (number, text) in MOVES.into_iter().enumerate() {
        for wait in [true, false] {
            apply(&cluster, "CLEAR ALL ; INSERT DATA { GRAPH :from { [] :p 1 } GRAPH :other { :a :p 3 } }");
            upload(&cluster, &format!("{number}-{wait}"), 2);
            let answer = update(&cluster, &format!("wait={wait}"), &[], text);
            assert_eq!(answer.status, if wait { 200 } else { 202 }, "{text}: {answer:?}");
            cluster.tessera(&["run"]);
            let expected = "<e:other> 3, <e:to> 1, <e:to> 2";
            assert_eq!(found(&cluster, "GRAPH ?g { [] :p ?n }"), expected, "{text}, wait={wait}");
        }
    }
}

#[test]
fn a_move_whose_run_is_cancelled_saves_nothing() {
    let mut cluster = Cluster::stopped(BINARY, 1);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "worker-after-round=sleep:600000")]);
    cluster.init();
    upload(&cluster, "waiting", 1);
    let (url, headers) = (cluster.url(0, "/sparql"), [("content-type", "application/sparql-update")]);
    let mover = std::thread::spawn(move || request("POST", &url, &headers, MOVES[0].as_bytes()));
    wait_until("the move is answered", || {
        if let Some(run) = cluster.status(0)["run"].as_u64() {
            cluster.send(0, "DELETE", &format!("/runs/{run}"), "text/plain", "");
        }
        mover.is_finished()
    });
    let answer = mover.join().unwrap();
    assert_eq!(answer.status, 503, "{answer:?}");
    assert_eq!(cluster.get(0, "/batches").json().as_array().unwrap().len(), 1);
}

#[test]
fn a_move_loses_nothing_that_is_saved_meanwhile() {
    let mut cluster = Cluster::stopped(BINARY, 3);
    // Updates go to node 1, and uploads to node 0.
    for (node, failpoints) in ["", "upload-before-save=sleep:200", ""].into_iter().enumerate() {
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", failpoints)]);
    }
    cluster.init();
    for (number, text) in MOVES.into_iter().enumerate() {
        apply(&cluster, "CLEAR ALL ; INSERT DATA { GRAPH :from { :a :p 1 } }");
        let mut uploads = 1;
        std::thread::scope(|scope| {
            let moving = scope.spawn(|| update(&cluster, "", &[], text));
            while !moving.is_finished() && uploads < 40 {
                upload(&cluster, &format!("{number}-{uploads}"), uploads);
                uploads += 1;
            }
            assert_eq!(moving.join().unwrap().status, 200, "{text}");
        });
        cluster.tessera(&["run"]);
        assert_eq!(rows(&cluster, 0, "", "SELECT * { GRAPH ?g { ?s ?p ?n } }").len(), uploads, "{text}");
    }
}

#[test]
fn a_source_that_holds_nothing_is_an_error_and_empties_nothing() {
    let cluster = Cluster::start(BINARY, 3);
    apply(&cluster, "INSERT DATA { GRAPH :from { :a :p 1 } }");
    apply(&cluster, MOVES[0]);
    for verb in ["COPY", "MOVE", "ADD"] {
        for source in ["<e:typo>", "GRAPH <e:from>", "DEFAULT"] {
            let answer = update(&cluster, "", &[], &format!("{verb} {source} TO <e:to>"));
            let status = if (verb, source) == ("ADD", "DEFAULT") { 200 } else { 400 };
            assert_eq!(answer.status, status, "{verb} {source}: {answer:?}");
            apply(&cluster, &format!("{verb} silent {source} TO <e:to>"));
        }
    }
    assert_eq!(found(&cluster, "GRAPH ?g { :a :p ?n }"), "<e:to> 1");
}

#[test]
fn graph_sees_the_unnamed_graph_by_its_names() {
    let cluster = Cluster::start(BINARY, 3);
    for name in ["<urn:x-rdflib:default>", "<urn:tessera:unnamed>"] {
        apply(&cluster, &format!("INSERT DATA {{ GRAPH {name} {{ :a :p 1 }} GRAPH :g {{ :a :p 2 }} }}"));
        assert_eq!(found(&cluster, &format!("GRAPH {name} {{ :a :p+ ?n }}")), "1");
        assert_eq!(found(&cluster, "GRAPH ?g { :a :p ?n }"), "<e:g> 2");
        for (dataset, count) in [(format!("FROM NAMED {name}"), 1), ("FROM NAMED <e:g>".into(), 0)] {
            let query = format!("SELECT * {dataset} {{ GRAPH {name} {{ ?s ?p ?o }} }}");
            assert_eq!(rows(&cluster, 0, "", &query).len(), count, "{query}");
        }
        apply(&cluster, &format!("DELETE WHERE {{ GRAPH {name} {{ :a :p ?n }} }}"));
        assert_eq!(found(&cluster, ":a :p ?n"), "2", "{name}");
    }
}
