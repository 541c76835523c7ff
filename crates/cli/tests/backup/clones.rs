//! Clusters that are started from copies of the disks of one that has an archive.

use std::process::Command;

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::archive::{archiving, assert_restores_alike, catch_up};
use crate::{MISTAKE, TESSERA, save};

/// Stops the original, and starts a copy at another address.
fn copy_of(original: &mut Cluster) -> Cluster {
    catch_up(original);
    original.kill(0);
    let mut copy = Cluster::stopped(TESSERA, 1);
    assert!(Command::new("cp").arg("-a").args([original.data(0), copy.data(0)]).status().unwrap().success());
    copy.start_all();
    save(&copy, "of-the-copy", MISTAKE);
    copy.tessera(&["run"]);
    copy
}

fn assert_stays_out(copy: &Cluster, reason: &str) {
    wait_until(reason, || {
        let status = copy.status(0);
        assert_ne!(status["archive"]["version"], status["version"], "the copy has written to the archive");
        status["archive"].to_string().contains(reason)
    });
}

#[test]
fn a_copy_stays_out_of_the_archive_of_its_original() {
    let (mut original, place) = archiving(1);
    let mut copy = copy_of(&mut original);
    assert_stays_out(&copy, "other addresses");
    original.start_all();
    catch_up(&original);
    // From here on it is like a copy with the original's addresses, in another network.
    copy.tessera(&["admin", "archive", &place]);
    assert_stays_out(&copy, "another cluster");
    original.kill(0);
    copy.kill(0);
    copy.start_all();
    copy.wait_ready();
    assert_stays_out(&copy, "another cluster");
    original.start_all();
    catch_up(&original);
    assert_restores_alike(&original, &place);
}

#[test]
fn a_cluster_that_has_moved_keeps_its_archive_once_an_operator_says_so() {
    let (mut original, place) = archiving(1);
    let moved = copy_of(&mut original);
    moved.tessera(&["admin", "archive", &place]);
    catch_up(&moved);
    assert_restores_alike(&moved, &place);
}
