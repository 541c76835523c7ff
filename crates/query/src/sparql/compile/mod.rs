//! Turns SPARQL algebra into a [`Plan`].
//!
//! SPARQL is defined bottom-up, but evaluating a part alone may fetch a whole predicate. So each part is given
//! the rows so far wherever that cannot change its meaning, and is hash-joined otherwise. A subquery still
//! starts from the values that it will be joined on. The compiler also tracks which variables some step tells
//! the members of a clique apart by, and decodes only those.

mod conjunction;
mod expression;
mod facts;
mod graph;
mod modifiers;
mod path;
mod search;

use std::collections::{BTreeSet, HashMap, HashSet};

use oxiri::Iri;
use oxrdf::{BlankNode, Variable};
use spargebra::{
    Query,
    algebra::{Expression, GraphPattern, QueryDataset},
    term::{GroundTerm, TermPattern, TriplePattern},
};

use self::{facts::Facts, graph::Active};
use super::{
    algebra::{Part, certain, conjuncts, in_scope, positions, restrictable},
    budget::Budget,
    dataset::Sources,
    plan::{Join, Output, Place, Plan, Program, Source, Step},
    row::{Term, Var},
};
use crate::{Closure, Error, View, error::Result};

const VARIABLES_MAX: usize = 2000;
/// In `VALUES`, this and a label name a blank node of the data, which standard SPARQL cannot.
const STORED_BLANK: &str = "urn:tessera:blank:";

type Vars = BTreeSet<Var>;

/// A dataset that is `given` overrides that of the query.
pub(super) fn compile(
    query: &Query,
    closure: &Closure,
    view: View,
    given: Option<&QueryDataset>,
    budget: &Budget,
) -> Result<Program> {
    let (Query::Select { pattern, base_iri, dataset }
    | Query::Construct { pattern, base_iri, dataset, .. }
    | Query::Describe { pattern, base_iri, dataset }
    | Query::Ask { pattern, base_iri, dataset }) = query;
    let sources = Sources::look_up(given.or(dataset.as_ref()), closure)?;
    let mut parts = Part::Pattern(pattern).descendants();
    let has_graph = parts.any(|(part, _)| matches!(part, Part::Pattern(GraphPattern::Graph { .. })));
    // Changing views costs a fetch of terms, which a query that reads only named graphs is spared.
    let reads_default =
        matches!(query, Query::Describe { .. }) || Part::Pattern(pattern).reads_default_graph();
    let view = if sources.default.is_none() && reads_default { view } else { View::Asserted };
    let changes_view = has_graph && view != View::Asserted;
    let mut compiler = Compiler {
        facts: Facts::gather(pattern, closure, view)?,
        other_facts: changes_view.then(|| Facts::gather(pattern, closure, View::Asserted)).transpose()?,
        active: if sources.default.is_some() { Active::Given } else { Active::View },
        budget,
        base_iri: base_iri.clone(),
        now: oxsdatatypes::DateTime::now(),
        names: Vec::new(),
        numbers: HashMap::new(),
        joins: 0,
    };
    let counted = matches!(query, Query::Select { .. } | Query::Construct { .. });
    let mut line = compiler.alone(pattern, counted, &Vars::new())?;
    let output = match query {
        Query::Ask { .. } => Output::Ask,
        Query::Select { .. } => {
            let mut columns = Vec::new();
            pattern.on_in_scope_variable(|variable| {
                columns.push((variable.clone(), compiler.variable(variable)))
            });
            Output::Select(columns)
        }
        Query::Construct { template, .. } => compiler.construct(template, &mut line),
        Query::Describe { .. } => compiler.describe(&mut line),
    };
    if !matches!(output, Output::Ask) {
        line.decode(line.maybe.clone());
    }
    if compiler.names.len() > VARIABLES_MAX {
        return Err(Error::BadQuery(format!("the query has more than {VARIABLES_MAX} variables")));
    }
    Ok(Program { view, sources, plan: line.steps, output, names: compiler.names })
}

struct Compiler<'a> {
    facts: Facts<'a>,
    /// Those of the other side of `GRAPH`, if the two sides read different views.
    other_facts: Option<Facts<'a>>,
    active: Active,
    budget: &'a Budget<'a>,
    base_iri: Option<Iri<String>>,
    now: oxsdatatypes::DateTime,
    names: Vec<String>,
    numbers: HashMap<String, Var>,
    joins: usize,
}

/// A plan in the making, and what is known of the rows at its end.
#[derive(Default)]
struct Line<'q> {
    steps: Plan,
    /// Whether rows enter it from outside. Otherwise it starts from one empty row.
    driven: bool,
    maybe: Vars,
    certain: Vars,
    /// Variables whose values these steps may decode, or bind to particular terms.
    told_apart: Vars,
    /// Variables that hold no key.
    decoded: Vars,
    /// Variables from outside an EXISTS, which all of its parts are meant to see.
    substituted: Vars,
    /// Variables whose values it starts from, and which the join that it is the other side of provides.
    seeds: Vars,
    /// Filters to apply as soon as their variables are bound for certain.
    pending: Vec<(&'q Expression, Vars)>,
}

impl Line<'_> {
    /// An empty plan for the rows at the end of this one.
    fn branch<'b>(&self) -> Line<'b> {
        Line {
            driven: true,
            maybe: self.maybe.clone(),
            certain: self.certain.clone(),
            substituted: self.substituted.clone(),
            ..Line::default()
        }
    }

    fn is_at_start(&self) -> bool {
        !self.driven && self.steps.is_empty()
    }

    fn decode(&mut self, variables: Vars) {
        let variables = &(&variables & &self.maybe) - &self.decoded;
        if !variables.is_empty() {
            self.steps.push(Step::Decode(variables.iter().copied().collect()));
            self.told_apart.extend(&variables);
            self.decoded.extend(variables);
        }
    }

    /// Notes that the last step may have bound `variables` to keys.
    fn may_bind(&mut self, variables: &Vars) {
        self.decoded = &self.decoded - &(variables - &self.certain);
        self.maybe.extend(variables);
    }

    /// Notes that the last step has bound `variables`, perhaps to keys.
    fn binds(&mut self, variables: Vars) {
        self.may_bind(&variables);
        self.certain.extend(variables);
    }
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
            TermPattern::NamedNode(iri) => Place::Constant(self.facts.constant(iri)),
            TermPattern::Literal(literal) => Place::Constant(self.facts.constant(literal)),
        }
    }

    /// Appends the steps that join the rows of `line` with `pattern`.
    fn append<'q>(&mut self, line: &mut Line<'q>, pattern: &'q GraphPattern) -> Result<()> {
        self.budget.proceed()?;
        if !self.can_drive(line, pattern) {
            let seeds = &self.variables(restrictable(pattern)) & &line.certain;
            let other = self.alone(pattern, true, &seeds)?;
            self.join(line, other, None);
            return self.apply_ready_filters(line);
        }
        match pattern {
            GraphPattern::Filter { expr, inner } => self.filtered(line, inner, Some(expr))?,
            GraphPattern::Extend { inner, variable, expression } => {
                self.append(line, inner)?;
                let variable = self.variable(variable);
                self.bind(line, variable, expression)?;
            }
            GraphPattern::LeftJoin { left, right, expression } => {
                self.append(line, left)?;
                let mut optional = line.branch();
                self.filtered(&mut optional, right, expression.as_ref())?;
                line.decode(optional.told_apart.clone());
                line.steps.push(Step::Optional(optional.steps));
                line.may_bind(&optional.maybe);
                line.told_apart.extend(optional.told_apart);
            }
            GraphPattern::Minus { left, right } => {
                self.append(line, left)?;
                let shared = self.variables(&in_scope(left) & &in_scope(right));
                let mut removed = line.branch();
                if !certain(left).is_disjoint(&certain(right)) {
                    self.append(&mut removed, right)?;
                } else if shared.is_empty() {
                    return Ok(());
                } else {
                    let other = self.alone(right, false, &Vars::new())?;
                    self.join(&mut removed, other, Some(shared));
                }
                line.decode(removed.told_apart);
                line.steps.push(Step::Without(removed.steps));
            }
            GraphPattern::Union { left, right } => {
                let mut branches = [line.branch(), line.branch()];
                for (branch, pattern) in branches.iter_mut().zip([left, right]) {
                    branch.driven = !line.is_at_start();
                    self.append(branch, pattern)?;
                }
                Self::unite(line, branches);
            }
            GraphPattern::Graph { name, inner } => self.graph(line, name, inner)?,
            _ => self.conjunction(line, pattern)?,
        }
        self.apply_ready_filters(line)
    }

    /// Whether `pattern` means the same when it starts from the rows of `line`: it does unless it would look
    /// at a variable of theirs that it does not always bind itself.
    fn can_drive(&mut self, line: &Line, pattern: &GraphPattern) -> bool {
        let (looked_at, inner): (HashSet<&Variable>, _) = match pattern {
            GraphPattern::Bgp { .. }
            | GraphPattern::Path { .. }
            | GraphPattern::Join { .. }
            | GraphPattern::Graph { .. }
            | GraphPattern::Union { .. } => return true,
            GraphPattern::Extend { variable, .. } if line.maybe.contains(&self.variable(variable)) => {
                return false;
            }
            GraphPattern::Filter { expr: expression, inner }
            | GraphPattern::Extend { inner, expression, .. } => {
                (Part::Expression(expression).mentioned(), inner)
            }
            GraphPattern::LeftJoin { left, right, expression } => {
                let tested = expression.iter().flat_map(|test| Part::Expression(test).mentioned());
                (in_scope(right).into_iter().chain(tested).collect(), left)
            }
            GraphPattern::Minus { left, right } => (in_scope(right), left),
            _ => return false,
        };
        let outer = &line.maybe - &line.substituted;
        outer.is_empty() || self.variables(&looked_at - &certain(inner)).is_disjoint(&outer)
    }

    fn unite(line: &mut Line, [left, right]: [Line; 2]) {
        line.may_bind(&(&left.maybe | &right.maybe));
        line.certain = &left.certain & &right.certain;
        line.told_apart.extend(&left.told_apart | &right.told_apart);
        line.steps.push(Step::Union(vec![left.steps, right.steps]));
    }

    /// Appends `pattern`, with each conjunct of `test` at the first point where it can be decided.
    fn filtered<'q>(
        &mut self,
        line: &mut Line<'q>,
        pattern: &'q GraphPattern,
        test: Option<&'q Expression>,
    ) -> Result<()> {
        let tests = test.map(conjuncts).unwrap_or_default();
        let (last, movable): (Vec<_>, Vec<_>) =
            tests.into_iter().partition(|test| Part::Expression(test).is_volatile());
        for &test in &movable {
            let mut needed = self.variables(Part::Expression(test).mentioned());
            // An EXISTS must know its graph.
            needed.extend(self.graph_variable());
            line.pending.push((test, needed));
        }
        self.bind_allowed_terms(line, pattern, &movable);
        self.append(line, pattern)?;
        let left_over =
            line.pending.extract_if(.., |(test, _)| movable.iter().any(|own| std::ptr::eq(*own, *test)));
        let tests: Vec<_> = left_over.map(|(test, _)| test).chain(last).collect();
        tests.into_iter().try_for_each(|test| self.filter(line, test))
    }

    fn apply_ready_filters(&mut self, line: &mut Line) -> Result<()> {
        let ready: Vec<_> =
            line.pending.extract_if(.., |(_, needed)| needed.is_subset(&line.certain)).collect();
        ready.into_iter().try_for_each(|(test, _)| self.filter(line, test))
    }

    /// Appends a join with a plan that does not see the rows of `line`.
    fn join(&mut self, line: &mut Line, other: Line, overlap: Option<Vars>) {
        if line.is_at_start() {
            (line.steps, line.decoded) = (other.steps, other.decoded);
        } else {
            let keys = (&line.certain & &other.certain).into_iter().collect();
            let shared = (&line.maybe & &other.maybe).into_iter().collect();
            let overlap = overlap.map(|variables| variables.into_iter().collect());
            line.steps.push(Step::Join(Join {
                number: self.joins,
                other: other.steps,
                keys,
                seeds: other.seeds.into_iter().collect(),
                shared,
                overlap,
            }));
            line.may_bind(&other.maybe);
            self.joins += 1;
        }
        line.told_apart.extend(&other.told_apart & &other.maybe);
        line.maybe.extend(other.maybe);
        line.certain.extend(other.certain);
    }

    fn values<'q>(&mut self, variables: &[Variable], bindings: &[Vec<Option<GroundTerm>>]) -> Line<'q> {
        let term = |term: &GroundTerm| match term {
            GroundTerm::NamedNode(iri)
                if let Some(Ok(node)) = iri.as_str().strip_prefix(STORED_BLANK).map(BlankNode::new) =>
            {
                Term::new(&node)
            }
            _ => Term::new(&oxrdf::Term::from(term.clone())),
        };
        let rows: Vec<Vec<_>> =
            bindings.iter().map(|row| row.iter().map(|cell| cell.as_ref().map(term)).collect()).collect();
        let variables: Vec<Var> = variables.iter().map(|variable| self.variable(variable)).collect();
        let always = (0..variables.len()).filter(|&column| rows.iter().all(|row| row[column].is_some()));
        let all: Vars = variables.iter().copied().collect();
        Line {
            certain: always.map(|column| variables[column]).collect(),
            steps: vec![Step::Source(Source::Values { variables, rows })],
            maybe: all.clone(),
            told_apart: all.clone(),
            decoded: all,
            ..Line::default()
        }
    }

    fn construct(&mut self, template: &[TriplePattern], line: &mut Line) -> Output {
        let mut fresh = HashMap::<BlankNode, Var>::new();
        let mut place = |term| match term {
            TermPattern::BlankNode(node) => {
                Place::Variable(*fresh.entry(node).or_insert_with(|| self.fresh()))
            }
            term => self.place(&term),
        };
        let template: Vec<_> = template.iter().map(|triple| positions(triple).map(&mut place)).collect();
        Self::keep_only(
            line,
            &template.iter().flatten().filter_map(Place::variable).collect(),
            !fresh.is_empty(),
        );
        Output::Construct { template, fresh: fresh.into_values().collect() }
    }

    /// The description of a resource is the triples that have it as subject.
    fn describe(&mut self, line: &mut Line) -> Output {
        let triple = [(); 3].map(|()| self.fresh());
        line.decode(line.maybe.clone());
        let copy = |&variable: &Var| vec![Step::Bind(triple[0], self.copy(variable))];
        line.steps.push(Step::Union(line.maybe.iter().map(copy).collect()));
        line.steps.push(Step::Filter(self.is_bound(triple[0])));
        line.binds([triple[0]].into());
        Self::keep_only(line, &[triple[0]].into(), false);
        Self::distinct(line);
        self.match_triple(line, triple.map(Place::Variable), 30.0);
        Output::Construct { template: vec![triple.map(Place::Variable)], fresh: Vec::new() }
    }
}
