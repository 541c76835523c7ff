//! Tries a plan on one thread, with a bound on what it may read. What a query will cost cannot be told from its text.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::split;
use crate::error::Result;
use crate::sparql::evaluate::Evaluator;
use crate::sparql::plan::{Match, Plan, Source, Step};
use crate::sparql::row::Row;
use crate::{Cluster, Error, Reply, Request, Shards, Upstream};

/// Writing a term takes as long as so much reading. A query that reads no more than that is held up by its client, and stays on its
/// one thread.
const WORK_PER_TERM_WRITTEN: usize = 8;
const HELD_BYTES_MAX: usize = 4 << 20;

/// Cancels a read once it has done more work than it is allowed.
struct LimitedShards {
    shards: Arc<dyn Shards>,
    work: AtomicUsize,
    work_max: AtomicUsize,
}

impl LimitedShards {
    fn is_used_up(&self) -> bool {
        self.work.load(Relaxed) > self.work_max.load(Relaxed)
    }

    fn allow(&self, work: usize) {
        self.work_max.store(self.work_max.load(Relaxed).saturating_add(work), Relaxed);
    }
}

impl Shards for LimitedShards {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>> {
        let names_rows = matches!(requests[..], [(_, Request::Texts(..) | Request::Sizes(_)), ..]);
        // The owners already share those among their cores, and send back little.
        let is_free = requests.iter().any(|(_, request)| request.is_long());
        let replies = self.shards.ask(requests)?;
        let work =
            |reply: &Reply| if let Reply::Totals(page) = reply { page.totals.len() } else { reply.work() };
        let work_before =
            self.work.fetch_add(if is_free { 0 } else { replies.iter().map(work).sum() }, Relaxed);
        // The first rows may yet be written, which raises the limit.
        let is_spared = names_rows || work_before < self.work_max.load(Relaxed) / 4;
        if self.is_used_up() && !is_spared { Err(Error::Cancelled) } else { Ok(replies) }
    }

    fn upstream(&self) -> Option<&dyn Upstream> {
        self.shards.upstream()
    }

    fn cluster(&self) -> Option<&dyn Cluster> {
        self.shards.cluster()
    }
}

impl Evaluator<'_> {
    /// Hands `take` every row of the query's whole plan, with the help of the cluster if there is one and that pays.
    pub(in crate::sparql) fn solutions(
        &self,
        plan: &Plan,
        mut take: impl FnMut(Row) -> Result<()>,
    ) -> Result<()> {
        if !self.may_spread(plan) {
            return self.for_each(plan, take);
        }
        let (mut held, mut held_bytes, may_stream) = (Vec::new(), 0, !grows_as_it_streams(plan));
        let tried = self.trial(plan, !may_stream, |evaluator, allow| {
            evaluator.for_each(plan, |row| {
                if held_bytes > HELD_BYTES_MAX {
                    return take(row);
                }
                allow(WORK_PER_TERM_WRITTEN * self.context.written.len());
                held_bytes += row.bytes();
                held.push(row);
                match (held_bytes > HELD_BYTES_MAX, may_stream) {
                    (false, _) => Ok(()),
                    (true, false) => Err(Error::OverLimit("a trial holds no more rows".to_owned())),
                    (true, true) => {
                        // What has been given cannot be taken back.
                        allow(usize::MAX);
                        held.drain(..).try_for_each(&mut take)
                    }
                }
            })
        })?;
        if tried.is_some() {
            return held.into_iter().try_for_each(take);
        }
        drop(held);
        self.spread(plan.clone(), take)
    }

    /// Trials and tasks may be done twice, and another endpoint need not answer the same again.
    fn may_spread(&self, plan: &Plan) -> bool {
        let is_service = |step: &Step| matches!(step, Step::Service(_));
        self.closure.shards.cluster().is_some() && !plan.iter().any(|step| split::contains(step, &is_service))
    }

    /// Whether the query's whole plan has a row.
    pub(in crate::sparql) fn has_solution(&self, plan: &Plan) -> Result<bool> {
        let alone = |evaluator: &Evaluator| Ok(evaluator.extensible(plan, &[self.unit()])?[0]);
        if !self.may_spread(plan) {
            return alone(self);
        }
        if let Some(found) = self.trial(plan, false, |evaluator, _| alone(evaluator))? {
            return Ok(found);
        }
        let (first, mut found) = (Source::Slice { input: plan.clone(), offset: 0, limit: Some(1) }, false);
        self.spread(vec![Step::Source(first)], |_| {
            found = true;
            Ok(())
        })?;
        Ok(found)
    }

    /// What `attempt` makes of `plan`, unless that reads too much or outgrows the memory. It is given a way to allow more work;
    /// `usize::MAX` lifts both bounds. Unless it `needs_all` rows, it may stop early or pass them on.
    pub(super) fn trial<T>(
        &self,
        plan: &Plan,
        needs_all: bool,
        attempt: impl FnOnce(&Evaluator, &dyn Fn(usize)) -> Result<T>,
    ) -> Result<Option<T>> {
        let work_max = self.cluster().thresholds().trial_work;
        if work_max == 0 || self.is_hopeless(plan, needs_all, work_max)? {
            return Ok(None);
        }
        let shards = self.closure.shards.clone();
        let limited = Arc::new(LimitedShards { shards, work: 0.into(), work_max: work_max.into() });
        let closure = self.closure.through(limited.clone());
        let evaluator = Evaluator {
            share: self.share.clone(),
            ..Evaluator::within(&closure, self.budget, self.context.clone())
        };
        match attempt(&evaluator, &|work| limited.allow(work)) {
            Err(Error::Cancelled) if limited.is_used_up() => Ok(None),
            Err(Error::OverLimit(_)) if limited.work_max.load(Relaxed) < usize::MAX => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Whether `plan` must go through all the matches of a first pattern that has too many for a trial.
    fn is_hopeless(&self, mut plan: &[Step], mut needs_all: bool, work_max: usize) -> Result<bool> {
        loop {
            plan = match plan.first() {
                Some(Step::Source(Source::Group { input, .. } | Source::Sort { input, .. })) => {
                    needs_all = true;
                    input
                }
                Some(Step::Source(Source::Slice { input, .. })) => {
                    needs_all = false;
                    input
                }
                Some(Step::Source(Source::Distinct { input, .. })) => input,
                Some(Step::Match(first)) if needs_all && !is_only_counted(first, &plan[1..]) => {
                    let triple = &first.patterns[0].0;
                    let pattern = split::constants(triple);
                    let is_known = (0..3).all(|at| pattern[at].is_some() == triple[at].variable().is_none());
                    let is_measured =
                        is_known && pattern[1].is_some() && split::is_spread(self.closure.layout(), triple);
                    let triples = || {
                        Ok::<_, Error>(
                            self.closure.fetch_estimates(self.context.view, &[pattern])?[0].triples,
                        )
                    };
                    return Ok(is_measured && triples()? > (work_max / 2) as f64);
                }
                _ => return Ok(false),
            };
        }
    }
}

/// Whether `step` and `rest` do no more than count one pattern, for which its matches need not be read.
fn is_only_counted(step: &Match, rest: &[Step]) -> bool {
    step.patterns.len() + step.then.len() == 1
        && !step.aggregated.is_empty()
        && rest.iter().all(|step| step.plans().is_empty())
}

/// Whether its memory grows with the rows that it has passed on.
fn grows_as_it_streams(plan: &[Step]) -> bool {
    match plan.first() {
        Some(Step::Source(Source::Distinct { .. })) => true,
        Some(Step::Source(Source::Slice { input, .. })) => grows_as_it_streams(input),
        _ => false,
    }
}
