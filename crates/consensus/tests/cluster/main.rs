//! Creation, restarts with every kind of disk, and recovery.

mod copies;
mod forks;
mod harness;
mod late;
mod leaderless;
mod links;
mod quorum;
mod waiting;
mod wrong_disks;

use std::time::Duration;

use futures::FutureExt;
use futures::future::{pending, ready};
use harness::{Cluster, eventually, retry};
use tessera_catalog::{Health, MemberCommand, NodeId, Purpose, Refusal, Rules, SettingCommand};
use tessera_consensus::Error;
use tessera_peer::Call;
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_cluster_comes_back_from_its_disks() {
    for nodes in [1, 2, 3, 7] {
        let mut cluster = Cluster::created(nodes).await;
        assert_eq!(cluster.voters().len(), nodes.min(5));
        for _ in 0..2 {
            cluster.save(nodes - 1).await;
            cluster.kill(0..nodes).await;
            cluster.start(0..nodes).await;
            cluster.check_nothing_lost().await;
            cluster.ready().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn any_one_of_three_can_be_lost_as_soon_as_the_last_is_ready() {
    let mut cluster = Cluster::created(3).await;
    for (turn, victim) in [0, 1, 2, 0, 1, 2].into_iter().enumerate() {
        cluster.kill([victim]).await;
        cluster.save((victim + 1) % 3).await;
        match turn {
            0..3 => cluster.back_up(victim),
            3 => cluster.wipe(victim),
            _ => cluster.roll_back(victim),
        }
        cluster.start([victim]).await;
        cluster.check_nothing_lost().await;
        cluster.ready().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_and_a_lagging_one_do_not_make_a_quorum() {
    let mut cluster = Cluster::created(3).await;
    cluster.kill([1]).await;
    cluster.back_up(1);
    cluster.start([1]).await;
    cluster.ready().await;
    cluster.kill([2]).await;
    cluster.save(0).await;
    cluster.kill([0, 1]).await;
    cluster.roll_back(1);
    // Plain Raft would elect one of these two, and neither has the batch.
    cluster.start([1, 2]).await;
    cluster.check_waiting_for_voters().await;
    cluster.start([0]).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn four_of_five_recover_though_only_one_has_the_last_entry() {
    let mut cluster = Cluster::created(5).await;
    cluster.kill([3, 4]).await;
    cluster.save(0).await;
    cluster.kill([0, 1, 2]).await;
    cluster.wipe(1);
    cluster.start([1, 3, 4]).await;
    cluster.check_waiting_for_voters().await;
    cluster.start([2]).await;
    cluster.check_refuses(2, &format!("more of the voters ({})", cluster.address(0))).await;
    cluster.node(2).force_recovery().await.unwrap();
    cluster.check_nothing_lost().await;
    cluster.save(4).await;
    cluster.start([0]).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_logs_count_as_lost_ones() {
    let mut cluster = Cluster::created(3).await;
    cluster.save(0).await;
    cluster.kill(0..3).await;
    for path in std::fs::read_dir(cluster.disk(1)).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = std::fs::read(&path).unwrap();
        if !path.ends_with("identity.copy") {
            bytes.iter_mut().skip(20).step_by(97).for_each(|byte| *byte ^= 4);
            std::fs::write(path, bytes).unwrap();
        }
    }
    cluster.start(0..3).await;
    cluster.check_nothing_lost().await;
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_two_empty_disks_only_an_operator_can_go_on() {
    let mut cluster = Cluster::created(3).await;
    cluster.save(2).await;
    cluster.kill([0, 1]).await;
    cluster.kill([2]).await;
    (0..2).for_each(|node| cluster.wipe(node));
    cluster.start(0..3).await;
    cluster.check_waiting_for_voters().await;
    assert_eq!(cluster.node(0).init(2, Rules::default()).await, Err(Refusal::AlreadyCreated.into()));
    cluster.node(1).force_recovery().await.unwrap();
    cluster.check_nothing_lost().await;
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_voters_are_replaced() {
    let mut cluster = Cluster::created(7).await;
    for _ in 0..2 {
        cluster.kill([cluster.voters()[0]]).await;
        eventually("five voters again", || cluster.voters().len() == 5).await;
    }
    let voters = cluster.voters();
    let catalog = cluster.node(voters[0]).local();
    assert_eq!(catalog.members.nodes().values().filter(|node| node.health == Health::Gone).count(), 2);
    cluster.kill([voters[0], voters[1]]).await;
    cluster.save(voters[2]).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_cannot_be_called_hands_over() {
    let mut cluster = Cluster::created(3).await;
    let leader = cluster.leader().await;
    cluster.close_port(leader);
    cluster.save((leader + 1) % 3).await;
    cluster.kill([leader]).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_hands_over_although_another_node_answers_at_its_address() {
    let mut cluster = Cluster::created(3).await;
    let leader = cluster.leader().await;
    cluster.close_port(leader);
    cluster.answer_for((leader + 1) % 3, leader);
    cluster.save((leader + 2) % 3).await;
}

/// Has `asked` remove `node`, and tries again as a client would.
async fn remove(cluster: &Cluster, asked: usize, node: NodeId) {
    let asked = cluster.node(asked);
    retry(async || match asked.propose(MemberCommand::Remove { node }.into()).await {
        // An earlier try has gone through.
        Err(Error::Refused(Refusal::UnknownNode(_))) => Ok(()),
        Err(Error::Refused(it @ Refusal::NeededForQuorum(_))) => Err(Error::Unavailable(it.to_string())),
        removed => removed.map(drop),
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_can_be_stopped_as_soon_as_it_has_been_removed() {
    for (leaving, staying) in [(0, 1), (1, 0), (0, 1), (1, 0)] {
        let mut cluster = Cluster::created(2).await;
        let (asked, node) = (cluster.node(staying), cluster.node(leaving).holder().unwrap().node);
        retry(async || {
            asked
                .propose(SettingCommand::SetCopies { batch: Some(1), segment: Some(1), at_ms: 0 }.into())
                .await
        })
        .await;
        remove(&cluster, staying, node).await;
        cluster.kill([leaving]).await;
        cluster.save(staying).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_removal_finds_no_such_node_only_once_it_has_lost_its_vote() {
    for _ in 0..4 {
        let mut cluster = Cluster::created(2).await;
        let staying = cluster.leader().await;
        let (asked, node) = (cluster.node(staying), cluster.node(1 - staying).holder().unwrap().node);
        retry(async || {
            asked
                .propose(SettingCommand::SetCopies { batch: Some(1), segment: Some(1), at_ms: 0 }.into())
                .await
        })
        .await;
        tokio::select! {
            () = remove(&cluster, staying, node) => {}
            () = remove(&cluster, staying, node) => {}
        }
        cluster.kill([1 - staying]).await;
        cluster.save(staying).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_lags_serves_the_latest_version_until_there_is_a_later_one() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct ShowLogEnd;
    impl Call for ShowLogEnd {
        const NAME: &'static str = "catalog.end";
        type Reply = ();
    }
    let mut cluster = Cluster::created(6).await;
    let voters = cluster.voters();
    let lagging = (0..6).find(|node| !voters.contains(node)).unwrap();
    cluster.close_port(lagging);
    cluster.save(voters[0]).await;
    // Nor can it fetch what it lacks from the voters.
    cluster.replace_handler::<ShowLogEnd>(|| pending().boxed(), 0).await;
    let catalog = cluster.node(lagging).read_latest_version().await.unwrap();
    assert_eq!((catalog.latest().version, catalog.inputs.batches().len()), (0, 0));

    cluster.publish(voters[0]).await;
    assert!(matches!(cluster.node(lagging).read_latest_version().await, Err(Error::Unavailable(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_brings_the_log_but_does_not_stand_in_for_the_leader() {
    let cluster = Cluster::created(10).await;
    let last = cluster.last_in_the_tree();
    let (node, id) = (cluster.node(last), cluster.node(last).holder().unwrap().node);
    cluster.close_port(last);
    eventually("the node told that it is down", || !node.local().is_up(id)).await;
    eventually("the node without a leader", || node.status().leader.is_none() && !node.is_ready()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_that_hang_fail_or_stay_behind_cost_only_time() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Relay;
    impl Call for Relay {
        const NAME: &'static str = "catalog.relay";
        /// Zero and zero is how an empty list of entries travels.
        type Reply = Result<(u8, u8), Error>;
    }
    let mut cluster = Cluster::created(10).await;
    // A second call shows that the first was answered.
    let faults: [(fn() -> _, _); 3] = [
        (|| sleep(Duration::from_millis(20)).map(|()| Ok((0, 0))).boxed(), 2),
        (|| pending().boxed(), 1),
        (|| ready(Err(Error::Unavailable("on purpose".into()))).boxed(), 1),
    ];
    for (reply, calls) in faults {
        cluster.replace_handler::<Relay>(reply, calls).await;
        cluster.save(cluster.last_in_the_tree()).await;
        cluster.check_nothing_lost().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_answers_only_calls_that_name_its_cluster_its_number_and_its_process() {
    let cluster = Cluster::created(2).await;
    let (caller, called) = (cluster.node(0), cluster.node(1));
    let right = tessera_consensus::addressee(&called.local(), called.holder().unwrap().node);
    caller.scrub(&right).await.unwrap();
    let mut wrong = [right.clone(), right.clone(), right];
    wrong[0].name.cluster ^= 1;
    wrong[1].name.node ^= 1;
    wrong[2].name.incarnation ^= 1;
    for to in wrong {
        assert!(caller.scrub(&to).await.unwrap_err().to_string().contains("another process"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_grows_from_one_node_and_then_lets_that_node_go() {
    let mut cluster = Cluster::new(4);
    cluster.seeds = vec![0, 1];
    cluster.start([0]).await;
    cluster.node(0).init(1, Rules::default()).await.unwrap();
    cluster.save(0).await;
    cluster.start(1..4).await;
    cluster.ready().await;
    eventually("four voters", || cluster.voters().len() == 4).await;

    let node = cluster.node(0).holder().unwrap().node;
    cluster.node(0).propose(MemberCommand::Remove { node }.into()).await.unwrap();
    let says_so = || cluster.node(0).status().waiting_for.is_some_and(|it| it.contains("removed"));
    eventually("the node turned away", says_so).await;
    cluster.kill([0]).await;
    cluster.save(1).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_several_attempts_to_create_a_cluster_one_succeeds() {
    let mut cluster = Cluster::new(3);
    cluster.start(0..3).await;
    let init = async |node| loop {
        match cluster.node(node).init(3, Rules::default()).await {
            Err(Error::Unavailable(_)) => {}
            result => return result.is_ok(),
        }
    };
    let created = futures::future::join_all((0..3).map(init)).await;
    assert!(created.iter().filter(|created| **created).count() <= 1);
    cluster.ready().await;
    cluster.save(0).await;
    cluster.check_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_stay_open_until_dropped_and_the_log_survives_its_snapshots() {
    let mut cluster = Cluster::created(3).await;
    let node = cluster.node(1).clone();
    let kept = node.open(Purpose::Write).await.unwrap();
    for _ in 0..30 {
        futures::future::join_all((0..40).map(|_| node.open(Purpose::Write))).await;
    }
    eventually("one job left", || node.local().files.jobs().keys().eq([&kept.id()])).await;
    cluster.save(0).await;
    cluster.kill(0..3).await;
    cluster.start(0..3).await;
    cluster.check_nothing_lost().await;
}
