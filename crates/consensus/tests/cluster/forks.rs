//! Groups that have gone on from old disks, because nothing told them better, and the nodes that then meet them.

use tessera_catalog::MemberCommand;

use crate::harness::{Cluster, eventually};

const GIVES_WAY: &str = "a restart, as it has followed";

/// The first so many nodes have been stopped, and given their disks from before the others of five joined.
async fn grown_and_rolled_back(first: usize) -> Cluster {
    let mut cluster = Cluster::new(7);
    cluster.seeds = vec![0, 1];
    cluster.create(0..first).await;
    cluster.save(0).await;
    (0..first).for_each(|node| cluster.back_up(node));
    cluster.start(first..5).await;
    cluster.ready().await;
    eventually("five voters", || cluster.voters().len() == 5).await;
    cluster.kill(0..first).await;
    (0..first).for_each(|node| cluster.restore(node));
    cluster.save(2).await;
    cluster
}

/// Node 0 is told that it is its own only seed, and cannot be called, so it goes on alone.
async fn gone_on_alone() -> Cluster {
    let mut cluster = grown_and_rolled_back(1).await;
    cluster.seeds = vec![0];
    cluster.start_unreachable(0).await;
    cluster.seeds = vec![0, 1];
    cluster.ready().await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn if_a_lone_node_saves_a_batch_all_stop_once_it_can_be_called() {
    for restarts_first in [false, true] {
        let mut cluster = gone_on_alone().await;
        cluster.save(0).await;
        if restarts_first {
            cluster.node(0).confirm_history(None).await.unwrap();
        } else {
            cluster.reopen_port(0);
            eventually("the lost history on the others", || (1..5).all(|it| cluster.knows_of_loss(it))).await;
            cluster.check_refuses(0, GIVES_WAY).await;
        }
        cluster.kill([0]).await;
        cluster.start([0]).await;
        eventually("the lost history on every node", || (0..5).all(|it| cluster.knows_of_loss(it))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn if_it_has_saved_nothing_the_others_go_on_and_its_log_does_not_replace_theirs() {
    let mut cluster = gone_on_alone().await;
    cluster.reopen_port(0);
    cluster.check_refuses(0, GIVES_WAY).await;
    cluster.save(1).await;
    cluster.kill(0..5).await;
    cluster.start(1..5).await;
    let missing = format!("more of the voters ({})", cluster.address(0));
    cluster.check_refuses(1, &missing).await;
    cluster.start([0]).await;
    cluster.check_refuses(0, "has voted in a history that the latest log lacks").await;
    cluster.kill([0]).await;
    cluster.node(1).force_recovery().await.unwrap();
    cluster.save(1).await;
    cluster.start([0]).await;
    cluster.ready().await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_have_no_leader_for_the_moment_stop_the_one_that_went_on_alone_and_do_not_follow_it() {
    let mut cluster = gone_on_alone().await;
    (1..5).for_each(|node| cluster.close_port(node));
    eventually("only that node ready", || (0..5).all(|it| cluster.node(it).is_ready() == (it == 0))).await;
    cluster.reopen_port(0);
    eventually("the lost history on that node", || cluster.knows_of_loss(0)).await;
    (1..5).for_each(|node| cluster.reopen_port(node));
    cluster.check_refuses(0, GIVES_WAY).await;
    cluster.kill([0]).await;
    cluster.ready().await;
    cluster.save(1).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_voters_that_went_on_from_old_disks_both_give_way_when_one_is_called() {
    let mut cluster = grown_and_rolled_back(2).await;
    // At other addresses, where nobody calls them.
    cluster.seeds = vec![5, 6];
    (0..2).for_each(|node| cluster.replace_disk(5 + node, &cluster.disk(node)));
    cluster.start(5..7).await;
    cluster.ready().await;
    cluster.save(5).await;
    cluster.answer_for(5, 0);
    eventually("the lost history on the others", || (2..5).all(|it| cluster.knows_of_loss(it))).await;
    for node in 5..7 {
        cluster.check_refuses(node, GIVES_WAY).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_removed_raises_the_alarm() {
    let mut cluster = Cluster::created(6).await;
    let voters = cluster.voters();
    let witness = (0..6).find(|node| !voters.contains(node)).unwrap();
    let node = cluster.node(witness).holder().unwrap().node;
    voters.iter().for_each(|node| cluster.back_up(*node));
    cluster.save(witness).await;
    cluster.node(witness).until_recorded().await.unwrap();
    cluster.kill(0..6).await;
    voters.iter().for_each(|node| cluster.restore(*node));
    cluster.seeds = voters.clone();
    cluster.start(voters.clone()).await;
    cluster.ready().await;
    cluster.node(voters[0]).propose(MemberCommand::Remove { node }.into()).await.unwrap();
    // A leader tries for a moment to tell a node that it has been removed.
    cluster.kill(voters.clone()).await;
    cluster.start(voters.clone()).await;
    cluster.ready().await;
    cluster.start([witness]).await;
    eventually("the lost history", || cluster.knows_of_loss(voters[0])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_seeds_are_as_old_as_its_disk_leaves_the_others_time_to_call() {
    let mut cluster = Cluster::created(1).await;
    cluster.kill([0]).await;
    let started = std::time::Instant::now();
    cluster.start([0]).await;
    cluster.ready().await;
    assert!(started.elapsed().as_secs() >= 1);
}
