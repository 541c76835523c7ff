//! Four disks of five go back in time, and both sides of the fork change and purge the same batches.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tessera_catalog::{FileId, JobId};
use tessera_rdf::Chunk;
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::TESSERA;
use crate::catalog::{assert_says, copy_folder, go_on_without, metric, salvage, salvaged, stop_all};

const KNOWING: usize = 4;
/// What neither side has deleted or replaced.
const LEFT: [&str; 5] = ["kept", "our-addition", "our-last", "their-addition", "their-release"];

/// A line for each word, as in `D word` for a patch.
fn save(cluster: &Cluster, target: &str, rows: &[&str]) {
    let is_patch = rows[0].contains(' ');
    let line = |row: &&str| {
        let (action, word) = row.split_at(if is_patch { 2 } else { 0 });
        format!("{action}<x:s> <x:p> \"{word}\" .\n")
    };
    let (path, text) = (format!("/batches/{target}"), String::from_iter(rows.iter().map(line)));
    let media_type = if is_patch { "application/rdf-patch" } else { "application/n-triples" };
    let answer = retried(|| cluster.send(0, "PUT", &path, media_type, &text));
    assert!(matches!(answer.status, 200 | 201), "{answer:?}");
}

fn words(text: &str) -> impl Iterator<Item = String> {
    text.split('"').skip(1).step_by(2).map(str::to_owned)
}

/// None, unless the file is a chunk. It ends in a trailer of 16 bytes.
fn chunk_terms(path: &Path) -> Vec<String> {
    let file = fs::read(path).unwrap_or_default();
    let chunk = Chunk::decode(&file[..file.len().saturating_sub(16)]).unwrap_or_default();
    chunk.terms.iter().map(|term| String::from_utf8_lossy(term).into_owned()).collect()
}

#[track_caller]
fn assert_is_left(cluster: &Cluster) {
    assert_eq!(BTreeSet::from_iter(words(&cluster.tessera(&["export"]))), LEFT.map(String::from).into());
    cluster.tessera(&["verify"]);
}

/// If purged removals may have missed the other side's batches, that takes the operator's word.
#[track_caller]
fn restore(cluster: &Cluster, place: &str, last_seen: &str, is_in_doubt: bool) {
    let mut restore = cluster.command(&["restore", place, "--last-seen", last_seen]);
    if is_in_doubt {
        assert_says(restore.output().unwrap(), false, "a purge has erased which those were");
        restore.arg("--keep-lost-batches");
    }
    assert_says(restore.output().unwrap(), true, "sending");
}

#[track_caller]
fn assert_restores(place: &str, has_both_sides: bool) {
    let new = Cluster::start(TESSERA, 1);
    restore(&new, place, "20", has_both_sides);
    assert_is_left(&new);
}

fn restart(cluster: &mut Cluster) {
    stop_all(cluster);
    cluster.start_all();
    cluster.wait_ready();
}

/// Each side goes its own way from what is `common`. The lost one has also been restarted more often, so its group of voters ranks higher.
fn forked_by(common: fn(&Cluster), theirs: impl Fn(&Cluster), ours: impl Fn(&Cluster)) -> Cluster {
    let mut cluster = Cluster::start(TESSERA, 5);
    common(&cluster);
    cluster.tessera(&["run"]);
    stop_all(&mut cluster);
    let disks = [0, 1, 2, 3].map(|node| (cluster.data(node), cluster.data(node).with_extension("old")));
    disks.iter().for_each(|(disk, old)| copy_folder(disk, old));
    (0..2).for_each(|_| restart(&mut cluster));
    theirs(&cluster);
    // Whichever nodes held the chunks, the one that returns needs them all.
    let chunks = Vec::from_iter((0..KNOWING).flat_map(|node| cluster.files(node)));
    stop_all(&mut cluster);
    for path in chunks.iter().filter(|path| !chunk_terms(path).is_empty()) {
        fs::copy(path, cluster.data(KNOWING).join("files").join(path.file_name().unwrap())).unwrap();
    }

    disks.iter().for_each(|(disk, old)| copy_folder(old, disk));
    go_on_without(&mut cluster, KNOWING);
    ours(&cluster);
    fs::copy(cluster.data(KNOWING).join("history"), cluster.directory().join("their-history")).unwrap();
    cluster.start_all();
    wait_until("every node raises the alarm", || {
        (0..5).all(|node| metric(&cluster, node, "lost_history") > 0)
    });
    cluster
}

/// Each side purges so many times.
fn forked(their_purges: usize, our_purges: usize) -> Cluster {
    let common = |cluster: &Cluster| {
        save(cluster, "base", &["kept", "they-delete", "we-delete"]);
        save(cluster, "release?graph=x:g", &["they-replace"]);
        save(cluster, "other?graph=x:h", &["we-replace"]);
    };
    let theirs = |cluster: &Cluster| {
        save(cluster, "their-patch", &["D they-delete", "A their-addition"]);
        save(cluster, "their-release?graph=x:g&replace=true", &["their-release"]);
        (0..their_purges).for_each(|_| drop(cluster.tessera(&["admin", "purge"])));
    };
    let ours = |cluster: &Cluster| {
        save(cluster, "our-patch", &["D we-delete", "A our-addition"]);
        save(cluster, "our-release?graph=x:h&replace=true", &["we-delete"]);
        save(cluster, "our-correction?graph=x:h", &["D we-delete"]);
        (0..our_purges).for_each(|_| drop(cluster.tessera(&["admin", "purge"])));
        save(cluster, "our-last", &["our-last"]);
        cluster.tessera(&["backup", cluster.directory().join("backup").to_str().unwrap()]);
    };
    forked_by(common, theirs, ours)
}

/// Takes the salvaged history back, and looks at every way in which erased triples could return.
fn take_back(mut cluster: Cluster, has_purged_too: bool) {
    restore(&cluster, &salvaged(&cluster), "9", has_purged_too);
    assert_is_left(&cluster);
    cluster.wait_ready();
    wait_until("no chunk has what was purged", || {
        let mut terms = (0..5).flat_map(|node| cluster.files(node)).flat_map(|path| chunk_terms(&path));
        terms.all(|term| !term.starts_with("\"they-"))
    });
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.tessera(&["backup", &backup]);
    assert_restores(&backup, false);
    restart(&mut cluster);
    assert_is_left(&cluster);
    stop_all(&mut cluster);
    assert_says(salvage(&cluster, &[0, 1, 2, 3, 4], &[]), true, "salvaged 9 of 9");
    assert_restores(&salvaged(&cluster), false);
}

#[test]
fn what_either_side_has_purged_stays_erased_when_the_disk_that_knows_is_salvaged() {
    let cluster = forked(1, 1);
    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "of 9 batches");
    take_back(cluster, true);
}

#[test]
fn what_either_side_has_purged_stays_erased_when_all_disks_are_salvaged() {
    let cluster = forked(1, 2);
    assert_says(salvage(&cluster, &[0, 1, 2, 3, 4], &[]), true, "salvaged 9 of 9");
    assert_restores(&salvaged(&cluster), true);
    take_back(cluster, true);
}

#[test]
fn a_node_whose_lost_log_ranks_highest_rejoins_and_holds_up_no_restart() {
    let mut cluster = forked(1, 0);
    stop_all(&mut cluster);
    cluster.start_all();
    wait_until("the alarm is the same", || cluster.get(0, "/readyz").text.contains("lost batch their-patch"));
    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "of 9 batches");
    take_back(cluster, false);
}

#[test]
fn a_restore_that_lacks_what_a_lost_purge_left_of_a_batch_is_refused() {
    let cluster = forked(1, 1);
    let is_their_base = |path: &PathBuf| chunk_terms(path).iter().any(|term| term == "\"we-delete\"");
    cluster.files(KNOWING).into_iter().filter(is_their_base).for_each(|path| _ = fs::remove_file(path));
    assert_says(salvage(&cluster, &[0, 1, 2, 3, 4], &["--partial"]), true, "base has a chunk with no good");
    let mut restore = cluster.command(&["restore", &salvaged(&cluster), "--last-seen", "9"]);
    let restore = restore.arg("--keep-lost-batches").output().unwrap();
    assert_says(restore, false, "would still lack what a purge left of base");
}

#[test]
fn a_lost_batch_does_not_bring_back_what_the_cluster_has_since_deleted_and_purged() {
    let ours = |cluster: &Cluster| {
        save(cluster, "objection", &["D erased"]);
        cluster.tessera(&["admin", "purge"]);
    };
    let theirs = |cluster: &Cluster| save(cluster, "lost", &["erased", "lost"]);
    let cluster = forked_by(|cluster| save(cluster, "base", &["kept"]), theirs, ours);
    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "salvaged");
    let mut restore = cluster.command(&["restore", &salvaged(&cluster), "--last-seen", "5"]);
    assert_says(
        restore.output().unwrap(),
        false,
        "batch lost may hold triples that objection has since removed",
    );
    assert_says(restore.arg("--accept-data-loss").output().unwrap(), true, "sending");
    assert_eq!(Vec::from_iter(words(&cluster.tessera(&["export"]))), ["kept"]);
    assert!(retried(|| cluster.get(0, "/batches/lost/content")).text.contains("\"lost\""));
}

#[test]
fn a_lost_release_goes_before_a_later_one_and_the_records_of_versions_say_so() {
    fn release(cluster: &Cluster, name: &str) {
        save(cluster, &format!("{name}?graph=x:g&replace=true"), &[name]);
    }
    let theirs = |cluster: &Cluster| {
        release(cluster, "second");
        cluster.tessera(&["admin", "purge"]);
    };
    let ours = |cluster: &Cluster| {
        release(cluster, "third");
        cluster.tessera(&["run"]);
    };
    let cluster = forked_by(|cluster| release(cluster, "first"), theirs, ours);
    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "salvaged 2 of");
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "5"]);
    let held = || Vec::from_iter(words(&cluster.tessera(&["export"])));
    assert_eq!(held(), ["third"]);
    assert_eq!(
        retried(|| cluster.get(0, "/versions/6")).json()["batches"],
        serde_json::json!(["second", "third"])
    );
    cluster.tessera(&["verify"]);
    cluster.tessera(&["withdraw", "third"]);
    cluster.tessera(&["run"]);
    assert_eq!(held(), ["second"]);
}

#[test]
fn a_disk_is_salvaged_although_only_one_of_its_history_files_knows_of_the_cluster() {
    let mut cluster = forked(1, 1);
    let disk = cluster.data(KNOWING);
    wait_until("it has the cluster's records", || {
        fs::read(disk.join("history")).unwrap().windows(8).any(|bytes| bytes == b"our-last")
    });
    stop_all(&mut cluster);
    fs::copy(cluster.directory().join("their-history"), disk.join("catalog/history.copy")).unwrap();
    let is_our_base = |path: &PathBuf| {
        let has = |word: &str| chunk_terms(path).iter().any(|term| term.contains(word));
        has("they-delete") && !has("we-delete")
    };
    cluster.files(KNOWING).into_iter().filter(is_our_base).for_each(|path| fs::remove_file(path).unwrap());
    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "batch base may hold purged triples");
}

#[test]
fn the_chunks_of_a_lost_history_go_after_its_restore_however_high_their_ids() {
    let theirs = |cluster: &Cluster| save(cluster, "lost", &["lost"]);
    let mut cluster = forked_by(|cluster| save(cluster, "base", &["kept"]), theirs, |_| {});
    // As if the lost side had been through restores of its own.
    cluster.kill(KNOWING);
    let chunk = cluster.files(KNOWING).into_iter().find(|it| !chunk_terms(it).is_empty()).unwrap();
    let path = copy_chunk(&chunk, JobId(1 << 50));
    let reports = |cluster: &Cluster| {
        cluster.log(KNOWING).matches("ERROR tessera_consensus::history: the cluster has lost").count()
    };
    let before = reports(&cluster);
    cluster.start_all();
    wait_until("it reports again", || reports(&cluster) > before);

    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "salvaged 2 of 2");
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "5"]);
    wait_until("the chunk is deleted", || !path.exists());
}

/// The holder of a chunk may have been killed before it heard of the batch, whose record is then on other machines.
/// Returns a cluster that was restored while node 3 was away, a lost chunk with a record, and one without.
fn restored_without_a_member() -> (Cluster, PathBuf, PathBuf) {
    let theirs = |cluster: &Cluster| save(cluster, "lost", &["lost"]);
    let mut cluster = forked_by(|cluster| save(cluster, "base", &["kept"]), theirs, |_| {});
    let is_lost = |path: &PathBuf| chunk_terms(path).iter().any(|term| term == "\"lost\"");
    let recorded = cluster.files(KNOWING).into_iter().find(is_lost).unwrap();
    let job = recorded.file_name().unwrap().to_str().unwrap().parse::<FileId>().unwrap().job;
    let unrecorded = copy_chunk(&recorded, JobId(job.0 + 1000));
    cluster.kill(3);
    wait_until("the member is missed", || metric(&cluster, 0, "nodes_up") == 4);

    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "salvaged 2 of 2");
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "5"]);
    (cluster, recorded, unrecorded)
}

/// Starts a purge, which must come to wait for `what`. Returns the path of its report.
#[track_caller]
fn purge_until(cluster: &Cluster, what: &str) -> String {
    let started = retried(|| cluster.send(0, "POST", "/admin/purge", "text/plain", ""));
    let path = format!("/runs/{}", started.json()["run"]);
    wait_until("the purge says what it waits for", || {
        let report = retried(|| cluster.get(0, &path)).json();
        assert_eq!(report["state"], "running");
        report["waiting_for"].as_str().is_some_and(|it| it.contains(what))
    });
    path
}

fn is_done(cluster: &Cluster, report: &str) -> bool {
    retried(|| cluster.get(0, report)).json()["state"] == "published"
}

#[test]
fn a_lost_chunk_without_a_record_stays_while_a_member_that_may_have_one_is_away() {
    let (mut cluster, recorded, unrecorded) = restored_without_a_member();
    let purge = purge_until(&cluster, &cluster.address(3));
    assert!(!recorded.exists() && unrecorded.exists());
    cluster.kill(KNOWING);
    cluster.start_node(KNOWING, &[]);
    cluster.wait_ready();
    assert!(unrecorded.exists() && !is_done(&cluster, &purge));
    cluster.start_all();
    wait_until("the purge is done", || is_done(&cluster, &purge));
    assert!(!unrecorded.exists());
}

#[test]
fn a_lost_chunk_without_a_record_stays_if_that_member_is_removed() {
    let (cluster, _, unrecorded) = restored_without_a_member();
    cluster.tessera(&["admin", "remove", &cluster.address(3)]);
    let purge = purge_until(&cluster, &cluster.address(3));
    fs::remove_file(unrecorded).unwrap();
    wait_until("the purge is done", || is_done(&cluster, &purge));
}

/// The record may be on a node that joined only in the lost history.
#[test]
fn a_lost_chunk_that_no_member_claims_is_set_aside_until_a_purge() {
    let (mut cluster, recorded, unrecorded) = restored_without_a_member();
    cluster.start_all();
    wait_until("both have been dealt with", || !recorded.exists() && !unrecorded.exists());
    let aside = cluster.data(KNOWING).join("unclaimed").join(unrecorded.file_name().unwrap());
    assert!(aside.exists());
    cluster.tessera(&["admin", "purge"]);
    wait_until("it is erased", || !aside.exists());
}

/// With no record of its batch on any disk there is no alarm, and no restore.
#[test]
fn a_chunk_of_a_history_that_nobody_reports_holds_up_a_purge_or_else_its_node() {
    let mut cluster = Cluster::start(TESSERA, 4);
    save(&cluster, "base", &["kept"]);
    let chunk = (0..4).flat_map(|node| cluster.files(node)).find(|it| !chunk_terms(it).is_empty()).unwrap();
    let original = cluster.directory().join("chunk");
    fs::copy(chunk, &original).unwrap();
    let lost = copy_chunk(&original, JobId(1 << 50));
    let path = cluster.data(3).join("files").join(lost.file_name().unwrap());
    let return_with_it = |cluster: &mut Cluster| {
        cluster.kill(3);
        fs::copy(&lost, &path).unwrap();
        cluster.start_all();
    };
    return_with_it(&mut cluster);
    cluster.wait_ready();
    let purge = purge_until(&cluster, &cluster.address(3));
    fs::remove_file(&path).unwrap();
    wait_until("the purge is done", || is_done(&cluster, &purge));

    return_with_it(&mut cluster);
    wait_until("the node says what it waits for", || {
        let answer = cluster.get(3, "/readyz");
        assert_ne!(answer.status, 200);
        answer.text.contains("the last of a lost batch")
    });
    fs::remove_file(&path).unwrap();
    cluster.wait_ready();
}

/// The others take its being up as its word that it has no record left to report.
#[test]
fn a_member_is_not_up_before_it_has_compared_its_history() {
    let mut cluster = Cluster::start(TESSERA, 3);
    cluster.kill(2);
    wait_until("the member is missed", || metric(&cluster, 0, "nodes_up") == 2);
    let started = Instant::now();
    cluster.start_node(2, &[("TESSERA_FAILPOINTS", "history-before-comparing=sleep:5000@1")]);
    wait_until("it is back", || metric(&cluster, 0, "nodes_up") == 3);
    assert!(started.elapsed() >= Duration::from_secs(5));
}

/// Puts the same content beside `chunk`, as if `job` had written it.
fn copy_chunk(chunk: &Path, job: JobId) -> PathBuf {
    let (id, mut stored) = (FileId { job, number: 0 }, fs::read(chunk).unwrap());
    let (end, path) = (stored.len(), chunk.with_file_name(id.to_string()));
    let checksum = tessera_node::files::label_of(id, &stored[..end - 16]).checksums.whole;
    stored[end - 8..].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, stored).unwrap();
    path
}
