//! Joining early: in a long tail of thin rounds, a join starts before the workers know what it has to start from.
//!
//! All workers must have the same plans, and choose them by the counts of the triples to start from. Those counts take an exchange.
//! But a thin round mostly has the predicates of the last few. So the joins for those predicates run at once, from where the triples
//! were decided, and the counts [ride](crate::dataflow::Rider) on their first exchange.
//!
//! Nothing rests on the guess. When the counts have come, each join that they call for is run, unless it was run early.
//!
//! Such a tail also asks about the same few classes in every round. Those are [given to all workers](Forecast::keep_recurring_keys),
//! since one row that has to be shipped costs a whole exchange.

use std::{collections::VecDeque, rc::Rc};

use tessera_store::{Id, Span};

use crate::{
    dataflow::{Arrivals, Channel, Exchange, Rider},
    execution::Execution,
    operators::Candidates,
    plan::Plan,
    state::{Broadcast, Cardinalities},
};

const RECURRING: Channel<Vec<Id>> = Channel::new("recurring keys");
/// One worker names so many at a time.
const RECURRING_KEYS_MAX: usize = 64;
/// Fetching what is said of them takes an exchange too, so it is done no more than once in so many rounds.
const ROUNDS_PER_FETCH: u32 = 4;

/// The predicates of so many rounds are expected again.
const REMEMBERED_ROUNDS: usize = 3;
/// An early join was planned for few triples. So it is given up after this much work for each that a worker was expected to have.
const WORK_PER_TRIPLE_MAX: u64 = 64;

/// What the last rounds say of the next. All workers draw the same conclusions from it.
pub(crate) struct Forecast {
    /// The counts of the last rounds, if they were thin. The latest is last.
    recent: VecDeque<Vec<(Id, u64)>>,
    rounds_to_wait: u64,
    /// A thin round has no more triples than this.
    triples_max: u64,
    /// This worker's own: the sorted keys that its broadcast tables lacked in the last round.
    missed: Vec<Id>,
    recurring: Option<Rider<Arrivals<Vec<Id>>>>,
    rounds_until_fetch: u32,
}

impl Forecast {
    /// A thin round takes no longer than so many `empty_rounds`.
    pub fn new(empty_rounds: u64, execution: &Execution) -> Self {
        Self {
            recent: VecDeque::new(),
            missed: Vec::new(),
            recurring: None,
            rounds_until_fetch: 0,
            rounds_to_wait: execution.tuning.rounds_before_joining_early,
            triples_max: empty_rounds
                * execution.tuning.round_cost_triples
                * execution.owning_workers() as u64,
        }
    }

    /// The work after which a worker gives up an early join.
    pub fn work_max(&self, execution: &Execution) -> u64 {
        let expected = self.latest_triples() / execution.owning_workers() as u64;
        WORK_PER_TRIPLE_MAX * expected.max(execution.tuning.round_cost_triples / 2)
    }

    fn latest_triples(&self) -> u64 {
        self.recent.back().into_iter().flatten().map(|it| it.1).sum()
    }

    /// Takes in a round, whose triples are the delta of these `counts`.
    pub fn note(&mut self, counts: &Cardinalities) {
        self.rounds_to_wait = self.rounds_to_wait.saturating_sub(1);
        if counts.total.delta > self.triples_max {
            return self.recent.clear();
        } else if self.recent.len() == REMEMBERED_ROUNDS {
            self.recent.pop_front();
        }
        self.recent
            .push_back(Vec::from_iter(counts.of_delta().within(Span::ALL).map(|(it, n)| (it, n.delta))));
    }

    /// The counts to plan an early join for, if there is to be one.
    pub fn expected(&self) -> Option<Cardinalities> {
        let latest = self.recent.back().filter(|it| self.rounds_to_wait == 0 && !it.is_empty())?;
        let earlier = self.recent.iter().rev().skip(1).flatten().map(|&(predicate, _)| (predicate, 1));
        Some(latest.iter().copied().chain(earlier).collect())
    }

    /// Has the `broadcast` tables take in the keys that some worker has lacked in two rounds in a row. It must be called just before
    /// an early join is planned, since that fetches them.
    pub fn keep_recurring_keys(&mut self, broadcast: &mut Broadcast, exchange: &mut Exchange) {
        self.rounds_until_fetch = self.rounds_until_fetch.saturating_sub(1);
        if let Some(rider) = self.recurring.take() {
            let mut keys = exchange.collect(rider).into_items();
            keys.sort_unstable();
            keys.dedup();
            if broadcast.adopt(&keys) {
                self.rounds_until_fetch = ROUNDS_PER_FETCH;
            }
        }
        let mut missed = broadcast.missed.take();
        missed.sort_unstable();
        missed.dedup();
        if self.rounds_until_fetch <= 1 {
            let again = missed.iter().copied().filter(|it| self.missed.binary_search(it).is_ok());
            self.recurring =
                Some(exchange.send_ahead(|it| it.broadcast(RECURRING, again.take(RECURRING_KEYS_MAX))));
        }
        self.missed = missed;
    }

    /// An early join was given up, so only rounds that are far thinner get another.
    pub fn lower(&mut self) {
        self.triples_max = self.latest_triples() / 2;
        self.recent.clear();
    }
}

/// An early join that has been run to its end.
pub(crate) struct Early {
    pub plans: Vec<Rc<Plan>>,
    pub candidates: Candidates,
}
