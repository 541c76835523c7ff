//! Disks that have lost the catalog's history.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::catalog::{
    assert_says, asserted, copy_folder, go_on_without, metric, salvage, salvaged, start_all_but, stop_all,
};
use crate::{TESSERA, lines, save_batches};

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

#[test]
fn a_draft_that_came_and_went_in_a_lost_history_holds_up_no_purge() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    cluster.environment.push(("TESSERA_COLLECT_AFTER".into(), "1h".into()));
    cluster.start_all();
    cluster.init();
    save_batches(&cluster, "early", 1);
    cluster.copy_disks(&[0, 1]);
    cluster.wait_ready();
    let before = cluster.files(2);
    assert_eq!(retried(|| cluster.put_batch(0, "tried?draft=trial", lines(100..103))).status, 201);
    cluster.tessera(&["draft", "discard", "trial"]);
    let chunk = cluster.files(2).into_iter().find(|it| !before.contains(it)).unwrap();
    // The node writes its history file anew, without the draft.
    cluster.kill(2);
    cluster.start_all();
    cluster.wait_ready();

    cluster.start_on_copied_disks(&[0, 1]);
    cluster.go_on_without(2);
    cluster.wait_ready();
    cluster.start_all();
    cluster.wait_ready();
    assert!(chunk.exists());
    let mut purge = cluster.command(&["admin", "purge"]).spawn().unwrap();
    wait_until("the purge has ended, or waits for an operator", || {
        purge.try_wait().unwrap().is_some() || cluster.log(2).contains("so the purge waits")
    });
    _ = purge.kill();
    assert!(purge.wait().unwrap().success() && !chunk.exists());
}
