//! Clients that send or read slowly give way to others.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{TESSERA, lines};

fn small_cluster(memory: &str) -> Cluster {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", memory)]);
    cluster.init();
    cluster
}

fn stall(cluster: &Cluster, id: usize, encoding: &str, start: &[u8]) -> TcpStream {
    stall_on(TcpStream::connect(cluster.address(0)).unwrap(), cluster, id, encoding, start)
}

/// Returns once the node has read `start`.
fn stall_on(mut socket: TcpStream, cluster: &Cluster, id: usize, encoding: &str, start: &[u8]) -> TcpStream {
    let received = || {
        let metrics = cluster.get(0, "/metrics").text;
        metrics
            .lines()
            .find(|line| line.starts_with("tessera_") && line.contains("received_bytes"))
            .unwrap()
            .to_owned()
    };
    let before = received();
    let head = format!(
        "PUT /batches/{id} HTTP/1.1\r\ncontent-type: application/n-triples\r\ncontent-length: 999999"
    );
    socket
        .write_all(&[format!("{head}\r\ncontent-encoding: {encoding}\r\n\r\n").as_bytes(), start].concat())
        .unwrap();
    wait_until("the upload has begun", || received() != before);
    socket
}

fn status_of(mut socket: TcpStream) -> String {
    let mut start = [0; 12];
    socket.read_exact(&mut start).unwrap();
    String::from_utf8_lossy(&start[9..]).into()
}

#[test]
fn a_stalled_upload_gives_up_its_memory() {
    let cluster = small_cluster("1GiB");
    // A window of 64 MiB, and a block of one byte.
    let start = b"\x28\xb5\x2f\xfd\x00\x80\x08\x00\x00\n";
    let stalled = stall(&cluster, 0, "zstd", start);
    assert_eq!(cluster.put_batch(0, "small", lines(0..1)).status, 201);
    assert_eq!(cluster.put_batch(0, "large", lines(0..400_000)).status, 201);
    assert_eq!(status_of(stalled), "503");
}

#[test]
fn stalled_uploads_keep_nobody_out_and_can_go_on() {
    // It has eight turns, of which six may wait for clients.
    let cluster = small_cluster("256MiB");
    let mut stalled = Vec::from_iter((0..6).map(|id| stall(&cluster, id, "identity", b"\n")));
    for id in 6..9 {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        write!(
            socket,
            "PUT /batches/{id} HTTP/1.1\r\ncontent-type: text/turtle\r\ncontent-length: 9\r\n\r\n"
        )
        .unwrap();
        stalled.push(socket);
    }
    cluster.status(0);
    assert_eq!(cluster.put_batch(0, "other", lines(0..1)).status, 201);
    for mut socket in stalled.drain(..6) {
        socket.write_all(&vec![b'\n'; 999_998]).unwrap();
        assert_eq!(status_of(socket), "201");
    }
}

#[test]
fn an_upload_gets_past_any_number_of_slow_ones_and_all_are_saved_whole() {
    // It has eight turns.
    let cluster = small_cluster("256MiB");
    let node = TcpStream::connect(cluster.address(0)).unwrap().peer_addr().unwrap();
    for (case, (senders, uploads)) in [(4, 8), (8, 8), (40, 40)].into_iter().enumerate() {
        let ids = 100 * case..100 * case + uploads;
        let mut text = lines(0..2000).into_bytes();
        text.resize(999_999, b'\n');
        let mut sent = 20_011;
        let begin = |id: usize| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.bind(&SocketAddr::from(([127, 254, 254, 1 + id as u8 % senders], 0)).into()).unwrap();
            socket.connect(&node.into()).unwrap();
            stall_on(socket.into(), &cluster, id, "identity", &text[..sent])
        };
        let mut steady = Vec::from_iter(ids.clone().map(begin));
        std::thread::scope(|scope| {
            // The first might only have overtaken the slow ones.
            let other = scope.spawn(|| {
                Vec::from_iter(
                    (0..20).map(|n| cluster.put_batch(0, &format!("other-{case}-{n}"), lines(0..50_000))),
                )
            });
            while !other.is_finished() {
                steady.iter_mut().for_each(|socket| socket.write_all(&text[sent..sent + 1000]).unwrap());
                sent += 1000;
                std::thread::sleep(Duration::from_millis(100));
            }
            for other in other.join().unwrap() {
                assert_eq!((other.status, other.json()["triples"].as_u64()), (201, Some(50_000)));
            }
        });
        // The turns that come free go to uploads that have a part in their spools.
        for (id, mut socket) in ids.zip(steady) {
            socket.write_all(&text[sent..]).unwrap();
            assert_eq!(status_of(socket), "201");
            assert_eq!(cluster.get(0, &format!("/batches/{id}")).json()["triples"], 2000);
        }
    }
}

#[test]
fn a_spooled_upload_that_is_cut_short_or_meets_a_purge_saves_nothing() {
    let cluster = small_cluster("256MiB");
    assert_eq!(cluster.put_batch(0, "secret", lines(0..1)).status, 201);
    cluster.tessera(&["run"]);
    let mut stalled =
        Vec::from_iter((0..8).map(|id| stall(&cluster, id, "identity", lines(0..1).as_bytes())));
    stalled.pop();
    assert!(cluster.send(0, "DELETE", "/batches/secret", "", b"").status < 300);
    assert!(cluster.send(0, "POST", "/admin/purge", "", b"").status < 300);
    assert_eq!(status_of(stalled.pop().unwrap()), "503");
    assert_eq!(["/batches/6", "/batches/7"].map(|path| cluster.get(0, path).status), [404; 2]);
}

#[test]
fn a_body_that_only_a_close_would_end_is_not_taken_for_an_empty_one() {
    let cluster = Cluster::start(TESSERA, 1);
    for (path, kind) in [
        ("PUT /batches/new?replace=true&graph=x:g", "text/turtle"),
        ("PUT /store?graph=x:g", "text/turtle"),
        ("POST /sparql", "application/sparql-update"),
        ("PUT /admin/shapes", "text/turtle"),
        ("POST /validation", "text/turtle"),
    ] {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        let request = format!("{path} HTTP/1.0\r\ncontent-type: {kind}\r\n\r\n<x:s> <x:p> <x:o> .");
        socket.write_all(request.as_bytes()).unwrap();
        assert_eq!(status_of(socket), "411", "{path}");
    }
}

#[test]
fn a_proof_that_is_read_slowly_gives_up_its_room() {
    let (cluster, long) = (small_cluster("1GiB"), format!("<x:{}>", "a".repeat(8 << 20)));
    let text = format!(
        "<x:x> {long} <x:y> .\n{long} <http://www.w3.org/2000/01/rdf-schema#subPropertyOf> <x:q> .\n"
    );
    assert!(retried(|| cluster.put_batch(0, "data", &text)).status < 300);
    cluster.tessera(&["run"]);
    let path = "/explain?s=%3Cx:x%3E&p=%3Cx:q%3E&o=%3Cx:y%3E";
    let mut slow = TcpStream::connect(cluster.address(0)).unwrap();
    write!(slow, "GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
    assert_eq!(status_of(slow.try_clone().unwrap()), "200");
    let mut read = Vec::new();
    while cluster.get(0, path).status != 200 {
        (&slow).take(256 << 10).read_to_end(&mut read).unwrap();
        std::thread::sleep(Duration::from_millis(100));
        assert!(read.len() < 6 << 20, "it is kept out for as long as the other reads");
    }
    drop(slow.read_to_end(&mut read));
    assert!(!read.ends_with(b"\r\n0\r\n\r\n"), "what was broken off looks whole");
}
