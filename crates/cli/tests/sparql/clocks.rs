//! One node's clock is wrong.

use std::thread::sleep;
use std::time::Duration;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{BINARY, publish};

/// The nodes read one another's clocks a little more often.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(11);

fn set_clock(cluster: &Cluster, node: usize, offset: &str) -> String {
    let [draft, file] =
        ["offset".to_owned(), format!("offset-{node}")].map(|it| cluster.directory().join(it));
    std::fs::write(&draft, offset).and_then(|()| std::fs::rename(draft, &file)).unwrap();
    file.display().to_string()
}

fn with_clocks_to_set(nodes: usize) -> Option<Cluster> {
    let (library, mut cluster) = (tessera_testkit::faketime()?, Cluster::stopped(BINARY, nodes));
    for node in 0..nodes {
        let clock = [
            ("LD_PRELOAD", library.to_str().unwrap()),
            ("FAKETIME_TIMESTAMP_FILE", &set_clock(&cluster, node, "+0d")),
            ("FAKETIME_NO_CACHE", "1"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
            ("TESSERA_KEEP_NAMED", "1h"),
        ];
        cluster.start_node(node, &clock);
    }
    cluster.init();
    Some(cluster)
}

fn assert_dated_right(cluster: &Cluster, node: usize) {
    let [first, second] = [1, 2].map(|version| {
        let record = retried(|| cluster.get(node, &format!("/versions/{version}"))).json();
        record["published_at"].as_str().unwrap().to_owned()
    });
    assert!(first.starts_with("20") && second.starts_with("20") && first < second, "{first}, {second}");
}

#[test]
fn a_clock_that_is_outvoted_dates_no_version() {
    for (nodes, offset, after_leader) in [(3, "+100y", 0), (2, "-40y", 1)] {
        let Some(cluster) = with_clocks_to_set(nodes) else { return };
        set_clock(&cluster, (cluster.leader() + after_leader) % nodes, offset);
        for (version, pause) in [(1, Duration::ZERO), (2, READ_AGAIN_AFTER)] {
            sleep(pause);
            publish(&cluster, &format!("b{version}"), &format!("<e:s> <e:p> <e:{version}> ."));
        }
        assert_dated_right(&cluster, 0);
    }
}

#[test]
fn nor_does_that_of_a_new_leader_while_the_old_one_is_down() {
    let Some(mut cluster) = with_clocks_to_set(3) else { return };
    publish(&cluster, "first", "<e:s> <e:p> <e:1> .");
    assert!(retried(|| cluster.put_batch(0, "second", "<e:s> <e:p> <e:2> .")).status < 300);
    sleep(READ_AGAIN_AFTER);
    let (old, mut leader) = (cluster.leader(), None);
    cluster.kill(old);
    wait_until("another node leads", || {
        let status = cluster.status((old + 1) % 3);
        let listed = status["nodes"].as_array().unwrap().iter().find(|it| it["leader"] == true);
        leader = (0..3)
            .find(|&node| node != old && listed.is_some_and(|it| it["address"] == cluster.address(node)));
        leader.is_some()
    });
    let leader = leader.unwrap();
    set_clock(&cluster, leader, "+100y");
    sleep(READ_AGAIN_AFTER);
    retried(|| cluster.send(leader, "POST", "/runs", "", ""));
    wait_until("it has published", || cluster.get(leader, "/versions/2").status == 200);
    assert_dated_right(&cluster, leader);
}

#[test]
fn a_slow_clock_does_not_cut_short_the_keeping_of_a_named_version() {
    let Some(cluster) = with_clocks_to_set(3) else { return };
    publish(&cluster, "first", "<e:s> <e:p> <e:1> .");
    set_clock(&cluster, 0, "-1y");
    sleep(READ_AGAIN_AFTER);
    let read = || retried(|| cluster.get(0, "/versions/1/triples")).status;
    assert_eq!(read(), 200);
    (2..9).for_each(|it| publish(&cluster, &format!("b{it}"), &format!("<e:s> <e:p> <e:{it}> .")));
    assert_eq!(read(), 200);
}

#[test]
fn a_date_in_the_future_makes_no_time_read_an_old_version() {
    let Some(cluster) = with_clocks_to_set(1) else { return };
    for (version, offset) in [(1, "+0d"), (2, "+100y"), (3, "+0d")] {
        set_clock(&cluster, 0, offset);
        publish(&cluster, &format!("b{version}"), &format!("<e:s> <e:p> <e:{version}> ."));
    }
    let answer = retried(|| cluster.get(0, "/sparql?query=ASK%7B%7D&at=2099-01-01T00:00:00Z"));
    assert!(answer.status == 409 && answer.text.contains("version 2 is dated"), "{answer:?}");
}

#[test]
fn a_wrong_clock_does_not_hide_a_follower_from_a_purge() {
    // Node 0 is asked for the changes, and node 1 for the purge.
    for (node, offset) in [(0, "-1y"), (1, "+1y")] {
        let Some(cluster) = with_clocks_to_set(3) else { return };
        publish(&cluster, "first", "<e:s> <e:p> <e:1> .");
        set_clock(&cluster, node, offset);
        sleep(READ_AGAIN_AFTER);
        let poll = |since| retried(|| cluster.get(0, &format!("/versions/latest/changes?since={since}")));
        // A request does not wait for its note for long.
        (0..3).for_each(|_| assert_eq!(poll(1).status, 200));
        retried(|| cluster.send(2, "PUT", "/batches/fix", "application/rdf-patch", "D <e:s> <e:p> <e:1> ."));
        let run = retried(|| cluster.send(1, "POST", "/admin/purge", "", "")).json()["run"].clone();
        let report = || retried(|| cluster.get(2, &format!("/runs/{run}"))).json();
        wait_until("the purge is done", || report()["state"] == "published");
        assert_eq!(report()["version"], 3, "the deletion has a version of its own: {offset}");
    }
}
