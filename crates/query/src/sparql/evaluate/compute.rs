//! `FILTER` and `BIND`: applies a formula to each row of a batch.

use std::collections::{BTreeMap, BTreeSet};

use tessera_expression::Value as Argument;

use super::terms::bare_key;
use super::{Evaluator, Sink};
use crate::View;
use crate::error::Result;
use crate::sparql::plan::{Computation, Input};
use crate::sparql::row::{Row, Term, Value, Var, some_term_of};

impl Evaluator<'_> {
    pub(super) fn filter(&self, test: &Computation, mut rows: Vec<Row>) -> Result<Vec<Row>> {
        let mut verdicts =
            self.compute(test, &rows, |arguments| Ok(test.formula.holds(arguments)?))?.into_iter();
        rows.retain(|_| verdicts.next() == Some(true));
        Ok(rows)
    }

    pub(super) fn bind(&self, variable: Var, value: &Computation, mut rows: Vec<Row>) -> Result<Vec<Row>> {
        let (mut text, mut held) = (Vec::new(), self.budget.hold(0)?);
        let results = self.compute(value, &rows, |arguments| {
            let Some(result) = value.formula.evaluate(arguments)? else { return Ok(Value::Unbound) };
            text.clear();
            result.write(&mut text);
            held.grow(text.len())?;
            Ok(Value::Term(Term { text: text[..].into(), key: None }))
        })?;
        rows.iter_mut().zip(results).for_each(|(row, result)| row.values[variable] = result);
        Ok(rows)
    }

    /// Decodes `pair` in the rows where it may be equal. Different keys have no term in common, and only literals can be equal
    /// without being the same.
    pub(super) fn decode_alike(&self, pair: &[Var; 2], mut rows: Vec<Row>, sink: Sink) -> Result<()> {
        let may_be_equal = |row: &mut Row| match pair.map(|at| bare_key(&row.values[at])) {
            [Some(one), Some(other)] => one == other || !(one.is_resource() || other.is_resource()),
            _ => true,
        };
        let alike = rows.extract_if(.., may_be_equal).collect();
        sink(rows)?;
        self.decode(pair, alike, sink)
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
        let names = self.canonical_names(computation, rows)?;
        let (mut arguments, mut results) = (Vec::new(), Vec::with_capacity(rows.len()));
        for (position, row) in rows.iter().enumerate() {
            arguments.clear();
            arguments.extend(computation.inputs.iter().zip(&found).map(|(input, found)| {
                match input {
                    Input::Read(variable) => row.values[*variable].term().map(Term::value),
                    Input::Kind(variable) => row.values[*variable].kind().map(some_term_of),
                    Input::Compared(variable) => match &row.values[*variable] {
                        Value::Key(key) => Some(Argument::Integer(key.bits() as i64)),
                        decoded => decoded.term().map(Term::value),
                    },
                    Input::Exists(_) => Some(Argument::Boolean(found[position])),
                    Input::Renamed(variable) => row.values[*variable]
                        .term()
                        .map(|it| Argument::parse(names.get(&*it.text).map_or(&it.text, Vec::as_slice))),
                }
            }));
            results.push(apply(&arguments)?);
            self.budget.tick()?;
        }
        Ok(results)
    }

    /// Those of the terms in `rows` that `computation` wants renamed, as far as the closure has them.
    fn canonical_names<'r>(
        &self,
        computation: &Computation,
        rows: &'r [Row],
    ) -> Result<BTreeMap<&'r [u8], Vec<u8>>> {
        let variables = computation
            .inputs
            .iter()
            .filter_map(|it| if let Input::Renamed(it) = it { Some(*it) } else { None });
        let terms =
            variables.flat_map(|variable| rows.iter().filter_map(move |row| row.values[variable].term()));
        let texts = Vec::from_iter(BTreeSet::from_iter(terms.map(|it| &*it.text)));
        if texts.is_empty() {
            return Ok(BTreeMap::new());
        }
        // The key of a canonical name is its clique's representative.
        let keys = self.closure.keys(View::Stored, &texts)?;
        let names = self.closure.names(View::Canonical, keys.iter().flatten().copied().collect())?;
        Ok(texts
            .into_iter()
            .zip(keys)
            .filter_map(|(text, key)| Some((text, names.one(key?).to_vec())))
            .collect())
    }
}

/// Whether `test` depends on nothing but the one of `variables`, for which all `rows` have keys.
pub(super) fn tests_only_keys(test: &Computation, variables: &[Var], rows: &[Row]) -> bool {
    matches!(test.inputs[..], [Input::Read(read)] if [read] == variables)
        && test.formula.volatile_function().is_none()
        && rows.iter().all(|row| bare_key(&row.values[variables[0]]).is_some())
}
