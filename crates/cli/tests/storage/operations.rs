//! Starting, configuring, watching and stopping nodes.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};

use rustix::process::{Pid, kill_process};
use serde_json::json;
use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::{TESSERA, await_three_copies, lines, save_batches};

/// Stops a process even if the test fails.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn nodes_serve_only_once_the_cluster_is_created() {
    let mut cluster = Cluster::stopped(TESSERA, 2);
    cluster.start_all();
    assert_eq!(retried(|| cluster.get(0, "/healthz")).status, 200);
    for path in ["/readyz", "/status", "/versions/latest", "/batches/a"] {
        assert_eq!(cluster.get(0, path).status, 503, "{path}");
    }
    assert!(cluster.get(0, "/metrics").text.contains("\ntessera_ready 0\n"));
    let init =
        |body: &str| retried(|| cluster.send(1, "POST", "/admin/init", "application/json", body)).status;
    let cases = [
        (r#"{"nodes": 2, "rules": [{"name": "/etc/passwd"}]}"#, 400),
        (r#"{"nodes": 2, "rules": [{"name": "mine.n3", "text": "{ oops"}]}"#, 400),
        (r#"{"nodes": 2, "rules": [{"name": "mine.n3", "text": ""}]}"#, 400),
        (r#"{"nodes": 2, "rules": [{"name": "rdfs"}]}"#, 200),
        (r#"{"nodes": 2, "rules": [{"name": "rdfs"}]}"#, 200),
        (r#"{"nodes": 2}"#, 409),
    ];
    for (body, status) in cases {
        assert_eq!(init(body), status, "{body}");
    }
    let empty = json!({"version": 0, "batches": [], "withdrawn": [], "rules": ["rdfs"], "triples": 0});
    assert_eq!(retried(|| cluster.get(0, "/versions/latest")).json(), empty);
    assert_eq!(retried(|| cluster.get(1, "/versions/0")).json(), empty);
    for (path, status) in
        [("/versions/1", 404), ("/versions/one", 404), ("/versions/no%20tag", 400), ("/nowhere", 404)]
    {
        assert_eq!(retried(|| cluster.get(0, path)).json()["status"], status, "{path}");
    }
    cluster.tessera(&["admin", "rules", "equality"]);
    cluster.tessera(&["admin", "copies", "--batch", "1"]);
    let status = cluster.status(1);
    assert_eq!(
        json!([status["rules"], status["batch_copies"], status["segment_copies"]]),
        json!([["equality"], 1, 2])
    );
}

#[test]
fn batches_outlast_a_stop_of_everything() {
    let mut cluster = Cluster::start(TESSERA, 3);
    for (round, signal) in [Signal::TERM, Signal::KILL].into_iter().enumerate() {
        save_batches(&cluster, &format!("round-{round}"), 2);
        (0..3).for_each(|node| cluster.signal(node, signal));
        for node in 0..3 {
            assert_eq!(cluster.wait_for_exit(node).success(), signal == Signal::TERM);
        }
        cluster.start_all();
        assert_eq!(cluster.status(2)["pending_batches"], 2 * round + 2);
        await_three_copies(&cluster, 2 * round + 2);
    }
}

#[test]
fn up_starts_a_cluster_finds_it_again_and_leaves_no_process_behind() {
    let cluster = Cluster::stopped(TESSERA, 3);
    let port = cluster.address(0).replace("127.0.0.1:", "");
    for (signal, status) in [(Signal::INT, 201), (Signal::TERM, 200), (Signal::KILL, 200)] {
        let mut command = cluster.command(&["up", "--port", &port, "--data"]);
        let mut up = Running(command.arg(cluster.directory()).stderr(Stdio::null()).spawn().unwrap());
        assert_eq!(retried(|| cluster.put_batch(2, "a", lines(0..1))).status, status);
        kill_process(Pid::from_child(&up.0), signal).unwrap();
        assert_eq!(up.0.wait().unwrap().success(), signal != Signal::KILL);
        wait_until("the nodes are gone", || {
            (0..3).all(|node| TcpStream::connect(cluster.address(node)).is_err())
        });
    }
}

#[test]
fn a_flag_wins_over_the_environment_and_that_over_the_file() {
    let cluster = Cluster::stopped(TESSERA, 1);
    let (file, address) = (cluster.directory().join("node.toml"), cluster.address(0));
    let settings = format!(
        "data = {:?}\nlisten = 'localhost:1'\nseeds = ['{address}']\nmachine = 'from-file'\nworkers = 7\nlog-json = true",
        cluster.data(0)
    );
    fs::write(&file, settings).unwrap();
    let mut command = cluster.command(&["node", "--listen", &address, "--config"]);
    command.arg(&file).env("TESSERA_LISTEN", "localhost:2").env("TESSERA_WORKERS", "3");
    let log = cluster.directory().join("node-0.log");
    let _node = Running(command.stderr(fs::File::create(log).unwrap()).spawn().unwrap());
    cluster.init();
    let node = &cluster.status(0)["nodes"][0];
    assert_eq!(json!([node["machine"], node["workers"]]), json!(["from-file", 3]));
    assert!(cluster.log(0).starts_with('{'));

    fs::write(&file, "wrokers = 7").unwrap();
    assert_eq!(command.output().unwrap().status.code(), Some(2));
}

#[test]
fn sigterm_refuses_new_clients_but_finishes_an_upload() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let (mut socket, text) = (TcpStream::connect(cluster.address(0)).unwrap(), lines(0..1));
    let head = "PUT /batches/a HTTP/1.1\r\ncontent-type: text/turtle\r\nexpect: 100-continue";
    write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n", text.len()).unwrap();
    socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    cluster.signal(0, Signal::TERM);
    wait_until("the port is closed", || TcpStream::connect(cluster.address(0)).is_err());
    socket.write_all(text.as_bytes()).unwrap();
    let answer = std::io::read_to_string(socket).unwrap();
    assert!(answer.starts_with("HTTP/1.1 201"), "{answer}");
    assert!(cluster.wait_for_exit(0).success());
}

#[test]
fn other_formats_on_disk_and_on_the_wire_are_refused_by_name() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let mut peer = TcpStream::connect(tessera_peer::offset_port(&cluster.address(0), 1).unwrap()).unwrap();
    peer.write_all(b"tessera\x63\0").unwrap();
    wait_until("the node has said why", || cluster.log(0).contains("the peer speaks wire format 99"));

    cluster.kill(0);
    fs::write(cluster.data(0).join("FORMAT"), "tessera data format 99\n").unwrap();
    cluster.start_all();
    assert_eq!(cluster.wait_for_exit(0).code(), Some(1));
    assert!(cluster.log(0).contains("it holds \"tessera data format 99\", but this build reads"));
}

#[test]
fn each_query_is_timed_once() {
    let cluster = Cluster::start(TESSERA, 1);
    assert_eq!(retried(|| cluster.put_batch(0, "a", lines(0..20_000))).status, 201);
    cluster.tessera(&["run"]);
    let mut statuses = Vec::new();
    // The second answer is long enough to be streamed.
    for query in ["ASK {}", "SELECT * { ?s ?p ?o }", "oops"] {
        retried(|| {
            let answer = cluster.send(0, "POST", "/sparql", "application/sparql-query", query);
            statuses.push(answer.status);
            answer
        });
    }
    let metrics = cluster.get(0, "/metrics").text;
    for (outcome, count) in [("answered", 2), ("failed", statuses.len() - 2)] {
        for sample in [
            format!(r#"count{{outcome="{outcome}"}}"#),
            format!(r#"bucket{{outcome="{outcome}",le="+Inf"}}"#),
        ] {
            assert!(
                metrics.contains(&format!("tessera_query_duration_seconds_{sample} {count}\n")),
                "{metrics}"
            );
        }
    }
}

#[test]
fn the_example_alerts_name_metrics_that_exist() {
    let cluster = Cluster::start(TESSERA, 1);
    let release = |id_and_draft: &str, text: &str| {
        let path = format!("/batches/{id_and_draft}graph=x:lab&replace=true&again=true");
        assert_eq!(retried(|| cluster.send(0, "PUT", &path, "text/turtle", text)).status, 201);
    };
    cluster.tessera(&["admin", "expect", "x:lab", "--every", "1h"]);
    release("drafted?draft=night&", "<x:day> <x:is> 1 .");
    release("live?", "<x:day> <x:is> 2 .");
    assert_eq!(retried(|| cluster.send(0, "POST", "/drafts/night/publish", "", "")).status, 409);
    let metrics = cluster.get(0, "/metrics").text;
    let words =
        include_str!("../../../../deploy/alerts.yml").split(|it: char| !it.is_alphanumeric() && it != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("tessera_")).collect();
    assert!(!names.is_empty());
    for name in names {
        let line = match name {
            // `refills` has its sample, which needs a lost batch.
            "tessera_lost_batch" => format!("\n# TYPE {name} "),
            "tessera_source_overdue" => format!("\n{name}{{source=\"x:lab\"}} 0\n"),
            "tessera_refused_draft" => format!("\n{name}{{draft=\"night\"}} 1\n"),
            _ => format!("\n{name} "),
        };
        assert!(metrics.contains(&line), "{name}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_node_of_up_can_be_started_again_by_its_command_line() {
    let cluster = Cluster::stopped(TESSERA, 3);
    let mut command = cluster.command(&["up", "--port", &cluster.address(0).replace("127.0.0.1:", "")]);
    let mut up =
        Running(command.arg("--data").arg(cluster.directory()).stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(up.0.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("ready")));

    let is_ours = |process: fs::DirEntry| {
        let line = fs::read_to_string(process.path().join("cmdline")).ok()?;
        line.contains(cluster.data(2).to_str()?)
            .then_some((process.file_name().to_str()?.parse().ok()?, line))
    };
    let (node, command_line) = fs::read_dir("/proc").unwrap().flatten().find_map(is_ours).unwrap();
    kill_process(Pid::from_raw(node).unwrap(), Signal::KILL).unwrap();
    assert!(said.any(|line| line.unwrap().contains("node 2 has ended")));
    let arguments = Vec::from_iter(command_line.split_terminator('\0').skip(1));
    let _node =
        Running(cluster.command(&arguments).stdin(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    assert_eq!(retried(|| cluster.put_batch(2, "a", lines(0..1))).status, 201);
}

#[test]
fn init_can_be_repeated_after_a_crash_before_the_first_log_was_stored() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    (0..3).for_each(|node| cluster.start_node(node, &[("TESSERA_FAILPOINTS", "catalog-before-sync=crash")]));
    wait_until("a node crashes", || {
        cluster.get(0, "/healthz").status == 200
            && cluster.send(0, "POST", "/admin/init", "application/json", r#"{"nodes": 3}"#).status == 0
    });
    crate::catalog::stop_all(&mut cluster);
    cluster.start_all();
    cluster.init();
}
