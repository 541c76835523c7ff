//! Holds the coordinator while this node leads, and passes the members' calls on to it.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::select;
use parking_lot::Mutex;
use tessera_catalog::coordinator::{AttemptTracker, Coordinator, Observation, Share, Step};
use tessera_catalog::{Catalog, Command, JobId, NodeId, Refusal, RunCommand, Slot, policy};
use tessera_node::Node;
use tessera_peer::Call;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use super::statistics::AttemptStatistics;
use crate::calls::{Derived, Failed, Growth, Names, NextShare, Progress, SavedRound};
use crate::most_derived;

/// The checkpoint of a fixpoint also settles whether there is another changeset. The catalog is asked apart only if it takes longer than this.
const CHECKPOINT_TIME: Duration = Duration::from_millis(100);

/// A member may hear of an attempt a moment before its coordinator does.
const EARLY_MAX: Duration = Duration::from_millis(200);

pub struct CoordinatorHandle {
    pub slot: Slot,
    /// The statistics are those of the attempt being tracked.
    current: Mutex<Option<(Coordinator, Option<AttemptStatistics>)>>,
    tracked: watch::Sender<Option<JobId>>,
    /// Of all the members that want a changeset, one at a time asks the catalog.
    asking: tokio::sync::Mutex<()>,
    /// A member has reported.
    pub news: Notify,
}

type Handles = [Arc<CoordinatorHandle>; 2];

impl CoordinatorHandle {
    pub fn for_each_slot(node: &Arc<Node>) -> Handles {
        let handles = Slot::ALL.map(|slot| {
            let (current, tracked, asking, news) = Default::default();
            Arc::new(Self { slot, current, tracked, asking, news })
        });
        answer(
            &handles,
            node,
            |it: &SavedRound| it.attempt,
            async |handle, _, SavedRound { attempt, term, reports }| {
                let report = handle.with(attempt, |tracker, statistics| {
                    (tracker.term() == term).then(|| {
                        for (saved, costs) in reports {
                            if !saved.is_passed_over {
                                let save = costs
                                    .save_seconds
                                    .iter()
                                    .map(|(_, seconds)| *seconds)
                                    .fold(0.0, f64::max);
                                tracker.timed(
                                    Duration::from_secs_f64(
                                        costs.start_seconds + costs.statistics.phases.prepare,
                                    ),
                                    Duration::from_secs_f64(save),
                                );
                            }
                            statistics.add(saved.round, saved.member, costs);
                            tracker.saved(saved);
                        }
                    })
                });
                report?.inspect(|()| handle.news.notify_one())
            },
        );
        answer(
            &handles,
            node,
            |it: &Failed| it.attempt,
            async |handle, _, Failed { attempt, term, member, fault }| {
                let report = handle.with(attempt, |tracker, _| {
                    (tracker.term() == term).then(|| tracker.failed(member, fault))
                });
                report?.inspect(|()| handle.news.notify_one())
            },
        );
        answer(
            &handles,
            node,
            |it: &Growth| it.attempt,
            async |handle, _, Growth { attempt, member, disk, derived, names }| {
                let report = handle.with(attempt, |tracker, statistics| {
                    statistics.derived.insert(member, derived);
                    statistics.names.extend(names);
                    tracker.measured(member, disk);
                });
                report.inspect(|()| handle.news.notify_one())
            },
        );
        answer(
            &handles,
            node,
            |it: &NextShare| it.attempt,
            async |handle, node, wanted: NextShare| handle.share(&node, wanted).await,
        );
        answer(
            &handles,
            node,
            |it: &Progress| it.0,
            async |handle, node, Progress(attempt)| {
                handle.with(attempt, |tracker, statistics| {
                    let catalog = node.consensus.local();
                    statistics.details(&catalog, tracker.loaded(&catalog))
                })
            },
        );
        handles
    }

    pub fn term(&self) -> Option<u64> {
        self.current.lock().as_ref().map(|(coordinator, _)| coordinator.term())
    }

    pub fn set(&self, coordinator: Option<Coordinator>) {
        *self.current.lock() = coordinator.map(|coordinator| (coordinator, None));
        self.tracked.send_replace(None);
    }

    /// The coordinator's next step, with the statistics for the run's report filled in.
    pub fn next(&self, node: &Node, catalog: &Catalog, at_ms: u64) -> Step {
        let mut current = self.current.lock();
        let (coordinator, statistics) = current.as_mut().expect("this node leads");
        let tracked = *self.tracked.borrow();
        let is_current = tracked.is_some_and(|attempt| !catalog.is_closed(attempt));
        let straggler =
            statistics.as_ref().filter(|_| is_current).and_then(|statistics| statistics.straggler);
        let straggler = straggler.filter(|it| it.saves_slowly || !node.consensus.is_crowded());
        let observed =
            Observation { now: Instant::now(), at_ms, slow: node.consensus.unfit_nodes(), straggler };
        let mut step = coordinator.next(catalog, &observed);

        let attempt = coordinator.tracker().map(|tracker| tracker.attempt());
        if attempt != tracked {
            *statistics = attempt.map(|_| AttemptStatistics::new(catalog, self.slot));
            self.tracked.send_replace(attempt);
        }
        if let (Step::Propose(command), Some(statistics)) = (&mut step, statistics) {
            statistics.complete(command, catalog);
        }
        step
    }

    /// Summed over the members of the attempt being tracked.
    pub fn most_derived(&self) -> Derived {
        let (current, mut sums) = (self.current.lock(), HashMap::new());
        let statistics = current.iter().flat_map(|(_, statistics)| statistics);
        for (cause, triples) in statistics.flat_map(|statistics| statistics.derived.values().flatten()) {
            *sums.entry(*cause).or_default() += triples;
        }
        most_derived(&sums)
    }

    /// The predicates that those members have named.
    pub fn names(&self) -> Names {
        let current = self.current.lock();
        current
            .iter()
            .flat_map(|(_, statistics)| statistics)
            .flat_map(|statistics| statistics.names.clone())
            .collect()
    }

    /// The command that records how quick those members have been, if that can be told.
    pub fn speeds(&self, catalog: &Catalog) -> Option<Command> {
        policy::note_speeds(catalog, &self.current.lock().as_ref()?.1.as_ref()?.efforts)
    }

    /// After the checkpoint of a portion, records how quick the members have been. That may end the attempt.
    pub async fn note_speeds_of_loading(&self, node: &Node) -> Option<()> {
        let (catalog, attempt) = (node.consensus.local(), (*self.tracked.borrow())?);
        catalog.run(self.slot)?.loading.as_ref()?;
        let speeds = self.with(attempt, |tracker, statistics| {
            tracker.portion_loaded(&catalog, &statistics.efforts);
            policy::note_present_speeds(&catalog, &statistics.efforts)
        })??;
        node.consensus.propose(speeds).await.ok().map(drop)
    }

    pub fn answering(&self, nodes: BTreeSet<NodeId>) {
        self.current.lock().as_mut().expect("this node leads").0.answering(nodes);
    }

    pub fn refused(&self, refusal: &Refusal) {
        if let Some(tracker) = self.current.lock().as_mut().expect("this node leads").0.tracker() {
            tracker.refused(refusal);
        }
    }

    async fn share(&self, node: &Node, NextShare { attempt, member, portion }: NextShare) -> Option<Share> {
        let share =
            || self.with(attempt, |tracker, _| tracker.share(&node.consensus.local(), member, portion));
        if let Some(share) = share()? {
            return Some(share);
        }
        let is_open = || !node.consensus.local().is_closed(attempt) && matches!(share(), Some(None));
        let mut catalogs = node.consensus.watch();
        let settled = async { while is_open() && catalogs.changed().await.is_ok() {} };
        if self.slot == Slot::Live {
            _ = timeout(CHECKPOINT_TIME, settled).await;
        }
        let _turn = self.asking.lock().await;
        if is_open() {
            let (term, changeset) = (self.term()?, portion.changeset);
            node.consensus
                .propose(RunCommand::NextChangeset { term, attempt, changeset }.into())
                .await
                .ok()?;
        }
        share()?
    }

    /// `None` unless this node tracks the attempt.
    fn with<T>(
        &self,
        attempt: JobId,
        work: impl FnOnce(&mut AttemptTracker, &mut AttemptStatistics) -> T,
    ) -> Option<T> {
        let mut current = self.current.lock();
        let (coordinator, statistics) = current.as_mut()?;
        Some(work(
            coordinator.tracker().filter(|tracker| tracker.attempt() == attempt)?,
            statistics.as_mut()?,
        ))
    }
}

/// Passes calls on to the handle that tracks their attempt.
fn answer<C, F>(
    handles: &Handles,
    node: &Arc<Node>,
    attempt_of: fn(&C) -> JobId,
    answer: impl Fn(Arc<CoordinatorHandle>, Arc<Node>, C) -> F + Copy + Send + Sync + 'static,
) where
    C: Call,
    F: Future<Output = C::Reply> + Send + 'static,
{
    let (handles, owner) = (handles.clone(), node.clone());
    node.network.handle(move |call| {
        let ([live, side], node, attempt) = (handles.clone(), owner.clone(), Some(attempt_of(&call)));
        async move {
            let tracks = async |handle: &CoordinatorHandle| {
                _ = handle.tracked.subscribe().wait_for(|tracked| *tracked == attempt).await
            };
            _ = timeout(EARLY_MAX, select(pin!(tracks(&live)), pin!(tracks(&side)))).await;
            let handle = if *side.tracked.borrow() == attempt { side } else { live };
            answer(handle, node, call).await
        }
    });
}
