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
fn save(cluster: &Cluster, node: usize, number: usize) -> bool {
    // A purge keeps only those imports that name a graph.
    let graph = format!("x:{}", "g".repeat(2000));
    let imports = numbered(4, |_| format!("{graph}+"));
    let (id, mut is_saved) = (format!("{number}?graph={graph}&imports={imports}"), false);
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
        let saved = (next..next + BATCHES_MAX).take_while(|&number| save(&cluster, 0, number)).count();
        assert!((300..BATCHES_MAX).contains(&saved), "{saved}");
        next += saved;
        let update = || {
            cluster.send(0, "POST", "/sparql", "application/sparql-update", "INSERT DATA { <x:a> <x:b> 1 }")
        };
        wait_until("an update is refused", || is_full(&update()));
        assert!(metric(&cluster, 0, "catalog_bytes") >= metric(&cluster, 0, "catalog_room_bytes"));
        assert!(save(&cluster, 0, 0), "a retry");
        cluster.tessera(&["withdraw", &id]);
        cluster.tessera(&["run"]);
    }
    wait_until("long records are sealed early", || metric(&cluster, 0, "sealed_batches") > 0);
}

#[test]
fn a_small_node_that_is_down_limits_the_catalog_until_it_is_removed() {
    let mut cluster = Cluster::stopped(TESSERA, 4);
    (0..3).for_each(|node| cluster.start_node(node, &[]));
    cluster.start_node(3, &[("TESSERA_MEMORY", "256MiB")]);
    cluster.init();
    cluster.kill(3);
    wait_until("another node knows", || metric(&cluster, 0, "catalog_room_bytes") >> 20 == 42);
    cluster.tessera(&["admin", "remove", &cluster.address(3)]);
    wait_until("it no longer counts", || metric(&cluster, 0, "catalog_room_bytes") >> 20 > 42);
}
