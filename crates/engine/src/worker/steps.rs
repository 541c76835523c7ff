//! The steps of a round that adds triples, and the updating of the rules' tables.

use std::rc::Rc;

use tessera_store::{Id, Span};

use super::{JOIN, UPKEEP, Worker};
use crate::{
    equality::{self, equivalence},
    maintain::{Context, Early},
    operators::{Candidates, Derivations, Filing, Inserted, JoinInput, Links, join, range_index},
    plan::{Plan, Planner},
    state::{Age, Purpose, Replicated},
};

impl Worker<'_> {
    /// Of the predicates that were `closed`, those stay so that are still equivalences.
    pub(super) fn keep_closed(&mut self, closed: Vec<Id>) {
        let equivalences = self.program.equivalences().into_iter().map(|it| it.predicate);
        self.program.set_closed(equivalences.filter(|it| closed.contains(it)).collect());
    }

    /// Returns the candidates that the rules derive from the delta, of which an `early` join may have found some.
    pub(super) fn apply_rules(&mut self, early: Option<Early>) -> Candidates {
        let tuning = &self.execution.tuning;
        let (doubles, runs_ahead) = (
            self.doubling.is_due(tuning),
            self.run_ahead.advance(&self.replicated.cardinalities, self.execution),
        );
        let early = early.filter(|_| !runs_ahead);
        let done = early.as_ref().map_or(&[][..], |it| &it.plans);
        let passed = self.choose_joins(done);
        let mut plans = self.lend(UPKEEP, |it| plan(doubles, done, it));
        plans.retain(|plan| !passed.iter().flat_map(|it| &it.plans).any(|tried| Rc::ptr_eq(plan, tried)));
        let candidates = match early {
            Some(early) if plans.is_empty() => early.candidates,
            Some(early) => self.timed(JOIN, |worker| worker.join(&plans, false)).with(early.candidates),
            None => self.timed(JOIN, |worker| worker.join(&plans, runs_ahead)),
        };
        self.program.settle_joined();
        passed.into_iter().map(|it| it.candidates).fold(candidates, Candidates::with)
    }

    fn join(&mut self, plans: &[Rc<Plan>], runs_ahead: bool) -> Candidates {
        self.join_within(u64::MAX, plans, runs_ahead).expect("its work has no limit")
    }

    /// `None` on all workers if one of them reaches its `work_max`.
    pub(super) fn join_within(
        &mut self,
        work_max: u64,
        plans: &[Rc<Plan>],
        runs_ahead: bool,
    ) -> Option<Candidates> {
        let Self { execution, store, exchange, shared, .. } = self;
        if runs_ahead {
            self.statistics.work +=
                self.run_ahead.prepare(store, &mut self.replicated, &shared.neighbours, exchange);
        }
        let Replicated { cardinalities, broadcast } = &self.replicated;
        let input = JoinInput { store, broadcast, cardinalities, given: None, work_max };
        let mut derivations = Derivations::new(store, &mut self.sent, self.host, exchange);
        if runs_ahead {
            let planner = Planner { execution, cardinalities, degrees: &self.degrees, range_indexes: &[] };
            let plans_for = |predicate| planner.plans_ahead(self.program.settled(), predicate);
            self.run_ahead.run(plans_for, input, &shared.neighbours, &mut derivations, exchange);
        }
        let candidates = join(plans, input, derivations, &mut self.doubling, exchange, &mut self.statistics);
        if runs_ahead {
            shared.neighbours.withdraw(store);
        }
        candidates
    }

    pub(super) fn insert(&mut self, candidates: Candidates) -> Inserted {
        let Self { program, store, replicated, exchange, statistics, .. } = self;
        Filing { store, replicated, exchange, statistics }.insert(candidates, program.constants.same_as())
    }

    /// Merges the terms that the delta makes equal, and then closes the symmetric and transitive predicates.
    /// Returns whether the closing added anything.
    pub(super) fn equate(&mut self, Inserted { mut links, changed, .. }: Inserted) -> bool {
        self.update_program();
        let equating = self.equating();
        let Self { execution, program, store, replicated, exchange, statistics, .. } = self;
        if !equating.is_empty() {
            equality::read_links(&mut links, &equating, store, exchange);
        }
        let mut grown = program.functionals();
        grown.retain(|it| {
            let delta = replicated.cardinalities.get(it.predicate).delta;
            // What a deletion brings back is mostly the keys of cliques that it has dissolved.
            delta > execution.tuning.round_cost_triples
                || (store.deleted_from.is_some() && execution.tuning.are_many_in_pairs(delta))
        });
        if !grown.is_empty() {
            equality::link_values(&mut links, &grown, store, exchange, statistics);
        }
        while !links.is_empty() {
            let Self { program, store, replicated, exchange, statistics, .. } = self;
            let mut functionals = program.functionals();
            functionals.retain(|it| replicated.cardinalities.get(it.predicate).all() > 0);
            equality::follow(&mut links, &functionals, store, exchange, statistics);
            let some_were_dropped = links.some_were_dropped;
            let rewritten = equality::merge(
                links,
                &mut program.constants,
                (store, &replicated.cardinalities),
                exchange,
                statistics,
            );
            links = self.insert(rewritten).links;
            if let Some(same_as) = self.program.constants.same_as().filter(|_| some_were_dropped) {
                let predicates = [&[(same_as, Age::Delta)], &equating[..]].concat();
                links = Links::default();
                equality::read_links(&mut links, &predicates, &self.store, &mut self.exchange);
            }
            self.update_program();
        }
        self.close_equivalences((changed || self.program.has_waiting_rows()) && self.execution.rules.equality)
    }

    /// The predicates whose new triples are merged at once, as if they were `sameAs`. The rules would get there a round later, and in
    /// that round another could join them in pairs. That matters only if they are many.
    fn equating(&self) -> Vec<(Id, Age)> {
        let (predicates, age) = self.program.equating();
        let are_many = |predicate: &&Id| {
            let count = self.replicated.cardinalities.get(**predicate);
            let new = if age == Age::Delta { count.delta } else { count.all() };
            self.execution.tuning.are_many_in_pairs(new)
        };
        predicates.iter().filter(are_many).map(|&predicate| (predicate, age)).collect()
    }

    /// Those with very many new pairs wait for as long as the other rules `may_merge` terms. Returns whether anything was added.
    fn close_equivalences(&mut self, may_merge: bool) -> bool {
        let mut equivalences = self.program.equivalences();
        self.postponed.retain(|_| may_merge);
        equivalences.retain(|it| !self.postponed.contains(&it.predicate));
        self.program.set_closed(equivalences.iter().map(|equivalence| equivalence.predicate).collect());
        equivalences.retain(|it| {
            let count = self.replicated.cardinalities.get(it.predicate);
            (if it.was_closed { count.delta } else { count.all() }) > 0
        });
        if equivalences.is_empty() {
            return false;
        }
        for predicate in equivalences.iter().map(|it| it.predicate).filter(|id| id.is_resource()) {
            if let Some(partition) = self.store.partition(predicate.partition()) {
                partition.texts(&[predicate], |_, text| self.host.named(predicate, text));
            }
        }
        let Self { execution, store, replicated, exchange, statistics, .. } = self;
        let mut derivations = Derivations::new(store, &mut self.sent, self.host, exchange);
        let more = self.waited.pairs;
        let pairs_max = may_merge.then_some(|it| {
            execution.tuning.pairs_max(replicated.cardinalities.get(it).all()).saturating_add(more)
        });
        let (pairs, postponed) = equivalence::close(
            &equivalences,
            pairs_max,
            store,
            &mut derivations,
            exchange,
            &mut statistics.work,
        );
        derivations.report(statistics);
        self.program.postpone(&postponed);
        self.postponed.extend(postponed);
        let changed = self.insert(pairs).changed;
        self.update_program();
        changed
    }

    /// Adds the delta to the range indexes. They serve only later changesets, so they are begun only if the graphs are kept.
    /// Once begun they must be kept up, since plans may search them.
    pub(super) fn index_ranges(&mut self) {
        let is_wanted = self.execution.tuning.keep_graphs || !self.store.range_indexes.is_empty();
        let indexes = if is_wanted { self.program.range_indexes() } else { Default::default() };
        let Self { store, replicated, exchange, statistics, .. } = self;
        statistics.work += range_index::update(indexes, store, &replicated.cardinalities, exchange);
    }

    /// Updates the rules' tables, after the schema has changed or equality has renamed a constant.
    pub(super) fn update_program(&mut self) {
        let Replicated { cardinalities, broadcast, .. } = &mut self.replicated;
        self.program.weigh_schemas(cardinalities, self.execution.tuning.schema_triples_min);
        let schema = self.program.schema();
        if !schema.is_empty() {
            self.statistics.work +=
                broadcast.fetch(schema, Purpose::Schema, &self.store, cardinalities, &mut self.exchange);
        }
        self.program.update(broadcast);
    }
}

/// Makes the plans for a round, less those that the `early` ones have done, and fetches the broadcast tables that they need.
fn plan(doubles: bool, early: &[Rc<Plan>], worker: &mut Context) -> Vec<Rc<Plan>> {
    let (program, Replicated { cardinalities, broadcast }) = (worker.program, &mut *worker.replicated);
    // A rule without its schema's table looks up the predicate of every triple. So the frequent predicates are like hubs.
    if program.without_schema().next().is_some() {
        let triples_min = worker.store.execution.tuning.hub_entries_min as u64;
        let frequent = cardinalities.within(Span::FACTS).filter(|(_, count)| count.all() >= triples_min);
        broadcast.treat_as_hubs(frequent.map(|(predicate, _)| predicate));
    }
    let mut tasks = program.tasks(cardinalities, doubles);
    tasks.retain(|task| !task.was_early(early, cardinalities));
    worker.plan_tasks(tasks, None)
}
