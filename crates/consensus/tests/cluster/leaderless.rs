//! Reads while the leader is gone, or cannot finish what it has begun.

use std::sync::Arc;

use tessera_catalog::{Catalog, RunCommand};
use tessera_consensus::Error;

use crate::harness::{Cluster, retry};
use crate::links::{is_call, lose_calls};

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_answers_reads_without_a_leader_and_a_minority_does_not() {
    let mut cluster = Cluster::created(6).await;
    for node in 0..6 {
        lose_calls(cluster.intercept(node).await, |call| is_call(call, "raft.vote"));
    }
    let (leader, voters) = (cluster.leader().await, cluster.voters());
    cluster.save(leader).await;
    cluster.kill([leader]).await;
    for node in (0..6).filter(|node| *node != leader) {
        assert_eq!(cluster.node(node).read().await.unwrap().inputs.batches().len(), 1);
    }

    let followers = Vec::from_iter(voters.into_iter().filter(|node| *node != leader));
    cluster.kill(followers[..2].to_vec()).await;
    assert!(matches!(cluster.node(followers[2]).read().await, Err(Error::Unavailable(_))));
}

/// The leader's entry reaches one follower of four, while its heartbeats reach all. So it goes on confirming reads, and never commits the entry.
#[tokio::test(flavor = "multi_thread")]
async fn what_followers_have_committed_for_the_leader_shows_in_every_later_read() {
    const NAME: &str = "half sent";
    let mut cluster = Cluster::created(5).await;
    let leader = cluster.leader().await;
    let reached = (leader + 1) % 5;
    for node in (0..5).filter(|node| *node != reached) {
        lose_calls(cluster.intercept(node).await, |call| {
            (is_call(call, "raft.append") && is_call(call, NAME))
                || is_call(call, "raft.vote")
                || is_call(call, "catalog.read")
        });
    }
    let rules = Arc::new(vec![tessera_rules::RuleFile { name: NAME.into(), text: String::new() }]);
    let (proposer, command) =
        (cluster.node(leader).clone(), RunCommand::SetRules { rules: rules.clone(), at_ms: 0 }.into());
    tokio::spawn(async move { proposer.propose(command).await });

    let shows_it = |catalog: Arc<Catalog>| match catalog.runs.main().rules == rules {
        true => Ok(()),
        false => Err(Error::Unavailable("the old rules".into())),
    };
    retry(async || shows_it(cluster.node(reached).read().await?)).await;
    for node in (leader..5).chain(0..leader) {
        assert_eq!(
            shows_it(cluster.node(node).read().await.unwrap()),
            Ok(()),
            "node {node}, led by {leader}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_a_vote_reads_each_save_though_nothing_is_pushed_to_it() {
    let mut cluster = Cluster::created(6).await;
    let leader = cluster.leader().await;
    let reader = (0..6).find(|node| !cluster.voters().contains(node)).unwrap();
    cluster.close_port(reader);
    for saved in 1..=2 {
        cluster.save(leader).await;
        assert_eq!(cluster.node(reader).read().await.unwrap().inputs.batches().len(), saved);
    }
}
