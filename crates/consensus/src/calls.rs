//! How the nodes call each other. A node answers its own calls without the network. All are answered on the urgent runtime, where this crate's tasks run.
//!
//! A call to a member names its [`addressee`]. Those that must work while the catalog is unknown or out of date go to an
//! address alone. Each of them names its cluster, group, instance or process itself, or only asks who is there.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, NodeId};
use tessera_peer::{Addressee, Call, Lane, PeerError, ProcessName};

use crate::{Consensus, Error};

/// A call, with the code that answers it.
pub trait Request: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    const NAME: &'static str;
    /// Whether it or its reply may be as large as the catalog. Only the time in which it makes no progress is then limited.
    const IS_TRANSFER: bool = false;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    fn answer(self, node: Consensus) -> impl Future<Output = Result<Self::Reply, Error>> + Send;
}

#[derive(Serialize, Deserialize)]
pub struct Wire<R>(pub R);

impl<R: Request> Call for Wire<R> {
    const NAME: &'static str = R::NAME;
    type Reply = Result<R::Reply, Error>;

    fn lane(&self) -> Lane {
        Lane::Urgent
    }
}

/// The process that `catalog` has on record for a member.
pub fn addressee(catalog: &Catalog, node: NodeId) -> Addressee {
    let profile = &catalog.members.nodes()[&node].profile;
    let name = ProcessName { cluster: catalog.cluster, node: node.0, incarnation: profile.incarnation };
    Addressee { address: profile.address.clone(), name }
}

impl Consensus {
    /// The latest process of a member of `catalog`, for a call that any of its processes can answer.
    pub fn latest_addressee(&self, catalog: &Catalog, node: NodeId) -> Addressee {
        let now = self.local();
        addressee(if now.members.nodes().contains_key(&node) { &now } else { catalog }, node)
    }

    /// The latest leader that this node knows of, if it is a member.
    pub fn leader_addressee(&self) -> Option<Addressee> {
        let (catalog, address) = (self.local(), self.leader_address()?);
        let there = catalog.members.nodes().iter().filter(|(_, node)| node.profile.address == address);
        // A dead member may have had the same address.
        there.map(|(id, _)| *id).max_by_key(|id| catalog.is_up(*id)).map(|id| addressee(&catalog, id))
    }

    /// Has this process decline calls for others. Until its copy shows that it has joined, it knows only its incarnation.
    pub(crate) fn answer_to_own_name(&self) {
        let (node, incarnation) = (Arc::downgrade(&self.0), self.0.profile.incarnation);
        self.0.network.answer_to(move |name| {
            let Some(node) = node.upgrade().map(Consensus) else { return false };
            name.incarnation == incarnation
                && node
                    .holder()
                    .is_none_or(|me| (name.cluster, name.node) == (node.local().cluster, me.node.0))
        });
    }

    /// Answers requests of this type for as long as the node lives.
    pub(crate) fn serve<R: Request>(&self) {
        let node = Arc::downgrade(&self.0);
        self.0.network.handle(move |Wire(request): Wire<R>| {
            let node = node.upgrade().map(Consensus);
            async move { request.answer(node.ok_or(Error::unavailable("the node is stopping"))?).await }
        });
    }

    pub(crate) async fn call_member<R: Request>(
        &self,
        to: &Addressee,
        request: R,
        limit: Duration,
    ) -> Result<R::Reply, Error> {
        let answer = if self.0.network.is_own_name(to.name) {
            self.answer_here(request, limit).await
        } else {
            self.0.network.call(to, &Wire(request), limit).await
        };
        answer.map_err(|error| Error::unavailable(format!("{}: {error}", to.address)))?
    }

    /// Calls whoever has the address.
    pub(crate) async fn call<R: Request>(
        &self,
        to: &str,
        request: R,
        limit: Duration,
    ) -> Result<R::Reply, Error> {
        self.deliver(to, request, limit)
            .await
            .map_err(|error| Error::unavailable(format!("{to}: {error}")))?
    }

    /// As `call`, but keeps a failure of the network apart from the answer.
    pub(crate) async fn deliver<R: Request>(
        &self,
        to: &str,
        request: R,
        limit: Duration,
    ) -> Result<Result<R::Reply, Error>, PeerError> {
        if to == self.0.profile.address {
            self.answer_here(request, limit).await
        } else if R::IS_TRANSFER {
            self.0.network.transfer(to, &Wire(request), limit).await
        } else {
            self.0.network.call_anyone(to, &Wire(request), limit).await
        }
    }

    async fn answer_here<R: Request>(
        &self,
        request: R,
        limit: Duration,
    ) -> Result<Result<R::Reply, Error>, PeerError> {
        // As over the network, the answer is worked out to its end even if the caller gives up.
        let answer = self.0.network.urgent_runtime().spawn(request.answer(self.clone()).boxed());
        let answer = tokio::time::timeout(limit, answer).await;
        Ok(answer.map_err(|_| PeerError::TimedOut)?.map_err(std::io::Error::from)?)
    }
}
