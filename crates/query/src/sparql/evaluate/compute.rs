//! Evaluates an expression for a batch of rows: first each of its inputs, then its formula.

use std::hash::{DefaultHasher, Hash, Hasher};

use oxrdf::{Literal, Term};

use super::Evaluator;
use crate::{
    error::Result,
    sparql::{
        budget::Held,
        function::Arguments,
        plan::{Computation, Input},
        row::Row,
    },
};

/// One result for each row, and the memory that they take.
type Column<'a> = (Vec<Option<Term>>, Held<'a>);

impl<'a> Evaluator<'a> {
    pub(super) fn compute(&self, computation: &Computation, rows: &[Row]) -> Result<Column<'a>> {
        let (mut arguments, mut inputs_held) = (vec![Arguments::new(); rows.len()], Vec::new());
        for input in &computation.inputs {
            let (column, held) = self.input(input, rows)?;
            arguments.iter_mut().zip(column).for_each(|(arguments, term)| arguments.push(term));
            inputs_held.push(held);
        }
        let (mut results, mut held) = (Vec::with_capacity(rows.len()), self.budget.hold(0)?);
        computation.formula.apply(arguments, |result| {
            held.grow(bytes(result))?;
            results.push(result.cloned());
            // One result can take long, as with a large regular expression.
            self.budget.proceed()
        })?;
        assert_eq!(results.len(), rows.len(), "a formula has a result for each row");
        Ok((results, held))
    }

    fn input(&self, input: &Input, rows: &[Row]) -> Result<Column<'a>> {
        let found = match input {
            Input::Computed(computation, aspect) => {
                let (column, held) = self.compute(computation, rows)?;
                return Ok((column.into_iter().map(|term| aspect.of(term?)).collect(), held));
            }
            Input::Exists(plan) => self.extensible(plan, rows)?,
            _ => Vec::new(),
        };
        let (mut column, mut held) = (Vec::with_capacity(rows.len()), self.budget.hold(0)?);
        for (position, row) in rows.iter().enumerate() {
            let term: Option<Term> = match input {
                Input::Read(variable, aspect) => {
                    row.values[*variable].term().and_then(|term| aspect.of(term.parsed()))
                }
                Input::Bound(variable) => Some(Literal::from(row.values[*variable].is_bound()).into()),
                Input::Identity(variables) => {
                    let mut hasher = DefaultHasher::new();
                    row.pick(variables).hash(&mut hasher);
                    Some(Literal::from(format!("{:016x}", hasher.finish())).into())
                }
                Input::Exists(_) | Input::Computed(..) => Some(Literal::from(found[position]).into()),
            };
            held.grow(bytes(term.as_ref()))?;
            column.push(term);
        }
        Ok((column, held))
    }
}

fn bytes(term: Option<&Term>) -> usize {
    size_of::<Term>()
        + match term {
            Some(Term::NamedNode(iri)) => iri.as_str().len(),
            Some(Term::Literal(literal)) => literal.value().len() + literal.datatype().as_str().len(),
            Some(Term::BlankNode(_)) | None => 0,
        }
}
