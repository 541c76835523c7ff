//! What uploads are answered, and that only an acknowledged one leaves anything behind.

use std::io::Write;
use std::net::TcpStream;

use serde_json::json;
use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use crate::{TESSERA, await_three_copies, copies_on_disk, lines};

#[test]
fn new_repeated_conflicting_bad_and_empty_batches_get_their_answers() {
    let cluster = Cluster::start(TESSERA, 3);
    let (text, nt) = (lines(0..3), "application/n-triples");
    let packed = zstd::encode_all(text.as_bytes(), 1).unwrap();
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(text.as_bytes()).unwrap();
    let gzipped = gzip.finish().unwrap();
    let xml = br#"<r:RDF xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#"><r:Bag/></r:RDF>"#;
    let (other, long_id) = (lines(1..4), "x".repeat(256));
    let turtle = b"[] <http://example.org/p> (1 2) .";
    let cases: [(_, _, _, &[u8], _, _); _] = [
        // (id, type, encoding, body, status, triples)
        ("a", nt, "identity", text.as_bytes(), 201, 3),
        ("a", nt, "identity", text.as_bytes(), 200, 3),
        ("a", nt, "zstd", &packed, 200, 3),
        ("a", nt, "gzip", &gzipped, 200, 3),
        ("a", "text/turtle", "gzip", &gzipped, 200, 3),
        ("a", "application/trig", "zstd", &packed, 200, 3),
        ("a", "application/n-quads", "identity", text.as_bytes(), 200, 3),
        ("a", "application/rdf+xml", "identity", xml, 409, 0),
        ("a", nt, "identity", other.as_bytes(), 409, 0),
        ("a", nt, "identity", b"", 409, 0),
        ("empty", nt, "identity", b"", 201, 0),
        ("empty", nt, "identity", b"", 200, 0),
        ("..%2F..%2Fblank", "text/turtle; charset=utf-8", "identity", turtle, 201, 5),
        ("..%2F..%2Fblank", "text/turtle", "identity", turtle, 200, 5),
        ("bad", nt, "identity", &text.as_bytes()[..250], 400, 0),
        ("bad", nt, "zstd", &packed[..packed.len() - 1], 400, 0),
        ("bad", nt, "gzip", text.as_bytes(), 400, 0),
        ("bad", "image/png", "identity", text.as_bytes(), 415, 0),
        ("bad", nt, "br", text.as_bytes(), 415, 0),
        (&long_id, nt, "identity", text.as_bytes(), 400, 0),
    ];
    for (case, (id, kind, encoding, body, status, triples)) in cases.into_iter().enumerate() {
        let (path, headers) =
            (format!("/batches/{id}"), [("content-type", kind), ("content-encoding", encoding)]);
        let answer = retried(|| request("PUT", &cluster.url(case % 3, &path), &headers, body));
        assert_eq!(answer.status, status, "case {case}: {answer:?}");
        if status < 300 {
            let sequence = cases[..=case].iter().filter(|case| case.4 == 201).count();
            let expected = json!({"batch": id.replace("%2F", "/"), "triples": triples, "version": 1, "sequence": sequence});
            assert_eq!(answer.json(), expected, "case {case}");
            assert_eq!(retried(|| cluster.get((case + 1) % 3, &path)).json(), expected, "case {case}");
        } else {
            assert_eq!(answer.headers["content-type"], "application/problem+json", "case {case}");
        }
    }
    let withdraw = |id| retried(|| request("DELETE", &cluster.url(1, &format!("/batches/{id}")), &[], &[]));
    assert_eq!((withdraw("a").status, withdraw("a").json()), (202, json!({"version": 1})));
    assert_eq!(withdraw("bad").status, 404);
    assert_eq!(retried(|| cluster.get(0, "/batches/a")).status, 200);
    assert_eq!(retried(|| cluster.get(0, "/batches/bad")).status, 404);
    assert_eq!(cluster.status(0)["batches"], 3);
    await_three_copies(&cluster, 2);
}

#[test]
fn a_batch_that_goes_wrong_late_leaves_nothing() {
    let cluster = Cluster::start(TESSERA, 3);
    let good = lines(0..400_000);

    // The client is still sending when the answer is known.
    let answer =
        retried(|| cluster.put_batch(0, "late", format!("{good}<http://example.org/s> oops\n{good}")));
    assert_eq!(answer.status, 400, "{answer:?}");
    assert_eq!((&answer.json()["line"], &answer.json()["column"]), (&json!(400_001), &json!(24)));
    await_three_copies(&cluster, 0);

    // Each of these breaks off at the end of a line, so what has come would parse.
    let framings = [
        format!("Content-Length: {}\r\n\r\n{good}", good.len() + 100),
        format!("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{good}\r\n", good.len()),
    ];
    for framing in framings {
        let mut socket = TcpStream::connect(cluster.address(1)).unwrap();
        write!(
            socket,
            "PUT /batches/late HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/n-triples\r\n{framing}"
        )
        .unwrap();
        wait_until("a chunk is on disk", || !copies_on_disk(&cluster).is_empty());
        drop(socket);
        await_three_copies(&cluster, 0);
        assert_eq!(retried(|| cluster.get(2, "/batches/late")).status, 404);
    }
    assert_eq!(retried(|| cluster.put_batch(2, "late", &good)).json()["triples"], 400_000);
    await_three_copies(&cluster, 2);
}

#[test]
fn of_two_uploads_that_race_for_an_id_one_wins() {
    let cluster = Cluster::start(TESSERA, 3);
    for round in 0..10 {
        let put = |node| {
            retried(|| cluster.put_batch(node, &format!("b{round}"), lines(0..1 + node as u32))).status
        };
        let mut statuses = std::thread::scope(|scope| {
            [0, 1].map(|node| scope.spawn(move || put(node))).map(|it| it.join().unwrap())
        });
        statuses.sort_unstable();
        assert!(matches!(statuses, [200 | 201, 409]), "{statuses:?}");
    }
    await_three_copies(&cluster, 10);
}

#[test]
fn a_crash_in_an_upload_saves_all_of_it_or_nothing() {
    let mut cluster = Cluster::start(TESSERA, 3);
    let moments = [
        ("file-before-sync", 404),
        ("upload-after-chunk", 404),
        ("upload-before-save", 404),
        ("upload-after-save", 200),
    ];
    for (saved_before, (moment, status)) in moments.into_iter().enumerate() {
        cluster.kill(0);
        cluster.start_node(0, &[("TESSERA_FAILPOINTS", &format!("{moment}=crash"))]);
        cluster.wait_ready();
        wait_until("the node dies without answering", || {
            let answer = cluster.put_batch(0, moment, lines(0..10));
            assert!(matches!(answer.status, 0 | 503), "{moment}: {answer:?}");
            answer.status == 0
        });
        cluster.wait_for_exit(0);
        cluster.start_all();
        assert_eq!(retried(|| cluster.get(1, &format!("/batches/{moment}"))).status, status, "{moment}");
        assert_eq!(retried(|| cluster.put_batch(2, moment, lines(0..10))).json()["triples"], 10);
        await_three_copies(&cluster, saved_before + 1);
    }
}

#[test]
fn a_holder_that_dies_before_the_batch_is_saved_is_replaced() {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "upload-before-save=stop@1")]);
    cluster.start_all();
    cluster.init();
    let url = cluster.url(0, "/batches/a");
    let upload = std::thread::spawn(move || {
        retried(|| {
            request("PUT", &url, &[("content-type", "application/n-triples")], lines(0..10).as_bytes())
        })
    });
    wait_until("the uploading node has stopped", || cluster.log(0).contains("failpoint"));
    let holder = (1..5).find(|node| !cluster.files(*node).is_empty()).unwrap();
    cluster.kill(holder);
    std::fs::remove_dir_all(cluster.data(holder)).unwrap();
    cluster.signal(0, Signal::CONT);
    assert_eq!(upload.join().unwrap().json()["triples"], 10);
    await_three_copies(&cluster, 1);
}

/// Catches the planted bug `early-acknowledgement`.
#[test]
fn an_acknowledged_batch_is_on_three_disks_already() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    cluster.start_node(2, &[("TESSERA_FAILPOINTS", "file-before-sync=sleep:500")]);
    cluster.start_all();
    cluster.init();
    assert_eq!(retried(|| cluster.put_batch(0, "a", lines(0..10))).status, 201);
    assert!(copies_on_disk(&cluster).values().any(|copies| copies.len() == 3));
}
