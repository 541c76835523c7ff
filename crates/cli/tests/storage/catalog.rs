//! Damage to the catalog's own files, and what a salvage makes of them.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::json;
use tessera_testkit::cluster::{Cluster, retried, wait_until};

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
    let mut command = cluster.command(&["salvage", "--accept-old-disks", "--to", &salvaged(cluster)]);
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

pub fn asserted(cluster: &Cluster) -> usize {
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

pub fn start_all_but(cluster: &mut Cluster, nodes: usize, away: usize) {
    (0..nodes).rev().filter(|node| *node != away).for_each(|node| cluster.start_node(node, &[]));
}

/// The same for five voters, who go on by an operator's override.
pub fn go_on_without(cluster: &mut Cluster, away: usize) {
    start_all_but(cluster, 5, away);
    cluster.go_on_without(away);
}
