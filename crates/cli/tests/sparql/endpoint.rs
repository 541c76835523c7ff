//! Versions, views and limits as a client sees them, and answers on outside and generated data.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    process::Stdio,
};

use tessera_testkit::{
    cluster::{Cluster, request, retried, wait_until},
    shared,
};

use crate::{BINARY, ask, publish, rows};

const PREFIXES: &str = "PREFIX : <e:> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> \
    PREFIX owl: <http://www.w3.org/2002/07/owl#> ";

#[test]
fn a_query_sees_the_version_and_the_view_that_it_asks_for() {
    let cluster = Cluster::start(BINARY, 3);
    let loci = format!("{PREFIXES} SELECT ?x {{ ?x a :Locus }}");
    assert_eq!(rows(&cluster, 0, "", &loci), [""; 0]);
    publish(
        &cluster,
        "one",
        &format!("{PREFIXES} :Gene rdfs:subClassOf :Locus . :tp53 a :Gene . :hla a :Locus ."),
    );
    publish(&cluster, "two", &format!("{PREFIXES} :tp53 owl:sameAs :p53 ."));
    let cases = [
        ("", "<e:hla> <e:p53> <e:tp53>"),
        ("version=1", "<e:hla> <e:tp53>"),
        ("version=0", ""),
        ("infer=false", "<e:hla>"),
        ("same-as=canonical", "<e:hla> <e:p53>"),
    ];
    for (node, (parameters, expected)) in cases.into_iter().enumerate() {
        assert_eq!(rows(&cluster, node % 3, parameters, &loci).join(" "), expected, "{parameters}");
    }
    assert!(ask(&cluster, 0, "plan=true", "*/*", &loci).text.contains("match at the owners"));
    assert!(ask(&cluster, 0, "plan=analyze", "*/*", &loci).text.starts_with("    expected       found"));

    let description = cluster.get(2, "/sparql").text;
    assert!(
        description.contains("a sd:Service") && description.contains("sd:SPARQL11Query"),
        "{description}"
    );

    let answer = ask(&cluster, 1, "", "*/*", &loci);
    assert_eq!(answer.headers["tessera-version"], "2");
    let known = [("if-none-match", answer.headers["etag"].to_str().unwrap())];
    let again = || retried(|| request("GET", &cluster.url(2, "/sparql?query=ASK%7B%7D"), &known, &[])).status;
    assert_eq!(again(), 304);
    for (call, status) in [("now()", 200), ("RAND%20()", 200), ("%5Cu0055UID()", 200), ("%3Fknows", 304)] {
        let url = cluster.url(2, &format!("/sparql?query=ASK%7BFILTER({call})%7D"));
        assert_eq!(retried(|| request("GET", &url, &known, &[])).status, status, "{call}");
    }
    publish(&cluster, "three", "<e:a> <e:p> 1 .");
    assert_eq!(again(), 200);

    publish(&cluster, "four", "<e:a> <e:p> 2 .");
    // A read of it, above, may still hold it for a moment.
    wait_until("version 1 is dropped", || ask(&cluster, 0, "version=1", "*/*", "ASK {}").status == 410);
    let refusals = [
        ("version=1", "*/*", 410),
        ("version=9", "*/*", 404),
        ("infer=maybe", "*/*", 400),
        ("", "image/png", 406),
    ];
    for (parameters, accept, status) in refusals {
        assert_eq!(
            retried(|| ask(&cluster, 0, parameters, accept, &loci)).status,
            status,
            "{parameters} {accept}"
        );
    }
    assert_eq!(retried(|| cluster.get(1, "/versions/1/triples")).status, 410);
}

/// The answer is far more than the buffers on its way hold, so most of it is looked up after the publication.
#[test]
fn a_query_keeps_its_version_across_a_publication() {
    let cluster = Cluster::start(BINARY, 3);
    let padding = "x".repeat(40_000);
    publish(
        &cluster,
        "one",
        &(0..2000).map(|n| format!("<e:s{n}> <e:p> '{n}{padding}' . ")).collect::<String>(),
    );
    let mut query = cluster.command(&["query", "--timeout", "600", "SELECT * { ?s <e:p> ?text }"]);
    let mut query = query.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(query.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "?s\t?text");

    let aliases: String = (0..2000).map(|n| format!("<e:s{n}> owl:sameAs <e:alias{n}> . ")).collect();
    publish(&cluster, "two", &format!("{PREFIXES} {aliases}"));
    assert_eq!(rows(&cluster, 0, "", "SELECT (COUNT(*) AS ?n) { ?s <e:p> ?text }"), ["4000"]);
    assert_eq!(lines.count(), 2000);
    assert!(query.wait().unwrap().success());
}

#[test]
fn endless_queries_stop_and_hold_nobody_up() {
    let cluster = Cluster::start(BINARY, 1);
    publish(&cluster, "numbers", &(0..1000).map(|n| format!("<e:s{n}> <e:p> {n} . ")).collect::<String>());
    let product = "{ ?a ?p ?b . ?c ?p ?d . ?e ?p ?f . ?g ?p ?h }";
    let endless = format!("SELECT (SUM(?b + ?d + ?f + ?h) AS ?n) {product}");
    let late = retried(|| ask(&cluster, 0, "timeout=0.3", "*/*", &endless));
    assert!(late.status == 422 && late.text.contains("timeout=SECONDS"), "{late:?}");
    // Groups and sorts would go to the disk, but what a subquery holds for one of its rows cannot.
    let large =
        format!("ASK {{ ?s ?p 7 OPTIONAL {{ ?s ?p ?o {{ SELECT * {product} ORDER BY ?a OFFSET 1 }} }} }}");
    let large = retried(|| ask(&cluster, 0, "", "*/*", &large));
    assert!(large.status == 422 && large.text.contains("of memory"), "{large:?}");
    // Once rows have been sent, the only way to fail is to break the stream.
    let broken = ask(&cluster, 0, "timeout=2", "text/csv", &format!("SELECT ?b {product}"));
    assert!(matches!(broken.status, 0 | 422), "{}", broken.status);

    let head =
        "POST /sparql?timeout=1800 HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/sparql-query";
    let hog = |_| {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n{endless}", endless.len()).unwrap();
        socket
    };
    let hogs: Vec<TcpStream> = (0..10).map(hog).collect();
    let heavy_status = || ask(&cluster, 0, "timeout=1", "*/*", &endless).status;
    wait_until("heavy queries are turned away", || heavy_status() == 503);
    assert_eq!(rows(&cluster, 0, "", "SELECT ?n { <e:s7> <e:p> ?n }"), ["7"]);
    drop(hogs);
    wait_until("the abandoned queries have given up their places", || heavy_status() == 422);
}

#[test]
fn clients_that_stop_reading_give_way_to_other_heavy_queries() {
    let cluster = Cluster::start(BINARY, 1);
    publish(&cluster, "numbers", &(0..1000).map(|n| format!("<e:s{n}> <e:p> {n} . ")).collect::<String>());
    let endless = "SELECT * { ?a ?p ?b . ?c ?p ?d . ?e ?p ?f }";
    let stall = |_| {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        let head =
            "POST /sparql?timeout=1800 HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/sparql-query";
        write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n{endless}", endless.len()).unwrap();
        // Only a query that has one of the two places for heavy ones gets so far.
        socket.read_exact(&mut vec![0; 2 << 20]).unwrap();
        socket
    };
    let stalled = [0, 1].map(stall);
    // It waits for a place for half of its time limit.
    let answer = ask(&cluster, 0, "timeout=40", "text/csv", &format!("{endless} LIMIT 50000"));
    assert_eq!((answer.status, answer.text.lines().count()), (200, 50_001), "{:.200}", answer.text);
    // They go on afterwards, for more than their sockets can have held.
    stalled.into_iter().for_each(|mut socket| socket.read_exact(&mut vec![0; 48 << 20]).unwrap());
}

#[test]
fn lubm_gives_its_known_answers() {
    let Some(lubm) = shared("data/lubm") else { return };
    let file = |name: &str| lubm.join(name).to_str().unwrap().to_owned();
    let answers = std::fs::read_to_string(file("answers.tsv")).unwrap();
    let table: Vec<Vec<&str>> = answers.lines().map(|line| line.split('\t').collect()).collect();
    for (column, rules) in [("horst", "owl-horst"), ("published", "owl-rl")] {
        let mut cluster = Cluster::stopped(BINARY, 3);
        cluster.start_all();
        cluster.tessera(&["init", "--nodes", "3", "--rules", rules]);
        cluster.tessera(&["ingest", &file("univ-bench.nt"), &file("lubm1.nt.gz")]);
        cluster.tessera(&["run"]);
        let position = table[0].iter().position(|heading| *heading == column).unwrap();
        for (number, line) in table[1..].iter().enumerate() {
            let query = std::fs::read_to_string(file(&format!("queries/{}.rq", line[0]))).unwrap();
            assert_eq!(
                rows(&cluster, number % 3, "", &query).len().to_string(),
                line[position],
                "{column} {}",
                line[0]
            );
        }
    }
}
