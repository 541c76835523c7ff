//! Whom a cluster without a quorum waits for, and what an operator's override may do.

use tessera_catalog::{MemberCommand, Refusal, SettingCommand};
use tessera_consensus::Error;

use crate::harness::{Cluster, eventually, retry};

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_and_an_empty_one_do_not_stand_in_for_the_last_voter() {
    let mut cluster = Cluster::created(5).await;
    cluster.kill([3, 4]).await;
    cluster.back_up(0);
    cluster.save(2).await;
    cluster.kill(0..3).await;
    cluster.restore(0);
    cluster.wipe(1);
    cluster.start([0, 1, 3, 4]).await;
    cluster.check_refuses(0, &format!("more of the voters ({})", cluster.address(2))).await;
    cluster.start([2]).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_never_voted_is_asked_before_the_voters_go_on() {
    let mut cluster = Cluster::created(6).await;
    let voters = cluster.voters();
    let witness = (0..6).find(|node| !voters.contains(node)).unwrap();
    voters.iter().for_each(|node| cluster.back_up(*node));
    cluster.save(witness).await;
    cluster.node(witness).until_recorded().await.unwrap();
    cluster.kill(0..6).await;
    // It has nobody to call.
    std::fs::remove_file(cluster.disk(witness).join("identity")).unwrap();
    std::fs::remove_file(cluster.disk(witness).join("identity.copy")).unwrap();
    cluster.seeds = vec![witness];
    cluster.start([witness]).await;
    voters.iter().for_each(|node| cluster.restore(*node));
    cluster.seeds = voters.clone();
    cluster.start(voters.clone()).await;
    cluster.check_refuses(voters[0], "those that answer have old disks").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_before_the_cluster_grew_waits_for_its_seeds_and_catches_up() {
    let mut cluster = Cluster::new(4);
    cluster.seeds = vec![0, 1];
    cluster.create([0]).await;
    cluster.back_up(0);
    cluster.start(1..4).await;
    cluster.ready().await;
    eventually("four voters", || cluster.voters().len() == 4).await;
    cluster.save(1).await;
    cluster.kill([0]).await;
    cluster.restore(0);
    cluster.close_port(1);
    cluster.start_unreachable(0).await;
    cluster.check_refuses(0, &format!("its seed {}", cluster.address(1))).await;
    (0..2).for_each(|node| cluster.reopen_port(node));
    cluster.check_nothing_lost().await;
    cluster.save(0).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_its_own_only_seed_grows_only_once_it_has_more() {
    let mut cluster = Cluster::new(2);
    cluster.create([0]).await;
    cluster.save(0).await;
    cluster.start([1]).await;
    cluster.check_refuses(1, "restart it with more --seeds").await;
    cluster.kill([0]).await;
    cluster.seeds = vec![0, 1];
    cluster.start([0]).await;
    cluster.ready().await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seed_that_was_removed_is_not_waited_for_and_overrides_nobody() {
    let mut cluster = Cluster::new(4);
    cluster.seeds = vec![0, 3];
    cluster.create(0..4).await;
    let node = cluster.node(3).holder().unwrap().node;
    cluster.node(0).propose(MemberCommand::Remove { node }.into()).await.unwrap();
    eventually("three voters", || cluster.node(0).status().voters.len() == 3).await;
    // It is ready only once it has a vote in place of its old one, and that change follows the other.
    cluster.kill([1]).await;
    cluster.start([1]).await;
    cluster.node(1).ready().await;
    cluster.save(0).await;
    cluster.kill(0..3).await;
    cluster.start([0]).await;
    assert_eq!(cluster.node(3).force_recovery().await, Err(Refusal::Removed.into()));
    cluster.kill([3]).await;
    cluster.start(1..3).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_override_is_refused_beside_a_leader_that_the_node_cannot_hear() {
    let mut cluster = Cluster::created(3).await;
    let far = (1..3).find(|node| cluster.node(*node).leadership().borrow().is_none()).unwrap();
    cluster.close_port(far);
    cluster.save(0).await;
    let refusal = cluster.node(far).force_recovery().await.unwrap_err();
    assert!(refusal.to_string().contains("leads the cluster"), "{refusal}");
    cluster.reopen_port(far);
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_to_join_is_a_seed_so_that_one_old_disk_cannot_go_on_beside_empty_seeds() {
    let mut cluster = Cluster::new(3);
    cluster.seeds = vec![0, 1];
    cluster.create([0]).await;
    cluster.back_up(0);
    cluster.start([2]).await;
    cluster.check_refuses(2, "a node that joins it must be one of its seeds").await;
    cluster.start([1]).await;
    cluster.ready().await;
    cluster.save(1).await;
    cluster.node(1).until_recorded().await.unwrap();
    cluster.kill(0..3).await;
    cluster.restore(0);
    cluster.start(0..2).await;
    cluster.check_refuses(0, "override").await;
    cluster.start([2]).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seed_that_has_joined_without_a_vote_does_not_open_the_cluster_to_others() {
    let mut cluster = Cluster::new(4);
    (cluster.seeds, cluster.machine) = (vec![0, 1], Some("first"));
    cluster.create(0..2).await;
    // If either came to vote while the other seed is down, an old disk of the only voter would ask nobody who knows of that.
    cluster.start([2]).await;
    cluster.check_refuses(2, "must be one of its seeds").await;
    cluster.machine = None;
    cluster.start([3]).await;
    cluster.check_refuses(3, "must be one of its seeds").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_address_that_a_seed_has_moved_from_is_not_waited_for() {
    let mut cluster = Cluster::new(4);
    cluster.seeds = vec![0, 1, 2];
    cluster.create(0..3).await;
    cluster.kill([2]).await;
    cluster.replace_disk(3, &cluster.disk(2));
    cluster.start([3]).await;
    cluster.ready().await;
    cluster.save(3).await;
    cluster.kill([0, 1, 3]).await;
    cluster.start([0, 1, 3]).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_voters_go_on_from_the_log_of_a_leader_that_had_given_up_its_vote() {
    let mut cluster = Cluster::created(6).await;
    cluster.save(0).await;
    let leader = || (0..6).find(|node| cluster.node(*node).leadership().borrow().is_some());
    let leader = retry(async || leader().ok_or(Error::Unavailable("a leader".into()))).await;
    let (node, others) = (cluster.node(leader).holder().unwrap().node, (0..6).filter(|it| *it != leader));
    let voters = Vec::from_iter(cluster.voters().into_iter().filter(|it| *it != leader));
    voters.iter().for_each(|node| cluster.back_up(*node));
    retry(async || cluster.node(leader).propose(MemberCommand::Drain { node, draining: true }.into()).await)
        .await;
    eventually("its vote gone", || !cluster.node(leader).status().voters.contains(&node)).await;
    let spare = others.into_iter().find(|it| !voters.contains(it)).unwrap();
    cluster.kill(0..6).await;
    // Only its log has the change.
    voters.iter().for_each(|node| cluster.restore(*node));
    cluster.replace_disk(spare, tempfile::tempdir().unwrap().path());
    cluster.start(0..6).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_only_voter_goes_on_although_it_has_heard_of_the_leader_that_it_replaced() {
    let mut cluster = Cluster::new(2);
    cluster.seeds = vec![0, 1];
    cluster.create([0]).await;
    cluster.save(0).await;
    cluster.start([1]).await;
    cluster.ready().await;
    eventually("two voters", || cluster.voters().len() == 2).await;
    let node = cluster.node(0).holder().unwrap().node;
    for command in [
        SettingCommand::SetCopies { batch: Some(1), segment: Some(1), at_ms: 0 }.into(),
        MemberCommand::Remove { node }.into(),
    ] {
        cluster.node(1).propose(command).await.unwrap();
    }
    // The old node soon has no vote, but names itself as the leader for a second.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    cluster.kill([1]).await;
    cluster.start([1]).await;
    eventually("the new node ready", || cluster.node(1).is_ready()).await;
    cluster.kill([0]).await;
    cluster.check_nothing_lost().await;
}

/// Only node 2 runs. An override has left it the only voter, and has lost the joining of node 3, which is no seed.
async fn overridden_without_its_last_node() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.seeds = vec![0, 1, 2];
    cluster.create(0..3).await;
    cluster.kill([2]).await;
    cluster.start([3]).await;
    cluster.ready().await;
    eventually("its vote", || cluster.voters().contains(&3)).await;
    cluster.save(3).await;
    cluster.kill([0, 1, 3]).await;
    cluster.start([2]).await;
    cluster.node(2).force_recovery().await.unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_voter_of_an_override_waits_for_nodes_that_may_have_joined_it_again() {
    let mut cluster = overridden_without_its_last_node().await;
    cluster.kill([2]).await;
    // This disk would be the same if node 3 had come back since, and had saved batches.
    cluster.start(0..3).await;
    cluster.check_refuses(2, &format!("the member at {}", cluster.address(3))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_voter_of_an_override_takes_no_empty_disks_word_for_who_may_have_joined_it_again() {
    let mut cluster = overridden_without_its_last_node().await;
    cluster.kill([2]).await;
    (0..2).for_each(|node| cluster.wipe(node));
    cluster.start(0..3).await;
    cluster.check_refuses(2, "the former disk of the member at").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_only_removed_voters_know_of_must_be_a_seed_to_join_an_only_voter_again() {
    let mut cluster = overridden_without_its_last_node().await;
    let catalog = cluster.node(2).local();
    let (&node, _) =
        catalog.members.nodes().iter().find(|(_, it)| it.profile.address == cluster.address(0)).unwrap();
    for command in [
        SettingCommand::SetCopies { batch: Some(1), segment: Some(1), at_ms: 0 }.into(),
        MemberCommand::Remove { node }.into(),
    ] {
        cluster.node(2).propose(command).await.unwrap();
    }
    cluster.start([3]).await;
    let says_so = || cluster.node(3).status().waiting_for.is_some_and(|it| it.contains("only voter"));
    eventually("the node turned away", says_so).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_disk_of_a_removed_voter_does_not_connect_a_copy_with_its_original() {
    start_old_disk_beside_copy(vec![0, 1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_that_has_a_seed_in_each() {
    start_old_disk_beside_copy(vec![0, 3]).await;
}

async fn start_old_disk_beside_copy(its_seeds: Vec<usize>) {
    let mut cluster = Cluster::new(6);
    cluster.seeds = vec![0, 1];
    cluster.create(0..5).await;
    let names = |cluster: &Cluster, node, other| {
        let identity = std::fs::read(cluster.disk(node).join("identity")).unwrap();
        String::from_utf8_lossy(&identity).contains(&cluster.address(other))
    };
    eventually("five voters", || cluster.voters().len() == 5 && names(&cluster, 4, 3)).await;
    let [third, fourth] = [3, 4].map(|node| cluster.node(node).holder().unwrap().node);
    cluster.kill([4]).await;
    crate::remove(&cluster, 0, fourth).await;
    crate::remove(&cluster, 0, third).await;
    cluster.kill([3]).await;
    let has_forgotten = |node| (0..5).all(|other| names(&cluster, node, other) == (other < 3));
    eventually("three voters on the disks", || (0..3).all(has_forgotten)).await;
    cluster.kill([1, 2]).await;
    [(1, 3), (2, 5)].into_iter().for_each(|(from, to)| cluster.replace_disk(to, &cluster.disk(from)));
    cluster.seeds = vec![3, 5];
    cluster.start([3, 5]).await;
    retry(async || cluster.node(3).force_recovery().await).await;
    cluster.save(3).await;
    cluster.seeds = its_seeds;
    cluster.start([4]).await;
    eventually("it has asked around", || {
        let waits_for = cluster.node(4).status().waiting_for.unwrap();
        waits_for.contains("removed") || waits_for.contains("of the voters")
    })
    .await;
    cluster.seeds = vec![0, 1];
    cluster.start([1, 2]).await;
    for node in [0, 1, 2, 3, 5] {
        let catalog = retry(async || cluster.node(node).read().await).await;
        assert_eq!(catalog.inputs.batches().len(), usize::from(node >= 3), "node {node}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_at_the_address_of_a_removed_voter_is_not_asked() {
    let mut cluster = Cluster::new(5);
    cluster.seeds = vec![0, 1];
    cluster.create(0..4).await;
    eventually("four voters", || cluster.voters().len() == 4).await;
    let before = cluster.node(3).holder().unwrap();
    // Only a call of its own can tell it of the leader, and the seeds remember that call.
    cluster.kill([3]).await;
    cluster.start_unreachable(3).await;
    eventually("its call", || cluster.node(0).local().holder(before.node) != Some(before)).await;
    cluster.reopen_port(3);
    eventually("its return", || cluster.node(3).holder().is_some()).await;
    let node = cluster.node(3).holder().unwrap().node;
    crate::remove(&cluster, 0, node).await;
    cluster.kill([3]).await;
    let has_forgotten = |node| {
        let identity = std::fs::read(cluster.disk(node).join("identity")).unwrap();
        let names = |other| String::from_utf8_lossy(&identity).contains(&cluster.address(other));
        (0..3).all(names) && !names(3)
    };
    eventually("three voters on the disks", || (0..3).all(has_forgotten)).await;
    cluster.kill([1, 2]).await;
    [1, 2].into_iter().for_each(|node| cluster.replace_disk(node + 2, &cluster.disk(node)));
    cluster.seeds = vec![3, 4];
    cluster.start([3, 4]).await;
    retry(async || cluster.node(3).force_recovery().await).await;
    cluster.save(3).await;
    cluster.seeds = vec![0, 1];
    cluster.start([1, 2]).await;
    for node in 0..5 {
        let catalog = retry(async || cluster.node(node).read().await).await;
        assert_eq!(catalog.inputs.batches().len(), usize::from(node >= 3), "node {node}");
    }
}
