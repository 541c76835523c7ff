//! A read holds its version, however many are published meanwhile.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
};

use tessera_testkit::cluster::{Cluster, SmallDisk, wait_until};

use crate::{BINARY, ask, publish, updates::update};

/// Each of its 90,000 rows needs the version, and together they are far more than the sockets hold.
const PAIRS: &str = "SELECT ?a ?c ?label { ?a <e:p> ?x . ?c <e:p> ?y . ?c <e:label> ?label }";

fn labelled() -> String {
    (0..300).map(|n| format!("<e:{n}> <e:p> {n} ; <e:label> '{n}{}' . ", "x".repeat(400))).collect()
}

/// Reads only the first line of the answer, so that the query waits for its client.
fn begin(cluster: &Cluster, query: &str) -> BufReader<TcpStream> {
    let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
    let head =
        "POST /sparql?timeout=600 HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\naccept: text/csv";
    let length = query.len();
    write!(
        socket,
        "{head}\r\ncontent-type: application/sparql-query\r\ncontent-length: {length}\r\n\r\n{query}"
    )
    .unwrap();
    let (mut answer, mut status) = (BufReader::new(socket), String::new());
    answer.read_line(&mut status).unwrap();
    assert_eq!(status.trim(), "HTTP/1.1 200 OK");
    answer
}

fn edit(cluster: &Cluster, times: usize) {
    for n in 0..times {
        assert_eq!(update(cluster, "", &[], &format!("INSERT DATA {{ [] <e:edit> {n} }}")).status, 200);
    }
}

fn is_kept(cluster: &Cluster, version: u64) -> bool {
    ask(cluster, 1, &format!("version={version}"), "*/*", "ASK {}").status != 410
}

#[test]
fn edits_do_not_break_off_a_long_query() {
    let cluster = Cluster::start(BINARY, 3);
    publish(&cluster, "labelled", &labelled());
    let (mut answer, mut text) = (begin(&cluster, PAIRS), String::new());
    edit(&cluster, 5);
    assert!(is_kept(&cluster, 1));
    answer.read_to_string(&mut text).unwrap();
    assert!(text.ends_with("\r\n0\r\n\r\n"), "the answer was broken off");
    wait_until("the version is dropped", || !is_kept(&cluster, 1));
}

#[test]
fn a_reader_gives_way_to_a_full_disk() {
    let mut cluster = Cluster::stopped(BINARY, 2);
    let Some(_disk) = SmallDisk::mount(&cluster.data(1), "64m") else { return };
    cluster.start_all();
    cluster.init();
    publish(&cluster, "labelled", &labelled());
    let mut answer = begin(&cluster, PAIRS);
    cluster.tessera(&["run", "--rebuild"]);
    edit(&cluster, 3);
    assert!(is_kept(&cluster, 1));

    // Into the reserve, but not through it: the catalog still has room, and files have none.
    let mut ballast = fs::File::create(cluster.data(1).join("ballast")).unwrap();
    while !cluster.get(1, "/metrics").text.contains("\ntessera_disk_room_bytes 0") {
        ballast.write_all(&vec![1; 1 << 20]).unwrap();
    }
    wait_until("the version is dropped", || {
        // The reader makes progress, so nothing else ends it.
        drop(answer.read(&mut [0; 8192]));
        !is_kept(&cluster, 1)
    });
}
