//! Short requests that would take any amount of memory, stack or time. The node knows none of these cases.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde_json::json;
use tessera_testkit::cluster::{Answer, Cluster, retried, wait_until};

use crate::TESSERA;

const MEMORY_BYTES: u64 = 512 << 20;
pub const NAMESPACES: &str = r#"xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:e="e:""#;
pub const QUERY: &str = "application/sparql-query";

pub fn numbered(count: usize, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect()
}

pub fn nested(open: &str, core: &str, close: &str, depth: usize) -> String {
    format!("{}{core}{}", open.repeat(depth), close.repeat(depth))
}

/// Folding the case of its classes takes many seconds, and next to no memory.
fn slow_pattern() -> String {
    format!("(?i){}", r"\\p{Any}".repeat(20_000))
}

/// A text that grows 32 times with each call, to 256 TiB.
fn huge_text() -> String {
    nested("REPLACE(", "'aaaaaaaa'", &format!(", 'a', '{}')", "a".repeat(32)), 9)
}

fn laughs() -> String {
    let entities = numbered(40, |n| format!("<!ENTITY e{} \"&e{n};&e{n};\">", n + 1));
    format!("<!DOCTYPE r [<!ENTITY e0 \"ha\">{entities}]>")
}

/// The XML parser compares each of them with all before it.
fn many_attributes() -> String {
    format!("<e:C {NAMESPACES} {}/>", numbered(400_000, |n| format!("e:a{n}='' ")))
}

/// Has `attack` done to a node, which must stay within its memory, sandboxes included, and then be idle and well.
pub fn withstands(attack: impl FnOnce(&Cluster)) {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", &MEMORY_BYTES.to_string())]);
    cluster.init();
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                if cluster.family(0).iter().map(|it| it.memory_bytes).sum::<u64>() > MEMORY_BYTES {
                    cluster.signal(0, tessera_testkit::cluster::Signal::KILL);
                    panic!("the node has gone past its memory");
                }
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        let _over = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        attack(&cluster);
    });
    wait_until("no sandbox is busy", || cluster.family(0)[1..].iter().all(|it| it.is_asleep));
    assert_eq!(retried(|| cluster.send(0, "POST", "/sparql", QUERY, "ASK {}")).status, 200);
}

#[track_caller]
fn assert_refused(text: &str, answer: Answer, status: u16, words: &str) {
    assert!(answer.status == status && answer.text.contains(words), "{text:.80}: {answer:?}");
}

#[test]
fn a_query_or_an_update_ends_at_its_limits() {
    let filter = |test: String| format!("ASK {{ FILTER({test}) }}");
    let long = "a".repeat(500_000);
    let large = [
        format!("BASE <x:{long}> SELECT * {{}} ORDER BY {}", "IRI(?x)".repeat(20_000)),
        format!("INSERT {{}} WHERE {{ FILTER {} }}", "(".repeat(1_000_000)),
        filter(huge_text()),
        format!("ASK {{ ?{long} <x:p> 1{} }}", ",1".repeat(2000)),
        format!(
            "BASE <x:/> {} ASK {{ VALUES ?x {{ {} }} }}",
            "BASE <aaaa/>".repeat(9000),
            "<b>".repeat(9000)
        ),
        format!("ASK {{ ?s <x:p>{} 1{} }}", "|<x:p>".repeat(2000), ",1".repeat(2000)),
        filter("REGEX('a', '((a{1000}){1000}){1000}')".to_owned()),
        format!("PREFIX p: <x:{long}> INSERT DATA {{ {} }}", "p: p: p: .".repeat(2000)),
    ];
    let slow = [
        filter(format!("REGEX('a', '{}')", slow_pattern())),
        filter(nested("!(", "1", ")", 60)),
        filter(nested("REGEX(", "1", ", 1)", 40)),
        filter(format!("REGEX('{long}', '([ab]{{90}}){{90}}z')")),
        filter(format!("REPLACE('{long}', '.*y|a', '') = ''")),
        format!("SELECT (1 AS ?x) {{}} HAVING {}", numbered(95_000, |n| format!("MAX({n})"))),
        format!("DESCRIBE {}", numbered(100_000, |n| format!("<a:{n}>"))),
        format!("INSERT {{}} WHERE {{ FILTER {} }}", nested("(!", "1", ")", 60)),
    ];
    let deep = [filter("(".repeat(1_000_000))];
    withstands(|cluster| {
        for (texts, path, words) in [
            (&deep[..], "/sparql", "nests too deeply"),
            (&large[..], "/sparql", "of memory"),
            (&slow[..], "/sparql?timeout=0.3", "took more"),
        ] {
            for text in texts {
                let kind = if text.contains("INSERT") { "application/sparql-update" } else { QUERY };
                assert_refused(text, retried(|| cluster.send(0, "POST", path, kind, text)), 422, words);
            }
        }
        // Each level once doubled the memory that it took.
        let comparisons = filter(nested("(", "?o", "=?o)", 14));
        assert_eq!(
            retried(|| cluster.send(0, "POST", "/sparql", QUERY, &comparisons)).json()["boolean"],
            false
        );
    });
}

#[test]
fn large_queries_are_held_to_their_share_together() {
    let large = format!("ASK {{ FILTER {} }}", huge_text());
    withstands(|cluster| {
        std::thread::scope(|scope| {
            for _ in 0..60 {
                scope.spawn(|| {
                    let answer = cluster.send(0, "POST", "/sparql", QUERY, &large);
                    assert!(matches!(answer.status, 422 | 503), "{answer:?}");
                });
            }
        });
    });
}

#[test]
fn a_costly_filter_of_stored_terms_ends_at_its_limits() {
    let text = "x".repeat(2000);
    let triples = numbered(3000, |n| format!("<x:s{n}> <x:p> \"{n}{text}\" .\n"));
    withstands(|cluster| {
        assert_eq!(retried(|| cluster.put_batch(0, "a", &triples)).status, 201);
        cluster.tessera(&["run"]);
        let count = |test: &str| {
            let query = format!("SELECT (COUNT(*) AS ?n) {{ ?s <x:p> ?t FILTER({test}) }}");
            retried(|| cluster.send(0, "POST", "/sparql", QUERY, &query))
        };
        assert_eq!(count("REGEX(?t, '^1[0-9]x')").json()["results"]["bindings"][0]["n"]["value"], "10");
        let cubed = "REPLACE(REPLACE(?t, 'x', ?t), 'x', ?t) = ''";
        assert_refused(cubed, count(cubed), 422, "of memory");
    });
}

#[test]
fn long_labels_are_searched_and_audited_a_few_at_a_time() {
    let (label, long) = ("<http://www.w3.org/2000/01/rdf-schema#label>", "a".repeat(2 << 20));
    withstands(|cluster| {
        for batch in 0..10 {
            let triples = numbered(16, |n| format!("<x:s> {label} \"word {batch} {n} {long}\" .\n"));
            assert_eq!(retried(|| cluster.put_batch(0, &batch.to_string(), &triples)).status, 201);
            cluster.tessera(&["run"]);
        }
        let search = "ASK { ?thing <urn:tessera:search> 'word' }";
        assert_eq!(retried(|| cluster.send(0, "POST", "/sparql", QUERY, search)).json()["boolean"], true);
        let search = "SELECT (GROUP_CONCAT(?label) AS ?all) { ?thing <urn:tessera:search> ('word' ?label) }";
        // Its tasks must not crowd it out, which would be a 503 at every try.
        let spread = "SELECT (GROUP_CONCAT(?o) AS ?all) { ?s ?p ?o }";
        for query in [search, spread] {
            let answer = retried(|| cluster.send(0, "POST", "/sparql", QUERY, query));
            assert_refused(query, answer, 422, "of memory");
        }
        cluster.tessera(&["verify"]);
    });
}

#[test]
fn a_pattern_from_the_data_that_is_too_large_fails_the_run() {
    let rule = "{ ?a <x:p> ?b . ?b <http://www.w3.org/2000/10/swap/string#matches> ?b } => { ?a <x:q> ?b } .";
    let upper = "RULE { ?a <x:r> ?b } WHERE { ?a <x:s> ?b FILTER(?b > 1 || REGEX(?b, ?b)) }";
    let rules = json!([{"name": "a", "text": rule}, {"name": "b.srl", "text": upper}]).to_string();
    let large = [&r"\\w".repeat(200_000), "((a{1000}){1000}){1000}"];
    withstands(|cluster| {
        assert_eq!(
            retried(|| cluster.send(0, "PUT", "/admin/rules", "application/json", &rules)).status,
            200
        );
        let save = |id: &str, predicate: &str, pattern: &str| {
            let triple = format!("<x:a> <x:{predicate}> \"{pattern}\" .\n");
            assert_eq!(retried(|| cluster.put_batch(0, id, &triple)).status, 201);
        };
        for predicate in ["p", "s"] {
            save(&format!("{predicate}-valid"), predicate, "b");
            save(&format!("{predicate}-invalid"), predicate, "(");
            for (number, pattern) in large.into_iter().enumerate() {
                let id = format!("{predicate}-{number}");
                save(&id, predicate, pattern);
                let run = cluster.command(&["run"]).output().unwrap();
                let said = String::from_utf8_lossy(&run.stderr);
                assert!(!run.status.success() && said.contains("too large to compile"), "{id}: {said}");
                cluster.tessera(&["withdraw", &id]);
            }
        }
        cluster.tessera(&["run"]);
        assert_eq!(cluster.tessera(&["export"]).lines().count(), 6);
        cluster.tessera(&["verify"]);
    });
}

#[test]
fn a_document_ends_at_its_limits() {
    let (long, annotations) = ("a".repeat(500_000), "Annotation(<e:p> <e:o>)".repeat(3000));
    let chain = numbered(200_000, |n| format!(r#""t{n}": "t{}:x/","#, n + 1));
    let large = [
        ("application/ld+json", json!({"@id": format!("x: {long}"), "x:p": vec![1; 20_000]}).to_string()),
        ("application/ld+json", format!(r#"{{"@context": {{{chain} "t200000": "e://t/"}}, "t0": 1}}"#)),
        ("text/turtle", format!("@prefix : <e:{long}> . : : {}", "[ : ".repeat(4000))),
        ("text/turtle", format!("BASE <e:/{long}/> {}", numbered(4000, |n| format!("PREFIX p{n}: <a>")))),
        ("application/rdf+xml", format!("{}<e:C {NAMESPACES}/>", laughs())),
        ("application/rdf+xml", format!("<e:C {NAMESPACES}>{}", "<e:p><e:C>".repeat(1_000_000))),
        ("application/owl+xml", format!("{}<Ontology/>", laughs())),
        ("application/owl+xml", format!("<Ontology><HasKey>{}", "<A/>".repeat(4_000_000))),
        ("text/owl-functional", format!("Ontology(SameIndividual({annotations} {}))", "<e:a> ".repeat(3000))),
        ("text/turtle", format!("<e:s> <e:p> {}", "(".repeat(1 << 20))),
        ("text/owl-functional", format!("Ontology(Import({}))", "A()".repeat(2_000_000))),
        ("text/obo", format!("[Term]\nid: A:1\ndef: \"\" [{}]", "a, ".repeat(1_000_000))),
        ("text/owl-manchester", format!("Prefix: : <e:{long}> DisjointClasses: {} a", "a,".repeat(1000))),
        ("text/obo", format!("[Term]\nid: A:{long}\n{}", "is_a: A:0\n".repeat(1000))),
    ];
    withstands(|cluster| {
        let large = large.map(|(kind, text)| (kind, text, "would expand beyond"));
        for (kind, text, words) in
            large.into_iter().chain([("application/rdf+xml", many_attributes(), "of work")])
        {
            assert_refused(&text, retried(|| cluster.send(0, "PUT", "/batches/a", kind, &text)), 400, words);
        }
    });
}

#[test]
fn a_document_that_is_only_long_or_deep_is_read() {
    let complement = nested("ObjectComplementOf(", "<e:A>", ")", 99);
    let documents = [
        (
            "text/owl-functional",
            format!("Ontology({})", "SubClassOf(<e:A> ObjectHasSelf(<e:p>))".repeat(200_000)),
        ),
        ("text/owl-functional", format!("Ontology(SubClassOf(<e:A> {complement}))")),
        ("text/obo", numbered(100_000, |n| format!("[Term]\nid: A:{n}\nis_a: A:0\n"))),
        ("text/obo", format!("[Term]\nid: A:1\nname: {}", "{".repeat(1_000_000))),
        ("application/ld+json", nested(r#"{"@id": "e:s", "e:p":"#, "1", "}", 64)),
    ];
    withstands(|cluster| {
        for (number, (kind, text)) in documents.into_iter().enumerate() {
            let answer = retried(|| cluster.send(0, "PUT", &format!("/batches/{number}"), kind, &text));
            assert_eq!(answer.status, 201, "{text:.80}: {answer:?}");
        }
    });
}

#[test]
fn rules_end_at_their_limits() {
    let matches = "<http://www.w3.org/2000/10/swap/string#matches>";
    let rule =
        |pattern: &str| format!("{{ ?a <x:p> ?b . ?b {matches} '{pattern}' }} => {{ ?a <x:q> ?b }} .\n");
    let cases = [
        ("a", rule(&slow_pattern()), "of work"),
        ("a", numbered(5000, |n| rule(&format!(r"\\w{{10}}{n}"))), "of memory"),
        (
            "a",
            format!("@prefix l: <x:{}>. l: l: {}", "a".repeat(100_000), "[ l: ".repeat(20_000)),
            "of memory",
        ),
        ("a.srl", format!("RULE {{}} WHERE {{ FILTER {} }}", nested("(!", "1", ")", 32)), "of work"),
        (
            "a.srl",
            format!("PREFIX l: <x:{}> DATA {{ l: l: l:{} }}", "a".repeat(100_000), ",1".repeat(20_000)),
            "of memory",
        ),
    ];
    withstands(|cluster| {
        for (name, text, words) in cases {
            let body = json!([{"name": name, "text": text}]).to_string();
            let answer = retried(|| cluster.send(0, "PUT", "/admin/rules", "application/json", &body));
            assert_refused(&text, answer, 400, words);
        }
    });
}

#[test]
fn work_ends_with_a_client_whose_last_bytes_are_unread() {
    let cluster = Cluster::start(TESSERA, 1);
    let query = format!("ASK {{ FILTER {} }}", nested("(!", "1", ")", 60));
    // Such a label keeps the text from being cut, so it goes to a sandbox.
    let line = |n: usize| {
        format!(
            "# {}\n_:f0123456789abcdef0 <e:p> {}1 .\n",
            numbered(16, |part| format!("{:x}", xxhash_rust::xxh3::xxh3_128(&(16 * n + part).to_le_bytes()))),
            "1,".repeat(100_000 + n)
        )
    };
    let archive = zstd::encode_all(numbered(1_000, line).as_bytes(), 1).unwrap();
    let requests = [
        (
            format!("POST /sparql?timeout=1800 HTTP/1.1\r\ncontent-type: {QUERY}"),
            query.len(),
            (query + "\r\n").into_bytes(),
        ),
        (
            "PUT /batches/a HTTP/1.1\r\ncontent-type: text/turtle\r\ncontent-encoding: zstd".into(),
            1 << 30,
            archive.repeat(10),
        ),
    ];
    for (head, length, body) in requests {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
        let request = [format!("{head}\r\ncontent-length: {length}\r\n\r\n").into_bytes(), body].concat();
        assert!(socket.write(&request).unwrap() > 0);
        wait_until("a sandbox is busy", || cluster.family(0)[1..].iter().any(|it| it.cpu_ticks > 30));
        // A plain close would still send the rest.
        socket2::SockRef::from(&socket).set_linger((length == 1 << 30).then_some(Duration::ZERO)).unwrap();
        drop(socket);
        wait_until_the_sandbox_is_gone(&cluster);
    }
}

fn wait_until_the_sandbox_is_gone(cluster: &Cluster) {
    wait_until("the sandbox is gone", || {
        let sandbox = cluster.family(0).into_iter().nth(1);
        assert!(sandbox.as_ref().is_none_or(|it| it.cpu_ticks < 900), "it works on until its limit");
        sandbox.is_none()
    });
}

#[test]
fn work_ends_with_its_client_or_its_node() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let query =
        ("POST /sparql?timeout=1800", QUERY, format!("ASK {{ FILTER {} }}", nested("(!", "1", ")", 60)));
    let upload = ("PUT /batches/a", "application/rdf+xml", " ".repeat(8 << 20) + &many_attributes());
    let begin = |cluster: &Cluster, (request, kind, body): &(&str, &str, String)| {
        let (mut socket, length) = (TcpStream::connect(cluster.address(0)).unwrap(), body.len());
        write!(
            socket,
            "{request} HTTP/1.1\r\ncontent-type: {kind}\r\ncontent-length: {length}\r\n\r\n{body}"
        )
        .unwrap();
        wait_until("a sandbox is busy", || cluster.family(0)[1..].iter().any(|it| it.cpu_ticks > 30));
        socket
    };
    for request in [&query, &upload] {
        drop(begin(&cluster, request));
        wait_until_the_sandbox_is_gone(&cluster);
    }
    let (_client, sandbox) = (begin(&cluster, &query), cluster.family(0)[1].id);
    cluster.kill(0);
    let command_line = || std::fs::read(format!("/proc/{sandbox}/cmdline")).unwrap_or_default();
    wait_until("the sandbox has ended", || command_line().is_empty());
}

#[test]
fn a_local_command_refuses_such_a_file_too() {
    let cluster = Cluster::stopped(TESSERA, 1);
    let path = cluster.directory().join("laughs.rdf");
    std::fs::write(&path, format!("{}<e:C {NAMESPACES}/>", laughs())).unwrap();
    let output = cluster.command(&["reason"]).arg(path).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("of memory"), "{output:?}");
}
