//! What one token sends does not keep another's queries from being answered.

use std::io::Write;
use std::net::TcpStream;

use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::BINARY;

#[test]
fn a_token_that_has_taken_all_it_may_leaves_room_for_another() {
    let mut cluster = Cluster::stopped(BINARY, 1);
    let secret = cluster.directory().join("secret");
    std::fs::write(&secret, "a secret that is long enough").unwrap();
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret.display().to_string()));
    let [alice, bob] = [("admin", "alice"), ("read", "bob")]
        .map(|(role, name)| cluster.tessera(&["token", "--role", role, "--name", name]).trim().to_owned());
    cluster.environment.push(("TESSERA_TOKEN".into(), alice.clone()));
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "1"]);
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
