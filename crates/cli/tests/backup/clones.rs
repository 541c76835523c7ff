//! Clusters that are started from copies of the disks of another.

use std::process::Command;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::archive::{archiving, assert_restores_alike, catch_up};
use crate::archive_faults::wait_for_refusal;
use crate::{MISTAKE, TESSERA, refused, save};

fn copy_disk(from: &Cluster, to: &Cluster, node: usize) {
    assert!(Command::new("cp").arg("-a").args([from.data(node), to.data(node)]).status().unwrap().success());
}

/// Stops the original, and starts a copy at another address.
fn copy_of(original: &mut Cluster) -> Cluster {
    catch_up(original);
    original.kill(0);
    let mut copy = Cluster::stopped(TESSERA, 1);
    copy_disk(original, &copy, 0);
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

#[test]
fn a_copy_that_is_behind_the_archive_asks_whether_it_is_a_copy() {
    let (mut original, place) = archiving(1);
    catch_up(&original);
    original.kill(0);
    let [mut copy, mut moved] = [(); 2].map(|()| Cluster::stopped(TESSERA, 1));
    [&copy, &moved].into_iter().for_each(|to| copy_disk(&original, to, 0));
    original.start_all();
    save(&original, "later", MISTAKE);
    original.tessera(&["run"]);
    catch_up(&original);
    original.kill(0);
    for cluster in [&mut copy, &mut moved] {
        cluster.start_all();
        wait_for_refusal(cluster, "If it is a copy");
    }
    copy.tessera(&["admin", "archive", "--off"]);
    assert_eq!(retried(|| copy.get(0, "/batches/later")).status, 404);
    // The alarm may come before its answer.
    moved.command(&["admin", "archive", &place, "--patience", "5"]).output().unwrap();
    wait_for_refusal(&moved, "has lost batch later");
}

#[test]
fn a_revoked_operator_does_not_decide_about_the_history_that_has_revoked_it() {
    let [mut original, mut moved] = [(); 2].map(|()| Cluster::stopped(TESSERA, 1));
    let [secret, place] = ["secret", "archive"].map(|it| original.directory().join(it).display().to_string());
    std::fs::write(&secret, "a secret that is long enough").unwrap();
    let [operator, leaver] = ["operator", "leaver"].map(|name| {
        original
            .tessera(&["token", "--secret-file", &secret, "--role", "admin", "--name", name])
            .trim()
            .to_owned()
    });
    for cluster in [&mut original, &mut moved] {
        let access = [("TESSERA_SECRET_FILE", &secret), ("TESSERA_TOKEN", &operator)];
        cluster.environment.extend(access.map(|(name, value)| (name.to_owned(), value.clone())));
    }
    let says = |cluster: &Cluster, text: &str| {
        let status = cluster.command(&["status", "--json", "--patience", "1"]).output().unwrap();
        [status.stdout, status.stderr].iter().any(|it| String::from_utf8_lossy(it).contains(text))
    };
    original.start_all();
    original.tessera(&["init", "--nodes", "1"]);
    original.tessera(&["admin", "archive", &place]);
    original.kill(0);
    copy_disk(&original, &moved, 0);
    original.start_all();
    original.tessera(&["admin", "revoke", "leaver"]);
    original.tessera(&["update", "INSERT DATA { <a:s> <a:p> 1 }"]);
    wait_until("the archive has caught up", || {
        let status: serde_json::Value =
            serde_json::from_str(&original.tessera(&["status", "--json"])).unwrap();
        status["archive"]["version"] == 1
    });
    original.kill(0);

    moved.start_all();
    wait_until("it asks", || says(&moved, "If it is a copy"));
    refused(&moved, &["admin", "archive", "--off", "--token", &leaver], 1, "has been revoked");
    // The alarm may come before its answer.
    moved.command(&["admin", "archive", &place, "--patience", "5"]).output().unwrap();
    wait_until("the alarm is raised", || says(&moved, "has lost"));
    refused(&moved, &["restore", &place, "--last-seen", "9", "--token", &leaver], 1, "has been revoked");
    moved.tessera(&["restore", &place, "--last-seen", "9"]);
}

/// The fourth disk is not copied, so the copy needs an override, outranks the original, and keeps calling that node.
#[test]
fn a_copy_with_its_own_seeds_stays_apart_however_its_original_restarts() {
    let (mut original, mut copy) = (Cluster::start(TESSERA, 4), Cluster::stopped(TESSERA, 3));
    (0..4).for_each(|node| original.kill(node));
    (0..3).for_each(|node| copy_disk(&original, &copy, node));
    [0, 3].into_iter().for_each(|node| original.start_node(node, &[]));
    copy.start_all();
    wait_until("the copy does not count the original's node", || {
        let answer = copy.get(1, "/readyz");
        assert_ne!(answer.status, 200);
        answer.text.contains(&format!("voters ({})", original.address(3)))
            && answer.text.contains("in common")
    });
    copy.tessera(&["admin", "recover", "--accept-data-loss"]);
    copy.wait_ready();
    save(&copy, "of-the-copy", MISTAKE);
    original.start_all();
    for node in [0, 3] {
        original.wait_ready();
        original.kill(node);
        if node == 3 {
            std::fs::remove_dir_all(original.data(node)).unwrap();
        }
        retried(|| original.put_batch(1, &format!("before-{node}"), ""));
        original.start_all();
    }
    original.wait_ready();
    let statuses = |cluster: &Cluster, node| {
        ["of-the-copy", "before-3"].map(|id| retried(|| cluster.get(node, &format!("/batches/{id}"))).status)
    };
    (0..4).for_each(|node| assert_eq!(statuses(&original, node), [404, 200]));
    (0..3).for_each(|node| assert_eq!(statuses(&copy, node), [200, 404]));
}
