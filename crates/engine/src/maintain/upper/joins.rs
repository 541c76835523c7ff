//! The upper layer's joins. Each returns `None`, without an exchange, if none of its plans has triples to start from.

use std::rc::Rc;

use tessera_store::Flags;

use super::{State, changes::NetChange};
use crate::{
    execution::Error,
    maintain::{Context, Earlier, Triples},
    operators::{Candidates, Portion, SentFilter},
    plan::{Clause, Joins, PairTests, Plan, Start, Task},
    state::Broadcast,
};

/// So many pairs are looked up at a time, which stays within a core's own cache.
const PAIRS_AT_ONCE: usize = 1 << 14;

impl State {
    /// Applies `clauses` to all triples.
    pub(super) fn join_all<'c>(
        &mut self,
        clauses: impl Iterator<Item = &'c Clause>,
        worker: &mut Context,
    ) -> Option<Candidates> {
        let (mut plain, mut found) = (Vec::new(), Vec::new());
        let join = |clauses: &[&Clause], worker: &mut Context| {
            let counts = &worker.replicated.cardinalities;
            let joins = Joins::of_clauses(clauses.iter().copied(), &[Start::Nothing], counts);
            run(joins.tasks_for_all(counts), None, &mut None, worker)
        };
        for clause in clauses {
            match clause.without_pair_tests() {
                Some((rest, tests)) => {
                    found.extend(join(&[&rest], worker).map(|pairs| passing(pairs, &tests, worker)))
                }
                None => plain.push(clause),
            }
        }
        found.into_iter().chain(join(&plain, worker)).reduce(Candidates::with)
    }

    pub(super) fn join_delta(&mut self, worker: &mut Context) -> Option<Candidates> {
        let tasks = self.repeated.as_ref()?.tasks_for_delta(&worker.replicated.cardinalities);
        run(tasks, None, &mut self.sent, worker)
    }

    /// The conclusions of the matches that the `changes` have brought about.
    pub(super) fn gained<'c>(
        &mut self,
        clauses: impl Iterator<Item = &'c Clause> + Clone,
        changes: &NetChange,
        worker: &mut Context,
    ) -> Option<Candidates> {
        let found =
            [(Start::Atoms, &changes.added), (Start::Negations, &changes.removed)].map(|(start, given)| {
                let counts = &worker.replicated.cardinalities;
                let joins = Joins::of_clauses(clauses.clone(), &[start, Start::Replacements], counts);
                run(joins.tasks(counts, &given.counts), Some(given), &mut None, worker)
            });
        found.into_iter().flatten().reduce(Candidates::with)
    }

    /// Finds which of the `given` triples or groups still hold. That is part of retiring, so it is paid from the allowance.
    pub(super) fn join_again(
        &mut self,
        joins: &Joins,
        given: &Triples,
        worker: &mut Context,
    ) -> Result<Option<Candidates>, Error> {
        let plans = worker.plan(joins, given, None);
        (!plans.is_empty()).then(|| worker.join(&plans, given, None)).transpose()
    }

    /// Joins the `given` triples with the closure as it was after `generation`. The candidates are marked as retired.
    pub(super) fn join_earlier(
        &mut self,
        joins: &Joins,
        given: &Triples,
        generation: u64,
        worker: &mut Context,
    ) -> Result<Option<Candidates>, Error> {
        self.run_earlier(
            joins.tasks(&worker.replicated.cardinalities, &given.counts),
            given,
            generation,
            worker,
        )
    }

    /// The same for any `tasks`.
    pub(super) fn run_earlier(
        &mut self,
        tasks: Vec<Task>,
        given: &Triples,
        generation: u64,
        worker: &mut Context,
    ) -> Result<Option<Candidates>, Error> {
        if tasks.is_empty() {
            return Ok(None);
        }
        let broadcast = self
            .earlier_broadcasts
            .remove(&generation)
            .unwrap_or_else(|| Broadcast::new(worker.store.execution));
        // The store is made anew, so that the terms which the last such join made in it are forgotten.
        let mut earlier = Earlier { store: worker.store.as_of(generation), broadcast };
        let retiring = |plan: Rc<Plan>| Rc::new(Plan { head_flags: Flags::RETIRED, ..Plan::clone(&plan) });
        let plans = Vec::from_iter(worker.plan_tasks(tasks, Some(&mut earlier)).into_iter().map(retiring));
        let candidates = worker.join(&plans, given, Some(&earlier))?;
        self.earlier_broadcasts.insert(generation, earlier.broadcast);
        Ok(Some(candidates))
    }
}

/// Those of the `candidates` that pass the `tests`.
fn passing(mut candidates: Candidates, tests: &PairTests, worker: &mut Context) -> Candidates {
    let predicates =
        tests.absent_under.iter().filter(|&&it| worker.replicated.cardinalities.get(it).all() > 0);
    for (waiting, stored) in candidates.by_partition.iter_mut().zip(&worker.store.partitions) {
        let mut passed = Vec::new();
        while !waiting.is_empty() {
            let Portion { mut entries, work } = waiting.take_portion(worker.exchange);
            entries.retain(|entry| !tests.must_differ || entry.key() != entry.value());
            for pairs in entries
                .chunk_by(|a, b| a.predicate() == b.predicate())
                .flat_map(|it| it.chunks(PAIRS_AT_ONCE))
            {
                let mut pairs = pairs.to_vec();
                for &predicate in predicates.clone() {
                    let mut found =
                        stored.find(&Vec::from_iter(pairs.iter().map(|it| it.under(predicate)))).into_iter();
                    pairs.retain(|_| !found.next().flatten().is_some_and(Flags::is_live));
                }
                passed.push(worker.exchange.keep(pairs));
            }
            worker.statistics.work += work;
        }
        // They are opened from the last on, and sorting is quickest if they then come in order.
        passed.reverse();
        *waiting = passed.into();
    }
    candidates
}

fn run(
    tasks: Vec<Task>,
    given: Option<&Triples>,
    sent: &mut Option<SentFilter>,
    worker: &mut Context,
) -> Option<Candidates> {
    (!tasks.is_empty()).then_some(())?;
    let plans = worker.plan_tasks(tasks, None);
    worker.run(&plans, given, None, sent.get_or_insert_default(), u64::MAX)
}
