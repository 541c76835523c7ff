//! Requests that are meant to do harm are refused, and the node goes on.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::{TESSERA, lines};

const NAMESPACES: &str = r#"xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:e="e:""#;

#[test]
fn what_is_too_large_too_deep_or_out_of_bounds_is_refused() {
    let cluster = Cluster::start(TESSERA, 1);
    let (nt, turtle, xml) = ("application/n-triples", "text/turtle", "application/rdf+xml");
    let (json, sparql) = ("application/json", "application/sparql-query");
    let (batch, query, rules) = (("PUT", "/batches/a"), ("POST", "/sparql"), ("PUT", "/admin/rules"));
    let long = "a".repeat(1 << 20);
    let file = format!("file://{}", cluster.data(0).join("FORMAT").display());
    let cases = [
        (batch, nt, long.repeat(17), 400, "longer than 16 MiB"),
        (batch, turtle, format!("<e:s> <e:p> {long}:o ."), 400, "prefix"),
        (
            batch,
            xml,
            format!("<!DOCTYPE r [<!ENTITY e SYSTEM \"{file}\">]><e:C {NAMESPACES} e:p='&e;'/>"),
            400,
            "ENTITY",
        ),
        (("PUT", "/batches/%2E%2E"), nt, lines(0..1), 400, "a batch's id"),
        (("PUT", "/batches/a%00"), nt, lines(0..1), 400, "a batch's id"),
        (("PUT", "/batches/..%2F..%2Fescaped"), nt, lines(0..1), 201, "../../escaped"),
        (query, sparql, long.repeat(4), 413, "limit"),
        (rules, json, long.repeat(3), 413, "limit"),
        (("PUT", "/admin/restore/batches/a"), nt, long.clone(), 404, "no restore"),
    ];
    for (case, ((method, path), kind, body, status, words)) in cases.into_iter().enumerate() {
        let answer = retried(|| cluster.send(0, method, path, kind, &body));
        assert!(answer.status == status && answer.text.contains(words), "case {case}: {answer:?}");
        assert!(answer.text.len() < 10_000, "case {case} is quoted at length");
    }

    let comments = zstd::encode_all(format!("#{long}\n").as_bytes(), 1).unwrap().repeat(2000);
    let headers = [("content-type", nt), ("content-encoding", "zstd")];
    let answer = retried(|| request("PUT", &cluster.url(0, batch.1), &headers, &comments));
    assert!(answer.status == 400 && answer.text.contains("expands"), "{answer:?}");

    assert_eq!(cluster.status(0)["batches"], 1);
    let mut beside: Vec<_> =
        cluster.directory().read_dir().unwrap().map(|it| it.unwrap().file_name()).collect();
    beside.sort();
    assert_eq!(beside, ["node-0", "node-0.log"]);
}

#[test]
fn a_head_that_cannot_be_read_gets_a_reason() {
    let cluster = Cluster::start(TESSERA, 1);
    let long = |bytes| format!("GET /sparql?query={} HTTP/1.1\r\n\r\n", "a".repeat(bytes));
    for (head, status) in [(long(70_000), 414), (long(1 << 20), 431), ("what is this?\r\n\r\n".into(), 400)] {
        for is_first in [true, false] {
            let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
            let mut answer = Vec::new();
            if !is_first {
                socket.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").unwrap();
                while !answer.ends_with(b"alive\n") {
                    assert_eq!((&socket).take(1).read_to_end(&mut answer).unwrap(), 1);
                }
            }
            socket.write_all(head.as_bytes()).unwrap();
            let answer = std::io::read_to_string(socket).unwrap();
            let (head, body) = answer.split_once("\r\n\r\n").unwrap();
            assert!(
                head.starts_with(&format!("HTTP/1.1 {status}")) && head.contains("problem+json"),
                "{answer}"
            );
            assert_eq!(serde_json::from_str::<serde_json::Value>(body).unwrap()["status"], status);
        }
    }
}

#[test]
fn only_the_longest_line_of_an_upload_has_to_fit() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", "1GiB")]);
    cluster.init();
    let long = |n| format!("<e:s> <e:p> \"{n}{}\" .\n", "a".repeat(15_000_000));
    let text = lines(0..1000) + &String::from_iter((0..5).map(long));
    let saved = retried(|| cluster.put_batch(0, "long", &text));
    assert_eq!((saved.status, &saved.json()["triples"]), (201, &1005.into()), "{saved:?}");
    let refused = retried(|| cluster.put_batch(0, "bad", format!("{text}<e:s> .\n")));
    assert_eq!(refused.json()["line"], 1006, "{refused:?}");
}

#[test]
fn uploads_and_long_queries_stay_within_a_small_memory() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", "256MiB")]);
    cluster.init();
    let (plain, blanks) = (lines(0..400_000), "[] <e:p> [] .\n".repeat(400_000));
    let brackets = format!("<e:s> <e:p> {}", format!("[ <e:{}> ", "a".repeat(1 << 20)).repeat(100));
    let (nt, turtle) = ("application/n-triples", "text/turtle");
    // After such a label, the parser must remember every blank node.
    let remembered = format!("_:f0123456789abcdef0 <e:p> 1 .\n{blanks}");
    let cases = [
        (nt, &plain, 201),
        (nt, &plain, 201),
        (turtle, &blanks, 201),
        (turtle, &remembered, 400),
        (turtle, &brackets, 400),
    ];
    std::thread::scope(|scope| {
        for (id, (kind, text, status)) in cases.repeat(4).into_iter().enumerate() {
            let (cluster, path) = (&cluster, format!("/batches/{id}"));
            scope.spawn(move || {
                let answer = retried(|| cluster.send(0, "PUT", &path, kind, text));
                assert_eq!(answer.status, status, "{answer:?}");
            });
        }
    });
    let query = format!("ASK {{}}{}", " ".repeat(1_000_000));
    let head = format!(
        "POST /sparql HTTP/1.1\r\ncontent-type: application/sparql-query\r\ncontent-length: {}",
        query.len() + 1
    );
    let unfinished = Vec::from_iter((0..300).map(|_| {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        socket.set_nonblocking(true).unwrap();
        let _ = socket.write_all(format!("{head}\r\n\r\n{query}").as_bytes());
        socket
    }));
    assert_eq!(cluster.send(0, "POST", "/sparql", "application/sparql-query", "ASK {}").status, 200);
    drop(unfinished);
    let peak = cluster.peak_memory_bytes(0) >> 20;
    assert!(peak < 256, "{peak} MiB");
}

#[test]
fn strangers_cannot_hold_a_port() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let secret = format!("{}/secret", cluster.directory().display());
    std::fs::write(&secret, "a secret of some length").unwrap();
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let token = cluster.tessera(&["token", "--role", "read"]);
    cluster.start_all();
    retried(|| cluster.get(0, "/healthz"));

    let connect = |address: &str| TcpStream::connect(address).unwrap();
    let ask = |socket: &mut TcpStream, path: &str, token: &str| {
        let mut answer = [0; 4096];
        write!(socket, "HEAD {path} HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n").ok()?;
        let bytes = socket.read(&mut answer).ok()?;
        String::from_utf8_lossy(&answer[..bytes]).split(' ').nth(1).map(String::from)
    };
    let (address, token) = (cluster.address(0), token.trim());
    let mut reader = connect(&address);
    assert_eq!(ask(&mut reader, "/nowhere", token).unwrap(), "404");
    let mut crowd = Vec::new();
    for (path, status) in
        [("/healthz", "200"), ("/status", "401")].repeat(tessera_peer::UNAUTHENTICATED_MAX / 2 + 1)
    {
        crowd.push(connect(&address));
        assert_eq!(ask(crowd.last_mut().unwrap(), path, "forged").unwrap(), status);
    }
    wait_until("the first two strangers are gone", || {
        crowd[..2].iter_mut().all(|socket| ask(socket, "/healthz", "").is_none())
    });
    for _ in 0..200 {
        let mut socket = connect(&tessera_peer::offset_port(&address, 1).unwrap());
        socket.write_all(b"stranger!").unwrap();
        socket.read_to_end(&mut Vec::new()).unwrap();
    }
    assert!((1..100).contains(&cluster.log(0).matches("not a tessera node").count()));
    for socket in [&mut reader, &mut connect(&address)] {
        assert_eq!(ask(socket, "/nowhere", token).unwrap(), "404");
    }
}

#[test]
#[ignore = "waits for the node's time limits, which are up to two minutes"]
fn idle_and_slow_connections_are_closed() {
    let cluster = Cluster::start(TESSERA, 1);
    let upload = "PUT /batches/a HTTP/1.1\r\ncontent-type: text/turtle\r\ncontent-length: 99999\r\n\r\n";
    std::thread::scope(|scope| {
        // (what is sent at once, and then every second)
        for (start, drip) in [("", ""), ("GET / HTTP/1.1\r\nslow: ", "a"), (upload, ""), (upload, " ")] {
            let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
            socket.set_read_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
            socket.write_all(start.as_bytes()).unwrap();
            let is_silent = |error: std::io::Error| error.kind() == std::io::ErrorKind::WouldBlock;
            let mut is_open = move || {
                socket.write_all(drip.as_bytes()).is_ok()
                    && socket.read_to_end(&mut Vec::new()).is_err_and(is_silent)
            };
            scope.spawn(move || assert!(!(0..300).all(|_| is_open()), "{start:?}, {drip:?}"));
        }
    });
    assert_eq!(cluster.status(0)["batches"], 0);
}
