//! Nights of whole dumps: the disks, the backups and a rebuild follow what is in force, and each still gives the same rows.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde_json::Value;
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::archive::catch_up;
use crate::{FACTS, TESSERA, back_up, exported, files, get, refused, restored, resume, save, stopped_at};

/// With two rows for each, one of which has a blank node.
const RECORDS: usize = 6_000;

/// Volumes are small, so the records of most releases are sealed when their turn comes.
fn cluster(nodes: usize) -> Cluster {
    let mut cluster = Cluster::stopped(TESSERA, nodes);
    cluster.environment.push(("TESSERA_VOLUME_RECORDS".into(), "2".into()));
    cluster.start_all();
    cluster.init();
    cluster
}

/// Each night a third of the records changes, and each comes back as it was six nights before.
fn rows(night: usize) -> String {
    (0..RECORDS).fold(String::new(), |mut rows, record| {
        let value = record * 2 + (night + record) / 3 % 2;
        _ = writeln!(rows, "<x:{record}> <x:is> \"{value}\" .\n_:b{record} <x:of> \"{value}\" .");
        rows
    })
}

fn send(cluster: &Cluster, night: usize, options: &[&str]) {
    let (file, id) = (cluster.directory().join("dump.nt"), format!("night-{night}"));
    fs::write(&file, rows(night)).unwrap();
    let command = ["ingest", "--replace", "--graph", "x:lab", "--id", &id, file.to_str().unwrap()];
    cluster.tessera(&[&command[..], options].concat());
    cluster.tessera(&["run"]);
}

#[track_caller]
fn assert_has(cluster: &Cluster, night: usize) {
    let unlabelled =
        |row: &str| row.strip_prefix("_:").map_or(row, |it| it.split_once(' ').unwrap().1).to_owned();
    let mut expected = Vec::from_iter(rows(night).lines().map(unlabelled));
    let mut found = Vec::from_iter(
        exported(cluster).iter().filter(|row| !row.contains("<a:clock>")).map(|row| unlabelled(row)),
    );
    [&mut expected, &mut found].into_iter().for_each(|rows| rows.sort());
    assert!(found == expected, "{} rows, which are not those of night {night}", found.len());
}

/// The nights that still have rows.
fn stored(cluster: &Cluster) -> BTreeSet<usize> {
    let history = get(cluster, "/admin/backup");
    let batches =
        history["batches"].as_array().unwrap().iter().filter(|it| it["folded"]["triples_left"] != 0);
    batches.filter_map(|it| it["batch"].as_str()?.strip_prefix("night-")?.parse().ok()).collect()
}

fn wait_for_stored(cluster: &Cluster, nights: &[usize]) {
    wait_until(&format!("only the nights {nights:?} are stored"), || stored(cluster).iter().eq(nights));
}

fn bytes_in(folder: impl AsRef<std::path::Path>) -> u64 {
    files(folder).iter().filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum()
}

fn rows_loaded_by_a_rebuild(cluster: &Cluster) -> u64 {
    let report: Value = serde_json::from_str(&cluster.tessera(&["run", "--rebuild", "--json"])).unwrap();
    report["rounds"][0]["derived"].as_u64().unwrap()
}

#[test]
fn whole_releases_go_from_the_disks_and_the_backups_once_nothing_needs_them() {
    let mut cluster = cluster(3);
    let [backup, archive, salvaged, old] = ["backup", "archive", "salvaged", "node-0.old"]
        .map(|it| cluster.directory().join(it).display().to_string());
    cluster.tessera(&["admin", "archive", &archive]);
    // A closure stores a release as its difference from this, which is withdrawn once the first releases have gone.
    let early = cluster.send(
        0,
        "PUT",
        "/batches/early?graph=x:lab",
        "application/n-triples",
        rows(10).replace("_:b", "_:c"),
    );
    assert_eq!(early.status, 201);
    send(&cluster, 0, &[]);
    back_up(&cluster, &[&backup]);
    let first_bytes = bytes_in(format!("{backup}/chunks"));
    send(&cluster, 1, &["--again"]);
    cluster.tessera(&["tag", "cited"]);
    send(&cluster, 2, &["--again"]);
    cluster.tessera(&["update", "--draft", "slow", "INSERT DATA { <x:a> <x:b> <x:c> }"]);
    cluster.copy_disks(&[0]);
    cluster.start_all();
    (3..11).for_each(|night| send(&cluster, night, &["--again"]));
    wait_for_stored(&cluster, &[1, 2, 8, 9, 10]);

    cluster.tessera(&["verify", "--version", "2"]);
    refused(&cluster, &["withdraw", "night-8"], 2, "later ones have followed it");
    assert_eq!(cluster.get(0, "/batches/night-3").json()["triples"], 2 * RECORDS);
    cluster.tessera(&["withdraw", "early"]);
    cluster.tessera(&["run"]);
    assert_has(&cluster, 10);
    cluster.tessera(&["draft", "discard", "slow"]);
    cluster.tessera(&["tag", "cited", "--delete"]);
    assert!(rows_loaded_by_a_rebuild(&cluster) <= 3 * 2 * RECORDS as u64);
    wait_for_stored(&cluster, &[8, 9, 10]);

    back_up(&cluster, &[&backup, "--keep", "1"]);
    let last_bytes = bytes_in(format!("{backup}/chunks"));
    assert!(2 * last_bytes < 5 * first_bytes, "{last_bytes} for four batches, and {first_bytes} for two");
    catch_up(&cluster);
    wait_until("the archive has let go of most", || bytes_in(format!("{archive}/chunks")) < last_bytes * 3);
    cluster.kill(0);
    cluster.tessera(&["salvage", &old, cluster.data(0).to_str().unwrap(), "--to", &salvaged]);
    for place in [backup, archive, salvaged] {
        let new = restored(&place);
        assert_has(&new, 10);
        for night in [10, 9] {
            new.tessera(&["withdraw", &format!("night-{night}")]);
            new.tessera(&["run"]);
            assert_has(&new, night - 1);
        }
        refused(&new, &["withdraw", "night-8"], 2, "later ones have followed it");
    }
}

#[test]
fn a_chain_of_differences_is_written_whole_although_nodes_die_meanwhile() {
    let mut cluster = cluster(3);
    let [backup, salvaged, old] =
        ["backup", "salvaged", "node-0.old"].map(|it| cluster.directory().join(it).display().to_string());
    send(&cluster, 0, &[]);
    cluster.tessera(&["tag", "cited"]);
    // Night 2 takes the row out of the release, and night 5 brings it back.
    cluster.tessera(&["update", "DELETE DATA { GRAPH <x:lab> { <x:1> <x:is> '2' } }"]);
    let mask = get(&cluster, "/versions/latest")["batches"][0].as_str().unwrap().to_owned();
    cluster.tessera(&["admin", "keep-versions", "9"]);
    (1..6).for_each(|night| send(&cluster, night, &[]));
    cluster.copy_disks(&[0]);
    // The holder of the first chunk dies once it has written that, and then the leader before it has told the catalog.
    for failpoint in ["fold-after-chunk", "fold-before-commit"] {
        cluster.running().into_iter().for_each(|node| cluster.kill(node));
        (0..3).for_each(|node| {
            cluster.start_node(node, &[("TESSERA_FAILPOINTS", &format!("{failpoint}=crash@1"))])
        });
        if failpoint == "fold-after-chunk" {
            cluster.tessera(&["admin", "keep-versions", "3"]);
        }
        wait_until(failpoint, || (0..3).any(|node| cluster.log(node).contains(failpoint)));
    }
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start_all();
    wait_for_stored(&cluster, &[0, 3, 4, 5]);
    cluster.tessera(&["verify", "--version", "1"]);
    cluster.tessera(&["tag", "cited", "--delete"]);
    wait_for_stored(&cluster, &[3, 4, 5]);
    let labelled = exported(&cluster);
    assert!(rows_loaded_by_a_rebuild(&cluster) <= 5 * RECORDS as u64);
    assert!(exported(&cluster) == labelled);
    cluster.tessera(&["verify"]);

    send(&cluster, 6, &[]);
    assert_eq!(exported(&cluster).len(), 2 * RECORDS - 1, "the mask outlives the fold");
    cluster.tessera(&["withdraw", &mask]);
    cluster.tessera(&["run"]);
    assert_has(&cluster, 6);
    back_up(&cluster, &[&backup]);
    cluster.kill(0);
    cluster.tessera(&[
        "salvage",
        &old,
        cluster.data(0).to_str().unwrap(),
        "--accept-old-disks",
        "--to",
        &salvaged,
    ]);
    for place in [backup, salvaged] {
        let new = restored(&place);
        assert_has(&new, 6);
        for night in [6, 5] {
            new.tessera(&["withdraw", &format!("night-{night}")]);
            new.tessera(&["run"]);
            assert_has(&new, night - 1);
        }
        new.tessera(&["admin", "purge"]);
        send(&new, 7, &[]);
        assert_has(&new, 7);
    }
}

#[test]
fn a_backup_begins_again_if_a_release_goes_while_it_is_copied() {
    let cluster = cluster(1);
    let place = cluster.directory().join("backup").display().to_string();
    send(&cluster, 0, &[]);
    let backup = stopped_at(&cluster, "backup-before-chunks=stop@1", &["backup", &place]);
    (1..4).for_each(|night| send(&cluster, night, &["--again"]));
    wait_for_stored(&cluster, &[1, 2, 3]);
    let output = resume(backup);
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("beginning again"),
        "{output:?}"
    );
    assert_has(&restored(&place), 3);
}

fn chunks(cluster: &Cluster) -> BTreeSet<PathBuf> {
    let is_chunk = |file: &_| fs::read(file).is_ok_and(|it| it.starts_with(tessera_rdf::Chunk::MAGIC));
    cluster.files(0).into_iter().filter(is_chunk).collect()
}

#[test]
fn a_backup_that_begins_again_fetches_nothing_twice() {
    let cluster = cluster(1);
    let place = cluster.directory().join("backup").display().to_string();
    save(&cluster, "drafted?draft=kept", FACTS);
    let drafted = chunks(&cluster);
    send(&cluster, 0, &[]);
    let stops = "backup-before-chunks=stop@1,backup-before-chunks=stop@2";
    let backup = stopped_at(&cluster, stops, &["backup", &place]);
    (1..4).for_each(|night| send(&cluster, night, &["--again"]));
    wait_for_stored(&cluster, &[1, 2, 3]);
    kill_process(Pid::from_child(&backup), Signal::CONT).unwrap();
    let stopped = waitpid(Some(Pid::from_child(&backup)), WaitOptions::UNTRACED).unwrap();
    assert!(stopped.is_some_and(|(_, status)| status.stopped()) && !drafted.is_empty());
    drafted.iter().for_each(|file| fs::remove_file(file).unwrap());
    let output = resume(backup);
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_resend_gives_no_other_labels_to_the_base_of_a_difference() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let put = |cluster: &Cluster, day: &str| {
        let (path, rows) = (
            format!("/batches/{day}?graph=x:lab&replace=true"),
            format!("<x:ann> <x:at> [ <x:on> '{day}' ] ."),
        );
        retried(|| cluster.send(0, "PUT", &path, "text/turtle", &rows))
    };
    assert_eq!(put(&cluster, "monday").status, 201);
    let first = chunks(&cluster);
    cluster.tessera(&["run"]);
    assert_eq!(put(&cluster, "tuesday").status, 201);
    cluster.kill(0);
    first.iter().for_each(|file| fs::remove_file(file).unwrap());
    cluster.start_all();
    wait_until("the loss is known", || cluster.status(0)["lost_batches"].is_object());
    let answer = put(&cluster, "monday");
    assert!(answer.status == 410 && answer.text.contains("would relabel"), "{answer:?}");
}

#[test]
fn an_old_disk_takes_back_lost_folds_and_purges() {
    for has_lost_purge in [false, true] {
        let mut cluster = cluster(1);
        let archive = cluster.directory().join("archive").display().to_string();
        cluster.tessera(&["admin", "archive", &archive]);
        (0..2).for_each(|night| send(&cluster, night, &[]));
        cluster.tessera(&["admin", "purge"]);
        cluster.copy_disks(&[0]);
        (2..8).for_each(|night| send(&cluster, night, &[]));
        wait_until("the first nights are folded", || stored(&cluster).first() > Some(&1));
        has_lost_purge.then(|| cluster.tessera(&["admin", "purge"]));
        catch_up(&cluster);
        cluster.start_on_copied_disks(&[0]);
        crate::archive_faults::wait_for_refusal(&cluster, "has lost");
        crate::crash_at(&cluster, "restore-after-batch", &["restore", &archive, "--last-seen", "50"]);
        cluster.tessera(&["restore", &archive, "--last-seen", "50"]);
        assert!(stored(&cluster).first() > Some(&1));
        assert_has(&cluster, 7);
        cluster.tessera(&["verify"]);
    }
}

#[test]
fn a_tag_after_a_purge_is_verified_after_a_fold_and_any_backup_refills_a_collected_release() {
    let mut cluster = cluster(1);
    let place = cluster.directory().join("backup").display().to_string();
    (0..2).for_each(|night| send(&cluster, night, &["--again"]));
    cluster.tessera(&["admin", "purge"]);
    cluster.tessera(&["tag", "cited"]);
    let cited = cluster.status(0)["version"].to_string();
    send(&cluster, 2, &["--again"]);
    back_up(&cluster, &[&place]);
    (3..7).for_each(|night| send(&cluster, night, &["--again"]));
    wait_until("night 2 is folded", || !stored(&cluster).contains(&2));
    cluster.tessera(&["verify", "--version", &cited]);

    cluster.kill(0);
    chunks(&cluster).iter().for_each(|file| fs::remove_file(file).unwrap());
    cluster.start_all();
    let is_lost =
        || get(&cluster, "/admin/restore").as_array().unwrap().iter().any(|it| it["batch"] == "night-2");
    wait_until("the loss is known", is_lost);
    refused(&cluster, &["restore", &place], 1, "night-6");
    assert!(!is_lost());
}

#[test]
fn corrections_keep_their_states_through_folds_rebuilds_and_a_restore() {
    fold_corrected(["--graph", "x:lab"], "dump.ttl", |triples| triples);
}

#[test]
fn so_do_those_of_a_source_of_several_graphs() {
    let in_graphs = |triples| format!(":lab {{ {triples} }} :other {{ :ben :phone 3 . :di :phone 3 }}");
    fold_corrected(["--source", "lab"], "dump.trig", in_graphs);
}

fn fold_corrected([option, source]: [&str; 2], name: &str, body: fn(String) -> String) {
    let cluster = cluster(1);
    cluster.tessera(&["admin", "keep-versions", "2"]);
    let night = |number: usize, turtle: &str| {
        let (file, id) = (cluster.directory().join(name), format!("night-{number}"));
        let readings = String::from_iter((0..7000).map(|it| format!(":sensor :read '{number}-{it}' .\n")));
        fs::write(&file, format!("PREFIX : <x:> {}", body(format!("{turtle} {readings}")))).unwrap();
        cluster.tessera(&["ingest", "--replace", option, source, "--id", &id, file.to_str().unwrap()]);
        cluster.tessera(&["run"]);
    };
    let mask = |name: &str| {
        let update = format!("DELETE DATA {{ GRAPH <x:lab> {{ <x:{name}> <x:phone> 1 }} }}");
        cluster.tessera(&["update", "--id", name, &update]);
    };
    let states = |cluster: &Cluster| {
        let listed = get(cluster, "/corrections");
        let states = listed["corrections"].as_array().unwrap().iter().map(|it| it["state"].as_str().unwrap());
        Vec::from_iter(states).join(" ")
    };
    night(
        0,
        ":ann :phone 1, 2 . :ben :phone 1 . :cy :phone 1, 2 . :di :phone 1, 2 . :ed :phone 1 . :flo :phone 1 . :gil :phone 1, 2 . :hal :phone 1 .",
    );
    ["ann", "ben", "cy", "di", "gil"].into_iter().for_each(mask);
    let others =
        ":ann :phone 2 . :ben :phone 3 . :ed :phone 3 . :flo :phone 3 . :gil :phone 2 . :hal :phone 3 .";
    let before = format!("{others} :cy :phone 1, 2 . :di :phone 1, 2, 3 .");
    night(1, &before);
    ["ed", "hal"].into_iter().for_each(mask);
    let update = "PREFIX : <x:> DELETE DATA { GRAPH :lab { :gil :phone 2 . :hal :phone 3 } }";
    cluster.tessera(&["update", "--id", "others", update]);
    let mut number = 1;
    // The rows of `cy` and `di` leave only after the first fold.
    for (head, expected) in [
        (before, "agreed conflict applies applies agreed conflict agreed applies"),
        (
            format!("{others} :cy :phone 2 . :di :phone 2, 3 ."),
            "agreed conflict agreed conflict agreed conflict agreed applies",
        ),
    ] {
        let first = number + 1;
        for _ in 0..7 {
            number += 1;
            night(number, &head);
        }
        assert_eq!(states(&cluster), expected);
        wait_until("the first of those nights is folded", || {
            let batches = get(&cluster, "/admin/backup")["batches"].as_array().unwrap().clone();
            batches.iter().any(|it| it["batch"] == format!("night-{first}") && it["folded"].is_object())
        });
        assert_eq!(states(&cluster), expected);
        cluster.tessera(&["run", "--rebuild"]);
        assert_eq!(states(&cluster), expected);
    }
    // The row of `flo` had left before the folds. The other values of `gil` and `hal` were masked during them.
    mask("flo");
    cluster.tessera(&["withdraw", "others"]);
    for run in [&["run"][..], &["run", "--rebuild"]] {
        cluster.tessera(run);
        assert_eq!(states(&cluster), "agreed conflict agreed conflict agreed conflict conflict agreed");
    }
    let place = cluster.directory().join("backup").display().to_string();
    back_up(&cluster, &[&place]);
    let copy = Cluster::start(TESSERA, 1);
    copy.tessera(&["restore", &place, "--last-seen", "99"]);
    copy.tessera(&["run"]);
    assert_eq!(states(&copy), states(&cluster));
}
