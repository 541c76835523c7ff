//! Nodes that keep running while the cluster goes on without some of what they have seen.

use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::catalog::{assert_says, copy_folder, salvage, salvaged, stop_all};
use crate::{TESSERA, await_three_copies, save_batches};

fn publish(cluster: &Cluster, name: &str) {
    let answer = retried(|| cluster.put_batch(0, name, format!("<x:{name}> <x:p> <x:o> .\n")));
    assert!(matches!(answer.status, 200 | 201), "{answer:?}");
    tessera_on(cluster, 0, &["run"]);
}

/// A command that asks no node that is paused.
fn tessera_on(cluster: &Cluster, node: usize, arguments: &[&str]) {
    let output = cluster.command(arguments).env("TESSERA_URL", cluster.url(node, "")).output().unwrap();
    assert_says(output, true, "");
}

fn subjects(cluster: &Cluster, node: usize, version: u64) -> String {
    let query = "SELECT%20?s%7B?s%20%3Cx:p%3E%20?o%7DORDER%20BY%20?s";
    let answer = retried(|| cluster.get(node, &format!("/sparql?version={version}&query={query}")));
    assert_eq!(answer.status, 200, "{answer:?}");
    answer.json()["results"]["bindings"].to_string()
}

/// A zombie has one too. A thread that has been given the same `id` since has another.
fn start_time(id: u32) -> Option<String> {
    let stat = std::fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
    stat.rsplit(')').next()?.split_whitespace().nth(19).map(str::to_owned)
}

#[test]
fn nodes_that_were_paused_on_the_lost_side_forget_its_version_and_take_part_in_runs() {
    let mut cluster = Cluster::start(TESSERA, 3);
    publish(&cluster, "first");
    stop_all(&mut cluster);
    let old = cluster.data(0).with_extension("old");
    copy_folder(&cluster.data(0), &old);
    // Each restart skips some ids, so the lost side's attempts have the higher ones.
    for _ in 0..4 {
        stop_all(&mut cluster);
        cluster.start_all();
        cluster.wait_ready();
    }
    publish(&cluster, "lost");
    (1..3).for_each(|node| assert!(subjects(&cluster, node, 2).contains("x:lost")));

    (1..3).for_each(|node| cluster.signal(node, Signal::STOP));
    let children = Vec::from_iter((1..3).flat_map(|node| cluster.family(node).split_off(1)));
    let children = Vec::from_iter(children.iter().filter_map(|it| Some((it.id, start_time(it.id)?))));
    cluster.kill(0);
    copy_folder(&old, &cluster.data(0));
    cluster.start_node(0, &[]);
    tessera_on(&cluster, 0, &["admin", "recover", "--accept-data-loss"]);
    tessera_on(&cluster, 0, &["admin", "copies", "--batch", "1", "--segment", "1"]);
    publish(&cluster, "new");
    (1..3).for_each(|node| cluster.signal(node, Signal::CONT));
    wait_until("every node raises the alarm", || {
        (0..3).all(|node| cluster.get(node, "/readyz").text.contains("batch lost"))
    });
    wait_until("their former children are gone", || {
        children.iter().all(|(id, started)| start_time(*id).as_ref() != Some(started))
    });
    assert_says(salvage(&cluster, &[2], &["--partial"]), true, "");
    let mut restore = cluster.command(&["restore", &salvaged(&cluster), "--last-seen", "2"]).spawn().unwrap();
    wait_until("the restore has published", || restore.try_wait().unwrap().is_some());
    assert!(restore.wait().unwrap().success());
    cluster.wait_ready();
    for node in 0..3 {
        let second = subjects(&cluster, node, 2);
        assert!(second.contains("x:new") && !second.contains("x:lost"), "node {node}: {second}");
        assert!(subjects(&cluster, node, 3).contains("x:lost"));
    }
}

#[test]
fn nodes_whose_joining_an_override_has_lost_join_again_in_any_order() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "early", 3);
    cluster.kill(2);
    for node in [3, 4] {
        cluster.start_node(node, &[]);
        cluster.wait_ready();
    }
    (3..5).for_each(|node| cluster.signal(node, Signal::STOP));
    (0..2).for_each(|node| cluster.kill(node));
    cluster.start_node(2, &[]);
    tessera_on(&cluster, 2, &["admin", "recover", "--accept-data-loss"]);
    for node in [4, 3] {
        cluster.signal(node, Signal::CONT);
        let is_back = || cluster.status(2)["nodes"].to_string().contains(&cluster.address(node));
        wait_until("the node has joined again", is_back);
    }
    await_three_copies(&cluster, 3);
    tessera_on(&cluster, 2, &["run"]);
}

/// The id and the address of each.
fn members(cluster: &Cluster) -> Vec<String> {
    let nodes = cluster.status(0)["nodes"].as_array().unwrap().clone();
    nodes.iter().map(|node| format!("{} {}", node["id"], node["address"])).collect()
}

#[test]
fn a_member_on_a_copy_of_its_neighbours_disk_takes_its_own_place() {
    for is_whole_restart in [false, true] {
        let mut cluster = Cluster::start(TESSERA, 3);
        save_batches(&cluster, "early", 1);
        let before = members(&cluster);
        cluster.kill(2);
        cluster.kill(1);
        copy_folder(&cluster.data(1), &cluster.data(2));
        if is_whole_restart {
            cluster.kill(0);
        }
        cluster.start_node(1, &[]);
        wait_until("the neighbour runs", || cluster.get(1, "/healthz").status == 200);
        cluster.start_all();
        cluster.wait_ready();
        save_batches(&cluster, "late", 1);
        await_three_copies(&cluster, 2);
        assert_eq!(members(&cluster), before);
    }
}

#[test]
fn the_disk_of_a_removed_node_serves_a_member_but_not_that_node() {
    let mut cluster = Cluster::start(TESSERA, 4);
    save_batches(&cluster, "early", 1);
    cluster.kill(3);
    let copy = cluster.directory().join("retired");
    copy_folder(&cluster.data(3), &copy);
    cluster.start_node(3, &[]);
    cluster.tessera(&["admin", "remove", &cluster.address(3)]);
    let before = members(&cluster);
    for node in [3, 2] {
        cluster.kill(node);
        copy_folder(&copy, &cluster.data(node));
        cluster.start_node(node, &[]);
    }
    wait_until("the member is ready", || cluster.get(2, "/readyz").status == 200);
    wait_until("the other is turned away", || cluster.get(3, "/readyz").text.contains("removed"));
    cluster.kill(3);
    save_batches(&cluster, "late", 1);
    await_three_copies(&cluster, 2);
    assert_eq!(members(&cluster), before);
}

#[test]
fn a_member_gets_its_place_back_from_a_copy_of_its_disk_that_started_first() {
    let mut cluster = Cluster::start(TESSERA, 5);
    save_batches(&cluster, "early", 1);
    let before = members(&cluster);
    cluster.kill(3);
    cluster.kill(4);
    copy_folder(&cluster.data(3), &cluster.data(4));
    cluster.start_node(4, &[]);
    cluster.wait_ready();
    save_batches(&cluster, "between", 1);
    cluster.start_node(3, &[]);
    wait_until("each is in its own place", || members(&cluster) == before);
    cluster.wait_ready();
    save_batches(&cluster, "late", 1);
    await_three_copies(&cluster, 3);
    assert_eq!(members(&cluster), before);
}

#[test]
fn a_copy_that_has_lost_its_neighbours_place_takes_its_own_even_if_it_cannot_reach_the_original() {
    let mut cluster = Cluster::start(TESSERA, 5);
    let before = members(&cluster);
    cluster.kill(3);
    cluster.kill(4);
    copy_folder(&cluster.data(3), &cluster.data(4));
    cluster.start_node(4, &[]);
    cluster.wait_ready();
    cluster.signal(4, Signal::STOP);
    cluster.start_node(3, &[]);
    wait_until("the original is ready", || cluster.get(3, "/readyz").status == 200);
    cluster.kill(3);
    cluster.signal(4, Signal::CONT);
    // If it took the other's place again, the two could go on taking turns.
    wait_until("the copy has a name of its own", || cluster.log(4).contains("a name of its own"));
    cluster.wait_ready();
    assert_eq!(members(&cluster), before);
}
