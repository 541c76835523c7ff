//! Both sides of a fork change the same setting.

use std::fs;

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::archive::catch_up;
use crate::archive_faults::wait_for_refusal;
use crate::{TESSERA, refused};

/// Changes over between the node's disk and its copy.
fn swap_disks(cluster: &mut Cluster) {
    cluster.kill(0);
    let [data, old, spare] = ["", "old", "spare"].map(|it| cluster.data(0).with_extension(it));
    [(&data, &spare), (&old, &data), (&spare, &old)]
        .iter()
        .for_each(|(from, to)| fs::rename(from, to).unwrap());
    cluster.start_all();
}

/// The side that has made the second change is running. The sides differ in nothing else.
fn forked(changes: [&[&str]; 2]) -> Cluster {
    let mut cluster = Cluster::start(TESSERA, 1);
    cluster.copy_disks(&[0]);
    cluster.tessera(changes[0]);
    swap_disks(&mut cluster);
    cluster.tessera(changes[1]);
    cluster
}

const KEEP: [&[&str]; 2] = [&["admin", "keep-versions", "7"], &["admin", "keep-versions", "4"]];

#[test]
fn a_restore_asks_before_the_clocks_replace_what_the_cluster_has_set_since_the_fork() {
    for (answer, kept) in [("--accept-data-loss", 7), ("--keep-lost-batches", 4)] {
        let mut cluster = forked(KEEP);
        let place = cluster.directory().join("archive").display().to_string();
        cluster.tessera(&["admin", "archive", &place]);
        catch_up(&cluster);
        swap_disks(&mut cluster);
        cluster.wait_ready();
        cluster.command(&["admin", "archive", &place, "--patience", "5"]).output().unwrap();
        wait_until("the alarm", || cluster.get(0, "/versions/latest").status != 200);
        wait_for_refusal(&cluster, "tessera restore");
        refused(&cluster, &["restore", &place, "--last-seen", "9"], 2, "changed the setting keep-versions");
        cluster.tessera(&["restore", &place, "--last-seen", "9", answer]);
        assert_eq!(cluster.status(0)["versions_kept"], kept);
    }
}

#[test]
fn so_it_does_for_a_salvage_of_both_sides() {
    let rules: [&[&str]; 2] = [&["admin", "rules", "rdfs"], &["admin", "rules", "owl-el"]];
    for (changes, what) in [(KEEP, "changed the setting keep-versions"), (rules, "changed the rules")] {
        let (old, new) = (forked(changes), Cluster::start(TESSERA, 1));
        let [one, other, to] =
            ["", "old", "salvaged"].map(|it| old.data(0).with_extension(it).display().to_string());
        old.tessera(&["salvage", "--accept-old-disks", &one, &other, "--to", &to]);
        refused(&new, &["restore", &to, "--last-seen", "9"], 2, what);
        new.tessera(&["restore", &to, "--last-seen", "9", "--keep-lost-batches"]);
    }
}
