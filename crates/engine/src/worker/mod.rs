//! The fixpoint loop.
//!
//! Between rounds no message is in flight and no work is deferred. Every stored live triple uses only representatives.
//! Every *settled* rule has been applied to all triples but the delta; a rule is unsettled while it still has to be
//! joined with everything. So the segments and the header are the whole state, and a round that changes nothing and
//! leaves no rule unsettled is the fixpoint.
//!
//! Each decision here rests on data that is the same on all workers, so all take the same path.

mod deleting;
mod early;
mod launch;
mod rule_change;
mod solo;
mod steps;
mod tables;
mod waiting;

use std::{mem, sync::Mutex, time::Instant};

use tessera_store::{Id, SortedRun};

use self::tables::Tables;
pub use self::{
    launch::{Assignment, Peers, run, run_alone, run_in_turn},
    solo::StoredClosure,
};
use crate::{
    dataflow::{Exchange, Sum},
    execution::{Changeset, Error, Execution, Header, Host, Phases, RoundEnd, Statistics, UpperProgress},
    load::{Loaded, load, number},
    maintain::{Allowance, Context, Forecast, InputSize, Upper},
    operators::{Candidates, Doubling, Neighbours, RunAhead, SentFilter},
    plan::Program,
    state::{Degrees, Replicated, Store},
};

/// An execution has a fixed cost, about that of this many triples. It is left out of the estimate of a triple's cost.
const FIXED_COST_TRIPLES: u64 = 1 << 16;

type Phase = fn(&mut Phases) -> &mut f64;
const LOAD: Phase = |phases| &mut phases.load;
const JOIN: Phase = |phases| &mut phases.join;
const INSERT: Phase = |phases| &mut phases.insert;
const EQUALITY: Phase = |phases| &mut phases.equality;
const UPKEEP: Phase = |phases| &mut phases.upkeep;

/// What the workers of one process have in common.
#[derive(Debug, Default)]
pub(crate) struct Shared {
    /// The host's answers so far to whether there is another changeset. It is asked once for all the workers.
    changesets: Mutex<Vec<Option<Changeset>>>,
    neighbours: Neighbours,
}

impl Shared {
    fn open_changeset(&self, changeset: usize, host: &dyn Host) -> Result<Option<Changeset>, Error> {
        let mut answers = self.changesets.lock().expect("no worker panicked");
        if changeset == answers.len() && answers.last() != Some(&None) {
            answers.push(host.open_changeset(changeset as u32).map_err(Error::Host)?);
        }
        Ok(answers.get(changeset).cloned().flatten())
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
    pending: Option<rule_change::PendingChange>,
    degrees: Degrees,
    doubling: Doubling,
    run_ahead: RunAhead,
    sent: SentFilter,
    /// The symmetric and transitive predicates that are not to be closed before a round adds nothing.
    postponed: Vec<Id>,
    waited: waiting::Waited,
    upper: UpperProgress,
    allowance: Allowance,
    /// Whether the run has done nothing before the present changeset, so that a rebuild would throw away only work on that.
    is_first_changeset: bool,
    statistics: Statistics,
    /// The present round, and when it began.
    round: u32,
    started: Instant,
    /// How many triples all workers had when the execution began, and how much work this one has done in earlier rounds.
    first_triples: u64,
    earlier_work: u64,
}

impl<'a> Worker<'a> {
    /// `kept` is what the execution before has left, if this one goes on from its fixpoint.
    fn start(
        mut exchange: Exchange<'a>,
        kept: Option<Tables>,
        host: &'a dyn Host,
        shared: &'a Shared,
        started: Instant,
    ) -> Result<Self, Error> {
        let execution = exchange.execution;
        let whole = Store::open(execution, exchange.index(), host)?;
        // While a deletion retires triples, the rules keep to the closure as it was before.
        let store = whole.as_of(whole.deleting_from.unwrap_or(whole.generation));
        let kept = kept.filter(|_| execution.earlier_rules.is_none());
        let lacks_rows = whole.generation > 0 && kept.is_none();
        let (Tables { replicated, program, degrees, sent }, pending) = match kept {
            Some(tables) => (tables, None),
            None => {
                let (program, pending) = rule_change::first_program(execution)?;
                (Tables::new(program, &store, &mut exchange), pending)
            }
        };
        let first_triples = replicated.cardinalities.total.all();
        let allowance = Allowance::new(InputSize::default(), &store, &replicated.cardinalities);
        let (doubling, run_ahead, statistics) = Default::default();

        let mut worker = Self {
            execution,
            host,
            shared,
            exchange,
            store,
            replicated,
            program,
            pending,
            degrees,
            doubling,
            run_ahead,
            sent,
            postponed: Vec::new(),
            waited: waiting::Waited::default(),
            upper: execution.start.upper.clone(),
            allowance,
            is_first_changeset: execution.first_round == 0,
            statistics,
            round: execution.first_round,
            started,
            first_triples,
            earlier_work: 0,
        };
        if lacks_rows {
            let Self { program, store, exchange, statistics, .. } = &mut worker;
            drop(number(&mut program.constants, || Ok(None), store, exchange, &mut statistics.work)?);
            let knows_all = store.partitions.iter().all(|owned| owned.new_terms.sequences().is_empty());
            assert!(knows_all, "the closure was begun with other rules");
            worker.update_program();
            worker.program.settle(&execution.start.unsettled);
            worker.program.set_closed(execution.start.equivalences.clone());
        }
        worker.store = whole;
        worker.statistics.phases.prepare = started.elapsed().as_secs_f64();
        worker.started = Instant::now();
        Ok(worker)
    }

    /// Runs rounds until there is a fixpoint and no more input.
    fn run_changesets(&mut self) -> Result<(), Error> {
        self.pending.iter().for_each(|it| it.lend_constants(&mut self.program));
        self.resume()?;
        for number in 0.. {
            let changeset = self.shared.open_changeset(number, self.host)?;
            // Even with no input, a new closure needs a first round: rules may have empty bodies.
            if changeset.is_none() && self.store.generation > 0 && self.pending.is_none() {
                break;
            }
            self.started = Instant::now();
            let candidates = match self.timed(LOAD, |worker| worker.load(changeset))? {
                Loaded::Partly => {
                    self.end_round(false)?;
                    continue;
                }
                Loaded::Gained(candidates) if self.program.removed.is_empty() => candidates,
                Loaded::Gained(gained) => {
                    let none = Vec::from_iter(self.store.stored().map(|_| SortedRun::default()));
                    self.delete(&none, 0, Some(gained))?
                }
                Loaded::Lost { triples, on_all_workers, gained } => {
                    self.delete(&triples, on_all_workers, gained)?
                }
            };
            self.derive(candidates)?;
            self.is_first_changeset = false;
        }
        Ok(())
    }

    /// If the checkpoint was taken in the middle of a changeset, finishes that changeset.
    fn resume(&mut self) -> Result<(), Error> {
        let candidates = match self.store.deleting_from {
            Some(from) => self.resume_deletion(from)?,
            None if self.execution.start.fixpoint => return Ok(()),
            None if self.upper.is_under_way() => return self.follow_with_upper_layer(),
            None => self.apply_rules(None),
        };
        self.derive(candidates)
    }

    /// Rounds that add triples, until the fixpoint.
    fn derive(&mut self, mut candidates: Candidates) -> Result<(), Error> {
        self.timed(UPKEEP, Self::change_rules);
        let mut forecast = Forecast::new(1, self.execution);
        loop {
            self.begin_delta();
            let (inserted, early) = self.insert_and_join(candidates, &mut forecast);
            let joined = self.replicated.cardinalities.total.delta;
            let changed = inserted.changed | self.timed(EQUALITY, |it| it.equate(inserted));
            self.timed(INSERT, Self::index_ranges);
            self.doubling.advance(self.statistics.new, &self.execution.tuning);
            if !changed && self.program.unsettled().is_empty() {
                self.store.deleted_from = None;
                return self.follow_with_upper_layer();
            }
            self.end_round(changed)?;
            forecast.note(&self.replicated.cardinalities);
            // Merging terms adds to the delta.
            let early = early.filter(|_| joined == self.replicated.cardinalities.total.delta);
            early.iter().for_each(|(_, statistics)| self.statistics.add(statistics));
            candidates = self.apply_rules(early.map(|it| it.0));
        }
    }

    /// Brings the upper layer up to date, if there is one, and ends the last round. Steps that change little share a round.
    fn follow_with_upper_layer(&mut self) -> Result<(), Error> {
        if !self.execution.rules.upper.is_empty()
            || self.upper.is_under_way()
            || Upper::earlier_rules(&self.upper, self.execution).is_some()
        {
            let (mut progress, mut saved) =
                (mem::take(&mut self.upper), self.replicated.cardinalities.total.all());
            let may_give_way = self.is_first_changeset;
            let mut upper = self.lend(UPKEEP, |it| Upper::begin(&mut progress, may_give_way, it))?;
            while progress.is_under_way() {
                let entries = self.replicated.cardinalities.total.all();
                if entries - saved > self.execution.tuning.round_cost_triples {
                    (self.upper, saved) = (progress.clone(), entries);
                    self.end_round(false)?;
                }
                self.lend(JOIN, |it| upper.step(&mut progress, it))?;
            }
            self.upper = progress;
            // The last steps may have had no exchange, and the host relies on no worker being a whole round ahead.
            self.exchange.complete(());
        }
        self.end_round(false)
    }

    fn load(&mut self, changeset: Option<Changeset>) -> Result<Loaded, Error> {
        (self.doubling, self.run_ahead, self.waited) = Default::default();
        self.program.begin_changeset();
        self.allowance = Allowance::new(InputSize::default(), &self.store, &self.replicated.cardinalities);
        let has_input = changeset.is_some();
        let input = || if has_input { self.host.next_chunk().map_err(Error::Host) } else { Ok(None) };
        let deletions = || self.host.next_deletions().map_err(Error::Host);
        let Self { program, store, exchange, statistics, .. } = self;
        load(
            (&changeset.unwrap_or_default(), input),
            deletions,
            &mut program.constants,
            store,
            exchange,
            statistics,
        )
    }

    /// Begins a new generation: the segments that are made from now on are the delta.
    fn begin_delta(&mut self) {
        self.store.generation += 1;
        self.replicated.cardinalities.begin_round();
    }

    /// Lends the worker's state to a step that plans or joins.
    fn lend<T>(&mut self, phase: Phase, step: impl FnOnce(&mut Context<'_, 'a>) -> T) -> T {
        self.timed(phase, |it| {
            let Self { host, store, replicated, program, degrees, exchange, statistics, allowance, .. } = it;
            step(&mut Context {
                host: *host,
                store,
                replicated,
                program,
                degrees,
                exchange,
                statistics,
                allowance,
            })
        })
    }

    fn header(&mut self, changed: bool) -> Header {
        let mut unsettled = self.program.unsettled();
        let fixpoint =
            !changed && (unsettled.is_empty() || self.store.generation == 0) && !self.upper.is_under_way();
        let triples = self.replicated.cardinalities.total.all();
        if fixpoint && triples > 2 * self.first_triples {
            let all = self.exchange.complete(Sum(self.earlier_work + self.statistics.work));
            self.store.work_per_triple = all / (triples - self.first_triples + FIXED_COST_TRIPLES);
        }
        // Mark these rules to run again. A resumed execution may have more memory and load their schema as a table, and
        // would then skip this delta. One that resumes a deletion starts from all that was retired.
        let has_added = changed && self.store.deleting_from.is_none();
        unsettled.extend(self.program.without_schema().filter(|_| has_added));
        let (layout, generation) = (self.store.layout.clone(), self.store.generation);
        Header {
            layout,
            generation,
            fixpoint,
            unsettled: Vec::from_iter(unsettled),
            equivalences: self.program.closed().to_vec(),
            range_indexes: self.store.range_indexes.clone(),
            deleting_from: self.store.deleting_from,
            work_per_triple: self.store.work_per_triple,
            upper: self.upper.clone(),
        }
    }

    fn timed<T>(&mut self, phase: Phase, step: impl FnOnce(&mut Self) -> T) -> T {
        let started = Instant::now();
        let outcome = step(self);
        *phase(&mut self.statistics.phases) += started.elapsed().as_secs_f64();
        outcome
    }

    /// Hands the host a checkpoint.
    fn end_round(&mut self, changed: bool) -> Result<(), Error> {
        let (header, round) = (self.header(changed), self.round);
        let merge = if header.fixpoint { Store::merge_small_segments } else { Store::merge_segments };
        self.timed(UPKEEP, |worker| merge(&mut worker.store));
        let (traffic, elapsed) = (mem::take(&mut self.exchange.traffic), self.started.elapsed());
        let statistics = Statistics {
            work: self.statistics.work + self.statistics.derived,
            bytes_shipped: traffic.bytes_shipped,
            exchanges: traffic.exchanges,
            seconds: elapsed.as_secs_f64(),
            busy_seconds: elapsed.saturating_sub(traffic.waited).as_secs_f64(),
            ..mem::take(&mut self.statistics)
        };
        self.earlier_work += statistics.work - statistics.derived;
        let partitions = self.store.stored().cloned().collect();
        let delta = self.replicated.cardinalities.total.delta;
        let end = RoundEnd { worker: self.exchange.index(), round, header, delta, partitions, statistics };
        self.host.round_ended(end).map_err(Error::Host)?;
        (self.round, self.started) = (round + 1, Instant::now());
        Ok(())
    }
}
