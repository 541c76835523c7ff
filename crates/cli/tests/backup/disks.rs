//! Nights go on without a purge: what has gone leaves the closure and the chunks, also on a disk that has little room.

use std::collections::BTreeSet;
use std::fs;

use tessera_rdf::Chunk;
use tessera_testkit::cluster::{Cluster, SmallDisk, wait_until};

use crate::{TESSERA, exported, files, get};

/// Each night a tenth of so many `records` links to another one. The terms stay the same.
fn rows(records: usize, night: usize) -> BTreeSet<String> {
    let other = |record: usize| (record * record / 7 + (night + record % 10) / 10 * 911) % records;
    (0..records).map(|record| format!("<x:{record}> <x:links> <x:{}> .", other(record))).collect()
}

fn send(cluster: &Cluster, records: usize, night: usize) {
    let (file, id) = (cluster.directory().join("dump.nt"), format!("night-{night}"));
    fs::write(&file, Vec::from_iter(rows(records, night)).join("\n")).unwrap();
    cluster.tessera(&["ingest", "--replace", "--graph", "x:lab", "--id", &id, file.to_str().unwrap()]);
    cluster.tessera(&["run"]);
}

#[track_caller]
fn assert_has(cluster: &Cluster, records: usize, night: usize) {
    let found = exported(cluster).into_iter().filter(|row| row.contains("<x:links>"));
    assert!(BTreeSet::from_iter(found) == rows(records, night), "the rows are not those of night {night}");
}

fn closure_bytes(cluster: &Cluster) -> usize {
    let contents = files(cluster.data(0).join("files")).into_iter().filter_map(|it| fs::read(it).ok());
    contents.filter(|it| !it.starts_with(Chunk::MAGIC)).map(|it| it.len()).sum()
}

fn is_folded(cluster: &Cluster, night: usize) -> bool {
    let (history, id) = (get(cluster, "/admin/backup"), format!("night-{night}"));
    history["batches"].as_array().unwrap().iter().any(|it| it["batch"] == id && !it["folded"].is_null())
}

#[test]
fn the_closure_loses_the_rows_that_went_and_withdrawals_still_work() {
    const RECORDS: usize = 40_000;
    const NIGHTS: usize = 14;
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let settings =
        [("TESSERA_CHAIN_RELEASES", "2"), ("TESSERA_WORKERS", "1"), ("TESSERA_VOLUME_RECORDS", "6")];
    cluster.environment.extend(settings.map(|(name, value)| (name.into(), value.into())));
    cluster.start_all();
    cluster.init();
    cluster.tessera(&["admin", "keep-changes", "0s"]);
    send(&cluster, RECORDS, 0);
    let first_bytes = closure_bytes(&cluster);
    cluster.tessera(&["update", "INSERT DATA { <x:a> <x:b> <x:c> }"]);
    let edit = get(&cluster, "/versions/latest")["batches"][0].as_str().unwrap().to_owned();
    for night in 1..=NIGHTS {
        send(&cluster, RECORDS, night);
        wait_until("the release is folded", || night < 5 || is_folded(&cluster, night - 4));
    }
    // That leaves room for the kept versions, and for the stamps of the releases that were not final in time.
    wait_until("the closure has lost what went", || closure_bytes(&cluster) < first_bytes * 9 / 4);
    assert_has(&cluster, RECORDS, NIGHTS);
    for (batch, night) in [(edit, NIGHTS), (format!("night-{NIGHTS}"), NIGHTS - 1)] {
        cluster.tessera(&["withdraw", &batch]);
        cluster.tessera(&["run"]);
        assert_has(&cluster, RECORDS, night);
    }
    cluster.tessera(&["verify"]);
}

#[test]
fn a_fold_may_take_the_room_of_a_night_unless_the_old_chain_stays() {
    const RECORDS: usize = 250_000;
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let Some(_disk) = SmallDisk::mount(&cluster.data(0), "64m") else { return };
    cluster.environment.push(("TESSERA_CHAIN_RELEASES".into(), "2".into()));
    cluster.start_all();
    cluster.init();
    cluster.tessera(&["admin", "keep-versions", "9"]);
    send(&cluster, RECORDS, 0);
    cluster.tessera(&["tag", "cited"]);
    (1..5).for_each(|night| send(&cluster, RECORDS, night));
    // Scratch files would count as room, so a restart ends them. Beside the reserve 6 MB are then left, and up to 5 more may be
    // collected. The fold needs 3, and beside a night 13.
    cluster.kill(0);
    let ballast = cluster.data(0).join("ballast");
    let disk = rustix::fs::statvfs(cluster.data(0)).unwrap();
    fs::write(ballast, vec![1; (disk.f_bavail * disk.f_frsize) as usize - (9 << 20)]).unwrap();
    cluster.start_all();
    cluster.tessera(&["admin", "keep-versions", "3"]);
    wait_until("the fold is put off", || cluster.log(0).contains("lack the room to write a release whole"));
    assert!(!is_folded(&cluster, 1));
    cluster.tessera(&["tag", "cited", "--delete"]);
    wait_until("the release is folded", || is_folded(&cluster, 1));
    assert_has(&cluster, RECORDS, 4);
}

#[test]
fn a_large_merge_waits_for_a_release_and_then_goes_on() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "1", "--partitions", "1"]);
    cluster.tessera(&["admin", "keep-changes", "0s"]);
    let file = |name: &str, text: String| {
        let path = cluster.directory().join(name).display().to_string();
        fs::write(&path, text).map(|()| path).unwrap()
    };
    let release = ["ingest", "--replace", "--graph", "x:lab", "--release", "night", "--part"];
    let part = |part: &str, text: &str| {
        cluster.tessera(&[&release[..], &[part, &file(&format!("{}.nt", &part[..1]), text.into())]].concat())
    };
    let large = || {
        let sizes = files(cluster.data(0).join("files")).into_iter().filter_map(|it| fs::read(it).ok());
        sizes.filter(|it| it.len() > 4 << 20 && !it.starts_with(Chunk::MAGIC)).count()
    };
    part("0/2", "<x:a> <x:is> <x:first> .\n");
    for count in [10_000, 12_000, 1, 2] {
        let text = || String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(600));
        let rows = (0..count).map(|row| format!("<x:{row}> <x:says> \"{}\" .\n", text())).collect();
        cluster.tessera(&["ingest", &file(&format!("{count}.nt"), rows)]);
        cluster.tessera(&["run"]);
    }
    wait_until("a merge waits", || cluster.log(0).contains("a merge waits for a release"));
    wait_until("only its parts are there", || large() == 2);
    part("1/2", "<x:a> <x:is> <x:second> .\n");
    wait_until("they are merged", || large() == 1);
}
