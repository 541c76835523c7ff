//! SPARQL 1.1 Query over one version, and Update.
//!
//! Text is parsed by `spargebra`, compiled into a plan and evaluated on batches of
//! rows, in which a clique stays one value until something needs to tell its members apart.
//! `tessera_expression` evaluates expressions and `sparesults` writes results.
//!
//! A short query can make those libraries take any amount of time, memory or stack, so a node runs all this in a sandbox.

mod algebra;
mod budget;
mod chance;
mod compile;
mod dataset;
mod describe;
mod evaluate;
mod footprint;
mod new_nodes;
mod parse;
mod plan;
mod prebound;
mod results;
mod row;
pub(crate) mod service;
mod shuffle;
mod transfer;
mod update;
mod update_rows;
mod whole_graphs;

use std::io::Write;

use self::compile::Purpose;
use crate::error::Result;
use crate::{Closure, Error, View};
pub use budget::Limits;
pub use chance::Made;
pub use dataset::Dataset;
pub use evaluate::run_task;
pub use parse::QUERY_BYTES_MAX;
pub use prebound::{Chain, PreboundQuery, SelectedAmount, Solution, is_condition};
pub use results::{Format, ResultKind};
pub use update::{Outline, Step, Update};

/// A query, and what it is to be asked of.
#[derive(Clone, Copy, Debug)]
pub struct Query<'a> {
    /// The query in SPARQL.
    pub text: &'a str,
    /// What relative IRIs in it are relative to.
    pub base_iri: Option<&'a str>,
    /// The default graph, unless a dataset is named.
    pub view: View,
    /// The graphs that the request's parameters name.
    pub dataset: &'a Dataset,
}

impl Query<'_> {
    /// Streams the answer to `out`, in the format that `choose` picks once the shape of the answer is known.
    /// After an error, what was written is no answer.
    pub fn answer<E: From<Error>>(
        self,
        closure: &Closure,
        limits: Limits,
        choose: impl FnOnce(ResultKind) -> std::result::Result<Format, E>,
        out: &mut dyn Write,
    ) -> std::result::Result<(), E> {
        self.answer_counting(closure, limits, choose, (out, &Default::default()))
    }

    /// The same, and counts the solutions or triples as it writes them.
    pub fn answer_counting<E: From<Error>>(
        self,
        closure: &Closure,
        limits: Limits,
        choose: impl FnOnce(ResultKind) -> std::result::Result<Format, E>,
        out: (&mut dyn Write, &std::cell::Cell<u64>),
    ) -> std::result::Result<(), E> {
        let parse::Parsed { query, appearances } = parse::parse(self.text, self.base_iri)?;
        let (budget, closure) = (budget::Budget::new(limits), &closure.within(limits.memory_bytes));
        let format = choose(ResultKind::of(&query))?;
        let given = self.dataset.given();
        let compile =
            |purpose: Purpose| compile::compile(&query, closure, self.view, given.as_ref(), &budget, purpose);
        let mut program = compile(Purpose::Run)?;
        if let plan::QueryForm::Select(columns) = &mut program.output {
            for (column, _) in columns.iter_mut() {
                *column = oxrdf::Variable::new_unchecked(parse::decode_name(column.as_str()));
            }
            if let Some(names) = appearances {
                columns
                    .sort_by_cached_key(|(column, _)| names.iter().position(|name| name == column.as_str()));
            }
        }
        let plan_again = || {
            // Which rows a subquery's slice takes follows from its plan.
            let is_alike = |other: &plan::CompiledQuery| {
                !matches!(other.plan[..], [plan::Step::Source(plan::Source::Slice { .. })])
                    && other.output.variables() == program.output.variables()
                    && other.sorted_as_terms == program.sorted_as_terms
            };
            Ok(Some(compile(Purpose::Replace(&program))?).filter(is_alike))
        };
        let mut evaluator = evaluate::Evaluator::new(closure, &budget, &program);
        evaluator.plan_again = &plan_again;
        Ok(results::write(&evaluator, &program, format, out)?)
    }

    /// How the query is evaluated, for a person to read.
    pub fn plan(self, closure: &Closure, limits: Limits, detail: PlanDetail) -> Result<String> {
        let query = parse::parse(self.text, self.base_iri)?.query;
        let (budget, closure) = (budget::Budget::new(limits), &closure.within(limits.memory_bytes));
        let program = compile::compile(
            &query,
            closure,
            self.view,
            self.dataset.given().as_ref(),
            &budget,
            Purpose::Show,
        )?;
        if detail == PlanDetail::Expected {
            return Ok(program.describe(false));
        }
        let evaluator = evaluate::Evaluator::new(closure, &budget, &program);
        match program.output {
            plan::QueryForm::Ask => drop(evaluator.extensible(&program.plan, &[evaluator.unit()])?),
            _ => evaluator.for_each(&program.plan, |_| Ok(()))?,
        }
        Ok(program.describe(true))
    }
}

/// Which numbers of solutions a plan is shown with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum PlanDetail {
    /// Those that the planner expects.
    Expected,
    /// Also those that are found when it is run, on one thread.
    Found,
}
