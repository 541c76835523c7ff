//! Damage to the catalog's own files, and disks that have lost its history.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::json;
use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::{TESSERA, lines, save_batches};

pub fn metric(cluster: &Cluster, node: usize, name: &str) -> u64 {
    let metrics = cluster.get(node, "/metrics").text;
    let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("tessera_{name} ")));
    value.map_or(0, |value| value.parse().unwrap())
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn log_of(cluster: &Cluster, node: usize) -> PathBuf {
    let mut logs = Vec::new();
    wait_until("the node has one log", || {
        logs = entries(&cluster.data(node).join("catalog"));
        logs.retain(|path| path.extension().is_some_and(|ending| ending == "seat"));
        logs.len() == 1
    });
    logs.remove(0)
}

/// Flips a bit in the name of the first batch, or else in the middle.
fn flip_a_bit(path: &Path) {
    flip_at(path, |bytes| bytes.windows(7).position(|text| text == b"early-0").unwrap_or(bytes.len() / 2));
}

fn flip_at(path: &Path, place: impl Fn(&[u8]) -> usize) {
    let bytes = fs::read(path).unwrap();
    let at = place(&bytes);
    File::options().write(true).open(path).unwrap().write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
}

pub fn stop_all(cluster: &mut Cluster) {
    cluster.running().into_iter().for_each(|node| cluster.kill(node));
}

#[test]
fn rot_in_every_copy_of_the_catalog_is_repaired_while_the_nodes_run() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 3);
    let repaired = |count| (0..3).all(|node| metric(&cluster, node, "catalog_repairs_total") == count);
    (0..3).for_each(|node| flip_a_bit(&log_of(&cluster, node)));
    wait_until("the logs are repaired", || repaired(1));
    (0..3).for_each(|node| flip_a_bit(&cluster.data(node).join("catalog/identity.copy")));
    wait_until("the identities are repaired", || repaired(2));
    (0..3).for_each(|node| flip_a_bit(&cluster.data(node).join("history")));
    wait_until("the history files are repaired", || repaired(3));
    save_batches(&cluster, "late", 1);

    // A node that waits for the others has no live log, but the one that recovery will need.
    stop_all(&mut cluster);
    cluster.start_node(0, &[]);
    wait_until("it waits", || cluster.get(0, "/readyz").text.contains("more of the voters"));
    flip_a_bit(&log_of(&cluster, 0));
    wait_until("that is repaired", || metric(&cluster, 0, "catalog_repairs_total") == 1);

    stop_all(&mut cluster);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.start_all();
    assert_eq!(cluster.status(0)["batches"], 4);
}

#[test]
fn damage_that_cannot_be_repaired_shows_in_verify_and_readiness() {
    let cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 1);
    cluster.tessera(&["run"]);
    let obstacle = cluster.data(1).join("catalog/identity.draft");
    wait_until("the draft is blocked", || fs::create_dir(&obstacle).is_ok());
    flip_a_bit(&cluster.data(1).join("catalog/identity"));

    let verified = retried(|| cluster.send(0, "POST", "/versions/1/verify", "text/plain", "")).json();
    let expected = format!("on {}, the node's identity is damaged", cluster.address(1));
    assert!(verified["problems"].to_string().contains(&expected), "{verified}");
    assert_eq!((cluster.get(1, "/readyz").status, metric(&cluster, 1, "catalog_damaged_files")), (503, 1));

    fs::remove_dir(obstacle).unwrap();
    cluster.wait_ready();
    cluster.tessera(&["verify"]);
}

/// Runs `tessera salvage` on the nodes' directories, into the cluster's folder `salvaged`.
pub fn salvage(cluster: &Cluster, nodes: &[usize], options: &[&str]) -> Output {
    let mut command = cluster.command(&["salvage", "--to", &salvaged(cluster)]);
    command.args(nodes.iter().map(|node| cluster.data(*node))).args(options).output().unwrap()
}

pub fn salvaged(cluster: &Cluster) -> String {
    cluster.directory().join("salvaged").display().to_string()
}

#[track_caller]
pub fn assert_says(output: Output, succeeds: bool, expected: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() == succeeds && said.contains(expected), "{}: {said}", output.status);
}

fn asserted(cluster: &Cluster) -> usize {
    let query = "/sparql?query=SELECT%20*%7B?s%20%3Chttp://example.org/p%3E%20?o%7D";
    retried(|| cluster.get(0, query)).json()["results"]["bindings"].as_array().unwrap().len()
}

#[test]
fn every_acknowledged_batch_is_salvaged_with_no_catalog_and_two_disks_gone() {
    let mut old = Cluster::start(TESSERA, 5);
    save_batches(&old, "early", 4);
    old.tessera(&["admin", "rules", "rdfs"]);
    old.tessera(&["run"]);
    let first = old.get(0, "/versions/1").json();
    old.kill(4);
    old.start_node(4, &[("TESSERA_FAILPOINTS", "upload-before-save=crash")]);
    old.wait_ready();
    let files_before = old.files(2);
    assert_eq!(old.put_batch(4, "broken-off", lines(900..901)).status, 0);
    old.wait_for_exit(4);
    // Node 2 is about to lose a record, so a chunk without one would rightly count as a loss there.
    for path in old.files(2).into_iter().filter(|path| !files_before.contains(path)) {
        if fs::read(&path).is_ok_and(|bytes| bytes.starts_with(tessera_rdf::Chunk::MAGIC)) {
            fs::rename(&path, old.data(3).join("files").join(path.file_name().unwrap())).unwrap();
        }
    }
    old.tessera(&["withdraw", "early-1"]);
    let last = retried(|| old.put_batch(0, "last", lines(100..103)));
    stop_all(&mut old);
    (0..5).for_each(|node| fs::remove_dir_all(old.data(node).join("catalog")).unwrap());
    flip_a_bit(&old.data(2).join("history"));

    // A new cluster on these disks would collect the batches.
    old.start_all();
    let init = retried(|| old.send(0, "POST", "/admin/init", "application/json", r#"{"nodes": 5}"#));
    assert!(init.status == 409 && init.text.contains("tessera salvage"), "{init:?}");
    stop_all(&mut old);

    fs::remove_dir_all(old.data(0).join("files")).unwrap();
    assert_says(salvage(&old, &[0], &[]), false, "batch early-0 has a chunk with no good copy");
    assert_says(salvage(&old, &[2, 3, 4], &[]), true, "salvaged 5 of 5 batches");
    let new = Cluster::start(TESSERA, 1);
    new.tessera(&["restore", &salvaged(&old), "--last-seen", "1"]);
    assert_eq!(new.get(0, "/versions/1").json(), first);
    let second = json!({"version": 2, "batches": ["last"], "withdrawn": ["early-1"], "rules": ["rdfs"], "triples": 33});
    let mut restored = new.get(0, "/versions/2").json();
    assert!(restored.as_object_mut().unwrap().remove("published_at").is_some());
    assert_eq!(restored, second);
    assert_eq!((asserted(&new), new.get(0, "/batches/broken-off").status), (33, 404));
    let repeated = new.put_batch(0, "last", lines(100..103));
    assert_eq!((repeated.status, repeated.json()), (200, last.json()));
}

#[test]
fn salvage_says_which_records_are_damaged_and_fails_unless_others_make_up_for_them() {
    let mut old = Cluster::start(TESSERA, 3);
    save_batches(&old, "early", 3);
    let history = old.data(0).join("history");
    let withdrawal_at = fs::metadata(&history).unwrap().len() as usize + 10;
    old.tessera(&["withdraw", "early-1"]);
    old.tessera(&["run"]);
    save_batches(&old, "late", 2);
    stop_all(&mut old);
    let sound = fs::read(&history).unwrap();

    flip_at(&history, |bytes| bytes.len() - 10);
    assert_says(salvage(&old, &[0], &[]), true, "history.copy has them");
    assert_says(salvage(&old, &[0], &[]), true, "salvaged 5 of 5 batches\n");
    fs::remove_dir_all(old.data(0).join("catalog")).unwrap();
    assert_says(salvage(&old, &[0], &[]), false, "has 1 chunks that no record names");

    fs::write(&history, &sound).unwrap();
    flip_a_bit(&history);
    assert_says(salvage(&old, &[0], &[]), false, "batch early-0 is in version 1, but its record is missing");
    assert_says(salvage(&old, &[0, 1], &[]), true, "salvaged 5 of 5 batches\n");

    fs::write(&history, &sound).unwrap();
    flip_at(&history, |_| withdrawal_at);
    assert_says(salvage(&old, &[0], &[]), false, "a batch or a withdrawal may be missing");
    assert_says(salvage(&old, &[0], &["--partial"]), true, "the withdrawal of early-1 is known only from");
    let new = Cluster::start(TESSERA, 1);
    new.tessera(&["restore", &salvaged(&old), "--last-seen", "1"]);
    assert_eq!(new.get(0, "/batches/early-1/withdrawal").status, 200);
}

pub fn copy_folder(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Only three voters see the batch `late`, a withdrawal and version 2. Then all nodes stop, and two of the three are
/// rolled back. Returns the third.
fn roll_back_two_of_five_voters(cluster: &mut Cluster) -> usize {
    cluster.environment.push(("TESSERA_GONE_AFTER".into(), "1h".into()));
    roll_back_two_of_five_voters_after(cluster, |_| {})
}

/// The same, and only the three see what `more` does.
fn roll_back_two_of_five_voters_after(cluster: &mut Cluster, more: fn(&Cluster)) -> usize {
    cluster.start_all();
    cluster.init();
    save_batches(cluster, "early", 2);
    cluster.tessera(&["run"]);
    let disks = [0, 1].map(|node| (cluster.data(node), cluster.data(node).with_extension("old")));
    for (node, (disk, old)) in disks.iter().enumerate() {
        cluster.kill(node);
        copy_folder(disk, old);
        cluster.start_all();
        cluster.wait_ready();
    }
    (3..5).for_each(|node| cluster.kill(node));
    assert_eq!(retried(|| cluster.put_batch(0, "late", lines(100..103))).json()["version"], 2);
    cluster.tessera(&["withdraw", "early-1"]);
    assert!(cluster.tessera(&["run"]).contains("version 2"));
    more(cluster);
    // A withdrawal is acknowledged only once all before it is in the history files.
    cluster.tessera(&["withdraw", "early-1"]);
    stop_all(cluster);
    disks.iter().for_each(|(disk, old)| copy_folder(old, disk));
    2
}

fn start_all_but(cluster: &mut Cluster, nodes: usize, away: usize) {
    (0..nodes).rev().filter(|node| *node != away).for_each(|node| cluster.start_node(node, &[]));
}

/// The same for five voters, who go on by an operator's override.
pub fn go_on_without(cluster: &mut Cluster, away: usize) {
    start_all_but(cluster, 5, away);
    cluster.go_on_without(away);
}

/// Until node 0 says that it waits for `what`, it must not serve.
fn await_waiting_for(cluster: &Cluster, what: &str) {
    wait_until(what, || {
        let answer = cluster.get(0, "/readyz");
        assert_ne!(answer.status, 200, "the cluster goes on from old disks");
        answer.text.contains(what)
    });
}

fn start_the_last_and_find_nothing_lost(mut cluster: Cluster) {
    cluster.start_all();
    assert_eq!(cluster.status(0)["version"], 2);
    assert_eq!(retried(|| cluster.get(0, "/batches/late")).status, 200);
}

#[test]
fn two_old_disks_of_five_lose_nothing_as_the_last_voter_is_awaited() {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    let knowing = roll_back_two_of_five_voters(&mut cluster);
    start_all_but(&mut cluster, 5, knowing);
    await_waiting_for(&cluster, &format!("more of the voters ({})", cluster.address(knowing)));
    start_the_last_and_find_nothing_lost(cluster);
}

#[test]
fn a_node_that_never_voted_keeps_the_others_from_going_on_from_old_disks() {
    let mut cluster = Cluster::stopped(TESSERA, 6);
    let knowing = roll_back_two_of_five_voters(&mut cluster);
    // Every voter answers, but the last of them on an empty disk.
    let aside = cluster.directory().join("aside");
    fs::rename(cluster.data(knowing), &aside).unwrap();
    cluster.start_node(5, &[]);
    wait_until("it answers", || cluster.get(5, "/readyz").text.contains("waiting"));
    cluster.start_all();
    await_waiting_for(&cluster, "those that answer have old disks");
    cluster.kill(knowing);
    copy_folder(&aside, &cluster.data(knowing));
    start_the_last_and_find_nothing_lost(cluster);
}

#[test]
fn a_paused_node_that_has_followed_a_later_group_raises_the_alarm_over_a_purge() {
    let mut cluster = Cluster::start(TESSERA, 6);
    save_batches(&cluster, "early", 1);
    let patch = format!("D {}", lines(0..1));
    assert_eq!(
        retried(|| cluster.send(0, "PUT", "/batches/patch", "application/rdf-patch", &patch)).status,
        201
    );
    cluster.tessera(&["run"]);
    stop_all(&mut cluster);
    let disks = [0, 1, 2, 3, 4].map(|node| (cluster.data(node), cluster.data(node).with_extension("old")));
    disks.iter().for_each(|(disk, old)| copy_folder(disk, old));
    for _ in 0..3 {
        stop_all(&mut cluster);
        cluster.start_all();
        cluster.wait_ready();
    }
    cluster.tessera(&["admin", "purge"]);
    cluster.signal(5, Signal::STOP);
    (0..5).for_each(|node| cluster.kill(node));
    disks.iter().for_each(|(disk, old)| copy_folder(old, disk));
    cluster.start_all();
    assert_eq!(cluster.status(0)["version"], 1);
    cluster.signal(5, Signal::CONT);
    wait_until("the alarm", || cluster.get(0, "/readyz").text.contains("what a purge left of early-0"));
}

/// The cluster goes on without the only node that knows better, and publishes a version 2 of its own.
fn forked() -> (Cluster, usize) {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    let knowing = roll_back_two_of_five_voters(&mut cluster);
    go_on_without(&mut cluster, knowing);
    assert_eq!(retried(|| cluster.put_batch(0, "other", lines(200..205))).json()["version"], 2);
    assert!(cluster.tessera(&["run"]).contains("version 2"));
    assert_eq!(retried(|| cluster.put_batch(0, "pending", lines(300..307))).json()["version"], 3);
    cluster.start_all();
    wait_until("every node raises the alarm", || {
        assert_ne!(cluster.get(knowing, "/batches/late").status, 404, "a node denies what is on its disk");
        (0..5).all(|node| metric(&cluster, node, "lost_history") == 3)
    });
    (cluster, knowing)
}

#[test]
fn history_that_turns_up_too_late_stops_the_cluster_until_it_is_taken_back() {
    let (mut cluster, knowing) = forked();
    // The alarm and the data outlast a restart.
    stop_all(&mut cluster);
    cluster.start_all();
    wait_until("it says why", || cluster.get(0, "/readyz").text.contains("has lost batch late"));
    for path in
        ["/batches/late", "/versions/latest", "/versions/2/triples", "/sparql?query=ASK%7B%7D", "/status"]
    {
        assert_eq!(cluster.get(1, path).status, 503, "{path}");
    }
    assert_eq!(cluster.put_batch(1, "more", lines(0..1)).status, 503);
    assert_eq!(cluster.send(1, "POST", "/runs", "text/plain", "").status, 503);

    let restore = |last_seen| {
        cluster.command(&["restore", &salvaged(&cluster), "--last-seen", last_seen]).output().unwrap()
    };
    assert_says(salvage(&cluster, &[0, 1, 3, 4], &[]), true, "salvaged 4 of 4");
    assert_says(restore("2"), false, "would still lack batch late, the withdrawal of early-1");
    assert_says(salvage(&cluster, &[0, 1, knowing, 3, 4], &[]), true, "--last-seen of at least 2");
    assert_says(restore("1"), false, "at least 2");
    assert_says(restore("4"), true, "sending 1 of 5 batches");

    let record = cluster.get(0, "/versions/latest").json();
    let listed = json!([record["version"], record["batches"], record["withdrawn"]]);
    assert_eq!(listed, json!([5, ["pending", "late"], ["early-1"]]));
    stop_all(&mut cluster);
    cluster.start_all();
    cluster.wait_ready();
    assert_eq!((asserted(&cluster), metric(&cluster, knowing, "lost_history")), (10 + 3 + 5 + 7, 0));
}

#[test]
fn an_operator_may_go_on_without_the_lost_history() {
    let (mut cluster, _) = forked();
    assert_says(salvage(&cluster, &[0], &["--partial"]), true, "of 4 batches");
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "2", "--accept-data-loss"]);
    stop_all(&mut cluster);
    cluster.start_all();
    cluster.wait_ready();
    assert_eq!((asserted(&cluster), cluster.get(0, "/batches/late").status), (20 + 5 + 7, 404));
}

/// Waits for the alarm, and has the cluster take back what `knowing` has and it lacks.
fn take_back(cluster: &mut Cluster, knowing: usize) {
    cluster.start_all();
    wait_until("every node raises the alarm", || {
        (0..5).all(|node| metric(cluster, node, "lost_history") > 0)
    });
    assert_says(salvage(cluster, &[0, 1, knowing, 3, 4], &[]), true, "salvaged 4 of 4");
    cluster.tessera(&["restore", &salvaged(cluster), "--last-seen", "9"]);
}

#[test]
fn a_purge_that_was_lost_is_taken_back_with_what_it_had_deleted() {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    let knowing = roll_back_two_of_five_voters_after(&mut cluster, |cluster| {
        let patch = format!("D {}", lines(0..1));
        assert_eq!(
            retried(|| cluster.send(0, "PUT", "/batches/patch", "application/rdf-patch", &patch)).status,
            201
        );
        cluster.tessera(&["admin", "purge"]);
    });
    go_on_without(&mut cluster, knowing);
    assert_eq!(asserted(&cluster), 20);
    take_back(&mut cluster, knowing);
    assert_eq!(asserted(&cluster), 10 - 1 + 3);
    assert_eq!(retried(|| cluster.send(0, "DELETE", "/batches/early-0", "text/plain", "")).status, 409);
}

#[test]
fn a_purge_does_not_erase_history_that_turns_up_after_it() {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    let knowing = roll_back_two_of_five_voters(&mut cluster);
    cluster.environment.push(("TESSERA_GONE_AFTER".into(), "1s".into()));
    go_on_without(&mut cluster, knowing);
    assert_eq!(retried(|| cluster.put_batch(0, "other", lines(200..205))).status, 201);
    cluster.tessera(&["admin", "purge"]);
    take_back(&mut cluster, knowing);
    assert_eq!(asserted(&cluster), 10 + 5 + 3);
}

/// The cluster goes on without the only node that knows better, which then returns with its directory damaged.
/// `damage` is given that directory, and one that was rolled back.
fn forked_with_a_damaged_witness(damage: impl Fn(&Path, &Path)) -> (Cluster, usize) {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    let knowing = roll_back_two_of_five_voters(&mut cluster);
    damage(&cluster.data(knowing), &cluster.data(0));
    go_on_without(&mut cluster, knowing);
    assert_eq!(retried(|| cluster.get(0, "/batches/late")).status, 404);
    cluster.start_all();
    (cluster, knowing)
}

fn await_alarm(cluster: &Cluster, knowing: usize, about: &str) {
    wait_until("every node raises the alarm", || {
        assert_ne!(cluster.get(knowing, "/batches/late").status, 404, "a node denies what is on its disk");
        (0..5).all(|node| cluster.get(node, "/readyz").text.contains(about))
    });
    assert!(metric(cluster, 0, "lost_history") > 0);
}

#[test]
fn a_late_node_whose_history_file_is_gone_still_brings_the_batch_back() {
    let (cluster, knowing) =
        forked_with_a_damaged_witness(|disk, _| fs::remove_file(disk.join("history")).unwrap());
    await_alarm(&cluster, knowing, "has lost batch late");
    assert_says(salvage(&cluster, &[0, 1, 2, 3, 4], &[]), true, "salvaged 3 of 3");
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "2"]);
    assert_eq!(asserted(&cluster), 10 + 3);
}

#[test]
fn a_late_node_with_no_record_of_a_batch_raises_the_alarm_over_its_chunk() {
    let (cluster, knowing) = forked_with_a_damaged_witness(|disk, old| {
        fs::remove_dir_all(disk.join("catalog")).unwrap();
        fs::copy(old.join("history"), disk.join("history")).unwrap();
    });
    await_alarm(&cluster, knowing, "has lost the upload in the files");
    assert_says(salvage(&cluster, &[0, 1, 2, 3, 4], &[]), true, "has 1 chunks that no record names");
    let mut restore = cluster.command(&["restore", &salvaged(&cluster), "--last-seen", "2"]);
    assert_says(restore.output().unwrap(), false, "would still lack the upload");
    assert!(restore.arg("--accept-data-loss").status().unwrap().success());
    cluster.wait_ready();
}

#[test]
fn a_late_node_with_nothing_but_its_chunks_raises_the_alarm() {
    let (cluster, knowing) = forked_with_a_damaged_witness(|disk, _| {
        fs::remove_dir_all(disk.join("catalog")).unwrap();
        fs::remove_file(disk.join("history")).unwrap();
    });
    await_alarm(&cluster, knowing, "has lost the upload in the files");
}

#[test]
fn a_chunk_of_another_cluster_stops_nobody_and_is_not_collected() {
    let (mut other, mut cluster, knowing) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 1), 1);
    // A restart skips the ids of jobs that name the other's files.
    cluster.kill(0);
    cluster.start_all();
    save_batches(&other, "foreign", 1);
    save_batches(&cluster, "own", 1);
    stop_all(&mut other);
    fs::create_dir(cluster.data(knowing)).unwrap();
    copy_folder(&other.data(0).join("files"), &cluster.data(knowing).join("files"));
    cluster.kill(0);
    cluster.set_seeds(2);
    cluster.start_node(knowing, &[]);
    cluster.start_all();
    cluster.wait_ready();
    wait_until("it says so", || cluster.log(knowing).contains("keeping a chunk"));
    // Garbage that is newer than the chunk has gone.
    let garbage = cluster.data(knowing).join("files/0-999");
    fs::write(&garbage, "").unwrap();
    wait_until("garbage is collected", || !garbage.exists());
    let log = cluster.log(knowing);
    let line = log.lines().find(|line| line.contains("keeping a chunk")).unwrap();
    let is_named = |path: &PathBuf| line.contains(path.file_name().unwrap().to_str().unwrap());
    assert!(cluster.files(knowing).iter().any(is_named), "{line}");
}
