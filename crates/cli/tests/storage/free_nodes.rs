//! A client that knows several nodes sends a large file to one that is free.

use std::io::Write;
use std::net::TcpStream;

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::TESSERA;

#[test]
fn a_large_file_passes_over_nodes_that_have_other_uploads() {
    let cluster = Cluster::start(TESSERA, 4);
    let mut stalled = TcpStream::connect(cluster.address(0)).unwrap();
    let head = "PUT /batches/stalled HTTP/1.1\r\ncontent-type: application/n-triples\r\ncontent-length: 99";
    write!(stalled, "{head}\r\n\r\n<x:a> ").unwrap();
    wait_until("the upload has begun", || cluster.get(0, "/uploads").json()["uploads"] == 1);

    let path = cluster.directory().join("large.nt");
    let text = String::from_iter((0..50_000).map(|it| format!("<x:subject> <x:number> \"{it}\" .\n")));
    std::fs::write(&path, text).unwrap();
    cluster.tessera(&["ingest", path.to_str().unwrap()]);
    let has_had_one = |node| cluster.get(node, "/uploads").json()["seconds_since_last"].is_number();
    assert_eq!([0, 1, 2, 3].map(has_had_one), [false, true, false, false]);
}
