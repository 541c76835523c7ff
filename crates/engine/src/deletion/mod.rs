//! Takes back what followed from the triples that have left the input, by deleting too much and rederiving.
//!
//! 1. The feed's first round retires the triples that lost their last graph.
//! 2. Each further round joins what the last one retired with the closure as it was before the feed. What that derives is
//!    *suspect*, and is retired too, unless it is [spared](sparing): because it is asserted, or has older [`support`]. A retired
//!    `r sameAs r` dissolves the clique of `r`: all triples that mention `r` are retired.
//! 3. When a round has retired nothing, all that is left is true. The next one proposes the retired triples that follow from
//!    it in one step, the [`input`] that stood behind retired triples, and what the feed adds. Ordinary rounds do the rest.
//!
//! A retirement is an entry in an ordinary segment, and the old closure is the segments before those. So a checkpoint needs
//! only the generation between the two: [`Header::deleting_from`](crate::Header::deleting_from).
//! An execution that resumes there finds the suspects of all the earlier rounds again.

mod input;
mod sparing;
mod support;
mod suspect;
mod terms;

use std::{mem, rc::Rc};

use tessera_failpoints::planted;
use tessera_store::{Entry, Id, Order, Span};

pub(crate) use self::input::{reassert, retract};
use self::{sparing::Sorter, support::Questions, suspect::CERTAIN};
use crate::{
    broadcast::{Broadcast, Purpose},
    candidates::{CandidateOutbox, Candidates, Derivations, SentFilter},
    cardinalities::{Cardinalities, Count},
    degrees::Degrees,
    equality::for_each_live,
    exchange::{Address, Channel, Exchange},
    execution::{Error, Execution, Host, Tuning},
    insert::{Replicated, insert},
    join::{Doubling, join},
    plan::{DeletionJoins, Plan, Planner, Program, Task, questions_for},
    statistics::Statistics,
    store::{Age, OwnedPartition, Store},
};

/// So many rounds are not held against a deletion, since a rebuild would take its own.
const FREE_ROUNDS: u64 = 64;

/// Looking for a suspect's support takes as long as retiring this many triples.
const SUPPORT_COST: u64 = 2;

/// Representatives of dissolved cliques whose triples may lie in any partition.
const DISSOLVED: Channel<Vec<Id>> = Channel::new("dissolved cliques");

/// Fails if a deletion that has `retired` so many triples in so many `rounds` should give way to a rebuild.
pub(crate) fn check_cost(
    (retired, rounds): (u64, u64),
    execution: &Execution,
    closure: &Cardinalities,
) -> Result<(), Error> {
    let Tuning { round_cost_triples, retired_share_max, .. } = execution.tuning;
    let cost =
        retired + rounds.saturating_sub(FREE_ROUNDS) * round_cost_triples * execution.owning_workers() as u64;
    let rebuild = closure.total.all() + FREE_ROUNDS * round_cost_triples;
    if cost as f64 > retired_share_max * rebuild as f64 { Err(Error::NeedsRebuild) } else { Ok(()) }
}

/// What a worker lends to a deletion for its joins.
pub(crate) struct Joiner<'j, 'a> {
    pub host: &'a dyn Host,
    pub planner: &'j Planner<'a>,
    pub replicated: &'j mut Replicated,
    pub degrees: &'j mut Degrees,
    pub exchange: &'j mut Exchange<'a>,
    pub statistics: &'j mut Statistics,
}

impl Joiner<'_, '_> {
    /// Carries out `tasks` over a `view` of the store.
    pub fn join(&mut self, tasks: Vec<Task>, view: &Store) -> Candidates {
        let Self { replicated, exchange, degrees, statistics, .. } = self;
        let Replicated { cardinalities, broadcast } = replicated;
        degrees.measure(questions_for(&tasks, cardinalities), cardinalities, view, exchange);
        let describes = view.execution.tuning.describe_plans && exchange.index() == 0;
        let plans =
            self.planner.plans(tasks, (cardinalities, degrees), describes.then_some(&mut statistics.plans));
        let wanted = plans.iter().flat_map(|plan| plan.wanted.iter().copied()).collect();
        statistics.work +=
            broadcast.fetch(wanted, Purpose::Lookups, &[], (view, cardinalities), exchange) as u64;
        // A suspect that was spared has to be sent again when it loses another reason.
        let mut sent = SentFilter::default();
        let derivations = Derivations::new(view, &mut sent, self.host, exchange);
        let plans: Vec<&Plan> = plans.iter().map(Rc::as_ref).collect();
        join(&plans, (view, replicated), derivations, &mut Doubling::default(), exchange, statistics)
    }
}

/// A deletion that is still retiring triples.
pub(crate) struct Deletion {
    /// The generation of the closure before it.
    pub from: u64,
    /// The last generation whose retirements this execution has found the suspects of.
    joined: u64,
    overdeleting: DeletionJoins,
    /// Made when they are first needed, and again when the schema has lost a triple.
    supporting: Option<DeletionJoins>,
    /// How many suspects this execution has looked for support for, on all workers.
    asked_about: u64,
    sorter: Sorter,
    /// What `insert` keeps up to date in place of the old closure's: it counts retirements, and broadcasts asserted triples.
    retired: Replicated,
}

impl Deletion {
    /// The one that `store` is in the middle of, if any. The `program` must be that of the closure before it.
    pub fn of(store: &Store, program: &Program, exchange: &mut Exchange) -> Option<Self> {
        let from = store.deleting_from?;
        let mut cardinalities = Cardinalities::of(store, from + 1.., exchange);
        if planted("resume-without-suspects") {
            cardinalities.begin_round();
        }
        let retired = Replicated { cardinalities, broadcast: Broadcast::of_asserted(store.execution) };
        let (overdeleting, sorter) = (DeletionJoins::overdeleting(program), Sorter::new(program));
        Some(Self { from, joined: from, overdeleting, supporting: None, asked_about: 0, sorter, retired })
    }

    /// How many triples have been retired.
    pub fn retired(&self) -> &Cardinalities {
        &self.retired.cardinalities
    }

    /// Whether the last round retired anything.
    pub fn is_spreading(&self) -> bool {
        self.retired().total.delta > 0
    }

    /// Returns the triples that the latest retirements put in doubt, unless they are so many that a rebuild is cheaper.
    pub fn suspects(
        &mut self,
        store: &Store,
        program: &Program,
        joiner: &mut Joiner,
    ) -> Result<Candidates, Error> {
        let check_cost = |deletion: &Self, in_doubt, closure: &Cardinalities| {
            let triples = deletion.retired().total.all() + SUPPORT_COST * deletion.asked_about + in_doubt;
            check_cost((triples, store.generation - deletion.from), store.execution, closure)
        };
        check_cost(self, 0, &joiner.replicated.cardinalities)?;
        let past = store.view(self.from, self.joined);
        let unjoined = if self.joined == self.from { Count::all } else { |count: Count| count.delta };
        self.joined = store.generation;
        let tasks = self.overdeleting.tasks(&joiner.replicated.cardinalities, self.retired(), unjoined);
        let mut suspects = joiner.join(tasks, &past);
        let Joiner { replicated, exchange, statistics, .. } = joiner;
        if let Some(same_as) = program.constants.same_as().filter(|&it| unjoined(self.retired().get(it)) > 0)
        {
            dissolve_cliques(same_as, (&past, &replicated.cardinalities), &mut suspects, exchange);
        }

        // Paths that were doubled may be older than their parts.
        let may_be_spared = |predicate| self.sorter.may_spare(predicate) && !program.is_transitive(predicate);
        let questions = Questions::about(&mut suspects, may_be_spared, store, exchange, &mut statistics.work);
        self.asked_about += questions.asked_about;
        check_cost(self, questions.in_doubt, &joiner.replicated.cardinalities)?;
        if questions.asked_about > 0 {
            // A broadcast table has no births, so only its asserted triples can be reasons.
            mem::swap(&mut joiner.replicated.broadcast, &mut self.retired.broadcast);
            self.find_support(questions, store, program, joiner);
            mem::swap(&mut joiner.replicated.broadcast, &mut self.retired.broadcast);
        }
        Ok(suspects)
    }

    fn find_support(
        &mut self,
        mut questions: Questions,
        store: &Store,
        program: &Program,
        joiner: &mut Joiner,
    ) {
        let (Replicated { cardinalities, broadcast, .. }, schema) =
            (&mut *joiner.replicated, program.whole_schema());
        broadcast.fetch(schema.clone(), Purpose::Schema, &[], (store, cardinalities), joiner.exchange);
        let changed = mem::take(&mut broadcast.changed);
        self.supporting.take_if(|_| !schema.is_disjoint(&changed));
        let joins = self.supporting.get_or_insert_with(|| DeletionJoins::supporting(program, broadcast));
        while let Some(asked) = questions.take() {
            let tasks = joins.tasks(&joiner.replicated.cardinalities, &questions.counts, Count::all);
            let derived = joiner.join(tasks, &store.with_questions(&asked));
            support::note_answers(
                (&asked, derived),
                &mut self.sorter.supported,
                store,
                joiner.exchange,
                &mut joiner.statistics.work,
            );
        }
    }

    /// Retires the `suspects` that are not spared. They make the round's delta.
    pub fn retire(
        &mut self,
        suspects: Candidates,
        program: &Program,
        store: &mut Store,
        exchange: &mut Exchange,
        statistics: &mut Statistics,
    ) {
        self.retired.cardinalities.begin_round();
        self.file(suspects, store, exchange, statistics);
        self.sorter.supported.clear();
        // This takes up to three exchanges, so it is done ever more seldom, and at the end.
        let is_due = !self.is_spreading() || (store.generation - self.from).is_power_of_two();
        if let Some(same_as) = program.constants.same_as().filter(|_| is_due)
            && let Some(suspects) = self.sorter.spared_in_cliques(same_as, self.from, store, exchange)
        {
            self.file(suspects, store, exchange, statistics);
        }
        statistics.retired += mem::take(&mut self.sorter.retired);
    }

    fn file(
        &mut self,
        suspects: Candidates,
        store: &mut Store,
        exchange: &mut Exchange,
        statistics: &mut Statistics,
    ) {
        let execution = store.execution;
        let decide = &mut |suspects: &mut _, owned: &OwnedPartition| {
            self.sorter.decide(suspects, &owned.stored, execution)
        };
        insert(suspects, (decide, None), store, &mut self.retired, exchange, statistics);
    }
}

/// Adds to the `suspects` all triples of the cliques whose `r sameAs r` has just been retired.
fn dissolve_cliques(
    same_as: Id,
    (past, cardinalities): (&Store, &Cardinalities),
    suspects: &mut Candidates,
    exchange: &mut Exchange,
) {
    if planted("clique-stays-whole") {
        return;
    }
    let is_widely_known = |&term: &Id| {
        cardinalities.is_in_a_predicate(term)
            || past.is_spread(Order::BySubject, term)
            || past.is_spread(Order::ByObject, term)
    };
    let mut own = vec![Vec::new(); past.partitions.len()];
    for (stored, dissolved) in past.stored().zip(&mut own) {
        past.reader(stored, Order::BySubject, Age::Doomed).for_each(Span::predicate(same_as), |entry| {
            dissolved.extend((entry.key() == entry.value()).then_some(entry.key()));
        });
        exchange.broadcast(DISSOLVED, dissolved.extract_if(.., |term| is_widely_known(term)));
    }
    let mut widely_known = exchange.receive_all().take_items(DISSOLVED, Address::Everyone);
    widely_known.sort_unstable();

    let mut outbox = CandidateOutbox::new(&past.layout, exchange);
    let mut suspect = |entry: Entry| outbox.push(exchange, entry.bare().with(CERTAIN));
    for (stored, mut dissolved) in past.stored().zip(own) {
        dissolved.extend(&widely_known);
        dissolved.sort_unstable();
        for_each_live(stored, Order::BySubject, &dissolved, &mut suspect);
        for_each_live(stored, Order::ByObject, &dissolved, |entry| suspect(entry.flipped()));
        let mut reader = stored.reader(Order::BySubject);
        for predicate in reader.predicates(Span::FACTS_AND_HELPERS) {
            let term = predicate.helper_argument().map_or(predicate, |(_, argument)| argument);
            if widely_known.binary_search(&term).is_ok() {
                reader.for_each(Span::predicate(predicate), &mut suspect);
            }
        }
    }
    outbox.flush(exchange);
    suspects.receive(&mut exchange.receive_all(), past);
}
