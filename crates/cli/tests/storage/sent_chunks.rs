//! Large files, which `tessera ingest` parses itself.

use tessera_testkit::cluster::{Cluster, retried};

use crate::{TESSERA, lines};

fn received_bytes(cluster: &Cluster) -> usize {
    let metrics = cluster.get(0, "/metrics").text;
    let line = metrics.lines().find(|line| line.starts_with("tessera_") && line.contains("received_bytes"));
    line.and_then(|line| line.rsplit(' ').next()?.parse().ok()).unwrap()
}

fn file_with(cluster: &Cluster, text: &str) -> String {
    let path = cluster.directory().join("large.nt");
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

#[test]
fn a_large_file_travels_as_chunks_and_is_the_same_batch_as_its_text() {
    let cluster = Cluster::start(TESSERA, 1);
    let text = format!("_:a <x:p> _:b .\n{}_:b <x:p> \"\\u0001\"@EN .\n", lines(0..100_000));
    let file = file_with(&cluster, &text);
    let ways: [(&str, &[&str]); 2] =
        [("", &[]), ("?graph=x:g&replace=true", &["--graph", "x:g", "--replace"])];
    for (id, (parameters, options)) in ["added", "replacing"].into_iter().zip(ways) {
        let before = received_bytes(&cluster);
        cluster.tessera(&[&["ingest", &file, "--id", id], options].concat());
        assert!(received_bytes(&cluster) - before < text.len() / 10);
        let path = format!("/batches/{id}{parameters}");
        assert_eq!(retried(|| cluster.send(0, "PUT", &path, "application/n-triples", &text)).status, 200);
    }
    cluster.tessera(&["run"]);
    assert!(
        cluster
            .tessera(&["query", "SELECT (COUNT(*) AS ?n) { GRAPH <x:g> { ?s ?p ?o } }"])
            .contains("100002")
    );

    let output = cluster
        .command(&["ingest", &file_with(&cluster, &(text + "wrong\n")), "--id", "bad"])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("large.nt:100003:1"), "{output:?}");
    assert_eq!((output.status.code(), cluster.get(0, "/batches/bad").status), (Some(2), 404));
}

#[test]
fn a_node_with_too_little_memory_for_a_chunk_gets_the_text() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", "256MiB")]);
    cluster.init();
    let text = lines(0..300_000);
    assert!(cluster.tessera(&["ingest", &file_with(&cluster, &text)]).contains("300,000"));
    assert!(received_bytes(&cluster) >= text.len());
}
