//! Four disks of five go back in time, and both sides of the fork change and purge the same batches.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use tessera_catalog::FileId;
use tessera_consensus::history::{self, Item};
use tessera_rdf::Chunk;
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::TESSERA;
use crate::catalog::{assert_says, copy_folder, go_on_without, metric, salvage, salvaged, stop_all};

pub const KNOWING: usize = 4;
/// What neither side has deleted or replaced.
const LEFT: [&str; 5] = ["kept", "our-addition", "our-last", "their-addition", "their-release"];

/// A line for each word, as in `D word` for a patch.
pub fn save(cluster: &Cluster, target: &str, rows: &[&str]) {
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
pub fn chunk_terms(path: &Path) -> Vec<String> {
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

pub fn id_of(file: &Path) -> FileId {
    file.file_name().unwrap().to_str().unwrap().parse().unwrap()
}

/// The batches in the history file of the node that returns, with their chunks.
fn on_record(cluster: &Cluster) -> BTreeMap<String, Vec<FileId>> {
    let records = history::read(&cluster.data(KNOWING).join("history")).unwrap().into_iter().flatten();
    let batches = records.filter_map(|record| match record.item {
        Item::Batch(id, _, labels) => Some((id, labels.iter().map(|label| label.id).collect())),
        _ => None,
    });
    batches.collect()
}

/// Each side goes its own way from what is `common`. The lost one has also been restarted more often, so its group of voters ranks higher.
pub fn forked_by(common: fn(&Cluster), theirs: impl Fn(&Cluster), ours: impl Fn(&Cluster)) -> Cluster {
    let mut cluster = Cluster::start(TESSERA, 5);
    common(&cluster);
    cluster.tessera(&["run"]);
    stop_all(&mut cluster);
    let disks = [0, 1, 2, 3].map(|node| (cluster.data(node), cluster.data(node).with_extension("old")));
    disks.iter().for_each(|(disk, old)| copy_folder(disk, old));
    (0..2).for_each(|_| restart(&mut cluster));
    theirs(&cluster);
    let batches = cluster.status(0)["batches"].clone();
    wait_until("the node that returns has every record", || batches == on_record(&cluster).len());
    // Whichever nodes held the chunks, that one needs them all, and none of an upload that failed and was repeated.
    let chunks = Vec::from_iter((0..KNOWING).flat_map(|node| cluster.files(node)));
    stop_all(&mut cluster);
    for path in chunks.iter().filter(|path| !chunk_terms(path).is_empty()) {
        fs::copy(path, cluster.data(KNOWING).join("files").join(path.file_name().unwrap())).unwrap();
    }
    let named = Vec::from_iter(on_record(&cluster).into_values().flatten());
    let is_left_over = |path: &PathBuf| !chunk_terms(path).is_empty() && !named.contains(&id_of(path));
    cluster.files(KNOWING).into_iter().filter(is_left_over).for_each(|path| fs::remove_file(path).unwrap());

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
    let cluster = forked_by(common, theirs, ours);
    // It writes them only after it has raised the alarm.
    wait_until("the node that returns has the records of both sides", || on_record(&cluster).len() == 9);
    cluster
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
        save(cluster, &format!("{name}?graph=x:g&replace=true&again=true"), &[name]);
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
fn no_lost_change_of_a_head_goes_beneath_a_difference_from_that_head() {
    fn release(cluster: &Cluster, name: &str) {
        save(cluster, &format!("{name}?graph=x:g&replace=true"), &[name, "common"]);
        cluster.tessera(&["run"]);
    }
    let changes: [fn(&Cluster); 3] = [
        |cluster| release(cluster, "second"),
        |cluster| drop(cluster.tessera(&["update", "DROP GRAPH <x:g>"])),
        |cluster| [&["withdraw", "first"][..], &["run"]].iter().for_each(|it| drop(cluster.tessera(it))),
    ];
    for theirs in changes {
        let cluster =
            forked_by(|cluster| release(cluster, "first"), theirs, |cluster| release(cluster, "third"));
        assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "salvaged");
        let mut restore = cluster.command(&["restore", &salvaged(&cluster), "--last-seen", "5"]);
        assert_says(restore.output().unwrap(), false, "release third has only what changed");
        assert_says(restore.arg("--accept-data-loss").output().unwrap(), true, "");
        assert_eq!(
            BTreeSet::from_iter(words(&cluster.tessera(&["export"]))),
            ["common", "third"].map(String::from).into()
        );
    }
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
fn a_restore_needs_no_batch_that_only_the_clusters_own_purge_has_rewritten() {
    let common = |cluster: &Cluster| {
        save(cluster, "base", &["kept", "erased"]);
        save(cluster, "objection", &["D erased"]);
    };
    let theirs = |cluster: &Cluster| {
        save(cluster, "lost", &["lost"]);
        cluster.tessera(&["run"]);
    };
    let ours = |cluster: &Cluster| {
        cluster.tessera(&["admin", "purge"]);
        save(cluster, "since", &["since"]);
    };
    let mut cluster = forked_by(common, theirs, ours);
    wait_until("the node that returns has the records of both sides", || on_record(&cluster).len() == 4);
    cluster.kill(KNOWING);
    let is_of_base = |path: &PathBuf| chunk_terms(path).iter().any(|term| term == "\"kept\"");
    cluster.files(KNOWING).into_iter().filter(is_of_base).for_each(|path| fs::remove_file(path).unwrap());
    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "base has a chunk with no good");
    cluster.start_all();
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "9"]);
    let held = BTreeSet::from_iter(words(&cluster.tessera(&["export"])));
    assert_eq!(held, ["kept", "lost", "since"].map(String::from).into());
}
