//! A batch whose record is sealed, and whose chunks are packed, is as good as a new one.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use serde_json::{Value, json};
use tessera_consensus::history::{self, volume};
use tessera_rdf::Chunk;
use tessera_testkit::cluster::{Answer, Cluster, request, retried, wait_until};

use crate::TESSERA;
use crate::catalog::{assert_says, copy_folder, go_on_without, metric, salvage, salvaged, stop_all};
use crate::forks::id_of;

/// With volumes of 8 records, no more than this many stay open.
const OPEN_MAX: u64 = 13;

pub fn start(nodes: usize, volume_records: &str) -> Cluster {
    let mut cluster = Cluster::stopped(TESSERA, nodes);
    cluster.environment.push(("TESSERA_VOLUME_RECORDS".into(), volume_records.into()));
    cluster.start_all();
    cluster.init();
    cluster
}

/// Additions, patches that delete what the batch before the last has added, and replacements of two graphs.
fn put(cluster: &Cluster, node: usize, number: u64) -> Answer {
    let line = |number| format!("<x:s{number}> <x:p> \"word-{number}-\" .\n");
    let (options, media_type, text) = match number % 4 {
        2 => (String::new(), "rdf-patch", format!("D {}A {}", line(number - 2), line(number))),
        3 => (format!("?graph=x:g{}&replace=true", number % 8), "n-triples", line(number) + &line(9999)),
        _ => (String::new(), "n-triples", line(number)),
    };
    let (path, media_type) = (format!("/batches/b{number}{options}"), format!("application/{media_type}"));
    retried(|| cluster.send(node, "PUT", &path, &media_type, &text))
}

fn publish(cluster: &Cluster, numbers: Range<u64>) {
    for number in numbers {
        assert!(put(cluster, 0, number).status < 300);
        if number % 3 == 0 {
            cluster.tessera(&["run"]);
        }
    }
    cluster.tessera(&["run"]);
}

fn await_sealing(cluster: &Cluster) {
    let batches = cluster.status(0)["batches"].as_u64().unwrap();
    wait_until("the old records are sealed", || {
        cluster
            .running()
            .into_iter()
            .all(|node| metric(cluster, node, "sealed_batches") + OPEN_MAX >= batches)
    });
}

pub fn files(cluster: &Cluster, magic: &[u8]) -> Vec<PathBuf> {
    let all = cluster.running().into_iter().flat_map(|node| cluster.files(node));
    let mut files = Vec::from_iter(all.filter(|path| fs::read(path).is_ok_and(|it| it.starts_with(magic))));
    files.sort_by_key(|path| id_of(path));
    files
}

/// The terms of every chunk on the disks, packed or not. A file ends in a trailer of 16 bytes.
fn stored_terms(cluster: &Cluster) -> String {
    let mut terms = String::new();
    for file in files(cluster, Chunk::MAGIC).into_iter().filter_map(|path| fs::read(path).ok()) {
        let mut ends = Vec::from_iter((0..file.len()).filter(|at| file[*at..].starts_with(Chunk::MAGIC)));
        ends.push(file.len() - 16);
        for chunk in ends.windows(2).map(|ends| Chunk::decode(&file[ends[0]..ends[1]]).unwrap()) {
            terms.extend(chunk.terms.iter().map(String::from_utf8_lossy));
        }
    }
    terms
}

pub fn exported(cluster: &Cluster) -> BTreeSet<String> {
    cluster.tessera(&["export"]).lines().map(str::to_owned).collect()
}

/// What a client sees, apart from what differs between any two clusters.
fn seen(cluster: &Cluster, path: &str) -> (u16, Value) {
    fn strip(value: &mut Value) {
        if let Some(fields) = value.as_object_mut() {
            fields.retain(|name, _| !["saved_ms", "published_at", "cluster"].contains(&name.as_str()));
            fields.values_mut().for_each(strip);
        }
        value.as_array_mut().into_iter().flatten().for_each(strip);
    }
    let Answer { status, text, .. } = retried(|| cluster.get(0, path));
    let mut value = serde_json::from_str(&text).unwrap_or_else(|_| json!(BTreeSet::from_iter(text.lines())));
    strip(&mut value);
    // Graphs come in the order of their ids, which each cluster gives in its own way.
    if let Some(graphs) = value.get_mut("graphs").and_then(Value::as_array_mut) {
        graphs.sort_by_key(|it| it["graph"].to_string());
    }
    (status, value)
}

#[track_caller]
fn assert_alike(sealing: &Cluster, plain: &Cluster) {
    await_sealing(sealing);
    assert_eq!(exported(sealing), exported(plain));
    let paths = "/batches?limit=5000 /batches?limit=7 /batches?since=5&kind=patch&prefix=b1 /batches?adds-to=x:g3 \
        /batches?kind=replace /sources /batches/b1 /batches/b5/withdrawal /batches/b0/content /batches/b0/undone-by \
        /batches/b3/undone-by /batches/none /graphs /prefixes /versions/1 /versions/2/changes /versions/3/changes?since=1 \
        /versions/1/triples /versions/999";
    for path in paths.split_whitespace() {
        assert_eq!(seen(sealing, path), seen(plain, path), "{path}");
    }
    for [subject, object] in [["<x:s1>", "\"word-1-\""], ["<x:s9999>", "\"word-9999-\""]] {
        let [one, other] = [sealing, plain].map(|it| it.tessera(&["explain", subject, "<x:p>", object]));
        assert_eq!(one, other);
    }
    for number in [0, 2, 3, 5] {
        let [one, other] = [sealing, plain].map(|cluster| put(cluster, 0, number));
        assert_eq!((one.status, one.text), (200, other.text));
    }
    assert_eq!(retried(|| sealing.put_batch(0, "b1", "<x:other> <x:p> <x:o> .")).status, 409);
    assert_eq!(sealing.status(0)["batches"], plain.status(0)["batches"]);
    sealing.tessera(&["verify"]);
}

#[test]
fn a_cluster_that_seals_answers_as_one_that_does_not() {
    let (mut sealing, plain) = (start(3, "8"), start(1, "4096"));
    for cluster in [&sealing, &plain] {
        let text = "@prefix own: <x:own/> . own:a own:b own:c .";
        assert!(retried(|| cluster.send(0, "PUT", "/batches/prefixes", "text/turtle", text)).status < 300);
        publish(cluster, 0..60);
    }
    assert_alike(&sealing, &plain);
    wait_until("the small chunks are packed", || files(&sealing, Chunk::MAGIC).len() <= 3 * 20);

    for cluster in [&sealing, &plain] {
        assert_eq!(retried(|| cluster.send(0, "DELETE", "/batches/b7", "", "")).status, 409);
    }

    let commands: [&[&[&str]]; 5] = [
        &[&["withdraw", "b5", "b6", "b59", "b51", "b55"], &["run"]],
        &[&["admin", "rules", "rdfs"], &["run", "--rebuild"]],
        &[&["admin", "purge"]],
        &[&["erase", "--yes", "<x:s9>"]],
        &[&["run", "--rebuild"]],
    ];
    for (step, commands) in (0..).zip(commands) {
        for cluster in [&sealing, &plain] {
            for command in commands {
                let done = cluster.command(command).output().unwrap();
                assert!(done.status.success(), "{done:?}");
            }
        }
        assert_eq!(exported(&sealing), exported(&plain), "{commands:?}");
        // The patch of an erasure has a random id.
        if step < 3 {
            [&sealing, &plain]
                .into_iter()
                .for_each(|cluster| publish(cluster, 60 + 10 * step..70 + 10 * step));
            assert_alike(&sealing, &plain);
        }
        stop_all(&mut sealing);
        sealing.start_all();
        sealing.wait_ready();
    }
    assert_eq!(retried(|| sealing.send(0, "DELETE", "/batches/b1", "", "")).status, 409);
    let terms = stored_terms(&sealing);
    assert_eq!(
        [0, 1, 3, 4, 5, 9].map(|it| terms.contains(&format!("word-{it}-"))),
        [false, true, false, true, false, false]
    );
    let records = history::read(&sealing.data(0).join("history")).unwrap();
    assert!(records.len() < 60, "the history file has {} records", records.len());

    let (backup, new) = (sealing.directory().join("backup").display().to_string(), start(1, "8"));
    sealing.tessera(&["backup", &backup]);
    new.tessera(&["restore", &backup, "--last-seen", "99", "--part-records", "8"]);
    assert_eq!((exported(&new), put(&new, 0, 2).status), (exported(&plain), 200));
}

#[test]
fn the_tag_of_a_sealed_version_is_still_known() {
    let cluster = start(1, "4");
    publish(&cluster, 0..1);
    let tag =
        retried(|| cluster.get(0, "/sparql?query=ASK%7B%7D")).headers["etag"].to_str().unwrap().to_owned();
    (0..12).for_each(|_| drop(cluster.tessera(&["run", "--rebuild"])));
    wait_until("versions are sealed", || files(&cluster, volume::MAGIC).len() >= 4);
    let headers = [("if-match", tag.as_str()), ("content-type", "application/n-triples")];
    let put = |id| retried(|| request("PUT", &cluster.url(0, id), &headers, b"<x:a> <x:b> <x:c> .")).status;
    assert_eq!(["/batches/first", "/batches/second"].map(put), [201, 412]);
}

#[test]
fn the_versions_of_purges_are_sealed_too() {
    let cluster = start(1, "4");
    publish(&cluster, 0..1);
    (0..15).for_each(|_| drop(cluster.tessera(&["admin", "purge"])));
    wait_until("few records of versions are open", || {
        let records = history::read(&cluster.data(0).join("history")).unwrap().into_iter().flatten();
        records.filter(|record| matches!(record.item, history::Item::Version(_))).count() <= 8
    });
}

#[test]
fn batches_that_arrive_together_share_files_and_each_is_saved_once() {
    let cluster = start(3, "4096");
    // Two clients send each id at the same time, and one in five with other content.
    let send = |client: u64| {
        Vec::from_iter((0..20).map(|step| {
            let (number, variant) = (client / 2 * 20 + step, if step % 5 == 0 { client % 2 } else { 0 });
            let line = format!("<x:s> <x:p> \"word-{number}-{variant}\" .");
            (retried(|| cluster.put_batch(0, &format!("b{number}"), &line)), line)
        }))
    };
    let answers = std::thread::scope(|scope| {
        let clients = Vec::from_iter((0..16).map(|client| scope.spawn(move || send(client))));
        Vec::from_iter(clients.into_iter().flat_map(|client| client.join().unwrap()))
    });
    let (saved, refused): (Vec<_>, Vec<_>) = answers.iter().partition(|(answer, _)| answer.status < 300);
    assert!(refused.len() == 32 && refused.iter().all(|(answer, _)| answer.status == 409), "{refused:?}");
    let sequences =
        BTreeSet::from_iter(saved.iter().map(|(answer, line)| (answer.json()["sequence"].as_u64(), line)));
    assert!(sequences.iter().map(|(sequence, _)| sequence.unwrap()).eq(1..=160));
    assert!(saved.iter().filter(|(answer, _)| answer.status == 201).count() <= 160);
    wait_until("some batches share a file", || files(&cluster, Chunk::MAGIC).len() < 3 * 160);

    cluster.tessera(&["admin", "purge"]);
    assert_eq!(exported(&cluster).iter().filter(|line| line.contains("word-")).count(), 160);
    let terms = stored_terms(&cluster);
    for (answer, line) in &answers {
        assert_eq!(terms.contains(line.split(' ').nth(2).unwrap()), answer.status < 300, "{line}");
    }
}

#[test]
fn a_lost_pack_names_its_batches_and_a_resend_or_a_backup_refills_them() {
    let cluster = start(3, "8");
    publish(&cluster, 0..8);
    let backup = cluster.directory().join("backup").display().to_string();
    cluster.tessera(&["backup", &backup]);
    let unpacked = files(&cluster, Chunk::MAGIC);
    publish(&cluster, 8..30);
    wait_until("only the pack has the first batches", || !unpacked.iter().any(|path| path.exists()));
    await_sealing(&cluster);
    assert_says(cluster.command(&["backup", &backup]).output().unwrap(), true, "copied 22 of 30 batches");
    let (before, job) = (exported(&cluster), id_of(&files(&cluster, volume::MAGIC)[0]).job);
    let pack = files(&cluster, Chunk::MAGIC).into_iter().filter(|path| id_of(path).job == job);
    pack.for_each(|path| fs::remove_file(path).unwrap());
    // The record of a release counts as two, so the first volume has seven.
    wait_until("its batches count as lost", || metric(&cluster, 0, "lost_batches") == 7);
    assert_eq!((cluster.get(0, "/batches/b1").status, put(&cluster, 1, 1).status), (410, 200));
    assert!(cluster.tessera(&["restore", &backup]).contains("refilled 6 of 6"));
    cluster.tessera(&["run", "--rebuild"]);
    assert_eq!(exported(&cluster), before);
    await_sealing(&cluster);

    let new = start(1, "8");
    new.tessera(&["restore", &backup, "--last-seen", "50"]);
    await_sealing(&new);
    assert_eq!(exported(&new), before);
    for path in ["/versions/2", "/batches/b4"] {
        assert_eq!(seen(&new, path), seen(&cluster, path));
    }
}

#[test]
fn a_long_history_is_sealed_while_it_is_restored_and_the_restore_can_be_cut_short() {
    let (old, mut new) = (start(1, "8"), start(3, "4"));
    publish(&old, 0..20);
    (0..12).for_each(|_| drop(old.tessera(&["run", "--rebuild"])));
    old.tessera(&["withdraw", "b1", "b6"]);
    publish(&old, 20..50);
    old.tessera(&["withdraw", "b5"]);
    assert_eq!(put(&old, 0, 50).status, 201);
    let backup = old.directory().join("backup").display().to_string();
    old.tessera(&["backup", &backup]);
    let last = old.status(0)["version"].as_u64().unwrap();
    let restore = ["restore", &backup, "--part-records", "5", "--last-seen", &last.to_string()];

    let cut_short = new.command(&restore).env("TESSERA_FAILPOINTS", "restore-after-batch=crash@33").status();
    assert!(!cut_short.unwrap().success());
    wait_until("the first parts are sealed", || files(&new, volume::MAGIC).len() >= 3 * 6);
    wait_until("their chunks are packed", || files(&new, Chunk::MAGIC).len() <= 3 * 20);
    assert_eq!([new.put_batch(0, "b49", "").status, new.send(0, "POST", "/runs", "", "").status], [503; 2]);
    stop_all(&mut new);
    new.start_all();
    new.tessera(&restore);
    old.tessera(&["run"]);
    assert_eq!(exported(&new), exported(&old));
    let versions = (0..=last + 1).map(|version| format!("/versions/{version}"));
    for path in versions.chain(["/batches?limit=100".to_owned()]) {
        assert_eq!(seen(&new, &path), seen(&old, &path), "{path}");
    }
}

#[test]
fn a_lone_node_mends_a_damaged_volume_from_its_second_file() {
    let cluster = start(1, "8");
    publish(&cluster, 0..30);
    await_sealing(&cluster);
    let (before, volumes) = (seen(&cluster, "/batches?limit=100"), files(&cluster, volume::MAGIC));
    let mut bytes = fs::read(&volumes[0]).unwrap();
    bytes[10] ^= 1;
    fs::write(&volumes[0], bytes).unwrap();
    wait_until("it has been written anew", || !volumes[1].exists());
    await_sealing(&cluster);
    assert_eq!((seen(&cluster, "/batches?limit=100"), put(&cluster, 0, 0).status), (before, 200));
}

#[test]
fn a_node_that_missed_the_sealing_raises_no_alarm_and_a_new_one_gets_every_volume() {
    let mut cluster = start(4, "8");
    publish(&cluster, 0..20);
    cluster.kill(3);
    publish(&cluster, 20..50);
    await_sealing(&cluster);
    cluster.tessera(&["admin", "purge"]);
    cluster.start_all();
    cluster.wait_ready();
    cluster.kill(2);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    cluster.start_all();
    cluster.wait_ready();
    wait_until("every node has every volume", || {
        let volumes = files(&cluster, volume::MAGIC);
        volumes.len() >= 4 * 4
            && volumes.chunk_by(|one, other| id_of(one) == id_of(other)).all(|it| it.len() == 4)
    });
    assert_eq!([2, 3].map(|node| put(&cluster, node, 19).status), [200; 2]);
}

#[test]
fn lost_history_that_both_sides_have_sealed_is_noticed_salvaged_and_restored() {
    let mut cluster = start(5, "8");
    let add = |cluster: &Cluster, side: &str| {
        for number in 0..30 {
            let line = format!("<x:{side}> <x:p> <x:{number}> .");
            assert!(retried(|| cluster.put_batch(0, &format!("{side}-{number:02}"), &line)).status < 300);
        }
        cluster.tessera(&["run"]);
        await_sealing(cluster);
    };
    cluster.tessera(&["admin", "copies", "--batch", "5"]);
    add(&cluster, "common");
    stop_all(&mut cluster);
    let disks = [0, 1, 2, 3].map(|node| (cluster.data(node), cluster.data(node).with_extension("old")));
    disks.iter().for_each(|(disk, old)| copy_folder(disk, old));
    cluster.start_all();
    cluster.wait_ready();
    cluster.tessera(&["withdraw", "common-01", "common-02", "common-03"]);
    add(&cluster, "lost");
    stop_all(&mut cluster);

    disks.iter().for_each(|(disk, old)| copy_folder(old, disk));
    go_on_without(&mut cluster, 4);
    cluster.tessera(&["admin", "copies", "--batch", "3"]);
    add(&cluster, "later");
    cluster.start_all();
    wait_until("the alarm names the first lost batch", || {
        cluster.get(0, "/batches").text.contains("batch lost-00")
    });
    assert_says(salvage(&cluster, &[4, 0, 1, 2, 3], &[]), true, "salvaged 90 of 90");
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "9", "--part-records", "8"]);
    for _ in ["as restored", "after a restart"] {
        await_sealing(&cluster);
        assert_eq!(exported(&cluster).iter().filter(|line| line.contains("> <x:p> <")).count(), 87);
        cluster.tessera(&["verify"]);
        stop_all(&mut cluster);
        cluster.start_all();
        cluster.wait_ready();
    }
}
