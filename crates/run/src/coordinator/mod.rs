//! Carries out the decisions of the catalog's [`Coordinator`] whenever this node leads.

mod causes;
mod handle;
mod statistics;
mod stragglers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tessera_catalog::coordinator::{Coordinator, Step, WaitForHolders};
use tessera_catalog::{Command, NodeId, Outcome, RunCommand, Slot};
use tessera_consensus::Error;
use tessera_failpoints::{failpoint, is_armed};
use tessera_node::Node;
use tokio::time::{sleep, sleep_until};

use self::handle::CoordinatorHandle;
use super::calls::Ping;

/// A node that takes longer than this to answer is left out of the attempt that is about to start.
const PING_TIME_MAX: Duration = Duration::from_millis(1_500);

const FOLLOW_WAIT_EVERY: Duration = Duration::from_secs(1);
const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// Answers members from now on, and coordinates whenever this node leads.
pub fn start(node: &Arc<Node>) {
    causes::answer_calls(node);
    for handle in CoordinatorHandle::for_each_slot(node) {
        node.spawn("coordinator", coordinate_in_each_term(node.clone(), handle));
    }
}

async fn coordinate_in_each_term(node: Arc<Node>, handle: Arc<CoordinatorHandle>) {
    let (mut leadership, mut wait, slot) =
        (node.consensus.leadership(), WaitForHolders::default(), handle.slot);
    loop {
        let term = tokio::select! {
            term = async { leadership.wait_for(Option::is_some).await.ok().and_then(|term| *term) } => term,
            () = follow_wait(&node, slot, &mut wait) => None,
            () = retire_when_superseded(&node, &handle) => None,
        };
        let Some(term) = term else { return };
        // The lead may have lapsed and come back within one term. The members do not repeat their reports then.
        if handle.term() != Some(term) {
            let coordinator = Coordinator::new(slot, term, node.config.run_every, Instant::now());
            handle.set(Some(coordinator.with_portions_of(node.config.portion_triples).after(wait)));
        }
        tokio::select! {
            () = coordinate(&node, &handle) => {}
            () = follow_wait(&node, slot, &mut wait) => {}
            () = async { _ = leadership.wait_for(|now| *now != Some(term)).await } => {}
        }
    }
}

/// Never returns.
async fn retire_when_superseded(node: &Node, handle: &CoordinatorHandle) {
    _ = node.consensus.watch().wait_for(|catalog| Some(catalog.runs.term()) != handle.term()).await;
    handle.set(None);
    std::future::pending().await
}

/// Never returns.
async fn follow_wait(node: &Node, slot: Slot, wait: &mut WaitForHolders) {
    loop {
        let catalog = node.consensus.local();
        if catalog.attempt(slot).is_none() {
            wait.look(&catalog, slot, Instant::now());
        }
        sleep(FOLLOW_WAIT_EVERY).await;
    }
}

async fn coordinate(node: &Node, handle: &CoordinatorHandle) {
    let (mut catalogs, mut pings) = (node.consensus.watch(), 0);
    loop {
        let at_ms = node.checked_ms().await;
        let catalog = catalogs.borrow_and_update().clone();
        match handle.next(node, &catalog, at_ms) {
            Step::Propose(command) => {
                pings = 0;
                propose(node, handle, command).await;
            }
            Step::PingNodes => {
                pings += 1;
                if pings == 3 {
                    tracing::warn!("the run waits for enough machines, or for those that hold its files");
                }
                handle.answering(ping_nodes(node).await);
            }
            Step::Wait(until) => tokio::select! {
                () = sleep_until(until.into()) => {}
                () = handle.news.notified() => {}
                Ok(()) = catalogs.changed() => {}
            },
        }
    }
}

async fn propose(node: &Node, handle: &CoordinatorHandle, mut command: Command) {
    if let Command::InTurn(commands) = &mut command {
        if ["checkpoint-after-commit", "before-publication", "purge-before-publication"]
            .into_iter()
            .any(is_armed)
        {
            command = commands.swap_remove(0);
        } else {
            failpoint("checkpoint-before-commit");
        }
    }
    // Tests name the moment by its round, so a checkpoint passes its failpoints once for each.
    let rounds = match &command {
        Command::Runs(RunCommand::Checkpoint { checkpoint, .. }) => checkpoint.rounds.len().max(1),
        _ => 0,
    };
    let for_each_round = |name| (0..rounds).for_each(|_| failpoint(name));
    match &mut command {
        Command::Runs(RunCommand::Checkpoint { .. }) => for_each_round("checkpoint-before-commit"),
        Command::Runs(RunCommand::Publish { .. }) if handle.slot == Slot::Live => {
            failpoint("before-publication");
            if node.consensus.local().running_purge().is_some() {
                failpoint("purge-before-publication");
            }
        }
        Command::Runs(
            RunCommand::EndAttempt { attempt, reason, .. } | RunCommand::MoveWork { attempt, reason, .. },
        ) => {
            tracing::warn!(%attempt, reason, "ending an attempt")
        }
        Command::Runs(RunCommand::FailRun { run, reason, .. }) => {
            tracing::error!(run, reason, "the run has failed")
        }
        Command::Runs(RunCommand::StopRunaway { attempt, reason, .. }) => {
            *reason = format!(
                "{reason}. {}",
                causes::describe(node, *attempt, handle.most_derived(), &handle.names()).await
            );
            tracing::error!(reason, "stopping the run");
        }
        _ => {}
    }
    match node.consensus.propose(command).await {
        Ok(Outcome::Job(attempt)) => {
            let nodes = node.consensus.local().attempt(handle.slot).map(|attempt| attempt.members.len());
            tracing::info!(%attempt, nodes, "an attempt has started");
        }
        Ok(Outcome::Version(version)) => {
            tracing::info!(version, "published");
            failpoint("after-publication");
            if let Some(speeds) = handle.speeds(&node.consensus.local()) {
                // The next run measures them again.
                _ = node.consensus.propose(speeds).await;
            }
        }
        Ok(_) if rounds > 0 => {
            for_each_round("checkpoint-after-commit");
            handle.note_speeds_of_loading(node).await;
        }
        Ok(_) => {}
        Err(error) => {
            tracing::warn!(%error, "the coordinator is held up");
            match error {
                Error::Refused(refusal) => handle.refused(&refusal),
                _ => sleep(PROPOSE_AGAIN_AFTER).await,
            }
        }
    }
}

/// The usable nodes that answer.
async fn ping_nodes(node: &Node) -> BTreeSet<NodeId> {
    let catalog = node.consensus.local();
    let answers = catalog.usable_nodes().into_iter().map(async |id| {
        let to = tessera_consensus::addressee(&catalog, id);
        let request = Ping::default();
        let ping = node.network.call(&to, &request, PING_TIME_MAX);
        node.while_up(id, ping).await.is_ok_and(|answer| answer.is_ok()).then_some(id)
    });
    join_all(answers).await.into_iter().flatten().collect()
}
