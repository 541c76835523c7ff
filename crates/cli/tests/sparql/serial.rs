//! An update takes effect as if it were evaluated alone, at its place in the order.

use tessera_testkit::cluster::{Answer, Cluster, request, retried};

use crate::BINARY;
use crate::updates::{apply, found, update};

/// One try, since a 503 would mean that it has starved.
fn send(cluster: &Cluster, node: usize, text: &str) -> Answer {
    let headers = [("content-type", "application/sparql-update")];
    let answer = request("POST", &cluster.url(node, "/sparql"), &headers, text.as_bytes());
    assert_eq!(answer.status, 200, "{text}: {answer:?}");
    answer
}

fn upload(cluster: &Cluster, path: &str, turtle: &str) {
    let answer = retried(|| cluster.send(0, "PUT", &format!("/batches/{path}"), "text/turtle", turtle));
    assert!(matches!(answer.status, 200 | 201), "{answer:?}");
}

fn increment(subject: &str) -> String {
    let [old, new] = ["?n", "?m"].map(|value| format!("<e:{subject}> <e:is> {value}"));
    format!("DELETE {{ {old} }} INSERT {{ {new} }} WHERE {{ {old} BIND(?n + 1 AS ?m) }}")
}

fn together(clients: usize, work: impl Fn(usize) + Sync) {
    std::thread::scope(|scope| {
        for client in 0..clients {
            let work = &work;
            scope.spawn(move || work(client));
        }
    });
}

#[test]
fn no_increment_is_lost_and_only_one_client_takes_the_vial() {
    let cluster = Cluster::start(BINARY, 3);
    apply(&cluster, "INSERT DATA { :counter :is 0 }");
    together(9, |client| {
        let take = format!(
            "INSERT {{ <e:vial> <e:at> {client} }} WHERE {{ FILTER NOT EXISTS {{ <e:vial> <e:at> [] }} }}"
        );
        send(&cluster, client % 3, &take);
        (0..4).for_each(|_| drop(send(&cluster, client % 3, &increment("counter"))));
    });
    assert_eq!(found(&cluster, ":counter :is ?n"), "36");
    assert_eq!(found(&cluster, ":vial :at ?lab").len(), 1);
}

#[test]
fn an_update_reads_what_is_only_saved() {
    let cluster = Cluster::start(BINARY, 3);
    upload(&cluster, "staged?graph=e:staging", "<e:s> <e:of> <e:ben> .");
    apply(&cluster, "ADD :staging TO :main");
    apply(&cluster, "DROP GRAPH :staging");
    assert_eq!(found(&cluster, "GRAPH ?g { :s :of ?who }"), "<e:main> <e:ben>");

    upload(&cluster, "ada", "<e:ada> <e:has> 1 .");
    assert_eq!(update(&cluster, "wait=false", &[], "DELETE WHERE { <e:ada> ?p ?o }").status, 202);
    cluster.tessera(&["run"]);
    assert_eq!(found(&cluster, ":ada ?p ?o"), "");

    upload(&cluster, "new?graph=e:new", "<e:a> <e:b> <e:c> .");
    apply(&cluster, "DROP ALL");
    assert_eq!(found(&cluster, "?s ?p ?o"), "");

    upload(&cluster, "consents", "<e:cy> <e:consents> <e:study> .");
    cluster.tessera(&["run"]);
    cluster.tessera(&["withdraw", "consents"]);
    apply(&cluster, "INSERT { ?who :in ?study } WHERE { ?who :consents ?study }");
    assert_eq!(found(&cluster, "?who :in ?study"), "");

    apply(&cluster, "INSERT DATA { :a owl:sameAs :b . :b :age 7 }");
    cluster.tessera(&["admin", "rules", "rdfs"]);
    apply(&cluster, "INSERT { :a :was ?n } WHERE { :a :age ?n }");
    assert_eq!(found(&cluster, ":a :was ?n"), "");
}
