//! Turns SPARQL algebra into a [`Plan`](super::plan::Plan).
//!
//! SPARQL is defined bottom-up, but evaluating a part alone may fetch a whole predicate. So each part is given
//! the rows so far wherever that cannot change its meaning, and is hash-joined otherwise. A subquery still
//! starts from the values that it will be joined on. A variable holds a key, which stands for a whole clique, until
//! some step needs its terms. The compiler tracks which do, and decodes only those.

mod atoms;
mod builder;
mod cardinality;
mod caseless;
mod compiler;
mod conjunction;
mod cost;
mod estimate;
mod exists;
mod expression;
mod graph;
mod labels;
mod modifiers;
mod order;
mod path;
mod proposal;
mod rewrite;
mod sample;
mod search;
mod service;
mod statistics;
pub(super) mod tags;
mod top_k;

use std::collections::HashMap;

use spargebra::Query;
use spargebra::algebra::{GraphPattern, QueryDataset};

use self::builder::PlanBuilder;
use self::compiler::Compiler;
pub(super) use self::rewrite::parts_mut;
use self::statistics::Statistics;
use super::algebra::Subtree;
use super::budget::Budget;
use super::dataset::DatasetIds;
use super::evaluate::Evaluator;
use super::plan::{CompiledQuery, QueryForm};
use super::row::Vars;
use crate::error::Result;
use crate::request::search::Scope;
use crate::{Closure, Error, View};

const VARIABLES_MAX: usize = 2000;

/// What a plan is for.
#[derive(Clone, Copy)]
pub(super) enum Purpose<'a> {
    Run,
    /// It counts its solutions.
    Show,
    /// To find the solutions of one that has outgrown its trial, before its LIMIT and OFFSET.
    /// Its joins are [checked](sample) against the data.
    Replace(&'a CompiledQuery),
}

/// Rewrites `pattern`, and says whether its joins with language tags had to be made caseless. Unless an `earlier` plan has settled that,
/// the data is put the [question](tags::Joined::question) by `ask`.
fn prepare(
    pattern: &GraphPattern,
    earlier: Option<&CompiledQuery>,
    ask: impl Fn(GraphPattern) -> Result<()>,
) -> Result<(GraphPattern, tags::Joined, bool)> {
    let prepared = |is_caseless: bool| {
        let mut pattern = pattern.clone();
        if is_caseless {
            tags::ignore_case_in_joins(&mut pattern);
        }
        let (joined, _) = tags::follow_tags(&mut pattern);
        let pattern = rewrite::rewritten(pattern);
        joined.question(&pattern).filter(|_| earlier.is_none()).map_or(Ok(()), &ask)?;
        Ok((pattern, joined, is_caseless))
    };
    match prepared(earlier.is_some_and(|it| it.has_caseless_joins)) {
        Err(Error::BadQuery(_)) => prepared(true),
        outcome => outcome,
    }
}

/// A dataset that is `given` overrides that of the query.
pub(super) fn compile(
    query: &Query,
    closure: &Closure,
    view: View,
    given: Option<&QueryDataset>,
    budget: &Budget,
    purpose: Purpose,
) -> Result<CompiledQuery> {
    let is_shown = matches!(purpose, Purpose::Show);
    let earlier = if let Purpose::Replace(earlier) = purpose { Some(earlier) } else { None };
    let (Query::Select { pattern, base_iri, dataset }
    | Query::Construct { pattern, base_iri, dataset, .. }
    | Query::Describe { pattern, base_iri, dataset }
    | Query::Ask { pattern, base_iri, dataset }) = query;
    labels::check_searches(pattern)?;
    let ask = |pattern| {
        let question = Query::Ask { pattern, base_iri: None, dataset: dataset.clone() };
        let program = compile(&question, closure, view, given, budget, Purpose::Run)?;
        let evaluator = Evaluator::new(closure, budget, &program);
        evaluator.extensible(&program.plan, &[evaluator.unit()]).map(drop)
    };
    let (mut pattern, joined_with_tags, has_caseless_joins) = prepare(pattern, earlier, ask)?;
    if let Query::Construct { template, .. } = query {
        modifiers::project_for(template, &mut pattern);
    }
    let pattern = &pattern;
    let dataset = DatasetIds::look_up(given.or(dataset.as_ref()), closure)?;
    let mut parts = Subtree::Pattern(pattern).descendants();
    let has_graph = parts.any(|(part, _)| matches!(part, Subtree::Pattern(GraphPattern::Graph { .. })));
    // Changing views costs a fetch of terms, which a query that reads only named graphs is spared.
    let reads_default =
        matches!(query, Query::Describe { .. }) || Subtree::Pattern(pattern).reads_default_graph();
    let view = if dataset.default.is_none() && reads_default { view } else { View::Asserted };
    let changes_view = has_graph && view != View::Asserted;
    let mut compiler = Compiler {
        statistics: Statistics::gather(pattern, closure, view, is_shown)?,
        other_statistics: changes_view
            .then(|| Statistics::gather(pattern, closure, View::Asserted, is_shown))
            .transpose()?,
        active: if dataset.default.is_some() { Scope::Graphs } else { Scope::View },
        budget,
        base_iri: base_iri.clone(),
        now: earlier.map_or_else(oxsdatatypes::DateTime::now, |earlier| earlier.now),
        is_sampling: earlier.is_some(),
        sorted_as_terms: Vars::new(),
        unobserved: Vars::new(),
        joined_with_tags,
        names: Vec::new(),
        numbers: HashMap::new(),
        joins: 0,
        is_shown,
        cliques: None,
        is_heavy: false,
        relations: HashMap::new(),
        wants_first_rows: matches!(query, Query::Ask { .. }),
        has_refused_table: false.into(),
    };
    // Ties are broken in the order of the variables, which must not depend on the plans that are considered.
    compiler.variables(Subtree::Pattern(pattern).mentioned());
    if Subtree::Pattern(pattern).has_service() {
        compiler.unobserved =
            compiler.variables(service::unobserved(pattern, !matches!(query, Query::Ask { .. })));
    }
    let mut plan = match query {
        Query::Select { .. } | Query::Construct { .. } => compiler.whole(pattern)?,
        Query::Ask { .. } | Query::Describe { .. } => {
            compiler.alone(pattern, false, PlanBuilder::default(), &[])?
        }
    };
    let output = match query {
        Query::Ask { .. } => QueryForm::Ask,
        Query::Select { .. } => {
            let mut columns = Vec::new();
            pattern.on_in_scope_variable(|variable| {
                columns.push((variable.clone(), compiler.variable(variable)))
            });
            QueryForm::Select(columns)
        }
        Query::Construct { template, .. } => compiler.construct(template),
        Query::Describe { .. } => compiler.describe(&mut plan),
    };
    if !matches!(output, QueryForm::Ask) {
        plan.decode(plan.maybe.clone());
    }
    if compiler.names.len() > VARIABLES_MAX {
        return Err(Error::BadQuery(format!("the query has more than {VARIABLES_MAX} variables")));
    }
    if let Some(cluster) = closure.shards.cluster().filter(|_| compiler.is_heavy && !is_shown) {
        cluster.expect_heavy()?;
    }
    let Compiler { names, now, sorted_as_terms, .. } = compiler;
    Ok(CompiledQuery {
        view,
        dataset,
        plan: plan.steps,
        output,
        names,
        now,
        sorted_as_terms,
        has_caseless_joins,
    })
}
