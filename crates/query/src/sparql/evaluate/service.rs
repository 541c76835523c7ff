//! `SERVICE`: sends another endpoint the values that its pattern is joined on, a batch at a time, and joins the rows with its answers.
//!
//! The standard knows one request for a pattern. So with `SILENT`, the first decides whether the endpoint counts for all rows or none.

use std::collections::BTreeMap;

use hashbrown::HashMap;

use super::{Batcher, Evaluator, Sink};
use crate::Error;
use crate::error::Result;
use crate::sparql::plan::Service;
use crate::sparql::row::{Row, Value};
use crate::sparql::service::{Extent, RequestShape, ServiceRequest};

/// Some values for the variables that are sent, and the rows that have them.
type RowsWithValues = (Vec<Value>, Vec<Row>);

impl Evaluator<'_> {
    pub(super) fn service(&self, service: &Service, rows: Vec<Row>, sink: Sink) -> Result<()> {
        let mut shapes = BTreeMap::<RequestShape, HashMap<Vec<Value>, Vec<Row>>>::new();
        for row in rows {
            let shape = RequestShape::for_row(service, &row);
            let values = shape.list(&row);
            shapes.entry(shape).or_default().entry(values).or_default().push(row);
        }
        self.batched(sink, |out| {
            shapes.into_iter().try_for_each(|(shape, rows_for)| {
                let (request, rows_for) = (ServiceRequest::new(service, shape), Vec::from_iter(rows_for));
                rows_for
                    .chunks(request.lists_max())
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
        let key = (service.text.clone(), request.endpoint().to_owned());
        let pass_over = |out: &mut Batcher| {
            batch.iter().flat_map(|(_, rows)| rows).try_for_each(|row| out.push(row.clone()))
        };
        if service.silent && self.silent_services.borrow().get(&key) == Some(&false) {
            return pass_over(out);
        }
        // An answer counts only once it is whole, so that a failure can be passed over.
        let (mut solutions, mut held) = (HashMap::<Vec<Value>, Vec<Row>>::new(), self.budget.hold(0)?);
        let lists = Vec::from_iter(batch.iter().map(|(values, _)| &values[..]));
        let asked = request.ask(self.closure, &lists, self.unit(), |solution| {
            held.grow(2 * solution.bytes())?;
            solutions.entry(request.shape.list(&solution)).or_default().push(solution);
            Ok(())
        });
        let asked = match asked {
            Ok(Extent::Whole) => Ok(()),
            // The batch may be what made the answer too long for the endpoint.
            Ok(Extent::Capped(_)) if batch.len() > 1 => {
                drop((solutions, held));
                let mut halves = batch.chunks(batch.len().div_ceil(2));
                return halves.try_for_each(|half| self.join_batch(service, request, half, out));
            }
            Ok(Extent::Capped(failure)) | Err(failure) => Err(failure),
        };
        let has_failed = matches!(asked, Err(Error::Service(_) | Error::BadQuery(_)));
        if service.silent && !*self.silent_services.borrow_mut().entry(key).or_insert(!has_failed) {
            return pass_over(out);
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
