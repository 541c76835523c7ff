//! What a node tells its clients when it is cut off.

use crate::harness::{Cluster, eventually};

async fn check_says_no_quorum(cluster: &Cluster, node: usize) {
    let said = cluster.node(node).read().await.map(drop).unwrap_err().to_string();
    assert!(said.contains("no quorum") && !said.contains("init") && !said.contains("salvage"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_reaches_nobody_says_that_it_has_no_quorum() {
    let mut cluster = Cluster::created(6).await;
    cluster.save(0).await;
    let (leader, voters) = (cluster.leader().await, cluster.voters());
    let other = (0..6).find(|node| !voters.contains(node)).unwrap();
    cluster.kill((0..6).filter(|node| ![leader, other].contains(node))).await;
    // So neither can even call itself.
    cluster.close_port(leader);
    cluster.close_port(other);
    tokio::join!(check_says_no_quorum(&cluster, leader), check_says_no_quorum(&cluster, other));

    cluster.kill([leader, other]).await;
    cluster.start_unreachable(leader).await;
    cluster.start([other]).await;
    for node in [leader, other] {
        eventually("it names the voters", || cluster.node(node).why_waiting().contains("the voters (")).await;
        check_says_no_quorum(&cluster, node).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_large_enough_for_donors_restarts_whole() {
    let mut cluster = Cluster::created(20).await;
    cluster.save(0).await;
    cluster.kill(0..20).await;
    cluster.start(0..20).await;
    cluster.ready().await;
    cluster.save(19).await;
    cluster.check_nothing_lost().await;
}
