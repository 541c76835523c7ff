//! `FILTER` and `BIND`: applies a formula to each row of a batch.

use std::hash::{DefaultHasher, Hash, Hasher};

use tessera_expression::Value as Argument;
use tessera_rdf::Kind;

use super::{Evaluator, Sink, terms::bare_key};
use crate::{
    error::Result,
    sparql::{
        plan::{Computation, Input},
        row::{Row, Term, Value, Var},
    },
};

impl Evaluator<'_> {
    pub(super) fn filter(&self, test: &Computation, mut rows: Vec<Row>) -> Result<Vec<Row>> {
        let mut verdicts =
            self.compute(test, &rows, |arguments| Ok(test.formula.holds(arguments)))?.into_iter();
        rows.retain(|_| verdicts.next() == Some(true));
        Ok(rows)
    }

    pub(super) fn bind(&self, variable: Var, value: &Computation, mut rows: Vec<Row>) -> Result<Vec<Row>> {
        let (mut text, mut held) = (Vec::new(), self.budget.hold(0)?);
        let results = self.compute(value, &rows, |arguments| {
            let Some(result) = value.formula.evaluate(arguments) else { return Ok(Value::Unbound) };
            text.clear();
            result.write(&mut text);
            held.grow(text.len())?;
            Ok(Value::Term(Term { text: text[..].into(), key: None }))
        })?;
        rows.iter_mut().zip(results).for_each(|(row, result)| row.values[variable] = result);
        Ok(rows)
    }

    /// Decodes the keys of `variables` that stand for several terms. Any other key tells the kind of its term.
    pub(super) fn decode_cliques(&self, variables: &[Var], rows: Vec<Row>, sink: Sink) -> Result<()> {
        let keys = |row| variables.iter().filter_map(move |&at| bare_key(&(row as &Row).values[at]));
        let sizes = self.closure.sizes(self.view, rows.iter().flat_map(keys))?;
        if rows.iter().flat_map(keys).all(|key| sizes.of(key) == 1) {
            return sink(rows);
        }
        // The order of the rows matters after an ORDER BY, so the whole batch goes one way.
        self.decode(variables, rows, sink)
    }

    /// What `apply` makes of the arguments of each row.
    fn compute<T>(
        &self,
        computation: &Computation,
        rows: &[Row],
        mut apply: impl FnMut(&[Option<Argument>]) -> Result<T>,
    ) -> Result<Vec<T>> {
        let found = |input: &Input| match input {
            Input::Exists(plan) => self.extensible(plan, rows),
            _ => Ok(Vec::new()),
        };
        let found: Vec<Vec<bool>> = computation.inputs.iter().map(found).collect::<Result<_>>()?;
        let (mut arguments, mut results) = (Vec::new(), Vec::with_capacity(rows.len()));
        for (position, row) in rows.iter().enumerate() {
            arguments.clear();
            arguments.extend(computation.inputs.iter().zip(&found).map(|(input, found)| match input {
                Input::Read(variable) => row.values[*variable].term().map(Term::value),
                Input::Kind(variable) => of_same_kind(&row.values[*variable]),
                Input::Exists(_) => Some(Argument::Boolean(found[position])),
                Input::Identity(variables) => {
                    let mut hasher = DefaultHasher::new();
                    row.pick(variables).hash(&mut hasher);
                    Some(Argument::string(format!("{:016x}", hasher.finish())))
                }
            }));
            results.push(apply(&arguments)?);
            self.budget.tick()?;
        }
        Ok(results)
    }
}

/// Some term of the same kind as `value`.
fn of_same_kind(value: &Value) -> Option<Argument<'static>> {
    let kind = match value {
        Value::Unbound => return None,
        Value::Key(key) => key.kind(),
        Value::Term(term) => Kind::of(&term.text),
    };
    Some(match kind {
        Kind::Iri => Argument::Iri("".into()),
        Kind::Blank => Argument::Blank("".into()),
        Kind::Literal => Argument::Boolean(true),
    })
}
