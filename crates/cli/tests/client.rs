//! The client commands, the benchmark and the demo, against real nodes.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use serde_json::Value;
use tessera_testkit::cluster::{Cluster, Signal};

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");
const SCHEMA: &str = "<e:Gene> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <e:Locus> .\n";

fn file(cluster: &Cluster, name: &str, content: impl AsRef<[u8]>) -> String {
    let path = cluster.directory().join(name);
    fs::write(&path, content).unwrap();
    path.to_str().unwrap().to_owned()
}

/// The exit status and stderr of a command that must fail.
fn failure(cluster: &Cluster, arguments: &[&str]) -> (i32, String) {
    let output = cluster.command(arguments).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[test]
fn ingest_sends_only_what_is_missing_and_explains_refusals() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_all();
    assert!(cluster.tessera(&["init", "--nodes", "1", "--rules", "rdfs"]).contains("1 of 1 up"));
    let good = file(&cluster, "good one.ttl.zst", zstd::encode_all(SCHEMA.as_bytes(), 1).unwrap());
    let bad = file(&cluster, "bad.nt", format!("{SCHEMA}<e:s> <e:p> .\n"));

    assert!(cluster.tessera(&["ingest", &good]).contains(": saved as batch good-one.ttl.zst-"));
    let (status, message) = failure(&cluster, &["ingest", &good, &bad]);
    assert!(status == 2 && message.contains("bad.nt:2:13: The object"), "{message}");
    let printed = cluster.tessera(&["ingest", &good, &bad, "--skip-bad-lines"]);
    assert!(printed.contains(".zst: already saved") && printed.contains("bad.nt: saved"), "{printed}");

    let other = file(&cluster, "other.nt", "<e:s> <e:p> <e:o> .");
    cluster.tessera(&["ingest", &good, "--id", "a/b c"]);
    let cases: [(&[&str], i32); 5] = [
        (&["ingest", &other, "--id", "a/b c"], 2),
        (&["ingest", "-"], 2),
        (&["withdraw", "unknown"], 2),
        (&["status", "--url", "ftp://host"], 2),
        (&["status", "--url", "127.0.0.1:1", "--patience", "0"], 1),
    ];
    for (arguments, status) in cases {
        assert_eq!(failure(&cluster, arguments).0, status, "{arguments:?}");
    }
    assert_eq!(json(&cluster.tessera(&["status", "--json"]))["batches"], 3);
}

#[test]
fn stdin_is_saved_whole_though_its_node_dies_or_pauses_halfway() {
    for signal in [Signal::KILL, Signal::STOP] {
        let cluster = Cluster::start(TESSERA, 4);
        let text = cluster.tessera(&["generate", "--triples", "300k"]);
        let (first, second) = text.as_bytes().split_at(text.len() / 2);
        let mut ingest = cluster.command(&["ingest", "-", "--id", "piped", "--json"]);
        let mut ingest = ingest.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        ingest.stdin.as_mut().unwrap().write_all(first).unwrap();
        cluster.signal(0, signal);
        ingest.stdin.take().unwrap().write_all(second).unwrap();
        let output = ingest.wait_with_output().unwrap();
        assert_eq!(json(str::from_utf8(&output.stdout).unwrap())["triples"], 300_000);
        // 200 says that what was saved is this very content.
        let again = tessera_testkit::cluster::retried(|| cluster.put_batch(1, "piped", &text));
        assert_eq!(again.status, 200);
    }
}
