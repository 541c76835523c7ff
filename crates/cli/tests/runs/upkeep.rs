//! Between runs segments are merged and moved, and no version changes.

use std::collections::BTreeSet;
use std::fs;

use tessera_api::Verification;
use tessera_rdf::Chunk;
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::{Site, TESSERA};

/// Each node has two workers, and each worker four partitions.
const PARTITIONS_PER_NODE: usize = 8;

#[test]
fn segments_do_not_pile_up() {
    let site = Site::start(1);
    site.save_night(0);
    site.run(false);
    let latest_lines =
        || BTreeSet::from_iter(site.tessera(&["export", "--canonical"]).lines().map(str::to_owned));
    let mut lines = latest_lines();
    for night in 1..10 {
        site.save_night(night);
        site.run(false);
    }
    (8..=10).for_each(|version| _ = site.assert_exact(version, version as usize));

    // A night adds about ten segments to each partition. The versions that are kept for their changes hold on to
    // theirs, so those of the latest are counted: `verify` checks them, and the chunks.
    let chunks = site
        .files(0)
        .iter()
        .filter(|path| fs::read(path).is_ok_and(|it| it.starts_with(&Chunk::MAGIC[..])))
        .count();
    wait_until("few segments are left", || {
        let checked: Verification =
            serde_json::from_value(site.ask("POST", "/versions/10/verify?sample=1", &[])).unwrap();
        checked.copies as usize - chunks <= 7 * PARTITIONS_PER_NODE
    });
    site.assert_exact(10, 10);
    for version in 2..=10 {
        let [since, until] = [version - 1, version].map(|it| it.to_string());
        let patch = site.tessera(&["diff", "--canonical", "--since", &since, "--version", &until]);
        let rows = |action| patch.lines().filter_map(move |row| row.strip_prefix(action));
        rows("D ").for_each(|line| assert!(lines.remove(line), "version {version} removes {line}"));
        rows("A ").for_each(|line| assert!(lines.insert(line.to_owned()), "version {version} adds {line}"));
    }
    assert!(lines == latest_lines());

    // Once equal versions have displaced the kept ones, no other segment is left on the disk.
    site.tessera(&["admin", "keep-changes", "0s"]);
    let mut version = 10;
    wait_until("few files are left", || {
        version = site.run_on_an_empty_batch().version;
        site.segments(0).len() <= 7 * PARTITIONS_PER_NODE
    });
    site.assert_exact(version, version as usize);
}

#[test]
fn a_node_with_more_segments_than_it_may_open_still_answers() {
    let mut cluster = Cluster::stopped(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/runs/with-open-files"), 1);
    cluster.environment.push(("BINARY".into(), TESSERA.into()));
    cluster.start_node(0, &[("TESSERA_WORKERS", "64")]);
    cluster.init();
    let mut site = Site::of(cluster);
    site.save_night(0);
    site.run(false);
    assert!(site.segments(0).len() >= 256);
    site.restart(|_| vec![("OPEN_FILES", "256")]);
    site.assert_exact(1, 1);
    wait_until("half would be left if each had a scratch file", || site.open_files(0).len() <= 256 / 4);
    site.save_night(1);
}

#[test]
fn a_crash_in_a_merge_changes_no_version() {
    for moment in ["merge-before-copies", "merge-before-commit", "merge-after-commit"] {
        // The segments of two nights are of a size, and so are merged.
        let mut site = Site::before_a_night(3);
        site.run(false);
        site.save_night(2);
        site.kill(2);
        site.start_node(2, &[("TESSERA_FAILPOINTS", &format!("{moment}=crash"))]);
        wait_until("it is up, or has crashed", || {
            site.get(2, "/readyz").status == 200 || site.log(2).contains(moment)
        });
        site.run(false);
        site.wait_for_exit(2);
        (1..=3).for_each(|version| _ = site.assert_exact(version, version as usize));
    }
}

#[test]
fn partitions_move_to_a_new_node_and_away_from_a_removed_one() {
    let mut site = Site::before_a_night(3);
    site.start_node(3, &[]);
    wait_until("the new node holds segments", || !site.segments(3).is_empty());
    site.assert_exact(1, 1);
    site.tessera(&["admin", "remove", &site.address(0)]);
    site.kill(0);
    site.await_full_copies();
    site.kill(1);
    site.assert_exact(1, 1);
    assert!(!site.run(false).rebuild);
    site.assert_exact(2, 2);
}

#[test]
fn a_lost_machines_segments_are_restored_although_their_new_home_is_full() {
    let mut site = Site::before_a_night(4);
    site.kill(3);
    site.start_node(3, &[("TESSERA_DISK_RESERVE", "1000TiB")]);
    site.wait_ready();
    site.await_full_copies();
    site.tessera(&["admin", "copies", "--batch", "2"]);
    site.kill(0);
    wait_until("the loss is noticed", || site.ask("GET", "/status", &[])["under_replicated"] != 0);
    site.await_full_copies();
    site.assert_exact(1, 1);
}
