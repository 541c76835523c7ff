//! Tries a plan on one thread, with a bound on what it may read and hold. What a query will cost cannot be told from its text.
//!
//! Invariant: on one version, the trial of a plan always ends at the same row. So a request that a cache may spare neither counts
//! nor is refused. The evaluator charges for terms instead, wherever they come from.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashSet;
use tessera_store::Id;

use crate::error::Result;
use crate::sparql::evaluate::Evaluator;
use crate::sparql::plan::{Match, Plan, Source, Step};
use crate::{Closure, Cluster, Error, Reply, Request, Shards, Thresholds, Upstream, View};

/// Half of what the smallest node has for a query.
const MEMORY_BYTES: usize = 16 << 20;
/// Up to so many times a trial's work, one thread is about as quick as the stages.
const NEARLY: usize = 3;
/// So many rows are expected only of a pattern that has not been measured.
const GUESSED_ROWS: f64 = 1e9;

/// A trial that is under way.
pub(in crate::sparql::evaluate) struct Trial<'a> {
    meter: Arc<LimitedShards>,
    unmetered: &'a Closure,
}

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

    fn is_lifted(&self) -> bool {
        self.work_max.load(Relaxed) == usize::MAX
    }
}

impl Shards for LimitedShards {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>> {
        let is_metered = |(_, request): &(usize, Request)| match request {
            // The members of cliques are searched for in that view.
            Request::Search(page) => page.search.view != View::Stored,
            // The owners already share the long ones among their cores, and send back little.
            Request::Totals(_) | Request::Ends(_) => !request.is_long(),
            _ => matches!(request, Request::Quads(_) | Request::Literals(_)),
        };
        if !requests.iter().any(is_metered) {
            return self.shards.ask(requests);
        }
        let replies = self.shards.ask(requests)?;
        let work =
            |reply: &Reply| if let Reply::Totals(page) = reply { page.totals.len() } else { reply.work() };
        let work_before = self.work.fetch_add(replies.iter().map(work).sum(), Relaxed);
        // The first rows may yet be written, which raises the limit.
        let is_spared = work_before < self.work_max.load(Relaxed) / 4;
        if self.is_used_up() && !is_spared { Err(Error::Cancelled) } else { Ok(replies) }
    }

    fn upstream(&self) -> Option<&dyn Upstream> {
        self.shards.upstream()
    }

    fn cluster(&self) -> Option<&dyn Cluster> {
        self.shards.cluster()
    }
}

impl<'a> Evaluator<'a> {
    /// For what is cached, but read like a pattern.
    pub(in crate::sparql::evaluate) fn unmetered(&self) -> &'a Closure {
        self.trial.map_or(self.closure, |trial| trial.unmetered)
    }

    /// Counts the distinct `keys` as work, if this is a trial.
    pub(in crate::sparql::evaluate) fn charge(&self, keys: impl Iterator<Item = Id>) {
        self.charge_with(|| HashSet::<Id>::from_iter(keys).len());
    }

    pub(in crate::sparql::evaluate) fn charge_with(&self, work: impl FnOnce() -> usize) {
        if let Some(Trial { meter, .. }) = self.trial.filter(|trial| !trial.meter.is_lifted()) {
            meter.work.fetch_add(work(), Relaxed);
        }
    }

    /// Lets a trial do more `work`. With `usize::MAX` it is no longer bounded in any way.
    pub(in crate::sparql::evaluate) fn allow(&self, work: usize) {
        let Some(Trial { meter, .. }) = self.trial else { return };
        meter.work_max.store(meter.work_max.load(Relaxed).saturating_add(work), Relaxed);
        if meter.is_lifted() {
            self.budget.allow_only(usize::MAX);
        }
    }

    /// What `attempt` makes of `plan`, unless that reads or holds too much. Unless it `needs_all` rows, it may stop early or pass
    /// them on.
    pub(in crate::sparql::evaluate) fn trial<T>(
        &self,
        plan: &Plan,
        needs_all: bool,
        attempt: impl FnOnce(&Evaluator) -> Result<T>,
    ) -> Result<Option<T>> {
        let work_max =
            self.closure.shards.cluster().map_or(Thresholds::USUAL, Cluster::thresholds).trial_work;
        // A join that is expected to come near the bound is given room to end, since the stages would find all its rows again.
        let work_max = match outlook(plan, needs_all, work_max) {
            Outlook::Near(work) if work_max > 0 => work_max + 3 * work,
            Outlook::Unknown if work_max > 0 => work_max,
            _ => return Ok(None),
        };
        let shards = self.closure.shards.clone();
        let meter = Arc::new(LimitedShards { shards, work: 0.into(), work_max: work_max.into() });
        let (closure, trial) =
            (self.closure.through(meter.clone()), Trial { meter, unmetered: self.closure });
        let evaluator = Evaluator {
            share: self.share.clone(),
            trial: Some(&trial),
            ..Evaluator::within(&closure, self.budget, self.context.clone())
        };
        self.budget.allow_only(MEMORY_BYTES);
        let outcome = attempt(&evaluator);
        self.budget.allow_only(usize::MAX);
        match outcome {
            Err(Error::Cancelled) if trial.meter.is_used_up() => Ok(None),
            Err(Error::OverLimit(_)) if !trial.meter.is_lifted() => Ok(None),
            outcome => outcome.map(Some),
        }
    }
}

/// What the estimates say of a trial.
enum Outlook {
    /// It takes about so much work, for which the stages would hardly be quicker.
    Near(usize),
    /// It must go through far more matches than it may.
    Hopeless,
    Unknown,
}

fn outlook(mut plan: &[Step], mut needs_all: bool, work_max: usize) -> Outlook {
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
            Some(Step::Graph(graph)) if plan[1..].iter().all(|step| step.plans().is_empty()) => &graph.plan,
            Some(Step::Match(first)) if is_only_counted(first, &plan[1..]) => return Outlook::Unknown,
            _ => break,
        };
    }
    // Tasks share the reading of one large pattern well.
    let begins_large = matches!(plan, [Step::Match(it), ..] if ((work_max / 2) as f64..GUESSED_ROWS).contains(&it.patterns[0].1));
    match expected_work(plan) as usize {
        work if work <= NEARLY * work_max && !begins_large => Outlook::Near(work),
        _ if needs_all => Outlook::Hopeless,
        _ => Outlook::Unknown,
    }
}

/// A look-up and an entry for each solution of each pattern, as far as there are estimates.
fn expected_work(plan: &[Step]) -> f64 {
    let of_step = |step: &Step| {
        let own = if let Step::Match(it) = step {
            it.patterns.iter().filter(|it| it.1 < GUESSED_ROWS).map(|it| 2.0 * it.1).sum()
        } else {
            0.0
        };
        own + step.plans().into_iter().map(|inner| expected_work(inner)).sum::<f64>()
    };
    plan.iter().map(of_step).sum()
}

/// Whether `step` and `rest` do no more than count one pattern, for which its matches need not be read.
fn is_only_counted(step: &Match, rest: &[Step]) -> bool {
    step.patterns.len() + step.then.len() == 1
        && !step.aggregated.is_empty()
        && rest.iter().all(|step| step.plans().is_empty())
}
