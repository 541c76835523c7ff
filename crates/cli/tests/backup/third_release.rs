//! What release 0.3 has left behind opens whole. `data-0.3/make.py` tells the stories of these data directories and backups.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{TESSERA, files, get, refused};

/// Those of the `purged` story. One of them does not vote.
const NODES: usize = 6;

/// A cluster of which nothing runs yet, on the data directories of a story.
fn unpacked(story: &str, nodes: usize) -> Cluster {
    unpacked_from("0.3", story, nodes)
}

pub fn unpacked_from(release: &str, story: &str, nodes: usize) -> Cluster {
    let mut cluster = Cluster::stopped(TESSERA, nodes);
    cluster.set_seeds(nodes.min(3));
    let archive = format!("{}/tests/data-{release}/{story}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    fs::create_dir(old(&cluster, "")).unwrap();
    let mut tar = Command::new("tar");
    assert!(
        tar.args(["--no-same-owner", "-xzf", &archive, "-C", &old(&cluster, "")]).status().unwrap().success()
    );
    (0..nodes).for_each(|node| put(&cluster, &format!("node-{node}"), node));
    cluster
}

/// The path of something in the story's archive.
pub fn old(cluster: &Cluster, name: &str) -> String {
    cluster.directory().join("old").join(name).display().to_string()
}

pub fn put(cluster: &Cluster, name: &str, node: usize) {
    _ = fs::remove_dir_all(cluster.data(node));
    let mut copy = Command::new("cp");
    assert!(copy.args(["-rT", &old(cluster, name)]).arg(cluster.data(node)).status().unwrap().success());
}

pub fn start(cluster: &mut Cluster) {
    cluster.start_all();
    cluster.wait_ready();
}

/// The status and text that release 0.3 gave for each path.
pub fn answers(cluster: &Cluster) -> BTreeMap<String, (u16, String)> {
    let mut answers: BTreeMap<String, _> =
        serde_json::from_slice(&fs::read(old(cluster, "answers.json")).unwrap()).unwrap();
    // Release 0.4 ignored that parameter, so the answer says nothing of the dataset.
    answers.remove("/versions/latest/triples?dataset=genes");
    answers
}

/// Objects may have gained members.
fn is_within(old: &Value, new: &Value) -> bool {
    /// With these, 0.3 kept the labels of blank nodes apart. They say nothing of the data.
    const UNUSED: [&str; 3] = ["shared_nodes", "labelled_nodes", "last_known"];
    match (old, new) {
        (Value::Object(old), _) => old
            .iter()
            .filter(|(name, _)| !UNUSED.contains(&name.as_str()))
            .all(|(key, it)| key == "revision" || is_within(it, &new[key])),
        (Value::Array(old), Value::Array(new)) => {
            old.len() == new.len() && old.iter().zip(new).all(|(old, new)| is_within(old, new))
        }
        _ => old == new,
    }
}

fn sorted(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

#[track_caller]
pub fn assert_answers(cluster: &Cluster, expected: impl IntoIterator<Item = (String, (u16, String))>) {
    let nodes = cluster.running().into_iter().cycle();
    for ((path, (status, text)), node) in expected.into_iter().zip(nodes) {
        let answer = retried(|| cluster.get(node, &path));
        assert_eq!(answer.status, status, "{path}: {}", answer.text);
        match serde_json::from_str(&text) {
            _ if status != 200 => {}
            Ok(json) => assert!(is_within(&json, &answer.json()), "{path}: {}\nand not {text}", answer.text),
            Err(_) => assert_eq!(sorted(&answer.text), sorted(&text), "{path}"),
        }
    }
}

/// What release 0.3 had as the latest version of a story, in both forms.
pub fn last_closure(cluster: &Cluster) -> [(String, (u16, String)); 2] {
    let answers = answers(cluster);
    let version = &serde_json::from_str::<Value>(&answers["/versions/latest"].1).unwrap()["version"];
    ["triples", "triples?form=canonical"]
        .map(|it| (format!("/versions/latest/{it}"), answers[&format!("/versions/{version}/{it}")].clone()))
}

/// The `restored` story has published the batch and the withdrawal that the `purged` one left waiting.
fn assert_goes_on(cluster: &Cluster) {
    cluster.tessera(&["run"]);
    assert_answers(cluster, last_closure(&unpacked("restored", 1)));
    cluster.tessera(&["verify"]);
}

/// The catalog's files that are still in the encoding of data format 13. That is the first byte of each value.
fn unconverted(data: &Path) -> Vec<PathBuf> {
    let mut paths = files(data.join("catalog"));
    paths.extend(["history", "history.end"].map(|name| data.join(name)));
    // A file of records starts with a zero and a byte of their framing.
    paths.retain(|path| matches!(fs::read(path).unwrap_or_default()[..], [1, ..] | [0, _, 1, ..]));
    paths
}

fn assert_converted(cluster: &Cluster) {
    for data in cluster.running().into_iter().map(|node| cluster.data(node)) {
        wait_until("all is converted", || unconverted(&data).is_empty());
        assert!(!fs::read_to_string(data.join("FORMAT")).unwrap().contains("13"));
    }
}

#[test]
fn every_batch_record_kept_version_and_change_is_found_and_again_after_a_restart() {
    for (story, nodes) in [("purged", NODES), ("restored", 1), ("forked", 3)] {
        let mut cluster = unpacked(story, nodes);
        assert!(unconverted(&cluster.data(0)).len() >= 5);
        for _ in 0..2 {
            (cluster.running().into_iter()).for_each(|node| cluster.kill(node));
            start(&mut cluster);
            assert_answers(&cluster, answers(&cluster));
            assert_converted(&cluster);
        }
        cluster.tessera(&["verify"]);
        if story == "purged" {
            assert_goes_on(&cluster);
        }
    }
}

#[test]
fn damage_to_old_files_is_borne_as_before() {
    let mut cluster = unpacked("purged", NODES);
    for node in 0..NODES {
        let is_log = |path: &PathBuf| path.extension().is_some_and(|it| it == "seat");
        let logs = files(cluster.data(node).join("catalog")).into_iter().filter(is_log);
        let others = ["history", "catalog/identity"].map(|name| cluster.data(node).join(name));
        for path in logs.chain(others) {
            let mut bytes = fs::read(&path).unwrap();
            let middle = bytes.len() / 2;
            match is_log(&path) && node > 0 {
                // A record that was torn as it was appended.
                true => bytes.extend([0, 9, 1, 7]),
                false => bytes[middle] ^= 4,
            }
            fs::write(path, bytes).unwrap();
        }
    }
    start(&mut cluster);
    assert_answers(&cluster, answers(&cluster));
}

/// So that the next release need not know what this one's commands do.
#[test]
fn a_node_that_is_stopped_leaves_no_command_in_its_log() {
    let mut cluster = unpacked("restored", 1);
    start(&mut cluster);
    cluster.tessera(&["withdraw", "late"]);
    cluster.tessera(&["run"]);
    let has_command = |cluster: &Cluster| {
        let contents = files(cluster.data(0).join("catalog")).into_iter().flat_map(fs::read);
        contents.flatten().collect::<Vec<_>>().windows(8).any(|word| word == b"StartRun")
    };
    assert!(has_command(&cluster));
    let export = cluster.tessera(&["export"]);
    cluster.signal(0, Signal::TERM);
    assert!(cluster.wait_for_exit(0).success() && !has_command(&cluster));
    start(&mut cluster);
    assert_eq!(sorted(&cluster.tessera(&["export"])), sorted(&export));
}

#[test]
fn a_crash_at_any_step_of_the_conversion_loses_nothing() {
    // The two files of the identity, the log, the same again for the new group of voters, and the two history files.
    for step in 1..=8 {
        let mut cluster = unpacked("restored", 1);
        // The history is converted beside the founding, so it is held back until its turn.
        let failpoints = match step {
            ..=6 => format!("catalog-before-rename=crash@{step},history-before-rename=sleep:3600000"),
            _ => format!("history-before-rename=crash@{}", step - 6),
        };
        cluster.start_node(0, &[("TESSERA_FAILPOINTS", &failpoints)]);
        assert_eq!(cluster.wait_for_exit(0).code(), None);
        assert!(!unconverted(&cluster.data(0)).is_empty(), "step {step} is one of the conversion");
        start(&mut cluster);
        assert_answers(&cluster, answers(&cluster));
        assert_converted(&cluster);
    }
}

#[test]
fn voters_and_others_may_crash_at_different_steps() {
    let mut cluster = unpacked("purged", NODES);
    for node in 0..NODES {
        let failpoint = format!("catalog-before-rename=crash@{}", 1 + node % 2);
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", &failpoint)]);
        assert_eq!(cluster.wait_for_exit(node).code(), None);
    }
    start(&mut cluster);
    assert_answers(&cluster, answers(&cluster));
    assert_converted(&cluster);
}

#[test]
fn old_disks_that_come_back_after_the_upgrade_catch_up_or_stay_out() {
    let mut cluster = unpacked("purged", NODES);
    start(&mut cluster);
    assert_goes_on(&cluster);
    for (name, node) in [("before-the-purge", 1), ("node-5", 5)] {
        cluster.kill(node);
        put(&cluster, name, node);
        let chunks = Vec::from_iter(cluster.files(node).into_iter().filter(|path| has_secret(path)));
        assert!(node == 5 || !chunks.is_empty());
        start(&mut cluster);
        assert!(!chunks.iter().any(|path| path.exists()), "it has erased before it is ready");
        assert_converted(&cluster);
        assert_goes_on(&cluster);
    }
    put(&cluster, "removed", NODES);
    cluster.start_node(NODES, &[]);
    wait_until("it is turned away", || cluster.log(NODES).contains("was removed from the cluster"));
}

fn has_secret(path: &Path) -> bool {
    // Every file ends in a trailer of 16 bytes.
    let file = fs::read(path).unwrap();
    let chunk = tessera_rdf::Chunk::decode(&file[..file.len() - 16]).unwrap_or_default();
    chunk.terms.iter().any(|term| term.ends_with(b"/secret>"))
}

#[test]
fn its_backup_refills_its_batches_when_every_file_is_lost() {
    let mut cluster = unpacked("purged", NODES);
    (0..NODES).flat_map(|node| cluster.files(node)).for_each(|path| fs::remove_file(path).unwrap());
    start(&mut cluster);
    assert!(cluster.tessera(&["restore", &old(&cluster, "backup")]).starts_with("refilled"));
    assert_goes_on(&cluster);
}

#[test]
fn a_backup_and_a_salvage_of_old_directories_are_restored() {
    let (source, restored) = (unpacked("purged", NODES), unpacked("restored", 1));
    let salvaged = old(&source, "salvaged");
    let mut salvage = source.command(&["salvage", "--accept-old-disks", "--to", &salvaged]);
    assert!(salvage.args((0..NODES).map(|node| source.data(node))).status().unwrap().success());
    assert!(unconverted(&source.data(0)).len() >= 5, "a salvage only reads");
    for place in [old(&source, "backup"), salvaged] {
        let new = Cluster::start(TESSERA, 1);
        new.tessera(&["restore", &place, "--last-seen", "20"]);
        let is_kept = |path: &String| path.starts_with("/batches/") || path.starts_with("/versions/");
        assert_answers(&new, answers(&restored).into_iter().filter(|(path, _)| is_kept(path)));
    }
}

#[test]
fn an_alarm_of_lost_history_outlasts_the_upgrade_until_a_salvage_is_restored() {
    for by_old_release in [true, false] {
        let mut cluster = unpacked("forked", 3);
        (0..3).for_each(|node| put(&cluster, &format!("alarm-{node}"), node));
        cluster.start_all();
        wait_until("the alarm is raised", || {
            cluster.get(0, "/versions/latest").text.contains("batch theirs")
        });
        let place = old(&cluster, if by_old_release { "salvage" } else { "new-salvage" });
        if !by_old_release {
            let mut salvage = cluster.command(&["salvage", "--accept-old-disks", "--to", &place]);
            assert!(salvage.args((0..3).map(|node| cluster.data(node))).status().unwrap().success());
        }
        refused(&cluster, &["restore", &place, "--last-seen", "1"], 2, "at least 2");
        cluster.tessera(&["restore", &place, "--last-seen", "5"]);
        assert_eq!(get(&cluster, "/versions/latest")["version"], 6);
        let is_of_it = |path: &String| path == "/versions/6" || path.starts_with("/versions/6/triples");
        assert_answers(&cluster, answers(&cluster).into_iter().filter(|(path, _)| is_of_it(path)));
    }
}
