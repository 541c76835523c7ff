//! How many rows a pattern is expected to have.
//!
//! Variables are taken to be independent, and of two sets of values the smaller is taken to lie within the larger.

use std::collections::BTreeMap;

use crate::sparql::plan::Place;
use crate::sparql::row::{Var, Vars};

/// Keeps the product of many large patterns finite.
const ROWS_MAX: f64 = 1e100;
/// The share of the rows that is taken to pass a test of which nothing is known.
pub(super) const SELECTIVITY: f64 = 0.4;

/// What is expected of some rows.
#[derive(Clone, Debug)]
pub(super) struct Cardinality {
    pub rows: f64,
    /// For how many solutions each counts.
    pub weight: f64,
    /// From how many values each variable's are drawn.
    pub values: BTreeMap<Var, f64>,
}

/// A pattern by itself.
pub(super) struct CostEstimate {
    pub size: Cardinality,
    pub cost: f64,
}

impl Default for Cardinality {
    /// The one row that binds nothing.
    fn default() -> Self {
        Self { rows: 1.0, weight: 1.0, values: BTreeMap::new() }
    }
}

impl Cardinality {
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
