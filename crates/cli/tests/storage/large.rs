//! Reads whose rows are few and whose bytes are many. The node's own process has a part in each, which no sandbox limits.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use serde_json::{Value, json};
use socket2::{Domain, Socket, Type};
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::TESSERA;
use crate::costly::{QUERY, numbered, withstands};

const OWL: &str = "http://www.w3.org/2002/07/owl#";
const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const GIVING_UP: &str = "giving up saying what a run changed";
/// So many IRIs of 2 MiB take half of the node's memory.
const LONG_IRIS: usize = 128;

fn publish(cluster: &Cluster, id: &str, quads: &str) {
    let path = format!("/batches/{id}");
    assert_eq!(retried(|| cluster.send(0, "PUT", &path, "application/n-quads", quads)).status, 201);
    cluster.tessera(&["run"]);
}

/// Publishes a `line` for each of the long IRIs, in eight runs.
fn publish_long_iris(cluster: &Cluster, line: impl Fn(&str) -> String) {
    let (long, count) = ("a".repeat(2 << 20), LONG_IRIS / 8);
    for run in 0..8 {
        publish(cluster, &run.to_string(), &numbered(count, |n| line(&format!("<x:{run}-{n}-{long}>"))));
    }
}

/// A report takes many seconds here, and yields the cores to all else. So the wait for it is measured in the node's own CPU time.
fn changes_of(cluster: &Cluster, run: u64) -> Value {
    let path = format!("/runs/{run}?wait_ms=60000&wait_for=changes");
    let changes = || retried(|| cluster.get(0, &path)).json()["changes"].take();
    let is_over = || !changes().is_null() || cluster.log(0).contains(GIVING_UP);
    let cpu_seconds = || cluster.family(0)[0].cpu_ticks / 100;
    while !is_over() {
        let before = cpu_seconds();
        assert!(before < 300, "the report does not end");
        wait_until("the report is made, given up or worked on", || cpu_seconds() > before || is_over());
    }
    changes()
}

/// Sends a `GET` on a connection whose buffers take little.
fn ask(cluster: &Cluster, path: &str, header: &str) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(4096).and_then(|()| socket.set_tcp_mss(1460)).unwrap();
    socket.connect(&cluster.address(0).parse::<SocketAddr>().unwrap().into()).unwrap();
    let head = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n{header}\r\n\r\n");
    let mut socket = TcpStream::from(socket);
    socket.write_all(head.as_bytes()).unwrap();
    socket
}

/// The same. Returns the status, and the rest unread.
fn begin(cluster: &Cluster, path: &str, accept: &str) -> (u16, TcpStream) {
    let (mut socket, mut start) = (ask(cluster, path, &format!("accept: {accept}")), [0; 12]);
    socket.read_exact(&mut start).unwrap();
    (String::from_utf8_lossy(&start[9..]).parse().unwrap(), socket)
}

/// How many lines a command prints, of the first `lines_max`.
fn lines_of(cluster: &Cluster, arguments: &[&str], lines_max: usize) -> usize {
    let mut child = cluster.command(arguments).stdout(std::process::Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).split(b'\n');
    let lines = lines.filter(|it| it.as_ref().unwrap() != b"# end").take(lines_max).count();
    assert!(child.wait().unwrap().success() || lines == lines_max, "{arguments:?}");
    lines
}

#[test]
fn a_wide_star_is_matched_a_few_rows_at_a_time() {
    let values = numbered(250, |n| format!("<x:s> <x:p> <x:o{n}> .\n"));
    let others = numbered(50_000, |n| format!("<x:s{n}> <x:p> <x:o{n}> .\n"));
    let optionals = numbered(900, |n| format!("OPTIONAL {{ <x:s> <x:p> ?o{n} }} "));
    withstands(|cluster| {
        publish(cluster, "data", &format!("{values}{others}<x:s> <x:q> <x:u> .\n"));
        let query = format!("SELECT * {{ <x:s> <x:q> ?u {optionals} }} ORDER BY ?o0");
        let answer = retried(|| cluster.send(0, "POST", "/sparql?timeout=10", QUERY, &query));
        assert_eq!(answer.status, 422, "{answer:?}");
    });
}

#[test]
fn queries_for_long_terms_wait_their_turn() {
    withstands(|cluster| {
        for n in 0..2 {
            publish(cluster, &n.to_string(), &format!("<x:s> <x:p{n}> \"{n}{}\" .\n", "v".repeat(8 << 20)));
        }
        let query = "SELECT (STRLEN(?a) + STRLEN(?b) AS ?n) { <x:s> <x:p0> ?a ; <x:p1> ?b }";
        std::thread::scope(|scope| {
            for _ in 0..30 {
                scope.spawn(|| {
                    let answer = cluster.send(0, "POST", "/sparql", QUERY, query);
                    assert!(matches!(answer.status, 200 | 422 | 503), "{answer:?}");
                });
            }
        });
        let answer = retried(|| {
            cluster.send(0, "POST", "/sparql", QUERY, "ASK { <x:s> <x:p0> ?a FILTER(STRLEN(?a) > 1) }")
        });
        assert_eq!(answer.json()["boolean"], true);
    });
}

#[test]
fn unread_answers_are_held_to_their_share() {
    let triples = numbered(1000, |n| format!("<x:s{n}> <x:p> \"{n}{}\" .\n", "v".repeat(1000)));
    let path = "/sparql?query=SELECT*%7B?s?p?o%7D";
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    withstands(|cluster| {
        publish(cluster, "data", &triples);
        let unread = Vec::from_iter((0..600).map(|_| begin(cluster, path, "text/csv")));
        assert!(unread.iter().all(|(status, _)| matches!(status, 200 | 503)));
        assert_eq!(retried(|| cluster.send(0, "POST", "/sparql", QUERY, "ASK {}")).status, 200);
        // It takes the place of one of those.
        let whole = retried(|| cluster.get(0, path)).json();
        assert_eq!(whole["results"]["bindings"].as_array().unwrap().len(), 1000);
    });
}

/// It hardly compresses, so three such chunks are more than may wait among the answers.
fn noise() -> String {
    let noise = |n| BuildHasherDefault::<DefaultHasher>::new().hash_one(n);
    let text = |line| numbered(1 << 10, |n| format!("{:016x}", noise((line, n))));
    numbered(1 << 10, |line| format!("<x:s> <x:p> \"{}\" .\n", text(line)))
}

#[test]
fn a_paused_backup_gives_up_its_turns_and_can_go_on() {
    withstands(|cluster| {
        assert_eq!(retried(|| cluster.put_batch(0, "noise", noise())).status, 201);
        let transfers = [(); 3].map(|()| {
            let socket = ask(cluster, "/admin/backup/batches/noise/0", "connection: close");
            socket.peek(&mut [0]).unwrap();
            socket
        });
        // Had the last waited until the others were closed, those would be cut short.
        for mut socket in transfers {
            let mut answer = Vec::new();
            socket.read_to_end(&mut answer).unwrap();
            let body = answer.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
            tessera_rdf::Chunk::decode(&answer[body..]).unwrap();
        }
    });
}

#[test]
fn the_chunks_of_a_slow_backup_wait_their_turn() {
    let triples = noise();
    withstands(|cluster| {
        assert_eq!(retried(|| cluster.put_batch(0, "noise", &triples)).status, 201);
        let slow = [(); 5].map(|()| {
            let socket = ask(cluster, "/admin/backup/batches/noise/0", "connection: close");
            // This gives an answer that does not wait its turn the time to come.
            socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
            _ = socket.peek(&mut [0]);
            socket.set_read_timeout(None).unwrap();
            socket
        });
        std::thread::scope(|scope| {
            for mut socket in slow {
                scope.spawn(move || {
                    let mut answer = Vec::new();
                    socket.read_to_end(&mut answer).unwrap();
                    let start = String::from_utf8_lossy(&answer[..answer.len().min(400)]);
                    assert!(start.starts_with("HTTP/1.1 200") && answer.len() > 7 << 20, "{start}");
                });
            }
        });
    });
}

#[test]
fn a_report_names_long_predicates_a_few_at_a_time() {
    withstands(|cluster| {
        publish_long_iris(cluster, |iri| format!("<x:s> {iri} <x:o> .\n"));
        assert_eq!(changes_of(cluster, 8)["predicates_changed"], LONG_IRIS / 8);
    });
}

#[test]
fn a_report_that_cannot_be_made_is_given_up() {
    let long = |name: &str| format!("<x:{name}{}>", "a".repeat(12 << 20));
    // The report's example of what the first rule does not conclude has more text than it may hold.
    let rules = json!([
        {"name": "lower", "text": "{ ?a <x:q> ?b } => { ?a <x:r> ?b } ."},
        {"name": "upper.srl", "text": "RULE { ?a <x:q> ?b } WHERE { ?a <x:from> ?c . ?b <x:to> ?c }"},
    ]);
    withstands(|cluster| {
        let set = retried(|| cluster.send(0, "PUT", "/admin/rules", "application/json", rules.to_string()));
        assert_eq!(set.status, 200);
        for end in ["from", "to"] {
            publish(cluster, end, &format!("{} <x:{end}> <x:o> .\n", long(end)));
        }
        assert!(changes_of(cluster, 2).is_null());
        assert_eq!(cluster.log(0).matches(GIVING_UP).count(), 1);
        wait_until("the report says so", || {
            cluster.tessera(&["report", "2"]).contains("cannot be worked out: ")
        });
        cluster.tessera(&["admin", "purge"]);
        assert!(cluster.tessera(&["report", "2"]).contains("a purge has dropped its version"));
    });
}

#[test]
fn a_large_clique_is_reported_and_exported_in_portions() {
    withstands(|cluster| {
        publish_long_iris(cluster, |iri| format!("<x:s> <{OWL}sameAs> {iri} .\n"));
        assert_eq!(changes_of(cluster, 8)["largest_cliques"][0]["members"], LONG_IRIS + 1);
        for command in ["export", "diff"] {
            assert_eq!(lines_of(cluster, &[command], 20), 20, "{command}");
        }
    });
}

#[test]
fn graphs_with_long_names_come_in_short_pages() {
    withstands(|cluster| {
        publish_long_iris(cluster, |iri| format!("<x:s> <x:p> <x:o> {iri} .\n"));
        let page = retried(|| cluster.get(0, "/graphs")).json();
        assert!(page["graphs"].as_array().unwrap().len() == 1 && page["next"].is_u64());
        let proof = retried(|| cluster.get(0, "/explain?s=%3Cx:s%3E&p=%3Cx:p%3E&o=%3Cx:o%3E"));
        assert_eq!(proof.status, 422, "{:.200}", proof.text);
    });
}

#[test]
fn a_deep_proof_is_written_as_it_is_read() {
    const LINKS: usize = 8000;
    let class = format!("<x:C> <{OWL}allValuesFrom> <x:C> .\n<x:C> <{OWL}onProperty> <x:next> .\n");
    let chain = numbered(LINKS, |n| format!("<x:{n}> <x:next> <x:{}> .\n", n + 1));
    withstands(|cluster| {
        publish(cluster, "chain", &format!("{class}{chain}<x:0> {TYPE} <x:C> .\n"));
        let last = format!("<x:{LINKS}>");
        assert_eq!(lines_of(cluster, &["explain", &last, TYPE, "<x:C>"], usize::MAX), 4 * LINKS + 1);
        assert!(cluster.peak_memory_bytes(0) < 4 * (LINKS * LINKS) as u64, "that is its indentation alone");
    });
}

#[test]
fn an_unread_proof_leaves_room_for_the_next() {
    let long = format!("<x:{}>", "a".repeat(2 << 20));
    let below = "<http://www.w3.org/2000/01/rdf-schema#subPropertyOf>";
    let path = "/explain?s=%3Cx:x%3E&p=%3Cx:q%3E&o=%3Cx:y%3E";
    withstands(|cluster| {
        publish(cluster, "data", &format!("<x:x> {long} <x:y> .\n{long} {below} <x:q> .\n"));
        let (status, _unread) = begin(cluster, path, "application/json");
        assert_eq!([status, cluster.get(0, path).status], [200; 2]);
    });
}

#[test]
fn a_proof_does_not_repeat_long_lemmas() {
    let name = |kind: &str, level: usize| format!("<x:{kind}{level}{}>", "x".repeat(10_000));
    // That x is a D follows from its being a C in two ways, so each level doubles the proof.
    let levels = numbered(13, |level| {
        let ([c, d, p], next) = (["C", "D", "p"].map(|kind| name(kind, level)), name("C", level + 1));
        format!(
            "{c} <{OWL}hasValue> <x:x> .\n{c} <{OWL}onProperty> {p} .\n{d} <{OWL}someValuesFrom> {c} .\n\
             {d} <{OWL}onProperty> {p} .\n{d} <http://www.w3.org/2000/01/rdf-schema#subClassOf> {next} .\n"
        )
    });
    withstands(|cluster| {
        publish(cluster, "data", &format!("{levels}<x:x> {TYPE} {} .\n", name("C", 0)));
        let proof = cluster.tessera(&["explain", "--json", "<x:x>", TYPE, &name("C", 13)]);
        assert!(proof.len() < 10 << 20 && proof.contains(r#""repeated":true"#));
        serde_json::from_str::<Value>(&proof).unwrap();
    });
}

#[test]
fn imports_cannot_fill_the_catalog() {
    let list = |count: usize| numbered(count, |n| format!("x:{}{n}+", "a".repeat(50)));
    withstands(|cluster| {
        let save = |id: &str, imports: &str| {
            retried(|| cluster.put_batch(0, &format!("{id}?imports={imports}"), "")).status
        };
        for refused in ["a".to_owned(), "x:+".repeat(20_000), format!("x:{}", "a".repeat(3000))] {
            assert_eq!(save("refused", &refused), 400, "{refused:.20}");
        }
        let is_saved =
            |n: &u32| cluster.put_batch(0, &format!("{n}?imports={}", list(1000)), "").status == 201;
        let saved = (0..400).take_while(is_saved).count();
        assert!((50..400).contains(&saved), "{saved}");
        assert_eq!(save("0", &list(1000)), 200, "a retry");
        cluster.tessera(&["run"]);
        assert_eq!(save("after-the-run", &list(1000)), 201);
    });
}

#[test]
fn two_audits_fit_beside_a_run() {
    withstands(|cluster| {
        publish(cluster, "all", &cluster.tessera(&["generate", "--triples", "200k"]));
        std::thread::scope(|scope| {
            for arguments in [&["run", "--rebuild"][..], &["verify"], &["verify"]] {
                scope.spawn(|| cluster.tessera(arguments));
            }
        });
    });
}

#[test]
fn a_long_list_of_batches_is_written_as_it_is_read() {
    const BATCHES: usize = 1100;
    withstands(|cluster| {
        std::thread::scope(|scope| {
            for first in 0..10 {
                scope.spawn(move || {
                    for n in (first..BATCHES).step_by(10) {
                        let id = format!("{n}?imports=x:{}", "a".repeat(300));
                        assert!(retried(|| cluster.put_batch(0, &id, "")).status < 300);
                    }
                });
            }
        });
        let (path, mut answer) = ("/batches?limit=1000000", String::new());
        ask(cluster, path, "connection: close").read_to_string(&mut answer).unwrap();
        assert!(answer.contains("transfer-encoding: chunked"), "{answer:.200}");
        let [all, newest] = [path, "/batches"].map(|path| retried(|| cluster.get(0, path)).json());
        assert_eq!(all.as_array().unwrap().len(), BATCHES);
        assert_eq!(newest.as_array().unwrap()[..], all.as_array().unwrap()[..200]);
    });
}

#[test]
fn a_restore_records_no_more_than_an_upload_may() {
    let long = "a".repeat(500_000);
    let imports = [vec!["a"; 32_000], vec!["x:kept"; 1000]].concat();
    let source =
        json!({"sender": long, "imports": imports, "prefixes": {"long": format!("x:{long}"), "e": "x:e"}});
    withstands(|cluster| {
        let mut history = retried(|| cluster.get(0, "/admin/backup")).json();
        assert_eq!(retried(|| cluster.put_batch(0, "empty", "")).status, 201);
        history["batches"] = retried(|| cluster.get(0, "/admin/backup")).json()["batches"].take();
        history["batches"][0]["source"] = source;
        let restore = json!({"backup": "b", "last_seen": 0, "history": history}).to_string();
        withstands(|new| {
            assert_eq!(
                retried(|| new.send(0, "PUT", "/admin/restore", "application/json", &restore)).status,
                200
            );
            assert_eq!(retried(|| new.send(0, "PUT", "/admin/restore/batches/empty", "", "")).status, 200);
            new.tessera(&["run"]);
            let listed = retried(|| new.get(0, "/batches"));
            assert!(listed.text.len() < 100_000, "{:.200}", listed.text);
            assert_eq!(listed.json()[0]["imports"], json!(["x:kept"]));
        });
    });
}

#[test]
fn a_history_that_would_not_fit_is_refused() {
    let hash = "0".repeat(64);
    let batch = |id: usize, source: &str| {
        format!(r#"{{"batch":"{id}","content_hash":"{hash}","chunks":0,"version":1,"source":{source}}}"#)
    };
    let batches = |count, source: &str| Vec::from_iter((0..count).map(|id| batch(id, source))).join(",");
    let imports = format!(r#"{{"imports":[{}"\""]}}"#, r#""a","#.repeat(20_000_000));
    // What is large once parsed, and what is large in the catalog.
    let cases = [batches(1, &imports), batches(140_000, r#"{"prefixes":{"a":"b"}}"#)];
    withstands(|cluster| {
        let restore = |batches: &str| {
            let history = format!(r#"{{"rules":[],"versions":[[0,null,0]],"batches":[{batches}]}}"#);
            let body = format!(r#"{{"backup":"b","last_seen":0,"history":{history}}}"#);
            retried(|| cluster.send(0, "PUT", "/admin/restore", "application/json", &body)).status
        };
        assert_eq!(cases.each_ref().map(|case| restore(case)), [413; 2]);
        assert_eq!(restore(""), 200);
        cluster.tessera(&["run"]);
    });
}

#[test]
fn a_history_that_would_not_fit_on_another_node_is_refused() {
    let mut cluster = Cluster::stopped(TESSERA, 2);
    cluster.start_node(0, &[("TESSERA_MEMORY", "4GiB")]);
    cluster.start_node(1, &[("TESSERA_MEMORY", "256MiB")]);
    cluster.init();
    let hash = "0".repeat(64);
    let batch = |id| format!(r#"{{"batch":"{id}","content_hash":"{hash}","chunks":0,"version":1}}"#);
    let batches = Vec::from_iter((0..100_000).map(batch)).join(",");
    let history = format!(r#"{{"rules":[],"versions":[[0,null,0]],"batches":[{batches}]}}"#);
    let body = format!(r#"{{"backup":"b","last_seen":0,"history":{history}}}"#);
    let answer = retried(|| cluster.send(0, "PUT", "/admin/restore", "application/json", &body));
    assert_eq!(answer.status, 413, "the small node has had {} bytes", cluster.peak_memory_bytes(1));
    assert!(answer.text.contains(&cluster.address(1)), "{answer:?}");
}
