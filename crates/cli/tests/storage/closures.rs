//! Published closures stay whole, and take no more room than they need, as disks and machines change.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::Stdio;

use tessera_testkit::cluster::{Cluster, Signal, SmallDisk, retried, wait_until};

use crate::{TESSERA, lines};

/// Saves the lines `from..to`, and a rule that gives each of their subjects a class.
fn save(cluster: &Cluster, from: u32, to: u32) {
    let answer = retried(|| cluster.put_batch(0, &format!("{from}-{to}"), lines(from..to) + DOMAIN));
    assert_eq!(answer.json()["triples"], to - from + 1);
}

const DOMAIN: &str =
    "<http://example.org/p> <http://www.w3.org/2000/01/rdf-schema#domain> <http://example.org/C> .\n";

/// Whether `text` is the closure of all that was saved up to line `to`.
fn is_closure(text: &str, to: u32) -> bool {
    let class = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type> <http://example.org/C>";
    let derived: String = (0..to).map(|n| format!("<http://example.org/s{n:09}> {class} .\n")).collect();
    let expected = lines(0..to) + DOMAIN + &derived;
    let [mut found, mut expected] = [text, &expected].map(|text| text.lines().collect::<Vec<_>>());
    found.sort_unstable();
    expected.sort_unstable();
    found == expected
}

#[track_caller]
fn assert_latest(cluster: &Cluster, node: usize, to: u32) {
    let answer = retried(|| cluster.get(node, "/versions/latest/triples"));
    assert!(is_closure(&answer.text, to), "{} with {} lines", answer.status, answer.text.lines().count());
}

/// Waits until every file has its copies, and the running nodes' disks hold just what is on record.
#[track_caller]
fn await_tidy(cluster: &Cluster) {
    wait_until("the disks match the catalog", || {
        let status = cluster.status(cluster.running()[0]);
        let matches = |node| {
            let record =
                status["nodes"].as_array().unwrap().iter().find(|it| it["address"] == cluster.address(node));
            // Each file ends in a trailer of 16 bytes.
            let sizes = cluster
                .files(node)
                .into_iter()
                .flat_map(fs::metadata)
                .map(|file| file.len().saturating_sub(16));
            let staged = fs::read_dir(cluster.data(node).join("staging")).unwrap().count();
            record.is_some_and(|record| record["stored_bytes"] == sizes.sum::<u64>()) && staged == 0
        };
        status["under_replicated"] == 0 && cluster.running().into_iter().all(matches)
    });
}

#[test]
fn after_a_stop_of_everything_the_version_is_the_same_and_the_next_has_the_waiting_batch() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save(&cluster, 0, 1000);
    for (version, signal) in [(1, Signal::TERM), (2, Signal::KILL)] {
        cluster.tessera(&["run"]);
        save(&cluster, 1000 * version, 1000 * (version + 1));
        (0..3).for_each(|node| cluster.signal(node, signal));
        (0..3).for_each(|node| _ = cluster.wait_for_exit(node));
        cluster.start_all();
        assert_eq!(retried(|| cluster.get(1, "/versions/latest")).json()["version"], version);
        assert_latest(&cluster, 2, 1000 * version);
    }
    cluster.tessera(&["run"]);
    assert_latest(&cluster, 0, 3000);
}

#[test]
fn a_disk_with_every_file_damaged_spoils_neither_a_run_nor_an_answer() {
    let cluster = Cluster::start(TESSERA, 3);
    save(&cluster, 0, 5000);
    cluster.tessera(&["run"]);
    save(&cluster, 5000, 6000);
    await_tidy(&cluster);
    let mut damaged = Vec::new();
    for (number, path) in cluster.files(1).into_iter().enumerate() {
        let mut stored = fs::read(&path).unwrap();
        let middle = stored.len() / 2;
        if number % 2 == 0 {
            stored[middle] ^= 1
        } else {
            stored.truncate(middle)
        }
        fs::write(&path, &stored).unwrap();
        damaged.push((path, stored));
    }
    assert_latest(&cluster, 1, 5000);
    cluster.tessera(&["run"]);
    assert_latest(&cluster, 1, 6000);
    wait_until("no damage is left", || {
        damaged.iter().all(|(path, bad)| fs::read(path).ok().as_ref() != Some(bad))
    });
    await_tidy(&cluster);
}

#[test]
fn old_versions_are_collected_but_not_from_under_a_reader() {
    let cluster = Cluster::start(TESSERA, 3);
    // Or else the versions would stay for the sake of their changes.
    cluster.tessera(&["admin", "keep-changes", "0s"]);
    save(&cluster, 0, 300_000);
    let all_files = || (0..3).flat_map(|node| cluster.files(node)).collect::<Vec<PathBuf>>();
    let chunks = all_files();
    cluster.tessera(&["run"]);
    let first_segments: Vec<_> = all_files().into_iter().filter(|path| !chunks.contains(path)).collect();

    // Far more than the pipes and sockets on the way can hold.
    let mut export = cluster.command(&["export"]).stdout(Stdio::piped()).spawn().unwrap();
    let (mut reader, mut text) = (BufReader::new(export.stdout.take().unwrap()), String::new());
    reader.read_line(&mut text).unwrap();
    for _ in 0..4 {
        cluster.tessera(&["run", "--rebuild"]);
    }
    await_tidy(&cluster);
    assert_eq!(retried(|| cluster.get(0, "/versions/2/triples")).status, 410);
    reader.read_to_string(&mut text).unwrap();
    assert!(export.wait().unwrap().success() && is_closure(text.strip_suffix("# end\n").unwrap(), 300_000));

    wait_until("version 1 is gone from the disks", || first_segments.iter().all(|path| !path.exists()));
    assert_eq!(retried(|| cluster.get(0, "/versions/1/triples")).status, 410);
    assert_eq!(retried(|| cluster.get(0, "/versions/1")).json()["batches"][0], "0-300000");
}

#[test]
fn a_version_outlasts_one_machine_after_another_without_a_run() {
    let mut cluster = Cluster::start(TESSERA, 5);
    save(&cluster, 0, 5000);
    cluster.tessera(&["run"]);
    for lost in [4, 3] {
        cluster.kill(lost);
        assert_latest(&cluster, 0, 5000);
        wait_until("it is given up", || cluster.status(0)["nodes"][lost]["gone"] == true);
        await_tidy(&cluster);
    }
    assert_latest(&cluster, 1, 5000);
    assert_eq!(cluster.status(0)["version"], 1);
}

#[test]
fn a_closure_moves_to_new_nodes_while_it_is_read() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save(&cluster, 0, 5000);
    cluster.tessera(&["run"]);
    for (joining, leaving) in [(3, 1), (4, 2)] {
        cluster.start_node(joining, &[]);
        cluster.wait_ready();
        let mut command = cluster.command(&["admin", "remove", &cluster.address(leaving)]);
        let mut removal = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        wait_until("the node is removed", || {
            assert_latest(&cluster, 0, 5000);
            removal.try_wait().unwrap().is_some()
        });
        assert!(removal.wait().unwrap().success());
        cluster.kill(leaving);
    }
    await_tidy(&cluster);
    assert_latest(&cluster, 4, 5000);
    assert_eq!(cluster.status(3)["version"], 1);
}

#[test]
fn a_run_that_meets_a_full_disk_is_published_once_there_is_room() {
    let mut cluster = Cluster::stopped(TESSERA, 2);
    let Some(_disk) = SmallDisk::mount(&cluster.data(1), "64m") else { return };
    cluster.start_all();
    cluster.init();
    save(&cluster, 0, 5000);
    // Into the reserve, but not through it: the catalog still has room, and files have none.
    let ballast = cluster.data(1).join("ballast");
    fs::write(&ballast, vec![1; 64 << 20]).unwrap_err();
    let file = fs::File::options().write(true).open(&ballast).unwrap();
    file.set_len(file.metadata().unwrap().len() - (2 << 20)).unwrap();
    drop(file);

    assert_eq!(retried(|| cluster.send(0, "POST", "/runs", "text/plain", "")).status, 202);
    let report = || retried(|| cluster.get(0, "/runs/1")).json();
    wait_until("an attempt has failed", || report()["attempts"][0]["ended_by"].is_string());
    assert_eq!(report()["state"], "running", "{}", report());
    fs::remove_file(ballast).unwrap();
    wait_until("the run has ended", || report()["state"] != "running");
    assert_latest(&cluster, 0, 5000);
    await_tidy(&cluster);
}
