//! Takes back what followed from the triples that have left the input, by deleting too much and rederiving.
//!
//! 1. The feed's first round retires the triples that lost their last graph.
//! 2. Each further round joins what the last one retired with the closure as it was before the feed. What that derives is
//!    *suspect*, and is retired too, unless it is asserted or has older [`support`]. [`cliques`] need more care.
//! 3. When nothing more is retired, all that is left is true. The candidates are then the retired triples that follow from
//!    it in one step, the [`input`] that stood behind retired triples, and what the feed adds. Ordinary rounds do the rest.
//!
//! A retirement is an entry in an ordinary segment, and the old closure is the segments before those. So a checkpoint needs
//! only the generation between the two: [`Header::deleting_from`](crate::Header::deleting_from).
//! An execution that resumes there finds the suspects of all the earlier rounds again.

mod cliques;
mod context;
mod input;
mod retirements;
mod support;
mod terms;
mod triples;

use std::mem;

use tessera_failpoints::planted;

use self::support::{Support, Suspects};
pub(crate) use self::{context::Context, input::retract, retirements::Retirements, triples::Triples};
use crate::{
    broadcast::Broadcast,
    candidates::Candidates,
    cardinalities::Cardinalities,
    execution::{Error, Execution, Tuning},
    plan::DeletionJoins,
    store::Store,
};

/// So many rounds are not held against a deletion, since a rebuild would take its own.
const FREE_ROUNDS: u64 = 64;

/// Looking for a suspect's support takes as long as retiring this many triples.
const SUPPORT_COST: u64 = 2;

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

/// A deletion that is still retiring triples.
pub(crate) struct Deletion<'a> {
    /// The closure before it, and that closure's broadcast tables. The worker's own follow the retirements.
    before: Store<'a>,
    broadcast_before: Broadcast,
    overdeleting: DeletionJoins,
    support: Support,
    /// The suspects that stay unless they turn out to have a clique among their terms.
    spared: Triples,
    /// In retired triples.
    cost: u64,
}

impl<'a> Deletion<'a> {
    /// Of the closure as it was after generation `from`, which the worker's program and broadcast tables must reflect.
    pub fn begin(from: u64, worker: &mut Context<'_, 'a>) -> Self {
        worker.store.begin_deleting(from);
        let with_births = Broadcast::with_births(worker.store.execution);
        Self {
            before: worker.store.as_of(from),
            broadcast_before: mem::replace(&mut worker.replicated.broadcast, with_births),
            overdeleting: DeletionJoins::overdeleting(worker.program),
            support: Support::default(),
            spared: Triples::none(worker.store),
            cost: 0,
        }
    }

    /// All that it has retired, in this execution and in earlier ones. Takes an exchange.
    pub fn retired(&self, worker: &mut Context) -> Triples {
        Triples::since(self.before.generation + 1, worker.store).counted(worker.exchange)
    }

    /// What an execution that resumes this deletion has to retire next.
    pub fn resume(&mut self, worker: &mut Context) -> Result<Retirements, Error> {
        if planted("resume-without-suspects") {
            return Ok(Retirements::none(worker.store));
        }
        self.consequences(&self.retired(worker), worker)
    }

    /// What has to go because these triples were `retired`. Fails if a rebuild has become cheaper.
    pub fn consequences(&mut self, retired: &Triples, worker: &mut Context) -> Result<Retirements, Error> {
        self.spend(retired.len(), worker)?;
        let before = Some((&self.before, &mut self.broadcast_before));
        let derived = worker.join(&self.overdeleting, retired, before);
        let Suspects { asserted, derived, hopeless } = Suspects::among(derived, worker);
        self.spend(SUPPORT_COST * derived.len(), worker)?;
        let [supported, unsupported] = self.support.divide(derived, worker);
        self.spared.extend([asserted, supported]);

        let mut retirements = Retirements::none(worker.store);
        retirements.add([hopeless, unsupported]);
        cliques::dissolve(retired, &self.before, &mut retirements, worker);
        Ok(retirements)
    }

    /// Makes the round's delta of the `retirements`, and returns it.
    pub fn retire(&mut self, retirements: Retirements, worker: &mut Context) -> Triples {
        retirements.file(worker);
        // This takes up to three exchanges, so it is done ever more seldom, and at the end.
        let is_last = worker.replicated.cardinalities.total.delta == 0;
        if is_last || (worker.store.generation - self.before.generation).is_power_of_two() {
            let spared = mem::replace(&mut self.spared, Triples::none(worker.store));
            cliques::find_among(&spared, &self.before, worker).into_iter().for_each(|more| more.file(worker));
        }
        let counts = worker.replicated.cardinalities.of_delta();
        Triples { counts, ..Triples::since(worker.store.generation, worker.store) }
    }

    /// The candidates that bring back what still holds, and what the feed adds. By now the worker's program must be that of
    /// what is left.
    pub fn rederive(self, worker: &mut Context) -> Candidates {
        let retired = self.retired(worker);
        let mut candidates = worker.join(&DeletionJoins::rederiving(worker.program), &retired, None);
        input::reassert(&retired, &self.before, &mut candidates, worker);
        candidates
    }

    fn spend(&mut self, triples: u64, worker: &Context) -> Result<(), Error> {
        self.cost += triples;
        let rounds = worker.store.generation - self.before.generation;
        check_cost((self.cost, rounds), worker.store.execution, &worker.replicated.cardinalities)
    }
}
