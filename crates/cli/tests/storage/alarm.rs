//! What counts as lost history, and what does not.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::Stdio;

use serde_json::json;
use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::catalog::{assert_says, copy_folder, go_on_without, metric, salvage, salvaged, stop_all};
use crate::{TESSERA, lines, save_batches};

const KNOWING: usize = 4;

fn restart(cluster: &mut Cluster) {
    stop_all(cluster);
    cluster.start_all();
    cluster.wait_ready();
}

/// Two batches in version 1, and the withdrawal of the second.
fn started() -> Cluster {
    let cluster = Cluster::start(TESSERA, 5);
    save_batches(&cluster, "early", 2);
    cluster.tessera(&["run"]);
    cluster.tessera(&["withdraw", "early-1"]);
    cluster
}

/// Four nodes go on from their disks of before `lost`. The fifth is away, and has all chunks.
fn lose(cluster: &mut Cluster, lost: impl Fn(&mut Cluster)) {
    stop_all(cluster);
    let disks = [0, 1, 2, 3].map(|node| (cluster.data(node), cluster.data(node).with_extension("old")));
    disks.iter().for_each(|(disk, old)| copy_folder(disk, old));
    restart(cluster);
    cluster.tessera(&["admin", "copies", "--batch", "5"]);
    wait_until("the copies are made", || metric(cluster, 0, "under_replicated_files") == 0);
    lost(cluster);
    stop_all(cluster);
    disks.iter().for_each(|(disk, old)| copy_folder(old, disk));
    go_on_without(cluster, KNOWING);
}

#[track_caller]
fn await_alarm(cluster: &mut Cluster, about: &str) {
    cluster.start_all();
    wait_until(about, || {
        let answer = cluster.get(KNOWING, "/status");
        assert_ne!(answer.status, 200, "no alarm is raised over {about}");
        answer.text.contains(about)
    });
}

/// Salvages from these nodes and restores. A restart must then raise no new alarm.
#[track_caller]
fn take_back(cluster: &mut Cluster, nodes: &[usize], options: &[&str]) {
    _ = fs::remove_dir_all(salvaged(cluster));
    assert_says(salvage(cluster, nodes, &["--partial"]), true, "salvaged");
    let restore = cluster.command(&["restore", &salvaged(cluster)]).args(options).output().unwrap();
    assert_says(restore, true, "sending");
    restart(cluster);
}

fn set_rules(cluster: &Cluster, name: &str) {
    cluster.tessera(&["admin", "rules", name]);
}

#[track_caller]
fn assert_rules(cluster: &Cluster, name: &str) {
    assert_eq!(retried(|| cluster.get(0, "/versions/latest")).json()["rules"], json!([name]));
}

#[test]
fn a_lost_change_of_rules_raises_the_alarm_and_is_taken_back() {
    let mut cluster = started();
    // That the cluster has had these rules before does not make the change known.
    ["rdfs", "owl-horst"].iter().for_each(|name| set_rules(&cluster, name));
    lose(&mut cluster, |cluster| set_rules(cluster, "rdfs"));
    await_alarm(&mut cluster, "a change of rules");
    assert_says(salvage(&cluster, &[0, 1, 2, 3], &["--partial"]), true, "salvaged");
    let restore = cluster.command(&["restore", &salvaged(&cluster), "--last-seen", "5"]).output().unwrap();
    assert_says(restore, false, "would still lack a change of rules");

    assert_says(salvage(&cluster, &[0, 1, 2, 3, KNOWING], &[]), true, "salvaged");
    let new = Cluster::start(TESSERA, 1);
    new.tessera(&["restore", &salvaged(&cluster), "--last-seen", "5"]);
    assert_rules(&new, "rdfs");
    take_back(&mut cluster, &[KNOWING], &["--last-seen", "5"]);
    assert_rules(&cluster, "rdfs");
}

#[test]
fn rules_that_were_set_after_the_loss_or_for_the_restore_stay() {
    for for_the_restore in [false, true] {
        let mut cluster = started();
        lose(&mut cluster, |cluster| ["owl-rl", "owl-el"].iter().for_each(|name| set_rules(cluster, name)));
        if !for_the_restore {
            set_rules(&cluster, "rdfs");
        }
        await_alarm(&mut cluster, "a change of rules");
        let options = ["--last-seen", "5", "--rules", "rdfs"];
        take_back(&mut cluster, &[0, KNOWING], &options[..if for_the_restore { 4 } else { 2 }]);
        assert_rules(&cluster, "rdfs");
    }
}

#[test]
fn rules_that_both_sides_have_set_stay() {
    let mut cluster = started();
    lose(&mut cluster, |cluster| ["rdfs", "owl-el"].iter().for_each(|name| set_rules(cluster, name)));
    set_rules(&cluster, "rdfs");
    await_alarm(&mut cluster, "a change of rules");
    take_back(&mut cluster, &[KNOWING], &["--last-seen", "5"]);
    assert_rules(&cluster, "rdfs");
}

#[test]
fn a_salvage_of_both_sides_of_a_second_fork_has_the_rules_that_were_set_last() {
    let mut cluster = started();
    lose(&mut cluster, |cluster| set_rules(cluster, "owl-el"));
    set_rules(&cluster, "owl-rl");
    await_alarm(&mut cluster, "a change of rules");
    take_back(&mut cluster, &[KNOWING], &["--last-seen", "5"]);

    lose(&mut cluster, |cluster| set_rules(cluster, "rdfs"));
    await_alarm(&mut cluster, "a change of rules");
    stop_all(&mut cluster);
    fs::remove_dir_all(salvaged(&cluster)).unwrap();
    assert_says(salvage(&cluster, &[0, 1, 2, 3, KNOWING], &["--partial"]), true, "salvaged");
    let new = Cluster::start(TESSERA, 1);
    new.tessera(&["restore", &salvaged(&cluster), "--last-seen", "10"]);
    assert_rules(&new, "rdfs");
}

#[test]
fn a_version_of_the_same_number_and_size_under_other_rules_raises_the_alarm() {
    let mut cluster = started();
    lose(&mut cluster, |cluster| {
        cluster.tessera(&["run"]);
        // This is acknowledged only once the version is in the history files.
        cluster.tessera(&["withdraw", "early-1"]);
    });
    let none = cluster.directory().join("none.n3");
    fs::write(&none, "{ ?s <x:p> ?o } => { ?s <x:q> ?o } .").unwrap();
    cluster.tessera(&["admin", "rules", "owl-horst", none.to_str().unwrap()]);
    cluster.tessera(&["run"]);
    await_alarm(&mut cluster, "version 2");
}

fn is_erased(cluster: &Cluster) -> bool {
    !retried(|| cluster.get(0, "/batches/early-1/content")).text.contains("example.org")
}

#[test]
fn a_lost_purge_raises_the_alarm_though_a_run_has_published_the_same() {
    let mut cluster = started();
    lose(&mut cluster, |cluster| drop(cluster.tessera(&["admin", "purge"])));
    cluster.tessera(&["run"]);
    assert!(!is_erased(&cluster));
    await_alarm(&mut cluster, "what a purge left of early-1");
    take_back(&mut cluster, &[KNOWING], &["--last-seen", "5"]);
    assert!(is_erased(&cluster));
}

#[test]
fn a_lost_purge_raises_the_alarm_after_a_restore_that_has_passed_its_version() {
    let mut cluster = started();
    let [before, after] = ["before", "after"].map(|name| cluster.directory().join(name));
    lose(&mut cluster, |cluster| {
        save_batches(cluster, "late", 1);
        cluster.kill(KNOWING);
        copy_folder(&cluster.data(KNOWING), &before);
        cluster.start_all();
        cluster.wait_ready();
        cluster.tessera(&["admin", "purge"]);
    });
    fs::rename(cluster.data(KNOWING), &after).unwrap();
    fs::rename(before, cluster.data(KNOWING)).unwrap();
    await_alarm(&mut cluster, "batch late-0");
    take_back(&mut cluster, &[KNOWING], &["--last-seen", "10"]);
    assert!(!is_erased(&cluster));

    cluster.kill(KNOWING);
    copy_folder(&after, &cluster.data(KNOWING));
    await_alarm(&mut cluster, "the purge of version 2");
    take_back(&mut cluster, &[KNOWING], &["--last-seen", "11"]);
    assert!(is_erased(&cluster));
}

/// The upload's job is still open when all nodes stop, so no record could say that it made no batch.
#[test]
fn the_chunk_of_a_failed_upload_is_no_lost_history_while_either_history_file_is_whole() {
    for (file, is_cut) in [("history", false), ("catalog/history.copy", false), ("history", true)] {
        let mut cluster = started();
        lose(&mut cluster, |cluster| {
            save_batches(cluster, "late", 1);
            cluster.kill(0);
            cluster.start_node(0, &[("TESSERA_FAILPOINTS", "upload-before-save=crash")]);
            cluster.wait_ready();
            assert_eq!(cluster.put_batch(0, "broken-off", lines(900..901)).status, 0);
            cluster.wait_for_exit(0);
        });
        let path = cluster.data(KNOWING).join(file);
        match is_cut {
            true => fs::write(&path, &fs::read(&path).unwrap()[..100]).unwrap(),
            false => fs::remove_file(path).unwrap(),
        }
        await_alarm(&mut cluster, "batch late-0");
        take_back(&mut cluster, &[KNOWING], &["--last-seen", "5"]);
    }
}

#[test]
fn a_node_whose_history_files_are_both_older_than_their_note_reports_its_chunks() {
    let mut cluster = started();
    let files = ["history", "catalog/history.copy"].map(|it| cluster.data(KNOWING).join(it));
    stop_all(&mut cluster);
    let old = fs::read(&files[0]).unwrap();
    restart(&mut cluster);
    lose(&mut cluster, |cluster| save_batches(cluster, "late", 1));
    files.iter().for_each(|file| fs::write(file, &old).unwrap());
    let salvage = salvage(&cluster, &[KNOWING], &[]);
    await_alarm(&mut cluster, "the upload in the files");
    assert_says(salvage, false, "chunks that no record names");
}

/// The scrub wants to write the replaced file again, which a folder in the place of its draft prevents. Returns that folder.
fn block_history_file(cluster: &Cluster, node: usize) -> PathBuf {
    // A node is ready before it has first written the file. On three nodes, this is acknowledged only once each has.
    set_rules(cluster, "owl-horst");
    let [history, same, obstacle] =
        ["history", "same", "history.draft"].map(|it| cluster.data(node).join(it));
    fs::create_dir(&obstacle).unwrap();
    fs::copy(&history, &same).and_then(|_| fs::rename(same, history)).unwrap();
    wait_until("it cannot be written", || cluster.log(node).contains("cannot be written again"));
    obstacle
}

#[test]
fn a_change_is_not_acknowledged_while_only_two_machines_can_write_their_history_files() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 1);
    let obstacle = block_history_file(&cluster, 2);
    let save = || cluster.put_batch(0, "late", lines(100..103));
    let withdraw = || cluster.send(0, "DELETE", "/batches/early-0", "text/plain", "");
    assert_eq!([save(), withdraw(), withdraw()].map(|answer| answer.status), [503; 3]);
    fs::remove_dir(obstacle).unwrap();
    assert!(retried(save).status < 300 && retried(withdraw).status == 202);
    assert_says(salvage(&cluster, &[2], &[]), true, "salvaged 2 of 2");

    cluster.kill(2);
    wait_until("the node counts as down", || metric(&cluster, 0, "nodes_up") == 2);
    wait_until("a withdrawal says why it waits", || {
        let answer = cluster.send(0, "DELETE", "/batches/late", "text/plain", "");
        assert_eq!(answer.status, 503);
        answer.text.contains("only 2 of 3 machines")
    });
}

#[test]
fn no_setting_is_acknowledged_before_a_salvage_would_find_it() {
    let cluster = Cluster::start(TESSERA, 1);
    let obstacle = block_history_file(&cluster, 0);
    let settings = [
        ("revoked/leaver", ""),
        ("versions-kept", "7"),
        ("changes-kept", "60"),
        ("copies", r#"{"batch": 1}"#),
    ];
    let set = |(name, value)| cluster.send(0, "PUT", &format!("/admin/{name}"), "application/json", value);
    assert_eq!(settings.map(|it| set(it).status), [503; 4]);
    fs::remove_dir(obstacle).unwrap();
    assert_eq!(settings.map(|it| retried(|| set(it)).status), [200; 4]);
}

#[test]
fn an_update_that_is_on_record_is_not_acknowledged_with_only_two_history_files() {
    let cluster = Cluster::start(TESSERA, 3);
    let obstacle = block_history_file(&cluster, 2);
    let headers = [("content-type", "application/sparql-update"), ("tessera-batch", "copy")];
    let text = b"INSERT { <a:s> <a:p> <a:o> } WHERE {}";
    let update = || request("POST", &cluster.url(0, "/sparql?wait=false"), &headers, text);
    wait_until("it is on record", || {
        assert_eq!(update().status, 503);
        cluster.get(0, "/batches/copy").status == 200
    });
    assert_eq!(update().status, 503);
    fs::remove_dir(obstacle).unwrap();
    assert_eq!(retried(update).status, 202);
}

#[test]
fn a_file_that_is_on_record_is_not_called_saved_with_only_two_history_files() {
    let cluster = Cluster::start(TESSERA, 3);
    let (obstacle, file) = (block_history_file(&cluster, 2), cluster.directory().join("file.nt"));
    fs::write(&file, lines(0..3)).unwrap();
    let arguments = ["ingest", file.to_str().unwrap()];
    for _ in ["the first command", "its repetition"] {
        let mut ingest = cluster.command(&arguments).stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(ingest.stderr.take().unwrap()).lines().map(Result::unwrap);
        let waits = said.any(|line| line.contains("only 2 of 3 machines"));
        _ = (ingest.kill(), ingest.wait());
        assert!(waits);
    }
    fs::remove_dir(obstacle).unwrap();
    cluster.tessera(&arguments);
    assert_eq!(cluster.status(0)["batches"], 1);
}

#[test]
fn the_retry_of_an_acknowledged_batch_is_answered_though_its_node_is_one_of_three_and_down() {
    let mut cluster = Cluster::start(TESSERA, 3);
    let first = retried(|| cluster.put_batch(2, "batch", lines(0..3))).json();
    cluster.kill(2);
    for node in [0, 1] {
        let again = retried(|| cluster.put_batch(node, "batch", lines(0..3)));
        assert_eq!((again.status, again.json()), (200, first.clone()));
    }
}
