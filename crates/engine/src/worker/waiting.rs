//! Decides which rules wait until a round adds nothing, since equality may yet merge the terms that they would join in pairs.
//!
//! Every rule that pairs terms is on *trial* in a round that brings it many triples: it is joined first, and with a limit on its work.
//! If that join ends, it is the rule's join for the round, and the very same plans are not run again. If not, all that it has derived
//! is dropped, and is no longer held to have been sent. Its rows then wait, or else are joined with the rest. So no match is missed.
//!
//! A transitive rule that waits doubles no paths, so other rules may take a round for each link. Such a wait therefore ends once its
//! rounds have cost as much as the pairs would.

use std::{collections::BTreeMap, mem, rc::Rc};

use super::{JOIN, UPKEEP, Worker};
use crate::{
    equality,
    operators::{Candidates, SentFilter},
    plan::{Plan, Trial},
    state::Age,
};

/// A term's links are many if they are this many times the pairs that a triple may make.
const MANY_LINKS_FACTOR: u64 = 8;
/// A lenient trial allows so many times the work of a strict one.
const LENIENCE: u64 = 8;

/// A join that has passed its trial.
pub(super) struct Passed {
    pub plans: Vec<Rc<Plan>>,
    pub candidates: Candidates,
}

/// What waiting has cost in the present changeset. The same on every worker.
#[derive(Default)]
pub(super) struct Waited {
    rounds: u64,
    /// How many pairs could have been made in that time, when the waits were last reviewed. So many more need not wait.
    pub pairs: u64,
}

impl Worker<'_> {
    /// Brings the program's joins up to date for the next round, and runs those that are on trial, unless they were run `early`.
    pub(super) fn choose_joins(&mut self, early: &[Rc<Plan>]) -> Vec<Passed> {
        let may_merge = self.execution.rules.equality && self.replicated.cardinalities.total.delta > 0;
        if !may_merge {
            self.program.release();
        }
        self.review_waits();
        self.timed(UPKEEP, |it| it.program.update_joins());
        let delta = self.replicated.cardinalities.total.delta;
        let has_fresh_rows = !self.program.unsettled().is_empty();
        let mut passed = Vec::new();
        if may_merge && (has_fresh_rows || self.execution.tuning.are_many_in_pairs(delta)) {
            self.timed(UPKEEP, Self::hold_transitives);
            for trial in [Trial::Strict, Trial::Lenient] {
                passed.extend(self.try_joins(trial, early));
                self.timed(UPKEEP, |it| it.program.update_joins());
            }
        }
        passed
    }

    /// Runs the joins of a `trial`. If they take far more work than they have triples, their rows wait instead.
    fn try_joins(&mut self, trial: Trial, early: &[Rc<Plan>]) -> Option<Passed> {
        let (execution, tuning) = (self.execution, &self.execution.tuning);
        let (factor, pairs_min) = match trial {
            Trial::Strict => (1, tuning.round_cost_triples),
            Trial::Lenient => (LENIENCE, tuning.pairs_max(0).saturating_mul(LENIENCE)),
        };
        let (plans, triples) = self.lend(UPKEEP, |worker| {
            let (program, cardinalities) = (worker.program, &worker.replicated.cardinalities);
            let mut tasks = program.tasks_of(&program.on_trial(trial), cardinalities);
            tasks.retain(|it| {
                it.new_triples().saturating_pow(2) > pairs_min && !it.was_early(early, cardinalities)
            });
            let triples = tasks.iter().map(|task| task.triples()).max()?;
            Some((worker.plan_tasks(tasks, None), triples))
        })?;
        let pairs_max = tuning.pairs_max(triples / execution.owning_workers() as u64).saturating_mul(factor);
        let work_max = pairs_max.saturating_add(self.waited.pairs);
        let candidates = self.timed(JOIN, |worker| {
            let before = mem::take(&mut worker.statistics);
            let candidates = worker.join_within(work_max, &plans, false);
            let own = mem::replace(&mut worker.statistics, before);
            match candidates {
                Some(_) => worker.statistics.add(&own),
                None => worker.statistics.work += own.work + own.shipped,
            }
            candidates
        });
        if candidates.is_none() {
            self.sent = SentFilter::default();
            self.program.hold_after(trial, &plans);
        }
        Some(Passed { plans, candidates: candidates? })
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
