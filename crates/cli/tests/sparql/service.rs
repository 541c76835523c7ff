//! `SERVICE`, between two clusters and against endpoints that misbehave.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
};

use tessera_testkit::cluster::{Cluster, request, retried};

use crate::{BINARY, ask, publish, rows, updates::update};

const JSON: &str = "200 OK\r\ncontent-type: application/sparql-results+json";
const OPENING: &str = r#"{"head": {"vars": ["x"]}, "results": {"bindings": ["#;
const SOLUTION: &str = r#"{"x": {"type": "uri", "value": "e:far"}}"#;
const XML: &str = "200 OK\r\ncontent-type: application/sparql-results+xml";
const XML_START: &str = "<sparql><head><variable name='x'/></head><results>\
    <result><binding name='x'><literal> far </literal></binding></result>";

pub fn allowing(urls: &str, nodes: usize) -> Cluster {
    let mut cluster = Cluster::stopped(BINARY, nodes);
    cluster.environment.push(("TESSERA_ALLOW_SERVICE".into(), urls.into()));
    cluster.start_all();
    cluster.init();
    cluster
}

/// An endpoint that behaves as the last segment of a request's path says.
pub struct Scripted {
    pub url: String,
    /// Each with its head.
    pub requests: Arc<Mutex<Vec<String>>>,
}

impl Scripted {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint =
            Self { url: format!("http://{}", listener.local_addr().unwrap()), requests: Arc::default() };
        let requests = endpoint.requests.clone();
        std::thread::spawn(move || {
            for socket in listener.incoming() {
                let requests = requests.clone();
                std::thread::spawn(move || Self::serve(&socket?, &requests));
            }
        });
        endpoint
    }

    fn serve(mut socket: &TcpStream, requests: &Mutex<Vec<String>>) -> std::io::Result<()> {
        let (mut reader, mut request) = (BufReader::new(socket), String::new());
        while reader.read_line(&mut request)? > 2 {}
        let length = request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        reader.by_ref().take(length.unwrap_or(0)).read_to_string(&mut request)?;
        requests.lock().unwrap().push(request.clone());
        let behaviour = request.split(' ').nth(1).unwrap().rsplit('/').next().unwrap();
        let whole = format!("{OPENING}{SOLUTION}]}}}}");
        let (head, body) = match behaviour {
            "moved" => ("301 Moved\r\nlocation: good", String::new()),
            "loop" => ("307 Moved\r\nlocation: loop", String::new()),
            "escape" => ("302 Found\r\nlocation: ../private/good", String::new()),
            "tiring" if requests.lock().unwrap().len() == 2 => ("503 Busy", String::new()),
            "waking" if requests.lock().unwrap().len() == 1 => ("503 Busy", String::new()),
            "failing" => ("500 Oops", "out of order".into()),
            "page" => ("200 OK\r\ncontent-type: text/html", "<html/>".into()),
            "qlever" => (JSON, format!(r#"{OPENING}{SOLUTION}]}}, "meta": {{"result-size-total": 1}}}}"#)),
            "qlever-capped" => {
                (JSON, format!(r#"{OPENING}{SOLUTION}]}}, "meta": {{"result-size-total": 2}}}}"#))
            }
            "capped" => (&format!("{JSON}\r\nx-sparql-maxrows: 1")[..], whole),
            "below-cap" => (&format!("{JSON}\r\nx-sparql-maxrows: 2")[..], whole),
            "interrupted" => (&format!("{JSON}\r\nx-sql-state: S1TAT")[..], whole),
            "partial" => (&JSON.replace("200 OK", "206 Partial Content")[..], whole),
            "xml" => (XML, format!("{XML_START}</results></sparql>")),
            "cut-xml" => (XML, XML_START.into()),
            "cut" | "endless" | "stalled" => (JSON, format!("{OPENING}{SOLUTION}")),
            _ => (JSON, whole),
        };
        write!(socket, "HTTP/1.1 {head}\r\nconnection: close\r\n\r\n{body}")?;
        match behaviour {
            "endless" => loop {
                socket.write_all(format!(",{SOLUTION}").repeat(1000).as_bytes())?;
            },
            "stalled" => reader.read(&mut [0]).map(drop),
            _ => Ok(()),
        }
    }
}

#[test]
fn a_join_with_another_cluster_is_that_of_their_data() {
    let far = Cluster::start(BINARY, 1);
    let numbers: String = (0..1000).map(|n| format!("<e:s{n}> <e:size> {n} . ")).collect();
    publish(
        &far,
        "far",
        &format!(
            "{numbers} <e:alias> <e:size> -1 . [] <e:left> 1 ; <e:right> 2 . <e:s1> <e:name> 'a', 'b' ."
        ),
    );
    let url = far.url(0, "/sparql");
    let near = allowing(&url, 3);
    let things: String = (500..1100).map(|n| format!("<e:s{n}> a <e:Thing> . ")).collect();
    let others = "<e:s1099> <http://www.w3.org/2002/07/owl#sameAs> <e:alias> . [] a <e:Thing> .";
    publish(&near, "near", &format!("{things} {others} <e:far> <e:at> <{url}> ."));

    let cases = [
        ("(COUNT(*) AS ?n) (MIN(?v) AS ?least) { ?s a :Thing SERVICE @ { ?s :size ?v } }", "501\t-1"),
        ("(COUNT(*) AS ?n) { SERVICE @ { ?s :size ?v } ?s a :Thing }", "501"),
        (
            "(COUNT(*) AS ?n) (COUNT(?v) AS ?known) { ?s a :Thing OPTIONAL { SERVICE @ { ?s :size ?v } } }",
            "602\t501",
        ),
        ("(COUNT(*) AS ?n) { ?s a :Thing FILTER NOT EXISTS { SERVICE @ { ?s :size [] } } }", "101"),
        ("?w { SERVICE @ { :s3 :size ?v } SERVICE @ { ?w :size ?v } }", "<e:s3>"),
        (
            "(COUNT(*) AS ?n) { VALUES ?k { 7 8 'a b' } BIND(IRI(CONCAT('e:s', STR(?k))) AS ?s) SERVICE @ { ?s :size ?v } }",
            "1003",
        ),
        ("?n { VALUES (?n ?m) { ('a' 'b') ('b' 'c') } SERVICE @ { [] :name ?n, ?m } }", "\"a\""),
        ("?v { :far :at ?there SERVICE ?there { :s7 :size ?v } }", "7"),
        ("?s { service silent @ { ?s :size ?v FILTER((?v + 1) * 2 = 8) # }\n } }", "<e:s3>"),
        ("?n { VALUES ?n { 1 2 } SERVICE @ { SELECT (COUNT(*) AS ?n) { ?s :left ?o } } }", "1"),
        (
            "?v { VALUES (?s ?v) { (:s1 1) (:s2 0) } SERVICE @ { ?s :size [] OPTIONAL { ?s :none ?v } } }",
            "0 1",
        ),
        ("(COUNT(DISTINCT ?b) AS ?n) { SERVICE @ { ?b :left|:right ?o } }", "1"),
        ("(COUNT(*) AS ?n) { ?s a :Thing SERVICE SILENT <http://127.0.0.1:1/> { ?s :size ?v } }", "602"),
    ];
    for (node, (query, expected)) in cases.into_iter().enumerate() {
        let query = format!("PREFIX : <e:> SELECT {}", query.replace('@', &format!("<{url}>")));
        assert_eq!(rows(&near, node % 3, "", &query).join(" "), expected, "{query}");
    }

    let copy = format!("INSERT {{ ?s <e:copy> ?v }} WHERE {{ SERVICE <{url}> {{ ?s <e:left> ?v }} }}");
    assert_eq!(update(&near, "", &[], &copy).status, 200);
    assert_eq!(rows(&near, 0, "", "SELECT ?v { ?s <e:copy> ?v }"), ["1"]);

    let back = ask(&far, 0, "", "*/*", &format!("ASK {{ SERVICE <{}> {{}} }}", near.url(0, "/sparql")));
    assert!(back.status == 400 && back.text.contains("--allow-service"), "{back:?}");
}

#[test]
fn an_endpoint_gets_batches_and_nothing_else_and_can_only_fail_its_query() {
    let endpoint = Scripted::start();
    let cluster = allowing(&format!("{}/public", endpoint.url), 1);
    let query = |path: &str, silent: &str| {
        format!("SELECT ?x {{ SERVICE {silent} <{}{path}> {{ ?x a 1 }} }}", endpoint.url)
    };
    let cases = [
        ("/public/good", 200, "e:far"),
        ("/public/moved", 200, "e:far"),
        ("/private/good", 400, "not allowed"),
        ("/public/../private/good", 400, "not allowed"),
        ("/public/escape", 424, "not allowed"),
        ("/public/loop", 424, "too often"),
        ("/public/failing", 424, "out of order"),
        ("/public/page", 424, "text/html"),
        ("/public/cut", 424, "cannot be read"),
        ("/public/cut-xml", 424, "cannot be read"),
        ("/public/qlever", 200, "e:far"),
        ("/public/qlever-capped", 424, "short at 1 rows"),
        ("/public/capped", 424, "short at 1 rows"),
        ("/public/below-cap", 200, "e:far"),
        ("/public/interrupted", 424, "only a part"),
        ("/public/partial", 424, "only a part"),
        ("/public/xml", 200, " far "),
        ("/public/endless", 422, "of memory"),
        ("/public/stalled", 422, "took more"),
    ];
    for (path, status, words) in cases {
        let parameters = if path.ends_with("stalled") { "timeout=0.3" } else { "" };
        let answer = retried(|| ask(&cluster, 0, parameters, "*/*", &query(path, "")));
        assert!(answer.status == status && answer.text.contains(words), "{path}: {answer:?}");
        if matches!(status, 400 | 424) {
            assert_eq!(rows(&cluster, 0, "", &query(path, "SILENT")), [""], "{path}");
        }
    }
    let take_requests = || std::mem::take(&mut *endpoint.requests.lock().unwrap());
    assert!(take_requests().iter().all(|request| request.starts_with("POST /public/")));

    let values: String = (0..450).map(|n| format!("<e:s{n}> <e:s{n}> ")).collect();
    let join = format!(
        "SELECT * {{ VALUES ?y {{ {values} }} BIND(?y AS ?x) SERVICE <{}/public/good> {{ ?x a 1 }} }}",
        endpoint.url
    );
    let headers = [
        ("content-type", "application/sparql-query"),
        ("authorization", "Bearer private"),
        ("cookie", "private"),
    ];
    let answer = request("POST", &cluster.url(0, "/sparql"), &headers, join.as_bytes());
    assert_eq!(answer.json()["results"]["bindings"], serde_json::json!([]));
    let requests = take_requests();
    assert_eq!((requests.len(), requests.concat().matches("e%3As").count()), (3, 450));
    assert!(!requests.concat().contains("private"));

    // The version does not tell whether such an answer has changed.
    let encoded: String = query("/public/good", "").bytes().map(|byte| format!("%{byte:02x}")).collect();
    let url = cluster.url(0, &format!("/sparql?query={encoded}"));
    assert_eq!(request("GET", &url, &[("if-none-match", "W/\"0\"")], &[]).status, 200);
}

#[test]
fn a_silent_service_counts_for_all_rows_or_for_none() {
    let endpoint = Scripted::start();
    let cluster = allowing(&endpoint.url, 1);
    let values: String = (0..450).map(|n| format!("<e:s{n}> ")).collect();
    let query = |path| {
        format!(
            "SELECT * {{ VALUES ?x {{ {values} }} SERVICE SILENT <{}/{path}> {{ ?x a 1 }} }}",
            endpoint.url
        )
    };
    assert_eq!(retried(|| ask(&cluster, 0, "", "*/*", &query("tiring"))).status, 424);
    endpoint.requests.lock().unwrap().clear();
    assert_eq!(rows(&cluster, 0, "", &query("waking")).len(), 450);
}

#[test]
fn a_service_resolves_iris_against_the_base_of_the_query() {
    let far = Cluster::start(BINARY, 1);
    let url = far.url(0, "/sparql");
    let query =
        format!("BASE <http://e/gene/> SELECT ?g {{ SERVICE <{url}> {{ BIND(IRI('7157') AS ?g) }} }}");
    assert_eq!(rows(&allowing(&url, 1), 0, "", &query), ["<http://e/gene/7157>"]);
}

#[test]
fn a_service_is_sent_all_but_a_language_tag() {
    let far = Cluster::start(BINARY, 1);
    publish(&far, "far", "<e:a> <e:code> 'de' . <e:b> <e:code> 'en-GB' .");
    let url = far.url(0, "/sparql");
    let near = allowing(&url, 1);
    let query = |row| {
        format!(
            "SELECT ?s {{ VALUES (?s ?l) {{ ({row}) }} BIND(LANG(?l) AS ?t) SERVICE <{url}> {{ ?s <e:code> ?t }} }}"
        )
    };
    // It would be refused if the endpoint were asked about the other subject too.
    assert_eq!(rows(&near, 0, "", &query("<e:a> 'Apfel'@de")), ["<e:a>"]);
    let refusal = ask(&near, 0, "", "*/*", &query("<e:b> 'colour'@en-GB"));
    assert!(refusal.status == 400 && refusal.text.contains("LCASE"), "{refusal:?}");
}

#[test]
fn a_service_within_exists_is_refused_if_it_would_miss_the_tested_row() {
    let far = Cluster::start(BINARY, 1);
    publish(&far, "far", "<e:ann> <e:until> 2030 . <e:ben> <e:until> 2020 .");
    let url = far.url(0, "/sparql");
    let near = allowing(&url, 1);
    publish(&near, "near", "<e:1> <e:of> <e:ann> ; <e:in> 2025 . <e:2> <e:of> <e:ben> ; <e:in> 2025 .");
    let query = |end| {
        format!(
            "SELECT ?s {{ ?s <e:of> ?d ; <e:in> ?y FILTER NOT EXISTS {{ SERVICE <{url}> {{ ?d <e:until> ?u {end} }} }}"
        )
    };
    assert_eq!(retried(|| ask(&near, 0, "", "*/*", &query("FILTER(?u > ?y) }"))).status, 400);
    for end in ["} FILTER(?u > ?y)", "FILTER(?u > 2025 && isIRI(?d)) }"] {
        assert_eq!(rows(&near, 0, "", &query(end)), ["<e:2>"]);
    }
}

#[test]
fn a_blank_node_of_a_service_is_one_node_for_all_rows() {
    let far = Cluster::start(BINARY, 1);
    let visit = "[ <e:sample> [ a <e:Blood> ], [ a <e:Urine> ] ]";
    let site = |n| format!("<e:d{n}> <e:site> _:site{} ; <e:visit> {visit}, {visit} . ", n % 2);
    publish(&far, "far", &String::from_iter((0..1000).map(site)));
    let url = far.url(0, "/sparql");
    let near = allowing(&url, 1);
    publish(&near, "near", &String::from_iter((100..1000).map(|n| format!("<e:d{n}> a <e:Donor> . "))));
    let cases = [
        ("(COUNT(*) AS ?n) { ?d a :Donor SERVICE @ { ?d :site ?site } } GROUP BY ?site", "450 450"),
        (
            "(COUNT(DISTINCT ?site) AS ?n) { ?d a :Donor OPTIONAL { SERVICE SILENT @ { ?d :site ?site } } }",
            "2",
        ),
        (
            "(COUNT(DISTINCT ?s) AS ?n) (COUNT(DISTINCT ?v) AS ?m) { ?d a :Donor SERVICE @ { ?d :site ?s ; :visit ?v } }",
            "2\t1800",
        ),
        (
            "(COUNT(DISTINCT ?a) AS ?n) (COUNT(DISTINCT ?v) AS ?m) \
             { ?d a :Donor SERVICE @ { ?a a ?kind . ?v :sample ?a . ?d :visit ?v } } GROUP BY ?kind",
            "1800\t1800 1800\t1800",
        ),
        // Two clauses share no blank node, whether or not they are written alike.
        ("(COUNT(*) AS ?n) { SERVICE @ { :d0 :site ?s } SERVICE @ { :d0 :site ?s . } }", "0"),
        ("(COUNT(*) AS ?n) { SERVICE @ { :d0 :site ?s } SERVICE @ { :d0 :site ?s } }", "0"),
    ];
    for (query, expected) in cases {
        let query = format!("PREFIX : <e:> SELECT {}", query.replace('@', &format!("<{url}>")));
        assert_eq!(rows(&near, 0, "", &query).join(" "), expected, "{query}");
    }
}
