//! Backups of real clusters, restored into others.

mod archive;
mod archive_faults;
mod buckets;
mod clones;
mod disks;
mod erased;
mod fifth_release;
mod folds;
mod fourth_release;
mod holding;
mod killed;
mod older_erasures;
mod places;
mod repeats;
mod replays;
mod rivals;
mod sixth_release;
mod third_release;
mod upgrade;
mod waiting;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde_json::{Value, json};
use tessera_generate::{Graph, Part};
use tessera_testkit::cluster::{Cluster, retried, wait_until};

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");

/// A link that would change the closure if its withdrawal were forgotten.
const MISTAKE: &str = "<a:x> <http://www.w3.org/2002/07/owl#sameAs> <a:y> .\n";
const FACTS: &str = "<a:x> <a:p> _:b .\n_:b <a:p> <a:y> .\n";
/// An id that is awkward in URLs and in paths, and the same within a URL.
const ODD_ID: [&str; 2] = ["../é ?%", "..%2F%C3%A9%20%3F%25"];

fn save(cluster: &Cluster, id: &str, text: impl AsRef<[u8]>) -> (u16, Value) {
    let answer = retried(|| cluster.put_batch(0, id, &text));
    (answer.status, answer.json())
}

fn get(cluster: &Cluster, path: &str) -> Value {
    retried(|| cluster.get(0, path)).json()
}

/// Runs a command that must fail with `status`, and say `complaint`.
#[track_caller]
fn refused(cluster: &Cluster, arguments: &[&str], status: i32, complaint: &str) {
    let output = cluster.command(arguments).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(status) && said.contains(complaint), "{}: {said}", output.status);
}

fn crash_at(cluster: &Cluster, failpoint: &str, arguments: &[&str]) {
    let mut command = cluster.command(arguments);
    let output = command.env("TESSERA_FAILPOINTS", format!("{failpoint}=crash")).output().unwrap();
    assert_eq!(output.status.code(), None, "{output:?}");
}

/// Backs up, and returns what the command said about it.
fn back_up(cluster: &Cluster, arguments: &[&str]) -> String {
    let output = cluster.command(&["backup"]).args(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn files(folder: impl AsRef<Path>) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

/// Backs up three nodes with some history to `place`, and restores that into two.
fn there_and_back(place: &str, environment: &[(String, String)]) {
    let [mut old, mut new] = [3, 2].map(|nodes| Cluster::start(TESSERA, nodes));
    old.environment.extend_from_slice(environment);
    new.environment.extend_from_slice(environment);
    let mut generated = Vec::new();
    Graph::new(20_000, 0).write(0, Part::WHOLE, &mut generated).unwrap();
    let batches = [
        ("generated", &generated[..]),
        (ODD_ID[1], FACTS.as_bytes()),
        ("early", MISTAKE.as_bytes()),
        ("empty", b""),
    ];
    batches.iter().for_each(|(id, text)| drop(save(&old, id, text)));

    // The first backup is taken while a run is asked for, and may see either side of it.
    let mut run = old.command(&["run"]).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    assert!(back_up(&old, &[place]).contains("copied 4 of 4 batches"));
    assert!(run.wait().unwrap().success());
    old.tessera(&["withdraw", "early"]);
    old.tessera(&["admin", "rules", "rdfs", "equality"]);
    save(&old, "late", MISTAKE);
    old.tessera(&["run"]);
    old.tessera(&["withdraw", "late"]);
    save(&old, "pending", "<a:z> <a:p> <a:z> .\n");
    old.kill(2);
    assert!(back_up(&old, &[place]).contains("copied 2 of 6 batches"));
    old.start_all();
    old.wait_ready();
    old.tessera(&["run"]);

    refused(&new, &["restore", place], 2, "ends at version 2");
    refused(&new, &["restore", place, "--last-seen", "1"], 2, "at least 2");
    refused(&old, &["restore", place, "--last-seen", "7"], 2, "only an empty cluster");
    refused(&new, &["backup", place], 2, "another place");
    for _ in 0..2 {
        assert!(new.tessera(&["restore", place, "--last-seen", "7"]).contains("as version 8"));
    }
    assert_eq!(new.tessera(&["verify"]), old.tessera(&["verify"]), "the fingerprints");

    for path in ["/versions/0", "/versions/1", "/versions/2", "/batches/late", "/batches/early/withdrawal"] {
        assert_eq!(get(&new, path), get(&old, path), "{path}");
    }
    let mut first = get(&old, "/versions/3");
    let latest = get(&new, "/versions/latest");
    assert!(latest["published_at"].as_str() > first["published_at"].as_str());
    (first["version"], first["published_at"]) = (8.into(), latest["published_at"].clone());
    assert_eq!(latest, first);
    for (path, status) in
        [("/versions/2/triples", 410), ("/versions/3", 410), ("/versions/7", 410), ("/versions/9", 404)]
    {
        assert_eq!(get(&new, path)["status"], status, "{path}");
    }
    for (id, text) in batches {
        assert_eq!(save(&new, id, text), (200, get(&old, &format!("/batches/{id}"))));
    }
    assert_eq!(save(&new, "early", FACTS).0, 409);
    assert_eq!(save(&new, "next", FACTS).1["version"], 9);
    assert!(new.tessera(&["run"]).contains("version 9"));
    assert!(back_up(&new, &[place, "--verify"]).contains("copied 1 of 7 batches"));
    assert_eq!(get(&new, "/versions/1")["batches"], json!(["generated", ODD_ID[0], "early", "empty"]));
}

#[test]
fn a_backup_in_a_directory_restores_into_a_cluster_of_another_size() {
    let folder = tempfile::tempdir().unwrap();
    there_and_back(folder.path().join("new/folder").to_str().unwrap(), &[]);
}

#[test]
fn damage_and_interruptions_never_publish_a_part() {
    let (old, mut new) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 3));
    let folder = old.directory().join("backup");
    let place = folder.to_str().unwrap();
    let restore = ["restore", place, "--last-seen", "4"];
    // The second has two chunks.
    let long: String = (0..40).map(|n| format!("<a:{n}> <a:p> \"{}\" .\n", "x".repeat(1 << 20))).collect();
    for (id, text) in [("a", FACTS), ("b", &long), ("c", MISTAKE)] {
        save(&old, id, text);
    }
    old.tessera(&["run"]);

    crash_at(&old, "backup-before-manifest", &["backup", place]);
    refused(&new, &restore, 2, "no such complete backup");
    back_up(&old, &[place]);
    let chunks = files(folder.join("chunks"));
    assert_eq!(chunks.len(), 4);
    let sound = fs::read(&chunks[0]).unwrap();
    fs::write(&chunks[0], vec![0; sound.len()]).unwrap();

    refused(&new, &restore, 1, "fails its checksum");
    (0..3).for_each(|node| new.kill(node));
    new.start_all();
    new.wait_ready();
    for (method, path) in [("POST", "/runs"), ("GET", "/versions/latest"), ("GET", "/sparql?query=ASK%7B%7D")]
    {
        wait_until(path, || {
            new.send(1, method, path, "text/plain", "").text.contains("a restore has not finished")
        });
    }
    refused(&new, &["restore", place, "--last-seen", "5"], 2, "with version 4 as the last seen");

    // The backup is mended in place, so the restore can go on from the manifest that it began with.
    let first = files(folder.join("manifests")).remove(0);
    let restore = [&restore[..], &["--backup", first.file_stem().unwrap().to_str().unwrap()]].concat();
    assert!(back_up(&old, &[place, "--verify"]).contains("copied 1 of 3 batches"));
    crash_at(&new, "restore-after-batch", &restore);
    assert_eq!(new.status(0)["run"], json!(null));
    assert!(new.tessera(&restore).contains("as version 5"));
    assert_eq!(new.tessera(&["verify"]), old.tessera(&["verify"]), "the fingerprints");

    fs::remove_file(&chunks[1]).unwrap();
    assert!(back_up(&old, &[place]).contains("copied 1 of 3 batches"));
    let edited = fs::read_to_string(&first).unwrap().replacen("\"format\": ", "\"format\": 99", 1);
    fs::write(&first, &edited).unwrap();
    refused(&new, &restore, 1, "fails its checksum");
    let checksum = xxhash_rust::xxh3::xxh3_128(edited.as_bytes());
    fs::write(folder.join(format!("manifests/000009-{checksum:032x}.json")), edited).unwrap();
    refused(&new, &restore[..4], 1, "has format 99");
}

#[test]
fn a_restore_that_has_to_refill_what_it_had_sent_still_finishes() {
    let [old, mut new] = [1, 1].map(|nodes| Cluster::start(TESSERA, nodes));
    let place = old.directory().join("backup").display().to_string();
    save(&old, "facts", FACTS);
    back_up(&old, &[&place]);
    let restore = ["restore", &place, "--last-seen", "4"];
    crash_at(&new, "restore-after-batch", &restore);
    new.kill(0);
    new.files(0).iter().for_each(|file| fs::remove_file(file).unwrap());
    new.start_all();
    wait_until("the loss is known", || new.status(0)["lost_batches"] != json!(null));
    assert!(new.tessera(&restore).contains("as version 5"));
    assert_eq!(new.tessera(&["export"]).matches("<a:p>").count(), 2);
}

/// The folder was written by release 0.1. Its first batch is `FACTS`, and its second was waiting for a run.
#[test]
fn a_backup_made_by_the_first_release_restores() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&[
        "restore",
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backup-0.1"),
        "--last-seen",
        "1",
    ]);
    let export = cluster.tessera(&["export"]);
    assert_eq!((export.lines().count(), export.matches("_:tsr").count()), (3, 2), "{export}");
    let acknowledgement = json!({"batch": "second-by-name", "triples": 2, "version": 1, "sequence": 1});
    assert_eq!(save(&cluster, "second-by-name", FACTS), (200, acknowledgement));
    assert_eq!(save(&cluster, "next", FACTS).1["sequence"], 3);
}

/// The folder was written by release 0.2, after it had erased `<x:ada>`. A batch and a withdrawal were waiting for a run.
#[test]
fn a_backup_made_by_the_second_release_restores_and_can_be_added_to() {
    let cluster = Cluster::start(TESSERA, 1);
    let place = &cluster.directory().join("backup").display().to_string();
    let written = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backup-0.2");
    assert!(Command::new("cp").args(["-r", written, place]).status().unwrap().success());
    cluster.tessera(&["restore", place, "--last-seen", "2"]);
    assert_eq!(exported(&cluster), ["<x:a> <x:p> <x:b> .", "<x:bob> <x:name> \"Bob\" ."]);
    back_up(&cluster, &[place, "--keep", "1"]);
    assert_eq!(exported(&restored(place)), exported(&cluster));
}

fn exported(cluster: &Cluster) -> Vec<String> {
    let mut lines = Vec::from_iter(cluster.tessera(&["export"]).lines().map(str::to_owned));
    lines.sort();
    lines
}

fn restored(place: &str) -> Cluster {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["restore", place, "--last-seen", "20"]);
    cluster
}

#[test]
fn a_retry_during_a_restore_brings_back_nothing_that_was_purged() {
    let (old, new) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 1));
    let (folder, erased) = (old.directory().join("backup"), "<x:ada> <x:p> <x:b> .\n");
    let (place, text) = (folder.to_str().unwrap(), format!("{erased}{MISTAKE}"));
    save(&old, "donors", &text);
    retried(|| old.send(0, "PUT", "/batches/patch", "application/rdf-patch", format!("D {erased}")));
    old.tessera(&["admin", "purge"]);
    back_up(&old, &[place]);

    fs::rename(folder.join("chunks"), folder.join("away")).unwrap();
    refused(&new, &["restore", place, "--last-seen", "5"], 1, "cannot read");
    fs::rename(folder.join("away"), folder.join("chunks")).unwrap();
    assert_eq!(new.put_batch(0, "donors", &text).status, 503);
    new.tessera(&["restore", place, "--last-seen", "5"]);
    assert_eq!((save(&new, "donors", &text).0, exported(&new)), (200, exported(&old)));
}

#[test]
fn a_chunk_that_is_damaged_as_it_is_written_completes_no_backup() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "a", FACTS);
    let folder = cluster.directory().join("backup");
    let backup = stopped_backup(&cluster, &[folder.to_str().unwrap()]);
    let chunk = files(folder.join("chunks")).remove(0);
    fs::write(&chunk, Vec::from_iter(fs::read(&chunk).unwrap().into_iter().rev())).unwrap();

    let output = resume(backup);
    assert!(!output.status.success() && !folder.join("manifests").exists());
    assert!(String::from_utf8_lossy(&output.stderr).contains("fails its checksum"));
    assert!(back_up(&cluster, &[folder.to_str().unwrap()]).contains("copied 1 of 1 batches"));
}

#[test]
fn a_backup_fails_if_it_cannot_be_numbered_after_the_last() {
    let cluster = Cluster::start(TESSERA, 1);
    let folder = cluster.directory().join("backup");
    back_up(&cluster, &[folder.to_str().unwrap()]);
    let manifest = files(folder.join("manifests")).remove(0);
    let name = manifest.file_name().unwrap().to_str().unwrap().replacen("000001", &u64::MAX.to_string(), 1);
    fs::rename(&manifest, manifest.with_file_name(name)).unwrap();
    save(&cluster, "a", FACTS);
    refused(&cluster, &["backup", folder.to_str().unwrap()], 2, "back up to another place");
}

/// Starts a backup, and returns once it has copied all that it needs and has stopped short of its manifest.
fn stopped_backup(cluster: &Cluster, arguments: &[&str]) -> Child {
    stopped_at(cluster, "backup-before-manifest=stop", &[&["backup"], arguments].concat())
}

fn stopped_at(cluster: &Cluster, failpoint: &str, arguments: &[&str]) -> Child {
    let mut command = cluster.command(arguments);
    command.env("TESSERA_FAILPOINTS", failpoint);
    let backup = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let stopped = waitpid(Some(Pid::from_child(&backup)), WaitOptions::UNTRACED).unwrap();
    assert!(stopped.is_some_and(|(_, status)| status.stopped()));
    backup
}

fn resume(backup: Child) -> Output {
    kill_process(Pid::from_child(&backup), Signal::CONT).unwrap();
    backup.wait_with_output().unwrap()
}

#[test]
fn of_overlapping_backups_the_one_that_began_last_is_restored_whichever_ends_first() {
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let (old, new) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 1));
        let place = &old.directory().join("backup").display().to_string();
        save(&old, "mistake", MISTAKE);
        let first = stopped_backup(&old, &[place]);
        old.tessera(&["withdraw", "mistake"]);
        old.tessera(&["admin", "purge"]);
        let second = stopped_backup(&old, &[place]);
        save(&old, "facts", FACTS);
        let mut backups = [first, second, stopped_backup(&old, &[place])].map(Some);
        order.iter().for_each(|at| assert!(resume(backups[*at].take().unwrap()).status.success()));
        new.tessera(&["restore", place, "--last-seen", "5"]);
        old.tessera(&["run"]);
        assert_eq!(new.tessera(&["verify"]), old.tessera(&["verify"]), "{order:?}");
    }
}

#[test]
fn a_backup_that_overlaps_another_prunes_as_asked_and_notices_what_was_pruned() {
    let cluster = Cluster::start(TESSERA, 1);
    let folder = cluster.directory().join("backup");
    let place = folder.to_str().unwrap();
    save(&cluster, "mistake", MISTAKE);
    back_up(&cluster, &[place]);
    let pruning = stopped_backup(&cluster, &[place, "--keep", "1"]);
    save(&cluster, "facts", FACTS);
    back_up(&cluster, &[place]);
    assert!(resume(pruning).status.success());
    assert_eq!(files(folder.join("manifests")).len(), 1);

    let overtaken = stopped_backup(&cluster, &[place]);
    fs::remove_file(files(folder.join("chunks")).remove(0)).unwrap();
    assert!(String::from_utf8_lossy(&resume(overtaken).stderr).contains("has lost chunks"));
}

/// One empty batch many times over, with so long a sender that the history has over 64 MiB.
#[test]
fn a_long_history_is_restored_and_backed_up_whole() {
    const BATCHES: usize = 1_010;
    let (old, new) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 1));
    save(&old, "empty", "");
    let mut history = get(&old, "/admin/backup");
    let batch = history["batches"][0].take();
    let numbered = |sequence: usize| {
        let mut batch = batch.clone();
        (batch["batch"], batch["sequence"]) = (format!("batch-{sequence:04}").into(), sequence.into());
        batch["source"]["sender"] = "x".repeat((65 << 20) / BATCHES).into();
        batch
    };
    history["batches"] = (1..=BATCHES).map(numbered).collect();
    history["versions"] = (0..BATCHES).map(|version| json!({"version": version, "triples": 0})).collect();
    let restore = json!({"backup": "long", "last_seen": BATCHES, "history": history}).to_string();
    let awaited = retried(|| new.send(0, "PUT", "/admin/restore", "application/json", &restore));
    assert_eq!((awaited.status, awaited.json().as_array().map(Vec::len)), (200, Some(BATCHES)));
    for sequence in 1..=BATCHES {
        let path = format!("/admin/restore/batches/batch-{sequence:04}");
        assert_eq!(retried(|| new.send(0, "PUT", &path, "application/octet-stream", "")).status, 200);
    }
    new.tessera(&["run"]);
    let again = get(&new, "/admin/backup");
    assert!(again["batches"] == history["batches"]);
    assert_eq!(again["versions"].as_array().unwrap().len(), BATCHES + 1);
}
