//! How many rows a pattern is expected to have, and what it costs to find them.
//!
//! Variables are taken to be independent, and of two sets of values the smaller is taken to lie within the larger.

use std::{collections::BTreeMap, rc::Rc};

use spargebra::algebra::{Expression, GraphPattern, PropertyPathExpression as Path};

use super::{Compiler, Line, Vars, cost::ROW};
use crate::{
    error::Result,
    sparql::{plan::Place, row::Var},
};

/// More than any closure holds.
const EVERYTHING: f64 = 1e12;
/// What is expected of another endpoint. It is few, so that what follows starts from them.
const SERVICE_ROWS: f64 = 100.0;
/// Keeps the product of many large patterns finite.
const ROWS_MAX: f64 = 1e100;
/// How many times as far as one step a repeated path is taken to lead.
const REPETITIONS: f64 = 5.0;

/// What is expected of some rows.
#[derive(Clone, Debug)]
pub(super) struct Size {
    pub rows: f64,
    /// For how many solutions each counts.
    pub weight: f64,
    /// From how many values each variable's are drawn.
    pub values: BTreeMap<Var, f64>,
}

/// A pattern by itself.
pub(super) struct Relation {
    pub size: Size,
    pub cost: f64,
}

impl Default for Size {
    /// The one row that binds nothing.
    fn default() -> Self {
        Self { rows: 1.0, weight: 1.0, values: BTreeMap::new() }
    }
}

impl Size {
    /// Rows that differ in each of `variables`.
    pub fn of(rows: f64, variables: impl IntoIterator<Item = Var>) -> Self {
        Self {
            rows,
            weight: 1.0,
            values: variables.into_iter().map(|variable| (variable, rows.max(1.0))).collect(),
        }
    }

    /// Those of `rows` that have the constants of `places`, given how many values each place has.
    pub fn of_pattern<const N: usize>(rows: f64, places: &[Place; N], values: [f64; N]) -> Self {
        let variables =
            places.iter().zip(values).filter_map(|(place, values)| Some((place.variable()?, values)));
        Self {
            rows,
            weight: 1.0,
            values: variables.map(|(it, values)| (it, values.min(rows).max(1.0))).collect(),
        }
    }

    pub fn solutions(&self) -> f64 {
        self.rows * self.weight
    }

    /// With how many rows of `other` each of these agrees.
    pub fn fan_out(&self, other: &Self) -> f64 {
        self.fan_out_on(other, |_| true)
    }

    /// The same, if they need only agree on the variables that `is_key` accepts.
    pub fn fan_out_on(&self, other: &Self, is_key: impl Fn(&Var) -> bool) -> f64 {
        let keys = other.values.iter().filter(|(variable, _)| is_key(variable));
        let choices = keys.filter_map(|(variable, values)| Some(self.values.get(variable)?.max(*values)));
        let (most, product) =
            choices.fold((1.0_f64, 1.0), |(most, product), it| (most.max(it), product * it));
        // Variables that meet twice are seldom independent, so all but the most selective one count for less.
        other.rows / (most * product).sqrt()
    }

    /// How many different combinations of values `variables` have.
    pub fn combinations(&self, variables: &Vars) -> f64 {
        variables.iter().filter_map(|it| self.values.get(it)).product::<f64>().min(self.rows)
    }

    /// Sets the number of rows. Less than one is a guess that would make whatever follows look free.
    pub fn resize(&mut self, rows: f64) {
        self.rows = if rows == 0.0 { 0.0 } else { rows.clamp(1.0, ROWS_MAX) };
    }

    /// Notes the values of a join with `other`.
    pub fn narrow(&mut self, other: &Self) {
        for (&variable, &values) in &other.values {
            self.values.entry(variable).and_modify(|known| *known = known.min(values)).or_insert(values);
        }
    }

    /// The same rows with only `variables`.
    pub fn projected(&self, variables: &Vars) -> Self {
        let kept = self.values.iter().filter(|(variable, _)| variables.contains(variable));
        Self {
            rows: self.rows,
            weight: self.weight,
            values: kept.map(|(&it, values)| (it, values.min(self.rows.max(1.0)))).collect(),
        }
    }

    /// One row for each combination of `keys`.
    pub fn grouped(&self, keys: &Vars) -> Self {
        Self { rows: self.combinations(keys), weight: 1.0, ..self.projected(keys) }
    }

    pub fn sliced(&self, offset: usize, limit: Option<usize>) -> Self {
        let rows =
            (self.solutions() - offset as f64).max(1.0).min(limit.map_or(ROWS_MAX, |limit| limit as f64));
        Self { rows, weight: 1.0, values: self.values.clone() }
    }

    pub fn united(&self, other: &Self) -> Self {
        let sum = |(it, values): (&Var, &f64)| Some((*it, values + other.values.get(it)?));
        Self {
            rows: self.rows + other.rows,
            weight: 1.0,
            values: self.values.iter().filter_map(sum).collect(),
        }
    }
}

impl Compiler<'_> {
    /// What is expected of the solutions of `pattern` that pass `tests`.
    pub(super) fn relation(&mut self, pattern: &GraphPattern, tests: &[&Expression]) -> Result<Rc<Relation>> {
        let key = (std::ptr::from_ref(pattern), tests.len());
        if let Some(known) = self.relations.get(&key) {
            return Ok(known.clone());
        }
        let Relation { size, cost } = self.estimate(pattern, tests)?;
        let size = size.projected(&size.values.keys().copied().collect());
        Ok(self.relations.entry(key).or_insert(Rc::new(Relation { size, cost })).clone())
    }

    fn estimate(&mut self, pattern: &GraphPattern, tests: &[&Expression]) -> Result<Relation> {
        use GraphPattern::*;
        let (inner, size) = match pattern {
            Values { variables, bindings } => {
                let size = Size::of(bindings.len() as f64, self.variables(variables));
                return Ok(Relation { cost: size.rows * ROW, size });
            }
            Union { left, right } => {
                let (left, right) = (self.relation(left, tests)?, self.relation(right, tests)?);
                return Ok(Relation { size: left.size.united(&right.size), cost: left.cost + right.cost });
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
                let variables = self.variables(crate::sparql::algebra::in_scope(pattern));
                return Ok(Relation { size: Size::of(SERVICE_ROWS, variables), cost: SERVICE_ROWS * ROW });
            }
            _ => {
                let start = Line::default();
                let atoms = self.atoms(&start, pattern, tests);
                let order = self.order(&start, &atoms)?;
                return Ok(Relation { size: order.size().cloned().unwrap_or_default(), cost: order.cost });
            }
        };
        Ok(Relation { size, cost: inner.cost })
    }

    /// The solutions of a property path.
    pub(super) fn path_size(&self, path: &Path, ends: &[Place; 2]) -> Size {
        let Reach { pairs, forwards, backwards } = self.reach(path);
        let rows = match ends.each_ref().map(Place::variable) {
            [Some(_), Some(_)] => pairs,
            [None, Some(_)] => forwards,
            [Some(_), None] => backwards,
            [None, None] => 1.0,
        };
        let values =
            if ends.iter().all(|end| end.variable().is_some()) { [forwards, backwards] } else { [1.0; 2] };
        Size::of_pattern(rows, ends, values.map(|each| rows / each))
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
                let estimate = self.facts.estimate([None, self.facts.constant(iri).key.flatten(), None]);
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
