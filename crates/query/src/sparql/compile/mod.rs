//! Turns SPARQL algebra into a [`Plan`].
//!
//! SPARQL is defined bottom-up, but evaluating a part alone may fetch a whole predicate. So each part is given
//! the rows so far wherever that cannot change its meaning, and is hash-joined otherwise. A subquery still
//! starts from the values that it will be joined on. The compiler also tracks which variables some step tells
//! the members of a clique apart by, and decodes only those.

mod atoms;
mod conjunction;
mod cost;
mod expression;
mod facts;
mod graph;
mod leading;
mod modifiers;
mod order;
mod path;
mod proposal;
mod search;
mod service;
mod size;

use std::{
    collections::{BTreeSet, HashMap},
    rc::Rc,
};

use oxiri::Iri;
use oxrdf::{BlankNode, Variable};
use spargebra::{
    Query,
    algebra::{GraphPattern, QueryDataset},
    term::{GroundTerm, TermPattern, TriplePattern},
};

use self::{
    facts::Facts,
    graph::Active,
    size::{Relation, Size},
};
use super::{
    algebra::{Part, positions},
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

/// A dataset that is `given` overrides that of the query. A plan that `is_shown` counts its solutions.
pub(super) fn compile(
    query: &Query,
    closure: &Closure,
    view: View,
    given: Option<&QueryDataset>,
    budget: &Budget,
    is_shown: bool,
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
        facts: Facts::gather(pattern, closure, view, is_shown)?,
        other_facts: changes_view
            .then(|| Facts::gather(pattern, closure, View::Asserted, is_shown))
            .transpose()?,
        active: if sources.default.is_some() { Active::Given } else { Active::View },
        budget,
        base_iri: base_iri.clone(),
        now: oxsdatatypes::DateTime::now(),
        names: Vec::new(),
        numbers: HashMap::new(),
        joins: 0,
        is_shown,
        has_cliques: true,
        relations: HashMap::new(),
        rows_wanted: if matches!(query, Query::Ask { .. }) { 1.0 } else { f64::INFINITY },
    };
    let counted = matches!(query, Query::Select { .. } | Query::Construct { .. });
    let mut line = compiler.alone(pattern, counted, Line::default(), &[])?;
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
    is_shown: bool,
    /// What is expected of the patterns so far, by their address and the number of tests that have moved into them.
    relations: HashMap<(*const GraphPattern, usize), Rc<Relation>>,
    /// After how many rows a LIMIT will stop what is being compiled.
    rows_wanted: f64,
    /// Only a large query finds out that there are none.
    has_cliques: bool,
}

/// A plan in the making, and what is known of the rows at its end.
#[derive(Default)]
struct Line {
    steps: Plan,
    /// Whether rows enter it from outside. Otherwise it starts from one empty row.
    driven: bool,
    /// Whether it is the inside of an OPTIONAL or MINUS whose first join can be shuffled.
    has_leading_join: bool,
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
    size: Size,
    /// How many solutions a LIMIT takes of the ORDER BY that is about to be compiled.
    first: Option<usize>,
    /// What matters of the rows once the pattern that is being appended is done, unless everything does.
    needed: Option<Needed>,
}

#[derive(Clone)]
struct Needed {
    variables: Vars,
    /// Whether it matters how often a solution comes.
    counted: bool,
}

impl Line {
    /// A plan that starts from values for `seeds`, which it is given while it runs.
    fn seeded(seeds: Vars, size: Size) -> Self {
        let steps = vec![Step::Source(Source::Seeds(seeds.iter().copied().collect()))];
        Self { steps, maybe: seeds.clone(), certain: seeds.clone(), seeds, size, ..Self::default() }
    }

    /// An empty plan for the rows at the end of this one.
    fn branch(&self) -> Line {
        Line {
            driven: true,
            maybe: self.maybe.clone(),
            certain: self.certain.clone(),
            substituted: self.substituted.clone(),
            size: self.size.clone(),
            ..Line::default()
        }
    }

    /// Whether a heavy query could shuffle a join that came next, or after some more steps. If not, its table must fit the memory.
    fn can_shuffle(&self, is_next: bool) -> bool {
        !self.driven && self.seeds.is_empty() || self.has_leading_join && is_next && self.steps.is_empty()
    }

    /// A [branch](Self::branch) for an OPTIONAL or MINUS.
    fn clause(&self) -> Line {
        Line { has_leading_join: self.can_shuffle(false), ..self.branch() }
    }

    /// Whether `pattern` must not start from these rows, because it would then call `RAND()` or the like once for each of them.
    /// Inside an EXISTS it has to, since it must see the row that is tested.
    fn must_evaluate_once(&self, pattern: &GraphPattern) -> bool {
        self.substituted.is_empty() && Part::Pattern(pattern).is_volatile()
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

    fn measure(&self, line: &mut Line) {
        let expected = line.size.solutions();
        line.steps.extend(self.is_shown.then(|| Step::Measure { expected, found: 0.into() }));
    }

    fn unite(line: &mut Line, [left, right]: [Line; 2]) {
        line.may_bind(&(&left.maybe | &right.maybe));
        line.certain = &left.certain & &right.certain;
        line.told_apart.extend(&left.told_apart | &right.told_apart);
        line.steps.push(Step::Union(vec![left.steps, right.steps]));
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

    fn values(&mut self, variables: &[Variable], bindings: &[Vec<Option<GroundTerm>>]) -> Line {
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
            size: Size::of(rows.len() as f64, all.clone()),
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
        self.match_triple(line, triple.map(Place::Variable));
        Output::Construct { template: vec![triple.map(Place::Variable)], fresh: Vec::new() }
    }
}
