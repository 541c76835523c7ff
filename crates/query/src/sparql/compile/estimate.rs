//! Estimates the rows and the cost of a pattern or a path by itself.

use std::rc::Rc;

use spargebra::algebra::{Expression, GraphPattern, PropertyPathExpression as Path};

use super::builder::PlanBuilder;
use super::cardinality::{Cardinality, CostEstimate};
use super::compiler::Compiler;
use super::cost::ROW;
use crate::error::Result;
use crate::sparql::algebra::in_scope;
use crate::sparql::plan::Place;

/// More than any closure holds.
const EVERYTHING: f64 = 1e12;
/// What is expected of another endpoint. It is few, so that what follows starts from them.
const SERVICE_ROWS: f64 = 100.0;
/// How many times as far as one step a repeated path is taken to lead.
const REPETITIONS: f64 = 5.0;

impl Compiler<'_> {
    /// What is expected of the solutions of `pattern` that pass `tests`.
    pub(super) fn relation(
        &mut self,
        pattern: &GraphPattern,
        tests: &[&Expression],
    ) -> Result<Rc<CostEstimate>> {
        let key = (std::ptr::from_ref(pattern), tests.len());
        if let Some(known) = self.relations.get(&key) {
            return Ok(known.clone());
        }
        let CostEstimate { size, cost } = self.estimate(pattern, tests)?;
        let size = size.projected(&size.values.keys().copied().collect());
        Ok(self.relations.entry(key).or_insert(Rc::new(CostEstimate { size, cost })).clone())
    }

    fn estimate(&mut self, pattern: &GraphPattern, tests: &[&Expression]) -> Result<CostEstimate> {
        use GraphPattern::*;
        let (inner, size) = match pattern {
            Values { variables, bindings } => {
                let size = Cardinality::of(bindings.len() as f64, self.variables(variables));
                return Ok(CostEstimate { cost: size.rows * ROW, size });
            }
            Union { left, right } => {
                let (left, right) = (self.relation(left, tests)?, self.relation(right, tests)?);
                return Ok(CostEstimate {
                    size: left.size.united(&right.size),
                    cost: left.cost + right.cost,
                });
            }
            Project { inner, .. }
            | Distinct { inner }
            | Reduced { inner }
            | OrderBy { inner, .. }
            | Slice { inner, .. }
            | Group { inner, .. }
            | Graph { inner, .. } => {
                let inner = self.relation(inner, tests)?;
                let size = match pattern {
                    Project { variables, .. } => inner.size.projected(&self.variables(variables)),
                    Distinct { .. } => inner.size.grouped(&inner.size.values.keys().copied().collect()),
                    Group { variables, .. } => inner.size.grouped(&self.variables(variables)),
                    Slice { start, length, .. } => inner.size.sliced(*start, *length),
                    _ => inner.size.clone(),
                };
                (inner, size)
            }
            Service { .. } => {
                let variables = self.variables(in_scope(pattern));
                return Ok(CostEstimate {
                    size: Cardinality::of(SERVICE_ROWS, variables),
                    cost: SERVICE_ROWS * ROW,
                });
            }
            _ => {
                let start = PlanBuilder::default();
                let atoms = self.atoms(&start, pattern, tests);
                let is_sampling = std::mem::take(&mut self.is_sampling);
                let order = self.order(&start, &atoms)?;
                self.is_sampling = is_sampling;
                return Ok(CostEstimate {
                    size: order.size().cloned().unwrap_or_default(),
                    cost: order.cost,
                });
            }
        };
        Ok(CostEstimate { size, cost: inner.cost })
    }

    /// The solutions of a property path.
    pub(super) fn path_size(&self, path: &Path, ends: &[Place; 2]) -> Cardinality {
        let Reach { pairs, forwards, backwards } = self.reach(path);
        let rows = match ends.each_ref().map(Place::variable) {
            [Some(_), Some(_)] => pairs,
            [None, Some(_)] => forwards,
            [Some(_), None] => backwards,
            [None, None] => 1.0,
        };
        let values =
            if ends.iter().all(|end| end.variable().is_some()) { [forwards, backwards] } else { [1.0; 2] };
        Cardinality::of_pattern(rows, ends, values.map(|each| rows / each))
    }

    fn reach(&self, path: &Path) -> Reach {
        let combined = |one, other, combine: fn(f64, f64) -> f64| {
            let (one, other): (Reach, Reach) = (self.reach(one), self.reach(other));
            let forwards = combine(one.forwards, other.forwards).min(EVERYTHING);
            let backwards = combine(one.backwards, other.backwards).min(EVERYTHING);
            Reach { pairs: one.pairs + other.pairs, forwards, backwards }
        };
        match path {
            Path::NamedNode(iri) => {
                let estimate =
                    self.statistics.estimate([None, self.statistics.constant(iri).key.flatten(), None]);
                let (forwards, backwards) = (estimate.per_subject().max(1.0), estimate.per_object().max(1.0));
                Reach { pairs: estimate.triples, forwards, backwards }
            }
            Path::NegatedPropertySet(_) => Reach { pairs: EVERYTHING, forwards: 30.0, backwards: 100.0 },
            Path::Reverse(path) => {
                let Reach { pairs, forwards, backwards } = self.reach(path);
                Reach { pairs, forwards: backwards, backwards: forwards }
            }
            Path::Sequence(one, other) => combined(one, other, |one, other| one * other),
            Path::Alternative(one, other) => combined(one, other, |one, other| one + other),
            Path::OneOrMore(inner) | Path::ZeroOrMore(inner) | Path::ZeroOrOne(inner) => {
                let step = self.reach(inner);
                let [pairs, forwards, backwards] =
                    [step.pairs, step.forwards, step.backwards].map(|it| (it * REPETITIONS).min(EVERYTHING));
                // The empty path leads from every term to itself.
                let pairs = if matches!(path, Path::OneOrMore(_)) { pairs } else { EVERYTHING };
                Reach { pairs, forwards, backwards }
            }
        }
    }
}

/// How many pairs of terms a path links, and how many it reaches from one start, or from one end.
struct Reach {
    pairs: f64,
    forwards: f64,
    backwards: f64,
}
