//! What one token sends does not keep another's queries from being answered.

use std::io::{Read, Write};
use std::net::TcpStream;

use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::BINARY;

/// One node, and the tokens of Alice and Bob.
fn shared_node() -> (Cluster, String, String) {
    let mut cluster = Cluster::stopped(BINARY, 1);
    let secret = cluster.directory().join("secret");
    std::fs::write(&secret, "a secret that is long enough").unwrap();
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret.display().to_string()));
    let [alice, bob] = [("admin", "alice"), ("read", "bob")]
        .map(|(role, name)| cluster.tessera(&["token", "--role", role, "--name", name]).trim().to_owned());
    cluster.environment.push(("TESSERA_TOKEN".into(), alice.clone()));
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "1"]);
    (cluster, alice, bob)
}

#[test]
fn unread_exports_of_one_token_keep_out_no_export_or_proof_of_another() {
    let (cluster, alice, bob) = shared_node();
    // Their million pairs are more than the sockets hold.
    let names = Vec::from_iter((1..1000).map(|n| format!("<e:{n}>"))).join(",");
    cluster.tessera(&[
        "update",
        &format!("INSERT DATA {{ <e:0> <e:p> <e:o>; <http://www.w3.org/2002/07/owl#sameAs> {names} }}"),
    ]);
    let begin_export = || {
        let (mut socket, mut start) = (TcpStream::connect(cluster.address(0)).unwrap(), [0; 12]);
        write!(
            socket,
            "GET /versions/1/triples HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {bob}\r\n\r\n"
        )
        .unwrap();
        socket.read_exact(&mut start).unwrap();
        start.ends_with(b"200").then_some(socket)
    };
    let unread = Vec::from_iter(std::iter::from_fn(begin_export).take(99));
    assert!((1..99).contains(&unread.len()));
    for path in ["/versions/1/triples?form=canonical", "/explain?s=%3Ce:1%3E&p=%3Ce:p%3E&o=%3Ce:o%3E"] {
        let answer =
            request("GET", &cluster.url(0, path), &[("authorization", &format!("Bearer {alice}"))], b"");
        assert_eq!(answer.status, 200, "{answer:?}");
    }
}

#[test]
fn a_token_that_has_taken_all_it_may_leaves_room_for_another() {
    let (cluster, alice, bob) = shared_node();
    let numbers = Vec::from_iter((0..1000).map(|n| n.to_string())).join(",");
    cluster.tessera(&["update", &format!("INSERT DATA {{ <e:s> <e:p> {numbers} }}")]);

    let ask = |token: &str, query: &str| {
        let bearer = format!("Bearer {token}");
        let headers = [
            ("authorization", &*bearer),
            ("content-type", "application/sparql-query"),
            ("accept", "text/csv"),
        ];
        request("POST", &cluster.url(0, "/sparql?timeout=60"), &headers, query.as_bytes())
    };
    let endless = "SELECT (SUM(?a + ?b + ?c + ?d) AS ?n) { <e:s> <e:p> ?a, ?b, ?c, ?d }";
    let hog = |_| {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        let head = format!(
            "host: localhost\r\nauthorization: Bearer {bob}\r\ncontent-type: application/sparql-query"
        );
        let length = endless.len();
        write!(
            socket,
            "POST /sparql?timeout=1800 HTTP/1.1\r\n{head}\r\ncontent-length: {length}\r\n\r\n{endless}"
        )
        .unwrap();
        socket
    };
    let _hogs = Vec::from_iter((0..40).map(hog));
    wait_until("his places are taken", || cluster.tessera(&["queries", "--json"]).lines().count() >= 34);
    assert_eq!(ask(&bob, endless).status, 503);

    wait_until("those that run have yielded the cores", || {
        let family = cluster.family(0);
        family[1..].iter().any(|child| child.niceness.iter().all(|nice| *nice > family[0].niceness[0]))
    });

    let heavy = "SELECT (SUM(?a * ?b) AS ?n) { <e:s> <e:p> ?a, ?b }";
    assert_eq!(retried(|| ask(&alice, heavy)).text, "n\r\n249500250000\r\n");
    for token in [&alice, &bob] {
        assert_eq!(retried(|| ask(token, "SELECT ?s { ?s <e:p> 7 }")).text, "s\r\ne:s\r\n");
    }
}
