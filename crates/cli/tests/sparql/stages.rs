//! Heavy queries whose tasks run on every node, while nodes fail and clients leave.

use std::{io::Write, net::TcpStream};

use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::{BINARY, ask, publish, rows};

pub const SPREAD: &str = "spread-every-query=sleep:0";
const GROUPS: &str =
    "SELECT ?g (COUNT(DISTINCT ?n) AS ?k) { ?n <e:in> ?g MINUS { ?n <e:odd> ?x } } GROUP BY ?g";
/// It spills the groups, and then goes through billions of rows.
const ENDLESS: &str = "SELECT (COUNT(*) AS ?k) { { SELECT DISTINCT ?n { ?n <e:in> ?g } } \
    ?a <e:in> ?b . ?c <e:in> ?d . ?e <e:in> ?f FILTER(STRLEN(CONCAT(STR(?n), STR(?a), STR(?c), STR(?e))) = 1) }";

/// Three nodes, each with its own `failpoints`.
pub fn armed(failpoints: [&str; 3]) -> Cluster {
    let mut cluster = Cluster::stopped(BINARY, 3);
    (0..3).for_each(|node| cluster.start_node(node, &[("TESSERA_FAILPOINTS", failpoints[node])]));
    cluster.init();
    cluster
}

fn with_groups(failpoints: [&str; 3]) -> Cluster {
    let cluster = armed(failpoints);
    let odd = |n: usize| if n % 2 == 1 { "; <e:odd> true" } else { "" };
    publish(
        &cluster,
        "a",
        &String::from_iter((0..1000).map(|n| format!("<e:{n}> <e:in> {} {} . ", n / 100, odd(n)))),
    );
    cluster
}

fn groups() -> Vec<String> {
    (0..10).map(|group| format!("{group}\t50")).collect()
}

pub fn metric(cluster: &Cluster, node: usize, name: &str) -> u64 {
    let (text, start) = (retried(|| cluster.get(node, "/metrics")).text, format!("tessera_{name} "));
    text.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok()).expect("a metric")
}

fn wait_until_idle(cluster: &Cluster, nodes: &[usize]) {
    for &node in nodes {
        wait_until("nothing is left on the disk", || metric(cluster, node, "query_spilled_bytes") == 0);
        wait_until("no sandbox is busy", || cluster.family(node)[1..].iter().all(|it| it.is_asleep));
    }
}

/// Returns once the query has spilled and has tasks at work on another node.
fn begin_endless(cluster: &Cluster) -> TcpStream {
    let (mut socket, length) = (TcpStream::connect(cluster.address(0)).unwrap(), ENDLESS.len());
    let head =
        "POST /sparql?timeout=1800 HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/sparql-query";
    write!(socket, "{head}\r\ncontent-length: {length}\r\n\r\n{ENDLESS}").unwrap();
    wait_until("it has spilled", || (1..3).any(|node| metric(cluster, node, "query_spilled_bytes") > 0));
    wait_until("a task works", || (1..3).any(|node| cluster.family(node).len() > 1));
    socket
}

#[test]
fn a_node_that_fails_in_a_query_costs_time_or_a_refusal() {
    for fault in
        ["query-before-task=crash@2", "query-before-task=stop@2", "query-before-reading-spilled=crash@1"]
    {
        let cluster = with_groups([SPREAD, SPREAD, &format!("{SPREAD},{fault}")]);
        wait_until("the fault has struck", || {
            assert_eq!(rows(&cluster, 0, "", GROUPS), groups(), "{fault}");
            cluster.log(2).contains("failpoint")
        });
        assert!(metric(&cluster, 1, "query_tasks_total") > 0);
        wait_until_idle(&cluster, &[0, 1]);
    }
}

#[test]
fn tasks_end_with_their_query_and_leave_room_for_others() {
    let cluster = with_groups([SPREAD; 3]);
    let late = retried(|| ask(&cluster, 0, "timeout=1", "*/*", ENDLESS));
    assert!(late.status == 422 && late.text.contains("took more"), "{late:?}");
    wait_until_idle(&cluster, &[0, 1, 2]);

    let client = begin_endless(&cluster);
    assert_eq!(rows(&cluster, 1, "", GROUPS), groups());
    drop(client);
    wait_until_idle(&cluster, &[0, 1, 2]);

    let _client = begin_endless(&cluster);
    cluster.signal(0, Signal::STOP);
    wait_until_idle(&cluster, &[1, 2]);
}

#[test]
fn a_query_that_finds_no_place_for_its_tasks_always_does_them_itself() {
    let cluster = with_groups([SPREAD; 3]);
    let _client = begin_endless(&cluster);
    for node in [1, 2, 0].repeat(3) {
        assert_eq!(rows(&cluster, node, "", GROUPS), groups());
    }
}

#[test]
fn a_purge_leaves_nothing_that_was_spilled() {
    let cluster = with_groups([SPREAD; 3]);
    let _client = begin_endless(&cluster);
    cluster.tessera(&["admin", "purge"]);
    assert_eq!([0, 1, 2].map(|node| metric(&cluster, node, "query_spilled_bytes")), [0; 3]);
}

fn fill_disk(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    cluster.start_node(node, &[("TESSERA_FAILPOINTS", SPREAD), ("TESSERA_DISK_RESERVE", "1000TiB")]);
}

#[test]
fn a_node_with_a_full_disk_spills_to_the_others() {
    let mut cluster = with_groups([SPREAD; 3]);
    fill_disk(&mut cluster, 0);
    wait_until("it has done a task", || {
        (0..3).for_each(|node| assert_eq!(rows(&cluster, node, "", GROUPS), groups()));
        metric(&cluster, 0, "query_tasks_total") > 0
    });
    wait_until_idle(&cluster, &[0, 1, 2]);

    let _client = begin_endless(&cluster);
    assert_eq!(metric(&cluster, 0, "query_spilled_bytes"), 0);
}

#[test]
fn a_query_is_not_blamed_for_filling_the_disks_while_a_node_is_down() {
    let failpoints = format!("{SPREAD},query-over-its-share-of-the-disk=sleep:0");
    let mut cluster = with_groups([&failpoints; 3]);
    assert_eq!(retried(|| ask(&cluster, 0, "", "*/*", GROUPS)).status, 422);
    cluster.kill(2);
    wait_until("it is known to be down", || metric(&cluster, 0, "nodes_up") == 2);
    wait_until("it is refused for want of that node", || {
        let answer = ask(&cluster, 0, "", "*/*", GROUPS);
        assert!(matches!(answer.status, 0 | 503), "{answer:?}");
        answer.text.contains("it does not answer")
    });
}

#[test]
fn a_query_does_not_spill_into_the_reserve() {
    let mut cluster = with_groups([SPREAD; 3]);
    (0..3).for_each(|node| fill_disk(&mut cluster, node));
    wait_until("it is refused for lack of room", || {
        let answer = ask(&cluster, 0, "", "*/*", GROUPS);
        assert!(matches!(answer.status, 0 | 503), "{answer:?}");
        answer.status == 503 && answer.text.contains("its disk is too full")
    });
}

#[test]
fn a_cluster_without_data_spreads_a_query_too() {
    let numbers = String::from_iter((0..100).map(|n| format!("{n} ")));
    let pairs = format!("VALUES ?a {{ {numbers} }} VALUES ?b {{ {numbers} }} BIND(?a * 100 + ?b AS ?c)");
    let cluster = armed([SPREAD; 3]);
    let query = format!("SELECT (COUNT(DISTINCT ?c) AS ?n) {{ {pairs} OPTIONAL {{ ?c ?p ?o }} }}");
    assert_eq!(rows(&cluster, 0, "", &query), ["10000"]);
    assert!(metric(&cluster, 0, "query_tasks_total") > 0);
}
