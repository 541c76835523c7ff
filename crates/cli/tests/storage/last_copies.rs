//! No node deletes what may be the last good copy of a batch.

use std::fs;
use std::path::Path;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::catalog::{assert_says, copy_folder, salvage, stop_all};
use crate::{TESSERA, await_three_copies, copies_on_disk, lines, save_batches};

const BATCHES: usize = 12;

/// Three nodes that each hold every batch, and that scrub nothing while the test lasts.
fn unscrubbed() -> Cluster {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    cluster.environment.push(("TESSERA_SCRUB_EVERY".into(), "1h".into()));
    cluster.start_all();
    cluster.init();
    for number in 0..BATCHES {
        // So long, even compressed, that its start is not in the tail that is checked whenever it is opened.
        let text = String::from_iter(
            (0..100u64).map(|n| format!("<x:a> <x:p> \"{}\" .\n", n.wrapping_mul(u64::MAX / 997))),
        );
        assert_eq!(retried(|| cluster.put_batch(0, &format!("batch-{number}"), &text)).status / 100, 2);
    }
    await_three_copies(&cluster, BATCHES);
    cluster
}

/// In a place that only a reading of the whole file shows.
fn spoil(path: &Path) {
    let mut stored = fs::read(path).unwrap();
    stored[20] ^= 1;
    fs::write(path, stored).unwrap();
}

#[test]
fn fewer_copies_never_leave_only_a_bad_one() {
    let cluster = unscrubbed();
    let mut sound = copies_on_disk(&cluster);
    sound.values_mut().for_each(|copies| copies.truncate(1));
    cluster.files(0).iter().for_each(|path| spoil(path));
    cluster.tessera(&["admin", "copies", "--batch", "1", "--segment", "1"]);
    wait_until("one good copy of each is left", || copies_on_disk(&cluster) == sound);
}

#[test]
fn a_node_is_not_removed_while_it_has_the_only_good_copies() {
    let mut cluster = unscrubbed();
    [0, 1].iter().flat_map(|node| cluster.files(*node)).for_each(|path| spoil(&path));
    let mut sound = copies_on_disk(&cluster);
    sound.values_mut().for_each(|copies| *copies = vec![copies[2].clone(); 2]);
    cluster.tessera(&["admin", "copies", "--batch", "2"]);
    cluster.tessera(&["admin", "remove", &cluster.address(2)]);
    cluster.kill(2);
    assert!(copies_on_disk(&cluster) == sound);
}

#[test]
fn a_copy_that_is_not_on_record_stays_while_those_that_are_have_gone_bad() {
    let cluster = unscrubbed();
    cluster.tessera(&["admin", "copies", "--batch", "1", "--segment", "1"]);
    wait_until("one copy is left", || copies_on_disk(&cluster).values().all(|copies| copies.len() == 1));
    let (holder, path) = (0..3).find_map(|node| Some((node, cluster.files(node).pop()?))).unwrap();
    let (sound, other) = (fs::read(&path).unwrap(), cluster.data((holder + 1) % 3));
    spoil(&path);
    fs::write(other.join("copy"), &sound).unwrap();
    fs::rename(other.join("copy"), other.join("files").join(path.file_name().unwrap())).unwrap();
    wait_until("the bad copy is replaced", || fs::read(&path).is_ok_and(|stored| stored == sound));
}

/// Two new nodes are a cluster with two batches. The disk of the third is what `damage` has left of an earlier cluster's.
fn with_an_earlier_disk(damage: impl Fn(&Path)) -> (Cluster, Cluster) {
    let mut earlier = Cluster::start(TESSERA, 1);
    for number in 0..3 {
        let text = lines(500 + number..510);
        assert_eq!(retried(|| earlier.put_batch(0, &format!("precious-{number}"), &text)).status / 100, 2);
    }
    stop_all(&mut earlier);
    let mut cluster = Cluster::start(TESSERA, 2);
    save_batches(&cluster, "new", 2);
    copy_folder(&earlier.data(0), &cluster.data(2));
    damage(&cluster.data(2));
    cluster.start_node(2, &[]);
    (cluster, earlier)
}

#[test]
fn a_disk_that_waits_to_be_salvaged_joins_no_other_cluster() {
    let (mut cluster, _) = with_an_earlier_disk(|disk| fs::remove_dir_all(disk.join("catalog")).unwrap());
    wait_until("it says why it waits", || {
        let answer = cluster.get(2, "/readyz");
        assert_ne!(answer.status, 200, "it has joined");
        answer.text.contains("another cluster's batches")
    });
    stop_all(&mut cluster);
    assert_says(salvage(&cluster, &[2], &[]), true, "salvaged 3 of 3");
}

#[test]
fn another_clusters_chunks_outlast_collection_a_purge_and_files_of_the_same_name() {
    let (mut cluster, earlier) = with_an_earlier_disk(|disk| {
        fs::remove_dir_all(disk.join("catalog")).unwrap();
        fs::remove_file(disk.join("history")).unwrap();
    });
    cluster.wait_ready();
    wait_until("it has the batches", || cluster.status(0)["under_replicated"] == 0);
    cluster.tessera(&["admin", "purge"]);
    stop_all(&mut cluster);
    let disk = cluster.data(2);
    fs::copy(earlier.data(0).join("history"), disk.join("history")).unwrap();
    fs::remove_dir_all(disk.join("catalog")).unwrap();
    assert_says(salvage(&cluster, &[2], &[]), true, "salvaged 3 of 3");
}

#[test]
fn such_a_disk_in_the_place_of_a_voters_takes_no_part_in_a_restart() {
    let (mut earlier, mut cluster) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 5));
    for (cluster, count) in [(&mut earlier, 2), (&mut cluster, 1)] {
        save_batches(cluster, "batch", count);
        stop_all(cluster);
    }
    fs::remove_dir_all(earlier.data(0).join("catalog")).unwrap();
    copy_folder(&earlier.data(0), &cluster.data(0));
    cluster.start_all();
    wait_until("it says why it waits", || {
        cluster.get(0, "/readyz").text.contains("another cluster's batches")
    });
    let absent = format!("more of the voters ({})", cluster.address(0));
    wait_until("the others name it", || cluster.get(1, "/readyz").text.contains(&absent));
    cluster.kill(0);
    assert!(!cluster.log(0).contains("founding a new group"));
    assert_says(salvage(&cluster, &[0], &[]), true, "salvaged 2 of 2");
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.start_all();
    assert_eq!(cluster.status(0)["batches"], 1);
}

#[test]
fn another_clusters_history_file_on_a_members_disk_is_set_aside() {
    let (mut earlier, mut cluster) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 1));
    for (cluster, count) in [(&mut earlier, 3), (&mut cluster, 1)] {
        save_batches(cluster, "batch", count);
        stop_all(cluster);
    }
    fs::copy(earlier.data(0).join("history"), cluster.data(0).join("history")).unwrap();
    cluster.start_all();
    save_batches(&cluster, "later", 1);
    assert_eq!(cluster.status(0)["batches"], 2);

    let mut entries = fs::read_dir(cluster.data(0)).unwrap().map(Result::unwrap);
    let kept = entries.find(|it| it.file_name().to_string_lossy().starts_with("foreign-history-"));
    fs::copy(kept.expect("the records are kept").path(), earlier.data(0).join("history")).unwrap();
    fs::remove_dir_all(earlier.data(0).join("catalog")).unwrap();
    assert_says(salvage(&earlier, &[0], &[]), true, "salvaged 3 of 3");
}
