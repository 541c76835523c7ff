//! Runs a [`Plan`] by pushing batches of rows through its steps.
//!
//! Every step takes a whole batch to the closure at once, and passes on what it has made as soon as that is a
//! batch. Only sorting, grouping, DISTINCT, hash joins and paths keep more, and they charge it to the budget.
//!
//! Invariant: on one version, a plan makes its rows in one order. That order follows from the sizes of batches and pages, so those
//! depend on no LIMIT, no cache, no node's memory and no seed of a hash. [`answer`] keeps that for a query that is spread.

mod answer;
mod compute;
mod ends;
mod exists;
mod graph;
mod group;
mod join;
mod join_table;
mod matching;
mod path;
mod scan_order;
mod seek;
mod service;
mod sources;
mod stages;
mod terms;
mod window;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use hashbrown::{DefaultHashBuilder, HashMap};
use indexmap::{IndexMap, IndexSet};
use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;
use tessera_store::Id;

use self::join_table::JoinTable;
use self::stages::Trial;
pub use self::stages::run_task;
use super::budget::Budget;
use super::dataset::DatasetIds;
use super::plan::{CompiledQuery, Plan, Step};
use super::row::{Row, Var};
use super::shuffle::TaskShare;
use crate::closure::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::stride::Stride;
use crate::{Closure, View};

const BATCH_BYTES: usize = 2 << 20;

/// For tables whose entries are gone through. They keep the order in which those were added.
type OrderedMap<K, V> = IndexMap<K, V, DefaultHashBuilder>;
type OrderedSet<T> = IndexSet<T, DefaultHashBuilder>;

/// Takes the rows that a plan makes.
type Sink<'a> = &'a mut dyn FnMut(Vec<Row>) -> Result<()>;
type TakeRow<'a> = &'a mut dyn FnMut(Row) -> Result<()>;

/// The other sides of the hash joins that have been reached, by their number and the graph that they were run for.
type JoinTables<'a> = HashMap<(usize, Option<Id>), JoinTable<'a>>;

#[derive(Clone)]
pub(super) struct Evaluator<'a> {
    closure: &'a Closure,
    context: QueryContext,
    /// The one graph for which the inside of a `GRAPH` is being run.
    graph: Option<Id>,
    pub budget: &'a Budget<'a>,
    /// Gives a better plan for the whole query, if it can, once the first has outgrown its trial.
    pub plan_again: &'a dyn Fn() -> Result<Option<CompiledQuery>>,
    /// The size of a step's first fetch or batch. It starts small where a LIMIT or an EXISTS may stop early, and grows with the batches.
    wanted_rows: Cell<usize>,
    tables: Rc<RefCell<JoinTables<'a>>>,
    /// For the pattern of each `SERVICE`, and each endpoint that it was sent to.
    services: Rc<RefCell<HashMap<(usize, String), service::Conversation<'a>>>>,
    /// What a hash join hands to the start of its other side.
    seeds: RefCell<Vec<Row>>,
    /// The row of the innermost [`Step::RowByRow`].
    tested: Option<Row>,
    /// Which rows it is for, if it runs a task.
    share: Rc<TaskShare>,
    /// If its plan only lists the solutions of one match: how many of the next ones an OFFSET hides.
    hidden: Option<Rc<Cell<u64>>>,
    /// What bounds its work, if anything does.
    trial: Option<&'a Trial<'a>>,
}

/// What an evaluator must know of its query, beside the plan.
#[derive(Clone, Serialize, Deserialize)]
struct QueryContext {
    view: View,
    /// Its default graph is the active one.
    dataset: DatasetIds,
    /// The number of variables.
    width: usize,
    /// The variables of the answer.
    written: Vec<Var>,
}

impl<'a> Evaluator<'a> {
    pub fn new(closure: &'a Closure, budget: &'a Budget<'a>, program: &CompiledQuery) -> Self {
        let (view, dataset) = (program.view, program.dataset.clone());
        let (width, written) = (program.names.len(), program.output.variables());
        Self::within(closure, budget, QueryContext { view, dataset, width, written })
    }

    fn within(closure: &'a Closure, budget: &'a Budget<'a>, context: QueryContext) -> Self {
        let (wanted_rows, (tables, seeds, share)) = (Cell::new(FETCH_ROWS), Default::default());
        Self {
            closure,
            context,
            graph: None,
            budget,
            wanted_rows,
            tables,
            services: Rc::default(),
            seeds,
            tested: None,
            share,
            plan_again: &|| Ok(None),
            hidden: None,
            trial: None,
        }
    }

    /// The row that binds nothing.
    pub fn unit(&self) -> Row {
        Row::unbound(self.context.width)
    }

    /// Hands `take` every row of a plan that starts from nothing.
    pub fn for_each(&self, plan: &Plan, mut take: impl FnMut(Row) -> Result<()>) -> Result<()> {
        self.run_to_end(plan, &mut |rows| rows.into_iter().try_for_each(&mut take))
    }

    fn run_from_start(&self, plan: &Plan, sink: Sink) -> Result<()> {
        self.run(plan, vec![self.unit()], sink)
    }

    /// The same, if all its rows are needed whatever LIMIT follows.
    fn run_to_end(&self, plan: &Plan, sink: Sink) -> Result<()> {
        self.wanting(FETCH_ROWS, || self.run_from_start(plan, sink))
    }

    fn wanting<T>(&self, rows: usize, work: impl FnOnce() -> T) -> T {
        let outer = self.wanted_rows.replace(rows);
        let result = work();
        self.wanted_rows.set(outer);
        result
    }

    fn run(&self, steps: &[Step], mut rows: Vec<Row>, sink: Sink) -> Result<()> {
        self.budget.proceed()?;
        if rows.is_empty() {
            return Ok(());
        }
        let Some((step, rest)) = steps.split_first() else { return sink(rows) };
        // These hand the very same rows to the next step.
        let keeps_rows = !matches!(step, Step::Forget { .. } | Step::Measure { .. });
        let _in_flight = self.budget.hold(if keeps_rows { rows.iter().map(Row::bytes).sum() } else { 0 })?;
        self.wanted_rows.set(self.wanted_rows.get().max(FETCH_ROWS.min(rows.len() * 4)));
        let next = &mut |rows| self.run(rest, rows, sink);
        let (step, only) = self.unscanned(step);
        match step {
            Step::Scan(_) => unreachable!("no scan is of a scan"),
            Step::Match(matching)
                if self.match_passing((matching, rest), only, &rows, ends::ROWS_SHARE, next)? =>
            {
                Ok(())
            }
            Step::Match(matching) => self.matching(matching, rest, only, None, rows, next),
            Step::Graph(graph) => self.graph(graph, rows, next),
            Step::Path(path) => self.walk(path, rows, next),
            Step::Seek(target, seek) => self.seek(*target, seek, only, rows, next),
            Step::Join(join) => self.join(join, rows, next),
            Step::Union(plans) => plans.iter().try_for_each(|plan| self.run(plan, rows.clone(), next)),
            Step::Optional(plan) => self.optional(plan, rows, next),
            Step::With(plan) | Step::Without(plan) => {
                let mut found = self.extensible(plan, &rows)?.into_iter();
                rows.retain(|_| found.next() == Some(matches!(step, Step::With(_))));
                next(rows)
            }
            Step::RowByRow { plan, reads, joins } => {
                next(self.row_by_row(plan, reads.as_deref(), joins, rows)?)
            }
            Step::Filter(test) => next(self.filter(test, rows)?),
            Step::Unequal(pair, test) => {
                self.decode_alike(pair, rows, &mut |rows| next(self.filter(test, rows)?))
            }
            Step::Bind(variable, value) => next(self.bind(*variable, value, rows)?),
            Step::DecodeAlike(pair) => self.decode_alike(pair, rows, next),
            Step::Decode(variables) => match rest {
                [Step::Filter(test), rest @ ..] if compute::tests_only_keys(test, variables, &rows) => self
                    .decode_passing(variables, Some(&test.formula), rows, &mut |rows| {
                        self.run(rest, rows, sink)
                    }),
                _ => self.decode(variables, rows, next),
            },
            Step::RequireIri(variable) => {
                rows.retain(|row| {
                    row.values[*variable].term().is_some_and(|term| Kind::of(&term.text) == Kind::Iri)
                });
                next(rows)
            }
            Step::Repeat => self.batched(next, |out| {
                rows.iter().try_for_each(|row| {
                    (0..row.count).try_for_each(|_| out.push(Row { count: 1, ..row.clone() }))
                })
            }),
            Step::Forget { variables, counted } => next(self.forget(variables, *counted, rows)?),
            Step::Measure { found, .. } => {
                found.set(rows.iter().fold(found.get(), |sum, row| sum.saturating_add(row.count)));
                next(rows)
            }
            Step::Service(service) => self.service(service, rows, next),
            Step::Source(source) => self.source(source, next),
        }
    }

    /// What `step` does, and in which partitions if not in all.
    fn unscanned<'s>(&self, step: &'s Step) -> (&'s Step, Option<Stride>) {
        if let Step::Scan(inner) = step { (inner, self.share.partition) } else { (step, None) }
    }

    fn optional(&self, plan: &Plan, rows: Vec<Row>, sink: Sink) -> Result<()> {
        self.batched(sink, |out| {
            let mut extended = vec![false; rows.len()];
            self.run(plan, numbered(&rows), &mut |found| {
                found.into_iter().try_for_each(|row| {
                    extended[row.origin] = true;
                    out.push(Row { origin: rows[row.origin].origin, ..row })
                })
            })?;
            rows.into_iter()
                .zip(extended)
                .filter(|(_, extended)| !extended)
                .try_for_each(|(row, _)| out.push(row))
        })
    }

    /// Lets `make` produce rows one by one, and passes them to `sink` in batches.
    fn batched(&self, sink: Sink, make: impl FnOnce(&mut Batcher) -> Result<()>) -> Result<()> {
        let rows_max = self.wanted_rows.get().max(1);
        let mut batcher = Batcher { sink, budget: self.budget, rows: Vec::new(), bytes: 0, rows_max };
        make(&mut batcher)?;
        batcher.flush()
    }
}

struct Batcher<'a> {
    sink: Sink<'a>,
    budget: &'a Budget<'a>,
    rows: Vec<Row>,
    bytes: usize,
    /// Small at first if few rows are wanted.
    rows_max: usize,
}

impl Batcher<'_> {
    fn push(&mut self, row: Row) -> Result<()> {
        self.bytes += row.bytes();
        self.rows.push(row);
        if self.bytes < BATCH_BYTES && self.rows.len() < self.rows_max {
            return self.budget.tick();
        }
        self.rows_max = self.rows_max.saturating_mul(4);
        self.flush()
    }

    fn flush(&mut self) -> Result<()> {
        self.bytes = 0;
        (self.sink)(std::mem::take(&mut self.rows))
    }
}

/// Copies of `rows` that know their position.
fn numbered(rows: &[Row]) -> Vec<Row> {
    rows.iter().enumerate().map(|(origin, row)| Row { origin, ..row.clone() }).collect()
}
