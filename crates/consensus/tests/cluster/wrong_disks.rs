//! Nodes that are started on the disk of another cluster or of another node, or that another cluster calls.

use crate::harness::{Cluster, eventually};

const GIVES_WAY: &str = "an empty --data";

/// A cluster whose last node has been stopped.
async fn other_cluster(nodes: usize) -> Cluster {
    let mut other = Cluster::created(nodes).await;
    other.kill([nodes - 1]).await;
    other
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_a_foreign_disk_serves_nothing_and_stops_nobody() {
    // A cluster of one needs nobody else, and the rest of the cluster of three is still running.
    for (nodes, seeds) in [(1, vec![0]), (1, vec![0, 2]), (3, vec![0])] {
        let (other, mut cluster) = (other_cluster(nodes).await, Cluster::created(3).await);
        cluster.kill([2]).await;
        cluster.replace_disk(2, &other.disk(nodes - 1));
        cluster.seeds = seeds;
        cluster.start([2]).await;
        cluster.check_refuses(2, GIVES_WAY).await;
        cluster.save(0).await;
        cluster.kill([2]).await;
        cluster.wipe(2);
        cluster.start([2]).await;
        cluster.check_nothing_lost().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_disk_of_a_cluster_of_one_waits_for_its_seeds_and_gives_way_if_they_are_of_another() {
    let (other, mut cluster) = (other_cluster(1).await, Cluster::new(2));
    cluster.create([0]).await;
    cluster.kill([0]).await;
    cluster.replace_disk(1, &other.disk(0));
    cluster.start([1]).await;
    cluster.check_refuses(1, &format!("its seed {}", cluster.address(0))).await;
    cluster.start([0]).await;
    cluster.check_refuses(1, GIVES_WAY).await;
    cluster.save(0).await;
    cluster.kill([0]).await;
    cluster.check_refuses(1, "its seed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_whose_only_other_seed_has_a_foreign_disk_restarts_by_an_override() {
    for (nodes, seeds) in [(1, vec![0, 1]), (3, vec![0, 3])] {
        let (other, mut cluster) = (other_cluster(1).await, Cluster::new(nodes + 1));
        cluster.create(0..nodes).await;
        cluster.save(0).await;
        cluster.kill(0..nodes).await;
        cluster.replace_disk(nodes, &other.disk(0));
        cluster.seeds = seeds;
        cluster.start((0..=nodes).rev()).await;
        cluster.check_refuses(0, &format!("{} is of another", cluster.address(nodes))).await;
        cluster.node(0).force_recovery().await.unwrap();
        eventually("the cluster ready", || (0..nodes).all(|node| cluster.node(node).is_ready())).await;
        cluster.save(0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_place_was_taken_by_a_copy_of_its_disk_joins_again() {
    let mut cluster = Cluster::created(6).await;
    let voters = cluster.voters();
    let original = (0..6).find(|node| !voters.contains(node)).unwrap();
    let (id, twin) = (cluster.node(original).holder().unwrap().node, voters[1]);
    cluster.kill([twin]).await;
    cluster.replace_disk(twin, &cluster.disk(original));
    cluster.seeds = voters.clone();
    // While the original cannot be called, the twin may take its place.
    cluster.close_port(original);
    cluster.start([twin]).await;
    assert_eq!(cluster.node(twin).ready().await.node, id);
    let says_so = || cluster.node(original).status().waiting_for.is_some_and(|it| it.contains("a copy"));
    eventually("the original turned away", says_so).await;
    cluster.reopen_port(original);
    cluster.kill([twin]).await;
    cluster.ready().await;
    assert_eq!(cluster.node(original).holder().unwrap().node, id);
}

#[tokio::test(flavor = "multi_thread")]
async fn seeds_that_are_silent_or_have_no_leader_keep_a_node_from_the_running_cluster_of_its_disk() {
    let (other, mut cluster) = (other_cluster(3).await, Cluster::created(3).await);
    cluster.save(0).await;
    cluster.kill(0..3).await;
    cluster.replace_disk(2, &other.disk(2));
    cluster.start([2]).await;
    cluster.check_refuses(2, "which does not answer").await;
    cluster.start(0..2).await;
    cluster.check_refuses(2, GIVES_WAY).await;
    assert!(cluster.node(2).force_recovery().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_node_is_not_misled_by_a_seed_with_a_foreign_disk() {
    let (other, mut cluster) = (other_cluster(3).await, Cluster::new(4));
    // A survey hears the lowest address first.
    let mut nodes = [0, 1, 2, 3];
    nodes.sort_by_key(|node| cluster.address(*node));
    let [first, second, third, new] = nodes;
    cluster.seeds = vec![first, second, third];
    cluster.create([first, second, third]).await;
    cluster.kill([first]).await;
    cluster.save(second).await;
    cluster.replace_disk(first, &other.disk(2));
    cluster.start([first, new]).await;
    cluster.node(new).ready().await;
    assert_eq!(cluster.node(new).read().await.unwrap().inputs.batches().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_node_joins_the_cluster_of_its_seeds_and_not_the_one_that_calls() {
    let mut cluster = Cluster::new(4);
    cluster.create(0..3).await;
    cluster.save(0).await;
    cluster.kill([2]).await;
    cluster.wipe(2);
    cluster.seeds = vec![3];
    cluster.start([3]).await;
    cluster.node(3).init(1, Default::default()).await.unwrap();
    cluster.kill([3]).await;
    cluster.seeds = vec![2, 3];
    cluster.start([2]).await;
    cluster.check_refuses(2, "").await;
    cluster.start([3]).await;
    cluster.node(2).ready().await;
    assert!(cluster.node(2).read().await.unwrap().inputs.batches().is_empty());
}
