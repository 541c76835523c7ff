//! What a task does: it reads its share of earlier stages' output, runs its plan, and writes its own.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::error::Result;
use crate::sparql::budget::{Budget, Limits};
use crate::sparql::evaluate::group::{Groups, PartialGroup};
use crate::sparql::evaluate::join_table::bucket;
use crate::sparql::evaluate::sources::sort_key;
use crate::sparql::evaluate::{Evaluator, QueryContext, Sink};
use crate::sparql::plan::{Aggregate, Direction, Plan, Shuffled};
use crate::sparql::row::{Row, Var};
use crate::sparql::shuffle;
use crate::sparql::shuffle::{ShuffleRun, ShuffleWriter, TaskShare, bucket_of};
use crate::{Closure, Cluster, Stage, Task};

/// A merge holds at least one block of each sorted run, and more if it can, since each fetch is a round trip.
const SORTED_BLOCKS_PER_STATE: usize = 512;
const SORTED_BLOCKS_AT_ONCE_MAX: usize = 32;

/// What each task of a stage writes.
#[derive(Serialize, Deserialize)]
pub(super) enum Work {
    /// Rows, so that those with the same `keys` meet. If `join`, a term also meets the rest of its clique.
    Rows { plan: Plan, keys: Vec<Var>, join: bool },
    /// Sorted runs.
    Sorted { plan: Plan, keys: Vec<(Var, Direction)>, needed: Option<usize> },
    /// Partial aggregates, so that those of a group meet, and values for DISTINCT aggregates, so that equal ones meet.
    Partials { plan: Plan, keys: Vec<Var>, aggregates: Vec<Aggregate> },
    /// Partial aggregates alone, from the first input, which has both.
    Deduplicated { aggregates: Vec<Aggregate> },
    /// The records of the first input, [regrouped](ShuffleWriter::regroup).
    Regrouped,
}

impl Work {
    /// Rows that need not meet any others.
    pub fn all_rows(plan: Plan) -> Self {
        Self::Rows { plan, keys: Vec::new(), join: false }
    }
}

/// Does one task of a [`Stage`], given the stage's plan and the task's share. Returns its output.
pub fn run_task(closure: &Closure, limits: Limits, plan: &[u8], share: &[u8]) -> Result<Vec<u8>> {
    let (context, work): (QueryContext, Work) = postcard::from_bytes(plan).expect("the plan of a stage");
    let (budget, closure) = (Budget::new(limits), closure.within(limits.memory_bytes));
    let evaluator = Evaluator::within(&closure, &budget, context);
    let (number, share): (usize, _) = postcard::from_bytes(share).expect("the share of a task");
    let runs = evaluator.for_share(share).work(&work, evaluator.cluster().thresholds().reply_bytes)?;
    Ok(encode(&(number, runs)).into_vec())
}

fn encode(value: &impl Serialize) -> ByteBuf {
    postcard::to_stdvec(value).expect("plain data").into()
}

impl<'a> Evaluator<'a> {
    pub(in crate::sparql::evaluate) fn cluster(&self) -> &'a dyn Cluster {
        self.closure.shards.cluster().expect("a query is spread only if there is a cluster")
    }

    /// The most that a task should hold of groups, or of the table of a join. It shapes the order of rows, so it is the same on every node.
    pub(super) fn state_bytes(&self) -> usize {
        self.cluster().thresholds().state_bytes
    }

    pub(super) fn for_share(&self, share: TaskShare) -> Self {
        Self { share: Rc::new(share), tables: Rc::default(), ..self.clone() }
    }

    /// Has the cluster do `work` for each of `shares`, and hands `take` each task's output, in the order of the shares.
    pub(super) fn run_stage(
        &self,
        work: &Work,
        shares: &[TaskShare],
        mut take: impl FnMut(Vec<ShuffleRun>) -> Result<()>,
    ) -> Result<()> {
        let tasks = shares
            .iter()
            .enumerate()
            .map(|it| Task { partition: it.1.partition.map(|it| it.first), share: encode(&it) });
        self.cluster().start(Stage { plan: encode(&(&self.context, work)), tasks: tasks.collect() })?;
        let mut early = BTreeMap::new();
        for wanted in 0..shares.len() {
            while !early.contains_key(&wanted) {
                let (number, runs): (usize, _) =
                    postcard::from_bytes(&self.cluster().next()?).expect("the output of a task");
                early.insert(number, runs);
            }
            take(early.remove(&wanted).expect("an output that has come"))?;
        }
        Ok(())
    }

    /// Does `work` for this evaluator's share. Of its output, `kept_bytes` need not be spilled.
    pub(super) fn work(&self, work: &Work, kept_bytes: usize) -> Result<Vec<ShuffleRun>> {
        let state_bytes = self.state_bytes();
        let mut out = ShuffleWriter::new(self.cluster(), kept_bytes);
        let end_run = |out: &mut ShuffleWriter| out.end_run().and_then(|()| out.limit_index(state_bytes / 2));
        let write = |out: &mut ShuffleWriter, partials: &mut dyn Iterator<Item = PartialGroup>| {
            partials.for_each(|partial| out.push(bucket_of(partial.meets_by()), &partial));
            end_run(out)
        };
        match work {
            Work::Rows { plan, keys, join } => self.run_to_end(plan, &mut |mut rows| {
                self.look_up(if *join { keys } else { &[] }, &mut rows)?;
                for row in &rows {
                    let own_keys = keys.iter().map(|&key| &row.values[key]);
                    out.push(if *join { bucket_of(&bucket(row, keys)) } else { bucket_of(own_keys) }, row);
                }
                if out.bytes > state_bytes / 4 { end_run(&mut out) } else { Ok(()) }
            })?,
            Work::Sorted { plan, keys, needed } => {
                // Where sorted runs end makes no difference to the order.
                let state_bytes = (4 * state_bytes).min(self.budget.memory_bytes() / 6);
                self.sort_in_runs(plan, keys, *needed, state_bytes, &mut |rows| {
                    let block_bytes = state_bytes.div_ceil(SORTED_BLOCKS_PER_STATE);
                    rows.for_each(|row| out.push((out.bytes / block_bytes) as u32, &row));
                    out.end_run()
                })?;
                return out.finish();
            }
            Work::Partials { plan, keys, aggregates } => {
                let mut groups = Groups::partial(self, aggregates)?;
                if keys.is_empty() && !aggregates.is_empty() {
                    groups.add_empty()?;
                }
                if !(keys.is_empty() && self.fold_ends(plan, aggregates, &mut groups)?) {
                    self.run_to_end(plan, &mut |rows| {
                        groups.add(keys, &rows)?;
                        if groups.bytes() > state_bytes {
                            write(&mut out, &mut groups.drain())
                        } else {
                            Ok(())
                        }
                    })?;
                }
                write(&mut out, &mut groups.drain())?;
            }
            Work::Deduplicated { aggregates } => write(&mut out, &mut self.merged(aggregates)?.drain())?,
            Work::Regrouped => out.regroup(self.share.inputs[0].clone())?,
        }
        out.limit_index(state_bytes / 16)?;
        out.finish()
    }

    pub(in crate::sparql::evaluate) fn shuffled(&self, input: &Shuffled, sink: Sink) -> Result<()> {
        match input {
            Shuffled::Rows(input) => self.rows(&self.share.inputs[*input], sink),
            Shuffled::Groups { keys, aggregates } => self.merged(aggregates)?.finish(keys, sink),
            Shuffled::Sorted(keys) => self.merge_sorted(self.share.inputs[0].clone(), keys, sink),
            Shuffled::Gathered { plan, shares } => {
                self.run_stage(&Work::all_rows(plan.clone()), shares, |runs| self.rows(&runs, sink))
            }
        }
    }

    fn rows(&self, runs: &[ShuffleRun], sink: Sink) -> Result<()> {
        self.batched(sink, |out| {
            shuffle::read(self.cluster(), runs, |rows| rows.into_iter().try_for_each(|row| out.push(row)))
        })
    }

    fn merged<'g>(&'g self, aggregates: &'g [Aggregate]) -> Result<Groups<'g, 'a>> {
        let mut groups = Groups::whole(self, aggregates)?;
        shuffle::read(self.cluster(), &self.share.inputs[0], |partials| groups.merge(partials))?;
        Ok(groups)
    }

    fn merge_sorted(&self, mut runs: Vec<ShuffleRun>, keys: &[(Var, Direction)], sink: Sink) -> Result<()> {
        let next_blocks =
            |run: &mut ShuffleRun, count: usize| run.take_before(run.blocks().front()?.bucket + count as u32);
        // A LIMIT may need no more than these.
        let first_blocks = Vec::from_iter(runs.iter_mut().filter_map(|run| next_blocks(run, 1)));
        let round_bytes = first_blocks.iter().map(ShuffleRun::bytes).sum::<usize>().max(1);
        let blocks_at_once =
            (self.budget.memory_bytes() / 4 / round_bytes).clamp(1, SORTED_BLOCKS_AT_ONCE_MAX);
        let _held = self.budget.hold((blocks_at_once + 1) * round_bytes)?;
        // For each run, what has been fetched and how far that has been read.
        let fetched = shuffle::fetch(self.cluster(), &first_blocks)?;
        let mut blocks = Vec::from_iter(fetched.into_iter().map(|bytes| (bytes, 0)));
        let mut next_row = |position: usize| {
            let (block, start) = &mut blocks[position];
            if *start == block.len() {
                let Some(next) = next_blocks(&mut runs[position], blocks_at_once) else { return Ok(None) };
                (*block, *start) = (shuffle::fetch(self.cluster(), &[next])?.remove(0), 0);
            }
            let mut rest = &block[*start..];
            let row: Row = shuffle::decode(&mut rest);
            *start = block.len() - rest.len();
            Ok::<_, crate::Error>(Some(row))
        };
        let mut heads = (0..first_blocks.len()).map(&mut next_row).collect::<Result<Vec<_>>>()?;
        let place = |head: &Option<Row>, position| Some(Reverse((sort_key(head.as_ref()?, keys), position)));
        let mut order = BinaryHeap::from_iter(heads.iter().zip(0..).filter_map(|(head, at)| place(head, at)));
        self.batched(sink, |out| {
            while let Some(mut least) = order.peek_mut() {
                let Reverse((_, position)) = *least;
                let row = std::mem::replace(&mut heads[position], next_row(position)?);
                match place(&heads[position], position) {
                    Some(next) => *least = next,
                    None => drop(PeekMut::pop(least)),
                }
                out.push(row.expect("the head of a run that has not ended"))?;
            }
            Ok(())
        })
    }
}
