//! Neither of two zones goes on alone, unless an operator says so.

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{TESSERA, lines, save_batches};

#[test]
fn nothing_is_acknowledged_or_published_in_one_of_two_zones_until_the_other_is_drained() {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    for (node, zone) in ["a", "a", "a", "b", "b"].into_iter().enumerate() {
        cluster.start_node(node, &[("TESSERA_ZONE", zone)]);
    }
    cluster.init();
    save_batches(&cluster, "both", 2);
    cluster.tessera(&["run"]);
    cluster.tessera(&["withdraw", "both-1"]);
    (3..5).for_each(|node| cluster.kill(node));
    wait_until("the zone is waited for", || {
        let answers =
            [cluster.send(0, "DELETE", "/batches/both-0", "", ""), cluster.put_batch(0, "one", lines(0..1))];
        assert!(answers.iter().all(|it| matches!(it.status, 0 | 503)), "{answers:?}");
        answers.iter().all(|it| it.text.contains("zone b"))
    });
    let tagging = cluster.command(&["tag", "cited", "--patience", "1"]).output().unwrap();
    assert!(!tagging.status.success(), "{tagging:?}");
    let run = retried(|| cluster.send(0, "POST", "/runs", "", "")).json()["run"].clone();
    assert!(retried(|| cluster.get(0, &format!("/runs/{run}"))).text.contains("zone b"));

    (3..5).for_each(|node| drop(cluster.tessera(&["admin", "drain", &cluster.address(node)])));
    save_batches(&cluster, "alone", 1);
    cluster.tessera(&["run"]);
}

#[test]
fn the_nodes_of_a_lost_zone_can_be_removed_in_turn_while_a_run_waits_for_it() {
    let mut cluster = Cluster::stopped(TESSERA, 6);
    for (node, zone) in ["a", "a", "a", "b", "b", "b"].into_iter().enumerate() {
        cluster.start_node(node, &[("TESSERA_ZONE", zone), ("TESSERA_GONE_AFTER", "5s")]);
    }
    cluster.init();
    save_batches(&cluster, "both", 2);
    cluster.tessera(&["run"]);
    cluster.tessera(&["withdraw", "both-1"]);
    (3..6).for_each(|node| cluster.kill(node));
    // It is refused if zone a has kept a quorum.
    cluster.command(&["admin", "recover", "--accept-data-loss"]).output().unwrap();
    wait_until("the zone is waited for", || cluster.put_batch(0, "one", lines(0..1)).text.contains("zone b"));
    retried(|| cluster.send(0, "POST", "/runs", "", ""));

    (3..6).for_each(|node| {
        drop(cluster.tessera(&["admin", "remove", &cluster.address(node), "--patience", "90"]))
    });
    cluster.tessera(&["run"]);
}
