//! Raft's messages. Each is addressed to one seat of one group, so it can never reach that seat's successor.

use std::sync::Arc;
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
use tessera_peer::Network;

use super::{LogId, Seat, Types, Vote, machine};
use crate::calls::{self, Request};
use crate::recovery::{Epoch, SeatId, Sitter};
use crate::replica::Replica;
use crate::{Consensus, Error};

/// Longer than openraft asks for: a late answer from a busy machine is better than none.
const TIME_MAX: Duration = Duration::from_secs(3);

pub fn serve(node: &Consensus) {
    node.serve::<To<AppendEntriesRequest<Types>>>();
    node.serve::<To<Canvass>>();
    node.serve::<To<Install>>();
    node.serve::<To<TransferLeaderRequest<Types>>>();
}

trait Message: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    const NAME: &'static str;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    fn receive(self, seat: Arc<Seat>) -> impl Future<Output = Result<Self::Reply, Error>> + Send;
}

#[derive(Clone, Serialize, Deserialize)]
struct To<M>((Epoch, SeatId), M);

impl<M: Message> Request for To<M> {
    const NAME: &'static str = M::NAME;
    type Reply = M::Reply;

    async fn answer(self, node: Consensus) -> Result<M::Reply, Error> {
        let seat = node.seat().filter(|seat| (seat.epoch, seat.id) == self.0);
        self.1.receive(seat.ok_or(Error::unavailable("that seat is no more"))?).await
    }
}

#[derive(Serialize, Deserialize)]
enum Appended {
    Matching(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

impl Message for AppendEntriesRequest<Types> {
    const NAME: &'static str = "raft.append";
    type Reply = Appended;

    async fn receive(self, seat: Arc<Seat>) -> Result<Appended, Error> {
        Ok(match seat.raft.append_entries(self).await.map_err(Error::unavailable)? {
            Ok(matching) => Appended::Matching(matching),
            Err(AppendError::Conflict { log_id, .. }) => Appended::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum Canvass {
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
}

impl Message for Canvass {
    const NAME: &'static str = "raft.vote";
    type Reply = VoteResponse<Types>;

    async fn receive(self, seat: Arc<Seat>) -> Result<Self::Reply, Error> {
        let response = match self {
            Self::PreVote(request) => seat.raft.pre_vote(request).await,
            Self::Vote(request) => seat.raft.vote(request).await,
        };
        response.map_err(Error::unavailable)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Install(Vote, Replica);

impl Message for Install {
    const NAME: &'static str = "raft.snapshot";
    type Reply = SnapshotResponse<Types>;

    async fn receive(self, seat: Arc<Seat>) -> Result<Self::Reply, Error> {
        seat.raft.install_full_snapshot(self.0, machine::snapshot(self.1)).await.map_err(Error::unavailable)
    }
}

impl Message for TransferLeaderRequest<Types> {
    const NAME: &'static str = "raft.transfer";
    type Reply = TransferLeaderResponse<Types>;

    async fn receive(self, seat: Arc<Seat>) -> Result<Self::Reply, Error> {
        seat.raft.handle_transfer_leader(self).await.map_err(Error::unavailable)
    }
}

pub struct Transport {
    pub network: Network,
    pub epoch: Epoch,
}

pub struct Link {
    network: Network,
    address: String,
    seat: (Epoch, SeatId),
}

impl RaftNetworkFactory<Types> for Transport {
    type Network = Link;

    async fn new_client(&mut self, target: SeatId, sitter: &Sitter) -> Link {
        Link { network: self.network.clone(), address: sitter.address.clone(), seat: (self.epoch, target) }
    }
}

impl Link {
    async fn send<M: Message>(&self, message: M, limit: Duration) -> Result<M::Reply, Unreachable<Types>> {
        let reply = self.network.call(&self.address, &calls::Wire(To(self.seat, message)), limit).await;
        reply.map_err(|error| Unreachable::new(&error))?.map_err(|error| Unreachable::new(&error))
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
            Appended::Matching(matching) => Ok(matching),
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(Canvass::Vote(rpc), TIME_MAX).await?)
    }

    async fn pre_vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(Canvass::PreVote(rpc), TIME_MAX).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Replica>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.send(Install(vote, snapshot.snapshot), option.hard_ttl()) => Ok(reply?),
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
