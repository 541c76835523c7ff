//! Starts and stops one openraft node, and changes its voters.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use futures::future::BoxFuture;
use openraft::{ChangeMembers, EntryPayload, Membership, Precondition, SnapshotPolicy};
use tessera_peer::{Lane, Network};
use tokio::sync::watch;

use super::log::Log;
use super::machine::Machine;
use super::transport;
use crate::Error;
use crate::recovery::{Epoch, InstanceId};
use crate::replica::{Applied, Replica};

pub struct Instance {
    pub epoch: Epoch,
    pub id: InstanceId,
    pub raft: transport::Raft,
    pub applied: watch::Receiver<Applied>,
    pub log: Log,
    pub(super) transport: transport::Transport,
}

impl Instance {
    /// A founder's log starts from the state that it is given. Any other instance starts empty, as a learner.
    pub async fn store(path: PathBuf, id: InstanceId, founding: Option<Replica>) -> io::Result<Log> {
        let log = Log::create(path).await?;
        if let Some(replica) = founding {
            log.found(id, replica).await?;
        }
        Ok(log)
    }

    /// Runs an instance on the log that was [stored](Self::store) for it. Its tasks have the threads of Raft's lane.
    pub fn start(
        log: Log,
        (epoch, id): (Epoch, InstanceId),
        network: Network,
    ) -> BoxFuture<'static, Result<Self, Error>> {
        let threads = network.clone();
        let start = async move {
            let machine = Machine::new(log.clone());
            let applied = machine.watch();
            let transport = transport::Transport { network, epoch, log: log.clone() };
            let raft = openraft::Raft::new(id, config(), transport.clone(), log.clone(), machine).await;
            Ok(Self { epoch, id, raft: raft.map_err(io::Error::other)?, applied, log, transport })
        };
        Box::pin(async move { threads.in_lane(Lane::Raft, start).await })
    }

    /// Has a leader move towards these voters, always by way of a joint entry. openraft skips that for a single voter, and so
    /// commits the change on fewer of the old voters than [`recovery`](crate::recovery) relies on.
    /// A change that is under way is only finished.
    pub async fn change_voters(&self, wanted: BTreeSet<InstanceId>) -> Result<(), Error> {
        let stored = self.applied.borrow().replica.membership.clone();
        let mut sets = stored.membership().get_joint_config().clone();
        if sets.len() == 1 {
            sets.push(wanted);
            let nodes = BTreeMap::from_iter(stored.membership().nodes().map(|(id, at)| (*id, at.clone())));
            let joint = Membership::new(sets.clone(), nodes).map_err(Error::unavailable)?;
            let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *stored.log_id() };
            let appended = self.raft.append_membership(joint, EntryPayload::Blank, [unchanged]);
            appended.await.map_err(Error::unavailable)?;
        }
        let last = ChangeMembers::ReplaceAllVoters(sets.pop().expect("a group has voters"));
        self.raft.change_membership(last, false).await.map(drop).map_err(Error::unavailable)
    }

    /// Afterwards the instance acknowledges nothing, and all that it has acknowledged is in its file.
    /// Says whether the rest of its log is there too.
    pub async fn stop(&self) -> bool {
        if let Err(error) = self.raft.shutdown().await {
            tracing::warn!(%error, "an instance had failed");
        }
        self.log.close().await
    }
}

/// For so long after a follower has heard from the leader, it votes for no other.
pub const LEASE_MS: u64 = 800;

fn config() -> Arc<openraft::Config> {
    // A follower waits for the leader's lease, which is the longest timeout, and then for a timeout:
    // an election starts after 1.3 to 1.6 s of silence, unless one is called sooner.
    let config = openraft::Config {
        heartbeat_interval: 150,
        election_timeout_min: 500,
        election_timeout_max: LEASE_MS,
        // Between them, these keep a node that can only send, or only receive, from blocking the others.
        enable_pre_vote: Some(true),
        quorum_loss_probe_interval: Some(2400),
        install_snapshot_timeout: 60_000,
        max_payload_entries: 64,
        // The node asks for one when the log says that it is due.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 200,
        backoff: Some("20ms 40ms ...300ms".into()),
        ..openraft::Config::default()
    };
    Arc::new(config.validate().expect("the timeouts fit together"))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use tessera_catalog::Command;

    use super::*;
    use crate::entry::{LogId, Proposal, StoredMembership};
    use crate::recovery::Location;

    #[tokio::test]
    async fn even_a_single_voter_is_added_by_way_of_a_joint_entry() {
        let (dir, mut replica) = (tempfile::tempdir().unwrap(), Replica::default());
        // The second is a learner that never answers, so the log ends with the first entry of the change.
        let nodes =
            BTreeMap::from([1, 2].map(|id| (id, Location { disk: id, address: "127.0.0.1:1".into() })));
        replica.applied = Some(LogId::new_term_index(0, 1));
        replica.membership =
            StoredMembership::new(replica.applied, Membership::new(vec![[1].into()], nodes).unwrap());
        let log = Instance::store(dir.path().join("seat"), 1, Some(replica)).await.unwrap();
        let instance = Instance::start(log, (Epoch::default(), 1), Network::new(None)).await.unwrap();
        instance.applied.clone().wait_for(|it| it.replica.catalog.runs.term() > 0).await.unwrap();
        let sizes = || Vec::from_iter(instance.log.log_end().unwrap().voters.iter().map(BTreeMap::len));
        while sizes() == [1] {
            _ = tokio::time::timeout(Duration::from_millis(50), instance.change_voters([1, 2].into())).await;
        }
        assert_eq!(sizes(), [1, 2]);
    }

    #[tokio::test]
    async fn an_instance_commits_while_all_urgent_threads_are_kept() {
        let (dir, mut replica) = (tempfile::tempdir().unwrap(), Replica::default());
        let nodes = BTreeMap::from([(1, Location { disk: 1, address: "127.0.0.1:1".into() })]);
        replica.applied = Some(LogId::new_term_index(0, 1));
        replica.membership =
            StoredMembership::new(replica.applied, Membership::new(vec![[1].into()], nodes).unwrap());
        let log = Instance::store(dir.path().join("seat"), 1, Some(replica)).await.unwrap();
        let network = Network::new(None).with_threads_for_lanes(tokio::runtime::Handle::current()).unwrap();
        let start = Instance::start(log, (Epoch::default(), 1), network.clone());
        let instance = network.urgently(start).await.unwrap();
        instance.applied.clone().wait_for(|it| it.replica.catalog.runs.term() > 0).await.unwrap();

        let urgent = network.urgent_runtime();
        let mut kept = Vec::new();
        for _ in 0..urgent.metrics().num_workers() {
            let ((keep, released), (begin, begun)) = (mpsc::channel::<()>(), tokio::sync::oneshot::channel());
            urgent.spawn(async move { (begin.send(()), released.recv()) });
            kept.push((keep, begun.await));
        }
        let write = instance.raft.client_write(Proposal::new(1, Command::InTurn(Vec::new())));
        tokio::time::timeout(Duration::from_secs(60), write).await.unwrap().unwrap();
    }
}
