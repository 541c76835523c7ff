//! Terms that were made to have one hash are told apart like any others.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use tessera_testkit::cluster::{Cluster, retried, wait_until};
use tessera_testkit::collisions::colliding_iris;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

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
        let path = format!("{number}?replace=true&graph={}", in_url(graph));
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

fn erase(cluster: &Cluster, term: &str) {
    cluster.tessera(&["run"]);
    let mut erase = cluster.command(&["erase", "--yes", term]);
    assert!(erase.status().unwrap().success());
}

fn in_url(iri: &str) -> String {
    iri[1..iri.len() - 1].bytes().map(|byte| format!("%{byte:02x}")).collect()
}

/// A new cluster with the batches of this one, whose records are as 0.2 made them.
fn as_of_0_2(cluster: Cluster) -> Cluster {
    as_of_0_2_with(cluster, |_| {})
}

/// The same, after a `change` to the records.
pub fn as_of_0_2_with(cluster: Cluster, change: impl Fn(&mut Value)) -> Cluster {
    let place = cluster.directory().join("backup");
    cluster.tessera(&["backup", place.to_str().unwrap()]);
    let path = fs::read_dir(place.join("manifests")).unwrap().next().unwrap().unwrap().path();
    let text = fs::read_to_string(&path).unwrap().replace("\"traces\"", "\"unknown\"");
    let mut manifest: Value = serde_json::from_str(&text).unwrap();
    change(&mut manifest["history"]["batches"]);
    let text = manifest.to_string();
    let name = format!("000002-version-0-{:032x}.json", xxh3_128(text.as_bytes()));
    fs::write(path.with_file_name(name), text).unwrap();
    let last_seen = retried(|| cluster.get(0, "/versions/latest")).json()["version"].to_string();
    let restored = Cluster::start(TESSERA, 1);
    restored.tessera(&["restore", place.to_str().unwrap(), "--last-seen", &last_seen]);
    restored
}

#[test]
fn other_content_with_the_hash_of_a_saved_batch_is_a_conflict_also_after_a_purge() {
    let terms = colliding_iris(2, 0);
    let (triples, patch) = ("application/n-triples", "application/rdf-patch");
    let text = |start, term| format!("{start}{term} <x:p> _:b .\n{start}<x:gone> <x:p> <x:o> .\n");
    let batches =
        [("added", triples, ""), ("patch", patch, "A "), ("new?replace=true&graph=x:g", triples, "")];
    let statuses = |cluster: &Cluster, term| {
        batches.map(|(path, kind, start)| put(cluster, path, kind, &text(start, term)))
    };
    for is_old in [false, true] {
        let cluster = Cluster::start(TESSERA, 1);
        assert_eq!(statuses(&cluster, &terms[0]), [201; 3]);
        let cluster = if is_old { as_of_0_2(cluster) } else { cluster };
        let repeats = || [&terms[1], &terms[0]].map(|term| statuses(&cluster, term));
        assert_eq!(repeats(), [[409; 3], [200; 3]]);
        erase(&cluster, "<x:gone>");
        assert_eq!(repeats(), [[409; 3], [200; 3]]);
        if is_old {
            // As if the purge had been one of 0.2 too.
            let cluster = as_of_0_2(cluster);
            let saved = cluster.tessera(&["batches"]);
            for (term, (path, kind, start)) in terms.iter().flat_map(|it| batches.map(|batch| (it, batch))) {
                let path = format!("/batches/{path}");
                let answer = retried(|| cluster.send(0, "PUT", &path, kind, text(start, term)));
                assert!(answer.status == 409 && answer.text.contains("kept too little"), "{answer:?}");
            }
            assert_eq!(cluster.tessera(&["batches"]).lines().count(), saved.lines().count());
        }
    }
}

#[test]
fn a_repeat_of_a_batch_of_0_2_is_compared_in_the_rows_that_this_release_has_erased() {
    let (triples, patch) = ("application/n-triples", "application/rdf-patch");
    let batches = [
        ("added", triples, "", "<x:gone>"),
        ("patch", patch, "D <x:s> <x:p> <x:o> .\nA ", "<x:gone>"),
        ("new?replace=true&graph=x:g", triples, "", "<x:gone>"),
        ("withdrawn", triples, "", "_:b"),
    ];
    let terms = colliding_iris(2, 0);
    let statuses = |cluster: &Cluster, which: usize| {
        batches.map(|(path, kind, start, object)| {
            put(cluster, path, kind, &format!("{start}{} <x:p> {object} .\n", terms[which]))
        })
    };
    let cluster = Cluster::start(TESSERA, 1);
    assert_eq!(statuses(&cluster, 0), [201; 4]);
    let cluster = as_of_0_2(cluster);
    cluster.tessera(&["withdraw", "withdrawn"]);
    erase(&cluster, "<x:gone>");
    assert_eq!([1, 0].map(|which| statuses(&cluster, which)), [[409; 4], [200; 4]]);
}

#[test]
fn a_repeat_of_a_batch_of_0_2_that_is_purged_as_it_comes_is_to_be_sent_again() {
    let (cluster, terms) = (Cluster::start(TESSERA, 1), colliding_iris(2, 0));
    let text = |which: usize, object| format!("{} <x:p> {object} .\n<x:gone> <x:p> <x:o> .\n", terms[which]);
    let batches =
        [("added", "_:b"), ("plain?replace=true&graph=x:h", "<x:b>"), ("new?replace=true&graph=x:g", "_:b")];
    let kind = "application/n-triples";
    let statuses = |cluster: &Cluster, which| {
        batches.map(|(path, object)| put(cluster, path, kind, &text(which, object)))
    };
    assert_eq!(statuses(&cluster, 0), [201; 3]);
    let cluster = as_of_0_2(cluster);
    cluster.tessera(&["run"]);
    let uploads = batches.map(|(path, ..)| {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        let head = format!("PUT /batches/{path} HTTP/1.1\r\ncontent-type: {kind}\r\nexpect: 100-continue");
        write!(socket, "{head}\r\ntransfer-encoding: chunked\r\n\r\n").unwrap();
        let lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
        let mut answers = lines.filter(|line| line.starts_with("HTTP/"));
        // It has looked at the saved batch by then.
        assert_eq!(answers.next().unwrap(), "HTTP/1.1 100 Continue");
        (socket, answers)
    });
    let send = |mut socket: &TcpStream, text: &str| write!(socket, "{:x}\r\n{text}\r\n", text.len()).unwrap();
    std::thread::scope(|scope| {
        let erasing = scope.spawn(|| erase(&cluster, "<x:gone>"));
        wait_until("it is erased", || {
            // A body that is idle for long is given up.
            uploads.iter().for_each(|(socket, _)| send(socket, &"\n".repeat(1000)));
            erasing.is_finished()
        });
    });
    for ((socket, mut answers), (_, object)) in uploads.into_iter().zip(batches) {
        [&text(1, object), ""].into_iter().for_each(|text| send(&socket, text));
        assert_eq!(answers.next().unwrap(), "HTTP/1.1 503 Service Unavailable");
    }
    assert_eq!([1, 0].map(|which| statuses(&cluster, which)), [[409; 3], [200; 3]]);
}

#[test]
fn a_purged_batch_of_0_2_is_told_from_a_forgery_whatever_the_memory() {
    let (cluster, terms) = (Cluster::start(TESSERA, 1), colliding_iris(2, 0));
    let many = String::from_iter((0..200_000).map(|n| format!("<x:{}> <x:p> <x:{}> .\n", n / 500, n % 500)));
    let text = |which: usize| format!("{many}{} <x:p> <x:o> .\n<x:gone> <x:p> <x:o> .\n", terms[which]);
    let status = |cluster: &Cluster, which| put(cluster, "large", "application/n-triples", &text(which));
    assert_eq!(status(&cluster, 0), 201);
    let mut cluster = as_of_0_2(cluster);
    cluster.kill(0);
    cluster.start_node(0, &[("TESSERA_MEMORY", "256MiB")]);
    assert_eq!([1, 0].map(|which| status(&cluster, which)), [409, 200]);
    erase(&cluster, "<x:gone>");
    assert_eq!([1, 0].map(|which| status(&cluster, which)), [409, 200]);
}

#[test]
fn a_replacement_of_0_2_is_compared_in_what_it_says_of_each_blank_node() {
    let texts =
        ["_:a <x:p> 1; <x:q> 1. _:b <x:p> 2; <x:q> 2.", "_:a <x:p> 1; <x:q> 2. _:b <x:p> 2; <x:q> 1."];
    let status = |cluster: &Cluster, which: usize| {
        put(cluster, "new?replace=true&graph=x:g", "text/turtle", texts[which])
    };
    let clusters = [0, 1].map(|which| {
        let cluster = Cluster::start(TESSERA, 1);
        assert_eq!(status(&cluster, which), 201);
        cluster
    });
    let hash = retried(|| clusters[1].get(0, "/admin/backup")).json()["batches"][0]["content_hash"].clone();
    // Both get the recorded hash of the second, as if they had been made to collide.
    let forge = |batches: &mut Value| batches[0]["content_hash"] = hash.clone();
    assert_eq!(clusters.map(|cluster| status(&as_of_0_2_with(cluster, forge), 1)), [409, 200]);
}

#[test]
fn a_repeat_is_compared_in_what_the_saved_chunks_do_not_show() {
    let (cluster, terms) = (Cluster::start(TESSERA, 1), colliding_iris(2, 0));
    // A graph's hash has a seed, and leaves out the brackets.
    let hash = |iri: &String| xxh3_128_with_seed(iri.trim_matches(['<', '>']).as_bytes(), 1);
    let mut graphs = Vec::from_iter(colliding_iris(200, 0).iter().map(|iri| iri.replacen("x:", "x:a", 1)));
    let first = hash(&graphs[0]);
    graphs.retain(|iri| hash(iri) == first);
    let statuses = |which: usize| {
        let erased = format!("{} <x:p> <x:gone> .", terms[which]);
        let emptied = format!("emptied?replace=true&graph={}", in_url(&graphs[which]));
        [put(&cluster, "erased", "text/turtle", &erased), put(&cluster, &emptied, "text/turtle", "")]
    };
    assert_eq!(statuses(0), [201; 2]);
    erase(&cluster, "<x:gone>");
    assert_eq!([1, 0].map(statuses), [[409; 2], [200; 2]]);
}

#[test]
fn rule_files_with_one_hash_are_told_apart() {
    let cluster = Cluster::start(TESSERA, 1);
    let set = |files: Vec<(&str, String)>| {
        let rules = Vec::from_iter(files.iter().map(|(name, text)| json!({ "name": name, "text": text })));
        retried(|| cluster.send(0, "PUT", "/admin/rules", "application/json", json!(rules).to_string()))
            .status
    };
    let text = |term: &String| format!("DATA {{ [] <x:is> {term} }}");
    let files =
        ["a.srl", "b.srl"].into_iter().zip(colliding_iris(2, 17).iter().map(text).collect::<Vec<_>>());
    assert!(set(files.collect()) < 300);
    cluster.tessera(&["run"]);
    assert_eq!(count(&cluster, "SELECT DISTINCT ?node { ?node <x:is> ?what }"), 2);

    // The id of a set also takes in each file's name, and two lengths.
    let terms = colliding_iris(2, 17 + 5 + 16);
    let is_set = |which: usize| set(vec![("a.srl", text(&terms[which]))]) < 300;
    assert_eq!([0, 1, 0].map(is_set), [true, false, true]);
}

#[test]
fn a_changed_file_is_a_new_batch_and_one_that_an_earlier_release_saved_is_not() {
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

    let older = "_:b <x:p> <x:o> .\n";
    let id_of_0_3 = format!("release.nt-{:032x}", tessera_rdf::IdentityHash::of(&[older.as_bytes()]));
    assert_eq!(put(&cluster, &id_of_0_3, "application/n-triples", older), 201);
    assert_eq!([older, "_:c <x:p> <x:o> .\n", older, &texts[0]].map(is_new), [false, true, false, false]);

    let path = cluster.directory().join("other.nt");
    let id_of_0_2 = format!("other.nt-{:016x}", xxh3_64(texts[0].as_bytes()));
    assert_eq!(put(&cluster, &id_of_0_2, "application/n-triples", &texts[0]), 201);
    fs::write(&path, &texts[1]).unwrap();
    let refused = cluster.command(&["ingest", path.to_str().unwrap()]).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("but other triples"), "{refused:?}");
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

#[test]
fn a_repeat_of_a_batch_of_0_2_is_refused_if_some_of_it_cannot_be_compared() {
    let (cluster, terms) = (Cluster::start(TESSERA, 1), colliding_iris(2, 0));
    let texts = Vec::from_iter(terms.iter().map(|term| format!("{term} <x:p> <x:gone> .\n")));
    let id = format!("a.nt-{:016x}", xxh3_64(format!("replace <x:g>{}", texts[0]).as_bytes()));
    let statuses = |cluster: &Cluster, which: usize| {
        let erased = put(cluster, &format!("{id}?replace=true&graph=x:g"), "text/turtle", &texts[which]);
        [erased, put(cluster, "linked?replace=true&graph=x:h", "text/turtle", "[] <x:p> [] .")]
    };
    assert_eq!(statuses(&cluster, 0), [201; 2]);
    erase(&cluster, "<x:gone>");
    let cluster = as_of_0_2(cluster);
    assert_eq!(statuses(&cluster, 1), [409; 2]);
    // That answer must not make the command bring back what was erased.
    let path = cluster.directory().join("a.nt");
    fs::write(&path, &texts[0]).unwrap();
    let refused = cluster.command(&["ingest", "--replace", "--graph=x:g"]).arg(path).output().unwrap();
    assert!(
        String::from_utf8_lossy(&refused.stderr).contains("--again") && !refused.status.success(),
        "{refused:?}"
    );
}
