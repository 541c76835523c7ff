//! Damage to the catalog's own files, and disks that have lost its history.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{TESSERA, save_batches};

fn metric(cluster: &Cluster, node: usize, name: &str) -> u64 {
    let metrics = cluster.get(node, "/metrics").text;
    let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("tessera_{name} ")));
    value.map_or(0, |value| value.parse().unwrap())
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn log_of(cluster: &Cluster, node: usize) -> PathBuf {
    let mut logs = Vec::new();
    wait_until("the node has one log", || {
        logs = entries(&cluster.data(node).join("catalog"));
        logs.retain(|path| path.extension().is_some_and(|ending| ending == "seat"));
        logs.len() == 1
    });
    logs.remove(0)
}

/// Flips a bit in the name of the first batch, or else in the middle.
fn flip_a_bit(path: &Path) {
    let bytes = fs::read(path).unwrap();
    let at = bytes.windows(7).position(|text| text == b"early-0").unwrap_or(bytes.len() / 2);
    File::options().write(true).open(path).unwrap().write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
}

fn stop_all(cluster: &mut Cluster) {
    cluster.running().into_iter().for_each(|node| cluster.kill(node));
}

#[test]
fn rot_in_every_copy_of_the_catalog_is_repaired_while_the_nodes_run() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 3);
    let repaired = |count| (0..3).all(|node| metric(&cluster, node, "catalog_repairs_total") == count);
    (0..3).for_each(|node| flip_a_bit(&log_of(&cluster, node)));
    wait_until("the logs are repaired", || repaired(1));
    (0..3).for_each(|node| flip_a_bit(&cluster.data(node).join("catalog/identity.copy")));
    wait_until("the identities are repaired", || repaired(2));
    save_batches(&cluster, "late", 1);

    // A node that waits for the others has no live log, but the one that recovery will need.
    stop_all(&mut cluster);
    cluster.start_node(0, &[]);
    wait_until("it waits", || cluster.get(0, "/readyz").text.contains("more of the voters"));
    flip_a_bit(&log_of(&cluster, 0));
    wait_until("that is repaired", || metric(&cluster, 0, "catalog_repairs_total") == 1);

    stop_all(&mut cluster);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.start_all();
    assert_eq!(cluster.status(0)["batches"], 4);
}

#[test]
fn damage_that_cannot_be_repaired_shows_in_verify_and_readiness() {
    let cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 1);
    cluster.tessera(&["run"]);
    let obstacle = cluster.data(1).join("catalog/identity.draft");
    wait_until("the draft is blocked", || fs::create_dir(&obstacle).is_ok());
    flip_a_bit(&cluster.data(1).join("catalog/identity"));

    let verified = retried(|| cluster.send(0, "POST", "/versions/1/verify", "text/plain", "")).json();
    let expected = format!("on {}, the node's identity is damaged", cluster.address(1));
    assert!(verified["problems"].to_string().contains(&expected), "{verified}");
    assert_eq!((cluster.get(1, "/readyz").status, metric(&cluster, 1, "catalog_damaged_files")), (503, 1));

    fs::remove_dir(obstacle).unwrap();
    cluster.wait_ready();
    cluster.tessera(&["verify"]);
}
