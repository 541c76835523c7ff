//! Copies stay at full strength, with no operator, whatever happens to machines and disks.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::{TESSERA, await_three_copies, copies_on_disk, lines, save_batches};

#[test]
fn five_nodes_take_batches_without_one_and_restore_its_copies() {
    let mut cluster = Cluster::start(TESSERA, 5);
    save_batches(&cluster, "before", 20);
    assert!((0..5).all(|node| (1..20).contains(&cluster.files(node).len())), "the chunks are spread");
    cluster.signal(4, Signal::STOP);
    save_batches(&cluster, "paused", 10);
    cluster.kill(4);
    save_batches(&cluster, "dead", 10);
    await_three_copies(&cluster, 40);

    // It returns with copies that others have taken over.
    cluster.start_all();
    cluster.wait_ready();
    await_three_copies(&cluster, 40);
}

#[test]
fn three_nodes_refuse_batches_without_one() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "before", 1);
    cluster.kill(2);
    wait_until("the loss is noticed", || {
        let answer = cluster.put_batch(0, "short", lines(0..10));
        assert_eq!(answer.status, 503, "{answer:?}");
        assert!(answer.headers.contains_key("retry-after"));
        cluster.status(0)["under_replicated"] == 1
    });
    assert_eq!(retried(|| cluster.put_batch(1, "before-0", lines(0..10))).status, 200);
    cluster.start_all();
    assert_eq!(retried(|| cluster.put_batch(0, "short", lines(0..10))).status, 201);
    await_three_copies(&cluster, 2);
}

#[test]
fn damaged_and_deleted_files_are_repaired() {
    let cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "batch", 3);
    await_three_copies(&cluster, 3);
    let sound = copies_on_disk(&cluster);
    let damages: [fn(&Path); 3] = [
        |path| {
            let mut stored = fs::read(path).unwrap();
            stored[20] ^= 4;
            fs::write(path, stored).unwrap();
        },
        |path| fs::File::options().write(true).open(path).unwrap().set_len(30).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    // Two of the three copies of each file.
    for (kind, name) in sound.keys().enumerate() {
        for node in [kind, (kind + 1) % 3] {
            damages[kind](&cluster.data(node).join("files").join(name));
        }
    }
    wait_until("all is as it was", || copies_on_disk(&cluster) == sound);
    await_three_copies(&cluster, 3);
}

#[test]
fn a_last_copy_that_an_operator_puts_back_is_taken_up() {
    let cluster = Cluster::start(TESSERA, 1);
    save_batches(&cluster, "batch", 1);
    let path = cluster.files(0).remove(0);
    let backup = cluster.directory().join("backup");
    fs::rename(&path, &backup).unwrap();
    wait_until("the loss is noticed", || cluster.status(0)["under_replicated"] == 1);
    fs::rename(&backup, &path).unwrap();
    wait_until("the file counts again", || cluster.status(0)["under_replicated"] == 0);
}

#[test]
fn a_node_with_an_old_or_empty_disk_gets_its_copies_back() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "old", 3);
    cluster.kill(1);
    let (disk, old_disk) = (cluster.data(1), cluster.directory().join("old"));
    assert!(Command::new("cp").arg("-R").args([&disk, &old_disk]).status().unwrap().success());
    cluster.start_all();
    save_batches(&cluster, "new", 3);
    for replacement in [Some(old_disk), None] {
        cluster.kill(1);
        fs::remove_dir_all(&disk).unwrap();
        replacement.inspect(|old_disk| fs::rename(old_disk, &disk).unwrap());
        cluster.start_all();
        assert_eq!(retried(|| cluster.get(1, "/batches/new-2")).status, 200);
        await_three_copies(&cluster, 6);
    }
}

#[test]
fn a_disk_that_fills_up_gives_a_retry_signal_until_there_is_room() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    let Some(_disk) = tessera_testkit::cluster::SmallDisk::mount(&cluster.data(2), "64m") else { return };
    cluster.start_all();
    cluster.init();
    save_batches(&cluster, "before", 1);
    let ballast = cluster.data(2).join("ballast");
    fs::write(&ballast, vec![1; 64 << 20]).unwrap_err();
    for node in 0..3 {
        assert_eq!(cluster.put_batch(node, "squeezed", lines(0..10)).status, 503);
    }
    assert_eq!(retried(|| cluster.get(0, "/batches/squeezed")).status, 404);
    fs::remove_file(ballast).unwrap();
    assert_eq!(retried(|| cluster.put_batch(2, "squeezed", lines(0..10))).status, 201);
    await_three_copies(&cluster, 2);
}

#[test]
fn a_node_with_no_room_is_passed_over_by_uploads_and_by_repair() {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    cluster.start_node(0, &[("TESSERA_DISK_RESERVE", "1000TiB")]);
    cluster.start_all();
    cluster.init();
    save_batches(&cluster, "batch", 20);
    await_three_copies(&cluster, 20);
    cluster.kill(4);
    await_three_copies(&cluster, 20);
    assert!(cluster.files(0).is_empty());
}

#[test]
fn a_node_joins_and_another_is_drained_and_removed() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "before", 5);
    let leaving = cluster.address(1);
    let refused = cluster.command(&["admin", "remove", &leaving]).output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("only 2 machines"), "{refused:?}");
    cluster.start_node(3, &[]);
    cluster.wait_ready();
    cluster.tessera(&["admin", "remove", &leaving]);
    cluster.kill(1);
    assert!(copies_on_disk(&cluster).values().all(|copies| copies.len() == 3));
    save_batches(&cluster, "after", 5);
    await_three_copies(&cluster, 10);
    assert_eq!(cluster.status(3)["nodes"].as_array().unwrap().len(), 3);
}

#[test]
fn a_node_that_joins_takes_its_share_of_the_saved_batches() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "batch", 40);
    cluster.start_node(3, &[]);
    wait_until("each node holds about three quarters", || {
        (0..4).all(|node| (20..40).contains(&cluster.files(node).len()))
    });
    await_three_copies(&cluster, 40);
}

#[test]
fn a_node_that_loses_its_disk_while_it_runs_stops_and_its_copies_are_restored() {
    let mut cluster = Cluster::start(TESSERA, 4);
    save_batches(&cluster, "batch", 10);
    cluster.signal(3, Signal::STOP);
    fs::rename(cluster.data(3), cluster.directory().join("unplugged")).unwrap();
    // As a reasoning process does when it starts.
    fs::create_dir_all(cluster.data(3).join("files")).unwrap();
    cluster.signal(3, Signal::CONT);
    assert!(!cluster.wait_for_exit(3).success());
    await_three_copies(&cluster, 10);
}

#[test]
fn uploads_pass_over_a_node_that_keeps_being_stopped_and_it_fetches_its_share_later() {
    let cluster = Cluster::start(TESSERA, 5);
    let status = cluster.status(0);
    let victim = status["nodes"].as_array().unwrap().iter().find(|it| it["address"] == cluster.address(4));
    let name = format!("NodeId({})", victim.unwrap()["id"]);
    let names_it = |line: &str| line.contains("nodes to work around") && line.contains(&name);
    std::thread::scope(|scope| {
        let uploads = scope.spawn(|| {
            wait_until("it has noticed", || cluster.log(4).contains("keeps being stopped"));
            // No node is worked around while most of them stall, as on a very busy machine.
            wait_until("a leader has noticed", || (0..5).any(|node| cluster.log(node).lines().any(names_it)));
            // These give the news time to spread.
            save_batches(&cluster, "early", 10);
            save_batches(&cluster, "late", 30);
        });
        while !uploads.is_finished() {
            for (signal, milliseconds) in [(Signal::STOP, 400), (Signal::CONT, 20)] {
                cluster.signal(4, signal);
                std::thread::sleep(Duration::from_millis(milliseconds));
            }
        }
    });
    wait_until("it has fetched chunks that the uploads left out", || {
        let metrics = cluster.get(4, "/metrics").text;
        let fetched = metrics.lines().find_map(|line| line.strip_prefix("tessera_copies_fetched_total "));
        fetched.unwrap().parse::<u32>().unwrap() >= 10
    });
    await_three_copies(&cluster, 40);
}

fn replace_disk(cluster: &mut Cluster, node: usize, environment: &[(&str, &str)]) {
    cluster.kill(node);
    fs::remove_dir_all(cluster.data(node)).unwrap();
    cluster.start_node(node, environment);
}

#[test]
fn a_node_on_an_empty_disk_is_ready_only_when_its_batches_are_back() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 5);
    for node in 0..3 {
        // It is killed as it fetches, so the next process finds no more copies on its record that it could miss.
        replace_disk(&mut cluster, node, &[("TESSERA_FAILPOINTS", "file-before-sync=crash")]);
        cluster.wait_for_exit(node);
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", "file-before-sync=sleep:1000")]);
        cluster.wait_ready();
        assert_eq!(cluster.files(node).len(), 5);
    }
    await_three_copies(&cluster, 5);
}

#[test]
fn a_node_that_waits_for_its_batches_is_not_ready_in_its_metrics_either() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 1);
    assert!(cluster.get(2, "/metrics").text.contains("\ntessera_ready 1\n"));
    replace_disk(&mut cluster, 2, &[("TESSERA_DISK_RESERVE", "100000GiB")]);
    wait_until("it waits", || cluster.get(2, "/readyz").text.contains("waiting for copies"));
    assert!(cluster.get(2, "/metrics").text.contains("\ntessera_ready 0\n"));
}

#[test]
fn chunks_that_nobody_has_keep_no_node_from_being_ready() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 3);
    let names = Vec::from_iter(copies_on_disk(&cluster).into_keys());
    for files in [1, 2].map(|node| cluster.data(node).join("files")) {
        fs::remove_file(files.join(&names[0])).unwrap();
        let mut rotten = fs::read(files.join(&names[1])).unwrap();
        rotten[20] ^= 1;
        fs::write(files.join(&names[1]), rotten).unwrap();
    }
    replace_disk(&mut cluster, 0, &[]);
    cluster.wait_ready();
    assert_eq!(cluster.files(0).len(), 1);
}

#[test]
fn working_folders_that_are_deleted_under_a_running_node_come_back() {
    let cluster = Cluster::start(TESSERA, 3);
    let folders = ["incoming", "staging", "damaged"].map(|name| cluster.data(0).join(name));
    folders.iter().for_each(|folder| fs::remove_dir(folder).unwrap());
    wait_until("the folders are back", || folders.iter().all(|folder| folder.exists()));
    save_batches(&cluster, "after", 1);
}

#[test]
fn a_number_of_copies_that_nobody_named_goes_on_growing() {
    let mut cluster = Cluster::start(TESSERA, 2);
    cluster.tessera(&["admin", "copies", "--segment", "1"]);
    cluster.start_node(2, &[]);
    cluster.wait_ready();
    let status = cluster.status(0);
    assert_eq!([&status["batch_copies"], &status["segment_copies"]], [3, 1]);
}

#[test]
fn two_changes_of_copies_at_once_both_take_effect() {
    let cluster = &Cluster::start(TESSERA, 2);
    for count in [1, 2].repeat(10) {
        std::thread::scope(|scope| {
            for (node, kind) in [(0, "batch"), (1, "segment")] {
                let body = format!(r#"{{"{kind}": {count}}}"#);
                let send = move || cluster.send(node, "PUT", "/admin/copies", "application/json", &body);
                scope.spawn(|| assert_eq!(retried(send).status, 200));
            }
        });
        let status = cluster.status(0);
        assert_eq!([&status["batch_copies"], &status["segment_copies"]], [count, count]);
    }
}
