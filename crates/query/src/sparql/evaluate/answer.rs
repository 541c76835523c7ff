//! Gives the rows of a whole query, in one order whatever its LIMIT and OFFSET.
//!
//! One thread finds the first rows soonest, and the cluster finds all of them soonest, but in another order. So an answer is its
//! *head*, which is the rows that a trial finds before it ends, followed by the cluster's rows without those. A LIMIT only stops that
//! early, and an OFFSET only hides its start.

use hashbrown::HashMap;
use tessera_expression::Aggregate as Function;

use super::stages::contains;
use super::window::{Window, listed_match, without_decoding};
use super::{Evaluator, TakeRow};
use crate::Error;
use crate::error::Result;
use crate::sparql::plan::{Place, Plan, Source, Step, is_sorted};
use crate::sparql::row::{Row, Value, Var};

/// Writing a term takes as long as so much reading. A query that reads no more than that is held up by its client, and stays on its
/// one thread.
const WORK_PER_TERM_WRITTEN: usize = 8;
const HEAD_BYTES_MAX: usize = 4 << 20;

/// Whether a second evaluation of a plan has the rows of the first.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Repeatability {
    Same,
    /// They differ in new terms, or in the order within a `GROUP_CONCAT`. So a trial that has found a row goes on to the end.
    OtherTerms,
    /// It calls `RAND`. No order is promised, and the head is dropped.
    OtherRows,
    /// It asks another endpoint, which must not be done twice.
    Never,
}

impl Repeatability {
    pub fn of(plan: &Plan) -> Self {
        let of_step = |step: &Step| match step {
            Step::Service(_) => Self::Never,
            Step::Filter(it) | Step::Bind(_, it) => match it.formula.volatile_function() {
                Some("RAND") => Self::OtherRows,
                Some(_) => Self::OtherTerms,
                None => Self::Same,
            },
            Step::Source(Source::Group { aggregates, .. })
                if aggregates.iter().any(|it| matches!(it.function, Function::GroupConcat { .. })) =>
            {
                Self::OtherTerms
            }
            _ => Self::Same,
        };
        let has = |&kind: &Self| plan.iter().any(|step| contains(step, &|step| of_step(step) == kind));
        [Self::Never, Self::OtherRows, Self::OtherTerms].into_iter().find(has).unwrap_or(Self::Same)
    }
}

impl Evaluator<'_> {
    /// Hands `take` every row of the query's whole plan, with the help of the cluster if there is one and that pays.
    pub(in crate::sparql) fn solutions(
        &self,
        plan: &Plan,
        mut take: impl FnMut(Row) -> Result<()>,
    ) -> Result<()> {
        let (plan, quick, offset, limit) = match &plan[..] {
            [Step::Source(Source::Slice { input, quick, offset, limit })] => {
                (input, quick.as_ref(), *offset, *limit)
            }
            _ => (plan, None, 0, None),
        };
        let (window, mut has_all) = (Window::new(offset, limit), limit == Some(0));
        if has_all {
            return Ok(());
        }
        let ended = self.first_rows(
            plan,
            quick,
            &window,
            limit.map(|limit| limit.saturating_add(offset)),
            &mut |mut row| {
                if window.admits(&mut row) {
                    take(row)?;
                }
                has_all = window.is_full();
                if has_all { Err(Error::Cancelled) } else { Ok(()) }
            },
        );
        if has_all { Ok(()) } else { ended }
    }

    /// Hands `take` the rows of `plan`, until it fails. It must show each to `window`, which may have hidden others before it, and fail
    /// once it has the `wanted` solutions.
    fn first_rows(
        &self,
        plan: &Plan,
        quick: Option<&Plan>,
        window: &Window,
        wanted: Option<usize>,
        take: TakeRow,
    ) -> Result<()> {
        let (repeatability, has_cluster) = (Repeatability::of(plan), self.closure.shards.cluster().is_some());
        if repeatability == Repeatability::Never || quick.is_none() && (!has_cluster || is_scan(plan)) {
            return self.stream(quick.filter(|_| wanted.is_some()).unwrap_or(plan), window, wanted, take);
        }
        let (mut head, mut head_bytes, mut solutions, mut is_final) = (Vec::new(), 0, 0_u64, false);
        let may_stream = quick.is_none() && !grows_as_it_streams(plan);
        // Nothing is hidden from the trial until it is known to be final.
        let own = Window::new(0, None);
        let tried = self.trial(quick.unwrap_or(plan), false, |evaluator| {
            evaluator.stream(quick.unwrap_or(plan), &own, wanted, &mut |mut row| {
                if is_final {
                    return if own.admits(&mut row) { take(row) } else { Ok(()) };
                }
                evaluator.allow(WORK_PER_TERM_WRITTEN * self.context.written.len());
                (head_bytes, solutions) = (head_bytes + row.bytes(), solutions.saturating_add(row.count));
                head.push(row);
                is_final = wanted.is_some_and(|wanted| solutions >= wanted as u64)
                    || repeatability == Repeatability::OtherTerms
                    || may_stream && head_bytes > HEAD_BYTES_MAX;
                match is_final {
                    true => {
                        evaluator.allow(usize::MAX);
                        head.drain(..).try_for_each(&mut *take).map(|()| own.hidden.swap(&window.hidden))
                    }
                    false if head_bytes > HEAD_BYTES_MAX => {
                        Err(Error::OverLimit("the head is full".to_owned()))
                    }
                    false => Ok(()),
                }
            })
        })?;
        if tried.is_some() {
            return head.into_iter().try_for_each(take);
        }
        let (mut given, has_head) = (HashMap::<Vec<Value>, u64>::new(), !head.is_empty());
        for row in head.into_iter().filter(|_| repeatability == Repeatability::Same) {
            let count = given.entry_ref(&row.values[..]).or_default();
            *count = count.saturating_add(row.count);
            take(row)?;
        }
        let mut take_new = |mut row: Row| {
            if let Some(count) = given.get_mut(&row.values) {
                let repeated = row.count.min(*count);
                (*count, row.count) = (*count - repeated, row.count - repeated);
            }
            take(row)
        };
        match has_cluster {
            true => self.spread_whole(plan, if has_head { &own } else { window }, wanted, &mut take_new),
            false => self.stream(plan, &own, wanted, &mut take_new),
        }
    }

    /// The rows of the query's whole `plan`, or of a better one, from the cluster.
    fn spread_whole(&self, plan: &Plan, window: &Window, wanted: Option<usize>, take: TakeRow) -> Result<()> {
        self.cluster().expect_heavy()?;
        let better = (self.plan_again)()?;
        let evaluator =
            better.as_ref().map_or_else(|| self.clone(), |it| Evaluator::new(self.closure, self.budget, it));
        let plan = better.as_ref().map_or(plan, |it| &it.plan);
        let take = &mut |mut row: Row| {
            row.values.resize(self.context.width, Value::Unbound);
            take(row)
        };
        if !is_sorted(plan) || window.hidden.get() == 0 {
            return evaluator.spread(plan.to_vec(), wanted, take);
        }
        let (steps, variables) = without_decoding(plan);
        let mut decode = self.decoder(variables, window, wanted, take);
        let sink = &mut |rows| decode(self.past(window, variables, rows)?);
        self.batched(sink, |out| evaluator.spread(steps.to_vec(), wanted, |row| out.push(row)))
    }

    /// The rows of `plan`, on this thread.
    fn stream(&self, plan: &[Step], window: &Window, wanted: Option<usize>, take: TakeRow) -> Result<()> {
        let (steps, variables) = without_decoding(plan);
        self.run_past(window, steps, variables, &mut self.decoder(variables, window, wanted, take))
    }

    /// Fetches the last terms of rows, at first only for about as many as are `wanted` and not hidden.
    fn decoder(
        &self,
        variables: &[Var],
        window: &Window,
        wanted: Option<usize>,
        take: TakeRow,
    ) -> impl FnMut(Vec<Row>) -> Result<()> {
        let mut portion = wanted.unwrap_or(usize::MAX).saturating_sub(window.hidden.get() as usize).max(1);
        move |mut rows| {
            self.charge_for_terms(variables, &rows);
            while !rows.is_empty() {
                let later = rows.split_off(portion.min(rows.len()));
                self.decode_into(variables, None, std::mem::replace(&mut rows, later), take)?;
                portion = portion.saturating_mul(if rows.is_empty() { 1 } else { 4 });
            }
            Ok(())
        }
    }

    /// Whether the query's whole plan has a row.
    pub(in crate::sparql) fn has_solution(&self, plan: &Plan) -> Result<bool> {
        let alone = |evaluator: &Evaluator| Ok(evaluator.extensible(plan, &[self.unit()])?[0]);
        if self.closure.shards.cluster().is_none() || Repeatability::of(plan) == Repeatability::Never {
            return alone(self);
        }
        if let Some(found) = self.trial(plan, false, alone)? {
            return Ok(found);
        }
        let mut found = false;
        self.spread_whole(plan, &Window::new(0, None), Some(1), &mut |_| {
            found = true;
            Ok(())
        })?;
        Ok(found)
    }
}

/// Whether its memory grows with the rows that it has passed on.
fn grows_as_it_streams(plan: &[Step]) -> bool {
    matches!(plan.first(), Some(Step::Source(Source::Distinct { .. })))
}

/// Whether it writes every match of one pattern, so that other threads could only wait for this one.
fn is_scan(plan: &[Step]) -> bool {
    listed_match(plan).is_some_and(|only| {
        let variables =
            only.patterns[0].0.iter().filter_map(Place::variable).chain(only.scope.variable()).count();
        variables == only.variables().len()
    })
}
