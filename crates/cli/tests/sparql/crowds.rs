//! A node with more queries than it can answer has them wait or refuses them, and still takes writes.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tessera_testkit::cluster::{Answer, Cluster, request, retried, wait_until};

use crate::BINARY;
use crate::serial::{evaluations, together};

/// One node with these `triples` and `environment`.
fn node_with(triples: &str, environment: &[(&str, &str)]) -> Cluster {
    let mut cluster = Cluster::start(BINARY, 1);
    cluster.tessera(&["update", &format!("INSERT DATA {{ {triples} }}")]);
    cluster.kill(0);
    cluster.start_node(0, environment);
    cluster.wait_ready();
    cluster
}

/// One try of a `query` or an `update`.
fn send(cluster: &Cluster, kind: &str, parameters: &str, text: &str) -> Answer {
    let headers =
        [("content-type", &*format!("application/sparql-{kind}")), ("accept", "text/csv, */*;q=0.1")];
    request("POST", &cluster.url(0, &format!("/sparql?{parameters}")), &headers, text.as_bytes())
}

#[test]
fn queries_that_wait_for_more_memory_than_there_is_are_not_lost() {
    let numbers = Vec::from_iter((0..500).map(|n| n.to_string())).join(",");
    let cluster = node_with(&format!("<e:s> <e:p> {numbers}"), &[("TESSERA_MEMORY", "384MiB")]);
    let answered = AtomicUsize::new(0);
    together(30, |_| {
        let answer =
            send(&cluster, "query", "timeout=600", "SELECT (SUM(?a * ?b) AS ?n) { <e:s> <e:p> ?a, ?b }");
        if answer.status == 200 {
            assert_eq!(answer.text, "n\r\n15562562500\r\n");
            answered.fetch_add(1, Relaxed);
        } else {
            assert!(answer.status == 503 && answer.text.contains("too many"), "{answer:?}");
        }
    });
    assert!(answered.into_inner() > 0);
}

#[test]
fn an_update_needs_no_place_among_the_queries() {
    let environment =
        [("TESSERA_MEMORY", "384MiB"), ("TESSERA_FAILPOINTS", "owner-before-answer=sleep:600000")];
    let cluster = node_with("<e:s> <e:p> 1", &environment);
    let begin_query = |_| {
        let mut socket = std::net::TcpStream::connect(cluster.address(0)).unwrap();
        let head =
            "GET /sparql?timeout=600&query=ASK%7B%3Ce:s%3E%3Fp%3Fo%7D HTTP/1.1\r\nhost: localhost\r\n\r\n";
        std::io::Write::write_all(&mut socket, head.as_bytes()).unwrap();
        socket
    };
    let mut stuck = Vec::new();
    wait_until("the places are taken", || {
        stuck.extend((0..20).map(begin_query));
        send(&cluster, "query", "", "ASK {}").text.contains("too many queries")
    });
    let answer = send(&cluster, "update", "wait=false&timeout=600", "INSERT DATA { <e:s> <e:p> 2 }");
    assert_eq!(answer.status, 202, "{answer:?}");
}

#[test]
fn an_update_that_reads_is_saved_at_its_first_try_amid_a_stream_of_other_writes() {
    let cluster = node_with("<e:s> <e:is> 1", &[("TESSERA_FAILPOINTS", "owner-before-answer=sleep:300")]);
    let is_over = AtomicBool::new(false);
    let answer = std::thread::scope(|scope| {
        scope.spawn(|| {
            // One for each time that the update asks a partition, so that none of its tests stays valid.
            let (asked, mut seen) = (|| cluster.log(0).matches("failpoint owner-before-answer").count(), 0);
            while !is_over.load(Relaxed) {
                wait_until("it asks again", || asked() > seen || is_over.load(Relaxed));
                seen = asked();
                cluster.put_batch(0, &format!("b{seen}"), format!("<e:t{seen}> <e:note> <e:o> .\n"));
            }
        });
        let text = "INSERT { <e:s> <e:was> ?n } WHERE { <e:s> <e:is> ?n }";
        let answer = send(&cluster, "update", "wait=false&timeout=600", text);
        is_over.store(true, Relaxed);
        answer
    });
    assert_eq!((answer.status, evaluations(&cluster)), (202, 1), "{answer:?}");
    cluster.tessera(&["run"]);
    assert_eq!(retried(|| send(&cluster, "query", "", "SELECT ?n { <e:s> <e:was> ?n }")).text, "n\r\n1\r\n");
}

/// Two at a time, as heavy queries go, most of them would not get a place.
#[test]
fn look_ups_that_only_wait_do_not_become_heavy() {
    let environment = [("TESSERA_WORKERS", "2"), ("TESSERA_FAILPOINTS", "owner-before-answer=sleep:4000")];
    let cluster = node_with("<e:s> <e:p> 1", &environment);
    together(10, |_| {
        let answer = send(&cluster, "query", "timeout=60", "SELECT ?o { <e:s> <e:p> ?o }");
        assert_eq!(answer.text, "o\r\n1\r\n");
    });
}
