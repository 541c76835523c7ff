//! Voters that are paused, lost, rolled back or slow, against real processes.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;

use tessera_testkit::cluster::{Cluster, Signal, SmallDisk, retried, wait_until};

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");

fn save(cluster: &Cluster, node: usize, batch: &str) {
    let triple = format!("<http://example.org/{batch}> <http://example.org/p> \"o\" .\n");
    let answer = retried(|| cluster.put_batch(node, batch, &triple));
    assert!(matches!(answer.status, 200 | 201), "{answer:?}");
}

/// The first answer of each node that is not a 503 must know the batch.
#[track_caller]
fn check_known(cluster: &Cluster, batch: &str) {
    for node in cluster.running() {
        assert_eq!(retried(|| cluster.get(node, &format!("/batches/{batch}"))).status, 200, "node {node}");
    }
}

#[track_caller]
fn check_waiting_for_voters(cluster: &Cluster) {
    let waits = |node: usize| cluster.get(node, "/readyz").text.contains("override");
    wait_until("every node waits for voters", || cluster.running().into_iter().all(waits));
    std::thread::scope(|scope| {
        for node in cluster.running() {
            scope.spawn(move || assert_eq!(cluster.get(node, "/versions/latest").status, 503));
        }
    });
}

/// The running nodes that vote.
fn voters(cluster: &Cluster) -> Vec<usize> {
    let status = cluster.status(cluster.running()[0]);
    let nodes = status["nodes"].as_array().unwrap();
    let votes =
        |node: &usize| nodes.iter().any(|it| it["address"] == cluster.address(*node) && it["voter"] == true);
    cluster.running().into_iter().filter(votes).collect()
}

fn kill_all(cluster: &mut Cluster) {
    let running = cluster.running();
    running.iter().for_each(|node| cluster.signal(*node, Signal::KILL));
    for node in running {
        cluster.wait_for_exit(node);
    }
}

#[test]
fn a_paused_leader_wakes_to_answer_nothing_old() {
    let cluster = Cluster::start(TESSERA, 4);
    for batch in ["a", "b"] {
        let leader = cluster.leader();
        cluster.signal(leader, Signal::STOP);
        save(&cluster, (leader + 1) % 4, batch);
        // With the others paused in turn, it wakes still believing that it leads.
        let others = || (0..4).filter(|node| *node != leader);
        others().for_each(|node| cluster.signal(node, Signal::STOP));
        cluster.signal(leader, Signal::CONT);
        assert_eq!(cluster.get(leader, &format!("/batches/{batch}")).status, 503);
        others().for_each(|node| cluster.signal(node, Signal::CONT));
        check_known(&cluster, batch);
        cluster.wait_ready();
    }
}

#[test]
fn four_of_five_come_back_from_a_power_loss_with_one_disk_rolled_back() {
    let mut cluster = Cluster::start(TESSERA, 5);
    let old_disk = cluster.directory().join("old");
    cluster.kill(1);
    assert!(Command::new("cp").arg("-R").args([&cluster.data(1), &old_disk]).status().unwrap().success());
    cluster.start_all();
    cluster.wait_ready();
    (3..5).for_each(|node| cluster.kill(node));
    save(&cluster, 0, "on-three-disks");
    kill_all(&mut cluster);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    fs::rename(old_disk, cluster.data(1)).unwrap();

    // A majority, none of which knows the batch.
    [1, 3, 4].into_iter().for_each(|node| cluster.start_node(node, &[]));
    check_waiting_for_voters(&cluster);
    cluster.start_node(2, &[]);
    cluster.go_on_without(0);
    check_known(&cluster, "on-three-disks");
    save(&cluster, 4, "later");
    wait_until("the copies are restored", || cluster.status(1)["under_replicated"] == 0);
}

#[test]
fn a_crash_in_recovery_itself_costs_only_time() {
    for moment in ["recovery-fenced", "recovery-founded", "catalog-before-sync"] {
        let mut cluster = Cluster::start(TESSERA, 3);
        save(&cluster, 0, "a");
        kill_all(&mut cluster);
        let failpoint = format!("{moment}=crash");
        (1..3).for_each(|node| cluster.start_node(node, &[("TESSERA_FAILPOINTS", &failpoint)]));
        cluster.start_all();
        // The second may never get that far, if the first was the founder.
        wait_until("one has crashed", || (1..3).any(|node| cluster.log(node).contains("failpoint")));
        (1..3).for_each(|node| cluster.kill(node));
        cluster.start_all();
        check_known(&cluster, "a");
        save(&cluster, 1, "b");
    }
}

#[test]
fn all_nodes_can_be_restarted_in_turn() {
    let mut cluster = Cluster::start(TESSERA, 3);
    for node in [0, 1, 2, 2, 1, 0] {
        save(&cluster, node, &format!("before-{node}"));
        cluster.kill(node);
        check_known(&cluster, &format!("before-{node}"));
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", "raft-instance-started=crash")]);
        cluster.wait_for_exit(node);
        cluster.start_all();
        cluster.wait_ready();
    }
}

#[test]
fn all_nodes_can_move_to_other_addresses_at_once() {
    // Five vote, and only two are seeds.
    let mut cluster = Cluster::start(TESSERA, 2);
    (2..6).for_each(|node| cluster.start_node(node, &[]));
    cluster.wait_ready();
    save(&cluster, 0, "a");
    // First to addresses that nobody had, and then to each other's.
    for places in [6, 1] {
        wait_until("five nodes vote", || voters(&cluster).len() == 5);
        kill_all(&mut cluster);
        cluster.shift_addresses(places);
        cluster.start_all();
        cluster.wait_ready();
        check_known(&cluster, "a");
        save(&cluster, 5, &format!("moved-by-{places}"));
        cluster.tessera(&["run"]);
        let status = cluster.status(0);
        assert!(
            status["nodes"].as_array().unwrap().len() == 6 && status["under_replicated"] == 0,
            "{status}"
        );
    }
}

#[test]
fn voters_that_are_gone_are_replaced_and_can_be_forgotten() {
    let mut cluster = Cluster::start(TESSERA, 7);
    save(&cluster, 0, "a");
    for _ in 0..2 {
        let leader = cluster.leader();
        cluster.kill(leader);
        wait_until("five nodes vote", || voters(&cluster).len() == 5);
        cluster.tessera(&["admin", "remove", &cluster.address(leader)]);
    }
    voters(&cluster)[..2].iter().for_each(|node| cluster.kill(*node));
    check_known(&cluster, "a");
    save(&cluster, cluster.running()[0], "b");
}

#[test]
fn only_an_operator_goes_on_without_the_voters() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save(&cluster, 0, "a");
    kill_all(&mut cluster);
    cluster.start_node(2, &[]);
    check_waiting_for_voters(&cluster);
    cluster.tessera(&["admin", "recover", "--accept-data-loss"]);
    check_known(&cluster, "a");
    // It is made, but one machine of three cannot acknowledge it.
    wait_until("the withdrawal is on the one machine", || {
        let answer = cluster.send(2, "DELETE", "/batches/a", "text/plain", "");
        assert_eq!(answer.status, 503);
        answer.text.contains("only 1 of 3 machines")
    });

    // The others return after all, and must give up their history for the operator's.
    cluster.start_all();
    cluster.wait_ready();
    assert_eq!(retried(|| cluster.get(0, "/batches/a/withdrawal")).status, 200);
    cluster.tessera(&["withdraw", "a"]);
    save(&cluster, 0, "b");
    assert_eq!(voters(&cluster), [0, 1, 2]);
    check_known(&cluster, "b");
}

#[test]
fn a_voter_whose_disk_hangs_is_worked_around() {
    for hanging in 0..3 {
        let mut cluster = Cluster::stopped(TESSERA, 3);
        // One of the three turns is the leader's: the node that takes `init` leads first.
        cluster.start_node(hanging, &[("TESSERA_FAILPOINTS", "catalog-before-sync=sleep:600000@12")]);
        cluster.start_all();
        cluster.init();
        for batch in 0..12 {
            save(&cluster, batch % 3, &format!("batch-{batch}"));
        }
        assert!(cluster.log(hanging).contains("failpoint"));
        check_known(&cluster, "batch-11");
    }
}

#[test]
fn a_voter_with_a_full_disk_does_not_keep_the_others_from_starting() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    let Some(_disk) = SmallDisk::mount(&cluster.data(0), "64m") else { return };
    cluster.start_all();
    cluster.init();
    save(&cluster, 0, "a");
    kill_all(&mut cluster);
    fs::write(cluster.data(0).join("ballast"), vec![1; 64 << 20]).unwrap_err();
    cluster.start_all();
    assert_eq!(retried(|| cluster.get(1, "/batches/a")).status, 200);
    wait_until("it is ready, or says why not", || {
        let answer = cluster.get(0, "/readyz");
        answer.status == 200 || answer.text.contains("its disk")
    });
    fs::remove_file(cluster.data(0).join("ballast")).unwrap();
    cluster.wait_ready();
}

#[test]
fn a_voter_that_cannot_store_its_log_is_replaced() {
    let mut cluster = Cluster::stopped(TESSERA, 6);
    let Some(_disk) = SmallDisk::mount(&cluster.data(0), "64m") else { return };
    cluster.start_all();
    cluster.init();
    assert!(voters(&cluster).contains(&0));
    cluster.kill(0);
    fs::write(cluster.data(0).join("ballast"), vec![1; 64 << 20]).unwrap_err();
    cluster.start_all();
    wait_until("the spare node votes instead", || voters(&cluster) == [1, 2, 3, 4, 5]);
    save(&cluster, 0, "a");
}

#[test]
fn a_live_voter_is_not_removed_if_the_rest_would_have_no_quorum() {
    let mut cluster = Cluster::start(TESSERA, 3);
    cluster.tessera(&["admin", "copies", "--batch", "1", "--segment", "1"]);
    cluster.kill(2);
    let is_live = |node: &serde_json::Value| node["live"] == true;
    wait_until("the loss is noticed", || !cluster.status(0)["nodes"].as_array().unwrap().iter().all(is_live));
    let removal =
        cluster.command(&["admin", "remove", &cluster.address(1), "--patience", "3"]).output().unwrap();
    assert!(!removal.status.success());

    for node in [2, 1] {
        cluster.tessera(&["admin", "remove", &cluster.address(node)]);
    }
    save(&cluster, 0, "after");
}

#[test]
fn a_removal_succeeds_although_its_answer_was_lost() {
    let cluster = Cluster::start(TESSERA, 4);
    let (proxy, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.url(0, ""));
    let url = proxy.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut socket in proxy.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join(" ");
            let [method, path, ..] = Vec::from_iter(head.split(' '))[..] else { continue };
            let answer = tessera_testkit::cluster::request(method, &format!("{node}{path}"), &[], &[]);
            if (method, answer.status) != ("DELETE", 200) {
                _ = write!(socket, "HTTP/1.1 {} \r\nconnection: close\r\n\r\n{}", answer.status, answer.text);
            }
        }
    });
    cluster.tessera(&["admin", "remove", &cluster.address(3), "--url", &url]);
    assert_eq!(cluster.status(0)["nodes"].as_array().unwrap().len(), 3);
}

#[test]
fn an_address_that_two_members_have_names_neither() {
    let mut cluster = Cluster::start(TESSERA, 5);
    cluster.kill(4);
    cluster.kill(1);
    fs::remove_dir_all(cluster.data(4)).unwrap();
    fs::rename(cluster.data(1), cluster.data(4)).unwrap();
    cluster.start_node(4, &[]);
    cluster.wait_ready();
    let removal = cluster.command(&["admin", "remove", &cluster.address(4)]).output().unwrap();
    assert!(String::from_utf8_lossy(&removal.stderr).contains("by its number"), "{removal:?}");
    assert_eq!(cluster.status(0)["nodes"].as_array().unwrap().len(), 5);
}
