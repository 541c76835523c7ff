//! A thin round that adds triples in one exchange: its new triples are [joined early](Forecast), on their way to the store.
//!
//! That join reads the closure without the delta. What it derives is true. It has all the matches of a rule whose other atoms
//! have no delta, and the ordinary join takes the remaining rules. If equality replaces a term meanwhile, it is all dropped.

use std::mem;

use super::{INSERT, JOIN, UPKEEP, Worker};
use crate::{
    execution::Statistics,
    maintain::{Context, Early, Forecast, Triples},
    operators::{Candidates, Inserted, SentFilter},
};

impl Worker<'_> {
    /// Inserts the `candidates`, and joins them early if the `forecast` allows. That join's statistics belong to the next round.
    pub(super) fn insert_and_join(
        &mut self,
        candidates: Candidates,
        forecast: &mut Forecast,
    ) -> (Inserted, Option<(Early, Statistics)>) {
        // Planning comes first, since a worker that inserts may declare hubs that the others do not know yet.
        let plans = forecast.expected().and_then(|expected| {
            self.program.update_joins();
            self.lend(UPKEEP, |worker| {
                let tasks = worker.program.settled().early_tasks(&worker.replicated.cardinalities, &expected);
                tasks.iter().all(|it| it.can_be_early(&expected)).then(|| {
                    forecast.keep_recurring_keys(&mut worker.replicated.broadcast, worker.exchange);
                    worker.plan_tasks(tasks, None)
                })
            })
        });
        let Some(plans) = plans else { return (self.timed(INSERT, |it| it.insert(candidates)), None) };

        let (same_as, limit) = (self.program.constants.same_as(), forecast.work_max(self.execution));
        let mut insertion =
            self.lend(INSERT, |it| it.filing().begin_inserting(candidates, same_as, limit as usize));
        let joined = self.lend(JOIN, |worker: &mut Context| {
            let (mut new, work_max) =
                (Triples::none(worker.store), insertion.copies.as_ref().map_or(0, |_| limit));
            for (place, run) in insertion.copies.take().into_iter().flatten().enumerate() {
                new.push(place, run, worker.store);
            }
            let new = new.with_twins(&plans, worker.store);
            let of_round = mem::take(worker.statistics);
            let candidates = worker.run(&plans, Some(&new), None, &mut SentFilter::default(), work_max);
            let statistics = mem::replace(worker.statistics, of_round);
            worker.statistics.work += statistics.work;
            Some((Early { plans, candidates: candidates? }, Statistics { work: 0, ..statistics }))
        });
        if joined.is_none() {
            forecast.lower();
        }
        let inserted = self.lend(INSERT, |it| it.filing().finish_inserting(insertion));
        let joined = joined.filter(|_| inserted.was_simple);
        (inserted, joined)
    }
}
