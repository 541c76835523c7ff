//! An `ETag` names a version of one history.

use tessera_testkit::cluster::{Cluster, request, retried};

use crate::TESSERA;
use crate::catalog::{copy_folder, stop_all};

const READS: [&str; 4] =
    ["/sparql?query=ASK%7B%7D", "/store?default", "/versions/latest/triples", "/versions/latest/changes"];

/// Publishes a batch, and returns the `ETag` that all routes then give.
fn publish(cluster: &Cluster, id: &str) -> String {
    retried(|| cluster.put_batch(0, id, format!("<x:ada> <x:dose> <x:{id}> .\n")));
    cluster.tessera(&["run"]);
    let tags =
        READS.map(|path| retried(|| cluster.get(0, path)).headers["etag"].to_str().unwrap().to_owned());
    assert!(tags.iter().all(|tag| *tag == tags[0]), "{tags:?}");
    tags[0].clone()
}

#[test]
fn an_etag_outlasts_a_restart_and_matches_nothing_once_its_history_was_rolled_back() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let (kept, old) = (publish(&cluster, "kept"), cluster.directory().join("old"));
    stop_all(&mut cluster);
    copy_folder(&cluster.data(0), &old);
    cluster.start_all();
    let lost = publish(&cluster, "lost");
    stop_all(&mut cluster);
    copy_folder(&old, &cluster.data(0));
    cluster.start_all();
    let status = |method, path: &str, content_type, condition: (&str, &str)| {
        let body =
            if content_type == "application/sparql-update" { "INSERT DATA { <x:a> <x:b> 1 }" } else { "" };
        let headers = [condition, ("content-type", content_type)];
        retried(|| request(method, &cluster.url(0, path), &headers, body.as_bytes())).status
    };
    assert_eq!(status("GET", READS[0], "", ("if-none-match", &kept)), 304);
    let current = publish(&cluster, "other");
    for path in READS {
        assert_eq!(status("GET", path, "", ("if-none-match", &lost)), 200, "{path}");
    }
    for (method, path, content_type) in [
        ("POST", "/sparql", "application/sparql-update"),
        ("PUT", "/batches/new", "text/turtle"),
        ("DELETE", "/batches/kept", ""),
        ("PUT", "/store?default", "text/turtle"),
        ("POST", "/store?default", "text/turtle"),
        ("DELETE", "/store?default", ""),
    ] {
        assert_eq!(status(method, path, content_type, ("if-match", &lost)), 412, "{method} {path}");
    }
    assert_eq!(status("POST", "/sparql", "application/sparql-update", ("if-match", &current)), 200);
    assert_eq!(status("PUT", "/batches/late", "text/turtle", ("if-match", &current)), 412);
}
