//! `SERVICE`: sends another endpoint the values that its pattern is joined on, a batch at a time, and joins the rows with its answers.
//!
//! The standard knows one request for a pattern. So with `SILENT`, the first decides whether the endpoint counts for all rows or none.
//! And once a second answer has blank nodes, which may be those of the first, all solutions are fetched, and serve the remaining rows.

use std::{collections::BTreeMap, rc::Rc};

use hashbrown::HashMap;

use super::{Batcher, Evaluator, OrderedMap, Sink};
use crate::Error;
use crate::error::Result;
use crate::sparql::budget::Reservation;
use crate::sparql::plan::Service;
use crate::sparql::row::{Row, Value};
use crate::sparql::service::{Extent, RequestShape, ServiceRequest, is_blank, renaming};

/// Some values for the variables that are sent, and the rows that have them.
type RowsWithValues = (Vec<Value>, Vec<Row>);

/// What one endpoint has answered for one pattern so far.
#[derive(Default)]
pub(super) struct Conversation<'a> {
    /// With `SILENT`: whether the first request was answered.
    is_answered: Option<bool>,
    /// The only answer so far that has blank nodes.
    with_blank_nodes: Option<Rc<Answer<'a>>>,
    /// If all solutions have been fetched: those, once for each shape.
    whole: Vec<Rc<Answer<'a>>>,
}

/// Solutions, by their values for the variables of `shape`.
struct Answer<'a> {
    shape: RequestShape,
    solutions: OrderedMap<Vec<Value>, Vec<Row>>,
    held: Reservation<'a>,
}

impl Answer<'_> {
    fn add(&mut self, solution: Row) -> Result<()> {
        self.held.grow(2 * solution.bytes())?;
        self.solutions.entry(self.shape.list(&solution)).or_default().push(solution);
        Ok(())
    }

    fn rows(&self) -> impl Iterator<Item = &Row> {
        self.solutions.values().flatten()
    }
}

enum Reply<'a> {
    Answer(Rc<Answer<'a>>),
    /// The endpoint of a `SERVICE SILENT` has failed.
    Silence,
    /// Fewer lists of values must be sent.
    TooLong,
}

impl<'a> Evaluator<'a> {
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
        let key = (service.start, request.endpoint().to_owned());
        let lists = Vec::from_iter(batch.iter().map(|(values, _)| &values[..]));
        let reply = self.reply(service, request, &lists, self.services.borrow_mut().entry(key).or_default());
        let answer = match reply? {
            Reply::Answer(answer) => answer,
            Reply::Silence => {
                return batch.iter().flat_map(|(_, rows)| rows).try_for_each(|row| out.push(row.clone()));
            }
            Reply::TooLong => {
                let mut halves = batch.chunks(batch.len().div_ceil(2));
                return halves.try_for_each(|half| self.join_batch(service, request, half, out));
            }
        };
        for (values, rows) in batch {
            for solution in answer.solutions.get(values).into_iter().flatten() {
                for (variable, counterpart) in &service.beside_tags {
                    solution.values[*variable].term().map_or(Ok(()), |it| counterpart.check(&it.value()))?;
                }
                for mut row in rows.iter().cloned() {
                    if row.values.iter_mut().zip(&solution.values).all(|(value, other)| value.narrow(other)) {
                        out.push(row)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn reply(
        &self,
        service: &Service,
        request: &ServiceRequest,
        lists: &[&[Value]],
        so_far: &mut Conversation<'a>,
    ) -> Result<Reply<'a>> {
        if so_far.is_answered == Some(false) {
            return Ok(Reply::Silence);
        }
        if so_far.whole.is_empty() {
            let asked = match self.ask_service(request, lists) {
                Ok((answer, Extent::Whole)) => Ok(Rc::new(answer)),
                // The batch may be what made the answer too long for the endpoint.
                Ok((_, Extent::Capped(_))) if lists.len() > 1 => return Ok(Reply::TooLong),
                Ok((_, Extent::Capped(failure))) | Err(failure) => Err(failure),
            };
            let has_failed = matches!(asked, Err(Error::Service(_) | Error::BadQuery(_)));
            if service.silent && !*so_far.is_answered.get_or_insert(!has_failed) {
                return Ok(Reply::Silence);
            }
            let answer = asked?;
            if !answer.rows().any(|row| service.observed.iter().any(|&at| is_blank(&row.values[at]))) {
                return Ok(Reply::Answer(answer));
            }
            so_far.whole.push(match so_far.with_blank_nodes.take() {
                Some(earlier) => Rc::new(self.ask_for_all(service, &earlier)?),
                None if request.shape == request.shape.unbound() => answer,
                None => return Ok(Reply::Answer(so_far.with_blank_nodes.insert(answer).clone())),
            });
        }
        if let Some(whole) = so_far.whole.iter().find(|it| it.shape == request.shape) {
            return Ok(Reply::Answer(whole.clone()));
        }
        let whole = Rc::new(self.answer_of(&request.shape, so_far.whole[0].rows().cloned())?);
        so_far.whole.push(whole.clone());
        Ok(Reply::Answer(whole))
    }

    fn ask_service(&self, request: &ServiceRequest, lists: &[&[Value]]) -> Result<(Answer<'a>, Extent)> {
        // An answer counts only once it is whole, so that a failure can be passed over.
        let mut answer = self.answer_of(&request.shape, [])?;
        let extent = request.ask(self.closure, lists, self.unit(), |solution| answer.add(solution))?;
        Ok((answer, extent))
    }

    /// All solutions of the pattern, in which the blank nodes of the `earlier` answer have the labels that they have there.
    fn ask_for_all(&self, service: &Service, earlier: &Answer) -> Result<Answer<'a>> {
        let request = ServiceRequest::new(service, earlier.shape.unbound());
        let refusal = || {
            Error::Service(format!(
                "the service <{}> gave blank nodes in several answers, and which of them are the same cannot be told. \
                 Write the SERVICE first, or use their variables only within it",
                request.endpoint()
            ))
        };
        let mut whole = match self.ask_service(&request, &[]) {
            Ok((whole, Extent::Whole)) => whole,
            Ok((_, Extent::Capped(_))) | Err(Error::Service(_)) => return Err(refusal()),
            Err(other) => return Err(other),
        };
        let again = whole.rows().filter(|row| earlier.solutions.contains_key(&earlier.shape.list(row)));
        let labels =
            renaming(earlier.rows().collect(), again.collect(), &service.observed).ok_or_else(refusal)?;
        for value in whole.solutions.values_mut().flatten().flat_map(|row| row.values.iter_mut()) {
            if let Some(label) = labels.get(value) {
                *value = label.clone();
            }
        }
        Ok(whole)
    }

    fn answer_of(
        &self,
        shape: &RequestShape,
        solutions: impl IntoIterator<Item = Row>,
    ) -> Result<Answer<'a>> {
        let mut answer =
            Answer { shape: shape.clone(), solutions: OrderedMap::default(), held: self.budget.hold(0)? };
        solutions.into_iter().try_for_each(|solution| answer.add(solution))?;
        Ok(answer)
    }
}
