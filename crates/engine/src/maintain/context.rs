//! Plans joins and runs them, for a round, a deletion and the upper layer alike.

use std::rc::Rc;

use tessera_store::Id;

use super::{allowance::Allowance, triples::Triples};
use crate::{
    dataflow::{Any, Exchange},
    execution::{Error, Host, Statistics},
    operators::{Candidates, Derivations, Doubling, Filing, JoinInput, SentFilter, join},
    plan::{Joins, Plan, Planner, Program, Task, questions_for},
    state::{Broadcast, Degrees, Purpose, Replicated, Store},
};

/// So many triples count as one unit of work if they are derived in sets, or dropped as repeats.
const DERIVED_PER_WORK: u64 = 8;

/// The closure as it was after some generation.
pub(crate) struct Earlier<'a> {
    pub store: Store<'a>,
    pub broadcast: Broadcast,
}

/// The parts of a worker that a step needs in order to plan and to join.
pub(crate) struct Context<'c, 'a> {
    pub host: &'a dyn Host,
    pub store: &'c mut Store<'a>,
    pub replicated: &'c mut Replicated,
    pub program: &'c Program,
    pub degrees: &'c mut Degrees,
    pub exchange: &'c mut Exchange<'a>,
    pub statistics: &'c mut Statistics,
    pub allowance: &'c mut Allowance,
}

impl<'a> Context<'_, 'a> {
    pub fn filing(&mut self) -> Filing<'_, 'a, 'a> {
        let Self { store, replicated, exchange, statistics, .. } = self;
        Filing { store, replicated, exchange, statistics }
    }

    /// Fails if some worker's allowance is not enough to retire `triples`, of which each has its own. Takes an exchange.
    pub fn afford(&mut self, triples: u64) -> Result<(), Error> {
        let is_exhausted = !self.allowance.spend_on_retiring(triples);
        if self.exchange.complete(Any(is_exhausted)) { Err(Error::NeedsRebuild) } else { Ok(()) }
    }

    /// False only if no two terms have ever been equal.
    pub(super) fn has_aliases(&self) -> bool {
        self.replicated.cardinalities.get(Id::ALIAS_OF).all() > 0
    }

    /// Plans `joins` that start from the `given` triples.
    pub fn plan(&mut self, joins: &Joins, given: &Triples, earlier: Option<&mut Earlier>) -> Vec<Rc<Plan>> {
        self.plan_tasks(joins.tasks(&self.replicated.cardinalities, &given.counts), earlier)
    }

    /// Plans `tasks`, and fetches the broadcast tables that the plans want: those of the `earlier` closure, or else the present ones.
    pub fn plan_tasks(&mut self, tasks: Vec<Task>, earlier: Option<&mut Earlier>) -> Vec<Rc<Plan>> {
        let Self { exchange, degrees, statistics, .. } = self;
        let Replicated { cardinalities, broadcast } = self.replicated;
        let (store, broadcast) =
            earlier.map_or((&*self.store, broadcast), |it| (&it.store, &mut it.broadcast));
        degrees.measure(questions_for(&tasks, cardinalities), cardinalities, store, exchange);

        let planner = Planner {
            execution: store.execution,
            cardinalities,
            degrees,
            range_indexes: &store.range_indexes,
        };
        let describes = store.execution.tuning.describe_plans && exchange.index() == 0;
        let plan = |task| planner.plan(task, describes.then_some(&mut statistics.plans));
        let plans = Vec::from_iter(tasks.into_iter().map(plan));
        let wanted = plans.iter().flat_map(|plan| plan.wanted.iter().copied()).collect();
        statistics.work += broadcast.fetch(wanted, Purpose::Lookups, store, cardinalities, exchange);
        plans
    }

    /// Runs `plans` from the `given` triples, and fails if that takes more than the [`Allowance`].
    pub fn join(
        &mut self,
        plans: &[Rc<Plan>],
        given: &Triples,
        earlier: Option<&Earlier>,
    ) -> Result<Candidates, Error> {
        self.join_within(u64::MAX, plans, given, earlier).ok_or(Error::NeedsRebuild)
    }

    /// The same, but it also gives up after so much work.
    pub(super) fn join_within(
        &mut self,
        limit: u64,
        plans: &[Rc<Plan>],
        given: &Triples,
        earlier: Option<&Earlier>,
    ) -> Option<Candidates> {
        let Statistics { work, derived, shipped, .. } = *self.statistics;
        let work_max = work.saturating_add(limit.min(self.allowance.for_join(plans.len(), given.own_len())));
        // The filter is new, since a suspect that was spared has to be sent again when it loses another reason.
        let candidates = self.run(plans, Some(given), earlier, &mut SentFilter::default(), work_max);
        let now = &self.statistics;
        self.allowance
            .spend(now.work - work + now.shipped - shipped + (now.derived - derived) / DERIVED_PER_WORK);
        candidates
    }

    /// Runs `plans`, unless some worker reaches its `work_max`. Every candidate goes straight to the partition that decides on it,
    /// so it can be looked up there before it is inserted.
    pub fn run(
        &mut self,
        plans: &[Rc<Plan>],
        given: Option<&Triples>,
        earlier: Option<&Earlier>,
        sent: &mut SentFilter,
        work_max: u64,
    ) -> Option<Candidates> {
        let Replicated { cardinalities, broadcast } = &*self.replicated;
        let (store, broadcast) = earlier.map_or((&*self.store, broadcast), |it| (&it.store, &it.broadcast));
        let mut derivations = Derivations::new(store, sent, self.host, self.exchange);
        derivations.withhold_nothing();
        let input = JoinInput {
            store,
            broadcast,
            cardinalities,
            given: given.map(|it| &it.partitions[..]),
            work_max,
        };
        join(plans, input, derivations, &mut Doubling::default(), self.exchange, self.statistics)
    }
}
