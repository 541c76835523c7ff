//! How the nodes call each other. A node answers its own calls without the network.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_peer::{Call, PeerError};

use crate::{Consensus, Error};

/// A call, with the code that answers it.
pub trait Request: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    const NAME: &'static str;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    fn answer(self, node: Consensus) -> impl Future<Output = Result<Self::Reply, Error>> + Send;
}

#[derive(Serialize, Deserialize)]
pub struct Wire<R>(pub R);

impl<R: Request> Call for Wire<R> {
    const NAME: &'static str = R::NAME;
    type Reply = Result<R::Reply, Error>;
}

impl Consensus {
    /// Answers requests of this type for as long as the node lives.
    pub(crate) fn serve<R: Request>(&self) {
        let node = Arc::downgrade(&self.0);
        self.0.network.handle(move |Wire(request): Wire<R>| {
            let node = node.upgrade().map(Consensus);
            async move { request.answer(node.ok_or(Error::unavailable("the node is stopping"))?).await }
        });
    }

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
        if to != self.0.profile.address {
            return self.0.network.call(to, &Wire(request), limit).await;
        }
        // As over the network, the answer is worked out to its end even if the caller gives up.
        let answer = tokio::time::timeout(limit, tokio::spawn(request.answer(self.clone()).boxed())).await;
        Ok(answer.map_err(|_| PeerError::TimedOut)?.map_err(std::io::Error::from)?)
    }
}
