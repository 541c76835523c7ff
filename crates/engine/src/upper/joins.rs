//! The upper layer's joins. Each returns `None`, without an exchange, if none of its plans has triples to start from.

use std::rc::Rc;

use tessera_store::Flags;

use super::State;
use crate::{
    broadcast::Broadcast,
    candidates::{Candidates, Derivations, SentFilter},
    deletion::{Context, Triples},
    insert::Replicated,
    join::{Doubling, Input, join},
    plan::{DeletionJoins, Plan, Task},
    store::Store,
};

impl State {
    pub(super) fn join_all(&mut self, joins: &DeletionJoins, worker: &mut Context) -> Option<Candidates> {
        run(joins.tasks_for_all(&worker.replicated.cardinalities), None, None, &mut None, worker)
    }

    pub(super) fn join_delta(&mut self, worker: &mut Context) -> Option<Candidates> {
        let tasks = self.repeated.as_ref()?.tasks_for_delta(&worker.replicated.cardinalities);
        run(tasks, None, None, &mut self.sent, worker)
    }

    pub(super) fn join_given(
        &mut self,
        joins: &DeletionJoins,
        given: &Triples,
        worker: &mut Context,
    ) -> Option<Candidates> {
        run(
            joins.tasks(&worker.replicated.cardinalities, &given.counts),
            Some(given),
            None,
            &mut None,
            worker,
        )
    }

    /// The same in the closure as it was after `generation`. The candidates retire their triples.
    pub(super) fn join_earlier(
        &mut self,
        joins: &DeletionJoins,
        given: &Triples,
        generation: u64,
        worker: &mut Context,
    ) -> Option<Candidates> {
        let tasks =
            Some(joins.tasks(&worker.replicated.cardinalities, &given.counts)).filter(|it| !it.is_empty())?;
        let broadcast = self
            .earlier_broadcasts
            .entry(generation)
            .or_insert_with(|| Broadcast::new(worker.store.execution));
        // Any term that this join makes is forgotten with its store.
        run(tasks, Some(given), Some((&worker.store.as_of(generation), broadcast)), &mut None, worker)
    }
}

fn run(
    tasks: Vec<Task>,
    given: Option<&Triples>,
    mut earlier: Option<(&Store, &mut Broadcast)>,
    sent: &mut Option<SentFilter>,
    worker: &mut Context,
) -> Option<Candidates> {
    (!tasks.is_empty()).then_some(())?;
    let mut plans =
        worker.plan_tasks(tasks, earlier.as_mut().map(|(store, broadcast)| (*store, &mut **broadcast)));
    let retires = earlier.is_some();
    for plan in plans.iter_mut().filter(|_| retires) {
        *plan = Rc::new(Plan { head_flags: Flags::RETIRED, ..Plan::clone(plan) });
    }
    let Replicated { cardinalities, broadcast } = &*worker.replicated;
    let (store, broadcast) =
        earlier.map_or((&*worker.store, broadcast), |(store, broadcast)| (store, broadcast));
    let mut derivations = Derivations::new(store, sent.get_or_insert_default(), worker.host, worker.exchange);
    if retires {
        derivations.withhold_nothing();
    }
    let given = given.map(|given| &given.partitions[..]);
    let input = Input { store, broadcast, cardinalities, given, work_max: u64::MAX };
    let plans = Vec::from_iter(plans.iter().map(Rc::as_ref));
    join(&plans, input, derivations, &mut Doubling::default(), worker.exchange, worker.statistics)
}
