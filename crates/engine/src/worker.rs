//! The fixpoint loop.
//!
//! Between rounds no message is in flight and no work is deferred. Every stored live triple uses only
//! representatives, and every settled rule has been applied to all triples but the delta. So the segments
//! and the header are the whole state, and a round that changes nothing and leaves no rule unsettled is the
//! fixpoint. All decisions here come from what every worker knows alike, so all take them alike.

use std::{collections::BTreeSet, mem, rc::Rc, sync::Mutex, time::Instant};

use tessera_store::{Id, Span};

use crate::{
    broadcast::{Broadcast, Purpose},
    candidates::{Candidates, Derivations, SentFilter},
    cardinalities::{Cardinalities, Count},
    degrees::Degrees,
    deletion::{self, Deletion, Joiner},
    equality, equivalence,
    exchange::Exchange,
    execution::{Error, Execution, Header, Host, RoundEnd},
    graphs::Feed,
    insert::{Inserted, Replicated, insert, keep_changes},
    join::{Doubling, Neighbours, RunAhead, join},
    load::{Loaded, load},
    numbering::number,
    plan::{DeletionJoins, Plan, Planner, Program, questions_for},
    statistics::{Phases, Statistics},
    store::Store,
};

/// What the workers of one process have in common.
#[derive(Debug, Default)]
pub(crate) struct Shared {
    /// A feed is the input that joins a closure at one fixpoint. These are the host's answers to whether there is
    /// another, so that it is asked once for all the workers.
    feeds: Mutex<Vec<Option<Feed>>>,
    neighbours: Neighbours,
}

impl Shared {
    fn open_feed(&self, feed: usize, host: &dyn Host) -> Result<Option<Feed>, Error> {
        let mut answers = self.feeds.lock().expect("no worker panicked");
        if feed == answers.len() && answers.last() != Some(&None) {
            answers.push(host.open_feed(feed as u32).map_err(Error::Host)?);
        }
        Ok(answers.get(feed).cloned().flatten())
    }
}

/// One reasoning thread. It owns the state, and lends each step of a round the parts that the step needs.
pub(crate) struct Worker<'a> {
    execution: &'a Execution,
    host: &'a dyn Host,
    shared: &'a Shared,
    exchange: Exchange<'a>,
    store: Store<'a>,
    replicated: Replicated,
    program: Program,
    planner: Planner<'a>,
    degrees: Degrees,
    doubling: Doubling,
    run_ahead: RunAhead,
    sent: SentFilter,
    statistics: Statistics,
    deletion: Option<Deletion>,
}

impl<'a> Worker<'a> {
    pub fn start(
        mut exchange: Exchange<'a>,
        host: &'a dyn Host,
        shared: &'a Shared,
        started: Instant,
    ) -> Result<Self, Error> {
        let execution = exchange.execution;
        let (whole, program) = (
            Store::open(execution, exchange.index(), host)?,
            Program::new(&execution.rules, execution.owners.len()),
        );
        // While a deletion retires triples, the rules keep to the closure as it was before.
        let store = whole.view(whole.deleting_from.unwrap_or(whole.generation), whole.generation);
        let is_new = store.generation == 0;
        let cardinalities =
            if is_new { Cardinalities::default() } else { Cardinalities::of(&store, .., &mut exchange) };
        let replicated = Replicated { cardinalities, broadcast: Broadcast::new(execution) };
        let (degrees, doubling, run_ahead, sent, statistics) = Default::default();
        let planner = Planner::new(execution, &program);
        let mut worker = Self {
            execution,
            host,
            shared,
            exchange,
            store,
            replicated,
            program,
            planner,
            degrees,
            doubling,
            run_ahead,
            sent,
            statistics,
            deletion: None,
        };
        if !is_new {
            let Self { program, store, exchange, statistics, .. } = &mut worker;
            drop(number(&mut program.constants, || Ok(None), store, exchange, &mut statistics.work)?);
            let knows_all = store.partitions.iter().all(|owned| owned.new_terms.sequences().is_empty());
            assert!(knows_all, "the closure was begun with other rules");
            worker.update_program();
            worker.program.settle(&execution.start.unsettled);
            worker.program.set_closed(execution.start.equivalences.clone());
        }
        worker.deletion = Deletion::of(&whole, &worker.program, &mut worker.exchange);
        worker.store = whole;
        worker.statistics.phases.prepare = started.elapsed().as_secs_f64();
        Ok(worker)
    }

    /// Runs rounds until there is a fixpoint and no more input.
    pub fn run(mut self) -> Result<(), Error> {
        let outcome = self.run_rounds();
        // All workers learn of the need for a rebuild at once, and can leave in order.
        if matches!(outcome, Ok(()) | Err(Error::NeedsRebuild)) {
            self.exchange.finish();
        }
        outcome
    }

    fn run_rounds(&mut self) -> Result<(), Error> {
        let (mut feed, mut is_fixpoint) = (0, self.execution.start.fixpoint);
        for round in self.execution.first_round.. {
            let input = if is_fixpoint { self.shared.open_feed(feed, self.host)? } else { None };
            // Even with no input, a new closure needs a first round: rules may have empty bodies.
            if is_fixpoint && input.is_none() && self.store.generation > 0 {
                break;
            }
            let started = Instant::now();
            let candidates = if is_fixpoint {
                feed += 1;
                self.timed(|phases| &mut phases.load, |worker| worker.load(input))?
            } else if self.deletion.is_some() {
                self.timed(|phases| &mut phases.join, Self::delete)?
            } else {
                let (plans, runs_ahead) = self.timed(|phases| &mut phases.upkeep, Self::plan);
                self.timed(|phases| &mut phases.join, |worker| worker.join(&plans, runs_ahead))
            };
            self.store.generation += 1;
            self.replicated.cardinalities.begin_round();
            let changed = if self.deletion.is_some() {
                self.timed(|phases| &mut phases.absorb, |worker| worker.retire(candidates));
                true
            } else {
                let inserted = self.timed(|phases| &mut phases.absorb, |worker| worker.insert(candidates));
                inserted.changed | self.timed(|phases| &mut phases.equality, |worker| worker.equate(inserted))
            };
            self.timed(|phases| &mut phases.upkeep, |worker| worker.store.merge_segments());
            self.doubling.advance(self.statistics.new, &self.execution.tuning);

            let header = self.header(changed);
            is_fixpoint = header.fixpoint;
            self.report(round, header, started)?;
        }
        Ok(())
    }

    fn load(&mut self, feed: Option<Feed>) -> Result<Candidates, Error> {
        (self.doubling, self.run_ahead) = Default::default();
        let has_input = feed.is_some();
        let input = || if has_input { self.host.next_chunk().map_err(Error::Host) } else { Ok(None) };
        let Self { program, store, exchange, statistics, .. } = self;
        match load((&feed.unwrap_or_default(), input), &mut program.constants, store, exchange, statistics)? {
            Loaded::Gained(candidates) => Ok(candidates),
            Loaded::Lost { triples, on_all_workers } => {
                deletion::check_cost((on_all_workers, 0), self.execution, &self.replicated.cardinalities)?;
                store.begin_deleting();
                self.deletion = Deletion::of(store, program, exchange);
                Ok(deletion::retract(&triples, store, exchange))
            }
        }
    }

    /// Returns the triples that the last round's retirements put in doubt. If there were none, the deletion ends, and
    /// the candidates are those that bring back what still holds.
    fn delete(&mut self) -> Result<Candidates, Error> {
        let mut deletion = self.deletion.take().expect("a deletion is going on");
        if deletion.is_spreading() {
            let (store, program, mut joiner) = self.joiner();
            let suspects = deletion.suspects(store, program, &mut joiner);
            self.deletion = Some(deletion);
            return suspects;
        }

        // All that was worked out from the old closure is now out of date.
        (self.store.deleting_from, self.sent, self.doubling) = Default::default();
        self.replicated.broadcast = Broadcast::new(self.execution);
        let Self { program, store, exchange, statistics, .. } = self;
        drop(number(&mut program.constants, || Ok(None), store, exchange, &mut statistics.work)?);
        self.program.forget_schema();
        self.update_program();
        let closed = self.program.equivalences().into_iter().filter(|it| it.was_closed);
        self.program.set_closed(closed.map(|it| it.predicate).collect());

        let (joins, left) =
            (DeletionJoins::rederiving(&self.program), self.store.view(u64::MAX, deletion.from));
        let tasks = joins.tasks(&self.replicated.cardinalities, deletion.retired(), Count::all);
        let mut candidates = self.joiner().2.join(tasks, &left);
        deletion::reassert(deletion.from, &left, &mut candidates, &mut self.exchange, &mut self.statistics);
        Ok(candidates)
    }

    fn joiner(&mut self) -> (&Store<'a>, &Program, Joiner<'_, 'a>) {
        let Self { store, program, planner, replicated, degrees, exchange, statistics, .. } = self;
        (store, program, Joiner { host: self.host, planner, replicated, degrees, exchange, statistics })
    }

    fn retire(&mut self, suspects: Candidates) {
        let Self { deletion, program, store, exchange, statistics, .. } = self;
        let deletion = deletion.as_mut().expect("a deletion is going on");
        deletion.retire(suspects, program, store, exchange, statistics);
    }

    /// The plans for the round, with the broadcast tables that they want, and whether to run ahead of them.
    fn plan(&mut self) -> (Vec<Rc<Plan>>, bool) {
        let Self { execution, store, exchange, planner, degrees, statistics, .. } = self;
        let Replicated { cardinalities, broadcast, .. } = &mut self.replicated;
        planner.update(&mut self.program, cardinalities);
        let tasks = planner.tasks(cardinalities, self.doubling.is_due(&execution.tuning));
        degrees.measure(questions_for(&tasks, cardinalities), cardinalities, store, exchange);
        let descriptions =
            (execution.tuning.describe_plans && exchange.index() == 0).then_some(&mut statistics.plans);
        let plans = planner.plans(tasks, (cardinalities, degrees), descriptions);

        let runs_ahead = self.run_ahead.advance(cardinalities, &execution.tuning);
        let mut wanted: BTreeSet<_> = plans.iter().flat_map(|plan| plan.wanted.iter().copied()).collect();
        if runs_ahead && exchange.is_distributed() {
            wanted.extend(RunAhead::wanted_tables(&plans, cardinalities));
        }
        // A rule without its schema looks up each triple's predicate, which makes hubs of the frequent ones.
        let all =
            self.program.without_schema().next().into_iter().flat_map(|_| cardinalities.within(Span::FACTS));
        let frequent = all.filter(|(_, count)| count.all() >= execution.tuning.hub_entries_min as u64);
        let frequent: Vec<Id> = frequent.map(|(predicate, _)| predicate).collect();
        statistics.work +=
            broadcast.fetch(wanted, Purpose::Lookups, &frequent, (store, cardinalities), exchange) as u64;
        (plans, runs_ahead)
    }

    fn join(&mut self, plans: &[Rc<Plan>], runs_ahead: bool) -> Candidates {
        let Self { store, replicated, exchange, shared, .. } = self;
        let mut derivations = Derivations::new(store, &mut self.sent, self.host, exchange);
        if runs_ahead {
            let plans_for =
                |predicate| self.planner.plans_ahead(predicate, &replicated.cardinalities, &self.degrees);
            self.run_ahead.run(
                plans_for,
                (store, replicated),
                &shared.neighbours,
                &mut derivations,
                exchange,
            );
        }
        let plans: Vec<&Plan> = plans.iter().map(Rc::as_ref).collect();
        let candidates = join(
            &plans,
            (store, replicated),
            derivations,
            &mut self.doubling,
            exchange,
            &mut self.statistics,
        );
        if runs_ahead {
            shared.neighbours.withdraw(store);
        }
        self.program.settle(&[]);
        candidates
    }

    fn insert(&mut self, candidates: Candidates) -> Inserted {
        let same_as = self.program.constants.same_as();
        insert(
            candidates,
            (&mut keep_changes, same_as),
            &mut self.store,
            &mut self.replicated,
            &mut self.exchange,
            &mut self.statistics,
        )
    }

    /// Merges the terms that the delta makes equal, and then closes the symmetric and transitive predicates.
    /// Returns whether the closing added anything.
    fn equate(&mut self, Inserted { mut links, .. }: Inserted) -> bool {
        while !links.is_empty() {
            let Self { program, store, replicated, exchange, statistics, .. } = self;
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
                links = equality::links_in_delta(same_as, &self.store, &mut self.exchange);
            }
        }
        self.update_program();

        let mut equivalences = self.program.equivalences();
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
        let Self { store, exchange, statistics, .. } = self;
        let mut derivations = Derivations::new(store, &mut self.sent, self.host, exchange);
        let pairs =
            equivalence::close(&equivalences, store, &mut derivations, exchange, &mut statistics.work);
        derivations.report(statistics);
        let changed = self.insert(pairs).changed;
        self.update_program();
        changed
    }

    /// Lets the rules catch up with the schema and with their constants' representatives.
    fn update_program(&mut self) {
        let Replicated { cardinalities, broadcast, .. } = &mut self.replicated;
        let schema = self.program.schema();
        if !schema.is_empty() {
            self.statistics.work += broadcast.fetch(
                schema,
                Purpose::Schema,
                &[],
                (&self.store, cardinalities),
                &mut self.exchange,
            ) as u64;
        }
        self.program.update(broadcast);
    }

    fn header(&self, changed: bool) -> Header {
        let mut unsettled = self.program.unsettled();
        let fixpoint = !changed && unsettled.is_empty();
        // An execution with more memory would take the schema triples in this delta for rows that are settled.
        unsettled.extend(self.program.without_schema().filter(|_| changed));
        let (layout, generation) = (self.store.layout.clone(), self.store.generation);
        Header {
            layout,
            generation,
            fixpoint,
            unsettled: Vec::from_iter(unsettled),
            equivalences: self.program.closed().to_vec(),
            deleting_from: self.store.deleting_from,
        }
    }

    fn timed<T>(&mut self, phase: fn(&mut Phases) -> &mut f64, step: impl FnOnce(&mut Self) -> T) -> T {
        let started = Instant::now();
        let outcome = step(self);
        *phase(&mut self.statistics.phases) += started.elapsed().as_secs_f64();
        outcome
    }

    fn report(&mut self, round: u32, header: Header, started: Instant) -> Result<(), Error> {
        let (traffic, elapsed) = (mem::take(&mut self.exchange.traffic), started.elapsed());
        let statistics = Statistics {
            work: self.statistics.work + self.statistics.derived,
            bytes_shipped: traffic.bytes_shipped,
            exchanges: traffic.exchanges,
            seconds: elapsed.as_secs_f64(),
            busy_seconds: elapsed.saturating_sub(traffic.waited).as_secs_f64(),
            ..mem::take(&mut self.statistics)
        };
        let partitions = self.store.stored().cloned().collect();
        let end = RoundEnd { worker: self.exchange.index(), round, header, partitions, statistics };
        self.host.round_ended(end).map_err(Error::Host)
    }
}
