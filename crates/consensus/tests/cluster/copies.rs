//! How the numbers of copies follow the machines.

use tessera_catalog::{Copies, Rules};

use crate::harness::{Cluster, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn copies_grow_when_members_move_apart_but_not_when_their_host_is_renamed() {
    let mut cluster = Cluster::new(3);
    (cluster.machine, cluster.seeds) = (Some("old-name"), vec![0, 1, 2]);
    cluster.start(0..3).await;
    cluster.node(0).init(3, Rules::default()).await.unwrap();
    cluster.ready().await;

    cluster.kill(0..3).await;
    cluster.machine = Some("new-name");
    cluster.start(0..3).await;
    cluster.ready().await;
    cluster.save(0).await;
    assert_eq!(cluster.node(0).local().settings.copies(), Copies { batch: 1, segment: 1 });

    cluster.machine = None;
    for node in [1, 2] {
        cluster.kill([node]).await;
        cluster.start([node]).await;
        cluster.ready().await;
    }
    eventually("three copies", || {
        cluster.node(0).local().settings.copies() == Copies { batch: 3, segment: 2 }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_stay_while_the_nodes_of_a_renamed_host_are_restarted_in_turn() {
    let mut cluster = Cluster::new(3);
    (cluster.machine, cluster.seeds) = (Some("old-name"), vec![0, 1, 2]);
    cluster.create(0..3).await;
    cluster.machine = Some("new-name");
    for node in 0..3 {
        cluster.kill([node]).await;
        cluster.start([node]).await;
        cluster.ready().await;
    }
    assert_eq!(cluster.node(0).read().await.unwrap().settings.copies(), Copies { batch: 1, segment: 1 });
}
