//! A request is saved as it was sent and means the same on every node, or it is refused.

use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use crate::updates::{apply, found, update};
use crate::{BINARY, rows};

const LANG_STRING: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#langString>";

#[test]
fn an_update_adds_nothing_that_could_not_be_read_again() {
    let cluster = Cluster::start(BINARY, 2);
    let doubled = (1..15).map(|n| format!("BIND(CONCAT(?v{0}, ?v{0}) AS ?v{n})", n - 1));
    let long = format!("BIND('{}' AS ?v0) {}", "a".repeat(1100), String::from_iter(doubled));
    for (text, why) in [
        (format!("INSERT DATA {{ <e:a> <e:p> 'a'^^{LANG_STRING} }}"), "needs a language"),
        (
            format!("INSERT {{ <e:a> <e:p> ?o }} WHERE {{ VALUES ?o {{ 'a'^^{LANG_STRING} }} }}"),
            "needs a language",
        ),
        (format!("INSERT {{ <e:a> <e:p> ?v14 }} WHERE {{ {long} }}"), "longer than 16 MiB"),
    ] {
        let answer = update(&cluster, "", &[], &text);
        assert!(answer.status == 400 && answer.text.contains(why), "{why}: {answer:?}");
    }
}

#[test]
fn a_part_of_a_body_and_text_that_is_not_utf_8_are_refused() {
    let cluster = Cluster::start(BINARY, 1);
    let (form, turtle) =
        (("content-type", "application/x-www-form-urlencoded"), ("content-type", "text/turtle"));
    let range = ("content-range", "bytes 0-14/1000");
    let cases: [(_, _, &[_], _); 5] = [
        ("POST", "/sparql", &[form], "update=INSERT DATA { <e:a> <e:p> 'M%FCller' }"),
        ("POST", "/sparql?update=INSERT+DATA+%7B%3Ce:a%3E%3Ce:p%3E%22%FC%22%7D", &[form], ""),
        ("PUT", "/batches/b?first=%FC", &[turtle], "<e:a> <e:p> 1 ."),
        ("PUT", "/batches/b", &[turtle, range], "<e:a> <e:p> 1 ."),
        ("PUT", "/store?graph=e:g", &[turtle, range], "<e:a> <e:p> 1 ."),
    ];
    let statuses = cases.map(|(method, path, headers, body)| {
        retried(|| request(method, &cluster.url(0, path), headers, body.as_bytes())).status
    });
    assert_eq!(statuses, [400; 5]);
}

#[test]
fn a_relative_iri_is_the_same_on_every_node() {
    let cluster = Cluster::start(BINARY, 3);
    apply(&cluster, "INSERT DATA { <alice> :knows <bob> }");
    for node in 0..3 {
        assert_eq!(
            rows(&cluster, node, "", "SELECT * { <alice> <e:knows> ?o }"),
            ["<http://tessera.invalid/bob>"]
        );
    }
}

#[test]
fn an_update_that_reads_is_a_retry_only_of_the_same_request() {
    let mut cluster = Cluster::start(BINARY, 2);
    let send = |cluster: &Cluster, id, parameters, who: &str| {
        update(cluster, parameters, &[("tessera-batch", id)], &format!("DELETE WHERE {{ <e:{who}> ?p ?o }}"))
            .status
    };
    let file = "<e:ada> <e:p> 1 . <e:ben> <e:p> 2 .";
    assert_eq!(retried(|| cluster.send(0, "PUT", "/batches/file", "text/turtle", file)).status, 201);
    cluster.tessera(&["run"]);
    assert_eq!(send(&cluster, "one", "", "ada"), 200);
    for is_restarted in [false, true] {
        if is_restarted {
            (0..2).for_each(|node| cluster.kill(node));
            (0..2).for_each(|node| cluster.start_node(node, &[]));
            cluster.wait_ready();
        }
        let tries = [
            ("one", "timeout=50", "ada"),
            ("one", "", "ben"),
            ("one", "infer=false", "ada"),
            ("file", "", "ben"),
        ];
        assert_eq!(
            tries.map(|(id, parameters, who)| send(&cluster, id, parameters, who)),
            [200, 409, 409, 409]
        );
    }
}

#[test]
fn the_unnamed_graph_can_be_created_while_it_holds_nothing() {
    let cluster = Cluster::start(BINARY, 3);
    let headers = [("content-type", "text/turtle"), ("if-none-match", "*")];
    let create =
        || retried(|| request("PUT", &cluster.url(2, "/store?default"), &headers, b"<e:a> <e:p> 1 .")).status;
    assert_eq!([retried(|| cluster.get(0, "/store?default")).status, create()], [200, 201]);
    // This has the node list the named graphs.
    assert_eq!(found(&cluster, "GRAPH ?g {}"), "");
    assert_eq!(create(), 412);
    apply(&cluster, "MOVE DEFAULT TO :g");
    assert_eq!(create(), 201);
}

#[test]
fn a_blank_node_that_has_left_its_graph_is_not_given_to_the_next_release() {
    let cluster = Cluster::start(BINARY, 3);
    let put = |graph: &str| {
        let path = format!("/store?graph=e:{graph}");
        retried(|| cluster.send(0, "PUT", &path, "text/turtle", "[] a <e:Sample> .")).json()["added"].as_u64()
    };
    assert_eq!([put("other"), put("staging")], [Some(1); 2]);
    for (night, (verb, wait)) in
        [("MOVE", true), ("COPY", true), ("ADD", false), ("MOVE", false)].into_iter().enumerate()
    {
        update(&cluster, &format!("wait={wait}"), &[], &format!("{verb} <e:staging> TO <e:night-{night}>"));
        assert_eq!(put("staging"), Some(1), "{verb}");
        assert_eq!(rows(&cluster, 0, "", "SELECT * { ?s a <e:Sample> }").len(), night + 3, "{verb}");
    }
}

/// Puts a release with one blank node in the staging graph.
fn stage(cluster: &Cluster, node: usize, release: u32, wait: bool) {
    let path = format!("/store?graph=e:staging&wait={wait}");
    let text = format!("[] a <e:Sample> . <e:release> <e:is> {release} .");
    assert!(retried(|| cluster.send(node, "PUT", &path, "text/turtle", &text)).status < 300);
}

/// A release is in the graphs whole or not at all, whichever request came first.
fn assert_each_release_has_its_node(cluster: &Cluster) {
    cluster.tessera(&["run"]);
    let count = |pattern| rows(cluster, 0, "", &format!("SELECT * {{ {pattern} }}")).len();
    assert_eq!(count("?s a <e:Sample>"), count("<e:release> <e:is> ?which"));
}

#[test]
fn an_update_does_not_share_a_blank_node_with_a_release_that_it_has_missed() {
    for verb in ["COPY", "MOVE"] {
        let cluster = Cluster::start(BINARY, 2);
        stage(&cluster, 0, 1, true);
        stage(&cluster, 0, 2, false);
        let text = format!("{verb} <e:staging> TO <e:night>");
        assert_eq!(update(&cluster, "wait=false", &[], &text).status, 202);
        assert_each_release_has_its_node(&cluster);
    }
}

#[test]
fn a_release_whose_node_dies_or_pauses_before_saving_is_saved_through_another() {
    for (action, signal) in [("crash", Signal::KILL), ("stop", Signal::CONT)] {
        // With a fourth node, batches get their copies while one is away.
        let mut cluster = Cluster::stopped(BINARY, 4);
        cluster.start_node(3, &[("TESSERA_FAILPOINTS", &format!("upload-before-save={action}@1"))]);
        cluster.start_all();
        cluster.init();
        let put = |node| {
            cluster.send(
                node,
                "PUT",
                "/batches/release?graph=e:g&replace=true",
                "text/turtle",
                "[] a <e:Sample> .",
            )
        };
        let has_struck = || cluster.log(3).contains("failpoint upload-before-save");
        let mut status = 0;
        std::thread::scope(|scope| {
            let first = scope.spawn(|| {
                wait_until("it is about to save", || {
                    status = put(3).status;
                    has_struck()
                });
            });
            wait_until("it is about to save", has_struck);
            assert_eq!(retried(|| put(0)).status, 201, "{action}");
            wait_until("the first try has ended", || {
                cluster.signal(3, signal);
                first.is_finished()
            });
        });
        let (statuses, asked): (&[_], _) = if action == "stop" { (&[200, 503], 3) } else { (&[0], 0) };
        assert!(statuses.contains(&status), "{action}: {status}");
        assert_eq!(retried(|| put(asked)).status, 200, "{action}");
        cluster.tessera(&["run"]);
        assert_eq!(rows(&cluster, asked, "", "SELECT * { ?s a <e:Sample> }").len(), 1, "{action}");
        assert_eq!(cluster.status(asked)["batches"], 1, "{action}");
    }
}
