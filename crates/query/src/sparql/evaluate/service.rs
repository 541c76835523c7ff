//! `SERVICE`: sends another endpoint the values that its pattern is joined on, a batch at a time, and joins the rows with its answers.

use std::collections::BTreeMap;

use hashbrown::HashMap;

use super::{Batcher, Evaluator, Sink};
use crate::Error;
use crate::error::Result;
use crate::sparql::plan::Service;
use crate::sparql::row::{Row, Value};
use crate::sparql::service::ServiceRequest;

/// Enough to make a request worth its round trip, and few enough for any endpoint's parser.
const BATCH_ROWS: usize = 200;

/// Some values for the variables that are sent, and the rows that have them.
type RowsWithValues = (Vec<Value>, Vec<Row>);

impl Evaluator<'_> {
    pub(super) fn service(&self, service: &Service, rows: Vec<Row>, sink: Sink) -> Result<()> {
        let mut requests = BTreeMap::<ServiceRequest, HashMap<Vec<Value>, Vec<Row>>>::new();
        for row in rows {
            let request = ServiceRequest::for_row(service, &row);
            let values = row.pick(&request.sent);
            requests.entry(request).or_default().entry(values).or_default().push(row);
        }
        self.batched(sink, |out| {
            requests.into_iter().try_for_each(|(request, rows_for)| {
                let rows_for = Vec::from_iter(rows_for);
                rows_for
                    .chunks(BATCH_ROWS)
                    .try_for_each(|batch| self.join_batch(service, &request, batch, out))
            })
        })
    }

    fn join_batch(
        &self,
        service: &Service,
        request: &ServiceRequest,
        batch: &[RowsWithValues],
        out: &mut Batcher,
    ) -> Result<()> {
        // An answer counts only once it is whole, so that a failure can be passed over.
        let (mut solutions, mut held) = (HashMap::<Vec<Value>, Vec<Row>>::new(), self.budget.hold(0)?);
        let query = request.query(service, batch.iter().map(|(values, _)| &values[..]));
        let asked = request.ask(self.closure, service, query, self.unit(), |solution| {
            held.grow(2 * solution.bytes())?;
            solutions.entry(solution.pick(&request.sent)).or_default().push(solution);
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
