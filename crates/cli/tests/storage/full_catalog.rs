//! So many batches wait for a run that their records fill the catalog's part of the memory.

use tessera_testkit::cluster::{Answer, Cluster, retried, wait_until};

use crate::TESSERA;
use crate::catalog::metric;
use crate::costly::numbered;

/// At most so many of [`save`]'s batches fit into the room of a node with 256 MiB.
const BATCHES_MAX: usize = 1000;

fn is_full(answer: &Answer) -> bool {
    answer.status == 503 && answer.text.contains("too many batches wait for a run")
}

/// Whether an empty batch with a long record found room.
fn save(cluster: &Cluster, node: usize, number: usize, options: &str) -> bool {
    // A purge keeps only those imports that name a graph.
    let graph = format!("x:{}", "g".repeat(2000));
    let imports = numbered(4, |_| format!("{graph}+"));
    let (id, mut is_saved) = (format!("{number}?graph={graph}&imports={imports}{options}"), false);
    wait_until("a batch is saved or refused", || {
        let answer = cluster.put_batch(node, &id, "");
        assert!(matches!(answer.status, 0 | 200 | 201 | 503), "{answer:?}");
        is_saved = matches!(answer.status, 200 | 201);
        is_saved || is_full(&answer)
    });
    is_saved
}

#[test]
fn a_full_catalog_refuses_only_new_batches_and_only_until_a_run() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", "256MiB")]);
    cluster.init();
    let mut next = 0;
    for round in 0..3 {
        let id = format!("consent-{round}");
        assert!(retried(|| cluster.put_batch(0, &id, "<x:a> <x:b> <x:c> .")).status < 300);
        let saved = (next..next + BATCHES_MAX).take_while(|&number| save(&cluster, 0, number, "")).count();
        assert!((300..BATCHES_MAX).contains(&saved), "{saved}");
        next += saved;
        let update = || {
            cluster.send(0, "POST", "/sparql", "application/sparql-update", "INSERT DATA { <x:a> <x:b> 1 }")
        };
        wait_until("an update is refused", || is_full(&update()));
        assert!(metric(&cluster, 0, "catalog_bytes") >= metric(&cluster, 0, "catalog_room_bytes"));
        assert!(save(&cluster, 0, 0, ""), "a retry");
        cluster.tessera(&["withdraw", &id]);
        cluster.tessera(&["run"]);
    }
    wait_until("long records are sealed early", || metric(&cluster, 0, "sealed_batches") > 0);
}

#[test]
fn a_full_catalog_refuses_new_batches_and_nothing_else() {
    // Node 0 takes the batches, and only node 1 is short of room. They are in a draft, so no run frees it.
    let mut cluster = Cluster::stopped(TESSERA, 2);
    cluster.start_node(0, &[]);
    cluster.start_node(1, &[("TESSERA_MEMORY", "256MiB")]);
    cluster.init();
    assert!(retried(|| cluster.put_batch(0, "first", "<x:a> <x:b> <x:c> .")).status < 300);
    assert!(retried(|| cluster.put_batch(0, "donors", "<x:donor> <x:b> <x:c> .")).status < 300);
    let saved = (0..BATCHES_MAX).take_while(|&number| save(&cluster, 0, number, "&draft=d")).count();
    assert!((300..BATCHES_MAX).contains(&saved), "{saved}");

    cluster.kill(1);
    cluster.start_node(1, &[("TESSERA_MEMORY", "256MiB")]);
    cluster.wait_ready();
    wait_until("an update is refused", || {
        is_full(&cluster.send(
            1,
            "POST",
            "/sparql",
            "application/sparql-update",
            "INSERT DATA { <x:a> <x:b> 1 }",
        ))
    });
    assert!(save(&cluster, 1, 0, "&draft=d"), "a retry");
    cluster.tessera(&["run"]);
    cluster.tessera(&["withdraw", "first"]);
    cluster.tessera(&["admin", "rules", "rdfs"]);
    cluster.tessera(&["run", "--rebuild"]);
    assert!(retried(|| cluster.send(1, "POST", "/admin/purge", "text/plain", "")).status < 300);
    assert!(!save(&cluster, 1, BATCHES_MAX, "&draft=d"));
    let metrics = cluster.get(1, "/metrics").text;
    let [bytes, room_bytes] = ["\ntessera_catalog_bytes ", "\ntessera_catalog_room_bytes "]
        .map(|name| metrics.split_once(name).unwrap().1.lines().next().unwrap().parse::<u64>().unwrap());
    assert!(bytes >= room_bytes, "{metrics}");

    let mut erase = cluster.command(&["erase", "--yes", "<x:donor>"]);
    let erased = erase.output().unwrap();
    assert!(erased.status.success(), "{erased:?}");
    wait_until("an addition is refused whatever its id", || is_full(&cluster.put_batch(1, "erase-1", "")));

    cluster.kill(1);
    cluster.start_node(1, &[]);
    wait_until("there is room again", || save(&cluster, 0, BATCHES_MAX, "&draft=d"));
}

fn room(cluster: &Cluster, node: usize) -> Option<u64> {
    let metrics = cluster.get(node, "/metrics").text;
    metrics.split_once("\ntessera_catalog_room_bytes ")?.1.lines().next()?.parse().ok()
}

/// Four nodes, and the room of the last, by which all go.
fn with_a_small_node() -> (Cluster, Option<u64>) {
    let mut cluster = Cluster::stopped(TESSERA, 4);
    (0..3).for_each(|node| cluster.start_node(node, &[]));
    cluster.start_node(3, &[("TESSERA_MEMORY", "256MiB")]);
    cluster.init();
    let mut small = None;
    wait_until("all know of the small node", || {
        small = room(&cluster, 3);
        small.is_some() && (0..3).all(|node| room(&cluster, node) == small)
    });
    (cluster, small)
}

#[test]
fn a_small_node_that_is_down_limits_the_catalog_until_it_is_removed() {
    let (mut cluster, small) = with_a_small_node();
    cluster.kill(3);
    for node in 0..3 {
        wait_until("it is known to be down", || {
            let status = cluster.status(node);
            let nodes = status["nodes"].as_array().unwrap();
            nodes.iter().any(|it| it["address"] == cluster.address(3) && it["live"] == false)
        });
        wait_until("it still has a say", || room(&cluster, node) == small);
    }
    cluster.tessera(&["admin", "remove", &cluster.address(3)]);
    wait_until("it has no say", || (0..3).all(|node| room(&cluster, node) > small));
}

#[test]
fn a_small_node_that_is_down_still_counts_after_a_restart_of_all() {
    let (mut cluster, small) = with_a_small_node();
    (0..4).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.start_node(node, &[]));
    cluster.go_on_without(3);
    wait_until("it still has a say", || (0..3).all(|node| room(&cluster, node) == small));

    // What it says itself takes the place of what it said before.
    cluster.start_node(3, &[]);
    wait_until("it has grown", || (0..4).all(|node| room(&cluster, node) > small));
}

#[test]
fn a_full_catalog_keeps_no_node_out_that_has_slightly_less_memory_than_before() {
    let mut cluster = Cluster::stopped(TESSERA, 2);
    (0..2).for_each(|node| cluster.start_node(node, &[("TESSERA_MEMORY", "256MiB")]));
    cluster.init();
    assert!((0..BATCHES_MAX).any(|number| !save(&cluster, 0, number, "")));
    cluster.kill(1);
    cluster.start_node(1, &[("TESSERA_MEMORY", "250MiB")]);
    cluster.wait_ready();
    cluster.tessera(&["run"]);
}

#[test]
fn a_node_that_is_too_small_refuses_to_start_though_no_seed_answers() {
    let [small, large] = ["256MiB", "1GiB"].map(|it| [("TESSERA_MEMORY", it)]);
    let mut cluster = Cluster::stopped(TESSERA, 3);
    (0..3).for_each(|node| cluster.start_node(node, &large));
    cluster.init();
    assert!((0..800).all(|number| save(&cluster, 0, number, "")));
    wait_until("it has noted their weight", || {
        let note = std::fs::read_to_string(cluster.data(2).join("weight")).unwrap_or_default();
        note.starts_with(&format!("{} ", metric(&cluster, 0, "catalog_bytes")))
    });
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start_node(2, &small);
    assert!(!cluster.wait_for_exit(2).success() && cluster.log(2).contains("raise --memory"));

    // An empty disk learns it only from the others.
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    cluster.start_node(2, &small);
    wait_until("it has started", || cluster.get(2, "/healthz").status == 200);
    (0..2).for_each(|node| cluster.start_node(node, &large));
    assert!(!cluster.wait_for_exit(2).success());
    cluster.start_node(2, &large);
    cluster.wait_ready();
}
