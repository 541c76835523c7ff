//! A publication outlasts the request that began it, and the same request joins it.
//!
//! A proxy ends a request that is silent for long. Checks that take longer than that would otherwise begin again for ever.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tessera_catalog::{Catalog, Position, RunState};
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
    pub last_cancellation: u64,
    pub if_match: Option<u64>,
    pub if_changes: Option<usize>,
    pub force: bool,
    pub unless_undone: bool,
    /// The name and the end of its token.
    pub token: (Option<String>, u64),
}

/// What a request came upon.
#[derive(Clone)]
pub(crate) struct Occasion {
    /// The number that its client sends with each try.
    request: Option<u64>,
    /// The live data, the guards, and the last run that did not succeed.
    state: (Position, u64, Option<u64>),
}

impl Occasion {
    pub fn new(catalog: &Catalog, request: Option<u64>) -> Self {
        let fruitless = catalog.all_reports().filter(|(_, it)| {
            matches!(it.state, RunState::Cancelled | RunState::Failed(_) | RunState::Runaway(_))
        });
        Self {
            request,
            state: (catalog.position(), catalog.settings.access_changes(), fruitless.map(|it| *it.0).max()),
        }
    }

    /// Whether this request may be given the refusal of a publication that began on the `first` occasion. One without a number is taken
    /// for a repetition while the publication `was_under_way`, or live edits could keep it from ever hearing a refusal.
    fn shares_refusal(&self, first: &Self, was_under_way: bool) -> bool {
        self.state == first.state
            || self.request == first.request && (self.request.is_some() || was_under_way)
    }
}

/// The publications that this node is carrying out.
#[derive(Default)]
pub(crate) struct Publishers(Mutex<HashMap<Asked, (Outcome, Occasion)>>);

impl Publishers {
    /// The outcome of the publication that is under way. If there is none, or its refusal may be out of date, of the one that `begin` gives.
    pub async fn join(
        self: &Arc<Self>,
        asked: Asked,
        occasion: Occasion,
        begin: impl FnOnce(IsWaiting) -> BoxFuture<'static, Result<u64, Problem>>,
    ) -> Result<u64, Problem> {
        let (mut begin, mut may_be_older) = (Some(begin), true);
        loop {
            let (outcome, first, mut waiting) = {
                let mut all = self.0.lock();
                let start = || {
                    (self.start(asked.clone(), begin.take().expect("its own is the last")), occasion.clone())
                };
                let (outcome, first) = all.entry(asked.clone()).or_insert_with(start);
                (outcome.clone(), first.clone(), outcome.subscribe())
            };
            let was_under_way = waiting.borrow().is_none();
            let ended = waiting.wait_for(Option::is_some).await.map_err(Problem::internal)?.clone();
            self.forget(&asked, &outcome);
            let is_stale = may_be_older && begin.is_some() && !occasion.shares_refusal(&first, was_under_way);
            match ended.expect("it has ended") {
                Err(refusal) if is_stale && refusal.is_conflict() => may_be_older = false,
                ended => return ended,
            }
        }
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
        self.0.lock().retain(|other, (its, _)| other != asked || !its.same_channel(outcome));
    }
}
