//! `SERVICE`: sends another endpoint the values that its pattern is joined on, a batch at a time, and joins the rows with its answers.

use std::collections::BTreeMap;

use hashbrown::HashMap;

use super::{Batcher, Evaluator, Sink};
use crate::{
    Error,
    error::Result,
    sparql::{
        plan::Service,
        row::{Row, Value},
        service::Question,
    },
};

/// Enough to make a request worth its round trip, and few enough for any endpoint's parser.
const BATCH_ROWS: usize = 200;

/// Some values for the variables that are sent, and the rows that have them.
type Askers = (Vec<Value>, Vec<Row>);

impl Evaluator<'_> {
    pub(super) fn service(&self, service: &Service, rows: Vec<Row>, sink: Sink) -> Result<()> {
        let mut questions = BTreeMap::<Question, HashMap<Vec<Value>, Vec<Row>>>::new();
        for row in rows {
            let question = Question::for_row(service, &row);
            let values = row.pick(&question.sent);
            questions.entry(question).or_default().entry(values).or_default().push(row);
        }
        self.batched(sink, |out| {
            questions.into_iter().try_for_each(|(question, askers)| {
                let askers = Vec::from_iter(askers);
                askers
                    .chunks(BATCH_ROWS)
                    .try_for_each(|batch| self.join_batch(service, &question, batch, out))
            })
        })
    }

    fn join_batch(
        &self,
        service: &Service,
        question: &Question,
        batch: &[Askers],
        out: &mut Batcher,
    ) -> Result<()> {
        // An answer counts only once it is whole, so that a failure can be passed over.
        let (mut solutions, mut held) = (HashMap::<Vec<Value>, Vec<Row>>::new(), self.budget.hold(0)?);
        let query = question.query(service, batch.iter().map(|(values, _)| &values[..]));
        let asked = question.ask(self.closure, service, query, self.unit(), |solution| {
            held.grow(2 * solution.bytes())?;
            solutions.entry(solution.pick(&question.sent)).or_default().push(solution);
            Ok(())
        });
        if service.silent && matches!(asked, Err(Error::Service(_) | Error::BadQuery(_))) {
            return batch.iter().flat_map(|(_, rows)| rows).try_for_each(|row| out.push(row.clone()));
        }
        asked?;
        for (values, rows) in batch {
            for solution in solutions.get(values).into_iter().flatten() {
                for mut row in rows.iter().cloned() {
                    if row.values.iter_mut().zip(&solution.values).all(|(value, other)| value.narrow(other)) {
                        out.push(row)?;
                    }
                }
            }
        }
        Ok(())
    }
}
