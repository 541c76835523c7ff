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
fn stalled_uploads_give_up_their_turns() {
    // It has eight turns, and six for one sender.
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
    // Which of the six gave way is chance.
    let has_answer =
        |socket: &&TcpStream| socket.set_nonblocking(true).is_ok() && socket.peek(&mut [0]).is_ok();
    wait_until("one has given way", || stalled[..6].iter().any(|it| has_answer(&it)));
    for socket in stalled[..6].iter().filter(has_answer) {
        assert_eq!(status_of(socket.try_clone().unwrap()), "503");
    }
}

#[test]
fn senders_with_all_the_turns_give_one_up() {
    an_upload_gets_past_slow_ones_of(4);
}

#[test]
fn as_many_slow_senders_as_turns_give_one_up() {
    an_upload_gets_past_slow_ones_of(8);
}

/// They have all eight turns between them.
fn an_upload_gets_past_slow_ones_of(senders: u8) {
    let cluster = small_cluster("256MiB");
    let node = TcpStream::connect(cluster.address(0)).unwrap().peer_addr().unwrap();
    let begin = |id: usize| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 254, 254, 1 + id as u8 % senders], 0)).into()).unwrap();
        socket.connect(&node.into()).unwrap();
        stall_on(socket.into(), &cluster, id, "identity", b"\n")
    };
    let mut steady = Vec::from_iter((0..8).map(begin));
    std::thread::scope(|scope| {
        let other = scope.spawn(|| cluster.put_batch(0, "other", lines(0..1)).status);
        while !other.is_finished() {
            steady.iter_mut().for_each(|socket| drop(socket.write_all(&[b'\n'; 1000])));
            std::thread::sleep(Duration::from_millis(100));
        }
        assert_eq!(other.join().unwrap(), 201);
    });
}

#[test]
fn a_body_that_only_a_close_would_end_is_not_taken_for_an_empty_one() {
    let cluster = Cluster::start(TESSERA, 1);
    for path in ["/batches/new?replace=true&graph=x:g", "/store?graph=x:g"] {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        let request = format!("PUT {path} HTTP/1.0\r\ncontent-type: text/turtle\r\n\r\n<x:s> <x:p> <x:o> .");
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
