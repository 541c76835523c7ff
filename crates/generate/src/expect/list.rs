//! The list of queries and answers as it is put together.

use crate::plan::Graph;
use crate::plan::change::Hard;
use crate::plan::kind::Kind;
use crate::term::Term;
use crate::triples::deleted::Deleted;

/// A query and the answer that a correct closure gives.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Expectation {
    /// What the query checks.
    pub name: String,
    /// SPARQL: an `ASK`, or a `SELECT` of one row with the count `?n`.
    pub query: String,
    /// In JSON, a number or a boolean.
    pub answer: Answer,
}

/// The answer to an [`Expectation`]'s query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(untagged)]
pub enum Answer {
    /// The value of `?n`.
    Count(u64),
    /// The result of an `ASK`.
    Holds(bool),
}

pub struct List<'a> {
    pub graph: &'a Graph,
    pub last_night: u32,
    pub deleted: &'a Deleted<'a>,
    pub expectations: Vec<Expectation>,
}

impl List<'_> {
    /// The records of `kind` in all nights.
    pub fn total(&self, kind: Kind) -> u64 {
        self.graph.records(kind, self.last_night).end
    }

    pub fn hard_nights(&self, hard: Hard) -> Vec<u32> {
        (0..=self.last_night).filter(|&night| self.graph.hard_nights.contains(&(night, hard))).collect()
    }

    pub fn count(&mut self, name: String, pattern: (impl Term, impl Term, impl Term), count: u64) {
        self.add(name, "SELECT (COUNT(*) AS ?n)", pattern, Answer::Count(count));
    }

    pub fn ask(&mut self, name: String, pattern: (impl Term, impl Term, impl Term), holds: bool) {
        self.add(name, "ASK", pattern, Answer::Holds(holds));
    }

    fn add(&mut self, name: String, form: &str, pattern: (impl Term, impl Term, impl Term), answer: Answer) {
        let query = format!("{form} {{ {} {} {} }}", pattern.0.text(), pattern.1.text(), pattern.2.text());
        self.expectations.push(Expectation { name, query, answer });
    }
}
