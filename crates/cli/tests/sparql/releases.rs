//! A replacement changes only the structures of blank nodes that differ, and takes no node that another graph has.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::updates::update;
use crate::{BINARY, rows};

/// Three structures, of two, three and five triples.
const RELEASE: &str =
    "[] a <e:Sample> ; <e:tag> 1 . <e:s> <e:p> [ <e:q> [ <e:tag> 2 ] ] . <e:s> <e:list> (1 1) .";
const NOTE: &str =
    "INSERT { GRAPH <e:notes> { ?it <e:note> 'old' } } WHERE { GRAPH <e:g> { ?it <e:tag> 1 } }";

fn send(cluster: &Cluster, method: &str, path: &str, turtle: &str) -> serde_json::Value {
    let answer = retried(|| cluster.send(0, method, path, "text/turtle", turtle));
    assert!(answer.status < 300, "{path}: {answer:?}");
    answer.json()
}

/// How many triples are added and deleted if `graph` is replaced by the release.
fn replace(cluster: &Cluster, graph: &str) -> [u64; 2] {
    let written = send(cluster, "PUT", &format!("/store?{graph}"), RELEASE);
    ["added", "deleted"].map(|field| written[field].as_u64().unwrap())
}

fn apply(cluster: &Cluster, text: &str) {
    assert_eq!(retried(|| update(cluster, "", &[], text)).status, 200, "{text}");
}

/// The nodes of the release that the note has come to be about.
fn noted(cluster: &Cluster) -> usize {
    rows(
        cluster,
        0,
        "",
        "SELECT * { GRAPH <e:g> { ?it <e:tag> ?tag } GRAPH <e:notes> { ?it <e:note> ?note } }",
    )
    .len()
}

#[test]
fn what_did_not_change_is_kept_however_it_came_into_the_graph() {
    let cluster = Cluster::start(BINARY, 2);
    send(&cluster, "PUT", "/batches/plain?graph=e:plain", RELEASE);
    send(&cluster, "PUT", "/batches/unnamed", RELEASE);
    send(&cluster, "PUT", "/store?graph=e:staging", RELEASE);
    apply(&cluster, &format!("INSERT DATA {{ GRAPH <e:inserted> {{ {RELEASE} }} }}"));
    apply(&cluster, "MOVE <e:staging> TO <e:moved>");
    // Withdrawing the MOVE would put its blank nodes back into the staging graph, so the next release may not have them.
    assert_eq!(replace(&cluster, "graph=e:moved"), [10, 10]);
    for graph in ["graph=e:plain", "default", "graph=e:inserted", "graph=e:moved"] {
        assert_eq!(replace(&cluster, graph), [0, 0], "{graph}");
        assert_eq!(cluster.tessera(&["diff"]), "", "{graph}");
    }

    // Neither release is published before the next comes.
    send(&cluster, "PUT", "/batches/waiting?graph=e:waiting", RELEASE);
    assert_eq!(replace(&cluster, "graph=e:waiting"), [0, 0]);
    send(&cluster, "PUT", "/batches/wrong-file?graph=e:plain&replace=true", "[] a <e:Mistake> .");
    replace(&cluster, "graph=e:plain");
    assert_eq!(cluster.tessera(&["diff"]), "");
    assert_eq!(rows(&cluster, 0, "", "SELECT * { ?it a <e:Sample> }").len(), 5);
}

#[test]
fn an_update_about_one_node_costs_only_its_structure() {
    let cluster = Cluster::start(BINARY, 2);
    replace(&cluster, "graph=e:g");
    apply(&cluster, NOTE);
    assert_eq!((replace(&cluster, "graph=e:g"), noted(&cluster)), ([2, 2], 0));
    apply(&cluster, &NOTE.replace("e:notes", "e:g"));
    assert_eq!(replace(&cluster, "graph=e:g"), [2, 3]);
    assert_eq!(replace(&cluster, "graph=e:g"), [0, 0]);
}

#[test]
fn a_node_that_a_file_has_in_two_graphs_is_not_kept() {
    let cluster = Cluster::start(BINARY, 1);
    let trig = "<e:notes> { _:it <e:note> 'old' } <e:g> { _:it a <e:Sample> ; <e:tag> 1 }";
    for is_published in [false, true] {
        let path = format!("/batches/{is_published}");
        assert_eq!(retried(|| cluster.send(0, "PUT", &path, "application/trig", trig)).status, 201);
        if is_published {
            cluster.tessera(&["run"]);
        }
        send(&cluster, "PUT", "/store?graph=e:g", &RELEASE.repeat(2));
        assert_eq!(noted(&cluster), 0, "{is_published}");
    }
}

#[test]
fn a_note_that_overtakes_a_replacement_stays_with_the_earlier_release() {
    for failpoint in ["upload-labelled", "upload-before-save"] {
        let mut cluster = Cluster::stopped(BINARY, 2);
        cluster.start_node(0, &[]);
        cluster.start_node(1, &[("TESSERA_FAILPOINTS", &format!("{failpoint}=sleep:5000@1"))]);
        cluster.init();
        replace(&cluster, "graph=e:g");
        let written = std::thread::scope(|scope| {
            let put = scope
                .spawn(|| retried(|| cluster.send(1, "PUT", "/store?graph=e:g", "text/turtle", RELEASE)));
            wait_until("it has its labels", || cluster.log(1).contains(&format!("failpoint {failpoint}")));
            let note = retried(|| update(&cluster, "", &[], NOTE)).json();
            [note, put.join().unwrap().json()]
        });
        // On a very busy machine the note may come second, and is then about the later release.
        let is_overtaken = written[0]["sequence"].as_u64() < written[1]["sequence"].as_u64();
        let outcome = (written[1]["added"].as_u64(), noted(&cluster));
        assert_eq!(outcome, if is_overtaken { (Some(2), 0) } else { (Some(0), 1) }, "{failpoint}");
    }
}

#[test]
fn a_replacement_keeps_its_nodes_among_other_writers() {
    let cluster = Cluster::start(BINARY, 3);
    replace(&cluster, "graph=e:g");
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _end = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        for writer in 0..4 {
            let (cluster, is_over) = (&cluster, &is_over);
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    update(cluster, "", &[], &format!("DELETE DATA {{ <e:writer> <e:is> {writer} }}"));
                }
            });
        }
        (0..5).for_each(|_| assert_eq!(replace(&cluster, "graph=e:g"), [0, 0]));
    });
}

#[test]
fn a_release_beyond_the_uploads_room_for_blank_nodes_borrows_more() {
    let mut cluster = Cluster::stopped(BINARY, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", "1GiB")]);
    cluster.init();
    let release = String::from_iter((0..30_000).map(|n| format!("<e:c{n}> <e:p> [ <e:q> <e:d{n}> ] .\n")));
    send(&cluster, "PUT", "/store?graph=e:g", &release);
    let written = send(&cluster, "PUT", "/store?graph=e:g", &(release + "[] a <e:New> ."));
    assert_eq!([&written["added"], &written["deleted"]], [1, 0]);
}

#[test]
fn a_release_that_is_moved_from_a_staging_graph_changes_only_what_differs() {
    let cluster = Cluster::start(BINARY, 2);
    let held = |graph: &str| rows(&cluster, 0, "", &format!("SELECT * FROM <{graph}> {{ ?s ?p ?o }}"));
    for (parameter, name, graph) in [("default", "DEFAULT", crate::UNNAMED), ("graph=e:g", "<e:g>", "e:g")] {
        replace(&cluster, parameter);
        let before = held(graph);
        send(&cluster, "PUT", "/store?graph=e:staging", &RELEASE.replace("<e:tag> 2", "<e:tag> 3"));
        apply(&cluster, &format!("MOVE <e:staging> TO {name}"));
        let after = held(graph);
        assert_eq!((after.len(), after.iter().filter(|it| before.contains(it)).count()), (10, 7), "{name}");
        assert_eq!(held("e:staging").len(), 0);
    }

    // A node that another graph speaks of is neither taken over nor given up.
    apply(&cluster, NOTE);
    replace(&cluster, "graph=e:staging");
    apply(&cluster, "MOVE <e:staging> TO <e:g>");
    assert_eq!(noted(&cluster), 0);
    replace(&cluster, "graph=e:staging");
    apply(&cluster, &format!("{} ; MOVE <e:staging> TO <e:g>", NOTE.replace("e:g", "e:staging")));
    assert_eq!((noted(&cluster), held("e:g").len()), (1, 10));

    // Nor is it if the update cannot see that graph.
    cluster.tessera(&["dataset", "create", "own", "--graphs", "e:g", "e:staging"]);
    replace(&cluster, "graph=e:staging");
    let (path, text) = ("/datasets/own/sparql", "MOVE <e:staging> TO <e:g>");
    assert_eq!(retried(|| cluster.send(0, "POST", path, "application/sparql-update", text)).status, 200);
    assert_eq!((noted(&cluster), held("e:g").len()), (0, 10));
}
