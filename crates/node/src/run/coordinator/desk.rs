//! Where the coordinator sits while this node leads, and where members' calls reach it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_catalog::coordinator::{Conduct, Coordinator, Share, Sight, Step};
use tessera_catalog::{Catalog, Command, JobId, NodeId, Refusal};
use tessera_peer::Call;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use super::ledger::Ledger;
use crate::Node;
use crate::run::calls::{Derived, Failed, Growth, Names, NextShare, Progress, SavedRound};
use crate::run::{most_derived, now_ms};

/// A member may hear of an attempt a moment before its coordinator does.
const EARLY_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Desk {
    /// The ledger is that of the attempt being conducted.
    seated: Mutex<Option<(Coordinator, Option<Ledger>)>>,
    conducted: watch::Sender<Option<JobId>>,
    /// Of all the members that want a feed, one at a time asks the catalog.
    feeding: tokio::sync::Mutex<()>,
    /// A member has reported.
    pub news: Notify,
}

impl Desk {
    pub fn open(node: &Arc<Node>) -> Arc<Self> {
        let desk = Arc::new(Self::default());
        desk.answer(node, async |desk, _, SavedRound { attempt, saved, costs }| {
            let report = desk.with(attempt, |conduct, ledger| {
                ledger.add(saved.round, saved.member, costs);
                conduct.saved(saved);
            });
            report.await.inspect(|()| desk.news.notify_one())
        });
        desk.answer(node, async |desk, _, Failed { attempt, member, fault }| {
            let report = desk.with(attempt, |conduct, _| conduct.failed(member, fault));
            report.await.inspect(|()| desk.news.notify_one())
        });
        desk.answer(node, async |desk, _, Growth { attempt, member, disk, derived, names }| {
            let report = desk.with(attempt, |conduct, ledger| {
                ledger.derived.insert(member, derived);
                ledger.names.extend(names);
                conduct.measured(member, disk);
            });
            report.await.inspect(|()| desk.news.notify_one())
        });
        desk.answer(node, async |desk, node, wanted: NextShare| desk.share(&node, wanted).await);
        desk.answer(node, async |desk, node, Progress(attempt)| {
            desk.with(attempt, |_, ledger| ledger.details(&node.consensus.local())).await
        });
        desk
    }

    pub fn seat(&self, coordinator: Option<Coordinator>) {
        *self.seated.lock() = coordinator.map(|coordinator| (coordinator, None));
        self.conducted.send_replace(None);
    }

    /// The coordinator's next step, with the figures for the run's report filled in.
    pub fn next(&self, node: &Node, catalog: &Catalog) -> Step {
        let mut seated = self.seated.lock();
        let (coordinator, ledger) = seated.as_mut().expect("this node leads");
        let conducted = *self.conducted.borrow();
        let is_current = conducted.is_some_and(|attempt| !catalog.is_closed(attempt));
        let straggler = ledger.as_ref().filter(|_| is_current).and_then(|ledger| ledger.straggler);
        let sight =
            Sight { now: Instant::now(), at_ms: now_ms(), slow: node.consensus.slow_nodes(), straggler };
        let mut step = coordinator.next(catalog, &sight);

        let attempt = coordinator.conduct().map(|conduct| conduct.attempt());
        if attempt != conducted {
            *ledger = attempt.map(|_| Ledger::new(catalog));
            self.conducted.send_replace(attempt);
        }
        match (&mut step, ledger) {
            (Step::Propose(Command::Checkpoint { checkpoint, .. }), Some(ledger)) => {
                ledger.fill_in(checkpoint)
            }
            (Step::Propose(Command::Publish { details, .. }), Some(ledger)) => {
                *details = ledger.details(catalog)
            }
            _ => {}
        }
        step
    }

    /// Summed over the members of the attempt being conducted.
    pub fn most_derived(&self) -> Derived {
        let (seated, mut sums) = (self.seated.lock(), HashMap::new());
        let ledger = seated.iter().flat_map(|(_, ledger)| ledger);
        for (cause, triples) in ledger.flat_map(|ledger| ledger.derived.values().flatten()) {
            *sums.entry(*cause).or_default() += triples;
        }
        most_derived(&sums)
    }

    /// The predicates that those members have named.
    pub fn names(&self) -> Names {
        let seated = self.seated.lock();
        seated.iter().flat_map(|(_, ledger)| ledger).flat_map(|ledger| ledger.names.clone()).collect()
    }

    pub fn answering(&self, nodes: BTreeSet<NodeId>) {
        self.seated.lock().as_mut().expect("this node leads").0.answering(nodes);
    }

    pub fn refused(&self, refusal: &Refusal) {
        if let Some(conduct) = self.seated.lock().as_mut().expect("this node leads").0.conduct() {
            conduct.refused(refusal);
        }
    }

    async fn share(&self, node: &Node, NextShare { attempt, member, feed }: NextShare) -> Option<Share> {
        let share = || self.with(attempt, |conduct, _| conduct.share(&node.consensus.local(), member, feed));
        if let Some(share) = share().await? {
            return Some(share);
        }
        let _turn = self.feeding.lock().await;
        if share().await?.is_none() {
            node.consensus.propose(Command::NextFeed { attempt, feed }).await.ok()?;
        }
        share().await?
    }

    /// `None` unless this node conducts the attempt.
    async fn with<T>(&self, attempt: JobId, work: impl FnOnce(&mut Conduct, &mut Ledger) -> T) -> Option<T> {
        let mut conducted = self.conducted.subscribe();
        _ = timeout(EARLY_MAX, conducted.wait_for(|conducted| *conducted >= Some(attempt))).await;
        let mut seated = self.seated.lock();
        let (coordinator, ledger) = seated.as_mut()?;
        Some(work(coordinator.conduct().filter(|conduct| conduct.attempt() == attempt)?, ledger.as_mut()?))
    }

    fn answer<C, F>(
        self: &Arc<Self>,
        node: &Arc<Node>,
        answer: impl Fn(Arc<Self>, Arc<Node>, C) -> F + Send + Sync + 'static,
    ) where
        C: Call,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        let (desk, owner) = (self.clone(), node.clone());
        node.network.handle(move |call| answer(desk.clone(), owner.clone(), call));
    }
}
