//! Cuts a plan into stages, and runs each before it decides on the next. So it knows how large their outputs really are.
//!
//! Rows stay with the task that first matched them for as long as they can. A task looks up what it needs of other partitions, as
//! any reader does. Rows are shuffled only where equal ones must meet, or if a single task would have many.

use std::cell::RefCell;
use std::mem::take;

use super::split;
use super::task::Work;
use crate::Thresholds;
use crate::error::Result;
use crate::request::stride::Stride;
use crate::sparql::budget::Reservation;
use crate::sparql::evaluate::Evaluator;
use crate::sparql::plan::{Aggregate, Direction, Plan, Shuffled, Source, Step, is_sorted};
use crate::sparql::row::{Row, Var};
use crate::sparql::shuffle;
use crate::sparql::shuffle::{ShuffleRun, TaskShare};

/// The copies of a table that every task gets take together at most this many times [`Thresholds::share_bytes`].
const BROADCAST_SHARES: usize = 128;
/// The node that was asked keeps its own output in memory if it is no larger than so many replies.
const KEPT_REPLIES: usize = 128;
/// The shares of a stage may list one part of a run for so many of [`Thresholds::state_bytes`]. Each takes about twice that.
const STATE_BYTES_PER_PART: usize = 64;
/// Each of them gets a part of every run.
const REGROUPING_TASKS: usize = 32;

/// A stage that has not been run, and can still take more steps.
struct Pipeline {
    plan: Plan,
    /// If there is just one, it is run on the node that was asked.
    shares: Vec<TaskShare>,
    /// Whether its rows come in an order that matters.
    is_sorted: bool,
}

impl Pipeline {
    fn single(plan: Plan) -> Self {
        Self { plan, shares: vec![TaskShare::default()], is_sorted: false }
    }

    fn reading(input: Shuffled, shares: Vec<TaskShare>) -> Self {
        Self { plan: vec![Step::Source(Source::Shuffled(input))], shares, is_sorted: false }
    }

    /// A single task that reads `runs`.
    fn of_rows(runs: Vec<ShuffleRun>) -> Self {
        Self::reading(Shuffled::Rows(0), vec![TaskShare { partition: None, inputs: vec![runs] }])
    }

    fn is_single(&self) -> bool {
        self.shares.len() == 1
    }

    /// The same rows, on the node that was asked.
    fn gathered(self) -> Self {
        let Self { plan, shares, .. } = self;
        match shares.len() {
            1 => Self { plan, shares, ..self },
            _ => Self::reading(Shuffled::Gathered { plan, shares }, vec![TaskShare::default()]),
        }
    }

    /// Makes its plan the input of a source, in each task.
    fn within(self, source: impl FnOnce(Plan) -> Source) -> Self {
        Self { plan: vec![Step::Source(source(self.plan))], ..self }
    }
}

struct StagePlanner<'c, 'a> {
    evaluator: &'c Evaluator<'a>,
    thresholds: Thresholds,
    partitions: usize,
    /// For the runs that the stages have made.
    held: RefCell<Reservation<'a>>,
}

impl Evaluator<'_> {
    /// Hands `take` the rows of `plan` up to a `limit`, which makes no difference to their order. The whole cluster works on them.
    pub(in crate::sparql::evaluate) fn spread(
        &self,
        plan: Plan,
        limit: Option<usize>,
        take: impl FnMut(Row) -> Result<()>,
    ) -> Result<()> {
        self.cluster().expect_heavy()?;
        let (thresholds, partitions) = (self.cluster().thresholds(), self.closure.layout().partitions);
        let planner =
            StagePlanner { evaluator: self, thresholds, partitions, held: self.budget.hold(0)?.into() };
        let Pipeline { plan, mut shares, .. } = planner.slice(plan, 0, limit)?;
        self.for_share(shares.remove(0)).for_each(&plan, take)
    }
}

impl StagePlanner<'_, '_> {
    /// Runs all the stages of `plan` but the last. Only the first `wanted` of its rows matter.
    fn cut(&self, mut plan: Plan, wanted: Option<usize>) -> Result<Pipeline> {
        let Some(Step::Source(_)) = plan.first() else {
            return self.extend(Pipeline::single(Plan::new()), plan);
        };
        let Step::Source(source) = plan.remove(0) else { unreachable!("it has just been seen") };
        let keeps_rows = plan.iter().all(|step| matches!(step, Step::Decode(_) | Step::Repeat));
        let mut pipeline = match source {
            Source::Group { input, keys, aggregates } => {
                self.group(self.cut(input, None)?, keys, aggregates)?
            }
            Source::Distinct { input, variables } => {
                self.distinct(input, variables, wanted.filter(|_| keeps_rows))?
            }
            Source::Sort { input, keys, needed } => self.sort(self.cut(input, None)?, keys, needed)?,
            Source::Slice { input, offset, limit, .. } if is_sorted(&input) => {
                self.slice(input, offset, limit)?
            }
            // Tasks would find other rows first than one thread does.
            slice @ Source::Slice { .. } => Pipeline::single(vec![Step::Source(slice)]),
            given => return self.extend(Pipeline::single(vec![Step::Source(given)]), plan),
        };
        // What follows a few groups or the top ten is most often small.
        if pipeline.is_single() && plan.iter().any(|step| split::by_partition(step).is_some()) {
            pipeline = self.materialize(pipeline)?;
            let whole = Vec::from_iter(pipeline.plan.iter().chain(&plan).cloned());
            if let Some(done) = self.try_alone(whole, pipeline.shares[0].clone())? {
                return Ok(done);
            }
        }
        self.extend(pipeline, plan)
    }

    fn extend(&self, pipeline: Pipeline, steps: Plan) -> Result<Pipeline> {
        steps.into_iter().try_fold(pipeline, |pipeline, step| self.append(pipeline, step))
    }

    fn append(&self, mut pipeline: Pipeline, mut step: Step) -> Result<Pipeline> {
        if let Step::Union(branches) = &mut step
            && pipeline.plan.is_empty()
            && !branches.iter().all(|branch| branch.iter().all(split::is_rowwise_with_table))
        {
            return self.unite(take(branches));
        }
        let layout = self.evaluator.closure.layout();
        let (is_rowwise, must_run_once) = (split::is_rowwise_with_table(&step), split::must_run_once(&step));
        let (is_costly, is_inner_join) = (split::is_costly(&step), matches!(step, Step::Join(_)));
        match split::leading_join(&mut step) {
            Some(join) if join.seeds.is_empty() && is_rowwise => {
                let input;
                (pipeline, input) = self.join(pipeline, take(&mut join.other), &join.keys, is_inner_join)?;
                join.other = vec![Step::Source(Source::Shuffled(Shuffled::Rows(input)))];
            }
            // The subquery is then evaluated for each of its seeds by just one task.
            Some(join) if !join.seeds.is_empty() && !is_rowwise && !must_run_once => {
                let rows =
                    self.run(pipeline, |plan| Work::Rows { plan, keys: join.seeds.clone(), join: true })?;
                pipeline = Pipeline::reading(Shuffled::Rows(0), self.assign_buckets(vec![rows], 0));
            }
            _ if !is_rowwise => pipeline = pipeline.gathered(),
            _ if pipeline.is_single() && !pipeline.is_sorted && is_costly => {
                if let Step::Match(matching) = &mut step {
                    pipeline.plan.extend(split::take_narrow_start(layout, matching).map(Step::Match));
                }
                (pipeline, step) = self.share_out(pipeline, step)?;
            }
            _ => {}
        }
        pipeline.plan.push(step);
        Ok(pipeline)
    }

    /// For branches that start from nothing, and have stages of their own.
    fn unite(&self, branches: Vec<Plan>) -> Result<Pipeline> {
        let mut runs = Vec::new();
        for branch in branches {
            runs.extend(self.scattered(self.cut_unless_small(branch)?)?);
        }
        Ok(Pipeline::reading(Shuffled::Rows(0), self.assign_buckets(vec![runs], self.thresholds.share_bytes)))
    }

    /// Has many tasks do `step` for the rows of a single one: each for some of the rows, or else in some partitions.
    fn share_out(&self, mut pipeline: Pipeline, step: Step) -> Result<(Pipeline, Step)> {
        if !pipeline.plan.is_empty() {
            let runs = self.scattered(pipeline)?;
            let rows: usize =
                runs.iter().flat_map(ShuffleRun::blocks).map(|block| block.records as usize).sum();
            if rows >= self.partitions {
                let tasks = self.tasks_for(split::expected_rows(&step).max(rows));
                let shares = self.deal_buckets(vec![runs], tasks, 0);
                return Ok((Pipeline::reading(Shuffled::Rows(0), shares), step));
            }
            pipeline = Pipeline::of_rows(runs);
        }
        let layout = self.evaluator.closure.layout();
        let is_narrow = matches!(&step, Step::Match(it) if !split::is_spread(layout, &it.patterns[0].0));
        let Some(scan) = split::by_partition(&step).filter(|_| !is_narrow) else {
            return Ok((pipeline, step));
        };
        let tasks = self.tasks_for(split::expected_rows(&step));
        let share = |first| TaskShare {
            partition: Some(Stride { first, step: tasks }),
            ..pipeline.shares[0].clone()
        };
        Ok((Pipeline { shares: (0..tasks).map(share).collect(), ..pipeline }, scan))
    }

    /// With fewer tasks than partitions, a task reads most of its rows from other nodes. That pays while they are few.
    fn tasks_for(&self, rows: usize) -> usize {
        let Thresholds { task_rows, tasks_min, .. } = self.thresholds;
        let partitions_each = (task_rows * self.partitions / rows.max(1)).min(self.partitions / tasks_min);
        self.partitions.div_ceil(partitions_each.max(1))
    }

    /// Gives each task the rows of `other` that its own can join: all if they are few, and otherwise both sides are shuffled.
    /// Also returns which input they are.
    fn join(
        &self,
        mut left: Pipeline,
        other: Plan,
        keys: &[Var],
        is_inner: bool,
    ) -> Result<(Pipeline, usize)> {
        let by_keys = |plan| Work::Rows { plan, keys: keys.to_vec(), join: true };
        let table = self.run(self.cut_unless_small(other)?, by_keys)?;
        let (bytes, least) =
            (table.iter().map(ShuffleRun::table_bytes).sum::<usize>(), self.thresholds.share_bytes);
        if keys.is_empty()
            || (bytes <= self.evaluator.state_bytes()
                && bytes * left.shares.len() <= least * BROADCAST_SHARES)
        {
            let input = left.shares[0].inputs.len();
            left.shares.iter_mut().for_each(|share| share.inputs.push(table.clone()));
            return Ok((left, input));
        }
        let mut shares = self.assign_buckets(vec![self.run(left, by_keys)?, table], least);
        if is_inner {
            shares = shares.into_iter().flat_map(|share| self.with_smaller_tables(share)).collect();
        }
        Ok((Pipeline::reading(Shuffled::Rows(0), shares), 1))
    }

    /// A common key can make a share's table larger than the memory. Each part of it is then joined with all the share's rows.
    fn with_smaller_tables(&self, mut share: TaskShare) -> Vec<TaskShare> {
        let (mut parts, mut bytes) = (vec![Vec::new()], 0);
        for run in share.inputs.pop().expect("a table") {
            if bytes > 0 && bytes + run.table_bytes() > 2 * self.evaluator.state_bytes() {
                parts.push(Vec::new());
                bytes = 0;
            }
            bytes += run.table_bytes();
            parts.last_mut().expect("a part").push(run);
        }
        let with_table = |part| TaskShare { inputs: vec![share.inputs[0].clone(), part], ..share };
        parts.into_iter().map(with_table).collect()
    }

    fn group(&self, rows: Pipeline, keys: Vec<Var>, aggregates: Vec<Aggregate>) -> Result<Pipeline> {
        let work = |plan| Work::Partials { plan, keys: keys.clone(), aggregates: aggregates.clone() };
        let mut shares = self.assign_buckets(vec![self.run(rows, work)?], self.thresholds.share_bytes);
        if shares.len() > 1 && aggregates.iter().any(|aggregate| aggregate.distinct) {
            let values = Pipeline { shares, ..Pipeline::single(Plan::new()) };
            let partials = self.run(values, |_| Work::Deduplicated { aggregates: aggregates.clone() })?;
            shares = self.assign_buckets(vec![partials], self.thresholds.share_bytes);
        }
        Ok(Pipeline::reading(Shuffled::Groups { keys, aggregates }, shares))
    }

    fn distinct(&self, mut input: Plan, variables: Vec<Var>, wanted: Option<usize>) -> Result<Pipeline> {
        // Sorting by what is kept can as well come last, when there are fewer rows.
        if let [Step::Source(Source::Sort { input: unsorted, keys, needed: None }), rest @ ..] =
            &mut input[..]
            && keys.iter().all(|(key, _)| variables.contains(key))
            && rest.iter().all(|step| matches!(step, Step::Forget { .. } | Step::Decode(_)))
        {
            unsorted.extend_from_slice(rest);
            return self.sort(self.distinct(take(unsorted), variables, None)?, take(keys), wanted);
        }
        let rows = self.cut(input, None)?;
        match rows.is_sorted {
            true => Ok(rows.within(|input| Source::Distinct { input, variables })),
            false => self.group(rows, variables, Vec::new()),
        }
    }

    fn slice(&self, input: Plan, offset: usize, limit: Option<usize>) -> Result<Pipeline> {
        let wanted = limit.map(|limit| limit.saturating_add(offset));
        let mut rows = self.cut(input, wanted)?;
        if !rows.is_single() {
            rows = rows.within(|input| Source::Slice { input, quick: None, offset: 0, limit: wanted });
        }
        Ok(rows.gathered().within(|input| Source::Slice { input, quick: None, offset, limit }))
    }

    fn sort(&self, rows: Pipeline, keys: Vec<(Var, Direction)>, needed: Option<usize>) -> Result<Pipeline> {
        let runs = self.run(rows, |plan| Work::Sorted { plan, keys: keys.clone(), needed })?;
        let share = TaskShare { partition: None, inputs: vec![runs] };
        Ok(Pipeline { is_sorted: true, ..Pipeline::reading(Shuffled::Sorted(keys), vec![share]) })
    }

    /// Runs a single task, so that its rows can be read more than once.
    fn materialize(&self, pipeline: Pipeline) -> Result<Pipeline> {
        self.run(pipeline, Work::all_rows).map(Pipeline::of_rows)
    }

    /// Runs `pipeline`, and spreads its rows evenly over the buckets.
    fn scattered(&self, pipeline: Pipeline) -> Result<Vec<ShuffleRun>> {
        self.run(pipeline, |plan| Work::Rows {
            plan,
            keys: (0..self.evaluator.context.width).collect(),
            join: false,
        })
    }

    fn cut_unless_small(&self, plan: Plan) -> Result<Pipeline> {
        self.try_alone(plan.clone(), TaskShare::default())?.map_or_else(|| self.cut(plan, None), Ok)
    }

    /// The rows of `plan`, if it passes a trial.
    fn try_alone(&self, plan: Plan, share: TaskShare) -> Result<Option<Pipeline>> {
        let work = Work::all_rows(plan.clone());
        let runs = self
            .evaluator
            .for_share(share)
            .trial(&plan, true, |alone| alone.work(&work, self.thresholds.reply_bytes * KEPT_REPLIES))?;
        Ok(runs.map(Pipeline::of_rows))
    }

    /// Runs `pipeline` as a stage whose tasks do the `work` for its plan.
    fn run(
        &self,
        Pipeline { plan, shares, .. }: Pipeline,
        work: impl FnOnce(Plan) -> Work,
    ) -> Result<Vec<ShuffleRun>> {
        let work = work(plan);
        let mut runs = self.run_tasks(&work, shares)?;
        let bytes: usize = runs.iter().map(ShuffleRun::table_bytes).sum();
        let readers = bytes / self.thresholds.share_bytes;
        let parts = |readers: usize| runs.iter().map(|run| run.blocks().len().min(readers)).sum::<usize>();
        let parts_max = (self.thresholds.state_bytes / STATE_BYTES_PER_PART).max(2 * parts(REGROUPING_TASKS));
        if parts(readers) > parts_max && !matches!(work, Work::Sorted { .. }) {
            runs = self.run_tasks(&Work::Regrouped, by_buckets(vec![runs], bytes / REGROUPING_TASKS))?;
        }
        self.held.borrow_mut().grow(runs.iter().map(ShuffleRun::own_bytes).sum())?;
        Ok(runs)
    }

    fn run_tasks(&self, work: &Work, mut shares: Vec<TaskShare>) -> Result<Vec<ShuffleRun>> {
        let (mut held, mut all) = (self.evaluator.budget.hold(0)?, Vec::new());
        let mut keep = |runs: Vec<ShuffleRun>| {
            held.grow(runs.iter().map(ShuffleRun::own_bytes).sum())?;
            all.extend(runs);
            Ok(())
        };
        match shares.len() {
            1 => keep(
                self.evaluator
                    .for_share(shares.remove(0))
                    .work(work, self.thresholds.reply_bytes * KEPT_REPLIES)?,
            )?,
            _ => self.evaluator.run_stage(work, &shares, keep)?,
        }
        Ok(all)
    }

    /// Shares that each have the same buckets of all `inputs`: one for each partition, unless they would be too large, or smaller
    /// than `bytes_min`.
    fn assign_buckets(&self, inputs: Vec<Vec<ShuffleRun>>, bytes_min: usize) -> Vec<TaskShare> {
        self.deal_buckets(inputs, self.partitions, bytes_min)
    }

    fn deal_buckets(&self, inputs: Vec<Vec<ShuffleRun>>, tasks: usize, bytes_min: usize) -> Vec<TaskShare> {
        let even = inputs.iter().flatten().map(ShuffleRun::table_bytes).sum::<usize>() / tasks;
        by_buckets(inputs, even.max(bytes_min).min(self.evaluator.state_bytes()))
    }
}

/// Shares that each have the same buckets of all `inputs`, for a table of about so many `bytes`.
fn by_buckets(mut inputs: Vec<Vec<ShuffleRun>>, bytes: usize) -> Vec<TaskShare> {
    let ends = shuffle::range_ends(inputs.iter().flatten(), bytes);
    let share = |end| {
        let part =
            |runs: &mut Vec<ShuffleRun>| runs.iter_mut().filter_map(|run| run.take_before(end)).collect();
        TaskShare { partition: None, inputs: inputs.iter_mut().map(part).collect() }
    };
    ends.into_iter().map(share).collect()
}
