//! What [reads without a leader](crate::majority) rely on, of a follower that is sent a snapshot or entries that do not fit.

use std::future::pending;
use std::time::Duration;

use openraft::network::{RPCOption, RaftNetworkV2};
use openraft::raft::AppendError;
use tempfile::TempDir;
use tessera_peer::Network;

use super::*;
use crate::raft::transport::{Link, Transport};
use crate::raft::{Instance, machine, serve};
use crate::recovery::{Epoch, Location};

const LEADER: InstanceId = 1;
const FOLLOWER: InstanceId = 2;
const LAST: u64 = 5;

/// An instance that has no voters, and so never calls an election.
struct Follower {
    instance: Arc<Instance>,
    location: Location,
    dir: TempDir,
}

impl Follower {
    /// Another follower has passed on the entries of term 1 to it, which may have committed them.
    async fn with_entries() -> Self {
        let (dir, network) = (tempfile::tempdir().unwrap(), Network::new(None));
        let log = Instance::store(dir.path().join("follower"), FOLLOWER, None).await.unwrap();
        let instance =
            Arc::new(Instance::start(log, (Epoch::default(), FOLLOWER), network.clone()).await.unwrap());
        let (listener, served) =
            (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), instance.clone());
        let address = format!("127.0.0.1:{}", listener.local_addr().unwrap().port() - 1);
        serve(&network, move |_| Some(served.clone()));
        tokio::spawn(network.serve(listener));
        let follower = Self { instance, location: Location { disk: 0, address }, dir };

        let entry = |index| Entry { log_id: LogId::new_term_index(1, index), payload: EntryPayload::Blank };
        let message = AppendEntriesRequest { entries: (0..=LAST).map(entry).collect(), ..heartbeat(None) };
        assert_eq!(follower.link_from("stand-in").await.0.pass_on(&message).await, Some(true));
        follower
    }

    /// A link to it, and the log of the sender.
    async fn link_from(&self, sender: &str) -> (Link, Log) {
        let log = Log::create(self.dir.path().join(sender)).await.unwrap();
        let transport = Transport { network: Network::new(None), epoch: Epoch::default(), log: log.clone() };
        (transport.link(FOLLOWER, &self.location), log)
    }
}

fn heartbeat(prev_log_id: Option<LogId>) -> AppendEntriesRequest<Types> {
    AppendEntriesRequest {
        vote: Vote::new_committed(1, LEADER),
        prev_log_id,
        entries: Vec::new(),
        leader_commit: None,
    }
}

fn patiently() -> RPCOption {
    RPCOption::new(Duration::from_secs(90))
}

async fn send_snapshot(mut link: Link, term: u64, index: u64) {
    let mut replica = Replica::default();
    replica.applied = Some(LogId::new_term_index(term, index));
    let vote = Vote::new_committed(term, LEADER);
    link.full_snapshot(vote, machine::snapshot(replica), pending(), patiently()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[expect(clippy::await_holding_lock, reason = "that is how the disk is made to hang")]
async fn a_log_does_not_seem_shorter_while_a_snapshot_replaces_its_entries() {
    let follower = Follower::with_entries().await;
    let (log, (link, _)) = (&follower.instance.log, follower.link_from("later leader").await);
    let file = log.contents.lock().writer.as_ref().unwrap().file.clone();
    // The new leader's vote must be on disk before anything is dropped.
    let vote = AppendEntriesRequest { vote: Vote::new_committed(2, LEADER), ..heartbeat(None) };
    follower.instance.raft.append_entries(vote).await.unwrap().unwrap();

    let hanging = file.lock();
    let sent = tokio::spawn(send_snapshot(link, 2, LAST));
    while !log.contents.lock().entries.is_empty() {
        assert!(!sent.is_finished());
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let seen = (log.snapshot().is_some(), log.last_index());
    drop(hanging);
    assert_eq!(seen, (false, LAST));
    sent.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_reply_that_confirms_a_leader_tells_it_what_was_passed_on() {
    let (follower, passed_on) = (Follower::with_entries().await, Some(LogId::new_term_index(1, LAST)));
    let (mut link, log) = follower.link_from("with entries").await;
    let reply = link.append_entries(heartbeat(Some(LogId::new_term_index(1, LAST + 1))), patiently()).await;
    assert!(matches!(reply, Ok(Err(AppendError::Conflict { .. }))));
    assert_eq!(log.passed_on(), passed_on);

    let (link, log) = follower.link_from("with a snapshot").await;
    send_snapshot(link, 1, LAST + 1).await;
    assert_eq!(log.passed_on(), passed_on);
}
