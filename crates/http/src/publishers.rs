//! A publication outlasts the request that began it, and the same request joins it.
//!
//! A proxy ends a request that is silent for long. Checks that take longer than that would otherwise begin again for ever.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Problem;

/// A refusal that no request has heard waits so long for one. A balancer may first send the client to every other node.
const REFUSAL_KEPT: Duration = Duration::from_secs(600);

type Outcome = watch::Sender<Option<Result<u64, Problem>>>;

/// Says whether any request is waiting for the outcome.
pub(crate) type IsWaiting = Box<dyn Fn() -> bool + Send + Sync>;

/// All that the outcome of a request depends on, beside the live data.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Asked {
    pub draft: u64,
    pub changes: usize,
    pub if_match: Option<u64>,
    pub force: bool,
    /// The name and the end of its token.
    pub token: (Option<String>, u64),
}

/// The publications that this node is carrying out.
#[derive(Default)]
pub(crate) struct Publishers(Mutex<HashMap<Asked, Outcome>>);

impl Publishers {
    /// The outcome of the publication that is under way, or else of the one that `begin` gives.
    pub async fn join(
        self: &Arc<Self>,
        asked: Asked,
        begin: impl FnOnce(IsWaiting) -> BoxFuture<'static, Result<u64, Problem>>,
    ) -> Result<u64, Problem> {
        let (outcome, mut waiting) = {
            let mut all = self.0.lock();
            let outcome = all.entry(asked.clone()).or_insert_with(|| self.start(asked.clone(), begin));
            (outcome.clone(), outcome.subscribe())
        };
        let ended = waiting.wait_for(Option::is_some).await.map_err(Problem::internal)?.clone();
        self.forget(&asked, &outcome);
        ended.expect("it has ended")
    }

    fn start(
        self: &Arc<Self>,
        asked: Asked,
        begin: impl FnOnce(IsWaiting) -> BoxFuture<'static, Result<u64, Problem>>,
    ) -> Outcome {
        let outcome = Outcome::new(None);
        let (publishers, own, watched) = (self.clone(), outcome.clone(), outcome.clone());
        let work = tokio::spawn(begin(Box::new(move || !watched.is_closed())));
        tokio::spawn(async move {
            let ended = work.await.unwrap_or_else(|panic| Err(Problem::internal(panic)));
            let is_refused = ended.as_ref().is_err_and(Problem::is_conflict);
            own.send_replace(Some(ended));
            if is_refused {
                tokio::time::sleep(REFUSAL_KEPT).await;
            }
            publishers.forget(&asked, &own);
        });
        outcome
    }

    fn forget(&self, asked: &Asked, outcome: &Outcome) {
        self.0.lock().retain(|other, its| other != asked || !its.same_channel(outcome));
    }
}
