//! Decides which rules wait until a round adds nothing, since equality may yet merge the terms that they would join in pairs.
//!
//! A transitive rule that waits doubles no paths, so other rules may take a round for each link. Such a wait therefore ends once its
//! rounds have cost as much as the pairs would.

use std::{collections::BTreeMap, mem};

use super::{JOIN, UPKEEP, Worker};
use crate::{equality, maintain::Context, operators::SentFilter, state::Age};

/// A term's links are many if they are this many times the pairs that a triple may make.
const MANY_LINKS_FACTOR: u64 = 8;

/// What waiting has cost in the present changeset. The same on every worker.
#[derive(Default)]
pub(super) struct Waited {
    rounds: u64,
    /// How many pairs could have been made in that time, when the waits were last reviewed. So many more need not wait.
    pub pairs: u64,
}

impl Worker<'_> {
    /// Brings the program's joins up to date for the next round.
    pub(super) fn choose_joins(&mut self) {
        let may_merge = self.execution.rules.equality && self.replicated.cardinalities.total.delta > 0;
        if !may_merge {
            self.program.release();
        }
        self.review_waits();
        self.timed(UPKEEP, |it| it.program.update_joins());
        let delta = self.replicated.cardinalities.total.delta;
        let has_fresh_rows = !self.program.unsettled().is_empty();
        if may_merge && (has_fresh_rows || self.execution.tuning.are_many_in_pairs(delta)) {
            self.timed(UPKEEP, Self::hold_transitives);
            let more = self.waited.pairs;
            if self.lend(JOIN, |it| fails_trial(more, it)) {
                self.program.hold_those_on_trial();
            }
            self.timed(UPKEEP, |it| it.program.update_joins());
        }
    }

    /// Each time that the rounds of waiting have doubled, it is decided anew which transitive rules and equivalences wait.
    fn review_waits(&mut self) {
        if self.postponed.is_empty() && !self.program.has_waiting_rows() {
            return;
        }
        self.waited.rounds += 1;
        let (rounds, tuning) = (self.waited.rounds, &self.execution.tuning);
        if rounds > tuning.rounds_before_doubling && rounds.is_power_of_two() {
            self.waited.pairs = rounds.saturating_mul(tuning.round_cost_triples);
            self.program.review_transitives();
            self.postponed.clear();
        }
    }

    fn hold_transitives(&mut self) {
        let more = self.waited.pairs;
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
        paths.retain(|&predicate, paths| {
            *paths > tuning.pairs_max(count(predicate).all()).saturating_add(more)
        });
        if !paths.is_empty() {
            program.hold_transitives(&Vec::from_iter(paths.into_keys()));
        }
    }
}

/// Whether the joins that are on trial take far more work than they have triples, and `more` besides. What they derive here is dropped.
fn fails_trial(more: u64, worker: &mut Context) -> bool {
    let (program, execution) = (worker.program, worker.store.execution);
    let mut tasks = program.tasks_on_trial(&worker.replicated.cardinalities);
    tasks.retain(|task| execution.tuning.are_many_in_pairs(task.new_triples()));
    let Some(triples) = tasks.iter().map(|task| task.triples()).max() else { return false };
    let plans = worker.plan_tasks(tasks, None);

    let mut statistics = mem::take(worker.statistics);
    let work_max =
        execution.tuning.pairs_max(triples / execution.owning_workers() as u64).saturating_add(more);
    let is_given_up = worker.run(&plans, None, None, &mut SentFilter::default(), work_max).is_none();
    statistics.work += worker.statistics.work + worker.statistics.shipped;
    *worker.statistics = statistics;
    is_given_up
}
