//! Decides which rules wait until a round adds nothing, since equality may yet merge the terms that they would join in pairs.

use std::{collections::BTreeMap, mem};

use super::{JOIN, UPKEEP, Worker};
use crate::{equality, maintain::Context, operators::SentFilter, state::Age};

/// A term's links are many if they are this many times the pairs that a triple may make.
const MANY_LINKS_FACTOR: u64 = 8;

impl Worker<'_> {
    /// Brings the program's joins up to date for the next round.
    pub(super) fn choose_joins(&mut self) {
        let may_merge = self.execution.rules.equality && self.replicated.cardinalities.total.delta > 0;
        if !may_merge {
            self.program.release();
        }
        self.timed(UPKEEP, |it| it.program.update_joins());
        let delta = self.replicated.cardinalities.total.delta;
        let has_fresh_rows = !self.program.unsettled().is_empty();
        if may_merge && (has_fresh_rows || self.execution.tuning.are_many_in_pairs(delta)) {
            self.timed(UPKEEP, Self::hold_transitives);
            if self.lend(JOIN, fails_trial) {
                self.program.hold_those_on_trial();
            }
            self.timed(UPKEEP, |it| it.program.update_joins());
        }
    }

    fn hold_transitives(&mut self) {
        let Self { execution, program, store, replicated, exchange, statistics, .. } = self;
        let (tuning, count) = (&execution.tuning, |predicate| replicated.cardinalities.get(predicate));
        let predicates = BTreeMap::from_iter(program.transitives_that_may_wait().filter(|&(it, age)| {
            tuning.are_many_in_pairs(if age == Age::Delta { count(it).delta } else { count(it).all() })
        }));
        if predicates.is_empty() {
            return;
        }
        let links_min = tuning.pairs_per_triple_max.saturating_mul(MANY_LINKS_FACTOR);
        let mut paths = equality::count_paths(&predicates, links_min, store, exchange, &mut statistics.work);
        paths.retain(|&predicate, paths| *paths > tuning.pairs_max(count(predicate).all()));
        if !paths.is_empty() {
            program.hold_transitives(&Vec::from_iter(paths.into_keys()));
        }
    }
}

/// Whether the joins that are on trial take far more work than they have triples. What they derive here is dropped.
fn fails_trial(worker: &mut Context) -> bool {
    let (program, execution) = (worker.program, worker.store.execution);
    let mut tasks = program.tasks_on_trial(&worker.replicated.cardinalities);
    tasks.retain(|task| execution.tuning.are_many_in_pairs(task.new_triples()));
    let Some(triples) = tasks.iter().map(|task| task.triples()).max() else { return false };
    let plans = worker.plan_tasks(tasks, None);

    let mut statistics = mem::take(worker.statistics);
    let work_max = execution.tuning.pairs_max(triples / execution.owning_workers() as u64);
    let is_given_up = worker.run(&plans, None, None, &mut SentFilter::default(), work_max).is_none();
    statistics.work += worker.statistics.work + worker.statistics.shipped;
    *worker.statistics = statistics;
    is_given_up
}
