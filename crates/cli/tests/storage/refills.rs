//! A batch that has lost every copy is named, and is not acknowledged again until a resend or a backup has refilled it.

use std::fs;
use std::io::Write;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Output;

use serde_json::json;
use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::catalog::{assert_says, metric, salvage, salvaged, stop_all};
use crate::{TESSERA, lines};

const TURTLE: &str = "text/turtle";
const PATCH: &str = "application/rdf-patch";
const RELEASE: &str = "<x:a> <x:p> [ <x:q> 1 ], <x:b> .";

fn put(cluster: &Cluster, path: &str, content_type: &str, text: &str) -> u16 {
    retried(|| cluster.send(0, "PUT", &format!("/batches/{path}"), content_type, text)).status
}

fn chunks(cluster: &Cluster) -> Vec<PathBuf> {
    let files = cluster.running().into_iter().flat_map(|node| cluster.files(node));
    files.filter(|path| fs::read(path).is_ok_and(|it| it.starts_with(tessera_rdf::Chunk::MAGIC))).collect()
}

/// The chunks that `work` has made.
fn made_by(cluster: &Cluster, work: impl FnOnce()) -> Vec<PathBuf> {
    let before = chunks(cluster);
    work();
    chunks(cluster).into_iter().filter(|path| !before.contains(path)).collect()
}

#[track_caller]
fn lose(cluster: &Cluster, files: Vec<PathBuf>, batches: u64) {
    files.iter().for_each(|path| drop(fs::remove_file(path)));
    wait_until("the batches count as lost", || metric(cluster, 0, "lost_batches") == batches);
}

fn tried(cluster: &Cluster, arguments: &[&str]) -> Output {
    cluster.command(arguments).current_dir(cluster.directory()).output().unwrap()
}

/// The closure of the batches as they lie on the disks.
fn rebuilt(cluster: &Cluster) -> Vec<String> {
    cluster.tessera(&["run"]);
    cluster.tessera(&["run", "--rebuild"]);
    exported(cluster)
}

fn exported(cluster: &Cluster) -> Vec<String> {
    let mut lines = Vec::from_iter(cluster.tessera(&["export"]).lines().map(str::to_owned));
    lines.sort();
    lines
}

#[test]
fn a_lost_batch_is_named_and_a_resend_of_its_rows_refills_it() {
    let cluster = Cluster::start(TESSERA, 3);
    let id = "a%22needle";
    assert_eq!(put(&cluster, id, TURTLE, "<x:a> <x:p> 1, 2 ."), 201);
    lose(&cluster, chunks(&cluster), 1);
    let run = retried(|| cluster.send(0, "POST", "/runs", "", "")).json()["run"].clone();
    assert_eq!(cluster.status(1)["lost_batches"]["batches"], json!(["a\"needle"]));
    assert!(cluster.get(0, "/metrics").text.contains("\ntessera_lost_batch{batch=\"a\\\"needle\"} 1\n"));
    let waiting_for = retried(|| cluster.get(2, &format!("/runs/{run}"))).json()["waiting_for"].clone();
    for said in [waiting_for.as_str().unwrap(), &cluster.tessera(&["status"])] {
        let expected = ["a\"needle", "tessera ingest", "tessera restore", "tessera withdraw"];
        assert!(expected.iter().all(|it| said.contains(it)), "{said}");
    }
    assert_eq!(cluster.get(0, &format!("/batches/{id}")).status, 410);
    assert_says(tried(&cluster, &["backup", "backup"]), false, "the lost batch a\"needle");

    for (path, text) in
        [(id, "<x:a> <x:p> 1, 3 ."), (id, "<x:a> <x:p> 1 ."), ("a%22needle?graph=x:g", "<x:a> <x:p> 1, 2 .")]
    {
        assert_eq!(put(&cluster, path, TURTLE, text), 409, "{path} {text}");
    }
    wait_until("the refused chunks are collected", || chunks(&cluster).is_empty());
    // Its chunk has other bytes than the lost one.
    assert_eq!(put(&cluster, id, TURTLE, "<x:a> <x:p> 2, 1 ."), 200);
    assert_eq!(chunks(&cluster).len(), 3);
    wait_until("the run has gone on by itself", || cluster.status(0)["version"] == 1);
    assert_eq!(exported(&cluster).len(), 2);
    assert_eq!((metric(&cluster, 0, "lost_batches"), metric(&cluster, 0, "batches")), (0, 1));
}

#[test]
fn a_resend_mends_damage_that_nobody_has_noticed() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.environment.push(("TESSERA_SCRUB_EVERY".into(), "1h".into()));
    cluster.start_all();
    cluster.init();
    let text = lines(0..5000);
    fs::write(cluster.directory().join("file.nt"), &text).unwrap();
    let resends: [&dyn Fn(); 2] = [&|| assert_eq!(put(&cluster, "put", TURTLE, &text) / 100, 2), &|| {
        assert_says(tried(&cluster, &["ingest", "file.nt", "--graph", "x:g"]), true, "")
    }];
    for send in resends {
        for path in made_by(&cluster, send) {
            let mut stored = fs::read(&path).unwrap();
            stored[20] ^= 1;
            fs::write(path, stored).unwrap();
        }
        assert_eq!(made_by(&cluster, send).len(), 1);
    }
    assert_eq!(rebuilt(&cluster).len(), 5000);
}

#[test]
fn a_batch_whose_holder_is_silent_is_neither_refilled_nor_saved_anew() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    cluster.environment.push(("TESSERA_GONE_AFTER".into(), "1h".into()));
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "3", "--batch-copies", "1"]);
    cluster.wait_ready();
    let send = |cluster: &Cluster, node, id: &str| {
        cluster.send(node, "PUT", &format!("/batches/{id}?graph=x:g&replace=true"), TURTLE, "<x:a> <x:p> 1 .")
    };
    assert_eq!(retried(|| send(&cluster, 0, "release")).status, 201);
    let saved = chunks(&cluster);
    let holder = (0..3).find(|node| saved[0].starts_with(cluster.data(*node))).unwrap();
    let other = (holder + 1) % 3;
    cluster.kill(holder);
    // A retry, and the same rows as the next release.
    for id in ["release", "unchanged"] {
        wait_until("the node says that it cannot tell", || {
            let answer = send(&cluster, other, id);
            assert_eq!(answer.status, 503, "{answer:?}");
            let why =
                ["the nodes that hold batch release have not all answered", "could not compare the release"];
            why.iter().any(|it| answer.text.contains(it))
        });
    }
    cluster.start_all();
    assert_eq!(["release", "unchanged"].map(|id| retried(|| send(&cluster, other, id)).status), [200; 2]);
    assert!((0..3).all(|node| !cluster.log(node).contains("refilled")));
}

#[test]
fn a_node_that_has_just_started_does_not_refill_its_own_batch() {
    let mut cluster = Cluster::start(TESSERA, 1);
    assert_eq!(put(&cluster, "sound", TURTLE, RELEASE), 201);
    cluster.kill(0);
    // The retry gets a catalog that has the node's last process as the holder, and goes on once the new one is up.
    let pauses = "member-before-joining=sleep:500@1,retry-before-reading=sleep:2000@1";
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", pauses)]);
    assert_eq!(put(&cluster, "sound", TURTLE, RELEASE), 200);
    assert!(!cluster.log(0).contains("refilled"));
}

#[test]
fn the_same_ingest_refills_each_kind_of_batch() {
    let cluster = Cluster::start(TESSERA, 1);
    for (name, text) in [
        ("release.ttl", RELEASE),
        ("facts.ttl", "<x:c> <x:p> [], <x:d>, <x:e> ."),
        ("fix.rdfp", "D <x:c> <x:p> <x:d> .\nA <x:c> <x:p> _:new .\n"),
    ] {
        fs::write(cluster.directory().join(name), text).unwrap();
    }
    let commands: [&[&str]; 2] =
        [&["ingest", "facts.ttl", "fix.rdfp"], &["ingest", "release.ttl", "--graph", "x:g", "--replace"]];
    commands.iter().for_each(|command| assert_says(tried(&cluster, command), true, ""));
    let before = rebuilt(&cluster);
    // The closure too, which cannot be rebuilt before the last command.
    lose(&cluster, cluster.files(0), 3);
    commands
        .iter()
        .rev()
        .for_each(|command| assert_says(tried(&cluster, command), true, "refilled the lost batch"));
    assert_eq!(cluster.status(0)["batches"], 3);

    // It must find the release's blank node under the label that the new chunks give it.
    cluster.tessera(&["update", "DELETE WHERE { ?node <x:q> 1 }"]);
    let updated = exported(&cluster);
    assert_eq!(updated.len(), before.len() - 1);
    assert_eq!(rebuilt(&cluster), updated);
}

#[test]
fn a_backup_refills_what_no_resend_may() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let back_up = |place| assert_says(tried(&cluster, &["backup", place]), true, "");
    let (people, release) = ("<x:ada> <x:p> 1 . <x:bob> <x:p> 2 .", "release?graph=x:g&replace=true");
    assert_eq!(put(&cluster, "people", TURTLE, people), 201);
    assert_eq!(put(&cluster, "plain?graph=x:h&replace=true", TURTLE, "<x:a> <x:b> <x:c> ."), 201);
    back_up("early");
    cluster.tessera(&["erase", "--yes", "<x:ada>"]);
    assert_eq!(put(&cluster, release, TURTLE, RELEASE), 201);
    let headers = [("content-type", "application/sparql-update"), ("tessera-batch", "edit")];
    let edit = || {
        retried(|| request("POST", &cluster.url(0, "/sparql"), &headers, b"DELETE WHERE { ?node <x:q> 1 }"))
    };
    let edits = made_by(&cluster, || assert_eq!(edit().status, 200));
    back_up("late");
    let before = exported(&cluster);

    lose(&cluster, chunks(&cluster).into_iter().filter(|path| !edits.contains(path)).collect(), 3);
    assert_eq!(put(&cluster, "people", TURTLE, people), 410, "it has the person who was erased");
    assert_eq!(put(&cluster, release, TURTLE, RELEASE), 410, "the edit names its blank node");
    lose(&cluster, edits, 4);
    assert_eq!(edit().status, 410);
    assert!(edit().text.contains("no resend can refill"));
    assert_says(tried(&cluster, &["restore", "early"]), false, "the lost batches edit, people, release");
    assert_eq!(metric(&cluster, 0, "lost_batches"), 3);
    assert_says(tried(&cluster, &["restore", "late"]), true, "");
    assert_eq!(edit().status, 200);
    assert_eq!(rebuilt(&cluster), before);

    stop_all(&mut cluster);
    assert_says(salvage(&cluster, &[0], &[]), true, "salvaged 5 of 5");
    let other = Cluster::start(TESSERA, 1);
    other.tessera(&["restore", &salvaged(&cluster), "--last-seen", "99"]);
    assert_eq!(exported(&other), before);
}

#[test]
fn a_purge_that_waits_for_a_lost_batch_goes_on_once_that_is_refilled() {
    let cluster = Cluster::start(TESSERA, 1);
    let text = "<x:a> <x:p> <x:b>, <x:c> .";
    let files = made_by(&cluster, || assert_eq!(put(&cluster, "lost", TURTLE, text), 201));
    assert_eq!(put(&cluster, "fix", PATCH, "D <x:a> <x:p> <x:b> .\n"), 201);
    lose(&cluster, files, 1);
    let run = format!("/runs/{}", retried(|| cluster.send(0, "POST", "/admin/purge", "", "")).json()["run"]);
    assert!(cluster.get(0, &run).text.contains("the lost batch lost"));
    assert_says(tried(&cluster, &["withdraw", "lost"]), false, "run --cancel");
    assert_eq!(put(&cluster, "lost", TURTLE, text), 200);
    wait_until("the purge is done", || cluster.get(0, &run).json()["state"] == "published");
    assert_eq!(rebuilt(&cluster), ["<x:a> <x:p> <x:c> ."]);
}

#[test]
fn a_lost_batch_of_a_draft_can_be_given_up_too() {
    let cluster = Cluster::start(TESSERA, 1);
    let save = |id: &str| {
        let (path, text) = (format!("{id}?draft=night"), format!("<x:{id}> <x:p> <x:o> ."));
        made_by(&cluster, || assert_eq!(put(&cluster, &path, TURTLE, &text), 201))
    };
    save("kept");
    lose(&cluster, save("lost"), 1);
    cluster.tessera(&["withdraw", "lost", "--draft", "night"]);
    assert_eq!(metric(&cluster, 0, "lost_batches"), 0);
    let (place, other) = (salvaged(&cluster), Cluster::start(TESSERA, 1));
    cluster.tessera(&["backup", &place]);
    other.tessera(&["restore", &place, "--last-seen", "0"]);
    for cluster in [&cluster, &other] {
        cluster.tessera(&["draft", "publish", "night"]);
        assert_eq!(rebuilt(cluster), ["<x:kept> <x:p> <x:o> ."]);
    }
}

#[test]
fn a_lost_batch_can_be_given_up_even_after_a_purge_and_then_stops_no_backup() {
    let cluster = Cluster::start(TESSERA, 1);
    let save = |id: &str| {
        made_by(&cluster, || assert_eq!(put(&cluster, id, TURTLE, &format!("<x:{id}> <x:p> <x:o> .")), 201))
    };
    let purged = save("purged");
    save("kept");
    cluster.tessera(&["admin", "purge"]);
    let (pending, withdrawn) = (save("pending"), save("withdrawn"));
    cluster.tessera(&["withdraw", "withdrawn"]);
    lose(&cluster, [purged, pending, withdrawn].concat(), 3);
    let update = cluster.send(0, "POST", "/sparql", "application/sparql-update", "INSERT DATA {}");
    assert_eq!(update.status, 503, "it does not wait for an operator");
    assert!(update.text.contains("are saved, but their run waits for the lost batch pending"), "{update:?}");
    for id in ["purged", "pending", "withdrawn"] {
        cluster.tessera(&["withdraw", id]);
    }
    cluster.tessera(&["run"]);
    assert_eq!(exported(&cluster), ["<x:kept> <x:p> <x:o> ."]);
    assert_eq!(["lost_batches", "under_replicated_files"].map(|name| metric(&cluster, 0, name)), [0, 0]);
    let (place, other) = (salvaged(&cluster), Cluster::start(TESSERA, 1));
    cluster.tessera(&["backup", &place]);
    let restored = tried(&other, &["restore", &place, "--last-seen", "9"]);
    assert_says(restored, true, "ends at version 2, but clients may have seen version 9");
    assert_eq!(exported(&other), exported(&cluster));
    let assert_listed_as_sent = |cluster: &Cluster| {
        let listed = cluster.get(0, "/batches").json();
        let sizes = Vec::from_iter(listed.as_array().unwrap().iter().map(|it| &it["triples"]));
        assert_eq!(sizes, [0, 1, 1, 1, 1], "{listed}");
    };
    for cluster in [&cluster, &other] {
        assert_listed_as_sent(cluster);
        cluster.tessera(&["admin", "purge"]);
        assert_listed_as_sent(cluster);
    }
}

#[test]
fn an_update_is_evaluated_again_if_a_refill_and_its_rebuild_come_while_it_reads() {
    // The update waits for this endpoint, after it has opened its version.
    let endpoint = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", endpoint.local_addr().unwrap());
    let answer = |mut socket: TcpStream| {
        let head = "HTTP/1.1 200 OK\r\ncontent-type: application/sparql-results+json\r\nconnection: close";
        socket.peek(&mut [0]).unwrap();
        write!(socket, "{head}\r\n\r\n{}", json!({"results": {"bindings": [{}]}})).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        std::io::copy(&mut socket, &mut std::io::sink()).unwrap();
    };
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_ALLOW_SERVICE", &url)]);
    cluster.init();
    let release = || put(&cluster, "lost?graph=x:g&replace=true", TURTLE, RELEASE);
    let files = made_by(&cluster, || assert_eq!(release(), 201));
    cluster.tessera(&["run"]);
    lose(&cluster, files, 1);

    let text = format!(
        "DELETE {{ ?node <x:q> 1 }} WHERE {{ ?node <x:q> 1 SERVICE <{url}> {{ <x:a> <x:b> <x:c> }} }}"
    );
    let mut update = cluster.command(&["update", &text]).spawn().unwrap();
    let (waiting, _) = endpoint.accept().unwrap();
    assert_eq!(release(), 200);
    cluster.tessera(&["run"]);
    answer(waiting);
    std::thread::spawn(move || endpoint.incoming().flatten().for_each(answer));
    assert!(update.wait().unwrap().success());
    assert_eq!(exported(&cluster).len(), 2, "the deletion has named an old label");
}
