//! The parts of a worker that a deletion and the upper layer use, and a deletion's joins.

use std::rc::Rc;

use super::{allowance::Allowance, triples::Triples};
use crate::{
    dataflow::Exchange,
    execution::{Error, Host, Statistics},
    operators::{Candidates, Derivations, Doubling, Input, SentFilter, join},
    plan::{GivenJoins, Plan, Planner, Program, Task, questions_for},
    state::{Broadcast, Degrees, Purpose, Replicated, Store},
};

/// The closure before a deletion. The worker's own broadcast tables follow the retirements.
pub(super) struct Earlier<'a> {
    pub store: Store<'a>,
    pub broadcast: Broadcast,
}

pub(crate) struct Context<'c, 'a> {
    pub host: &'a dyn Host,
    pub store: &'c mut Store<'a>,
    pub replicated: &'c mut Replicated,
    pub program: &'c Program,
    pub planner: &'c Planner<'a>,
    pub degrees: &'c mut Degrees,
    pub exchange: &'c mut Exchange<'a>,
    pub statistics: &'c mut Statistics,
    /// In the execution's rounds before this one.
    pub earlier_work: u64,
}

impl Context<'_, '_> {
    /// All that the worker has done in this execution.
    pub(super) fn work(&self) -> u64 {
        self.earlier_work + self.statistics.work + self.statistics.derived
    }

    /// False only if no two terms have ever been equal.
    pub(super) fn has_aliases(&self) -> bool {
        self.replicated.cardinalities.get(tessera_store::Id::ALIAS_OF).all() > 0
    }

    /// Plans `joins` that start from the `given` triples. Fetches the broadcast tables that they want, of the worker's closure or
    /// else of an `earlier` one.
    pub(super) fn plan(
        &mut self,
        joins: &GivenJoins,
        given: &Triples,
        earlier: Option<&mut Earlier>,
    ) -> Vec<Rc<Plan>> {
        let tasks = joins.tasks(&self.replicated.cardinalities, &given.counts);
        self.plan_tasks(tasks, earlier.map(|it| (&it.store, &mut it.broadcast)))
    }

    /// The same for any `tasks`.
    pub fn plan_tasks(
        &mut self,
        tasks: Vec<Task>,
        earlier: Option<(&Store, &mut Broadcast)>,
    ) -> Vec<Rc<Plan>> {
        let Self { exchange, degrees, statistics, .. } = self;
        let Replicated { cardinalities, broadcast } = self.replicated;
        let (store, broadcast) = earlier.unwrap_or((self.store, broadcast));
        degrees.measure(questions_for(&tasks, cardinalities), cardinalities, store, exchange);
        let describes = store.execution.tuning.describe_plans && exchange.index() == 0;
        let plans =
            self.planner.plans(tasks, (cardinalities, degrees), describes.then_some(&mut statistics.plans));
        let wanted = plans.iter().flat_map(|plan| plan.wanted.iter().copied()).collect();
        statistics.work +=
            broadcast.fetch(wanted, Purpose::Lookups, &[], (store, cardinalities), exchange) as u64;
        plans
    }

    /// Carries them out. What they derive waits at the partitions that decide on it, whether it is stored or not.
    pub(super) fn join(
        &mut self,
        plans: &[Rc<Plan>],
        given: &Triples,
        earlier: Option<&Earlier>,
        allowance: &Allowance,
    ) -> Result<Candidates, Error> {
        let work_max = self.statistics.work.saturating_add(allowance.left_for(given.len(), self));
        let Replicated { cardinalities, broadcast } = &*self.replicated;
        let (store, broadcast) = earlier.map_or((&*self.store, broadcast), |it| (&it.store, &it.broadcast));
        // A suspect that was spared has to be sent again when it loses another reason.
        let mut sent = SentFilter::default();
        let mut derivations = Derivations::new(store, &mut sent, self.host, self.exchange);
        derivations.withhold_nothing();
        let plans = Vec::from_iter(plans.iter().map(Rc::as_ref));
        let input = Input { store, broadcast, cardinalities, given: Some(&given.partitions), work_max };
        join(&plans, input, derivations, &mut Doubling::default(), self.exchange, self.statistics)
            .ok_or(Error::NeedsRebuild)
    }
}
