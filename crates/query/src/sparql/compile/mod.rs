//! Turns SPARQL algebra into a [`Plan`](super::plan::Plan).
//!
//! SPARQL is defined bottom-up, but evaluating a part alone may fetch a whole predicate. So each part is given
//! the rows so far wherever that cannot change its meaning, and is hash-joined otherwise. A subquery still
//! starts from the values that it will be joined on. A variable holds a key, which stands for a whole clique, until
//! some step needs its terms. The compiler tracks which do, and decodes only those.

mod atoms;
mod builder;
mod cardinality;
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
mod top_k;

use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;

use oxiri::Iri;
use oxrdf::{BlankNode, Variable};
use spargebra::Query;
use spargebra::algebra::{GraphPattern, QueryDataset};
use spargebra::term::{GroundTerm, TermPattern, TriplePattern};

use self::builder::PlanBuilder;
use self::cardinality::{Cardinality, CostEstimate};
pub(super) use self::rewrite::parts_mut;
use self::statistics::Statistics;
use super::algebra::{Subtree, positions};
use super::budget::Budget;
use super::dataset::DatasetIds;
use super::plan::{CompiledQuery, Join, Place, QueryForm, Source, Step};
use super::row::{Term, Var, Vars};
use crate::error::Result;
use crate::request::counts::{Aliases, CliqueRanges};
use crate::request::search::Scope;
use crate::{Closure, Error, View};

const VARIABLES_MAX: usize = 2000;
/// In `VALUES`, this and a label name a blank node of the data, which standard SPARQL cannot.
pub(super) const STORED_BLANK: &str = "urn:tessera:blank:";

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
    let mut pattern = rewrite::rewritten(pattern);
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
    Ok(CompiledQuery { view, dataset, plan: plan.steps, output, names, now, sorted_as_terms })
}

struct Compiler<'a> {
    statistics: Statistics<'a>,
    /// Those of the other side of `GRAPH`, if the two sides read different views.
    other_statistics: Option<Statistics<'a>>,
    /// What the triple patterns that are being compiled match.
    active: Scope,
    budget: &'a Budget<'a>,
    base_iri: Option<Iri<String>>,
    now: oxsdatatypes::DateTime,
    names: Vec<String>,
    numbers: HashMap<String, Var>,
    joins: usize,
    is_shown: bool,
    is_sampling: bool,
    sorted_as_terms: Vars,
    /// What is expected of the patterns so far, by their address and the number of tests that have moved into them.
    relations: HashMap<(*const GraphPattern, usize), Rc<CostEstimate>>,
    /// Whether a LIMIT may stop what is being compiled. Its size has no say, since the order of rows follows from the plan.
    wants_first_rows: bool,
    /// Whether that has ruled out a hash join.
    has_refused_table: Cell<bool>,
    /// What is known of the closure's cliques. Only for a large query is it worth asking.
    cliques: Option<&'a (Aliases, CliqueRanges)>,
    /// Whether some join is expected to cost much, and no LIMIT will cut it short.
    is_heavy: bool,
}

impl<'a> Compiler<'a> {
    fn named(&mut self, name: String) -> Var {
        *self.numbers.entry(name).or_insert_with_key(|name| {
            self.names.push(name.clone());
            self.names.len() - 1
        })
    }

    fn variable(&mut self, variable: &Variable) -> Var {
        self.named(variable.to_string())
    }

    fn variables<'v>(&mut self, variables: impl IntoIterator<Item = &'v Variable>) -> Vars {
        variables.into_iter().map(|variable| self.variable(variable)).collect()
    }

    /// A variable that the query does not have.
    fn fresh(&mut self) -> Var {
        self.named(format!("#{}", self.names.len()))
    }

    fn place(&mut self, term: &TermPattern) -> Place {
        match term {
            TermPattern::Variable(variable) => Place::Variable(self.variable(variable)),
            TermPattern::BlankNode(node) => Place::Variable(self.named(node.to_string())),
            TermPattern::NamedNode(iri) => Place::Constant(self.statistics.constant(iri)),
            TermPattern::Literal(literal) => Place::Constant(self.statistics.constant(literal)),
        }
    }

    fn measure(&self, plan: &mut PlanBuilder) {
        let expected = plan.size.solutions();
        plan.steps.extend(self.is_shown.then(|| Step::Measure { expected, found: 0.into() }));
    }

    /// Appends a join with a plan that does not see the rows of `plan`.
    fn join(&mut self, plan: &mut PlanBuilder, other: PlanBuilder, overlap: Option<Vars>) {
        if plan.is_at_start() {
            (plan.steps, plan.decoded) = (other.steps, other.decoded);
        } else {
            let keys = (&plan.certain & &other.certain).into_iter().collect();
            let shared = (&plan.maybe & &other.maybe).into_iter().collect();
            let overlap = overlap.map(|variables| variables.into_iter().collect());
            plan.steps.push(Step::Join(Join {
                number: self.joins,
                other: other.steps,
                keys,
                seeds: other.seeds.into_iter().collect(),
                shared,
                overlap,
            }));
            plan.may_bind(&other.maybe);
            self.joins += 1;
        }
        plan.maybe_decoded.extend(&other.maybe_decoded & &other.maybe);
        plan.maybe.extend(other.maybe);
        plan.certain.extend(other.certain);
    }

    fn values(&mut self, variables: &[Variable], bindings: &[Vec<Option<GroundTerm>>]) -> PlanBuilder {
        let term = |term: &GroundTerm| match term {
            GroundTerm::NamedNode(iri)
                if let Some(Ok(node)) = iri.as_str().strip_prefix(STORED_BLANK).map(BlankNode::new) =>
            {
                Term::new(&node)
            }
            _ => Term::new(&oxrdf::Term::from(term.clone())),
        };
        let rows = bindings.iter().map(|row| row.iter().map(|cell| cell.as_ref().map(term)).collect());
        self.table(variables, rows.collect())
    }

    fn table(&mut self, variables: &[Variable], rows: Vec<Vec<Option<Term>>>) -> PlanBuilder {
        let variables: Vec<Var> = variables.iter().map(|variable| self.variable(variable)).collect();
        let always = (0..variables.len()).filter(|&column| rows.iter().all(|row| row[column].is_some()));
        let all: Vars = variables.iter().copied().collect();
        PlanBuilder {
            size: Cardinality::of(rows.len() as f64, all.clone()),
            certain: always.map(|column| variables[column]).collect(),
            steps: vec![Step::Source(Source::Values { variables, rows })],
            maybe: all.clone(),
            maybe_decoded: all.clone(),
            decoded: all,
            ..PlanBuilder::default()
        }
    }

    fn construct(&mut self, template: &[TriplePattern]) -> QueryForm {
        let mut fresh = HashMap::<BlankNode, Var>::new();
        let mut place = |term| match term {
            TermPattern::BlankNode(node) => {
                Place::Variable(*fresh.entry(node).or_insert_with(|| self.fresh()))
            }
            term => self.place(&term),
        };
        let template: Vec<_> = template.iter().map(|triple| positions(triple).map(&mut place)).collect();
        QueryForm::Construct { template, fresh: fresh.into_values().collect() }
    }

    /// The description of a resource is the triples that have it as subject.
    fn describe(&mut self, plan: &mut PlanBuilder) -> QueryForm {
        let triple = [(); 3].map(|()| self.fresh());
        plan.decode(plan.maybe.clone());
        let copy = |&variable: &Var| vec![Step::Bind(triple[0], self.copy(variable))];
        plan.steps.push(Step::Union(plan.maybe.iter().map(copy).collect()));
        plan.steps.push(Step::Filter(self.is_bound(triple[0])));
        plan.binds([triple[0]].into());
        plan.keep_only(&[triple[0]].into(), false);
        plan.distinct();
        self.match_triple(plan, triple.map(Place::Variable));
        QueryForm::Construct { template: vec![triple.map(Place::Variable)], fresh: Vec::new() }
    }
}
