//! `MOVE` changes only the structures of blank nodes that differ, and neither it nor `PUT` takes a node that another graph has.

use tessera_testkit::cluster::{Cluster, retried};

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

fn replace(cluster: &Cluster, graph: &str) {
    send(cluster, "PUT", &format!("/store?{graph}"), RELEASE);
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
