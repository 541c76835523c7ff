//! Hands each of Raft's messages to the instance that it is addressed to.

use std::sync::Arc;

use openraft::raft::{AppendEntriesRequest, AppendError, TransferLeaderRequest};
use tessera_peer::Network;

use super::instance::Instance;
use super::machine;
use super::transport::{Appended, Install, Message, PassOn, To, VoteCall};
use crate::Error;
use crate::entry::Types;
use crate::recovery::{Epoch, InstanceId};

/// Answers Raft's messages. `find` gives the instance with that id, if it is this node's live one.
pub fn serve(
    network: &Network,
    find: impl Fn((Epoch, InstanceId)) -> Option<Arc<Instance>> + Clone + Send + Sync + 'static,
) {
    serve_one::<AppendEntriesRequest<Types>>(network, find.clone());
    serve_one::<PassOn>(network, find.clone());
    serve_one::<VoteCall>(network, find.clone());
    serve_one::<Install>(network, find.clone());
    serve_one::<TransferLeaderRequest<Types>>(network, find);
}

fn serve_one<M: Receive>(
    network: &Network,
    find: impl Fn((Epoch, InstanceId)) -> Option<Arc<Instance>> + Send + Sync + 'static,
) {
    network.handle(move |To(instance, message): To<M>| {
        let instance = find(instance).ok_or(Error::unavailable("that instance has stopped"));
        async move {
            let instance = instance?;
            let reply = message.receive(&instance).await?;
            Ok((reply, instance.log.passed_on()))
        }
    });
}

trait Receive: Message {
    fn receive(self, instance: &Instance) -> impl Future<Output = Result<Self::Reply, Error>> + Send;
}

impl Receive for AppendEntriesRequest<Types> {
    async fn receive(self, instance: &Instance) -> Result<Appended, Error> {
        Ok(match instance.raft.append_entries(self).await.map_err(Error::unavailable)? {
            Ok(last) => Appended::Matching(last),
            Err(AppendError::Conflict { log_id, .. }) => Appended::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
        })
    }
}

impl Receive for PassOn {
    async fn receive(self, instance: &Instance) -> Result<Appended, Error> {
        instance.log.note_passed_on(self.0.last_log_id());
        self.0.receive(instance).await
    }
}

impl Receive for VoteCall {
    async fn receive(self, instance: &Instance) -> Result<Self::Reply, Error> {
        let response = match self {
            Self::PreVote(request) => instance.raft.pre_vote(request).await,
            Self::Vote(request) => instance.raft.vote(request).await,
        };
        response.map_err(Error::unavailable)
    }
}

impl Receive for Install {
    async fn receive(self, instance: &Instance) -> Result<Self::Reply, Error> {
        instance.log.note_arrived(self.1.applied);
        instance
            .raft
            .install_full_snapshot(self.0, machine::snapshot(self.1))
            .await
            .map_err(Error::unavailable)
    }
}

impl Receive for TransferLeaderRequest<Types> {
    async fn receive(self, instance: &Instance) -> Result<Self::Reply, Error> {
        instance.raft.handle_transfer_leader(self).await.map_err(Error::unavailable)
    }
}
