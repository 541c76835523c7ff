//! One round's search for the reasons of its suspects.
//!
//! Most suspects have many reasons, and one is enough. But reasons in other partitions are all tried at once. So among many
//! suspects, a first join tries only a few reasons for each. That settles those with an older one among these, and those that have
//! no others. The rest are *undecided*, and take a second join, which tries all. A few suspects go that way only if one
//! join for all their reasons has turned out to be long.

use std::{mem, rc::Rc};

use tessera_store::{Order, SortedRun, SortedRunWriter};

use crate::{
    execution::Error,
    maintain::{Context, Triples, for_each_portion},
    operators::Candidates,
    plan::{CUT_SHORT, Joins, OLDER, Plan},
    state::{Cardinalities, Store},
};

/// Finding all reasons for a suspect takes about as long as deriving this many triples, since each reads another block.
const SEARCH_COST: u64 = 128;
/// A join that tries all reasons of a few suspects at once may take as long as so many empty rounds.
const WHOLE_SEARCH_ROUNDS: u64 = 1;

pub(super) struct Search {
    /// Those for which no older reason has been found.
    suspects: Triples,
    older: Triples,
    /// These two may have suspects that have been settled since.
    with_younger: Triples,
    cut_short: Triples,
    /// All that have been run, and whether any was run so that it could be cut short.
    plans: Vec<Rc<Plan>>,
    was_quick: bool,
}

/// Suspects, by the best reason that was found for them.
pub(super) struct Reasons {
    pub older: Triples,
    pub younger: Triples,
    pub none: Triples,
}

impl Search {
    /// The `suspects` must have their births.
    pub fn new(suspects: Triples, store: &Store) -> Self {
        let [older, with_younger, cut_short] = [(); 3].map(|()| Triples::none(store));
        Self { suspects, older, with_younger, cut_short, plans: Vec::new(), was_quick: false }
    }

    /// Runs the part of the first join that the `expected` counts call for. Returns false if that was given up.
    pub fn start_early(
        &mut self,
        joins: &Joins,
        expected: &Cardinalities,
        work_max: u64,
        worker: &mut Context,
    ) -> bool {
        let plans = worker.plan_tasks(joins.early_tasks(&worker.replicated.cardinalities, expected), None);
        self.try_first(plans, are_many(expected, worker), work_max, worker).is_some()
    }

    /// Runs what is left of the first join, now that the suspects are known to have these `counts`.
    pub fn start(
        &mut self,
        joins: &Joins,
        counts: &Cardinalities,
        worker: &mut Context,
    ) -> Result<(), Error> {
        let mut tasks = joins.tasks(&worker.replicated.cardinalities, counts);
        tasks.retain(|task| !task.is_among(&self.plans));
        let plans = worker.plan_tasks(tasks, None);
        // Even one suspect may have millions of reasons.
        let limit = worker.allowance.for_a_try(WHOLE_SEARCH_ROUNDS);
        let can_be_quick = || plans.iter().any(|plan| plan.with_first_matches().is_some());
        if !are_many(counts, worker)
            && can_be_quick()
            && self.try_first(plans.clone(), false, limit, worker).is_some()
        {
            return Ok(());
        }
        self.try_first(plans, true, u64::MAX, worker).ok_or(Error::NeedsRebuild)
    }

    fn try_first(
        &mut self,
        plans: Vec<Rc<Plan>>,
        is_quick: bool,
        work_max: u64,
        worker: &mut Context,
    ) -> Option<()> {
        let quick = |plan: &Rc<Plan>| {
            let quick = is_quick.then(|| plan.with_first_matches()).flatten();
            self.was_quick |= quick.is_some();
            quick.map_or_else(|| plan.clone(), Rc::new)
        };
        if let first @ [_, ..] = &Vec::from_iter(plans.iter().map(quick))[..] {
            let found = worker.join_within(work_max, first, &self.suspects, None)?;
            let older = self.sort(found, worker);
            self.older.extend([take_out(&mut self.suspects, &older, worker.store)]);
        }
        self.plans.extend(plans);
        Some(())
    }

    /// Notes what a join has `found`, and returns the triples that have an older reason.
    fn sort(&mut self, found: Candidates, worker: &mut Context) -> Triples {
        let mut with_older = Triples::none(worker.store);
        for_each_portion(found.by_partition, worker, |place, mut entries, store| {
            let mut others = Vec::from_iter(entries.extract_if(.., |it| !it.flags().has(OLDER)));
            let cut_short = Vec::from_iter(others.extract_if(.., |it| it.flags().has(CUT_SHORT)));
            with_older.push(place, SortedRun::of_sorted(&entries), store);
            self.with_younger.push(place, SortedRun::of_sorted(&others), store);
            self.cut_short.push(place, SortedRun::of_sorted(&cut_short), store);
        });
        with_older
    }

    /// Takes out the suspects that the first join has left undecided. `None` if all workers know that there are none.
    pub fn take_undecided(&mut self, store: &Store) -> Option<Triples> {
        self.was_quick.then(|| take_out(&mut self.suspects, &self.cut_short, store))
    }

    /// Runs the second join for the `undecided`. Returns whether this worker has any that lack an older reason.
    pub fn try_all(&mut self, mut undecided: Triples, worker: &mut Context) -> Result<bool, Error> {
        let found = worker.join(&self.plans, &undecided, None)?;
        let older = self.sort(found, worker);
        self.older.extend([take_out(&mut undecided, &older, worker.store)]);
        let are_any_left = undecided.own_len() > 0;
        self.suspects.extend([undecided]);
        Ok(are_any_left)
    }

    pub fn into_reasons(mut self, store: &Store) -> Reasons {
        let younger = take_out(&mut self.suspects, &self.with_younger, store);
        Reasons { older: self.older, younger, none: self.suspects }
    }
}

/// Whether suspects with these `counts` are so many that a quick first join is worth its exchanges.
fn are_many(counts: &Cardinalities, worker: &Context) -> bool {
    let execution = worker.store.execution;
    counts.total.all() * SEARCH_COST > execution.tuning.round_cost_triples * execution.owning_workers() as u64
}

/// Takes out the `suspects` that are among those `found`. All keep their births.
pub(super) fn take_out(suspects: &mut Triples, found: &Triples, store: &Store) -> Triples {
    let mut taken = Triples::none(store);
    for (place, found) in found.partitions.iter().enumerate().filter(|(_, it)| !it.segments.is_empty()) {
        let mut found = found.stored_reader(Order::BySubject);
        for segment in mem::take(&mut suspects.partitions[place].segments) {
            let mut writers = [(); 2].map(|()| SortedRunWriter::new(None));
            segment.by_subject.for_each_block_with_births(|entries, births| {
                let mut is_found = vec![false; entries.len()];
                found.get_each(entries, |at, _| is_found[at] = true);
                for ((&entry, &birth), is_found) in entries.iter().zip(births).zip(is_found) {
                    writers[usize::from(is_found)].push_born(entry, birth as u32);
                }
            });
            let both = [&mut *suspects, &mut taken].into_iter().zip(writers);
            both.for_each(|(triples, writer)| triples.push(place, writer.finish(), store));
        }
    }
    taken
}
