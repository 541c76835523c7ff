//! Takes back what followed from the triples that have left the input, and from removed rules, by deleting too much and rederiving.
//!
//! 1. The changeset's first round retires the triples that lost their last graph, and judges all that removed rules derive.
//! 2. Each further round joins what the last one retired with the closure as it was before the changeset. What that derives is
//!    *suspect*, and is retired too, unless it is asserted, has older [`support`], or is still passed along a [`hierarchy`].
//!    [`cliques`] need more care, and so
//!    do the [`spared`] triples that mention one. A suspect whose search was [`dear`] is not searched again until nothing else is left to retire.
//! 3. When nothing more is retired, all that is left is true. The candidates are then the retired triples that follow from
//!    it in one step, the [`input`] that stood behind retired triples, and what the changeset adds. Ordinary rounds do the rest.
//!
//! If all this takes more than its [`Allowance`], it fails, and the closure is rebuilt instead.
//!
//! A retirement is an entry in an ordinary segment, and the old closure is the segments before those. So a checkpoint needs
//! only the generation between the two: [`Header::deleting_from`](crate::Header::deleting_from).
//! An execution that resumes there finds the suspects of all the earlier rounds again.

mod cliques;
mod dear;
mod hierarchy;
mod inheriting;
mod input;
mod leaps;
mod leavers;
mod paths;
mod questions;
mod retirements;
mod search;
mod spared;
mod support;
mod terms;

use std::mem;

use tessera_failpoints::planted;
use tessera_store::{Id, SortedRun, Span, Tuples};

use self::{
    cliques::Threatened,
    hierarchy::Hierarchies,
    leaps::Leaps,
    search::{Reasons, take_out},
    support::{Support, Suspects},
};
pub(crate) use self::{retirements::Retirements, support::unsupported};
use crate::{
    algorithms::Tallies,
    dataflow::{Any, Sum},
    execution::Error,
    maintain::{Allowance, Context, Earlier, Early, Forecast, InputSize, Triples},
    operators::Candidates,
    plan::Joins,
    state::Broadcast,
};

/// What the next round has to retire. `None` if all workers know that there is nothing, which spares them an exchange.
type Next = Result<Option<Retirements>, Error>;

/// Whether so many `triples` take all workers longer than an empty round.
fn is_heavy(triples: u64, worker: &Context) -> bool {
    let execution = worker.store.execution;
    triples > execution.tuning.round_cost_triples * execution.owning_workers() as u64
}

/// A deletion that is still retiring triples.
pub(crate) struct Deletion<'a> {
    before: Earlier<'a>,
    overdeleting: Joins,
    forecast: Forecast,
    /// The join that has been run for the last round's retirements while they were filed.
    early: Option<Early>,
    support: Support,
    hierarchies: Hierarchies,
    leaps: Leaps,
    /// The suspects that stay unless they turn out to have a clique among their terms.
    /// `None` only if no worker has any, and then on all.
    spared: Option<Triples>,
    /// Of the triples that all workers have retired.
    predicates: Tallies,
    /// Whether one worker's allowance would be enough for all the lost triples.
    are_few_lost: bool,
    threatened: Threatened,
    /// The retired triples that may follow from what stays: by any rule, and only by those that the support has left out.
    doubtful: Triples,
    unsupported: Triples,
}

impl<'a> Deletion<'a> {
    /// Begins to delete from the closure as it was after generation `from`. The worker's program and broadcast tables must
    /// be those of that closure.
    pub fn begin(from: u64, lost_triples: u64, worker: &mut Context<'_, 'a>) -> Self {
        let quads = worker.store.stored().flat_map(|it| &it.segments).map(|it| it.quads.len_at_most()).sum();
        let (quads, lacks_room) =
            worker.exchange.complete((Sum(quads), Allowance::vote_on_room(worker.store)));
        let input = InputSize { quads, lost_triples };
        *worker.allowance = Allowance::new(input, worker.store, &worker.replicated.cardinalities);
        worker.allowance.lift_if(lacks_room);
        worker.store.keep_apart(from);
        worker.store.deleting_from = Some(from);
        let with_births = Broadcast::with_births(worker.store.execution);
        let broadcast = mem::replace(&mut worker.replicated.broadcast, with_births);
        Self {
            before: Earlier { store: worker.store.as_of(from), broadcast },
            overdeleting: Joins::overdeleting(worker.program),
            forecast: Forecast::new(1, worker.store.execution),
            early: None,
            support: Support::new(worker.store.execution),
            hierarchies: Hierarchies::default(),
            leaps: Leaps::default(),
            spared: None,
            predicates: Tallies::default(),
            are_few_lost: worker.allowance.clone().spend_on_retiring(lost_triples),
            threatened: Threatened::default(),
            doubtful: Triples::since(from + 1, worker.store),
            unsupported: Triples::none(worker.store),
        }
    }

    /// What has to go first: the triples that each of this worker's partitions found to be `lost`, and what rested on removed rules.
    pub fn start(
        &mut self,
        lost_columns: &[Id],
        lost: &[SortedRun],
        worker: &mut Context,
    ) -> Result<Retirements, Error> {
        let own = lost.iter().map(SortedRun::len).sum();
        if self.are_few_lost {
            worker.allowance.spend_on_retiring(own);
        } else {
            worker.afford(own)?;
        }
        let of_rules = self.judge_removed_rules(None, worker)?;
        let mut retirements = of_rules.unwrap_or_else(|| Retirements::none(worker.store));
        input::retract(lost, lost_columns, &mut retirements, worker);
        Ok(retirements)
    }

    /// [Judges](Self::judge) all that the removed rules derive.
    fn judge_removed_rules(&mut self, retirements: Option<Retirements>, worker: &mut Context) -> Next {
        if worker.program.removed.is_empty() {
            return Ok(retirements);
        }
        let joins = Joins::of_removed_rules(worker.program);
        let plans =
            worker.plan_tasks(joins.tasks_for_all(&worker.replicated.cardinalities), Some(&mut self.before));
        let derived = worker.join(&plans, &Triples::none(worker.store), Some(&self.before))?;
        self.judge(derived, true, retirements, worker)
    }

    /// All that it has retired, in this execution and in earlier ones.
    fn retired(&self, worker: &Context) -> Triples {
        Triples::since(self.before.store.generation + 1, worker.store)
    }

    /// What an execution that resumes this deletion has to retire next.
    pub fn resume(&mut self, worker: &mut Context) -> Next {
        let retired = self.retired(worker).counted(worker.exchange);
        let retirements = self.consequences(&retired, worker)?;
        Ok(self.judge_removed_rules(retirements, worker)?.filter(|_| !planted("resume-without-suspects")))
    }

    /// What has to go because these triples were `retired`.
    pub fn consequences(&mut self, retired: &Triples, worker: &mut Context) -> Next {
        worker.allowance.spend_on_round();
        self.predicates.extend(retired.counts.within(Span::ALL).map(|(it, count)| (it, count.all())));
        self.forecast.note(&retired.counts);
        self.hierarchies.begin_round(&retired.counts, worker);
        let mut tasks = self.overdeleting.tasks(&worker.replicated.cardinalities, &retired.counts);
        tasks.retain(|task| !self.early.as_ref().is_some_and(|early| task.is_among(&early.plans)));
        let mut derived =
            self.early.take().map_or_else(|| Candidates::nowhere(worker.store), |it| it.candidates);
        if !tasks.is_empty() {
            let plans = worker.plan_tasks(tasks, Some(&mut self.before));
            derived.append(worker.join(&plans, retired, Some(&self.before))?);
        }
        derived.append(self.leaps.suspects(retired, &mut self.before, worker));
        let work = worker.statistics.work;
        let retirements = self.threatened.extend(retired, &self.before.store, worker);
        worker.allowance.spend(worker.statistics.work - work);
        let is_thorough = self.support.begin_round(worker);
        self.judge(derived, is_thorough, retirements, worker)
    }

    /// Adds to the `retirements` those of the `derived` triples that are live and cannot be spared. If it `is_thorough`, it leaves
    /// no suspect undecided, nor any from earlier rounds.
    fn judge(
        &mut self,
        mut derived: Candidates,
        is_thorough: bool,
        retirements: Option<Retirements>,
        worker: &mut Context,
    ) -> Next {
        if is_thorough && let Some(undecided) = self.support.take_undecided(worker) {
            derived.append(undecided);
        }
        if derived.are_nowhere {
            return Ok(retirements);
        }
        let mut retirements = retirements.unwrap_or_else(|| Retirements::none(worker.store));
        let mut gone = self.retired(worker);
        gone.extend([retirements.all.share()]);
        let Suspects { asserted, derived, hopeless: mut doubtful } =
            Suspects::among(derived, (&self.before.store, &gone), worker);
        let any_asserted = worker.exchange.send_ahead(|_| Any(asserted.own_len() > 0));
        let mut unsupported = Triples::none(worker.store);
        if let Some(Reasons { older, younger, none }) = self.support.divide(derived, is_thorough, worker)? {
            self.spare(older, worker);
            doubtful.extend([younger]);
            unsupported = none;
        }
        if worker.exchange.collect(any_asserted) {
            self.spare(asserted, worker);
        }
        let mut going = doubtful.share();
        going.extend([unsupported.share()]);
        if let Some(staying) = self.hierarchies.spare(&going, &self.before.store, worker) {
            for going in [&mut doubtful, &mut unsupported] {
                take_out(going, &staying, worker.store);
            }
            self.spare(staying, worker);
        }
        self.unsupported.extend([unsupported.share()]);
        retirements.all.extend([unsupported]);
        retirements.add([doubtful]);
        Ok(Some(retirements))
    }

    fn spare(&mut self, suspects: Triples, worker: &Context) {
        self.spared.get_or_insert_with(|| Triples::none(worker.store)).extend([suspects]);
    }

    /// Makes the round's delta of the `retirements`, and returns it. If that is empty, no suspect is left.
    pub fn retire(
        &mut self,
        mut retirements: Option<Retirements>,
        worker: &mut Context,
    ) -> Result<Triples, Error> {
        // This takes three exchanges. So it is done only in rounds 1, 2, 4, 16, 64 and so on, and in the last.
        let round = worker.store.generation - self.before.store.generation;
        if round == 2 || (round.is_power_of_two() && round.ilog2().is_multiple_of(2)) {
            retirements = self.review_spared(retirements, worker);
        }
        self.file(retirements, worker)?;
        if worker.replicated.cardinalities.total.delta == 0 {
            self.settle(Candidates::nowhere(worker.store), worker)?;
        }
        while worker.replicated.cardinalities.total.delta == 0
            && let Some(put_off) = self.support.dear.take_put_off(worker)
        {
            self.settle(put_off, worker)?;
        }
        Ok(Triples::delta(worker))
    }

    /// Adds to the delta all that has to go of these `suspects`, of the undecided ones, and of the spared ones.
    fn settle(&mut self, suspects: Candidates, worker: &mut Context) -> Result<(), Error> {
        let judged = self.judge(suspects, true, None, worker)?;
        let last = self.review_spared(judged, worker);
        self.file(last, worker)
    }

    /// Adds to the `retirements` the triples that were spared, but may stand for the reason of a clique.
    fn review_spared(
        &mut self,
        retirements: Option<Retirements>,
        worker: &mut Context,
    ) -> Option<Retirements> {
        let found = self.spared.take().and_then(|it| spared::find_among(&it, &self.before.store, worker));
        let Some(found) = found else { return retirements };
        // Of two entries for one triple the later counts, and these still have the flag of a triple that is being lost.
        let mut all = Retirements::none(worker.store);
        all.add([found]);
        if let Some(retirements) = retirements {
            all.all.extend([retirements.all]);
            all.doubtful.extend([retirements.doubtful]);
        }
        Some(all)
    }

    fn file(&mut self, retirements: Option<Retirements>, worker: &mut Context) -> Result<(), Error> {
        let Some(retirements) = retirements else { return Ok(()) };
        let plans = self.forecast.expected().map(|expected| {
            self.forecast.keep_recurring_keys(&mut self.before.broadcast, worker.exchange);
            let tasks = self.overdeleting.early_tasks(&worker.replicated.cardinalities, &expected);
            worker.plan_tasks(tasks, Some(&mut self.before))
        });
        self.early = None;
        let doubtful = retirements.file(worker, |retired, worker| {
            let (Some(plans), limit) = (plans, self.forecast.work_max(worker.store.execution)) else {
                return;
            };
            match worker.join_within(
                limit,
                &plans,
                &retired.with_twins(&plans, worker.store),
                Some(&self.before),
            ) {
                Some(candidates) => self.early = Some(Early { plans, candidates }),
                None => self.forecast.lower(),
            }
        })?;
        self.doubtful.extend([doubtful]);
        Ok(())
    }

    /// Gives the worker back the broadcast tables that it had before, less the retired triples. So the rules' tables need to be made anew
    /// only if their schema has changed. Takes an exchange if any of those triples may be in a table.
    pub fn return_tables(&mut self, worker: &mut Context) {
        let (mut broadcast, retired) = (mem::take(&mut self.before.broadcast), self.retired(worker));
        let predicates = self.predicates.within(Id::MIN..Id::MAX).map(|it| it.0);
        let predicates = Vec::from_iter(predicates.filter(|&it| !broadcast.tables_of(it).is_empty()));
        let (mut updates, mut entries) = (Vec::new(), Vec::new());
        for mut reader in retired.readers() {
            for &predicate in &predicates {
                let mut span = Span::predicate(predicate);
                while reader.read(&mut span, &mut entries) {
                    broadcast.send_changes(predicate, Tuples::from(&entries[..]).strips(), &mut updates);
                }
            }
        }
        if !predicates.is_empty() {
            worker.statistics.work += broadcast.receive(worker.exchange.all_gather(updates));
        }
        worker.replicated.broadcast = broadcast;
    }

    /// The candidates that bring back what still holds, and what the changeset adds. By now the worker's program must be that of
    /// what is left.
    pub fn rederive(self, gained: Option<Candidates>, worker: &mut Context) -> Result<Candidates, Error> {
        let (retired, mut candidates) = (self.retired(worker), Candidates::none(worker.store));
        let Self { doubtful, unsupported: mut both, support, before, predicates, threatened, .. } = self;
        let doubtful = doubtful.compacted(worker.store);
        both.extend([doubtful.share()]);
        worker.allowance.top_up();
        let mut chains = worker.program.linear_chains();
        chains.retain(|&(carried, along)| {
            predicates.get(along) > 0 && carried.is_resource() && is_heavy(predicates.get(carried), worker)
        });
        if !chains.is_empty() {
            both = both.compacted(worker.store);
            candidates.append(inheriting::rederive(&chains, &both, worker)?);
        }
        for (asked, is_left_out) in [(doubtful, false), (both, true)] {
            if !is_left_out || !support.left_out.is_empty() {
                let is_wanted = |it| support.left_out.contains(&it) == is_left_out;
                let joins = Joins::rederiving(worker.program, is_wanted, &chains);
                let asked = asked.compacted(worker.store).counted(worker.exchange);
                let plans = worker.plan(&joins, &asked, None);
                candidates.append(worker.join(&plans, &asked, None)?);
            }
        }
        // A chain gives a subject all its objects again. Those that were not retired are live, and need not be looked up.
        candidates.sift(worker.exchange, &mut worker.statistics.work, |place, tuples| {
            let retired = &retired.partitions[place.expect("a deletion withholds nothing")];
            let mut found = retired.find_tuples(tuples, |entries| retired.find_stored(entries)).into_iter();
            tuples.retain(|_| true, |_| found.next().flatten().is_some());
        });
        candidates.append(threatened.restore(worker));
        Ok(input::reassert((&retired, &predicates), &before.store, gained, worker)?.with(candidates))
    }
}
