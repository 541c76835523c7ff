//! Attributes a join's work and time to its plans, and then to their rules.

use std::{cell::Cell, mem, time::Instant};

use crate::{execution::Statistics, plan::Plan};

pub(super) struct Costs<'a> {
    /// What has been done since the last change of plan.
    work: &'a Cell<u64>,
    work_before: u64,
    running: Option<(usize, Instant)>,
    /// Each plan's work and seconds.
    by_plan: Vec<(u64, f64)>,
}

impl<'a> Costs<'a> {
    pub fn new(work: &'a Cell<u64>, plans: usize) -> Self {
        Self { work, work_before: 0, running: None, by_plan: vec![(0, 0.0); plans] }
    }

    /// The work of all plans so far.
    #[inline]
    pub fn work(&self) -> u64 {
        self.work_before + self.work.get()
    }

    /// Returns the plan that was running until now.
    pub fn switch_to(&mut self, plan: Option<usize>) -> Option<usize> {
        let now = plan.or(self.running.map(|it| it.0)).map(|_| Instant::now())?;
        let (before, since) = mem::replace(&mut self.running, plan.map(|plan| (plan, now)))?;
        self.work_before += self.work.get();
        self.by_plan[before].0 += self.work.take();
        self.by_plan[before].1 += (now - since).as_secs_f64();
        Some(before)
    }

    /// Rules that share a plan share its costs, by what they have derived.
    pub fn report(self, plans: &[&Plan], statistics: &mut Statistics) {
        for (plan, (work, seconds)) in plans.iter().zip(self.by_plan).filter(|(_, (work, _))| *work > 0) {
            statistics.work += work;
            let derived = |rule: &usize| statistics.rules.get(rule).map_or(0, |rule| rule.derived);
            let mut shares =
                Vec::from_iter(plan.rules.iter().map(|rule| (*rule, derived(rule))).filter(|it| it.1 > 0));
            shares.extend(shares.is_empty().then_some((plan.rules[0], 1)));
            let total = shares.iter().map(|share| share.1).sum::<u64>() as f64;
            for (rule, share) in shares {
                let rule = statistics.rules.entry(rule).or_default();
                rule.work += (work as f64 * share as f64 / total) as u64;
                rule.seconds += seconds * share as f64 / total;
            }
        }
    }
}
