//! An update takes effect as if it were evaluated alone, at its place in the order.

use tessera_testkit::cluster::{Answer, Cluster, request, retried, wait_until};

use crate::BINARY;
use crate::updates::{PREFIXES, apply, found, update};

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

pub fn together(clients: usize, work: impl Fn(usize) + Sync) {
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

pub fn evaluations(cluster: &Cluster) -> u64 {
    let of_node = |node| {
        let metrics = cluster.get(node, "/metrics").text;
        let line = metrics.lines().find_map(|line| line.strip_prefix("tessera_update_evaluations_total "));
        line.unwrap().parse::<u64>().unwrap()
    };
    cluster.running().into_iter().map(of_node).sum()
}

#[test]
fn updates_of_different_subjects_share_a_run_and_are_evaluated_once() {
    let cluster = Cluster::start(BINARY, 3);
    let counters = String::from_iter((0..20).map(|number| format!(":c{number} :is 0 . ")));
    apply(
        &cluster,
        &format!("INSERT DATA {{ :is a owl:FunctionalProperty ; rdfs:domain :Counter . {counters} }}"),
    );
    let before = evaluations(&cluster);
    for number in 0..20 {
        assert_eq!(update(&cluster, "wait=false", &[], &increment(&format!("c{number}"))).status, 202);
    }
    assert_eq!(evaluations(&cluster) - before, 20);
    assert_eq!(send(&cluster, 0, "INSERT { <e:x> <e:is> 1 } WHERE { <e:y> <e:is> [] }").json()["version"], 2);
    together(20, |client| {
        (0..2).for_each(|_| drop(send(&cluster, client % 3, &increment(&format!("c{client}")))))
    });
    assert_eq!(found(&cluster, "[] :is ?n"), ["3"; 20].join(", "));
}

#[test]
fn an_update_reads_what_follows_from_a_batch_that_does_not_name_its_subject() {
    let cluster = Cluster::start(BINARY, 3);
    // (what is published, what waits)
    let cases = [
        (":a owl:sameAs :b", "INSERT DATA { :b :p :c }"),
        (":b :key 1 ; :p :c . :a :key 1", "INSERT DATA { :key a owl:InverseFunctionalProperty }"),
        (":key a owl:InverseFunctionalProperty . :a :key 1 . :b :p :c", "INSERT DATA { :b :key 1 }"),
        (":p a owl:TransitiveProperty . :a :p :b", "INSERT DATA { :b :p :c }"),
        (":a :q :c", "INSERT DATA { :q rdfs:subPropertyOf :r } ; INSERT DATA { :r rdfs:subPropertyOf :p }"),
        (":R owl:onProperty :p ; owl:hasValue :c . :a a :S", "INSERT DATA { :S rdfs:subClassOf :R }"),
    ];
    for (published, waiting) in cases {
        apply(&cluster, &format!("CLEAR ALL ; INSERT DATA {{ {published} }}"));
        for (verb, seen) in [("INSERT", "true"), ("DELETE", "false")] {
            for text in waiting.replace("INSERT", verb).split(';') {
                assert_eq!(update(&cluster, "wait=false", &[], &format!("{PREFIXES}{text}")).status, 202);
            }
            apply(
                &cluster,
                &format!("INSERT {{ :{verb} :saw ?it }} WHERE {{ BIND(EXISTS {{ :a :p :c }} AS ?it) }}"),
            );
            assert_eq!(found(&cluster, &format!(":{verb} :saw ?it")), seen, "{published}, {waiting}");
        }
    }
}

#[test]
fn what_comes_between_the_reading_and_the_saving_is_seen() {
    let mut cluster = Cluster::stopped(BINARY, 3);
    for (node, failpoints) in ["", "upload-before-save=sleep:1500", ""].into_iter().enumerate() {
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", failpoints)]);
    }
    cluster.init();
    let changes: [&[&str]; 3] =
        [&["withdraw", "link-0"], &["erase", "--yes", "<e:b>"], &["admin", "rules", "rdfs"]];
    for (number, change) in changes.into_iter().enumerate() {
        upload(&cluster, &format!("link-{number}"), &format!("{PREFIXES} :b owl:inverseOf :p . :c :b :a ."));
        cluster.tessera(&["run"]);
        let before = evaluations(&cluster);
        std::thread::scope(|scope| {
            let copy = format!("INSERT {{ <e:copy> <e:of> {number} }} WHERE {{ <e:a> <e:p> <e:c> }}");
            let copying = scope.spawn({
                let cluster = &cluster;
                move || update(cluster, "wait=false", &[], &copy).json()
            });
            wait_until("the update is evaluated", || evaluations(&cluster) > before);
            cluster.tessera(change);
            cluster.tessera(&["admin", "block", "--undo", "<e:b>"]);
            cluster.tessera(&["run"]);
            let version = cluster.get(0, "/versions/latest").json()["version"].as_u64();
            // On a busy machine it may be saved first.
            let saved = copying.join().unwrap();
            assert!(saved["version"].as_u64() <= version || saved["triples"] == 0, "{change:?}: {saved}");
        });
    }
}

#[test]
fn a_stream_of_uploads_does_not_starve_an_update_that_reads_them() {
    let mut cluster = Cluster::stopped(BINARY, 3);
    for (node, failpoints) in ["", "update-evaluated=sleep:300", ""].into_iter().enumerate() {
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", failpoints)]);
    }
    cluster.init();
    let mut uploads = 0;
    let counted = std::thread::scope(|scope| {
        let count = "INSERT { <e:all> <e:is> ?n } WHERE { SELECT (COUNT(*) AS ?n) { ?s <e:p> ?o } }";
        let counting = scope.spawn(|| send(&cluster, 1, count));
        while !counting.is_finished() {
            upload(&cluster, &uploads.to_string(), &format!("<e:s> <e:p> {uploads} ."));
            uploads += 1;
        }
        counting.join().unwrap().json()["sequence"].as_u64().unwrap() - 1
    });
    assert_eq!(found(&cluster, ":all :is ?n"), counted.to_string());
}

#[test]
fn only_the_first_write_to_a_graph_is_told_that_it_has_created_it() {
    let cluster = Cluster::start(BINARY, 3);
    let delete =
        || retried(|| cluster.send(0, "DELETE", "/store?graph=e:g&wait=false", "text/plain", "")).status;
    let put =
        || retried(|| cluster.send(1, "PUT", "/store?graph=e:g", "text/turtle", "<e:a> <e:p> 2 .")).status;
    upload(&cluster, "first?graph=e:g", "<e:a> <e:p> 1 .");
    assert_eq!([put(), delete(), put(), put()], [200, 202, 201, 200]);
}
