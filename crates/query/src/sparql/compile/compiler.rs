//! What is known while one query is compiled, and the numbers of its variables. Each kind of pattern adds its methods in a
//! module of its own.

use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;

use oxiri::Iri;
use oxrdf::{BlankNode, Variable};
use spargebra::algebra::GraphPattern;
use spargebra::term::{GroundTerm, TermPattern, TriplePattern};

use super::builder::PlanBuilder;
use super::cardinality::{Cardinality, CostEstimate};
use super::statistics::Statistics;
use crate::request::counts::{Aliases, CliqueRanges};
use crate::request::search::Scope;
use crate::sparql::algebra::{STORED_BLANK, positions};
use crate::sparql::budget::Budget;
use crate::sparql::plan::{Join, Place, QueryForm, Source, Step};
use crate::sparql::row::{Term, Var, Vars};

pub(super) struct Compiler<'a> {
    pub statistics: Statistics<'a>,
    /// Those of the other side of `GRAPH`, if the two sides read different views.
    pub other_statistics: Option<Statistics<'a>>,
    /// What the triple patterns that are being compiled match.
    pub active: Scope,
    pub budget: &'a Budget<'a>,
    pub base_iri: Option<Iri<String>>,
    pub now: oxsdatatypes::DateTime,
    pub names: Vec<String>,
    pub numbers: HashMap<String, Var>,
    pub joins: usize,
    pub is_shown: bool,
    pub is_sampling: bool,
    pub sorted_as_terms: Vars,
    /// If the query has a `SERVICE`: the variables whose values make no difference outside the part that binds them.
    pub unobserved: Vars,
    pub joined_with_tags: super::tags::Joined,
    /// What is expected of the patterns so far, by their address and the number of tests that have moved into them.
    pub relations: HashMap<(*const GraphPattern, usize), Rc<CostEstimate>>,
    /// Whether a LIMIT may stop what is being compiled. Its size has no say, since the order of rows follows from the plan.
    pub wants_first_rows: bool,
    /// Whether that has ruled out a hash join.
    pub has_refused_table: Cell<bool>,
    /// What is known of the closure's cliques. Only for a large query is it worth asking.
    pub cliques: Option<&'a (Aliases, CliqueRanges)>,
    /// Whether some join is expected to cost much, and no LIMIT will cut it short.
    pub is_heavy: bool,
}

impl<'a> Compiler<'a> {
    pub fn named(&mut self, name: String) -> Var {
        *self.numbers.entry(name).or_insert_with_key(|name| {
            self.names.push(name.clone());
            self.names.len() - 1
        })
    }

    pub fn variable(&mut self, variable: &Variable) -> Var {
        self.named(variable.to_string())
    }

    pub fn variables<'v>(&mut self, variables: impl IntoIterator<Item = &'v Variable>) -> Vars {
        variables.into_iter().map(|variable| self.variable(variable)).collect()
    }

    /// A variable that the query does not have.
    pub fn fresh(&mut self) -> Var {
        self.named(format!("#{}", self.names.len()))
    }

    pub fn place(&mut self, term: &TermPattern) -> Place {
        match term {
            TermPattern::Variable(variable) => Place::Variable(self.variable(variable)),
            TermPattern::BlankNode(node) => Place::Variable(self.named(node.to_string())),
            TermPattern::NamedNode(iri) => Place::Constant(self.statistics.constant(iri)),
            TermPattern::Literal(literal) => Place::Constant(self.statistics.constant(literal)),
        }
    }

    pub fn measure(&self, plan: &mut PlanBuilder) {
        let expected = plan.size.solutions();
        plan.steps.extend(self.is_shown.then(|| Step::Measure { expected, found: 0.into() }));
    }

    /// Appends a join with a plan that does not see the rows of `plan`.
    pub fn join(&mut self, plan: &mut PlanBuilder, other: PlanBuilder, overlap: Option<Vars>) {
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

    pub fn values(&mut self, variables: &[Variable], bindings: &[Vec<Option<GroundTerm>>]) -> PlanBuilder {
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

    pub fn table(&mut self, variables: &[Variable], rows: Vec<Vec<Option<Term>>>) -> PlanBuilder {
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

    pub fn construct(&mut self, template: &[TriplePattern]) -> QueryForm {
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
    pub fn describe(&mut self, plan: &mut PlanBuilder) -> QueryForm {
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
