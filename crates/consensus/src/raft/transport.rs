//! Raft's messages. Each is addressed to one instance of one group, so it can never reach that instance's successor.

use std::time::Duration;

use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_peer::{Call, Lane, Network};

use super::log::Log;
use super::machine::Machine;
use crate::Error;
use crate::entry::{LogId, Types, Vote};
use crate::recovery::{Epoch, InstanceId, Location};
use crate::replica::Replica;

/// Of time without progress. Longer than openraft asks for: a late answer from a busy machine is better than none.
const TIME_MAX: Duration = Duration::from_secs(3);

pub type Raft = openraft::Raft<Types, Machine>;

pub(super) trait Message: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    const NAME: &'static str;
    const IS_FROM_LEADER: bool = true;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct To<M>(pub (Epoch, InstanceId), pub M);

impl<M: Message> Call for To<M> {
    const NAME: &'static str = M::NAME;
    /// With what the receiver knows to have been [passed on](super::stand_in), since any reply may confirm the sender's lead.
    type Reply = Result<(M::Reply, Option<LogId>), Error>;

    fn lane(&self) -> Lane {
        Lane::Raft
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Appended {
    Matching(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

impl Message for AppendEntriesRequest<Types> {
    const NAME: &'static str = "raft.append";
    type Reply = Appended;
}

/// The leader's entries, from a follower that [stands in](super::stand_in) for it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PassOn(pub AppendEntriesRequest<Types>);

impl Message for PassOn {
    const NAME: &'static str = "raft.pass-on";
    const IS_FROM_LEADER: bool = false;
    type Reply = Appended;
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum VoteCall {
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
}

impl Message for VoteCall {
    const NAME: &'static str = "raft.vote";
    const IS_FROM_LEADER: bool = false;
    type Reply = VoteResponse<Types>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Install(pub Vote, pub Replica);

impl Message for Install {
    const NAME: &'static str = "raft.snapshot";
    type Reply = SnapshotResponse<Types>;
}

impl Message for TransferLeaderRequest<Types> {
    const NAME: &'static str = "raft.transfer";
    type Reply = TransferLeaderResponse<Types>;
}

#[derive(Clone)]
pub struct Transport {
    pub network: Network,
    pub epoch: Epoch,
    pub log: Log,
}

pub struct Link {
    network: Network,
    address: String,
    instance: (Epoch, InstanceId),
    /// The sender's.
    log: Log,
}

impl Transport {
    pub fn link(&self, target: InstanceId, location: &Location) -> Link {
        let Self { network, epoch, log } = self.clone();
        Link { network, address: location.address.clone(), instance: (epoch, target), log }
    }
}

impl RaftNetworkFactory<Types> for Transport {
    type Network = Link;

    async fn new_client(&mut self, target: InstanceId, location: &Location) -> Link {
        self.link(target, location)
    }
}

impl Link {
    /// Whether the target has stored these entries, or else lacks earlier ones. `None` if it is silent, or follows a later leader.
    pub async fn pass_on(&self, entries: &AppendEntriesRequest<Types>) -> Option<bool> {
        match self.send(PassOn(entries.clone()), TIME_MAX).await.ok()? {
            Appended::Matching(last) => Some(last == entries.last_log_id()),
            Appended::Conflict(_) => Some(false),
            Appended::HigherVote(_) => None,
        }
    }

    async fn send<M: Message>(&self, message: M, limit: Duration) -> Result<M::Reply, Unreachable<Types>> {
        let reply = self.network.transfer(&self.address, &To(self.instance, message), limit).await;
        let (reply, passed_on) =
            reply.map_err(|error| Unreachable::new(&error))?.map_err(|error| Unreachable::new(&error))?;
        if M::IS_FROM_LEADER {
            self.log.note_passed_on(passed_on);
        }
        Ok(reply)
    }
}

type Sent<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Replica;

    async fn append_entries(
        &mut self,
        rpc: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        Ok(match self.send(rpc, TIME_MAX).await? {
            Appended::Matching(last) => Ok(last),
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(VoteCall::Vote(rpc), TIME_MAX).await?)
    }

    async fn pre_vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(VoteCall::PreVote(rpc), TIME_MAX).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Replica>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let limit = option.hard_ttl() + snapshot.snapshot.transfer_time();
        tokio::select! {
            reply = self.send(Install(vote, snapshot.snapshot), limit) => Ok(reply?),
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        rpc: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        Ok(self.send(rpc, TIME_MAX).await?)
    }
}
