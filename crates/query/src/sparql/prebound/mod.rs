//! Queries in which some variables are *pre-bound*, as SHACL defines that (its appendix A).
//!
//! The standard evaluates a query once for each row of values, which it joins to each basic pattern. Here a whole table of rows is
//! joined in their place. Every solution then carries its row, so solutions of different rows never meet, and one evaluation serves all.
//! Only a `LIMIT` or an `OFFSET` would count across rows, so such a query is given one row at a time.

mod aliases;
mod amounts;
mod reads;

use std::mem::take;

use indexmap::IndexMap;
use oxrdf::{NamedNode, Term, Variable};
use spargebra::Query;
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::GroundTerm;

pub use self::amounts::{SelectedAmount, is_condition};
pub use self::reads::Chain;
use super::algebra::{SEARCH, STORED_BLANK, Subtree, has_predicate, to_be_renamed};
use super::budget::{Budget, Limits};
use super::chance::stop_clock;
use super::compile::{Purpose, compile, parts_mut};
use super::evaluate::Evaluator;
use super::parse::{has_nested_star, parse};
use super::plan::QueryForm;
use crate::error::Result;
use crate::{Closure, Error, View};

/// The variables that a solution binds, each with its value.
pub type Solution = Vec<(Variable, Term)>;

/// A `SELECT` or an `ASK`, and which of its variables are pre-bound.
#[derive(Clone, Debug)]
pub struct PreboundQuery {
    pattern: GraphPattern,
    base_iri: Option<oxiri::Iri<String>>,
    prebound: Vec<Variable>,
    amounts: Vec<SelectedAmount>,
    /// Whether it is an `ASK`. Its solutions are then the rows for which it is true.
    pub is_ask: bool,
}

impl PreboundQuery {
    /// Refuses what SHACL forbids in such a query, and what names graphs.
    pub fn parse(text: &str, prebound: &[&str]) -> Result<Self> {
        let prebound = Vec::from_iter(prebound.iter().copied().map(Variable::new_unchecked));
        let refuse = |what: &str| Err(Error::BadQuery(format!("it may not have {what}")));
        let (pattern, base_iri, is_ask) = match parse(text, None)?.query {
            Query::Select { pattern, base_iri, dataset: None } => (pattern, base_iri, false),
            Query::Ask { pattern, base_iri, dataset: None } => {
                let inner = match pattern {
                    GraphPattern::Project { inner, .. } => inner,
                    other => other.into(),
                };
                (GraphPattern::Project { inner, variables: prebound.clone() }, base_iri, true)
            }
            _ => return refuse("FROM, CONSTRUCT or DESCRIBE"),
        };
        let mut query = Self { pattern, base_iri, prebound, amounts: Vec::new(), is_ask };
        select_too(&mut query.pattern, &query.prebound);
        if has_nested_star(text) {
            return refuse("SELECT * in a subquery");
        }
        if let Some(what) = query.parts().find_map(|part| query.forbidden(part)) {
            return refuse(&what);
        }
        query.amounts = match &mut query.pattern {
            GraphPattern::Distinct { inner } => amounts::select_conditions(inner),
            whole => amounts::select_conditions(whole),
        };
        Ok(query)
    }

    /// The count or sum that it selects under this name. If it has any, its solutions also have the [conditions](is_condition) that hold.
    pub fn amount(&self, name: &Variable) -> Option<&SelectedAmount> {
        self.amounts.iter().find(|it| it.names.contains(name))
    }

    fn parts(&self) -> impl Iterator<Item = Subtree<'_>> {
        Subtree::Pattern(&self.pattern).descendants().map(|(part, _)| part)
    }

    fn forbidden(&self, part: Subtree) -> Option<String> {
        let Subtree::Pattern(pattern) = part else { return None };
        Some(match pattern {
            GraphPattern::Minus { .. } => "MINUS: write FILTER NOT EXISTS".into(),
            GraphPattern::Values { .. } => "VALUES: write FILTER with IN".into(),
            GraphPattern::Service { .. } => "SERVICE".into(),
            GraphPattern::Graph { .. } => "GRAPH, since the data graph is the union of all graphs".into(),
            GraphPattern::Extend { variable, .. } if self.prebound.contains(variable) => {
                format!("AS {variable}")
            }
            GraphPattern::Project { variables, .. } => {
                format!(
                    "a subquery that does not select {}",
                    self.prebound.iter().find(|it| !variables.contains(it))?
                )
            }
            GraphPattern::Group { variables, .. } if variables.is_empty() => {
                format!("an aggregate without GROUP BY {}", self.prebound[0])
            }
            _ => return None,
        })
    }

    /// The pre-bound variables, in the order of a row.
    pub fn prebound(&self) -> &[Variable] {
        &self.prebound
    }

    /// The query to evaluate on the canonical form, where any name of a thing is to stand for it. `rename` is shown each IRI that does so, and gives
    /// it its canonical name. The last pre-bound variables are for these `parameters`, and a row must have the canonical names of those too.
    #[must_use]
    pub fn with_aliases(&self, parameters: &[Term], mut rename: impl FnMut(&mut NamedNode)) -> Self {
        let iris =
            self.prebound.iter().rev().zip(parameters.iter().rev()).filter_map(
                |(variable, term)| match term {
                    Term::NamedNode(iri) => Some((variable.clone(), iri.clone())),
                    _ => None,
                },
            );
        Self { pattern: aliases::resolved(&self.pattern, iris.collect(), &mut rename), ..self.clone() }
    }

    /// Whether it looks for the canonical name of an IRI that it has computed, and so may depend on any clique.
    pub fn computes_aliases(&self) -> bool {
        self.parts().any(|it| matches!(it, Subtree::Expression(it) if to_be_renamed(it).is_some()))
    }

    /// Whether it uses the variable of this name.
    pub fn mentions(&self, name: &str) -> bool {
        Subtree::Pattern(&self.pattern).mentioned().iter().any(|it| it.as_str() == name)
    }

    /// Whether it gives this variable a value by chance.
    pub fn draws(&self, name: &Variable) -> bool {
        self.parts().any(|part| match part {
            Subtree::Pattern(GraphPattern::Extend { variable, expression, .. }) => {
                variable == name && Subtree::Expression(expression).is_volatile()
            }
            _ => false,
        })
    }

    /// Whether it calls `NOW`.
    pub fn reads_clock(&self) -> bool {
        self.parts().any(|it| matches!(it, Subtree::Expression(Expression::FunctionCall(Function::Now, _))))
    }

    /// All the ways along which it reads triples. `None` if its answer at a given time depends on more.
    pub fn reads(&self) -> Option<Vec<Chain>> {
        let searches = |part| match part {
            Subtree::Pattern(GraphPattern::Bgp { patterns }) => {
                patterns.iter().any(|it| has_predicate(it, SEARCH))
            }
            _ => false,
        };
        let varies = Subtree::Pattern(&self.pattern).is_volatile() || self.parts().any(searches);
        (!varies).then(|| reads::chains(&self.pattern, &self.prebound))
    }

    /// Hands `take` the solutions for all `rows`, which must differ. Each has the values of its row, whether or not they are selected.
    pub fn solutions(
        &self,
        closure: &Closure,
        view: View,
        (limits, now): (Limits, std::time::SystemTime),
        rows: &[Vec<Term>],
        take: &mut dyn FnMut(Solution) -> Result<()>,
    ) -> Result<()> {
        let has_slice = self.parts().any(|part| matches!(part, Subtree::Pattern(GraphPattern::Slice { .. })));
        let (budget, closure) = (Budget::new(limits), &closure.within(limits.memory_bytes));
        for rows in rows.chunks(if has_slice { 1 } else { usize::MAX }) {
            let bindings =
                rows.iter().map(|row| row.iter().map(|term| Some(ground(term))).collect()).collect();
            let mut pattern = self.pattern.clone();
            stop_clock(&mut pattern, now);
            self.insert(&GraphPattern::Values { variables: self.prebound.clone(), bindings }, &mut pattern);
            let query = Query::Select { pattern, base_iri: self.base_iri.clone(), dataset: None };
            let program = compile(&query, closure, view, None, &budget, Purpose::Run)?;
            let QueryForm::Select(columns) = &program.output else { unreachable!("it is a SELECT") };
            // Solutions that differ only in their conditions are one to the query, and have the conditions of all.
            let mut merged = IndexMap::<Solution, Solution>::new();
            let merges = !self.amounts.is_empty() && matches!(self.pattern, GraphPattern::Distinct { .. });
            Evaluator::new(closure, &budget, &program).for_each(&program.plan, |row| {
                let cell =
                    |(name, at): &(Variable, usize)| Some((name.clone(), row.values[*at].term()?.parsed()));
                if merges {
                    let (conditions, own): (Solution, _) =
                        columns.iter().filter_map(cell).partition(|it| is_condition(&it.0));
                    merged.entry(own).or_default().extend(conditions);
                    return Ok(());
                }
                (0..row.count).try_for_each(|_| take(columns.iter().filter_map(cell).collect()))
            })?;
            merged.into_iter().try_for_each(|(own, conditions)| take([own, conditions].concat()))?;
        }
        Ok(())
    }

    /// Makes each solution of `pattern` extend a row of `table`. An `EXISTS` gets the values from the solution that it tests.
    fn insert(&self, table: &GraphPattern, pattern: &mut GraphPattern) {
        use GraphPattern::*;
        match pattern {
            Bgp { .. } | Path { .. } => {
                *pattern = Join { left: table.clone().into(), right: take(pattern).into() }
            }
            Join { left, right } | LeftJoin { left, right, .. } => {
                self.insert(table, left);
                if self.needs_table(right) {
                    self.insert(table, right);
                }
            }
            _ => parts_mut(pattern).0.into_iter().for_each(|part| self.insert(table, part)),
        }
    }

    /// Whether it is not enough to join the values to the solutions of `pattern` afterwards.
    fn needs_table(&self, pattern: &GraphPattern) -> bool {
        use GraphPattern::*;
        let is_plain = |part| {
            matches!(
                part,
                Subtree::Path(_) | Subtree::Pattern(Bgp { .. } | Path { .. } | Join { .. } | Union { .. })
            )
        };
        Subtree::Pattern(pattern).mentioned().iter().any(|it| self.prebound.contains(it))
            && !Subtree::Pattern(pattern).descendants().all(|(part, _)| is_plain(part))
    }
}

/// Adds `prebound` to what the outermost `SELECT` selects, and to what it groups by.
fn select_too(pattern: &mut GraphPattern, prebound: &[Variable]) {
    use GraphPattern::*;
    let add = |to: &mut Vec<Variable>| {
        to.extend(Vec::from_iter(prebound.iter().filter(|it| !to.contains(it)).cloned()))
    };
    let (mut part, mut is_inside) = (pattern, false);
    loop {
        part = match part {
            Project { inner, variables } if !is_inside => {
                add(variables);
                is_inside = true;
                inner
            }
            Group { variables, .. } if !variables.is_empty() => return add(variables),
            Slice { inner, .. }
            | Distinct { inner }
            | Reduced { inner }
            | OrderBy { inner, .. }
            | Extend { inner, .. }
            | Filter { inner, .. } => inner,
            _ => return,
        };
    }
}

fn ground(term: &Term) -> GroundTerm {
    match term {
        Term::NamedNode(iri) => iri.clone().into(),
        Term::BlankNode(node) => NamedNode::new_unchecked([STORED_BLANK, node.as_str()].concat()).into(),
        Term::Literal(literal) => literal.clone().into(),
    }
}
