//! The parts of a worker that a deletion uses, and its joins.

use std::rc::Rc;

use super::triples::Triples;
use crate::{
    broadcast::{Broadcast, Purpose},
    candidates::{Candidates, Derivations, SentFilter},
    degrees::Degrees,
    exchange::Exchange,
    execution::Host,
    insert::Replicated,
    join::{Doubling, Input, join},
    plan::{DeletionJoins, Plan, Planner, Program, questions_for},
    statistics::Statistics,
    store::Store,
};

pub(crate) struct Context<'c, 'a> {
    pub host: &'a dyn Host,
    pub store: &'c mut Store<'a>,
    pub replicated: &'c mut Replicated,
    pub program: &'c Program,
    pub planner: &'c Planner<'a>,
    pub degrees: &'c mut Degrees,
    pub exchange: &'c mut Exchange<'a>,
    pub statistics: &'c mut Statistics,
}

impl Context<'_, '_> {
    /// Joins the `given` triples with the worker's closure, or with an `earlier` one and its broadcast tables. What that
    /// derives waits at the partitions that decide on it, whether it is stored or not.
    pub(super) fn join(
        &mut self,
        joins: &DeletionJoins,
        given: &Triples,
        earlier: Option<(&Store, &mut Broadcast)>,
    ) -> Candidates {
        let Self { exchange, degrees, statistics, .. } = self;
        let Replicated { cardinalities, broadcast } = self.replicated;
        let (store, broadcast) = earlier.unwrap_or((self.store, broadcast));
        let tasks = joins.tasks(cardinalities, &given.counts);
        degrees.measure(questions_for(&tasks, cardinalities), cardinalities, store, exchange);
        let describes = store.execution.tuning.describe_plans && exchange.index() == 0;
        let plans =
            self.planner.plans(tasks, (cardinalities, degrees), describes.then_some(&mut statistics.plans));
        let wanted = plans.iter().flat_map(|plan| plan.wanted.iter().copied()).collect();
        statistics.work +=
            broadcast.fetch(wanted, Purpose::Lookups, &[], (store, cardinalities), exchange) as u64;

        // A suspect that was spared has to be sent again when it loses another reason.
        let mut sent = SentFilter::default();
        let mut derivations = Derivations::new(store, &mut sent, self.host, exchange);
        derivations.withhold_nothing();
        let plans: Vec<&Plan> = plans.iter().map(Rc::as_ref).collect();
        let input = Input { store, broadcast, cardinalities, given: Some(&given.partitions) };
        join(&plans, input, derivations, &mut Doubling::default(), exchange, statistics)
    }
}
