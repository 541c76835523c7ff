//! Nodes that are started on the disk of another cluster or of another node, or on their own from when they were alone.

use tessera_catalog::Refusal;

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
async fn a_cluster_of_one_outlives_its_seeds_but_gives_way_if_they_return_as_another() {
    let (other, mut cluster) = (other_cluster(1).await, Cluster::new(2));
    cluster.start([0]).await;
    cluster.node(0).init(1, Default::default()).await.unwrap();
    cluster.kill([0]).await;
    cluster.replace_disk(1, &other.disk(0));
    cluster.start([1]).await;
    cluster.ready().await;
    cluster.start([0]).await;
    cluster.check_refuses(1, GIVES_WAY).await;
    cluster.save(0).await;
    cluster.kill([0]).await;
    cluster.check_refuses(1, GIVES_WAY).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_restarts_although_its_only_other_seed_has_a_foreign_disk() {
    for (nodes, seeds) in [(1, vec![0, 1]), (3, vec![3])] {
        let (other, mut cluster) = (other_cluster(1).await, Cluster::new(nodes + 1));
        cluster.start(0..nodes).await;
        cluster.node(0).init(nodes, Default::default()).await.unwrap();
        cluster.ready().await;
        cluster.save(0).await;
        cluster.kill(0..nodes).await;
        cluster.replace_disk(nodes, &other.disk(0));
        cluster.seeds = seeds;
        cluster.start((0..=nodes).rev()).await;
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

/// Node 0 has been stopped, and given its disk from before the four others joined.
async fn grown_and_rolled_back() -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.start([0]).await;
    cluster.node(0).init(1, Default::default()).await.unwrap();
    cluster.save(0).await;
    cluster.back_up(0);
    cluster.start(1..5).await;
    cluster.ready().await;
    eventually("five voters", || cluster.voters().len() == 5).await;
    cluster.kill([0]).await;
    cluster.replace_disk(0, &cluster.disk(0).with_extension("old"));
    cluster.save(1).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_before_the_cluster_grew_catches_up() {
    let mut cluster = grown_and_rolled_back().await;
    cluster.start([0]).await;
    cluster.check_nothing_lost().await;
    cluster.save(0).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn if_that_disk_saves_a_batch_alone_all_stop_once_it_can_be_called() {
    for restarts_first in [false, true] {
        let mut cluster = grown_and_rolled_back().await;
        cluster.start([0]).await;
        cluster.close_port(0);
        cluster.save(0).await;
        if restarts_first {
            cluster.node(0).confirm_history(None).await.unwrap();
        } else {
            cluster.reopen_port(0);
            eventually("the lost history on the others", || (1..5).all(|it| knows_of_loss(&cluster, it)))
                .await;
            cluster.check_refuses(0, "a restart").await;
        }
        cluster.kill([0]).await;
        cluster.start([0]).await;
        eventually("the lost history on every node", || (0..5).all(|it| knows_of_loss(&cluster, it))).await;
    }
}

fn knows_of_loss(cluster: &Cluster, node: usize) -> bool {
    matches!(cluster.node(node).local().check_serving(), Err(Refusal::LostHistory { .. }))
}

#[tokio::test(flavor = "multi_thread")]
async fn if_it_has_saved_nothing_the_others_go_on_even_through_a_restart() {
    let mut cluster = grown_and_rolled_back().await;
    cluster.start([0]).await;
    cluster.close_port(0);
    cluster.ready().await;
    cluster.reopen_port(0);
    cluster.check_refuses(0, "a restart").await;
    cluster.save(1).await;
    cluster.kill(1..5).await;
    cluster.start(1..5).await;
    cluster.save(1).await;
    cluster.kill([0]).await;
    cluster.start([0]).await;
    cluster.ready().await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_have_no_leader_for_the_moment_do_not_follow_the_one_that_went_on_alone() {
    let mut cluster = grown_and_rolled_back().await;
    cluster.start([0]).await;
    (0..5).for_each(|node| cluster.close_port(node));
    eventually("only that node ready", || (0..5).all(|it| cluster.node(it).is_ready() == (it == 0))).await;
    cluster.reopen_port(0);
    cluster.check_refuses(0, "a restart").await;
    (1..5).for_each(|node| cluster.reopen_port(node));
    cluster.kill([0]).await;
    cluster.ready().await;
    cluster.save(1).await;
    cluster.check_nothing_lost().await;
}
