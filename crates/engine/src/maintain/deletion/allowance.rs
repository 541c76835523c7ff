//! When a deletion gives way to a rebuild.
//!
//! Nothing tells a dying tail from a wave that goes on for 40 rounds. So a deletion may do a fixed share of a rebuild's work,
//! which is all that is lost if it does not finish. One worker that has used up its part is enough, since all wait for it.

use super::context::Context;

/// So many rounds are not held against a deletion, since a rebuild would take its own.
const FREE_ROUNDS: u64 = 64;
/// The work that a triple takes at the least, to be derived or to have a join start from it.
const TRIPLE_WORK: u64 = 8;
/// An empty round takes as long as this much work for each of [`Tuning::round_cost_triples`](crate::Tuning::round_cost_triples).
const ROUND_WORK: u64 = 4;

pub(super) struct Allowance {
    /// For the worker's [work so far](Context::work).
    work_max: u64,
    last_free_round: u64,
}

impl Allowance {
    pub const UNLIMITED: Self = Self { work_max: u64::MAX, last_free_round: u64::MAX };

    /// For a deletion that began after generation `from`.
    pub fn new(from: u64, worker: &Context) -> Self {
        let execution = worker.store.execution;
        let rebuild =
            worker.replicated.cardinalities.total.all() * worker.store.work_per_triple.max(TRIPLE_WORK);
        let own = rebuild / execution.owning_workers() as u64 + FREE_ROUNDS * round_work(worker);
        let work_max =
            worker.work().saturating_add((execution.tuning.deletion_work_max * own.max(1) as f64) as u64);
        Self { work_max, last_free_round: from + FREE_ROUNDS }
    }

    /// The work that a step may take. It is none if the step cannot get through the `triples` that all workers have for it.
    pub fn left_for(&self, triples: u64, worker: &Context) -> u64 {
        let rounds = worker.store.generation.saturating_sub(self.last_free_round);
        let left = self.work_max.saturating_sub(worker.work() + rounds * round_work(worker));
        if triples * TRIPLE_WORK / worker.store.execution.owning_workers() as u64 > left { 0 } else { left }
    }
}

fn round_work(worker: &Context) -> u64 {
    ROUND_WORK * worker.store.execution.tuning.round_cost_triples
}
