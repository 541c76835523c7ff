//! The subgoals that keep or drop each row: tests, `FILTER`, `SET` and `NOT`.

use hashbrown::HashMap;
use tessera_expression::Value;
use tessera_query::Error;
use tessera_rules::Test;

use super::{BodyJoin, Row};
use crate::atom::{Binding, NumberedSlot, project};
use crate::rules::{NumberedExpression, Subgoal};

impl BodyJoin<'_> {
    /// Keeps the `rows` that satisfy `subgoal`. A `SET` also binds its variable in them.
    pub fn filter(&self, subgoal: &Subgoal, rows: &mut Vec<Row>) -> Result<(), Error> {
        let terms = &self.lookups.terms;
        // A row whose values are over a limit is part of no solution, or the run would have failed.
        let are_kept: Vec<bool> = match subgoal {
            Subgoal::Test(test) => {
                let compared = if matches!(test, Test::Values(_)) { subgoal.variables() } else { Vec::new() };
                let values = rows.iter().flat_map(|row| compared.iter().filter_map(|&it| row.binding[it]));
                let literals = terms.texts(values.filter(|id| !id.is_resource()))?;
                rows.iter().map(|row| literals.passes(test, &row.binding)).collect()
            }
            Subgoal::Filter(condition) => {
                self.evaluate(condition, rows, |inputs| condition.formula.holds(inputs) == Ok(true))?
            }
            Subgoal::Set(variable, value) => {
                let texts = self
                    .evaluate(value, rows, |inputs| Some(value.formula.evaluate(inputs).ok()??.to_text()))?;
                let mut ids = terms.ids(&Vec::from_iter(texts.iter().flatten()))?.into_iter();
                let results = texts.iter().map(|text| text.as_ref().and_then(|_| ids.next()));
                let bind = |row: &mut Row, id| NumberedSlot::Variable(*variable).bind(&mut row.binding, id);
                rows.iter_mut()
                    .zip(results)
                    .map(|(row, result)| result.is_some_and(|id| bind(row, id)))
                    .collect()
            }
            Subgoal::Not(body) => {
                let ((starts, numbers), join) = (distinct(rows, &subgoal.variables()), self.nested());
                join.solve(body, starts, &mut |solutions| {
                    solutions.iter().for_each(|solution| join.finish(solution.start));
                    Ok(())
                })?;
                numbers.into_iter().map(|start| !join.is_finished(start)).collect()
            }
            Subgoal::Readable(atom, strata) => {
                let check = self.strata_check.expect("a join of the upper layer");
                check(&Vec::from_iter(rows.iter().map(|row| atom.terms(&row.binding))), *strata)?
            }
            Subgoal::Atom(_) | Subgoal::Group(_) => unreachable!("these can multiply rows"),
        };
        let mut are_kept = are_kept.into_iter();
        rows.retain(|_| are_kept.next() == Some(true));
        Ok(())
    }

    /// What `apply` makes of the expression's inputs in each row.
    fn evaluate<T>(
        &self,
        expression: &NumberedExpression,
        rows: &[Row],
        apply: impl Fn(&[Option<Value>]) -> T,
    ) -> Result<Vec<T>, Error> {
        let inputs = |row: usize| expression.inputs.iter().map(move |slot| slot.value(&rows[row].binding));
        let texts = self.lookups.terms.texts((0..rows.len()).flat_map(inputs).flatten())?;
        let values = |row| Vec::from_iter(inputs(row).map(|id| Some(Value::parse(texts.get(id?)))));
        Ok((0..rows.len()).map(|row| apply(&values(row))).collect())
    }
}

/// The different values that `rows` have for `variables`, and for each row the number of its own.
pub(super) fn distinct(rows: &[Row], variables: &[usize]) -> (Vec<Binding>, Vec<usize>) {
    let (mut different, mut numbers) = (Vec::new(), HashMap::new());
    let number = |row: &Row| {
        *numbers.entry(project(&row.binding, variables)).or_insert_with_key(|binding| {
            different.push(binding.clone());
            different.len() - 1
        })
    };
    let numbers = rows.iter().map(number).collect();
    (different, numbers)
}
