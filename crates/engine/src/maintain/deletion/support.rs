//! Finds the suspects that still follow, in one step, from triples that are asserted or were born before them.
//!
//! Every triple that is not asserted follows from triples that are no younger. So an older reason cannot rest on the suspect
//! itself, and the suspect holds for as long as that reason does. If the reason is retired, it is a suspect again.
//! Missing a reason is harmless, since the triple is then retired and rederived.
//!
//! The same search finds the younger reasons. A triple that has none either is not searched for again after the retiring,
//! since no reason is added until then.
//!
//! Few of the suspects that a [`Search`] leaves undecided are lost. So in thin rounds they stay for the time being, and are
//! suspects again in a later round, which is *thorough*. The time until that doubles for as long as none of them is lost.

use std::{collections::BTreeSet, mem};

use tessera_failpoints::planted;
use tessera_store::{Flags, SortedRunWriter};

use super::{
    dear::DearSearches,
    search::{Reasons, Search},
};
use crate::{
    dataflow::{Any, Rider},
    execution::{Error, Execution},
    maintain::{Context, Forecast, Triples, for_each_portion},
    operators::Candidates,
    plan::Joins,
    state::{Broadcast, Cardinalities, DIRECT, Purpose, Replicated, Store},
};

/// A search reads its suspects by subject in any case, and so starts early even if they are as many as this many empty rounds take.
const THIN_SEARCH_ROUNDS: u64 = 16;
/// A suspect stays undecided for at most so many rounds.
const UNDECIDED_ROUNDS_MAX: u32 = 16;

/// The live triples that were derived from retired ones, in three kinds.
pub(super) struct Suspects {
    pub asserted: Triples,
    /// Those that stay if they have an older reason, with their births.
    pub derived: Triples,
    /// Those that no age can spare.
    pub hopeless: Triples,
}

impl Suspects {
    /// The live triples are those of the closure `before` that are not `gone`.
    pub fn among(candidates: Candidates, (before, gone): (&Store, &Triples), worker: &mut Context) -> Self {
        let program = worker.program;
        let [mut asserted, mut derived, mut hopeless] = [(); 3].map(|()| Triples::none(worker.store));
        for_each_portion(candidates.by_partition, worker, |place, mut entries, store| {
            let mut is_gone = gone.partitions[place].find_stored(&entries).into_iter();
            entries.retain(|_| is_gone.next() == Some(None));
            let found = before.partitions[place].stored.find_born(&entries, |it| it.flags().has(DIRECT));
            let mut writers = [(); 3].map(|()| SortedRunWriter::new(None));
            let [to_asserted, to_derived, to_hopeless] = &mut writers;
            for (triple, found) in entries.into_iter().zip(found) {
                let Some((flags, birth)) = found.filter(|it| it.0.is_live()) else { continue };
                let (entry, predicate) = (triple.bare().with(flags), triple.predicate());
                match () {
                    () if planted("deleted-fact-survives") && !flags.has(DIRECT) => {}
                    // A clique or a closed component goes as a whole, so that those that stay have all their pairs.
                    () if program.constants.same_as() == Some(predicate) => to_hopeless.push(entry),
                    () if program.closed().contains(&predicate) => to_hopeless.push(entry),
                    () if flags.has(Flags::ASSERTED) => to_asserted.push(entry),
                    // A chain relies on there being a direct triple beneath each that it has passed along.
                    () if !flags.has(DIRECT) => to_hopeless.push(entry),
                    // Paths that were doubled may be older than their parts, and so may what rests on a firm pair.
                    () if program.may_be_transitive(predicate) => to_hopeless.push(entry),
                    () => to_derived.push_born(entry, birth.expect("a derived triple has a birth")),
                }
            }
            let all = [&mut asserted, &mut derived, &mut hopeless].into_iter().zip(writers);
            all.for_each(|(triples, writer)| triples.push(place, writer.finish(), store));
        });
        Self { asserted, derived, hopeless }
    }
}

/// The search for older reasons.
pub(super) struct Support {
    /// Made when they are first needed, and again when the schema has lost an asserted triple.
    joins: Option<Joins>,
    /// The templates that some search has not covered, by their positions.
    pub left_out: BTreeSet<usize>,
    pub dear: DearSearches,
    forecast: Forecast,
    /// `None` only if no worker has any, and then on all.
    undecided: Option<Triples>,
    /// How many rounds there are to be from one thorough one to the next, and how many have been since the last.
    interval: u32,
    rounds: u32,
    /// Whether the last thorough round has lost a suspect that was undecided.
    has_lost: Option<Rider<bool>>,
}

impl Support {
    pub fn new(execution: &Execution) -> Self {
        let (joins, left_out, dear, undecided, has_lost) = Default::default();
        Self {
            joins,
            left_out,
            dear,
            forecast: Forecast::new(THIN_SEARCH_ROUNDS, execution),
            undecided,
            interval: 1,
            rounds: 0,
            has_lost,
        }
    }

    /// Begins a round, and returns whether it is thorough.
    pub fn begin_round(&mut self, worker: &mut Context) -> bool {
        if let Some(has_lost) = self.has_lost.take().map(|it| worker.exchange.collect(it)) {
            self.interval = if has_lost { 1 } else { UNDECIDED_ROUNDS_MAX.min(2 * self.interval) };
        }
        self.rounds += 1;
        self.rounds >= self.interval || self.forecast.expected().is_none()
    }

    /// The suspects that earlier rounds have left undecided, if there may be any.
    pub fn take_undecided(&mut self, worker: &mut Context) -> Option<Candidates> {
        Some(self.undecided.take()?.to_candidates(worker))
    }

    /// Unless it `is_thorough`, it may keep some of the `suspects` as undecided. It may [put some off](super::dear) in any case.
    /// `None` if no worker has a suspect. Takes an exchange.
    pub fn divide(
        &mut self,
        mut suspects: Triples,
        is_thorough: bool,
        worker: &mut Context,
    ) -> Result<Option<Reasons>, Error> {
        self.dear.put_off(&mut suspects, worker);
        let work_so_far = |worker: &Context| worker.statistics.work + worker.statistics.derived;
        let work_before = work_so_far(worker);
        let counting = Cardinalities::send_ahead(&suspects.partitions, 0, worker.exchange);
        let mut search = Search::new(suspects, worker.store);
        let work_max = self.forecast.work_max(worker.store.execution);
        if let Some(expected) = self.forecast.expected() {
            self.forecast.keep_recurring_keys(&mut worker.replicated.broadcast, worker.exchange);
            if !search.start_early(self.joins(worker), &expected, work_max, worker) {
                self.forecast.lower();
            }
        }
        let counts = counting.collect(worker.exchange);
        self.forecast.note(&counts);
        if counts.total.all() == 0 {
            return Ok(None);
        }
        search.start(self.joins(worker), &counts, worker)?;
        match search.take_undecided(worker.store) {
            None => {}
            Some(undecided) if is_thorough || self.forecast.expected().is_none() => {
                let has_lost = Any(search.try_all(undecided, worker)?);
                (self.rounds, self.has_lost) = (0, Some(worker.exchange.send_ahead(|_| has_lost)));
            }
            Some(undecided) => {
                self.undecided.get_or_insert_with(|| Triples::none(worker.store)).extend([undecided])
            }
        }
        let reasons = search.into_reasons(worker.store);
        self.dear.note(&reasons.older, counts.total.all(), work_so_far(worker) - work_before, worker);
        Ok(Some(reasons))
    }

    fn joins(&mut self, worker: &mut Context) -> &Joins {
        let (Replicated { cardinalities, broadcast, .. }, schema) =
            (&mut *worker.replicated, worker.program.whole_schema());
        broadcast.fetch(schema.clone(), Purpose::Schema, worker.store, cardinalities, worker.exchange);
        let changed = mem::take(&mut broadcast.changed);
        self.joins.take_if(|_| !schema.is_disjoint(&changed));
        self.joins.get_or_insert_with(|| Joins::supporting(worker.program, broadcast, &mut self.left_out))
    }
}

/// Those of the stored triples among the `candidates` for which the upper layer's `joins` find no older reason.
pub(crate) fn unsupported(
    candidates: Candidates,
    joins: &Joins,
    worker: &mut Context,
) -> Result<Triples, Error> {
    let (all, none) = (worker.store.as_of(worker.store.generation), Triples::none(worker.store));
    let suspects = Suspects::among(candidates, (&all, &none), worker).derived;
    let counts = Cardinalities::of(&suspects.partitions, 0, worker.exchange);
    let own = mem::replace(&mut worker.replicated.broadcast, Broadcast::with_births(worker.store.execution));
    worker.store.seeks_reasons = true;
    let mut search = Search::new(suspects, worker.store);
    let searched = search.start(joins, &counts, worker).and_then(|()| {
        search.take_undecided(worker.store).map(|undecided| search.try_all(undecided, worker)).transpose()
    });
    (worker.replicated.broadcast, worker.store.seeks_reasons) = (own, false);
    searched.map(|_| Triples { counts, ..search.into_reasons(worker.store).none })
}
